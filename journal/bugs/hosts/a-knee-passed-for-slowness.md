# A sound host was replaced because its cost had a knee

Found by an independent checker, a model, in 11 of 33 runs of `tests/record`'s short scene on crowded cores. In 4 the host was replaced.

**Cause.** A host keeps what a probe of 64 rows has cost it, by its learnt `Cost`. The loader priced the same probe as
`fixed_s + 64 * row_s`, and ignored the knee, up to which rows are free. One stalled step just past 512 rows gave a knee of 512 and
515 µs a row. The probe still cost 6 ms, but the loader saw 39. A device with a true knee, such as a GPU, would always have looked slow.

**Fix.** The loader prices the probe with the same `Cost`.

**Not changed.** The learner may still fit too steep a slope past a knee, until further large steps correct it. That was seen only
where rows are nearly free. A bound of a few times `fixed_s / knee_rows` would prevent it, and was not tried.

**Test.** `test_rows_that_are_dear_only_past_a_knee_do_not_make_a_stage_slow`.

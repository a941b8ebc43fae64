# A very intricate schema ended in `model_error`

Tried, and narrowed. Known bug K75, which the model that wrote the grammars had recorded.

**Cause.** A step of 12345.67 used up the lexer's fuel on a vocabulary with tokens of three digits. And only about 300 parts of a
schema were checked for being impossible, so a later one could lead the model into a dead end.

**Fix.** A mask has four times the fuel, within the same 2 s. Two thirds of a check's time went on building a tokenizer, which is
now built once, and the checks have a larger budget.

**Tried.** With no bound on checks, 4,000 such properties took 4.6 s of a gateway's 16 s. Larger schemas, which work today, would be
refused or not by the machine's speed. With twenty times the fuel, a step of 262139 took 3 s for one mask, so time ends it anyway.

**Tests.** `test_a_step_that_is_let_in_works_with_any_vocabulary` and
`test_a_part_that_nothing_fits_is_left_out_after_hundreds_that_need_a_check`.
`test_a_part_that_nothing_fits_is_left_out_after_thousands_that_need_a_check` is expected to fail.

**Cost.** A costly mask runs longer before it is given up, and so does the search in a huge schema.
Schemas with hundreds of bounded numbers take [about three times as long](number-ran-on.md).

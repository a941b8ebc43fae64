# A loader that was cut off in a drain cut answers that had never paused

Found by an independent tester, a model: part `core`, script `isolated-loader-cuts-draining-answer.py`.

**How it showed.** The loader alone was cut off for 70 s while a reload drained a long stream. The stream got
`generation_retired` as soon as the loader was back.

**Cause.** No report from the head was taken for no row in `stall_s`.

**Fix.** With no report and a silent gateway, only the 180 s for unheard gateways apply. A loader that hears no node
counts no time at all.

**Test.** `test_a_loader_that_is_cut_off_ends_no_drain_for_want_of_news`.

**Cost.** A drain whose head and a gateway are both dead lasts 180 s, not 60.

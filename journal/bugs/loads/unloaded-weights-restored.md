# The loader restored weights that were unloaded

Found by an independent tester, a model: `rollouts`, `unloaded-weights-are-restored.py`.

**How it showed.** `unload` of a load that had failed, or that a swap had retired, exited 0. The next load
failed, and the loader loaded the unloaded weights again.

**Cause.** An unload was known only as a load's outcome, which a failed load has already and a retired one
cannot get.

**Fix.** The state takes the fact from the history's `unload` event, which earlier releases wrote too, and that
event is now also written for a generation that has ended. The restoration and the default of `rollback` read
it.

**Tests.** `test_a_failed_load_that_was_unloaded_...` and `test_weights_that_were_unloaded_after_...` in
`tests/loader/test_succession_after_faults.py`.

**Cost and misses.** The first `unload` of a generation that has ended is now a change, so `--if-generation`
applies to it. Nodes do not remember it, so a journal restored from before it does not know of it.

# 0.14.0's `batch` saved errors for lines that the new command had got answered

A tester, a model, saw it once. `older-batch-saves-errors-for-answered-lines.py` repeats it.

**Invariant.** No command continues a run in which it would send a key with another body.

**How it showed.** The new command was killed, and the old one continued its run of 1,500 lines. It saved `idempotency_key_reused` for 248, and exited with 0.
For a run that the old command had also begun, it was 159. From old to new, no line had an error.

**Cause.** [The new command adds `model`](../clients/batch-saves-errors-that-are-not-the-lines.md) to lines that have none, and a key is bound to that field too.

**Fix.** Before it sends such a line, the command changes one byte of the output's first id, from `_` to `-`. 0.14.0 then refuses the file. One byte can be changed in place, also in a run that 0.14.0 began.
Other keys for those lines would let the old command go on, but would bill them twice. A run whose lines all name their models is unmarked, and either command continues it.

**Tests.** `test_an_earlier_command_cannot_continue_a_run_whose_bodies_it_would_change`, and the test after it. The script passes.

**Cost.** Only the new command can finish such a run, which it does with gateways of either release. The old one's refusal advises a new file, which would bill every line again.
If the output's first line is deleted, the mark is gone until the new command runs.

# With a short `stall_s`, a reload cut begun flex streams

Found by a model, as tester: `clients`, `reload-cuts-begun-flex-streams.py`.

With `stall_s = 15` and a ring that chat kept busy, every flex stream ended in `generation_retired`.

**Cause.** In a drain, flex work yields to chat for a fixed 20 s. The loader retires a draining ring that runs no row for `stall_s`.

**Fix.** That patience is at most a third of `stall_s`. Counting a yielding head as working was not chosen, since a drain could then last for ever.

**Test.** `test_flex_work_in_a_drain_runs_rows_before_the_loader_would_call_its_ring_stuck`.

**Cost.** None with the default of 60 s.

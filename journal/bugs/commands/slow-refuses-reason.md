# `slow` refused `--reason`, though the manual lists it as a change

Seen by an independent tester, a model: part `operator`, with no script.

**How it showed.** The option was unknown.

**Cause.** Its request was not a `Change`.

**Fix.** It is one now, with `--reason`, `--if-generation` and `--timeout`.

**Test.** `test_slow_takes_a_reason_and_a_condition_like_every_change`.

**Cost.** None.

# `drain` returned while the host still answered

Found by an independent tester, a model: `loader`, `drain-returns-while-host-still-answers.py`.

**How it showed.** After `replace --no-wait`, a stream went on on the drained host.

**Cause.** Only the hosts of the placement in force were looked at.

**Fix.** It also waits for a previous placement on that host.

**Tests.** `test_a_drain_waits_for_the_answers_that_a_move_has_left_on_the_host` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.

# A move to a dead host held up the standby

Found by an independent tester, a model, who saw it once and had no script.

**How it showed.** A ring had lost a host, and so had the move that was to replace it. The standby waited 63
s.

**Cause.** An operator's move excludes a failover, and waited its whole deadline for a silent host.

**Fix.** While the ring is broken, such a move is called off after 5 s of silence.

**Tests.** `test_a_move_to_a_host_that_has_died_does_not_hold_up_the_standby` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.

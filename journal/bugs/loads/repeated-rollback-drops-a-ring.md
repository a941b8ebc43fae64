# A repeated rollback did not join the first, and dropped a ring

**Found by** an independent tester, a model (`u-loader`: `repeated-rollback-drops-a-ring.py`).

**How it showed.** A rollback came while an amendment under `swap` drained a ring. It was repeated after the drain, and the second
one replaced the first and lacked that ring.

**Cause.** [An earlier fix](rollback-drops-a-swapped-ring.md) counted that ring among today's only while it drained, so the
two commands asked for different rings.

**Fix.** The ring also counts while a rollback that has it is under way.

**Tests.** `test_a_repeated_rollback_joins_the_first_after_the_swapped_ring_has_gone` in `tests/loader/test_ways_back.py` failed
without the fix.

**Cost.** If that ring's host is dead, a repeated rollback waits for it as the first does.

# A host that dies while a drain waits loses the last ring's streams (open)

Found by an independent tester, a model: part `t-record`, script `drained-ring-loses-streams.py`.

**How it shows.** A host is killed while `drain --force` waits. All 4 streams end in `stalled` beside an idle standby, and `drain` exits 0. With a second ring they go on there.

**Cause.** A drained ring is never suspected, even while it has running answers.

**No fix was tried.** Two promises collide: a standby saves every stream, and a drained ring moves nothing, so that its hosts can be switched off.
A fix would fail over until the ring has first been idle. That must be known with a dead head and after a restart of the loader, or maintenance would use up the standby.

**Test.** `test_a_standby_saves_the_answers_that_a_drain_waits_for` is expected to fail.

**Cost.** None, as nothing changed.

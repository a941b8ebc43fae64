# After a loader's restart, drains wait for a gateway that was already dead (open)

Found by an independent tester, a model: part `z-loader`, script
`swap-after-loader-restart-waits-for-dead-gateway.py`.

**How it showed.** An idle gateway was killed, and the loader restarted. A swap of two rings then took 66 s, against
14 s on `325b3d3`. No request failed.

**Cause.** So that a gateway which is only cut off loses no stream, a new loader's drains wait for every known
gateway that it has not heard. It cannot know that this one was idle.

**Fix.** None was tried. The wait was kept, since a lost stream is worse.

**Test.** `test_a_new_loader_s_drain_does_not_wait_for_a_gateway_that_had_died_idle` in
`tests/loader/test_cuts_and_amendments.py` is expected to fail.

**Cost.** Up to `stall_s` for a reload that follows a loader's start.

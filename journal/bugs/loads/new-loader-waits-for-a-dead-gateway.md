# A new loader's drains waited for a gateway that had long been dead

Found by an independent tester, a model: part `z-loader`, script `swap-after-loader-restart-waits-for-dead-gateway.py`. The last
part of the fix in `bugs/loads/drain-ends-before-tokens-arrive.md` caused it.

**How it showed.** An idle gateway was killed, and the loader restarted. A swap of two rings then took 66 s, against 14 s on `325b3d3`.

**Cause.** Only the loader before knew that no ring owed that gateway tokens.

**Fix.** A loader journals that: at once for a gateway that had no requests, and otherwise after `stall_s`. The gateway's next join
takes it back. A loader that hears no node notes nothing, and a restored journal forgets the notes. It is a field of `NodeJoined`,
so the journal's format stays.

**Tests.** `test_a_new_loader_s_drain_does_not_wait_for_a_gateway_that_had_died_idle`, and the one after it for the wait that must stay.

**Cost.** Two entries for each absence. A gateway that dies together with the leader is still waited for, once: nobody knows what it was owed.

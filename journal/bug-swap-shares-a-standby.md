# Under `swap`, a draining ring moved onto a host of the new generation

**Found by** an independent tester, a model, who saw it once on real processes. It was then shown on the core, and on real
processes.

**How it showed.** The old plan has h7 as its standby, and the new one runs on h7. The old ring loses its host in the drain, and
h7 gets stages of both generations, though a swap needs room for only one. A new ring could move onto a host of the draining one
too.

**Cause.** A standby counted as idle if its own generation did not use it.

**Fix.** If the newer of two generations has `swap`, a ring with stages passes over the hosts on which the other has stages. A
ring that still waits for room may move there, or it could not follow the ring that it replaces.

**Tests.** The last three in `tests/loader/test_swaps_and_standbys.py`. Three cases failed without the fix.

**Cost.** With no other standby, the draining ring's answers are lost as if it had none, and a new ring waits for the drain's end.

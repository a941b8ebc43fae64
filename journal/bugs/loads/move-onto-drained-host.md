# A move onto a drained host took the last ring out

Found by an independent tester, a model: `loader`, `replace-onto-drained-host.py`.

**How it showed.** `replace` and `load --amend` exited 0, and every client got 503.

**Cause.** Nothing compared a move's hosts with the drained ones.

**Fix.** Such a move is refused, or called off if the host is drained meanwhile. A plan's lost host no longer
gets a drained standby.

**Tests.** The tests of moves and standbys in `tests/loader/test_last_ring.py`.

**Cost.** Not measured.

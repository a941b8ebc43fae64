# The last ring could be drained without `--force`

Found by an independent tester, a model: `loader`, `drain-of-last-ring-needs-no-force-in-a-swap.py`.

**How it showed.** `drain` was accepted during a swap, and the new ring then took no request.

**Cause.** The check applied only while some ring was serving and healthy.

**Fix.** With none, it counts the rings that are to answer.

**Tests.** The test of `--force` in `tests/loader/test_last_ring.py`.

**Cost and misses.** Draining the only ring takes `--force` even if it is broken.

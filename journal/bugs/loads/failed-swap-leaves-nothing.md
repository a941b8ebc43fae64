# Three ways in which a failed swap left nothing to answer

Found by an independent tester, a model: `loader`, `swap-outlasted-by-reboot-never-recovers.py`,
`swap-not-restored-beside-drained-ring.py`, `failed-load-after-swap-began-leaves-nothing.py`.

**How it showed.** Nothing served after a slow reboot, beside a drained ring, or when an overlap failed after
an earlier swap had stopped the ring.

**Cause.** A restoration had a deadline like any load. It was owed only by a swap, and only if no ring at all
was in the serving state.

**Fix.** Any failed load owes one if old rings have been stopped and no ring can answer. A rollback with
nothing else to answer outlasts its deadlines.

**Tests.** The tests of restorations and failed swaps in `tests/loader/test_last_ring.py`.

**Cost and misses.** A restoration that ends in a stage's or a trial's error is still the last try.

Reading my first fix again showed two more ways, each now with a test. A canary that was saved after the swap
hid what was owed. And a restoration was refused if one of its hosts had been replaced since.

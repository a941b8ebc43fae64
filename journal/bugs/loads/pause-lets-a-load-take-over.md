# A short pause let a load that could not succeed take over

Found by an independent tester, a model: `loader`, `pause-retires-the-only-answering-generation.py`,
`failed-overlap-serves-after-a-pause.py`.

**How it showed.** A 5 s pause retired the only generation that answered in favour of a drained ring. Or it
let one ring of an overlap serve, which stayed after the load failed.

**Cause.** Steps that cannot be undone depended on the old ring's health in one review.

**Fix.** They now depend on whether the old ring is in service, whatever its health. The same mistake skipped
the trials when all gateways were silent, and put a third generation on a host. That wait now ends only after
30 s of brokenness. A drained ring also replaces no ring in service by itself.

**Tests.** The first five in `tests/loader/test_last_ring.py`.

**Cost and misses.** When the old rings are dead, an overlap still serves only once all its rings are ready.

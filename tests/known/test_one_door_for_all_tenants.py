"""A door that one tenant has shut also sheds tenants that are within their shares."""

from tests.head.playing import refused
from tests.head.ring import Pipeline
from tests.known.marks import given, known


@known("a long prompt makes its tenant large for 10 s, and a shut door sheds all large tenants")
def test_a_tenant_well_below_its_share_is_not_shed_with_a_flood():
    ring = Pipeline(2, step_s=0.002, row_s=5e-4)
    flood = ring.offer(12, 125, 500, 2, tenant="flood")
    short = ring.offer(1, 125, 50, 2, tenant="modest")
    ring.run(30)
    for _ in range(2):
        ring.ask(14_000, 2, tenant="modest")
        ring.run(45)
    given(refused(flood))
    assert not refused(short)


@known("refusals for a lack of cache hold the door, which should measure only prefill")
def test_one_tenant_s_full_cache_does_not_shed_another_s_burst():
    ring = Pipeline(2, step_s=0.006, row_s=5e-4, cache_rows=40_000, context_tokens=8192)
    long_answers, bursts = ring.offer(6, 80, 10, 4000, tenant="a"), []
    for _ in range(2):
        ring.run(20)
        bursts += [ring.ask(500, 4, tenant="b") for _ in range(48)]
        ring.run(18)
    given(refused(long_answers))
    assert not refused(bursts)

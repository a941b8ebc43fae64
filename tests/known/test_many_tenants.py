"""What thousands of tenants still cost another."""

from tests.head.ring import Pipeline
from tests.known.marks import given, known


@known("a tenant's streams give way down to its share, which is then a thousandth")
def test_a_burst_from_thousands_of_tenants_pauses_no_stream_for_half_a_second():
    ring = Pipeline(3, step_s=0.016, row_s=2e-4)
    streams = [ring.ask(20, 3000, tenant="chat") for _ in range(2)]
    ring.run(6)
    given(all(0 < each.longest_gap < 0.25 for each in streams))
    for number in range(2000):
        ring.ask(20, 2, tenant=f"t{number}"), ring.ask(20, 2, tenant=f"t{number}")
        if not number % 5:
            ring.run(0.015)
    ring.run(10)
    assert max(each.longest_gap for each in streams) <= 0.5

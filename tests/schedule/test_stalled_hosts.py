"""More microbatches hide a link's delay. They do not hide stalls, which hold up those behind."""

from statistics import mean

import pytest

from tests.schedule.model_ring import ModelRing, Shape, offer

A_THIRD_STOLEN = {"pause_ms": 10, "pauses_per_s": 40}
FAR_APART = {"hop_ms": 12}


@pytest.mark.parametrize(
    ("count", "hosts", "gap_s"), [(500, A_THIRD_STOLEN, 0.21), (400, FAR_APART, 0.2)]
)
def test_long_trips_get_as_many_microbatches_as_help(count, hosts, gap_s):
    """With a third stolen, the best count gives about 0.195 s, and twice as many 0.23."""
    ring = ModelRing(Shape(wire_us=13.7, check_order=False, **hosts))
    streams = [ring.ask(5, 100) for _ in range(count)]
    ring.run(15)
    prompts = offer(ring, 4, 3, 300, 1)
    ring.run(10)
    assert mean(each.gap for each in streams) < gap_s
    assert not any(each.late for each in prompts)

"""More microbatches hide a link's delay. They do not hide stalls, which hold up those behind."""

from statistics import mean

import pytest

from tests.schedule.model_ring import ModelRing, Shape, offer

A_THIRD_STOLEN = {"pause_ms": 10, "pauses_per_s": 40}
FAR_APART = {"hop_ms": 12}


@pytest.mark.parametrize(("count", "hosts"), [(500, A_THIRD_STOLEN), (400, FAR_APART)])
def test_streams_and_prompts_keep_their_targets_when_trips_are_much_longer(count, hosts):
    ring = ModelRing(Shape(wire_us=13.7, check_order=False, **hosts))
    streams = [ring.ask(5, 100) for _ in range(count)]
    ring.run(15)
    prompts = offer(ring, 4, 3, 300, 1)
    ring.run(10)
    assert mean(each.gap for each in streams) < 0.2
    assert not any(each.late for each in prompts)

"""A live host is replaced on the model ring, at 3,000 tokens/s. All times are simulated."""

import math

import pytest

from tests.agent.moving_ring import MovingRing
from tests.schedule.model_ring import Shape, offer


@pytest.mark.parametrize("host", ["h0", "h3"], ids=["head", "middle"])
def test_few_requests_notice_that_a_live_host_is_replaced(host):
    ring = MovingRing(Shape(wire_us=14, hop_ms=0.6, jitter_ms=0.2, check_order=False))
    requests = offer(ring, 17, 55, 550, 175)
    ring.run(30)
    ring.move(host)
    ring.run(62)
    assert all(request.refused == math.inf for request in requests)
    assert all(request.longest_gap < 1 for request in requests)
    assert sum(request.good for request in requests) >= 0.95 * len(requests)

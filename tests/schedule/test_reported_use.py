"""A ring's share of its capacity follows its traffic, whichever generation reports it."""

import pytest

from tests.schedule.model_ring import ModelRing, Shape, offer

SMALL = Shape(layers=(8,) * 3, stages_per_host=1, row_us=100, check_order=False)


def used_at(per_s):
    ring = ModelRing(SMALL)
    requests = offer(ring, per_s, 20, 80, 40)
    ring.run(18)
    used = ring.report(1).capacity_used
    ring.run(14)
    assert all(each.good for each in requests)
    return used


@pytest.mark.parametrize("per_s", [4, 5, 6, 7, 8])
def test_a_ring_that_serves_every_request_on_time_is_below_its_capacity(per_s):
    used = used_at(per_s)
    assert used < 1 and used == pytest.approx(used_at(2) * per_s / 2, rel=0.1)


def test_a_slow_canary_and_its_neighbour_report_the_same_use_of_their_hosts():
    ring = ModelRing(SMALL)
    ring.costlier[2] = 2
    ring.load(2)
    ring.run(5)
    offer(ring, 2, 20, 80, 40)
    offer(ring, 1, 20, 80, 40, generation=2)
    ring.run(18)
    main, canary = (ring.report(number).capacity_used for number in (1, 2))
    assert main == pytest.approx(canary, rel=0.1) and main > 1.2 * used_at(3)

"""A stage's crashes count against its host, unless the head finds that requests cause them."""

import pytest

from ringserve.loader.failover.sickness import Stalls
from tests.health.scenes import loaded, spares


@pytest.mark.parametrize("by_requests", [True, False])
def test_only_crashes_that_no_request_explains_get_a_host_replaced(by_requests):
    world = loaded()
    before = spares(world)
    for crash in range(12):
        world["h1"].repeated_crashes += by_requests and crash % 3 > 0
        world["h3"].stage_state = "starting"
        world.run(1)
        world["h3"].stage_state = "ready"
        world.run(1)
    assert (spares(world) == before) == by_requests


def test_many_crashes_between_two_reports_of_a_head_count_only_for_their_time():
    stalls, place = Stalls(), frozenset(["h1"])
    for tick in range(41):
        stalls.observe([place] * (tick % 2), {}, tick / 40)
    assert stalls.lost_s(place, -1) <= 1.5 and not stalls.find(1)

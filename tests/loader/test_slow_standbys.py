"""A standby feeds its ring's hosts with weights only while it fetches quickly."""

import pytest
from msgspec.structs import replace

from ringserve.loader.rollout.fetching import TIMED_S
from ringserve.weights.stock import Report
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, begin
from tests.loader.world import plan

LAYER_BYTES = 100 * 10**9


class Chained(WithDisks):
    """A host waits for the standby ahead of it, whose way to the source has a given speed."""

    done = 0

    def _pinned(self, request):
        request = super()._pinned(request)
        if inventory := hasattr(request, "pin") and request.pin.inventory:
            pieces = tuple(replace(each, size=LAYER_BYTES) for each in inventory.pieces)
            inventory = replace(inventory, files=(("f", 2 * LAYER_BYTES),), pieces=pieces)
            return replace(request, pin=replace(request.pin, inventory=inventory))
        return request

    def _fetch(self, name, share, order):
        ahead = {host for route in share.routes.values() for host in route.ahead}
        if "spare" in (ahead or {name}):
            return Report(order, self.done * (name == "spare"))
        return super()._fetch(name, share, order)

    def fetch(self, seconds, bytes_per_s):
        for _ in range(int(seconds)):
            self.done += int(bytes_per_s)
            self.run(1)


@pytest.fixture
def world():
    world = Chained("h1 h2 spare")
    begin(world, plan("a", PAIR, standby="spare"))
    assert world.lacking(1) == {"h1", "h2"}
    return world


def test_hosts_turn_to_the_source_if_the_standby_ahead_of_them_is_very_slow(world):
    world.fetch(TIMED_S + 3, 10e6)
    assert world.states() == {1: "serving"}
    assert world.core.fleet.agents["spare"].has_fetched(1)


def test_a_standby_stays_ahead_until_it_slows_down(world):
    world.fetch(10 * TIMED_S, 300e6)
    assert world.lacking(1) == {"h1", "h2"}
    world.fetch(2 * TIMED_S + 3, 10e6)
    assert not world.lacking(1)

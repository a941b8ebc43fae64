"""Unload succeeds in any state, and names the hosts that have not confirmed."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import PAIR
from tests.loader.world import PIN, World, plan, why


def test_unload_names_a_host_whose_earlier_machine_a_cut_off_gateway_could_use():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].up = world["h1"].up = False
    world.run(5)
    world["h1"].port, world["h1"].up = 2, True
    world.run(5)
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h1",))
    world["g2"].up = True
    world.run(1)
    assert world.ask(op.Unload(1)) == op.Unloaded(1)


@pytest.mark.parametrize("after_s", [0, 0.04, 0.1, 0.2, 0.3, 5])
@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_unload_succeeds_at_any_point_and_any_number_of_times(world, strategy, after_s):
    world.save(plan("b", strategy=strategy))
    world.run(after_s)
    for generation in (2, 2, 1, 77):
        assert world.ask(op.Unload(generation)) == op.Unloaded(generation)
        assert generation not in {placed[0] for placed in world.placed()}
    assert world.placed() == world.routes() == set()


def test_unload_names_the_hosts_that_have_not_confirmed_even_after_a_restart(world):
    world["h3"].up = False
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h3",))
    world.restart()
    world.run(3)
    world["h4"].up = False
    world.run(4)
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h3",))
    world["h3"].up = True
    world.run(0.2)
    assert world.ask(op.Unload(1)) == op.Unloaded(1)
    assert world.placed() == set()


def test_an_amendment_whose_generation_is_unloaded_is_not_said_to_serve():
    world = World()
    world.load(plan("a", PAIR))
    world["h3"].slow_starts.add("a")
    world.ask(op.Amend(plan("a"), PIN))
    waiting = world.begin(op.Wait(1))
    world.run(1)
    world.ask(op.Unload(1))
    assert "unloaded" in why(world.answer(waiting))

"""A host whose stages fail in a reload."""

import pytest

from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader.test_moves import in_force, loaded, lose
from tests.loader.test_succession import begin, roll_back
from tests.loader.world import plan

EAST = {"east": "h1 h2"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mark is for all generations")
def test_the_same_load_joins_on_a_host_that_only_the_old_generation_left():
    world, new = loaded("h7", EAST), plan("b", EAST, "h7")
    world["g1"].busy = True
    begin(world, new)
    world["h2"].crashing_models.add("a")
    world.run(9)
    assert "h2" in world.replayed().given_up
    world["g1"].busy = False
    world.run(9)
    assert in_force(world, 2) == (0, "h1 h2")
    assert world.load(new) == op.Settled(2)
    assert in_force(world, 2) == (0, "h1 h2")


def test_the_same_load_joins_on_the_standby_if_only_the_new_generation_moved():
    world, new = loaded("h7", EAST), plan("b", EAST, "h7")
    begin(world, new, share=0.5)
    world["h2"].crashing_models.add("b")
    world.run(9)
    assert (in_force(world, 1), in_force(world, 2)) == ((0, "h1 h2"), (1, "h1 h7"))
    assert world.save(new, share=0.5).generation == 2


def crash_in_a_swap(*hosts):
    world = loaded("h7", EAST)
    world["g1"].busy = True
    begin(world, plan("b", EAST, "h7", strategy="swap"))
    world["g1"].busy = False
    while 1 in {ring_id.generation for ring_id in world["h1"].running()}:
        for host in hosts:
            world[host].crashing_models.add("b")
        world.step()
    for host in hosts:
        world[host].crashing_models.add("a")
    world.run(30)
    return world


def test_a_restoration_takes_the_standby_for_a_host_whose_stages_crash():
    world = crash_in_a_swap("h2")
    assert world.routes(RingState.SERVING) == {(3, "east")}
    assert in_force(world, 3) == (1, "h1 h7")


def test_a_rollback_takes_the_standby_while_the_serving_ring_is_dead():
    world = loaded("h7", EAST)
    assert world.load(plan("b", {"east": "h3"})) == op.Settled(2)
    lose(world, "h3")
    world["h2"].crashing_models.add("a")
    roll_back(world, old_hosts=True)
    world.run(30)
    assert world.states()[3] != "failed" and in_force(world, 3) == (1, "h1 h7")


def test_a_restoration_fails_if_the_standbys_stages_crash_too():
    world = crash_in_a_swap("h2", "h7")
    assert world.states()[3] == "failed" and not world.placed()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a drained ring never moves")
def test_a_standby_saves_the_answers_that_a_drain_waits_for():
    world = loaded("h7", EAST)
    world["g1"].busy = world["h1"].busy = True
    world.begin(op.Drain(rings=("east",), force=True))
    world.run(2)
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7")

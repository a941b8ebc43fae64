"""A host that was given up returns while its ring has trouble with another."""

import pytest

from ringserve.protocol import operator as op
from tests.health.test_sick_hosts import RING, cut_off, loaded, spares
from tests.loader.test_moves import in_force, lose
from tests.loader.test_succession import roll_back
from tests.loader.world import Node, plan


def returned():
    """h7 stands in for h3, which is back but not yet a spare."""
    world = loaded()
    lose(world, "h3", 20)
    world["h3"].up = True
    world.run(30)
    return world


@pytest.mark.parametrize("fault", ["dead", "cut off"])
@pytest.mark.parametrize("host", ["h1", "h2", "h7", "h4"])
def test_it_mends_a_ring_that_broke_before_it_was_a_spare(host, fault):
    world = returned()
    if fault == "dead":
        world[host].up = False
    else:
        cut_off(world, host)
    world.run(20)
    assert in_force(world) == (1, "h1 h2 h7 h4")
    world.run(20)
    assert in_force(world) == (2, "h1 h2 h7 h4".replace(host, "h3"))


def test_its_links_to_the_sound_hosts_of_a_broken_ring_must_still_work():
    world = returned()
    world["h2"].up = False
    world["h3"].unreachable.add("h4")
    world.run(40)
    assert spares(world) == () and in_force(world) == (1, "h1 h2 h7 h4")


def test_a_spare_that_was_used_again_is_no_standby_once_an_operator_has_replaced_it():
    world = returned()
    world.nodes["h8"] = Node("agent", "h8", incarnation=8, port=8)
    world.run(60)
    world["h7"].up = False
    world.run(20)
    assert in_force(world) == (2, "h1 h2 h3 h4")
    world.restart()
    world.run(5)
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    world["h2"].up = False
    world.run(200)
    assert in_force(world) == (3, "h1 h2 h8 h4")


def test_the_plan_s_own_standby_is_one_again_once_an_operator_has_moved_its_stages_back():
    world = returned()
    assert isinstance(world.ask(op.Replace("h7", "h3")), op.Done)
    world["h2"].up = False
    world.run(20)
    assert in_force(world) == (3, "h1 h7 h3 h4")


FORGOTTEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the journal knew that no plan had named it"
)


@pytest.mark.parametrize("between", ["rollback", pytest.param("lost journal", marks=FORGOTTEN)])
def test_nor_does_it_stay_one_for_what_came_between(between):
    world = loaded()
    world.nodes["h8"] = Node("agent", "h8", incarnation=8, port=8)
    assert world.load(plan("b", RING, "h7")) == op.Settled(2)
    lose(world, "h3", 20)
    world["h3"].up = True
    world.run(90)
    lose(world, "h7", 20)
    assert "h3" in world.ask(op.GetLoad("today")).load.plan.rings[0].standby
    if between == "rollback":
        roll_back(world)
    else:
        world.lose_journal()
    world.run(30)
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    assert "h3" not in world.ask(op.GetLoad("today")).load.plan.rings[0].standby

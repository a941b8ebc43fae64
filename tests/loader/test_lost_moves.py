"""An operator's move that had only begun when the journal was lost."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.test_catching_up import set_up
from tests.loader.test_succession_after_faults import backup, restore
from tests.loader.world import PIN, World, plan

ON_H1, ON_H2 = (plan("a", {"east": host}, place_s=20) for host in ("h1", "h2"))


@pytest.fixture(params=["recover", "twice", "backup"])
def moving(request):
    """The move to h2 has begun, and `lose` takes the journal."""
    world = World("h1 h2")
    for number, node in enumerate(world.nodes.values(), 1):
        node.incarnation = number
    world.load(ON_H1)
    copy = backup(world)
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(ON_H2, PIN, wait=False))
    world.run(1)

    def lose():
        if request.param == "backup":
            restore(world, copy)
        for _ in range({"recover": 1, "twice": 2}.get(request.param, 0)):
            world.lose_journal()
            world.run(3)
        world["h2"].slow_starts.clear()

    world.lose = lose
    return world


def ends_on(world):
    set_up(world, True, *world.nodes)
    world.run(10)
    return {host for *_, host in world.placed()}


@pytest.mark.parametrize("away", ["", "h1", "h2", "g1"])
def test_a_move_that_had_only_begun_outlives_the_journal(moving, away):
    set_up(moving, False, *away.split())
    moving.lose()
    assert ends_on(moving) == {"h2"}


def test_it_needs_no_word_from_the_dead_host_that_it_leaves(moving):
    moving["h1"].up = False
    moving.lose()
    moving.run(10)
    assert moving.placed() == {(1, "east", "h2")}


@pytest.mark.parametrize("away", ["", "h1", "h1 g1"])
def test_a_host_that_missed_the_call_off_does_not_bring_the_move_back(moving, away):
    moving["h2"].up = False
    moving.run(25)
    moving["h2"].up = True
    set_up(moving, False, *away.split())
    moving.lose()
    moving.run(10)
    assert ends_on(moving) == {"h1"}


def test_a_backup_s_move_that_was_called_off_since_is_not_made(moving):
    copy = backup(moving)
    moving.run(25)
    restore(moving, copy)
    moving["h2"].slow_starts.clear()
    assert ends_on(moving) == {"h1"}


@pytest.mark.parametrize("end", ["amendment", "deadline"])
def test_a_lost_move_does_not_wait_for_its_host_for_ever(moving, end):
    moving["h2"].up = False
    moving.lose()
    moving.ask(op.Forget("agent", "h2"))
    moving.ask(op.Amend(ON_H1, PIN)) if end == "amendment" else moving.run(25)
    assert ends_on(moving) == {"h1"}
    assert "move failed" in [event.action for event in moving.ask(op.GetHistory()).events]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the journal had the call-off")
def test_a_call_off_that_no_node_had_heard_outlives_the_journal(moving):
    set_up(moving, False, *moving.nodes)
    moving.run(25)
    if not moving.core.state.live[1].rings["east"].called_off:
        pytest.fail("the move was not called off")
    set_up(moving, True, *moving.nodes)
    moving.lose()
    assert ends_on(moving) == {"h1"}

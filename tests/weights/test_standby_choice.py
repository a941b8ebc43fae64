"""A ring should get the standby that can serve soonest. On the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.protocol.control import AgentStatus, Fetching
from tests.loader.scenes import in_force, lose, with_standbys


@pytest.fixture
def world():
    """Its hosts in `fetching` report half of the weights."""
    world = with_standbys()
    world.fetching, node_said = set(), world.core.node_said

    def said(now, link, message):
        if isinstance(message, AgentStatus):
            is_behind = link in (world[host].link for host in world.fetching)
            message = replace(message, fetching=(Fetching(1, 1 if is_behind else 2, 2),))
        node_said(now, link, message)

    world.core.node_said = said
    return world


def empty_disks(world, *hosts):
    for host in hosts:
        world.fetching.add(host)
        world[host].slow_models.add("a")
    world.run(1)


def test_a_standby_that_fetches_is_passed_over(world):
    empty_disks(world, "h7")
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h8 h8 h3")


@pytest.mark.parametrize("first", ["h7", "h8"])
def test_of_two_standbys_that_fetch_the_first_to_finish_takes_over(world, first):
    empty_disks(world, "h7", "h8")
    lose(world, "h2")
    assert "from h2 to h7" in world.problems()["ring_moving"]
    world.fetching.remove(first)
    world[first].slow_models.clear()
    world.run(3)
    assert in_force(world)[1] == f"h1 {first} {first} h3"


def test_a_host_that_must_fetch_again_gets_a_standby(world):
    empty_disks(world, "h2")
    world.run(60)
    assert "h2" not in in_force(world)[1]


def test_a_standby_whose_stages_never_start_gives_way_to_the_next(world):
    world["h7"].slow_starts.add("a")
    lose(world, "h2", 60)
    assert in_force(world)[1] == "h1 h8 h8 h3"


def test_standbys_that_are_all_slow_to_start_do_not_take_turns(world):
    for host in "h7", "h8":
        world[host].slow_starts.add("a")
    lose(world, "h2", 30)
    for _ in range(20):
        world.run(5)
        assert "from h2 to h8" in world.problems()["ring_moving"]


def test_a_host_that_must_fetch_again_is_waited_for_if_the_standbys_fetch_too(world):
    empty_disks(world, "h2", "h7", "h8")
    world.run(60)
    assert world["g1"].recovering and "ring_moving" not in world.problems()


@pytest.mark.parametrize(("slow", "moves"), [("h2", True), ("h1 h2 h3", False)])
def test_a_host_that_alone_must_read_its_weights_again_gets_a_standby(world, slow, moves):
    for host in slow.split():
        world[host].slow_starts.add("a")
    world.run(30)
    assert ("h2" not in in_force(world)[1]) == moves

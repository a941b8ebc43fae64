"""What still goes wrong with sick hosts and restarts. The README describes each."""

import pytest

from ringserve.protocol import operator as op
from ringserve.protocol.plan.diff import on_running_hosts
from tests.health.scenes import HOSTS, RING, loaded, slow_port, spares
from tests.loader.scenes import in_force, lose, pause
from tests.loader.world import World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a link that was always slow cannot be told from a network of mixed speeds")
def test_a_standby_with_a_slow_link_is_left():
    world = World(f"{HOSTS} h7 h8")
    world["h7"].bytes_per_s = 1e8
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h3", 40)
    assert in_force(world)[1] == "h1 h2 h8 h4"


@known("a link is compared with the ring's middle one, and four of these five are slow")
def test_two_hosts_leave_whose_ports_slow_most_of_the_links():
    world = World("h1 h2 h3 h4 h5 h6 h7 h8")
    world.load(plan("a", {"east": "h1 h2 h3 h4 h5 h6"}, "h7 h8"))
    world.run(6)
    for host in "h2", "h5":
        slow_port(world, host)
    world.run(30)
    assert in_force(world)[1] == "h1 h7 h3 h4 h8 h6"


@known("the judge blames the fewest hosts, on whichever side the standbys are")
def test_the_larger_side_of_a_partition_leaves_if_the_standbys_are_on_the_other():
    world = World("h1 h2 h3 h7 h8")
    world.load(plan("a", {"east": "h1 h2 h3"}, "h7 h8"))
    for host in "h2", "h3":
        world[host].unreachable.update(["h1", "h7", "h8"])
    world.run(30)
    assert in_force(world)[1] == "h1 h7 h8"


@known("`--keep-hosts` writes today's hosts into the plan, which then has no word of the other")
def test_a_host_whose_place_a_returned_one_took_is_a_spare_after_keep_hosts():
    world = loaded()
    pause(world, "h3", 10)
    lose(world, "h2", 10)
    today = world.ask(op.GetLoad("today")).load.plan
    world.load(on_running_hosts(plan("b", RING, "h7"), today))
    world["h2"].up = True
    world.run(70)
    assert spares(world) == ("h2",)

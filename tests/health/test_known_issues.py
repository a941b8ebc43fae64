"""What still goes wrong with sick hosts and restarts. The README describes each."""

import pytest

from tests.health.scenes import HOSTS, RING, UNMOVED, loaded
from tests.loader.scenes import in_force, lose
from tests.loader.world import World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a head that gets no CPU time cannot be told from one that has stopped")
def test_a_head_stays_if_it_starves_while_every_host_is_short_of_cpu():
    world = loaded()
    for host in HOSTS.split():
        world[host].step_s = 0.1
    world.run(10)
    lose(world, "h1", 2.5)
    world["h1"].up = True
    world.run(5)
    assert in_force(world) == UNMOVED


@known("two sick hosts cannot be told from a fault that they share, which must move nothing")
def test_two_hosts_that_are_slow_at_once_are_left():
    world = World(f"{HOSTS} h7 h8")
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    world["h2"].step_s = world["h3"].step_s = 0.05
    world.run(30)
    assert in_force(world) != UNMOVED


@known("a link that was always slow cannot be told from a network of mixed speeds")
def test_a_standby_with_a_slow_link_is_left():
    world = World(f"{HOSTS} h7 h8")
    world["h7"].bytes_per_s = 1e8
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h3", 40)
    assert in_force(world)[1] == "h1 h2 h8 h4"

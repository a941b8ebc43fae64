"""Slow links that do not stand out from their own past, or from the ring's middle link."""

from tests.health.scenes import HOSTS, RING, slow_port
from tests.loader.scenes import in_force, lose
from tests.loader.world import World, plan


def test_a_standby_with_a_slow_link_is_left():
    world = World(f"{HOSTS} h7 h8")
    world["h7"].bytes_per_s = 1e8
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h3", 40)
    assert in_force(world)[1] == "h1 h2 h8 h4"


def test_two_hosts_leave_whose_ports_slow_most_of_the_links():
    world = World("h1 h2 h3 h4 h5 h6 h7 h8")
    world.load(plan("a", {"east": "h1 h2 h3 h4 h5 h6"}, "h7 h8"))
    world.run(6)
    for host in "h2", "h5":
        slow_port(world, host)
    world.run(30)
    assert in_force(world)[1] == "h1 h7 h3 h4 h8 h6"

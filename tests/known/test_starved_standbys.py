"""A dead host is replaced also while all hosts are short of processor time."""

from tests.health.scenes import HOSTS, loaded
from tests.known.marks import given, known
from tests.loader.scenes import lose


@known("a starved standby's links come up slowly, and it is given up after 10 s like any other")
def test_a_starved_standby_whose_links_are_slow_to_come_up_is_not_given_up():
    world = loaded()
    for host in (*HOSTS.split(), "h7"):
        world[host].starved = True
    world["h7"].unreachable.add("h4")
    world.run(1)
    world.hang_up("h3")
    lose(world, "h3", 8)
    given(list(world["h7"].placements("incoming")))
    world.run(8)
    assert list(world["h7"].placements("incoming"))

"""Several hosts of a ring are in trouble at once: a rack, a shortage of CPU time, a power cut."""

import pytest
from msgspec.structs import replace

from tests.health.scenes import HOSTS, UNMOVED, loaded
from tests.loader.scenes import in_force, lose
from tests.loader.world import World, plan

SIX = "h1 h2 h3 h4 h5 h6"
TROUBLES = {"dead": ("up", False), "hung": ("stage_state", "hung"), "slow": ("step_s", 0.05)}


class Site(World):
    """After a power cut, its stages have no cost until their ring has run."""

    has_run = True

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        self.has_run |= any(report.healthy for report in reports)
        return tuple(replace(each, row_s=each.row_s * self.has_run) for each in stages), reports


def with_two_standbys(hosts):
    world = Site(f"{hosts} h7 h8")
    world.load(plan("a", {"east": hosts}, "h7 h8"))
    world.run(6)
    return world


def without(hosts, rack):
    first, second = rack.split()
    return hosts.replace(first, "h7").replace(second, "h8")


@pytest.mark.parametrize("rack", ["h1 h2", "h2 h3", "h1 h3", "h2 h4"])
@pytest.mark.parametrize(("trouble", "within_s"), [("dead", 3), ("hung", 2), ("slow", 6)])
def test_two_hosts_leave_in_one_move(trouble, within_s, rack):
    world = with_two_standbys(HOSTS)
    for host in rack.split():
        setattr(world[host], *TROUBLES[trouble])
    world.run(within_s)
    assert in_force(world) == (1, without(HOSTS, rack))


@pytest.mark.parametrize(
    ("trouble", "hosts"), [("dead", "h1 h2"), ("dead", "h1 h2 h3"), ("hung", "h1 h2 h3")]
)
def test_they_may_be_most_of_the_ring(trouble, hosts):
    world = with_two_standbys(hosts)
    for host in "h1", "h2":
        setattr(world[host], *TROUBLES[trouble])
    world.run(5)
    assert in_force(world) == (1, without(hosts, "h1 h2"))


@pytest.mark.parametrize("rack", ["h3 h4", "h2 h4", "h2 h5"])
def test_two_hosts_that_only_the_loader_reaches_leave_in_one_move(rack):
    world = with_two_standbys(SIX)
    for host in rack.split():
        world[host].unreachable.update(set(world.nodes) - set(rack.split()))
    world.run(6)
    assert in_force(world) == (1, without(SIX, rack))


def test_stages_that_hang_on_every_host_move_nothing():
    world = with_two_standbys("h1 h2")
    world["h1"].stage_state = world["h2"].stage_state = "hung"
    world.run(20)
    assert in_force(world) == (0, "h1 h2")


def short_of_cpu():
    world = loaded()
    for host in HOSTS.split():
        world[host].step_s = 0.1
    world.run(10)
    return world


@pytest.mark.parametrize("starved_s", [2.5, 8])
def test_a_head_stays_if_it_starves_while_every_host_is_short_of_cpu(starved_s):
    world = short_of_cpu()
    lose(world, "h1", starved_s)
    world["h1"].up = True
    world.run(15)
    assert in_force(world) == UNMOVED


def test_a_host_that_dies_then_is_still_replaced():
    world = short_of_cpu()
    lose(world, "h1", 12)
    assert in_force(world) == (1, "h7 h2 h3 h4")


def boot_after_a_power_cut(world, order, loader_at):
    """The hosts boot 3 s apart."""
    world.set_up(False, *(name for name in world.nodes if name != "g1"))
    world.has_run = False
    for number, host in enumerate(order.split()):
        if number == loader_at:
            world.restart()
            world.run(20 if number == 0 else 3)
        world[host].up = True
        world[host].incarnation += 1
        world.run(3 * (number >= loader_at))


@pytest.mark.parametrize(
    ("hosts", "loader_at"), [(SIX, 0), (SIX, 6), ("h1 h2", 0), ("h1 h2", 3), ("h1", 0)]
)
def test_no_standby_is_spent_on_a_host_that_boots_a_few_seconds_late(hosts, loader_at):
    world = with_two_standbys(hosts)
    boot_after_a_power_cut(world, f"h7 h8 {hosts}", loader_at)
    world.run(15)
    assert in_force(world) == (0, hosts)
    lose(world, "h1", 5)
    assert in_force(world) == (1, hosts.replace("h1", "h7"))


def test_a_host_that_does_not_boot_again_is_replaced():
    world = with_two_standbys(HOSTS)
    boot_after_a_power_cut(world, "h7 h8 h1 h2 h4", 0)
    world.run(13)
    assert in_force(world) == (1, "h1 h2 h7 h4")

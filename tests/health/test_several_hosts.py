"""Several hosts of a ring are in trouble at once: a rack, a shortage of CPU time, a power cut."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.health.scenes import HOSTS, RING, UNMOVED, loaded, stutter
from tests.loader.scenes import in_force, lose, pause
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


@pytest.mark.parametrize("rack", ["h1 h2", "h2 h4"])
def test_two_hosts_that_stutter_leave_in_one_move(rack):
    world = with_two_standbys(HOSTS)
    stutter(world, rack, 20)
    assert in_force(world) == (1, without(HOSTS, rack))


@pytest.mark.parametrize("stops_s", [(0.25, 0.25, 0.25, 0), (0.4, 0.2, 0.06, 0.06)])
def test_stutter_that_other_hosts_share_blames_none(stops_s):
    world = with_two_standbys(HOSTS)
    for _ in range(30):
        for host, stop_s in zip(HOSTS.split(), stops_s, strict=True):
            world[host].stalled_s += stop_s
        world.run(1)
    assert in_force(world) == UNMOVED and "host_sick" not in world.problems()


@pytest.mark.parametrize(
    ("senders", "receivers", "rack"),
    [("h2 h5", "", "h2 h5"), ("h4", "h3", "h3 h4"), ("h3 h4", "h3 h4", "h3 h4")],
)
def test_two_hosts_with_slow_links_leave_in_one_move(senders, receivers, rack):
    world = with_two_standbys(SIX)
    for host in senders.split():
        world[host].bytes_per_s = 2e8
    for host in receivers.split():
        world[host].takes_bytes_per_s = 2e8
    world.run(7)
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


def partition(world, side):
    """The loader still reaches all."""
    for host in side.split():
        for other in set(world.nodes) - {*side.split(), "g1"}:
            world[host].unreachable.add(other)
            world[other].unreachable.add(host)


@pytest.mark.parametrize("dead_for_s", [0, 25])
@pytest.mark.parametrize("side", ["h1 h2 h3", "h4 h5 h6", "h4 h5 h6 h8"])
def test_standbys_are_fit_again_as_soon_as_a_partition_heals(side, dead_for_s):
    world = with_two_standbys(SIX)
    partition(world, side)
    world.run(20)
    assert in_force(world) == (0, SIX) and "standby_unfit" in world.problems()
    lose(world, "h2", dead_for_s)
    for node in world.nodes.values():
        node.unreachable.clear()
    world.run(7)
    assert in_force(world)[0] == 1 and "standby_unfit" not in world.problems()


@pytest.mark.parametrize(
    ("hosts", "standbys", "side", "after"),
    [
        ("h1 h2 h3", "s1 s2", "h2 h3", "h1 s1 s2"),
        ("h1 h2 h3", "s1 s2", "h1", "s1 h2 h3"),
        ("h1 h2 h3", "s1 s2", "h1 s1", "s2 h2 h3"),
        ("h1 h2 h3 h4", "s1 s2 s3", "h1 h2 h4", "s1 s2 h3 s3"),
        (SIX, "s1 s2 s3 s4", "h3 h4 h5 h6", "h1 h2 s1 s2 s3 s4"),
    ],
)
def test_a_partitioned_ring_moves_to_a_side_with_enough_standbys(hosts, standbys, side, after):
    world = World(f"{hosts} {standbys}")
    world.load(plan("a", {"east": hosts}, standbys))
    partition(world, side)
    world.run(30)
    assert in_force(world) == (1, after)


def test_the_larger_side_leaves_too_if_only_its_own_dials_fail():
    world = with_two_standbys("h1 h2 h3")
    for host in "h2", "h3":
        world[host].unreachable.update(["h1", "h7", "h8"])
    world.run(30)
    assert in_force(world)[1] == "h1 h7 h8"


def test_a_host_that_no_standby_can_dial_stays_when_another_is_cut_off():
    world = with_two_standbys(SIX)
    for standby in "h7", "h8":
        world[standby].unreachable.add("h5")
    partition(world, "h2")
    world.run(10)
    assert in_force(world) == (1, "h1 h7 h3 h4 h5 h6")


def test_the_only_standby_goes_to_the_host_that_is_by_far_the_slower():
    world = loaded()
    world["h2"].step_s, world["h4"].step_s = 0.3, 0.03
    world.run(10)
    assert in_force(world) == (1, "h1 h7 h3 h4")


def after_a_rack_and_a_third_host():
    """Host h3 is back, in the place of h1."""
    world = with_two_standbys(HOSTS)
    world["h2"].up = False
    pause(world, "h3", 10)
    world.run(5)
    lose(world, "h1", 10)
    assert in_force(world) == (2, "h3 h7 h8 h4")
    return world


def test_the_plan_file_still_loads_once_a_returned_host_has_another_s_place():
    world = after_a_rack_and_a_third_host()
    assert isinstance(world.load(plan("b", RING, "h7 h8")), op.Settled)
    assert in_force(world, 2) == (0, "h8 h7 h3 h4")

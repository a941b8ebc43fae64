"""A shortage of processor time that all hosts share spends no standby, and leaves no trace.

A head's agent has the most work, so its rows are the first to stop.
"""

from random import Random

import pytest

from ringserve.host.health.starvation import Starvation
from tests.health.scenes import FAULTS, HOSTS, RING, UNMOVED, loaded, spares, stutter
from tests.loader.scenes import in_force, lose
from tests.loader.world import World, plan

RINGS = {"east": "h1 h2 h3", "west": "h4 h5 h6", "north": "h7 h8 h9"}


def starve_heads(world, seconds):
    for _ in range(seconds):
        heads = {each.head for _, each, *_ in world["g1"].rings()}
        for head in heads:
            world[head].stalled_s += 0.75
        world.run(1)


def test_no_head_is_moved_when_the_heads_of_all_rings_keep_stopping():
    world = World(" ".join([*RINGS.values(), "spare"]))
    world.load(plan("a", RINGS, "spare"))
    world.run(6)
    assert world.states() == {1: "serving"}
    starve_heads(world, 30)
    assert not world.status().moves


def test_a_head_is_not_moved_again_when_its_first_move_did_not_help():
    world = World(f"{HOSTS} h7 h8")
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    assert world.states() == {1: "serving"}
    starve_heads(world, 50)
    assert len(world.status().moves) <= 1
    assert "as they did at h1" in world.problems()["host_sick"]


def test_a_host_whose_stops_ended_long_ago_is_not_moved_when_a_standby_comes_free():
    world = loaded()
    world["h7"].up = False
    world.run(5)
    starve_heads(world, 30)
    world.run(100)
    assert in_force(world) == UNMOVED
    world["h7"].up = True
    world.run(10)
    assert not world.status().moves
    starve_heads(world, 1)
    world.run(10)
    assert not world.status().moves, "one more stop has revived the old ones"


def test_the_one_head_of_several_at_which_rows_keep_stopping_is_moved():
    world = World(" ".join([*RINGS.values(), "spare"]))
    world.load(plan("a", RINGS, "spare"))
    stutter(world, "h4", 20)
    assert len(world.status().moves) == 1


def starve(world, hosts, starved=True):
    for host in hosts.split():
        world[host].starved = starved
    world.run(1)


@pytest.mark.parametrize("fault", ["slow stage", "slow both ways"])
def test_a_slow_host_among_starved_ones_goes_only_if_it_outlasts_the_shortage(fault):
    world = loaded()
    starve(world, HOSTS)
    FAULTS[fault](world)
    starve_heads(world, 30)
    starve(world, HOSTS, False)
    assert in_force(world) == UNMOVED
    world.run(25)
    assert in_force(world) == (1, "h1 h2 h7 h4")


@pytest.mark.parametrize(("silent_s", "hosts"), [(8, HOSTS), (13, "h7 h2 h3 h4")])
def test_among_starved_hosts_one_that_stops_has_10_s(silent_s, hosts):
    world = loaded()
    starve(world, HOSTS)
    lose(world, "h1", silent_s)
    assert in_force(world)[1] == hosts


def test_short_stops_of_starved_hosts_do_not_even_begin_a_move():
    world = loaded()
    starve(world, HOSTS)
    written = list(world.disk)
    for _ in range(6):
        lose(world, "h1", 2.5)
        world["h1"].up = True
        world.run(2)
    assert world.disk == written


def test_a_host_that_is_starved_alone_goes():
    world = loaded()
    starve(world, "h3")
    stutter(world, "h3", 20)
    assert in_force(world) == (1, "h1 h2 h7 h4")


@pytest.mark.parametrize(
    ("is_back", "later_s", "moves"), [(True, 5, 1), (False, 5, 2), (True, 70, 2)]
)
def test_a_head_that_freezes_soon_after_the_last_one_did_has_10_s(is_back, later_s, moves):
    world = World(f"{HOSTS} h7 h8")
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h1", 4)
    world["h1"].up = is_back
    world.run(later_s)
    lose(world, "h7", 5)
    assert in_force(world)[0] == moves
    world.run(8)
    assert in_force(world)[0] == 2


@pytest.mark.parametrize(
    ("ran_s", "waited_s", "starved"),
    [(0.007, 0.45, True), (0.3, 0.6, False), (0.002, 0.04, False), (0, 0, False)],
    ids=["among 70 busy loops", "busy", "idle", "unknown"],
)
def test_an_agent_is_starved_while_it_mostly_waits_for_a_processor(ran_s, waited_s, starved):
    starvation = Starvation()
    said = [starvation.observe(at * ran_s, at * waited_s, at) for at in (1, 2, 3)]
    assert said == [False, starved, starved]
    assert not starvation.observe(4 * ran_s, 3 * waited_s, 4)


def test_a_starved_standby_whose_links_are_slow_to_come_up_is_not_given_up():
    world = loaded()
    for host in (*HOSTS.split(), "h7"):
        world[host].starved = True
    world["h7"].unreachable.add("h4")
    world.run(1)
    world.hang_up("h3")
    lose(world, "h3", 8)
    assert list(world["h7"].placements("incoming"))
    world.run(8)
    assert list(world["h7"].placements("incoming"))
    world["h7"].unreachable.clear()
    world.run(3)
    assert "h7" not in spares(world)


@pytest.mark.parametrize(
    ("stalled_s", "hosts"),
    [
        ({"h3": 16}, "h1 h2 h7 h4"),
        ({"h3": 14}, HOSTS),
        ({"h3": 60, "h1": 4}, HOSTS),
        ({"h3": 60, "h7": 60}, HOSTS),
    ],
)
def test_a_host_goes_if_its_disk_alone_has_long_been_stalled(stalled_s, hosts):
    world = loaded()
    reload_beside(world, stalled_s)
    assert in_force(world)[1] == hosts


def reload_beside(world, stalled_s):
    """The new stages are slow to start, so the first generation stays."""
    for host, seconds in stalled_s.items():
        world[host].disk_stalled_s = seconds
    world["h2"].slow_models.add("b")
    world.save(plan("b", RING, "h7"))
    world.run(20)


def test_a_host_that_serves_on_beside_a_dead_disk_leaves_the_standby_for_a_lost_one():
    world = loaded()
    world["h3"].disk_stalled_s = 16
    world.run(30)
    lose(world, "h2")
    assert in_force(world)[1] == "h1 h7 h3 h4"


def test_a_head_that_cannot_store_its_hand_over_is_not_waited_for():
    world = loaded()
    reload_beside(world, {"h1": 16})
    assert in_force(world)[1] == "h7 h2 h3 h4"
    assert not list(world["h1"].placements("outgoing"))


def test_a_host_is_no_standby_until_its_disk_answers_again():
    world = loaded()
    lose(world, "h3")
    world["h3"].up = True
    world.run(1)
    world["h3"].disk_stalled_s = 16
    world.run(120)
    assert "h3" not in spares(world)
    world["h3"].disk_stalled_s = 0
    world.run(120)
    assert "h3" in spares(world)


def test_starved_hosts_that_fall_silent_in_turn_spend_no_standby():
    world = loaded()
    starve(world, f"{HOSTS} h7")
    for host, silent_s in ("h2", 5), ("h1", 25), ("h3", 14), ("h1", 40):
        lose(world, host, silent_s)
        world[host].up = True
        world.run(6)
    assert in_force(world) == UNMOVED


@pytest.mark.parametrize(("silent_s", "hosts"), [(100, HOSTS), (130, "h7 h2 h3 h4")])
def test_a_standby_that_keeps_falling_silent_too_takes_over_from_a_host_long_gone(silent_s, hosts):
    world = loaded()
    starve(world, f"{HOSTS} h7")
    world["h1"].up = False
    for _ in range(silent_s // 10):
        lose(world, "h7", 4)
        world["h7"].up = True
        world.run(6)
    assert in_force(world)[1] == hosts


@pytest.mark.parametrize("fault", ["cut off", "hung"])
def test_a_real_fault_among_starved_hosts_that_all_report_on_time_has_10_s(fault):
    world = loaded()
    starve(world, f"{HOSTS} h7")
    FAULTS[fault](world)
    world.run(11)
    assert in_force(world) == (1, "h1 h2 h7 h4")


@pytest.mark.parametrize("stall_s", [0.05, 0.2])
@pytest.mark.parametrize("seed", range(3))
def test_hosts_that_all_stall_for_9_percent_of_the_time_are_not_sick(stall_s, seed):
    world, random = loaded(), Random(seed)
    written = list(world.disk)
    for _ in range(600):
        for host in HOSTS.split():
            world[host].stalled_s += stall_s * (random.random() < 0.09 * 0.5 / stall_s)
        world.run(0.5)
    assert world.disk == written

"""Which host the loader blames, and when it blames none, on its core alone."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.health.scenes import FAULTS, HOSTS, RING, UNMOVED, loaded, spares, stutter
from tests.loader.scenes import in_force, lose, moves
from tests.loader.world import World, plan


@pytest.fixture
def world():
    return loaded()


@pytest.mark.parametrize("fault", FAULTS)
def test_a_sick_host_is_replaced_and_by_a_live_move_if_rows_get_through(world, fault):
    world["h1"].busy = True
    FAULTS[fault](world)
    world.run(6)
    assert in_force(world) == (1, "h1 h2 h7 h4")
    assert bool(list(world["h3"].placements("outgoing"))) == fault.startswith("slow")
    assert "no_standby" in world.problems()


@pytest.mark.parametrize("fault", FAULTS)
def test_with_no_standby_a_sick_host_is_named_within_5_s(fault):
    world = loaded("")
    FAULTS[fault](world)
    world.run(4.5)
    assert "h3" in {each.subject for each in world.status().problems if each.kind == "host_sick"}
    assert "no_standby" not in world.problems()


@pytest.mark.parametrize(
    ("also", "hosts"), [("", "h1 h7 h3 h4"), ("h2", "h1 h7 h3 h4"), ("h3", "h1 h2 h7 h4")]
)
def test_of_one_broken_link_the_sender_goes_unless_the_receiver_is_worse(world, also, hosts):
    world["h2"].unreachable.add("h3")
    world["h7"].unreachable.add(also)
    world.run(5)
    assert in_force(world) == (1, hosts)


@pytest.mark.parametrize(("unreached", "hosts"), [("h1", "h7 h2 h3 h4"), (f"{HOSTS} h7", HOSTS)])
def test_a_head_that_no_gateway_reaches_goes_if_they_reach_other_hosts(world, unreached, hosts):
    world["g1"].unreachable.update(unreached.split())
    world.run(5)
    assert in_force(world)[1] == hosts


def test_a_standby_that_a_neighbour_cannot_reach_does_not_take_over(world):
    world["h7"].unreachable.add("h4")
    lose(world, "h3", 15)
    assert in_force(world) == UNMOVED
    assert "no full-size probes" in world.problems()["standby_unfit"]


def test_an_agent_that_is_started_again_does_not_even_begin_a_move(world):
    written = list(world.disk)
    for host in "h1", "h3", "h3", "h3":
        world.hang_up(host)
        lose(world, host, 3)
        world[host].up = True
        world.run(2)
    assert world.disk == written


def test_a_stage_that_ends_in_time_does_not_even_begin_a_move(world):
    written = list(world.disk)
    world["h3"].stage_state = "stopping"
    world.run(2)
    assert world.disk == written


@pytest.mark.parametrize(("crashes", "hosts"), [(2, HOSTS), (6, "h1 h2 h7 h4")])
def test_a_host_goes_if_its_stage_keeps_crashing(world, crashes, hosts):
    for _ in range(crashes):
        for state, seconds in ("starting", 0.5), ("ready", 10):
            world["h3"].stage_state = state
            world.run(seconds)
    assert in_force(world)[1] == hosts


@pytest.mark.parametrize(("damaged", "hosts"), [(0, "h1 h2 h7 h4"), (1, "h1 h7 h3 h4")])
def test_a_stage_that_fails_on_rows_is_not_blamed_if_their_sender_damaged_them(
    world, damaged, hosts
):
    for _ in range(8):
        world["h2"].damaged += damaged
        for state in "starting", "ready":
            world["h3"].stage_state = state if in_force(world) == UNMOVED else "ready"
            world.run(1)
    assert in_force(world) == (1, hosts)


def test_a_host_that_damages_a_batch_now_and_then_stays(world):
    for _ in range(3):
        world["h2"].damaged += 1
        world.run(70)
    assert in_force(world) == UNMOVED


@pytest.mark.parametrize(
    ("stuttering", "hosts"), [("h1", "h7 h2 h3 h4"), ("h3", "h1 h2 h7 h4"), ("h1 h3", HOSTS)]
)
def test_a_host_goes_if_its_steps_alone_keep_standing_still(world, stuttering, hosts):
    stutter(world, stuttering, 20)
    assert in_force(world)[1] == hosts


def test_uneven_steps_do_not_move_a_ring_of_one_host():
    world = World("h1 h7")
    world.load(plan("a", {"east": "h1"}, "h7"))
    stutter(world, "h1", 30)
    assert in_force(world) == (0, "h1")


def test_a_cut_that_all_share_moves_nothing_even_if_one_host_comes_back_last(world):
    for host in HOSTS.split():
        world[host].unreachable.update(HOSTS.split())
    world.run(20)
    for host in "h1", "h2", "h4":
        world[host].unreachable.clear()
    world.run(3)
    world["h3"].unreachable.clear()
    world.run(10)
    assert in_force(world) == UNMOVED


@pytest.mark.parametrize(("what", "value"), [("step_s", 0.05), ("bytes_per_s", 2e8)])
def test_slowness_that_all_share_moves_nothing(world, what, value):
    for host in HOSTS.split():
        setattr(world[host], what, value)
    world.run(20)
    assert in_force(world) == UNMOVED


def test_hosts_that_are_slow_in_turn_stay_until_only_one_is(world):
    usual_s = world["h1"].step_s
    world["h2"].step_s = 0.05
    world.run(1.5)
    world["h2"].step_s = usual_s
    for host in ["h1", "h4", "h2"] * 3:
        world[host].step_s = 0.05
        world.run(6)
        world[host].step_s = usual_s
    assert in_force(world) == UNMOVED
    world["h3"].step_s = 0.05
    world.run(25)
    assert in_force(world) == (1, "h1 h2 h7 h4")


def test_rows_that_are_dear_only_past_a_knee_do_not_make_a_stage_slow(world):
    usual = world["h3"].stage
    world["h3"].stage = lambda *own: replace(usual(*own), row_s=5e-4, more_costs=(512, 0, 0))
    world.run(20)
    assert in_force(world) == UNMOVED


def test_a_host_that_was_always_the_slowest_stays():
    world = World(f"{HOSTS} h7")
    world["h4"].step_s = 0.05
    world["h2"].bytes_per_s = 1e8
    world.load(plan("a", RING, "h7"))
    world.run(20)
    assert in_force(world) == UNMOVED


def test_a_standby_with_a_slower_link_stays_until_that_link_slows_down():
    world = World(f"{HOSTS} h7 h8")
    world["h7"].bytes_per_s = 2.5e8
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h3", 40)
    assert in_force(world) == (1, "h1 h2 h7 h4")
    world["h7"].bytes_per_s = 5e7
    world.run(8)
    assert in_force(world) == (2, "h1 h2 h8 h4")


def test_a_slow_stage_with_little_to_do_stays(world):
    world["h3"].step_s = 0.05
    world["h3"].share_busy = 0.1
    world.run(20)
    assert in_force(world) == UNMOVED


def test_a_pause_of_everything_moves_nothing(world):
    for pause_s in 1, 1.4, 2, 10:
        world.now += pause_s
        world.run(5)
    assert in_force(world) == UNMOVED


def test_a_host_that_has_recovered_becomes_the_spare_and_the_same_plan_leaves_it_so(world):
    lose(world, "h3", 20)
    world["h3"].up = True
    world.run(50)
    assert spares(world) == ()
    world.run(15)
    assert spares(world) == ("h3",) and world.problems() == {}
    assert world.save(plan("a", RING, "h7")).joined
    lose(world, "h2", 3)
    assert in_force(world) == (2, "h1 h3 h7 h4")
    assert world.load(plan("b", RING, "h7")).generation == 2
    assert in_force(world, 2) == (0, "h1 h7 h3 h4")


@pytest.mark.parametrize("share", [None, 0.2])
@pytest.mark.parametrize("loaded_after_s", [30, 65])
def test_the_next_generation_has_the_new_spare_as_soon(world, share, loaded_after_s):
    FAULTS["slow stage"](world)
    world.run(loaded_after_s + 5)
    world.load(plan("b", RING, "h7"), share=share)
    world.run(66 - loaded_after_s)
    assert in_force(world, 2) == (0, "h1 h2 h7 h4")
    assert {row.standby for row in world.status().rings} == {("h3",)}


def test_a_host_whose_link_is_still_slow_does_not_become_the_spare(world):
    FAULTS["slow to send"](world)
    world.run(75)
    assert "from h3 to h4 carries 200.0 MB/s" in world.problems()["no_standby"]
    world["h3"].bytes_per_s = 1e9
    world.run(60)
    assert spares(world) == ("h3",)


def test_a_host_that_an_operator_replaced_does_not_become_the_spare(world):
    world.ask(op.Replace("h3", "h7"))
    world.run(70)
    assert spares(world) == () and len(moves(world)) == 1

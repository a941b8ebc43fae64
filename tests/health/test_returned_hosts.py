"""A host that was given up returns while its ring has trouble with another."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.schema import Limits
from tests.health.scenes import HOSTS, RING, cut_off, loaded, spares
from tests.loader.scenes import always, begin, in_force, lose, moves, pause, roll_back
from tests.loader.world import PIN, Node, World, plan, why


def returned():
    """h7 stands in for h3, which is back but not yet a spare."""
    world = loaded()
    lose(world, "h3", 20)
    world["h3"].up = True
    world.run(30)
    return world


@pytest.mark.parametrize("fault", ["dead", "cut off"])
@pytest.mark.parametrize("host", ["h1", "h2", "h7", "h4"])
def test_it_mends_a_ring_that_broke_before_it_was_a_spare(host, fault):
    world = returned()
    if fault == "dead":
        world[host].up = False
    else:
        cut_off(world, host)
    world.run(3)
    assert in_force(world) == (2, "h1 h2 h7 h4".replace(host, "h3"))
    assert world.replayed() == world.core.state


def test_it_mends_a_ring_that_was_down_when_it_returned():
    world = loaded()
    lose(world, "h3", 20)
    lose(world, "h2", 20)
    world["h3"].up = True
    world.run(2)
    assert in_force(world) == (2, "h1 h3 h7 h4")


def test_it_mends_both_generations_of_a_reload():
    world = returned()
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", RING, "h7"))
    assert world.states() == {1: "draining", 2: "serving"}
    lose(world, "h2", 3)
    assert in_force(world, 1)[1] == in_force(world, 2)[1] == "h1 h3 h7 h4"


def test_a_short_pause_of_another_host_moves_nothing_to_it():
    world = returned()
    pause(world, "h2", 1)
    assert in_force(world) == (1, "h1 h2 h7 h4")


@pytest.mark.parametrize("back_for_s", [30, 70])
def test_a_replace_that_finds_its_move_made_still_takes_the_host_out(back_for_s):
    world = returned()
    world.run(back_for_s - 30)
    assert world.ask(op.Replace("h3", "h7")) == op.Done()
    world.restart()
    lose(world, "h2", 70)
    assert in_force(world) == (1, "h1 h2 h7 h4") and not world["h3"].known.staging


def test_a_generation_that_drains_does_not_use_it_after_that_replace_either():
    world = returned()
    world.run(40)
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", RING, "h7"))
    assert world.ask(op.Replace("h3", "h7")) == op.Done()
    always(world, lambda: not world["h3"].running())
    assert world.states() == {1: "draining", 2: "serving"}
    lose(world, "h2", 5)


@pytest.mark.parametrize("change", [lambda world: world.load(plan("c", RING, "h7")), roll_back])
def test_the_host_whose_place_it_took_is_the_next_generation_s_spare(change):
    world = returned()
    world.load(plan("b", RING, "h7"))
    lose(world, "h2", 10)
    change(world)
    world["h2"].up = True
    world.run(70)
    assert world.states()[3] == "serving" and spares(world) == ("h2",)


def test_it_is_left_alone_if_the_plan_wants_a_person_to_look_first():
    world = World(f"{HOSTS} h7")
    world.load(replace(plan("a", RING, "h7"), limits=Limits(spare_after_s=0)))
    pause(world, "h3", 20)
    lose(world, "h2", 20)
    assert in_force(world) == (1, "h1 h2 h7 h4")


def test_two_hosts_that_both_keep_hanging_trade_places_ever_more_slowly():
    world = loaded()

    def hang_in_use():
        for node in world["h3"], world["h7"]:
            node.stage_state = "hung" if node.running() else "ready"

    world.observers.append(hang_in_use)
    world.run(150)
    before = len(moves(world))
    world.run(60)
    assert before > 2 and len(moves(world)) - before <= 2


def test_its_links_to_the_sound_hosts_of_a_broken_ring_must_still_work():
    world = returned()
    world["h2"].up = False
    world["h3"].unreachable.add("h4")
    world.run(40)
    assert spares(world) == () and in_force(world) == (1, "h1 h2 h7 h4")


def test_a_spare_that_was_used_again_is_no_standby_once_an_operator_has_replaced_it():
    world = returned()
    world.nodes["h8"] = Node("agent", "h8", incarnation=8, port=8)
    world.run(60)
    world["h7"].up = False
    world.run(20)
    assert in_force(world) == (2, "h1 h2 h3 h4")
    world.restart()
    world.run(5)
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    world["h2"].up = False
    world.run(200)
    assert in_force(world) == (3, "h1 h2 h8 h4")


def test_the_plan_s_own_standby_is_one_again_once_an_operator_has_moved_its_stages_back():
    world = returned()
    assert isinstance(world.ask(op.Replace("h7", "h3")), op.Done)
    world["h2"].up = False
    world.run(20)
    assert in_force(world) == (3, "h1 h7 h3 h4")


def listed(world):
    return world.ask(op.GetLoad("today")).load.plan.rings[0].standby


def spare_in_use():
    """h3 was given up for h7, became the spare, and has taken over from h7."""
    world = loaded()
    world.nodes["h8"] = Node("agent", "h8", incarnation=8, port=8)
    assert world.load(plan("b", RING, "h7")) == op.Settled(2)
    lose(world, "h3", 20)
    world["h3"].up = True
    world.run(90)
    lose(world, "h7", 20)
    assert in_force(world, 2) == (2, "h1 h2 h3 h4")
    return world


def fail_a_load(world, hosts, strategy):
    world["h8"].crashing_models.add("c")
    assert "no memory" in why(world.load(plan("c", {"east": hosts}, strategy=strategy)))


def load_on_todays_hosts(world):
    today = world.ask(op.GetLoad("today")).load.plan
    world.load(on_running_hosts(plan("c", RING, "h7"), today))


@pytest.mark.parametrize("loads", [1, 2])
@pytest.mark.parametrize("returns_first", [False, True])
def test_a_host_whose_place_a_returned_one_took_is_a_spare_after_keep_hosts(loads, returns_first):
    world = loaded()
    pause(world, "h3", 10)
    lose(world, "h2", 10)
    world["h2"].up = returns_first
    world.run(70 * returns_first)
    for model in "bc"[:loads]:
        today = world.ask(op.GetLoad("today")).load.plan
        world.load(on_running_hosts(plan(model, RING, "h7"), today))
    world["h2"].up = True
    world.run(70)
    assert spares(world) == ("h2",)
    assert isinstance(world.ask(op.Replace("h3", "h2")), op.Done)
    assert "h3" not in listed(world)


BETWEEN = {
    "rollback": roll_back,
    "lost journal": lambda world: (world.restore_latest(), world.recover()),
    "failed load": lambda world: fail_a_load(world, "h1 h8", "overlap"),
    "undone load": lambda world: fail_a_load(world, "h1 h8", "swap"),
    "--keep-hosts": load_on_todays_hosts,
}


@pytest.mark.parametrize("between", BETWEEN)
def test_nor_does_it_stay_one_for_what_came_between(between):
    world = spare_in_use()
    BETWEEN[between](world)
    world.run(30)
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    assert "h3" not in listed(world)


@pytest.mark.parametrize("amends", [False, True])
def test_it_stays_one_if_a_later_plan_names_it(amends):
    world = spare_in_use()
    named = plan("b" if amends else "c", RING, "h3", place_s=30)
    world.ask(op.Amend(named, PIN)) if amends else world.load(named)
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    assert "h3" in listed(world)


def test_a_replace_that_is_called_off_costs_the_ring_no_spare():
    world = spare_in_use()
    world["h8"].crashing_models.add("b")
    assert "no memory" in why(world.ask(op.Replace("h3", "h8")))
    world["h7"].up = True
    world.run(70)
    assert spares(world) == ("h7",)
    world["h8"].crashing_models.clear()
    assert isinstance(world.ask(op.Replace("h3", "h8")), op.Done)
    assert "h3" not in listed(world)

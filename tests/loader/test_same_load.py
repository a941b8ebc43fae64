"""A command succeeds only if what it asked for is in force."""

import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import EAST, PAIR, loaded, lose, roll_back, serving
from tests.loader.world import PIN, World, plan, why

MOVED = {"east": "h1 h3"}


def test_a_load_places_the_plan_whose_move_failed():
    world = loaded("a", PAIR)
    world["h3"].bad_models.add("a")
    assert "did not move" in why(world.ask(op.Amend(plan("a", MOVED), PIN)))
    world["h3"].bad_models.clear()
    assert world.save(plan("a", PAIR)).joined
    assert world.load(plan("a", MOVED)) == op.Settled(2)
    assert serving(world) == {("a", "h1", "h3")}


def test_an_amendment_is_undone_with_its_limits_and_standbys():
    world = loaded("a")
    wider = replace(plan("a", EAST | {"west": "typo"}, "h4", place_s=5), limits=Limits(sessions=2))
    world.ask(op.Amend(wider, PIN))
    why(world.ask(op.Wait(1)))
    assert world["g1"].known.loads[0].load.plan == plan("a", EAST)


@pytest.mark.parametrize("move", ["made", "under way", "made before a rollback"])
def test_a_load_puts_the_stages_of_a_replaced_host_back(move):
    world = loaded("ab" if "rollback" in move else "a", PAIR)
    world["h3"].slow_models.update("a" * (move == "under way"))
    world.ask(op.Replace("h2", "h3"), 3)
    if "rollback" in move:
        roll_back(world)
    assert isinstance(world.load(plan("a", PAIR)), op.Settled)
    world["h3"].slow_models.clear()
    world.run(3)
    assert serving(world) == {("a", "h1", "h2")}


def test_or_is_refused_while_that_host_is_silent():
    world = loaded("a", PAIR)
    world.ask(op.Replace("h2", "h3"))
    lose(world, "h2")
    assert "which h3 has replaced" in why(world.save(plan("a", PAIR)))


def in_file(name, **more):
    inventory = Inventory(((name, 8),), ((),), (Piece(0, 0, 8, "digest", 0),), **more)
    return replace(PIN, inventory=inventory)


def test_the_same_tensors_in_other_files_are_another_load():
    world, same = World(), plan("a", EAST)
    world.ask(op.Save(101, same, in_file("old")))
    assert world.ask(op.Save(102, same, in_file("old", copy="/elsewhere"))).joined
    assert "cannot change the files" in why(world.ask(op.Amend(same, in_file("new"))))
    assert world.ask(op.Save(103, same, in_file("new"))) == op.Saved(2)


def test_a_refused_load_leaves_the_password_alone():
    world = World()
    world.load(plan("a", EAST), private_url="right")
    why(world.save(plan("a", EAST), private_url="wrong", if_generation=7))
    assert world.core._review.private_urls.of(world.core.state.live[1].load) == "right"


def test_status_never_calls_a_new_load_retired():
    world = loaded("a")
    world.begin(op.Save(99, plan("b", EAST), PIN))
    assert world.states() == {1: "serving", 2: "placing"}


def test_an_undrain_can_be_repeated_after_its_ring_has_left_the_plan(world):
    world.ask(op.Drain(rings=("west",)))
    world.load(plan("a", PAIR))
    assert [world.ask(op.Undrain(rings=("west",))) for _ in range(2)] == [op.Done()] * 2
    assert "has no ring typo" in why(world.ask(op.Undrain(rings=("typo",))))


def test_an_amendment_passes_the_password_on():
    world = loaded("a")
    world.ask(op.Amend(plan("a", EAST), PIN, private_url="right"))
    assert world.core._review.private_urls.of(world.core.state.live[1].load) == "right"


def test_an_amendment_that_another_overtakes_fails():
    world, wider = loaded("a"), plan("a", EAST | {"west": "h2"})
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(wider, PIN))
    waiting = world.begin(op.Wait(1, plan=wider))
    world.ask(op.Amend(other := plan("a", EAST, drain_s=9), PIN))
    assert "has another plan now" in why(world.answer(waiting))
    assert world.ask(op.Wait(1, plan=other)) == op.Settled(1)


def test_a_repeated_amendment_waits_for_the_answers_on_the_old_host():
    world = loaded("a", PAIR)
    world["h1"].busy = True
    for _ in range(2):
        assert world.ask(op.Amend(plan("a", MOVED), PIN), 3) is None


def test_a_replace_that_an_unload_overtakes_is_in_the_history():
    world = loaded("a", PAIR)
    world["h3"].slow_models.add("a")
    replacing = world.begin(op.Replace("h2", "h3", reason="on loan"))
    world.run(1)
    world.ask(op.Unload(1))
    assert world.answer(replacing) == op.Done()
    assert world.ask(op.GetHistory()).events[-1].reason == "on loan"


def test_a_replace_that_fails_for_one_ring_names_those_that_have_moved():
    world = loaded("a", {"east": "h1", "west": "h2 h1"}, place_s=5)
    world["h2"].unreachable.add("h3")
    assert "already moved: ring east" in why(world.ask(op.Replace("h1", "h3")))


def test_a_load_joins_the_amendment_that_is_moving_to_its_plan():
    world = loaded("a", PAIR)
    world["h3"].slow_models.add("a")
    world.ask(op.Amend(plan("a", MOVED), PIN, wait=False))
    loading = world.begin(op.Save(99, plan("a", MOVED), PIN))
    assert world.answer(loading, 3) is None
    world["h3"].slow_models.clear()
    assert world.answer(loading) == op.Saved(1, joined=True)

"""Held loads, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve import __version__
from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader.scenes import (
    BOTH,
    EAST,
    PAIR,
    TWO,
    always,
    begin,
    fail_a_swap,
    loaded,
    pause,
    previous,
    roll_back,
    serving,
)
from tests.loader.world import PIN, World, placement, plan, why


def test_a_held_load_keeps_its_name_and_is_a_problem_when_it_is_all_that_serves(world):
    renamed = replace(plan("b"), name="other")
    assert "must keep its name" in world.save(renamed, share=0.5).message
    assert world.load(plan("b"), share=0.5).held
    assert "no_ring" not in [problem.kind for problem in world.status().problems]
    world.ask(op.Unload(1))
    assert "no_ring" in [problem.kind for problem in world.status().problems]


def test_a_canary_serves_beside_the_old_load_until_it_is_promoted(world):
    assert world.load(plan("b"), share=0.05) == op.Settled(2, held=True)
    assert world.ask(op.Share(2, 0.5)) == op.Saved(2)
    assert world["g1"].known.loads[1].load.share == 0.5
    world.run(300)
    assert world.routes() == BOTH | {(2, "east"), (2, "west")}
    assert "promote or abort" in world.save(plan("b")).message
    assert world.ask(op.Promote(2)) == world.ask(op.Promote(2)) == op.Saved(2)
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.placed() == placement(2, plan("b"))


def test_a_canary_of_a_gradual_rollout_takes_only_the_first_rings(world):
    assert world.load(plan("b", rings_at_a_time=1), share=0.05) == op.Settled(2, held=True)
    assert world.routes() == BOTH | {(2, "east")}


def test_promoting_a_broken_canary_leaves_the_old_load_serving(world):
    world.load(plan("b", {"east": "h5"}), share=0.05)
    world["h5"].crashing_models.add("b")
    world.run(1)
    assert world.ask(op.Promote(2, force=True)) == op.Saved(2)
    assert isinstance(world.ask(op.Wait(2)), op.Failure)
    assert world.routes() >= BOTH


def test_abort_lets_the_canary_finish_its_answers(world):
    world.load(plan("b"), share=0.05)
    world["g1"].busy = True
    aborting = world.begin(op.Abort(2))
    assert world.answer(aborting, 5) is None
    assert world.routes(RingState.DRAINING) == {(2, "east"), (2, "west")}
    world["g1"].busy = False
    assert world.answer(aborting) == world.ask(op.Abort(2)) == op.Unloaded(2)
    assert world.placed() == placement(1, plan("a"))


def test_a_new_load_withdraws_a_canary(world):
    world.load(plan("b"), share=0.05)
    assert world.load(plan("c"), share=0.05, force=True) == op.Settled(3, held=True)
    world.run(1)
    assert world.states() == {1: "serving", 2: "retired", 3: "serving"}


@pytest.mark.parametrize("then", ["rollback", "swap"])
def test_a_dead_canary_that_was_promoted_has_not_taken_over(then):
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}), share=0.05)
    world["h2"].up = False
    world.run(4)
    world.ask(op.Promote(2))
    world.run(5)
    if then == "rollback":
        world.load(plan("c", EAST))
        assert previous(world) == "a"
    else:
        world.ask(op.Unload(2))
        fail_a_swap(world)
        assert serving(world) == {("a", "h1")}


def test_a_failed_swap_is_undone_although_a_canary_waits_for_it():
    world = loaded("a")
    world["h1"].slow_models.add("b")
    begin(world, plan("b", EAST, strategy="swap"))
    holding = world.begin(op.Save(99, plan("c", {"east": "h2"}), PIN, share=0.05))
    assert world.answer(holding, 2) is None
    world["h1"].crashing_models.add("b")
    world["h1"].slow_models.clear()
    assert world.ask(op.Wait(world.answer(holding).generation)).held
    assert serving(world) == {("a", "h1"), ("c", "h2")}


def amending_with_a_canary_waiting(share):
    """The amendment has stopped the only ring."""
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    holding = world.begin(op.Save(99, plan("b", {"east": "h3"}), PIN, share=share))
    assert world.answer(holding, 3) is None and not serving(world)
    return world, holding


@pytest.mark.parametrize("share", [0.0, 0.05, 1.0])
def test_a_canary_waits_until_a_failed_amendment_is_undone(share):
    world, holding = amending_with_a_canary_waiting(share)
    world["h2"].crashing_models.add("a")
    assert world.ask(op.Wait(world.answer(holding).generation)).held
    assert serving(world) == {("a", "h1"), ("b", "h3")}


@pytest.mark.parametrize(("share", "lost"), [(1.0, "h1"), (1.0, "h2"), (0.0, "h1"), (0.05, "h2")])
def test_a_canary_that_waited_for_an_amendment_which_lost_a_host_can_be_promoted(share, lost):
    world, holding = amending_with_a_canary_waiting(share)
    world[lost].up = False
    canary = world.answer(holding).generation
    assert world.ask(op.Wait(canary)).held
    assert (("a", "h1") in serving(world)) == (lost == "h2")
    assert world.ask(op.Promote(canary)) == op.Saved(canary)
    assert isinstance(world.ask(op.Wait(canary)), op.Settled)
    assert serving(world) == {("b", "h3")}


def test_a_hold_does_not_join_a_load_that_is_to_take_all_traffic():
    world = loaded("a")
    world["h1"].slow_models.add("b")
    begin(world, plan("b", EAST))
    assert "is not held" in why(world.save(plan("b", EAST), share=0.05))


def test_a_hold_that_is_repeated_after_its_promotion_joins():
    world = loaded("a")
    world.load(plan("b", EAST), share=0.05)
    world.ask(op.Promote(2))
    assert world.save(plan("b", EAST), share=0.05) == op.Saved(2, joined=True)


def test_a_load_that_changes_a_canarys_share_is_guarded_and_recorded():
    world = loaded("a")
    for _ in range(2):
        assert world.load(plan("b", EAST), share=0.01, if_generation=1).held
    assert "nothing was changed" in why(world.save(plan("b", EAST), share=1, if_generation=1))
    world.save(plan("b", EAST), share=0.8, reason="more")
    last = world.ask(op.GetHistory()).events[-1]
    assert (last.action, last.detail, last.reason) == ("share", "80%", "more")


def test_a_canary_is_placed_on_a_ring_that_is_not_drained():
    world = loaded("a", TWO)
    world.ask(op.Drain(rings=("east",)))
    assert world.load(plan("b", TWO, rings_at_a_time=1), share=0.5).held
    assert ("b", "h2") in serving(world)


def test_a_canary_waits_for_a_load_that_is_being_placed_on_its_hosts():
    world = loaded("a")
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", EAST))
    always(world, lambda: len(world["h1"].running()) <= 2)
    holding = world.begin(op.Save(99, plan("c", EAST), PIN, share=0.05))
    assert world.answer(holding, 5) is None
    assert world.progress[-1] == "waiting for generation 2 to settle"
    assert sorted(world["h1"].running().values()) == ["a", "b"] and max(world.states()) == 2
    world["h1"].slow_starts.clear()
    assert world.answer(holding) == op.Saved(3) and world.ask(op.Wait(3)).held
    assert sorted(world["h1"].running().values()) == ["b", "c"]


def test_a_promotion_shrinks_the_fleet_only_by_force(world):
    world.load(plan("b", {"north": "h5"}), share=0.05)
    assert "has 1 of today's 2 rings" in why(world.ask(op.Promote(2)))
    assert world.status().loads[-1].share == 0.05 and world.routes() >= BOTH
    assert world.ask(op.Promote(2, force=True)) == op.Saved(2)
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.routes() == {(2, "north")}


def test_a_canary_that_is_amended_to_as_many_rings_needs_no_force(world):
    world.load(plan("b", {"north": "h5"}), share=0.05)
    world.ask(op.Amend(plan("b", {"north": "h5", "west": "h3 h4"}), PIN))
    assert world.ask(op.Promote(2)) == op.Saved(2)
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.routes() == {(2, "north"), (2, "west")}


@pytest.mark.parametrize("rollback", ["succeeds", "fails"])
def test_a_hold_takes_no_room_from_a_rollback(rollback):
    world = loaded("ab")
    world["h1"].slow_starts.add("a")
    roll_back(world)
    holding = world.begin(op.Save(99, plan("c", EAST), PIN, share=0.05))
    assert world.answer(holding, 5) is None
    if rollback == "succeeds":
        world["h1"].slow_starts.clear()
        assert world.answer(holding) == op.Saved(4) and world.ask(op.Wait(4)).held
        assert serving(world) == {("a", "h1"), ("c", "h1")}
    else:
        assert "nothing was saved" in why(world.answer(holding))
        assert max(world.states()) == 3


def test_a_canary_can_be_aborted_after_the_load_beside_it_is_unloaded():
    world = World()
    world.load(plan("a"))
    world.load(plan("b"), share=0.5)
    world.ask(op.Unload(1))
    assert world.ask(op.Abort(2), 10) == op.Unloaded(2)


def test_a_canary_keeps_its_ring_if_an_amendment_s_ring_fails():
    world = World()
    world.load(plan("a", PAIR))
    world.load(plan("b", PAIR), share=0.5)
    world["h3"].bad_models.add("b")
    world.ask(op.Amend(plan("b", {"west": "h3 h4"}), PIN))
    assert "bad bytes" in why(world.ask(op.Wait(2)))
    assert world.routes() == {(1, "east"), (2, "east")}


def test_a_canary_that_cannot_start_is_withdrawn_and_leaves_nothing(world):
    world["h1"].crashing_models.add("b")
    always(world, lambda: world.routes() == BOTH)
    assert "no memory" in why(world.load(plan("b"), share=0.5))
    world["h1"].crashing_models.clear()
    world.run(30)
    assert world.states() == {1: "serving", 2: "failed"}
    assert world.placed() == placement(1, plan("a"))


def test_the_amendment_of_a_canary_waits_for_a_host_in_contact_to_stop_the_old_stages():
    world = loaded("a", TWO)
    world.load(plan("b", EAST), share=0.1)
    world["g1"].busy = True
    world.ask(op.Amend(plan("b", {"west": "h2"}), PIN))
    waiting = world.begin(op.Wait(2))
    world.run(1)
    world["g1"].busy = False
    pause(world, "h1", 0.5)
    assert world.answer(waiting) == op.Settled(2, held=True)


def test_a_canary_s_ids_are_not_doubted_once_an_earlier_release_s_gateway_has_joined():
    def is_sealed():
        return world.core.fleet.gateways["g1"].sent.loads[-1].load.is_sealed

    world = World(gateways="g1 g2")
    world.load(plan("a"))
    world.load(plan("b"), share=0.5)
    hello = world.hello
    for software, expected in (__version__, True), ("0.14.0", False), (__version__, False):
        world.hello = lambda node, software=software: replace(hello(node), software=software)
        world.hang_up("g2")
        world.run(3)
        assert is_sealed() == expected
    world.restart()
    world.run(6)
    assert not is_sealed()

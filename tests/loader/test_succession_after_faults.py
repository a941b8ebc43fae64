"""Rollbacks and restorations after loads that failed part way, and unloads."""

import pytest

from ringserve.loader.records import LoadStopped
from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader.test_succession import EAST, begin, loaded, previous, roll_back, serving
from tests.loader.world import PIN, World, plan, why

BOTH = {"east": "h1", "west": "h2"}


def fail_a_swap(world, rings=EAST):
    world["h1"].crashing_models.add("z")
    assert "no memory" in why(world.load(plan("z", rings, strategy="swap")))
    world.run(3)


def test_a_failed_load_that_was_unloaded_is_not_restored_and_is_no_default():
    world = loaded("a", BOTH)
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", BOTH, rings_at_a_time=1)))
    assert serving(world) == {("b", "h1")}
    world.ask(op.Unload(2))
    world["h1"].bad_models.add("c")
    why(world.load(plan("c", BOTH)))
    world.run(3)
    assert max(world.states()) == 3
    world.load(plan("d", EAST))
    assert "was unloaded" in why(world.ask(op.GetLoad("previous")))


def test_weights_that_were_unloaded_after_a_swap_had_retired_them_are_not_restored():
    world = loaded("a")
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", EAST, strategy="swap"))
    assert world.states() == {1: "retired", 2: "placing"}
    for _ in range(2):
        world.ask(op.Unload(1))
    assert [event.action for event in world.core.state.events].count("unload") == 1
    world.restart()
    world["h1"].crashing_models.add("b")
    world.run(5)
    assert world.states() == {1: "retired", 2: "failed"}
    assert "was unloaded" in why(world.ask(op.GetLoad("previous")))


def test_a_restoration_needs_no_standby():
    world = World()
    world.load(plan("a", EAST, standby="h4"))
    world["h4"].bad_models.add("a")
    world.hang_up("h4")
    fail_a_swap(world)
    assert serving(world) == {("a", "h1")}
    assert "standby h4 could not take over: bad bytes" in world.ask(op.Wait(3)).notes


@pytest.mark.parametrize("drained", [False, True])
def test_one_rings_error_does_not_keep_a_restoration_from_the_others(drained):
    world = loaded("a", BOTH)
    if drained:
        world.ask(op.Drain(hosts=("h2",)))
    world["h1"].crashing_models.add("z")
    world["h1"].slow_starts.add("a")
    world["h2"].crashing_models |= {"a", "z"}
    why(world.load(plan("z", BOTH, strategy="swap", rings_at_a_time=2)))
    world.run(3)
    world["h1"].slow_starts.clear()
    world.run(3)
    assert serving(world) == {("a", "h1")}
    assert world.states()[3] == "failed"


def test_a_rollback_of_a_canary_that_failed_keeps_its_target():
    world = loaded("ab", place_s=2)
    world.load(plan("c", EAST), share=0.1)
    world["g1"].mute_models.add("b")
    roll_back(world)
    assert world.states() == {1: "retired", 2: "serving", 3: "retired", 4: "failed"}
    assert previous(world) == "b"


def test_a_rollback_that_failed_on_its_second_ring_can_be_repeated():
    world = loaded("ab", BOTH, strategy="swap")
    world["h2"].crashing_models.add("a")
    roll_back(world)
    assert world.states()[3] == "failed" and serving(world) == {("a", "h1")}
    world["h2"].crashing_models.clear()
    roll_back(world)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def failed_with_all_traffic():
    world = loaded("a")
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", BOTH, rings_at_a_time=1)))
    assert serving(world) == {("b", "h1")}
    return world


def test_a_failed_load_that_had_all_traffic_is_what_is_restored():
    world = failed_with_all_traffic()
    fail_a_swap(world)
    assert serving(world) == {("b", "h1")}
    assert world.ask(op.Wait(4)) == op.Settled(4)


def test_a_failed_load_that_had_all_traffic_is_what_the_next_rolls_back_to():
    world = failed_with_all_traffic()
    world["h1"].bad_models.add("c")
    why(world.load(plan("c", EAST)))
    assert previous(world) == "a"
    world.load(plan("d", EAST))
    assert previous(world) == "b"


def test_a_rollback_of_a_swap_that_failed_on_its_last_ring_uses_that_ring_too():
    world = loaded("a", BOTH)
    world["h2"].crashing_models.add("b")
    why(world.load(plan("b", BOTH, strategy="swap")))
    roll_back(world)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_a_load_that_an_earlier_release_called_superseded_is_still_what_a_rollback_undoes():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST))
    world.core._journal.write(LoadStopped(2, "superseded by generation 3"))
    world["h2"].bad_models.add("c")
    why(world.load(plan("c", {"east": "h2"})))
    assert previous(world) == "a"


def test_an_amendment_to_another_folder_is_verified_by_the_hosts_that_it_names():
    world = loaded("a", {"east": "h1 h2"}, place_s=5)
    world["h2"].up = False
    moved = op.Amend(plan("elsewhere", {"east": "h1 h3"}), PIN)
    world["h3"].bad_models.add("elsewhere")
    assert "host h3: bad bytes; nothing was changed" in why(world.ask(moved))
    world["h3"].bad_models.clear()
    assert world.ask(moved) == op.Saved(1)
    world.run(1)
    assert serving(world) == {("elsewhere", "h1", "h3")}


def test_an_upgrade_keeps_the_ring_that_an_earlier_release_left_after_an_unloaded_rollback():
    world = loaded("ab", BOTH, strategy="swap")
    world["h1"].slow_starts.add("a")
    roll_back(world)
    journal = world.core._journal
    # Those releases left the older rings serving until their turn came.
    journal.move([world.core.state.live[3].rings["east"]], RingState.SERVING)
    journal.write(LoadStopped(3, "unloaded"))
    journal.retire_generations(3, 3)
    world.run(3)
    assert serving(world) == {("b", "h2")}


def failed_on_west_which_then_rested():
    world = loaded("a", BOTH)
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", BOTH, rings_at_a_time=1)))
    world.ask(op.Drain(hosts=("h2",)))
    world.ask(op.Undrain(hosts=("h2",)))
    world.restart()
    world.run(3)
    return world


def test_a_brief_drain_does_not_keep_the_old_weights_from_being_restored():
    world = failed_on_west_which_then_rested()
    world.ask(op.Unload(2))
    world["h2"].crashing_models.add("z")
    why(world.load(plan("z", {"west": "h2"}, strategy="swap")))
    world.run(3)
    assert ("a", "h2") in serving(world)


def test_a_brief_drain_does_not_make_a_failed_load_the_default():
    world = failed_on_west_which_then_rested()
    world.load(plan("c", BOTH))
    assert previous(world) == "a"


def test_a_failed_rollback_to_a_named_generation_does_not_make_it_the_default():
    world = loaded("abc")
    world["h1"].bad_models.add("a")
    why(world.load(plan("a", EAST), force=True, rolls_back=1))
    assert serving(world) == {("c", "h1")}
    assert "name a generation" in why(world.ask(op.GetLoad("previous")))


def test_a_failed_rollback_is_not_repeated_once_its_target_is_unloaded():
    world = loaded("ab", BOTH, strategy="swap")
    world["h2"].crashing_models.add("a")
    roll_back(world)
    world.ask(op.Unload(1))
    assert "was unloaded" in why(world.ask(op.GetLoad("previous")))


def test_a_load_that_failed_beside_a_drained_host_is_no_default_once_that_returns():
    world = loaded("a", BOTH)
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", BOTH, rings_at_a_time=1)))
    world.ask(op.Undrain(hosts=("h2",)))
    world.restart()
    world.load(plan("c", BOTH))
    assert previous(world) == "a"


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

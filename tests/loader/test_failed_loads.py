"""A load that fails returns wholly to the last good one, on the core alone."""

from itertools import count

import pytest
from msgspec.structs import replace

from ringserve.loader.journal import state
from ringserve.protocol import operator as op
from tests.loader.scenes import (
    EAST,
    PAIR,
    SIX,
    TWO,
    always,
    begin,
    fail_a_swap,
    loaded,
    never_starts,
    pause,
    previous,
    roll_back,
    serving,
    six_rings,
)
from tests.loader.world import PIN, World, placement, plan, why

OLD = plan("a", PAIR)
SWAP = plan("b", PAIR, strategy="swap")


@pytest.mark.parametrize(
    ("node", "fault", "words"),
    [
        ("h4", "bad_models", "ring west on host h4: bad bytes"),
        ("h4", "crashing_models", "on host h4 failed: no memory"),
        ("h4", "slow_models", "ring west: reading the weights on host h4, 0 of 1"),
        ("h4", "slow_starts", "place_s plus twice the load time): generation 2 ring west: stage 1"),
        ("g1", "bad_models", "gateway g1 cannot load the tokenizer: bad tokenizer"),
        ("g1", "slow_models", "the tokenizer on gateway g1"),
    ],
)
def test_a_failed_overlap_never_answers_and_leaves_nothing(world, node, fault, words):
    getattr(world[node], fault).add("b")
    routes = set()
    world.observers.append(lambda: routes.update(world.routes()))
    assert words in world.load(plan("b")).message
    assert world.placed() == placement(1, plan("a"))
    assert routes == world.routes() == {(1, "east"), (1, "west")}
    assert world.states() == {1: "serving", 2: "failed"}
    status = world.status()
    assert words in status.loads[-1].outcome
    assert status.problems == (), "the old generation serves, so nothing is left to mend"


def test_a_swap_drains_no_ring_while_any_host_has_bad_weights(world):
    world["h4"].bad_models.add("b")
    assert "host h4: bad bytes" in world.load(plan("b", strategy="swap")).message
    world.run(300)
    assert world.routes() == {(1, "east"), (1, "west")}
    world["h4"].bad_models.clear()
    assert world.load(plan("b", strategy="swap")) == op.Settled(3)
    assert world.placed() == placement(3, plan("b"))


def test_a_swap_retires_no_ring_whose_successor_lacks_its_device(world):
    world["h4"].unfit_models.add("b")
    always(world, lambda: (1, "west") in world.routes())
    assert "host h4: no such device" in why(world.load(plan("b", strategy="swap")))
    world.run(30)
    assert world.routes() == {(1, "east~2"), (1, "west")}


def test_a_misspelt_host_fails_the_load_by_name(world):
    failure = world.load(plan("b", {"east": "h1 hh2"}))
    assert "no agent has joined as host hh2" in failure.message
    assert world.placed() == placement(1, plan("a"))


def test_a_failed_swap_gives_the_room_that_it_has_made_back_to_the_old_weights():
    world = six_rings()
    world["h1"].slow_starts.add("b")
    world["h5"].unfit_models.add("b")
    always(world, lambda: len(world.routes()) >= 4)
    failure = world.load(plan("b", SIX, strategy="swap", rings_at_a_time=2))
    assert "ring r2 on host h5: no such device" in why(failure)
    assert world.ask(op.Wait(failure.restores, goes_back=True)) == op.Settled(1)
    assert serving(world) == {("a", *hosts.split()) for hosts in SIX.values()}


def break_by_turns(world, model):
    """From now on, one ring of this model or the other is always down, for 10 s at a time."""

    def flap():
        down, up = ("h2", "h4") if world.now // 10 % 2 else ("h4", "h2")
        world[down].slow_starts.add(model)
        for name in ("h1", "h3"):
            world[name].said_at = 0
        world[up].slow_starts.discard(model)

    flap()
    world.observers.append(flap)


def test_rings_that_are_healthy_only_by_turns_fail_the_load_at_its_deadline(world):
    break_by_turns(world, "b")
    began = world.now
    assert "gave up after 60 s" in world.load(plan("b")).message
    assert 60 <= world.now - began < 62
    assert world.placed() == placement(1, plan("a"))


def test_a_wait_for_rings_that_break_by_turns_ends(world):
    break_by_turns(world, "a")
    world.run(1)
    assert "gave up after 60 s" in world.ask(op.Wait(1), within_s=62).message
    assert world.routes() == {(1, "east"), (1, "west")}


def test_a_load_that_took_over_outlives_a_later_one_that_fails():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST))
    world["h2"].bad_models.add("c")
    assert "bad bytes" in why(world.load(plan("c", {"east": "h2"})))
    world["g1"].busy = False
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.ask(op.Amend(plan("b", EAST, place_s=9), PIN)) == op.Saved(2)
    world.load(plan("d", EAST))
    assert previous(world) == "b"


def test_a_failed_load_that_was_unloaded_is_not_restored_and_is_no_default():
    world = loaded("a", TWO)
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", TWO, rings_at_a_time=1)))
    world.ask(op.Unload(2))
    never_starts(world, "b")
    world["h1"].bad_models.add("c")
    why(world.load(plan("c", TWO)))
    world.run(3)
    assert serving(world) == {("a", "h1")}
    world.load(plan("d", EAST))
    assert previous(world) == "a"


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
    assert "name a generation" in why(roll_back(world))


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
    world = loaded("a", TWO)
    if drained:
        world.ask(op.Drain(hosts=("h2",)))
    world["h1"].crashing_models.add("z")
    world["h1"].slow_starts.add("a")
    world["h2"].crashing_models |= {"a", "z"}
    why(world.load(plan("z", TWO, strategy="swap", rings_at_a_time=2)))
    world.run(3)
    world["h1"].slow_starts.clear()
    world.run(3)
    assert serving(world) == {("a", "h1")}
    assert "on host h2 failed: no memory" in why(world.ask(op.Wait(3)))


def failed_with_all_traffic():
    world = loaded("a")
    world["h2"].crashing_models.add("b")
    why(world.load(plan("b", TWO, rings_at_a_time=1)))
    assert serving(world) == {("b", "h1")}
    return world


def test_a_failed_load_that_had_all_traffic_is_not_what_is_restored():
    world = failed_with_all_traffic()
    never_starts(world, "b")
    restored = fail_a_swap(world).restores
    assert world.ask(op.Wait(restored)) == op.Settled(restored)
    assert serving(world) == {("a", "h1")}


def test_a_failed_load_that_had_all_traffic_is_not_what_the_next_rolls_back_to():
    world = failed_with_all_traffic()
    world["h1"].bad_models.add("c")
    why(world.load(plan("c", EAST)))
    assert previous(world) == "a"
    world.load(plan("d", EAST))
    assert previous(world) == "a"


def failed_on_west_which_then_rested():
    world = loaded("a", TWO)
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", TWO, rings_at_a_time=1)))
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
    world.load(plan("c", TWO))
    assert previous(world) == "a"


def test_a_load_that_failed_beside_a_drained_host_is_no_default_once_that_returns():
    world = loaded("a", TWO)
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].bad_models.add("b")
    why(world.load(plan("b", TWO, rings_at_a_time=1)))
    world.ask(op.Undrain(hosts=("h2",)))
    world.restart()
    world.load(plan("c", TWO))
    assert previous(world) == "a"


def about_to_fail_a_swap():
    world = World("h1 h2")
    assert world.load(OLD) == op.Settled(1)
    world["h2"].crashing_models.add("b")
    return world


@pytest.mark.parametrize("lands", [False, True])
def test_the_old_weights_return_whichever_journal_write_kills_the_loader(lands):
    for write in count(1):
        world = about_to_fail_a_swap()
        world.crash_at = write, lands
        assert "no memory" in why(world.load(SWAP))
        restored = world.ask(op.GetLoad("newest")).load
        assert restored, "nothing is loaded"
        assert (restored.plan, restored.rolls_back) == (replace(OLD, reload=SWAP.reload), 1)
        assert world.ask(op.Wait(restored.generation)) == op.Settled(restored.generation)
        assert world.placed() == placement(restored.generation, OLD)
        assert len(world.states()) == 3
        if not world.crashes:
            break


def test_weights_that_were_unloaded_stay_so():
    world = about_to_fail_a_swap()
    world["g1"].busy = True
    waiting = world.begin(op.Wait(world.save(SWAP).generation))
    world.run(2)
    world.ask(op.Unload(1))
    assert "no memory" in why(world.answer(waiting))
    assert world.states() == {1: "retired", 2: "failed"}


def test_a_restoration_that_fails_keeps_trying_under_one_number():
    world = World("h1 h2")
    world.load(plan("a", PAIR, strategy="swap"))
    world["h2"].crashing_models.add("b")
    world["g1"].mute_models.add("a")
    assert "no memory" in why(world.load(SWAP))
    world.run(100)
    assert "the template fails" in why(world.ask(op.Wait(3)))
    world["g1"].mute_models.clear()
    world.run(2)
    assert world.states() == {1: "retired", 2: "failed", 3: "serving"}


def test_a_swap_stops_no_ring_for_one_whose_link_has_failed_since_it_was_checked():
    world = loaded("a", {"east": "h1 h2"})
    world["h3"].slow_models.add("b")
    begin(world, plan("b", {"east": "h1 h3"}, strategy="swap"))
    world["h1"].unreachable.add("h3")
    world["h3"].slow_models.clear()
    world.run(3)
    assert world.states()[1] == "serving"


def test_a_pause_lets_no_ring_of_an_overlap_that_fails_serve():
    world = loaded("a")
    begin(world, plan("b", {"east": "h2", "west": "h33"}, place_s=20))
    pause(world, "h1")
    assert "h33" in why(world.ask(op.Wait(2)))
    assert serving(world) == {("a", "h1")}


def test_a_failed_swap_is_undone_when_the_history_is_full(monkeypatch):
    monkeypatch.setattr(state, "KEPT_PLANS", 3)
    world = loaded("uvwxa")
    world["h1"].crashing_models.add("b")
    world.load(plan("b", EAST, strategy="swap"))
    world.run(2)
    assert serving(world) == {("a", "h1")}


def test_a_restoration_waits_for_a_host_that_is_away_for_many_deadlines():
    rings = {"east": "h1 h2"}
    world = loaded("a", rings, strategy="swap", place_s=5)
    world["h2"].slow_starts.add("b")
    begin(world, plan("b", rings, strategy="swap", place_s=5))
    pause(world, "h2", 30)
    world.run(2)
    assert serving(world) == {("a", "h1", "h2")}


@pytest.mark.parametrize("drained", [True, False])
def test_a_failed_swap_is_undone_beside_a_ring_that_cannot_answer(drained):
    world = loaded("a", TWO)
    if drained:
        world.ask(op.Drain(hosts=("h2",)))
    world["h2"].up = False
    world["h1"].crashing_models.add("b")
    world.run(6)
    world.load(plan("b", TWO, strategy="swap", dead_rings=int(not drained)))
    world.run(2)
    assert serving(world) - {("a", "h2")} == {("a", "h1")}


def test_a_load_that_fails_after_another_has_stopped_the_last_ring_is_undone():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST, strategy="swap"))
    world["h1"].bad_models.add("c")
    assert "bad bytes" in why(world.load(plan("c", EAST)))
    world.run(2)
    assert serving(world) == {("a", "h1")}


def test_a_first_load_that_fails_part_way_can_be_amended_and_is_a_way_back():
    world = World()
    assert "h33" in why(world.load(plan("a", {"east": "h1", "west": "h33"})))
    assert "keeps trying" in world.problems()["load_failed"]
    world["h1"].crashing_models.add("b")
    assert "no memory" in why(world.load(plan("b", {"east": "h1"}, strategy="swap")))
    world.ask(op.Amend(plan("a", {"east": "h1", "west": "h3"}), PIN))
    assert isinstance(world.ask(op.Wait(3)), op.Settled)
    assert serving(world) == {("a", "h1"), ("a", "h3")}


@pytest.mark.parametrize("name", ["east", "north"])
@pytest.mark.parametrize("fault", ["crashes", "is lost"])
def test_a_rollback_goes_no_further_after_a_failed_swap_that_had_stopped_a_ring(name, fault):
    world = loaded("ab", TWO)
    world["h3"].slow_starts.add("c")
    begin(world, plan("c", {name: "h1 h3", "west": "h2"}, strategy="swap"))
    assert serving(world) == {("b", "h2")}
    world["h3"].up = fault != "is lost"
    world["h3"].crashing_models.add("c")
    assert world.ask(op.Wait(3)).restores == 2
    roll_back(world)
    assert serving(world) == {("b", "h1"), ("b", "h2")}


def test_the_deadline_of_a_first_load_that_serves_in_part_comes_though_commits_are_slow():
    world = World()
    world["h1"].slow_starts.add("a")
    waiting = world.begin(op.Wait(world.save(plan("a", place_s=10)).generation))
    for _ in range(30):
        world.frozen = True
        world.run(1.6)
        world.frozen = False
        world.step()
    assert "h1" in why(world.answer(waiting, within_s=0))

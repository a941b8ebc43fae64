"""Reloads, on the core alone."""

import msgspec
import pytest

from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Amend, Failure, Forget, Settled, Unload, Unloaded, Wait
from tests.loader.world import PIN, World, placement, plan, why

SIX = {f"r{n}": f"h{2 * n + 1} h{2 * n + 2}" for n in range(6)}


@pytest.fixture
def world():
    world = World("h1 h2 h3 h4 h5")
    assert world.load(plan("a")) == Settled(1)
    return world


def six_rings():
    world = World(" ".join(SIX.values()))
    assert world.load(plan("a", SIX)) == Settled(1)
    return world


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_returns_with_only_its_own_stages_left_and_never_a_gap(world, strategy):
    gaps = []
    world.observers.append(lambda: gaps.append(not world.routes()))
    new = plan("b", strategy=strategy)
    assert world.load(new) == Settled(2)
    assert world.placed() == placement(2, new)
    assert world.routes() == {(2, "east"), (2, "west")}
    assert world.states() == {1: "retired", 2: "serving"}
    assert not any(gaps)


def test_the_same_plan_joins_unless_forced(world):
    assert world.save(plan("a")).joined
    assert world.load(plan("a"), force=True) == Settled(2)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("width", [1, 2, 4])
def test_rings_move_a_set_number_at_a_time(strategy, width):
    world, moving, doubled = six_rings(), [], []

    def count():
        old, new = ({ring for g, ring, _ in world.placed() if g == n} for n in (1, 2))
        serving = {ring for _, ring in world.routes()}
        moving.append(len(old & new | set(SIX) - serving))
        doubled.append(len(old & new))

    world.observers.append(count)
    assert world.load(plan("b", SIX, strategy=strategy, rings_at_a_time=width)) == Settled(2)
    assert max(moving) == width
    assert max(doubled) == (0 if strategy == "swap" else width)


def test_a_first_load_places_every_ring_at_once():
    world, first = World(), plan("a", strategy="swap")
    world["h1"].slow_models.add("a")
    world.save(first)
    world.run(1)
    assert world.placed() == placement(1, first)


def test_a_swap_onto_crossed_hosts_never_doubles_a_host(world):
    doubled = []
    world.observers.append(lambda: doubled.extend(len(world[h].running()) for h in ("h1", "h3")))
    new = plan("b", {"x": "h1 h3", "y": "h2 h4 h5"}, strategy="swap")
    assert world.load(new) == Settled(2)
    assert world.placed() == placement(2, new)
    assert max(doubled) == 1


@pytest.mark.parametrize(
    ("node", "fault", "words"),
    [
        ("h4", "bad_models", "ring west stage 1 on host h4 failed: bad bytes"),
        ("h4", "crashing_models", "on host h4 failed: no memory"),
        ("h4", "slow_models", "place_s plus twice the load time): generation 2 ring west: stage 1"),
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
    assert world.load(plan("b", strategy="swap")) == Settled(3)
    assert world.placed() == placement(3, plan("b"))


def test_a_swap_retires_no_ring_whose_successor_lacks_its_device(world):
    world["h4"].unfit_models.add("b")
    assert "host h4: no such device" in why(world.load(plan("b", strategy="swap")))
    world.run(30)
    assert world.routes() == {(2, "east"), (1, "west")}


def test_a_misspelt_host_fails_the_load_by_name(world):
    failure = world.load(plan("b", {"east": "h1 hh2"}))
    assert "no agent has joined as host hh2" in failure.message
    assert world.placed() == placement(1, plan("a"))


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_waits_out_a_paused_host_that_it_needs(world, strategy):
    world["h2"].up = False
    waiting = world.begin(Wait(world.save(plan("b", strategy=strategy)).generation))
    assert world.answer(waiting, 20) is None
    assert "no contact with host h2" in world.progress[-1]
    world["h2"].up = True
    assert world.answer(waiting) == Settled(2)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_finishes_without_a_paused_host_that_it_does_not_need(world, strategy):
    world["h1"].up = False
    new = plan("b", {"east": "h5 h2", "west": "h3 h4"}, strategy=strategy)
    assert world.load(new) == Settled(2, unconfirmed_hosts=("h1",))
    world["h1"].up = True
    world.run(0.2)
    assert world.placed() == placement(2, new)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_dead_rings_are_left_behind_and_placed_when_their_hosts_return(strategy):
    world = six_rings()
    world["h1"].up = world["h6"].up = False
    assert isinstance(world.load(plan("b", SIX, strategy=strategy, dead_rings=1)), Failure)
    new = plan("c", SIX, strategy=strategy, dead_rings=2)
    assert world.load(new) == Settled(3, False, ("r0", "r2"), ("h1", "h6"))
    world.run(200)
    world.restart()
    world["h1"].up = world["h6"].up = True
    world.run(2)
    assert world.placed() == placement(3, new)
    assert len(world.routes()) == 6


def test_a_newer_load_supersedes_one_that_is_placing(world):
    world["h1"].slow_models.add("b")
    waiting = world.begin(Wait(world.save(plan("b")).generation))
    assert world.load(plan("c")) == Settled(3)
    assert world.answer(waiting) == Failure("generation 2 was superseded by generation 3")
    assert world.placed() == placement(3, plan("c"))


def test_a_drain_lasts_until_the_gateway_is_done_or_the_deadline_even_across_restarts(world):
    world["g1"].busy = True
    waiting = world.begin(Wait(world.save(plan("b", drain_s=30)).generation))
    for _ in range(4):
        assert world.answer(waiting, 7) is None
        assert world.routes(RingState.DRAINING) == {(1, "east"), (1, "west")}
        world.restart()
    assert world.answer(waiting, 4) == Settled(2)


def test_a_silent_gateway_holds_a_drain_only_while_the_head_has_sessions():
    world = World(gateways="g1 g2")
    world.load(plan("a"))
    world["g2"].up, world["h1"].busy = False, True
    waiting = world.begin(Wait(world.save(plan("b")).generation))
    assert world.answer(waiting, 20) is None
    assert world.routes(RingState.DRAINING) == {(1, "east")}
    world["h1"].busy = False
    lease_s = plan().lease_s(plan().rings[0])
    assert world.answer(waiting, 2 * lease_s) is None, "the old ring's lease may still hold"
    assert world.answer(waiting, 1) == Settled(2)


def test_a_recovering_ring_is_not_idle_while_a_gateway_is_silent():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g2"].up, world["h1"].busy = False, True
    waiting = world.begin(Wait(world.save(plan("b", {"east": "h3 h4"})).generation))
    assert world.answer(waiting, 20) is None
    world["h2"].up = world["h1"].busy = False
    world.answer(waiting, 1.5)
    assert world.routes(RingState.DRAINING) == {(1, "east")}


def test_a_load_is_not_complete_while_a_cut_off_gateway_and_ring_may_still_answer():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g2"].up = world["h1"].up = world["h2"].up = False
    failure = world.load(plan("b", {"east": "h3 h4"}, drain_s=5))
    assert "word from gateway g2, or from one of hosts h1, h2" in failure.message
    assert world.routes() == {(2, "east")}
    world.ask(Forget("gateway", "g2"))
    assert world.ask(Wait(2)) == Settled(2, unconfirmed_hosts=("h1", "h2"))


def test_a_machine_that_took_over_a_name_cannot_silence_the_one_before_it():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].up = world["h1"].up = False
    world.run(5)
    world["h1"].port, world["h1"].up = 2, True
    failure = world.load(plan("b", {"east": "h3 h4"}, drain_s=5))
    assert failure.message.endswith("may still answer: it needs word from gateway g2")
    world["g2"].up = True
    world.run(1)
    assert world.ask(Wait(2)) == Settled(2)


def test_unload_names_a_host_whose_earlier_machine_a_cut_off_gateway_could_use():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].up = world["h1"].up = False
    world.run(5)
    world["h1"].port, world["h1"].up = 2, True
    world.run(5)
    assert world.ask(Unload(1)) == Unloaded(1, ("h1",))
    world["g2"].up = True
    world.run(1)
    assert world.ask(Unload(1)) == Unloaded(1)


def test_time_in_which_the_store_was_frozen_fails_no_load(world):
    world["h1"].slow_models.add("b")
    waiting = world.begin(Wait(world.save(plan("b")).generation))
    world.frozen = True
    assert world.answer(waiting, 100) is None
    world.frozen = False
    world.run(10)
    world["h1"].slow_models.clear()
    assert world.answer(waiting) == Settled(2)


@pytest.mark.parametrize("after_s", [0, 0.04, 0.1, 0.2, 0.3, 5])
@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_unload_succeeds_at_any_point_and_any_number_of_times(world, strategy, after_s):
    world.save(plan("b", strategy=strategy))
    world.run(after_s)
    for generation in (2, 2, 1, 77):
        assert world.ask(Unload(generation)) == Unloaded(generation)
        assert generation not in {placed[0] for placed in world.placed()}
    assert world.placed() == world.routes() == set()


def test_unload_names_the_hosts_that_have_not_confirmed_even_after_a_restart(world):
    world["h3"].up = False
    assert world.ask(Unload(1)) == Unloaded(1, ("h3",))
    world.restart()
    world.run(3)
    world["h4"].up = False
    world.run(4)
    assert world.ask(Unload(1)) == Unloaded(1, ("h3",))
    world["h3"].up = True
    world.run(0.2)
    assert world.ask(Unload(1)) == Unloaded(1)
    assert world.placed() == set()


def test_an_agent_hears_only_of_its_own_rings_and_only_when_they_change(world):
    world["h3"].slow_starts.add("b")
    world.save(plan("b", strategy="swap"))
    world.run(5)
    east, spare = world["h1"].known, world["h5"].known
    assert [ring.name for load in east.loads for ring in load.load.plan.rings] == ["east"]
    assert set(east.addresses) == {"h1", "h2"}
    assert spare.loads == ()
    world["h3"].slow_starts.clear()
    heard = {}
    world.observers.append(lambda: heard.update({world["h1"].known.sequence: world["h1"].known}))
    assert world.ask(Wait(2)) == Settled(2)
    assert list(heard.values()) == [east]


def test_a_failed_swap_still_fills_the_room_that_it_has_made():
    world = six_rings()
    world["h1"].slow_starts.add("b")
    world["h5"].unfit_models.add("b")
    waiting = world.begin(
        Wait(world.save(plan("b", SIX, strategy="swap", rings_at_a_time=2)).generation)
    )
    assert world.answer(waiting, 10) is None
    world["h1"].slow_starts.clear()
    assert "ring r2 on host h5: no such device" in world.answer(waiting).message
    assert world.routes() == {(2, "r0"), (2, "r1"), (1, "r2"), (1, "r3"), (1, "r4"), (1, "r5")}


def test_a_swap_does_not_take_the_last_ring_while_another_is_out(world):
    world["h4"].up = False
    world.run(1)
    assert "no contact with host h4" in world.load(plan("b", strategy="swap")).message
    assert world.routes() == {(1, "east"), (1, "west")}


def break_by_turns(world, model):
    """From now on, one ring of this model or the other is always down, for 10 s at a time."""

    def flap():
        down, up = ("h2", "h4") if world.now // 10 % 2 else ("h4", "h2")
        world[down].slow_models.add(model)
        for name in ("h1", "h3"):
            world[name].said_at = 0
        world[up].slow_models.discard(model)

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
    assert "gave up after 60 s" in world.ask(Wait(1), within_s=62).message
    assert world.routes() == {(1, "east"), (1, "west")}


def test_a_held_load_keeps_its_name_and_is_a_problem_when_it_is_all_that_serves(world):
    renamed = msgspec.structs.replace(plan("b"), name="other")
    assert "must keep its name" in world.save(renamed, share=0.5).message
    assert world.load(plan("b"), share=0.5).held
    assert "no_ring" not in [problem.kind for problem in world.status().problems]
    world.ask(Unload(1))
    assert "no_ring" in [problem.kind for problem in world.status().problems]


def test_an_added_ring_starts_once_its_host_has_the_weights():
    world = World()
    world.load(plan("a", {"east": "h1", "west": "h2"}, strategy="swap"))
    world["h3"].bad_models.add("a")
    world.ask(Amend(plan("a", {"east": "h1", "north": "h2 h3"}, strategy="swap"), PIN))
    assert "bad bytes" in world.ask(Wait(1)).message
    world.run(30)
    assert world.routes() == {(1, "east"), (1, "west")}
    world["h3"].bad_models.clear()
    world.run(12)
    assert world.routes() == {(1, "east"), (1, "north")}


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_rollback_leaves_no_ring_to_wait_for_its_turn(strategy):
    world = six_rings()
    world.load(plan("b", SIX))
    world["g1"].busy = strategy == "overlap"
    seen = []
    world.observers.append(lambda: seen.append(sum(g == 3 for g, _ in world.routes())))
    earlier = plan("a", SIX, strategy=strategy, rings_at_a_time=1)
    world.save(earlier, force=True, rolls_back=1)
    world.run(10)
    assert set(seen) == ({0, 6} if strategy == "overlap" else {0, 1, 6})

"""Which weights a rollback loads, on which rings, and when the rejected ones stop answering."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.proof.plans import ring
from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from ringserve.protocol.plan.diff import on_todays_rings
from ringserve.protocol.plan.schema import Plan, Reload
from ringserve.protocol.sessions import Ended, Open
from tests.loader.scenes import (
    EAST,
    SIX,
    TWO,
    always,
    begin,
    loaded,
    previous,
    roll_back,
    serving,
    six_rings,
)
from tests.loader.world import PIN, World, plan, why
from tests.safeguards.rig import GATEWAY, RING, Leader, assignment


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_rollback_leaves_no_ring_to_wait_for_its_turn(strategy):
    world = six_rings()
    world.load(plan("b", SIX, strategy=strategy, rings_at_a_time=1))
    world["g1"].busy = strategy == "overlap"
    seen = []
    world.observers.append(lambda: seen.append(sum(g == 3 for g, _ in world.routes())))
    world.roll_back()
    world.run(10)
    assert set(seen) == ({0, 6} if strategy == "overlap" else {0, 1, 6})


def test_rollback_finds_the_last_load_that_was_complete(world):
    def previous():
        load = world.ask(op.GetLoad("previous")).load
        return load and load.plan.model

    assert previous() is None
    world.load(plan("b"))
    world["h1"].bad_models.add("c")
    world.load(plan("c"))
    assert previous() == "a"
    world["h4"].unfit_models.add("d")
    world.load(plan("d", strategy="swap"))
    assert previous() == "b"


def test_rollback_leaves_out_an_amendment_that_never_completed(world):
    served = plan("a", {"east": "h1 h2", "north": "h3"})
    world.ask(op.Amend(served, PIN))
    assert world.ask(op.Wait(1)) == op.Settled(1)
    world.ask(op.Amend(plan("a", {"south": "mistyped"}), PIN))
    assert "no agent has joined" in world.ask(op.Wait(1)).message
    world.load(plan("b"), force=True)
    assert world.ask(op.GetLoad("previous")).load.plan == served


def rolled_back_and_draining():
    world = loaded("ab")
    world["g1"].busy = True
    roll_back(world)
    assert serving(world) == {("a", "h1")}
    return world


@pytest.mark.parametrize("journal", ["kept", "replayed"])
def test_a_rollback_that_still_drains_is_what_the_next_load_rolls_back_to(journal):
    world = rolled_back_and_draining()
    begin(world, plan("c", {"east": "h2"}))
    {"kept": tuple, "replayed": world.restart}[journal]()
    assert previous(world) == "a"


def test_a_failed_swap_restores_the_rollback_and_not_what_it_rejected():
    world = rolled_back_and_draining()
    world["h1"].crashing_models.add("c")
    begin(world, plan("c", EAST, strategy="swap"))
    world["g1"].busy = False
    world.run(5)
    assert serving(world) == {("a", "h1")}


def test_a_rollback_that_a_failing_load_cut_short_is_what_is_restored():
    world = loaded("ab", strategy="swap")
    world["h1"].slow_starts.add("a")
    roll_back(world)
    world["h1"].crashing_models.add("c")
    world.load(plan("c", EAST))
    world["h1"].slow_starts.clear()
    world.run(5)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("drains", [False, True])
def test_a_rollback_after_an_unload_loads_what_came_before(drains):
    world = loaded("za")
    world["g1"].busy = drains
    begin(world, plan("b", EAST))
    world.ask(op.Unload(3))
    assert previous(world) == "a"


def test_unloaded_weights_are_no_default_even_if_only_their_drain_was_cut():
    world = loaded("ab")
    world.ask(op.Unload(2))
    world.load(plan("c", EAST))
    assert previous(world) == "a"
    world["g1"].busy = True
    begin(world, plan("d", EAST))
    world.ask(op.Unload(3))
    assert "name a generation" in why(roll_back(world))
    roll_back(world, 3)
    assert serving(world) == {("c", "h1")}


def test_an_aborted_canary_that_drains_is_not_what_a_rollback_undoes():
    world = loaded("ab")
    world.load(plan("c", EAST), share=0.1)
    assert previous(world) == "b"
    world["g1"].busy = True
    world.ask(op.Abort(3), within_s=1)
    assert previous(world) == "a"


def test_every_node_is_told_of_a_rollback_after_it_has_gone_and_through_a_lost_journal():
    world = rolled_back_and_draining()
    world.ask(op.Unload(3))
    world.lose_journal()
    world.recover()
    world.run(3)
    assert world["g1"].known.term > 1
    told = [each for node in world.nodes.values() for each in node.known.loads]
    assert told and all(each.rolled_back for each in told)


def test_a_rollback_onto_drained_hosts_rejects_nothing_until_they_are_undrained():
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}))
    world.ask(op.Drain(hosts=("h1",)))
    roll_back(world, old_hosts=True)
    assert serving(world) == {("b", "h2")} and not world["h2"].rolled_back()
    world.ask(op.Undrain(hosts=("h1",)))
    assert serving(world) == {("a", "h1")}


def test_a_rollback_of_a_stuck_rollout_uses_the_rings_that_last_settled():
    world = loaded("a", TWO)
    begin(world, plan("b", {"east": "h3", "west": "h22"}, rings_at_a_time=1))
    assert serving(world) == {("b", "h3"), ("a", "h2")}
    always(world, lambda: serving(world))
    roll_back(world)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_a_rollback_keeps_an_amendment_whose_removed_ring_still_drains():
    world = loaded("ab")
    world["g1"].busy = True
    world.ask(op.Amend(plan("b", {"north": "h3"}), PIN))
    world.run(2)
    roll_back(world)
    assert serving(world) == {("a", "h3")}


def test_a_rollback_joins_only_one_onto_the_same_hosts():
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}))
    assert [roll_back(world).joined for _ in range(2)] == [False, True]
    assert [roll_back(world, 1, old_hosts=True).joined for _ in range(2)] == [False, True]
    assert serving(world) == {("a", "h1")}


def test_a_rollback_of_a_swap_that_failed_on_its_last_ring_uses_that_ring_too():
    world = loaded("a", TWO)
    world["h2"].crashing_models.add("b")
    why(world.load(plan("b", TWO, strategy="swap")))
    roll_back(world)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_a_load_whose_successor_failed_is_still_what_a_rollback_undoes():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST))
    world["h2"].bad_models.add("c")
    why(world.load(plan("c", {"east": "h2"})))
    assert previous(world) == "a"


def test_the_earlier_weights_and_split_go_on_todays_rings():
    earlier = Plan("m", "a", (ring("east", "h1 h2", [4, 8], "h7"), ring("west", "h3", 12)))
    rings = ring("east", "h1 h7", 12, "h2"), ring("west", "h3 h4", 12), ring("north", "h5", 12)
    today = Plan("m", "b", rings, Reload("swap"))
    expected = (ring("east", "h1 h7", [4, 8], "h2"), *rings[1:])
    assert on_todays_rings(earlier, today) == Plan("m", "a", expected, Reload("swap"))


def test_agents_hear_of_a_rollback_once_it_serves():
    world = World()
    world.load(plan("a"))
    world.load(plan("b"))
    world["g1"].busy = True
    world["h1"].slow_models.add("a")
    roll_back(world)
    assert not world["h3"].rolled_back()
    world["h1"].slow_models.clear()
    world.run(2)
    assert world["h3"].rolled_back() == {2}


def test_a_head_takes_no_new_request_from_a_gateway_that_missed_the_rollback():
    leader = Leader()
    later = assignment(leader.hosts, RING, sequence=2)
    leader.call("assign", replace(later, loads=(replace(later.loads[0], rolled_back=True),)))
    new = Open(RING, 1, bytes(16), "t", bytes(8), Options(2))
    held = replace(new, session=3, resumed=True)
    for request in (new, replace(new, session=2, resumed=True, generated=1), held):
        leader.call("from_gateway", GATEWAY, request)
    ended = [(each.session, each.reason) for each in leader.take(Ended)]
    assert ended == [(1, "rolled_back"), (3, "rolled_back")]
    assert list(leader.head.work.sessions) == [2]


@pytest.mark.parametrize("strategy", ["swap", "overlap"])
def test_an_amendment_of_a_rollback_moves_its_rings_in_turns(strategy):
    hosts, reload = ("h1", "h2", "h3"), {"strategy": strategy, "rings_at_a_time": 1}
    world = loaded("ab", {f"old-{host}": host for host in hosts}, **reload)
    roll_back(world)
    assert world.ask(op.Wait(3)) == op.Settled(3)
    world["g1"].busy = True
    always(world, lambda: len(world.routes(RingState.PLACING)) <= 1)
    always(world, lambda: len(world.routes()) >= (2 if strategy == "swap" else 3))
    world.ask(op.Amend(plan("a", {f"new-{host}": host for host in hosts}, **reload), PIN))
    world.run(3)
    assert len(world.routes(RingState.DRAINING)) == (1 if strategy == "swap" else 3)
    world["g1"].busy = False
    assert world.ask(op.Wait(3)) == op.Settled(3)


def test_a_rollback_under_swap_keeps_to_its_turns_until_a_ring_takes_requests():
    world = loaded("ab", {"east": "h1", "west": "h2", "north": "h3"}, strategy="swap")
    world.ask(op.Drain((), rings=("north",)))
    world["h1"].slow_starts.add("a")
    roll_back(world)
    assert (3, "north") in world.routes() and serving(world) == {("b", "h2")}
    world["h1"].slow_starts.clear()
    assert world.ask(op.Wait(3)) == op.Settled(3)


@pytest.mark.parametrize("drained", [False, True])
@pytest.mark.parametrize("busy", [False, True])
def test_a_rollback_keeps_the_ring_that_an_amendment_is_swapping(drained, busy):
    world = loaded("ab", {"east": "h1", "west": "h2"}, strategy="swap")
    if drained:
        world.ask(op.Drain((), rings=("west",)))
    world["g1"].busy = busy
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h3", "west": "h2"}, strategy="swap"), PIN))
    world.run(3)
    roll_back(world, 1)
    world["g1"].busy = False
    world.run(10)
    assert ("a", "h1") in serving(world)


def test_a_repeated_rollback_joins_the_first_after_the_swapped_ring_has_gone():
    world = loaded("ab", {"east": "h1", "west": "h2"}, strategy="swap")
    world["g1"].busy = True
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h3", "west": "h2"}, strategy="swap"), PIN))
    world.run(3)
    for host in "h1", "h2":
        world[host].slow_models.add("a")
    first = roll_back(world)
    world["g1"].busy = False
    world.run(3)
    assert roll_back(world) == replace(first, joined=True)


def test_a_repeated_rollback_joins_the_first_while_that_drains_a_removed_ring():
    reload = {"strategy": "swap", "rings_at_a_time": 2}
    world = loaded("ab", {"east": "h1", "west": "h2"}, **reload)
    world["g1"].busy = True
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h3", "west": "h2"}, **reload), PIN))
    world.run(1)
    first = roll_back(world)
    assert roll_back(world) == replace(first, joined=True)
    world["g1"].busy = False
    assert world.ask(op.Wait(3)) == op.Settled(3)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_a_rollback_does_not_wait_for_the_last_drain_and_can_be_repeated():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST))
    assert world.routes(RingState.DRAINING) == {(1, "east")}
    for joined in (False, True):
        assert world.roll_back(if_generation=2) == op.Saved(3, joined, rolls_back=1)
        world.run(2)
        assert world.routes() == {(3, "east")}


def test_a_rollback_rejects_only_the_generations_with_other_weights():
    world = loaded("a")
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", EAST))
    roll_back(world)
    for node in world["g1"], world["h1"]:
        told = {
            each.load.generation: (each.rolled_back, each.rejected) for each in node.known.loads
        }
        assert told == {1: (True, False), 2: (True, True), 3: (False, False)}
    assert [each.lingers for each in world["h1"].known.loads] == [True, False, False]

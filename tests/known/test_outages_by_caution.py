"""Serving, loads and moves go on while some nodes are away."""

import pytest

from ringserve.protocol.control import Current
from ringserve.protocol.memo import LEASE_S, Memos
from ringserve.protocol.operator import Settled
from tests.gateway.rig import SERVING, Rig, load
from tests.known.marks import given, known
from tests.loader.scenes import Answering, begin, lose, serving
from tests.loader.world import World, plan


@known("it cannot know whether it has been forgotten")
def test_a_gateway_that_restarts_with_no_loader_still_serves_after_a_minute():
    def is_served():
        rig.report(1, "a")
        before = len(rig.opens)
        rig.ask()
        return len(rig.opens) > before

    last, rig, written = Rig(load(1, a=SERVING)), Rig(), []
    memos = Memos(b"", written.append)
    memos.note(last.core.rings.in_force, last.core.drained)
    memos.heard(Current(last.now, unix_time=5000), last.now)
    memo = Memos(written[-1], print).take_over(None, rig.now, lambda since: True)
    rig.call("go_on", memo, rig.now + LEASE_S)
    given(is_served())
    rig.wait(LEASE_S + 1)
    assert is_served()


@known("no loader can tell them from a pair that is cut off and serves the old weights")
def test_a_load_completes_though_a_gateway_and_a_whole_old_ring_are_lost():
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world.set_up(False, "g2", "h1")
    world.run(4)
    outcome = world.load(plan("b", {"east": "h2"}))
    given(serving(world) == {("b", "h2")})
    assert isinstance(outcome, Settled)


@known("a loader that may have an old store journals no move")
@pytest.mark.parametrize("state", ["halted", "awaiting_marks"])
def test_a_standby_takes_over_while_the_loader_doubts_its_store(state):
    world = World("h1 h2 h3 h4 h5 h6 h7 h8")
    world.load(plan("a", {"east": "h1 h2"}, "h7"))
    if state == "halted":
        world.restore(world.backup())
    else:
        world.set_up(False, "h3", "h4", "h5", "h6", "h8")
        world.restart()
    world.run(10)
    lose(world, "h2", 60)
    given(state in world.problems())
    assert world["h7"].running()


@known("a swap's devices have room for one generation, and the drain keeps it")
def test_a_swap_s_new_ring_gets_its_standby_while_an_old_ring_drains_there():
    world = Answering("h1 h2")
    world.load(plan("a", {"east": "h1"}))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, "h1", strategy="swap"))
    given(world.states() == {1: "draining", 2: "serving"})
    lose(world, "h2", 60)
    assert "b" in world["h1"].running().values()

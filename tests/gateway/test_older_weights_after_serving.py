"""After a load serves, a new conversation must wait rather than get the weights before it."""

import pytest
from msgspec.structs import replace

from ringserve.protocol.operator import Unload
from tests.gateway.rig import DRAINING, PLACING, SERVING, Rig, load
from tests.loader.scenes import EAST, begin, loaded
from tests.loader.world import plan


def draining_beside_its_successor():
    rig = Rig()
    rig.assign(load(1, a=SERVING))
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    rig.ask(max_tokens=5)
    assert [each.ring.generation for each in rig.opens] == [2]
    return rig


def is_given_the_older_weights(rig):
    before = len(rig.opens)
    rig.ask("another conversation", max_tokens=5)
    return any(each.ring.generation == 1 for each in rig.opens[before:])


def test_no_new_conversation_gets_older_weights_while_the_new_ring_is_broken():
    rig = draining_beside_its_successor()
    rig.report(2, "a", healthy=False)
    assert not is_given_the_older_weights(rig)


def test_no_new_conversation_gets_older_weights_while_a_rollback_is_swapped_in():
    rig = draining_beside_its_successor()
    rig.assign(load(1, a=DRAINING), load(3, a=PLACING))
    assert not is_given_the_older_weights(rig)


def test_nor_does_one_at_a_gateway_that_started_during_that_swap():
    rig = Rig()
    rig.assign(load(1, a=DRAINING), load(3, a=PLACING))
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    assert not is_given_the_older_weights(rig)


@pytest.mark.parametrize("superseded", [False, True])
def test_the_loader_s_word_decides_whether_a_draining_ring_bridges_a_swap(superseded):
    rig = Rig()
    old = replace(load(1, a=DRAINING), superseded=superseded)
    rig.assign(old, load(2 if superseded else 3, a=PLACING))
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    assert is_given_the_older_weights(rig) == rig.core.router.is_open("m") == (not superseded)


@pytest.mark.parametrize("has_served", [False, True])
def test_the_loader_says_whether_a_load_that_is_gone_had_served(has_served):
    world = loaded("a")
    world["g1"].busy = True
    world["h1"].slow_starts.update("c" if has_served else "bc")
    begin(world, plan("b", EAST))
    world.run(5)
    begin(world, plan("c", EAST, strategy="swap"))
    world.ask(Unload(2))
    world.restart()
    world.run(5)
    first, *later = world["g1"].known.loads
    assert [each.load.generation for each in later] == [3]
    assert first.states == {"east": DRAINING} and first.superseded is has_served

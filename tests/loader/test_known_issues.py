"""Promises that the loader does not keep yet. The README describes each."""

import pytest

from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Unload
from tests.loader.world import Node, World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a gateway and a ring that are cut off together cannot tell that from a loader that is down")
def test_an_unloaded_generation_takes_no_request_behind_a_partition():
    world = World("h1", "g1")
    world.load(plan("a", {"east": "h1"}))
    world["g1"].cut_from_loader = world["h1"].cut_from_loader = True
    world.ask(Unload(1))
    assert not (world.routes(RingState.SERVING) and world.placed())


@known("a machine that is cut off cannot be told from one that is off, nor be told to stop")
def test_a_stage_has_one_process_when_a_new_machine_takes_a_cut_off_ones_name():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    first = world["h2"]
    first.cut_from_loader = True
    world.run(4)
    world.nodes["h2"] = Node("agent", "h2", incarnation=2, port=2)
    world.run(30)
    assert not (first.running() and world["h2"].running())

"""Promises that the loader does not keep yet. The README describes each."""

import shutil

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Drain, Failure, Forget, GetHistory, Undrain, Unload
from tests.faults.conftest import start  # noqa: F401
from tests.faults.scenario import BRISK, completion
from tests.loader.test_catching_up import open_to_requests
from tests.loader.world import Node, World, plan

EAST = ring("east", "h1 h2", 12)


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


@known("nothing is left of a key that the store and every node which logged it have lost")
def test_a_key_has_one_answer_when_the_store_is_lost_with_every_copy(cluster, start):  # noqa: F811
    run = start(cluster.plan(EAST, stand_in=BRISK))
    first = run.ask(completion(), key="k")
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    for node in "gw1", "loader":
        cluster.wipe(node)
    for host in "h1", "h2":
        shutil.rmtree(cluster.node(host).state_dir / "keys")
    cluster.run("recover", "--state-dir", cluster.node("loader").state_dir)
    for node in "gw1", "loader":
        cluster.restart(node)
    wait_for(lambda: run.ask(completion(seed=1), key="other").generation, "an answer")
    assert run.ask(first.body, key="k").generation in (None, first.generation)


@known("a snapshot of a block device looks like a restart")
def test_a_complete_load_survives_a_snapshot_of_the_journal_while_its_nodes_are_away():
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    snapshot = world.term, list(world.disk)
    world["h1"].up = world["g1"].up = False
    world.run(4)
    world.ask(Forget("gateway", "g1"))
    world.load(plan("b", {"east": "h2"}))
    for name, node in world.nodes.items():
        node.up = name in ("h1", "g1")
    world.term, world.disk = snapshot
    world.restart()
    world.run(30)
    assert open_to_requests(world["g1"]) != {1}


@known("only gateways keep a copy of the history")
def test_the_history_outlives_the_journal_and_every_gateway_s_disk():
    world = World()
    for model in "ab":
        world.load(plan(model))
    world["g1"].known = None
    world.lose_journal()
    assert [row.generation for row in world.ask(GetHistory()).loads] == [1, 2]


def while_the_nodes_are_away(world, request):
    for node in world.nodes.values():
        node.up = False
    world.run(4)
    if isinstance(answer := world.ask(request), Failure):
        pytest.fail(answer.message)
    for node in world.nodes.values():
        node.up = True


@known("only the journal had the command")
def test_an_unload_that_no_node_had_heard_outlives_the_journal():
    world = World("h1", "g1")
    world.load(plan("a", {"east": "h1"}))
    while_the_nodes_are_away(world, Unload(1))
    world.lose_journal()
    world.run(30)
    assert not open_to_requests(world["g1"])


@known("only the journal had the command")
def test_an_undrain_that_no_node_had_heard_outlives_the_journal():
    world = World("h1 h2", "g1")
    world.load(plan("a", {"east": "h1", "west": "h2"}))
    world.ask(Drain(("h1",)))
    while_the_nodes_are_away(world, Undrain(("h1",)))
    world.lose_journal()
    world.run(30)
    assert not any(ring.drained for ring in world.status().rings)

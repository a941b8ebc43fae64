"""Crashes and restarts of the loader, on the core alone."""

from itertools import count

import msgspec
import pytest

from ringserve.loader.core import SNAPSHOT_ENTRIES
from ringserve.loader.journal.state import KEPT_PLANS, State
from ringserve.protocol.operator import GetHistory, Save, Saved, Settled, Unload, Unloaded
from tests.loader.world import PIN, Node, World, placement, plan


@pytest.fixture
def world():
    world = World()
    world.load(plan("a"))
    return world


@pytest.mark.parametrize("lands", [False, True])
@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_crash_at_any_commit_changes_nothing_but_the_time(strategy, lands):
    new = plan("b", strategy=strategy)
    for commits in count(1):
        world = World()
        world.load(plan("a"))
        world.crash_at = commits, lands
        assert world.load(new, force=True) == Settled(2)
        assert world.placed() == placement(2, new)
        assert world.ask(Unload(2)) == Unloaded(2)
        assert world.placed() == set()
        if not world.crashes:
            break
    assert commits > 6


def test_nothing_leaves_while_the_store_is_frozen(world):
    before = [node.known for node in world.nodes.values()]
    world.frozen = True
    saving = world.begin(Save(99, plan("b"), PIN))
    assert world.answer(saving, 30) is None
    assert [node.known for node in world.nodes.values()] == before
    assert world.progress[-1] == "the loader is waiting for its store"
    world.frozen = False
    assert world.answer(saving) == Saved(2)


def test_replay_and_snapshot_both_give_the_running_state(world):
    world["h4"].up = False
    world.load(plan("b", {"east": "h1 h2"}))
    world.load(plan("c", {"east": "h1 h3"}), share=0.5)
    world.run(1)
    state = world.core.state
    assert state.leftovers
    assert world.replayed() == state
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=State) == state


def test_an_idle_cluster_writes_nothing(world):
    world.run(1)
    written = len(world.disk)
    world.run(60)
    assert len(world.disk) == written < SNAPSHOT_ENTRIES


def test_many_loads_leave_a_small_state_and_a_whole_history(world):
    loads = KEPT_PLANS + 10
    for _ in range(loads):
        world.load(plan("a"), force=True)
    assert len(world.ask(GetHistory()).loads) == loads + 1
    assert len(world.core.state.recent) == KEPT_PLANS
    assert world["h1"].known.tombstones.generations == ((1, loads),)


def test_numbers_go_on_after_a_restart_even_if_a_node_is_missing(world):
    world.nodes["g2"] = Node("gateway", "g2")
    world.restart()
    assert world.load(plan("b")) == Settled(2)
    world["g1"].up = False
    world.restart()
    assert world.load(plan("c")) == Settled(3)
    assert world.load(plan("d")) == Settled(4)
    assert world.load(plan("e"), at_least=5000) == Settled(5000)


def test_a_number_that_was_unloaded_before_its_time_is_skipped(world):
    world.ask(Unload(2))
    assert world.load(plan("b")) == Settled(3)


def test_an_agent_with_an_old_or_empty_disk_changes_nothing(world):
    stale = world["h1"].known
    world.load(plan("b"))
    world["h1"].known, world["h2"].known = stale, None
    world.restart()
    world.run(1)
    assert world.placed() == placement(2, plan("b"))
    assert world.load(plan("c")) == Settled(3)


def test_a_second_process_takes_a_name_only_once_the_first_is_silent(world):
    rival = msgspec.structs.replace(world.hello(world["h1"]), incarnation=2)
    assert "another agent named h1" in world.core.objection(world.now, rival)
    assert "name_in_use" in [problem.kind for problem in world.status().problems]
    world["h1"].up = False
    world.run(3.1)
    assert world.core.objection(world.now, rival) is None

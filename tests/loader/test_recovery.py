"""Crashes, and journals that are old or lost, on the core alone."""

import shutil
import sqlite3
from contextlib import closing
from itertools import count
from pathlib import Path

import msgspec
import pytest

from ringserve.loader.core import SNAPSHOT_ENTRIES
from ringserve.loader.state import KEPT_PLANS, State
from ringserve.loader.store import Store
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.operator import (
    Amend,
    Done,
    Drain,
    GetHistory,
    GetLoad,
    Promote,
    Replace,
    Save,
    Saved,
    Settled,
    Undrain,
    Unload,
    Unloaded,
    Wait,
)
from ringserve.state_file import StateFile
from tests.loader.world import PIN, UNIX_TIME, Node, World, placement, plan, signed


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


def test_numbers_go_on_after_a_restart_but_jump_if_a_node_is_missing(world):
    world.nodes["g2"] = Node("gateway", "g2")
    world.restart()
    assert world.load(plan("b")) == Settled(2)
    world["g1"].up = False
    world.restart()
    assert world.load(plan("c")) == Settled(1002)
    assert world.load(plan("d")) == Settled(1003)
    assert world.load(plan("e"), at_least=5000) == Settled(5000)


@pytest.mark.parametrize("journal", ["kept", "lost"])
@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_what_a_release_stored_opens_whole_and_can_move(tmp_path, release, journal):
    stored = Path(__file__).with_name(f"release-{release}")
    world = World("h1 h2 h3 h4 h5")
    for name, node in world.nodes.items():
        node.known = StateFile(stored / name, "c").read()
    placed = world.placed()
    assert placed == placement(2, plan("b"))
    if journal == "lost":
        world.lose_journal()
    else:
        shutil.copy(stored / "journal.sqlite", tmp_path)
        with closing(Store(tmp_path, "c")) as store:
            world.term = store.claim(store.lead(), "l") - 1
            state, _ = store.replay()
        with closing(sqlite3.connect(tmp_path / "journal.sqlite")) as database:
            world.disk = [entry for (entry,) in database.execute("SELECT entry FROM journal")]
        assert world.replayed() == state
        world.restart()
        assert world.states() == {1: "retired", 2: "serving"}
    running = world.ask(GetLoad("newest")).load.plan
    assert (running.rings, running.reload.drain_s) == (plan("b").rings, 180)
    assert world.save(running).joined
    assert world.placed() == placed
    assert world.ask(Replace("h2", "h5")) == Done()


def test_a_number_that_was_unloaded_before_its_time_is_skipped(world):
    world.ask(Unload(2))
    assert world.load(plan("b")) == Settled(3)


@pytest.mark.parametrize("restarts", [0, 3])
def test_an_old_journal_catches_up_before_it_commands(world, restarts):
    term, disk = world.term, list(world.disk)
    world.restart()
    world.load(plan("b"))
    world.load(plan("c"))
    seen = set()
    world.observers.append(lambda: seen.add(frozenset(world.placed())))
    world.term, world.disk = term + restarts, disk
    world.restart()
    assert world.states() == {1: "retired", 3: "serving"}
    assert seen == {frozenset(placement(3, plan("c")))}
    assert world.load(plan("d")).generation > 1000


def test_an_old_journal_does_not_revive_an_unloaded_generation(world):
    term, disk = world.term, list(world.disk)
    world["h1"].up = False
    world.ask(Unload(1))
    world.term, world.disk, world["h1"].up = term, disk, True
    world["h2"].known = None
    world.restart()
    world.run(1)
    assert world.placed() == set()


def test_a_lost_journal_is_rebuilt_from_the_agents_alone(world):
    world.load(plan("b"))
    world["g1"].known = None
    world["h3"].up = world["h4"].up = False
    world.lose_journal()
    assert [p.kind for p in world.status().problems][:1] == ["ring_unknown"]
    assert world.routes() == {(2, "east")}
    world["h3"].up = world["h4"].up = True
    world.run(1)
    assert world.placed() == placement(2, plan("b"))
    assert world.ask(GetLoad("newest")).load.plan == plan("b")
    assert world.save(plan("b")) == Saved(2, joined=True)
    world.restart()
    generation = world.load(plan("c")).generation
    assert generation > UNIX_TIME
    assert world.load(plan("d")) == Settled(generation + 1)


def test_a_host_that_returns_after_recovery_loses_what_a_newer_load_replaced():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    world["h1"].up = world["h2"].up = False
    world["g1"].known = None
    world.lose_journal()
    new = plan("b", {"west": "h3 h4"})
    generation = world.load(new).generation
    world["h1"].up = world["h2"].up = True
    world.run(0.2)
    assert world.placed() == placement(generation, new)


def test_recovery_does_not_resume_a_swap_that_had_failed(world):
    world["h4"].unfit_models.add("b")
    world.load(plan("b", strategy="swap"))
    world["g1"].known = None
    world.lose_journal()
    world.run(300)
    assert world.routes() == {(2, "east"), (1, "west")}


def test_recovery_keeps_a_canary_held_and_a_promotion_made(world):
    world.load(plan("b"), share=0.1)
    stale = world["h1"].known
    world.lose_journal()
    assert world.ask(Wait(2)) == Settled(2, held=True)
    world["g1"].busy = True
    world.ask(Promote(2))
    world["h1"].known, world["g1"].busy = stale, False
    world.lose_journal()
    assert world.ask(Wait(2)) == Settled(2)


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


def test_a_node_whose_memory_makes_no_sense_is_turned_away(world):
    world["h1"].known = signed(world["h1"].known, sequence=2**64 - 1)
    world.restart()
    assert "no contact with host h1" in [problem.text for problem in world.status().problems]
    assert world.term == 2


def test_unload_on_an_old_journal_names_a_host_that_may_know_better(world):
    term, disk = world.term, list(world.disk)
    world.load(plan("b", {"east": "h4"}))
    world["h4"].up = False
    for node in ("h1", "h2", "h3", "g1"):
        world[node].known = None
    world.term, world.disk = term, disk
    world.restart()
    assert world.ask(Unload(2)) == Unloaded(2, ("h4",))
    world["h4"].up = True
    assert world.ask(Unload(2)) == Unloaded(2)
    assert world["h4"].running() == {}


def drained(world):
    return {ring.ring for ring in world.status().rings if ring.drained}


@pytest.mark.parametrize("witness", ["h1", "g1"])
def test_an_old_journal_neither_revives_a_drain_nor_drops_one(world, witness):
    world.ask(Drain(("h1",)))
    old = list(world.disk)
    world.ask(Undrain(("h1",)))
    world.ask(Drain(("h3",)))
    world.run(1)
    world["g1" if witness == "h1" else "h1"].known = None
    world.disk = old
    world.restart()
    assert drained(world) == {"west"}


def test_a_drain_that_a_returning_node_remembers_yields_to_a_later_undrain(world):
    world.ask(Drain(rings=("east",)))
    world["g1"].up = False
    world.lose_journal()
    world.ask(Undrain(rings=("east",)))
    world["g1"].up = True
    world.run(1)
    assert drained(world) == set()


def test_a_load_stays_superseded_when_the_journal_is_lost():
    world = World(hosts="h1 h2")
    world["h1"].slow_models.add("a")
    world["h2"].slow_models.add("b")
    world.save(plan("a", {"east": "h1"}))
    world.run(1)
    world["h1"].up = False
    world.save(plan("b", {"east": "h2"}))
    world.run(1)
    world["g1"].known = None
    world.lose_journal()
    world["h2"].known = signed(world["h2"].known, tombstones=Tombstones())
    world["h1"].up = True
    assert "superseded by generation 2" in world.ask(Wait(1), within_s=10).message


def test_an_old_journal_does_not_supersede_a_serving_load_whose_hosts_are_late():
    world = World(hosts="h1 h2 h3 h4")
    world["h2"].slow_models.add("a")
    world["h4"].slow_models.add("b")
    world.save(plan("a", {"east": "h1 h2"}))
    world.run(1)
    copy = world.term, list(world.disk)
    world["h2"].slow_models.clear()
    assert world.ask(Wait(1)) == Settled(1)
    world.save(plan("b", {"east": "h3 h4"}))
    world.run(1)
    world.term, world.disk = copy
    world.restart()
    for up in False, True:
        world["h1"].up = world["h2"].up = world["g1"].up = up
        world.run(6)
    assert world.routes() == {(1, "east")}


def test_a_wait_ends_when_a_forgotten_superseding_cannot_be_told_from_a_silent_host():
    world = World(hosts="h1 h2 h3")
    world["h1"].slow_models.add("a")
    world.save(plan("a", {"east": "h1 h3"}))
    world.run(1)
    copy = world.term, list(world.disk)
    world["h1"].up = world["h3"].up = False
    world["h2"].slow_models.add("b")
    world.save(plan("b", {"east": "h2"}, place_s=10_000))
    world.run(1)
    world["g1"].known = None
    world["h2"].known = signed(world["h2"].known, tombstones=Tombstones())
    world.term, world.disk = copy
    world.restart()
    assert "superseded by generation 2" in world.ask(Wait(1), within_s=10).message


@pytest.mark.parametrize("forgetful", [[], ["g1"], ["h1", "h2", "h3", "h4"]])
def test_rollback_keeps_its_target_through_a_failed_amendment_and_a_lost_journal(world, forgetful):
    world.ask(Amend(plan("a", {"east": "h1 h2", "south": "mistyped"}), PIN))
    assert "no agent has joined" in world.ask(Wait(1)).message
    for name in forgetful:
        world[name].known = None
    world.lose_journal()
    world.run(300)
    assert world.states() == {1: "serving"}
    world.load(plan("b"))
    fetched = world.ask(GetLoad("previous"))
    assert (fetched.load.plan, fetched.unknown_rings) == (plan("a"), ())


def test_rollback_keeps_its_target_when_the_journal_is_lost_in_mid_reload(world):
    world["g1"].busy = True
    world.save(plan("b"))
    world.run(1)
    world.lose_journal()
    world["g1"].busy = False
    assert world.ask(Wait(2)) == Settled(2)
    load = world.ask(GetLoad("previous")).load
    assert load and load.plan == plan("a")


def test_a_rollbacks_target_names_the_rings_that_no_node_has_described(world):
    world["g1"].known = None
    world["h3"].up = world["h4"].up = False
    world.lose_journal()
    world.load(plan("b", {"east": "h1 h2"}))
    assert world.ask(GetLoad("previous")).unknown_rings == ("west",)


def test_a_burst_of_loads_between_two_lost_journals_repeats_no_number():
    world, generations = World(), []
    for node in world.nodes.values():
        node.up = False
    for _ in range(2):
        world.lose_journal()
        generations += (world.save(plan("a"), force=True).generation for _ in range(10))
    assert generations == sorted(set(generations))

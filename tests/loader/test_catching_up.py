"""A journal that may be old takes no silence for "nothing happened", nor a name for a machine."""

import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest

from ringserve.errors import RingserveError
from ringserve.loader import store
from ringserve.loader.core import Commit
from ringserve.loader.records import Entry, JournalLost, NodeJoined, Retired, RunsNoted
from ringserve.loader.state import State
from ringserve.loader.store import Store
from ringserve.protocol.control import Restore
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.keys import RETENTION_S, Hold
from ringserve.protocol.operator import (
    Amend,
    Done,
    Drain,
    Forget,
    Promote,
    Replace,
    Settled,
    Unload,
    Unloaded,
    Wait,
)
from tests.loader.world import PIN, UNIX_TIME, Node, World, plan, why

ON_H1 = plan("a", {"east": "h1"})


def restore(world, disk, promoted=False):
    """As the store does with a backup."""
    last = msgspec.msgpack.decode(disk[-1], type=Entry).sequence
    lost = Entry(last + 1, UNIX_TIME + world.now, JournalLost(promoted))
    world.disk = [*disk, msgspec.msgpack.encode(lost)]
    world.restart()


def set_up(world, up, *names):
    for name in names:
        world[name].up = up


def open_to_requests(gateway):
    return {i.generation for a, each, i, _ in gateway.rings() if each.name not in a.resting}


@pytest.fixture(params=["backup", "recover"])
def behind(request):
    """Only h2 and g2 know that generation 2 has replaced 1, and they are away."""
    world = World("h1 h2", "g1 g2")
    for number, node in enumerate(world.nodes.values(), 1):
        node.incarnation = number
    world.load(ON_H1)
    backup = list(world.disk)
    set_up(world, False, "h1", "g1")
    world.run(4)
    world.ask(Forget("gateway", "g1"))
    assert world.load(plan("b", {"east": "h2"})).generation == 2
    set_up(world, False, "h2", "g2")
    set_up(world, True, "h1", "g1")
    world["g1"].incarnation = 9
    restore(world, backup) if request.param == "backup" else world.lose_journal()
    world.run(30)
    return world


def test_a_load_that_may_have_been_replaced_waits_for_the_absent_nodes(behind):
    assert open_to_requests(behind["g1"]) == set()
    [text, *_] = [each.text for each in behind.status().problems if each.kind == "catching_up"]
    assert "gateway g2" in text
    set_up(behind, True, "h2", "g2")
    behind.run(1)
    assert open_to_requests(behind["g1"]) == {2}


def test_a_ring_that_was_brought_back_in_doubt_does_not_vouch_for_itself(behind):
    behind["g1"].answering = tuple(ring_id for _, _, ring_id, _ in behind["g1"].rings())
    behind.restart()
    behind.run(10)
    assert open_to_requests(behind["g1"]) == set()


@pytest.mark.parametrize("how", ["forget", "load", "amend"])
def test_the_operator_can_end_the_wait(behind, how):
    if how == "load":
        assert behind.save(ON_H1).joined
    elif how == "amend":
        behind.ask(Amend(ON_H1, PIN))
    else:
        behind.ask(Forget("gateway", "g2"))
        behind.ask(Forget("agent", "h2"))
    behind.run(1)
    assert open_to_requests(behind["g1"]) == {1}


def test_a_ring_that_answered_through_the_loss_is_never_held_back():
    world = World("h1 h2")
    world.load(ON_H1)
    world["g1"].answering = tuple(ring_id for _, _, ring_id, _ in world["g1"].rings())
    world["h2"].up = False
    world.observers.append(lambda: seen.append(open_to_requests(world["g1"])))
    seen = []
    restore(world, world.disk)
    world.run(30)
    assert all(each == {1} for each in seen)


@pytest.mark.parametrize("g2_has_copies", [False, True])
def test_keys_wait_for_a_silent_gateway_for_as_long_as_a_lost_one_could_hold(g2_has_copies):
    world = World("h1", "g1 g2")
    world["g1"].incarnation, world["g2"].incarnation, world["g2"].up = 2, 3, g2_has_copies
    world.load(ON_H1)
    world.run(1)
    world["g2"].up = True
    world.run(1)
    world["g1"].up = False
    world.lose_journal()
    world.run(6)
    hold = Hold(lambda: world.core.state.gateways, lost=True, needed=world.core.sole_keepers)
    hold.heard(0, "g2", Restore(()))
    assert hold.holds(3600) != g2_has_copies
    world.now += RETENTION_S
    world.step()
    assert not hold.holds(3600)


def test_a_move_after_a_restore_does_not_use_the_number_of_one_that_was_lost():
    world = World("h1 h2 h3", "g1 g2")
    world.load(ON_H1)
    backup = list(world.disk)
    set_up(world, False, "h1", "h3", "g1")
    world.run(4)
    assert isinstance(world.ask(Replace("h1", "h2")), Done)
    world.run(1)
    set_up(world, False, "h2", "g2")
    set_up(world, True, "h3", "g1")
    world["g1"].incarnation = 9
    restore(world, backup)
    assert "needs word from nodes agent h2, gateway g2" in why(world.ask(Replace("h1", "h3")))
    world.save(ON_H1)
    world["h3"].slow_starts.add("a")
    replacing = world.begin(Replace("h1", "h3"))
    assert world.answer(replacing, 5) is None
    world["h3"].slow_starts.clear()
    assert isinstance(world.answer(replacing), Done)
    [lost], [made] = world["h2"].running(), world["h3"].running()
    assert made.placement > lost.placement
    set_up(world, True, "h2", "g2")
    world.run(1)
    assert world.placed() == {(1, "east", "h3")}


def test_a_new_machine_at_the_same_address_does_not_silence_the_old_ones_ring():
    world = World("h1 h2", "g1 g2")
    world.load(ON_H1)
    set_up(world, False, "h1", "g2")
    world.run(4)
    world.nodes["h1"] = Node("agent", "h1", incarnation=2, source="10.0.0.2")
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"})))


def test_a_load_is_not_complete_while_a_gateway_that_the_journal_missed_may_use_the_old_ring():
    world = World("h1 h2", "g1 g2")
    world["g2"].incarnation = 2
    world.load(ON_H1)
    set_up(world, False, "h1", "g2")
    world.lose_journal()
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"})))


def test_every_rings_amended_standbys_come_back_from_its_own_hosts():
    world = World("h1 h2 h3 h4 old new")
    world.load(plan("a", standby="old"))
    backup = list(world.disk)
    world.ask(Amend(plan("a", standby="new"), PIN))
    world.run(1)
    restore(world, backup)
    assert [ring.standby for ring in world.status().rings] == [("new",), ("new",)]


@pytest.mark.parametrize("place", [{"source": "10.0.0.2"}, {"port": 2}])
def test_a_load_is_not_complete_while_a_replaced_gateway_may_use_the_old_ring(place):
    world = World("h1 h2")
    world.load(ON_H1)
    set_up(world, False, "h1", "g1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", incarnation=2, **place)
    assert "g1 (its former machine" in why(world.load(plan("b", {"east": "h2"})))
    assert isinstance(world.ask(Forget("gateway", "g1")), Done)
    assert world.save(plan("b", {"east": "h2"})).joined
    assert isinstance(world.ask(Wait(2)), Settled)


def test_unload_names_a_host_whose_former_machine_has_confirmed_nothing():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["h2"].up = False
    world.run(4)
    world.nodes["h2"] = Node("agent", "h2", incarnation=2, port=2)
    world.run(10)
    assert world.ask(Unload(1)) == Unloaded(1, ("h2",))
    world.ask(Forget("agent", "h2"))
    assert world.ask(Unload(1)) == Unloaded(1)


def test_a_standby_serves_with_no_operator_when_a_host_is_lost_with_the_store():
    world = World("h1 h2 h3", "g1 g2")
    world.load(plan("a", {"east": "h1 h2"}, "h3"))
    set_up(world, False, "h2", "g2")
    restore(world, world.disk, promoted=True)
    world.run(20)
    assert world.placed() == {(1, "east", "h1"), (1, "east", "h3")}
    assert open_to_requests(world["g1"]) == {1}


def test_a_host_that_a_later_load_did_not_fence_does_not_vouch_for_a_backup():
    world = World("h1 h2 h3", "g1 g2")
    world.load(plan("a", {"east": "h1 h2"}, "h3"))
    backup = list(world.disk)
    set_up(world, False, "h2", "h3", "g2")
    assert world.load(plan("b", {"east": "h1"}, drain_s=1)).generation == 2
    for node in world.nodes.values():
        node.up = not node.up
    restore(world, backup)
    world.run(20)
    assert open_to_requests(world["g2"]) == set()


def test_a_gateway_that_missed_the_last_load_has_no_copies_of_the_keys_before_it():
    world = World("h1", "g1 g2")
    world["g1"].incarnation, world["g2"].incarnation = 2, 3
    world.load(ON_H1)
    backup = list(world.disk)
    world["g2"].up = False
    world.load(plan("b", {"east": "h1"}))
    world["g1"].up, world["g2"].up = False, True
    restore(world, backup)
    world.run(10)
    assert "g1" in world.core.sole_keepers()


def test_dead_hosts_that_a_ring_uses_can_be_written_off():
    world = World("h1 h2 h3")
    world.load(plan("a", {"east": "h1", "west": "h2 h3"}))
    set_up(world, False, "h2", "h3")
    world["g1"].incarnation = 9
    restore(world, world.disk)
    for host in "h2", "h3":
        world.run(10)
        assert open_to_requests(world["g1"]) == set()
        assert isinstance(world.ask(Forget("agent", host)), Done)
        world.restart()
    world.run(10)
    assert open_to_requests(world["g1"]) == {1}


def test_a_gateway_that_has_given_its_keys_back_is_not_waited_for_again():
    world = World("h1")
    world.load(ON_H1)
    restore(world, world.disk)
    world.run(1)
    assert world.core.sole_keepers() == ["g1"]
    world.core.keys_given_back("g1")
    world.run(1)
    world.restart()
    assert world.core.sole_keepers() == []


def test_a_gateway_that_comes_back_elsewhere_with_its_own_disk_holds_no_load_up():
    world = World("h1 h2")
    world.load(ON_H1)
    world.ask(Replace("h1", "h2"))
    world.hang_up("g1")
    world["g1"].incarnation = world["g1"].port = 2
    assert world.load(plan("b", {"east": "h2"})) == Settled(2)


def test_a_journal_that_is_put_back_into_its_own_folder_is_known_for_an_old_one(tmp_path):
    store.create(tmp_path, "c")
    lead(tmp_path)
    copy = (tmp_path / "journal.sqlite").read_bytes()
    with closing(Store(tmp_path, "c")) as leader:
        term = leader.claim(leader.lead(), "l")
        leader.commit(Commit(term, term, (Entry(1, 0, Retired(Tombstones(((1, 1),)))),), None))
    assert not lead(tmp_path).lost
    (tmp_path / "journal.sqlite").write_bytes(copy)
    assert lead(tmp_path).lost


def lead(folder):
    with closing(Store(folder, "c")) as leader:
        leader.claim(leader.lead(), "l")
        return leader.replay()[0]


def test_a_copied_state_folder_is_known_for_an_old_one(tmp_path):
    store.create(tmp_path / "first", "c")
    assert not lead(tmp_path / "first").lost
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    assert not lead(tmp_path / "first").lost
    assert lead(tmp_path / "copy").lost


@pytest.fixture
def journaled(tmp_path):
    store.create(tmp_path, "c")
    state = State()
    entries = Entry(1, 0, NodeJoined("agent", "east-1", "h:1")), Entry(2, 0, RunsNoted(()))
    for entry in entries:
        state.apply(entry)
    with closing(Store(tmp_path, "c")) as leader:
        term = leader.claim(leader.lead(), "l")
        leader.commit(Commit(term, term, entries, msgspec.msgpack.encode(state)))
    return tmp_path


def flip_a_bit(folder, table, column):
    with closing(sqlite3.connect(folder / "journal.sqlite")) as database, database:
        [(row, data), *_] = database.execute(f"SELECT rowid, {column} FROM {table}")
        flipped = data.replace(b"east-1", b"east-3")
        database.execute(f"UPDATE {table} SET {column} = ? WHERE rowid = ?", (flipped, row))


def test_a_flipped_bit_is_believed_in_neither_a_snapshot_nor_an_entry(journaled):
    flip_a_bit(journaled, "snapshots", "state")
    assert list(lead(journaled).agents) == ["east-1"]
    flip_a_bit(journaled, "journal", "entry")
    with pytest.raises(RingserveError, match="journal entry 1 is damaged"):
        lead(journaled)


@pytest.mark.parametrize("files", ["journal.sqlite", "journal.sqlite-wal"])
def test_no_commit_succeeds_in_a_file_that_has_been_deleted(journaled, files):
    with closing(Store(journaled, "c")) as leader:
        term = leader.claim(leader.lead(), "l")
        (journaled / files).unlink()
        for _ in range(2):
            with pytest.raises(RingserveError, match="was deleted or replaced"):
                leader.commit(Commit(term, term, (Entry(3, 0, RunsNoted(())),), None))


def with_two_gateways():
    world = World("h1", "g1 g2")
    world["g1"].incarnation, world["g2"].incarnation = 2, 3
    world.load(ON_H1)
    return world, list(world.disk)


def test_a_gateway_that_missed_keys_stands_in_for_none_under_a_later_loader():
    world, backup = with_two_gateways()
    world["g2"].up = False
    world.load(plan("b", {"east": "h1"}))
    world["g1"].up, world["g2"].up = False, True
    restore(world, backup)
    world.run(10)
    world.restart()
    world.run(10)
    assert "g1" in world.core.sole_keepers()


@pytest.mark.parametrize("promoted", [False, True])
def test_a_gateway_that_may_lack_the_last_keys_stands_in_only_until_the_next_load(promoted):
    world, backup = with_two_gateways()
    world["g1"].up = False
    restore(world, backup, promoted)
    world.run(10)
    assert "g1" not in world.core.sole_keepers()
    world.load(plan("b", {"east": "h1"}, drain_s=1))
    assert ("g1" not in world.core.sole_keepers()) == promoted


@pytest.mark.parametrize("load_first", [False, True])
@pytest.mark.parametrize("gave_keys_back", [False, True])
def test_a_promotion_does_not_end_the_wait_for_keys_of_an_earlier_loss(load_first, gave_keys_back):
    def promote():
        restore(world, world.disk, promoted=True)
        world.run(10)

    def load():
        world.load(plan("b", {"east": "h1"}, drain_s=1))

    world, backup = with_two_gateways()
    world["g1"].up = False
    restore(world, backup)
    world.run(10)
    for name in ("g2", "g1")[: 1 + gave_keys_back]:
        world.core.keys_given_back(name)
    world.run(1)
    for step in (load, promote, promote) if load_first else (promote, promote, load):
        step()
    assert ("g1" in world.core.sole_keepers()) != gave_keys_back


@pytest.mark.parametrize("end", ["it returns", "it is forgotten", "a day passes"])
def test_the_wait_for_keys_that_were_owed_at_a_promotion_ends_and_leaves_no_trace(end):
    world, backup = with_two_gateways()
    world["g1"].up = False
    restore(world, backup)
    world.run(10)
    world.load(plan("b", {"east": "h1"}, drain_s=1))
    restore(world, world.disk, promoted=True)
    world.run(10)
    world.core.keys_given_back("g2")
    assert world.core.sole_keepers() == ["g1"]
    if end == "it returns":
        world.core.keys_given_back("g1")
    elif end == "it is forgotten":
        world.ask(Forget("gateway", "g1"))
    else:
        world.now += RETENTION_S
    world.run(10)
    assert not world.core.sole_keepers()
    restore(world, world.disk, promoted=True)
    world.run(10)
    assert not world.core.state.keys_owed


def test_a_stand_in_counts_after_a_promotion_when_the_canary_of_that_time_takes_over():
    world, _ = with_two_gateways()
    world.ask(Wait(world.save(plan("b", {"east": "h1"}), share=0.05).generation))
    world["g1"].up = False
    restore(world, world.disk, promoted=True)
    world.run(10)
    assert "g1" not in world.core.sole_keepers()
    world.ask(Promote(2))
    assert world.ask(Wait(2)) == Settled(2)
    assert "g1" not in world.core.sole_keepers()


def test_a_snapshot_of_the_journal_drains_a_host_that_joined_later_and_is_away():
    world = World("h1", "g1")
    world.load(ON_H1)
    snapshot = world.term, list(world.disk)
    world.nodes["h2"] = Node("agent", "h2", incarnation=2, port=2)
    world.run(4)
    world["h2"].up = False
    world.term, world.disk = snapshot
    world.restart()
    world.run(30)
    assert isinstance(world.ask(Drain(("h2",))), Done)
    assert "no host h3" in why(world.ask(Drain(("h3",))))

"""The journal and the idempotency keys, on SQLite and on a real PostgreSQL server."""

import sqlite3
from contextlib import closing

import msgspec
import pytest
from ringserve.loader.store import DeposedError, Store

from ringserve.loader import store
from ringserve.loader.core import Commit
from ringserve.loader.election import ALONE_S, Isolation
from ringserve.loader.marks import lacking
from ringserve.loader.records import Entry, NodeJoined, RunsNoted, TermBegan
from ringserve.loader.state import State
from ringserve.log.election import TAKEOVER_S, Lead, Standby
from ringserve.proof.local import wait_for
from ringserve.protocol.marks import Mark
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, StoreError
from tests.loader.stores import joined, lead, set_on, weakness
from tests.postgres import Postgres, postgres  # noqa: F401


@pytest.fixture(params=["sqlite", "postgres"])
def location(request, tmp_path):
    return tmp_path if request.param == "sqlite" else request.getfixturevalue("postgres").database()


@pytest.fixture
def url(request):
    url = request.getfixturevalue("postgres").database()
    store.create(url, "c")
    return url


def change(location, sql, *parameters):
    with closing(Database(location, "journal")) as database, database.transaction():
        database.execute(sql, parameters)


def hosts(location):
    with closing(Store(location, "c")) as reader:
        state, replayed = reader.replay()
    return list(state.agents), replayed


def test_a_journal_is_made_only_on_purpose_and_only_once(location):
    with closing(Store(location, "c")) as missing, pytest.raises(RingserveError, match="recover"):
        missing.lead()
    store.create(location, "c")
    with pytest.raises(RingserveError, match="already holds"):
        store.create(location, "c", lost=True)
    with closing(Store(location, "x")) as other, pytest.raises(RingserveError, match="another"):
        other.lead()
    change(location, "UPDATE leader SET format = 99")
    with closing(Store(location, "c")) as newer, pytest.raises(RingserveError, match="format 99"):
        newer.lead()


def test_replay_starts_from_a_snapshot_but_never_depends_on_one(location):
    store.create(location, "c")
    leader, term = lead(location)
    state = State()
    for sequence in (1, 2, 5000):
        state.apply(joined(sequence))
        leader.commit(Commit(term, term, (joined(sequence),), msgspec.msgpack.encode(state)))
    leader.commit(Commit(term, term + 1000, (joined(5001),), None))
    assert leader.lead().term == term + 1000
    leader.close()
    everyone = ["h1", "h2", "h5000", "h5001"]
    assert hosts(location) == (everyone, 1)
    change(location, "UPDATE snapshots SET state = ?", b"junk")
    assert hosts(location) == (everyone, 4)
    change(location, "UPDATE journal SET entry = ? WHERE sequence = 2", b"junk")
    with pytest.raises(RingserveError, match="entry 2 is damaged"):
        hosts(location)


@pytest.mark.parametrize("entries", [(), (joined(1),)])
def test_a_replaced_leader_can_neither_append_nor_confirm(location, entries):
    store.create(location, "c")
    old, term = lead(location)
    old.close()
    lead(location, "b")[0].close()
    with pytest.raises(DeposedError):
        old.commit(Commit(term, term, entries, None))
    assert hosts(location) == ([], 0)


def test_a_sqlite_journal_has_one_loader_at_a_time(tmp_path):
    store.create(tmp_path, "c")
    with closing(lead(tmp_path)[0]), pytest.raises(StoreError, match="in use"):
        Store(tmp_path, "c").lead()


def test_a_standby_claims_only_a_lead_that_is_free_or_has_stood_still():
    standby = Standby()
    assert not any(standby.should_claim(beat, Lead(1, beat, "a")) for beat in range(10))
    assert not standby.should_claim(9 + TAKEOVER_S - 0.1, Lead(1, 9, "a"))
    assert standby.should_claim(9 + TAKEOVER_S, Lead(1, 9, "a"))
    assert Standby().should_claim(0, Lead(1, 9, ""))


def turn(isolation, began):
    """For how long a leader that hears no node keeps the lead."""
    return next(s for s in range(1000) if isolation.offers(began + s, alone=True))


def test_a_leader_that_hears_no_node_offers_the_lead_ever_later_until_it_has_heard_one():
    isolation, now, turns = Isolation(), 0, []
    for _ in range(6):
        turns.append(turn(isolation, now))
        isolation.deposed()
        now += 2 * turns[-1]
    assert turns == [ALONE_S, 20, 40, 80, 160, 160]
    assert not isolation.offers(now, alone=False)
    assert turn(isolation, now + 1) == ALONE_S


def test_an_error_of_the_store_does_not_count_as_having_given_way():
    isolation = Isolation()
    turn(isolation, 0)
    isolation.deposed(by_another=False)
    assert turn(isolation, 20) == ALONE_S


def test_a_leader_that_is_still_cut_off_offers_the_lead_again_after_another_has_served():
    isolation = Isolation()
    isolation.offers(0, alone=True)
    isolation.offers(ALONE_S, alone=True)
    isolation.deposed()
    # The other loader leads for an hour, and is then restarted.
    isolation.offers(3600, alone=True)
    assert isolation.offers(3600 + ALONE_S, alone=True)


def test_a_lead_that_is_offered_can_be_claimed_between_beats_until_it_is_taken_back(url):
    with closing(Store(url, "c")) as leader, closing(Store(url, "c")) as standby:
        term = leader.claim(leader.lead(), "a")
        leader.name_holder(term, "")
        offered = standby.lead()
        leader.commit(Commit(term, term, (), None))
        leader.name_holder(term, "a")
        with pytest.raises(DeposedError):
            standby.claim(offered, "b")
        leader.name_holder(term, "")
        assert standby.claim(offered, "b") > term
        with pytest.raises(DeposedError):
            leader.commit(Commit(term, term, (), None))


def test_a_claim_loses_to_a_heartbeat_and_to_another_claim(url):
    leader, term = lead(url)
    with closing(leader), closing(Store(url, "c")) as standby:
        seen = standby.lead()
        leader.commit(Commit(term, term, (), None))
        with pytest.raises(DeposedError):
            standby.claim(seen, "b")
        leader.resign(term)
        seen = standby.lead()
        assert seen.holder == "" and leader.claim(seen, "a") > term
        with pytest.raises(DeposedError):
            standby.claim(seen, "b")


@pytest.mark.parametrize("holds_the_lock", [False, True])
def test_a_leader_paused_inside_a_commit_does_not_block_its_successor(url, holds_the_lock):
    first, old = lead(url)
    first.close()
    paused = Database(url, "journal")
    with pytest.raises(StoreError), paused.transaction():
        paused.execute(store.APPEND, (1, old, msgspec.msgpack.encode(joined(7))))
        if holds_the_lock:
            paused.execute("UPDATE leader SET beat = beat + 1 WHERE term = ?", (old,))
        successor, term = lead(url, "b")
        successor.commit(Commit(term, term, (joined(1),), None))
        successor.close()
        if not paused.execute(
            "UPDATE leader SET beat = beat + 1 WHERE term = ? RETURNING 1", (old,)
        ):
            raise DeposedError
    assert hosts(url) == (["h1"], 1)


def test_a_restored_backup_starts_halted(location):
    store.create(location, "c")
    change(location, "CREATE TABLE backup (taken_at DOUBLE PRECISION)")
    change(location, "INSERT INTO backup VALUES (?)", 86_400)
    for _ in range(2):
        with closing(lead(location)[0]) as leader:
            state, _ = leader.replay()
        assert state.halted == "its store is a backup of 1970-01-02 00:00:00 UTC"
        assert [event.detail for event in state.events] == [state.halted]


def test_a_backup_s_halt_does_not_pass_for_the_entries_that_it_lacks(location):
    store.create(location, "c")
    leader, term = lead(location)
    with closing(leader):
        leader.commit(Commit(term, term, (Entry(1, 0, TermBegan("a", term)), joined(2)), None))
    store.call_backup(location)
    with closing(lead(location)[0]) as leader:
        state, _ = leader.replay()
    assert [lacking(state, Mark(term, sequence)) for sequence in (2, 3)] == ["", "journal"]


def test_a_copy_that_an_operator_calls_a_backup_starts_halted(location):
    assert store.is_missing(location)
    store.create(location, "c")
    assert not store.is_missing(location)
    store.call_backup(location)
    with closing(lead(location)[0]) as leader:
        assert leader.replay()[0].halted == "its store is a backup"


def test_a_copy_that_is_put_back_under_a_leader_ends_its_term(location):
    store.create(location, "c")
    leader, term = lead(location)
    leader.commit(Commit(term, term, (joined(1),), None))
    leader.close()
    change(location, "UPDATE leader SET beat = 0")
    with pytest.raises(DeposedError):
        leader.commit(Commit(term, term, (), None))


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
    assert hosts(journaled)[0] == ["east-1"]
    flip_a_bit(journaled, "journal", "entry")
    with pytest.raises(RingserveError, match="journal entry 1 is damaged"):
        hosts(journaled)


@pytest.mark.parametrize("files", ["journal.sqlite", "journal.sqlite-wal"])
def test_no_commit_succeeds_in_a_file_that_has_been_deleted(journaled, files):
    with closing(Store(journaled, "c")) as leader:
        term = leader.claim(leader.lead(), "l")
        (journaled / files).unlink()
        for _ in range(2):
            with pytest.raises(RingserveError, match="was deleted or replaced"):
                leader.commit(Commit(term, term, (Entry(3, 0, RunsNoted(())),), None))


def test_a_server_that_does_not_sync_is_refused():
    with closing(Postgres()) as server:
        url = server.database()
        store.create(url, "c")
        with closing(lead(url)[0]) as leader:
            assert weakness(leader) == ""
            set_on(server, "fsync", "off")
            wait_for(lambda: "fsync is off" in weakness(leader), "the open session to notice")
        with pytest.raises(StoreError, match="fsync is off"):
            lead(url)


def test_a_replica_that_commits_do_not_wait_for_does_not_pass_for_a_synchronous_one():
    with closing(Postgres()) as primary, closing(Postgres(replica_of=primary)) as replica:
        alone = primary.database()
        both = primary.url(alone.rpartition("/")[2], replica)
        with pytest.raises(RingserveError, match="synchronous_standby_names is empty"):
            store.create(both, "c")
        store.create(alone, "c")
        with closing(lead(alone)[0]) as leader:
            wait_for(lambda: "waits for no replica" in weakness(leader), "the replica to connect")
            set_on(primary, "synchronous_standby_names", "*")
            wait_for(lambda: weakness(leader) == "", "the open session to notice")


def test_a_bad_url_is_refused_without_its_password():
    with pytest.raises(RingserveError) as refusal:
        Store("postgres//user:secret@127.0.0.1/db", "c").lead()
    assert "secret" not in str(refusal.value)

"""An old journal of any length is converted, and nothing is fenced before it is known to fit."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from functools import partial
from itertools import count

import msgspec
import pytest

from ringserve.loader.journal import stored
from ringserve.loader.journal.replay import Replay
from ringserve.log.etcd import tail
from ringserve.log.reader import Reader
from ringserve.log.records import MAX_PAYLOAD_BYTES, Record
from ringserve.migrate import journal
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.migrate import folders
from tests.migrate.kills import dies_at_point, old_format
from tests.migrate.stores import converted


@pytest.fixture
def folder(tmp_path):
    folders.unpack("0.10.0", tmp_path)
    return tmp_path / "cluster" / "loader-loader"


def lengthen(folder, entries, entry_bytes):
    event = {"at": 1.0, "action": "drain", "detail": "x" * entry_bytes}
    with closing(sqlite3.connect(folder / "journal.sqlite")) as database, database:
        [(last,)] = database.execute("SELECT MAX(sequence) FROM journal")
        for sequence in range(last + 1, last + 1 + entries):
            entry = {"sequence": sequence, "at": 1.0, "record": {"type": "Noted", "event": event}}
            row = sequence, msgspec.msgpack.encode(entry)
            database.execute("INSERT INTO journal (sequence, entry) VALUES (?, ?)", row)
    return sequence


def replayed(tmp_path, folder):
    """The state that a loader reads from the log, and the first payload of its journal."""

    async def main():
        with closing(Reader.beside_loader(folder, Cluster(tmp_path / "cluster").id)) as reader:
            await (replay := Replay(reader, folder)).advance()
            page = await reader.read("journal", 0)
            await reader.call(reader.copy.close)
            return replay.state, page[0].payload if page else b""

    return asyncio.run(main())


@pytest.mark.parametrize("is_fenced", [False, True])
def test_a_journal_that_is_longer_than_a_record_is_converted(tmp_path, folder, is_fenced):
    """Release 0.14.0 fenced such a store, and left a log with no journal."""
    last = lengthen(folder, 110, MAX_PAYLOAD_BYTES // 100)
    if is_fenced:
        work = partial(converted, tmp_path, folder, 0)
        assert dies_at_point(16, work) and not replayed(tmp_path, folder)[1]
        with closing(sqlite3.connect(folder / "journal.sqlite")) as database, database:
            database.execute("UPDATE leader SET format = 106")
    converted(tmp_path, folder, 0)
    state, _ = replayed(tmp_path, folder)
    assert state.sequence == last + 1 and state.live and old_format(folder) == 106


def test_an_entry_that_can_never_fit_is_named_and_nothing_is_fenced(tmp_path, folder):
    lengthen(folder, 1, MAX_PAYLOAD_BYTES)
    with pytest.raises(RingserveError, match="the earlier release still opens it"):
        converted(tmp_path, folder, 0)
    assert old_format(folder) == 6


def kills(tmp_path, folder, monkeypatch):
    """Yield a copy of the folder for each point at which its conversion is half done."""
    monkeypatch.setattr(journal, "PAGE_BYTES", 4000)
    for point in count(16, 3):
        copy = shutil.copytree(folder, tmp_path / str(point))
        if not dies_at_point(point, partial(converted, tmp_path, copy, 0)):
            return
        if replayed(tmp_path, copy)[1] == stored.UNFINISHED:
            yield copy


def test_no_loader_takes_half_a_journal_for_the_whole(tmp_path, folder, monkeypatch):
    halves = list(kills(tmp_path, folder, monkeypatch))
    assert len(halves) > 3
    with pytest.raises(RingserveError, match="upgrade ringserve"):  # As release 0.14.0 reads it.
        stored.decode(stored.UNFINISHED)
    converted(tmp_path, folder, 0)
    whole, _ = replayed(tmp_path, folder)
    for half in halves:
        assert not replayed(tmp_path, half)[0].sequence
        converted(tmp_path, half, 0)
        state, _ = replayed(tmp_path, half)
        assert (state.sequence, state.live, state.events) == (
            whole.sequence,
            whole.live,
            whole.events,
        )


def test_half_a_journal_whose_old_store_is_lost_counts_as_none(tmp_path, folder, monkeypatch):
    half = next(kills(tmp_path, folder, monkeypatch))
    for path in half.glob("journal.*"):
        path.unlink()
    assert converted(tmp_path, half, 0)["journal"] == [stored.encode(())]


def test_only_the_loader_with_the_old_store_may_lead_etcd_until_the_last_page():
    head = msgspec.structs.replace(tail.new("c", Record().position), awaits_upgrade=True)
    records = [Record().followed_by(1, "journal", b"page")]
    assert next(tail.commit(head, records, is_converting=True)).head.awaits_upgrade
    assert not next(tail.commit(head, records)).head.awaits_upgrade

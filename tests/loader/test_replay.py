"""The journal is read from the log. Its snapshot only saves time."""

import asyncio

import msgspec
import pytest

from ringserve.loader.journal import stored
from ringserve.loader.journal.records import Entry, NodeJoined
from ringserve.loader.journal.replay import Replay
from ringserve.loader.journal.state import State
from ringserve.system.errors import RingserveError
from tests.log.stores import one_disk


async def journal(writer, folder, *hosts, snapshot_after=0):
    state = State()
    for sequence, host in enumerate(hosts, 1):
        state.apply(entry := Entry(sequence, 0, NodeJoined("agent", host, "h:1")))
        record = await writer.append("journal", stored.encode((entry,)))
        if sequence == snapshot_after:
            stored.write_snapshot(folder, record.position, msgspec.msgpack.encode(state))


async def replayed(store, folder):
    replay = Replay(store.reader, folder)
    await replay.advance()
    return list(replay.state.agents), replay.entries


@pytest.mark.parametrize("snapshot", ["sound", "flipped", "cut", "of another format"])
def test_replay_starts_from_a_snapshot_but_never_depends_on_one(tmp_path, monkeypatch, snapshot):
    async def main():
        async with one_disk(tmp_path) as (store, writer):
            await journal(writer, tmp_path, "east-1", "h2", "h3", snapshot_after=2)
            data = (path := tmp_path / stored.SNAPSHOT).read_bytes()
            damaged = {"flipped": data.replace(b"east-1", b"east-3"), "cut": data[:-20]}
            path.write_bytes(damaged.get(snapshot, data))
            if snapshot == "of another format":
                monkeypatch.setattr(stored, "SNAPSHOT_FORMAT", stored.SNAPSHOT_FORMAT + 1)
            return await replayed(store, tmp_path)

    assert asyncio.run(main()) == (["east-1", "h2", "h3"], 1 if snapshot == "sound" else 3)


def test_a_snapshot_of_another_log_is_not_believed(tmp_path):
    async def main():
        async with one_disk(tmp_path / "lost") as (_, writer):
            await journal(writer, tmp_path, "lost", snapshot_after=1)
        async with one_disk(tmp_path / "kept") as (store, writer):
            await journal(writer, tmp_path, "h1", "h2")
            return await replayed(store, tmp_path)

    assert asyncio.run(main()) == (["h1", "h2"], 2)


def test_a_journal_in_a_later_format_is_refused_by_name(tmp_path):
    async def main():
        async with one_disk(tmp_path) as (store, writer):
            await writer.append("journal", bytes([99]))
            await replayed(store, tmp_path)

    with pytest.raises(RingserveError, match="format 99"):
        asyncio.run(main())

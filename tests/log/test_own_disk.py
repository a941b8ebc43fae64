"""The loader's SQLite file: locked, deleted, damaged, backed up, or on a disk that is kept full."""

import asyncio
import os
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pytest
import uvloop

from ringserve.log import reserve
from ringserve.log.errors import FullError, StoreError
from ringserve.log.holders import LOADER
from ringserve.log.reader import Reader
from ringserve.proof.local import HANG_S
from tests.loader.small_disks import ON_A_SMALL_DISK
from tests.log.network import Network, held_by, lead, payloads, play, scene, until
from tests.log.stores import CLUSTER_ID, one_disk


def test_a_file_has_one_loader_at_a_time(tmp_path):
    async def main():
        async with one_disk(tmp_path):
            with pytest.raises(StoreError, match="in use"):
                async with one_disk(tmp_path):
                    pass

    asyncio.run(main())


@pytest.mark.parametrize("name", ["log.sqlite", "log.sqlite-wal"])
def test_no_commit_succeeds_in_a_deleted_file_and_the_holders_restore_it(tmp_path, name):
    async def test(net):
        net.start("a")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", LOADER)
            await writer.append("journal", b"load")
            (net.disk / name).unlink()
            with pytest.raises(StoreError, match="was deleted or replaced"):
                await writer.append("journal", b"unconfirmed")
            await store.resign()
            await lead(store)
            assert (await payloads(store))[0] == b"load"

    uvloop.run(play(test, Network(tmp_path)))


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE log_rows SET body = CAST(replace(body, 'east-1', 'east-3') AS BLOB)",
        "DELETE FROM log_rows WHERE instr(body, CAST('east-1' AS BLOB))",
    ],
)
def test_a_changed_or_missing_record_is_never_read_past(tmp_path, damage):
    async def main():
        async with one_disk(tmp_path) as (store, writer):
            for payload in b"east-1", b"east-2", b"the copy now calls those confirmed":
                await writer.append("journal", payload)
            with closing(sqlite3.connect(tmp_path / "log.sqlite")) as database, database:
                database.execute(damage)
            with pytest.raises(StoreError, match=r"record \d"):
                await payloads(store)

    asyncio.run(main())


@scene
async def test_a_file_that_is_no_database_is_set_aside_and_made_again(net):
    net.start("a")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", LOADER)
        await writer.append("journal", b"load")
    (net.disk / "log.sqlite").write_bytes(b"junk" * 4096)
    async with net.loader() as store:
        with pytest.raises(StoreError, match="not a database"):
            await lead(store)
        await lead(store)
        assert await payloads(store) == [b"load"]
    assert (net.disk / "log.damaged").read_bytes().startswith(b"junk")


def test_a_backup_is_one_file_that_a_loader_starts_from(tmp_path):
    async def main():
        large = [os.urandom(700_000) for _ in range(4)]
        (backup := tmp_path / "backup").mkdir()
        async with one_disk(tmp_path / "live") as (store, writer):
            for each in large:
                await writer.append("journal", each)
                await writer.append("usage", each, release=2**60)
            await store.reader.back_up(backup)
        assert os.listdir(backup) == ["log.sqlite"]
        async with one_disk(backup) as (store, _):
            assert await payloads(store) == large
            assert await payloads(store, "usage") == large[-1:]

    asyncio.run(main())


def test_no_backup_is_made_of_a_damaged_record(tmp_path):
    async def main():
        async with one_disk(tmp_path / "live") as (store, writer):
            await writer.append("keys", b"east-1")
            await writer.append("journal", b"the copy now calls that confirmed")
            with closing(sqlite3.connect(tmp_path / "live/log.sqlite")) as database, database:
                database.execute("UPDATE log_rows SET body = x'00' WHERE stream = 'keys'")
            with pytest.raises(StoreError, match="damaged"):
                await store.reader.back_up(tmp_path)

    asyncio.run(main())


# These run in a process of their own, whose folder is a disk of 48 MiB.


def fill(folder):
    with open(folder / "filler", "ab", buffering=0) as filler, suppress(OSError):
        while True:
            filler.write(bytes(4096))


def lend_in_vain(folder):
    """Another writer takes all room the moment that it is freed."""
    lending = reserve.lending

    class InVain:
        def __init__(self, *arguments):
            self.lent = lending(*arguments)

        def __enter__(self):
            self.lent.__enter__()
            fill(folder)

        def __exit__(self, *error):
            return self.lent.__exit__(*error)

    reserve.lending = InVain


async def commits_on_a_full_disk(folder):
    async with one_disk(folder) as (store, writer):
        for _ in range(100):
            fill(folder)
            await writer.append("journal", bytes(50))
        assert len(await payloads(store)) == 100


async def commits_and_starts_beside_a_greedy_writer(folder):
    async with one_disk(folder) as (store, writer):
        lend_in_vain(folder)
        for _ in range(1000):
            fill(folder)
            await writer.append("journal", bytes(200))
        assert len(await payloads(store)) == 1000
        assert (folder / "log.reserve").stat().st_size >> 20 == 8
    for _ in range(3):
        fill(folder)
        async with one_disk(folder) as (store, writer):
            await writer.append("journal", bytes(50))
    fill(folder)
    async with one_disk(folder) as (store, writer):
        (folder / "filler").unlink()
        await store.reader.call(store.reader.copy.shortage)
        count = "SELECT COUNT(*) FROM log_rows WHERE stream = 'journal'"
        assert sqlite3.connect(folder / "log.sqlite").execute(count).fetchall() == [(1003,)]
        assert len(await payloads(store)) == 1003


async def reopens_beside_the_ledger(folder):
    async with one_disk(folder) as (store, writer):
        await writer.append("journal", b"load")
        await (ledger := Reader.beside_loader(folder, CLUSTER_ID)).outline()
    fill(folder)
    async with one_disk(folder) as (store, writer):
        await writer.append("journal", b"unload")
        assert await payloads(store) == [b"load", b"unload"]
    ledger.close()


async def keys_leave_room_for_the_journal(folder):
    async with one_disk(folder) as (store, writer):
        with pytest.raises(FullError, match="disks are full"):
            while True:
                await writer.append("keys", bytes(300_000))
        for _ in range(100):
            await writer.append("journal", bytes(5000))
        await writer.append("keys", b"", release=2**60)
        await until(lambda: writer.free_bytes > 10 << 20)
        await writer.append("keys", bytes(300_000))
        assert len(await payloads(store, "keys")) == 2


async def a_holder_commits_on_a_full_disk(folder):
    async def test(net):
        (net.folder / "a").symlink_to(folder)
        net.start("a")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", LOADER)
            for _ in range(200):
                fill(folder)
                await writer.append("journal", bytes(200))
            with pytest.raises(FullError, match="disks are full"):
                await writer.append("usage", bytes(200))

    (elsewhere := folder.with_name("cluster")).mkdir()
    await play(test, Network(elsewhere))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small disk needs root")
@pytest.mark.parametrize(
    "program",
    [
        commits_on_a_full_disk,
        commits_and_starts_beside_a_greedy_writer,
        reopens_beside_the_ledger,
        keys_leave_room_for_the_journal,
        a_holder_commits_on_a_full_disk,
    ],
)
def test_on_a_small_disk(tmp_path, program):
    (folder := tmp_path / "store").mkdir()
    argv = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, folder]
    argv += [sys.executable, "-m", "tests.log.test_own_disk", program.__name__, folder]
    root = Path(__file__).parents[2]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=HANG_S, cwd=root)
    assert done.returncode == 0, done.stderr


if __name__ == "__main__":
    asyncio.run(globals()[sys.argv[1]](Path(sys.argv[2])))

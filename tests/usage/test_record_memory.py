"""A stage's record lives in shared memory, whatever happens to the disk and to its name."""

import multiprocessing
import os
import shutil
import signal
import threading
import zlib

import msgspec
import numpy as np
import pytest

from ringserve.protocol.usage import RANGE, Booked, Entry
from ringserve.usage import log, record, record_copy, roster
from ringserve.usage.record import Label, Record, reopened
from ringserve.usage.record_reader import FIRST, new_record
from ringserve.usage.scribe import Scribe
from tests.usage.books import NOW
from tests.usage.model import batch, ring_id
from tests.usage.world import full, new_stage, run_stage, until


@pytest.fixture
def memory(tmp_path):
    (tmp_path / "memory").mkdir()
    return tmp_path / "memory"


@pytest.fixture
def tell(story, memory):
    def with_own_memory(scene):
        async def run(world):
            world.disk = log.Disk(memory=memory)
            await scene(world)

        story(run)

    return with_own_memory


def delete(memory, pattern="*"):
    assert [path.unlink() for path in memory.glob(pattern)]


def test_a_stage_starts_and_counts_while_its_agent_s_disk_is_stalled(tell):
    async def scene(world):
        async with world.loader(), world.agent() as reporter:
            reporter._writer.begin((thawed := threading.Event()).wait)
            try:
                await run_stage(reporter, [(1, 0, 0, 5)], [(1, 0, 5, 6), (2, 1, 0, 3)])
            finally:
                thawed.set()
            assert await world.usage() == (9, "")

    tell(scene)


def test_deleting_every_name_loses_nothing_while_the_agent_lives(tell, memory):
    async def scene(world):
        async with world.loader(), world.agent() as reporter:
            async with reporter._in_round:
                path, stage = new_stage(reporter)
                stage.add(batch((1, 0, 0, 5)))
                delete(memory)
                stage.add(batch((1, 0, 5, 6)))
                stage.close()
                reporter.close(path)
            assert await world.usage() == (6, "")

    tell(scene)


@pytest.mark.parametrize("lost", ["nothing", "everything", "one record", "the roster"])
def test_the_next_agent_counts_every_row_or_names_a_gap(tell, memory, lost):
    async def scene(world):
        async with world.agent() as reporter, reporter._in_round:
            path = await run_stage(reporter, [(1, 0, 0, 5)])
            await run_stage(reporter, [(2, 1, 0, 3)])
        patterns = {"everything": "*", "one record": path.name, "the roster": path.stem}
        if lost in patterns:
            delete(memory, patterns[lost])
        async with world.loader(), world.agent() as reporter:
            rows, gaps = await world.usage()
            await until(lambda: not list(memory.glob(f"{path.stem}*")))
        assert rows == 8
        assert gaps == "" if lost == "nothing" else "h6 lost" in gaps

    tell(scene)


def copy_of_record(tmp_path):
    (path,) = tmp_path.glob("h6/usage/log/copy-*.0")
    return path


@pytest.mark.parametrize("copy", ["whole", "torn", "damaged", "older than the log"])
def test_a_running_session_s_rows_outlive_an_agent_and_its_memory(
    tell, tmp_path, memory, monkeypatch, copy
):
    monkeypatch.setattr(record, "COPY_WAIT_S", 60)

    async def scene(world):
        async with world.loader():
            async with world.agent() as reporter:
                await until(reporter._now)
                async with reporter._in_round:
                    _, stage = new_stage(reporter)
                    await reporter._writer.call(lambda: None)
                    stage.add(batch((1, 0, 0, 5), (2, 1, 0, 900), began=reporter._now() + 30))
                    stage.await_copy()
                    saved = bytearray((path := copy_of_record(tmp_path)).read_bytes())
                    stage.add(batch((1, 0, 5, 7)))
                if copy == "older than the log":
                    await world.usage()
                await reporter._in_round.acquire()
            saved[-record.ENTRY.itemsize + 1] ^= 16 * (copy == "damaged")
            path.write_bytes(saved[:-1] if copy == "torn" else saved)
            delete(memory)
            async with world.agent():
                rows, gaps = await world.usage()
                await until(lambda: not path.exists())
        assert rows == {"whole": 905, "older than the log": 907}.get(copy, 5) and "h6 lost" in gaps

    tell(scene)


def run_and_be_killed(folder, memory, sessions):
    record.COPY_WAIT_S = 60
    scribe = Scribe(folder, "agent", "h6", 1, log.Disk(memory=memory))
    scribe.watch(NOW, reader := new_record(scribe.roster, Label(ring_id("solo"), 11)))
    stage = Record(reopened(reader.mapping.fileno()))
    for position in range(5):
        for first in range(0, sessions, 100):
            rows = ((n + 1, n, position, position + 1) for n in range(first, first + 100))
            stage.add(batch(*rows, began=NOW))
        stage.await_copy()
    signal.raise_signal(signal.SIGKILL)


@pytest.mark.parametrize("sessions", [100, 3000])
def test_the_rows_of_an_agent_s_last_two_seconds_outlive_its_shared_memory(
    tmp_path, memory, sessions
):
    context = multiprocessing.get_context("spawn")
    killed = context.Process(target=run_and_be_killed, args=(tmp_path, memory, sessions))
    killed.start()
    killed.join()
    assert killed.exitcode == -signal.SIGKILL
    delete(memory)
    later = Scribe(tmp_path, "agent", "h6", 2, log.Disk(memory=memory))
    later.checkpoint(NOW + 1, 0, [])
    entries = [zlib.decompress(each) for each in later.log.read(2, 0).entries]
    later.close()
    parts = [part for each in entries for part in msgspec.msgpack.decode(each, type=Entry).parts]
    ranges = np.frombuffer(b"".join(part.ranges for part in parts), RANGE)
    assert sorted(ranges[["session", "start", "end"]].tolist()) == [
        (n + 1, 0, 5) for n in range(sessions)
    ]


def test_a_stage_waits_only_once_for_a_copy_that_has_stalled(tmp_path, memory, monkeypatch):
    scribe = Scribe(tmp_path, "agent", "h6", 1, log.Disk(memory=memory, has_threads=False))
    scribe.watch(NOW, reader := new_record(scribe.roster, Label(ring_id("solo"), 11)))
    reader.mapping.header[record.IS_COPIED] = 1
    stage = Record(reopened(reader.mapping.fileno()))
    for position in range(5):
        stage.add(batch((1, 0, position, position + 1)))
        stage.await_copy()
        monkeypatch.setattr(record, "COPY_WAIT_S", 3600)
    assert reader.unlogged(FIRST)
    scribe.close()


def test_what_an_earlier_release_does_not_delete_goes_after_the_next_upgrade(tmp_path, memory):
    killed = Scribe(tmp_path, "agent", "h6", 1, disk := log.Disk(memory=memory))
    killed.watch(NOW, new_record(killed.roster, Label(ring_id("solo"), 11)))
    killed.close()
    closed = killed.log.own_folder.rename(killed.log.own_folder.with_suffix(""))
    (closed / "unlogged").touch()
    for segment in closed.glob("*.segment"):
        os.utime(segment, (1, 1))
    (copy,) = closed.parent.glob("copy-*")
    later = Scribe(tmp_path, "agent", "h6", 2, disk)
    later.take(Booked(later.log.ends))
    later.checkpoint(NOW + 1, 0, [])
    later.confirm(later.log.sync())
    later.close()
    assert not closed.exists() and not copy.exists()


def test_what_has_been_logged_leaves_the_copy(tell, tmp_path, monkeypatch):
    """Or a crash would report it again, perhaps after its details had expired."""
    monkeypatch.setattr(record, "COPY_WAIT_S", 60)

    async def scene(world):
        async with world.loader(), world.agent() as reporter:
            async with reporter._in_round:
                path, stage = new_stage(reporter)
                await reporter._writer.call(lambda: None)
                stage.add(batch((1, 0, 0, 5)))
                stage.await_copy()
                copy = copy_of_record(tmp_path)
                assert list(record_copy.left_in(copy))
            await until(lambda: not list(record_copy.left_in(copy)))
            assert await world.usage() == (5, "")
            reporter.close(path)
            await until(lambda: not copy.exists())

    tell(scene)


@pytest.mark.parametrize("then", ["its stage ends", "it is killed"])
def test_a_stage_serves_on_though_its_disk_and_its_memory_are_both_full(tell, monkeypatch, then):
    async def scene(world):
        async with world.agent() as reporter:
            async with reporter._in_round:
                with monkeypatch.context() as patch:
                    patch.setattr(os, "posix_fallocate", full)
                    path = await run_stage(reporter, [(1, 0, 0, 5)])
            assert not path.exists()
            if then == "its stage ends":
                reporter.close(path)
                await reporter._round()
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
        assert (rows, gaps) == (5, "") if then == "its stage ends" else "h6 lost" in gaps

    tell(scene)


def test_an_idle_stage_has_no_named_record_and_a_clean_stop_leaves_nothing(tell, memory):
    async def scene(world):
        async with world.loader(), world.agent() as reporter:
            idle = await run_stage(reporter)
            busy = await run_stage(reporter, [(1, 0, 0, 5)])
            assert list(memory.glob("*.*")) == [busy]
            reporter.close(idle)
            reporter.close(busy)
            await reporter.flush()
        assert not list(memory.iterdir())

    tell(scene)


def test_an_agent_on_a_copy_of_a_live_folder_takes_none_of_its_records(tell, tmp_path):
    async def scene(world):
        async with world.agent() as original, original._in_round:
            path = await run_stage(original, [(1, 0, 0, 5)])
            shutil.copytree(tmp_path / "h6", tmp_path / "copy")
            async with world.agent("copy") as clone:
                await clone._round()
            mapping = record.Mapping(path)
            assert mapping.marks.any() and not mapping.confirmed.any()
            mapping.close()

    tell(scene)


@pytest.mark.parametrize("spill", ["none", "kept", "lost"])
def test_the_records_that_a_killed_agent_of_0_10_0_left_are_counted(tell, tmp_path, memory, spill):
    def write(path, *rows):
        path.write_bytes(record.empty(msgspec.msgpack.encode(Label(ring_id("solo"), 11))))
        Record(path).add(batch(*rows))

    async def scene(world):
        async with world.agent() as reporter:
            await reporter._round()
        folder = tmp_path / "h6" / "usage"
        (run,) = folder.glob(f"log/*{log.WITH_ROSTER}")
        run.rename(f"{str(run).removesuffix(log.WITH_ROSTER)}_2")
        delete(memory, f"{roster.PREFIX}-*")
        (folder / "a.spare").touch()
        write(folder / "1-a-1.record", (1, 0, 0, 5))
        if spill != "none":
            (folder / "1-a-1.again.behind").touch()
        if spill == "kept":
            write(memory / "ringserve-spilled-1-a-1", (1, 0, 0, 6))
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
            await until(lambda: [path.name for path in folder.iterdir()] == ["log"])
        assert rows == (6 if spill == "kept" else 5)
        assert "h6 lost" in gaps if spill == "lost" else gaps == ""

    tell(scene)

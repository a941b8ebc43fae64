"""A stage's record lives in shared memory, whatever happens to the disk and to its name."""

import os
import shutil
import threading
from functools import partial

import msgspec
import pytest

from ringserve.usage import log, record, roster, unlogged
from ringserve.usage.record import Label, Record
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
        assert rows == {"everything": 0, "one record": 3}.get(lost, 8)
        assert gaps == "" if lost == "nothing" else "h6 lost" in gaps

    tell(scene)


@pytest.mark.parametrize("copy", ["whole", "torn", "older than the log"])
def test_a_running_session_s_rows_outlive_an_agent_and_its_memory(tell, tmp_path, memory, copy):
    async def scene(world):
        async with world.loader():
            async with world.agent() as reporter:
                await until(reporter._now)
                async with reporter._in_round:
                    _, stage = new_stage(reporter)
                    stage.add(batch((1, 0, 0, 5), (2, 1, 0, 900), began=reporter._now() + 30))
                    await reporter._writer.call(partial(reporter._scribe.checkpoint, 0, 0, []))
                    (path,) = tmp_path.glob(f"h6/usage/log/*/{unlogged.NAME}")
                    saved = path.read_bytes()
                    stage.add(batch((1, 0, 5, 7)))
                if copy == "older than the log":
                    await world.usage()
                await reporter._in_round.acquire()
            path.write_bytes(saved[:-1] if copy == "torn" else saved)
            delete(memory)
            async with world.agent():
                rows, gaps = await world.usage()
                await until(lambda: not list(tmp_path.glob(f"h6/usage/log/*/{unlogged.NAME}")))
        assert rows == {"whole": 905, "torn": 0}.get(copy, 907) and "h6 lost" in gaps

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

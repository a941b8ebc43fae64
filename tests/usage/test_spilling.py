"""A stage's record while its disk stalls or refuses writes."""

import errno
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext
from pathlib import Path

import pytest

from ringserve.usage import log, spilling
from tests.known.marks import known
from tests.usage.model import RINGS, batch, ring_id
from tests.usage.world import until


class Stage:
    """One whose disk has this fault until it is mended."""

    def __init__(self, path, fault):
        self.record = spilling.open_record(path)
        self.works = threading.Event()
        write = self.record._disk.write

        def faulty(offset, data):
            if fault == "stalls":
                self.works.wait()
            elif not self.works.is_set():
                raise OSError(errno.ENOSPC, "full")
            write(offset, data)

        self.record._disk.write = faulty

    def run(self, *rows):
        self.record.add(batch(*rows))

    def mend(self):
        self.works.set()
        self.record._copier.submit(int).result()
        self.record._flagger.submit(int).result()

    def end(self):
        self.record.close()
        self.works.set()
        self.record._flagger.join()


@pytest.fixture(params=["stalls", "is full"])
def new_stage(request, monkeypatch):
    monkeypatch.setattr(spilling, "RETRY_S", 0)

    async def new(reporter):
        return Stage(await reporter.new_record(ring_id("solo"), RINGS["solo"], 0), request.param)

    return new


def leftovers(tmp_path):
    return [*tmp_path.glob(f"{spilling.PREFIX}-*"), *tmp_path.glob("*/usage/*.behind")]


def test_rows_that_the_disk_never_took_are_counted(story, tmp_path, new_stage):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.loader(), world.agent() as reporter:
            stage = await new_stage(reporter)
            stage.run((1, 0, 0, 5))
            assert await world.usage() == (5, "")
            stage.run((1, 0, 5, 6), (2, 1, 0, 3))
            stage.end()
            reporter.close(stage.record._path)
            assert await world.usage() == (9, "")
            await until(lambda: not leftovers(tmp_path))

    story(tell)


@pytest.mark.parametrize("memory", ["kept", "lost", "lost after the disk caught up"])
def test_the_next_agent_counts_spilled_rows_or_names_a_gap(
    story, tmp_path, new_stage, monkeypatch, memory
):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            stage = await new_stage(reporter)
            stage.run((1, 0, 0, 5))
            stage.run((1, 0, 5, 6))
            if "caught up" in memory:
                stage.mend()
                monkeypatch.setattr(spilling, "PATIENCE_S", None)
            stage.run((2, 1, 0, 3))
            stage.end()
        if memory != "kept":
            empty_memory(tmp_path)
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
            await until(lambda: not leftovers(tmp_path))
        assert "h6 lost" in gaps if memory == "lost" else (rows, gaps) == (9, "")

    story(tell)


def test_a_stage_goes_on_though_its_disk_refuses_the_flag(story, tmp_path, new_stage, monkeypatch):
    def refuse(_):
        raise OSError(errno.EROFS, "read-only")

    monkeypatch.setattr(spilling.SpillingRecord, "_raise_flag", refuse)
    test_rows_that_the_disk_never_took_are_counted(story, tmp_path, new_stage)


def empty_memory(tmp_path):
    for each in tmp_path.glob("ringserve-*"):
        each.unlink()


def refusing(number):
    def refuse(*_, **__):
        raise OSError(number, "refused")

    return refuse


def test_a_lost_spill_is_a_gap_though_the_disk_refused_the_flag(
    story, tmp_path, new_stage, monkeypatch
):
    monkeypatch.setattr(spilling.SpillingRecord, "_raise_flag", refusing(errno.ENOSPC))
    test_the_next_agent_counts_spilled_rows_or_names_a_gap(
        story, tmp_path, new_stage, monkeypatch, "lost"
    )


@pytest.mark.parametrize("mounts", [[], [1]], ids=["a new mount goes unseen", "it shows"])
def test_no_row_leaves_if_nothing_could_show_its_loss(
    story, tmp_path, new_stage, monkeypatch, mounts
):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            stage = await new_stage(reporter)
            with monkeypatch.context() as patch:
                patch.setattr(spilling.SpillingRecord, "_raise_flag", refusing(errno.EROFS))
                patch.setattr(Path, "unlink", refusing(errno.EROFS))
                patch.setattr(log, "_mounts", lambda _: mounts)
                stage.record._flags_late = False
                with nullcontext() if mounts else pytest.raises(OSError, match="refused"):
                    stage.run((1, 0, 0, 5))
            stage.end()

    story(tell)


def test_an_agent_names_a_gap_if_a_spill_goes_before_it_has_looked(story, tmp_path, new_stage):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.loader(), world.agent() as reporter:
            async with reporter._in_round:
                stage = await new_stage(reporter)
                stage.run((1, 0, 0, 5))
                empty_memory(tmp_path)
                stage.end()
                reporter.close(stage.record._path)
            _, gaps = await world.usage()
        assert "h6" in gaps

    story(tell)


def leaves_before(thawed, stage, rows):
    with ThreadPoolExecutor(1) as pool:
        done, _ = wait([pool.submit(stage.run, rows)], 4 * spilling.PATIENCE_S)
        thawed.set()
    stage.end()
    return bool(done)


def test_rows_wait_for_a_flag_that_a_kill_could_cancel(story, tmp_path, new_stage, monkeypatch):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            stage = await new_stage(reporter)
            stage.record._flagger.submit((thawed := threading.Event()).wait)
            assert not leaves_before(thawed, stage, (1, 0, 0, 5))

    monkeypatch.setattr(log, "_mounts", lambda _: [])
    story(tell)


def catch_up(stage, monkeypatch, rows):
    stage.mend()
    with monkeypatch.context() as patch:
        patch.setattr(spilling, "PATIENCE_S", None)
        stage.run(rows)


def test_a_disk_that_stalls_as_a_flag_is_removed_gets_another_and_stops_no_row(
    story, tmp_path, new_stage, monkeypatch
):
    thawed = threading.Event()
    unlink = Path.unlink

    def stalling(path, **options):
        if path.suffix == ".behind":
            thawed.wait()
        unlink(path, **options)

    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            stage = await new_stage(reporter)
            stage.run((1, 0, 0, 5))
            monkeypatch.setattr(Path, "unlink", stalling)
            catch_up(stage, monkeypatch, (1, 0, 5, 6))
            stage.works.clear()
            with ThreadPoolExecutor(1) as pool:
                try:
                    pool.submit(stage.run, (1, 0, 6, 7)).result(30)
                    stage.record._flagger.submit(int).result(30)
                    flags = set(tmp_path.glob("*/usage/*.behind"))
                finally:
                    thawed.set()
            stage.end()
            assert len(flags) == 2, "a kill would have left the removal as the last call"
            assert len(flags.intersection(leftovers(tmp_path))) == 1

    monkeypatch.setattr(log, "_mounts", lambda _: [1])
    story(tell)


@pytest.mark.parametrize("then", ["catches up", "stays behind", "dies"])
def test_a_refused_flag_makes_a_crash_a_gap_only_while_rows_may_be_lost(
    story, tmp_path, new_stage, monkeypatch, then
):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            scribe = reporter._scribe
            stage = await new_stage(reporter)
            stage.run((1, 0, 0, 5))
            if then == "catches up":
                catch_up(stage, monkeypatch, (1, 0, 5, 6))
            if then == "dies":
                stage.end()
            else:
                scribe.checkpoint(reporter._now(), reporter._now() + 1, [])
            scribe.confirm(scribe.log.sync())
            stage.end()
        for spill in tmp_path.glob(f"{spilling.PREFIX}-*"):
            spill.unlink()
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
        assert (rows, gaps) == (6, "") if then == "catches up" else "h6 lost" in gaps

    monkeypatch.setattr(spilling.SpillingRecord, "_raise_flag", refusing(errno.ENOSPC))
    monkeypatch.setattr(log, "_mounts", lambda _: [])
    story(tell)


@known("with no flag and no spill, nothing tells a living agent that its record is behind")
def test_an_agent_names_a_gap_for_a_spill_that_had_no_flag_and_went_at_once(
    story, tmp_path, new_stage, monkeypatch
):
    monkeypatch.setattr(spilling.SpillingRecord, "_raise_flag", refusing(errno.ENOSPC))
    test_an_agent_names_a_gap_if_a_spill_goes_before_it_has_looked(story, tmp_path, new_stage)


@known("rows leave only once they are recorded")
def test_a_stage_serves_on_though_its_disk_and_its_memory_are_both_full(
    story, tmp_path, monkeypatch
):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter:
            stage = Stage(await reporter.new_record(ring_id("solo"), RINGS["solo"], 0), "is full")
            with ThreadPoolExecutor(1) as pool:
                error = pool.submit(stage.run, (1, 0, 0, 5)).exception()
            stage.end()
        assert not error

    monkeypatch.setattr(spilling.SpillingRecord, "_new_spill", refusing(errno.ENOSPC))
    story(tell)

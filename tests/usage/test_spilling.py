"""A stage's record while its disk stalls or refuses writes."""

import errno
import threading

import pytest

from ringserve.usage import log, spilling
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
            for each in tmp_path.glob("ringserve-*"):
                each.unlink()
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

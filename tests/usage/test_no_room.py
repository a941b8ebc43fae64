"""A node that starts, or starts a stage, on a disk with no room."""

import os
from pathlib import Path

import pytest

from ringserve.usage import log, returns
from ringserve.usage.spares import MIN_SPARES
from tests.usage.world import full, run_stage, until


@pytest.mark.parametrize("then", ["its stages end", "it is killed", "it loses its memory"])
def test_a_stage_starts_on_a_full_disk_with_no_spare_record(story, monkeypatch, tmp_path, then):
    def open_with_no_room(path, mode="r", *more, **options):
        return (full if mode in ("wb", "xb") else real_open)(path, mode, *more, **options)

    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter:
            async with reporter._in_round:
                monkeypatch.setattr(Path, "open", open_with_no_room)
                stages = range(1, MIN_SPARES + 2)
                paths = [await run_stage(reporter, [(n, 0, 0, 5)]) for n in stages]
            if then == "its stages end":
                reporter.close(paths[-1])
                await until(lambda: not list(tmp_path.glob(f"{returns.PREFIX}-*")))
        if then == "it loses its memory":
            paths[-1].unlink()
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
        assert bool(gaps) == (then != "its stages end")
        assert rows == 5 * len(stages) or then == "it loses its memory"

    real_open = Path.open
    story(tell)


def test_a_log_reserves_what_there_is_where_it_cannot_have_all(tmp_path, monkeypatch):
    def all_or_nothing(file, offset, size):
        (fallocate if size <= 4 << 20 else full)(file, offset, size)

    fallocate = os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", all_or_nothing)
    log.Log(tmp_path, "h1", 1, log.Disk()).close()
    (segment,) = tmp_path.glob("*/*.segment")
    assert segment.stat().st_size > 3.8 * 2**20

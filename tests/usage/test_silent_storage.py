"""Storage that drops what was not synced, with no error, boot or mount."""

import pytest

from ringserve.usage import log, witness
from ringserve.usage.record import HEADER_BYTES, Record
from tests.usage.model import RINGS, batch, ring_id
from tests.usage.world import answered, until


@pytest.mark.parametrize("lost", ["nothing", "the last batch", "its header", "its name"])
def test_a_record_that_went_back_is_a_gap(story, tmp_path, lost):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            path = await reporter.new_record(ring_id("solo"), RINGS["solo"], 0)
            blank = path.read_bytes()
            record = Record(path)
            record.add(batch((1, 0, 0, 5)))
            earlier = path.read_bytes()
            record.add(batch((1, 0, 5, 6)))
            del record
        if lost == "the last batch":
            path.write_bytes(earlier)
        elif lost == "its header":
            path.write_bytes(blank[:HEADER_BYTES] + path.read_bytes()[HEADER_BYTES:])
        elif lost == "its name":
            path.unlink()
        async with world.loader(), world.agent():
            rows, gaps = await world.usage()
            await until(lambda: not list(tmp_path.glob(f"{witness.PREFIX}-*")))
        assert (rows, gaps) == (6, "") if lost == "nothing" else "h6 lost" in gaps

    story(tell)


def test_a_gateway_s_log_that_went_back_loses_no_answer(story, tmp_path):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.gateway() as reporter, reporter._in_round:
            (segment,) = tmp_path.glob("g/usage/log/*/*.segment")
            synced = segment.read_bytes()
            reporter.passed(1, answered(1), is_last=True)
            await reporter._writer.call(lambda: None)
        segment.write_bytes(synced)
        async with world.loader(), world.gateway():
            assert await world.completed() == (1, "")

    story(tell)

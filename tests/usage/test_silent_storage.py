"""Storage that drops what was not synced, with no error, boot or mount."""

from ringserve.usage import log
from tests.usage.world import answered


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

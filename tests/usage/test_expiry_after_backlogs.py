"""Only a backlog that may be old puts expiry off."""

import pytest

from ringserve.usage import service
from tests.usage.test_reporting import run_stage, story  # noqa: F401


@pytest.mark.parametrize("absence", ["short", "long"])
def test_agents_that_restart_again_and_again_do_not_stop_expiry(story, monkeypatch, absence):  # noqa: F811
    if absence == "long":
        monkeypatch.setattr(service, "LONG_S", 0)

    async def tell(world):
        async with world.loader() as ledger:
            async with world.agent() as reporter:
                assert await world.usage() == (0, "")
                await run_stage(reporter, [(1, 1, 0, 2)])
            due_at = ledger._expire_at
            async with world.agent():
                assert await world.usage() == (2, "")
            assert (ledger._expire_at > due_at) == (absence == "long")

    story(tell)

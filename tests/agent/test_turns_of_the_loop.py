"""A gateway's backlog of messages leaves the agent's event loop turns for its other work."""

import asyncio
from itertools import count
from unittest.mock import Mock

import pytest

from ringserve.host.agent.shell import Shell
from ringserve.protocol.link import LinkError
from ringserve.system import clock


def test_a_gateways_backlog_does_not_keep_the_event_loop(monkeypatch):
    read, turns = [], []
    monkeypatch.setattr(clock, "now", lambda: len(read) / 1000)

    async def receive(decoder):
        read.append(None)
        if len(read) == 1000:
            raise LinkError("the link closed")

    async def main():
        shell = Mock(_gateway_numbers=count(), _gateways={})
        serving = asyncio.create_task(Shell._serve_gateway(shell, Mock(receive=receive)))
        while not serving.done():
            turns.append(len(read))
            await asyncio.sleep(0)
        await serving

    with pytest.raises(LinkError):
        asyncio.run(main())
    assert len(set(turns)) > 100

"""Fixtures for the tests of the transports."""

import pytest

from ringserve.client import failover
from tests.client.scripted import SILENT_S, Script, in_asyncio, in_node, in_python
from tests.client.stock import NODE


@pytest.fixture
def script(monkeypatch):
    times = {"SILENT_S": SILENT_S, "ANSWER_S": SILENT_S, "ASK_S": 0.1, "PAUSE_S": 0.01}
    for name, seconds in times.items():
        monkeypatch.setattr(failover, name, seconds)
    yield (script := Script())
    for server in script.servers:
        server.shutdown()
        server.socket.close()


@pytest.fixture(params=[in_python, in_asyncio, pytest.param(in_node, marks=NODE)])
def read(request):
    return request.param

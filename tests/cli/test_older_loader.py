"""A loader of an earlier release hangs up on a request that it does not know."""

from unittest.mock import AsyncMock, Mock

import pytest

from ringserve.cli import client
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.operator import Fetched, GetLoad


def test_a_patient_client_gives_up_on_such_a_loader(monkeypatch, tmp_path):
    link = Mock(receive=AsyncMock(side_effect=LinkError("the link closed")))
    monkeypatch.setattr(client, "REDIAL_S", 0)
    monkeypatch.setattr(client, "Cluster", lambda folder: Mock(folder=folder))
    monkeypatch.setattr(client.Client, "_connect", AsyncMock(side_effect=[link] * 100))
    with pytest.raises(client.NoLoaderError, match="upgrade loaders first"):
        client.Client(tmp_path, patient=True).call(GetLoad("today"), Fetched)

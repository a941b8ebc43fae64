"""What a loader turns away for want of a store, or of room in it."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import pytest

from ringserve.client import link as links
from ringserve.client.link import NoLoaderError
from ringserve.loader import shell
from ringserve.loader.election import Outage
from ringserve.loader.monitor.api import Call
from ringserve.protocol import operator as op
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import advertised, bind, serve
from tests.loader.world import PIN, plan
from tests.log.stores import CLUSTER_ID, identity

SAVE = op.Save(9, plan("a"), PIN)


@pytest.mark.parametrize(("spare_bytes", "takes_loads"), [(8 << 20, True), (2 << 20, False)])
def test_a_load_is_refused_before_it_takes_the_room_of_unloads(spare_bytes, takes_loads):
    requests = [op.Unload(1), SAVE]

    async def receive(*_, **__):
        if not requests:
            raise LinkError
        return requests.pop()

    core, store = Mock(), Mock()
    store.reader.copy.spare_bytes = spare_bytes
    link = Mock(peer=Mock(purpose="operator", is_later=False), receive=receive)
    with suppress(LinkError):
        asyncio.run(shell.Leadership(core, store, Mock(), None).converse(link))
    asked = [call.args[-1] for call in core.operator_asked.mock_calls]
    assert asked == [SAVE] * takes_loads + [op.Unload(1)]
    assert takes_loads or link.send.call_args.args == (op.Failure(shell.NO_ROOM),)


def test_a_keyed_call_gives_up_once_no_loader_leads(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "PATIENCE_S", 0)
    monkeypatch.setattr(links, "QUIET_S", 5)
    identity(tmp_path)
    leadership = shell.Leadership(Mock(), Mock(), Mock(), None)
    leadership.outage = Outage()

    async def main(listener):
        Settings(CLUSTER_ID, (advertised(listener, None),)).write(tmp_path)
        loader = Identity(Cluster(tmp_path), "loader", "l")
        serving = asyncio.create_task(serve(loader, listener, leadership.converse))
        with pytest.raises(NoLoaderError, match="its store is down"):
            await asyncio.wait_for(Call(loader, "trainer", 7).ask(SAVE, op.Saved), 30)
        serving.cancel()

    with bind("127.0.0.1:0") as listener:
        asyncio.run(main(listener))


def test_a_recovery_that_names_no_log_is_held_to_the_one_that_was_last_offered():
    core, store, requests = Mock(), Mock(), [op.Recover(), op.GetOffer()]
    leadership = shell.Leadership(core, store, Mock(), None)

    async def receive(*_, **__):
        if not requests:
            raise LinkError
        core.out = [shell.Send(0, op.Offer("", 0, (), (), (), (), (), log=(1, 5, 90)))]
        leadership._obey()
        return requests.pop()

    with suppress(LinkError):
        asyncio.run(leadership.converse(Mock(peer=Mock(purpose="operator"), receive=receive)))
    assert core.operator_asked.call_args.args[-1] == op.Recover(log=(1, 5, 90))

"""Brings a running cluster's loader to a halt."""

import asyncio
import shutil
from contextlib import suppress

from msgspec.msgpack import Decoder

from ringserve.proof.local import wait_for
from ringserve.protocol import operator as op
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.redial import dial_loader


async def _consent(cluster):
    """As a `recover` that is interrupted once it has given the missing copies up."""
    link = await dial_loader(Identity(Cluster(cluster.folder), "operator", "test"), "operator")
    link.send(op.Recover(start_empty=True))
    reply = op.Progress("the request is sent")
    with suppress(LinkError):
        while isinstance(reply, op.Progress) and reply != op.Progress(""):
            reply = await link.receive(Decoder(op.LoaderToOperator))
    link.abort()
    assert isinstance(reply, op.Progress), reply


def halt(cluster):
    """Only a backup is left, and the operator gives up every holder's copy."""
    backup, loader = cluster.backup(), cluster.node("loader")
    tokens = loader.state_dir / "monitor.tokens"
    shutil.copy(tokens, backup)
    cluster.lose_log(backup)
    wait_for(lambda: "awaiting_copies" in cluster.problems() and cluster.all_joined(), "the nodes")
    asyncio.run(_consent(cluster))
    wait_for(lambda: "halted" in cluster.problems(), "the loader to halt")

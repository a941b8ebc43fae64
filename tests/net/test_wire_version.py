"""Nodes of two releases refuse each other by name, whichever of them dials."""

import asyncio
import re

import msgspec
import pytest
import uvloop

from ringserve import __version__
from ringserve.protocol import credentials, handshake, link
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import LENGTH, WIRE_VERSION, Identity, RejectedError


class Hello(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    """As 0.7.0 sends and reads it. Every later greeting must still be read by this."""

    version: int
    software: str
    cluster_id: str
    role: str
    name: str
    incarnation: int
    purpose: str
    link: int = 0
    renews: bool = False
    full_size: bool = False


class Rejected(msgspec.Struct, tag=True):
    reason: str


def refusal(peer, its, own, ours):
    said = "{} runs ringserve {} with wire version {}, but {} runs {} with wire version {}"
    return said.format(peer, *its, own, *ours)


OLD, NEW = ("0.7.0", 3), (__version__, WIRE_VERSION)
LINKS = [
    ("agent", "control", "loader"),
    ("gateway", "control", "loader"),
    ("operator", "operator", "loader"),
    ("gateway", "sessions", "agent"),
    ("agent", "ring", "agent"),
]


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    credentials.issue(folder)
    Settings("c", ("localhost:7400",)).write(folder)
    return Cluster(folder)


async def greeting(reader):
    (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
    return msgspec.msgpack.decode(await reader.readexactly(size), type=Hello | Rejected)


@pytest.mark.parametrize(("dialler", "purpose", "listener"), LINKS)
def test_an_earlier_release_that_dials_is_told_both_names_and_versions(
    keys, dialler, purpose, listener
):
    async def accept(new):
        accepted.append(new)

    async def run():
        serving = asyncio.create_task(link.serve(Identity(keys, listener, "new"), there, accept))
        reader, writer = await asyncio.open_connection(*there.getsockname())
        writer.write(handshake.MESSAGES)
        await writer.start_tls(keys.tls(dialler, server=False), server_hostname="")
        hello = Hello(3, "0.7.0", keys.id, dialler, "old", 1, purpose, full_size=True)
        writer.write(handshake.frame(hello))
        answer = await greeting(reader)
        writer.transport.abort()
        serving.cancel()
        return answer

    accepted = []
    with link.bind("127.0.0.1:0") as there:
        answer = uvloop.run(run())
    assert answer == Rejected(refusal(f"{dialler} old", OLD, f"{listener} new", NEW))
    assert not accepted


@pytest.mark.parametrize(("dialler", "purpose", "listener"), LINKS)
def test_an_earlier_release_that_is_dialled_can_read_the_greeting_and_its_refusal_is_given(
    keys, dialler, purpose, listener
):
    async def refuse():
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        sock, _ = await loop.sock_accept(there)
        assert await loop.sock_recv(sock, 1) == handshake.MESSAGES
        transport, _ = await loop.connect_accepted_socket(
            lambda: asyncio.StreamReaderProtocol(reader), sock, ssl=keys.tls(listener, server=True)
        )
        hello = await greeting(reader)
        its = hello.software, hello.version
        reason = refusal(f"{hello.role} {hello.name}", its, f"{listener} old", OLD)
        transport.write(handshake.frame(Rejected(reason)))
        transport.close()

    async def run():
        dialling = link.dial(Identity(keys, dialler, "new"), link.advertised(there, None), purpose)
        await asyncio.gather(refuse(), dialling)

    expected = re.escape(refusal(f"{dialler} new", NEW, f"{listener} old", OLD))
    with link.bind("127.0.0.1:0") as there, pytest.raises(RejectedError, match=expected):
        there.setblocking(False)
        uvloop.run(run())
    assert OLD[1] < WIRE_VERSION

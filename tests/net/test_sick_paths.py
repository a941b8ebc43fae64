"""Links on a path that drops packets. A socket's own filter drops them, so TCP is the real one."""

import asyncio
import ctypes
import os
import socket
import struct

import msgspec
import pytest
import uvloop

from ringserve.proof.local import HANG_S
from ringserve.protocol import credentials, link, tcp
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity, LinkError

SO_ATTACH_FILTER = 26
ANYTHING = msgspec.msgpack.Decoder()


def drop_over(sock, size):
    """Also on the connections that a listener takes later."""
    load_length, jump_if_greater, keep = 0x80, 0x25, 0x06
    steps = (load_length, 0, 0, 0), (jump_if_greater, 0, 1, size), (keep, 0, 0, 0), (keep, 0, 0, ~0)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBi", *each) for each in steps))
    described = struct.pack("HP", len(steps), ctypes.addressof(program))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, described)


class Head:
    """It echoes what gateways say."""

    def __init__(self, cluster, listener):
        self.gateway = Identity(cluster, "gateway", "g1")
        self.address = link.advertised(listener, None)
        self.listener = listener
        self.links = []

    async def echo(self, taken):
        self.links.append(taken)
        while True:
            taken.send(await taken.receive(ANYTHING))

    def run(self, work):
        async def beside():
            identity = Identity(self.gateway.cluster, "agent", "h1")
            serving = asyncio.create_task(link.serve(identity, self.listener, self.echo))
            try:
                async with asyncio.timeout(HANG_S):
                    return await work
            finally:
                serving.cancel()

        return uvloop.run(beside())

    async def linked(self):
        made = await link.dial(self.gateway, self.address, "sessions")
        made.send("hello")
        assert await made.receive(ANYTHING) == "hello"
        return made


@pytest.fixture
def head(tmp_path):
    credentials.issue(tmp_path)
    Settings("c", ("localhost:7400",)).write(tmp_path)
    with link.bind("127.0.0.1:0") as listener:
        yield Head(Cluster(tmp_path), listener)


def test_a_gateway_s_dial_fails_if_only_small_packets_pass(head, monkeypatch):
    monkeypatch.setattr(link, "CONNECT_S", HANG_S)
    drop_over(head.listener, 5000)
    [failure] = head.run(link.try_dials(head.gateway, {"h1": head.address}))
    assert failure.cause == "small packets pass, but a full-size probe does not"


def test_a_link_that_stays_stalled_is_dropped_if_its_host_takes_a_new_connection(head, monkeypatch):
    """As on a path that drops large packets, or while an old kernel pauses after a cut."""

    async def work():
        made = await head.linked()
        drop_over(head.links[0].socket, 5000)
        made.send(bytes(10_000))
        with pytest.raises(LinkError, match="closed"):
            await made.receive(ANYTHING)

    monkeypatch.setattr(tcp, "DEAD_PEER_S", 10 * int(HANG_S))
    head.run(work())


def test_a_link_that_would_outlast_a_pause_ends_if_the_other_machine_goes_silent(head, monkeypatch):
    ended = asyncio.Event()

    async def listen(taken):
        try:
            await Head.echo(head, taken)
        finally:
            ended.set()

    async def work():
        made = await head.linked()
        option = socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT
        while head.links[0].socket.getsockopt(*option) != tcp.PAUSED_PEER_S * 1000:
            await asyncio.sleep(0.05)
        monkeypatch.setattr(tcp, "DEAD_PEER_S", 1)
        drop_over(made.socket, 0)
        head.links[0].send("anyone there?")
        await ended.wait()

    head.echo = listen
    head.run(work())


@pytest.mark.parametrize("ending", ["close", "abort"])
def test_a_link_that_has_ended_does_not_wait_out_a_pause(head, ending):
    async def work():
        made = await head.linked()
        with socket.socket(fileno=os.dup(made.socket.fileno())) as sock:
            tcp.set_patience(sock, for_pause=True)
            getattr(made, ending)()
            return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)

    assert head.run(work()) == tcp.DEAD_PEER_S * 1000


@pytest.mark.parametrize("reset", [False, True])
def test_a_listener_can_tell_a_close_from_a_reset(head, reset):
    async def work():
        cause = asyncio.get_running_loop().create_future()

        async def listen(taken):
            with pytest.raises(LinkError) as raised:
                await Head.echo(head, taken)
            cause.set_result(raised.value.__cause__)

        head.converse = listen
        made = await head.linked()
        made.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
        made.abort()
        return await cause

    head.echo = lambda taken: head.converse(taken)
    assert isinstance(head.run(work()), EOFError) != reset

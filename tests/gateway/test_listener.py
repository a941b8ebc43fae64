"""A busy gateway's clients do not wait in the kernel's queue."""

import asyncio
import errno
import select
import socket
from contextlib import ExitStack

import uvloop

from ringserve.gateway.web.listener import EXTRA_ACCEPTS, Listener


async def taken_in_each_turn(clients, room):
    taken = []

    def connection():
        taken[-1] += 1
        return asyncio.Protocol()

    with socket.create_server(("127.0.0.1", 0)) as sock, ExitStack() as stack:
        listener = Listener(sock, connection, lambda: room)
        for _ in range(clients):
            stack.enter_context(socket.create_connection(sock.getsockname()))
        while sum(taken) < clients:
            taken.append(0)
            await asyncio.sleep(0)
        listener.close()
    return taken


def test_all_waiting_connections_are_taken_in_one_turn():
    assert max(uvloop.run(taken_in_each_turn(100, room=1000))) == 100


def test_at_the_limit_of_connections_only_a_few_are_taken_at_a_time():
    assert max(uvloop.run(taken_in_each_turn(100, room=0))) == EXTRA_ACCEPTS


def test_a_connection_that_waits_when_the_port_closes_is_served():
    class Greeting(asyncio.Protocol):
        def connection_made(self, transport):
            transport.write(b"served")
            transport.close()

    async def run():
        with socket.create_server(("127.0.0.1", 0)) as sock:
            listener = Listener(sock, Greeting, lambda: 1)
            with socket.create_connection(sock.getsockname()) as client:
                listener.close()
                client.setblocking(False)
                return await asyncio.get_running_loop().sock_recv(client, 10)

    assert asyncio.run(run()) == b"served"


def test_a_connection_that_comes_just_as_the_port_closes_is_refused_and_not_reset():
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as sock, socket.socket() as client:
            listener, address = Listener(sock, asyncio.Protocol, lambda: 1), sock.getsockname()
            accept = listener._accept
            client.setblocking(False)
            listener._accept = lambda: (accept(), client.connect_ex(address))
            await listener.shut()
            select.select([client], [client], [])
            return client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    assert asyncio.run(run()) == errno.ECONNREFUSED

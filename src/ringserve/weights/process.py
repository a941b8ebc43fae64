"""The helper that checks, fetches, supplies and prunes one node's weights. It ends with its node.

It runs below the node and its stages in priority, and holds nothing that a kill could lose.
"""

import asyncio
import logging
import os
import signal
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import uvloop
from msgspec.msgpack import Decoder
from setproctitle import setproctitle

from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import FOR_WEIGHTS, HANDSHAKE_S, Hello, Identity, LinkError
from ringserve.protocol.link import Link, accept, attend_to
from ringserve.protocol.weights import Want
from ringserve.system.errors import RingserveError
from ringserve.system.logs import JsonLog
from ringserve.weights.depot import Depot
from ringserve.weights.fetch import Fetch
from ringserve.weights.messages import Idle, Orders, Setup
from ringserve.weights.pipe import PIPE, TICKET_BYTES
from ringserve.weights.supply import Supplies

NICENESS = 10
REPORT_S = 0.25
MAX_THREADS = 256
"""Each transfer under way has one, which a peer that is paused holds up."""
log = logging.getLogger(__name__)


class Helper:
    def __init__(self, setup: Setup, node: Link, tasks: asyncio.TaskGroup) -> None:
        self._identity = Identity(Cluster(Path(setup.cluster)), setup.role, setup.name)
        self._node = node
        self._tasks = tasks
        self._depot = Depot(setup)
        self._supplies = Supplies(self._depot, self._fetch_for)
        self._fetches: dict[int, tuple[Fetch, asyncio.Task[None]]] = {}
        self._links: dict[Hello, Link] = {}
        self._work: set[asyncio.Task[None]] = set()
        self._taken = 0

    def _count(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        def ended(task: asyncio.Task[None]) -> None:
            self._work.remove(task)
            if not self._work and (task.cancelled() or not task.exception()):
                self._node.send(Idle(self._taken))

        self._work.add(task)
        task.add_done_callback(ended)
        return task

    def obey(self, orders: Orders) -> None:
        self._taken += 1
        self._depot.assign(orders.shares)
        self._supplies.assign(orders.shares)
        shares = {share.generation: share for share in orders.shares.shares}
        for order in self._fetches.keys() - orders.open.keys():
            self._fetches.pop(order)[1].cancel()
        for order, generation in orders.open.items():
            if order not in self._fetches:
                fetch = Fetch(order, shares[generation], self._identity, self._depot)
                running = self._tasks.create_task(fetch.run(self._node.send))
                self._fetches[order] = fetch, self._count(running)
            self._fetches[order][0].reroute(shares[generation], orders.shares.addresses)
        self._count(self._tasks.create_task(asyncio.to_thread(self._depot.prune)))

    def _fetch_for(self, want: Want) -> Fetch | None:
        """Only the same generation's fetch, since another's chain may run the other way."""
        for fetch, task in self._fetches.values():
            if fetch.choices.share.generation == want.generation and not task.done():
                return fetch
        return None

    def open_door(self, door: socket.socket) -> None:
        _, descriptors, _, _ = socket.recv_fds(door, 1, 1)
        self._taken += 1
        for descriptor in descriptors:
            self._count(self._tasks.create_task(self._attend(socket.socket(fileno=descriptor))))

    async def _attend(self, caller: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                if ticket := await _ticket(caller):
                    return self._supplies.join(ticket, caller)
                link = await accept(self._identity, caller, _objection, self._links)
        except (OSError, RingserveError):
            return caller.close()
        if link:
            await attend_to(self._identity, link, self._supplies.converse, self._links)
        return None

    async def report(self) -> NoReturn:
        while True:
            await asyncio.sleep(REPORT_S)
            for fetch, task in self._fetches.values():
                if not task.done():
                    self._node.send(fetch.report)


async def _ticket(caller: socket.socket) -> bytes:
    """That of a connection for chunks. Any other is left unread, and has none."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    size = len(PIPE) + TICKET_BYTES
    caller.setblocking(False)
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
    loop.add_reader(caller.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(caller.fileno())
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    is_pipe = caller.recv(len(PIPE), socket.MSG_PEEK) == PIPE
    return caller.recv(size)[len(PIPE) :] if is_pipe else b""


def _objection(peer: Hello) -> str | None:
    return None if peer.purpose in FOR_WEIGHTS else "this connection is for weights"


async def _run(channel: int, door: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(MAX_THREADS))
    node = Link(*await asyncio.open_connection(sock=socket.socket(fileno=channel)))
    orders = Decoder(Orders)
    try:
        async with asyncio.TaskGroup() as tasks:
            with suppress(LinkError):
                setup = await node.receive(Decoder(Setup))
                handlers = [JsonLog(setup.role, setup.name)]
                logging.basicConfig(level=logging.INFO, handlers=handlers, force=True)
                helper = Helper(setup, node, tasks)
                helper.obey(await node.receive(orders))
                loop.add_reader(door.fileno(), helper.open_door, door)
                tasks.create_task(helper.report())
                while True:
                    helper.obey(await node.receive(orders))
            os._exit(0)  # A thread may hang on a disk, so nothing is waited for.
    except Exception:
        log.exception("the process that fetches weights has failed")
        logging.shutdown()
        os._exit(1)


def main(channel: int, door: int) -> None:
    """`channel` carries messages, and `door` the connections that peers have made to the node."""
    setproctitle("ringserve weights")
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for its node.
    os.nice(NICENESS)
    uvloop.run(_run(channel, socket.socket(fileno=door)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

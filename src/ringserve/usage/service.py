"""The ledger's place in the loader: its links, and the one thread that uses its store.

- A node's link is not read while its report waits to be booked, so each has one waiting at most.
- A store that fails may come back as an older copy, so every node is then made to ask again where
  the ledger stands.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import msgspec

from ringserve import clock
from ringserve.errors import RingserveError
from ringserve.protocol import usage as wire
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.sql import Database, StoreError
from ringserve.sql_worker import Worker
from ringserve.usage.backup import send_backup
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import QUIET_S, Collected
from ringserve.usage.ledger import JournaledLoad, Ledger
from ringserve.usage.search import Search

GATHER_S = 0.25
"""Reports wait this long to share a commit, unless a backlog waits or all of them have come."""
TICK_S = 1.0
MAX_BOOKED_BYTES = 4 << 20
"""Of logs, in one transaction."""
MAX_MESSAGE_BYTES = 4 << 20
MAX_LINKS = 4
"""Under one name. Each is heard, since any of them may have run rows."""
COLLECT_S = 4.0
"""How long a query waits for a node that says nothing."""
DIAL_S = 1.0
"""After a start, queries wait this long, since a lost ledger knows of no node to wait for."""
CATCH_UP_S = 60.0
"""How long a query waits for a node that is working through a backlog."""
EXPIRE_AFTER_S = 600.0
"""After a start or a backlog, nothing expires until the other hosts have had time to report."""
EXPIRE_S = 30.0

T = TypeVar("T")
FROM_NODE = msgspec.msgpack.Decoder(wire.NodeToLedger)
FROM_OPERATOR = msgspec.msgpack.Decoder(wire.OperatorToLedger)
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Node:
    link: Link
    asked: int = 0
    collected: int = 0
    has_caught_up: bool = False
    busy_until: float = 0
    """Until then, a query waits for the node's reports to be booked."""

    @property
    def name(self) -> tuple[str, str]:
        return self.link.peer.role, self.link.peer.name


class LedgerService:
    def __init__(
        self,
        database: Database,
        loads: Callable[[], Iterable[JournaledLoad]],
        gateways: Callable[[], Collection[str]],
        *,
        has_a_past: bool,
        journal: object = None,
    ) -> None:
        """`loads` and `gateways` give all that are in the journal, retired loads too."""
        self._db = database
        self._loads = loads
        self._gateways = gateways
        self._has_a_past = has_a_past
        self._ledger = Ledger(database)
        self._worker = Worker(database.close)
        self._opened = self._stopped = False
        self._began_at = clock.now()
        self._expire_at = self._began_at + EXPIRE_AFTER_S
        self._nodes: dict[int, _Node] = {}
        """By run."""
        self._waiting: list[tuple[Arrival, asyncio.Future[wire.Booked]]] = []
        self._work = asyncio.Event()
        self._hurry = asyncio.Event()
        self._learnt: dict[int, object] | None = None
        self._rings_of_hosts: dict[str, str] = {}
        self._question = 0
        self.problem = ""
        """Why nothing can be booked at present."""

    async def run(self) -> None:
        beating = asyncio.create_task(self._show_life())
        try:
            while True:
                await _until(self._work, TICK_S)
                await _until(self._hurry, GATHER_S if self._waiting else 0)
                try:
                    await self._book()
                    if clock.now() >= self._expire_at:
                        more = await self._call(lambda: self._ledger.expire(time.time()))
                        self._expire_at = clock.now() + (0 if more else EXPIRE_S)
                except StoreError as error:
                    if not self.problem:
                        log.warning("the ledger cannot book usage: %s", error)
                    self.problem = str(error)
                    self._learnt = None
                    await asyncio.sleep(TICK_S)
                else:
                    if self.problem:
                        self._hang_up()
                    self.problem = ""
        finally:
            self._stopped = True
            beating.cancel()
            self._worker.close()
            self._hang_up()

    def _hang_up(self) -> None:
        for node in self._nodes.values():
            node.link.abort()
        for _, booked in self._waiting:
            if not booked.done():
                booked.set_exception(LinkError("the ledger has hung up"))
        self._waiting.clear()

    async def _show_life(self) -> None:
        while True:
            await asyncio.sleep(2 * TICK_S)
            for node in self._nodes.values():
                node.link.send(wire.Collect(node.asked))

    async def converse(self, link: Link) -> None:
        if link.peer.role == "operator":
            while True:
                await self._answer(link, await link.receive(FROM_OPERATOR, QUIET_S, 4096))
        node = _Node(link)
        run = link.peer.incarnation
        if earlier := self._nodes.pop(run, None):
            earlier.link.abort()
        crowded = sum(each.name == node.name for each in self._nodes.values()) >= MAX_LINKS
        if crowded or self._stopped or "\0" in link.peer.name:
            return
        self._nodes[run] = node
        try:
            while True:
                await self._hear(node, await link.receive(FROM_NODE, QUIET_S, MAX_MESSAGE_BYTES))
        except StoreError as error:
            raise LinkError(str(error)) from error
        finally:
            if self._nodes.get(run) is node:
                del self._nodes[run]

    async def _hear(self, node: _Node, message: wire.NodeToLedger) -> None:
        node.busy_until = math.inf
        if isinstance(message, wire.Offer):
            booked = await self._call(partial(self._ledger.positions, message.runs))
        elif self._stopped:
            raise LinkError("this loader no longer leads")
        else:
            future: asyncio.Future[wire.Booked] = asyncio.get_running_loop().create_future()
            self._waiting.append((Arrival(*node.name, time.time(), message), future))
            self._work.set()
            node.has_caught_up |= not message.more
            if not node.has_caught_up:
                self._expire_at = clock.now() + EXPIRE_AFTER_S
            behind = message.collected < node.asked
            if message.more or behind or len(self._waiting) >= len(self._nodes):
                self._hurry.set()
            booked = await future
            if booked.positions[message.run] >= message.end:
                node.collected = message.collected
        node.link.send(booked)
        node.busy_until = clock.now() + COLLECT_S

    async def _call(self, work: Callable[[], T]) -> T:
        if self._stopped:
            raise LinkError("this loader no longer leads")
        return await self._worker.call(partial(self._open_and, work), within_s=None)

    def _open_and(self, work: Callable[[], T]) -> T:
        if not self._opened:
            self._ledger.open(time.time(), has_a_past=self._has_a_past)
            self._opened = True
        return work()

    async def _learn(self) -> None:
        marks: dict[int, object] = {
            each.load.generation: (each.load.revision, len(served), sum(each.states.values()))
            for each, served in self._loads()
        }
        if marks != self._learnt:
            # Copied, since the loader may change them while the thread reads.
            loads = [
                (msgspec.structs.replace(each, states=dict(each.states)), frozenset(served))
                for each, served in self._loads()
            ]
            rings = [ring for each, _ in loads for ring in each.load.plan.rings]
            self._rings_of_hosts = {host: ring.name for ring in rings for host in ring.hosts}
            await self._call(lambda: self._ledger.learn(loads, time.time()))
            self._learnt = marks

    async def _book(self) -> None:
        await self._learn()
        # A ring's hosts report the same requests, so in one transaction each is written once.
        turns: dict[str | None, int] = {}
        for arrival, _ in self._waiting:
            turns.setdefault(self._rings_of_hosts.get(arrival.node), len(turns))
        self._waiting.sort(key=lambda each: turns[self._rings_of_hosts.get(each[0].node)])
        arrivals = []
        size = 0
        for arrival, _ in self._waiting:
            arrivals.append(arrival)
            if (size := size + sum(map(len, arrival.report.entries))) >= MAX_BOOKED_BYTES:
                self._hurry.set()
                break
        replies = await self._call(lambda: self._ledger.book(arrivals)) if arrivals else []
        for (_, booked), reply in zip(self._waiting, replies, strict=False):
            if not booked.done():
                booked.set_result(reply)
        del self._waiting[: len(replies)]
        if self._waiting:
            self._work.set()

    async def _answer(self, link: Link, message: wire.OperatorToLedger) -> None:
        work = asyncio.ensure_future(self._work_for(link, message))
        try:
            while not (await asyncio.wait([work], timeout=TICK_S))[0]:
                link.send(wire.Lines([]))
            link.send(work.result() or wire.Answer())
        except LinkError:
            raise
        except RingserveError as error:
            link.send(wire.Unanswerable(f"the store cannot do that: {error}"))
        finally:
            work.cancel()

    def _work_for(
        self, link: Link, message: wire.OperatorToLedger
    ) -> Awaitable[wire.Answer | None]:
        match message:
            case wire.Keep(requests):
                return self._call(partial(self._ledger.keep, requests))
            case wire.Accept(gap):
                return self._call(partial(self._ledger.accept, gap, time.time()))
            case wire.Backup():
                return send_backup(link, self._db.path)
            case _:
                return self._search(link, message)

    async def _search(self, link: Link, query: wire.Query) -> wire.Answer:
        search = Search(self._db, query, None if query.after else await self._collect())
        steps = search.steps()
        while (lines := await self._call(lambda: next(steps, None))) is not None:
            if lines:
                link.send(wire.Lines(lines))
        return search.answer()

    async def _collect(self) -> Collected:
        """Have every node report all that it has."""
        just_started = clock.now() < self._began_at + COLLECT_S
        await asyncio.sleep(self._began_at + DIAL_S - clock.now())
        await self._learn()
        missing = await self._call(partial(self._ledger.expected, everyone=just_started))
        if just_started:
            missing.update(("gateway", name) for name in self._gateways())
        self._question += 1
        question = self._question
        began = clock.now()
        began_unix = time.time()
        answered = set()
        while True:
            give_up_at = began + COLLECT_S
            owing = False
            for run, node in self._nodes.items():
                if node.collected >= question:
                    answered.add(run)
                    missing.discard(node.name)
                    continue
                owing = True
                if node.asked < question:
                    node.asked = self._question
                    node.link.send(wire.Collect(node.asked))
                if not self.problem:
                    give_up_at = max(give_up_at, node.busy_until)
            if not (missing or owing) or clock.now() >= min(give_up_at, began + CATCH_UP_S):
                known = set(self._learnt or ())
                return Collected(began_unix, time.time(), answered, list(self._gateways()), known)
            await asyncio.sleep(0.01)


async def _until(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()

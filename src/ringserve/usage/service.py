"""The ledger's place in the loader: its links, and the one thread that uses its store."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar

import msgspec

from ringserve import clock
from ringserve.protocol import usage as wire
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.sql import Database, StoreError
from ringserve.sql_worker import Worker
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import LARGEST
from ringserve.usage.ledger import JournaledLoad, Ledger
from ringserve.usage.roll import Caller, Roll
from ringserve.usage.search import Search

GATHER_S = 0.25
"""Reports wait this long to share a commit, unless a query or a backlog waits for them."""
TICK_S = 1.0
PENDING_S = 2.0
MAX_BOOKED_AT_ONCE = 16_384
"""Ranges and outcomes in one transaction."""
MAX_MESSAGE_BYTES = 4 << 20
MAX_LINKS = 4
"""Under one name. Each is heard, since any of them may have run rows."""
SILENT_S = 3 * wire.HEARTBEAT_S
COLLECT_S = 4.0
"""How long a query waits for a node that says nothing."""
CATCH_UP_S = 60.0
"""How long a query waits for a node that is working through a backlog."""
EXPIRE_AFTER_S = 600.0
"""After a start, nothing expires until the hosts have had time to report what they kept."""
EXPIRE_S = 30.0

T = TypeVar("T")
FROM_AGENT = msgspec.msgpack.Decoder(wire.AgentToLedger)
FROM_GATEWAY = msgspec.msgpack.Decoder(wire.GatewayToLedger)
FROM_OPERATOR = msgspec.msgpack.Decoder(wire.OperatorToLedger)
log = logging.getLogger(__name__)

Name = tuple[str, str]
"""A node's role and name."""


@dataclass(eq=False)
class _Node:
    link: Link
    caller: Caller
    asked: int = 0
    collected: int = 0
    alone_since: int = 0
    """The question that was put when a rival left. Earlier answers may have been set aside."""
    busy_until: float = 0
    """Until then, a query waits for the node's reports to be booked."""
    refused: dict[RingId, float] = field(default_factory=dict)
    """The rings of which the node holds usage that cannot be booked, and when the newest began."""
    lately_refused: set[RingId] = field(default_factory=set)
    """Those refused within the present backlog. A later part that is booked does not clear them."""

    def ask(self, question: int) -> None:
        self.asked = question
        self.link.send(wire.Collect(question))

    def note_refusals(self, arrival: Arrival, report: wire.Report, reply: wire.Confirmed) -> None:
        self.lately_refused.update(reply.refused)
        for part in report.parts:
            if part.ring in reply.refused:
                # Safeguard: an agent that stops at a refusal may hold newer usage
                newest = arrival.newest(part) if report.persists else arrival.at
                self.refused[part.ring] = max(newest, self.refused.get(part.ring, 0))
            # Safeguard: a refusal lasts for the rest of its backlog
            elif part.ring not in self.lately_refused:
                self.refused.pop(part.ring, None)
        if not report.more:
            self.lately_refused.clear()


class LedgerService:
    def __init__(
        self,
        database: Database,
        loads: Callable[[], Iterable[JournaledLoad]],
        gateways: Callable[[], Collection[str]],
        *,
        has_a_past: bool,
    ) -> None:
        """`loads` and `gateways` give all that are in the journal, retired loads too."""
        self._gateways, self._expected = gateways, has_a_past
        self._db, self._ledger, self._loads = database, Ledger(database), loads
        self._worker = Worker(database.close)
        self._stopped, self._began_at = False, clock.now()
        self._nodes: dict[Name, list[_Node]] = {}
        self._waiting: list[tuple[Arrival, asyncio.Future[wire.Confirmed]]] = []
        """One for each link at most, since its link is not read meanwhile."""
        self._work, self._hurry = asyncio.Event(), asyncio.Event()
        self._learnt: dict[int, object] = {}
        self._question = 0
        self._heard_a_host = False
        self.problem = ""
        """Why nothing can be booked at present."""

    async def run(self) -> None:
        expire_at, review_at = clock.now() + EXPIRE_AFTER_S, 0.0
        try:
            while True:
                await _until(self._work, TICK_S)
                await _until(self._hurry, GATHER_S if self._waiting else 0)
                try:
                    await self._book()
                    if clock.now() >= review_at:
                        await self._review()
                        review_at = clock.now() + TICK_S
                    if clock.now() >= expire_at:
                        more = await self._call(lambda: self._ledger.expire(time.time()))
                        expire_at = clock.now() + (0 if more else EXPIRE_S)
                except StoreError as error:
                    if not self.problem:
                        log.warning("the ledger cannot book usage: %s", error)
                    self.problem = str(error)
                    self._learnt.clear()  # The store may come back as an older copy.
                    await asyncio.sleep(TICK_S)
                else:
                    self.problem = ""
        finally:
            self._stopped = True
            self._worker.close()
            for node in self._linked():
                node.link.abort()

    async def converse(self, link: Link) -> None:
        if link.peer.role == "operator":
            while True:
                await self._answer(link, await link.receive(FROM_OPERATOR, SILENT_S, 4096))
        peer = link.peer
        name = peer.role, peer.name
        for earlier in self._nodes.get(name, ()):
            if earlier.caller.incarnation == peer.incarnation:
                earlier.link.abort()
        if len(self._nodes.get(name, ())) >= MAX_LINKS or self._stopped or "\0" in peer.name:
            return
        node = _Node(link, Caller(*name, peer.incarnation, {}, 0))
        (nodes := self._nodes.setdefault(name, [])).append(node)
        try:
            await self._listen(node)
        finally:
            nodes.remove(node)
            if not nodes:
                del self._nodes[name]
            for survivor in nodes:
                self._question = survivor.alone_since = self._question + 1
                survivor.ask(self._question)

    async def _listen(self, node: _Node) -> None:
        link = node.link
        decoder: msgspec.msgpack.Decoder[Any] = (
            FROM_AGENT if link.peer.role == "agent" else FROM_GATEWAY
        )
        while True:
            message: wire.AgentToLedger | wire.GatewayToLedger
            message = await link.receive(decoder, SILENT_S, MAX_MESSAGE_BYTES)
            if isinstance(message, wire.Heartbeat):
                peers = {host: each for host, each in message.peers.items() if "\0" not in host}
                node.caller = replace(node.caller, peers=peers, told_at=time.time())
                link.send(wire.Confirmed())
                continue
            if isinstance(message, wire.Report) and not all(map(_well_formed, message.parts)):
                raise LinkError("a malformed usage report")
            node.busy_until = math.inf
            peer = link.peer
            linked = [each.caller.incarnation for each in self._nodes[peer.role, peer.name]]
            arrival = Arrival(peer.name, peer.incarnation, time.time(), message, linked)
            link.send(reply := await self._wait_for_booking(link, arrival))
            node.collected = max(node.collected, message.collected)
            node.busy_until = clock.now() + wire.CONFIRM_S if _has_more(message) else 0
            if isinstance(message, wire.Report):
                self._heard_a_host = True
                node.note_refusals(arrival, message, reply)

    async def _wait_for_booking(self, link: Link, arrival: Arrival) -> wire.Confirmed:
        booked: asyncio.Future[wire.Confirmed] = asyncio.get_running_loop().create_future()
        self._waiting.append((arrival, booked))
        self._work.set()
        if arrival.message.collected or _has_more(arrival.message):
            self._hurry.set()
        while not self._stopped and not (await asyncio.wait([booked], timeout=PENDING_S))[0]:
            link.send(wire.Pending())
        if not booked.done():
            raise LinkError("this loader no longer leads")
        return booked.result()

    async def _call(self, work: Callable[[], T]) -> T:
        if self._stopped:
            raise LinkError("this loader no longer leads")
        if self._expected:
            await self._worker.call(partial(self._ledger.expect, time.time()), within_s=None)
            self._expected = False
            return await self._call(work)
        return await self._worker.call(work, within_s=None)

    async def _learn(self) -> None:
        news, marks = [], {}
        for assigned, served in self._loads():
            mark = assigned.load.load_id, len(served), sum(assigned.states.values())
            if self._learnt.get(assigned.load.generation) != mark:
                marks[assigned.load.generation] = mark
                # Copied, since the loader may change them while the thread reads.
                copy = msgspec.structs.replace(assigned, states=dict(assigned.states))
                news.append((copy, frozenset(served)))
        if news:
            await self._call(lambda: self._ledger.learn(news, time.time()))
            self._learnt.update(marks)

    async def _book(self) -> None:
        await self._learn()
        # A ring's hosts report the same requests, so in one transaction each is written once.
        turns: dict[RingId | None, int] = {}
        for arrival, _ in self._waiting:
            turns.setdefault(_ring_of(arrival.message), len(turns))
        self._waiting.sort(key=lambda each: turns[_ring_of(each[0].message)])
        arrivals, size = [], 0
        for arrival, _ in self._waiting:
            arrivals.append(arrival)
            if (size := size + _size(arrival.message)) >= MAX_BOOKED_AT_ONCE:
                break
        replies = await self._call(lambda: self._ledger.book(arrivals)) if arrivals else []
        for (_, booked), reply in zip(self._waiting, replies, strict=False):
            booked.set_result(reply)
        del self._waiting[: len(replies)]
        if self._waiting:
            self._work.set()
        if size >= MAX_BOOKED_AT_ONCE:
            self._hurry.set()

    async def _review(self) -> None:
        roll = self._roll()
        await self._call(lambda: self._ledger.review(roll, time.time()))

    def _linked(self) -> list[_Node]:
        return [node for nodes in self._nodes.values() for node in nodes]

    def _roll(self) -> Roll:
        return Roll(self._gateways(), (node.caller for node in self._linked()))

    async def _answer(self, link: Link, query: wire.OperatorToLedger) -> None:
        work = asyncio.create_task(self._search(link, query))
        try:
            while not (await asyncio.wait([work], timeout=TICK_S))[0]:
                link.send(wire.Lines([]))
            link.send(work.result())
        except StoreError as error:
            link.send(wire.Unanswerable(f"the ledger cannot be read: {error}"))
        finally:
            work.cancel()

    async def _search(self, link: Link, query: wire.OperatorToLedger) -> wire.Answer:
        if isinstance(query, wire.Keep):
            await self._call(partial(self._ledger.keep, query.requests))
            return wire.Answer([])
        search = Search(self._db, query)
        gaps = await self._catch_up(search, query) if query.after is None else []
        steps = search.steps()
        while (lines := await self._call(lambda: next(steps, None))) is not None:
            if lines:
                link.send(wire.Lines(lines))
        return search.answer(gaps)

    async def _catch_up(self, search: Search, query: wire.Query) -> list[str]:
        """Collect what the query needs. Return the reasons why something may still be missing."""
        await self._learn()
        hosts = await self._call(partial(search.debtors, self._roll()))
        if not hosts and not self._heard_a_host:
            # The ledger may be an old copy that has missed whole loads. Only a host can tell.
            hosts = await self._call(search.hosts)
        roll = await self._collect(hosts)
        await self._review()
        if self._heard_a_host:
            hosts = await self._call(partial(search.debtors, roll))
        gaps = [f"host {host} did not report" for host in roll.absent(hosts)]
        search.unbooked = [  # A host that has not reported everything may hold newer usage.
            # Safeguard: an agent that has not reported everything may hold newer usage
            (node.caller.name, ring, time.time() if roll.absent([node.caller.name]) else newest)
            for node in self._linked()
            for ring, newest in sorted(node.refused.items())
        ]
        if query.generation not in self._learnt and not await self._call(search.knows_generation):
            gaps.append(f"neither the journal nor the ledger knows generation {query.generation}")
        return gaps

    async def _collect(self, hosts: list[str]) -> Roll:
        """Have every node report all that it has. Return those that did."""
        self._question += 1
        question, began = self._question, clock.now()
        missing = {("agent", host) for host in hosts}
        missing.update(self._nodes)  # Any host may reveal that the ledger has lost something.
        if began < self._began_at + COLLECT_S:  # So may a gateway that has yet to dial.
            missing.update(("gateway", name) for name in self._gateways())
        callers: list[Caller] = []
        while True:
            give_up_at = began + COLLECT_S
            for name in missing & self._nodes.keys():
                nodes = self._nodes[name]
                owing = [each for each in nodes if each.collected < max(question, each.alone_since)]
                for node in owing:
                    if node.asked < question:
                        node.ask(self._question)
                    if not self.problem:
                        give_up_at = max(give_up_at, node.busy_until)
                if not owing:
                    missing.remove(name)
                    callers += (node.caller for node in nodes)
            if not missing or clock.now() >= min(give_up_at, began + CATCH_UP_S):
                return Roll(self._gateways(), callers)
            await asyncio.sleep(0.01)


async def _until(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()


def _well_formed(part: wire.Part) -> bool:
    """What the store cannot take would fail every transaction, and so stop all hosts' usage."""
    storable = 0 <= part.ring.generation <= LARGEST and "\0" not in part.ring.ring
    return storable and len(part.ranges) % wire.RANGE.itemsize == 0


def _ring_of(message: wire.Report | wire.Outcomes) -> RingId | None:
    return message.parts[0].ring if isinstance(message, wire.Report) and message.parts else None


def _has_more(message: wire.Report | wire.Outcomes) -> bool:
    if isinstance(message, wire.Report):
        return message.more
    return len(message.outcomes) >= wire.MAX_OUTCOMES


def _size(message: wire.Report | wire.Outcomes) -> int:
    if isinstance(message, wire.Report):
        return sum(len(part.ranges) for part in message.parts) // wire.RANGE.itemsize
    return len(message.outcomes)

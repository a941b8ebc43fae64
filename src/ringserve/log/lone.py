"""The lone store's I/O: the loader's own disk or PostgreSQL, and its links to the nodes."""

import asyncio
import math
import os
import random
import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.msgpack import Decoder

from ringserve.log import problems
from ringserve.log.disk import Answer, Ask, Failed, Request, answer
from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.holders import LOADER
from ringserve.log.lead import Lead
from ringserve.log.messages import MAX_MESSAGE_BYTES, Idle, Leaving, Machine
from ringserve.log.peers import Peer, Peers
from ringserve.log.preview import Preview
from ringserve.log.records import Latest, Record
from ringserve.log.restore import BACKUP
from ringserve.log.seals import Seals
from ringserve.log.start import Start
from ringserve.log.store import IDLE_S, Store
from ringserve.log.writer import Writer
from ringserve.protocol import credentials
from ringserve.protocol.handshake import HANDSHAKE_S, Identity
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.waits import until_one_ends
from ringserve.system.worker import Worker

TICK_S = 0.05
TICK_S_PER_NODE = 0.0004
"""A review looks at every node, so a large fleet has fewer."""
REREAD_S = 0.5
INSPECT_S = 5.0
_MACHINE = Decoder(Machine)
_FROM_NODE: Decoder[Answer | Leaving] = Decoder(Answer | Leaving)


class LoneStore(Store):
    def __init__(self, identity: Identity, location: str | Path) -> None:
        super().__init__(identity, location)
        self._keys = credentials.log_keys(identity.cluster)
        self._peers = Peers(self._seals(), Machine.here().boot_id)
        self._links: dict[str, Link] = {}
        self._own_requests: asyncio.Queue[Request] = asyncio.Queue()
        self._start: Start | None = None
        self._preview: Preview | None = None
        self._lead: Lead | None = None
        self._writer: Writer | None = None
        self._started: asyncio.Future[Writer] | None = None
        self._proofs: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._is_woken = False
        self._shortage = ""
        self._bugs: asyncio.Queue[Exception] = asyncio.Queue()

    async def run(self) -> NoReturn:
        jobs = self._tick(), self._serve_own_disk(), self._follow_rotations(), self._inspect()
        await until_one_ends(*jobs, self.reader.keep_checking(), self._raise_bug())

    async def stand(self, explain: Callable[[str], None]) -> None:
        """Open the log's file. Its lock shows that no other loader is leading."""
        await self.mend()
        await self.reader.call(partial(answer, self.reader.copy, Ask()))

    async def start(self) -> Writer:
        self._start = self._new_start()
        self._started = asyncio.get_running_loop().create_future()
        self._advance()
        return await self._started

    def _new_start(self) -> Start:
        return Start(self._peers, random.SystemRandom(), time.time())

    async def resign(self) -> None:
        self.end(DeposedError("this loader has resigned"))

    def give_up(self) -> None:
        if self._lead and not self._writer:
            self._lead, self._start = None, self._new_start()
        if self._start:
            self._start.gives_up = True

    def enrol(self, nodes: Collection[str]) -> None:
        self._peers.enrolled = frozenset(nodes)

    def forget(self, node: str) -> None:
        self._peers.forgotten.add(node)

    def awaited(self) -> tuple[str, ...]:
        if self._lead and not self._writer:
            return self._lead.away(clock.now())
        return self._start.awaited if self._start else ()

    def latest(self) -> Latest:
        if self._lead:
            return Latest(self._lead.outline.rank)
        return self._start.latest if self._start else Latest()

    async def read_latest(self) -> list[Record]:
        if not (self._start and self._start.source):
            raise StoreError("the start has ended")
        self._preview = preview = Preview(self._peers, self._start.source)
        try:
            while not preview.is_done:
                if preview.failure or not self._start or self._start.gives_up:
                    raise StoreError(preview.failure or "the start has gone on")
                await asyncio.sleep(TICK_S)
        finally:
            self._preview = None
        return preview.records

    def holders(self) -> tuple[str, ...]:
        return tuple(sorted(self._lead.holders.named)) if self._lead else ()

    def doubted(self) -> set[str]:
        return self._peers.doubted(self.holders())

    def problems(self) -> list[Problem]:
        found = [Problem("disk_full", self._shortage)] if self._shortage else []
        if self._start:
            found += problems.of_start(self._start)
        if self._lead:
            found += problems.of_lead(self._lead, self._peers, clock.now())
        if self._writer and self._writer.away == (problems.ANY_NODE,):
            found.append(problems.NO_HOLDER)
        return found

    async def converse(self, link: Link) -> None:
        name, peers = f"{link.peer.role} {link.peer.name}", self._peers
        machine = await link.receive(_MACHINE, HANDSHAKE_S, 4096)
        if not peers.admits(name, machine.place, clock.now()):
            await asyncio.sleep(IDLE_S)  # Or it would dial again at once.
            return
        if name in self._links:
            self._links[name].abort()
        self._links[name] = link
        peers.link(name, machine.boot_id, clock.now(), machine.place)
        peer = peers[name]
        try:
            self._advance(peer)
            while True:
                said = await link.receive(_FROM_NODE, max_bytes=MAX_MESSAGE_BYTES)
                if peers.get(name) is not peer:
                    return
                if isinstance(said, Leaving):
                    peer.is_leaving = True
                elif peer.request:
                    self._advance(peer, said)
        finally:
            if peers.get(name) is peer:
                del peers[name], self._links[name]

    def drop_links(self) -> None:
        """Send the nodes off to find the leader."""
        for link in self._links.values():
            link.abort()

    async def _raise_bug(self) -> NoReturn:
        raise await self._bugs.get()

    async def _serve_own_disk(self) -> NoReturn:
        while True:
            request = await self._own_requests.get()
            try:
                said = await self.reader.call(partial(answer, self.reader.copy, request))
                if isinstance(request, Ask):  # Another loader may restore one during a start.
                    self._peers.has_backup = await self.reader.call(self._has_backup)
            except StoreError as error:
                said = Failed(str(error))
            self._advance(self._peers[LOADER], said)

    def _has_backup(self) -> bool:
        return Path(self.copy_location, BACKUP).exists()

    async def _tick(self) -> NoReturn:
        idled_at = -math.inf
        while True:
            await asyncio.sleep(TICK_S + TICK_S_PER_NODE * len(self._peers))
            self._advance(reviews=True)
            now, lead = clock.now(), self._lead
            idles = now >= idled_at + IDLE_S
            idled_at = now if idles else idled_at
            for name, link in self._links.items():
                if self._peers[name].is_leaving and (not lead or lead.may_leave(name, now)):
                    link.send(Leaving())
                elif idles and not link.unsent_bytes:
                    link.send(Idle())

    async def _inspect(self) -> NoReturn:
        while True:
            with suppress(StoreError):
                self._shortage = await self.reader.call(self.reader.copy.shortage)
            await asyncio.sleep(INSPECT_S)

    async def _follow_rotations(self) -> NoReturn:
        with closing(Worker(lambda: None)) as worker:
            while True:
                await asyncio.sleep(REREAD_S)
                with suppress(RingserveError):  # The file may be half copied.
                    read = partial(credentials.log_keys, self.identity.cluster)
                    if (keys := await worker.call(read)) != self._keys:
                        self._keys = keys
                        self._peers.seals = self._seals()

    def _seals(self) -> Seals:
        keys, revoked, is_rotating = self._keys
        return Seals(keys, os.urandom, revoked=revoked, is_rotating=is_rotating)

    def _wake(self) -> None:
        """Advance soon, so that the appends of one turn of the event loop share a commit."""
        if not self._is_woken:
            self._is_woken = True
            asyncio.get_running_loop().call_soon(self._advance)

    async def _prove(self) -> None:
        if self._lead:
            proof: asyncio.Future[None] = asyncio.get_running_loop().create_future()
            self._proofs.append((self._lead.begin_proof(), proof))
            self._wake()
            await proof

    def _advance(
        self, peer: Peer | None = None, said: Answer | None = None, *, reviews: bool = False
    ) -> None:
        self._is_woken = False
        now, peers = clock.now(), self._peers
        try:
            if peer and said:
                peers.answered(peer, said, now)
                if self._lead:
                    self._lead.answered(peer, said)
            if self._preview and self._start and self._start.awaited and not self._start.gives_up:
                self._preview.step(now)
            # A start looks at every node, so the many that have no copy wait for the next tick.
            is_news = not peer or peer.name == LOADER or peer.extent.last
            if self._start and is_news and (started := self._start.step(now)):
                self._start, self._lead = None, Lead(peers, started, now)
            if lead := self._lead:
                if reviews:
                    lead.review(now)
                lead.step(now)
                self._publish(lead, now, reviews=reviews)
        except StoreError as error:
            self.end(error)
        except Exception as error:  # A core that has raised may be half-way through a change.
            self.end(StoreError("the store has failed"))
            self._bugs.put_nowait(error)
        requests, peers.out = peers.out, []
        for name, request in requests:
            send = self._own_requests.put_nowait if name == LOADER else self._links[name].send
            send(request)

    def _publish(self, lead: Lead, now: float, *, reviews: bool) -> None:
        writer = self._writer
        if not writer:
            if self._peers[LOADER].extent.confirmed < lead.first or not self._started:
                return
            self._writer = writer = Writer(lead.outline, self._prove)
            writer.lost, writer.wake, lead.take = lead.is_lost, self._wake, writer.take
            reviews = True
            if not self._started.done():
                self._started.set_result(writer)
        writer.saved(lead.saved)
        writer.free_bytes = lead.free_bytes
        if writer.needs_node and not lead.is_on_a_node:
            writer.away = (problems.ANY_NODE,)
            return
        self.reader.confirmed = lead.confirmed.index
        writer.confirmed(lead.confirmed)
        while self._proofs and self._proofs[0][0] <= lead.proved:
            if not (proof := self._proofs.popleft()[1]).done():
                proof.set_result(None)
        if reviews or writer.away:
            writer.away = lead.away(now)

    def end(self, error: StoreError) -> None:
        if self._writer:
            self._writer.end(error)
        if self._started and not self._started.done():
            self._started.set_exception(error)
        self._start = self._lead = self._writer = self._started = None
        self._proofs.clear()
        self.reader.confirmed = 0

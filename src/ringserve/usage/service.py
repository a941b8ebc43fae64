"""The ledger's place in the loader: its links, and the one thread that uses its store.

- A node is heard only once its memory is merged into the journal and its run is there, so the
  ledger always knows which runs it lacks.
- A node's link is not read while its report waits to be booked, so each has one waiting at most.
- A store that fails may come back as an older copy, so every node is then made to ask again where
  the ledger stands.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar
from weakref import WeakKeyDictionary

import msgspec

from ringserve import clock
from ringserve.errors import RingserveError
from ringserve.loader import reserve
from ringserve.loader.core import Loader
from ringserve.protocol import usage as wire
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.sql import Database, StoreError
from ringserve.sql_worker import SharedWorker
from ringserve.usage.backup import send_backup
from ringserve.usage.booking import Arrival
from ringserve.usage.exports import Export
from ringserve.usage.ledger import Ledger
from ringserve.usage.search import Collected, Search
from ringserve.usage.tables import LONG_S, DamageError

GATHER_S = 0.25
"""Reports wait this long to share a commit, unless a backlog waits or all of them have come."""
TICK_S = 1.0
QUIET_S = 60.0
MAX_BOOKED_BYTES = 32 << 20
"""Of logs, in one transaction."""
MAX_MESSAGE_BYTES = 4 << 20
COLLECT_S = 4.0
"""How long a query waits for a node that says nothing."""
GONE_S = 200.0
"""It does not wait for one whose last checkpoint is older than this."""
JOURNAL_S = 8.0
"""How long a node or a query waits for the journal, which listens to the nodes at a start."""
CATCH_UP_S = 60.0
"""How long a query waits for a node that is working through a backlog."""
EXPIRE_AFTER_S = 600.0
"""After a start or a backlog, nothing expires until the other hosts have had time to report."""
EXPIRE_S = 30.0
RELIEF_AT_ONCE = 250
"""The details that go in one transaction on a full disk, whose log must fit in the reserve."""
RELIEF_ROUNDS = 40
LINES_AT_ONCE = 250
"""The command takes a message that is slow to arrive for silence, so each is small."""
CLOCK_OFF_S = 5.0

T = TypeVar("T")
FROM_NODE = msgspec.msgpack.Decoder(wire.NodeToLedger)
FROM_OPERATOR = msgspec.msgpack.Decoder(wire.OperatorToLedger)
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Node:
    link: Link
    asked: float = 0
    collected: float = 0
    has_caught_up: bool = False
    busy_until: float = 0
    """Until then, a query waits for the node's reports to be booked."""
    trouble: wire.Trouble | None = None
    reviewed_at: float = 0
    """The loader's `runs_known_at` at the last `Collect`."""
    missed: float = math.inf
    """Since it was last current, how many of those found that the loader had acted."""

    @property
    def name(self) -> tuple[str, str]:
        return self.link.peer.role, self.link.peer.name


class LedgerService:
    def __init__(self, database: Database, loader: Loader) -> None:
        self._db = database
        self._loader = loader
        self._has_a_past = bool(loader.state.halted) or loader.state.highest_generation > 0
        times = (max(run.since, run.revised_at) for run in loader.state.runs.values())
        self._journal_at = 0 if loader.state.halted else max(times, default=wire.NEVER)
        restores = (event.at for event in loader.state.events if event.action == "restore")
        self._restored_at = max(restores, default=0)
        self._ledger = Ledger(database)
        self._worker = SharedWorker(database)
        self._reserve = database.path and database.path.with_suffix(".reserve")
        self._opened = self._stopped = False
        self._began_at = clock.now()
        self._expire_at = self._began_at + EXPIRE_AFTER_S
        self._nodes: dict[int, _Node] = {}
        """By run."""
        self._caught_up_at: dict[tuple[str, str], float] = {}
        """When each node, under any of its runs, last had no backlog."""
        self._waiting: list[tuple[Arrival, asyncio.Future[wire.Booked]]] = []
        self._exports: WeakKeyDictionary[Link, Export] = WeakKeyDictionary()
        """Of the reports that have further pages."""
        self._work = asyncio.Event()
        self._hurry = asyncio.Event()
        self._share_at = 0.0
        self._shared: dict[int, wire.Run] = {}
        self._latest = 0.0
        """No run is booked through a later time."""
        self._rewinds: list[wire.Gap] = []
        """The times that come twice, since a loader's clock went back."""
        self._damage = ""
        """What a report has met. Booking may never read that row."""
        self.problem = ""
        """Why nothing can be booked at present."""

    def problems(self) -> list[Problem]:
        problems = []
        if self._damage and not self.problem:
            problems.append(Problem("ledger_down", f"{self._damage}; then restart the loader"))
        if abs(off_s := time.time() - self._now()) > CLOCK_OFF_S:
            text = (
                f"the loader's clock has moved by {off_s:.0f} s, and usage is still dated as "
                "before; if the clock is right now, restart the loader"
            )
            problems.append(Problem("clock_stepped", text))
        for gap in self._rewinds:
            if not gap.accepted and self._now() < gap.until:
                text = (
                    f"the loader's clock is {gap.until - gap.since:.0f} s behind an earlier one's, "
                    "so no period of usage is complete; if it is right now, run `ringserve usage "
                    f"--accept {gap.id}`, and otherwise set it and restart the loader"
                )
                problems.append(Problem("clock_stepped", text))
        for node in self._nodes.values():
            if node.trouble and node.trouble.kind:
                role, name = node.name
                who = f"{role.replace('agent', 'host')} {name}"
                kind = "disk_full" if node.trouble.kind == "full" else "usage_disk"
                text = (
                    f"{who} has trouble with the disk of its usage log: {node.trouble.text[:200]}"
                )
                problems.append(Problem(kind, text, name))
        return problems

    def _now(self) -> float:
        return self._loader.unix_time(clock.now())

    def _send_collect(self, node: _Node) -> None:
        now = self._now()
        went_back = any(now < gap.until for gap in self._rewinds)
        is_current = self._loader.fleet.is_current(node.link.peer, self._loader.state.sequence)
        has_acted = self._loader.runs_known_at > node.reviewed_at
        node.reviewed_at = max(node.reviewed_at, self._loader.runs_known_at)
        node.missed = 0 if is_current else node.missed + has_acted
        is_stalled = not has_acted and node.missed <= 1
        node.link.send(wire.Collect(node.asked, now, went_back, 0, not is_current, is_stalled))

    async def run(self) -> None:
        beating = asyncio.create_task(self._show_life())
        try:
            while True:
                await _until(self._work, TICK_S)
                await _until(self._hurry, GATHER_S if self._waiting else 0)
                try:
                    await self._book()
                    if clock.now() >= self._expire_at:
                        more = await self._call(partial(self._ledger.expire, self._now()))
                        self._expire_at = clock.now() + (0 if more else EXPIRE_S)
                except StoreError as error:
                    if not self.problem:
                        log.warning("the ledger cannot book usage: %s", error)
                    self.problem = str(error)
                    self._share_at = 0
                    await self._relieve()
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

    async def _relieve(self) -> None:
        """A full ledger can book again only once details have gone."""
        expire = partial(self._ledger.expire, self._now(), RELIEF_AT_ONCE)
        with suppress(StoreError):
            for _ in range(RELIEF_ROUNDS if clock.now() >= self._expire_at else 0):
                if not await self._call(expire, lend=True):
                    self._expire_at = clock.now() + EXPIRE_S
                    break

    def _hang_up(self) -> None:
        self._caught_up_at.clear()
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
                self._send_collect(node)

    async def converse(self, link: Link) -> None:
        if link.peer.role == "operator":
            while True:
                await self._answer(link, await link.receive(FROM_OPERATOR, QUIET_S, 4096))
        node = _Node(link)
        run = link.peer.incarnation
        loader = self._loader
        is_known = await _wait_for(
            lambda: (
                loader.runs_known_at and loader.has_heard(*node.name) and run in loader.state.runs
            )
        )
        if not is_known or self._stopped or "\0" in link.peer.name:
            return
        if earlier := self._nodes.pop(run, None):
            earlier.link.abort()
        self._nodes[run] = node
        self._send_collect(node)
        try:
            while True:
                await self._hear(node, await link.receive(FROM_NODE, QUIET_S, MAX_MESSAGE_BYTES))
        except StoreError as error:
            raise LinkError(str(error)) from error
        finally:
            if self._nodes.get(run) is node:
                del self._nodes[run]

    async def _hear(self, node: _Node, message: wire.NodeToLedger) -> None:
        if isinstance(message, wire.Trouble):
            node.trouble = message
            return
        node.busy_until = math.inf
        if isinstance(message, wire.Offer):
            booked = await self._call(partial(self._ledger.positions, message.runs))
        elif self._stopped:
            raise LinkError("this loader no longer leads")
        else:
            future: asyncio.Future[wire.Booked] = asyncio.get_running_loop().create_future()
            self._waiting.append((Arrival(*node.name, self._now(), message), future))
            self._work.set()
            node.has_caught_up |= not message.more
            # What a quick restart brings is too young for any of its details to expire.
            is_young = clock.now() < self._caught_up_at.get(node.name, -math.inf) + LONG_S
            if not (node.has_caught_up or is_young):
                self._expire_at = clock.now() + EXPIRE_AFTER_S
            behind = message.collected < node.asked
            if message.more or behind or len(self._waiting) >= len(self._nodes):
                self._hurry.set()
            booked = await future
            if booked.positions[message.run] >= message.end:
                node.collected = max(node.collected, min(message.collected, node.asked))
                if not message.more:
                    self._caught_up_at[node.name] = clock.now()
        node.link.send(booked)
        node.busy_until = clock.now() + COLLECT_S

    async def _call(self, work: Callable[[], T], *, lend: bool = False) -> T:
        if self._stopped:
            raise LinkError("this loader no longer leads")
        return await self._worker.call(partial(self._with_room if lend else self._open_and, work))

    def _with_room(self, work: Callable[[], T]) -> T:
        room = self._reserve and reserve.lending(self._reserve, reserve.RESERVE_BYTES)
        with room or nullcontext():
            return self._open_and(work)

    def _open_and(self, work: Callable[[], T]) -> T:
        if not self._opened:
            began_at = self._loader.unix_time(self._began_at)
            self._ledger.open(
                began_at,
                has_a_past=self._has_a_past,
                journal_at=self._journal_at,
                restored_at=self._restored_at,
            )
            self._opened = True
            if self._reserve:
                reserve.refill(self._reserve)
        return work()

    async def _share_runs(self) -> None:
        journaled = dict(self._loader.state.runs)
        share = partial(self._ledger.share_runs, journaled, self._now())
        self._loader.note_runs(*await self._call(share))
        follow = partial(self._ledger.follow_clock, self._now)
        self._latest, self._rewinds = await self._call(follow)
        self._shared = journaled
        self._share_at = clock.now() + TICK_S

    async def _book(self) -> None:
        arrivals = []
        size = 0
        for arrival, _ in self._waiting:
            arrivals.append(arrival)
            if (size := size + sum(map(len, arrival.report.entries))) >= MAX_BOOKED_BYTES:
                self._hurry.set()
                break
        if self._shared != self._loader.state.runs or clock.now() >= self._share_at:
            await self._share_runs()
        replies = await self._call(partial(self._ledger.book, arrivals)) if arrivals else []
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
            answer = work.result()
            if isinstance(message, wire.Query | wire.Accept):
                await self._share_runs()  # So that cuts and digests outlive the ledger.
                await self._await_journal(self._now())
            link.send(answer or wire.Answer())
        except LinkError:
            raise
        except RingserveError as error:
            if isinstance(error, DamageError):
                self._damage = str(error)
            link.send(wire.Unanswerable(f"the store cannot do that: {error}"))
        finally:
            work.cancel()

    def _work_for(
        self, link: Link, message: wire.OperatorToLedger
    ) -> Awaitable[wire.Answer | None]:
        match message:
            case wire.Keep(requests):
                return self._call(partial(self._ledger.keep, requests), lend=bool(self.problem))
            case wire.Accept(gap):
                return self._call(partial(self._ledger.accept, gap, self._now()))
            case wire.Backup():
                return send_backup(link, self._db.path)
            case _:
                return self._search(link, message)

    async def _search(self, link: Link, query: wire.Query) -> wire.Answer:
        collected = None if query.after else await self._collect(query.until)
        search = Search(self._db, query, collected, self._exports.pop(link, None))
        steps = search.steps()
        while (lines := await self._call(lambda: next(steps, None))) is not None:
            for at in range(0, len(lines), LINES_AT_ONCE):
                link.send(wire.Lines(lines[at : at + LINES_AT_ONCE]))
                try:
                    await asyncio.wait_for(link.drain(), QUIET_S)
                except TimeoutError:
                    raise LinkError("the command has stopped reading") from None
        if search.export and search.answer().more:
            self._exports[link] = search.export
        return search.answer()

    async def _await_journal(self, through: float) -> None:
        if not await _wait_for(lambda: self._loader.runs_known_at >= through):
            raise StoreError("the loader is waiting for the nodes, or for its journal")

    async def _collect(self, until: float | None) -> Collected:
        """Have every node report all that it has, unless the period is booked already."""
        loader = self._loader
        if until is not None and 0 < until - self._now() < COLLECT_S:  # The operator's clock.
            await asyncio.sleep(until - self._now() + 0.001)
        await self._await_journal(1)
        await self._share_runs()
        # After a loader with a slightly faster clock, a silent run would seem to have answered.
        await asyncio.sleep(self._latest - self._now() + 0.001)
        through = self._now()
        end = min(through, until or through)
        behind = await self._call(partial(self._ledger.behind, end))
        is_fresh = clock.now() < self._began_at + JOURNAL_S  # Some nodes have yet to dial.
        if behind or is_fresh or end == through:
            expected = (a for a, gap in behind if gap.until == end and gap.since > through - GONE_S)
            runs = (each.run for each in ([a for a, _ in behind] if is_fresh else expected))
            await self._ask_all(through, {(run.role, run.name) for run in runs if run.name})
        # A loader that has been replaced commits nothing, and so cannot miss a newer run.
        await self._await_journal(through)
        await self._share_runs()
        state = loader.state
        saved_at = {number: each.row.saved_at for number, each in state.past.items()}
        saved_at |= {number: each.load.saved_at for number, each in state.live.items()}
        return Collected(through, saved_at)

    async def _ask_all(self, through: float, missing: set[tuple[str, str]]) -> None:
        began = clock.now()
        while True:
            give_up_at = began + COLLECT_S
            owing = False
            for node in self._nodes.values():
                if node.collected >= through:
                    missing.discard(node.name)
                    continue
                owing = True
                if node.asked < through:
                    node.asked = through
                    self._send_collect(node)
                if not self.problem:
                    give_up_at = max(give_up_at, node.busy_until)
            if not (missing or owing) or clock.now() >= min(give_up_at, began + CATCH_UP_S):
                return
            await asyncio.sleep(0.01)


async def _wait_for(condition: Callable[[], object]) -> bool:
    give_up_at = clock.now() + JOURNAL_S
    while not condition() and clock.now() < give_up_at:
        await asyncio.sleep(0.02)
    return bool(condition())


async def _until(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()

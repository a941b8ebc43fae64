"""The leading ledger's links with nodes and operators. `process` runs it.

- A node is heard only once its run is in the journal, so the ledger knows which runs it lacks.
- A node's link is not read while its report waits to be booked, so each has one waiting at most.
- Booking runs ahead of the log, since a new leader can ask the nodes again. But nobody hears of a
  closed period or an accepted gap, and the journal drops no run, until the log has confirmed it.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.protocol import usage as wire
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.sql import StoreError
from ringserve.system.waits import wait_at_most
from ringserve.usage import gaps
from ringserve.usage.booking import Arrival
from ringserve.usage.cache import Cache
from ringserve.usage.history import MAX_CHANGES, RECORD_CHANGES
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.runs import make_gap
from ringserve.usage.search import UNSURE, Collected, Search
from ringserve.usage.view import LoaderView, Word

GATHER_S = 0.25
"""Reports wait this long to share a commit, unless a backlog waits or all of them have come."""
MAX_GATHER_S = 1.5
"""Each host of a ring reports the same requests, and a transaction that has them all writes each
request once. So a busy ledger waits up to this long: twice what its last booking took."""
STRAGGLER_S = 1.0
"""The answers to a query likewise wait for each other, until none has come for this long."""
TICK_S = 1.0
LIFE_S = 5.0
"""How often a node hears from the ledger, at least."""
SHARE_S = 0.005
"""With no news from the journal, all accounts are read again after this long for each run."""
QUIET_S = 60.0
MAX_BOOKED_BYTES = 128 << 20
"""Of logs, in one transaction."""
MAX_MESSAGE_BYTES = 4 << 20
COLLECT_S = 4.0
"""How long a query waits for a node that says nothing."""
GONE_S = 200.0
"""A query does not wait for a node whose last checkpoint is older than this."""
JOURNAL_S = 8.0
"""How long a node or a query waits for the journal, which listens to the nodes at a start."""
CATCH_UP_S = 60.0
"""How long a query waits for a node that is working through a backlog."""
EXPIRE_AFTER_S = 600.0
"""Nothing expires for this long after a start, so a wrong clock can be set before it costs any."""
EXPIRE_S = 30.0
MAX_OWED = 200_000
"""Past so many deletions, expiry goes before booking. Or a lasting backlog would fill the disk."""
RUNNING_STEPS = 7
"""A request that ran may be resumed, so it holds back this many steps of the horizon."""
RECORD_S = 10.0
"""How often the ledger's changes are logged, if no report asks for that."""
CONFIRM_S = 15.0
"""How long a command waits for the log to confirm them."""
UNCONFIRMED = "the log has not confirmed this yet; see `ringserve status`"
LINES_AT_ONCE = 250
"""The command takes a message that is slow to arrive for silence, so each is small."""
CLOCK_OFF_S = 5.0

T = TypeVar("T")
_Waiting = tuple["_Node", Arrival, asyncio.Future[wire.Booked], bool]
"""The last says whether the report answers a query."""
FROM_NODE = msgspec.msgpack.Decoder(wire.NodeToLedger)
FROM_OPERATOR = msgspec.msgpack.Decoder(wire.OperatorToLedger)
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Node:
    link: Link
    told_at: float = 0
    asked: float = 0
    collected: float = 0
    has_backlog: bool = True
    free_since: float = -math.inf
    """When its last message was answered. Until then it can send no other."""
    trouble: wire.Trouble | None = None

    @property
    def name(self) -> tuple[str, str]:
        return self.link.peer.role, self.link.peer.name


class LedgerService:
    def __init__(self, cache: Cache, loader: LoaderView) -> None:
        self._cache = cache
        self._loader = loader
        self._ledger = Ledger(cache.db)
        self._stopped = False
        self._opening = asyncio.Lock()
        self._awake_since = clock.now()
        self._expire_at = self._awake_since + EXPIRE_AFTER_S
        self._nodes: dict[int, _Node] = {}
        """By run."""
        self._waiting: list[_Waiting] = []
        self._offers: list[dict[int, int]] = []
        self._answering_offers = asyncio.Lock()
        self._work = asyncio.Event()
        self._hurry = asyncio.Event()
        self._gather_s = GATHER_S
        self._answered_at = -math.inf
        self._unanswered: set[_Node] = set()
        self._share_at = 0.0
        self._shared: Journaled | None = None
        self._horizon: float | None = None
        self._running_since = deque([wire.NEVER], RUNNING_STEPS)
        """The least `Report.running_since` that was heard before each of the horizon's last steps.
        It goes by steps and not by time, since a loader that is paused hears nothing."""
        self._latest = 0.0
        """No run is booked through a later time."""
        self._rewinds: list[wire.Gap] = []
        """The times that come twice, since a loader's clock went back."""
        self._losses: list[wire.Gap] = []
        """Of the store, until they are accepted."""
        self._finished: list[int] = []
        """The runs that the journal may drop after the next record."""
        self._log_now = asyncio.Event()
        self._next_record = asyncio.Event()
        """It is set once a record that is drafted from now on has been confirmed."""
        self._log_problem = ""
        self.problem = ""
        """Why nothing can be booked at present."""
        loader.troubles = lambda: (self.problem, self.problems())

    def problems(self) -> list[Problem]:
        problems = []
        if self._log_problem and not self.problem:
            problems.append(Problem("ledger_down", f"usage cannot be saved: {self._log_problem}"))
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
        for gap in self._losses:
            text = (
                "no period of usage can close since the store was lost or restored; once every "
                f"node is back, run `ringserve usage --accept {gap.id}`"
            )
            problems.append(Problem("usage_gap", text))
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
        return clock.now() + self._loader.word.unix_offset

    def _send_collect(self, node: _Node) -> None:
        now = self._now()
        went_back = any(now < gap.until for gap in self._rewinds)
        went_back |= now + wire.SKEW_S < self._ledger.latest_checkpoint
        node.told_at = clock.now()
        node.link.send(wire.Collect(node.asked, now, went_back, self._horizon))

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._show_life())
                tasks.create_task(self._keep_logging())
                await self._keep_booking()
        finally:
            self._stopped = True
            self._hang_up()

    async def _keep_booking(self) -> NoReturn:
        while True:
            await _until(self._work, TICK_S)
            await _until(self._hurry, self._gather_s if self._waiting else 0)
            try:
                await self._book()
                await self._expire()
            except StoreError as error:
                if not self.problem:
                    log.warning("the ledger cannot book usage: %s", error)
                self.problem = str(error)
                self._share_at = 0
                await asyncio.sleep(TICK_S)
            else:
                self.problem = ""

    async def _keep_logging(self) -> NoReturn:
        history, call = self._cache.history, self._call
        while True:
            await _until(self._log_now, RECORD_S)
            done, self._next_record, finished = self._next_record, asyncio.Event(), self._finished
            if draft := await self._insist(partial(call, history.draft)):
                append = self._loader.append
                parts = [await self._insist(partial(append, *part)) for part in draft.parts()]
                self._cache.reader.confirmed = parts[-1].index
                at = parts[0].index, parts[-1].index, parts[-1].digest
                await self._insist(partial(call, partial(history.confirm, draft, *at)))
            self._loader.drop_runs(finished)
            done.set()

    async def _insist(self, step: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                result = await step()
            except StoreError as error:
                self._log_problem = str(error)
                await asyncio.sleep(TICK_S)
            else:
                self._log_problem = ""
                return result

    async def _confirm(self) -> None:
        """Return once the log has every closed period and accepted gap, or raise `StoreError`."""
        if await self._call(self._cache.history.has_promise):
            self._log_now.set()
            try:
                await asyncio.wait_for(self._next_record.wait(), CONFIRM_S)
            except TimeoutError:
                raise StoreError(UNCONFIRMED) from None

    async def _expire(self) -> None:
        """Delete expired details, for as long as reports gather, so that expiry keeps up."""
        until = clock.now() + self._gather_s
        while clock.now() >= self._expire_at and self._loader.word.sure:
            if not await self._call(self._ledger.expire):
                await self._share()  # So that every gateway which has heard a horizon is awaited.
                self._horizon = await self._call(partial(self._advance, min(self._running_since)))
                self._running_since.append(wire.NEVER)
                self._expire_at = clock.now() + EXPIRE_S
                return
            is_awaited = self._hurry.is_set() or clock.now() >= until
            if is_awaited and self._ledger.deletions_owed <= MAX_OWED:
                return

    def _advance(self, running_since: float) -> float:
        return self._ledger.advance(self._now(), running_since)

    def _hang_up(self) -> None:
        for node in self._nodes.values():
            node.link.abort()
        for *_, booked, _ in self._waiting:
            if not booked.done():
                booked.set_exception(LinkError("the ledger has hung up"))
        self._waiting.clear()

    async def _show_life(self) -> None:
        while True:
            before = clock.now()
            await asyncio.sleep(TICK_S / 2)
            await self._loader.ask()  # While the loader is paused, nodes must look for another.
            if clock.now() >= before + LIFE_S:  # That pause is no node's absence.
                self._awake_since = clock.now()
            for node in self._nodes.values():
                if clock.now() >= node.told_at + LIFE_S:
                    self._send_collect(node)

    async def converse(self, link: Link) -> None:
        if link.peer.role in ("operator", "loader"):
            while True:
                query = await link.receive(FROM_OPERATOR, QUIET_S, 4096, wire.Unanswerable)
                await self._answer(link, query)
        node = _Node(link)
        run = link.peer.incarnation
        is_known = await self._wait_for(lambda _: run in self._loader.journaled.runs)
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
            self._unanswered.discard(node)
            if self._nodes.get(run) is node:
                del self._nodes[run]

    async def _hear(self, node: _Node, message: wire.NodeToLedger) -> None:
        if isinstance(message, wire.Trouble):
            node.trouble = message
            return
        node.free_since = math.inf
        if isinstance(message, wire.Offer):
            booked = await self._positions(message.runs)
            self._send_collect(node)  # The ledger is open now, so this one has the horizon.
        elif self._stopped:
            raise LinkError("this loader no longer leads")
        else:
            future: asyncio.Future[wire.Booked] = asyncio.get_running_loop().create_future()
            self._running_since[-1] = min(self._running_since[-1], message.running_since)
            arrival = Arrival(*node.name, self._now(), message)
            is_answer = node.collected < node.asked <= message.collected
            self._waiting.append((node, arrival, future, is_answer))
            self._work.set()
            behind = message.collected < node.asked
            is_last = self._unanswered == {node}
            if not behind and node in self._unanswered:
                self._unanswered.remove(node)
                self._answered_at = clock.now()
            is_all = len(self._waiting) >= len(self._nodes) and self._gather_s == GATHER_S
            if message.more or behind or is_last or is_all:
                self._hurry.set()
            booked = await future
            if booked.positions[message.run] >= message.end:
                node.collected = max(node.collected, min(message.collected, node.asked))
                node.has_backlog = message.more
        node.link.send(booked)
        node.free_since = clock.now()

    async def _positions(self, runs: tuple[int, ...]) -> wire.Booked:
        """How far each run is booked. After a takeover all nodes ask, so they share a read."""
        self._offers.append(offer := dict.fromkeys(runs, -1))
        async with self._answering_offers:
            if -1 in offer.values():
                offers, self._offers = [offer, *self._offers], []
                wanted = [run for each in offers for run in each]
                found = await self._call(partial(self._ledger.positions, wanted))
                for each in offers:
                    each.update({run: found.positions[run] for run in each})
        return wire.Booked(offer)

    async def _call(self, work: Callable[[], T]) -> T:
        """Run work on the cache's thread. The first call waits for the cache to catch up."""
        if self._horizon is None:
            async with self._opening:
                await self._open()
        if self._stopped:
            raise LinkError("this loader no longer leads")
        return await self._cache.call(work)

    async def _open(self) -> None:
        if self._horizon is None and not self._stopped:
            if not await self._wait_for(lambda word: not word.is_appending):
                raise StoreError("the log has yet to confirm the last ledger's records")
            self._cache.reader.confirmed = self._loader.word.confirmed
            await self._cache.catch_up()
            self._horizon = await self._cache.call(partial(self._ledger.open, self._now()))

    async def _share(self) -> None:
        await self._loader.ask()
        journaled = self._loader.journaled
        finished = await self._call(partial(self._ledger.follow_journal, journaled, self._now()))
        if not set(finished) <= set(self._finished):  # Their nodes may never start again.
            self._log_now.set()
        self._finished = finished
        self._latest, found = await self._call(partial(self._ledger.follow_clock, self._now))
        self._rewinds = [gap for gap in found if gap.cause == gaps.CLOCK]
        self._losses = [gap for gap in found if gap.cause != gaps.CLOCK]
        self._shared = journaled
        self._share_at = clock.now() + max(TICK_S, SHARE_S * len(journaled.runs))

    async def _book(self) -> None:
        await self._loader.ask()
        if self._shared is not self._loader.journaled or clock.now() >= self._share_at:
            await self._share()
        unlogged = await self._call(self._cache.history.unlogged)
        if unlogged >= RECORD_CHANGES:
            self._log_now.set()
        if unlogged >= MAX_CHANGES:
            raise StoreError("it waits for the log to confirm what it has booked")
        began = clock.now()
        self._hurry.clear()
        awaits_answers = any(
            began < max(self._answered_at, node.free_since) + STRAGGLER_S
            for node in self._unanswered
            if not node.has_backlog
        )
        taken = {}
        size = 0
        for node, arrival, booked, is_answer in self._waiting:
            # A node that a later query has asked can answer only once this report is booked.
            if not (is_answer and awaits_answers) or node in self._unanswered:
                taken[booked] = arrival
                if (size := size + sum(map(len, arrival.report.entries))) >= MAX_BOOKED_BYTES:
                    self._hurry.set()
                    break
        replies = await self._call(partial(self._ledger.book, [*taken.values()])) if taken else []
        for booked, reply in zip(taken, replies, strict=True):
            if not booked.done():
                booked.set_result(reply)
        self._gather_s = min(max(GATHER_S, 2 * (clock.now() - began)), MAX_GATHER_S)
        self._waiting = [each for each in self._waiting if each[2] not in taken]
        self._work.set() if self._waiting else self._work.clear()

    async def _answer(self, link: Link, message: wire.OperatorToLedger) -> None:
        work: asyncio.Task[wire.Answer | None]
        match message:
            case wire.Keep(requests):
                work = asyncio.create_task(self._keep(requests))
            case wire.Accept(gap):
                work = asyncio.create_task(self._accept(gap))
            case _:
                work = asyncio.create_task(self._search(link, message))
        try:
            while not (await asyncio.wait([work], timeout=TICK_S))[0]:
                await self._loader.ask()  # A paused loader must look silent.
                link.send(wire.Lines([]))
            link.send(work.result() or wire.Answer())
        except LinkError:
            raise
        except RingserveError as error:
            link.send(wire.Unanswerable(f"the store cannot do that: {error}"))
        finally:
            work.cancel()

    async def _keep(self, requests: int) -> None:
        await self._call(partial(self._ledger.keep, requests))
        await self._confirm()

    async def _accept(self, gap: str) -> None:
        if not await self._wait_for(lambda word: word.sure):
            raise StoreError(UNSURE)
        await self._share()
        # What is read after a period has closed is dated too late.
        reads_first = any(gap == each.id for each in self._losses)
        if reads_first and not await self._wait_for(
            lambda _: not any(node.has_backlog for node in self._nodes.values())
        ):
            raise StoreError("it is still reading the nodes' logs; accept this gap afterwards")
        await self._call(partial(self._ledger.accept, gap, self._now()))
        await self._confirm()
        await self._share()

    async def _search(self, link: Link, query: wire.Query) -> wire.Answer:
        collected = await self._collect(query.until)
        search = Search(self._cache.db, query, collected)
        steps = search.steps()
        while (lines := await self._call(lambda: next(steps, None))) is not None:
            for at in range(0, len(lines), LINES_AT_ONCE):
                link.send(wire.Lines(lines[at : at + LINES_AT_ONCE]))
                try:
                    await asyncio.wait_for(link.drain(), QUIET_S)
                except TimeoutError:
                    raise LinkError("the command has stopped reading") from None
        answer = search.answer()
        try:
            # Safeguard: a final period is confirmed before it is reported
            await self._confirm()
        except StoreError:
            doubt = make_gap("unconfirmed", UNCONFIRMED, 0, collected.through)
            unaccepted = (replace(gap, accepted=False) for gap in answer.gaps)
            return replace(answer, gaps=[*unaccepted, doubt])
        return answer

    async def _is_sure(self, through: float) -> bool:
        """Whether the journal has every run that began before that time, and has lost nothing."""
        loader = self._loader
        await self._wait_for(lambda word: word.halted or word.runs_known_at >= through)
        return loader.word.sure and loader.word.runs_known_at >= through

    async def _wait_for(self, condition: Callable[[Word], bool]) -> bool:
        give_up_at = clock.now() + JOURNAL_S
        while not condition(await self._loader.ask()):
            if clock.now() >= give_up_at:
                return False
            await asyncio.sleep(0.02)
        return True

    async def _collect(self, until: float | None) -> Collected:
        """Have every node report all that it has, unless the period is booked already."""
        if until is not None and 0 < until - self._now() < COLLECT_S:  # The operator's clock.
            await asyncio.sleep(until - self._now() + 0.001)
        is_sure = await self._is_sure(1)
        if not (is_sure and self._shared):
            await self._share()
        if not is_sure:
            return Collected(self._now(), is_sure=False)
        # After a loader with a slightly faster clock, a silent run would seem to have answered.
        await asyncio.sleep(self._latest - self._now() + 0.001)
        through = self._now()
        end = min(through, until or through)
        if end == through:  # The nodes need not wait for the booking that is under way.
            self._ask(through)
        await self._share()
        behind = await self._call(partial(self._ledger.behind, end))
        is_fresh = clock.now() < self._awake_since + JOURNAL_S  # Some nodes have yet to dial.
        if behind or is_fresh or end == through:
            expected = (a for a, gap in behind if gap.until == end and gap.since > through - GONE_S)
            missing = [a for a, _ in behind] if is_fresh else expected
            await self._ask_all(through, {(each.run.role, each.run.name) for each in missing})
        # A loader that has been replaced commits nothing, and so cannot miss a newer run.
        is_sure = await self._is_sure(through)
        await self._share()
        return Collected(through, is_sure and self._loader.word.sure)

    def _ask(self, through: float) -> None:
        for node in self._nodes.values():
            if node.asked < through:
                node.asked, self._answered_at = through, clock.now()
                self._unanswered.add(node)
                self._hurry.set()  # It cannot answer until its earlier report is booked.
                self._send_collect(node)

    async def _ask_all(self, through: float, missing: set[tuple[str, str]]) -> None:
        began = clock.now()
        while True:
            self._ask(through)
            give_up_at = began + COLLECT_S
            owing = False
            for node in self._nodes.values():
                if node.collected >= through:
                    missing.discard(node.name)
                    continue
                owing = True
                if not self.problem:
                    give_up_at = max(give_up_at, node.free_since + COLLECT_S)
            if not (missing or owing) or clock.now() >= min(give_up_at, began + CATCH_UP_S):
                return
            await asyncio.sleep(0.01 + len(self._nodes) / 20_000)  # Booking needs the GIL.


async def _until(event: asyncio.Event, seconds: float) -> None:
    await wait_at_most(seconds, event)
    event.clear()

"""The ledger's links, and the one thread that uses its store. `ledger_process` runs it.

- A node is heard only once its run is in the journal, so the ledger knows which runs it lacks.
- The loader hears the ledger's count of commits before anyone hears what was committed.
- A node's link is not read while its report waits to be booked, so each has one waiting at most.
- A store that fails may come back as an older copy, so every node is then made to ask again where
  the ledger stands.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import msgspec

from ringserve.loader.backup import send_backup
from ringserve.loader.ledger_view import LoaderView, Word
from ringserve.log import reserve
from ringserve.protocol import usage as wire
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, StoreError
from ringserve.system.sql_worker import SharedWorker
from ringserve.usage import final, gaps, tables
from ringserve.usage.booking import Arrival
from ringserve.usage.delays_file import merged
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.search import UNSURE, Collected, Search
from ringserve.usage.tables import DamageError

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
"""It does not wait for one whose last checkpoint is older than this."""
JOURNAL_S = 8.0
"""How long a node or a query waits for the journal, which listens to the nodes at a start."""
CATCH_UP_S = 60.0
"""How long a query waits for a node that is working through a backlog."""
EXPIRE_AFTER_S = 600.0
"""Nothing expires for this long after a start, so a wrong clock can be set before it costs any."""
EXPIRE_S = 30.0
RELIEF_AT_ONCE = 250
"""The details that go in one transaction on a full disk, whose log must fit in the reserve."""
RELIEF_ROUNDS = 40
LINES_AT_ONCE = 250
"""The command takes a message that is slow to arrive for silence, so each is small."""
CLOCK_OFF_S = 5.0

T = TypeVar("T")
_Waiting = tuple[Arrival, asyncio.Future[wire.Booked], bool]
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
    witnessed: tuple[int, int] = (0, 0)
    has_backlog: bool = True
    free_since: float = -math.inf
    """When its last message was answered. Until then it can send no other."""
    trouble: wire.Trouble | None = None

    @property
    def name(self) -> tuple[str, str]:
        return self.link.peer.role, self.link.peer.name


class LedgerService:
    def __init__(self, database: Database, loader: LoaderView) -> None:
        self._db = database
        self._loader = loader
        self._has_a_past = loader.word.has_a_past
        self._ledger = Ledger(database)
        self._worker = SharedWorker(database)
        self._reserve = database.path and database.path.with_suffix(".reserve")
        self._is_open = self._stopped = False
        self._awake_since = clock.now()
        self._expire_at = self._awake_since + EXPIRE_AFTER_S
        self._nodes: dict[int, _Node] = {}
        """By run."""
        self._waiting: list[_Waiting] = []
        self._offers: list[dict[int, int]] = []
        self._offered_delays: wire.Delays = ()
        self._on_disk: dict[tuple[str, str], tuple[int, ...]] = {}
        """The runs that each node last offered."""
        self._answering_offers = asyncio.Lock()
        self._work = asyncio.Event()
        self._hurry = asyncio.Event()
        self._gather_s = GATHER_S
        self._answered_at = -math.inf
        self._unanswered: set[_Node] = set()
        self._share_at = 0.0
        self._shared: Journaled | None = None
        self._horizon: float | None = None
        self._running: deque[tuple[float, float]] = deque()
        """When each `Report.running_since` was heard. Both rise."""
        self._latest = 0.0
        """No run is booked through a later time."""
        self._rewinds: list[wire.Gap] = []
        """The times that come twice, since a loader's clock went back."""
        self._losses: list[wire.Gap] = []
        """Of the store, until they are accepted."""
        self._unawaited: list[wire.Gap] = []
        """Those at an operator's last `--accept`, which says that no more nodes are coming."""
        self._has_relieved = False
        """Since booking last worked, a small transaction has."""
        self._damage = ""
        """What a report has met. Booking may never read that row."""
        self.problem = ""
        """Why nothing can be booked at present."""
        loader.troubles = lambda: (self.problem, self.problems())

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
        for gap in self._losses:
            text = (
                "no period of usage can close since the store was lost or restored; once every "
                f"node is back, run `ringserve usage --accept {gap.id}`"
            )
            if not self._may_read(self._loader.word):
                text += "; no log is read until most nodes join, or you accept an absent one's gap"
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
        # A ledger that was lost cannot know how far an earlier loader's clock had got.
        went_back = bool(self._losses) or any(now < gap.until for gap in self._rewinds)
        node.told_at = clock.now()
        node.link.send(wire.Collect(node.asked, now, went_back, self._horizon))

    async def run(self) -> None:
        beating = asyncio.create_task(self._show_life())
        try:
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
                    await self._relieve()
                    await asyncio.sleep(TICK_S)
                else:
                    if self.problem:
                        self._hang_up()
                    self.problem, self._has_relieved = "", False
        finally:
            self._stopped = True
            beating.cancel()
            self._worker.close()
            self._hang_up()

    async def closed(self) -> None:
        """After `run`, wait until the store is closed."""
        await asyncio.to_thread(self._worker.join)

    @property
    def _may_expire(self) -> bool:
        return clock.now() >= self._expire_at and self._loader.word.sure

    async def _expire(self) -> None:
        """Details must go as fast as they come, so this may take as long as reports gather."""
        until = clock.now() + self._gather_s
        while self._may_expire:
            if not await self._call(self._ledger.expire):
                await self._share()  # So that every gateway which has heard a horizon is awaited.
                self._horizon = await self._call(partial(self._advance, self._running_since()))
                self._expire_at = clock.now() + EXPIRE_S
                return
            if self._hurry.is_set() or clock.now() >= until:
                return

    def _advance(self, running_since: float) -> float:
        return self._ledger.advance(self._now(), running_since=running_since)

    def _running_since(self, heard: float = wire.NEVER) -> float:
        """The least that was heard lately. A dead gateway's clients need time to come back."""
        running = self._running
        while running and running[-1][1] >= heard:
            running.pop()
        running.append((clock.now(), heard))
        while running[0][0] < running[-1][0] - GONE_S:
            running.popleft()
        return running[0][1]

    async def _relieve(self) -> None:
        """A ledger is full if booking fails after its reserve has let a small change through."""
        advance = partial(self._ledger.advance, self._now(), is_full=self._has_relieved)
        with suppress(StoreError):
            if self._may_expire:
                self._horizon = await self._call(advance, lend=True)
                was_full, self._has_relieved = self._has_relieved, True
                for _ in range(RELIEF_ROUNDS):
                    if not await self._call(
                        partial(self._ledger.expire, RELIEF_AT_ONCE), lend=True
                    ):
                        self._expire_at = clock.now() + EXPIRE_S * was_full
                        break

    def _hang_up(self) -> None:
        for node in self._nodes.values():
            node.link.abort()
        for _, booked, _ in self._waiting:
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
        if link.peer.role == "operator":
            while True:
                await self._answer(link, await link.receive(FROM_OPERATOR, QUIET_S, 4096))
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
        if isinstance(message, wire.Witness):
            node.witnessed = max(node.witnessed, (message.term, message.commits))
            return
        node.free_since = math.inf
        if isinstance(message, wire.Offer):
            self._on_disk[node.name] = message.runs
            self._offered_delays = merged({*self._offered_delays, *message.delays})
            booked = await self._positions(message.runs)
            self._send_collect(node)  # The ledger is open now, so this one has the horizon.
            await self._await_delays(node, message.runs)
        elif self._stopped:
            raise LinkError("this loader no longer leads")
        else:
            future: asyncio.Future[wire.Booked] = asyncio.get_running_loop().create_future()
            self._running_since(message.running_since)
            arrival = Arrival(*node.name, self._now(), message)
            self._waiting.append(
                (arrival, future, node.collected < node.asked <= message.collected)
            )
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

    def _may_read(self, word: Word) -> bool:
        """After a loss, no log is read until a witness of each export has offered its delays.

        Until `recover`, a restored ledger knows of no loss. But its loader is not sure of it.
        """
        is_current = self._shared and self._shared.recovered == self._loader.journaled.recovered
        if word.sure and is_current and self._losses in ([], self._unawaited):
            return True
        # With no backup, only a gateway can tell the recovery how many nodes there are.
        has_gateway = any(role == "gateway" for role, _ in self._on_disk)
        has_roster = self._has_a_past or (word.sure and has_gateway)
        return has_roster and 2 * len(self._on_disk) > word.enrolled

    async def _await_delays(self, node: _Node, runs: tuple[int, ...]) -> None:
        is_told = False
        node.free_since = clock.now()  # Or each query would wait for its backlog.
        while not await self._wait_for(self._may_read):
            if self._stopped or node not in self._nodes.values():
                raise LinkError("the ledger has hung up")
            if not is_told:
                log.warning("the ledger reads no log of %s %s until most nodes join", *node.name)
            is_told = True
        node.free_since = math.inf
        if self._offered_delays:  # The last offers may not be in the store yet.
            await self._positions(runs)

    async def _positions(self, runs: tuple[int, ...]) -> wire.Booked:
        """All nodes ask at once after a change of leader, so they share transactions."""
        self._offers.append(offer := dict.fromkeys(runs, -1))
        async with self._answering_offers:
            if -1 in offer.values():
                offers, self._offers = [offer, *self._offers], []
                wanted = [run for each in offers for run in each]
                found = await self._call(
                    partial(self._ledger.positions, wanted, self._offered_delays)
                )
                for each in offers:
                    each.update({run: found.positions[run] for run in each})
        return wire.Booked(offer)

    async def _call(self, work: Callable[[], T], *, lend: bool = False) -> T:
        if self._stopped:
            raise LinkError("this loader no longer leads")
        loop = asyncio.get_running_loop()

        def count() -> None:
            loop.call_soon_threadsafe(self._loader.counted, tables.commits(self._db))

        def job() -> T:
            room = lend and self._reserve and reserve.lending(self._reserve, reserve.RESERVE_BYTES)
            with room or nullcontext():
                return self._open_and(work, count)

        result = await self._worker.call(job)
        await self._loader.ask()
        return result

    def _open_and(self, work: Callable[[], T], count: Callable[[], object]) -> T:
        """After an error the store may be another copy, so it is opened again."""
        is_open, self._is_open = self._is_open, False
        if not is_open:
            count()
        if self._horizon is None:
            self._horizon = self._ledger.open(self._now(), has_a_past=self._has_a_past)
            if self._reserve:
                reserve.refill(self._reserve)
        result = work()
        count()
        self._is_open = True
        return result

    async def _share(self) -> None:
        await self._loader.ask()
        journaled = self._loader.journaled
        follow = partial(self._ledger.follow_journal, journaled, self._now(), dict(self._on_disk))
        self._loader.drop_runs(await self._call(follow))
        self._latest, found = await self._call(partial(self._ledger.follow_clock, self._now))
        self._rewinds = [gap for gap in found if gap.cause == gaps.CLOCK]
        self._losses = [gap for gap in found if gap.cause != gaps.CLOCK]
        self._shared = journaled
        self._share_at = clock.now() + max(TICK_S, SHARE_S * len(journaled.runs))

    async def _book(self) -> None:
        await self._loader.ask()
        if self._shared is not self._loader.journaled or clock.now() >= self._share_at:
            await self._share()
        began = clock.now()
        self._hurry.clear()
        awaits_answers = any(
            began < max(self._answered_at, node.free_since) + STRAGGLER_S
            for node in self._unanswered
            if not node.has_backlog
        )
        taken = {}
        size = 0
        for arrival, booked, is_answer in self._waiting:
            if not (is_answer and awaits_answers):
                taken[booked] = arrival
                if (size := size + sum(map(len, arrival.report.entries))) >= MAX_BOOKED_BYTES:
                    self._hurry.set()
                    break
        replies = await self._call(partial(self._ledger.book, [*taken.values()])) if taken else []
        for booked, reply in zip(taken, replies, strict=True):
            if not booked.done():
                booked.set_result(reply)
        self._gather_s = min(max(GATHER_S, 2 * (clock.now() - began)), MAX_GATHER_S)
        self._waiting = [each for each in self._waiting if each[1] not in taken]
        self._work.set() if self._waiting else self._work.clear()

    async def _answer(self, link: Link, message: wire.OperatorToLedger) -> None:
        work = asyncio.ensure_future(self._work_for(link, message))
        try:
            while not (await asyncio.wait([work], timeout=TICK_S))[0]:
                await self._loader.ask()  # A paused loader must look silent.
                link.send(wire.Lines([]))
            link.send(work.result() or wire.Answer())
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
                return self._accept(gap)
            case wire.Backup():
                return send_backup(link, self._db.path)
            case _:
                return self._search(link, message)

    async def _accept(self, gap: str) -> None:
        if not await self._wait_for(lambda word: word.sure):
            raise StoreError(UNSURE)
        await self._share()
        reads_first = not self._may_read(self._loader.word)
        self._unawaited = self._losses
        # What is read after a period has closed is dated too late.
        reads_first |= any(gap == each.id for each in self._losses)
        if reads_first and not await self._wait_for(
            lambda _: not any(node.has_backlog for node in self._nodes.values())
        ):
            raise StoreError("it is still reading the nodes' logs; accept this gap afterwards")
        await self._call(partial(self._ledger.accept, gap, self._now()))
        await self._share()

    async def _search(self, link: Link, query: wire.Query) -> wire.Answer:
        collected = await self._collect(query.until)
        search = Search(self._db, query, collected)
        steps = search.steps()
        while (lines := await self._call(lambda: next(steps, None))) is not None:
            for at in range(0, len(lines), LINES_AT_ONCE):
                link.send(wire.Lines(lines[at : at + LINES_AT_ONCE]))
                try:
                    await asyncio.wait_for(link.drain(), QUIET_S)
                except TimeoutError:
                    raise LinkError("the command has stopped reading") from None
        answer = search.answer()
        if collected.is_sure:  # Otherwise no period closes.
            commits = await self._announce()
            if query.until is not None and all(gap.accepted for gap in answer.gaps):
                mark = self._loader.word.term, commits
                await self._await_witnesses(mark, search.export(), final.period_of(query))
        return answer

    async def _await_witnesses(
        self, mark: tuple[int, int], export: wire.Export, period: wire.Export
    ) -> None:
        is_repeat = await self._call(partial(final.is_witnessed, self._db, export))
        is_final = await self._call(partial(final.is_witnessed, self._db, period))
        delayed = (await self._call(partial(self._ledger.positions, ()))).delays
        asked: set[_Node] = set()

        def is_stored(word: Word) -> bool:
            for node in set(self._nodes.values()) - asked:
                node.link.send(wire.Witness(*mark, export, delayed))
                asked.add(node)
            stored = {node.name for node in asked if node.witnessed >= mark}
            # Half have a final period's mark already, so a new hash needs only those in touch.
            needed = min(word.witnesses, len(self._nodes)) if is_final else word.witnesses
            return is_repeat or len(stored) >= needed

        if not await self._wait_for(is_stored):
            raise StoreError(
                "too few nodes can note that this is final, which takes half of them; see "
                "`ringserve status`, and start those that are off, or `unload` and `forget` them"
            )
        if not is_repeat and self._loader.word.witnesses:
            with suppress(StoreError):  # Then a repeat waits for the nodes again.
                await self._call(partial(final.note_witnessed, self._db, export, period))

    async def _announce(self) -> int:
        """Otherwise a ledger from before a period closed could be put back with no halt."""
        loader = self._loader
        commits = await loader.announce()
        await self._wait_for(lambda word: word.announced >= commits or not word.sure)
        if loader.word.announced < commits:
            raise StoreError("it cannot tell the nodes of this report; see `ringserve status`")
        return commits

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
        await self._share()
        if not is_sure:
            return Collected(self._now(), is_sure=False)
        # After a loader with a slightly faster clock, a silent run would seem to have answered.
        await asyncio.sleep(self._latest - self._now() + 0.001)
        through = self._now()
        end = min(through, until or through)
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
                    node.asked, self._answered_at = through, began
                    self._unanswered.add(node)
                    self._hurry.set()  # It cannot answer until its earlier report is booked.
                    self._send_collect(node)
                if not self.problem:
                    give_up_at = max(give_up_at, node.free_since + COLLECT_S)
            if not (missing or owing) or clock.now() >= min(give_up_at, began + CATCH_UP_S):
                return
            await asyncio.sleep(0.01 + len(self._nodes) / 20_000)  # Booking needs the GIL.


async def _until(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()

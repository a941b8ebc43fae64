"""Runs a node's `Scribe` on a thread, and talks to the ledger. The event loop touches no disk.

- The log is written whether or not a loader is there, so an outage needs no other code.
- Times are on the loader's clock, which runs on here from its last word. No step of this
  machine's clock moves it.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.redial import stay_with_loader
from ringserve.protocol.usage import (
    NEVER,
    RESEND_S,
    Booked,
    Collect,
    Delivery,
    LedgerToNode,
    Offer,
    Trouble,
)
from ringserve.system import clock
from ringserve.system.waits import wait_at_most
from ringserve.system.worker import Worker
from ringserve.usage.log import Disk
from ringserve.usage.record import Label
from ringserve.usage.record_reader import RecordReader, new_record
from ringserve.usage.returns import Returns
from ringserve.usage.scribe import Scribe
from ringserve.usage.streams import Streams, path_of

ROUND_S = 2.0
"""An ended session is logged within two rounds."""
COPY_S = 0.02
"""How often a gateway's running streams are copied to its disk."""
STALLED_S = 3.0
SILENT_S = 10.0
"""A node that hears nothing for this long dials again, in case another loader leads now."""
LIFE_S = 20.0
"""A node says something this often, so that the ledger keeps its link."""
FLUSH_S = 4.0
"""A busy ledger answers a report within about half of this, and the last may wait for another."""
RESUMED_S = 24 * 3600
"""A later resend does not keep its request open to another, or one client could defeat `Keep`."""
MAX_WAITING = 200_000
"""Deliveries that may wait for a stalled disk. Any more are lost, and the ledger names a gap."""
REAL_DISK = Disk()
DECODER = msgspec.msgpack.Decoder(LedgerToNode)

log = logging.getLogger(__name__)


class Reporter:
    def __init__(self, identity: Identity, state_dir: Path, disk: Disk = REAL_DISK) -> None:
        self.running: Callable[[], list[Delivery]] = list
        """Gives what a gateway has passed on so far, for each request that is under way."""
        self.horizon_limit: Callable[[], float] = lambda: NEVER
        """Gives the oldest birth under which a waiting request may yet run rows."""
        self.heard_horizon: Callable[[float], None] = lambda horizon: None
        """From this call on, a gateway opens no session for a resend born before that time."""
        self._identity = identity
        self._scribe = Scribe(state_dir, identity.role, identity.name, identity.incarnation, disk)
        self.streams = Streams(path_of(disk.memory, identity.incarnation))
        self._writer = Worker(self._scribe.close)
        self._syncer = Worker(lambda: None)
        """A second thread, so that a delivery is written without waiting for a sync."""
        self._waiting: deque[tuple[Delivery, int | None]] = deque()
        self._unsynced: deque[int] = deque()
        """The slots of requests whose ends are logged. Storage may yet drop those in silence."""
        self._has_lost = self._noted_streams = False
        self._returns: dict[RingId, Returns] = {}
        self._ahead_s: float | None = None
        """By how much the loader's Unix time is ahead of `clock.now`."""
        self._asked = 0.0
        self._horizon = 0.0
        self._running_since = NEVER
        self._in_round = asyncio.Lock()
        self._round_began: float | None = None
        self._hurry = asyncio.Event()
        self._news = asyncio.Event()
        self._streaming = asyncio.Event()
        self._link: Link | None = None
        self._trouble = Trouble()
        self._is_all_booked = False

    def _now(self) -> float:
        return 0 if self._ahead_s is None else clock.now() + self._ahead_s

    def begin_unjournaled(self, now: float) -> bool:
        """See `Scribe.begin_unjournaled`. It blocks, so call it only as the node starts."""
        return self._scribe.begin_unjournaled(now)

    def serves(self, run: int, name: str, since: float) -> None:
        self._writer.begin(partial(self._scribe.serves, run, name, since))

    def assigned(self, assignment: Assignment) -> None:
        """Take a node's assignment, before any row or token of it."""
        self._writer.begin(partial(self._scribe.assigned, assignment))

    def new_record(self, ring_id: RingId, ring: Ring, index: int) -> RecordReader:
        """Make a record for one process of a stage, or raise `OSError`. It waits for no disk."""
        assert self._scribe.roster
        label = Label(ring_id.unplaced, ring.stages[index].last_layer)
        reader = new_record(self._scribe.roster, label)
        self._writer.begin(partial(self._scribe.watch, self._now(), reader))
        return reader

    def close(self, path: Path) -> None:
        """Nothing will write to the record again."""
        self._writer.begin(partial(self._scribe.close_record, path))

    def returned(self, ring_id: RingId, ring: Ring, tables: Iterable[bytes]) -> None:
        """Keep a second record of batches that have left the ring's last stage, in memory."""
        ring_id = ring_id.unplaced
        if ring_id not in self._returns:
            self._returns[ring_id] = Returns(partial(self.new_record, ring_id, ring, -1))
        self._returns[ring_id].add(tables)

    def ring_closed(self, ring_id: RingId) -> None:
        if (returns := self._returns.pop(ring_id, None)) and returns.reader:
            self.close(returns.reader.path)

    def passed(self, client: int, delivery: Delivery, *, is_last: bool) -> None:
        """Record a request's first token or its end, before the gateway tells the client."""
        self.streams.put(client, delivery)
        self._streaming.set()
        if not self._noted_streams or self.streams.error:
            self._writer.begin(self._noting_streams(in_use=True))
        if is_last:
            self.add(delivery, self.streams.end(client))

    async def _copy_streams(self) -> NoReturn:
        while True:
            await self._streaming.wait()
            await asyncio.sleep(COPY_S)
            if not self.streams.has_running:
                self._streaming.clear()
            snapshot = self.streams.snapshot()
            await self._writer.call(partial(self._scribe.stream_copy.write, snapshot))

    def _noting_streams(self, *, in_use: bool) -> Callable[[], None]:
        self._noted_streams = in_use
        return partial(
            self._scribe.log.note_streams, self.streams.error if in_use else None, in_use=in_use
        )

    async def _remove_idle_streams(self) -> None:
        if self._noted_streams and not (self.streams.in_use or self.running()):
            await self._writer.call(self._noting_streams(in_use=False))
            if not self._noted_streams:  # No request has come meanwhile.
                self.streams.remove()

    def add(self, delivery: Delivery, slot: int | None = None) -> None:
        if len(self._waiting) >= MAX_WAITING:
            self._has_lost = True
            return
        self._waiting.append((delivery, slot))
        if len(self._waiting) == 1:
            self._writer.begin(self._write_waiting)

    def _write_waiting(self) -> None:
        while taken := [self._waiting.popleft() for _ in range(len(self._waiting))]:
            lost, self._has_lost = self._has_lost, False
            self._scribe.deliver(self._now(), [delivery for delivery, _ in taken], lost=lost)
            self._unsynced += (slot for _, slot in taken if slot is not None)

    def _free_slots(self, count: int) -> None:
        for _ in range(count):
            self.streams.free(self._unsynced.popleft())

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                stay_with_loader(self._identity, "usage", self._converse, silent_s=SILENT_S)
            )
            tasks.create_task(self._watch_disk())
            tasks.create_task(self._copy_streams())
            while True:
                await self._round()
                await wait_at_most(ROUND_S, self._hurry)
                self._hurry.clear()

    async def flush(self) -> None:
        """End the run, once nothing writes to its records. The node may never start again."""
        for ring_id in list(self._returns):
            self.ring_closed(ring_id)
        with suppress(TimeoutError):
            async with asyncio.timeout(FLUSH_S):
                await self._round(last=True)
                while self._link and not self._is_all_booked:
                    await asyncio.sleep(0.005)

    async def _round(self, *, last: bool = False) -> None:
        scribe = self._scribe
        async with self._in_round:
            self._round_began = clock.now()
            running = self.running()
            horizon = min([self._horizon, self.horizon_limit(), *(each.born for each in running)])
            births = (each.born for each in running if each.began < each.born + RESUMED_S)
            self._running_since = min(births, default=NEVER)
            facts = self._now(), self._asked, running, horizon
            await self._writer.call(partial(scribe.checkpoint, *facts, last=last))
            self._is_all_booked = False
            self._news.set()
            logged = len(self._unsynced)
            synced = await self._syncer.call(scribe.log.sync)
            await self._writer.call(partial(scribe.confirm, synced))
            # If the sync has failed, the log is marked as not intact until one succeeds.
            await self._writer.call(partial(self._free_slots, logged))
            await self._remove_idle_streams()
            self._round_began = None

    @property
    def stalled_s(self) -> float:
        waited_s = clock.now() - self._round_began if self._round_began else 0
        return waited_s if waited_s > STALLED_S else 0

    async def _watch_disk(self) -> NoReturn:
        told: object = None
        while True:
            trouble = self._scribe.trouble
            if self.stalled_s:
                trouble = Trouble("stalled", "the disk does not answer")
            if trouble.kind and trouble != self._trouble:
                log.warning("trouble with the disk of the usage log: %s", trouble.text)
            self._trouble = trouble
            due = self._link, trouble, clock.now() // LIFE_S
            if self._link and due != told:
                self._link.send(trouble)
                told = due
            await asyncio.sleep(1)

    async def _converse(self, link: Link) -> None:
        replies: asyncio.Queue[Booked] = asyncio.Queue()
        runs = *self._scribe.log.ends, self._identity.incarnation
        link.send(Offer(runs))
        self._link = link
        sending = asyncio.create_task(self._send(link, replies))
        try:
            while True:
                message = await link.receive(DECODER)
                if not isinstance(message, Collect):
                    replies.put_nowait(message)
                    continue
                self._ahead_s = message.now - clock.now()
                if message.horizon is not None:  # It falls only with the loader's clock.
                    self._horizon = min(max(self._horizon, message.horizon), message.now - RESEND_S)
                    self.heard_horizon(self._horizon)
                self._scribe.clock_went_back = message.went_back
                if message.through > self._asked:
                    self._asked = message.through
                    self._hurry.set()
        finally:
            self._link = None
            self._asked = 0
            # The next loader's clock may be behind, and this would pass for an answer to it.
            self._writer.begin(partial(setattr, self._scribe, "collected", 0.0))
            sending.cancel()

    async def _send(self, link: Link, replies: asyncio.Queue[Booked]) -> NoReturn:
        """Send the log to the ledger, one report at a time."""
        collected = 0.0
        while True:
            await self._writer.call(partial(self._scribe.take, await replies.get()))
            while True:
                self._news.clear()
                report = await self._writer.call(self._scribe.report)
                if report.end > report.after or report.collected > collected:
                    break
                self._is_all_booked = not self._news.is_set()
                await self._news.wait()
            collected = report.collected
            link.send(replace(report, running_since=self._running_since))

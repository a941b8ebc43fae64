"""Moves a node's usage from its stages' records into its log, and from the log to the ledger.

- A record's entry is given up only once the log or the ledger holds it durably, so a crash at any
  point repeats a range at worst.
- The log is written whether or not a loader is there, so an outage needs no other code.
- Each checkpoint names the agents that this node has links to. So the ledger learns of a run from
  those who gave it work, even if that run never reports.
"""

import asyncio
import logging
import math
import random
import secrets
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from ringserve import clock
from ringserve.plan.schema import Ring
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link, stay_with_loader
from ringserve.protocol.usage import Closed, Collect, Delivery, Entry, LedgerToNode, Offer, Outcome
from ringserve.rows import ENTRY
from ringserve.usage import record, spares
from ringserve.usage.log import Log
from ringserve.usage.record_reader import WINDOW, Label, Ranges, RecordReader

ROUND_S = 2.0
"""An ended session is logged within two rounds."""
RUNNING_S = 60.0
"""A session that is this old is logged about this often."""
ACTIVE_S = 10.0
IDLE_S = 30.0
"""Rounds end in a checkpoint until `ACTIVE_S` after the last news, and then one does this often."""
SILENT_S = 10.0
"""A node that hears nothing for this long dials again, in case another loader leads now."""
FLUSH_S = 1.0
DECODER = msgspec.msgpack.Decoder(LedgerToNode)

log = logging.getLogger(__name__)


class Reporter:
    def __init__(self, identity: Identity, state_dir: Path) -> None:
        self.peers: Callable[[], dict[str, int]] = dict
        """Gives the incarnation of each agent that this node has a link to."""
        self.running: Callable[[], list[Delivery]] = list
        """Gives what a gateway has passed on so far, for each request that is under way."""
        self._returns: dict[RingId, tuple[Path, record.Record]] = {}
        self._identity = identity
        self._folder = state_dir / "usage"
        self._log = Log(self._folder / "log", identity.name, identity.incarnation)
        self._spares = spares.Spares(self._folder)
        self._records: dict[Path, RecordReader] = {}
        self._open: set[Path] = set()
        self._rings: dict[RingId, Ring] = {}
        self._inherited: set[Path] = set()
        """An earlier agent's records, whose stages may not have died yet."""
        self._closing = list(self._log.unclosed.values())
        self._described: dict[RingId, Ring] = {}
        self._unconfirmed: list[Ranges] = []
        self._unconfirmed_end = 0
        self._ended: list[RecordReader] = []
        self._peers: set[tuple[str, int]] = set()
        self._through = time.time()
        self._news_at = self._checkpoint_at = self._running_at = clock.now()
        self._in_round = asyncio.Lock()
        self._hurry = asyncio.Event()
        self._link: Link | None = None
        self._booked: dict[int, int] = {}
        self._awaiting_reply = True
        self._asked = self._logged = self._collected = 0
        """The newest `Collect` that has come, whose answer is in the log, and that was answered."""
        with suppress(OSError):  # The node must come up on a full disk, to say so.
            self._inherit()

    def _inherit(self) -> None:
        for path in sorted(self._folder.glob("*.record")):
            try:
                self._records[path] = RecordReader(path)
                self._inherited.add(path)
            except (OSError, ValueError, TypeError, msgspec.DecodeError) as error:
                log.warning("the usage record %s is damaged: %s", path, error)
                # Safeguard: a damaged record is a loss
                self._closing = [replace(each, whole=False) for each in self._closing]
                path.unlink()
        if self._identity.role == "agent":
            self._spares.find()
            self._spares.refill(0)

    def open(self, ring_id: RingId, ring: Ring, index: int) -> Path:
        """Make a record for one process of a stage, or raise `OSError`.

        A second record of a ring's results is kept under the last stage's index.
        """
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = self._folder / f"{ring_id.generation}-{index}-{secrets.token_hex(8)}.record"
        self._spares.move_one(record.draft_of(path))
        label = Label(ring_id.unplaced, ring.stages[index].last_layer)
        record.create(path, msgspec.msgpack.encode(label))
        self._records[path] = RecordReader(path)
        self._open.add(path)
        self._rings[label.ring] = ring
        self._spares.refill(len(self._open))
        self._news_at = clock.now()
        return path

    def close(self, path: Path) -> None:
        """Nothing will write to the record again."""
        self._open.discard(path)
        self._news_at = clock.now()
        # A stage that fails at every start must not use up the spares.
        if path in self._records and not self._records[path].ever_used:
            self._records.pop(path).close()
            self._spares.take_unused(path)

    async def new_record(self, ring_id: RingId, ring: Ring, index: int) -> Path:
        """Make a record for one process of a stage, or raise `OSError`."""
        return self.open(ring_id, ring, index)

    def returned(self, ring_id: RingId, ring: Ring, tables: Iterable[bytes]) -> None:
        """Keep a second record of batches that have left the ring's last stage."""
        ring_id = ring_id.unplaced
        if ring_id not in self._returns:
            try:
                path = self.open(ring_id, ring, len(ring.stages) - 1)
                self._returns[ring_id] = path, record.Record(path)
            except OSError as error:
                log.warning("cannot keep a second record of the last stage's rows: %s", error)
                return
        for table in tables:
            self._returns[ring_id][1].add(np.frombuffer(table, ENTRY))

    def ring_closed(self, ring_id: RingId) -> None:
        if returns := self._returns.pop(ring_id, None):
            self.close(returns[0])

    def assigned(self, assignment: Assignment) -> None:
        """Take an agent's assignment, before any row of it runs."""

    def add(self, outcome: Outcome | Delivery) -> None:
        """Log an outcome, before the client hears of it. With no room, its other witness has it."""
        if isinstance(outcome, Outcome) and self._log.has_room:
            self._log.append(Entry(time.time(), outcome))
            self._news_at = clock.now()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(stay_with_loader(self._identity, "usage", self._converse))
            while True:
                await self._round()
                with suppress(TimeoutError):
                    async with asyncio.timeout(ROUND_S):
                        await self._hurry.wait()
                self._hurry.clear()

    async def flush(self) -> None:
        """End the run, once its stages have exited. The node may never start again."""
        for ring_id in list(self._returns):
            self.ring_closed(ring_id)
        await self._round(last=True)
        give_up_at = clock.now() + FLUSH_S
        while self._link and self._log.owed(self._booked) and clock.now() < give_up_at:
            await asyncio.sleep(0.005)

    async def _round(self, *, last: bool = False) -> None:
        async with self._in_round:
            link = self._link
            question = self._asked
            if await self._log.rotate(self._booked):
                self._described.clear()
                held = {reader.label.ring for reader in self._records.values()}
                self._rings = {each: ring for each, ring in self._rings.items() if each in held}
            if await self._confirm() and self._log.has_room:
                await self._checkpoint(everything=last or question != self._logged, last=last)
                if link is self._link:
                    self._logged = question
            else:
                await self._log.sync()
        await self._send()

    async def _checkpoint(self, *, everything: bool, last: bool) -> None:
        self._ended = [reader for reader in self._records.values() if self._has_ended(reader)]
        await self._log_ranges(everything)
        closed = []
        # Safeguard: a run is closed only when its stages have ended
        if not self._inherited:
            closed += self._closing
            self._closing.clear()
        if last and not self._open:
            closed.append(Closed(self._identity.incarnation, self._log.end, whole=True))
        peers = set(self.peers().items())
        now = clock.now()
        if closed or peers != self._peers:
            self._news_at = now
        if everything or now < self._news_at + ACTIVE_S or now > self._checkpoint_at + IDLE_S:
            if lost := self._peers - peers:
                self._log.append(Entry(time.time(), peers=tuple(lost)))
            checkpoint = self._through, bool(self._open), tuple(peers), tuple(closed)
            self._log.append(Entry(time.time(), None, (), (), *checkpoint))
            self._peers = peers
            self._checkpoint_at = now
        self._unconfirmed_end = self._log.end
        await self._log.sync()
        await self._confirm()

    async def _log_ranges(self, everything: bool) -> None:
        through = began_at = time.time()
        began_before = math.inf if everything else -math.inf
        if not everything and clock.now() >= self._running_at:
            began_before = began_at - RUNNING_S
            # Hosts that started together must not all send their long sessions together.
            self._running_at = clock.now() + RUNNING_S * random.uniform(0.5, 1)
        taken: list[Ranges] = []
        for reader in list(self._records.values()):
            # One that was closed meanwhile may be another stage's file by now.
            for window in reader.windows() if reader.path in self._records else ():
                ranges = reader.unlogged(
                    window, math.inf if reader in self._ended else began_before
                )
                if reader.withheld:
                    through = began_before
                if ranges:
                    taken.append(ranges)
                if sum(len(each.slots) for each in taken) > 2 * WINDOW:
                    self._append(taken)
                    taken = []
                    await asyncio.sleep(0)
        if taken:
            self._append(taken)
        self._through = max(self._through, through)

    def _append(self, taken: list[Ranges]) -> None:
        rings = {
            each.part.ring: ring
            for each in taken
            if (ring := self._rings.get(each.part.ring))
            and self._described.get(each.part.ring) != ring
        }
        self._described.update(rings)
        parts = tuple(each.part for each in taken)
        self._log.append(Entry(time.time(), None, parts, tuple(rings.items())))
        self._unconfirmed += taken
        self._news_at = clock.now()

    async def _confirm(self) -> bool:
        """Give up what the last checkpoint has logged, and return whether that was possible."""
        durable = max(self._log.synced, self._booked.get(self._identity.incarnation, 0))
        # Safeguard: a range stays in its record until it is durable
        if durable < self._unconfirmed_end:
            return False
        for taken in self._unconfirmed:
            taken.reader.confirm(taken)
        self._unconfirmed.clear()
        if not self._closing:
            self._log.mark_closed()
        while self._ended:
            reader = self._ended.pop()
            if self._records.pop(reader.path, None):
                reader.close()
                await self._spares.take_used(reader.path)
        return True

    def _has_ended(self, reader: RecordReader) -> bool:
        if reader.path in self._inherited:
            with suppress(BlockingIOError):
                reader.mapping.lock()
                self._inherited.remove(reader.path)
        return reader.path not in self._open and reader.path not in self._inherited

    async def _converse(self, link: Link) -> None:
        self._link = link
        self._asked = self._logged = self._collected = 0
        link.send(Offer((*self._log.ends, self._identity.incarnation)))
        try:
            while True:
                message = await link.receive(DECODER, SILENT_S)
                if isinstance(message, Collect):
                    self._asked = message.question
                else:
                    self._booked.update(message.positions)
                    self._awaiting_reply = False
                    await self._send()
                if self._asked != self._logged:
                    self._hurry.set()
        finally:
            self._link = None
            self._awaiting_reply = True

    async def _send(self) -> None:
        link = self._link
        logged = self._logged
        owed = self._log.owed(self._booked)
        if link is None or self._awaiting_reply or not (owed or logged != self._collected):
            return
        self._awaiting_reply = True
        run = owed[0] if owed else self._identity.incarnation
        report = await self._log.read(run, self._booked.get(run, 0))
        if link is self._link:
            more = bool(self._log.owed({**self._booked, run: report.end}))
            if not more:
                self._collected = logged
            link.send(replace(report, collected=self._collected, more=more))

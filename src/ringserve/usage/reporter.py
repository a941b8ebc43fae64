"""Carries the ranges in a host's records to the ledger.

The records are the queue, so a dead agent or a long outage of the loader needs no other code: what
is owed is still there when a link next comes up. Ended sessions are reported within two harvests,
long ones every `RUNNING_S`, and all when the ledger collects.
"""

import asyncio
import logging
import math
import random
import secrets
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve import clock
from ringserve.files import sync_folder
from ringserve.plan.schema import Ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import MAX_REPORT_RANGES, Outcome, Report
from ringserve.usage import record, spares
from ringserve.usage.disk import Disk
from ringserve.usage.harvest import WINDOW, Harvest, Label, Sheaf
from ringserve.usage.line import LedgerLine, Peers

HARVEST_S = 2.0
RUNNING_S = 60.0

log = logging.getLogger(__name__)


class Reporter:
    def __init__(self, identity: Identity, state_dir: Path) -> None:
        self.peers: Peers = dict
        self._line = LedgerLine(identity, self._talk, lambda: self.peers())
        self._folder = state_dir / "usage"
        self._spares = spares.Spares(self._folder)
        self._records: dict[Path, Harvest] = {}
        self._open: set[Path] = set()
        self._inherited: set[Path] = set()
        """An earlier agent's records, whose stages may not have died yet."""
        self._refused: set[RingId] = set()
        self._told: tuple[RingId, ...] | None = None
        """`Report.held`, as the ledger last confirmed it on this link."""
        self._disk: Disk | None = None
        with suppress(OSError):  # The agent must come up on a full disk, to say so.
            self._mount()

    def open(self, ring_id: RingId, ring: Ring, index: int) -> Path:
        """Make a record for one process of a stage, or raise `OSError`.

        A ring's notary also keeps one under the last stage's index, of the batches that come back.
        """
        self._mount()
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = self._folder / f"{ring_id.generation}-{index}-{secrets.token_hex(8)}.record"
        self._spares.move_one(record.draft_of(path))
        record.create(path, msgspec.msgpack.encode(Label(ring_id, ring.stages[index].last_layer)))
        self._records[path] = Harvest(path)
        self._open.add(path)
        self._refill()
        self._line.hurry()  # A second machine of this name counts from when it holds a ring.
        return path

    def add(self, outcome: Outcome) -> None:
        """Take a head's account of a session. The ledger has no use for it yet."""

    def close(self, path: Path) -> None:
        """Nothing will write to the record again."""
        self._open.discard(path)
        # A stage that fails at every start must not pile up files while the loader is away.
        if path in self._records and not self._records[path].ever_used:
            self._records.pop(path).close()
            with suppress(OSError):
                if self._spares.short and path.stat().st_size == spares.SPARE_BYTES:
                    self._spares.add(path)
                else:
                    path.unlink()

    def _refill(self) -> None:
        """Keep enough spares for an overlapping reload, and for a stage that dies during it."""
        self._spares.wanted = max(spares.MIN_SPARES, len(self._open) + 1)
        self._spares.refill()

    async def _dispose(self, harvest: Harvest) -> None:
        """Of a record that has ended, and that the ledger has whole."""
        if self._records.pop(harvest.path, None):
            harvest.close()
            with suppress(OSError):
                if self._spares.short:
                    self._spares.add(await asyncio.to_thread(spares.blank, harvest.path))
                else:
                    await asyncio.to_thread(harvest.path.unlink)

    async def run(self) -> None:
        while self._disk is None:
            await asyncio.sleep(HARVEST_S)
            with suppress(OSError):
                self._mount()
        await self._line.run()

    async def flush(self) -> None:
        """Report closed records now, since a host that stops may never start again."""
        await self._line.flush()

    def finish(self) -> None:
        """Sync, once every stage has exited, so that a reboot does not look like a power loss."""
        if self._disk:
            with suppress(OSError):
                for harvest in self._records.values():
                    # Safeguard: a clean stop syncs the records
                    harvest.mapping.sync()
                sync_folder(self._folder)
                self._disk.save(sync=True, all_synced=True)

    def _mount(self) -> Disk:
        if self._disk is None:
            disk = Disk(self._folder)
            for path in sorted(self._folder.glob("*.record")):
                try:
                    self._records[path] = Harvest(path)
                    self._inherited.add(path)
                except (ValueError, TypeError, msgspec.DecodeError) as error:
                    log.warning("the usage record %s is damaged: %s", path, error)
                    # Safeguard: a damaged record is a loss
                    disk.renew()
                    disk.save(sync=True)
                    path.unlink()
            self._spares.find()
            self._disk = disk
            self._refill()
        return self._disk

    async def _talk(self) -> None:
        self._told = None
        collected, running_at = 0, clock.now()
        while True:
            question = self._line.question
            asked = question != collected
            began_before = -math.inf
            if asked or clock.now() >= running_at:
                began_before = math.inf if asked else time.time() - RUNNING_S
                # Hosts that dialled together must not all send their long sessions together.
                running_at = clock.now() + RUNNING_S * random.uniform(0.5, 1)
                self._refused.clear()
            await self._harvest(began_before, question if asked else 0)
            collected = question
            await self._line.rest(HARVEST_S)

    async def _harvest(self, began_before: float, question: int) -> None:
        sheaves: list[Sheaf] = []
        due = bool(question)
        ended = [harvest for harvest in self._records.values() if self._has_ended(harvest)]
        # A ring that is refused meanwhile is still sent whole, so the ledger knows what it lacks.
        for harvest in [h for h in self._records.values() if h.label.ring not in self._refused]:
            # One that was closed during a report may be another stage's file by now.
            if harvest.path not in self._records:
                continue
            for window in harvest.windows():
                if sheaf := harvest.take(window, math.inf if harvest in ended else began_before):
                    sheaves.append(sheaf)
                if sum(len(sheaf.slots) for sheaf in sheaves) > MAX_REPORT_RANGES - WINDOW:
                    await self._report(sheaves, more=True)
                    due = True
                    sheaves = []
                await asyncio.sleep(0)
        if sheaves or due or self._told != self._held():
            await self._report(sheaves, question)
        for harvest in ended:
            if harvest.label.ring not in self._refused:
                await self._dispose(harvest)
        self._refill()
        if self._told != self._held():
            await self._report([])

    def _has_ended(self, harvest: Harvest) -> bool:
        if harvest.path in self._inherited:
            with suppress(BlockingIOError):
                harvest.mapping.lock()
                self._inherited.remove(harvest.path)
        return harvest.path not in self._open and harvest.path not in self._inherited

    def _held(self) -> tuple[RingId, ...]:
        return tuple(sorted({harvest.label.ring for harvest in self._records.values()}))

    async def _report(self, sheaves: list[Sheaf], question: int = 0, more: bool = False) -> None:
        disk, held = self._mount(), self._held()
        parts = tuple(sheaf.part for sheaf in sheaves)
        disk.number += 1
        await asyncio.to_thread(_save, disk)
        numbers = disk.id, disk.number, disk.confirmed
        reply = await self._line.exchange(
            Report(*numbers, time.time(), held, parts, question, more, disk.born, persists=True)
        )
        self._told = held
        self._refused.update(reply.refused)
        # Before any entry is given up, or a ledger that forgets this report would go unnoticed.
        disk.confirmed = disk.number
        await asyncio.to_thread(_save, disk)
        for sheaf in sheaves:
            # Safeguard: a refused report stays owed
            if sheaf.part.ring not in reply.refused:
                sheaf.harvest.confirm(sheaf)


def _save(disk: Disk) -> None:
    # If this fails, the next agent's numbers are behind the ledger's, which reads as a lost disk.
    with suppress(OSError):
        disk.save()

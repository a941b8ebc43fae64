"""Keeps a stage's record on a disk that may stall or refuse writes, without stopping the stage.

A write through a mapping would wait for a stalled disk, and be a SIGBUS on a full one that copies
on write. So the stage writes to a draft in its own memory, and a thread copies what has changed.

- The stage waits for that copy, so its rows are in the disk's record before they leave.
- If the copy fails or is late, they go to the *spill* instead. That is a second record, in named
  memory, with the same entries. The agent logs both, and a range that is logged twice counts once.
- Until the disk has caught up, a *flag* lies beside its record. A later agent that finds the flag
  and no spill names a gap. A stalled disk makes the flag when it wakes, even for a killed stage,
  which holds the record's lock until then. A network file system would not, so there rows wait.
- A disk may refuse the flag too. The stage then has the whole run marked as not whole, or it fails.
  The agent takes that back once no stage is behind, and every spill is logged.
- The disk may stall again while a flag is being removed. So two names take turns, and the thread
  that makes flags removes none.
"""

import os
import time
from concurrent.futures import Future, wait
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt

from ringserve.rows import Table
from ringserve.system.linux import memory_file
from ringserve.system.worker import Worker
from ringserve.usage import log, returns
from ringserve.usage.record import (
    DROPPED,
    ENTRY,
    HEADER_BYTES,
    USED,
    Mapping,
    Marks,
    Record,
    draft_of,
    empty,
)
from ringserve.usage.witness import Witness

PREFIX = "ringserve-spilled"
PATIENCE_S = 0.25
"""Well short of the time after which a step is overdue."""
RETRY_S = 1.0
NEAR = 256
"""Entries that are no further apart share a write."""
WORDS = ENTRY.itemsize // 8
MARK, BODY = 0, slice(2, None)
"""An entry's words. The agent's `confirmed` lies between them."""

Slots = npt.NDArray[np.intp]


def spill_of(memory: Path, record: Path) -> Path:
    return memory / f"{PREFIX}-{record.stem}"


def flags_of(record: Path) -> tuple[Path, Path]:
    return record.with_suffix(".behind"), record.with_suffix(".again.behind")


def open_record(path: Path) -> Record:
    """For a stage. A record that names no witness is in memory already."""
    disk = Mapping(path)
    with suppress(msgspec.DecodeError):  # The agent names a damaged record.
        if disk.label.witness:
            return SpillingRecord(path, disk)
    disk.close()
    return Record(path)


class _Change(NamedTuple):
    """A copy of some of the draft."""

    capacity: int
    header: bytes
    slots: Slots
    words: Marks

    def write(self, file: Mapping) -> None:
        """In the order that the agent relies on. It logs again what this makes unconfirmed."""
        if len(file.entries) < self.capacity:
            file.grow(self.capacity)
        if file.read(0, len(self.header)) != self.header:
            file.write(0, self.header)
        starts = [0, *(np.flatnonzero(self.slots[1:] - self.slots[:-1] > NEAR) + 1).tolist()]
        for start, end in zip(starts, [*starts[1:], len(self.slots)], strict=True):
            first, new = int(self.slots[start]), self.words[start:end]
            at, offset = self.slots[start:end] - first, HEADER_BYTES + first * ENTRY.itemsize
            data = file.read(offset, (int(at[-1]) + 1) * ENTRY.itemsize)
            words = np.frombuffer(data, "<u8").reshape(-1, WORDS)
            if words[at, BODY].tobytes() != new[:, BODY].tobytes():
                words[at, BODY] = new[:, BODY]
                file.write(offset, data)
            words[at, MARK] = new[:, MARK]
            file.write(offset, data)


class SpillingRecord(Record):
    """What it inherits is the draft."""

    def __init__(self, path: Path, disk: Mapping) -> None:
        disk.lock()
        with open(memory_file("ringserve-record"), "wb", buffering=0) as draft:
            draft.write(empty(b""))
            super().__init__(Path(f"/proc/self/fd/{draft.fileno()}"))
        self._path = path
        self._disk = disk
        self._label = disk.label
        self._disk_witness = Witness(Path(self._label.witness))
        self._spill: Mapping | None = None
        self._saved: Marks = np.empty(0, np.uint64)
        """The marks that the disk or the spill has."""
        self._lacking: set[int] = set()
        """The entries in which the disk is behind."""
        self._copying: Future[None] = Future()
        self._flags_late = log.is_ext4_or_xfs(path.parent)
        self._flag, self._next_flag = flags_of(path)
        self._owning_up: list[Future[None]] = []
        self._forfeit = ExitStack()
        self._retry_at = 0.0
        self._flagger = Worker(self._let_go)
        self._copier = Worker(self._flagger.close)

    def close(self) -> None:
        """The disk's record stays locked until both threads have ended."""
        self._copier.close()
        if self._spill:
            self._spill.close()
        super().close()

    def _let_go(self) -> None:
        self._forfeit.close()
        self._disk.close()

    def add(self, table: Table) -> None:
        super().add(table)
        slots = self._changed()
        if not self._lacking:
            if len(slots) and not self._copy(slots):
                self._fall_behind(slots)
            return
        is_idle = all(job.done() for job in (self._copying, *self._owning_up))
        is_due = is_idle and time.monotonic() >= self._retry_at
        if is_due and self._copy(self._with_lacking(slots)):
            self._caught_up()
        elif len(slots):
            self._fall_behind(slots)

    def _changed(self) -> Slots:
        draft = self._map
        if more := len(draft.marks) - len(self._saved):
            self._saved = np.pad(self._saved, (0, more))
        used = draft.header[USED]
        slots = np.flatnonzero(draft.marks[:used] != self._saved[:used])
        self._saved[slots] = draft.marks[slots]
        return slots

    def _with_lacking(self, slots: Slots) -> Slots:
        return np.union1d(np.fromiter(self._lacking, np.intp), slots)

    def _change(self, slots: Slots) -> _Change:
        draft = self._map
        words = draft.entries.view("<u8").reshape(-1, WORDS)[slots]
        return _Change(len(draft.entries), draft.header[: DROPPED + 1].tobytes(), slots, words)

    def _copy(self, slots: Slots) -> bool:
        """Return whether the disk has taken them in time."""
        self._copying = self._copier.submit(partial(self._write, self._change(slots)))
        try:
            self._copying.result(PATIENCE_S)
        except OSError:  # A timeout is one too.
            self._retry_at = time.monotonic() + RETRY_S
            return False
        return True

    def _write(self, change: _Change) -> None:
        change.write(self._disk)
        witness = self._disk_witness
        if len(witness.marks) < change.capacity:
            witness.grow(change.capacity)
        fit = change.slots.searchsorted(len(witness.marks))
        witness.marks[change.slots[:fit]] = change.words[:fit, MARK]

    def _fall_behind(self, slots: Slots) -> None:
        try:
            self._spill = self._spill or self._new_spill()
            self._change(slots).write(self._spill)
        except OSError:  # With no room in memory either, the rows must wait for the disk.
            change = self._change(self._with_lacking(slots))
            self._copier.submit(partial(self._write, change)).result()
            self._caught_up()
            return
        if not self._lacking:
            self._owning_up = [self._flagger.submit(self._own_up)]
            for owning_up in wait(self._owning_up, PATIENCE_S if self._flags_late else None).done:
                owning_up.result()
        self._lacking.update(slots.tolist())

    def _own_up(self) -> None:
        try:
            self._raise_flag()
        except OSError:
            log.forfeit(self._path.parent / "log", until=self._forfeit)

    def _raise_flag(self) -> None:
        """By the first system call, since a stage that is killed within that makes no second."""
        os.close(os.open(self._flag, os.O_WRONLY | os.O_CREAT, 0o600))

    def _caught_up(self) -> None:
        self._lacking.clear()
        wait(self._owning_up)
        self._forfeit.close()
        self._copier.submit(self._flag.unlink)  # It has ended by the time a later copy has.
        self._flag, self._next_flag = self._next_flag, self._flag

    def _new_spill(self) -> Mapping:
        path = spill_of(Path(self._label.witness).parent, self._path)
        returns.create(draft_of(path), self._label)
        return Mapping(draft_of(path).rename(path))

    def _find_spare(self) -> None:
        """An entry is free once neither record owes it, and no write under way can change that."""
        if not self._lacking:
            confirmed = self._disk.confirmed[: len(self._map.entries)].copy()
            if spill := self._spill:
                owed = (spill.marks != spill.confirmed)[: len(confirmed)]
                confirmed[np.flatnonzero(owed)] = 0
            self._map.confirmed[: len(confirmed)] = confirmed
        super()._find_spare()

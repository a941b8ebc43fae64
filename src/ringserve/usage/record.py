"""The shared memory in which a stage records the rows that it has run.

A record is a header and an array of entries, one for each session, mapped by the stage and by its
agent. It outlives both (see `roster`), and an entry stays until it is durably in the usage log.
There is no lock, since either process may be stopped or killed at any instruction.

- An entry has two words. The stage alone writes `mark`, which holds the end of the range, and the
  agent alone writes `confirmed`, which is a copy of some earlier mark.
- While they differ, the entry is *owed*, and nothing in it but the mark changes.
- While they are equal, the agent reads nothing else, so the stage may fill the entry for another
  session. It writes the mark last. Each session's marks have their own high half, so that no new
  mark equals an old one.

Memory is reserved before it is mapped, because a write to a hole in a full tmpfs is a SIGBUS.
With no room for a session, the stage serves on, and counts each of its rows in `dropped`, for the
ledger to name a gap. If room comes while the session runs, it gets an entry with all its rows.
"""

import fcntl
import mmap
import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from ringserve.backends.memory import untouched_memory
from ringserve.protocol.fence import RingId
from ringserve.rows import MAX_SESSIONS, PROBE, Table
from ringserve.usage import _record, roster

ENTRY = np.dtype(
    [
        ("mark", "<u8"),
        ("confirmed", "<u8"),
        ("request", "<u8", (2,)),
        ("session", "<u8"),
        ("tenant", "<u8"),
        ("began", "<f8"),
        ("start", "<u4"),
        ("placement", "<u4"),
    ]
)
SEAT = np.dtype([("session", "<u8"), ("entry", "<u4"), ("serial", "<u4")])
"""What the stage remembers of each seat. `serial` is the high half of its session's marks, or while
`entry` is `NOWHERE`, the session's first position."""
HEADER_BYTES = 1024
FIRST_BYTES = 64 << 10
"""Room for a thousand sessions. A record grows as it needs to."""
MAX_ENTRIES = 4 << 20
"""Sessions that may be owed at once: 256 MiB."""
MIN_SPARE = 64
RETRY_FULL_S = 1.0
COPY_WAIT_S = 0.002
"""The longest that a step waits for `record_copy`. No later one waits until that has caught up."""

USED, DROPPED, DROPPED_CONFIRMED, LABEL_SIZE, COPY_TURNS, IS_COPIED = range(6)
"""The header's words. No entry from `USED` on is owed. The last two are `record_copy`'s."""
LABEL_AT = 64
NOWHERE = 0
"""The entry that takes the marks of dropped sessions. It is never read."""

Marks = npt.NDArray[np.uint64]


class Label(msgspec.Struct, frozen=True):
    ring: RingId
    layer: int
    version: int = 2
    name: str = ""
    """The path that the writer gives the record before its first row."""


class Mapping:
    """One process's view of a record."""

    def __init__(self, path: Path) -> None:
        self._file = open(path, "r+b", buffering=0)  # noqa: SIM115 - open as long as the mapping
        self.remap()

    def remap(self) -> None:
        self.memory = mmap.mmap(self.fileno(), 0)
        self.header = memoryview(self.memory)[:LABEL_AT].cast("Q")
        count = (len(self.memory) - HEADER_BYTES) // ENTRY.itemsize
        self.entries = np.frombuffer(self.memory, ENTRY, count, HEADER_BYTES)
        self.marks: Marks = self.entries["mark"]
        self.confirmed: Marks = self.entries["confirmed"]

    def grow(self, entries: int) -> None:
        os.posix_fallocate(self.fileno(), 0, HEADER_BYTES + entries * ENTRY.itemsize)
        self.remap()

    def fileno(self) -> int:
        return self._file.fileno()

    def write_word(self, offset: int, word: int) -> None:
        """A record of an earlier release is on a disk, whose stall must block only this thread."""
        os.pwrite(self.fileno(), word.to_bytes(8, "little"), offset)

    def lock(self) -> None:
        """Raise `BlockingIOError` if another process, such as a dying stage, may still write."""
        fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def close(self) -> None:
        if not self._file.closed:  # A mapping would keep the lock, and the file may be used again.
            fcntl.flock(self._file, fcntl.LOCK_UN)
        self._file.close()

    @property
    def label(self) -> Label:
        data = self.memory[LABEL_AT : LABEL_AT + self.header[LABEL_SIZE]]
        return msgspec.msgpack.decode(data, type=Label)


def reopened(descriptor: int) -> Path:
    """A path to an open record. Whoever opens it gets a lock of its own."""
    return Path(f"/proc/self/fd/{descriptor}")


def empty(label: bytes) -> bytes:
    if len(label) > HEADER_BYTES - LABEL_AT:
        raise OSError("the ring's name is too long for a usage record")
    words = np.zeros(LABEL_AT // 8, "<u8")
    words[LABEL_SIZE] = len(label)
    return (words.tobytes() + label).ljust(FIRST_BYTES, b"\0")


class Record:
    """The writing end. Opening it raises `OSError` if it cannot be used."""

    def __init__(self, path: Path) -> None:
        self._map = Mapping(path)
        self._map.lock()
        self._name = ""
        with suppress(msgspec.DecodeError):  # The agent names a damaged record.
            self._name = self._map.label.name
        self._seats = np.frombuffer(untouched_memory(SEAT.itemsize * MAX_SESSIONS), SEAT)
        self._serial = 0
        self._spare: list[int] = []
        """Free entries, with the lowest last."""
        self._full_until = 0.0
        self._given_up = 0

    def __del__(self) -> None:
        if hasattr(self, "_map"):
            self._map.close()

    def close(self) -> None:
        """Free the record's lock, so that the next agent can log and delete it."""
        self._map.close()

    def add(self, table: Table) -> None:
        """Record a batch that has been computed, before its output can leave."""
        while True:
            header, entries = self._map.header, self._map.entries
            done, self._serial = _record.add(
                table, PROBE, header, self._seats, entries, self._spare, self._serial
            )
            if done == len(table):
                return
            table = table[done:]
            if self._name:
                roster.enlist(Path(self._name), self._map.fileno())
                self._name = ""
            if time.monotonic() >= self._full_until:
                self._find_spare()
            if not self._spare:
                self._map.header[DROPPED] += 1
                self._spare.append(NOWHERE)

    def await_copy(self) -> None:
        """Call it before the output of the recorded batches leaves."""
        self._given_up = _record.await_copy(self._map.header, self._given_up, COPY_WAIT_S)

    def _find_spare(self) -> None:
        """Take the lowest free entries: more when more are busy, so that searches stay rare."""
        mapping = self._map
        used = max(mapping.header[USED], 1)
        busy = mapping.marks[:used] != mapping.confirmed[:used]
        busy[self._seats["entry"]] = busy[NOWHERE] = True
        wanted = max(MIN_SPARE, int(np.count_nonzero(busy)) // 16)
        free = np.flatnonzero(~busy)[:wanted]
        end = min(used + wanted - len(free), MAX_ENTRIES)
        if end > len(mapping.entries):
            try:
                mapping.grow(min(end + end // 4, MAX_ENTRIES))
            except OSError:
                end = len(mapping.entries)
        self._spare = [*free.tolist(), *range(used, end)][::-1]
        if not self._spare:
            self._full_until = time.monotonic() + RETRY_FULL_S
        mapping.header[USED] = max([int(np.flatnonzero(busy)[-1]), *self._spare[:1]]) + 1

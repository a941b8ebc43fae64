"""What a gateway has passed on and not yet logged, in a file that outlives its process.

- A request has a slot from its first token until its end is durably logged. Each count is written
  before its token leaves, so the next run can bill a killed gateway's streams exactly.
- The file is in memory, so no disk can hold a token up. It exists only while a slot is in use.
- Only the next run on the same state folder deletes a dead run's file, once it has logged it.
"""

import mmap
import os
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from ringserve.protocol.usage import Delivery

SLOTS = 65_535
SLOT_BYTES = 4096
"""Any delivery fits. It divides a page, so a kill cannot tear the write of a slot."""
COUNTS_BYTES = 4 * (SLOTS + 1)
"""The counts come first, and then the size of a slot. Only these are mapped."""
UNSTATED_SLOT_BYTES = 1024
"""Of a file from before 0.9.0."""


def path_of(memory: Path, run: int) -> Path:
    return memory / f"ringserve-streams-{run}"


class Snapshot(NamedTuple):
    """What `stream_copy` needs."""

    counts: bytes
    sums: bytes
    """Each slot's checksum, or 0 if its request has ended."""
    slots: dict[int, bytes]
    """Those that have changed since the last snapshot."""


class Streams:
    def __init__(self, path: Path) -> None:
        self.error: OSError | None = None
        """Why the file lacks some request that is under way."""
        self._path = path
        self._file: int | None = None
        self._counts = _words()
        """They are in the file, if there is one."""
        self._sums = _words()
        self._changed: dict[int, bytes] = {}
        self._slots: dict[int, int] = {}
        self._free: deque[int] = deque()
        self._used = 0

    def put(self, client: int, delivery: Delivery) -> None:
        if client not in self._slots:
            self._slots[client] = self._free.pop() if self._free else self._used
            self._used = max(self._used, self._slots[client] + 1)
        slot = self._slots[client]
        data = msgspec.msgpack.encode(delivery)
        data = len(data).to_bytes(2) + data
        try:
            if slot >= SLOTS or len(data) > SLOT_BYTES:
                raise OSError("a stream's count has no room in memory")
            self._counts[slot] = delivery.completion_tokens
            self._sums[slot], self._changed[slot] = zlib.crc32(data), data
            file = self._open() if self._file is None else self._file
            os.pwrite(file, data, COUNTS_BYTES + slot * SLOT_BYTES)
        except OSError as error:
            self.error = OSError(f"{self._path.parent}: {error.strerror or error}")

    def snapshot(self) -> Snapshot:
        changed, self._changed = self._changed, {}
        used = min(self._used, SLOTS)
        return Snapshot(self._counts[:used].tobytes(), self._sums[:used].tobytes(), changed)

    def _open(self) -> int:
        file = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            os.posix_fallocate(file, 0, COUNTS_BYTES)
            counts = memoryview(mmap.mmap(file, COUNTS_BYTES)).cast("I")
        except OSError:
            os.close(file)
            self._path.unlink()
            raise
        counts[: self._used], counts[SLOTS] = self._counts[: self._used], SLOT_BYTES
        self._file, self._counts = file, counts
        return file

    def count(self, client: int, tokens: int) -> None:
        if (slot := self._slots.get(client, SLOTS)) < SLOTS:
            self._counts[slot] = tokens

    def end(self, client: int) -> int | None:
        """Return the request's slot. Give it to `free` once the end is logged and synced."""
        slot = self._slots.pop(client, None)
        if slot is not None and slot < SLOTS:
            self._sums[slot] = 0
            self._changed.pop(slot, None)
        return slot

    def free(self, slot: int | None) -> None:
        """Clear a slot. Only this method may be called from another thread."""
        if slot is not None:
            if self._file is not None:
                with suppress(OSError):
                    os.pwrite(self._file, bytes(2), COUNTS_BYTES + slot * SLOT_BYTES)
            self._free.append(slot)

    @property
    def has_running(self) -> bool:
        return bool(self._slots)

    @property
    def in_use(self) -> bool:
        return len(self._free) < self._used

    def remove(self) -> None:
        """Delete the file. Call it only when no slot is in use and no request is under way."""
        self.error = None
        if self._file is not None:
            self._path.unlink(missing_ok=True)
            self.close()

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
        self._file, self._counts, self._used = None, _words(), 0
        self._free.clear()


def _words() -> memoryview:
    return memoryview(bytearray(COUNTS_BYTES)).cast("I")


def left_in(path: Path) -> Iterator[Delivery]:
    """The requests of a run that was killed."""
    if path.stat().st_uid != os.geteuid():
        raise ValueError(f"{path} is another user's")
    data = path.read_bytes()
    counts = memoryview(data[:COUNTS_BYTES]).cast("I")
    slot_bytes = sum(counts[SLOTS:]) or UNSTATED_SLOT_BYTES
    for slot, at in enumerate(range(COUNTS_BYTES, len(data), slot_bytes)):
        if size := int.from_bytes(data[at : at + 2]):
            yield as_left(data[at + 2 : at + 2 + size], counts[slot])


def as_left(data: bytes, count: int) -> Delivery:
    """A killed run's request, from its slot and count. One that was still streaming has failed."""
    left = msgspec.msgpack.decode(data, type=Delivery)
    tokens = max(left.completion_tokens, count)
    has_begun = tokens or left.prompt_tokens
    result = "failed" if has_begun and left.result == "unknown" else left.result
    return replace(left, completion_tokens=tokens, result=result)

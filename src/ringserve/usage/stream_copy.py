"""A copy of a gateway's `streams` on its disk, for when `/dev/shm` is lost with the gateway.

The event loop takes a `Snapshot`, and the log's thread writes it. The file begins with a count and
a check word for each slot, and the slots follow. The check word covers both the count and the
slot, so a count is never read as that of the slot's next request. The file is never synced.
"""

import os
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from ringserve.protocol.usage import Delivery
from ringserve.usage.streams import SLOT_BYTES, SLOTS, Snapshot, as_left

TABLE_BYTES = 8 * (SLOTS + 1)
MIXER = np.uint32(0x9E3779B1)


class StreamCopy:
    """Every method may block."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file: int | None = None
        self._unwritten: dict[int, bytes] = {}
        self._table = b""

    def write(self, snapshot: Snapshot) -> None:
        self._unwritten |= snapshot.slots
        counts, sums = (np.frombuffer(each, np.uint32) for each in (snapshot.counts, snapshot.sums))
        table = (np.stack([counts, counts * MIXER ^ sums], 1) * (sums > 0)[:, None]).tobytes()
        table = table.ljust(len(self._table), b"\0")
        with suppress(OSError):  # The next snapshot tries again.
            if self._file is None:
                self._file = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            for slot, data in list(self._unwritten.items()):
                os.pwrite(self._file, data, TABLE_BYTES + slot * SLOT_BYTES)
                del self._unwritten[slot]
            if table != self._table:
                os.pwrite(self._file, table, 0)
                self._table = table

    def remove(self) -> None:
        with suppress(OSError):
            self._path.unlink()

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None


def left_in(path: Path) -> Iterator[Delivery]:
    """What is sound of a dead run's copy."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        table = file.read(TABLE_BYTES).ljust(TABLE_BYTES, b"\0")
        counts, checks = np.frombuffer(table, np.uint32).reshape(-1, 2).T
        sums = counts * MIXER ^ checks
        for slot in np.flatnonzero(sums).tolist():
            data = os.pread(file.fileno(), SLOT_BYTES, TABLE_BYTES + slot * SLOT_BYTES)
            data = data[: 2 + int.from_bytes(data[:2])]
            if zlib.crc32(data) == sums[slot]:
                yield as_left(data[2:], int(counts[slot]))

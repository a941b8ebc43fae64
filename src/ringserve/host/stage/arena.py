"""The shared memory of one ring on one host, which its agent and its stages all map.

The first page holds the lease. Then come equal buffers, each with room for one batch as it goes on
the wire: table, rows, attachment. The memory is sparse, has no name, and goes with its last user.
"""

import mmap
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

import numpy as np

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.stage.sums import stamp_table
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT
from ringserve.rows import ENTRY, MAX_BATCH_ROWS, Rows, Table
from ringserve.system.linux import advise

BUFFERS = 2 * MAX_BATCHES_IN_FLIGHT + 256
"""A ring has two heads while an old placement drains. The spare ones are for batches of a closed
epoch that a stage or a link still holds."""


def _round_up(size: int, unit: int) -> int:
    return -(-size // unit) * unit


def rows_offset(rows: int) -> int:
    return _round_up(rows * ENTRY.itemsize, 64)


def frame_bytes(rows: int, row_bytes: int) -> int:
    """The size of a batch without its attachment."""
    return rows_offset(rows) + rows * row_bytes


def write_table(frame_with: Callable[[int], memoryview], rows: int, data: bytes) -> None:
    """`data` is a table and then an attachment, whose size `frame_with` takes."""
    table_bytes = rows * ENTRY.itemsize
    attachment = data[table_bytes:]
    frame = frame_with(len(attachment))
    frame[:table_bytes] = data[:table_bytes]
    frame[len(frame) - len(attachment) :] = attachment
    stamp_table(frame[:table_bytes], attachment)


class Arena:
    def __init__(self, descriptor: int, row_bytes: int) -> None:
        self._row_bytes = row_bytes
        largest = frame_bytes(MAX_BATCH_ROWS, row_bytes) + MAX_ATTACHMENT_BYTES
        self._stride = _round_up(largest, mmap.PAGESIZE)
        size = self._start(BUFFERS)
        os.ftruncate(descriptor, size)
        self._view = memoryview(mmap.mmap(descriptor, size))
        self._lease = self._view[:8].cast("d")
        self.read_lease = cast(Callable[[], float], partial(self._lease.__getitem__, 0))

    @property
    def lease_until(self) -> float:
        return self.read_lease()

    @lease_until.setter
    def lease_until(self, until: float) -> None:
        self._lease[0] = until

    def frame(self, index: int, rows: int, attachment_bytes: int) -> memoryview:
        start = self._start(index)
        return self._view[start : start + frame_bytes(rows, self._row_bytes) + attachment_bytes]

    def table(self, index: int, rows: int) -> Table:
        return np.ndarray(rows, ENTRY, self._view, self._start(index))

    def rows(self, index: int, rows: int) -> Rows:
        offset = self._start(index) + rows_offset(rows)
        return np.ndarray((rows, self._row_bytes), np.uint8, self._view, offset)

    def attachment(self, index: int, rows: int, size: int) -> bytes:
        return bytes(self.frame(index, rows, size)[frame_bytes(rows, self._row_bytes) :])

    def shrink(self, index: int, rows: int) -> None:
        """Give the system back the part of a free buffer that `rows` rows would not use."""
        keep = _round_up(frame_bytes(rows, self._row_bytes), mmap.PAGESIZE)
        unused = self._view[self._start(index) + keep : self._start(index + 1)]
        with suppress(OSError):  # A sandbox may lack the call, and the memory then stays.
            advise(unused, mmap.MADV_REMOVE)

    def _start(self, index: int) -> int:
        return mmap.PAGESIZE + index * self._stride

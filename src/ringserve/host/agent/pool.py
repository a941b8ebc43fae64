"""Which buffers of a ring's shared memory are free. Any thread of the agent may use this.

- The first touch of a page can cost 20 µs on a virtual machine, or six times a row's time on the
  wire. So few buffers are ever used: decode takes the lowest free one, and prefill the highest. A
  backlog of prefill then never leaves decode an untouched buffer.
- Memory that a burst has touched is given back, so the burst does not set the agent's size. The
  ordinary swings of a steady load give nothing back.
"""

import bisect
import os
import threading
import weakref
from functools import partial

from ringserve.host.stage.arena import BUFFERS, Arena, write_table
from ringserve.host.stage.sums import is_sound
from ringserve.protocol.ring import Lane
from ringserve.system.linux import memory_file

SLACK = 3
"""Memory is given back once it is this many times what was lately needed."""


class Pool:
    def __init__(self, row_bytes: int) -> None:
        self.row_bytes = row_bytes
        self.descriptor = memory_file("ringserve-rows")
        weakref.finalize(self, os.close, self.descriptor)
        self.arena = Arena(self.descriptor, row_bytes)
        self.frame = self.arena.frame
        self._lock = threading.Lock()
        self._free = list(range(BUFFERS))
        """In ascending order."""
        self._recent: dict[int, int] = {}
        """The most rows that each buffer has held since the last trim."""
        self._resident: dict[int, int] = {}

    def take(self, rows: int, lane: Lane = Lane.DECODE) -> int:
        with self._lock:
            if not self._free:
                raise BufferError("more batches have arrived than a ring may have in flight")
            index = self._free.pop(0 if lane == Lane.DECODE else -1)
            if rows > self._recent.get(index, 0):
                self._recent[index] = rows
        return index

    def free(self, index: int) -> None:
        with self._lock:
            bisect.insort(self._free, index)

    def write_table(self, index: int, rows: int, data: bytes) -> None:
        write_table(partial(self.frame, index, rows), rows, data)

    def is_sound(self, index: int, rows: int, attachment_bytes: int) -> bool:
        """Whether a batch is as the last stage to run it left it."""
        attachment = self.arena.attachment(index, rows, attachment_bytes)
        return is_sound(self.arena.table(index, rows), attachment, self.arena.rows(index, rows))

    def trim_one(self) -> bool:
        """Shrink one buffer that is larger than it has lately needed to be. False if none is."""
        with self._lock:
            if sum(self._resident.values()) > SLACK * sum(self._recent.values()):
                for index in self._resident.keys() & self._free:
                    needed = self._recent.get(index, 0)
                    if self._resident[index] > 2 * needed:
                        self.arena.shrink(index, needed)
                        del self._resident[index]
                        return True
            for index, rows in self._recent.items():
                self._resident[index] = max(rows, self._resident.get(index, 0))
            self._recent = {}
            return False

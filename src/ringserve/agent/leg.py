"""The agent's side of a leg's shared memory: which buffers are free. Any thread may use it."""

import heapq
import os
import threading

from ringserve.stage.arena import BUFFERS, Arena
from ringserve.stage.linux import memory_file


class Leg:
    def __init__(self, row_bytes: int) -> None:
        self.descriptor = memory_file("ringserve-rows")
        self.arena = Arena(self.descriptor, row_bytes)
        self._lock = threading.Lock()
        self._free = list(range(BUFFERS))
        self._recent: dict[int, int] = {}
        """The most rows that each buffer has held since the last trim."""
        self._resident: dict[int, int] = {}

    def take(self, rows: int) -> int:
        """Take the lowest free buffer, so that few are ever touched."""
        with self._lock:
            if not self._free:
                raise BufferError("more batches have arrived than a ring may have in flight")
            buffer = heapq.heappop(self._free)
            if rows > self._recent.get(buffer, 0):
                self._recent[buffer] = rows
        return buffer

    def free(self, buffer: int) -> None:
        with self._lock:
            heapq.heappush(self._free, buffer)

    def trim(self, at_most: int) -> bool:
        """Give back memory that was not needed since the last trim. False if some remains."""
        with self._lock:
            free = set(self._free)
            oversized = [
                buffer
                for buffer, rows in self._resident.items()
                if buffer in free and rows > 2 * self._recent.get(buffer, 0)
            ]
            for buffer in oversized[:at_most]:
                self.arena.shrink(buffer, self._recent.get(buffer, 0))
                del self._resident[buffer]
            if len(oversized) > at_most:
                return False
            for buffer, rows in self._recent.items():
                self._resident[buffer] = max(rows, self._resident.get(buffer, 0))
            self._recent = {}
            return True

    def close(self) -> None:
        """The mapping itself goes when the last thread lets go of this."""
        os.close(self.descriptor)

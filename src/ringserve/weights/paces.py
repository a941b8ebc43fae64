"""Finds a host ahead that holds up its chain, as one does that is starved of processors.

Only a host that has had each piece whole before it was asked is timed. One that passes bytes on as
they come is keeping up, however slow they are, and another host would be no faster. The order of
the hosts ahead is all that changes, so no origin sends a second copy.
"""

import math
from collections.abc import Iterable

from ringserve.protocol.weights import Chunk

TIMED_S = 5.0
SLOW_BYTES_PER_S = 100e6


class Paces:
    def __init__(self) -> None:
        self._timings: dict[str, tuple[float, int]] = {}
        """By host: when its present timing began, and its bytes since."""
        self._slow: dict[str, float] = {}
        """The bytes a second of each host whose last timing was slow."""

    def received(self, host: str, chunk: Chunk, now: float) -> None:
        if not chunk.was_whole:
            self._timings.pop(host, None)
            return
        began, size = self._timings.get(host, (now, 0))
        size += chunk.size
        self._timings[host] = began, size
        if now >= began + TIMED_S:
            del self._timings[host]
            self._slow.pop(host, None)
            if (rate := size / (now - began)) < SLOW_BYTES_PER_S:
                self._slow[host] = rate

    def missed(self, host: str) -> None:
        """A slow host is better than one that gives nothing."""
        if self._slow:
            self._slow[host] = 0

    def is_slow(self, host: str) -> bool:
        return host in self._slow

    def fastest_first(self, hosts: Iterable[str]) -> list[str]:
        return sorted(hosts, key=lambda host: -self._slow.get(host, math.inf))

"""Hands the batches of one incoming link to the core. There is no I/O here.

- A link that has been replaced or has ended delivers nothing more. Its batches could otherwise come
  after those of the next link.
- A batch is delivered only while its shared memory is still the ring's.
- The core hears how each batch that it was given with a ready flag has ended, even then.
"""

from collections.abc import Callable, Mapping
from typing import Generic

from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.core import AgentCore
from ringserve.host.net.records import Arrival, P
from ringserve.protocol.fence import RingId


class Arrivals(Generic[P]):
    def __init__(
        self,
        host: str,
        core: AgentCore,
        pools: Mapping[RingId, P],
        feed: Callable[[Callable[[float], None], bool], None],
    ) -> None:
        """`feed` runs an event in the core's thread, in order, and gives it the time.

        It is told whether the event is urgent (see `mail`).
        """
        self.is_current = True
        self._host = host
        self._core = core
        self._pools = pools
        self._feed = feed
        self._unfinished: dict[Arrival[P], Buffer] = {}

    def pool_of(self, ring: RingId) -> P | None:
        return self._pools.get(ring.unplaced)

    def arrived(self, arrival: Arrival[P]) -> None:
        self._feed(lambda now: self._deliver(arrival, now), True)

    def finished(self, arrival: Arrival[P], whole: bool) -> None:
        self._feed(lambda now: self._finish(arrival, whole, now), not whole)

    def refused(self, ring: RingId) -> None:
        self._feed(lambda now: self._core.batch_refused(self._host, ring), True)

    def _deliver(self, arrival: Arrival[P], now: float) -> None:
        if self.is_current and self.pool_of(arrival.batch.ring) is arrival.pool:
            buffer = Buffer(arrival.batch, arrival.index, arrival.flag)
            if arrival.flag:
                self._unfinished[arrival] = buffer
            self._core.batch_arrived(self._host, buffer, now)
        elif not arrival.flag:
            arrival.pool.free(arrival.index)

    def _finish(self, arrival: Arrival[P], whole: bool, now: float) -> None:
        buffer = self._unfinished.pop(arrival, None)
        if buffer is None:
            arrival.pool.free(arrival.index)
        elif whole:
            self._core.rows_arrived(buffer, arrival.flag, now)
        else:
            self._core.rows_lost(buffer, arrival.flag, now)

"""The ring is its own lease.

At every tick the head sends a heartbeat round the ring's hosts, and an agent forwards it only while
its assignment holds the ring. So a heartbeat that returns proves that no host had fenced the ring
when this agent forwarded it, and the lease runs from that moment:

- An agent reads its clock before it forwards a heartbeat, and never stamps that one again. Dating
  from receipt would let a heartbeat that sat in a socket through a pause revive a stale host.
- The head sees a heartbeat return. The others learn of that from a later heartbeat's `after`.
"""

from ringserve.host.stage.core import leased
from ringserve.protocol.ring import HeartbeatId


class Lease:
    def __init__(self) -> None:
        self.until = 0.0
        self._stamps: dict[HeartbeatId, float] = {}
        self._newest: dict[int, int] = {}
        """For each incarnation of the head, the newest heartbeat that was stamped."""

    def holds(self, now: float) -> bool:
        return leased(self.until, now)

    def stamp(self, heartbeat: HeartbeatId, now: float, length_s: float) -> bool:
        """Note a heartbeat that is about to be forwarded. An old one must not be: False."""
        incarnation, counter = heartbeat
        if counter <= self._newest.get(incarnation, 0):
            return False
        self._newest[incarnation] = counter
        self._stamps = {old: at for old, at in self._stamps.items() if at + length_s > now}
        # Safeguard: a lease needs a heartbeat that returned
        self._stamps[heartbeat] = now
        return True

    def extend(self, returned: HeartbeatId | None, length_s: float) -> None:
        if returned in self._stamps:
            # Safeguard: a lease runs from the stamp
            self.until = max(self.until, self._stamps[returned] + length_s)

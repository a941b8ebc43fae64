"""Decides when the drain of a ring is finished. No other node can say that of a working ring.

The head of a ring that drains or rests closes as soon as it owes nothing, and after `DRAIN_S` in
any case. A closed head starts no further answer, so a gateway that has not heard of the drain
cannot prolong it. An answer that has begun may always go on, and may be replayed.
"""

from dataclasses import dataclass

from ringserve.protocol.sessions import DRAIN_S, RETURN_S, Open


@dataclass(slots=True)
class Closing:
    closed: bool = False
    drained_s: float = 0
    """For how long the ring has served since it began to drain or rest."""
    lingers: bool = False
    """A client whose stream was cut keeps the head open, as a running answer does."""
    _sequence: int = 0
    """That of the newest assignment, or 0 while the ring is in service."""
    _unbroken_s: float = 0
    """For how long the ring has served without a break."""

    def assigned(self, sequence: int, *, leaving: bool, lingers: bool = False) -> None:
        self._sequence = sequence if leaving else 0
        self.lingers = lingers
        if not leaving:
            self.closed = False
            self.drained_s = 0

    def tick(self, served_s: float, *, owes: bool) -> None:
        self._unbroken_s = self._unbroken_s + served_s if served_s > 0 else 0
        if self._sequence:
            self.drained_s += served_s
            self.closed |= self._is_idle(owes) or self.drained_s >= DRAIN_S

    def is_finished(self, *, owes: bool) -> bool:
        return self.closed and self._is_idle(owes)

    def _is_idle(self, owes: bool) -> bool:
        # A head that has just recovered has no sessions, although its streams wait at the gateways.
        return not owes and self._unbroken_s >= RETURN_S

    def refuses(self, request: Open) -> bool:
        """A gateway with a newer assignment than the head's has heard that the rest is over."""
        is_new = not request.generated and request.purpose != "trial"
        return self.closed and is_new and request.in_service_at <= self._sequence

"""When a ring that drains or rests stops taking requests from gateways that have not heard so.

A gateway that is cut off from the loader goes on using the ring, and tells the loader nothing. So
the head closes itself once it is empty, and the loader takes it for idle only after it has said so.
It closes after `OPEN_S` in any case, or such a gateway could keep it busy for ever.
Gateways that have heard answer for their own requests. An answer that has begun may always go on.
"""

from dataclasses import dataclass

from ringserve.protocol.sessions import RETURN_S, Open

OPEN_S = 170.0
"""Less than the loader's `UNHEARD_S`, after which a head that is still open loses its answers."""


@dataclass(slots=True)
class Closing:
    closed: bool = False
    _sequence: int = 0
    """Of the newest assignment, if by that the ring drains or rests."""
    served_s: float = 0
    _settled_s: float = 0
    """For how long it has since served, in all and without a break."""

    def assigned(self, sequence: int, *, leaving: bool) -> None:
        self._sequence = sequence if leaving else 0
        if not leaving:
            self.closed = False
            self.served_s = self._settled_s = 0

    def tick(self, served_s: float, *, empty: bool) -> None:
        if not self._sequence:
            return
        self.served_s += served_s
        # A head that has just recovered has no sessions, although its streams wait at the gateways.
        self._settled_s = self._settled_s + served_s if served_s > 0 else 0
        self.closed |= (empty and self._settled_s >= RETURN_S) or self.served_s >= OPEN_S

    def refuses(self, request: Open) -> bool:
        """A gateway with a newer assignment than the head's has heard that the rest is over."""
        if request.generated or not self._sequence:
            return False
        return self.closed and 0 < request.in_service_at < self._sequence

"""Keeps the places of begun streams whose connections have closed, for `HOLD_S`.

Such a stream's work stops at once, since its client may have left for good. If it is sent again, it
is not refused for load. It may find its tenant at a limit, which must still hold. It then gets the
next free seat, because the tenant's new requests are refused for as long as it keeps asking. So
does a stream that has lost another ring along with its gateway.

Times are by the head's clock of time served.
"""

from ringserve.protocol.sessions import HOLD_S

ASKING_S = 3.0
"""A stream that lacks a seat asks again within this long, unless its client has left."""


class Cuts:
    def __init__(self) -> None:
        self._until: dict[bytes, float] = {}
        """By request, soonest first."""
        self._asking: dict[str, dict[bytes, float]] = {}
        """By tenant and request, when each last found no seat."""
        self.is_owed_beside = False
        """Another head of this ring owes a seat to the tenant whose session is being judged."""

    @property
    def any_asks(self) -> bool:
        return any(self._asking.values())

    def __contains__(self, request: bytes) -> bool:
        return request in self._until

    def asks(self, request: bytes) -> bool:
        return any(request in asked for asked in self._asking.values())

    def add(self, request: bytes, served_s: float) -> None:
        self._until.pop(request, None)
        self._until[request] = served_s + HOLD_S

    def lacks_seat(self, tenant: str, request: bytes, served_s: float) -> None:
        self.add(request, served_s)
        self._asking.setdefault(tenant, {})[request] = served_s

    def seated(self, tenant: str, request: bytes) -> None:
        self._asking.get(tenant, {}).pop(request, None)

    def is_owed_a_seat(self, tenant: str) -> bool:
        return bool(self._asking.get(tenant))

    def expire(self, served_s: float) -> None:
        while self._until and self._until[first := next(iter(self._until))] < served_s:
            del self._until[first]
        self._asking = {
            tenant: {request: at for request, at in asked.items() if served_s < at + ASKING_S}
            for tenant, asked in self._asking.items()
            if asked
        }

"""Dates each request, and refuses a resend that is too old for the ledger to recognise.

- A request's *birth* is when it was first sent, on the cluster's clock. The birth is part of the
  request id, so a client that edits it in a completion id only makes a new request, with a bill.
- The ledger's *horizon* is a time since which it remembers every request. A resend that was born
  after the horizon is thus never billed twice, and an older one is refused.
- An id or key from a release that had no births counts as born when its load was saved.
"""

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.requests import Request
from ringserve.idempotency.rules import birth_at
from ringserve.protocol.control import Load
from ringserve.protocol.usage import NEVER, Sending

RECENT_S = 300.0
"""The horizon is always older than this, so a younger resend need not wait for the ledger."""
AHEAD_S = 60.0
"""How far the birth in a completion id may lie ahead of the clock. The ledger would keep the
details of a later one for as long as its client liked."""


class Births:
    def __init__(self) -> None:
        self.loader_clock = -NEVER, NEVER
        """The least and the most by which the loader's Unix time is ahead of `now`."""
        self.horizon: float | None = None
        """None until the ledger has been heard."""

    @property
    def earliest(self) -> int:
        """No new request is born before this, even if the clock has been set back."""
        return birth_at(self.horizon or 0)

    def arrived_at(self, request: Request) -> float:
        """This machine's clock counts only as far as it agrees with the loader's."""
        least, most = (request.arrived_at + ahead for ahead in self.loader_clock)
        return min(max(request.arrival.unix_time, least), most)

    def admit(self, request: Request, load: Load) -> bool:
        """Whether the request may have a session now. Raise if waiting cannot help."""
        arrived_at = self.arrived_at(request)
        if request.born is None:
            request.rename(request.input_hash, max(birth_at(arrived_at), self.earliest, 1))
        if not request.arrival.key or request.made:
            return True
        born_at = request.born_at(load)
        if request.origin:
            request.sending = Sending.RESENT
        elif born_at < request.arrived_at + self.loader_clock[0]:  # Not by its own lookup.
            request.sending = Sending.UNANSWERED
        is_from_client = request.born and request.origin and not request.origin.bound_at
        is_ahead = is_from_client and born_at > max(arrived_at, self.horizon or 0) + AHEAD_S
        if self.horizon is None:
            return not is_ahead and born_at >= arrived_at - RECENT_S
        if born_at < self.horizon:
            text = "this request was first sent too long ago to be sent again; use a new key"
            raise ApiError("resend_expired", text)
        if is_ahead:
            text = "this completion id is dated after the cluster's clock; use a new key"
            raise ApiError("resend_expired", text)
        return True

"""Dates each request, and refuses a resend that is too old for the ledger to recognise.

- A request's *birth* is when it was first sent, on the cluster's clock. The birth is part of the
  request id, so a client that edits it in a completion id only makes a new request, with a bill.
- The ledger's *horizon* is a time since which it remembers every request. A resend that was born
  after the horizon is thus never billed twice, and an older one is refused.
- An id or key from a release that had no births counts as born when its load was saved.
- A gateway confirms no horizon past an open request that is a resend, or has been given to a ring.
  Any other may wait for days, so it holds nothing back, and is born again when it starts.
"""

from collections.abc import Callable

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.requests import KeyState, Request
from ringserve.idempotency.rules import birth_at
from ringserve.protocol.control import Load
from ringserve.protocol.usage import NEVER, Sending

RECENT_S = 300.0
"""The horizon is always older than this, so a younger resend need not wait for the ledger."""
AHEAD_S = 60.0
"""How far the birth in a completion id may lie ahead of the clock. The ledger would keep the
details of a later one for as long as its client liked. An event id that a gateway has written
is no such edit, and may be from a clock that has since been corrected."""


class Births:
    def __init__(self, is_true_resume: Callable[[Request], bool]) -> None:
        self._is_true_resume = is_true_resume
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

    def admit(self, now: float, request: Request, load: Load) -> bool:
        """Whether the request may go on towards a session. Raise if waiting cannot help."""
        if request.born is None:
            request.rename(request.input_hash, self._birth(now, request))
        if not request.arrival.key or request.made:
            return True
        born_at = request.born_at(load)
        if request.origin:
            request.sending = Sending.RESENT
        elif born_at < request.arrived_at + self.loader_clock[0]:  # Not by its own lookup.
            request.sending = Sending.UNANSWERED
        if request.holds_horizon_at < NEVER:
            return True
        arrived_at = self.arrived_at(request)
        is_from_client = request.born and request.origin and not request.origin.bound_at
        is_ahead = is_from_client and born_at > max(arrived_at, self.horizon or 0) + AHEAD_S
        is_ahead = is_ahead and not self._is_true_resume(request)
        if self.horizon is None:
            if is_ahead or born_at < arrived_at - RECENT_S:
                return False
        elif request.origin and born_at < self.horizon:
            text = "this request was first sent too long ago to be sent again; use a new key"
            raise ApiError("resend_expired", text)
        elif is_ahead:
            text = "this completion id is dated after the cluster's clock; use a new key"
            raise ApiError("resend_expired", text)
        if request.origin:
            request.holds_horizon_at = born_at
        return True

    def is_stale(self, now: float, request: Request) -> bool:
        """Whether an admitted request has waited so long that it needs a new birth to start.

        Another sending of a key may have run rows, so a key keeps its birth for as long as it can.
        """
        born = request.born or 0
        is_old = not request.arrival.key and born < self._birth(now, request) - 1000 * RECENT_S
        return request.holds_horizon_at == NEVER and (is_old or born < self.earliest)

    def renew(self, request: Request) -> None:
        """Have a request that has no draft born again: by `admit`, or with a key by the store."""
        request.born = None
        if request.arrival.key:
            request.key_state = KeyState.UNKNOWN

    def _birth(self, now: float, request: Request) -> int:
        unix_time = self.arrived_at(request) + (now - request.arrived_at)
        return max(birth_at(unix_time), self.earliest, 1)

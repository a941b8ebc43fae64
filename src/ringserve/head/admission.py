"""Whether a ring takes a new prompt, or refuses it at once.

- A prompt is refused if it would wait too long for prefill or for room in the cache. The wait is
  that of its own tenant, so one tenant's flood gets no other tenant refused.
- A burst waits, for most of `queue_s`, and so does the backlog of a reload. But a queue that keeps
  overflowing would make every prompt late. Its tenant is then *overloaded*, and gets only the
  prompts that can be on time, until hardly any are refused.
- A full ring keeps some sessions in reserve for tenants that are below their share of them.
- What was accepted before is not refused for load, since its client may be in mid-answer.
"""

import math
from dataclasses import dataclass

from ringserve.head.session import Session
from ringserve.head.work import Work
from ringserve.plan.schema import Limits
from ringserve.protocol.ring import Lane
from ringserve.rows import MAX_SESSIONS

ACCEPTED_QUEUE = 0.8
"""The longest expected wait, as a share of `queue_s`. The rest is for error in the estimate, so
that few prompts are accepted only to be refused when `queue_s` is up."""
LATE_QUEUE = 0.75
"""A prompt that will be late anyway lets others pass until this share of `queue_s` has gone. The
longer that is, the fewer of them a burst makes late."""
BUSY_QUEUE = 0.15
"""A wait of this share of `first_token_s` is always accepted, so that the ring never runs dry."""
RESERVED_SESSIONS = 0.25
"""Of `sessions`, on top of it."""
MEMORY_S = 2.0
"""How long the queue's speed, and a tenant's refusals, are remembered. Refusals must also go on
for this long before they count as overload."""
LEAST_ACHIEVED = 0.1
CALM_REFUSALS = 0.02
"""Overload ends when no more than this share of a tenant's recent prompts was refused."""


@dataclass(slots=True)
class _Overflow:
    """A tenant's prompts since its queue first overflowed, with the older ones fading."""

    since: float
    offered: float = 0
    refused: float = 0
    overloaded: bool = False


class Admission:
    def __init__(self, work: Work) -> None:
        self._work = work
        self._achieved = 1.0
        """The share of the planner's rate at which a standing queue has lately moved. The planner
        knows nothing of a full cache."""
        self._rows_served = 0
        self._overflows: dict[str, _Overflow] = {}

    def tick(self, limits: Limits, served_s: float) -> None:
        waiting = self._work.waiting
        rows_per_s = self._work.capacity.prefill_rows_per_s
        moved_s = (waiting.rows_served - self._rows_served) / rows_per_s
        self._rows_served = waiting.rows_served
        if waiting.rows / rows_per_s < BUSY_QUEUE * limits.first_token_s:
            moved_s = served_s
        achieved = self._achieved + (moved_s - self._achieved * served_s) / MEMORY_S
        self._achieved = min(max(achieved, LEAST_ACHIEVED), 1)
        kept = math.exp(-served_s / MEMORY_S)
        for tenant, overflow in list(self._overflows.items()):
            overflow.offered *= kept
            overflow.refused *= kept
            if overflow.refused < CALM_REFUSALS * max(overflow.offered, 1):
                del self._overflows[tenant]

    def set_deadlines(self, session: Session, limits: Limits, now: float) -> None:
        allowed_s = limits.first_token_s + len(session.tokens) * limits.first_token_row_ms / 1000
        session.token_due = now - session.request.waited_s + allowed_s
        prefill_s = session.unsent_rows / self._work.capacity.prefill_rows_per_s
        # Ranks below 0 are for sessions that were interrupted.
        session.rank = max(session.token_due - prefill_s, 0)
        session.late_rank = now + LATE_QUEUE * limits.queue_s
        if session.request.purpose == "warm":
            session.rank = session.late_rank

    def refusal(self, session: Session, limits: Limits, now: float) -> float | None:
        """Return None to accept the session, or else how long its client should stay away."""
        work = self._work
        if len(work.sessions) >= MAX_SESSIONS:
            return 1
        if session.resumed or session.request.purpose == "trial":
            return None
        rows_per_s = work.capacity.prefill_rows_per_s * self._achieved
        if session.request.purpose == "warm":
            is_idle = work.waiting.rows / rows_per_s < BUSY_QUEUE * limits.first_token_s / 2
            return None if is_idle and work.cache.held < work.cache.size / 2 else 1
        # Safeguard: the limit on sessions
        if not self._has_seat(session, limits):
            return 1
        wait_s = work.waiting.rows_ahead(session.tenant) / rows_per_s
        wait_s = max(wait_s, session.opened_at - work.waiting.waits_since(session.tenant))
        longest_s = self._longest_wait_s(session, limits, now)
        # Safeguard: a long wait is refused at once
        accepted = wait_s <= longest_s
        # Safeguard: a prompt that would find no room is refused at once
        accepted &= work.will_have_room(session, longest_s / work.capacity.inter_token_s)
        self._count(session, accepted)
        return None if accepted else max(1, wait_s / 2)

    def _has_seat(self, session: Session, limits: Limits) -> bool:
        tenant = session.tenant
        if 0 < tenant.share.sessions <= tenant.sessions:
            return False
        if 0 < tenant.share.cache_rows <= tenant.tokens:
            return False
        most = limits.sessions
        if tenant.sessions + 1 <= self._work.share_of(tenant) * limits.sessions:
            most += int(RESERVED_SESSIONS * limits.sessions)
        return len(self._work.sessions) < most

    def _longest_wait_s(self, session: Session, limits: Limits, now: float) -> float:
        longest_s = ACCEPTED_QUEUE * limits.queue_s
        overflow = self._overflows.get(session.tenant.name)
        if overflow and overflow.overloaded:
            slack_s = session.rank - now - self._work.capacity.transit_s[Lane.PREFILL]
            # Half is kept for error. While prompts outrun the ring, a short queue keeps it busy.
            return min(longest_s, max(slack_s / 2, BUSY_QUEUE * limits.first_token_s))
        return longest_s

    def _count(self, session: Session, accepted: bool) -> None:
        overflow = self._overflows.get(session.tenant.name)
        if overflow is None:
            if accepted:
                return
            overflow = self._overflows[session.tenant.name] = _Overflow(session.opened_at)
        overflow.offered += 1
        if not accepted:
            overflow.refused += 1
            overflow.overloaded |= session.opened_at > overflow.since + MEMORY_S

"""Whether a ring takes a new prompt, or refuses it at once.

- A prompt is refused if it would wait too long for prefill or for room in the cache. The wait is
  that of its own tenant, so a flood gets no other tenant refused.
- A burst waits, for most of `queue_s`. So do the backlog of a reload, and a fixed set of clients
  that each wait for their answers.
- A queue that keeps growing or overflowing would make every prompt late. Its tenant is then
  *overloaded*, and may wait only about as long as leaves its prompts on time.
- A full ring keeps some sessions in reserve for tenants that are below their share of them.
- What was accepted before is not refused for load, since its client may be in mid-answer.

journal/decisions/overload.md has the measurements.
"""

import math
from collections import deque
from dataclasses import dataclass

from ringserve.plan.schema import Limits

from ringserve.head.session import Session
from ringserve.head.work import Work
from ringserve.rows import MAX_SESSIONS

ACCEPTED_QUEUE = 0.8
"""The longest expected wait, as a share of `queue_s`. The rest is for error in the estimate, so
that few prompts are accepted only to be refused when `queue_s` is up."""
LATE_QUEUE = 0.75
"""A prompt that will be late anyway lets others pass until this share of `queue_s` has gone. The
longer that is, the fewer of them a burst makes late."""
GROWING_QUEUE = 0.2
"""A wait past this share of `queue_s` is overload, if the queue has stood and grown."""
LEAST_GROWTH = 0.05
"""Of `queue_s`. The queue has been this long throughout `TREND_SAMPLES`, and has grown by as much.
A burst fails the first test, and a fixed set of clients the second."""
TREND_SAMPLES = 6
OWN_TIME_SHARE = 0.5
"""How much of its own prefill time a prompt's rank allows for. With none, a passing overload makes
mostly long prompts late, and with all of it mostly short ones."""
WARMING_S = 30.0
"""For this long after a start or a reload the cache is cold, so a growing queue says little."""
BUSY_QUEUE = 0.15
"""A wait of this share of `first_token_s` is always accepted, so that the ring never runs dry."""
RESERVED_SESSIONS = 0.25
"""Of `sessions`, on top of it."""
MEMORY_S = 2.0
"""The time over which the queue's speed and growth are judged, and that refusals must last."""
LEAST_ACHIEVED = 0.1
FIRST_WAIT = 0.5
"""An overloaded tenant's longest wait begins at this share of `first_token_s`."""
LATE_FACTOR = 0.5
ACCEPTED_FACTOR = 1.003
"""What that wait is multiplied by when it has made a prompt late, and for each accepted prompt."""
FLOODED_GAP = 0.97
CALM_S = 15.0
"""While nothing is refused, that wait grows e-fold in this time."""


@dataclass(slots=True)
class _Pressure:
    """A tenant whose prompts have lately been refused. Times are by the clock of time served."""

    since: float
    refused_at: float
    longest_wait_s: float = math.inf
    """Finite while it is overloaded."""
    shortened_at: float = 0


class Admission:
    def __init__(self, work: Work, served_s: float) -> None:
        self._work = work
        self._born_at = served_s
        self._warm_at = served_s + WARMING_S
        self._served_s = served_s
        """The head's clock of time served."""
        self._achieved = 1.0
        """The share of the planner's rate at which a standing queue has lately moved. The planner
        knows nothing of a full cache."""
        self._rows_served = 0
        self._backlogs = deque([0], maxlen=TREND_SAMPLES)
        """The waiting rows, every `MEMORY_S`."""
        self._shared_slot = False
        self._pressures: dict[str, _Pressure] = {}

    def tick(self, limits: Limits, served_s: float) -> None:
        waiting = self._work.waiting
        if (self._served_s + served_s) // MEMORY_S > self._served_s // MEMORY_S:
            self._backlogs.append(waiting.rows - waiting.replay_rows)
        self._served_s += served_s

        rows_per_s = self._work.capacity.prefill_rows_per_s
        moved_s = (waiting.rows_served - self._rows_served) / rows_per_s
        self._rows_served = waiting.rows_served
        if waiting.rows / rows_per_s < BUSY_QUEUE * limits.first_token_s:
            moved_s = served_s
        achieved = self._achieved + (moved_s - self._achieved * served_s) / MEMORY_S
        self._achieved = min(max(achieved, LEAST_ACHIEVED), 1)

        if self._work.shares_slot and not self._shared_slot:
            self._pressures.clear()  # A reload's backlog must not be blamed on an earlier spell.
        self._shared_slot = self._work.shares_slot
        if self._shared_slot:
            self._warm_at = self._served_s + WARMING_S
        for session in waiting if self._pressures else ():
            pressure = self._pressures.get(session.tenant.name)
            # A prompt from before the last change says nothing about the present wait.
            if pressure and session.stepped_back and session.opened_at > pressure.shortened_at:
                pressure.longest_wait_s *= LATE_FACTOR
                pressure.shortened_at = self._served_s
        for tenant, pressure in list(self._pressures.items()):
            if self._served_s > pressure.refused_at + MEMORY_S:
                pressure.longest_wait_s *= math.exp(served_s / CALM_S)
                if pressure.longest_wait_s >= ACCEPTED_QUEUE * limits.queue_s:
                    del self._pressures[tenant]

    @property
    def inter_token_s(self) -> float:
        """How far a stream's deadline moves with each token.

        The planner leaves streams hardly any margin, so that prefill gets the most room. That is a
        poor trade for the other tenants while the room goes to a flood.
        """
        is_flooded = bool(self._pressures) and len(self._work.tenants) > 1
        return self._work.capacity.inter_token_s * (FLOODED_GAP if is_flooded else 1)

    def set_deadlines(self, session: Session, limits: Limits, now: float) -> None:
        allowed_s = limits.first_token_s + len(session.tokens) * limits.first_token_row_ms / 1000
        session.token_due = now - session.request.waited_s + allowed_s
        prefill_s = session.unsent_rows / self._work.capacity.prefill_rows_per_s
        # Ranks below 0 are for sessions that were interrupted.
        session.rank = max(session.token_due - OWN_TIME_SHARE * prefill_s, 0)
        session.late_rank = now + LATE_QUEUE * limits.queue_s
        if session.request.purpose == "warm":
            session.rank = session.late_rank

    def refusal(self, session: Session, limits: Limits, trip_s: float) -> float | None:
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
        if work.predecessor_sessions and self._served_s < self._born_at + limits.queue_s:
            wait_s = 0  # Its few rounds beside the old head's are no basis for an estimate.
        wait_s = max(wait_s, session.opened_at - work.waiting.waits_since(session.tenant))
        longest_s = self._longest_wait_s(session.tenant.name, wait_s, limits)
        # Safeguard: a long wait is refused at once
        accepted = wait_s <= longest_s
        steps = longest_s / max(trip_s, 1e-6)
        # Safeguard: a prompt that would find no room is refused at once
        accepted = accepted and work.will_have_room(session, steps)
        self._count(session.tenant.name, accepted, limits)
        return None if accepted else max(1, wait_s / 2)

    def _overload(self, tenant: str, limits: Limits) -> None:
        pressure = self._pressures.setdefault(tenant, _Pressure(self._served_s, self._served_s))
        if pressure.longest_wait_s == math.inf:
            pressure.longest_wait_s = FIRST_WAIT * limits.first_token_s
            pressure.shortened_at = self._served_s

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

    def _longest_wait_s(self, tenant: str, wait_s: float, limits: Limits) -> float:
        # A round's prefill leaves all at once, so the queue must last a round and a little.
        least_s = max(BUSY_QUEUE * limits.first_token_s, 1.5 * self._work.capacity.inter_token_s)
        if wait_s > GROWING_QUEUE * limits.queue_s and self._keeps_growing(limits):
            self._overload(tenant, limits)
        pressure = self._pressures.get(tenant)
        if pressure is None:
            return ACCEPTED_QUEUE * limits.queue_s
        pressure.longest_wait_s = max(pressure.longest_wait_s, least_s)
        return min(pressure.longest_wait_s, ACCEPTED_QUEUE * limits.queue_s)

    def _keeps_growing(self, limits: Limits) -> bool:
        if self._served_s < self._warm_at:
            return False
        least = LEAST_GROWTH * limits.queue_s * self._work.capacity.prefill_rows_per_s
        backlogs = list(self._backlogs)
        return min(backlogs) > least and min(backlogs[-2:]) > max(backlogs[:2]) + least

    def _count(self, tenant: str, accepted: bool, limits: Limits) -> None:
        pressure = self._pressures.get(tenant)
        if accepted:
            if pressure:
                pressure.longest_wait_s *= ACCEPTED_FACTOR
        elif pressure is None:
            self._pressures[tenant] = _Pressure(self._served_s, self._served_s)
        else:
            pressure.refused_at = self._served_s
            if self._served_s > pressure.since + MEMORY_S:
                self._overload(tenant, limits)

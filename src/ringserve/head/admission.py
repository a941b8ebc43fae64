"""Whether a ring takes a new prompt, or refuses it at once.

A prompt is accepted if its predicted wait fits. The wait is its own tenant's, at the rate that the
ring has now, so a flood gets no other tenant refused. What fits depends on the tenant's backlog:

- As a rule, `queue_s`.
- A backlog that will not grow may be several times as long: a burst, what a recovery has held up,
  or a fixed set of clients that each wait for their answers. Its prompts are *deferred*: they run
  in the time that newer prompts leave.
- A backlog that keeps growing or overflowing would make every prompt late. Its tenant is then
  *overloaded*, and its queue is kept so short that the prompts in it are on time.

A backlog is forgotten once it has cleared and refusals have stopped. An answer that has begun is
never refused for load.

Gateways end whatever has stood still for too long. So a session that has started is *pressed* once
its share may no longer be enough. A begun answer then has what it needs ahead of all prefill and
most streams. A prompt goes ahead only of its own tenant's, and takes nothing of another's share. In
a full cache, both take their turn from running answers. journal/admission.md has the measurements.
"""

import math
from collections import Counter
from dataclasses import dataclass

from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.work import Work
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import MAX_BATCH_ROWS, MAX_SESSIONS

USABLE = 0.8
"""Of any longest wait. The rest is for error in the prediction."""
DEFERRED_QUEUES = 4
"""Times `queue_s`. It lets 800 clients start together, and outlasts the replay of a busy ring."""
BACKLOG = 0.5
"""A wait past this share of `first_token_s` is a backlog."""
OVERLOAD_ROUNDS = 1.5
"""The longest wait in an overload. A round's prefill leaves all at once, so a queue that did not
last a round and a little would let the ring run dry."""
BURST_S = 2.0
"""What arrives within this time is a burst. Refusals that go on for longer are overload."""
GROWTH = 1.05
"""A backlog may grow for `queue_s`. After that, its tenant's sessions may grow by this factor."""
CALM_S = 5.0
"""Overload is over after this long with no refusal."""
OWN_TIME_SHARE = 0.5
"""How much of its own prefill time a prompt's deadline allows for. With none, a passing overload
makes mostly long prompts late, and with all of it mostly short ones."""
LONG_SILENCE = 0.5
"""Of `stall_s`. A tenant whose next replay has been silent for longer is behind: it gets no new
prompt in, and the other tenants' streams give up their pace to its replays."""
RESERVED_SESSIONS = 0.25
"""Of `sessions`, on top of it, for tenants that are below their share."""
FEW_RIVALS = 8
"""So many tenants' queues get no other tenant refused, however slow the ring seems."""
PRESSED_SPEED = 0.6
"""Of the ring's top speed: what sessions that are pressed are sure to get."""
LEADING_SPEED = 0.75
"""Of the same: what they get as a rule, with all of each step's prefill."""
MOST_PRESSED_SHARE = 7 / 8
"""Of a step's prefill, while other sessions wait."""
LONG_PROMPT_SPEED = 0.4
"""Of the top speed. A prompt that this would not read in the longest silence is given longer."""


@dataclass(slots=True)
class _Backlog:
    """A spell in which one tenant's prompts wait long. Times are by the clock of time served."""

    since: float
    most_sessions: int = 0
    most_wait_s: float = 0
    """The most of each that the tenant had while the backlog was free to grow."""
    first_refusal: float = math.inf
    last_refusal: float = -math.inf

    @property
    def overloaded(self) -> bool:
        return self.last_refusal > self.first_refusal + BURST_S


class Admission:
    """Judges the new sessions of one ring."""

    def __init__(self, work: Work, served_s: float) -> None:
        self._work = work
        self._served_s = served_s
        """The head's clock of time served."""
        self._backlogs: dict[str, _Backlog] = {}

    def judge(self, session: Session, limits: Limits, trip_s: float, now: float) -> float | None:
        """Give a new session its deadlines. To refuse it, return when its client should retry."""
        work = self._work
        self._set_deadlines(session, limits, now)
        if len(work.sessions) >= MAX_SESSIONS:
            return 1
        if session.priority is Priority.WARMING:
            is_idle = work.waiting.rows <= work.capacity.round_rows
            return None if is_idle and work.cache.held < work.cache.size / 2 else 1
        is_trial = session.request.purpose == "trial"
        # Safeguard: the limit on sessions
        if not (is_trial or session.request.generated) and not self._has_seat(session, limits):
            return 1
        if session.resumed or is_trial:
            if session.priority is Priority.PROMPT and now > session.token_due:
                self._defer(session, limits, now)
            return None
        if session.tenant.is_behind or self._has_too_many_rivals(session, limits):
            return max(1, limits.queue_s / 2)

        backlog = self._backlogs.get(session.tenant.name) or _Backlog(self._served_s)
        wait_s = self._wait_s(session.tenant, work.waiting.rows_ahead(session.tenant))
        longest_s = USABLE * limits.queue_s
        if backlog.overloaded or self._keeps_growing(backlog, session.tenant, wait_s, limits):
            longest_s = min(longest_s, OVERLOAD_ROUNDS * work.capacity.inter_token_s)
        elif self._may_defer(backlog, wait_s, limits):
            self._defer(session, limits, now)
            wait_s = self._wait_s(
                session.tenant, work.waiting.rows_ahead(session.tenant, deferred=True)
            )
            longest_s *= DEFERRED_QUEUES
        # Safeguard: a long wait is refused at once
        accepted = wait_s <= longest_s
        # Safeguard: a prompt that would find no room is refused at once
        if accepted and work.room.will_fit(session, longest_s / max(trip_s, 1e-6)):
            return None
        self._backlogs[session.tenant.name] = backlog
        backlog.first_refusal = min(backlog.first_refusal, self._served_s)
        backlog.last_refusal = self._served_s
        return max(1, wait_s / 2)

    def _has_too_many_rivals(self, session: Session, limits: Limits) -> bool:
        """A tenant with no queue has the next turn, but so do thousands of others."""
        waiting = self._work.waiting
        most_rows = USABLE * limits.queue_s * self._work.capacity.prefill_rows_per_s
        most_rows = max(most_rows, FEW_RIVALS * MAX_BATCH_ROWS)
        if waiting.rows <= most_rows or waiting.rows_of(session.tenant):
            return False
        return waiting.rows_in_turns_of(min(session.unsent_rows, MAX_BATCH_ROWS)) > most_rows

    def _wait_s(self, tenant: Tenant, rows: float) -> float:
        """The predicted wait of a new prompt with that many rows ahead of it."""
        waiting, capacity = self._work.waiting, self._work.capacity
        rows += min(rows, capacity.rival_rows)
        # A queue can also stand still, for want of room in the cache or among the streams.
        waited_s = self._served_s - waiting.waits_since(tenant)
        return max(rows / capacity.prefill_rows_per_s, waited_s)

    def _keeps_growing(
        self, backlog: _Backlog, tenant: Tenant, wait_s: float, limits: Limits
    ) -> bool:
        """Both the sessions and the wait must have grown.

        The wait of a fixed set of clients comes in waves. And the sessions of a new generation grow
        even while its backlog shrinks, as it takes over from the old one.
        """
        is_old = self._served_s > backlog.since + limits.queue_s
        has_grown = tenant.sessions > GROWTH * backlog.most_sessions
        return is_old and has_grown and wait_s > max(backlog.most_wait_s, limits.first_token_s)

    def _may_defer(self, backlog: _Backlog, wait_s: float, limits: Limits) -> bool:
        age_s = self._served_s - backlog.since
        longest_s = USABLE * limits.queue_s
        if wait_s < limits.first_token_s:
            return False
        if age_s < BURST_S:
            return wait_s > longest_s / 2  # The other half stays free for what follows the burst.
        return age_s > limits.queue_s and wait_s > longest_s

    def _set_deadlines(self, session: Session, limits: Limits, now: float) -> None:
        allowed_s = limits.first_token_s + len(session.tokens) * limits.first_token_row_ms / 1000
        session.token_due = now - session.request.waited_s + allowed_s
        prefill_s = session.unsent_rows / self._work.capacity.prefill_rows_per_s
        session.deadline = session.token_due - OWN_TIME_SHARE * prefill_s
        # The longer a late prompt lets others pass, the fewer of them it makes late.
        session.late_deadline = now + limits.queue_s

    def _defer(self, session: Session, limits: Limits, now: float) -> None:
        session.deferred = session.late = True
        session.deadline = now
        session.postpone(USABLE * DEFERRED_QUEUES * limits.queue_s)

    def _has_seat(self, session: Session, limits: Limits) -> bool:
        tenant = session.tenant
        if 0 < tenant.share.sessions <= tenant.sessions:
            return False
        if 0 < tenant.share.cache_rows <= tenant.tokens:
            return False
        free = limits.sessions - len(self._work.sessions)
        if free > 0:
            return True
        if tenant.sessions + 1 > self._work.tenants.share_of(tenant) * limits.sessions:
            return False
        # Of the reserve's second half a tenant leaves as many as it has, so later ones find some.
        reserve = int(RESERVED_SESSIONS * limits.sessions)
        return free + reserve > min(tenant.sessions, reserve // 2)

    # Time

    def tick(self, limits: Limits, served_s: float) -> None:
        self._served_s += served_s
        work = self._work
        self._watch_backlogs(limits)
        work.shares.flooded = any(backlog.overloaded for backlog in self._backlogs.values())
        long_ago = self._served_s - LONG_SILENCE * limits.stall_s
        for tenant in work.tenants:
            tenant.is_behind = work.waiting.silent_since(tenant) < long_ago
            backlog = self._backlogs.get(tenant.name)
            tenant.flooded = bool(backlog and backlog.overloaded and work.waiting.rows_of(tenant))
        work.spend_turns(served_s)
        self._press(limits)
        if work.shares.has_replays:
            # All that a recovery holds up is one burst, which starts to wait when that is over.
            for backlog in self._backlogs.values():
                backlog.since = self._served_s
            for session in work.waiting:
                session.waits_since += served_s
        else:
            for tenant in work.tenants:
                has_prompts = work.waiting.waits_since(tenant) < math.inf
                tenant.stuck_s = tenant.stuck_s + served_s if has_prompts else 0

    def _press(self, limits: Limits) -> None:
        """Find the last session that would be late, and press it and all that are due before it.

        Answers are judged all together, and prompts with their own tenant's sessions alone.
        """
        waiting = self._work.waiting
        top_speed = self._work.capacity.most_rows_per_s
        rows_per_s = PRESSED_SPEED * top_speed
        long_ago = self._served_s - limits.longest_wait_s

        def counts(session: Session) -> bool:
            if session.ending.count or session.pressed:
                return True
            # A short prompt's own share will do, unless it has waited long already.
            is_large = session.unsent_rows > MAX_BATCH_ROWS or session.silent_since < long_ago
            return bool(session.attempt) and is_large and session.priority is not Priority.WARMING

        def counted_from(session: Session) -> float:
            rows = 0 if session.ending.count else len(session.tokens) - session.cached
            extra_s = rows / (LONG_PROMPT_SPEED * top_speed) - USABLE * limits.silence_s
            # However much time it has left, it must not stand still for the longest silence.
            latest = max(session.silent_since, session.read_at) + session.unsent_rows / rows_per_s
            return min(session.silent_since + max(0, extra_s), latest)

        since = {each: counted_from(each) for each in filter(counts, waiting)}
        # Those of one loss go shortest first.
        begun = sorted(since, key=lambda each: since[each] + each.unsent_rows / rows_per_s)
        rows = count = 0
        needed_speed = 0.0
        own_rows: Counter[Tenant] = Counter()
        own_count: Counter[Tenant] = Counter()
        for place, session in enumerate(begun, 1):
            rows += session.unsent_rows
            own_rows[session.tenant] += session.unsent_rows
            left_s = since[session] + USABLE * limits.silence_s - self._served_s
            speed = rows / left_s if left_s > 0 else math.inf
            needed_speed = max(needed_speed, speed)
            if speed > rows_per_s and session.ending.count:
                count = place
            if own_rows[session.tenant] > rows_per_s * left_s:
                own_count[session.tenant] = place
        share = needed_speed / (LEADING_SPEED * top_speed)
        self._work.shares.pressed_share = min(share, MOST_PRESSED_SHARE)
        for place, session in enumerate(begun):
            session.pressed |= place < (
                count if session.ending.count else own_count[session.tenant]
            )
            session.has_turn = session.pressed and session.silent_since < long_ago
        self._work.shares.prompts_block = not self._work.allocator.turns and any(
            each.ending.count and each.has_turn and each.lacks_room for each in begun
        )
        waiting.press((session for session in begun if session.pressed), self._work.shares.leads)

    def _watch_backlogs(self, limits: Limits) -> None:
        backlogged = {
            tenant.name: (tenant.sessions, wait_s)
            for tenant, rows in self._work.waiting.rows_ahead_of_each()
            if (wait_s := self._wait_s(tenant, rows)) > BACKLOG * limits.first_token_s
        }
        for name, backlog in list(self._backlogs.items()):
            if self._served_s > backlog.last_refusal + CALM_S:
                backlog.first_refusal = math.inf
                if name not in backlogged:
                    del self._backlogs[name]
        for name, (sessions, wait_s) in backlogged.items():
            backlog = self._backlogs.setdefault(name, _Backlog(self._served_s))
            if self._served_s <= backlog.since + limits.queue_s:
                backlog.most_sessions = max(backlog.most_sessions, sessions)
                backlog.most_wait_s = max(backlog.most_wait_s, wait_s)

    def overdue(self, limits: Limits) -> list[Session]:
        """The prompts whose wait was predicted wrongly, and which must be refused after all."""
        oldest = self._served_s - limits.queue_s

        def is_overdue(session: Session) -> bool:
            is_unstarted = session.priority is Priority.PROMPT and not session.attempt
            # Whatever the excuse, a client that has had nothing gets its answer in a stated time.
            since = session.opened_at if session.resumed else session.silent_since
            if is_unstarted and self._served_s - since > limits.longest_wait_s:
                return session.request.purpose != "trial"
            # Letting others pass excuses a long wait only while some do pass.
            is_stuck = session.tenant.stuck_s > limits.queue_s
            waits_since = session.opened_at if is_stuck else session.waits_since
            return session.refusable and waits_since < oldest

        return [each for each in self._work.waiting if is_overdue(each)]

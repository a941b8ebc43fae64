"""Whether a ring takes a new prompt as on time, takes it as late, or refuses it at once.

A prompt is on time if it and its tenant's other prompts can all meet their deadlines. Otherwise it
is late, and gets what the others leave. It is refused if its tenant's queue would take longer than
`queue_s` to read. Both are judged at the tenant's own share, over all generations on the devices,
so a flood gets no other tenant refused. `backlog` moves that limit.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from ringserve.head.backlog import Backlog
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.waiting import ORDER, TenantQueue
from ringserve.head.work import Work
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Lane
from ringserve.protocol.sessions import Holdings
from ringserve.rows import MAX_BATCH_ROWS, MAX_SESSIONS

SURE_RATE = 0.9
"""The share of the planned rate of prefill that a promise of being on time counts on."""
RATE_FALL_S = 5.0
"""A queue is read over many seconds, so its rate follows a fall in the planned one this slowly."""
OVERDUE_QUEUES = 3.0
"""Late prompts that take turns with the others are all read within so many times their queue."""
LEAST_ROUNDS = 1.5
"""The shortest limit on a queue. A round's prefill leaves all at once, so a queue that did not last
a round and a little would let the ring run dry."""
RESERVED_SESSIONS = 0.25
"""The share of `sessions` that is added to it, for tenants that are below their share."""
FEW_RIVALS = 8
"""So many tenants' queues get no other tenant refused, however slow the ring seems."""
MOST_WEIGHED = 64
"""A new prompt is judged against so many of a queue's last ones. Those before them count as a sum
of rows that is ahead of it, or a burst would cost the head its size squared."""
JUDGED_AGAIN_S = 36.0
JUDGED_UNTIL_S = 40.0
"""A prompt that has waited so long is refused if it would not start within the longest wait either.
After that its gateway has sent a stream's status line and can give no 429, so no guess ends it."""
MOST_WARMING = 256
"""The most sessions that only fill the prefix cache."""


class Admission:
    """Judges the new sessions of one ring."""

    def __init__(self, work: Work) -> None:
        self._work = work
        self._served_s = 0.0
        self._backlogs: dict[str, Backlog] = {}
        self._recent_rows_per_s = 0.0
        self._judged_again: list[TenantQueue] = []
        self._shut_out: set[Tenant] = set()

    def judge(self, session: Session, limits: Limits, trip_s: float, now: float) -> float | None:
        """Give a new session its deadlines. To refuse it, return when its client should retry."""
        work, request = self._work, session.request
        allowed_s = limits.first_token_s + _length_s(session, limits)
        session.deadline = session.token_due = now - request.waited_s + allowed_s
        if len(work.sessions) >= MAX_SESSIONS:
            return 1
        if session.priority is Priority.WARMING:
            fits = len(session.tokens) - session.borrowed_rows < work.quota.free_rows
            return None if fits and work.tenants.warming.sessions < MOST_WARMING else 1
        if request.generated or request.purpose == "trial":
            return None
        if not self._has_seat(session, limits):
            return 1
        queues = work.shares.queues_of(session.tenant)
        if not self._is_on_time(session, queues, limits, now):
            # A prompt that is too long ever to be on time has no lull to wait for.
            is_long = work.capacity.rows_for(session) > allowed_s * work.capacity.prefill_rows_per_s
            session.priority = Priority.LATE
            session.deadline = now if is_long else now + work.capacity.late_s
        if session.resumed:
            return None
        if session.tenant.is_behind:
            return max(1, limits.queue_s / 2)
        return self._judge_wait(session, queues, limits, trip_s)

    def _judge_wait(
        self, session: Session, queues: list[TenantQueue], limits: Limits, trip_s: float
    ) -> float | None:
        work, tenant = self._work, session.tenant
        backlog = self._backlogs.get(tenant.name) or Backlog(self._served_s)
        backlog.count_request()
        if work.waiting.replaying:  # They may have come since the last tick.
            backlog.since = self._served_s
        wait_s = tenant.stuck_s
        is_strict = backlog.clears(self._served_s) or limits.queue_s < limits.first_token_s
        # That a group's first session is on time says nothing of the others.
        if is_strict or session.priority is Priority.LATE or session.seats > 1:
            wait_s = max(wait_s, self._wait_s(tenant, queues, session.unsent_rows))
        longest_s = backlog.limit_s(limits.queue_s, wait_s if queues else 0, self._served_s)
        longest_s = max(longest_s, min(limits.queue_s, LEAST_ROUNDS * work.capacity.inter_token_s))
        accepted = wait_s <= longest_s
        # A long, cached context may wait for room as long as its length has added to its deadline.
        reading_s = work.capacity.rows_for(session) / work.capacity.prefill_rows_per_s
        spare_s = _length_s(session, limits) - reading_s
        longest_s = max(longest_s, min(spare_s, limits.longest_wait_s))
        if accepted and work.room.will_fit(session, longest_s / max(trip_s, 1e-6)):
            return None
        self._backlogs[tenant.name] = backlog
        backlog.refused_at = self._served_s
        return max(1, wait_s / 2)

    def _is_on_time(
        self, new: Session, queues: list[TenantQueue], limits: Limits, now: float
    ) -> bool:
        """Whether the tenant's prompts would meet their deadlines with this one among them.

        A short prompt must be able to as well. Long ones have more time, so in an overload they
        would otherwise be the only ones to get in.
        """
        capacity = self._work.capacity
        timely = [each for queue in queues for each in queue.last_timely(MOST_WEIGHED)]
        needs = {each: capacity.rows_for(each) for each in (new, *timely)}
        rest = sum(queue.timely_rows for queue in queues) - sum(each.unsent_rows for each in timely)
        ahead = rest * new.tenant.prompt_rows / capacity.weight
        rows = ahead + sum(needs.values())
        overdue = sum(each.unsent_rows for queue in queues for each in queue.overdue(now))
        row_s = self._seconds_for(new.tenant, rows + min(rows, overdue)) / max(rows, 1) / SURE_RATE
        lane = Lane.DECODE if self._work.shares.rides(new) else Lane.PREFILL
        starts_at = now + capacity.transit_s[lane] + ahead * row_s
        timely.sort(key=ORDER)

        def fits(more: float, due: float) -> bool:
            done_at = own_done_at = starts_at + more * row_s
            for each in timely:
                done_at += needs[each] * row_s
                if each.priority is not Priority.PROMPT or each.deadline <= due:
                    own_done_at = done_at
                elif done_at > each.deadline:
                    return False
            return own_done_at <= due

        return fits(needs[new], new.deadline) and fits(0, now + limits.first_token_s)

    def _wait_s(self, tenant: Tenant, queues: list[TenantQueue], own_rows: int = 0) -> float:
        """How long the rows ahead of a new late prompt take to read."""
        if not queues:  # It has the next turn, but so may thousands of other tenants.
            has_rivals = len(self._work.waiting.queues) > FEW_RIVALS
            return has_rivals * self._seconds_for(tenant, min(own_rows, MAX_BATCH_ROWS))
        rows = sum(queue.rows for queue in queues)
        # A long prompt that is under way but late takes only half of the room from the others.
        started = (each for queue in queues for each in queue.started)
        late_rows = sum(each.unsent_rows for each in started if each.priority is Priority.LATE)
        planned = self._work.capacity.prefill_rows_per_s
        dip = planned / max(planned, self._recent_rows_per_s)
        weight = queues[0].tenant.prompt_rows / self._work.capacity.weight
        return dip * self._seconds_for(tenant, weight * min(rows, 2 * (rows - late_rows)))

    def _seconds_for(self, tenant: Tenant, rows: float) -> float:
        """How long a tenant takes to get that many rows, while the others get their shares."""
        capacity = self._work.capacity
        others: defaultdict[str, float] = defaultdict(float)
        due: dict[str, float] = {}
        for waiting in self._work.shares.waiting_on_devices:
            for name, queue in waiting.queues.items():
                others[name] += queue.rows * queue.tenant.prompt_rows / capacity.weight
                due[name] = rows * queue.weight / tenant.share.weight
        others.pop(tenant.name, None)
        beside = sum(min(queued, due[name]) for name, queued in others.items())
        planned_s = (rows + beside) / capacity.prefill_rows_per_s
        # The plan has only the room that others' streams leave now, and they will give way.
        owed = self._work.shares.owed_rows_per_s(tenant)
        return min(planned_s, rows * capacity.weight / owed) if owed else planned_s

    def _has_seat(self, session: Session, limits: Limits) -> bool:
        tenant, tenants = session.tenant, self._work.tenants
        held: list[Tenant | Holdings] = [*tenants.on_ring(tenant.name), session.request.elsewhere]
        if 0 < tenant.share.sessions < sum(each.sessions for each in held) + session.seats:
            return False
        tokens, choices = sum(each.tokens for each in held), session.request.choices
        if 0 < tenant.share.cache_rows <= tokens + (choices.extra_rows if choices else 0):
            return False
        free = limits.sessions - tenants.sessions + tenants.warming.sessions - (session.seats - 1)
        if free > 0:
            return True
        if tenant.sessions + session.seats > tenants.share_of(tenant) * limits.sessions:
            return False
        # Of the reserve's second half a tenant leaves as many as it has, so later ones find some.
        reserve = int(RESERVED_SESSIONS * limits.sessions)
        return free + reserve > min(tenant.sessions, reserve // 2)

    # Time

    def tick(self, limits: Limits, served_s: float, now: float) -> None:
        work, before = self._work, self._served_s
        self._served_s += served_s
        planned = work.capacity.prefill_rows_per_s
        fall = max(0, self._recent_rows_per_s - planned)
        self._recent_rows_per_s = planned + fall * math.exp(-served_s / RATE_FALL_S)
        waits_s = {
            name: self._wait_s(queue.tenant, work.shares.queues_of(queue.tenant))
            for name, queue in work.waiting.queues.items()
            if len(queue.sessions) > 1 and queue.sessions[-1].priority is Priority.LATE
        }
        for name in waits_s.keys() | self._backlogs.keys():
            backlog = self._backlogs.setdefault(name, Backlog(before))
            wait_s, sessions = waits_s.get(name, 0), work.shares.sessions_of(name)
            replays = bool(work.waiting.replaying)
            backlog.tick(limits, wait_s, sessions, before, self._served_s, replays)
            if wait_s > limits.first_token_s:
                # All must start within the longest wait, and an overload has no lull to wait for.
                spare_s = max(0, limits.longest_wait_s - work.capacity.late_s)
                clears = backlog.clears(self._served_s)
                early_s = math.inf if clears else OVERDUE_QUEUES * wait_s - spare_s
                work.waiting.make_overdue(name, now, early_s)
            if name not in waits_s and backlog.patience == 1:
                del self._backlogs[name]
        for tenant in work.tenants:
            known = self._backlogs.get(tenant.name)
            tenant.flooded = bool(known and known.is_flood(before))
            tenant.stuck_s = self._stuck_s(tenant, served_s)
        self._time_shut_out(served_s)

    def _time_shut_out(self, passed_s: float) -> None:
        """On a full ring, new prompts wait for streams to end. No other prompt's rows help them."""
        work, plan = self._work, self._work.capacity.plan
        queues = work.waiting.queues.values() if plan and plan.crowded else ()
        shut_out = {q.tenant for q in queues if not all(map(work.shares.is_owed, q.sessions))}
        for tenant in self._shut_out - shut_out:
            tenant.shut_out_s = 0
        self._shut_out = shut_out
        for tenant in () if work.waiting.replaying else shut_out:
            tenant.shut_out_s += passed_s
            tenant.stuck_s = max(tenant.stuck_s, tenant.shut_out_s)

    def _stuck_s(self, tenant: Tenant, passed_s: float) -> float:
        waiting = self._work.waiting
        if tenant.name not in waiting.queues or waiting.replaying:
            return 0
        first = waiting.next_of(tenant)
        if first.priority is not Priority.LATE or first.lacks_room:
            return tenant.stuck_s + passed_s
        # Late prompts also let the tenant's prompts in other generations pass.
        return min(each.tenant.stuck_s for each in self._work.shares.queues_of(tenant)) + passed_s

    def overdue(self, limits: Limits, now: float) -> list[Session]:
        """The prompts whose wait was predicted wrongly, and which must be refused after all."""

        def is_overdue(session: Session) -> bool:
            if session.has_begun or session.request.purpose == "trial":
                return False
            # Whatever the excuse, a client that has had nothing gets its answer in a stated time.
            since = session.opened_at if session.resumed else session.silent_since
            if self._served_s - since > limits.longest_wait_s:
                return True
            if self._served_s - session.silent_since >= JUDGED_UNTIL_S:
                return False
            # Letting others pass excuses a long wait only while some do pass.
            stuck_s = min(session.tenant.stuck_s, self._served_s - session.opened_at)
            is_stuck = (
                stuck_s > max(limits.queue_s, _length_s(session, limits)) and session.refusable
            )
            return is_stuck and not self._work.room.is_within_share(session)

        waiting = self._work.waiting
        overdue = [*filter(is_overdue, waiting)]
        old: defaultdict[TenantQueue, dict[Session, float]] = defaultdict(dict)
        for each in waiting:
            waited_s = self._served_s - each.silent_since
            if waited_s > JUDGED_AGAIN_S and each.refusable and not each.has_begun:
                old[waiting.queues[each.tenant.name]][each] = waited_s
        for queue in self._judged_again:
            queue.is_pressed = False
        self._judged_again = list(old)
        for queue, ages_s in old.items():
            overdue += self._hopeless(queue, ages_s, limits, now)
        return overdue

    def _hopeless(
        self, queue: TenantQueue, waited_s: dict[Session, float], limits: Limits, now: float
    ) -> Iterator[Session]:
        """Judge the prompts that have waited long. Those that stay must then start in time."""
        if len(queue.sessions) == 1:
            return
        # One that was taken as on time has lost its place, and goes right behind the others.
        late_s = self._work.capacity.late_s + 1
        in_line = {
            each: each.deadline
            for each, age_s in waited_s.items()
            if each.priority is Priority.LATE and each.deadline < now - age_s + late_s
        }
        last = max(in_line.values(), default=0)
        for session in waited_s:
            if now > session.token_due and session not in in_line:
                self._work.waiting.make_late(session, last)
        row_s = self._wait_s(queue.tenant, [queue]) / queue.rows / SURE_RATE
        rows = 0
        for session in queue.sessions:
            if session in waited_s:
                left_s = limits.longest_wait_s - waited_s[session]
                if rows * row_s > left_s and waited_s[session] < JUDGED_UNTIL_S:
                    yield session
                    continue
                queue.is_pressed |= OVERDUE_QUEUES * rows * row_s + limits.first_token_s > left_s
            rows += session.unsent_rows


def _length_s(session: Session, limits: Limits) -> float:
    """What a prompt's length adds to the target for its first token."""
    return len(session.tokens) * limits.first_token_row_ms / 1000

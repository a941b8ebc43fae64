"""Whether a ring takes a new prompt as on time, takes it as late, or refuses it.

A prompt is on time if it and the others in its line can all meet their deadlines. Otherwise it is
late, and gets what the others leave. It is refused if it would wait for longer than the `door`
allows, whether for time or for room in the cache. A small tenant has a line of its own, and is not
shed while all that it asks for is small. Nor is a tenant whose `demand` is modest, even in bursts.
So a flood gets neither refused. A greedy tenant is shed before all others.
"""

import math
from collections.abc import Iterator

from ringserve.head import shares
from ringserve.head.door import BURST_S, Door, shed_wait_s
from ringserve.head.line import Line
from ringserve.head.rates import Peak
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.work import Work
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.sessions import Holdings
from ringserve.rows import MAX_BATCH_ROWS, MAX_SESSIONS

MARGIN = 0.1
"""A prompt is on time only with this share of `first_token_s` to spare."""
SHED_MARGIN = 0.2
"""The same for a new conversation behind a shut door, which leaves room for later turns."""
RATE_FALL_S = 5.0
"""A queue is read over many seconds, so its rate follows a fall in the present one this slowly."""
RECOVERED = 2.0
"""A ring whose top speed has risen so many times may no longer be overloaded."""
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
LONG_SILENCE = 0.5
"""A tenant gets no new prompt in while a replay has been silent for this share of `stall_s`."""


class Admission:
    """Judges the sessions of one head."""

    def __init__(self, work: Work) -> None:
        self._work = work
        self._steady_rate = Peak(RATE_FALL_S)
        self._slowest = math.inf
        """The ring's lowest top speed while the door has been shut."""
        self._read_rate = Peak(RATE_FALL_S)
        """The plain rows a second that the ring has really read. Replays do not lower it."""

    def judge(self, session: Session, limits: Limits, now: float) -> float | None:
        """Give a new session its deadline. To refuse it, return when its client should retry."""
        work, request, tenant = self._work, session.request, session.tenant
        allowed_s = limits.first_token_s + _length_s(session, limits)
        session.deadline = session.token_due = now - request.waited_s + allowed_s
        if len(work.sessions) >= MAX_SESSIONS:
            return 1
        if session.is_flex:
            session.deadline = now - request.age_s  # So one that was moved keeps its place.
            most = min(limits.sessions, MAX_SESSIONS // 2)
            return None if work.flex.sessions < most else 1
        if request.generated or request.purpose == "trial":
            return None
        if not self._has_seat(session, limits):
            return 1
        waiting, door = work.devices.waiting, work.devices.door or Door(now + BURST_S)
        door.asked(now, waiting.replays)
        own = waiting.queues.get(tenant.name) or Line()
        more_rows = own.rows + min(work.pace.rows_for(session), waiting.step_rows)
        line = own if waiting.is_small(tenant, more_rows) else waiting.line
        asked_rows = more_rows + waiting.use.refused(tenant.name)
        work.devices.demand.add(tenant.name, tenant.share.weight, work.pace.rows_for(session))
        is_modest = self._is_modest(tenant)
        is_shed = door.is_shut and not (is_modest or waiting.is_small(tenant, asked_rows))
        is_new = not (request.later_turn or session.resumed)
        is_late = not self._is_on_time(session, line, limits, now, sheds=is_shed and is_new)
        # Behind a shut door, a prompt gets in only if the queue is so short that it has a chance.
        if is_late and (session.resumed or not is_shed):
            session.priority = Priority.LATE
            session.deadline = waiting.late_deadline(session, limits, 0)
        if session.resumed:
            return None
        wait_s = self._wait_s(session, limits, now, is_late=is_late)
        found_s = wait_s * bool(own.sessions)
        longest_s = door.longest_wait_s(work.pace.budget.limits, found_s, now, is_modest=is_modest)
        shed_s = shed_wait_s(work.pace.budget.limits, is_new=is_new)
        if is_shed and self._gives_way(session):
            wait_s, shed_s = max(wait_s, self._line_s), 0
        elif is_shed and is_late and line is not own:
            wait_s = max(wait_s, self._line_s)
        is_soon = wait_s <= (shed_s if is_shed else longest_s)
        if is_soon and self._has_room(session, limits, shed_s if door.is_shut else longest_s):
            work.devices.demand.let_in(
                tenant.name, work.pace.rows_for(session), is_later=not is_new
            )
            return None
        work.devices.demand.found_no_room(session.most_rows * is_soon)
        work.devices.door = door
        door.refused(now)
        waiting.use.refuse(tenant.name, work.pace.rows_for(session))
        return max(1, min(wait_s, limits.longest_wait_s) / 2)

    def _is_modest(self, tenant: Tenant) -> bool:
        work = self._work
        owed = shares.owed_rows_per_s(work.devices, work.tenants, tenant, work.pace)
        return work.devices.demand.is_modest(tenant.name, owed) and not tenant.is_slowed

    def _gives_way(self, new: Session) -> bool:
        """A conversation that is in the cache may go on. It is cheap, and it was let in before."""
        tenant, demand, is_later = new.tenant, self._work.devices.demand, new.request.later_turn
        if is_later and (new.sent or new.lent_rows):
            return False
        return demand.is_greedy(tenant.name, tenant.share.weight, is_later=is_later)

    def _is_on_time(
        self, new: Session, queue: Line, limits: Limits, now: float, *, sheds: bool
    ) -> bool:
        """Whether a line's prompts would meet their deadlines with this one among them.

        A short prompt must be able to as well. Long ones have more time, so in an overload they
        would otherwise be the only ones to get in.
        """
        pace, waiting = self._work.pace, self._work.devices.waiting
        if new.tenant.is_slowed or (sheds and queue.late_rows >= 1):
            return False  # In an overload, new conversations would pass late prompts for ever.
        end, own = queue.index(Priority.LATE), pace.rows_for(new)
        last = queue.sessions[max(queue.index(Priority.PROMPT), end - MOST_WEIGHED) : end]
        rows = queue.rows - queue.late_rows + own
        if queue is waiting.line:
            row_s = waiting.line_row_s(rows, pace.prefill_rows_per_s, now)
        else:
            row_s = self._seconds_for(new.tenant, rows, pace.prefill_rows_per_s) / max(rows, 1)
        transit_s = shares.transit_s(self._work.devices, self._work.tenants, new.tenant, pace)
        now += limits.first_token_s * (SHED_MARGIN if sheds else MARGIN)
        starts_at = now + transit_s + (rows - own - sum(map(waiting.rows_for, last))) * row_s

        def fits(more: float, due: float) -> bool:
            done_at = own_done_at = starts_at + more * row_s
            for each in last:
                done_at += waiting.rows_for(each) * row_s
                if each.deadline <= due:
                    own_done_at = done_at
                elif done_at > each.deadline:
                    return False
            return own_done_at <= due

        short_due = new.deadline + new.request.waited_s - _length_s(new, limits)
        return fits(own, new.deadline) and fits(0, short_due)

    def _wait_s(self, new: Session, limits: Limits, now: float, *, is_late: bool) -> float:
        """How long a new prompt would wait to start, unless it is on time."""
        work, tenant = self._work, new.tenant
        queue = work.devices.waiting.queues.get(tenant.name)
        if queue and queue.has_replays:
            silent_at = queue.sessions[0].silent_since + work.queues.unserved_s
            if now > silent_at + LONG_SILENCE * limits.stall_s:
                return limits.silence_s
        is_strict = limits.queue_s < limits.first_token_s
        # That a group's first session is on time says nothing of the others.
        if not (is_late or is_strict or new.seats > 1):
            return self._stuck_s(tenant)
        if queue:
            return max(self._stuck_s(tenant), self._queue_s(tenant, queue))
        # It has the next turn, but so may thousands of other tenants.
        has_rivals = len(work.devices.waiting.queues) > FEW_RIVALS
        rows = min(new.unsent_rows, MAX_BATCH_ROWS)
        return has_rivals * self._seconds_for(tenant, rows, work.pace.prefill_rows_per_s)

    def _stuck_s(self, tenant: Tenant) -> float:
        """Replays will end, so nobody is refused for being stuck behind them."""
        return 0 if self._work.devices.waiting.replays else tenant.stuck_s

    @property
    def _rows_per_s(self) -> float:
        return max(self._steady_rate.value, self._work.pace.prefill_rows_per_s)

    @property
    def _line_s(self) -> float:
        return self._work.devices.waiting.line.rows_ahead / self._rows_per_s

    def _queue_s(self, tenant: Tenant, queue: Line) -> float:
        return self._seconds_for(tenant, queue.rows_ahead, self._rows_per_s)

    def _seconds_for(self, tenant: Tenant, rows: float, rows_per_s: float) -> float:
        work = self._work
        seconds = work.devices.waiting.seconds_for(tenant, rows, rows_per_s)
        # The rate is only what other tenants' streams leave now, and they will give way.
        owed = shares.owed_rows_per_s(work.devices, work.tenants, tenant, work.pace)
        return min(seconds, rows / owed) if owed else seconds

    def _has_room(self, new: Session, limits: Limits, longest_s: float) -> bool:
        """A long, cached context may wait for room as long as its length adds to its deadline."""
        pace = self._work.pace
        spare_s = _length_s(new, limits) - pace.rows_for(new) / pace.prefill_rows_per_s
        longest_s = max(min(longest_s, limits.queue_s), min(spare_s, limits.longest_wait_s))
        life_s = new.request.options.max_tokens * max(pace.lap_s, limits.token_gap_s)
        at_once = pace.most_rows_per_s * (life_s + pace.transit_s) / max(1, pace.rows_for(new))
        return self._work.room.will_fit(new, longest_s / max(pace.lap_s, 1e-6), at_once)

    def _has_seat(self, session: Session, limits: Limits) -> bool:
        tenant, tenants = session.tenant, self._work.tenants
        choices = session.request.choices
        held = self._work.allowance.held(tenant.name, with_flex=False) + session.request.elsewhere
        # Only a stream that began under a higher limit needs more than its tenant may hold.
        seats = min(session.seats, tenant.share.sessions or session.seats)
        rows = choices.extra_rows if choices else 0
        more = Holdings(seats - 1, min(rows, max(0, tenant.share.cache_rows - 1)))
        if tenant.share.is_reached_by(held + more):
            return False
        # One that needs more than the whole ring would shut its tenant out until that was empty.
        has_outgrown = session.seats > limits.sessions and session.request.client_resumes
        free = limits.sessions - tenants.sessions - (session.seats - 1) * (not has_outgrown)
        if free > 0:
            return True
        if tenant.sessions + session.seats > tenants.share_of(tenant) * limits.sessions:
            return False
        # Of the reserve's second half a tenant leaves as many as it has, so later ones find some.
        reserve = int(RESERVED_SESSIONS * limits.sessions)
        return free + reserve > min(tenant.sessions, reserve // 2)

    # Time

    def tick(self, limits: Limits, passed_s: float, now: float) -> None:
        work, waiting = self._work, self._work.devices.waiting
        self._steady_rate.follow(work.pace.prefill_rows_per_s, passed_s)
        self._read_rate.follow(work.devices.prefilled.per_s(now), passed_s * (not waiting.replays))
        self._tick_door(limits, passed_s, now)
        self._time_stuck(passed_s, now)

    def _tick_door(self, limits: Limits, passed_s: float, now: float) -> None:
        devices, waiting = self._work.devices, self._work.devices.waiting
        wait_s = self._line_s if len(waiting) > 1 and waiting.line.has_late else 0
        door = devices.door or Door(now - passed_s + BURST_S)
        late = {name for name, queue in waiting.queues.items() if queue.has_late}
        sessions = sum(each.sessions for each in devices.tenants if each.name in late)
        devices.door = door if door.tick(limits, wait_s, sessions, now, waiting.replays) else None
        speed = self._work.pace.most_rows_per_s
        self._slowest = min(self._slowest, speed) if door.is_shut else math.inf
        if speed > RECOVERED * self._slowest:
            self._slowest, door.is_outdated = speed, True

    def _time_stuck(self, passed_s: float, now: float) -> None:
        """New prompts are stuck if their tenant is slowed, or none of the rows ahead can leave."""
        waiting, since = self._work.devices.waiting, now - passed_s
        stuck = set()
        for each in self._work.queues.waiting:
            queue = waiting.queues[each.tenant.name]
            line = each.tenant if each.lacks_room else queue if queue.leads else waiting.line
            stands_still = line.served_at < since and not waiting.replays
            if stands_still or each.is_barred:
                stuck.add(each.tenant)
        for tenant in self._work.tenants:
            tenant.stuck_s = tenant.stuck_s + passed_s if tenant in stuck else 0

    def overdue(self, limits: Limits, served_s: float) -> Iterator[Session]:
        """The prompts whose wait was predicted wrongly, and which must be refused after all."""
        judged: dict[str, set[Session]] = {}
        for each in self._work.queues.waiting:
            if each.has_begun or each.request.purpose == "trial":
                continue
            open_s, waited_s = served_s - each.opened_at, served_s - each.silent_since
            is_stuck = min(self._stuck_s(each.tenant), open_s) > max(
                limits.queue_s, _length_s(each, limits)
            )
            # Whatever the excuse, a client that has had nothing gets its answer in a stated time.
            queued_s = open_s + each.request.queued_s if each.resumed else waited_s
            if queued_s > limits.longest_wait_s:
                yield each
            elif not each.refusable or waited_s >= JUDGED_UNTIL_S:
                continue
            elif is_stuck and self._work.room.is_within_share(each):
                each.tenant.stuck_s = 0  # Others must make room for it.
            elif is_stuck:
                yield each
            elif waited_s > JUDGED_AGAIN_S:
                judged.setdefault(each.tenant.name, set()).add(each)
        for old in judged.values():
            yield from self._hopeless(old, limits, served_s)

    def _hopeless(self, old: set[Session], limits: Limits, served_s: float) -> Iterator[Session]:
        """Those of one tenant's old prompts that would not start within the longest wait."""
        waiting, tenant = self._work.devices.waiting, next(iter(old)).tenant
        queue = waiting.queues[tenant.name]
        row_s = self._queue_s(tenant, queue) / max(1, queue.rows) / shares.SURE_SPEED
        rows, read_per_s = 0.0, max(1, shares.SURE_SPEED * self._read_rate.value)
        for each in queue.sessions:
            # The forecast knows of no wait for room, and of no ring that is starved of processors.
            # Replays bar their tenant's prompts only until they are read, and their rows count.
            is_held = each.lacks_room or (each.is_barred and not queue.has_replays)
            seen_s = math.inf if is_held else rows / read_per_s
            starts_at = served_s + max(rows * row_s, min(seen_s, JUDGED_AGAIN_S))
            if each in old and starts_at > each.silent_since + limits.longest_wait_s:
                yield each
            else:
                rows += waiting.rows_for(each)


def _length_s(session: Session, limits: Limits) -> float:
    """What a prompt's length adds to the target for its first token."""
    return len(session.tokens) * limits.first_token_row_ms / 1000

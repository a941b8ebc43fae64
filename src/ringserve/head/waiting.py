"""The queue for prefill, which all generations on a ring's devices share.

1. By class. Replays lead while they are few, then come chat and flex work.
2. Small tenants, and those with answers to resume, take turns by weight. The common line of all
   others counts as one more tenant. So a flood, and its replay, hold up no small tenant.
3. In the common line, prompts that can be on time go by deadline, whoever sent them. With turns
   among many tenants, every prompt would be slightly late.
4. Late prompts get what those leave, by their tenants' weights, until `shares` gives them a part.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain, filterfalse, islice
from operator import attrgetter

import numpy as np

from ringserve.head.line import MOST_LOOKS, ORDER, Among, Line
from ringserve.head.rates import Rate
from ringserve.head.recent_use import RecentUse
from ringserve.head.session import Priority, Session, Tenant
from ringserve.protocol.plan.schema import Limits

MOST_SAVED_ROWS = 1024
"""What a tenant can make up for, after a time in which it could not use its share."""
LULL_QUEUES = 3.5
"""Late prompts await a lull for so many times `queue_s`, from the first of them or a replay."""
LATE_QUEUES = 1.6
"""If none comes, each is to start within so many times `queue_s`. A queue that never clears, as
with clients that each wait for their answers, makes prompts late as its length is to that."""
LATE_READING = 2.5
"""A long one that has started lets others pass for so many times its own reading."""
_VIRTUAL_TIME = attrgetter("virtual_time")
_LEADS = attrgetter("leads")


@dataclass(eq=False, slots=True, kw_only=True)
class TenantQueue(Line):
    virtual_time: float
    """The rows that the tenant has had, divided by its weight."""
    weight: float
    slot: int
    """Its place in `Waiting._sizes`."""
    leads: bool = False
    """It has turns of its own, since it is small or has answers to resume."""

    @property
    def has_replays(self) -> bool:
        return self.sessions[0].priority is Priority.REPLAY


class Waiting:
    """One class of the queue. Each session is in its tenant's line, and in that of all."""

    def __init__(self) -> None:
        self.line = Line()
        """The sessions of all tenants."""
        self.late_share = 0.0
        """The part of the line's prefill that its late prompts get ahead of those on time."""
        self.line_weight = 1.0
        """The line counts as one tenant beside those that lead."""
        self.use = RecentUse()
        self._led = Rate()
        """The rows that small tenants have had ahead of the line."""
        self.step_rows = 0.0
        """A tenant is small only if it would still be after so many more of its rows."""
        self._late_since = -math.inf
        self._owed_on_time = self._owed_line = 0.0
        """The rows that prompts on time get before a late one, and the line before a leader."""
        self.replays: dict[Session, None] = {}
        self.replay_rows = 0.0
        """The rows of all replays that have come since none was waiting."""
        self.queues: dict[str, TenantQueue] = {}
        """By the tenant's name. None of them is empty."""
        self._rows: dict[Session, float] = {}
        """What each session adds to `rows`."""
        self._turns: list[TenantQueue] = []
        """The queues by virtual time."""
        self._slots: list[TenantQueue] = []
        self._sizes = np.zeros((3, 16))
        """Each queue's rows, weight and `leads`, so that no forecast loops over all tenants."""
        self._weights = 0.0
        self._virtual_time = 0.0
        """What each queue would have had if all were served at once. New ones start there, since at
        the front an endless supply of them would pass one that has had a turn."""

    def __len__(self) -> int:
        return len(self._rows)

    def __iter__(self) -> Iterator[Session]:
        return iter(self._rows)

    def __contains__(self, session: Session) -> bool:
        return session in self._rows

    @property
    def rows(self) -> float:
        return self.line.rows

    def rows_for(self, session: Session) -> float:
        return self._rows[session]

    def add(self, session: Session, rows: float) -> None:
        if session.priority is Priority.REPLAY:
            self.replay_rows += rows
            self.replays[session] = None
        if (queue := self.queues.get(session.tenant.name)) is None:
            # Neither a tenant's past nor its absence earns it anything.
            ends = [each.virtual_time for each in self._turns[:1] + self._turns[-1:]] or [0, 0]
            self._virtual_time = min(max(self._virtual_time, ends[0]), ends[1])
            weight, slot = session.tenant.share.weight, len(self._slots)
            queue = TenantQueue(virtual_time=self._virtual_time, weight=weight, slot=slot)
            self.queues[session.tenant.name] = queue
            if queue.slot == self._sizes.shape[1]:
                self._sizes = np.hstack([self._sizes, self._sizes])
            self._slots.append(queue)
            self._sizes[1:, queue.slot] = queue.weight, False
            self._weights += queue.weight
            bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        for line in (queue, self.line):
            bisect.insort(line.sessions, session, key=ORDER)
        self._rows[session] = 0
        self.recount(session, rows)
        self.rank(queue)

    def is_small(self, tenant: Tenant, more_rows: float) -> bool:
        name, weight = tenant.name, tenant.share.weight
        is_alone = len(self.queues) == (name in self.queues) and self.use.is_alone(name)
        return not (is_alone or tenant.is_slowed) and self.use.is_small(name, weight, more_rows)

    def rank(self, queue: TenantQueue) -> None:
        """Decide again whether it leads."""
        first = queue.sessions[0]
        is_small = self.is_small(first.tenant, min(queue.rows, self.step_rows))
        queue.leads = self._sizes[2, queue.slot] = is_small or first.priority < Priority.PROMPT

    def recount(self, session: Session, rows: float) -> None:
        """Take note that a waiting session has started, or that its rows have changed."""
        queue = self.queues[session.tenant.name]
        more, self._rows[session] = rows - self._rows[session], rows
        is_late = session.priority is Priority.LATE
        for line in (queue, self.line):
            if session.started or session in line.started:
                line.passed_rows += rows * is_late - line.started.get(session, 0)
                line.started[session] = rows * is_late
            line.rows += more
            line.late_rows += more * is_late
        self._sizes[0, queue.slot] = queue.rows

    def remove(self, session: Session) -> None:
        self.recount(session, 0)
        queue = self.queues[session.tenant.name]
        for sessions in (self._rows, self.line.started, queue.started, self.replays):
            sessions.pop(session, None)
        self.replay_rows *= bool(self.replays)
        for line in (queue, self.line):
            line.sessions.remove(session)
            if line is queue or session is line.neglected:
                line.neglected = None
        if queue.sessions:
            self.rank(queue)
        else:
            del self.queues[session.tenant.name]
            self._turns.remove(queue)
            self._weights -= queue.weight
            if (last := self._slots.pop()) is not queue:
                self._sizes[:, queue.slot] = last.rows, last.weight, last.leads
                last.slot, self._slots[queue.slot] = queue.slot, last
        if not self._rows:
            # Rounding errors must not add up.
            self.line, self._weights = Line(served_at=self.line.served_at), 0

    def late_deadline(self, session: Session, limits: Limits, reading_s: float) -> float:
        """When a prompt that cannot be on time is to start. `reading_s` is for one that has."""
        if not self.line.has_late or self.replays:
            self._late_since = session.token_due
        lull_at = min(self._late_since, session.token_due) + LULL_QUEUES * limits.queue_s
        long_s = LATE_READING * max(0, reading_s - limits.first_token_s / 2)
        return max(lull_at, session.token_due + LATE_QUEUES * limits.queue_s) + long_s

    def make_late(self, session: Session, deadline: float) -> None:
        queue, rows = self.queues[session.tenant.name], self._rows[session]
        self.recount(session, 0)
        session.priority, session.deadline = Priority.LATE, deadline
        self.recount(session, rows)
        for line in (queue, self.line):
            line.sessions.remove(session)
            bisect.insort(line.sessions, session, key=ORDER)
        self.rank(queue)

    def set_weight(self, queue: TenantQueue, weight: float) -> None:
        self._weights += weight - queue.weight
        queue.weight = self._sizes[1, queue.slot] = weight

    def first(self, suits: Callable[[Session], bool], among: Among = None) -> Session | None:
        """Only those `among` the caller's own count against how far it looks."""
        parts = [islice(each(among), MOST_LOOKS) for each in (self._leading, self._in_line)]
        if self._owed_line > 0:
            parts.reverse()
        # Those in front may all be waiting for the blocks that a started one holds.
        return next(filter(suits, chain(*parts, self.line.started)), None)

    def _leading(self, among: Among) -> Iterator[Session]:
        for queue in filter(_LEADS, self._turns):
            yield from queue.answers(among)
            yield from chain(queue.on_time(among), queue.late(among))

    def _in_line(self, among: Among) -> Iterator[Session]:
        def follows(session: Session) -> bool:
            return not (self.queues[session.tenant.name].leads or (among and not among(session)))

        if self.late_share and self._owed_on_time <= 0:
            yield from filter(follows, self.line.late(among))
        yield from self.line.on_time(follows)
        for queue in filterfalse(_LEADS, self._turns):
            yield from chain(queue.on_time(among), queue.late(among))

    def served(self, session: Session, rows: float, now: float) -> None:
        queue = self.queues[session.tenant.name]
        if queue.leads or session.priority is not Priority.PROMPT:
            self._skip_to(queue)
        self._turns.remove(queue)
        queue.virtual_time += rows / queue.weight
        self._virtual_time += rows / self._weights
        bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        if queue.leads:
            self._led.add(rows * (session.priority >= Priority.PROMPT), now)
            _, weights, leads = self._sizes[:, : len(self._slots)]
            owed = rows * self.line_weight / float(weights @ leads)
            self._owed_line = min(self._owed_line, 0) + owed
        else:
            self._owed_line = max(self._owed_line - rows, -MOST_SAVED_ROWS)
            if session.priority is Priority.LATE and self.late_share:
                self._owed_on_time = min(self._owed_on_time, 0) + rows * (1 / self.late_share - 1)
            elif session.priority is Priority.PROMPT:
                self._owed_on_time = max(self._owed_on_time - rows, -rows)
        for line in (queue, self.line):
            if session is line.neglected:
                line.neglected = None
        queue.served_at = session.tenant.served_at = self.line.served_at = now
        self.use.add(session.tenant.name, session.tenant.share.weight, rows)
        self.rank(queue)

    def _skip_to(self, served: TenantQueue) -> None:
        """The tenants in front of this queue could not run, and save up little for later."""
        least = served.virtual_time
        passed = self._turns[: bisect.bisect_left(self._turns, least, key=_VIRTUAL_TIME)]
        for queue in passed:
            queue.virtual_time = max(queue.virtual_time, least - MOST_SAVED_ROWS / queue.weight)
        self._turns[: len(passed)] = sorted(passed, key=_VIRTUAL_TIME)

    def seconds_for(self, tenant: Tenant, rows: float, rows_per_s: float) -> float:
        """How long a tenant takes to get that many rows, while the others get their shares."""
        queued, weights, leading = self._sizes[:, : len(self._slots)]
        others = np.minimum(queued, rows * weights / (weight := tenant.share.weight))
        if own := self.queues.get(tenant.name):
            others[own.slot] = 0
        ahead = float(others @ leading)
        in_line = float(others.sum()) - ahead
        if self.is_small(tenant, rows):
            in_line = min(in_line, rows * self.line_weight / weight)
        return (rows + ahead + in_line) / rows_per_s

    def line_rows_per_s(self, rows_per_s: float, now: float) -> float:
        """What the small tenants leave of the ring's rate."""
        return max(rows_per_s - self._led.per_s(now), rows_per_s / 2)

    def line_row_s(self, rows: float, rows_per_s: float, now: float) -> float:
        """What each of so many rows on time takes in the line, beside those who lead or will."""
        queued, weights, leading = self._sizes[:, : len(self._slots)]
        ahead = float(np.minimum(queued, rows * weights / self.line_weight) @ leading)
        rate = min(self.line_rows_per_s(rows_per_s, now), rows_per_s / (1 + ahead / max(rows, 1)))
        return 1 / (rate * (1 - self.late_share))

    def check_invariants(self) -> None:
        assert set(self.replays) == {s for s in self if s.priority is Priority.REPLAY}
        assert self._turns == sorted(self._turns, key=_VIRTUAL_TIME)
        assert set(self._turns) == set(self.queues.values()) == set(self._slots)
        for queue in self._turns:
            assert tuple(self._sizes[:, queue.slot]) == (queue.rows, queue.weight, queue.leads)
        for line in (*self._turns, self.line):
            assert set(line.started) == {each for each in line.sessions if each.started}
            assert line.sessions == sorted(line.sessions, key=ORDER)
            late = line.sessions[line.index(Priority.LATE) : line.index(Priority.FLEX)]
            for rows, sessions in (line.rows, line.sessions), (line.late_rows, late):
                assert math.isclose(rows, sum(map(self.rows_for, sessions)), abs_tol=0.1)
        assert len(self) == len(self.line.sessions) == sum(len(q.sessions) for q in self._turns)

"""The queue for prefill, which all generations on a ring's devices share.

1. By class. Replays lead while they are few, then come chat and flex work.
2. By tenant: the one that has had the fewest plain rows for its weight goes first. So a flood, and
   the replay of a flood, delay only their sender.
3. Within a tenant, by `Priority`, and then by deadline.

A late prompt thus gets only what the others leave, until `shares` gives late prompts a part.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice
from operator import attrgetter

import numpy as np

from ringserve.head.session import Priority, Session

LOOK_AHEAD = 32
MOST_LOOKS = 1024
"""How far into a queue to look for a prompt that suits a step, and at how many in all."""
MOST_SAVED_ROWS = 1024
"""What a tenant can make up for, after a time in which it could not use its share."""
ORDER = attrgetter("priority", "deadline")
_VIRTUAL_TIME = attrgetter("virtual_time")


@dataclass(eq=False, slots=True)
class TenantQueue:
    """One tenant's waiting sessions, in order. Its rows are plain rows."""

    virtual_time: float
    """The rows that the tenant has had, divided by its weight."""
    weight: float
    slot: int = 0
    """Its place in `Waiting._sizes`."""
    sessions: list[Session] = field(default_factory=list)
    started: dict[Session, None] = field(default_factory=dict)
    rows: float = 0
    late_rows: float = 0
    late_share: float = 0
    """The part of the tenant's prefill that its late prompts get ahead of those on time."""
    owed_rows: float = 0
    """What prompts on time get before a late one has its next turn."""
    served_at: float = -math.inf
    neglected: Session | None = None
    """A late prompt that has begun and stood still. It is the next of the late ones."""

    def index(self, priority: Priority) -> int:
        return bisect.bisect_left(self.sessions, (priority, -math.inf), key=ORDER)

    @property
    def has_replays(self) -> bool:
        return self.sessions[0].priority is Priority.REPLAY

    def front(self, among: Callable[[Session], bool] | None = None) -> Iterator[Session]:
        """The first few of each priority, in the order in which they should run."""
        prompts, late = self.index(Priority.PROMPT), self.index(Priority.LATE)
        parts = [range(prompts), range(prompts, late), late_part := range(late, len(self.sessions))]
        if self.late_share and self.owed_rows <= 0:
            parts[1], parts[2] = parts[2], parts[1]
        for part in parts:
            if part is late_part and self.neglected:
                yield self.neglected
            # Prompts that await a lender are passed over, or one list would hide all behind it.
            seen = filter(among, map(self.sessions.__getitem__, part[:MOST_LOOKS]))
            yield from islice((s for s in seen if not (s.lender and s.awaits_lender)), LOOK_AHEAD)


class Waiting:
    """One class of the queue, served by weighted fair queueing."""

    def __init__(self) -> None:
        self.rows = 0.0
        self.replays: dict[Session, None] = {}
        self.replay_rows = 0.0
        """The rows of all replays that have come since none was waiting."""
        self.started: dict[Session, None] = {}
        self.queues: dict[str, TenantQueue] = {}
        """By the tenant's name. None of them is empty."""
        self._rows: dict[Session, float] = {}
        """What each session adds to `rows`."""
        self._turns: list[TenantQueue] = []
        """The queues by virtual time."""
        self._slots: list[TenantQueue] = []
        self._sizes = np.zeros((2, 16))
        """Each queue's rows and weight, so that no forecast loops over thousands of tenants."""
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
            queue = TenantQueue(self._virtual_time, session.tenant.share.weight, len(self._slots))
            self.queues[session.tenant.name] = queue
            if queue.slot == self._sizes.shape[1]:
                self._sizes = np.hstack([self._sizes, self._sizes])
            self._slots.append(queue)
            self._sizes[1, queue.slot] = queue.weight
            self._weights += queue.weight
            bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        bisect.insort(queue.sessions, session, key=ORDER)
        self._rows[session] = 0
        self.recount(session, rows)

    def recount(self, session: Session, rows: float) -> None:
        """Take note that a waiting session has started, or that its rows have changed."""
        queue = self.queues[session.tenant.name]
        if session.started:
            self.started[session] = queue.started[session] = None
        more, self._rows[session] = rows - self._rows[session], rows
        self.rows += more
        queue.rows += more
        self._sizes[0, queue.slot] = queue.rows
        queue.late_rows += more * (session.priority is Priority.LATE)

    def remove(self, session: Session) -> None:
        self.recount(session, 0)
        queue = self.queues[session.tenant.name]
        for sessions in (self._rows, self.started, queue.started, self.replays):
            sessions.pop(session, None)
        self.replay_rows *= bool(self.replays)
        queue.sessions.remove(session)
        queue.neglected = None
        if not queue.sessions:
            del self.queues[session.tenant.name]
            self._turns.remove(queue)
            self._weights -= queue.weight
            if (last := self._slots.pop()) is not queue:
                self._sizes[:, queue.slot] = last.rows, last.weight
                last.slot, self._slots[queue.slot] = queue.slot, last
        if not self._rows:
            self.rows = self._weights = 0  # Rounding errors must not add up.

    def make_late(self, session: Session, deadline: float) -> None:
        sessions, rows = self.queues[session.tenant.name].sessions, self._rows[session]
        sessions.remove(session)
        self.recount(session, 0)
        session.priority, session.deadline = Priority.LATE, deadline
        self.recount(session, rows)
        bisect.insort(sessions, session, key=ORDER)

    def set_weight(self, queue: TenantQueue, weight: float) -> None:
        self._weights += weight - queue.weight
        queue.weight = self._sizes[1, queue.slot] = weight

    def first(
        self, suits: Callable[[Session], bool], among: Callable[[Session], bool] | None = None
    ) -> Session | None:
        """Only those `among` the caller's own count against how far it looks."""
        fronts = (each for queue in self._turns for each in queue.front(among))
        in_front = islice(fronts, MOST_LOOKS)
        # Those in front may all be waiting for the blocks that a started one holds.
        return next(filter(suits, chain(in_front, self.started)), None)

    def served(self, session: Session, rows: float, now: float) -> None:
        queue = self.queues[session.tenant.name]
        self._skip_to(queue)
        self._turns.remove(queue)
        queue.virtual_time += rows / queue.weight
        self._virtual_time += rows / self._weights
        bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        if session.priority is Priority.LATE and queue.late_share:
            queue.owed_rows = min(queue.owed_rows, 0) + rows * (1 / queue.late_share - 1)
        elif session.priority is Priority.PROMPT:
            queue.owed_rows = max(queue.owed_rows - rows, -rows)
        if session is queue.neglected:
            queue.neglected = None
        queue.served_at = session.tenant.served_at = now

    def _skip_to(self, served: TenantQueue) -> None:
        """The tenants in front of this queue could not run, and save up little for later."""
        least = served.virtual_time
        passed = self._turns[: bisect.bisect_left(self._turns, least, key=_VIRTUAL_TIME)]
        for queue in passed:
            queue.virtual_time = max(queue.virtual_time, least - MOST_SAVED_ROWS / queue.weight)
        self._turns[: len(passed)] = sorted(passed, key=_VIRTUAL_TIME)

    def seconds_for(self, name: str, weight: float, rows: float, rows_per_s: float) -> float:
        """How long a tenant takes to get that many rows, while the others get their shares."""
        queued, weights = self._sizes[:, : len(self._slots)]
        others = np.minimum(queued, rows * weights / weight)
        if own := self.queues.get(name):
            others[own.slot] = 0
        return (rows + float(others.sum())) / rows_per_s

    def check_invariants(self) -> None:
        assert set(self.started) == {session for session in self if session.started}
        assert set(self.replays) == {s for s in self if s.priority is Priority.REPLAY}
        assert self._turns == sorted(self._turns, key=_VIRTUAL_TIME)
        assert set(self._turns) == set(self.queues.values()) == set(self._slots)
        for queue in self._turns:
            assert tuple(self._sizes[:, queue.slot]) == (queue.rows, queue.weight)
            assert set(queue.started) == {each for each in queue.sessions if each.started}
            assert queue.sessions == sorted(queue.sessions, key=ORDER)
            late = queue.sessions[queue.index(Priority.LATE) : queue.index(Priority.FLEX)]
            for rows, sessions in (queue.rows, queue.sessions), (queue.late_rows, late):
                assert math.isclose(rows, sum(map(self.rows_for, sessions)), abs_tol=0.1)
        assert len(self) == sum(len(queue.sessions) for queue in self._turns)

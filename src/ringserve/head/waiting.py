"""The sessions that wait for prefill, and the order in which they run.

1. By tenant: the one that has had the fewest plain rows for its weight goes first. So a flood, and
   the replay of a flood, delay only their sender.
2. Within a tenant, by `Priority`, and then by deadline.

A late prompt thus gets only what the others leave. Once its second deadline has passed too, it
takes turns with the prompts that are on time, so that no load can starve it.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from ringserve.head.session import Priority, Session, Tenant

LOOK_AHEAD = 32
MOST_LOOKS = 1024
"""How far into a queue to look for a prompt that suits a step, and at how many in all."""
REPLAY_ROW_S = 0.002
"""Each row that a replay lacks counts as this much less silence. So those of one loss go shortest
first, which ends most silences soonest, and later ones cannot pass a long one for ever."""
MOST_SAVED_ROWS = 1024
"""What a tenant can make up for, after a time in which it could not use its share."""
ORDER = attrgetter("priority", "deadline")
_VIRTUAL_TIME = attrgetter("virtual_time")


@dataclass(eq=False, slots=True)
class TenantQueue:
    """One tenant's waiting sessions, in order."""

    tenant: Tenant
    virtual_time: float
    """The plain rows that the tenant has had, divided by its weight."""
    weight: float
    """The tenant's weight when the queue was made."""
    sessions: list[Session] = field(default_factory=list)
    rows: int = 0
    timely_rows: int = 0
    """Those of the sessions that are not late."""
    started: dict[Session, None] = field(default_factory=dict)
    owed_rows: int = 0
    """What prompts on time get before an overdue one has its next turn."""
    is_pressed: bool = False
    """The overdue ones have no time left to take turns."""

    def index(self, priority: Priority, deadline: float = -math.inf) -> int:
        return bisect.bisect_left(self.sessions, (priority, deadline), key=ORDER)

    def last_timely(self, count: int) -> list[Session]:
        end = self.index(Priority.LATE)
        return self.sessions[max(0, end - count) : end]

    def overdue(self, now: float) -> list[Session]:
        """The first few late prompts that have let others pass for long enough."""
        return self._first_few(self.index(Priority.LATE), self.index(Priority.LATE, now))

    def front(self, now: float) -> list[Session]:
        front = self._first_few(0, len(self.sessions)) or self.sessions[:1]
        if self.owed_rows <= 0 or self.is_pressed:
            prompts = bisect.bisect_left(front, (Priority.PROMPT, -math.inf), key=ORDER)
            front[prompts:prompts] = self.overdue(now)
        return front

    def _first_few(self, start: int, end: int) -> list[Session]:
        """Prompts that await a lender are passed over, or one list would hide all behind it."""
        seen = map(self.sessions.__getitem__, range(start, min(end, start + MOST_LOOKS)))
        free = (each for each in seen if not (each.lender and each.awaits_lender))
        return list(islice(free, LOOK_AHEAD))


class Waiting:
    """A queue for each tenant, served by weighted fair queueing."""

    def __init__(self) -> None:
        self.rows = 0
        self.replay_rows = 0
        """The rows of all replays that have come since none was waiting."""
        self.replaying: dict[Tenant, None] = {}
        """The tenants whose next session is a replay."""
        self.urgent: dict[Session, None] = {}
        """The sessions that might otherwise pass the longest silence."""
        self.urgent_share = 0.0
        """The share of the prefill that the answers among them need."""
        self.leading: dict[Session, None] = {}
        """The urgent sessions that go ahead of the rounds."""
        self.started: dict[Session, None] = {}
        self.queues: dict[str, TenantQueue] = {}
        """By the tenant's name. None of them is empty."""
        self._rows: dict[Session, int] = {}
        """What each session adds to `rows`."""
        self._turns: list[TenantQueue] = []
        """The queues by virtual time."""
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

    def rows_of(self, tenant: Tenant) -> int:
        queue = self.queues.get(tenant.name)
        return queue.rows if queue else 0

    @property
    def next_queue(self) -> TenantQueue | None:
        return self._turns[0] if self._turns else None

    def next_of(self, tenant: Tenant) -> Session:
        return self.queues[tenant.name].sessions[0]

    def add(self, session: Session) -> None:
        tenant = session.tenant
        if session.priority is Priority.REPLAY:
            session.deadline = session.silent_since + REPLAY_ROW_S * session.unsent_rows
            self.replay_rows = session.unsent_rows + (self.replay_rows if self.replaying else 0)
            self.replaying[tenant] = None
        if (queue := self.queues.get(tenant.name)) is None:
            # Neither a tenant's past nor its absence earns it anything.
            ends = [each.virtual_time for each in self._turns[:1] + self._turns[-1:]] or [0, 0]
            self._virtual_time = min(max(self._virtual_time, ends[0]), ends[1])
            queue = TenantQueue(tenant, self._virtual_time, tenant.share.weight)
            self.queues[tenant.name] = queue
            self._weights += queue.weight
            bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        bisect.insort(queue.sessions, session, key=ORDER)
        self._rows[session] = 0
        self.recount(session)

    def first(self, suits: Callable[[Session], bool], now: float) -> Session | None:
        in_front = (each for queue in self._turns for each in queue.front(now))
        found = next(filter(suits, islice(in_front, MOST_LOOKS)), None)
        # Those in front may all be waiting for the blocks that one of these holds.
        return found or next(filter(suits, self.started), None)

    def make_late(self, session: Session, deadline: float) -> None:
        """Have a prompt let others pass until `deadline`."""
        sessions = self.queues[session.tenant.name].sessions
        sessions.remove(session)
        self._count(session, 0)
        session.priority, session.deadline = Priority.LATE, deadline
        self._count(session, session.unsent_rows)
        bisect.insort(sessions, session, key=ORDER)

    def make_overdue(self, tenant: str, now: float, early_s: float) -> None:
        """Have late prompts stop letting others pass, if they were to stop within `early_s`."""
        queue = self.queues[tenant]
        start, end = (queue.index(Priority.LATE, at) for at in (now, now + early_s))
        for session in queue.sessions[start:end]:
            session.deadline = now

    def served(self, session: Session, rows: int, plain_rows: float) -> None:
        queue = self.queues[session.tenant.name]
        self._skip_to(queue)
        weight = session.tenant.queue_weight
        if session.ending.count and session in self.urgent:
            odds = self.urgent_share / (1 - self.urgent_share)
            weight = max(weight, odds * (self._weights - queue.weight))
        self._turns.remove(queue)
        queue.virtual_time += plain_rows / weight
        self._virtual_time += plain_rows / (self._weights + max(0, weight - queue.weight))
        bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        queue.owed_rows = rows if session.priority is Priority.LATE else queue.owed_rows - rows
        session.tenant.stuck_s = 0
        self.recount(session)

    def _skip_to(self, served: TenantQueue) -> None:
        """The tenants in front of this queue could not run, and save up little for later."""
        least = served.virtual_time
        passed = self._turns[: bisect.bisect_left(self._turns, least, key=_VIRTUAL_TIME)]
        for queue in passed:
            queue.virtual_time = max(queue.virtual_time, least - MOST_SAVED_ROWS / queue.weight)
        self._turns[: len(passed)] = sorted(passed, key=_VIRTUAL_TIME)

    def recount(self, session: Session) -> None:
        """Take note that a waiting session has started, or that its unsent rows have changed."""
        if session.started:
            self.started[session] = self.queues[session.tenant.name].started[session] = None
        self._count(session, session.unsent_rows)

    def remove(self, session: Session) -> None:
        self._count(session, 0)
        del self._rows[session]
        queue = self.queues[session.tenant.name]
        for sessions in (self.started, queue.started, self.urgent, self.leading):
            sessions.pop(session, None)
        queue.sessions.remove(session)
        if not queue.sessions or queue.sessions[0].priority is not Priority.REPLAY:
            self.replaying.pop(session.tenant, None)
        if not queue.sessions:
            del self.queues[session.tenant.name]
            self._turns.remove(queue)
            self._weights = self._weights - queue.weight if self._turns else 0

    def _count(self, session: Session, rows: int) -> None:
        more = rows - self._rows[session]
        self._rows[session] = rows
        self.rows += more
        queue = self.queues[session.tenant.name]
        queue.rows += more
        queue.timely_rows += more * (session.priority < Priority.LATE)

    def check_invariants(self) -> None:
        assert all(rows == session.unsent_rows > 0 for session, rows in self._rows.items())
        assert set(self.started) == {session for session in self if session.started}
        assert self.leading.keys() <= self.urgent.keys() <= self._rows.keys()
        assert self._turns == sorted(self._turns, key=_VIRTUAL_TIME)
        assert set(self._turns) == set(self.queues.values())
        for queue in self._turns:
            is_replaying = queue.sessions[0].priority is Priority.REPLAY
            assert (queue.tenant in self.replaying) == is_replaying
            assert queue.sessions == sorted(queue.sessions, key=ORDER)
            assert queue.rows == sum(each.unsent_rows for each in queue.sessions)
            timely = queue.sessions[: queue.index(Priority.LATE)]
            assert queue.timely_rows == sum(each.unsent_rows for each in timely)
        assert self.rows == sum(queue.rows for queue in self._turns)
        assert len(self) == sum(len(queue.sessions) for queue in self._turns)

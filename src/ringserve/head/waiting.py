"""The sessions that wait for prefill, and the order in which they run.

1. By tenant: the one that has had the fewest rows for its weight goes first. So a flood, and the
   replay of a flood, delay only their sender.
2. Within a tenant, by `Priority`.
3. Within a priority, replays go longest silent first, preempted answers oldest first, and new
   prompts by their deadlines.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter

from ringserve.head.session import Priority, Session, Tenant

LOOK_AHEAD = 32
"""How far into a queue, and into how many queues, to look for a prompt that suits a step."""
REPLAY_ROW_S = 0.002
"""Each row that a replay lacks counts as this much less silence. So those of one loss go shortest
first, which ends most silences soonest, and later ones cannot pass a long one for ever."""
_VIRTUAL_TIME = attrgetter("virtual_time")


@dataclass(slots=True)
class _Queue:
    """One tenant's waiting sessions, in order."""

    virtual_time: float
    """The rows that it has had, divided by its weight."""
    sessions: list[Session] = field(default_factory=list)
    rows: int = 0
    deferred_rows: int = 0
    """The part of `rows` that lets new prompts pass."""


class Waiting:
    """A queue for each tenant, served by weighted fair queueing."""

    def __init__(self) -> None:
        self.rows = 0
        self.replay_rows = 0
        """Of all replays that have come since none was waiting."""
        self._rows: dict[Session, int] = {}
        """What each session adds to `rows`."""
        self._queues: dict[Tenant, _Queue] = {}
        """None of them is empty."""
        self._started: dict[Session, None] = {}

    def __len__(self) -> int:
        return len(self._rows)

    def __iter__(self) -> Iterator[Session]:
        return iter(self._rows)

    def __contains__(self, session: Session) -> bool:
        return session in self._rows

    @property
    def most_urgent(self) -> tuple[float, float]:
        """A key by which to compare this with another generation's queue."""
        fronts = (_order(queue.sessions[0]) for queue in self._queues.values())
        return min(fronts, default=(math.inf, 0))

    def has_replays(self, tenant: Tenant) -> bool:
        queue = self._queues.get(tenant)
        return queue is not None and queue.sessions[0].priority is Priority.REPLAY

    def next_of(self, tenant: Tenant) -> Session:
        return self._queues[tenant].sessions[0]

    def silent_since(self, tenant: Tenant) -> float:
        """That of the tenant's next replay."""
        return self.next_of(tenant).silent_since if self.has_replays(tenant) else math.inf

    def add(self, session: Session) -> None:
        if session.priority is Priority.REPLAY:
            if not any(map(self.has_replays, self._queues)):
                self.replay_rows = 0
            session.replay_rows = session.unsent_rows
            self.replay_rows += session.unsent_rows
        if session.tenant not in self._queues:
            # Neither a tenant's past nor its absence earns it anything.
            start = min(map(_VIRTUAL_TIME, self._queues.values()), default=0)
            self._queues[session.tenant] = _Queue(start)
        bisect.insort(self._queues[session.tenant].sessions, session, key=_order)
        self._rows[session] = 0
        self.recount(session)

    def first(self, suits: Callable[[Session], bool]) -> Session | None:
        for queue in sorted(self._queues.values(), key=_VIRTUAL_TIME)[:LOOK_AHEAD]:
            if session := next(filter(suits, queue.sessions[:LOOK_AHEAD]), None):
                return session
        # Those in front may all be waiting for the blocks that one of these holds.
        return next(filter(suits, self._started), None)

    def postpone(self, session: Session, seconds: float) -> None:
        sessions = self._queues[session.tenant].sessions
        sessions.remove(session)
        session.postpone(seconds)
        bisect.insort(sessions, session, key=_order)

    def served(self, session: Session, rows: int) -> None:
        self._queues[session.tenant].virtual_time += rows / session.tenant.share.weight
        if session.unsent_rows:
            self.recount(session)
        else:
            self.remove(session)

    def recount(self, session: Session) -> None:
        """Take note that a waiting session has started, or that its unsent rows have changed."""
        if session.started:
            self._started[session] = None
        self._count(session, session.unsent_rows)

    def remove(self, session: Session) -> None:
        self._count(session, 0)
        del self._rows[session]
        self._started.pop(session, None)
        sessions = self._queues[session.tenant].sessions
        sessions.remove(session)
        if not sessions:
            del self._queues[session.tenant]

    def _count(self, session: Session, rows: int) -> None:
        more = rows - self._rows[session]
        self._rows[session] = rows
        queue = self._queues[session.tenant]
        self.rows += more
        queue.rows += more
        queue.deferred_rows += more * session.deferred

    def waits_since(self, tenant: Tenant) -> float:
        """That of the tenant's next new prompt."""
        sessions = self._queues[tenant].sessions[:LOOK_AHEAD] if tenant in self._queues else []
        return next((each.waits_since for each in sessions if each.refusable), math.inf)

    def rows_ahead(self, tenant: Tenant, *, deferred: bool = False) -> float:
        """About how many rows would run before a new prompt of this tenant, `deferred` or not."""
        own = self._queues.get(tenant)
        if own is None:
            return 0
        rows = own.rows
        if not deferred:
            rows -= own.deferred_rows
            # A long prompt that is under way but late takes only half of the room from the others.
            late = (s for s in self._started if s.tenant is tenant and s.late and not s.deferred)
            late_rows = sum(session.unsent_rows for session in late)
            rows = min(rows, 2 * (rows - late_rows))
        turns = rows / tenant.share.weight
        return sum(min(turns * each.share.weight, q.rows) for each, q in self._queues.items())

    def check_invariants(self) -> None:
        assert all(rows == session.unsent_rows > 0 for session, rows in self._rows.items())
        assert set(self._started) == {session for session in self if session.started}
        for queue in self._queues.values():
            assert queue.sessions == sorted(queue.sessions, key=_order)
            assert queue.rows == sum(each.unsent_rows for each in queue.sessions)
            assert queue.deferred_rows == sum(s.unsent_rows for s in queue.sessions if s.deferred)
        assert self.rows == sum(queue.rows for queue in self._queues.values())
        assert len(self) == sum(len(queue.sessions) for queue in self._queues.values())


def _order(session: Session) -> tuple[int, float]:
    if session.priority is Priority.REPLAY:
        return session.priority, session.silent_since + REPLAY_ROW_S * session.replay_rows
    if session.priority is Priority.PREEMPTED:
        return session.priority, session.opened_at
    return session.priority, session.deadline

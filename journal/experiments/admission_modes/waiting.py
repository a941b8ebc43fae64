"""The sessions that wait for prefill, and the order in which they run.

- Replays go first, shortest first, because their clients are in the middle of an answer.
- Then the tenant that has had the fewest rows for its weight, so a flood delays only its sender.
- A tenant's own prompts go by their first-token deadlines, brought forward for their length.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter

from ringserve.head.session import Session, Tenant

LOOK_AHEAD = 32
"""How far into a queue, and into how many queues, to look for a prompt that suits a step."""
_RANK = attrgetter("rank")
_SERVED = attrgetter("served")


@dataclass(slots=True)
class _Queue:
    served: float
    """Rows that it has had, divided by its weight."""
    rows: int = 0
    sessions: list[Session] = field(default_factory=list)


class Waiting:
    def __init__(self) -> None:
        self.rows = 0
        self.rows_served = 0
        """A running total."""
        self._entries: dict[Session, tuple[Tenant | None, int]] = {}
        """Each session's queue, and the rows that it adds to `rows`."""
        self._queues: dict[Tenant | None, _Queue] = {}
        """The replays are under None. No queue here is empty."""
        self._started: dict[Session, None] = {}

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[Session]:
        return iter(self._entries)

    def __contains__(self, session: Session) -> bool:
        return session in self._entries

    @property
    def first_due(self) -> float:
        return min((queue.sessions[0].rank for queue in self._queues.values()), default=math.inf)

    @property
    def replay_rows(self) -> int:
        return self._queues[None].rows if None in self._queues else 0

    @property
    def replays(self) -> int:
        return len(self._queues[None].sessions) if None in self._queues else 0

    def add(self, session: Session, *, replay: bool) -> None:
        key = None if replay else session.tenant
        if key not in self._queues:
            # Neither a tenant's past nor its absence earns it anything.
            served = (queue.served for tenant, queue in self._queues.items() if tenant)
            self._queues[key] = _Queue(-math.inf if replay else min(served, default=0))
        if replay:
            session.rank = -1 / session.unsent_rows
        bisect.insort(self._queues[key].sessions, session, key=_RANK)
        self._entries[session] = key, 0
        self.recount(session)

    def first(self, suits: Callable[[Session], bool]) -> Session | None:
        for queue in sorted(self._queues.values(), key=_SERVED)[:LOOK_AHEAD]:
            if session := next(filter(suits, queue.sessions[:LOOK_AHEAD]), None):
                return session
        # Those in front may all be waiting for the blocks that one of these holds.
        return next(filter(suits, self._started), None)

    def step_back(self, session: Session, seconds: float) -> None:
        sessions = self._queue_of(session).sessions
        sessions.remove(session)
        session.rank += seconds
        bisect.insort(sessions, session, key=_RANK)

    def served(self, session: Session, rows: int) -> None:
        self._queue_of(session).served += rows / session.tenant.share.weight
        self.rows_served += rows
        if session.unsent_rows:
            self.recount(session)
        else:
            self.remove(session)

    def recount(self, session: Session) -> None:
        if session.started:
            self._started[session] = None
        key, counted = self._entries[session]
        self._entries[session] = key, session.unsent_rows
        self._queues[key].rows += session.unsent_rows - counted
        self.rows += session.unsent_rows - counted

    def remove(self, session: Session) -> None:
        self._started.pop(session, None)
        key, counted = self._entries.pop(session)
        queue = self._queues[key]
        queue.sessions.remove(session)
        queue.rows -= counted
        self.rows -= counted
        if not queue.sessions:
            del self._queues[key]

    def waits_since(self, tenant: Tenant) -> float:
        """That of the tenant's next new prompt."""
        sessions = self._queues[tenant].sessions[:LOOK_AHEAD] if tenant in self._queues else []
        return next((each.waits_since for each in sessions if each.refusable), math.inf)

    def rows_ahead(self, tenant: Tenant) -> float:
        """About how many rows would run before a new prompt of this tenant."""
        if tenant not in self._queues:
            return self.replay_rows
        own = self._queues[tenant]
        # A long prompt that is under way but late takes only half of the room from the others.
        late = sum(
            s.unsent_rows for s in self._started if s.stepped_back and self._queue_of(s) is own
        )
        rows = own.rows - late + min(late, own.rows - late)
        turns = rows / tenant.share.weight
        queues = self._queues.items()
        others = (min(turns * t.share.weight, q.rows) for t, q in queues if t and t is not tenant)
        return self.replay_rows + rows + sum(others)

    def _queue_of(self, session: Session) -> _Queue:
        return self._queues[self._entries[session][0]]

    def check_invariants(self) -> None:
        assert all(rows == session.unsent_rows > 0 for session, (_, rows) in self._entries.items())
        assert set(self._started) == {session for session in self if session.started}
        assert self.rows == sum(queue.rows for queue in self._queues.values())
        assert len(self) == sum(len(queue.sessions) for queue in self._queues.values())

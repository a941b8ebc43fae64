"""The prompts that wait for the ring, and the order in which they run.

Replays go first, shortest first, because their clients are in the middle of an answer. Then the
tenant that has had the fewest rows goes next, so that a flood delays only its sender. A tenant's
own prompts go by the time at which they must start, which favours no length. One that can no longer
meet its deadline steps back, by a bounded time, so that it does not make the others late as well.
"""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from operator import attrgetter

from ringserve.head.session import Session

LOOK_AHEAD = 32
"""How far into a queue, and into how many queues, to look for a prompt that suits a turn."""
_RANK = attrgetter("rank")


@dataclass(slots=True)
class _Queue:
    served: int = 0
    rows: int = 0
    sessions: list[Session] = field(default_factory=list)


class Waiting:
    def __init__(self) -> None:
        self.rows = 0
        self.rows_served = 0
        self._counted: dict[Session, int] = {}
        """The rows that each session adds to `rows`."""
        self._replays = _Queue(served=-(2**62))
        self._queues: dict[str | None, _Queue] = {}
        """By tenant, with the replays under None. No queue here is empty."""

    def __len__(self) -> int:
        return len(self._counted)

    def __iter__(self) -> Iterator[Session]:
        return iter(self._counted)

    @property
    def first_due(self) -> float:
        return min((queue.sessions[0].rank for queue in self._queues.values()), default=math.inf)

    def add(self, session: Session) -> None:
        key = _key(session)
        if key not in self._queues:
            # Neither a tenant's past nor its absence earns it anything.
            served = (queue.served for name, queue in self._queues.items() if name is not None)
            self._queues[key] = self._replays if key is None else _Queue(min(served, default=0))
        if session.replay:
            session.rank = -1 / session.unsent_prompt_rows
        bisect.insort(self._queues[key].sessions, session, key=_RANK)
        self._counted[session] = 0
        self._recount(session, session.unsent_prompt_rows)

    def first(self, suits: Callable[[Session], bool]) -> Session | None:
        for queue in sorted(self._queues.values(), key=attrgetter("served"))[:LOOK_AHEAD]:
            if session := next(filter(suits, queue.sessions[:LOOK_AHEAD]), None):
                return session
        return None

    def step_back(self, session: Session, seconds: float) -> None:
        sessions = self._queues[_key(session)].sessions
        sessions.remove(session)
        session.rank += seconds
        bisect.insort(sessions, session, key=_RANK)

    def served(self, session: Session, rows: int) -> None:
        self._queues[_key(session)].served += rows
        self.rows_served += rows
        self._recount(session, session.unsent_prompt_rows)
        if not session.unsent_prompt_rows:
            self.remove(session)

    def remove(self, session: Session) -> None:
        self._recount(session, 0)
        del self._counted[session]
        sessions = self._queues[_key(session)].sessions
        sessions.remove(session)
        if not sessions:
            del self._queues[_key(session)]

    def _recount(self, session: Session, rows: int) -> None:
        change, self._counted[session] = rows - self._counted[session], rows
        self._queues[_key(session)].rows += change
        self.rows += change

    def waits_since(self, tenant: str) -> float:
        """When the tenant's next prompt to start was opened, plus any time it stepped back."""
        sessions = self._queues[tenant].sessions[:LOOK_AHEAD] if tenant in self._queues else []
        since = (s.opened_at + max(0, s.rank - s.token_due) for s in sessions if not s.started)
        return next(since, math.inf)

    def rows_ahead(self, tenant: str | None = None) -> int:
        """About how many rows would run before a new prompt of this tenant, or of the busiest."""
        rows = {name: queue.rows for name, queue in self._queues.items() if name is not None}
        own = max(rows.values(), default=0) if tenant is None else rows.get(tenant, 0)
        return self._replays.rows + sum(min(own, theirs) for theirs in rows.values())


def _key(session: Session) -> str | None:
    return None if session.replay else session.tenant

"""The sessions that wait for prefill, and the order in which they run.

1. By tenant: the one that has had the fewest rows for its weight goes first. So a flood, and the
   replay of a flood, delay only their sender.
2. Within a tenant, by `Priority`.
3. Within a priority, replays go longest silent first, preempted answers oldest first, and new
   prompts by their deadlines.

Sessions that are `pressed` go ahead of this order (see `admission`).
"""

import bisect
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, islice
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
_VIRTUAL_TIME = attrgetter("virtual_time")


@dataclass(eq=False, slots=True)
class _Queue:
    """One tenant's waiting sessions, in order."""

    virtual_time: float
    """The rows that it has had, divided by its weight."""
    weight: float
    """Its tenant's, when it was made."""
    sessions: list[Session] = field(default_factory=list)
    rows: int = 0
    deferred_rows: int = 0
    """The part of `rows` that lets new prompts pass."""
    started: dict[Session, None] = field(default_factory=dict)


class Waiting:
    """A queue for each tenant, served by weighted fair queueing."""

    def __init__(self) -> None:
        self.rows = 0
        self.replay_rows = 0
        """Of all replays that have come since none was waiting."""
        self.replaying: dict[Tenant, None] = {}
        """The tenants whose next session is a replay."""
        self.pressed: dict[Session, None] = {}
        """In the order in which they run."""
        self.leading: dict[Session, None] = {}
        """Those of them that go ahead of the rounds."""
        self.leading_rows = 0
        """The most that those have lacked together, since none was waiting."""
        self.leading_tenants: set[Tenant] = set()
        self.started: dict[Session, None] = {}
        self._rows: dict[Session, int] = {}
        """What each session adds to `rows`."""
        self._queues: dict[Tenant, _Queue] = {}
        """None of them is empty."""
        self._turns: list[_Queue] = []
        """The same, by virtual time."""
        self.weights = 0.0
        """Of the tenants that have a queue."""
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
    def most_urgent(self) -> tuple[float, float]:
        """A key by which to compare this with another generation's queue."""
        fronts = (_order(queue.sessions[0]) for queue in self._queues.values())
        return min(fronts, default=(math.inf, 0))

    @property
    def tenants(self) -> Iterable[Tenant]:
        return self._queues.keys()

    def has_replays(self, tenant: Tenant) -> bool:
        return tenant in self.replaying

    def rows_of(self, tenant: Tenant) -> int:
        return self._queues[tenant].rows if tenant in self._queues else 0

    def next_of(self, tenant: Tenant) -> Session:
        return self._queues[tenant].sessions[0]

    def silent_since(self, tenant: Tenant) -> float:
        """That of the tenant's next replay."""
        return self.next_of(tenant).silent_since if self.has_replays(tenant) else math.inf

    def add(self, session: Session) -> None:
        if session.priority is Priority.REPLAY:
            if not self.replaying:
                self.replay_rows = 0
            session.replay_rows = session.unsent_rows
            self.replay_rows += session.unsent_rows
            self.replaying[session.tenant] = None
        if session.tenant not in self._queues:
            # Neither a tenant's past nor its absence earns it anything.
            ends = [each.virtual_time for each in self._turns[:1] + self._turns[-1:]] or [0, 0]
            self._virtual_time = min(max(self._virtual_time, ends[0]), ends[1])
            self._queues[session.tenant] = _Queue(self._virtual_time, session.tenant.share.weight)
            self.weights += session.tenant.share.weight
            bisect.insort(self._turns, self._queues[session.tenant], key=_VIRTUAL_TIME)
        bisect.insort(self._queues[session.tenant].sessions, session, key=_order)
        self._rows[session] = 0
        self.recount(session)

    def first(self, suits: Callable[[Session], bool]) -> Session | None:
        in_front = (each for queue in self._turns for each in queue.sessions[:LOOK_AHEAD])
        found = next(filter(suits, islice(in_front, MOST_LOOKS)), None)
        # Those in front may all be waiting for the blocks that one of these holds.
        return found or next(filter(suits, self.started), None)

    def press(self, sessions: Iterable[Session], leads: Callable[[Session], bool]) -> None:
        self.pressed = dict.fromkeys(sessions)
        self.leading = dict.fromkeys(filter(leads, self.pressed))
        self.leading_tenants = {session.tenant for session in self.leading}
        rows = sum(session.unsent_rows for session in self.leading)
        self.leading_rows = rows and max(rows, self.leading_rows)

    def postpone(self, session: Session, seconds: float) -> None:
        sessions = self._queues[session.tenant].sessions
        sessions.remove(session)
        session.postpone(seconds)
        bisect.insort(sessions, session, key=_order)

    def skip_to(self, session: Session) -> None:
        """It runs in its turn. Tenants in front could not, and save up little for later."""
        least = self._queues[session.tenant].virtual_time
        passed = self._turns[: bisect.bisect_left(self._turns, least, key=_VIRTUAL_TIME)]
        for queue in passed:
            queue.virtual_time = max(queue.virtual_time, least - MOST_SAVED_ROWS / queue.weight)
        self._turns[: len(passed)] = sorted(passed, key=_VIRTUAL_TIME)

    def served(self, session: Session, rows: int) -> None:
        queue = self._queues[session.tenant]
        self._turns.remove(queue)
        queue.virtual_time += rows / session.tenant.queue_weight
        self._virtual_time += rows / self.weights
        bisect.insort(self._turns, queue, key=_VIRTUAL_TIME)
        self.recount(session)

    def recount(self, session: Session) -> None:
        """Take note that a waiting session has started, or that its unsent rows have changed."""
        if session.started:
            self.started[session] = self._queues[session.tenant].started[session] = None
        self._count(session, session.unsent_rows)

    def remove(self, session: Session) -> None:
        self._count(session, 0)
        del self._rows[session]
        queue = self._queues[session.tenant]
        for sessions in (self.started, queue.started, self.pressed, self.leading):
            sessions.pop(session, None)
        queue.sessions.remove(session)
        if not queue.sessions or queue.sessions[0].priority is not Priority.REPLAY:
            self.replaying.pop(session.tenant, None)
        if not queue.sessions:
            del self._queues[session.tenant]
            self._turns.remove(queue)
            self.weights = self.weights - queue.weight if self._turns else 0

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
        if tenant not in self._queues:
            return 0
        return self.rows_beside(tenant, self._own_rows_ahead(tenant, deferred=deferred))

    def rows_beside(self, tenant: Tenant, rows: float) -> float:
        """How many of the waiting rows will have run when this tenant has had `rows`."""
        turns = rows / tenant.queue_weight
        return sum(min(turns * each.queue_weight, q.rows) for each, q in self._queues.items())

    def rows_ahead_of_each(self) -> Iterator[tuple[Tenant, float]]:
        """`rows_ahead` for every tenant that has a queue, in one pass for thousands of them."""
        ends = sorted(
            (q.rows / t.queue_weight, q.rows, t.queue_weight) for t, q in self._queues.items()
        )
        ended_rows = list(accumulate((rows for _, rows, _ in ends), initial=0))
        ended_weights = list(accumulate((weight for _, _, weight in ends), initial=0))
        for tenant in self._queues:
            turns = self._own_rows_ahead(tenant, deferred=False) / tenant.queue_weight
            ended = bisect.bisect(ends, (turns,))
            yield tenant, ended_rows[ended] + turns * (ended_weights[-1] - ended_weights[ended])

    def _own_rows_ahead(self, tenant: Tenant, *, deferred: bool) -> int:
        own = self._queues[tenant]
        if deferred:
            return own.rows
        rows = own.rows - own.deferred_rows
        # A long prompt that is under way but late takes only half of the room from the others.
        late_rows = sum(each.unsent_rows for each in own.started if each.late and not each.deferred)
        return min(rows, 2 * (rows - late_rows))

    def rows_in_turns_of(self, rows: int) -> int:
        """What runs if every queue has one turn of at most `rows`."""
        return sum(min(rows, queue.rows) for queue in self._turns)

    def check_invariants(self) -> None:
        assert all(rows == session.unsent_rows > 0 for session, rows in self._rows.items())
        assert set(self.started) == {session for session in self if session.started}
        assert self.leading.keys() <= self.pressed.keys() <= self._rows.keys()
        assert self._turns == sorted(self._turns, key=_VIRTUAL_TIME)
        assert set(self._turns) == set(self._queues.values())
        for tenant, queue in self._queues.items():
            assert self.has_replays(tenant) == (queue.sessions[0].priority is Priority.REPLAY)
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

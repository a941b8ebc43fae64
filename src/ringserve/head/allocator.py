"""Gives sessions their seats and cache blocks, and takes them back.

- Blocks and seats are freed only once no row of theirs is in flight, or that row would overwrite
  the cache of their next owner. Batches in flight are kept in `epoch`.
- An answer that has begun is never dropped for room. When no block is left, the newest session of
  the tenant that holds most is preempted: it gives up its blocks, waits, and is computed again. So
  each tenant's oldest session always advances. One that has waited long takes its turn from others.
  What was computed again then runs for a time, or the ring would do nothing but compute again.
"""

import sys
from collections.abc import Callable, Collection
from functools import partial

from ringserve.head.cache import KvCache
from ringserve.head.capacity import Capacity
from ringserve.head.pool import Pool
from ringserve.head.queues import Queues
from ringserve.head.room import Room, oldest_prompt
from ringserve.head.session import Priority, Session
from ringserve.head.states import State
from ringserve.head.tenants import Tenants
from ringserve.rows import BLOCK_ROWS, MAX_SESSIONS

TURN = 1.5
"""A preempted answer's turn, in times that the ring at top speed needs to compute it again."""
SLACK_BLOCKS = 16
"""Asked of a draining head beyond what a prompt lacks, so that its answer can grow."""


class Allocator:
    """Starts, grows and preempts the sessions of one ring."""

    def __init__(
        self, cache: KvCache, room: Room, queues: Queues, tenants: Tenants, capacity: Capacity
    ) -> None:
        self._cache = cache
        self._room = room
        self._queues = queues
        self._tenants = tenants
        self._capacity = capacity
        self.seats = Pool(0, MAX_SESSIONS)
        """A seat numbers a running session, for the last stage to keep its sampler under."""
        self.most_held = sys.maxsize
        """Sessions are preempted until they hold no more blocks than this."""
        self.asked_blocks = 0
        """How many of the draining head's blocks some session here has a right to."""
        self.preemptions = 0
        self.turns: dict[Session, float] = {}
        """Those that were computed again, and for how long each still keeps its blocks."""
        self.served_pressed = False
        """Since the head last reported progress, a pressed session's turn has come nearer."""
        self._leaving: set[Session] = set()
        """Closed and preempted sessions that hold blocks until their rows are back."""

    def stop(self, session: Session, state: State) -> None:
        """Have a session send no more rows. What it holds is freed once those in flight return."""
        self._queues.move(session, state)
        self.turns.pop(session, None)
        if session in session.tenant.started:
            del session.tenant.started[session]
            self._leaving.add(session)
        self.release_if_settled(session)

    def preempt(self, session: Session) -> None:
        session.reached = max(session.reached, session.sent)
        self.preemptions += 1
        self.stop(session, State.PREEMPTED)

    def release_if_settled(self, session: Session) -> None:
        # Safeguard: blocks and seats are freed once rows are back
        if not session.started or session.returned != session.sent:
            return
        self._room.forecast.remove(session)
        self._cache.release(session)
        self.seats.give_back([session.seat])
        session.end_attempt()
        self._leaving.remove(session)
        if session.state is State.PREEMPTED:
            self.estimate(session)
            self._room.forecast.add(session)
            session.priority = Priority.PREEMPTED
            self._queues.move(session, State.WAITING)

    def make_room(self) -> None:
        """Find blocks for the streams that have filled theirs. Call after rows have returned."""
        while session := next(iter(self._queues.needs_block), None):
            if self._cache.grow(session):
                # After a rewind its sampler must go again, which no plain decode row does.
                self._queues.move(session, State.CATCHING_UP if session.attachment else State.READY)
            elif not self._leaving:
                room, taker = self._room, session.tenant
                victim = room.victim(room.pausable(self.turns, taker, own=taker))
                victim = victim or room.victim(room.pausable(()))
                self.preempt(victim or session)
            else:
                return  # Blocks will come free when their rows are back.
        if self._cache.held > self.most_held:
            self._free(lambda: self._cache.held - self.most_held, self._room.pausable(()))

    def _free(self, lacking: Callable[[], int], may_pause: Callable[[Session], bool]) -> int:
        """Preempt until no blocks will be `lacking`. Return how many could not be found."""
        coming = sum(len(session.blocks) for session in self._leaving)
        while (blocks := lacking() - coming) > 0:
            victim = self._room.victim(may_pause)
            if victim is None:
                return blocks
            self.preempt(victim)
            coming += len(victim.blocks)  # It still has them if its rows are in flight.
        return 0

    def estimate(self, session: Session) -> list[int]:
        """Note how much of a session that holds no blocks is cached, and return those blocks."""
        prefix = self._cache.find(session)
        session.sent = session.returned = len(prefix) * BLOCK_ROWS
        session.borrowed_rows = self._cache.in_use(prefix) * BLOCK_ROWS
        return prefix

    def start(self, session: Session) -> bool:
        """Give a session its blocks and a seat, if there is room."""
        prefix = self.estimate(session)
        session.room_is_coming = False
        session.takes_shares = session.has_turn
        self._queues.waiting.recount(session)
        if self._queues.needs_block or not self.seats.free:
            return False
        if session.has_turn or self._room.is_within_share(session):
            self._take_room(session, prefix)
        elif self._room.would_overflow(session):
            return False
        if not self._cache.has_room(session, prefix):
            return False
        self._room.forecast.remove(session)
        self._cache.allocate(session, prefix)
        session.lacks_room = False
        if session.refusable:
            session.tenant.stuck_s = 0
        if not session.attempt:
            session.cached = session.sent
        elif not session.made:  # While it was preempted, another prompt may have got further.
            session.cached += max(0, session.sent - session.reached)
        if session.priority is Priority.PREEMPTED:
            self.turns[session] = TURN * session.unsent_rows / self._capacity.most_rows_per_s
        session.begin_attempt(self.seats.take())
        session.tenant.started[session] = None
        self._room.forecast.add(session)
        self._queues.move(session, State.PREFILL)
        return True

    def _take_room(self, session: Session, prefix: list[int]) -> None:
        """From tenants beyond their share. A turn takes from anyone, unless it is behind another.

        Even then, an answer's turn takes from its own tenant. A prompt's spares answers that have
        only begun, or the long prompt that it has waited for would be thrown away unused.
        """
        lacking = partial(self._cache.lacking, session, prefix)
        if lacking() <= 0:
            return
        room, tenant, is_answer = self._room, session.tenant, session.ending.count > 0
        taker = tenant if room.is_within_share(session) else None
        pausable = room.pausable(self.turns, taker, own=tenant if is_answer else None)
        session.takes_shares = session.has_turn and bool(taker or not self._is_behind(session))
        takes_own = session.has_turn and is_answer
        spares_new = not (taker or is_answer)

        def must_give(other: Session) -> bool:
            is_due = takes_own if other.tenant is tenant else room.is_beyond_share(other.tenant)
            return (session.takes_shares or is_due) and pausable(other)

        def may_pause(other: Session) -> bool:
            return must_give(other) and not (spares_new and self._has_only_begun(other))

        if session.has_turn and not self._can_free(lacking(), may_pause):
            self.served_pressed |= spares_new and self._can_free(lacking(), must_give)
            return  # Whoever it paused would wait with it, and gain it nothing.
        session.room_is_coming = session.has_turn
        # Preempting frees blocks, and evicts none, so the prefix stays.
        if blocks := self._free(lacking, may_pause):
            self.asked_blocks = max(self.asked_blocks, blocks + SLACK_BLOCKS)

    def _is_behind(self, session: Session) -> bool:
        """Whether one of its tenant's is sure of its room, or for a prompt one as old."""
        if any(each.pressed or each in self.turns for each in session.tenant.started):
            return True
        oldest = None if session.ending.count else oldest_prompt(self.turns)
        return oldest is not None and oldest.opened_at <= session.opened_at

    def _has_only_begun(self, session: Session) -> bool:
        """Whether its answer has run for less time than it would take to compute again."""
        again_s = len(session.tokens) / self._capacity.most_rows_per_s
        return 0 < session.ending.count < again_s / self._capacity.inter_token_s

    def _can_free(self, blocks: int, may_pause: Callable[[Session], bool]) -> bool:
        holders = filter(may_pause, (each for tenant in self._tenants for each in tenant.started))
        held = sum(len(each.blocks) for each in (*holders, *self._leaving))
        return held + len(self._cache.pool.withheld) >= blocks

    def check_invariants(self, holders: Collection[Session]) -> None:
        assert all(session.sent <= len(session.blocks) * BLOCK_ROWS for session in holders)
        assert len({session.seat for session in holders}) == len(holders)
        assert len(holders) + self.seats.free == self.seats.size, "a seat is lost"
        stopped = State.CLOSED, State.PREEMPTED
        assert self._leaving == {each for each in holders if each.state in stopped}
        assert not self._queues.needs_block or self._leaving, "a stream waits for a block in vain"

"""Gives sessions their seats and cache blocks, and takes them back.

- Blocks and seats are freed only once no row of theirs is in flight, or that row would overwrite
  the cache of their next owner. Batches in flight are kept in `epoch`.
- One rule decides every preemption: a session takes blocks only from those with a weaker `Right`,
  the weakest first. Among equals, the newest session of the tenant that holds most gives way.
- A preempted session gives up its blocks, waits, and is fetched or computed again.
"""

import math
import sys
from array import array
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from enum import IntEnum, auto
from functools import cache
from heapq import nsmallest

from ringserve.head.cache import KvCache
from ringserve.head.effort import Effort
from ringserve.head.lending import Readers, may_borrow
from ringserve.head.pace import Pace
from ringserve.head.pool import Pool
from ringserve.head.queues import Queues
from ringserve.head.room import Room
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.shares import USABLE
from ringserve.head.states import STREAMING, State
from ringserve.head.tenants import Tenants
from ringserve.head.tier.mover import Mover
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import BLOCK_ROWS, MAX_SESSIONS

TURN = 1.5
"""How long an answer streams in its turn, in times that the ring needs to compute it again. With
less, the ring would do little but compute again."""
SLACK_BLOCKS = 16
"""Asked of a draining head beyond what a prompt lacks, so that its answer can grow."""
SHORTLIST = 32
"""So many victims in a row come from as many tenants, which spares a walk over all for each."""


class Right(IntEnum):
    """How strong a session's claim on the cache is."""

    FLEX = auto()
    USUAL = auto()
    TURN = auto()
    """The session has stood still for long without blocks."""
    SHARE = auto()
    """The session's tenant competes with others, and keeps within its share."""
    FIRST_TURN = auto()
    """The oldest turn. Nothing can preempt it, so every session comes to run."""


class Allocator:
    """Starts, grows and preempts the sessions of one ring."""

    def __init__(
        self,
        cache: KvCache,
        tier: Mover,
        room: Room,
        queues: Queues,
        tenants: Tenants,
        flex: Tenants,
        pace: Pace,
    ) -> None:
        self._cache = cache
        self._tier = tier
        self._room = room
        self._queues = queues
        self._tenants = tenants
        self._flex = flex
        self._pace = pace
        self.readers = Readers()
        self.seats = Pool(0, MAX_SESSIONS)
        """A seat numbers a running session, for the last stage to keep its sampler under."""
        self.most_held = sys.maxsize
        """Sessions are preempted until they hold no more blocks than this."""
        self.asked_blocks = 0
        """How many of the draining head's blocks some session here has a right to."""
        self.preemptions = 0
        self.turns: dict[Session, float] = {}
        """Oldest first, with how long each will still stream once it has been read."""
        self._long_ago = -math.inf
        self._leaving: set[Session] = set()
        """Closed and preempted sessions that hold blocks until their rows are back."""

    def stop(self, session: Session, state: State) -> None:
        """Have a session send no more rows. What it holds is freed once those in flight return."""
        if state is State.CLOSED or session.state is not State.PREFILL:
            self.turns.pop(session, None)
        self._queues.move(session, state)
        self.readers.remove(session)
        if session in session.tenant.started:
            del session.tenant.started[session]
            self._leaving.add(session)
        self.release_if_settled(session)

    def preempt(self, session: Session) -> None:
        if session.sent > session.reached:  # It has got further than before, so it needs no turn.
            session.reached = session.sent
            session.silent_since = max(session.silent_since, session.read_at)
        self.preemptions += not session.is_flex
        self.stop(session, State.PREEMPTED)

    def rest(self, session: Session) -> None:
        """Stop a session until `wake`. It gives up its blocks, which the awaited one may need."""
        session.rests = True
        self.turns.pop(session, None)
        if session.state is State.WAITING:
            self._queues.move(session, State.RESTING)
        elif session.state is not State.PREEMPTED:
            self.preempt(session)

    def wake(self, session: Session) -> None:
        session.rests = False
        self._queues.move(session, State.WAITING)

    def release_if_settled(self, session: Session) -> None:
        if not session.started or session.returned != session.sent:
            return
        self._room.forecast.remove(session)
        self._tier.spill(session)
        self._cache.release(session)
        self.seats.give_back([session.seat])
        session.end_attempt()
        self._leaving.remove(session)
        if session.state is State.PREEMPTED:
            self.estimate(session)
            self._room.forecast.add(session)
            if session.ending.count:
                session.hasten(Priority.PREEMPTED)
            self._queues.move(session, State.RESTING if session.rests else State.WAITING)

    def make_room(self) -> None:
        """Find blocks for the streams that have filled theirs, and then for the turns."""
        victims = self._victims(Right.FIRST_TURN)
        while session := next(iter(self._queues.needs_block), None):
            if self._cache.grow(session):
                # After a rewind its sampler must go again, which no plain decode row does.
                self._queues.move(session, State.CATCHING_UP if session.attachment else State.READY)
            elif not self._leaving:
                self.preempt(next(victims, session))
            else:
                return  # Blocks will come free when their rows are back.
        if self._cache.held > self.most_held:
            self._free(lambda: self._cache.held - self.most_held, Right.FIRST_TURN)
        if self._room.holds_flex:
            self._free(self._room.flex_excess, Right.USUAL)
        effort = Effort()
        for session in [each for each in self.turns if each.state is State.WAITING]:
            if effort.is_spent or not self.start(session):
                break
            effort.count(session)

    def give_turns(self, limits: Limits, passed_s: float, served_s: float) -> None:
        """End the turns that are used up, and give one to each session that has stood still."""
        _, rows, period_s = self._pace.microbatches
        streamed_s = passed_s * min(1, self._pace.budget.trip_s(rows) / period_s)
        self.turns = {
            session: left_s - streamed_s * (session.state in STREAMING)
            for session, left_s in self.turns.items()
            if left_s >= 0
        }
        self._long_ago = served_s - limits.longest_wait_s
        waiting = self._queues.waiting
        # A tenant gains nothing if one of its prompts preempts another that is being read.
        reading = {each.tenant for each in waiting if each.started}
        for session in sorted(waiting, key=lambda each: each.silent_since):
            if session.ending.count or session.priority <= Priority.PREEMPTED:
                is_due = session.silent_since < self._long_ago
            else:
                is_paused = session.attempt and session.tenant not in reading
                is_due = (
                    bool(is_paused) and session.silent_since < served_s - USABLE * limits.silence_s
                )
            if is_due:
                self.give_turn(session, session.unsent_rows)

    def give_turn(self, session: Session, rows: int) -> None:
        if not session.is_flex:
            self.turns.setdefault(session, self._turn_s(rows))

    def was_read(self, session: Session) -> None:
        """Some of a waiting session's rows have left."""
        if session.unsent_rows:
            self._queues.recount(session)
            return
        # No waiting session's turn may throw a long reading away.
        if session.silent_since < self._long_ago and len(self._queues.waiting_for(session)) > 1:
            self.give_turn(session, len(session.tokens))
        self._queues.move(session, State.PREFILLED)

    def swap(self, choices: Iterable[Session], still_s: float) -> bool:
        """Have a request's choices that are ahead give their blocks to those that it waits for."""
        running = (each for each in choices if each.state is not State.CLOSED and not each.is_flex)
        ordered = sorted(running, key=lambda each: each.ending.count)
        behind = [each for each in ordered if each.ending.count == ordered[0].ending.count]
        ahead = [each for each in ordered[len(behind) :] if each.state in STREAMING]
        has_swapped, rows = False, 0
        for session in (each for each in behind if each.state is State.WAITING and each.lacks_room):
            still_s -= self._turn_s(session.unsent_rows)
            rows += len(session.tokens) - session.borrowed_rows
            givers = []
            while rows > 0 and ahead:
                givers.append(giver := ahead.pop())
                rows -= len(giver.tokens) - max(giver.borrowed_rows, session.borrowed_rows)
            if rows > 0 or still_s < 0:
                break
            for giver in givers:
                self.preempt(giver)
            self.give_turn(session, session.unsent_rows)
            has_swapped = True
        return has_swapped

    def _turn_s(self, rows: int) -> float:
        return TURN * rows / self._pace.most_rows_per_s

    def _holders(self, below: Right) -> list[tuple[Right, Session]]:
        """The sessions that hold blocks by a weaker right than this."""
        rights = (
            (self._right(session, within_share=is_within), session)
            for tenant in (*self._flex, *self._tenants)
            for is_within in [self._is_within_share(tenant)]
            for session in tenant.started
        )
        return [each for each in rights if each[0] < below]

    def _is_within_share(self, tenant: Tenant) -> bool:
        return tenant in self._tenants and self._room.holds_its_share_at_most(tenant)

    def _right(self, session: Session, *, within_share: bool) -> Right:
        if session.is_flex:
            return Right.FLEX
        if session is next(iter(self.turns), None):
            return Right.FIRST_TURN
        if within_share:
            return Right.SHARE
        return Right.TURN if session in self.turns else Right.USUAL

    def _victims(self, below: Right) -> Iterator[Session]:
        """Yield whom to preempt, while none starts. A step may need hundreds, so it sorts once."""

        @cache
        def line(tenant: Tenant, is_within: bool) -> list[tuple[Right, Session]]:
            rights = ((self._right(each, within_share=is_within), each) for each in tenant.started)
            return sorted(rights, key=lambda each: (-each[0], each[1].opened_at))

        def order(holder: tuple[Right, Session]) -> tuple[float, ...]:
            right, session = holder
            return right, -self._room.weighted_blocks(session.tenant), -session.opened_at

        def weakest_of(tenants: Iterable[Tenant]) -> Iterator[tuple[Right, Session]]:
            for tenant in tenants:
                holders = line(tenant, self._is_within_share(tenant))
                while holders and holders[-1][1] not in tenant.started:
                    holders.pop()
                yield from (each for each in holders[-1:] if each[0] < below)

        while True:
            tenants = [each for each in (*self._flex, *self._tenants) if each.started][::-1]
            if len(tenants) > SHORTLIST:
                tenants = [s.tenant for _, s in nsmallest(SHORTLIST, weakest_of(tenants), order)]
            for _ in range(SHORTLIST):
                if not (weakest := min(weakest_of(tenants), key=order, default=None)):
                    return
                yield weakest[1]

    def _free(self, lacking: Callable[[], int], right: Right) -> int:
        """Preempt until no blocks will be `lacking`. Return how many could not be found."""
        coming = sum(len(session.blocks) for session in self._leaving)
        victims = self._victims(right)
        while (blocks := lacking() - coming) > 0:
            victim = next(victims, None)
            if victim is None:
                return blocks
            self.preempt(victim)
            coming += len(victim.blocks)  # It still has them if its rows are in flight.
        return 0

    def estimate(self, session: Session) -> "array[int]":
        """Note how much of a session that holds no blocks is cached, in either tier.

        Return the blocks that it has on the device.
        """
        prefix = self._cache.find(session)
        cached = max(len(prefix), self._tier.spilled_blocks(session))
        session.sent = session.returned = cached * BLOCK_ROWS
        session.borrowed_rows = self._cache.in_use(prefix) * BLOCK_ROWS
        return prefix

    def borrows(self, session: Session) -> bool:
        """Whether a session that would start now has found another that reads its rows."""
        if not may_borrow(session):
            return False
        self.estimate(session)
        has_lender = self.readers.find_lender(session)
        self._queues.recount(session)
        return has_lender

    def start(self, session: Session) -> bool:
        """Give a session its blocks and a seat, if there is room."""
        prefix = self.estimate(session)
        self._queues.recount(session)
        # The free seats of a head that drains are the next head's.
        is_shut = self._queues.needs_block or not self.seats.free or self._tenants.is_draining
        session.lacks_room = bool(is_shut) or not self._take_room(session, prefix)
        if session.lacks_room:
            return False
        self._room.forecast.remove(session)
        self._cache.allocate(session, prefix)
        self._tier.fetch(session)
        if session in self.turns:
            self.turns[session] = self._turn_s(session.unsent_rows)
        session.begin_attempt(self.seats.take())
        session.tenant.started[session] = None
        self.readers.add(session)
        self._room.forecast.add(session)
        self._queues.move(session, State.PREFILL)
        return True

    def _take_room(self, session: Session, prefix: Sequence[int]) -> bool:
        """Preempt whoever must give way to this session. Return whether it has room already."""
        kv, room = self._cache, self._room
        if session.is_flex:
            return room.has_spare(session)
        right = self._right(session, within_share=room.is_within_share(session))

        def lacking() -> int:
            """Preempting frees blocks, and evicts none, so the prefix stays."""
            return kv.lacking(session, prefix) - (kv.reach - kv.size)

        if right <= Right.USUAL:
            if room.holds_flex:
                self._free(lacking, Right.USUAL)
            # What a preempted session frees is meant for another.
            is_spoken_for = (
                any(each.state is State.PREEMPTED for each in self._leaving) and self.turns
            )
            has_room = kv.has_room(session, prefix)
            return has_room and not (is_spoken_for or room.would_overflow(session))
        if lacking() > 0:
            givers = [*self._leaving, *(each for _, each in self._holders(right))]
            # Otherwise, whoever it preempted would wait with it, and gain it nothing.
            can_free = sum(len(each.blocks) for each in givers) + len(kv.pool.withheld) >= lacking()
            if can_free and (blocks := self._free(lacking, right)):
                self.asked_blocks = max(self.asked_blocks, blocks + SLACK_BLOCKS)
        return kv.has_room(session, prefix)

    def check_invariants(self, holders: Collection[Session]) -> None:
        assert all(session.sent <= len(session.blocks) * BLOCK_ROWS for session in holders)
        assert len({session.seat for session in holders}) == len(holders)
        assert len(holders) + self.seats.free == self.seats.size, "a seat is lost"
        stopped = State.CLOSED, State.PREEMPTED
        assert self._leaving == {each for each in holders if each.state in stopped}
        assert not self._queues.needs_block or self._leaving, "a stream waits for a block in vain"

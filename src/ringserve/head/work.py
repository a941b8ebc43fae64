"""The sessions of a ring with their KV cache, and what each event means for a session.

    states, queues   where each session is in its life
    allocator        gives sessions seats and blocks, and preempts
    batcher          takes their rows for a step
    regulator        has `pace` size the steps, and `shares` divide the time between tenants
    tier             keeps copies of their blocks in host memory
    handover         divides the cache between two placements

After a loss, a session goes back to the start of its last returned block. Some stages may have run
its lost rows and others not, and a back end need only be able to write a block afresh.
"""

import math
from collections.abc import Iterable

from ringserve.head.allocator import TURN, Allocator
from ringserve.head.allowance import Allowance
from ringserve.head.batcher import Batcher
from ringserve.head.cache import KvCache
from ringserve.head.devices import Devices
from ringserve.head.handover import Handover
from ringserve.head.pace import Pace
from ringserve.head.queues import Queues
from ringserve.head.quota import Quota
from ringserve.head.regulator import Regulator
from ringserve.head.room import Room
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.states import CLOSED, PREEMPTED, READY, State
from ringserve.head.tenants import Tenants
from ringserve.head.tier.mover import SPILL_BLOCKS, Mover
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Claim, Lane
from ringserve.protocol.sessions import Open
from ringserve.protocol.tier import Transfer
from ringserve.rows import BLOCK_ROWS, blocks_for

CATCH_UP_ROWS = 2 * BLOCK_ROWS
"""An interrupted answer that lacks no more than this goes ahead of all prefill."""
LONG_ANSWERS = 4
"""So many answers may all defy the forecast, and none passes the longest silence. To be sure of
that for any number, a ring would have to keep most of its cache empty."""


def most_risked_rows(cache_rows: int, rows_in_a_silence: float) -> float:
    """The longest answers that may be forecast: a few of them fit together, or can take turns."""
    in_turns = rows_in_a_silence / (1 + (LONG_ANSWERS - 1) * (1 + TURN))
    return min(rows_in_a_silence, max(in_turns, cache_rows / LONG_ANSWERS))


class Work:
    """Moves sessions on as they open and close, and as their rows return or are lost."""

    def __init__(self, blocks: int) -> None:
        self.cache = cache = KvCache(blocks)
        self.tier = Mover(cache)
        self.pace = pace = Pace()
        self.sessions: dict[int, Session] = {}
        """Those that are not closed."""
        self.allowance = Allowance()
        self.tenants = tenants = self.allowance.ordinary
        self.flex = self.allowance.flex
        """The tenants of flex work, which is apart from their other sessions."""
        self.queues = queues = Queues(tenants, pace)
        self.regulator = Regulator(queues, tenants, pace)
        self.room = room = Room(cache, tenants, self.flex)
        self.allocator = Allocator(cache, self.tier, room, queues, tenants, self.flex, pace)
        self.batcher = Batcher(queues, self.allocator, room, pace)
        self.quota = Quota(cache, room, self.sessions.values())
        self.handover = Handover(cache, self.allocator, self.sessions.values())
        self.predecessor_claims: tuple[Claim, ...] = ()
        self.drained_s = 0.0
        """See `Closing`."""
        self._joined_until = math.inf

    @property
    def devices(self) -> Devices:
        return self.queues.devices

    def join(self, devices: Devices, until: float = math.inf) -> None:
        """Share a queue with the other heads on the same devices."""
        self._joined_until = until
        if devices is not self.devices:
            self.queues.join(devices)

    def tenants_for(self, *, flex: bool) -> Tenants:
        return self.flex if flex else self.tenants

    def tenant_of(self, request: Open) -> Tenant:
        return self.tenants_for(flex=request.flex).named(request.tenant, request.share)

    def prepare(self, gateway: int, request: Open, served_s: float) -> Session:
        """Make a session for admission to judge. It holds nothing until `add`."""
        session = Session(gateway, request, self.tenant_of(request), served_s)
        self.allocator.estimate(session)
        self.allocator.readers.find_lender(session)
        return session

    def add(self, session: Session) -> None:
        self.sessions[session.id] = session
        self.tenants_for(flex=session.is_flex).add(session)
        self.room.add(session)
        self.queues.move(session, State.WAITING)
        self.allocator.readers.add(session)
        # Any number of prompts may be resumed at once, and no tenant's share bounds catching up.
        is_interrupted = session.resumed and session.request.generated > 0
        is_nearly_whole = is_interrupted and session.unsent_rows <= CATCH_UP_ROWS
        may_start = is_nearly_whole and session.runs_first is session and not session.is_flex
        if may_start and self.allocator.start(session) and not session.is_fetching:
            self.queues.move(session, State.CATCHING_UP)

    def close(self, session: Session) -> None:
        """End a session. What it holds is freed once its rows have all returned."""
        del self.sessions[session.id]
        self.room.remove(session)
        self.allocator.stop(session, State.CLOSED)
        self.tenants_for(flex=session.is_flex).remove(session)

    def promote(self, session: Session, tenant: Tenant, served_s: float) -> None:
        """Make a flex session that has no row in flight an ordinary one of this tenant."""
        if session.started:
            self.allocator.preempt(session)
        self.allowance.promote(session)
        self.devices.flex.remove(session)
        self.flex.remove(session)
        session.tenant, session.priority = tenant, Priority.PREEMPTED
        session.lender, session.lent_rows, session.lacks_room = None, 0, False
        session.resumed = session.is_under_way = True
        session.silent_since = served_s
        self.tenants.add(session)
        self.room.add(session)
        self.queues.enqueue(session)

    def demote(self, session: Session) -> None:
        """Make a promoted session that holds no blocks flex work again."""
        self.allowance.demote(session)
        self.allocator.turns.pop(session, None)
        self.allocator.readers.remove(session)
        for other in self.queues.waiting:
            if other.lender is session:  # It must not wait for flex work.
                other.lender, other.lent_rows = None, 0
                self.queues.recount(other)
        self.devices.waiting.remove(session)
        self.room.remove(session)
        self.tenants.remove(session)
        session.tenant = self.flex.get(session.request.tenant) or self.tenant_of(session.request)
        session.priority, session.deadline = Priority.FLEX, -math.inf
        session.lender, session.lent_rows, session.gives_way = None, 0, False
        self.flex.add(session)
        self.queues.enqueue(session)

    def continue_with(self, session: Session, token: int) -> None:
        """Take a token that does not end its answer."""
        session.tokens.append(token)
        session.tenant.tokens += 1
        self.regulator.gaps += not session.is_flex
        if session.state is PREEMPTED:
            self.allocator.release_if_settled(session)
        elif not (session.returned % BLOCK_ROWS or self.cache.grow(session)):
            self.queues.move(session, State.NEEDS_BLOCK)
        else:
            self.queues.move(session, READY)

    def rewind_all(self, in_flight: Iterable[Session]) -> None:
        """The rows in flight are lost, and perhaps a stage, which keeps only whole blocks."""
        started = (session for session in self.sessions.values() if session.started)
        for session in dict.fromkeys([*in_flight, *started]):
            if not session.is_fetching:  # The next epoch fetches again.
                self.rewind(session)

    def rewind(self, session: Session) -> None:
        session.sent = session.returned = session.returned // BLOCK_ROWS * BLOCK_ROWS
        if session.state in (State.CLOSED, State.PREEMPTED):
            self.allocator.release_if_settled(session)
            return
        session.begin_attempt(session.seat)
        if session.state is State.PREFILL:
            self.queues.recount(session)
        elif len(session.blocks) < blocks_for(len(session.tokens)):
            self.queues.move(session, State.NEEDS_BLOCK)
        elif session.unsent_rows <= CATCH_UP_ROWS:
            self.queues.move(session, State.CATCHING_UP)
        else:
            if session.ending.count:
                session.hasten(Priority.REPLAY)
            self.queues.move(session, State.PREFILL)

    def rows_returned(self, session: Session, end: int) -> None:
        session.returned = end
        if end // BLOCK_ROWS > session.shared_blocks:
            self.cache.share(session)
            if session.shared_blocks >= session.spilled_blocks + SPILL_BLOCKS:
                self.tier.spill(session)
        # A preempted session first takes its token, if these rows bring one.
        is_preempted = session.state is PREEMPTED and end < len(session.tokens)
        if is_preempted or session.state is CLOSED:
            self.allocator.release_if_settled(session)

    def transferred(self, transfer: Transfer) -> None:
        for (session, start, end), sound_end in self.tier.returned(transfer):
            if session.returned == start * BLOCK_ROWS:
                session.returned = sound_end * BLOCK_ROWS
                self.cache.share(session)
            if session.sent == end * BLOCK_ROWS:
                self._end_fetch(session)

    def _end_fetch(self, session: Session) -> None:
        session.sent, session.lane = session.returned, Lane.DECODE
        session.spilled_blocks = session.shared_blocks
        if session.state is not State.PREFILL:
            self.allocator.release_if_settled(session)
        elif session.ending.count and session.unsent_rows <= CATCH_UP_ROWS:
            self.queues.move(session, State.CATCHING_UP)
        else:
            self.queues.recount(session)

    def tick(self, limits: Limits, passed_s: float, served_s: float, now: float) -> None:
        """`served_s` is the clock of time served, which has moved on by `passed_s`."""
        self.queues.unserved_s = now - served_s
        self.room.forecast.tick(passed_s)
        self.room.forecast.most_risked_rows = most_risked_rows(
            self.cache.whole_size * BLOCK_ROWS, self.pace.most_rows_per_s * limits.silence_s
        )
        for session in self.allowance.surplus():
            self.allocator.preempt(session)
        self.allocator.give_turns(limits, passed_s, served_s)
        self.regulator.tick(limits, passed_s, now)
        others = [each for each in self.devices.heads if each is not self.tenants]
        claims = [claim for each in others for claim in each.claims()]
        if not any(each.is_draining for each in others):  # Its head is on another host.
            claims += self.predecessor_claims
        self.tenants.note_others(claims, self.predecessor_claims)
        self.cache.now = now
        self.tier.tick()

    def leave_if_absent(self, now: float) -> None:
        if now > self._joined_until and len(self.devices.heads) > 1:
            self.join(Devices())

    def check_invariants(self, in_flight: Iterable[Session]) -> None:
        away = set(in_flight) | self.tier.fetching
        holders = {session for session in self.sessions.values() if session.started} | away
        assert away == {session for session in holders if session.returned < session.sent}
        for tenants in (self.tenants, self.flex):
            own = (s for s in self.sessions.values() if s.is_flex == (tenants is self.flex))
            seats = tenants.awaited + sum(session.seats for session in own)
            assert seats == tenants.sessions == sum(t.sessions for t in tenants)
        self.queues.check_invariants()
        self.allocator.check_invariants(holders)
        self.room.check_invariants()
        self.cache.check_invariants(holders)
        self.tier.index.check_invariants()

"""The sessions of a ring with their KV cache, and the rows that they are ready to send.

This state lasts until a stage loses its cache. Batches in flight are apart from it (see `epoch`).

- A session with rows to send is in one queue: `waiting` for prefill, `ready` for a decode step,
  `catching_up` after a loss, `_needs_block` or `_resting`.
- Blocks and seats are freed only once no row of theirs is in flight, or that row would overwrite
  the cache of their next owner.
- After a loss, a session goes back to the start of its last returned block. Some stages may have
  run its lost rows and others not, and a back end need only be able to write a block afresh.
- An answer that has begun is never dropped for room. When no block is left, the newest session of
  the tenant that holds most is preempted: it gives up its blocks, waits, and is computed again. So
  each tenant's oldest session always advances.
- A tenant within its share of the cache need not wait for one beyond it, and may preempt it.
- All streams go round together, so too many would slow every tenant's. While tenants compete for a
  crowded ring, the streams of those beyond their share take turns to rest.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from operator import attrgetter

from ringserve.attachments import MAX_ATTACHMENT_BYTES
from ringserve.schedule.planner import RoundPlan
from ringserve.schedule.rounds import Conditions

from ringserve.head.cache import KvCache
from ringserve.head.forecast import Forecast
from ringserve.head.handover import bitmap_of, seats_and_blocks
from ringserve.head.pool import Pool
from ringserve.head.session import Session, Tenant
from ringserve.head.tables import Span
from ringserve.head.waiting import Waiting
from ringserve.protocol.ring import Lane
from ringserve.protocol.sessions import Open
from ringserve.rows import BLOCK_ROWS, MAX_SESSIONS, blocks_for

CATCH_UP_ROWS = 2 * BLOCK_ROWS
"""An interrupted session that lacks no more than this goes ahead of all prefill."""
LATE_SHARE = 0.5
"""A prompt that has stepped back takes at most this much of the room while others wait."""
LEAST_ROOM = 0.1
"""The share of the bottleneck's rate at which waiting prompts are taken to move, at least."""
MOST_LEAD_S = 1.2
"""How far ahead of the inter-token target a stream may get."""
REST_RISE = 0.08
REST_FALL = 0.01
"""The share of the streams sent to rest in each crowded second, and let back in any other."""
_TOKEN_DUE = attrgetter("token_due")


@dataclass(frozen=True, slots=True)
class Capacity:
    """All that admission and the order of sessions need to know of the planner."""

    prefill_rows_per_s: float
    """With the present streams. It is never 0."""
    transit_s: dict[Lane, float]
    """How long a prompt's last row takes to go round."""
    inter_token_s: float
    """The target in force."""
    most_lead_s: float
    """How far ahead of that target a stream can get, and so the longest that it is left waiting."""
    crowded: bool = False
    """The streams leave prefill next to nothing, or cannot keep the plan's target."""
    conditions: Conditions | None = None

    @classmethod
    def of(cls, plan: RoundPlan, waiting_rows: int) -> "Capacity":
        costs = plan.conditions.costs
        # Streams end, so some room always comes.
        rows_per_s = max(plan.fullest.prefill_rows_per_s, LEAST_ROOM * costs.most_rows_per_s)
        transit_s = {
            Lane.DECODE: plan.round.period_s,
            Lane.PREFILL: plan.transit_s(plan.step_s(waiting_rows)) + plan.prefill_delay_s,
        }
        most_lead_s = plan.target_s + MOST_LEAD_S
        crowded = plan.fullest.prefill_rows_per_s < rows_per_s
        return cls(rows_per_s, transit_s, plan.target_s, most_lead_s, crowded, plan.conditions)


class Work:
    def __init__(self, blocks: int) -> None:
        self.cache = KvCache(blocks)
        self.capacity = Capacity(1, dict.fromkeys(Lane, 0), 1, 1)
        """Set by the head, before it takes any session."""
        self.sessions: dict[int, Session] = {}
        """Those that are not closed."""
        self.tenants: dict[str, Tenant] = {}
        self.waiting = Waiting()
        self.ready: list[Session] = []
        """Streams whose newest token has yet to be sent round."""
        self.catching_up: deque[Session] = deque()
        self.decoding = 0
        """How many sessions are `streaming`."""
        self.replays = 0
        """How many sessions are `replayed`."""
        self.preemptions = 0
        self.shares_slot = False
        """Another generation or placement runs on the same first device slot."""
        self.refused_rows = 0
        """Of the prompts that were refused since the timetable last looked."""
        self.attachment_room = MAX_ATTACHMENT_BYTES
        """What is left for the step that is being made."""
        self.forecast = Forecast()
        self.draining = False
        """A newer placement's head takes the new requests."""
        self.predecessor_sessions = 0
        """Those of the placement before, which drains on the same stages."""
        self._needs_block: deque[Session] = deque()
        self._leaving = 0
        """Closed and preempted sessions that hold blocks until their rows are back."""
        self._most_rows = 0
        """What the sessions would need if every answer reached its `max_tokens`."""
        self._resting: deque[Session] = deque()
        """Streams that sit out for a time. They do not count as `decoding`."""
        self._to_rest = 0.0
        self._weights = 0.0
        self._seats = Pool(0, MAX_SESSIONS)

    # Opening and closing

    def prepare(self, gateway: int, request: Open, served_s: float) -> Session:
        """Make a session for admission to judge. It holds nothing until `add`."""
        tenant = self.tenants.get(request.tenant) or Tenant(request.tenant, request.share)
        if tenant.sessions:
            self._weights += request.share.weight - tenant.share.weight
        tenant.share = request.share
        session = Session(gateway, request, tenant, served_s)
        self._estimate(session)
        return session

    def add(self, session: Session) -> None:
        tenant = session.tenant
        if not tenant.sessions:
            self.tenants[tenant.name] = tenant
            self._weights += tenant.share.weight
        tenant.sessions += 1
        tenant.tokens += len(session.tokens)
        self.sessions[session.id] = session
        self._most_rows += _most_rows(session)
        self.forecast.add(session)
        if session.resumed and session.unsent_rows <= CATCH_UP_ROWS and self._start(session):
            self.catching_up.append(session)
        else:
            session.replayed = session.resumed
            self.replays += session.replayed
            self.waiting.add(session, replay=session.resumed)

    @property
    def is_mostly_replays(self) -> bool:
        """Among the sessions that were under way, as opposed to new prompts."""
        new_prompts = len(self.waiting) - self.waiting.replays
        return 2 * self.replays > len(self.sessions) - new_prompts

    def close(self, session: Session) -> None:
        """End a session. What it holds is freed once its rows have all returned."""
        tenant = session.tenant
        del self.sessions[session.id]
        self.replays -= session.replayed
        self._most_rows -= _most_rows(session)
        self.forecast.remove(session)
        self._withdraw(session)
        session.closed = True
        tenant.tokens -= len(session.tokens)
        tenant.sessions -= 1
        if not tenant.sessions:
            del self.tenants[tenant.name]
            self._weights = self._weights - tenant.share.weight if self.tenants else 0
        self._release_if_settled(session)

    def _withdraw(self, session: Session) -> None:
        """Have the session send no more rows."""
        if session in self.waiting:
            self.waiting.remove(session)
        for queue in (self.ready, self.catching_up, self._needs_block, self._resting):
            if session in queue:
                queue.remove(session)
        self._set_streaming(session, False)
        if session in session.tenant.started:
            del session.tenant.started[session]
            self._leaving += 1

    def _release_if_settled(self, session: Session) -> None:
        # Safeguard: blocks and seats are freed once rows are back
        if not session.started or session.returned != session.sent:
            return
        self.forecast.remove(session)
        self.cache.release(session)
        self._seats.give_back([session.seat])
        session.end_attempt()
        self._leaving -= 1
        if not session.closed:
            self._estimate(session)
            self.forecast.add(session)
            # Ahead of its tenant's new prompts, oldest first. Ranks of those are times, above 0.
            session.rank = -1 - 1 / (1 + session.opened_at)
            session.stepped_back = True
            self.waiting.add(session, replay=False)

    def _set_streaming(self, session: Session, streaming: bool) -> None:
        self.decoding += streaming - session.streaming
        session.tenant.streams += streaming - session.streaming
        session.streaming = streaming

    def share_of(self, tenant: Tenant) -> float:
        """The part of the ring that is the tenant's, among those that have sessions here."""
        weight = tenant.share.weight
        return weight / (self._weights if tenant.sessions else self._weights + weight)

    # Rows that leave

    def take_decodes(self, rows: int) -> list[Span]:
        """Take one row from each of the `rows` most urgent streams."""
        if len(self.ready) > rows:
            self.ready.sort(key=_TOKEN_DUE)
        taken = self.ready[:rows]
        del self.ready[:rows]
        spans = [(session, session.sent, session.sent + 1) for session in taken]
        for session in taken:
            session.sent += 1
        return spans

    def _has_few_streams(self, tenant: Tenant) -> bool:
        return len(self.tenants) > 1 and tenant.streams < self.share_of(tenant) * self.decoding

    def take_catch_up(self, rows: int) -> list[Span]:
        """Take all that some interrupted sessions lack, for the decode lane."""
        spans: list[Span] = []
        while self.catching_up and self._fits(self.catching_up[0], rows):
            spans.append(self._take(self.catching_up.popleft(), rows, Lane.DECODE))
            rows -= spans[-1][2] - spans[-1][1]
        return spans

    def _fits(self, session: Session, rows: int) -> bool:
        return session.unsent_rows <= rows and len(session.attachment) <= self.attachment_room

    def take_prefill(self, rows: int, lane: Lane, now: float, *, owed: bool = False) -> list[Span]:
        """Take up to `rows` rows of waiting prompts.

        With `owed`, only of those that must advance even if streams could fill the ring: they
        cannot be refused, or their tenant has few streams.
        """
        spans: list[Span] = []
        owed = owed or bool(self._resting)
        blocked_at = math.inf
        """The cache, by weight, of the tenant of a prompt that waits for room."""

        def suits(session: Session) -> bool:
            if len(session.attachment) > self.attachment_room:
                return False
            if session.started:
                # Safeguard: a session's rows use one lane at a time
                return session.lane == lane or session.returned == session.sent
            if owed and session.refusable and not self._has_few_streams(session.tenant):
                return False
            # Later prompts must not take the room that one waits for, unless they have less.
            return _weighted_blocks(session.tenant) < blocked_at

        while rows > 0 and (session := self.waiting.first(suits)):
            if self._must_step_back(session, lane, now):
                session.stepped_back = True
                self.waiting.step_back(session, max(0, session.late_rank - session.rank))
            elif session.started or self._start(session):
                spans.append(self._take(session, rows, lane))
                taken = session.sent - spans[-1][1]
                rows -= taken
                if session.unsent_rows and session.stepped_back and session.rank > 0:
                    took_s = taken / self.capacity.prefill_rows_per_s
                    self.waiting.step_back(session, took_s / LATE_SHARE)
                self.waiting.served(session, taken)
            else:
                blocked_at = _weighted_blocks(session.tenant)
        return spans

    def _must_step_back(self, session: Session, lane: Lane, now: float) -> bool:
        """A prompt that will be late anyway must not make the others late as well."""
        left_s = session.unsent_rows / self.capacity.prefill_rows_per_s
        nearly_done = session.started and left_s < self.capacity.inter_token_s
        if session.stepped_back or session.resumed or nearly_done:
            return False
        return now + left_s + self.capacity.transit_s[lane] > session.token_due

    def _take(self, session: Session, rows: int, lane: Lane) -> Span:
        start = session.sent
        session.sent += min(rows, session.unsent_rows)
        session.lane = lane
        if not session.unsent_rows:
            self.attachment_room -= len(session.attachment)
        return session, start, session.sent

    # Rows that return, or are lost

    def rows_returned(self, session: Session, end: int) -> None:
        session.returned = end
        if end // BLOCK_ROWS > session.shared_blocks:
            self.cache.share(session)
        # A preempted session first takes its token, if these rows bring one.
        if session.closed or (session.preempted and end < len(session.tokens)):
            self._release_if_settled(session)

    def continue_with(self, session: Session, token: int, now: float) -> None:
        """Take a token that does not end its answer."""
        session.tokens.append(token)
        session.tenant.tokens += 1
        session.passed_over_s = 0
        if session.preempted:
            self._release_if_settled(session)
            return
        if not session.streaming:
            self._set_streaming(session, True)
        if not (session.returned % BLOCK_ROWS or self.cache.grow(session)):
            self._needs_block.append(session)
        elif self._to_rest and not self._has_few_streams(session.tenant):
            self._set_streaming(session, False)
            session.token_due -= now  # Its deadline stands still meanwhile.
            self._resting.append(session)
            self._wake(now)
        else:
            self.ready.append(session)

    def _wake(self, now: float) -> None:
        while len(self._resting) > self._to_rest:
            session = self._resting.popleft()
            session.token_due += now
            self._set_streaming(session, True)
            self.ready.append(session)

    def rewind(self, session: Session) -> None:
        """The session's rows in flight are lost."""
        # Safeguard: a rewind goes to the start of a block
        session.sent = session.returned = session.returned // BLOCK_ROWS * BLOCK_ROWS
        if session.closed or session.preempted:
            self._release_if_settled(session)
            return
        session.begin_attempt(session.seat)
        if session in self.waiting:
            self.waiting.recount(session)
        elif session.unsent_rows <= CATCH_UP_ROWS:
            self.catching_up.append(session)
        else:
            self.waiting.add(session, replay=session.resumed)

    def tick(self, served_s: float, now: float) -> None:
        self.forecast.stale = True
        self._age(served_s, now)
        contested = self.capacity.crowded and len(self.tenants) > 1
        streams = self.decoding + len(self._resting)
        self._to_rest += streams * served_s * (REST_RISE if contested else -REST_FALL)
        self._to_rest = min(max(self._to_rest, 0), streams // 2)
        self._wake(now)

    def _age(self, served_s: float, now: float) -> None:
        """Make a stream that has been passed over for too long as urgent as any.

        While streams outnumber the room, all fall behind their targets, and a newer one would be
        silent until it was as far behind as the others.
        """
        first_due = min(map(_TOKEN_DUE, self.ready), default=now)
        for session in self.ready:
            session.passed_over_s += served_s
            if session.passed_over_s > self.capacity.most_lead_s:
                session.token_due = first_due

    # Room in the cache

    def make_room(self) -> None:
        """Find blocks for the streams that have filled theirs. Call after rows have returned."""
        while self._needs_block:
            if self.cache.grow(self._needs_block[0]):
                self.ready.append(self._needs_block.popleft())
            elif self._leaving:
                return
            else:
                self._preempt(self._richest())

    def _richest(self) -> Tenant:
        return max((each for each in self.tenants.values() if each.started), key=_weighted_blocks)

    def _preempt(self, tenant: Tenant) -> None:
        session = max(tenant.started, key=attrgetter("opened_at"))
        self._withdraw(session)
        session.preempted = True
        session.reached = max(session.reached, session.sent)
        self.preemptions += 1
        self._release_if_settled(session)

    def _estimate(self, session: Session) -> list[int]:
        """Note how much of a session that holds no blocks is cached, and return those blocks."""
        prefix = self.cache.find(session)
        session.sent = session.returned = len(prefix) * BLOCK_ROWS
        session.borrowed_rows = self.cache.in_use(prefix) * BLOCK_ROWS
        return prefix

    def _start(self, session: Session) -> bool:
        prefix = self._estimate(session)
        if session in self.waiting:
            self.waiting.recount(session)
        if self._needs_block or not self._seats.free:
            return False
        if self._is_within_share(session):
            # Preempting frees blocks, and evicts none, so the prefix stays.
            while not self.cache.has_room(session, prefix) and self._can_take_from_richest(session):
                self._preempt(self._richest())
        elif self.cache.held and self._would_overflow(session):
            return False
        if not self.cache.has_room(session, prefix):
            return False
        self.forecast.remove(session)
        self.cache.allocate(session, prefix)
        if not session.attempt:
            session.cached = session.sent
        elif not session.made:  # While it was preempted, another prompt may have got further.
            session.cached += max(0, session.sent - session.reached)
        session.begin_attempt(self._seats.take())
        session.tenant.started[session] = None
        self.forecast.add(session)
        return True

    def _would_overflow(self, session: Session) -> bool:
        if not self._may_fill():
            return False
        return self.forecast.peak_rows(self.forecast.curve(session)) > self._cache_rows

    def will_have_room(self, session: Session, steps: float) -> bool:
        """Whether a new session could start, once the streams have had `steps` more tokens."""
        if not self.sessions or not self._may_fill(session) or self._is_within_share(session):
            return True
        peak_rows = self.forecast.peak_rows_after(self.forecast.curve(session), steps)
        return peak_rows <= self._cache_rows

    @property
    def _cache_rows(self) -> int:
        return self.cache.size * BLOCK_ROWS

    def _may_fill(self, new: Session | None = None) -> bool:
        """Whether the cache could overflow at all. If so, the forecast is brought up to date."""
        if self._most_rows + (_most_rows(new) if new else 0) <= self._cache_rows:
            return False
        if self.forecast.stale:
            self.forecast.refresh(self.sessions.values(), self.cache.held * BLOCK_ROWS)
        return True

    def _is_within_share(self, session: Session) -> bool:
        """Whether its tenant competes for the cache, and would keep to its share as it grows."""
        tenant = session.tenant
        share = self.share_of(tenant)
        if self.tenants.keys() <= {tenant.name} or not self._may_fill(session):
            return False
        rows = len(session.tokens)
        growth = max(0, self.forecast.curve(session)[0].max() - rows)
        expected = tenant.blocks * BLOCK_ROWS + rows + growth * (len(tenant.started) + 1)
        if session.id not in self.sessions:
            expected = tenant.tokens + rows + growth * (tenant.sessions + 1)
        return bool(expected <= share * self._cache_rows)

    def _can_take_from_richest(self, session: Session) -> bool:
        if self._leaving or not any(tenant.started for tenant in self.tenants.values()):
            return False
        richest = self._richest()
        fair_blocks = self.share_of(richest) * self.cache.size
        return richest is not session.tenant and richest.blocks > fair_blocks

    # Sharing the stages with another head

    def avoid(self, taken: bytes) -> None:
        seats, blocks = seats_and_blocks(taken)
        self._seats.avoid(seats)
        self.predecessor_sessions = len(seats)
        self.cache.pool.avoid(blocks)

    def keep_least(self, in_flight: Iterable[Session]) -> bytes:
        """Give away what the sessions do not need, and return the bitmap of the rest.

        They keep room to grow, but at most half of what the whole cache has left.
        """
        self.draining = True
        holders = {*self.sessions.values(), *in_flight}
        growth = sum(blocks_for(_most_rows(s)) - len(s.blocks) for s in self.sessions.values())
        spare = self.cache.shrink(min(growth, (self.cache.whole_size - self.cache.held) // 2))
        blocks = [block for session in holders for block in session.blocks]
        return bitmap_of((session.seat for session in holders), blocks + spare)

    def check_invariants(self, in_flight: Iterable[Session]) -> None:
        away = set(in_flight)
        sessions = self.sessions.values()
        queued = [*self.waiting, *self.ready, *self.catching_up, *self._needs_block, *self._resting]
        assert len(set(queued)) == len(queued), "a session is in two queues"
        sending = {session for session in sessions if session.unsent_rows and not session.preempted}
        assert set(queued) == sending, "a session is forgotten, or queued with nothing to send"
        holders = {session for session in sessions if session.started} | away
        assert away == {session for session in holders if session.returned < session.sent}
        assert all(session.sent <= len(session.blocks) * BLOCK_ROWS for session in holders)
        assert len({session.seat for session in holders}) == len(holders)
        assert len(holders) + self._seats.free == self._seats.size, "a seat is lost"
        assert self._leaving == sum(session.closed or session.preempted for session in holders)
        assert not self._needs_block or self._leaving, "a stream waits for a block in vain"
        assert self.decoding == sum(session.streaming for session in sessions)
        assert len(sessions) == sum(tenant.sessions for tenant in self.tenants.values())
        assert self._most_rows == sum(map(_most_rows, sessions))
        self.waiting.check_invariants()
        self.cache.check_invariants(holders)


def _most_rows(session: Session) -> int:
    request = session.request
    return len(request.tokens) // 4 + request.options.max_tokens - request.generated + BLOCK_ROWS


def _weighted_blocks(tenant: Tenant) -> float:
    return tenant.blocks / tenant.share.weight

"""The sessions of a ring with their KV cache, and the rows that they are ready to send.

A session with rows to send is in exactly one queue:

    waiting          for prefill, in the order that `waiting` gives
    ready            for a decode step
    catching_up      after a loss, with so few rows to send that they go ahead of everything
    _needs_block     it has filled its last block, and none is free yet
    tenant.resting   it sits out a few rounds, to make way for other tenants (see `rests`)

- Blocks and seats are freed only once no row of theirs is in flight, or that row would overwrite
  the cache of their next owner. Batches in flight are kept in `epoch`.
- After a loss, a session goes back to the start of its last returned block. Some stages may have
  run its lost rows and others not, and a back end need only be able to write a block afresh.
- An answer that has begun is never dropped for room. When no block is left, the newest session of
  the tenant that holds most is preempted: it gives up its blocks, waits, and is computed again. So
  each tenant's oldest session always advances. One that has waited long takes its turn from others.
  What was computed again then runs for a time, or the ring would do nothing but compute again.
"""

from collections import Counter, deque
from collections.abc import Callable, Container, Iterable
from functools import partial
from operator import attrgetter

import numpy as np

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head.cache import KvCache
from ringserve.head.capacity import Capacity
from ringserve.head.handover import bitmap_of, difference, seats_and_blocks, union
from ringserve.head.pool import Pool
from ringserve.head.rests import resting_shares
from ringserve.head.room import Room, Shortage, oldest_prompt
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.tables import Span, joined, rows_of
from ringserve.head.tenants import Tenants, merged
from ringserve.head.waiting import Waiting
from ringserve.protocol.ring import Claim, Lane
from ringserve.protocol.sessions import Open
from ringserve.rows import BLOCK_ROWS, MAX_BATCH_ROWS, MAX_SESSIONS, PROBE_ROWS, blocks_for

CATCH_UP_ROWS = 2 * BLOCK_ROWS
"""An interrupted session that lacks no more than this goes ahead of all prefill."""
LATE_SHARE = 0.5
"""A late prompt takes at most this much of the room while others wait."""
TURN = 1.5
"""A preempted answer's turn, in times that the ring at top speed needs to compute it again."""
OWN_STREAMS = 0.75
"""A pressed prompt leads if its tenant has this share of all streams. The rest fit beside it."""
FLOOD_ROWS = 2**31
MET_S = 5.0
"""Another head shares the devices for this long after their last round together."""
SLACK_BLOCKS = 16
"""Asked of a draining head beyond what a prompt lacks, so that its answer can grow."""
_TOKEN_DUE = attrgetter("token_due")


class Work:
    """Moves sessions between the queues, and gives them blocks and seats."""

    def __init__(self, blocks: int) -> None:
        self.cache = KvCache(blocks)
        self.capacity = Capacity(1, dict.fromkeys(Lane, 0), 1)
        """Set by the head, before it takes any session."""
        self.sessions: dict[int, Session] = {}
        """Those that are not closed."""
        self.tenants = Tenants()
        self.room = Room(self.cache, self.tenants, self.sessions.values())
        self.forecast = self.room.forecast
        self.waiting = Waiting()
        self.ready: list[Session] = []
        """Streams whose newest token has yet to be sent round."""
        self.catching_up: deque[Session] = deque()
        self.decoding = 0
        """How many sessions are `streaming`."""
        self.preemptions = 0
        self.turns: dict[Session, float] = {}
        """Those that were computed again, and for how long each still keeps its blocks."""
        self.pressed_share = 1.0
        """What admission finds that the pressed sessions need, of each step's prefill."""
        self.prompts_block = False
        """A begun answer's turn waits for the room of pressed prompts, so they go as it would."""
        self.served_pressed = False
        """Since the head last reported progress, some of their rows have left, or one has waited
        only for an answer that has just begun."""
        self.flooded = False
        """Admission finds some tenant overloaded."""
        self.refused_rows = 0
        """Of the prompts that were refused since the timetable last looked."""
        self.attachment_room = MAX_ATTACHMENT_BYTES
        """What is left for the step that is being made."""
        self.predecessor_claims: tuple[Claim, ...] = ()
        self.asked_blocks = 0
        """How many of the draining head's blocks some session here has a right to."""
        self._neighbours: dict[Work, float] = {}
        """Those of other heads on the same devices, and when each was last met."""
        self._resting = 0
        self._most_kept = blocks
        self._kept: bytes | None = None
        self._taken: bytes | None = None
        """Bitmaps: this head's blocks once it drains, and all that older ones keep."""
        self._needs_block: deque[Session] = deque()
        self._leaving: set[Session] = set()
        """Closed and preempted sessions that hold blocks until their rows are back."""
        self._seats = Pool(0, MAX_SESSIONS)
        """A seat numbers a running session, for the last stage to keep its sampler under."""

    # Opening and closing

    def prepare(self, gateway: int, request: Open, served_s: float) -> Session:
        """Make a session for admission to judge. It holds nothing until `add`."""
        tenant = self.tenants.named(request.tenant, request.share)
        session = Session(gateway, request, tenant, served_s)
        self._estimate(session)
        return session

    def add(self, session: Session) -> None:
        self.sessions[session.id] = session
        self.tenants.add(session)
        self.room.add(session)
        if session.resumed and session.unsent_rows <= CATCH_UP_ROWS and self._start(session):
            self.catching_up.append(session)
        else:
            self.waiting.add(session)

    def close(self, session: Session) -> None:
        """End a session. What it holds is freed once its rows have all returned."""
        del self.sessions[session.id]
        self.room.remove(session)
        self._withdraw(session)
        self.tenants.remove(session)
        session.closed = True
        self._release_if_settled(session)

    def _withdraw(self, session: Session) -> None:
        """Have the session send no more rows."""
        if session in self.waiting:
            self.waiting.remove(session)
        self._resting -= session in session.tenant.resting
        for queue in (self.ready, self.catching_up, self._needs_block, session.tenant.resting):
            if session in queue:
                queue.remove(session)
        self._set_streaming(session, False)
        self.turns.pop(session, None)
        if session in session.tenant.started:
            del session.tenant.started[session]
            self._leaving.add(session)

    def _release_if_settled(self, session: Session) -> None:
        # Safeguard: blocks and seats are freed once rows are back
        if not session.started or session.returned != session.sent:
            return
        self.forecast.remove(session)
        self.cache.release(session)
        self._seats.give_back([session.seat])
        session.end_attempt()
        self._leaving.remove(session)
        if not session.closed:
            self._estimate(session)
            self.forecast.add(session)
            session.priority = Priority.PREEMPTED
            self.waiting.add(session)

    def _set_streaming(self, session: Session, streaming: bool) -> None:
        self.decoding += streaming - session.streaming
        session.tenant.streams += streaming - session.streaming
        session.streaming = streaming

    # Competing tenants

    @property
    def has_replays(self) -> bool:
        return bool(self.waiting.replaying)

    @property
    def all_replaying(self) -> bool:
        return 0 < len(self.waiting.replaying) == len(self.tenants)

    @property
    def is_pressed(self) -> bool:
        """Whether some session that is pressed, and leads, can run."""
        leading = self.waiting.leading
        first = next(iter(leading), None)
        if first is None:
            return False
        return not first.lacks_room or any(each in leading for each in self.waiting.started)

    @property
    def prompts_lead(self) -> bool:
        """Whether none of those is a begun answer."""
        return self.is_pressed and not any(each.ending.count for each in self.waiting.leading)

    @property
    def takes_the_ring(self) -> bool:
        """Whether it may also slow every stream, which no prompt does to another tenant's."""
        if not self.prompts_lead:
            return self.is_pressed
        return self.tenants.is_alone(next(iter(self.tenants)), self.tenants.on_devices)

    def leads(self, session: Session) -> bool:
        """Leading takes time from streams, so a prompt does it only among its own tenant's."""
        tenant, others = session.tenant, self.tenants.on_devices
        own = tenant.answers + others.of(tenant).answers
        streams = self.decoding + self._resting + others.answers
        return bool(session.ending.count) or self.prompts_block or own > OWN_STREAMS * streams

    @property
    def replays_lead(self) -> bool:
        """Whether replays go ahead of the rounds: if all tenants have some, or one is behind.

        Rounds leave replays only the time that streams do not need, and each replay adds a stream.
        So on a full ring the last would wait until most other answers had ended. One that waits for
        room in the cache gains nothing by leading.
        """
        behind = (self.waiting.next_of(each) for each in self.waiting.replaying if each.is_behind)
        return self.all_replaying or self.is_pressed or any(not s.lacks_room for s in behind)

    @property
    def rows_to_plan(self) -> int:
        """Those that wait, unless for a turn to end. Slowing its streams would only waste it."""
        waiting = self.waiting
        is_held = self.turns and not waiting.started and any(each.lacks_room for each in waiting)
        return 0 if is_held else waiting.rows

    @property
    def has_rests(self) -> bool:
        return self._resting > 0

    @property
    def contested(self) -> bool:
        """Whether one tenant would take all the room that others leave."""
        return len(self.tenants) > 1 and (self.flooded or self.has_rests or self.has_replays)

    def is_owed(self, session: Session) -> bool:
        """Whether a prompt must advance even though streams could fill the ring."""
        if not session.refusable:
            return True
        tenant, others = session.tenant, self.tenants.on_devices
        share = self.tenants.share_of(tenant, others) * (self.decoding + others.answers)
        has_few_streams = tenant.streams + others.of(tenant).answers < share
        return has_few_streams and not self.tenants.is_alone(tenant, others)

    def _leading_tenants(self) -> set[Tenant]:
        return self.waiting.replaying.keys() | self.waiting.leading_tenants

    def goes_with_replays(self) -> Callable[[Session], bool]:
        """Replay steps leave no time for other prefill, so every tenant has its share in them.

        This is decided for a whole step, or a tenant's own prompts would swell its last one.
        """
        plan = self.capacity.plan
        # A tenant's pressed prompt shuts out its new ones only if their streams would not fit.
        held = self._leading_tenants() if plan and plan.crowded else set(self.waiting.replaying)
        return lambda session: session.tenant not in held or self.is_owed(session)

    def rides(self, session: Session) -> bool:
        """While some tenant rests, prefill steps are rare. Others' short prompts avoid them."""
        in_prefill_lane = session.started and session.lane is Lane.PREFILL
        is_short = self.waiting.rows_of(session.tenant) <= MAX_BATCH_ROWS
        return is_short and not (session.tenant.resting or in_prefill_lane)

    def meet(self, works: Iterable["Work"], now: float) -> None:
        """These share a round with this one."""
        self._neighbours |= ((work, now) for work in works if work is not self)

    def part(self) -> None:
        """It has ended. Whatever still refers to it must not keep all its successors alive too."""
        self._neighbours.clear()

    def claims(self) -> list[Claim]:
        return [
            Claim(
                tenant.name,
                tenant.share.weight,
                tenant.answers,
                tenant.blocks,
                FLOOD_ROWS if tenant.flooded else self.waiting.rows_of(tenant),
            )
            for tenant in self.tenants
        ]

    def _note_others(self, now: float) -> None:
        self._neighbours = {w: at for w, at in self._neighbours.items() if now < at + MET_S}
        on_devices = [claim for work in self._neighbours for claim in work.claims()]
        queues = Counter(claim.tenant for claim in on_devices if claim.waiting_rows)
        for tenant in self.tenants:
            tenant.queues = 1 + queues[tenant.name]
        if not any(work.draining for work in self._neighbours):  # Its head is on another host.
            on_devices += self.predecessor_claims
        self.tenants.note_others(on_devices, self.predecessor_claims)

    def tick(self, now: float) -> None:
        self.forecast.stale = True
        self._note_others(now)
        claims = merged([*self.tenants.on_devices.claims.values(), *self.claims()])
        resting = resting_shares(claims.values(), self.capacity)
        replays_lead = self.replays_lead
        for tenant in self.tenants:
            tenant.to_rest = int(resting.get(tenant.name, 0) * tenant.answers)
            # Then it is the replays that slow the streams, and other tenants are not to blame.
            if replays_lead and not self.waiting.has_replays(tenant):
                tenant.to_rest = 0
            self._wake(tenant, now)

    def _wake(self, tenant: Tenant, now: float) -> None:
        while len(tenant.resting) > tenant.to_rest:
            session = tenant.resting.popleft()
            self._resting -= 1
            session.token_due = now + self.capacity.inter_token_s  # Rest is not made up for.
            self._set_streaming(session, True)
            self.ready.append(session)

    # Rows that leave

    def take_decodes(self, rows: int) -> list[Span]:
        """Take one row from each of the `rows` most urgent streams."""
        if len(self.ready) > rows:
            self.ready.sort(key=_TOKEN_DUE)
        return self.take_lined_up(rows)

    def line_up(self, rows: int, most_resumed: int) -> int:
        """Put up to `rows` streams in front for a replay step, and return how many.

        Tenants with replays get `most_resumed` of the places, and other tenants the rest.
        """
        replaying = self._leading_tenants()
        self.ready.sort(key=_TOKEN_DUE)
        resumed = [session for session in self.ready if session.tenant in replaying]
        others = [session for session in self.ready if session.tenant not in replaying]
        self.ready[:] = resumed[:most_resumed] + others + resumed[most_resumed:]
        return min(rows, min(len(resumed), most_resumed) + len(others))

    def take_lined_up(self, rows: int) -> list[Span]:
        taken = self.ready[:rows]
        del self.ready[:rows]
        spans = [(session, session.sent, session.sent + 1) for session in taken]
        for session in taken:
            session.sent += 1
        return spans

    def take_catch_up(self, rows: int) -> list[Span]:
        """Take all that some interrupted sessions lack, for the decode lane."""
        spans: list[Span] = []
        while self.catching_up and self._fits(self.catching_up[0], rows):
            spans.append(self._take(self.catching_up.popleft(), rows, Lane.DECODE))
            rows -= spans[-1][2] - spans[-1][1]
        return spans

    def _fits(self, session: Session, rows: int) -> bool:
        return session.unsent_rows <= rows and len(session.attachment) <= self.attachment_room

    def take_prefill(
        self, rows: int, lane: Lane, now: float, only: Callable[[Session], bool] | None = None
    ) -> list[Span]:
        """Take up to `rows` rows of waiting prompts."""
        spans: list[Span] = []
        shortage = Shortage(self.room)

        def may_go(session: Session) -> bool:
            is_barred = only and session not in self.waiting.leading and not only(session)
            return not is_barred and self._may_go(session, lane, shortage)

        served: set[Session] = set()
        if first := next(iter(self.waiting.pressed), None):
            own = (each for each in self.waiting.pressed if each.tenant is first.tenant)
            others = self.waiting.rows - sum(each.unsent_rows for each in own)
            most = rows - min(others, int(rows * (1 - self.pressed_share)))
            by_share = others > 0 and not self.prompts_block
            spans = self._take_pressed(most, lane, shortage, may_go, by_share=by_share)
            rows -= rows_of(spans)
            served = self._served_for_now({session.tenant for session, _, _ in spans})

        def suits(session: Session) -> bool:
            return session not in served and may_go(session)

        while rows > 0 and (session := self.waiting.first(suits)):
            if self._will_be_late(session, lane, now):
                # Run now, it would make those behind it late as well.
                session.late = True
                self.waiting.postpone(session, max(0, session.late_deadline - session.deadline))
            elif session.started or self._start(session):
                self.waiting.skip_to(session)
                spans.append(self._take_waiting(session, rows, lane))
                rows -= session.sent - spans[-1][1]
            else:
                shortage.note(session)
        if served:  # What the others have left.
            spans += self._take_pressed(rows, lane, shortage, may_go)
        return joined(spans) if first else spans

    def _served_for_now(self, tenants: Container[Tenant]) -> set[Session]:
        """Of these tenants' pressed sessions, those that leave the rest of a step to others.

        A prompt goes on in its tenant's turn, unless that tenant has something else waiting.
        """
        pressed = [each for each in self.waiting.pressed if each.tenant in tenants]
        rows: Counter[Tenant] = Counter()
        for session in pressed:
            rows[session.tenant] += session.unsent_rows
        has_more = {tenant for tenant in rows if self.waiting.rows_of(tenant) > rows[tenant]}
        return {each for each in pressed if each.ending.count or each.tenant in has_more}

    def _take_pressed(
        self,
        most: int,
        lane: Lane,
        shortage: Shortage,
        may_go: Callable[[Session], bool],
        *,
        by_share: bool = False,
    ) -> list[Span]:
        """If `by_share`, a tenant's prompts have only a part of its share of the `most` rows."""
        spans: list[Span] = []
        left = most
        had: Counter[Tenant] = Counter()
        for session in list(self.waiting.pressed):
            if session not in self.waiting.pressed:
                continue  # It has just been paused, for the room of one before it.
            tenant, rows = session.tenant, left
            if by_share and not session.ending.count:
                due = int(most * LATE_SHARE * self.tenants.share_of(tenant))
                rows = min(left, max(1, due) - had[tenant])
            if rows <= 0 or not may_go(session):
                continue
            if not (session.started or self._start(session)):
                shortage.note(session)
                continue
            if session.ending.count:
                # Its tenant is not charged, or it would have nothing for long afterwards.
                spans.append(self._take(session, rows, lane))
                self.waiting.served(session, 0)
            else:
                spans.append(self._take_waiting(session, rows, lane))
            had[tenant] += session.sent - spans[-1][1]
            left -= session.sent - spans[-1][1]
        return spans

    def _may_go(self, session: Session, lane: Lane, shortage: Shortage) -> bool:
        if len(session.attachment) > self.attachment_room:
            return False
        if session.started:
            if session in self.waiting.leading and lane is Lane.PREFILL:
                return False  # It can lead only once its rows in that lane are back.
            # Safeguard: a session's rows use one lane at a time
            return session.lane == lane or session.returned == session.sent
        if session.tenant.resting and not self.is_owed(session):
            return False
        return shortage.lets_pass(session)

    def _take_waiting(self, session: Session, rows: int, lane: Lane) -> Span:
        span = self._take(session, rows, lane)
        taken = session.sent - span[1]
        if session.unsent_rows and session.late:
            took_s = taken / self.capacity.prefill_rows_per_s
            self.waiting.postpone(session, took_s / LATE_SHARE)
        self.waiting.served(session, taken)
        return span

    def _will_be_late(self, session: Session, lane: Lane, now: float) -> bool:
        left_s = session.unsent_rows / self.capacity.prefill_rows_per_s
        nearly_done = session.started and left_s < self.capacity.inter_token_s
        if session.late or session.priority is not Priority.PROMPT or nearly_done:
            return False
        return now + left_s + self.capacity.transit_s[lane] > session.token_due

    def _take(self, session: Session, rows: int, lane: Lane) -> Span:
        start = session.sent
        session.sent += min(rows, session.unsent_rows)
        session.lane = lane
        self.served_pressed |= session.pressed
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
        if session.preempted:
            self._release_if_settled(session)
            return
        if not session.streaming:
            self._set_streaming(session, True)
        if not (session.returned % BLOCK_ROWS or self.cache.grow(session)):
            self._needs_block.append(session)
        elif session.tenant.to_rest:  # It takes the place of the stream that has rested longest.
            self._set_streaming(session, False)
            session.tenant.resting.append(session)
            self._resting += 1
            self._wake(session.tenant, now)
        else:
            self.ready.append(session)

    def rewind_all(self, in_flight: Iterable[Session]) -> None:
        """The rows in flight are lost, and perhaps a stage, which keeps only whole blocks."""
        self._needs_block.clear()
        for tenant in self.tenants:
            while tenant.resting:
                self._set_streaming(tenant.resting.pop(), True)
        self._resting = 0
        self.ready.clear()
        self.catching_up.clear()
        started = (session for tenant in self.tenants for session in tenant.started)
        for session in dict.fromkeys([*in_flight, *started]):
            self.rewind(session)

    def rewind(self, session: Session) -> None:
        # Safeguard: a rewind goes to the start of a block
        session.sent = session.returned = session.returned // BLOCK_ROWS * BLOCK_ROWS
        if session.closed or session.preempted:
            self._release_if_settled(session)
            return
        session.begin_attempt(session.seat)
        if session in self.waiting:
            self.waiting.recount(session)
        elif len(session.blocks) < blocks_for(len(session.tokens)):
            self._needs_block.append(session)
        elif session.unsent_rows <= CATCH_UP_ROWS:
            self.catching_up.append(session)
        else:
            if session.ending.count:
                session.priority = Priority.REPLAY
            self.waiting.add(session)

    # Room in the cache

    def make_room(self) -> None:
        """Find blocks for the streams that have filled theirs. Call after rows have returned."""
        while self._needs_block:
            if self.cache.grow(self._needs_block[0]):
                # After a rewind its sampler must go again, which no plain decode row does.
                session = self._needs_block.popleft()
                (self.catching_up if session.attachment else self.ready).append(session)
            elif not self._leaving:
                room, taker = self.room, self._needs_block[0].tenant
                victim = room.victim(room.pausable(self.turns, taker, own=taker))
                victim = victim or room.victim(room.pausable(()))
                self._preempt(victim or self._needs_block[0])
            else:
                return  # Blocks will come free when their rows are back.
        if self.cache.held > self._most_kept:
            self._free(lambda: self.cache.held - self._most_kept, self.room.pausable(()))

    def spend_turns(self, served_s: float) -> None:
        """A turn counts only while its answer streams, and no pressed session slows it."""
        if not self.is_pressed:
            spent = (
                (session, left_s if session in self.waiting else left_s - served_s)
                for session, left_s in self.turns.items()
            )
            self.turns = {session: left_s for session, left_s in spent if left_s > 0}

    def _free(self, lacking: Callable[[], int], may_pause: Callable[[Session], bool]) -> int:
        """Preempt until no blocks will be `lacking`. Return how many could not be found."""
        coming = sum(len(session.blocks) for session in self._leaving)
        while (blocks := lacking() - coming) > 0:
            victim = self.room.victim(may_pause)
            if victim is None:
                return blocks
            self._preempt(victim)
            coming += len(victim.blocks)  # It still has them if its rows are in flight.
        return 0

    def _preempt(self, session: Session) -> None:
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
        """Give a session its blocks and a seat, if there is room."""
        prefix = self._estimate(session)
        session.room_is_coming = False
        session.takes_shares = session.has_turn
        if session in self.waiting:
            self.waiting.recount(session)
        if self._needs_block or not self._seats.free:
            return False
        if session.has_turn or self.room.is_within_share(session):
            self._take_room(session, prefix)
        elif self.room.would_overflow(session):
            return False
        if not self.cache.has_room(session, prefix):
            return False
        self.forecast.remove(session)
        self.cache.allocate(session, prefix)
        session.lacks_room = False
        if session.refusable:
            session.tenant.stuck_s = 0
        if not session.attempt:
            session.cached = session.sent
        elif not session.made:  # While it was preempted, another prompt may have got further.
            session.cached += max(0, session.sent - session.reached)
        if session.priority is Priority.PREEMPTED:
            self.turns[session] = TURN * session.unsent_rows / self.capacity.most_rows_per_s
        session.begin_attempt(self._seats.take())
        session.tenant.started[session] = None
        self.forecast.add(session)
        return True

    def _take_room(self, session: Session, prefix: list[int]) -> None:
        """From tenants beyond their share. A turn takes from anyone, unless it is behind another.

        Even then, an answer's turn takes from its own tenant. A prompt's spares answers that have
        only begun, or the long prompt that it has waited for would be thrown away unused.
        """
        lacking = partial(self.cache.lacking, session, prefix)
        if lacking() <= 0:
            return
        room, tenant, is_answer = self.room, session.tenant, session.ending.count > 0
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
        again_s = len(session.tokens) / self.capacity.most_rows_per_s
        return 0 < session.ending.count < again_s / self.capacity.inter_token_s

    def _can_free(self, blocks: int, may_pause: Callable[[Session], bool]) -> bool:
        holders = filter(may_pause, (each for tenant in self.tenants for each in tenant.started))
        held = sum(len(each.blocks) for each in (*holders, *self._leaving))
        return held + len(self.cache.pool.withheld) >= blocks

    # Sharing the stages with another head

    @property
    def draining(self) -> bool:
        """Whether a newer placement's head takes the new requests."""
        return self._kept is not None

    @property
    def predecessor_sessions(self) -> int:
        """Those of the placement before, which drains on the same stages."""
        return len(self._seats.withheld)

    def avoid(self, taken: bytes) -> None:
        if self._taken is None:
            seats, blocks = seats_and_blocks(taken)
            self._seats.avoid(seats)
            self.cache.pool.avoid(blocks)
        elif released := difference(self._taken, taken):
            seats, blocks = seats_and_blocks(released)
            self._seats.inherit(seats)
            self.cache.pool.inherit(blocks)
        self._taken = taken

    def ask_predecessor(self) -> int | None:
        """The most blocks that it should keep, if a session here has asked since the last call."""
        asked, self.asked_blocks = self.asked_blocks, 0
        withheld = len(self.cache.pool.withheld)
        return max(0, withheld - asked) if asked and withheld else None

    def give_way(self, blocks: int) -> None:
        """Keep at most this many for good, since the newer head's sessions are owed the rest."""
        self._most_kept = min(self._most_kept, blocks)

    def keep_least(self, in_flight: Iterable[Session]) -> bytes:
        """Give away what the sessions do not need, and return the bitmap of the rest.

        They keep room to grow, but at most half of what the whole cache has left.
        """
        if self._kept is None:
            self._kept = bitmap_of([], blocks_for(PROBE_ROWS) + np.arange(self.cache.whole_size))
        holders = {*self.sessions.values(), *in_flight}
        growth = sum(blocks_for(s.most_rows) - len(s.blocks) for s in self.sessions.values())
        spare = min(growth, (self.cache.whole_size - self.cache.held) // 2)
        spare = max(0, min(spare, self._most_kept - self.cache.held))
        self._kept = difference(self._kept, bitmap_of([], self.cache.shrink(spare)))
        return union(self._kept, bitmap_of([each.seat for each in holders if each.started], []))

    def check_invariants(self, in_flight: Iterable[Session]) -> None:
        away = set(in_flight)
        sessions = self.sessions.values()
        queued = [*self.waiting, *self.ready, *self.catching_up, *self._needs_block]
        queued += (session for tenant in self.tenants for session in tenant.resting)
        assert len(set(queued)) == len(queued), "a session is in two queues"
        sending = {session for session in sessions if session.unsent_rows and not session.preempted}
        assert set(queued) == sending, "a session is forgotten, or queued with nothing to send"
        holders = {session for session in sessions if session.started} | away
        assert away == {session for session in holders if session.returned < session.sent}
        assert all(session.sent <= len(session.blocks) * BLOCK_ROWS for session in holders)
        assert len({session.seat for session in holders}) == len(holders)
        assert len(holders) + self._seats.free == self._seats.size, "a seat is lost"
        assert self._leaving == {each for each in holders if each.closed or each.preempted}
        assert not self._needs_block or self._leaving, "a stream waits for a block in vain"
        assert self.decoding == sum(session.streaming for session in sessions)
        assert self._resting == sum(len(tenant.resting) for tenant in self.tenants)
        assert len(sessions) == sum(tenant.sessions for tenant in self.tenants)
        self.room.check_invariants()
        self.waiting.check_invariants()
        self.cache.check_invariants(holders)

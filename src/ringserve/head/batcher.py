"""Chooses whose rows go in a step. The scheduler has chosen when it leaves, and its size."""

from collections import Counter
from collections.abc import Callable, Container
from operator import attrgetter

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head.allocator import Allocator
from ringserve.head.capacity import Capacity
from ringserve.head.queues import Queues
from ringserve.head.room import Room, Shortage
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.shares import Shares
from ringserve.head.states import State
from ringserve.head.tables import Span, joined, rows_of
from ringserve.head.tenants import Tenants
from ringserve.protocol.ring import Lane

LATE_SHARE = 0.5
"""A late prompt takes at most this much of the room while others wait."""
_TOKEN_DUE = attrgetter("token_due")


class Batcher:
    """Takes rows from the queues of one ring."""

    def __init__(
        self,
        queues: Queues,
        allocator: Allocator,
        room: Room,
        shares: Shares,
        tenants: Tenants,
        capacity: Capacity,
    ) -> None:
        self._queues = queues
        self._allocator = allocator
        self._room = room
        self._shares = shares
        self._tenants = tenants
        self._capacity = capacity
        self.attachment_room = MAX_ATTACHMENT_BYTES
        """What is left for the step that is being made."""

    def take_decodes(self, rows: int) -> list[Span]:
        """Take one row from each of the `rows` most urgent streams."""
        return self.take_streams(sorted(self._queues.ready, key=_TOKEN_DUE)[:rows])

    def take_streams(self, streams: list[Session]) -> list[Span]:
        # A prompt of the same step may have preempted some since they were chosen.
        streams = [session for session in streams if session.state is State.READY]
        spans = [(session, session.sent, session.sent + 1) for session in streams]
        for session in streams:
            session.sent += 1
            self._queues.move(session, State.DECODING)
        return spans

    def line_up(self, rows: int, most_resumed: int) -> list[Session]:
        """Choose up to `rows` streams for a replay step.

        Tenants with replays get `most_resumed` of the places, and other tenants the rest.
        """
        replaying = self._shares.leading_tenants()
        ready = sorted(self._queues.ready, key=_TOKEN_DUE)
        resumed = [session for session in ready if session.tenant in replaying]
        others = [session for session in ready if session.tenant not in replaying]
        return (resumed[:most_resumed] + others)[:rows]

    def take_catch_up(self, rows: int) -> list[Span]:
        """Take all that some interrupted sessions lack, for the decode lane."""
        spans: list[Span] = []
        while (session := next(iter(self._queues.catching_up), None)) and self._fits(session, rows):
            spans.append(self._take(session, rows, Lane.DECODE))
            self._queues.move(session, State.DECODING)
            rows -= spans[-1][2] - spans[-1][1]
        return spans

    def _served(self, session: Session, rows: int) -> None:
        self._queues.waiting.served(session, rows)
        if not session.unsent_rows:
            self._queues.move(session, State.PREFILLED)

    def _fits(self, session: Session, rows: int) -> bool:
        return session.unsent_rows <= rows and len(session.attachment) <= self.attachment_room

    def take_prefill(
        self, rows: int, lane: Lane, now: float, only: Callable[[Session], bool] | None = None
    ) -> list[Span]:
        """Take up to `rows` rows of waiting prompts."""
        spans: list[Span] = []
        shortage = Shortage(self._room)

        def may_go(session: Session) -> bool:
            is_barred = only and session not in self._queues.waiting.leading and not only(session)
            return not is_barred and self._may_go(session, lane, shortage)

        served: set[Session] = set()
        if first := next(iter(self._queues.waiting.pressed), None):
            own = (each for each in self._queues.waiting.pressed if each.tenant is first.tenant)
            others = self._queues.waiting.rows - sum(each.unsent_rows for each in own)
            most = rows - min(others, int(rows * (1 - self._shares.pressed_share)))
            by_share = others > 0 and not self._shares.prompts_block
            spans = self._take_pressed(most, lane, shortage, may_go, by_share=by_share)
            rows -= rows_of(spans)
            served = self._served_for_now({session.tenant for session, _, _ in spans})

        def suits(session: Session) -> bool:
            return session not in served and may_go(session)

        while rows > 0 and (session := self._queues.waiting.first(suits)):
            if self._will_be_late(session, lane, now):
                # Run now, it would make those behind it late as well.
                session.late = True
                self._queues.waiting.postpone(
                    session, max(0, session.late_deadline - session.deadline)
                )
            elif session.started or self._allocator.start(session):
                self._queues.waiting.skip_to(session)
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
        pressed = [each for each in self._queues.waiting.pressed if each.tenant in tenants]
        rows: Counter[Tenant] = Counter()
        for session in pressed:
            rows[session.tenant] += session.unsent_rows
        has_more = {
            tenant for tenant in rows if self._queues.waiting.rows_of(tenant) > rows[tenant]
        }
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
        for session in list(self._queues.waiting.pressed):
            if session not in self._queues.waiting.pressed:
                continue  # It has just been paused, for the room of one before it.
            tenant, rows = session.tenant, left
            if by_share and not session.ending.count:
                due = int(most * LATE_SHARE * self._tenants.share_of(tenant))
                rows = min(left, max(1, due) - had[tenant])
            if rows <= 0 or not may_go(session):
                continue
            if not (session.started or self._allocator.start(session)):
                shortage.note(session)
                continue
            if session.ending.count:
                # Its tenant is not charged, or it would have nothing for long afterwards.
                spans.append(self._take(session, rows, lane))
                self._served(session, 0)
            else:
                spans.append(self._take_waiting(session, rows, lane))
            had[tenant] += session.sent - spans[-1][1]
            left -= session.sent - spans[-1][1]
        return spans

    def _may_go(self, session: Session, lane: Lane, shortage: Shortage) -> bool:
        if len(session.attachment) > self.attachment_room:
            return False
        if session.started:
            if session in self._queues.waiting.leading and lane is Lane.PREFILL:
                return False  # It can lead only once its rows in that lane are back.
            # Safeguard: a session's rows use one lane at a time
            return session.lane == lane or session.returned == session.sent
        if session.tenant.throttled and not self._shares.is_owed(session):
            return False
        return shortage.lets_pass(session)

    def _take_waiting(self, session: Session, rows: int, lane: Lane) -> Span:
        span = self._take(session, rows, lane)
        taken = session.sent - span[1]
        if session.unsent_rows and session.late:
            took_s = taken / self._capacity.prefill_rows_per_s
            self._queues.waiting.postpone(session, took_s / LATE_SHARE)
        self._served(session, taken)
        return span

    def _will_be_late(self, session: Session, lane: Lane, now: float) -> bool:
        left_s = session.unsent_rows / self._capacity.prefill_rows_per_s
        nearly_done = session.started and left_s < self._capacity.inter_token_s
        if session.late or session.priority is not Priority.PROMPT or nearly_done:
            return False
        return now + left_s + self._capacity.transit_s[lane] > session.token_due

    def _take(self, session: Session, rows: int, lane: Lane) -> Span:
        start = session.sent
        session.sent += min(rows, session.unsent_rows)
        session.lane = lane
        self._allocator.served_pressed |= session.pressed
        if not session.unsent_rows:
            self.attachment_room -= len(session.attachment)
        return session, start, session.sent

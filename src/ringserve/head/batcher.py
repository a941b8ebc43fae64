"""Chooses whose rows go in a step. The scheduler has chosen when it leaves, and its size."""

import bisect
from itertools import accumulate, islice
from operator import attrgetter

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head import shares
from ringserve.head.allocator import Allocator
from ringserve.head.effort import Effort
from ringserve.head.pace import Pace
from ringserve.head.queues import Queues
from ringserve.head.room import Room, Shortage
from ringserve.head.schedule.budget import MAX_STEP_ROWS
from ringserve.head.session import Priority, Session
from ringserve.head.states import State
from ringserve.head.tables import Span
from ringserve.head.waiting import Waiting
from ringserve.protocol.ring import Lane

DOUBT = 0.05
"""A prompt whose turn has come is read if it will miss its deadline by less than this share of
`first_token_s`, since the forecast may be wrong."""
_TOKEN_DUE = attrgetter("token_due")


class Batcher:
    """Takes the rows of one head's sessions."""

    def __init__(self, queues: Queues, allocator: Allocator, room: Room, pace: Pace) -> None:
        self._queues = queues
        self._allocator = allocator
        self._room = room
        self._pace = pace
        self.attachment_room = MAX_ATTACHMENT_BYTES
        """What is left for the step that is being made."""

    def take_decodes(self, rows: int) -> list[Span]:
        """Take one row from each of the most urgent streams, up to so many of the mean context."""
        ready, pace = list(self._queues.ready), self._pace
        if len(ready) > rows or pace.budget.costs.context_s:
            ready.sort(key=_TOKEN_DUE)
            ready.sort(key=lambda each: each.tenant.is_slowed)
        if pace.budget.costs.context_s:
            totals = list(enumerate(accumulate(len(each.tokens) for each in ready), 1))
            rows = max(1, bisect.bisect(totals, rows + 0.5, key=lambda total: pace.weigh(*total)))
        spans = [(each, each.sent, each.sent + 1) for each in ready[: min(rows, MAX_STEP_ROWS)]]
        for session, _, _ in spans:
            session.sent += 1
            self._queues.move(session, State.DECODING)
        return spans

    def take_catch_up(self, rows: int) -> list[Span]:
        """Take all that some interrupted sessions lack, for the decode lane."""
        spans: list[Span] = []
        while (session := next(iter(self._queues.catching_up), None)) and self._fits(session, rows):
            rows -= session.unsent_rows
            spans.append(self._take(session, session.unsent_rows, Lane.DECODE))
            self._queues.move(session, State.DECODING)
        return spans

    def take_spare(self, rows: float, lane: Lane) -> tuple[list[Span], float]:
        """Take the rows of the flex answers that have waited longest. Say how many are left."""
        spans: list[Span] = []
        for session in list(islice(self._queues.spare, int(rows))):
            if rows < 1 or not self._fits(session, MAX_STEP_ROWS):
                break
            spans.append(span := self._take(session, session.unsent_rows, lane))
            rows -= self._pace.plain_rows(*span)
            self._queues.move(session, State.PREFILLED)
        return spans, rows

    def _fits(self, session: Session, rows: int) -> bool:
        return session.unsent_rows <= rows and len(session.attachment) <= self.attachment_room

    def take_prefill(
        self, waiting: Waiting, rows: float, lane: Lane, now: float, last: Priority = Priority.FLEX
    ) -> list[Span]:
        """Take up to so many plain rows from the queue's front, with no priority after `last`."""
        spans: list[Span] = []
        shortage, effort = Shortage(self._room), Effort()

        def may_go(session: Session) -> bool:
            if session.priority > last or not self._queues.has_queued(first := session.runs_first):
                return False
            may = self._may_go(first, session, lane, shortage)
            session.lacks_room = first.lacks_room
            return may

        # Another generation's prompts may all lack room, and must not hide this one's.
        among = self._queues.has_queued if len(self._queues.devices.heads) > 1 else None
        while rows >= 1 and not effort.is_spent and (session := waiting.first(may_go, among)):
            if self._will_be_late(session, now):  # Now it would make those behind it late as well.
                self._make_late(session)
                continue
            session = session.runs_first  # A lender may be too far back in the queue to be seen.
            if not session.started:
                if self._allocator.borrows(session):
                    continue
                if not self._allocator.start(session):
                    shortage.note(session)
                    continue
                effort.count(session)
                if session.priority is Priority.LATE:
                    self._make_late(session)
            if not session.is_fetching:
                count, rows = self._fitting(session, rows)
                spans.append(span := self._take(session, count, lane))
                waiting.served(session, self._pace.plain_rows(*span), now)
                self._allocator.was_read(session)
        return spans

    def _may_go(self, session: Session, waiter: Session, lane: Lane, shortage: Shortage) -> bool:
        """`waiter` is the session itself, or one that awaits its rows and lends it its right."""
        if len(session.attachment) > self.attachment_room:
            return False
        if session.started:
            return session.lane == lane or session.returned == session.sent
        if session.is_barred and waiter.is_barred:
            return False
        session.lacks_room = not shortage.lets_pass(session)
        return not session.lacks_room

    def _will_be_late(self, session: Session, now: float) -> bool:
        pace = self._pace
        if session.priority is not Priority.PROMPT:
            return False
        rows = pace.rows_for(session)
        if session.started and rows < pace.full_step_rows:
            return False
        left_s = session.token_due + DOUBT * pace.budget.limits.first_token_s - now
        if pace.transit_s + rows / pace.prefill_rows_per_s <= left_s:
            return False
        where = self._queues.devices, self._queues.tenants, session.tenant, pace
        return rows > shares.owed_rows_per_s(*where) * (left_s - shares.transit_s(*where))

    def _make_late(self, session: Session) -> None:
        pace = self._pace
        reading_s = session.started * pace.rows_for(session) / pace.most_rows_per_s
        waiting = self._queues.waiting_for(session)
        waiting.make_late(session, waiting.late_deadline(session, pace.budget.limits, reading_s))

    def _fitting(self, session: Session, rows: float) -> tuple[int, float]:
        """How many of a session's rows fit in so many plain rows, and how many of those remain."""
        start = session.sent

        def plain_rows(count: int) -> float:
            return self._pace.plain_rows(session, start, start + count)

        if (left := rows - plain_rows(session.unsent_rows)) >= 0:
            return session.unsent_rows, left
        # Reading a long context may take all of a small allowance, and the prompt must still move.
        rows = max(rows, plain_rows(1) + rows / 2)
        return bisect.bisect(range(2, session.unsent_rows + 1), rows, key=plain_rows) + 1, 0

    def _take(self, session: Session, rows: int, lane: Lane) -> Span:
        start = session.sent
        session.sent += min(rows, session.unsent_rows)
        session.lane = lane
        if not session.unsent_rows:
            self.attachment_room -= len(session.attachment)
        return session, start, session.sent

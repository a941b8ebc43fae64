"""Chooses whose rows go in a step. The scheduler has chosen when it leaves, and its size."""

import bisect
from collections.abc import Callable
from functools import cache, partial
from itertools import accumulate
from operator import attrgetter

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head.allocator import Allocator
from ringserve.head.capacity import Capacity
from ringserve.head.effort import Effort
from ringserve.head.queues import Queues
from ringserve.head.room import Room, Shortage
from ringserve.head.schedule.rounds import MAX_STEP_ROWS
from ringserve.head.session import Priority, Session
from ringserve.head.shares import Shares
from ringserve.head.states import State
from ringserve.head.tables import Span
from ringserve.protocol.ring import Lane

LATE_SHARE = 0.5
"""A late prompt takes at most this much of the room while others wait."""
DOUBT = 1.0
"""Forecasts of a first token err by about so many rounds, on the late side."""
_TOKEN_DUE = attrgetter("token_due")


class Batcher:
    """Takes rows from the queues of one ring."""

    def __init__(
        self,
        queues: Queues,
        allocator: Allocator,
        room: Room,
        shares: Shares,
        capacity: Capacity,
    ) -> None:
        self._queues = queues
        self._allocator = allocator
        self._room = room
        self._shares = shares
        self._capacity = capacity
        self.attachment_room = MAX_ATTACHMENT_BYTES
        """What is left for the step that is being made."""

    def take_decodes(
        self, rows: int, weigh: Callable[[int, int], float] | None = None
    ) -> list[Span]:
        """Take one row from each of the most urgent streams, up to `rows`.

        `weigh` says for how many rows some streams count, from their number and their tokens.
        """
        ready = sorted(self._queues.ready, key=_TOKEN_DUE)
        if self._shares.divides_microbatches:
            # Prompts that ride displace only the streams of tenants beyond their share.
            has_few_streams = cache(self._shares.has_few_streams)
            ready.sort(key=lambda each: not has_few_streams(each.tenant))
        if weigh:
            totals = list(enumerate(accumulate(len(each.tokens) for each in ready), 1))
            rows = bisect.bisect(totals, rows + 0.5, key=lambda total: weigh(*total))
            rows = min(max(1, rows), MAX_STEP_ROWS)
        return self.take_streams(ready[:rows])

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

    def _fits(self, session: Session, rows: int) -> bool:
        return session.unsent_rows <= rows and len(session.attachment) <= self.attachment_room

    def take_prefill(
        self, rows: float, lane: Lane, now: float, only: Callable[[Session], bool] | None = None
    ) -> list[Span]:
        """Take up to `rows` plain rows of waiting prompts."""
        spans: list[Span] = []
        shortage = Shortage(self._room)

        def may_go(session: Session) -> bool:
            is_barred = only and session not in self._queues.waiting.leading and not only(session)
            if is_barred or (first := session.runs_first) not in self._queues.waiting:
                return False
            may = self._may_go(first, lane, shortage)
            session.lacks_room = first.lacks_room
            return may

        waiting, effort = self._queues.waiting, Effort()
        while rows >= 1 and not effort.is_spent and (session := waiting.first(may_go, now)):
            if self._will_be_late(session, lane, now):
                # Run now, it would make those behind it late as well.
                waiting.make_late(session, now + self._capacity.late_s)
                continue
            session = session.runs_first  # A lender may be too far back in the queue to be seen.
            if not (session.started or self._start(session, effort)):
                shortage.note(session)
            elif not session.is_fetching:
                count, rows = self._fitting(session, rows)
                spans.append(self._take_waiting(session, count, lane, now))
        return spans

    def _start(self, session: Session, effort: Effort) -> bool:
        if has_started := self._allocator.start(session):
            effort.count(session)
        return has_started

    def take_warming(self, rows: float, lane: Lane, now: float) -> list[Span]:
        """Likewise for rows that only fill the prefix cache, if no client's prompt waits."""
        spans: list[Span] = []
        warming = self._queues.warming
        if not warming or self._queues.throttled or any(self._shares.waiting_on_devices):
            return spans
        shortage = Shortage(self._room)
        may_go = partial(self._may_go, lane=lane, shortage=shortage)
        while rows >= 1 and (session := warming.first(may_go, now)):
            if not (session.started or self._allocator.start(session)):
                shortage.note(session)
            elif not session.is_fetching:
                count, rows = self._fitting(session, rows)
                spans.append(self._take_waiting(session, count, lane, now))
        return spans

    def _fitting(self, session: Session, rows: float) -> tuple[int, float]:
        """How many of a session's rows fit in so many plain rows, and how many of those remain."""
        start = session.sent

        def plain_rows(count: int) -> float:
            return self._capacity.plain_rows(session, start, start + count)

        if (left := rows - plain_rows(session.unsent_rows)) >= 0:
            return session.unsent_rows, left
        # Reading a long context may take all of a small allowance, and the prompt must still move.
        rows = max(rows, plain_rows(1) + rows / 2)
        return bisect.bisect(range(2, session.unsent_rows + 1), rows, key=plain_rows) + 1, 0

    def _may_go(self, session: Session, lane: Lane, shortage: Shortage) -> bool:
        if len(session.attachment) > self.attachment_room:
            return False
        if session.started:
            if session in self._queues.waiting.leading and lane is Lane.PREFILL:
                return False  # It can lead only once its rows in that lane are back.
            return session.lane == lane or session.returned == session.sent
        if session.tenant.throttled and not self._shares.is_owed(session):
            return False
        session.lacks_room = not shortage.lets_pass(session)
        return not session.lacks_room

    def _take_waiting(self, session: Session, rows: int, lane: Lane, now: float) -> Span:
        capacity, waiting = self._capacity, self._queues.waiting_for(session)
        span = self._take(session, rows, lane)
        taken = session.sent - span[1]
        waiting.served(session, taken, capacity.plain_rows(*span))
        if not session.unsent_rows:
            if session in waiting.urgent:  # Another's turn must not throw all that reading away.
                self._allocator.give_turn(session, len(session.tokens))
            self._queues.move(session, State.PREFILLED)
        elif session.priority is Priority.LATE and session.unsent_rows > capacity.round_rows:
            # A long prompt steps back as it is read, so that other late ones get their part.
            deadline = max(session.deadline, now) + taken / capacity.prefill_rows_per_s / LATE_SHARE
            is_urgent = session in waiting.urgent
            waiting.make_late(session, now if is_urgent else min(deadline, now + capacity.late_s))
        return span

    def _will_be_late(self, session: Session, lane: Lane, now: float) -> bool:
        owed = self._shares.owed_rows_per_s(session.tenant) / self._capacity.weight
        left_s = self._capacity.rows_for(session) / max(self._capacity.prefill_rows_per_s, owed)
        nearly_done = session.started and left_s < self._capacity.inter_token_s
        if session.priority is not Priority.PROMPT or nearly_done:
            return False
        return (
            now + left_s + self._capacity.transit_s[lane]
            > session.token_due + DOUBT * self._capacity.inter_token_s
        )

    def _take(self, session: Session, rows: int, lane: Lane) -> Span:
        start = session.sent
        session.sent += min(rows, session.unsent_rows)
        session.lane = lane
        if not session.unsent_rows:
            self.attachment_room -= len(session.attachment)
        return session, start, session.sent

"""The sessions of one epoch, and the rows that they are ready to send."""

import heapq
from operator import attrgetter

from ringserve.head.admission import Waiting
from ringserve.head.cache import Cache
from ringserve.head.pace import Pace
from ringserve.head.session import Session
from ringserve.head.tables import Span
from ringserve.protocol.ring import Lane

STEP_BACK = 0.2
"""A prompt that will be late anyway lets others pass for this many times `queue_s`."""
LATE_SHARE = 0.5
"""After that it may take this much of the room for prompts."""
_TOKEN_DUE = attrgetter("token_due")


class Work:
    def __init__(self, blocks: int) -> None:
        self.cache = Cache(blocks)
        self.sessions: dict[int, Session] = {}
        """Those that are not closed."""
        self.waiting = Waiting()
        self.ready: list[Session] = []
        """Sessions whose newest token has yet to be sent round."""
        self.decoding = 0
        """Sessions that have their first token."""
        self._seats = 0
        self._free_seats: list[int] = []

    @property
    def seated(self) -> int:
        return self._seats - len(self._free_seats)

    def take_decodes(self, rows: int) -> list[Span]:
        """Take one row from each of the `rows` most urgent streams."""
        if len(self.ready) > rows:
            self.ready.sort(key=_TOKEN_DUE)
        spans: list[Span] = []
        while self.ready and len(spans) < rows:
            taken = self.ready[: rows - len(spans)]
            del self.ready[: len(taken)]
            for session in taken:
                if not session.closed:
                    spans.append((session, session.sent, session.sent + 1))
                    session.sent += 1
        return spans

    def take_prompts(
        self, rows: int, lane: Lane, pace: Pace, now: float, whole: bool = False
    ) -> list[Span]:
        """Take up to `rows` rows of waiting prompts. With `whole`, only of those that then end."""
        spans: list[Span] = []
        blocked = False

        def suits(session: Session) -> bool:
            return (
                (session.lane == lane or session.returned == session.sent)
                and (not whole or session.unsent_prompt_rows <= rows)
                and (session.started or not blocked)
            )

        while rows and (session := self.waiting.first(suits)):
            row_s = 1 / pace.prompt_rows_per_s(self.decoding)
            first_token_at = now + session.unsent_prompt_rows * row_s + pace.transit_s[lane]
            if session.rank == session.token_due < first_token_at:
                self.waiting.step_back(session, pace.limits.queue_s * STEP_BACK)
            elif session.started or self._start(session):
                start, session.sent = session.sent, min(session.sent + rows, session.prompt_rows)
                session.lane = lane
                spans.append((session, start, session.sent))
                rows -= session.sent - start
                if session.rank > session.token_due:
                    self.waiting.step_back(session, (session.sent - start) * row_s / LATE_SHARE)
                self.waiting.served(session, session.sent - start)
            else:
                blocked = True  # Later prompts must not take the room that this one waits for.
        return spans

    def _start(self, session: Session) -> bool:
        if not self.cache.admit(session):
            return False
        if not self._free_seats:
            self._free_seats.append(self._seats)
            self._seats += 1
        session.take_seat(heapq.heappop(self._free_seats))
        return True

    def close(self, session: Session) -> None:
        """End a session. What it holds is freed once its rows have all returned."""
        session.closed = True
        del self.sessions[session.id]
        if session.sent < session.prompt_rows:
            self.waiting.remove(session)
        self.decoding -= len(session.tokens) > session.prompt_rows
        self.free_if_settled(session)

    def free_if_settled(self, session: Session) -> None:
        # Rows still in the ring would overwrite the cache of a block's next owner.
        if session.started and session.returned == session.sent:
            self.cache.release(session)
            heapq.heappush(self._free_seats, session.seat)

"""The sessions of one epoch, and the rows that they are ready to send."""

import heapq
from operator import attrgetter

from ringserve.head.admission import Waiting
from ringserve.head.cache import Cache
from ringserve.head.pace import Pace
from ringserve.head.session import Session
from ringserve.head.tables import Span
from ringserve.protocol.ring import Lane

LATE_SHARE = 0.5
"""A prompt that has stepped back takes at most this much of the room while others wait."""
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

    def age(self, served_s: float, most_s: float) -> None:
        """A stream that has been passed over for too long becomes as urgent as any.

        While streams outnumber the room, all fall behind their aims, and a newer one would be
        silent until it was as far behind as the others.
        """
        first_due = min(map(_TOKEN_DUE, self.ready), default=0)
        for session in self.ready:
            session.passed_over_s += served_s
            if session.passed_over_s > most_s:
                session.token_due = first_due

    def take_prompts(
        self,
        rows: int,
        lane: Lane,
        pace: Pace,
        now: float,
        *,
        whole: bool = False,
        owed: bool = False,
    ) -> list[Span]:
        """Take up to `rows` rows of waiting prompts. With `whole`, only of those that then end.
        With `owed`, only of those that can no longer be refused for their wait."""
        spans: list[Span] = []
        blocked = False

        def suits(session: Session) -> bool:
            return (
                # Safeguard: a session's rows use one lane at a time
                (session.lane == lane or session.returned == session.sent)
                and (not whole or session.unsent_prompt_rows <= rows)
                and (session.started or (not blocked and (session.replay or not owed)))
            )

        while rows and (session := self.waiting.first(suits)):
            row_s = 1 / pace.prompt_rows_per_s(self.decoding)
            left_s = session.unsent_prompt_rows * row_s
            settled = session.late or session.replay or (session.started and left_s < pace.period_s)
            if not settled and now + left_s + pace.likely_transit_s(lane) > session.token_due:
                session.late = True
                self.waiting.step_back(session, max(0, session.late_rank - session.rank))
            elif session.started or self._start(session):
                start, session.sent = session.sent, min(session.sent + rows, session.prompt_rows)
                session.lane = lane
                spans.append((session, start, session.sent))
                rows -= session.sent - start
                if session.unsent_prompt_rows and not session.replay:
                    share = LATE_SHARE if session.late else 1
                    self.waiting.step_back(session, (session.sent - start) * row_s / share)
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
        # Safeguard: blocks and seats are freed once rows are back
        if session.started and session.returned == session.sent:
            self.cache.release(session)
            heapq.heappush(self._free_seats, session.seat)

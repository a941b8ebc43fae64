"""The sessions of one epoch, and the rows that they are ready to send."""

import heapq
from collections import deque

from ringserve.head.admission import Waiting
from ringserve.head.cache import Cache
from ringserve.head.session import Session
from ringserve.head.tables import Span


class Work:
    def __init__(self, blocks: int) -> None:
        self.cache = Cache(blocks)
        self.sessions: dict[int, Session] = {}
        """Those that are not closed."""
        self.waiting = Waiting()
        self.ready: deque[Session] = deque()
        """Sessions whose newest token has yet to be sent round, oldest first."""
        self.decoding = 0
        """Sessions that have their first token."""
        self._seats = 0
        self._free_seats: list[int] = []

    @property
    def seated(self) -> int:
        return self._seats - len(self._free_seats)

    def take_decodes(self, rows: int) -> list[Span]:
        spans: list[Span] = []
        while self.ready and len(spans) < rows:
            session = self.ready.popleft()
            if not session.closed:
                spans.append((session, session.sent, session.sent + 1))
                session.sent += 1
        return spans

    def take_prompt(self, session: Session, rows: int) -> Span | None:
        """Take up to `rows` rows of a waiting prompt, unless the cache has no room to start it."""
        if not session.started:
            if not self.cache.admit(session):
                return None
            if not self._free_seats:
                self._free_seats.append(self._seats)
                self._seats += 1
            session.take_seat(heapq.heappop(self._free_seats))
        start, session.sent = session.sent, min(session.sent + rows, session.prompt_rows)
        if session.sent == session.prompt_rows:
            self.waiting.remove(session)
        return session, start, session.sent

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

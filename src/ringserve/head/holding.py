"""Holds streams for clients that have lost their gateway, until they resume them through another.

- A head cannot tell at once that a gateway has lost power. So it keeps a transcript of every stream
  while it runs and for `HOLD_S` after its end, and hands a session over whenever it is asked to.
- A session whose gateway has gone runs on for `HOLD_S`, just as it would if nobody had noticed. So
  the scheduler has no case for it, and its client finds the tokens waiting.
- Nothing depends on what is held. Without it, the gateway has the answer computed again.

Times are by the head's clock of time served, unless they are called `now`.
"""

import math
from collections import deque
from dataclasses import dataclass

from ringserve.backends.answer import Finish
from ringserve.head.group import Group
from ringserve.head.session import Session
from ringserve.head.states import State
from ringserve.protocol.sessions import HOLD_S, MAX_TRANSCRIPT_BYTES, Tokens, transcribed

MAX_BYTES = 64 << 20
"""For all of a ring's transcripts. Those of finished answers make room, oldest first."""
STREAM_BYTES = 512
"""About what a stream takes here besides its transcript."""
SENT_BYTES_PER_S = 16 << 20
"""No more is handed out, or resends of one long answer could overfill a gateway's link."""
MAX_RESUMES = 8
"""Of one stream. A gateway reads all of it each time, so a client's loop could fill its core."""


@dataclass(eq=False, slots=True)
class Stream:
    request: bytes
    session: Session | Group | None
    """None once the answer has finished."""
    transcript: bytearray
    cached: int
    finish: int = 0
    resumes: int = 0
    until: float = math.inf
    """Set once it has finished, or has no gateway."""


class Holding:
    def __init__(self) -> None:
        self.bytes = 0
        self._running: dict[int, Stream] = {}
        """By session."""
        self._finished: deque[Stream] = deque()
        self._by_request: dict[bytes, dict[Stream, None]] = {}
        self._abandoned: list[Session | Group] = []
        """Sessions with no gateway, which can no longer be resumed."""
        self._unconfirmed: dict[int, tuple[float, float]] = {}
        """For each gateway that may not have had an answer's end: `now` then, and its `until`."""
        self._allowance = float(SENT_BYTES_PER_S)

    @property
    def is_needed(self) -> bool:
        return bool(self._running or self._unconfirmed)

    def follow(self, session: Session | Group) -> None:
        asked = session.request
        if asked.transcript is not None:
            stream = Stream(asked.request, session, bytearray(asked.transcript), asked.cached)
            self._running[session.id] = stream
            self._by_request.setdefault(asked.request, {})[stream] = None
            self.bytes += STREAM_BYTES + len(stream.transcript)

    def record(self, gateway: int, message: Tokens, served_s: float, now: float) -> None:
        running = self._running
        for session, index, token, text, finish in message.tokens:
            stream = running.get(session)
            if stream is None:
                continue
            if not index:
                stream.cached = message.cached[session]
            stream.transcript += (entry := transcribed(token, text))
            self.bytes += len(entry)
            while self.bytes > MAX_BYTES and self._finished:
                self._forget(self._finished.popleft())
            # Safeguard: what a head holds has a limit
            is_over = self.bytes > MAX_BYTES or len(stream.transcript) > MAX_TRANSCRIPT_BYTES
            if is_over or finish == Finish.FAILED:
                self._drop(session)
            elif finish:
                stream.session, stream.finish, stream.until = None, finish, served_s + HOLD_S
                self._finished.append(running.pop(session))
                self._unconfirmed[gateway] = now, stream.until

    def confirmed(self, gateway: int, asked_at: float) -> None:
        """The gateway has read all that was sent to it before `asked_at`."""
        if gateway in self._unconfirmed and self._unconfirmed[gateway][0] < asked_at:
            del self._unconfirmed[gateway]

    def hold(self, session: Session | Group, served_s: float) -> bool:
        """Take a session that has lost its gateway, if its client can have an event's id."""
        stream = self._running.get(session.id)
        if stream is None or not stream.transcript:
            return False
        stream.until = served_s + HOLD_S
        return True

    def take(self, request: bytes, new_id: int) -> Stream | None:
        """Return one of the request's streams. The caller gives its session the new id."""
        streams = filter(_is_usable, self._by_request.get(request, ()))
        stream = max(streams, key=_preference, default=None)
        if stream is None or len(stream.transcript) > self._allowance:
            return None
        self._allowance -= len(stream.transcript)
        stream.resumes += 1
        if stream.session:
            self._running[new_id] = self._running.pop(stream.session.id)
            stream.until = math.inf
        return stream

    def expire(self, served_s: float, passed_s: float) -> list[Session | Group]:
        """Forget what has been held for long enough, and return the sessions to close."""
        self._allowance = min(self._allowance + passed_s * SENT_BYTES_PER_S, SENT_BYTES_PER_S)
        while self._finished and self._finished[0].until < served_s:
            self._forget(self._finished.popleft())
        self._unconfirmed = {g: at for g, at in self._unconfirmed.items() if at[1] >= served_s}
        for session, stream in list(self._running.items()):
            # Safeguard: a held session stops
            if stream.until < served_s or _is_closed(stream):
                self._drop(session)
        abandoned, self._abandoned = self._abandoned, []
        return [session for session in abandoned if session.state is not State.CLOSED]

    def _drop(self, session: int) -> None:
        stream = self._running.pop(session)
        self._forget(stream)
        if stream.session and stream.until < math.inf:
            self._abandoned.append(stream.session)

    def _forget(self, stream: Stream) -> None:
        self.bytes -= STREAM_BYTES + len(stream.transcript)
        del self._by_request[stream.request][stream]
        if not self._by_request[stream.request]:
            del self._by_request[stream.request]


def _is_closed(stream: Stream) -> bool:
    return stream.session is not None and stream.session.state is State.CLOSED


def _is_usable(stream: Stream) -> bool:
    # Safeguard: a stream is handed out only so often
    return bool(stream.transcript) and stream.resumes < MAX_RESUMES and not _is_closed(stream)


def _preference(stream: Stream) -> tuple[bool, int]:
    """A request may have been sent twice, and a stream that has a gateway may still be read."""
    return stream.until < math.inf, len(stream.transcript)

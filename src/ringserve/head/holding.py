"""Holds streams for clients that have lost their gateway, until they resume them through another.

- A head cannot tell at once that a gateway has lost power. So it keeps a transcript of every stream
  while it runs and for `HOLD_S` after its end, and hands a session over whenever it is asked to.
- A session whose gateway has gone runs on for `HOLD_S`, just as it would if nobody had noticed. So
  the scheduler has no case for it, and its client finds the tokens waiting.
- A stream whose connection has closed stops, but its transcript stays for `HOLD_S`. A gateway uses
  that as it would a client's copy.
- A gateway that is cut off waits `stall_s` for an answer's end, which may lie in its link. The ring
  is needed for that long, unless the link closes or the answer is resumed elsewhere.
- Nothing depends on what is held. Without it, the gateway has the answer computed again.

Times are by the head's clock of time served, unless they are called `now`.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from ringserve.backends.answer import FAILED
from ringserve.head.session import Whole
from ringserve.head.states import CLOSED
from ringserve.protocol.sessions import (
    CUT_S,
    HOLD_S,
    MAX_TRANSCRIPT_BYTES,
    Tokens,
    transcribed,
)

MAX_BYTES = 64 << 20
"""For all of a ring's transcripts. Those of stopped and finished answers make room."""
STREAM_BYTES = 512
"""The approximate memory of a held stream, without its transcript."""
SENT_BYTES_PER_S = 16 << 20
"""Limits the transcripts that are sent, so that resumes cannot overfill a gateway's link."""
MAX_RESUMES = 8
"""For one stream. Each resume costs a gateway CPU time for every token so far."""


@dataclass(eq=False, slots=True)
class Stream:
    request: bytes
    session: Whole | None
    """None once the answer has finished."""
    transcript: bytearray
    cached: int
    cached_by_choice: tuple[int, ...]
    finish: int = 0
    resumes: int = 0
    until: float = math.inf
    """When the stream is forgotten. It is set once the stream has finished or lost its gateway."""
    ended_as: tuple[int, int] | None = None
    """The gateway and session to which its end was sent."""


@dataclass(slots=True)
class _Reader:
    """A gateway whose link is open."""

    heard_s: float
    unread: dict[int, float] = field(default_factory=dict)
    """By session, when each last token was sent that the gateway has not confirmed."""


class Holding:
    def __init__(self) -> None:
        self.bytes = 0
        self._running: dict[int, Stream] = {}
        """By session."""
        self._finished: deque[Stream] = deque()
        self._by_request: dict[bytes, dict[Stream, None]] = {}
        self._stopped: dict[bytes, Stream] = {}
        """By request, the longest that was cut. The oldest is first."""
        self._abandoned: list[Whole] = []
        """Sessions with no gateway, which can no longer be resumed."""
        self._unconfirmed: dict[int, tuple[float, float]] = {}
        """By gateway, when its latest unconfirmed end was sent, and that stream's `until`."""
        self._readers: dict[int, _Reader] = {}
        self._allowance = float(SENT_BYTES_PER_S)
        self._awaited_s = 0.0
        """For how much longer the client of a stream that is not held may resend it."""
        self._cut: dict[bytes, float] = {}
        """By request, until when a drain waits for a stream whose connection has closed."""

    @property
    def is_needed(self) -> bool:
        unread = (reader.unread for reader in self._readers.values())
        return bool(self._running or self._unconfirmed or any(unread))

    @property
    def was_cut(self) -> bool:
        return self._awaited_s > 0 or bool(self._cut) or any(map(_is_cut, self._running.values()))

    def has_begun(self, session: int) -> bool:
        """Whether its client can have an event's id."""
        return session in self._running and bool(self._running[session].transcript)

    def cut(self, session: Whole, served_s: float) -> bool:
        """Take a session that its gateway has cancelled. Return whether it can be resumed."""
        asked = session.request
        if stream := self._running.get(session.id):
            if stream.transcript:
                self._keep_stopped(stream, served_s)
            return bool(stream.transcript)
        # It has outgrown its transcript, or was replayed with none.
        is_unheld = asked.transcript is not None or (asked.generated > 0 and asked.client_resumes)
        if is_unheld:
            self._cut[asked.request] = served_s + (HOLD_S if asked.client_resumes else CUT_S)
        return is_unheld

    def _keep_stopped(self, stream: Stream, served_s: float) -> None:
        earlier = self._forget_stopped(stream.request) or stream
        transcript = max(stream.transcript, earlier.transcript, key=len).copy()
        until = served_s + HOLD_S
        self._stopped[stream.request] = Stream(stream.request, None, transcript, 0, (), until=until)
        self.bytes += STREAM_BYTES + len(transcript)

    def _forget_stopped(self, request: bytes) -> Stream | None:
        if stream := self._stopped.pop(request, None):
            self.bytes -= STREAM_BYTES + len(stream.transcript)
        return stream

    def stopped_transcript(self, request: bytes) -> bytes:
        stream = self._stopped.get(request)
        return bytes(stream.transcript) if stream and self._may_send(stream) else b""

    def _may_send(self, stream: Stream) -> bool:
        """If so, that is counted."""
        if stream.resumes >= MAX_RESUMES or len(stream.transcript) > self._allowance:
            return False
        self._allowance -= len(stream.transcript)
        stream.resumes += 1
        return True

    def is_running(self, request: bytes) -> bool:
        """Whether a stream of it can be handed over, or has come back and will soon begin."""
        streams = (each for each in self._by_request.get(request, ()) if not _is_closed(each))
        return any(
            each.session and (_is_usable(each) if each.transcript else each.session.request.resumed)
            for each in streams
        )

    def follow(self, session: Whole) -> None:
        asked = session.request
        if asked.transcript is not None:
            cached = asked.cached, asked.cached_by_choice
            stream = Stream(asked.request, session, bytearray(asked.transcript), *cached)
            self._running[session.id] = stream
            self._by_request.setdefault(asked.request, {})[stream] = None
            self.bytes += STREAM_BYTES + len(stream.transcript)

    def record(self, gateway: int, message: Tokens, served_s: float, now: float) -> None:
        running = self._running
        for session, index, token, text, finish in message.tokens:
            if finish and gateway in self._readers:
                self._readers[gateway].unread[session] = now
            stream = running.get(session)
            if stream is None:
                continue
            if not index:
                stream.cached = message.cached[session]
                stream.cached_by_choice = message.cached_by_choice
            stream.transcript += (entry := transcribed(token, text))
            self.bytes += len(entry)
            while self.bytes > MAX_BYTES and self._stopped:
                self._forget_stopped(next(iter(self._stopped)))
            while self.bytes > MAX_BYTES and self._finished:
                self._forget(self._finished.popleft())
            is_over = self.bytes > MAX_BYTES or len(stream.transcript) > MAX_TRANSCRIPT_BYTES
            if is_over or finish == FAILED:
                self._drop(session)
            elif finish:
                stream.session, stream.finish, stream.until = None, finish, served_s + HOLD_S
                stream.ended_as = gateway, session
                self._finished.append(running.pop(session))
                self._unconfirmed[gateway] = now, stream.until

    def confirmed(self, gateway: int, asked_at: float, served_s: float) -> None:
        """The gateway has read all that was sent to it before `asked_at`."""
        if gateway in self._unconfirmed and self._unconfirmed[gateway][0] < asked_at:
            del self._unconfirmed[gateway]
        ends = self._readers[gateway].unread.items() if gateway in self._readers else ()
        self._readers[gateway] = _Reader(served_s, {s: at for s, at in ends if at >= asked_at})

    def left(self, gateway: int) -> None:
        self._readers.pop(gateway, None)

    def hold(self, session: Whole, served_s: float) -> bool:
        """Take a session that has lost its gateway, if it can be resumed."""
        if not self.has_begun(session.id):
            self._awaited_s = HOLD_S  # Its gateway may only be cut off, and will then replay it.
            return False
        self._running[session.id].until = served_s + HOLD_S
        return True

    def take(self, request: bytes, new_id: int) -> Stream | None:
        """Return one of the request's streams. The caller gives its session the new id."""
        streams = filter(_is_usable, self._by_request.get(request, ()))
        stream = max(streams, key=_preference, default=None)
        if stream is None or not self._may_send(stream):
            return None
        if stream.ended_as and (reader := self._readers.get(stream.ended_as[0])):
            reader.unread.pop(stream.ended_as[1], None)
        if stream.session:
            self._running[new_id] = self._running.pop(stream.session.id)
            stream.until = math.inf
        return stream

    def expire(self, served_s: float, passed_s: float, stall_s: float) -> list[Whole]:
        """Forget what has been held for long enough, and return the sessions to close."""
        self._allowance = min(self._allowance + passed_s * SENT_BYTES_PER_S, SENT_BYTES_PER_S)
        while self._finished and self._finished[0].until < served_s:
            self._forget(self._finished.popleft())
        while (oldest := next(iter(self._stopped.values()), None)) and oldest.until < served_s:
            self._forget_stopped(oldest.request)
        self._unconfirmed = {g: at for g, at in self._unconfirmed.items() if at[1] >= served_s}
        self._readers = {g: r for g, r in self._readers.items() if served_s < r.heard_s + stall_s}
        self._awaited_s -= passed_s
        over = [(n, s) for n, s in self._running.items() if s.until < served_s or _is_closed(s)]
        for session, stream in over:
            if _is_cut(stream):
                assert stream.session
                resumes = stream.resumes or stream.session.request.client_resumes
                self._cut[stream.request] = served_s + (HOLD_S if resumes else CUT_S)
            self._drop(session)
        self._cut = {
            request: until
            for request, until in self._cut.items()
            if served_s < until and not any(s.transcript for s in self._by_request.get(request, ()))
        }
        abandoned, self._abandoned = self._abandoned, []
        return [session for session in abandoned if session.state is not CLOSED]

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
    return stream.session is not None and stream.session.state is CLOSED


def _is_cut(stream: Stream) -> bool:
    return _is_closed(stream) and bool(stream.transcript)


def _is_usable(stream: Stream) -> bool:
    return bool(stream.transcript) and stream.resumes < MAX_RESUMES and not _is_closed(stream)


def _preference(stream: Stream) -> tuple[bool, int]:
    """A request may have been sent twice, and a stream that has a gateway may still be read."""
    return stream.until < math.inf, len(stream.transcript)

"""Writes one answer to its connection, no faster than the client reads it.

What the client is not ready for waits here, in pieces, and counts against its tenant's memory. A
piece is billed when the connection takes it, so what is dropped from here was never billed.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass
from itertools import groupby, islice

from msgspec.structs import replace

from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.layouts import layout_of
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.streams import EventIds
from ringserve.gateway.bills import Bills
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.instructions import Text
from ringserve.gateway.requests import Arrival
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.cut_marks import Marker, cut_mark
from ringserve.gateway.writers import BODY_PIECE_BYTES, ChoicesWriter, Writer, writer_for

JSON = b"Content-Type: application/json\r\n"
UNBUFFERED = b"X-Accel-Buffering: no\r\n"
EVENTS = b"Content-Type: text/event-stream\r\nCache-Control: no-cache\r\n" + UNBUFFERED
PADDING = b"\n"
"""Keeps an unstreamed answer alive. JSON may begin with any number of these."""
KEEP_ALIVE = b": keep-alive\n"
"""Once OpenAI's client has seen an id, it takes a blank line after a comment for an empty event."""
BEHIND_BYTES = 256 << 10
"""A stream that falls further behind is dropped if its tenant has no room."""
SEPARATE_PIECES = 512
"""So many wait as events of their own, and are billed one by one. Any more are joined."""
JOINED_BYTES = 64
JOINED_PIECES = 32
"""So many pieces of a body go as one if they add no token, as where it repeats the request."""
_HEADER = struct.Struct("=IIIB")


@dataclass(slots=True)
class _Piece:
    """Some tokens of a stream, or a part of a whole body."""

    data: bytes
    """A stream's waits as text, which is far smaller than its events."""
    tokens: int
    finish: int = 0
    notes: bytes = b""

    @property
    def size(self) -> int:
        return len(self.data) + len(self.notes)


class _Queue:
    """All but the last piece are packed, since an object takes more memory than its text."""

    __slots__ = ("_packed", "count", "last")

    def __init__(self) -> None:
        self._packed = bytearray()
        self.count = 0
        self.last: _Piece | None = None

    @property
    def size(self) -> int:
        return len(self._packed) + (self.last.size if self.last else 0)

    def add(self, piece: _Piece) -> None:
        if last := self.last:
            header = _HEADER.pack(len(last.data), len(last.notes), last.tokens, last.finish)
            self._packed += header + last.data + last.notes
        self.last = piece
        self.count += 1

    def take(self) -> _Piece:
        self.count -= 1
        if not self._packed:
            piece, self.last = self.last, None
            assert piece
            return piece
        data_bytes, note_bytes, tokens, finish = _HEADER.unpack_from(self._packed)
        end = _HEADER.size + data_bytes + note_bytes
        both = bytes(self._packed[_HEADER.size : end])
        del self._packed[:end]
        return _Piece(both[:data_bytes], tokens, finish, both[data_bytes:])


class Reply:
    def __init__(
        self, connection: Connection, arrival: Arrival, bills: Bills, hold: Callable[[int], bool]
    ) -> None:
        """`hold` is told how many bytes wait, and says whether the tenant has room for them."""
        self.connection = connection
        self.arrival = arrival
        self.heading: Heading | None = None
        self.streaming = self.is_padded = False
        """Its status line has gone: that of a stream, or that of a body which is not yet made."""
        self.label = ""
        self.silent_since = 0.0
        """0 if something has been written since the site last looked."""
        self.finished = False
        """The connection has its last piece."""
        self._bills = bills
        self._hold = hold
        self._writer: Writer | ChoicesWriter
        self._api = APIS[arrival.ask.endpoint]
        helper = _helper(connection) if arrival.ask.stream else b""
        self._helper, marks = layout_of(arrival.ask, helper, arrival.position)
        self._ids = EventIds(arrival.position, self._api.numbered, marks)
        self._ring = 0
        self._waiting = _Queue()
        self._copy = bytearray()
        """Comments with the tokens' copy. They leave only once the text of those tokens does."""
        self._marker: Marker | None = None

    @property
    def answers(self) -> set[int]:
        """The keys of what the client has been given, if a later turn could bring that back."""
        ask = self.arrival.ask
        endings = self._writer.endings if ask.chat else ()
        return {answer_key(self.arrival.tenant, ask.messages, *ending) for ending in endings}

    def announce(self, name: CompletionId | None) -> None:
        if not self.arrival.ask.stream:
            self.is_padded = True
            self.connection.begin_response(JSON + UNBUFFERED)
        elif not self.streaming:
            self.streaming = True
            asked = self.connection.current
            needs_name = self.arrival.ask.endpoint == "messages"
            mark = cut_mark(asked.headers, http_1_0=asked.http_1_0, needs_name=needs_name)
            headers = EVENTS + (_names(name, self.label) if name else b"")
            if mark.start or mark.in_gzip:
                self._marker = Marker(mark)
                self.connection.begin_response(headers + self._marker.headers)
                self.connection.stream(self._marked(b""))  # The first event may be held back.
            else:
                self.connection.begin_response(headers)

    def keep_alive(self) -> None:
        is_in_event = self.arrival.ask.event_ids or (
            self._marker and self._marker.mark.begins_event
        )
        comment = KEEP_ALIVE if is_in_event else KEEP_ALIVE + b"\n"
        self.connection.stream(PADDING if self.is_padded else self._marked(comment))

    def _marked(self, data: bytes, *, is_last: bool = False) -> bytes:
        return self._marker.marked(data, is_last) if self._marker else data

    def placed(self, ring: int) -> None:
        self._ring = ring
        if heading := self.heading:
            self._ids.name(heading.id, heading.cached_tokens, ring)

    def begin(self, heading: Heading, known: str = "") -> None:
        self.heading = heading
        ask = self.arrival.ask
        created = heading.id.born // 1000 or int(self.arrival.unix_time)
        if self._helper:
            heading = replace(heading, helper=self._helper)
        self._writer = writer_for(heading, created, ask)
        if not ask.stream:
            return
        self.placed(self._ring)
        self.announce(heading.id)
        if (position := self.arrival.position) and position.start:
            self._writer.chunk(known, position.start, 0, b"")

    def fail(self, error: ApiError) -> None:
        if self.is_padded:  # Clients would take a whole body under a 200 for an answer.
            self.connection.break_off(self._api.error_body(error).removesuffix(b"}"))
            return
        event = self._ids.label_error(self._api.error_event(error))
        self.connection.end_stream(self._marked(event, is_last=True))

    def add(self, text: Text) -> None:
        self._copy += text.copy
        if self.streaming and not self._waiting.count and self.connection.writable:
            self._write_chunk(text.text, text.tokens, text.finish, text.notes)
            return
        if self.streaming:
            self._add_to_stream(_Piece(text.text.encode(), text.tokens, text.finish, text.notes))
        else:
            self._add_body(text)
        self.write_on()

    def write_on(self) -> None:
        waiting = self._waiting
        while waiting.count and self.connection.writable:
            piece = waiting.take()
            if self.streaming:
                self._write_chunk(piece.data.decode(), piece.tokens, piece.finish, piece.notes)
            else:
                self._write(piece.data, piece.tokens, piece.finish)
        if not (self.finished or self._hold(waiting.size + len(self._copy))):
            is_growing = waiting.last and not waiting.last.finish
            if is_growing and waiting.size > BEHIND_BYTES:
                self.connection.drop()

    def _add_to_stream(self, piece: _Piece) -> None:
        last = self._waiting.last
        if last and self._waiting.count > SEPARATE_PIECES and last.size < JOINED_BYTES:
            piece.data = last.data + piece.data
            piece.notes = last.notes + piece.notes
            self._waiting.last = piece
        else:
            self._waiting.add(piece)

    def _add_body(self, text: Text) -> None:
        assert self.heading
        body, held = self._writer.whole(text)
        if not self.is_padded:
            self.connection.begin_response(JSON + _names(self.heading.id, self.label), len(body))
        ends = range(BODY_PIECE_BYTES, len(body), BODY_PIECE_BYTES)
        start = 0
        for tokens, alike in groupby(islice(held, len(ends))):
            while count := len(list(islice(alike, JOINED_PIECES))):
                end = start + count * BODY_PIECE_BYTES
                self._waiting.add(_Piece(body[start:end], tokens))
                start = end
        self._waiting.add(_Piece(body[start:], text.tokens, text.finish))

    def _write_chunk(self, text: str, tokens: int, finish: int, notes: bytes) -> None:
        data = self._writer.chunk(text, tokens, finish, notes)
        if self.arrival.ask.event_ids:
            data = self._ids.label(data, tokens, finish != 0)
        if self._copy and data and not self._waiting.count:
            data = bytes(self._copy) + data
            self._copy.clear()
        self._write(data, tokens, finish)

    def _write(self, data: bytes, tokens: int, finish: int) -> None:
        if finish:
            self.finished = True
            self._bills.finishing(self.arrival.client, self.connection)
            # A client that resumes after the last event lacks nothing.
            self.connection.end_stream(self._marked(data or KEEP_ALIVE, is_last=True), tokens)
            return
        if data:  # The reader may hold text back.
            self._bills.writing(self.arrival.client, tokens, self.connection)
            self.silent_since = 0
            self.connection.stream(self._marked(data), tokens)


def _helper(connection: Connection) -> bytes:
    """See `Heading.helper`."""
    headers = connection.current.headers
    return headers.get(b"x-stainless-lang", b"") * (b"x-stainless-helper-method" in headers)


def _names(name: CompletionId, label: str) -> bytes:
    headers = b"Ringserve-Generation: %d\r\n" % name.generation
    headers += b"Ringserve-Label: %s\r\n" % label.encode() if label else b""
    return headers + APIS[name.endpoint].naming(str(name))

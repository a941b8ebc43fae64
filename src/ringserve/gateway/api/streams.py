"""Gives a stream's events their ids, and continues a stream after any one of them.

An encoder turns each piece of an answer, which is one or more tokens, into some server-sent events.
What has been said after N tokens depends on those tokens alone (see `events`). So an id needs only
a count of tokens, and a stream is resumed by reading and encoding that many again, unsent. An
id in the middle of a piece names the piece, which is then encoded again just as it was.
How many events came before depends on the pieces, so an API that numbers its events has that count
in the id too. No encoder knows of any of this. But see `layouts`.
"""

import re
from binascii import crc_hqx
from typing import Literal

from msgspec import Struct

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import CompletionId, parse_completion_id

HEADER = "Last-Event-ID"
_COUNT = rb"([0-9]{1,9})"
_MARK = b"t"
Marks = Literal["none", "within pieces", "all"]
"""Which of a stream's ids end in the mark."""
_ID = re.compile(
    rb"([a-z0-9_-]+)\.%b?\.([0-9a-f]{1,8})\.%b(?:-%b-%b)?(?:n%b)?(%b)?\.([0-9a-f]{4})"
    % (*5 * (_COUNT,), _MARK)
)


class Position(Struct, frozen=True):
    """How much of an answer a client has."""

    completion: CompletionId
    cached_tokens: int | None
    ring: int
    """The `RingView` that was making the answer, as `resuming.mark_of` names it."""
    start: int
    """The client has all that was said of this many tokens."""
    end: int
    events: int
    """It also has this many events of the piece from `start` to `end`."""
    numbered: int = 0
    """The `sequence_number` of its next event."""
    is_marked: bool = False


def parse_event_id(header: bytes) -> Position:
    """An id has a checksum, since one that has lost a digit would otherwise repeat some text."""
    match = _ID.fullmatch(header)
    completion = parse_completion_id(match[1].decode()) if match else None
    if not (match and completion and int(match[9], 16) == crc_hqx(header[:-5], 0)):
        raise bad_id("is not the id of an event")
    start, end, events = int(match[4]), int(match[5] or match[4]), int(match[6] or 0)
    if not (end > start if events else end == start > 0):
        raise bad_id("is not the id of an event")
    numbered = int(match[7] or 0)
    cached = int(match[2]) if match[2] else None
    ring = int(match[3], 16)
    return Position(completion, cached, ring, start, end, events, numbered, bool(match[8]))


def bad_id(why: str) -> ApiError:
    return ApiError("invalid_value", f"{HEADER} {why}", param=HEADER)


class EventIds:
    """Labels the events of one response, and leaves out those that its client has."""

    def __init__(
        self, resumed: Position | None, is_numbered: bool = False, marks: Marks = "none"
    ) -> None:
        self.last = b""
        """The `id` line of the newest event."""
        self._tokens = resumed.start if resumed else 0
        self._known_events = resumed.events if resumed else 0
        self._is_numbered = is_numbered
        self._numbered = resumed.numbered if resumed else 0
        self._prefix = b""
        self._checksum = 0
        self._end_mark, self._mark = _MARK * (marks == "all"), _MARK * (marks != "none")

    def name(self, completion: CompletionId, cached_tokens: int | None, ring: int) -> None:
        cached = "" if cached_tokens is None else cached_tokens
        self._prefix = f"{completion}.{cached}.{ring:x}.".encode()
        self._checksum = crc_hqx(self._prefix, 0)

    def label(self, data: bytes, tokens: int, is_last: bool) -> bytes:
        """Take all that the encoder made of the piece that ends after `tokens`."""
        start, self._tokens = self._tokens, tokens
        known, self._known_events = self._known_events, 0
        events = data.split(b"\n\n")[:-1]
        labelled = b""
        for count, event in enumerate(events[known:], known + 1):
            if count == len(events) and not is_last:
                place, mark = b"%d" % tokens, self._end_mark
            else:
                place, mark = b"%d-%d-%d" % (start, tokens, count), self._mark
            if self._is_numbered:
                event = self._number(event)
                place += b"n%d" % self._numbered
            place += mark
            self.last = b"id: %b%b.%04x\n" % (self._prefix, place, crc_hqx(place, self._checksum))
            labelled += b"%b%b\n\n" % (self.last, event)
        return labelled

    def label_error(self, data: bytes) -> bytes:
        """An error has the id of the event before it, from which to resume."""
        return self.last + (self._number(data[:-2]) + b"\n\n" if self._is_numbered else data)

    def _number(self, event: bytes) -> bytes:
        self._numbered += 1
        return b'%b,"sequence_number":%d}' % (event[:-1], self._numbered - 1)

"""Lets the official clients tell a cut stream from a whole one by its body.

A proxy that speaks HTTP/1.0 on both sides ends both alike, and those clients do not look for the
closing event. So each write ends in a mark that makes the client raise if nothing follows, and the
next write makes it harmless. Other clients get none, since some read events too simply for that.
"""

from typing import NamedTuple

from ringserve.gateway.api.ids import Endpoint
from ringserve.gateway.api.streams import Position


class CutMark(NamedTuple):
    start: bytes = b""
    rest: bytes = b""


_HALF_A_CHARACTER = CutMark(b": \xe2\x80", b"\xa6\n")
_BLANK_IF_LAST = "\N{BYTE ORDER MARK}".encode()
"""JavaScript's decoder drops it. As a body's last line it is blank, and so ends an event."""


def cut_mark(language: bytes | None, endpoint: Endpoint, resumed: Position | None) -> CutMark:
    if language != b"js":
        return _HALF_A_CHARACTER if language == b"python" else CutMark()
    if endpoint in ("messages", "responses"):  # The next event's own name replaces this one.
        return CutMark(b"event: error\n" + _BLANK_IF_LAST, b":\n")
    if resumed and resumed.events:  # `[DONE]` may come first, and no white space may precede it.
        return CutMark()
    return CutMark(b"data\n" + _BLANK_IF_LAST, b":\n")  # It is white space before the next JSON.

"""Lets the official clients tell a cut stream from a whole one by its body alone.

They do not look for a stream's final event, and a proxy can hide a cut from them. One that speaks
HTTP/1.0 on both sides ends every stream alike. One that adds `Connection: close` makes Node take
any end for the body's. So each write ends in a mark at which the client raises if nothing follows,
and the next write makes it harmless. Other clients get none, since some read events too simply.

A mark shows only a cut between two writes. Python's clients also raise on unfinished gzip, wherever
it stops, so their streams are framed as that, uncompressed. Node's `fetch` accepts any such stop.
"""

import zlib
from collections.abc import Mapping
from typing import NamedTuple


class CutMark(NamedTuple):
    start: bytes = b""
    rest: bytes = b""
    begins_event: bool = False
    """No blank line may follow until the next event's own data has."""
    in_gzip: bool = False


_HALF_A_CHARACTER = CutMark(b": \xe2\x80", b"\xa6\n")
"""A comment, which Python cannot decode."""
_NO_JSON = "data\ndata\n\N{BYTE ORDER MARK}".encode()
"""The data is white space before the next event's JSON. JavaScript drops the byte order mark, so as
a body's last line it is blank, and ends an event that cannot be parsed."""
_ANY_NAME = b"event: content_block_delta\n"
"""Anthropic's client skips an event with no name. The next event's own name replaces this one."""


def cut_mark(headers: Mapping[bytes, bytes], *, http_1_0: bool, needs_name: bool) -> CutMark:
    language = headers.get(b"x-stainless-lang")
    if language == b"python":  # A proxy need not show in any header.
        codings = headers.get(b"accept-encoding", b"").replace(b" ", b"").split(b",")
        # A program that asks for the body itself may decode each piece alone.
        is_raw = headers.get(b"x-stainless-raw-response") == b"stream" and not http_1_0
        return (CutMark() if is_raw else _HALF_A_CHARACTER)._replace(in_gzip=b"gzip" in codings)
    # A program that resumes streams reads their events itself, and looks for the final one.
    if language == b"js" and not (b"ringserve-copy" in headers or b"last-event-id" in headers):
        return CutMark(_ANY_NAME * needs_name + _NO_JSON, b":\n", begins_event=True)
    return CutMark()


class Marker:
    """Marks the writes of one stream."""

    __slots__ = ("_gzip", "_rest", "headers", "mark")

    def __init__(self, mark: CutMark) -> None:
        self.mark = mark
        self.headers = b"Content-Encoding: gzip\r\n" * mark.in_gzip
        self._rest = b""
        # The smallest window and tables, since level 0 needs neither.
        self._gzip = zlib.compressobj(0, wbits=16 + 9, memLevel=1) if mark.in_gzip else None

    def marked(self, data: bytes, is_last: bool) -> bytes:
        data = self._rest + data + self.mark.start * (not is_last)
        self._rest = self.mark.rest
        if gzip := self._gzip:
            return gzip.compress(data) + gzip.flush(zlib.Z_FINISH if is_last else zlib.Z_SYNC_FLUSH)
        return data

"""One HTTP/1 connection: reads requests within fixed limits, and writes responses in order.

- It goes on reading while it answers, because that is how a hang-up is seen.
- Every state in which it waits for the client has a deadline, so silent clients cannot fill it up.
- A response has ended only when its last byte has left. Until then its request is still held, and
  any other end of the connection shows that the response was cut.
- A body in tiny chunks costs far more than its size, so all such bodies are read in turns.
- A request that a proxy might frame or route otherwise than we do is refused (RFC 9112).
"""

import asyncio
import re
import socket
import ssl
import struct
import time
from collections import deque
from dataclasses import dataclass, field
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import Protocol, cast

import httptools

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.request import MAX_BODY_BYTES
from ringserve.gateway.explain.account import Account
from ringserve.gateway.web.output import Flusher, Output
from ringserve.gateway.web.tls import Tls
from ringserve.system import clock

MAX_HEAD_BYTES = 32 << 10
MAX_HEADERS = 128
MAX_PIPELINED = 16
MOST_CHUNKS = 128
"""A connection waits for its turn once one read has had this many pieces of bodies."""
HEAD_S = 10.0
BODY_S = 30.0
IDLE_S = 75.0
"""Longer than a load balancer's usual 60 s, so that it is the one to close an idle connection."""
UNREAD_S = 60.0
"""How long a client may read nothing once its buffers are full."""
LINGER_S = 5.0
"""Closing on a client that is still sending would reset the connection and lose the response."""
NEVER = float("inf")
METRICS_TYPE = b"Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
"""Prometheus's text format."""

_STATUS_LINES = {s.value: b"HTTP/1.1 %d %b\r\n" % (s.value, s.phrase.encode()) for s in HTTPStatus}
_ORIGIN = re.compile(rb"^https?://[^/?]*", re.IGNORECASE)
"""A target may be a whole URL, as a proxy is sent it."""
_HOST = re.compile(rb"[\w.~%!$&'()*+,;=:\[\]-]*")
"""Two `Host` fields are joined with a space, and so do not match."""


@dataclass(eq=False, slots=True)
class Exchange:
    method: bytes = b""
    target: bytes = b""
    headers: dict[bytes, bytes] = field(default_factory=dict)
    head_bytes: int = 0
    fields: int = 0
    body: bytearray = field(default_factory=bytearray)
    keep_alive: bool = False
    http_1_0: bool = False
    awaits_continue: bool = False
    """The client may hold back the body until it is asked for it."""
    response_headers: bytes = b""
    """Added to whatever response it gets."""
    error: ApiError | None = None
    tenant: str = ""
    charged_bytes: int = 0
    deferred_bytes: int = 0
    """The most of its connection's bytes that have waited for a turn. They are charged to it."""
    decoded_bytes: int = 0
    """What its body takes as values, once it is parsed."""
    seated: bool = False
    """It counts against its tenant's connections, so its own is not closed to make room."""
    account: Account = field(default_factory=lambda: Account(clock.now()))
    is_answered: bool = False
    """All of its response has left."""


class Site(Protocol):
    """What a connection serves. `admit` and `charge` refuse by raising `ApiError`."""

    def opened(self, connection: "Connection") -> None: ...
    def admit(self, connection: "Connection", exchange: Exchange) -> None: ...
    def charge(self, exchange: Exchange, size: int) -> None: ...
    def handle(self, connection: "Connection", exchange: Exchange) -> None: ...
    def forget(self, exchange: Exchange) -> None: ...
    def resumed(self, connection: "Connection") -> None: ...
    def answered(self, connection: "Connection") -> None: ...
    def hung_up(self, connection: "Connection") -> None: ...
    def closed(self, connection: "Connection") -> None: ...


class Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, site: Site, flusher: Flusher, tls: ssl.SSLContext | None = None) -> None:
        self._site = site
        self._tls = Tls(tls) if tls else None
        self._flusher = flusher
        self._parser = httptools.HttpRequestParser(self)
        self._reading: Exchange | None = None
        self._queue: deque[Exchange] = deque()
        """Requests that are read. The first is being answered, if `_answering`."""
        self._answering = self._in_head = self._deaf = self._upgrading = self._chunked = False
        self._resets = self._closing = self._dropped = self._hung_up = False
        self._leaving = False
        """The response is all written, but the kernel has not sent it all."""
        self._unparsed_bytes = self._acknowledged = self._chunks = self._uncharged_bytes = 0
        self._read_by = self._write_by = NEVER
        self.last_response = False
        """Close after the response in progress, or else the next."""
        self.blocked = False
        """The client is not reading, so hold back whatever can wait."""

    @property
    def idle(self) -> bool:
        return not self._queue and self._reading is None

    @property
    def current(self) -> Exchange:
        """The request that is being answered."""
        return self._queue[0]

    @property
    def requests(self) -> tuple[Exchange, ...]:
        """All that have begun to arrive and have not ended."""
        return *self._queue, *filter(None, [self._reading])

    @property
    def is_reading(self) -> bool:
        return self._reading is not None

    @property
    def seated(self) -> bool:
        return any(each.seated for each in self.requests)

    @property
    def writable(self) -> bool:
        return not (self.blocked or self.transport.is_closing())

    @property
    def unsent(self) -> bool:
        """Whether the client's machine lacks anything. A container takes its buffers with it."""
        return bool(self._output.data) or self.blocked or self._progress()[1]

    def _progress(self) -> tuple[int, bool]:
        """How many bytes the client's machine has taken, and whether the kernel has more for it."""
        on_the_way, acknowledged, waiting, _ = self._output.progress()
        return acknowledged, bool(on_the_way or waiting)

    def tokens_sent(self) -> int | None:
        """Of the response in progress, if some have not left this machine."""
        return self._output.tokens_sent()

    def discard_unsent(self) -> int | None:
        """As `tokens_sent`, at the connection's end. The kernel would go on sending the others.

        A connection that is neither dropped nor broken is sent all.
        """
        if self._dropped:
            self._output.freeze()
            self._reset_on_close(True)
        elif not self._output.is_broken():
            return self._output.tokens_flushed()
        return self.tokens_sent()

    def drop(self) -> None:
        """End the connection of a client that is not reading, so that no words would reach it."""
        self._dropped = True
        self.transport.abort()

    def check_deadlines(self, now: float) -> None:
        if self._write_by < NEVER and (acknowledged := self._progress()[0]) > self._acknowledged:
            self._acknowledged = acknowledged
            self._write_by = now + UNREAD_S
        if self._closing and now > self._read_by and not self.unsent:
            self.transport.close()
        elif now > self._write_by:
            self.drop()
        elif now > self._read_by and not (self._queue or self._closing):
            if self._reading and not self._deaf:
                self.refuse(ApiError("request_timeout", "the request did not arrive in time"))
            else:
                self._close()

    def forgive(self, paused_s: float) -> None:
        self._read_by += paused_s
        self._write_by += paused_s

    # Responses.

    def respond(self, status: int, headers: bytes, body: bytes) -> None:
        if status != HTTPStatus.NO_CONTENT:
            headers += b"Content-Length: %d\r\n" % len(body)
        head = self._head(status, headers)
        self._write(head if self._queue[0].method == b"HEAD" else head + body)
        self._finish()

    def begin_response(self, headers: bytes, length: int | None = None) -> None:
        """Begin a 200, whose body follows by `stream` and `end_stream`."""
        self._output.begin()
        # HTTP/1.0 has no chunks. But nginx, which speaks it by default, reads them. Under TLS it
        # takes even a reset for a body's end, and no proxy between us passes a reset on.
        asked = self._queue[0]
        is_relayed = bool(self._tls) or b"x-forwarded-for" in asked.headers
        self._chunked = length is None and (is_relayed or not asked.http_1_0)
        if length is not None:
            headers += b"Content-Length: %d\r\n" % length
        elif self._chunked:
            headers += b"Transfer-Encoding: chunked\r\n"
        else:
            # The body ends when the connection does, so any other end must be a reset.
            self.last_response = True
            if not self.transport.is_closing():
                self._reset_on_close(True)
        # Under `Connection: close`, Node's `fetch` takes a cut for the last chunk.
        hides_close = self._chunked and b"sec-fetch-mode" in asked.headers
        self._write(self._head(200, headers, hides_close))

    def stream(self, data: bytes, tokens: int = 0) -> None:
        """`tokens` is how many the response has with these bytes, if they add any."""
        if tokens:
            self._output.count(tokens)
        if self._chunked:
            data = b"%x\r\n%b\r\n" % (len(data), data)
        self._flusher.stream(self._output, data)

    def break_off(self, data: bytes) -> None:
        """Send these last bytes, and close with the response unfinished."""
        self.stream(data)
        self._output.flush()
        self.transport.close()

    def end_stream(self, data: bytes, tokens: int = 0) -> None:
        if tokens:
            self._output.count(tokens)
        if self._chunked:
            self._write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(data), data))
        else:
            self._write(data)
        self._finish()

    def _head(self, status: int, headers: bytes, hides_close: bool = False) -> bytes:
        exchange = self._queue[0]
        exchange.account.status = status
        headers += exchange.response_headers
        self.last_response = self.last_response or not exchange.keep_alive
        if self.last_response:
            headers += b"" if hides_close else b"Connection: close\r\n"
        elif exchange.http_1_0:
            headers += b"Connection: keep-alive\r\n"
        return b"%b%b%b\r\n" % (_STATUS_LINES[status], _date(int(time.time())), headers)

    def _write(self, data: bytes) -> None:
        self._flusher.write(self._output, data)

    def _reset_on_close(self, reset: bool) -> None:
        if reset != self._resets:
            self._resets = reset
            sock = self.transport.get_extra_info("socket")
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))

    def _finish(self) -> None:
        self._output.flush()
        self._leaving = True
        if self.writable:
            self._left()

    def _left(self) -> None:
        self._reset_on_close(False)
        self._queue[0].is_answered = True
        self._site.forget(self._queue.popleft())
        self._site.answered(self)
        self._answering = self._leaving = False
        if self.last_response:
            self._close(LINGER_S if self._deaf or not self.idle else 0)
        elif self._queue:
            # Not at once: the core is in the middle of the instructions for the last response.
            asyncio.get_running_loop().call_soon(self._advance)
        else:
            self._read_by = clock.now() + (BODY_S if self._reading else IDLE_S)
            self._ask_for_body()

    def _ask_for_body(self) -> None:
        if self._reading and self._reading.awaits_continue and not self._queue:
            self._reading.awaits_continue = False
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def _close(self, linger_s: float = 0) -> None:
        """Say that no more will come, and keep the socket until the client has it all."""
        self._drop_requests()
        self._output.flush()
        if self.transport.is_closing():
            return
        self._closing = True
        self._read_by = clock.now() + linger_s
        self._write_by = clock.now() + UNREAD_S
        if self._tls:
            self.transport.write(self._tls.goodbye())
        if not (linger_s or self.unsent):
            self.transport.close()
        elif not self.transport.is_closing():
            self.transport.write_eof()

    def _advance(self) -> None:
        if self._queue and not self._answering and not self.blocked:
            self._answering = True
            self._site.handle(self, self._queue[0])

    def _drop_requests(self) -> None:
        for exchange in self.requests:
            self._site.forget(exchange)
        self._queue.clear()
        self._reading = None
        self._deaf = True

    def refuse(self, error: ApiError) -> None:
        """Answer the request that is being read with an error, and read no more."""
        if not self._deaf:
            exchange = self._reading or Exchange()
            exchange.error = error
            exchange.keep_alive = False
            self._reading = None
            self._deaf = True
            self._parser = httptools.HttpRequestParser(self)  # Frees what the old one gathered.
            self._queue.append(exchange)
            self._advance()

    # The transport's events.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        unsent = self._flusher.unsent
        self._output = Output(self.transport, self._tls, unsent, self.pause_writing, self._sent)
        self.transport.set_write_buffer_limits(0)  # So `blocked` holds until the kernel has it all.
        self._read_by = clock.now() + (HEAD_S if self._tls else IDLE_S)
        self._site.opened(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._site.closed(self)
        self._drop_requests()
        self._output.close()
        del self._parser  # It refers back to this connection.

    def pause_writing(self) -> None:
        self.blocked = True
        self._write_by = clock.now() + UNREAD_S

    def resume_writing(self) -> None:
        # Not at once, since the transport is in the middle of a write.
        asyncio.get_running_loop().call_soon(self._taken)

    def _taken(self) -> None:
        if not (self.transport.is_closing() or self._output.is_waiting()):
            self._sent()

    def _sent(self) -> None:
        if self.transport.is_closing() or self.transport.get_write_buffer_size():
            return
        if self._output.is_broken():
            self.transport.abort()  # One that has stopped reading would not notice.
            return
        self.blocked = False
        if self._hung_up:
            if self._leaving:
                self._reset_on_close(False)
            self.transport.close()
        elif not self._closing:
            self._write_by = NEVER
            if self._leaving:
                self._left()
            else:
                self._site.resumed(self)
                self._advance()

    def data_received(self, data: bytes) -> None:
        tls = self._tls
        if self._closing:
            return
        if tls is None:
            self._read(data)
            return
        was_established = tls.established
        data = tls.decrypt(data)
        self.transport.write(tls.replies())
        if tls.established and not was_established:
            self._read_by = clock.now() + IDLE_S
        self._read(data)
        if tls.ended and self.idle:
            self._close()
        elif tls.ended and not self.eof_received():
            self.transport.close()

    def _read(self, data: bytes) -> None:
        if self._deaf:
            return
        self._chunks = 0
        try:
            # In pieces, since the parser gathers an unfinished header with no limit of its own.
            for start in range(0, len(data), MAX_HEAD_BYTES):
                piece = data[start : start + MAX_HEAD_BYTES]
                self._unparsed_bytes += len(piece)
                self._feed(piece)
                if self._unparsed_bytes > MAX_HEAD_BYTES:
                    raise _head_too_large()
                if self._in_head and self._reading:
                    self._site.charge(self._reading, len(piece))
                self._charge_body()
                if self._chunks > MOST_CHUNKS:
                    self._defer(data[start + MAX_HEAD_BYTES :])
                    break
        except ApiError as error:
            self.refuse(error.with_traceback(None))
        except httptools.HttpParserCallbackError as error:
            if not isinstance(error.__context__, ApiError):
                raise
            self.refuse(error.__context__.with_traceback(None))
        except httptools.HttpParserError as error:
            self.refuse(ApiError("malformed_request", f"this is not valid HTTP: {error}"))
        self._advance()

    def _defer(self, rest: bytes) -> None:
        def go_on() -> None:
            if not self.transport.is_closing():
                self.transport.resume_reading()
                self._read(rest)

        if holder := next(reversed(self.requests), None):
            self._site.charge(holder, max(0, len(rest) - holder.deferred_bytes))
            holder.deferred_bytes = max(holder.deferred_bytes, len(rest))
        self.transport.pause_reading()
        self._flusher.turns.add(go_on)

    def _charge_body(self) -> None:
        size, self._uncharged_bytes = self._uncharged_bytes, 0
        if size and self._reading:
            if len(self._reading.body) > MAX_BODY_BYTES:
                raise _body_too_large()
            self._site.charge(self._reading, 2 * size)  # It is held as text and as token ids.

    def eof_received(self) -> bool:
        """Return whether to keep the socket, in order to learn if the last send ever leaves."""
        self._output.flush()
        if self.blocked:
            self._hung_up = self._closing = True
            self._site.hung_up(self)
        return self.blocked

    def _feed(self, data: bytes) -> None:
        while True:
            try:
                self._parser.feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                # Java's client offers HTTP/2 with every request, and the parser then skips the
                # body. Decline by reading on with a new parser that is told only the framing.
                assert self._reading
                names = b"content-length", b"transfer-encoding"
                framing = [
                    b"%b: %b\r\n" % at for at in self._reading.headers.items() if at[0] in names
                ]
                data = b"POST / HTTP/1.1\r\n%b\r\n%b" % (b"".join(framing), data[upgrade.args[0] :])
                self._parser = httptools.HttpRequestParser(self)

    # The parser's events.

    def on_message_begin(self) -> None:
        if not self._upgrading:
            self._reading = Exchange()
            self._in_head = True
            self._read_by = clock.now() + HEAD_S

    def on_url(self, url: bytes) -> None:
        if self._in_head and self._reading:
            self._reading.target += url
            _count_head(self._reading, len(url))

    def on_header(self, name: bytes, value: bytes) -> None:
        if self._in_head and self._reading:
            _count_head(self._reading, len(name) + len(value) + 4)
            headers = self._reading.headers
            name = name.lower()
            value = value.strip(b" \t")
            headers[name] = b"%b, %b" % (headers[name], value) if name in headers else value
            self._reading.fields += 1
            if self._reading.fields > MAX_HEADERS:
                raise _head_too_large()

    def on_headers_complete(self) -> None:
        exchange = self._reading
        parser = self._parser
        self._upgrading = parser.should_upgrade()
        if not (self._in_head and exchange):
            return
        self._in_head = False
        self._unparsed_bytes = 0
        self._read_by = clock.now() + BODY_S
        exchange.method = parser.get_method()
        exchange.keep_alive = parser.should_keep_alive()
        exchange.target = _ORIGIN.sub(b"", exchange.target)
        exchange.http_1_0 = parser.get_http_version() != "1.1"
        _check_framing(exchange)
        if len(self._queue) >= MAX_PIPELINED:
            raise ApiError("overloaded", f"over {MAX_PIPELINED} requests wait on one connection")
        self._site.admit(self, exchange)
        if float(exchange.headers.get(b"content-length", 0)) > MAX_BODY_BYTES:
            raise _body_too_large()
        expects = exchange.headers.get(b"expect", b"").lower() == b"100-continue"
        exchange.awaits_continue = expects and not exchange.http_1_0
        self._ask_for_body()

    def on_body(self, body: bytes) -> None:
        if exchange := self._reading:
            self._unparsed_bytes = 0
            self._chunks += 1
            self._uncharged_bytes += len(body)
            exchange.body += body

    def on_message_complete(self) -> None:
        self._charge_body()
        if self._reading and not self._upgrading:
            self._queue.append(self._reading)
            self._reading = None
            self._unparsed_bytes = 0


@lru_cache(maxsize=1)
def _date(unix_time: int) -> bytes:
    return b"Date: %b\r\n" % formatdate(unix_time, usegmt=True).encode()


def _check_framing(exchange: Exchange) -> None:
    host = exchange.headers.get(b"host", b"" if exchange.http_1_0 else None)
    if host is None or not _HOST.fullmatch(host):
        raise ApiError("malformed_request", "the request needs exactly one valid Host header")
    coding = exchange.headers.get(b"transfer-encoding")
    if coding is not None and coding.lower() != b"chunked":
        raise ApiError("not_implemented", "the only Transfer-Encoding supported is chunked")
    if coding and exchange.http_1_0:
        exchange.keep_alive = False


def _count_head(exchange: Exchange, size: int) -> None:
    exchange.head_bytes += size
    if exchange.head_bytes > MAX_HEAD_BYTES:
        raise _head_too_large()


def _head_too_large() -> ApiError:
    limit = f"{MAX_HEAD_BYTES} bytes or {MAX_HEADERS} fields"
    return ApiError("headers_too_large", f"the request's head is over the limit of {limit}")


def _body_too_large() -> ApiError:
    return ApiError("body_too_large", f"the body is over the limit of {MAX_BODY_BYTES} bytes")

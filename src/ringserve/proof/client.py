"""The HTTP client of the drill and the benchmark. It records all that a request got.

- It never retries, since a resend would hide the failure that it is there to count.
- A failure is an outcome in the record, and never an exception.
- It is cheap enough for one process to hold thousands of streams.
"""

import asyncio
import ssl
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, cast
from urllib.parse import urlsplit

import httptools
import msgspec

from ringserve.proof.history import Chunk, Exchange, Outcome, now
from ringserve.protocol.tcp import keep_alive

PATIENCE_S = 150.0
"""A request that gets no event for this long has hung. Keep-alive comments do not count."""
IDLE_S = 2
"""An older idle connection is dropped, since its gateway could close it under a new request."""


@dataclass(frozen=True)
class Request:
    gateway: str
    body: dict[str, Any]
    tenant: str = ""
    api_key: str = ""
    key: str | None = None
    """The idempotency key."""
    event_id: str = ""
    """The event after which to resume."""
    with_copy: Callable[[bytes], bytes] | None = None
    """Adds the client's copy of the stream's tokens to the body, if the client keeps one."""

    def encode(self) -> bytes:
        url = urlsplit(self.gateway)
        route = "chat/completions" if "messages" in self.body else "completions"
        content = (self.with_copy or bytes)(msgspec.json.encode(self.body))
        lines = [
            f"POST {url.path.rstrip('/')}/v1/{route} HTTP/1.1",
            f"Host: {url.netloc}",
            "Content-Type: application/json",
            f"Content-Length: {len(content)}",
            *([f"Authorization: Bearer {self.api_key}"] if self.api_key else []),
            *([f"Idempotency-Key: {self.key}"] if self.key else []),
            *([f"Last-Event-ID: {self.event_id}"] if self.event_id else []),
            *(["Ringserve-Copy: true"] if self.with_copy else []),
        ]
        return "\r\n".join([*lines, "", ""]).encode() + content


EARLY_HEAD_S = 39.0
"""A stream with no token gets its headers after 40 s, with no generation. Clocks drift a little."""


class _Message(msgspec.Struct, gc=False):
    content: str | None = None
    reasoning: str | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Message | None = None
    message: _Message | None = None
    index: int = 0
    text: str | None = None
    finish_reason: str | None = None


class _PromptDetails(msgspec.Struct, frozen=True):
    cached_tokens: int | None = None


class _Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: _PromptDetails = _PromptDetails()


class _Error(msgspec.Struct):
    code: str | None = None


class _Event(msgspec.Struct, gc=False):
    id: str = ""
    system_fingerprint: str = ""
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    error: _Error | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


class Call:
    """One request under way. Other threads may watch `chunks` grow."""

    def __init__(self, request: Request) -> None:
        self.request = request
        self.chunks: list[Chunk] = []
        self.status = 0
        self.headers: dict[bytes, bytes] = {}
        self.began_at = self.heard_at = now()
        self.ended: asyncio.Future[Exchange] = asyncio.Future()
        self.answered: asyncio.Future[None] = asyncio.Future()
        """Resolves when the status line arrives, or the request ends."""
        self.sift: Callable[[bytes], bytes] = bytes
        """Filters a stream's bytes before they are parsed."""
        self.resumes = 0
        self.last_event_id = ""
        """Only `ResumingClient` sets `resumes` and `last_event_id`."""

    def note_answer(self) -> None:
        if not self.answered.done():
            self.answered.set_result(None)

    def hang_up(self) -> None:
        self.end("hung_up")

    def end(self, outcome: Outcome, error: str = "") -> None:
        """Record the outcome. Later calls are ignored."""
        if self.ended.done():
            return
        generation = _number(self.headers.get(b"ringserve-generation", b"").decode())
        if generation is None and self.chunks and self.chunks[0].at - self.began_at > EARLY_HEAD_S:
            generation = self.chunks[0].generation
        exchange = Exchange(
            at=self.began_at,
            ended_at=now(),
            gateway=self.request.gateway,
            body=self.request.body,
            outcome=outcome,
            chunks=tuple(self.chunks),
            status=self.status,
            generation=generation,
            tenant=self.request.tenant,
            key=self.request.key,
            error=error,
            retry_after=b"retry-after" in self.headers,
        )
        self.ended.set_result(exchange)
        self.note_answer()

    def take(self, data: bytes, failure: Outcome) -> None:
        """Parse one stream event or a whole body. An error object ends the call with `failure`."""
        self.heard_at = now()
        event = _decode_event(data)
        if event.error:
            self.end(failure, event.error.code or "")
            return
        tokens = None
        if usage := event.usage:
            cached = usage.prompt_tokens_details.cached_tokens
            tokens = (usage.prompt_tokens, cached, usage.completion_tokens)
        generation = _number(event.system_fingerprint.removeprefix("generation-"))
        for choice in event.choices or (_Choice(),):
            message = choice.delta or choice.message
            text = (message.reasoning or "") + (message.content or "") if message else choice.text
            said = text or "", generation, event.id, choice.finish_reason, tokens, choice.index
            self.chunks.append(Chunk(self.heard_at, *said))


def _number(text: str) -> int | None:
    return int(text) if text.isdecimal() else None


class _Connection(asyncio.Protocol):
    def __init__(self, call: Call, idle: "deque[_Connection] | None") -> None:
        """After each complete response, the connection returns to the pool `idle`, if given."""
        self.call = call
        self._idle = idle
        self._parser = httptools.HttpResponseParser(self)
        self._streams = False
        self._unread = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        # A gateway that loses power tells nobody, and would be taken for one that hangs.
        keep_alive(transport.get_extra_info("socket"))

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self.call.end("cut", f"unreadable: {error.__context__ or error!r}")
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        # With no framing of its own, a body ends with its connection, and so looks whole.
        framed = self.call.headers.keys() & {b"content-length", b"transfer-encoding"}
        self.call.end("cut" if self.call.chunks and not framed else "broken", repr(exc or "closed"))

    def on_header(self, name: bytes, value: bytes) -> None:
        self.call.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        self.call.status = self._parser.get_status_code()
        self.call.note_answer()
        self._streams = self.call.headers.get(b"content-type", b"").startswith(b"text/event-stream")
        self._unread = b""

    def on_body(self, data: bytes) -> None:
        self._unread += self.call.sift(data) if self._streams else data
        if not self._streams:
            return
        *lines, self._unread = self._unread.split(b"\n")
        for line in lines:
            if line == b"data: [DONE]":
                self.call.end("complete")
            elif line.startswith(b"data: ") and not self.call.ended.done():
                self.call.take(line[6:], "error")

    def on_message_complete(self) -> None:
        if not self._streams and not self.call.ended.done():
            self.call.take(self._unread, "refused")
        self.call.end("cut" if self._streams else "complete")
        if self._idle is not None and self._parser.should_keep_alive():
            self._idle.append(self)
        else:
            self.transport.abort()


class Client:
    """Sends recorded requests. Use each instance from one event loop only."""

    def __init__(self, *, reuse_connections: bool, patience_s: float = PATIENCE_S) -> None:
        self.calls: dict[Call, None] = {}
        """The requests in flight, oldest first."""
        self._reuses = reuse_connections
        self._patience_s = patience_s
        self._idle: dict[str, deque[_Connection]] = defaultdict(deque)

    async def run(self, call: Call) -> Exchange:
        """Cancelling this hangs up, and leaves the record in `call.ended`."""
        self.calls[call] = None
        connection = None
        try:
            connection = await self._connect(call)
            connection.transport.write(call.request.encode())
            while not call.ended.done():
                await asyncio.wait([call.ended], timeout=call.heard_at + self._patience_s - now())
                if now() > call.heard_at + self._patience_s:
                    call.end("hung")
        except OSError as error:
            call.end("broken", str(error))
        finally:
            call.hang_up()
            del self.calls[call]
            may_be_reused = self._reuses and call.ended.result().outcome in ("complete", "refused")
            if connection and connection.call is call and not may_be_reused:
                connection.transport.abort()
        return call.ended.result()

    @cached_property
    def _tls(self) -> ssl.SSLContext:
        return ssl.create_default_context()

    async def _connect(self, call: Call) -> _Connection:
        idle = self._idle[call.request.gateway]
        while idle and idle[0].call.heard_at < now() - IDLE_S:
            idle.popleft().transport.close()
        while idle:
            connection = idle.pop()
            if not connection.transport.is_closing():
                connection.call = call
                return connection
        url = urlsplit(call.request.gateway)
        tls = self._tls if url.scheme == "https" else None
        _, connection = await asyncio.get_running_loop().create_connection(
            partial(_Connection, call, idle if self._reuses else None),
            url.hostname or "",
            url.port or (443 if tls else 80),
            ssl=tls,
        )
        return connection

"""A streaming chat client that is cheap enough to hold tens of thousands of streams.

It never retries: a resend would hide the failure that a benchmark is there to count.
"""

import asyncio
import ssl
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, cast
from urllib.parse import urlsplit

import httptools
import msgspec

IDLE_S = 2
"""An older idle connection is dropped, since its gateway could close it under a new request."""
SILENCE_S = 120
"""A request that hears nothing for this long has hung."""


@dataclass(slots=True)
class Reply:
    """What one request has received so far. Times are from `time.monotonic`."""

    status: int = 0
    generation: int | None = None
    id: str = ""
    pieces: list[str] = field(default_factory=list)
    times: list[float] = field(default_factory=list)
    """When each piece arrived."""
    fingerprints: set[str | None] = field(default_factory=set)
    finish_reason: str | None = None
    prompt_tokens: int | None = None
    cached_tokens: int | None = None
    completion_tokens: int | None = None
    retry_after: str | None = None
    error: str | None = None
    """The gateway's `error.code`, or `unreachable`, `broken`, `malformed`, `cut` or `hung`."""

    @property
    def text(self) -> str:
        return "".join(self.pieces)


class _Delta(msgspec.Struct, gc=False):
    content: str | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Delta
    finish_reason: str | None = None


class _Details(msgspec.Struct):
    cached_tokens: int | None = None


class _Usage(msgspec.Struct):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: _Details | None = None


class _Error(msgspec.Struct):
    code: str | None = None


class _Event(msgspec.Struct, gc=False):
    id: str = ""
    system_fingerprint: str | None = None
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    error: _Error | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self._reply = Reply()
        self._done: asyncio.Future[None] | None = None
        self._unparsed = b""
        self.heard = time.monotonic()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send(self, request: bytes, reply: Reply) -> asyncio.Future[None]:
        self._reply, self._unparsed, self.heard = reply, b"", time.monotonic()
        self._done = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        return self._done

    def data_received(self, data: bytes) -> None:
        self.heard = time.monotonic()
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self.fail("malformed")

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail("broken")

    def fail(self, error: str) -> None:
        if self._done and not self._done.done():
            self._reply.error = self._reply.error or error
            self._done.set_result(None)
        self.transport.abort()

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name == b"ringserve-generation":
            self._reply.generation = int(value)
        elif name == b"retry-after":
            self._reply.retry_after = value.decode()

    def on_headers_complete(self) -> None:
        self._reply.status = self._parser.get_status_code()

    def on_body(self, body: bytes) -> None:
        if self._reply.status != 200:
            self._unparsed += body
            return
        *events, self._unparsed = (self._unparsed + body).split(b"\n\n")
        for event in events:
            data = event.partition(b"data: ")[2]
            if data and data != b"[DONE]":
                self._on_event(_decode_event(data))

    def _on_event(self, event: _Event) -> None:
        reply = self._reply
        if event.error:
            reply.error = event.error.code or "error"
            return
        reply.id = event.id
        reply.fingerprints.add(event.system_fingerprint)
        for choice in event.choices:
            if choice.delta.content:
                reply.pieces.append(choice.delta.content)
                reply.times.append(self.heard)
            if choice.finish_reason:
                reply.finish_reason = choice.finish_reason
        if usage := event.usage:
            reply.prompt_tokens = usage.prompt_tokens
            reply.completion_tokens = usage.completion_tokens
            if usage.prompt_tokens_details:
                reply.cached_tokens = usage.prompt_tokens_details.cached_tokens

    def on_message_complete(self) -> None:
        if self._reply.status != 200:
            self._on_event(_decode_event(self._unparsed))
        if not self._reply.finish_reason:
            self._reply.error = self._reply.error or "cut"
        if self._done and not self._done.done():
            self._done.set_result(None)
        if not self._parser.should_keep_alive():
            self.transport.close()


class Client:
    """Streams chat completions from one gateway. Create and close it inside an event loop."""

    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        self._tls = ssl.create_default_context() if self._url.scheme == "https" else None
        self._idle: deque[_Connection] = deque()
        self._busy: set[_Connection] = set()
        self._sweep()

    async def stream(
        self, body: Mapping[str, Any], reply: Reply, headers: Mapping[str, str] | None = None
    ) -> None:
        """Send `body`, which must ask for a stream, and fill `reply` as the answer arrives.

        A failure is left in `reply.error`, not raised. Cancelling the call hangs up.
        """
        try:
            connection = await self._connect()
        except OSError:
            reply.error = "unreachable"
            return
        content = msgspec.json.encode(body)
        head = (
            f"POST {self._url.path.rstrip('/')}/v1/chat/completions HTTP/1.1\r\n"
            f"Host: {self._url.netloc}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n"
        ) + "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        self._busy.add(connection)
        try:
            await connection.send(b"%b\r\n%b" % (head.encode(), content), reply)
        except asyncio.CancelledError:
            connection.transport.abort()
            raise
        finally:
            self._busy.remove(connection)
        self._idle.append(connection)

    def close(self) -> None:
        self._sweeper.cancel()
        for connection in (*self._idle, *self._busy):
            connection.fail("broken")

    async def _connect(self) -> _Connection:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                return connection
        port = self._url.port or (443 if self._tls else 80)
        async with asyncio.timeout(SILENCE_S):
            _, connection = await asyncio.get_running_loop().create_connection(
                _Connection, self._url.hostname or "", port, ssl=self._tls
            )
        return connection

    def _sweep(self) -> None:
        now = time.monotonic()
        while self._idle and self._idle[0].heard < now - IDLE_S:
            self._idle.popleft().transport.close()
        for connection in self._busy:
            if connection.heard < now - SILENCE_S:
                connection.fail("hung")
        self._sweeper = asyncio.get_running_loop().call_later(1, self._sweep)

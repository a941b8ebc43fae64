"""Transports for stock clients that spread requests over gateways, and resume broken streams.

Pass `http_client=DefaultHttpxClient(transport=Transport(urls))` to `OpenAI` or `Anthropic`. They
need only `httpx2`, which those clients install.
"""

import asyncio
import json
import socket
import ssl
import threading
from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar

import httpx2

from ringserve.client import failover
from ringserve.client.failover import Attempts, Gateways

_BROKEN = (httpx2.NetworkError, httpx2.RemoteProtocolError, httpx2.ConnectTimeout, ssl.SSLError)
_DEFAULTS: dict[str, Any] = {
    "limits": httpx2.Limits(max_connections=None, max_keepalive_connections=100),
    # A machine that has rebooted answers `/live`, and resets an old connection only when probed.
    "socket_options": [
        (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
        (socket.IPPROTO_TCP, getattr(socket, "TCP_KEEPIDLE", 0x10), 10),  # macOS's is 0x10.
        (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    ],
}
T = TypeVar("T")


class AsyncTransport(httpx2.AsyncBaseTransport):
    """Sends each request's path to one of `gateways`, whatever host its URL names."""

    def __init__(self, gateways: Iterable[str], **options: Any) -> None:
        """`options`, such as `verify`, are those of `httpx2.AsyncHTTPTransport`."""
        self._gateways = Gateways(gateways, self._status_of)
        self._http = httpx2.AsyncHTTPTransport(**_DEFAULTS | options)

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        return await _Exchange(self._http, self._gateways, request).begin()

    async def aclose(self) -> None:
        await self._gateways.close()
        await self._http.aclose()

    async def _status_of(self, url: str) -> int:
        with suppress(*_BROKEN):
            response = await self._http.handle_async_request(httpx2.Request("GET", url))
            await response.aread()
            return response.status_code
        return 0


class _Exchange(httpx2.AsyncByteStream):
    """One request, and the body of its response."""

    def __init__(
        self, http: httpx2.AsyncBaseTransport, gateways: Gateways, request: httpx2.Request
    ) -> None:
        self._http = http
        self._gateways = gateways
        self._request = request
        self._attempts = Attempts(gateways)
        self._response: httpx2.Response

    async def begin(self) -> httpx2.Response:
        response = self._response = await self._send_to_any()
        stream = self if _is_stream(response) else httpx2.ByteStream(response.content)
        return httpx2.Response(response.status_code, headers=response.headers, stream=stream)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        attempts = self._attempts
        while _is_stream(self._response):
            try:
                chunks = self._response.aiter_raw()
                while data := await _next_in_time(chunks):
                    yield attempts.whole_events(data)
                if not attempts.has_ended:
                    raise httpx2.ReadError("the stream was cut")
                return
            except _BROKEN:
                await self._response.aclose()
                if not await attempts.move_on():
                    raise
            self._response = await self._send_to_any()
        yield _error_event(self._response)

    async def aclose(self) -> None:
        await self._response.aclose()

    async def _send_to_any(self) -> httpx2.Response:
        attempts = self._attempts
        while True:
            sending = asyncio.create_task(self._send())
            try:
                if not await self._gateways.outlasts(attempts.url, sending):
                    raise httpx2.ReadError(f"{attempts.url} does not answer")
                response = sending.result()
                if not (attempts.may_pass(response.status_code) and await attempts.move_on()):
                    return response
            except _BROKEN:
                if not await attempts.move_on():
                    raise
            finally:
                sending.cancel()

    async def _send(self) -> httpx2.Response:
        """Return a stream at its status line, and any other response once it is whole."""
        asked = self._request
        headers = asked.headers.copy()
        headers.pop("host", None)
        headers["accept-encoding"] = "identity"
        if self._attempts.last_event_id:
            headers["last-event-id"] = self._attempts.last_event_id
        timeout = asked.extensions.get("timeout", {}) | {"connect": failover.ANSWER_S}
        request = httpx2.Request(
            asked.method,
            self._attempts.url + asked.url.raw_path.decode(),
            headers=headers,
            content=asked.content,
            extensions={"timeout": timeout},
        )
        response = await self._http.handle_async_request(request)
        if not _is_stream(response):
            await response.aread()
        return response


def _is_stream(response: httpx2.Response) -> bool:
    return bool(response.headers.get("content-type", "").startswith("text/event-stream"))


async def _next_in_time(chunks: AsyncIterator[bytes]) -> bytes:
    try:
        async with asyncio.timeout(failover.SILENT_S):
            return await anext(chunks, b"")
    except TimeoutError:
        raise httpx2.ReadError("the gateway has fallen silent") from None


def _error_event(refusal: httpx2.Response) -> bytes:
    """The caller has its 200 already, so a refusal to resume reaches it as a gateway's would."""
    try:
        error = refusal.json()["error"]
    except (ValueError, LookupError, TypeError):  # A proxy wrote it.
        error = {"message": f"the stream could not be resumed: HTTP {refusal.status_code}"}
    return b"event: error\ndata: %b\n\n" % json.dumps({"type": "error", "error": error}).encode()


class Transport(httpx2.BaseTransport):
    """`AsyncTransport` on a thread of its own, where it can ask `/live` while a request waits."""

    def __init__(self, gateways: Iterable[str], **options: Any) -> None:
        self._transport = AsyncTransport(gateways, **options)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._lock = threading.Lock()

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        loop = self._running_loop()
        response = _wait(self._transport.handle_async_request(request), loop)
        body = _Body(response, loop)
        return httpx2.Response(response.status_code, headers=response.headers, stream=body)

    def close(self) -> None:
        with self._lock:
            loop, self._loop = self._loop, None
        if loop:
            closing = asyncio.run_coroutine_threadsafe(self._transport.aclose(), loop)
            closing.add_done_callback(lambda _: loop.call_soon_threadsafe(loop.stop))

    def _running_loop(self) -> asyncio.AbstractEventLoop:
        """The thread starts with the first request, so a server may fork its workers until then."""
        with self._lock:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=_run, args=(self._loop,), daemon=True).start()
            return self._loop


class _Body(httpx2.SyncByteStream):
    def __init__(self, response: httpx2.Response, loop: asyncio.AbstractEventLoop) -> None:
        self._response = response
        self._loop = loop

    def __iter__(self) -> Iterator[bytes]:
        chunks = self._response.aiter_raw()

        async def read() -> bytes | None:
            return await anext(chunks, None)

        while (data := _wait(read(), self._loop)) is not None:
            yield data

    def close(self) -> None:
        """This does not wait, since the garbage collector may call it on the loop's own thread."""
        if not (self._response.is_closed or self._loop.is_closed()):
            asyncio.run_coroutine_threadsafe(self._response.aclose(), self._loop)


def _run(loop: asyncio.AbstractEventLoop) -> None:
    with asyncio.Runner(loop_factory=lambda: loop):  # It ends whatever is left, and the loop.
        loop.run_forever()


def _wait(work: Coroutine[Any, Any, T], loop: asyncio.AbstractEventLoop) -> T:
    future: Future[T] = asyncio.run_coroutine_threadsafe(work, loop)
    try:
        return future.result()
    finally:
        future.cancel()  # After Ctrl-C, the request must not go on by itself.

"""Transports for stock clients that spread requests over gateways, and resume broken streams.

Pass `http_client=DefaultHttpxClient(transport=Transport(urls))` to `OpenAI` or `Anthropic`. They
need only `httpx2`, which those clients install.
"""

import asyncio
import json
import os
import socket
import ssl
import threading
from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar
from weakref import WeakSet

import httpx2

from ringserve.client import failover
from ringserve.client.failover import Attempts, Gateways
from ringserve.client.pools import Pools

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
_closing: set[asyncio.Task[None]] = set()
"""References to running tasks, which the event loop holds only weakly."""
T = TypeVar("T")


class AsyncTransport(httpx2.AsyncBaseTransport):
    """Sends each request's path to one of `gateways`, whatever host its URL names."""

    def __init__(self, gateways: Iterable[str], **options: Any) -> None:
        """`options`, such as `verify`, are those of `httpx2.AsyncHTTPTransport`."""
        self._gateways = Gateways(gateways, self._status_of)
        self._http: httpx2.AsyncBaseTransport = Pools(**_DEFAULTS | options)
        # A probe that queued behind the caller's requests would pass for a silent gateway.
        unlimited = {"limits": _DEFAULTS["limits"]}
        self._probing = httpx2.AsyncHTTPTransport(**_DEFAULTS | options | unlimited)
        self._exchanges: WeakSet[_Exchange] = WeakSet()

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        self._exchanges.add(exchange := _Exchange(self._http, self._gateways, request))
        return await exchange.begin()

    async def aclose(self) -> None:
        await asyncio.gather(*(exchange.aclose() for exchange in self._exchanges))
        await self._gateways.close()
        await self._probing.aclose()
        await self._http.aclose()

    async def _status_of(self, url: str) -> int:
        for _ in range(2):  # A gateway that stops may close an idle connection just as it is used.
            try:
                response = await self._probing.handle_async_request(httpx2.Request("GET", url))
                await response.aread()
                return response.status_code
            except _BROKEN as error:
                if _is_refusal(error):
                    return failover.PORT_CLOSED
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
        self._sending: asyncio.Task[httpx2.Response] | None = None
        """The try under way, or its response. `_hang_up` closes it on every way out."""
        self._doubted: asyncio.Task[httpx2.Response] | None = None
        """An earlier try, which a stopping or cut-off gateway may still answer."""
        self._response: httpx2.Response
        self._told = httpx2.Headers()
        self._is_closed = False

    async def begin(self) -> httpx2.Response:
        response = self._response = await self._send_to_any()
        self._told = response.headers
        self._attempts.has_status = True
        stream = self if _is_stream(response) else httpx2.ByteStream(response.content)
        return httpx2.Response(response.status_code, headers=response.headers, stream=stream)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        attempts = self._attempts
        while _is_stream(self._response):
            try:
                chunks = self._response.aiter_raw()
                while data := await _next_in_time(chunks, attempts):
                    yield attempts.whole_events(data)
                    if attempts.is_stranded():
                        raise httpx2.ReadError(f"{attempts.url} has lost its rings")
                if not attempts.has_ended:
                    raise httpx2.ReadError("the stream was cut")
                return
            except _BROKEN:
                await self._hang_up()
                if self._is_closed or not await attempts.move_on():
                    raise
            self._response = await self._send_to_any()
        yield _error_event(self._response)

    async def aclose(self) -> None:
        self._is_closed = True
        if self._doubted:
            self._doubted.cancel()
        await self._hang_up()

    async def _hang_up(self) -> None:
        """Close the current attempt. The closing continues if the caller is cancelled."""
        sending, self._sending = self._sending, None
        if sending:
            _closing.add(closing := asyncio.create_task(_close(sending)))
            closing.add_done_callback(_closing.remove)
            await asyncio.shield(closing)

    async def _send_to_any(self) -> httpx2.Response:
        attempts = self._attempts
        while True:
            try:
                response = await self._try()
                may_pass = attempts.may_pass(response.status_code)
                # A gateway that stops has broken the try, and says nothing of the request.
                is_stop = may_pass and b'"gateway_stopping"' in response.content
                refusal = 0 if is_stop else response.status_code
                if not (may_pass and await attempts.move_on(refusal)):
                    return response
                await self._hang_up()
            except _BROKEN:
                if self._is_closed or not await attempts.move_on():
                    raise

    async def _try(self) -> httpx2.Response:
        url = self._attempts.url
        try:
            if not self._is_closed:
                sending = self._sending = asyncio.create_task(self._send())
                if (has_answered := await self._gateways.outlasts(url, sending)) is None:
                    sending = self._sending = await self._race(sending)
                elif not has_answered:
                    raise httpx2.ReadError(f"{url} does not answer")
            if self._is_closed:
                raise httpx2.ReadError("the caller has closed the request")
            return sending.result()
        except BaseException:
            await self._hang_up()
            raise

    async def _race(self, first: asyncio.Task[httpx2.Response]) -> asyncio.Task[httpx2.Response]:
        """Hedge by sending the request to other gateways too. Return the attempt that wins."""
        if not await self._attempts.move_on():
            await asyncio.wait([first])
            return first
        self._sending, self._doubted = None, first
        tries, winner = [first, asyncio.create_task(self._send_beside(first))], None
        try:
            while not any(map(_has_succeeded, tries)) and (
                due := [t for t in tries if not t.done()]
            ):
                await asyncio.wait(due, return_when=asyncio.FIRST_COMPLETED)
            winner = next(filter(_has_succeeded, tries), tries[-1])
            return winner
        finally:
            await asyncio.gather(*(_close(each) for each in tries if each is not winner))

    async def _send_beside(self, first: asyncio.Task[httpx2.Response]) -> httpx2.Response:
        """Retry other gateways through 429s and restarts: the caller cannot while `first` hangs."""
        while True:
            try:
                response = await self._send_to_any()
                if response.status_code not in (429, 502, 503) or await _ends_soon(first):
                    return response
            except _BROKEN:
                if await _ends_soon(first):
                    raise

    async def _send(self) -> httpx2.Response:
        """Return a stream at its status line, and any other response once it is whole."""
        asked = self._request
        headers = asked.headers.copy()
        headers.pop("host", None)
        headers["accept-encoding"] = "identity"
        headers[failover.COPY_HEADER] = "true"
        if (content := self._attempts.body(asked.content)) != asked.content:
            headers.pop("content-length", None)
        if self._attempts.last_event_id:
            headers["last-event-id"] = self._attempts.last_event_id
        elif "ringserve-generation" in self._told:
            # The caller has been told whose answer this is, so no other may follow.
            headers["ringserve-generation"] = self._told["ringserve-generation"]
            headers.setdefault("idempotency-key", self._told.get("x-request-id", ""))
        # This limit counts the caller's own delays, so it is long. `/live` shows a dead gateway.
        timeout = asked.extensions.get("timeout", {}) | {"connect": failover.PATIENCE_S}
        request = httpx2.Request(
            asked.method,
            self._attempts.url + asked.url.raw_path.decode(),
            headers=headers,
            content=content,
            extensions={"timeout": timeout},
        )
        response = await self._http.handle_async_request(request)
        return response if _is_stream(response) else await _whole(response)


async def _whole(response: httpx2.Response) -> httpx2.Response:
    """Read a body. One that fails after its 200 breaks off in an error, which may become a 500."""
    assert isinstance(response.stream, httpx2.AsyncByteStream)
    body = bytearray()
    try:
        async for data in response.stream:
            body += data
    except _BROKEN:
        body += b"}"
        if not _may_be_own_fault(body):
            raise
        response.status_code = 500
    finally:
        await response.stream.aclose()
    response.stream = httpx2.ByteStream(bytes(body))
    await response.aread()
    return response


def _may_be_own_fault(body: bytearray) -> bool:
    """After any other error, another gateway or a later try may do."""
    try:
        error = json.loads(body)["error"]
        is_mistake = error["type"] == "invalid_request_error" and error["code"] != "stream_resumed"
        return is_mistake or error["code"] in ("model_error", "internal_error", "stalled")
    except (ValueError, LookupError, TypeError):
        return False


async def _close(sending: asyncio.Task[httpx2.Response]) -> None:
    """End a try, however far it has got. It may have its response by the time it is cancelled."""
    while sending.cancel():
        await asyncio.wait([sending], timeout=failover.ASK_S)
    if not (sending.cancelled() or sending.exception()):
        await sending.result().aclose()


async def _ends_soon(sending: asyncio.Task[httpx2.Response]) -> bool:
    return bool((await asyncio.wait([sending], timeout=failover.ASK_S))[0])


def _has_succeeded(sending: asyncio.Task[httpx2.Response]) -> bool:
    has_response = sending.done() and not (sending.cancelled() or sending.exception())
    return has_response and bool(sending.result().is_success)


def _is_refusal(error: BaseException | None) -> bool:
    if isinstance(error, BaseExceptionGroup):  # The name has several addresses.
        return any(map(_is_refusal, error.exceptions))
    return isinstance(error, ConnectionRefusedError) or (
        error is not None and _is_refusal(error.__cause__ or error.__context__)
    )


def _is_stream(response: httpx2.Response) -> bool:
    return bool(response.headers.get("content-type", "").startswith("text/event-stream"))


async def _next_in_time(chunks: AsyncIterator[bytes], attempts: Attempts) -> bytes:
    try:
        async with failover.timeout(failover.SILENT_S, attempts.is_forsaken):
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
        self._make = partial(AsyncTransport, list(gateways), **options)
        self._workers = {os.getpid(): _Worker(self._make())}
        """By process. A fork has none of its parent's threads, and must leave its sockets alone."""

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        pid = os.getpid()
        worker = self._workers.get(pid) or self._workers.setdefault(pid, _Worker(self._make()))
        return worker.handle_request(request)

    def close(self) -> None:
        if worker := self._workers.pop(os.getpid(), None):
            worker.close()


class _Worker:
    def __init__(self, transport: AsyncTransport) -> None:
        self._transport = transport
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

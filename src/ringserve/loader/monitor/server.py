"""Serves the live page, the status that it draws, the metrics and the control API.

Everything needs a token, on loopback too. The page is one file with no data in it. It keeps its
token in the tab's own storage, and not in a cookie, which every other port of the host would get.
"""

import asyncio
import base64
import hashlib
import socket
import ssl
from collections.abc import Awaitable, Callable
from functools import partial
from importlib.resources import files
from ipaddress import ip_address
from pathlib import Path
from typing import NoReturn
from urllib.parse import parse_qs

import msgspec

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.web import https
from ringserve.gateway.web.connection import METRICS_TYPE, Connection, Exchange
from ringserve.gateway.web.output import Flusher
from ringserve.loader.monitor import metrics, tokens
from ringserve.loader.monitor.api import MAX_BODY_BYTES, Api
from ringserve.protocol.operator import Status
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import keep_reading

MAX_CONNECTIONS = 128
MAX_REQUEST_BYTES = 64 << 10
FRESH_S = 0.5
"""However many readers there are, each reply is made at most once in this time."""
LOADER_S = 3.0
"""How long to wait for the loader. The page waits for longer, so it hears who is silent."""
PAGE = b"/"
STATUS = b"/status.json"
METRICS = b"/metrics"
API = b"/v1/"
ALWAYS = (
    b"Cache-Control: no-store\r\nReferrer-Policy: no-referrer\r\n"
    b"X-Content-Type-Options: nosniff\r\n"
)
FROM_LOADER = b"Ringserve-Role: loader\r\n"
"""Tells the page who has stopped, once no answer comes."""
CHALLENGE = b"WWW-Authenticate: Bearer\r\n"
JSON = b"Content-Type: application/json\r\n"
TEXT = b"Content-Type: text/plain; charset=utf-8\r\n"

Reply = tuple[int, bytes, bytes]
"""Status, headers and body."""


class Monitor:
    """The site that `web.connection` serves on the monitor's port."""

    def __init__(
        self,
        listener: socket.socket,
        accepted: Callable[[], list[str]],
        status: Callable[[], Awaitable[Status | None]],
        certificate: Path | None = None,
        api: Api | None = None,
    ) -> None:
        """`accepted` gives the tokens, and `status` gives None while there is no leader here."""
        self._always = ALWAYS + FROM_LOADER * bool(api)
        self._api = api
        self._calls: set[asyncio.Task[None]] = set()
        self._listener = listener
        self._accepted = accepted
        self._tokens: list[str] = []
        self._status = status
        self._tls = _secure(listener, certificate)
        self._page_headers, self._page = _assemble_page()
        self._connections: dict[Connection, None] = {}
        self._replies: dict[bytes, tuple[float, asyncio.Task[Reply]]] = {}

    def _read_tokens(self) -> None:
        self._tokens = self._accepted()
        if self._api:
            self._api.read_tokens()

    async def run(self) -> NoReturn:
        await asyncio.to_thread(self._read_tokens)
        keep_reading(self._read_tokens)
        server = await asyncio.get_running_loop().create_server(
            partial(Connection, self, Flusher(), self._tls), sock=self._listener
        )
        try:
            while True:
                await asyncio.sleep(1)
                for connection in list(self._connections):
                    connection.check_deadlines(clock.now())
        finally:
            server.close()
            for connection in list(self._connections):
                connection.transport.abort()

    def opened(self, connection: Connection) -> None:
        self._connections[connection] = None
        if len(self._connections) > MAX_CONNECTIONS:
            oldest = min(self._connections, key=lambda each: each.seated)
            del self._connections[oldest]
            oldest.transport.abort()

    def closed(self, connection: Connection) -> None:
        self._connections.pop(connection, None)

    def admit(self, connection: Connection, exchange: Exchange) -> None:
        if self._api and exchange.target.startswith(API):
            exchange.seated = self._api.caller(exchange) is not None
        elif exchange.method not in (b"GET", b"HEAD"):
            raise ApiError("method_not_allowed", "only GET is served here")

    def charge(self, exchange: Exchange, size: int) -> None:
        exchange.charged_bytes += size
        if exchange.charged_bytes > (
            most := MAX_BODY_BYTES if exchange.seated else MAX_REQUEST_BYTES
        ):
            raise ApiError("body_too_large", f"a request may have {most:,} bytes")

    def forget(self, exchange: Exchange) -> None:
        """No budget is shared between requests."""

    def resumed(self, connection: Connection) -> None:
        """Nothing is streamed."""

    def hung_up(self, connection: Connection) -> None:
        """No work is worth cancelling."""

    def answered(self, connection: Connection) -> None:
        """The oldest connection makes room, whatever it has been doing."""

    def handle(self, connection: Connection, exchange: Exchange) -> None:
        def respond(status: int, headers: bytes, body: bytes) -> None:
            if connection in self._connections:
                connection.respond(status, self._always + headers, body)

        async def call(api: Api) -> None:
            status, body = await api.answer(exchange)
            respond(status, JSON + CHALLENGE * (status == 401), body)

        if self._api and exchange.target.startswith(API):
            self._calls.add(task := asyncio.create_task(call(self._api)))
            task.add_done_callback(self._calls.discard)
            return
        path, _, query = exchange.target.partition(b"?")
        scheme, _, offered = exchange.headers.get(b"authorization", b"").partition(b" ")
        if scheme.lower() != b"bearer":
            offered = parse_qs(query.decode("latin-1")).get("token", [""])[0].encode()
        known = tokens.opens(offered.strip(), self._tokens)
        if exchange.error:
            allowed = b"Allow: GET, HEAD\r\n" if exchange.error.status == 405 else b""
            respond(exchange.error.status, allowed + TEXT, f"{exchange.error}\n".encode())
        elif path == PAGE:
            challenge = b"" if known else CHALLENGE
            respond(200 if known else 401, challenge + self._page_headers, self._page)
        elif not known:
            why = (
                "Send `Authorization: Bearer TOKEN`, with the token of the printed link, or on a "
                f"loader's own port a line of its {tokens.FILE}.\n"
            )
            respond(401, CHALLENGE + TEXT, why.encode())
        elif path in (STATUS, METRICS):
            self._reply(path).add_done_callback(
                lambda made: None if made.cancelled() else respond(*made.result())
            )
        else:
            respond(404, TEXT, b"This serves /, /status.json and /metrics.\n")

    def _reply(self, path: bytes) -> asyncio.Task[Reply]:
        made_at, task = self._replies.get(path, (0, None))
        if task is None or (task.done() and clock.now() - made_at > FRESH_S):
            task = asyncio.create_task(self._make(path))
            self._replies[path] = clock.now(), task
        return task

    async def _make(self, path: bytes) -> Reply:
        try:
            status = await asyncio.wait_for(self._status(), LOADER_S)
        except TimeoutError:
            status = None
        if path == METRICS:  # A thousand stages take longer than the loader's loop should wait.
            page = await asyncio.to_thread(metrics.render, status)
            return 200, METRICS_TYPE, page
        if status is None:
            return 503, TEXT, b"No leading loader answers here. Rings can serve without one.\n"
        return 200, JSON, msgspec.json.encode(status)


def _secure(listener: socket.socket, certificate: Path | None) -> ssl.SSLContext | None:
    if certificate is None:
        if not ip_address(listener.getsockname()[0]).is_loopback:
            raise RingserveError(
                "beyond loopback, --monitor needs --monitor-certificate, or its token would "
                "travel in the clear; `ringserve page` shows the page on any operator's machine"
            )
        return None
    return https.server_context(certificate)


def _assemble_page() -> tuple[bytes, bytes]:
    """The policy lets the page run its own script and style, and reach nothing but this server."""
    folder = files("ringserve.loader.monitor") / "page"
    page = (folder / "index.html").read_bytes()
    policy = b"default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'; "
    policy += b"form-action 'none'; base-uri 'none'"
    for tag, names in (b"style", ["page.css"]), (b"script", ["view.js", "live.js"]):
        text = b"".join((folder / name).read_bytes() for name in names)
        page = page.replace(b"<%b>" % tag, b"<%b>%b" % (tag, text), 1)
        policy += b"; %b-src 'sha256-%b'" % (tag, base64.b64encode(hashlib.sha256(text).digest()))
    return (
        b"Content-Type: text/html; charset=utf-8\r\nContent-Security-Policy: %b\r\n" % policy,
        page,
    )

"""The gateway's endpoints. Turns requests into the core's events, and its answers into HTTP."""

import itertools
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from ipaddress import ip_address
from urllib.parse import unquote

from msgspec.json import encode

from ringserve import clock
from ringserve.api.errors import ApiError
from ringserve.api.prompt import Prompt, prepare
from ringserve.api.request import parse
from ringserve.api.response import Events, Heading, error_event, whole
from ringserve.gateway import metrics
from ringserve.gateway.chores import Chores
from ringserve.gateway.core import Gateway, stopping
from ringserve.gateway.instructions import Begin, Fail, Text, Tokenize
from ringserve.gateway.requests import Arrival
from ringserve.gateway.tenants import ANYONE, REQUEST_BYTES, ApiKeys, Budget
from ringserve.protocol.control import Load
from ringserve.web.connection import METRICS_TYPE, Connection, Exchange

MAX_KEY_BYTES = 255
INLINE_BYTES = 64 << 10
"""A larger body is parsed away from the streams."""
FREE_HEAD_BYTES = 1024
"""A small request for a page costs no budget, so probes are answered under any load."""
ERROR_LOG_S = 1.0
"""Each error code is logged at most this often, so that a flood cannot fill the disk."""
CHAT, COMPLETIONS, MODELS = b"/v1/chat/completions", b"/v1/completions", b"/v1/models"
HEALTH, LIVE, METRICS = b"/health", b"/live", b"/metrics"
JSON = b"Content-Type: application/json\r\n"
EVENTS = b"Content-Type: text/event-stream\r\nCache-Control: no-cache\r\nX-Accel-Buffering: no\r\n"
LOCAL_HOSTS = (b"localhost", b"127.0.0.1", b"[::1]")

log = logging.getLogger(__name__)


@dataclass(eq=False, slots=True)
class _Client:
    connection: Connection
    arrival: Arrival
    heading: Heading | None = None
    events: Events | None = None
    backlog: bytearray = field(default_factory=bytearray)
    """Text for a client that is not reading. As text, it is a thirtieth of its events' size."""
    tokens: int = 0


class Site:
    def __init__(
        self, core: Gateway, act: Callable[[], None], keys: ApiKeys | None, max_connections: int
    ) -> None:
        """`act` carries out the core's instructions."""
        self._core, self._act, self._keys = core, act, keys
        self._max_connections = max_connections
        self.connections: dict[Connection, _Client | None] = {}
        self._clients: dict[int, _Client] = {}
        self._numbers = itertools.count(1)
        self._budget = Budget()
        self.chores = Chores()
        self._logged_at: dict[str, float] = {}

    # The connections' events.

    def opened(self, connection: Connection) -> None:
        self.connections[connection] = None
        if len(self.connections) > self._max_connections:
            # The longest idle makes room, so that silent connections cannot lock others out.
            oldest = next(each for each in self.connections if each.idle and not each.unsent)
            if oldest is connection:
                connection.refuse(ApiError("too_many_connections", "the gateway is full"))
                connection.transport.close()
            else:
                del self.connections[oldest]
                oldest.transport.abort()

    def closed(self, connection: Connection) -> None:
        if client := self.connections.pop(connection, None):
            del self._clients[client.arrival.client]
            self.chores.drop(client.arrival.tenant, client)
            self._core.hung_up(clock.now(), client.arrival.client)
            self._act()

    def admit(self, connection: Connection, exchange: Exchange) -> None:
        self.forget(exchange)
        exchange.target = path = exchange.target.partition(b"?")[0].rstrip(b"/")
        if self._keys is None:
            _check_origin(exchange.headers.get(b"origin"))
            exchange.tenant = ANYONE
        elif path not in (HEALTH, LIVE) and not (path == METRICS and _is_local(connection)):
            exchange.tenant = self._keys.tenant(exchange.headers.get(b"authorization", b""))
        if path in (CHAT, COMPLETIONS):
            self.charge(exchange, REQUEST_BYTES + exchange.head_bytes)
        elif exchange.head_bytes > FREE_HEAD_BYTES:
            self.charge(exchange, exchange.head_bytes)

    def charge(self, exchange: Exchange, size: int) -> None:
        self._budget.take(exchange.tenant, size)
        exchange.charged_bytes += size

    def forget(self, exchange: Exchange) -> None:
        self._budget.give_back(exchange.tenant, exchange.charged_bytes)
        exchange.charged_bytes = 0
        self.chores.drop(exchange.tenant, exchange)

    def handle(self, connection: Connection, exchange: Exchange) -> None:
        try:
            if exchange.error:
                self._refuse(connection, exchange.error)
            elif exchange.method not in (methods := _methods(exchange.target)):
                wrong = ApiError("method_not_allowed", f"this endpoint takes {methods[0].decode()}")
                self._refuse(connection, wrong, headers=b"Allow: %b\r\n" % b", ".join(methods))
            elif exchange.target in (CHAT, COMPLETIONS):
                self._complete(connection, exchange)
            elif exchange.target == HEALTH and not self._core.healthy:
                # A balancer's probe is no request, so this counts as no error.
                _send_error(connection, ApiError("no_ring", "no ring can answer now"))
            else:
                connection.respond(200, *self._page(exchange.target))
        except ApiError as error:
            self._refuse(connection, error)

    def resumed(self, connection: Connection) -> None:
        if (client := self.connections.get(connection)) and client.backlog:
            self.text(Text(client.arrival.client, "", client.tokens, 0))

    # The core's instructions.

    def begin(self, instruction: Begin) -> None:
        client, heading = self._clients[instruction.client], instruction.heading
        client.heading = heading
        if client.arrival.ask.stream:
            client.events = Events(heading, int(client.arrival.unix_time), client.arrival.ask)
            client.connection.begin_stream(EVENTS + _names(heading))

    def text(self, instruction: Text) -> None:
        client = self._clients[instruction.client]
        connection, text, finish = client.connection, instruction.text, instruction.finish
        if connection.blocked and not finish:
            client.backlog += text.encode()
            client.tokens = instruction.tokens
            return
        if client.backlog:
            text = client.backlog.decode() + text
            client.backlog.clear()
        if client.events and not finish:
            connection.stream(client.events.text(text, instruction.tokens, 0))
            return
        self._dismiss(client)
        if client.events:
            connection.end_stream(client.events.text(text, instruction.tokens, finish))
        elif heading := client.heading:
            body = whole(heading, int(client.arrival.unix_time), text, instruction.tokens, finish)
            connection.respond(200, JSON + _names(heading), body)

    def fail(self, instruction: Fail) -> None:
        client, error = self._clients[instruction.client], instruction.error
        self._dismiss(client)
        about: dict[str, object] = {"tenant": client.arrival.tenant}
        if client.heading and client.events:
            name = client.heading.id
            self._note(error, about | {"generation": name.generation, "request": str(name)})
            # Safeguard: a cut stream ends in an error event
            client.connection.end_stream(error_event(error))
        else:
            self._refuse(client.connection, error, about)

    def tokenize(self, job: Tokenize) -> None:
        def done(result: Prompt | ApiError) -> None:
            self._core.tokenized(clock.now(), job.client, job.load_id, result)
            self._act()

        client = self._clients[job.client]
        work = partial(prepare, job.ask, job.tokenizer, job.context_tokens, job.request)
        self.chores.add(client.arrival.tenant, client, work, done)

    def _dismiss(self, client: _Client) -> None:
        del self._clients[client.arrival.client], self.connections[client.connection]
        self.connections[client.connection] = None
        self.chores.drop(client.arrival.tenant, client)

    def _refuse(
        self,
        connection: Connection,
        error: ApiError,
        about: dict[str, object] | None = None,
        headers: bytes = b"",
    ) -> None:
        self._note(error, about)
        _send_error(connection, error, headers)

    def _note(self, error: ApiError, about: dict[str, object] | None) -> None:
        self._core.tally.errors[error.code] += 1
        now = clock.now()
        if about and now - self._logged_at.get(error.code, 0) > ERROR_LOG_S:
            self._logged_at[error.code] = now
            # Only the code: a message may quote the request.
            log.info("a request ended with %s", error.code, extra=about)

    def _complete(self, connection: Connection, exchange: Exchange) -> None:
        if self._core.stopping:  # It may have been sent before the port closed, so it is answered.
            connection.last_response = True
        if exchange.headers.get(b"content-encoding", b"identity") != b"identity":
            raise ApiError("malformed_request", "a body with a Content-Encoding is not supported")
        if len(exchange.body) <= INLINE_BYTES:
            self._submit(connection, _read(next(self._numbers), exchange))
        else:
            work = partial(_read, next(self._numbers), exchange)
            self.chores.add(exchange.tenant, exchange, work, partial(self._submit, connection))

    def _submit(self, connection: Connection, arrival: Arrival | ApiError) -> None:
        if connection not in self.connections:
            return
        if self._core.left:
            arrival = stopping()
        if isinstance(arrival, ApiError):
            self._refuse(connection, arrival)
            return
        self._clients[arrival.client] = self.connections[connection] = _Client(connection, arrival)
        self._core.arrived(clock.now(), arrival)
        self._act()

    def _page(self, path: bytes) -> tuple[bytes, bytes]:
        if path == METRICS:
            page = metrics.render(self._core, len(self.connections), self._budget.used_bytes)
            return METRICS_TYPE, page
        if path in (HEALTH, LIVE):
            return JSON, b'{"status":"ok"}'
        models = {name: self._describe(load) for name, load in self._core.rings.models.items()}
        if path == MODELS:
            return JSON, encode({"object": "list", "data": list(reversed(models.values()))})
        name = unquote(path[len(MODELS) + 1 :].decode(errors="replace"))
        if name not in models:
            raise ApiError("model_not_found", f"the model {name!r} is not served here")
        return JSON, encode(models[name])

    def _describe(self, load: Load) -> dict[str, object]:
        return {
            "id": load.plan.name,
            "object": "model",
            "created": int(load.saved_at),
            "owned_by": "ringserve",
            "max_model_len": self._core.rings.generations[load.generation].context_tokens,
        }


def _send_error(connection: Connection, error: ApiError, headers: bytes = b"") -> None:
    headers += JSON
    if error.retry_after_s:
        headers += b"Retry-After: %d\r\n" % error.retry_after_s
    elif error.status == 401:
        headers += b"WWW-Authenticate: Bearer\r\n"
    connection.respond(error.status, headers, error.body())


def _methods(path: bytes) -> tuple[bytes, ...]:
    if path in (CHAT, COMPLETIONS):
        return (b"POST",)
    if path in (HEALTH, LIVE, METRICS, MODELS) or path.startswith(MODELS + b"/"):
        return b"GET", b"HEAD"
    served = b", ".join((CHAT, COMPLETIONS, MODELS, HEALTH, LIVE, METRICS)).decode()
    raise ApiError("not_found", f"there is no such endpoint; the gateway serves {served}")


def _read(client: int, exchange: Exchange) -> Arrival:
    body, exchange.body = exchange.body, bytearray()
    return Arrival(
        client,
        exchange.tenant,
        parse(body, chat=exchange.target == CHAT),
        time.time(),
        _idempotency_key(exchange.headers.get(b"idempotency-key", b"")),
        _generation(exchange.headers.get(b"ringserve-generation", b"")),
    )


def _names(heading: Heading) -> bytes:
    name = heading.id
    return b"Ringserve-Generation: %d\r\nX-Request-Id: %b\r\n" % (
        name.generation,
        str(name).encode(),
    )


def _idempotency_key(header: bytes) -> str | None:
    key = header.strip().strip(b'"')
    if len(key) > MAX_KEY_BYTES:
        message = f"the Idempotency-Key is longer than {MAX_KEY_BYTES} bytes"
        raise ApiError("invalid_value", message, param="Idempotency-Key")
    return key.decode("latin-1") or None


def _generation(header: bytes) -> int | None:
    number = header.strip()
    if number and not (number.isdigit() and len(number) <= 18):
        message = "Ringserve-Generation must be a generation's number"
        raise ApiError("invalid_value", message, param="Ringserve-Generation")
    return int(number) if number else None


def _check_origin(origin: bytes | None) -> None:
    """With no keys, any web page that the operator visits could otherwise use the model."""
    scheme, _, host = (origin or b"").partition(b"://")
    local = any(host == name or host.startswith(name + b":") for name in LOCAL_HOSTS)
    if scheme in (b"http", b"https", b"null") and not local:
        raise ApiError("origin_not_allowed", "web pages may use a gateway only with API keys")


def _is_local(connection: Connection) -> bool:
    peer = connection.transport.get_extra_info("peername")
    return bool(peer) and ip_address(peer[0]).is_loopback

"""The gateway's endpoints. Turns requests into the core's events, and its answers into HTTP.

- A request's key is checked, and its tenant charged, before its body is read, so that neither a
  stranger nor a flood can fill the gateway's memory. The key is checked again after each wait.
- A stream that fails ends in an error event, because a stream that merely ends looks complete.
- A silent stream gets comments, so that no proxy cuts it in a recovery or a long prefill.
"""

import asyncio
import itertools
import logging
import re
import secrets
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from ipaddress import ip_address
from urllib.parse import unquote

from msgspec.json import encode
from msgspec.structs import replace

from ringserve.backends.memo import Memo
from ringserve.gateway import metrics
from ringserve.gateway.api.endpoints import APIS, Api, api_at
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import LABELS, STORED, Labels, invalid
from ringserve.gateway.api.prompt import MAX_CHARACTERS_A_TOKEN, Prompt, prepare
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.tokenize import JOBS, Job
from ringserve.gateway.arrivals import resuming
from ringserve.gateway.bills import Bills
from ringserve.gateway.core import Gateway, stopping
from ringserve.gateway.explain.entry import MAX_TEXT, Entry
from ringserve.gateway.grants import Credential, Grant, revoked_key
from ringserve.gateway.instructions import Announce, Begin, Fail, Placed, Text, Tokenize
from ringserve.gateway.origins import Origins, is_preflight, preflight_headers
from ringserve.gateway.parse_pool import ParsePool, timed
from ringserve.gateway.placing import INLINE_SIZE
from ringserve.gateway.reply import JSON, Reply
from ringserve.gateway.requests import Arrival
from ringserve.gateway.tenants import ANYONE, BUDGET_BYTES, REQUEST_BYTES, ApiKeys, Budget
from ringserve.gateway.web.connection import METRICS_TYPE, Connection, Exchange
from ringserve.protocol.control import Load
from ringserve.system import clock
from ringserve.system.confined import Postponed

MAX_KEY_BYTES = 255
INLINE_BYTES = 64 << 10
"""A larger body is parsed away from the streams."""
TURN_S = 0.02
"""Any other, or a scrape, waits for the next turn of the event loop once this one is so long."""
BACKLOG_S = 3.0
"""It is refused after so much processor time. A stalled machine thus refuses no burst."""
PARSE_S = 30.0
"""A body that is not parsed by then is refused, so that a stream's status line is still in time."""
VALUE_BYTES = 128
ID_BYTES = 40
"""About what a JSON value, or a prompt's token id, takes once it is decoded."""
REPEATS = 4
"""What an answer repeats of its request is held by the request, its encoder and two events."""
MOST_ECHO_BYTES = BUDGET_BYTES // 2
"""The largest echoes are charged this, so that a tenant has room for just one at a time."""
FREE_HEAD_BYTES = 1024
"""A small request for a page costs no budget, so probes are answered under any load."""
STRANGERS_BYTES = 32 << 20
"""What requests that have shown no key may hold. It is apart from the tenants' budget."""
USUAL_HEAD_BYTES = 8 << 10
"""Each connection may hold this much of an unfinished head, whatever strangers hold."""
FLEX_SHARE = 0.25
"""Of the gateway's connections and of its memory, flex requests hold at most this much."""
TOO_LARGE_FOR_FLEX = "is flex, which cannot hold so large a request; send fewer prompts or choices"
LOGPROB_BYTES = 80
USUAL_TOKENS = 4096
MOST_LOGPROBS = 700_000
"""Log probabilities are charged for `max_tokens` up to this, or for `USUAL_TOKENS` with none."""
ERROR_LOG_S = 1.0
"""Each error code is logged at most this often, so that a flood cannot fill the disk."""
KEEP_ALIVE_S = 3.7
"""Streams are looked at about once a second, so none is silent for more than 5 s."""
MODELS = b"/v1/models"
HEALTH = b"/health"
LIVE = b"/live"
METRICS = b"/metrics"
POSTS = (*(api.path for api in APIS.values()), *JOBS)
STATEFUL = (b"/v1/responses/", b"/v1/conversations", b"/v1/messages/batches")
PAGES = (MODELS, HEALTH, LIVE, METRICS)
_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"')
_NO_SITE = re.compile(rb"([^.:]*|[0-9.]+|\[.*\]|[^:]*\.localhost)(:[0-9]*)?")
"""A `Host` that is an address, or a name that public DNS cannot give to a web page."""
_PROXY_HEADERS = (b"forwarded", b"x-forwarded-", b"x-real-ip", b"via")

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Access:
    """Who may use the gateway, and which keys of their requests it ignores."""

    keys: ApiKeys | None
    origins: Origins
    public_metrics: bool
    labels: Labels = LABELS


class Site:
    def __init__(
        self,
        core: Gateway,
        act: Callable[[], None],
        access: Access,
        max_connections: int,
        bills: Bills,
        explain: Callable[[Entry], None],
    ) -> None:
        """`act` carries out the core's instructions. `explain` takes each request that ends."""
        self._explain = explain
        self._core = core
        self._act = act
        self._bills = bills
        self._access = access
        self._keys = access.keys
        self._max_connections = max_connections
        self.connections: dict[Connection, Reply | None] = {}
        """The longest idle first."""
        self._clients: dict[int, Reply] = {}
        self._numbers = itertools.count(1)
        self._memory = Budget(BUDGET_BYTES)
        self._strangers = Budget(STRANGERS_BYTES)
        self._busy_connections = Budget(max_connections)
        self._flex = Budget(int(FLEX_SHARE * BUDGET_BYTES))
        self._flex_bytes: dict[int, int] = {}
        """What each client holds of that."""
        self.parse_pool = ParsePool(self._weight)
        self._memo = Memo()
        self._parsing: dict[Exchange, tuple[Connection, float]] = {}
        """The requests that wait for the pool or for their turn, and since when."""
        self._spent_s = 0.0
        self._kept_alive_at = clock.now()
        self._logged_at: dict[str, float] = {}

    def room(self) -> int:
        return self._max_connections - len(self.connections)

    # The connections' events.

    def opened(self, connection: Connection) -> None:
        self.connections[connection] = None
        if len(self.connections) > self._max_connections:
            # The longest idle makes room, so that silent connections cannot lock others out.
            oldest = next(each for each in self.connections if not each.seated)
            if oldest.is_reading:
                oldest.refuse(ApiError("too_many_connections", "the gateway is full"))
            del self.connections[oldest]
            oldest.transport.abort()

    def closed(self, connection: Connection) -> None:
        self._bills.closed(connection)
        self.hung_up(connection)
        self.connections.pop(connection, None)

    def hung_up(self, connection: Connection) -> None:
        if client := self.connections.get(connection):
            self._dismiss(client)
            self._bills.cut(client.arrival.client, "cancelled")
            self._core.hung_up(clock.now(), client.arrival.client)
            self._act()

    def answered(self, connection: Connection) -> None:
        self._bills.sent(connection)
        if connection in self.connections:
            self.connections[connection] = self.connections.pop(connection)

    def admit(self, connection: Connection, exchange: Exchange) -> None:
        self._release(exchange)
        exchange.target = path = exchange.target.partition(b"?")[0].rstrip(b"/")
        preflight = is_preflight(exchange.method, exchange.headers)
        origin = exchange.headers.get(b"origin")
        exchange.response_headers = self._access.origins.headers(origin, preflight=preflight)
        is_public = self._access.public_metrics
        open_metrics = path == METRICS and (is_public or _is_local(connection, exchange))
        authorization = _authorization(exchange.headers)
        if self._keys is None:
            exchange.tenant = ANYONE
        elif _has_body(exchange):
            exchange.tenant = self._keys.tenant(authorization)
        elif open_metrics and authorization:
            with suppress(ApiError):
                exchange.tenant = self._keys.tenant(authorization)
        elif not (preflight or open_metrics or path == LIVE or _is_health(path)):
            exchange.tenant = self._keys.tenant(authorization)
        if path in POSTS and not preflight:
            if self._core.saturation.is_full and not self._busy_connections.is_small(
                exchange.tenant
            ):
                raise ApiError("gateway_full", "this gateway is full; send the request to another")
            self.charge(exchange, REQUEST_BYTES + exchange.head_bytes)
            self._busy_connections.take(exchange.tenant, 1)
            exchange.seated = True
        elif exchange.head_bytes > FREE_HEAD_BYTES:
            self.charge(exchange, exchange.head_bytes)

    def charge(self, exchange: Exchange, size: int) -> None:
        is_in_head = not exchange.method
        if is_in_head and exchange.charged_bytes + size <= USUAL_HEAD_BYTES:
            self._strangers.add(exchange.tenant, size)
        else:
            self._budget(exchange).take(exchange.tenant, size)
        exchange.charged_bytes += size

    def _budget(self, exchange: Exchange) -> Budget:
        return self._memory if exchange.tenant else self._strangers

    def _hold(self, exchange: Exchange, request_bytes: int, response_bytes: int) -> bool:
        """Charge an answer for the most that has waited. Return whether its tenant had room."""
        more = max(0, request_bytes + response_bytes - exchange.charged_bytes)
        has_room = self._memory.has_room(exchange.tenant, more)
        self._memory.add(exchange.tenant, more)
        exchange.charged_bytes += more
        return has_room

    def forget(self, exchange: Exchange) -> None:
        self._release(exchange)
        path = exchange.target.partition(b"?")[0][:MAX_TEXT]
        if not (path in (LIVE, METRICS) or _is_health(path)):
            self._explain(_entry(exchange, path))

    def _release(self, exchange: Exchange) -> None:
        self._budget(exchange).give_back(exchange.tenant, exchange.charged_bytes)
        self._busy_connections.give_back(exchange.tenant, exchange.seated)
        exchange.charged_bytes = 0
        exchange.seated = False
        self._parsing.pop(exchange, None)
        self.parse_pool.drop(exchange.tenant, exchange)

    def handle(self, connection: Connection, exchange: Exchange) -> None:
        try:
            if exchange.error:
                self._refuse(connection, exchange.error, exchange.tenant)
            else:
                self._route(connection, exchange)
        except ApiError as error:
            self._refuse(connection, error, exchange.tenant)

    def resumed(self, connection: Connection) -> None:
        if client := self.connections.get(connection):
            client.write_on()
            if client.finished:
                self._dismiss(client)

    def refuse_unparsed(self, now: float) -> None:
        for exchange, (connection, since) in list(self._parsing.items()):
            if now - since > PARSE_S:
                self._submit(connection, exchange, _too_busy())

    def keep_streams_alive(self, now: float) -> None:
        for client in self._clients.values():
            client.silent_since = client.silent_since or self._kept_alive_at
            is_open = client.streaming or (client.is_padded and not client.heading)
            is_due = is_open and now - client.silent_since > KEEP_ALIVE_S
            if is_due and not client.connection.blocked:
                client.keep_alive()
                client.silent_since = now
        self._kept_alive_at = now

    # The core's instructions.

    def announce(self, instruction: Announce) -> None:
        client = self._clients[instruction.client]
        client.label = instruction.label
        client.announce(instruction.name)
        client.keep_alive()  # A proxy may hold a head back until some body comes.

    def placed(self, instruction: Placed) -> None:
        self._clients[instruction.client].placed(instruction.ring)

    def begin(self, instruction: Begin) -> None:
        client = self._clients[instruction.client]
        client.label = instruction.label
        client.begin(instruction.heading, instruction.known)

    def text(self, instruction: Text) -> None:
        client = self._clients[instruction.client]
        client.add(instruction)
        if client.finished:
            self._dismiss(client)

    def fail(self, instruction: Fail) -> None:
        client = self._clients[instruction.client]
        error = instruction.error
        tenant, flex = client.arrival.tenant, client.arrival.ask.flex
        client.arrival.account.error = error.code
        self._dismiss(client)
        if client.heading:
            name = client.heading.id
            self._core.tally.cut(clock.now(), name.generation, error)
            self._log(
                error, {"tenant": tenant, "generation": name.generation, "request": str(name)}
            )
            if client.streaming:
                client.fail(error)
            else:
                client.connection.transport.abort()  # Its length shows that the body is cut.
        elif client.streaming or client.is_padded:
            self._core.tally.refused(clock.now(), instruction.generation, tenant, error, flex=flex)
            self._log(error, {"tenant": tenant})
            client.fail(error)
        else:
            self._refuse(
                client.connection, error, tenant, generation=instruction.generation, flex=flex
            )

    def leave(self) -> None:
        """End the answers that are made but not all written. The core has ended the others."""
        for client in list(self._clients):
            self._bills.cut(client, "failed")
            self.fail(Fail(client, stopping()))
        self._bills.leave()

    def explain_the_rest(self) -> None:
        """The gateway exits, and that ends the requests that are still arriving or leaving."""
        for exchange in itertools.chain(*(each.requests for each in self.connections)):
            exchange.account.error = exchange.account.error or stopping().code
            self.forget(exchange)
        self._explain = lambda _: None

    def tokenize(self, job: Tokenize) -> None:
        def done(result: Prompt | ApiError) -> None:
            self._core.tokenized(clock.now(), job.client, job.load_id, result)
            self._act()

        client = self._clients[job.client]
        work = partial(prepare, job.ask, job.tokenizer, job.context_tokens, job.request)
        remembering = partial(self._memo.run, (client.arrival.tenant, job.ask.cache_salt), work)
        self.parse_pool.add(client.arrival.tenant, client, remembering, done)

    def _dismiss(self, client: Reply) -> None:
        self.connections[client.connection] = None
        del self._clients[client.arrival.client]
        self._flex.give_back(client.arrival.tenant, self._flex_bytes.pop(client.arrival.client, 0))
        self.parse_pool.drop(client.arrival.tenant, client)
        if client.heading and (answers := client.answers):
            for answer in answers:
                self._core.answered(clock.now(), client.heading.id.generation, answer)
            self._act()

    def _refuse(
        self,
        connection: Connection,
        error: ApiError,
        tenant: str,
        headers: bytes = b"",
        generation: int = 0,
        flex: bool = False,
    ) -> None:
        self._core.tally.refused(clock.now(), generation, tenant, error, flex=flex)
        account = connection.current.account
        account.id = name = f"req-{secrets.token_hex(12)}"
        account.error = error.code
        if tenant:
            self._log(error, {"tenant": tenant, "request": name})
        _send_error(connection, error, headers + _api_of(connection.current).naming(name))

    def _log(self, error: ApiError, about: dict[str, object]) -> None:
        now = clock.now()
        if now - self._logged_at.get(error.code, 0) > ERROR_LOG_S:
            self._logged_at[error.code] = now
            # Only the code: a message may quote the request.
            log.info("a request ended with %s", error.code, extra=about)

    def _route(self, connection: Connection, exchange: Exchange) -> None:
        methods, grant = _methods(exchange.target), self._grant(exchange)
        if is_preflight(exchange.method, exchange.headers):
            connection.respond(204, preflight_headers(methods, exchange.headers), b"")
        elif exchange.method not in methods:
            wrong = ApiError("method_not_allowed", f"this endpoint takes {methods[0].decode()}")
            self._refuse(connection, wrong, exchange.tenant, b"Allow: %b\r\n" % b", ".join(methods))
        elif exchange.target in POSTS:
            self._post(connection, exchange)
        elif exchange.target == METRICS:
            self._parsing[exchange] = connection, clock.now()
            self._in_turn(connection, exchange, partial(self._scrape, connection, exchange, grant))
        elif _is_health(exchange.target) and not self._is_healthy(exchange.target):
            # A balancer's probe is no request, so this counts as no error.
            _send_error(connection, ApiError("no_ring", "no ring can answer now"))
        else:
            connection.respond(200, *self._page(exchange.target, grant))

    def _post(self, connection: Connection, exchange: Exchange) -> None:
        tenant = exchange.tenant
        if self._core.stopping:  # It may have been sent before the port closed, so it is answered.
            connection.last_response = True
        if exchange.headers.get(b"content-encoding", b"").lower() not in (b"", b"identity"):
            exchange.response_headers += b"Accept-Encoding: identity\r\n"
            raise ApiError("unsupported_media_type", "a compressed body is not supported")
        if len(exchange.body) > INLINE_SIZE or exchange.target in JOBS:
            self.parse_pool.check_room(tenant)
        self._parsing[exchange] = connection, (began := clock.now())
        exchange.account.enter(began, "waiting")
        if exchange.target in JOBS:
            read = partial(_read_job, exchange, self._access.labels)
            self.parse_pool.add(
                tenant, exchange, read, partial(self._convert, connection, exchange)
            )
            return
        client, credential = next(self._numbers), self._credential(exchange)
        cluster_id = self._core.rings.cluster_id
        work = partial(_read, client, exchange, credential, self._access.labels, cluster_id)
        if len(exchange.body) > INLINE_BYTES:
            self.parse_pool.add(tenant, exchange, work, partial(self._submit, connection, exchange))
        else:
            self._in_turn(connection, exchange, partial(self._parse, connection, exchange, work))

    def _parse(
        self, connection: Connection, exchange: Exchange, work: Callable[[], Arrival]
    ) -> None:
        result, _ = timed(work)
        assert not isinstance(result, Postponed), "only the pool's jobs are postponed"
        self._submit(connection, exchange, result)

    def _in_turn(
        self, connection: Connection, exchange: Exchange, work: Callable[[], None], due_s: float = 0
    ) -> None:
        """The loop runs callbacks in order, and ahead of new requests, so none is overtaken."""
        if exchange not in self._parsing:
            return
        loop, began = asyncio.get_running_loop(), clock.now()
        due_s = due_s or time.thread_time() + BACKLOG_S
        if time.thread_time() > due_s and not self._busy_connections.is_small(exchange.tenant):
            self._submit(connection, exchange, _too_busy())
        elif self._spent_s > TURN_S:
            loop.call_soon(self._in_turn, connection, exchange, work, due_s)
        else:
            if not self._spent_s:
                loop.call_soon(self._end_turn)
            work()
            self._spent_s += clock.now() - began

    def _weight(self, tenant: str) -> float:
        return self._keys.grants.get(tenant, Grant()).share.weight if self._keys else 1

    def _credential(self, exchange: Exchange) -> Credential:
        """A request has no tenant if its page needs no key."""
        if self._keys and exchange.tenant:
            return self._keys.credential(exchange.tenant, _authorization(exchange.headers))
        return Grant

    def _grant(self, exchange: Exchange) -> Grant:
        if grant := self._credential(exchange)():
            return grant
        raise revoked_key()

    def _end_turn(self) -> None:
        self._spent_s = 0

    def _submit(
        self, connection: Connection, exchange: Exchange, arrival: Arrival | ApiError
    ) -> None:
        tenant = exchange.tenant
        if exchange not in self._parsing:
            return
        waited_s = clock.now() - self._parsing.pop(exchange)[1]
        flex = isinstance(arrival, Arrival) and arrival.ask.flex
        try:
            flex |= self._grant(exchange).flex
            if isinstance(arrival, ApiError):
                raise arrival
            if self._core.left:
                raise stopping()
            self.charge(exchange, exchange.decoded_bytes)
            request_bytes = exchange.charged_bytes
            if size := _logprob_bytes(arrival.ask):
                self.charge(exchange, size)
            if flex:
                arrival = replace(arrival, ask=replace(arrival.ask, flex=True))
                if not self._flex.could_hold(exchange.charged_bytes):
                    raise invalid("service_tier", TOO_LARGE_FOR_FLEX)
                size = max(exchange.charged_bytes, BUDGET_BYTES // self._max_connections)
                self._flex.take(tenant, size)
                self._flex_bytes[arrival.client] = size
        except ApiError as error:
            self._refuse(connection, error.with_traceback(None), tenant, flex=flex)
            return
        hold = partial(self._hold, exchange, request_bytes)
        client = Reply(connection, arrival, self._bills, hold)
        self._clients[arrival.client] = self.connections[connection] = client
        self._core.arrived(clock.now(), replace(arrival, waited_s=waited_s))
        self._act()

    def _convert(self, connection: Connection, exchange: Exchange, job: Job | ApiError) -> None:
        """Answer a request that needs only a tokenizer, whose body has been read."""

        def done(number: int, result: bytes | ApiError) -> None:
            if not self._parsing.pop(exchange, None):
                return
            try:
                if isinstance(result, ApiError):
                    raise result
                self.charge(exchange, len(result))
            except ApiError as error:
                self._refuse(connection, error.with_traceback(None), exchange.tenant)
            else:
                connection.respond(200, JSON + b"Ringserve-Generation: %d\r\n" % number, result)

        if exchange not in self._parsing:
            return
        try:
            if isinstance(job, ApiError):
                raise job
            self.charge(exchange, exchange.decoded_bytes)
            asked_for = _generation(exchange.headers.get(b"ringserve-generation", b""))
            grant = self._grant(exchange)
            generation, tokenizer = self._core.router.tokenizer_for(job.model, asked_for, grant)
            if refusal := grant.refusal(generation, is_named=asked_for is not None):
                raise refusal
        except ApiError as error:
            done(0, error.with_traceback(None))
            return
        work = partial(job.answer, tokenizer, generation.context_tokens)
        self.parse_pool.add(exchange.tenant, exchange, work, partial(done, generation.number))

    def _scrape(self, connection: Connection, exchange: Exchange, grant: Grant) -> None:
        del self._parsing[exchange]
        keys, tenant = self._keys, exchange.tenant
        # Loopback earns no more, since a proxy there need not say that it is one.
        only = None if keys is None or tenant in keys.monitors else tenant
        grant = grant if only else Grant()
        held_bytes = self._memory.used + self._strangers.used
        page = metrics.render(self._core, len(self.connections), held_bytes, only, grant)
        connection.respond(200, METRICS_TYPE, page)

    def _is_healthy(self, path: bytes) -> bool:
        return self._core.healthy if path == HEALTH else self._core.serves(_name_in(path, HEALTH))

    def _page(self, path: bytes, grant: Grant) -> tuple[bytes, bytes]:
        if path == LIVE or _is_health(path):
            return JSON, b'{"status":"ok"}'
        served = self._core.rings.models.items()
        models = {name: self._describe(load) for name, load in served if grant.allows(name)}
        if path == MODELS:
            ends = {"first_id": next(iter(models), None), "last_id": next(reversed(models), None)}
            page = {"object": "list", "data": list(models.values()), "has_more": False}
            return JSON, encode(page | ends)
        name = _name_in(path, MODELS)
        if name not in models:
            raise ApiError("model_not_found", f"the model {name!r} is not served here")
        return JSON, encode(models[name])

    def _describe(self, load: Load) -> dict[str, object]:
        """With OpenAI's and vLLM's fields, and then Anthropic's."""
        context_tokens = self._core.rings.generations[load.generation].context_tokens
        return {
            "id": load.plan.name,
            "object": "model",
            "created": int(load.saved_at),
            "owned_by": "ringserve",
            "max_model_len": context_tokens,
            "type": "model",
            "display_name": load.plan.name,
            "created_at": datetime.fromtimestamp(int(load.saved_at), UTC),
            "lifecycle": "active",
            "max_input_tokens": context_tokens,
        }


def _too_busy() -> ApiError:
    return ApiError("overloaded", "the gateway is too busy to read this request; try again later")


def _send_error(connection: Connection, error: ApiError, headers: bytes = b"") -> None:
    headers += JSON
    if error.retry_after_s:
        headers += b"Retry-After: %d\r\n" % error.retry_after_s
    elif error.status == 401:
        headers += b"WWW-Authenticate: Bearer\r\n"
    connection.respond(error.status, headers, _api_of(connection.current).error_body(error))


def _api_of(exchange: Exchange) -> Api:
    """Both APIs have paths such as `/v1/models`. There, a header shows whose client asks."""
    is_shared = exchange.target not in POSTS
    is_anthropic = is_shared and b"anthropic-version" in exchange.headers
    return APIS["messages"] if is_anthropic else api_at(exchange.target)


def _authorization(headers: dict[bytes, bytes]) -> bytes:
    """Anthropic's clients send their key as `x-api-key`."""
    key = headers.get(b"x-api-key")
    return headers.get(b"authorization") or (b"Bearer " + key if key else b"")


def _has_body(exchange: Exchange) -> bool:
    headers = exchange.headers
    return b"transfer-encoding" in headers or float(headers.get(b"content-length", 0)) > 0


def _entry(exchange: Exchange, path: bytes) -> Entry:
    account, given = exchange.account, exchange.headers
    if not (exchange.is_answered or account.error):
        account.error = "cancelled"
    headers = {name: given[name][:512] for name in Entry.HEADERS if name in given}
    return Entry(account, exchange.method, path, exchange.tenant, headers, clock.now(), time.time())


def _is_health(path: bytes) -> bool:
    return path == HEALTH or path.startswith(HEALTH + b"/")


def _name_in(path: bytes, page: bytes) -> str:
    """The model's name in a path such as `/health/NAME`."""
    return unquote(path[len(page) + 1 :].decode(errors="replace"))


def _methods(path: bytes) -> tuple[bytes, ...]:
    if path in POSTS:
        return (b"POST",)
    if path in PAGES or path.startswith((MODELS + b"/", HEALTH + b"/")):
        return b"GET", b"HEAD"
    if path.startswith(STATEFUL):
        raise ApiError("unsupported_parameter", f"this endpoint {STORED}")
    served = b", ".join(POSTS + PAGES).decode()
    raise ApiError("not_found", f"there is no such endpoint; the gateway serves {served}")


def _read(
    client: int, exchange: Exchange, credential: Credential, labels: Labels, cluster_id: str
) -> Arrival:
    body = exchange.body
    exchange.body = bytearray()
    ask = api_at(exchange.target).parse(body, labels)
    prompts = ask.prompt, *ask.extras.more_prompts
    ids = sum(len(each) for each in prompts if isinstance(each, tuple))
    exchange.decoded_bytes = VALUE_BYTES * (_values(body) - ids) + ID_BYTES * ids
    if ask.extras.echo:
        echoed = ask.extras.n * sum(map(_echo_bytes, prompts))
        exchange.decoded_bytes += min(REPEATS * echoed, MOST_ECHO_BYTES)
    if ask.translation:
        exchange.decoded_bytes += REPEATS * len(ask.translation.repeated)
    arrival = Arrival(
        client,
        exchange.tenant,
        ask,
        time.time(),
        _idempotency_key(exchange.headers.get(b"idempotency-key", b"")),
        _generation(exchange.headers.get(b"ringserve-generation", b"")),
        credential,
        account=exchange.account,
        keeps_copy=b"ringserve-copy" in exchange.headers,
    )
    event_id = exchange.headers.get(b"last-event-id")
    return resuming(arrival, event_id, cluster_id) if event_id else arrival


def _read_job(exchange: Exchange, labels: Labels) -> Job:
    job = JOBS[exchange.target](exchange.body, labels)
    exchange.decoded_bytes = VALUE_BYTES * _values(exchange.body)
    return job


def _values(json: bytearray) -> int:
    """About how many values a valid body has."""
    return sum(map(_STRING.sub(b"", json).count, (b",", b"[", b"{")))


def _echo_bytes(prompt: str | tuple[int, ...]) -> int:
    return len(encode(prompt)) if isinstance(prompt, str) else MAX_CHARACTERS_A_TOKEN * len(prompt)


def _logprob_bytes(ask: Ask) -> int:
    """What the log probabilities of an echo or an unstreamed answer will hold until they leave."""
    alternatives = ask.extras.sampling.logprobs
    if alternatives is None:
        return 0
    each = USUAL_TOKENS if ask.max_tokens is None else ask.max_tokens
    tokens = (
        not ask.stream
    ) * ask.extras.choices * each + ask.extras.echo * ask.extras.n * ask.size
    return LOGPROB_BYTES * min((1 + alternatives) * tokens, MOST_LOGPROBS)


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


def _is_local(connection: Connection, exchange: Exchange) -> bool:
    """Loopback also carries a proxy's clients, and a page that has pointed its own name here."""
    headers = exchange.headers
    host = headers.get(b"host", b"").lower()
    is_ours = (
        _NO_SITE.fullmatch(host) or host.split(b":")[0] == socket.gethostname().lower().encode()
    )
    if not is_ours or any(name.startswith(_PROXY_HEADERS) for name in headers):
        return False
    peer = connection.transport.get_extra_info("peername")
    # A listener on both families shows an IPv4 peer as a mapped address.
    return bool(peer) and ip_address(peer[0].removeprefix("::ffff:")).is_loopback

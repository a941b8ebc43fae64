"""The control API. It runs `Control`'s operations, which ask whichever loader leads."""

import asyncio
import hashlib
import inspect
import logging
import tomllib
from collections import Counter
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl

import msgspec

from ringserve import __version__
from ringserve.client.control import Control
from ringserve.client.https import (
    AGE_HEADER,
    HOLD_S,
    OPERATIONS,
    ControlError,
    Error,
    Operation,
    Problem,
)
from ringserve.client.link import LoaderLink, NoLoaderError, RefusedError
from ringserve.gateway.web.connection import Exchange
from ringserve.loader.monitor import tokens
from ringserve.protocol.handshake import Identity
from ringserve.protocol.operator import LoadProgress
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.worker import Worker

TOKENS_FILE = "control-tokens.toml"
MAX_BODY_BYTES = 8 << 20
MAX_CALLS = 16
"""Under way at once, for each token. So many of its HTTP requests may wait for them."""
MAX_WAITING = 64
"""With this many requests waiting, a token may have only one, so the port keeps room for all."""
FORSAKEN_S = 3 * HOLD_S
"""A call that nobody has asked about for this long stops waiting. A saved change goes on."""
RIGHTS = {
    "read": {"read", "bills"},
    "release": {"read", "release"},
    "all": {"read", "bills", "release", "all"},
}

log = logging.getLogger(__name__)


class Grant(msgspec.Struct, forbid_unknown_fields=True):
    token: str
    may: str
    model: str = ""

    def __post_init__(self) -> None:
        """No error quotes a value, since a slip may have put the token there."""
        self.token = self.token.strip()
        if len(self.token) < tokens.MIN_CHARACTERS:
            raise ValueError(f"a token needs {tokens.MIN_CHARACTERS} characters or more")
        if self.may not in RIGHTS:
            raise ValueError(f"`may` must be one of {', '.join(RIGHTS)}")
        if bool(self.model) != (self.may == "release"):
            raise ValueError('`model` goes with may = "release", which needs one')


class Call(LoaderLink):
    """One operation, on a thread of its own. It outlives the HTTP requests that wait for it."""

    def __init__(self, identity: Identity, caller: str, change_id: int) -> None:
        super().__init__(identity, by=f"token {caller}", change_id=change_id)
        self.sees_changes_through = not change_id
        self.asked_at = clock.now()
        self.progress = "it has begun"
        self.result: asyncio.Future[bytes]

    def begin(self, operation: Operation, fields: dict[str, Any]) -> None:
        worker = Worker(lambda: None)
        job = worker.submit(lambda: msgspec.json.encode(operation.method(Control(self), **fields)))
        self.result = asyncio.wrap_future(job)
        self.result.add_done_callback(lambda done: done.cancelled() or done.exception())
        worker.close()

    @property
    def is_forsaken(self) -> bool:
        return clock.now() > self.asked_at + FORSAKEN_S

    def report(self, text: str, load: LoadProgress | None = None) -> None:
        self.progress = text or self.progress
        if self.is_forsaken:
            raise NoLoaderError("the call was given up, since nobody waited for it")


class Api:
    def __init__(self, identity: Identity) -> None:
        self._identity = identity
        self._path: Path = identity.cluster.folder / TOKENS_FILE
        self._grants: dict[str, Grant] = {}
        self._problem = ""
        self._calls: dict[tuple[str, bytes], Call] = {}
        self._waiting = Counter[str]()

    def read_tokens(self) -> None:
        """A file that cannot be read opens nothing. Errors never quote it."""
        grants, problem = {}, ""
        try:
            document = tomllib.loads(self._path.read_text("utf-8-sig"))
            grants = msgspec.convert(document, dict[str, Grant])
            if len({grant.token for grant in grants.values()}) < len(grants):
                grants, problem = {}, "two names have the same token"
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.ValidationError) as error:
            problem = str(error)
        if problem and problem != self._problem:
            log.error("the control API is closed, since %s is wrong: %s", self._path, problem)
        self._grants, self._problem = grants, problem

    def caller(self, exchange: Exchange) -> str | None:
        scheme, _, offered = exchange.headers.get(b"authorization", b"").partition(b" ")
        for name, grant in self._grants.items() if scheme.lower() == b"bearer" else ():
            if tokens.opens(offered.strip(), [grant.token]):
                return name
        return None

    async def answer(self, exchange: Exchange) -> tuple[int, bytes]:
        try:
            return 200, await self._answer(exchange)
        except ControlError as error:
            status, code, message = error.status, error.code, str(error)
        except NoLoaderError as error:
            status, code, message = 503, "no_loader", str(error)
        except RefusedError as error:
            status, code, message = 409, "refused", str(error)
        except (RingserveError, msgspec.DecodeError, UnicodeError) as error:
            status, code, message = 400, "invalid_request", str(error)
        except Exception:
            log.exception("a call of the control API failed")
            status, code, message = 500, "internal_error", "see the loader's log"
        return status, msgspec.json.encode(Error(Problem(code, message)))

    async def _answer(self, exchange: Exchange) -> bytes:
        if (caller := self.caller(exchange)) is None:
            why = f"send `Authorization: Bearer TOKEN`, with a token of the cluster's {TOKENS_FILE}"
            why += ", which the loader's log says is wrong" * bool(self._problem)
            raise ControlError(401, "invalid_token", why)
        if exchange.error:
            raise ControlError(exchange.error.status, exchange.error.code, str(exchange.error))
        path, _, query = exchange.target.decode().partition("?")
        if path == "/v1/openapi.json":
            return description()
        if not (operation := OPERATIONS.get(path.removeprefix("/v1/"))):
            raise ControlError(404, "not_found", "/v1/openapi.json lists the routes")
        if exchange.method.decode() != operation.verb:
            raise ControlError(405, "method_not_allowed", f"{path} takes {operation.verb}")
        fields = _fields(operation, query, exchange.body)
        _authorize(self._grants[caller], operation, fields)
        key = exchange.headers.get(b"idempotency-key", b"")
        digest = hashlib.sha256(msgspec.json.encode([caller, path, fields, key])).digest()
        most = 1 if self._waiting.total() >= MAX_WAITING else MAX_CALLS
        if self._waiting[caller] >= most + _spare_calls(operation):
            raise ControlError(429, "too_many_calls", f"a token may have {most} at once just now")
        age_ms = exchange.headers.get(AGE_HEADER.lower().encode(), b"0")
        if not (age_ms.isdigit() and len(age_ms) <= 12):
            raise RingserveError(f"{AGE_HEADER} takes a whole number of milliseconds")
        began_at = clock.now() - int(age_ms) / 1000
        call = self._call(operation, fields, (caller, digest), began_at, is_keyed=bool(key))
        call.asked_at = clock.now()
        self._waiting[caller] += 1
        try:
            is_done = (await asyncio.wait([call.result], timeout=HOLD_S))[0]
        finally:
            self._waiting -= Counter([caller])
        if not is_done:
            raise ControlError(504, "still_running", f"send this again; {call.progress}")
        if self._calls.get((caller, digest)) is call:
            del self._calls[caller, digest]
        return call.result.result()

    def _call(
        self,
        operation: Operation,
        fields: dict[str, Any],
        name: tuple[str, bytes],
        began_at: float,
        *,
        is_keyed: bool,
    ) -> Call:
        """The same call if it is under way, or else a new one.

        An answer that came while nobody waited may be out of date. Only a key makes it a repeat's.
        """
        self._calls = {
            each: call
            for each, call in self._calls.items()
            if not (call.result.done() and (call.is_forsaken or not call.change_id))
        }
        if name not in self._calls:
            caller, digest = name
            limit = MAX_CALLS + _spare_calls(operation)
            if sum(each == caller for each, _ in self._calls) >= limit:
                raise ControlError(429, "too_many_calls", f"a token may have {MAX_CALLS} at once")
            change_id = int.from_bytes(digest[:7]) + 1 if is_keyed else 0
            self._calls[name] = call = Call(self._identity, caller, change_id)
            call.is_of_one_model = bool(self._grants[caller].model)
            call.began_at = began_at
            call.begin(operation, fields)
        return self._calls[name]


def _spare_calls(operation: Operation) -> int:
    """Calls that hang must not keep their token from stopping a model."""
    return int(operation.path == "/v1/unload")


def _fields(operation: Operation, query: str, body: bytearray) -> dict[str, Any]:
    if body if operation.verb == "GET" else query:
        raise RingserveError("a GET takes its fields in the query, and a POST in a JSON body")
    if operation.verb == "GET":
        pairs = parse_qsl(query, keep_blank_values=True, errors="strict")
        if len(dict(pairs)) < len(pairs):
            raise RingserveError("the query gives a field twice")
        given = msgspec.convert(dict(pairs), operation.fields, strict=False)
    else:
        given = msgspec.json.decode(
            body.removeprefix(b"\xef\xbb\xbf") or b"{}", type=operation.fields
        )
    named = msgspec.structs.asdict(given).items()
    return {name: value for name, value in named if value is not msgspec.UNSET}


def _authorize(grant: Grant, operation: Operation, fields: dict[str, Any]) -> None:
    if operation.right not in RIGHTS[grant.may]:
        raise ControlError(403, "forbidden", f"this token may only {grant.may}")
    if grant.model and "model" in fields:
        if (
            fields["model"] not in ("", grant.model)
            or fields.get("beside")
            or fields.get("replace")
        ):
            raise ControlError(403, "forbidden", f"this token may only release {grant.model!r}")
        fields["model"] = grant.model


@cache
def description() -> bytes:
    """The API in OpenAPI 3.1."""
    types = [Error, *(kind for op in OPERATIONS.values() for kind in (op.fields, op.result))]
    (error, *schemas), components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )

    def content(schema: object, text: str) -> dict[str, object]:
        return {"description": text, "content": {"application/json": {"schema": schema}}}

    paths = {}
    for (name, op), request, result in zip(
        OPERATIONS.items(), schemas[::2], schemas[1::2], strict=True
    ):
        route: dict[str, object] = {"operationId": name, "description": inspect.getdoc(op.method)}
        route["responses"] = {"200": content(result, "Done"), "default": content(error, "Not done")}
        if op.verb == "POST":
            route["requestBody"] = content(request, "The call's fields")
            key = {"name": "Idempotency-Key", "in": "header", "schema": {"type": "string"}}
            route["parameters"] = [key]
        else:
            fields = components.pop(op.fields.__name__)
            route["parameters"] = [
                {"name": n, "in": "query", "required": n in fields["required"], "schema": schema}
                for n, schema in fields["properties"].items()
            ]
        paths[op.path] = {op.verb.lower(): route}
    schemes = {"token": {"type": "http", "scheme": "bearer"}}
    return msgspec.json.encode(
        {
            "openapi": "3.1.0",
            "info": {"title": "ringserve's control API", "version": __version__},
            "security": [{"token": []}],
            "paths": paths,
            "components": {"schemas": components, "securitySchemes": schemes},
        }
    )

"""The control API's routes, and the calling end of them."""

import inspect
import math
import secrets
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import cached_property
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, Literal, get_args, get_type_hints
from urllib.parse import SplitResult, urlencode, urlsplit

import msgspec

from ringserve.client.link import NoLoaderError
from ringserve.system.errors import OptionError, RingserveError

HOLD_S = 10.0
"""The API answers within this time, if only with `still_running`."""
RETRY_S = 0.25
AGE_HEADER = "Ringserve-Age-Ms"
"""How long ago a call was first sent, so that its repeat undoes no later one."""

Right = Literal["read", "bills", "release", "all"]


class ControlError(RingserveError):
    """The control API has refused a call, or the change has failed."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code


class Problem(msgspec.Struct):
    code: str
    message: str


class Error(msgspec.Struct):
    error: Problem


@dataclass
class Operation:
    verb: str
    right: Right
    method: Callable[..., Any]

    @property
    def path(self) -> str:
        return f"/v1/{self.method.__name__}"

    @cached_property
    def fields(self) -> type[msgspec.Struct]:
        """The method's arguments, as the type of a request."""
        fields: list[Any] = []
        for each in list(inspect.signature(self.method).parameters.values())[1:]:
            if each.kind is each.VAR_KEYWORD:
                [change] = get_args(each.annotation)
                hints = get_type_hints(change, include_extras=True).items()
                fields += [(name, hint | msgspec.UnsetType, msgspec.UNSET) for name, hint in hints]
            else:
                default = () if each.default is each.empty else (each.default,)
                fields.append((each.name, each.annotation, *default))
        name = f"{self.method.__name__.title().replace('_', '')}Request"
        return msgspec.defstruct(name, fields, forbid_unknown_fields=True, kw_only=True)

    @property
    def result(self) -> Any:
        return self.method.__annotations__["return"]


OPERATIONS: dict[str, Operation] = {}
"""By name. Importing `control` fills it."""


class Https:
    def __init__(
        self, urls: str | Sequence[str], token: str, ca: str | Path | None, patience_s: float
    ) -> None:
        loaders = [urlsplit(url) for url in ([urls] if isinstance(urls, str) else urls)]
        for url in loaders:
            is_local = url.hostname in ("127.0.0.1", "::1", "localhost")
            if url.scheme != "https" and not (url.scheme == "http" and is_local):
                raise OptionError(f"a loader's URL needs https:// beyond loopback: {url.hostname}")
        if not (loaders and token.strip().isascii() and token.strip().isprintable()):
            raise OptionError("give a loader's URL, and a token of printable ASCII")
        self._loaders = loaders
        self._answered = 0
        """Which of them answered last. Calls in several threads share nothing else."""
        self._token = token.strip()
        self._ca = ca and Path(ca).absolute()
        self._tls = ssl.create_default_context(cafile=self._ca)
        self._patience_s = patience_s

    def call(self, operation: Operation, fields: dict[str, Any]) -> Any:
        """Every repeat has the same key, so no loader makes the change twice."""
        headers = {"Authorization": f"Bearer {self._token}"}
        headers |= {"Idempotency-Key": secrets.token_hex(16), "Content-Type": "application/json"}
        given = {name: value for name, value in fields.items() if value is not None}
        for name, value in given.items():
            if isinstance(value, float) and not math.isfinite(value):  # JSON would have null.
                raise ControlError(400, "invalid_request", f"`{name}` is {value}")
        target, body = f"{operation.path}?{urlencode(given)}", None
        if operation.verb == "POST":
            target, body = operation.path, msgspec.json.encode(given, enc_hook=str)
        began_at = time.monotonic()
        give_up_at = began_at + self._patience_s
        at, untrusted = self._answered, set()
        while True:
            loader = self._loaders[at]
            headers[AGE_HEADER] = str(round((time.monotonic() - began_at) * 1000))
            try:
                status, reply = self._send(loader, operation.verb, target, body, headers)
                if status == 200:
                    self._answered = at
                    return msgspec.json.decode(reply, type=operation.result)
                problem = msgspec.json.decode(reply, type=Error).error
                if problem.code == "still_running":
                    give_up_at = time.monotonic() + self._patience_s
                    continue
                if status != 503:
                    self._answered = at
                    raise ControlError(status, problem.code, problem.message)
                why = problem.message
            except (OSError, HTTPException, msgspec.DecodeError) as error:
                if isinstance(error, ssl.SSLCertVerificationError):
                    untrusted.add(at)
                    if len(untrusted) == len(self._loaders):
                        raise
                why = f"{loader.netloc}: {error}"
            if time.monotonic() > give_up_at:
                raise NoLoaderError(f"no loader answers, so a change may or may not be made: {why}")
            at = (at + 1) % len(self._loaders)
            time.sleep(RETRY_S)

    def _send(
        self, url: SplitResult, verb: str, target: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        timeout = HOLD_S + 5
        connection = HTTPConnection(url.netloc, timeout=timeout)
        if url.scheme == "https":
            connection = HTTPSConnection(url.netloc, timeout=timeout, context=self._trust())
        with closing(connection):
            connection.request(verb, url.path.rstrip("/") + target, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def _trust(self) -> ssl.SSLContext:
        """`ca` may have changed. While it cannot be read, what it last held is trusted."""
        if self._ca:
            with suppress(OSError):
                self._tls = ssl.create_default_context(cafile=self._ca)
        return self._tls

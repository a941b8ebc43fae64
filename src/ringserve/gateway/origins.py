"""Which web pages may use the gateway, by CORS.

- A page can read an answer only if the operator has named its origin, or if it is on localhost and
  there are no API keys.
- A request from any other site's page is refused outright, since a browser sends simple requests
  without asking first.
"""

import re
from collections.abc import Iterable, Mapping

from ringserve.gateway.api.errors import ApiError
from ringserve.system.errors import RingserveError

ANY = "*"
_ORIGIN = re.compile(r"[a-z][a-z0-9+.-]*://(\[[0-9a-f:.]+\]|[a-z0-9._-]+)(:[0-9]{1,5})?")
_LOCAL = re.compile(rb"https?://(localhost|127\.0\.0\.1|\[::1\])(:[0-9]+)?")
_HEADER_NAMES = re.compile(rb"[\w.,\t -]*")
_EXPOSED = (
    b"Access-Control-Expose-Headers: "
    b"Ringserve-Generation, Ringserve-Label, Retry-After, X-Request-Id\r\n"
)


class Origins:
    def __init__(self, names: Iterable[str] = (), *, keys: bool) -> None:
        self._keys = keys
        self._named = {_as_browsers_send(name).encode() for name in names}
        self._any = ANY.encode() in self._named
        if self._any and not keys:
            raise RingserveError(f"--allow-origin '{ANY}' needs --api-keys FILE")

    def headers(self, origin: bytes | None, *, preflight: bool) -> bytes:
        """Return what to add to the response, or raise if the request must be refused."""
        vary = b"Vary: Origin\r\n" if self._named or (origin and not self._keys) else b""
        if origin is None:
            return vary
        if self._any or origin in self._named or (not self._keys and _LOCAL.fullmatch(origin)):
            allowed = ANY.encode() if self._any else origin
            return b"%bAccess-Control-Allow-Origin: %b\r\n%b" % (vary, allowed, _EXPOSED)
        is_site = origin.startswith((b"http:", b"https:", b"null"))
        if preflight or is_site:
            message = "a web page may use this gateway only if --allow-origin names its origin"
            raise ApiError("origin_not_allowed", message)
        return vary


def is_preflight(method: bytes, headers: Mapping[bytes, bytes]) -> bool:
    asks = b"origin" in headers and b"access-control-request-method" in headers
    return method == b"OPTIONS" and asks


def preflight_headers(methods: Iterable[bytes], headers: Mapping[bytes, bytes]) -> bytes:
    """Allow whatever headers the page asks for, since each SDK adds some of its own."""
    names = headers.get(b"access-control-request-headers", b"")
    return (
        b"Access-Control-Allow-Methods: %b\r\n"
        b"Access-Control-Allow-Headers: %b\r\n"
        b"Access-Control-Max-Age: 600\r\n"
    ) % (b", ".join(methods), names if _HEADER_NAMES.fullmatch(names) else b"")


def _as_browsers_send(name: str) -> str:
    origin = name.strip().lower().removesuffix("/")
    if origin != ANY and not _ORIGIN.fullmatch(origin):
        example = "a scheme, a host and perhaps a port, as in https://app.example.com"
        raise RingserveError(f"--allow-origin {name!r}: an origin is {example}")
    for scheme, port in (("http://", ":80"), ("https://", ":443")):
        if origin.startswith(scheme):
            return origin.removesuffix(port)
    return origin

"""Blocking JSON requests over mutual TLS, to etcd's gateway or to a member's own process."""

import http.client
import ssl
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from ringserve.log.errors import StoreError
from ringserve.system.errors import RingserveError
from ringserve.system.files import stamp
from ringserve.system.linux import is_readable

ANSWER_S = 2.0
"""Longer than an election in etcd."""


class NoAnswerError(StoreError):
    """Every host was silent or refused. A write may still have taken effect."""

    failures: Mapping[str, str] = {}
    """By host."""

    @classmethod
    def of(cls, failures: Mapping[str, str]) -> "NoAnswerError":
        error = cls("; ".join(f"{host}: {why}" for host, why in sorted(failures.items())))
        error.failures = failures
        return error


class Credential:
    """`stem`.crt, `stem`.key and the authority.crt beside them, read again when they change."""

    def __init__(self, stem: Path, *, server: bool = False) -> None:
        self._files = stem.with_name("authority.crt"), *map(stem.with_suffix, (".crt", ".key"))
        self._protocol = ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT
        try:
            self._read()
        except OSError as error:
            raise RingserveError(
                f"cannot use the store's certificate {stem}.crt: {error}"
            ) from None

    def _read(self) -> None:
        stamps, (authority, certificate, key) = list(map(stamp, self._files)), self._files
        tls = ssl.SSLContext(self._protocol)
        tls.verify_mode = ssl.CERT_REQUIRED
        tls.load_verify_locations(authority)
        tls.load_cert_chain(certificate, key)
        self._tls, self._stamps = tls, stamps

    def tls(self) -> ssl.SSLContext:
        with suppress(OSError):  # A rotation may have replaced only the key so far.
            if list(map(stamp, self._files)) != self._stamps:
                self._read()
        return self._tls


class Client:
    """Keeps a connection to the host that last answered. One thread uses it at a time."""

    def __init__(self, credential: Credential, hosts: Sequence[str], port: int) -> None:
        self._credential, self._hosts, self._port = credential, deque(hosts), port
        self._link: http.client.HTTPSConnection | None = None

    def ask(self, path: str, within_s: float = ANSWER_S, **request: object) -> Any:
        """Try each host once, for `within_s` each. Bytes are sent as base64, as etcd expects."""
        body, failures = msgspec.json.encode(request), {}
        for _ in range(len(self._hosts)):
            try:
                return self._post(path, body, within_s)
            except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
                failures[self.host] = str(error)
                self.move_on()
        raise NoAnswerError.of(failures)

    @property
    def host(self) -> str:
        """The one that it asks first."""
        return self._hosts[0]

    def move_on(self) -> None:
        self.close()
        self._hosts.rotate(-1)

    def _post(self, path: str, body: bytes, within_s: float) -> Any:
        # An idle connection is readable only if the other end has closed it.
        if not (self._link and self._link.sock) or is_readable(self._link.sock.fileno()):
            self.close()
            self._link = http.client.HTTPSConnection(
                self._hosts[0], self._port, timeout=within_s, context=self._credential.tls()
            )
            self._link.connect()
        self._link.sock.settimeout(within_s)
        self._link.request("POST", f"/v3/{path}", body)
        response = self._link.getresponse()
        answer = msgspec.json.decode(response.read())
        if response.status != 200:
            raise http.client.HTTPException(answer.get("message", response.reason))
        return answer

    def close(self) -> None:
        if self._link:
            self._link.close()

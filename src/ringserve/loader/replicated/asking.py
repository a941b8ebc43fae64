"""Requests to a member's etcd or Patroni, with this member's certificate."""

import http.client
import json
import ssl
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from ringserve.system.files import stamp

ANSWER_S = 2.0
"""Longer than an election in etcd."""


class NoAnswerError(Exception):
    """It is silent, or has refused."""


class Asker:
    def __init__(self, folder: Path) -> None:
        self._files = [folder / name for name in ("authority.crt", "member.crt", "member.key")]
        self._read_certificates()

    def _read_certificates(self) -> None:
        stamps, (authority, certificate, key) = list(map(stamp, self._files)), self._files
        tls = ssl.create_default_context(cafile=authority)
        tls.load_cert_chain(certificate, key)
        self._tls, self._stamps = tls, stamps

    def ask(self, host: str, port: int, path: str, body: Any = None, method: str = "") -> Any:
        """GET, or with a body POST. Return the JSON of the answer, if it has any."""
        with suppress(OSError):  # A rotation may have replaced only the key so far.
            if list(map(stamp, self._files)) != self._stamps:
                self._read_certificates()
        link = http.client.HTTPSConnection(host, port, timeout=ANSWER_S, context=self._tls)
        try:
            with closing(link):
                if body is None:
                    link.request("GET", path)
                else:
                    link.request(method or "POST", path, json.dumps(body))
                response = link.getresponse()
                if response.status != 200:
                    raise NoAnswerError
                is_json = "json" in response.getheader("Content-Type", "")
                return json.load(response) if is_json else None
        except (OSError, http.client.HTTPException) as error:
            raise NoAnswerError from error

    def ask_any(self, hosts: Sequence[str], port: int, path: str, body: Any) -> Any:
        for host in hosts:
            with suppress(NoAnswerError):
                return self.ask(host, port, path, body)
        raise NoAnswerError

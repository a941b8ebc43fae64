"""Requests to a member's etcd or Patroni, with this member's certificate."""

import http.client
import json
import ssl
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

ANSWER_S = 2.0
"""Longer than an election in etcd."""


class NoAnswerError(Exception):
    """It is silent, or has refused."""


class Asker:
    def __init__(self, folder: Path) -> None:
        self._tls = ssl.create_default_context(cafile=folder / "authority.crt")
        self._tls.load_cert_chain(folder / "member.crt", folder / "member.key")

    def ask(self, host: str, port: int, path: str, body: Any = None, method: str = "") -> Any:
        """GET, or with a body POST. Return the JSON of the answer, if it has any."""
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

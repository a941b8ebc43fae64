"""An HTTP client that records everything that one request got, and how it ended."""

import asyncio
import json
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import httptools

from ringserve.proof.history import Chunk, Exchange, Outcome, now
from ringserve.protocol.link import keep_alive

PATIENCE_S = 150.0
"""Silence for this long is a hang. It is well over the time in which a gateway must give up."""


@dataclass(frozen=True)
class Request:
    gateway: str
    body: dict[str, Any]
    tenant: str = ""
    api_key: str = ""
    key: str | None = None
    """The idempotency key."""


class Call(asyncio.Protocol):
    """One request on a connection of its own. Other threads may watch `chunks` grow."""

    def __init__(self, request: Request) -> None:
        self.request = request
        self.chunks: list[Chunk] = []
        self._parser = httptools.HttpResponseParser(self)
        self._headers: dict[bytes, bytes] = {}
        self._unread = b""
        self._heard_at = now()
        self._ending: asyncio.Future[tuple[Outcome, str]] = asyncio.Future()

    async def run(self) -> Exchange:
        request, at, url = self.request, now(), urlsplit(self.request.gateway)
        try:
            transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: self, url.hostname or "", url.port or 80
            )
        except OSError as error:
            self._end("broken", str(error))
        else:
            # A gateway that loses power tells nobody, and would be taken for one that hangs.
            keep_alive(transport.get_extra_info("socket"))
            transport.write(self._encode(url.netloc))
            while not self._ending.done():
                await asyncio.wait([self._ending], timeout=self._heard_at + PATIENCE_S - now())
                if now() > self._heard_at + PATIENCE_S:
                    self._end("hung")
            transport.abort()
        outcome, error_code = self._ending.result()
        return Exchange(
            at=at,
            ended_at=now(),
            gateway=request.gateway,
            body=request.body,
            outcome=outcome,
            chunks=tuple(self.chunks),
            status=self._parser.get_status_code() if self._headers else 0,
            generation=_number(self._headers.get(b"ringserve-generation", b"").decode()),
            tenant=request.tenant,
            key=request.key,
            error=error_code,
            retry_after=b"retry-after" in self._headers,
        )

    def hang_up(self) -> None:
        self._end("hung_up")

    def _encode(self, host: str) -> bytes:
        request, body = self.request, json.dumps(self.request.body).encode()
        lines = [
            f"POST /v1/{'chat/' if 'messages' in request.body else ''}completions HTTP/1.1",
            f"Host: {host}",
            "Content-Type: application/json",
            f"Content-Length: {len(body)}",
            *([f"Authorization: Bearer {request.api_key}"] if request.api_key else []),
            *([f"Idempotency-Key: {request.key}"] if request.key else []),
        ]
        return "\r\n".join([*lines, "", ""]).encode() + body

    def _end(self, outcome: Outcome, error: str = "") -> None:
        if not self._ending.done():
            self._ending.set_result((outcome, error))

    @property
    def _streams(self) -> bool:
        return self._headers.get(b"content-type", b"").startswith(b"text/event-stream")

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self._end("cut", f"unreadable: {error.__context__ or error!r}")

    def connection_lost(self, exc: Exception | None) -> None:
        # With no framing of its own, a body ends with its connection, and so looks whole.
        framed = self._headers.keys() & {b"content-length", b"transfer-encoding"}
        self._end("cut" if self.chunks and not framed else "broken", repr(exc or "closed"))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_body(self, data: bytes) -> None:
        self._unread += data
        if not self._streams:
            return
        *events, self._unread = self._unread.split(b"\n\n")
        for line in (line for event in events for line in event.splitlines()):
            if line == b"data: [DONE]":
                self._end("complete")
            elif line.startswith(b"data: ") and not self._ending.done():
                self._take(json.loads(line[6:]), "error")

    def on_message_complete(self) -> None:
        if not self._streams and not self._ending.done():
            self._take(json.loads(self._unread), "refused")
        self._end("cut" if self._streams else "complete")

    def _take(self, said: dict[str, Any], failure: Outcome) -> None:
        self._heard_at = now()
        if "error" in said:
            self._end(failure, said["error"].get("code") or "")
            return
        choice, usage = (said["choices"] or [{}])[0], said.get("usage")
        message = choice.get("delta") or choice.get("message") or {}
        tokens = usage and (
            usage["prompt_tokens"],
            usage["prompt_tokens_details"]["cached_tokens"],
            usage["completion_tokens"],
        )
        self.chunks.append(
            Chunk(
                at=self._heard_at,
                text=message.get("content") or choice.get("text") or "",
                generation=_number(said.get("system_fingerprint", "").removeprefix("generation-")),
                completion=said["id"],
                finish_reason=choice.get("finish_reason"),
                tokens=tokens,
            )
        )


def _number(text: str) -> int | None:
    return int(text) if text.isdecimal() else None

"""The recording client, with the shipped transport's rules for leaving a gateway and resuming.

The transport itself costs too much for one process to hold hundreds of streams and time them.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from dataclasses import replace
from urllib.parse import urlsplit

from ringserve.client.failover import LOOK_S, PORT_CLOSED, QUIET_S, SILENT_S, Attempts, Gateways
from ringserve.proof.client import Call, Client
from ringserve.proof.history import Exchange, now


class Stream(Call):
    moved_at = 0.0
    """When the stream last moved to another ring, by the ids of its events."""


class ResumingClient:
    def __init__(
        self, client: Client, urls: Iterable[str], abandoned: Callable[[Exchange], None]
    ) -> None:
        """`abandoned` gets each try that brought no event, which is a request of its own."""
        self._client = client
        self._gateways = Gateways(urls, _status_of)
        self._abandoned = abandoned

    async def run(self, call: Stream) -> Exchange:
        """Record all tries as one exchange, as the transport's caller would see them."""
        attempts = Attempts(self._gateways)
        call.request = replace(call.request, gateway=attempts.url, with_copy=attempts.body)
        try:
            while True:
                got = await self._try(call, attempts)
                has_failed = got.outcome in ("broken", "cut")
                may_pass = has_failed or attempts.may_pass(got.status)
                if not (may_pass and await attempts.move_on(0 if has_failed else got.status)):
                    break
                if call.chunks:
                    call.resumes += 1
                else:
                    self._abandoned(got)
            call.end(
                "error" if call.chunks and got.outcome == "refused" else got.outcome, got.error
            )
        finally:
            call.last_event_id = attempts.last_event_id
            call.hang_up()
        return call.ended.result()

    async def _try(self, whole: Stream, attempts: Attempts) -> Exchange:
        call = Call(replace(whole.request, gateway=attempts.url, event_id=attempts.last_event_id))
        call.chunks = whole.chunks
        read_at = 0.0

        def sift(data: bytes) -> bytes:
            nonlocal read_at
            if call.ended.done():  # Nothing records these events, so the next try must repeat them.
                return b""
            read_at = now()
            ring = attempts.last_event_id.split(".")[2:3]
            events = attempts.whole_events(data)
            if ring and ring != attempts.last_event_id.split(".")[2:3]:
                whole.moved_at = read_at
            return events

        call.sift = sift
        running = asyncio.create_task(self._client.run(call))
        try:
            if await self._gateways.outlasts(attempts.url, call.answered):
                read_at = now()
            if not call.request.event_id:
                whole.status, whole.headers = call.status, call.headers
            while not call.ended.done() and (quiet_s := now() - read_at) < SILENT_S:
                if attempts.is_forsaken(quiet_s):
                    break
                await asyncio.wait([call.ended], timeout=max(LOOK_S, QUIET_S - quiet_s))
            call.end("broken", "silent")
        finally:
            running.cancel()
        return call.ended.result()


async def _status_of(url: str) -> int:
    parts = urlsplit(url)
    with suppress(OSError, IndexError):
        try:
            reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
        except ConnectionRefusedError:
            return PORT_CLOSED
        with closing(writer):
            writer.write(f"GET {parts.path} HTTP/1.0\r\n\r\n".encode())
            return int((await reader.readline()).split()[1])
    return 0

"""Decides when bytes for a client reach its socket.

A send costs more than all else that is done for a token, so sends are what a busy gateway saves.
Output goes at the end of the event loop's turn: a gateway that has fallen behind reads several of a
stream's tokens in one turn, and gets cheaper just when it must catch up. Past `BUSY_EVENTS_PER_S`,
a stream is also sent to only once in `HOLD_S`. Its first and last tokens never wait.
"""

import asyncio
import ssl

from ringserve import clock
from ringserve.web.tls import Tls

BUSY_EVENTS_PER_S = 10_000
HOLD_S = 0.05
RATE_WINDOW_S = 0.5
PIECE_BYTES = 16 << 10
"""This much is sent at once, so that a writer soon learns of a client that is not reading."""


class Output:
    __slots__ = ("data", "sent_at", "tls", "transport")

    def __init__(self, transport: asyncio.Transport, tls: Tls | None) -> None:
        self.transport = transport
        self.tls = tls
        self.data = b""
        self.sent_at = 0.0

    def flush(self) -> None:
        data = self.data
        self.data = b""
        if data and not self.transport.is_closing():
            try:
                self.transport.write(self.tls.encrypt(data) if self.tls else data)
            except ssl.SSLError:
                self.transport.abort()


class Flusher:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._soon: list[Output] = []
        self._later: list[Output] = []
        self._events = 0
        self._counted_from = clock.now()
        self._busy = False

    def write(self, output: Output, data: bytes) -> None:
        output.data += data
        self._send_soon(output)

    def stream(self, output: Output, data: bytes) -> None:
        """Write something that may wait a moment."""
        self._events += 1
        is_due = bool(output.data)
        output.data += data
        if len(output.data) >= PIECE_BYTES:
            output.flush()
        elif is_due:
            return
        elif self._busy and clock.now() - output.sent_at < HOLD_S:
            if not self._later:
                self._loop.call_later(HOLD_S, self._flush, self._later)
            self._later.append(output)
        else:
            self._send_soon(output)

    def _send_soon(self, output: Output) -> None:
        if not self._soon:
            self._loop.call_soon(self._flush, self._soon)
        self._soon.append(output)

    def _flush(self, outputs: list[Output]) -> None:
        now = clock.now()
        for output in outputs:
            output.sent_at = now
            output.flush()
        outputs.clear()
        if (elapsed_s := now - self._counted_from) >= RATE_WINDOW_S:
            self._busy = self._events > BUSY_EVENTS_PER_S * elapsed_s
            self._events = 0
            self._counted_from = now

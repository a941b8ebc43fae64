"""Decides when bytes for a client reach its socket.

A send costs more than all else that is done for a token, so sends are what a busy gateway saves.
Output goes at the end of the event loop's turn: a gateway that has fallen behind reads several of a
stream's tokens in one turn, and gets cheaper just when it must catch up. Past `BUSY_EVENTS_PER_S`,
a stream is also sent to only once in `HOLD_S`. Its first and last tokens never wait.

A connection is blocked for as long as the kernel has not sent all that it was given. The kernel
outlives this process, and what it then sends nobody can count. So it is left at most one send.
"""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress

from ringserve.gateway.web.tls import Tls
from ringserve.gateway.web.turns import Turns
from ringserve.gateway.web.unsent import Unsent, stop_sending
from ringserve.system import clock

BUSY_EVENTS_PER_S = 10_000
HOLD_S = 0.05
RATE_WINDOW_S = 0.5
SEND_BYTES = 16 << 10
"""This much is sent at once, so that a writer soon learns of a client that is not reading."""
_TCP_CLOSE = 7
_TCP_INFO = struct.Struct("24xI92xQ16xI52xQQ")
"""`unacked`, `bytes_acked`, `notsent_bytes`, `bytes_sent` and `bytes_retrans` of `tcp_info`."""


class Output:
    __slots__ = (
        "_block",
        "_file",
        "_flushed",
        "_marks",
        "_sent",
        "_unsent",
        "_written",
        "data",
        "sent_at",
        "tls",
        "tokens",
        "transport",
    )

    def __init__(
        self,
        transport: asyncio.Transport,
        tls: Tls | None,
        unsent: Unsent,
        block: Callable[[], None],
        sent: Callable[[], None],
    ) -> None:
        """`block` is called if the kernel cannot send all at once, and `sent` when it has."""
        self.transport = transport
        self.tls = tls
        self.data = b""
        self.sent_at = 0.0
        self._unsent, self._block, self._sent = unsent, block, sent
        self._file = -1
        """Its socket's number, once that has been watched."""
        self._written = 0
        self.begin()

    def begin(self) -> None:
        """Count the tokens of another response."""
        self.tokens = self._flushed = 0
        self._marks: list[tuple[int, int]] = []
        """Where each send and event began that may not have left, and the tokens before it."""

    def count(self, tokens: int) -> None:
        """The response has this many with the bytes that come next."""
        if self.data:  # Under TLS they begin a little later.
            self._marks.append((self._written + len(self.data), self.tokens))
        self.tokens = tokens

    def close(self) -> None:
        self._unsent.forget(self._file)
        del self._block, self._sent  # They refer back to the connection.

    def is_waiting(self) -> bool:
        """Whether anything that was flushed has yet to leave. Then the connection will be told."""
        if self.transport.get_write_buffer_size():
            return True
        sock = self.transport.get_extra_info("socket")
        if self._unsent.watch(sock, self._sent):
            self._file = sock.fileno()
            self._block()
            return True
        if not self.data:
            self._marks.clear()
        return False

    def freeze(self) -> None:
        """Have the kernel send no more, so that a count holds until the socket is closed."""
        stop_sending(self.transport.get_extra_info("socket"))

    def progress(self) -> tuple[int, int, int, int]:
        """The segments on the way, and the bytes acknowledged, waiting, and sent at least once."""
        try:
            sock = self.transport.get_extra_info("socket")
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        except OSError:  # It has just been closed.
            return 0, 0, 0, self._written
        # Before Linux 4.19 the last two are missing: anything may have been sent, with no repeats.
        info = info.ljust(_TCP_INFO.size - 8, b"\xff").ljust(_TCP_INFO.size, b"\0")
        on_the_way, acknowledged, waiting, sent, repeated = _TCP_INFO.unpack(info)
        return on_the_way, acknowledged, waiting, max(acknowledged, sent - repeated)

    def is_broken(self) -> bool:
        """Whether the kernel has ended the connection, and so will send no more."""
        with suppress(OSError):  # It has just been closed.
            sock = self.transport.get_extra_info("socket")
            return bool(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_CLOSE)
        return False

    def tokens_sent(self) -> int | None:
        """The most that can have left this machine, or None if everything has."""
        if self._marks:
            _, _, waiting, at_most = self.progress()
            # A transport forgets its own buffer at a reset. Then the kernel's count is the lower.
            sent = min(self._written - self.transport.get_write_buffer_size() - waiting, at_most)
            if sent < self._written:
                return min([self._flushed, *(tokens for at, tokens in self._marks if at >= sent)])
        return self.tokens_flushed()

    def tokens_flushed(self) -> int | None:
        """Those that the transport has taken, or None if that is all of them."""
        return self._flushed if self.tokens > self._flushed else None

    def flush(self) -> None:
        data = self.data
        self.data = b""
        if not data or self.transport.is_closing():
            return
        try:
            data = self.tls.encrypt(data) if self.tls else data
        except ssl.SSLError:
            self.transport.abort()
            return
        was_watched = self._unsent.forget(self._file)  # A watched socket takes no more.
        self.transport.write(data)
        if not self.transport.is_closing():
            self._marks.append((self._written, self._flushed))
            self._written += len(data)
            self._flushed = self.tokens
            if not self.is_waiting() and was_watched:
                asyncio.get_running_loop().call_soon(self._sent)


class Flusher:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._soon: list[Output] = []
        self._later: list[Output] = []
        self._events = 0
        self._counted_from = clock.now()
        self._busy = False
        self.turns = Turns()
        self.unsent = Unsent()

    def write(self, output: Output, data: bytes) -> None:
        output.data += data
        self._send_soon(output)

    def stream(self, output: Output, data: bytes) -> None:
        """Write something that may wait a moment."""
        self._events += 1
        is_due = bool(output.data)
        output.data += data
        if len(output.data) >= SEND_BYTES:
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

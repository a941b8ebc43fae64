"""The threads that move a link's records between shared memory and its sockets.

- They only copy, encrypt and report. The event loop decides what is sent, and fences what arrives.
- Between machines, records are encrypted and dealt out in turn to several TCP sockets, since many
  networks limit what one connection may carry. On one machine they cross a Unix socket as they are.
- An idle link carries padding, so that its receiver can tell it from a stuck one. While rows are
  about, it does so often enough for the receiver to see each wait for a lost packet.
- Nothing comes back. Neither end holds a key for the other direction.
- `stop` shuts the sockets before it returns. So a buffer that is reused afterwards cannot reach the
  other end, even if a thread was still reading it.
"""

import os
import socket
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

from setproctitle import setthreadtitle

from ringserve.host.net._pump import Reader, Writer
from ringserve.host.net.cipher import decrypting, encrypting
from ringserve.host.net.gaps import SHORT_S, STEADY_S, Gaps
from ringserve.host.net.meter import Meter
from ringserve.host.net.records import Record, new_outbox, order_for
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.health import FULL_SIZE_BYTES, PAD_S, Intake
from ringserve.protocol.ring import Batch
from ringserve.protocol.tcp import set_patience
from ringserve.system import clock
from ringserve.system.linux import Descriptor, wake_on_time

STEADY_FOR_S = 2.0
"""After the last batch that was no probe."""
LOCAL_BUFFER_BYTES = 4 << 20


def shut_down(sockets: Sequence[socket.socket]) -> None:
    for sock in sockets:
        with suppress(OSError):  # Or the kernel would send to a dead host for a day.
            set_patience(sock, for_pause=False)
        with suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)


class _Thread:
    def __init__(self, sockets: Sequence[socket.socket], ended: Callable[[str], object]) -> None:
        self.sockets = sockets
        self._ended = ended
        self._stopping = False
        self._stopped = threading.Event()

    def start(self) -> None:
        try:
            threading.Thread(target=self.run, daemon=True).start()
        except RuntimeError as error:  # At the limit on tasks, lose one link and not the host.
            raise LinkError(f"cannot start a thread: {error}") from error

    def stop(self) -> None:
        self._stopping = True
        shut_down(self.sockets)
        self._stopped.set()

    def run(self) -> None:
        why = "its thread failed"
        try:
            for sock in self.sockets:
                sock.setblocking(True)
            self._run()
        except (OSError, BufferError, LinkError) as error:
            why = str(error)
        finally:
            if not self._stopping:
                self._ended(why)
            self._stopped.wait()  # Until then, the event loop may use the sockets' numbers.
            for sock in self.sockets:
                sock.close()

    def _run(self) -> None:
        raise NotImplementedError


class Destination(Protocol):
    """What a receiver fills. See `Inbox`."""

    def destination(self, kind: int, ticket: int, size: int) -> memoryview: ...
    def nearly_whole(self, ticket: int) -> None: ...
    def received(self, record: Record) -> None: ...
    def close(self) -> None: ...


class Sender(_Thread):
    """Its thread needs no interpreter, so a busy event loop cannot hold it up."""

    def __init__(
        self,
        sockets: Sequence[socket.socket],
        secret: bytes | None,
        flags: ReadyFlags | None,
        meter: Meter,
        sent: Callable[[int, float], object],
        ended: Callable[[str], object],
    ) -> None:
        super().__init__(sockets, ended)
        self.pads = False
        """It fills idle time with padding, until the meter wants no more."""
        self.news = Descriptor(os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC))
        """It is readable while there is something to `collect`."""
        self._meter = meter
        self._is_remote = bool(secret)
        self._sent = sent
        self._outbox = new_outbox(flags.memory if flags else None)
        self._writer = Writer(tuple(sockets), encrypting(secret))
        self.collect()
        if not secret:
            sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)

    def send(self, ticket: int, batch: Batch, frame: memoryview, flag: int) -> None:
        steady_until = 0 if batch.probe else clock.now() + STEADY_FOR_S
        self._outbox.add(ticket, *order_for(batch, frame, flag, self._meter.rate), steady_until)

    def collect(self) -> None:
        """Tell the meter what has crossed, and call `sent` for each batch that has left."""
        meter = self._meter
        with suppress(BlockingIOError):
            os.eventfd_read(self.news.number)
        tickets, readings = self._outbox.take_news()
        for reading in readings:
            meter.observe(*reading)
        # Only a link between machines that is in use is worth its padding.
        may_pad = self.pads or (self._is_remote and tickets)
        padding_bytes = meter.padding_bytes(clock.now()) if may_pad else 0
        self.pads = padding_bytes > 0
        self._outbox.pace(meter.record_bytes, meter.window_bytes, meter.rate, padding_bytes)
        for ticket in tickets:
            self._sent(ticket, meter.byte_s)

    def stop(self) -> None:
        super().stop()
        self._outbox.close()

    def _run(self) -> None:
        setthreadtitle("row sender")
        wake_on_time()
        self._writer.serve(self._outbox, self.news.number, FULL_SIZE_BYTES, PAD_S, STEADY_S)


class Receiver(_Thread):
    def __init__(
        self,
        sockets: Sequence[socket.socket],
        secret: bytes | None,
        inbox: Destination,
        ended: Callable[[str], object],
    ) -> None:
        super().__init__(sockets, ended)
        self._reader = Reader(tuple(sockets), decrypting(secret), SHORT_S)
        self._inbox = inbox
        self._gaps = Gaps()

    @property
    def intake(self) -> Intake:
        return Intake(self._reader.records(), self._gaps.stalled_s)

    def _run(self) -> None:
        inbox = self._inbox
        calls = inbox.destination, inbox.nearly_whole, self._gaps.waited
        try:
            while True:
                inbox.received(Record(*self._reader.read(*calls)))
        finally:
            inbox.close()

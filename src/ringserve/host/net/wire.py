"""The threads that move a link's records between shared memory and its sockets.

- They only copy, encrypt and report. The event loop decides what is sent, and fences what arrives.
- Between machines, records are encrypted and dealt out in turn to several TCP sockets, since many
  networks limit what one connection may carry. On one machine they cross a Unix socket as they are.
- An idle link carries padding, so that its receiver can tell it from a stuck one. While rows are
  about, it does so often enough for the receiver to see each wait for a lost packet.
- Only receipts come back. Neither end holds a key for the other direction.
- `stop` shuts the sockets before it returns. So a buffer that is reused afterwards cannot reach the
  other end, even if a thread was still reading it.
"""

import os
import socket
import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

from cryptography.exceptions import InvalidTag

from ringserve.host.net._pump import MAX_RECORD_BYTES, PADDING, Reader, Writer
from ringserve.host.net.cipher import decrypting, encrypting
from ringserve.host.net.gaps import SHORT_S, STEADY_S, Gaps
from ringserve.host.net.meter import Meter
from ringserve.host.net.records import IDLE_PADDING, Outbox, Record, Turn
from ringserve.host.stage.flags import Outcome, ReadyFlags
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.health import PAD_S, Intake
from ringserve.protocol.ring import Batch
from ringserve.protocol.tcp import set_patience
from ringserve.system import clock
from ringserve.system.linux import Descriptor, wake_on_time

STEADY_FOR_S = 2.0
"""After the last batch that was no probe."""
POLL_S = 0.005
"""The longest sleep of a sender that has work which it cannot send."""
LOCAL_BUFFER_BYTES = 4 << 20
_PADDING = Record(PADDING, False, 0, memoryview(bytes(MAX_RECORD_BYTES)))

Handed = tuple[int, Batch, memoryview, int]
"""A batch's ticket, header, frame and ready flag."""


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
        except InvalidTag:
            why = "its bytes were changed on the way"
        finally:
            if not self._stopping:
                with suppress(OSError):  # The agent may have hung up on a sender's process.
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


class Orders(Protocol):
    """Where a sender gets its batches."""

    def fileno(self) -> int:
        """It is readable while there is something to take."""

    def take(self) -> Handed | None: ...


class Handover:
    """`Orders` from another thread of this process."""

    def __init__(self) -> None:
        self._bell = Descriptor(os.eventfd(0, os.EFD_SEMAPHORE | os.EFD_CLOEXEC))
        self._handed: deque[Handed | None] = deque()

    def fileno(self) -> int:
        return self._bell.number

    def put(self, handed: Handed | None) -> None:
        self._handed.append(handed)
        os.eventfd_write(self._bell.number, 1)

    def take(self) -> Handed | None:
        os.eventfd_read(self._bell.number)
        return self._handed.popleft()


class Sender(_Thread):
    def __init__(
        self,
        sockets: Sequence[socket.socket],
        secret: bytes | None,
        flags: ReadyFlags,
        meter: Meter,
        sent: Callable[[int, float], object],
        ended: Callable[[str], object],
        orders: Orders | None = None,
    ) -> None:
        """Without `orders`, it gets its batches from `send`."""
        super().__init__(sockets, ended)
        self.pads = False
        """It fills idle time with padding, until the meter wants no more."""
        self._meter = meter
        self._is_remote = bool(secret)
        self._flags = flags
        self._sent = sent
        self._outbox = Outbox(flags)
        self._handover = Handover()
        self._orders = orders or self._handover
        self._pad_at = 0.0
        self._steady_until = 0.0
        self._writer = Writer(tuple(sockets), encrypting(secret), self._orders.fileno())
        if not secret:
            sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)

    def send(self, ticket: int, batch: Batch, frame: memoryview, flag: int) -> None:
        self._handover.put((ticket, batch, frame, flag))

    def stop(self) -> None:
        super().stop()
        self._handover.put(None)

    def _run(self) -> None:
        wake_on_time()
        meter, writer = self._meter, self._writer
        while not self._stopping:
            writer.pace(meter.record_bytes, meter.window_bytes, meter.rate)
            self._take_orders()
            self._take_turn(clock.now())
            for reading in writer.take_readings():
                meter.observe(*reading)

    def _take_orders(self) -> None:
        while self._writer.has_orders():
            if handed := self._orders.take():
                self._outbox.add(*handed)
                if not handed[1].probe:
                    self._steady_until = clock.now() + STEADY_FOR_S

    def _take_turn(self, now: float) -> None:
        writer = self._writer
        turn = self._outbox.next_turn(self._meter.rate, writer.backlog(), now) or self._padding(now)
        if turn is None:
            writer.rest(now + POLL_S if self._outbox else self._pad_at)
            return
        run, yields, flag = turn
        steady = now < self._steady_until
        if flag and self._flags.wait(flag) is not Outcome.SET:
            return
        size = writer.write(run, steady, yields, flag != 0)
        if size:
            self._pad_at = now + (STEADY_S if steady else PAD_S)
        if run.kind != PADDING and self._outbox.wrote(run, size, now):
            self._sent(run.ticket, self._meter.byte_s)
            # Only a link between machines that is in use is worth its padding.
            self.pads = self._is_remote

    def _padding(self, now: float) -> Turn | None:
        self.pads = self.pads and self._meter.wants_padding(now)
        if self.pads or now >= self._pad_at:
            return Turn(_PADDING if self.pads else IDLE_PADDING, yields=True)
        return None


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

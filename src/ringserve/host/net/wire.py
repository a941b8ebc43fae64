"""The threads that move a link's records between shared memory and its sockets.

- They only copy, encrypt and report. The event loop decides what is sent, and fences what arrives.
- Between machines, records are encrypted and dealt out in turn to several TCP sockets, since many
  networks limit what one connection may carry. On one machine they cross a Unix socket as they are.
- An idle link carries padding, so that its receiver can tell it from a stuck one. While rows are
  about, it does so often enough for the receiver to see each wait for a lost packet.
- Rows go one way. Neither end holds a key for the other direction.
- `stop` shuts the sockets before it returns. So a buffer that is reused afterwards cannot reach the
  other end, even if a thread was still reading it.
"""

import fcntl
import itertools
import queue
import socket
import struct
import termios
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

from ringserve.host.net.cipher import TAG_BYTES, Decryptor, Encryptor
from ringserve.host.net.gaps import STEADY_S, Gaps
from ringserve.host.net.meter import MIN_WINDOW_BYTES, Meter
from ringserve.host.net.records import (
    ABORT,
    IDLE_PADDING,
    LAST_ROWS,
    MAX_RECORD_BYTES,
    PADDING,
    Outbox,
    Record,
)
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.health import PAD_S, Intake
from ringserve.protocol.ring import LEAD_S, Batch, Lane
from ringserve.protocol.tcp import set_patience
from ringserve.system import clock
from ringserve.system.linux import wake_on_time

PREFIX = struct.Struct("<B??xIQ")
"""Of each record: its kind, whether it announces, whether the next one follows within `STEADY_S`,
the size of its body, and its ticket."""
STEADY_FOR_S = 2.0
"""After the last batch that was no probe."""
ANNOUNCE_S = LEAD_S / 2
"""How long before its last byte a batch is announced."""
POLL_S = 0.005
"""The longest sleep of a sender that has work which it cannot send."""
LOCAL_BUFFER_BYTES = 4 << 20
_INT = struct.Struct("i")
_ZEROS = memoryview(bytes(MAX_RECORD_BYTES))


def backlog_bytes(sock: socket.socket) -> int:
    """What was written, and is not yet acknowledged. On a Unix socket, not yet read.

    gVisor does not say. There the socket's buffer is the window, and full buffers set the pace.
    """
    try:
        return int(_INT.unpack(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(_INT.size)))[0])
    except OSError:
        return 0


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
        for sock in self.sockets:
            sock.setblocking(True)
        try:
            threading.Thread(target=self._main, daemon=True).start()
        except RuntimeError as error:  # At the limit on tasks, lose one link and not the host.
            raise LinkError(f"cannot start a thread: {error}") from error

    def stop(self) -> None:
        self._stopping = True
        shut_down(self.sockets)
        self._stopped.set()

    def _main(self) -> None:
        why = "its thread failed"
        try:
            self._run()
        except (OSError, BufferError, LinkError) as error:
            why = str(error)
        finally:
            if not self._stopping:
                with suppress(OSError):  # The agent may have hung up on a sender's process.
                    self._ended(why)
            self._stopped.wait()  # Until then, the event loop may use the sockets' numbers.
            for sock in self.sockets:
                sock.close()

    def _run(self) -> None:
        raise NotImplementedError


class Writer:
    """Puts records on a link's blocking sockets, one socket after the other."""

    def __init__(self, sockets: Sequence[socket.socket], encryptor: Encryptor | None) -> None:
        self._sockets = itertools.cycle(sockets)
        self._encryptor = encryptor
        size = PREFIX.size + MAX_RECORD_BYTES + TAG_BYTES if encryptor else 0
        self._encrypted = memoryview(bytearray(size))

    def write(self, record: Record, steady: bool = False) -> int:
        """Return the record's size on the wire."""
        body = record.body
        prefix = PREFIX.pack(record.kind, record.announces, steady, len(body), record.ticket)
        sock = next(self._sockets)
        if self._encryptor:
            whole = self._encrypted[: PREFIX.size + len(body) + TAG_BYTES]
            whole[: PREFIX.size] = prefix
            self._encryptor.encrypt(whole[: PREFIX.size], body, whole[PREFIX.size :])
            sock.sendall(whole)
            return len(whole)
        size = PREFIX.size + len(body)
        if (count := sock.sendmsg((prefix, body))) < size:  # A signal has cut it short.
            sock.sendall((prefix + body)[count:])
        return size


class Destination(Protocol):
    """What a receiver fills. See `Inbox`."""

    def destination(self, kind: int, ticket: int, size: int) -> memoryview: ...
    def received(self, record: Record) -> None: ...
    def close(self) -> None: ...


class Sender(_Thread):
    def __init__(
        self,
        sockets: Sequence[socket.socket],
        encryptor: Encryptor | None,
        flags: ReadyFlags,
        meter: Meter,
        sent: Callable[[int, float], object],
        ended: Callable[[str], object],
    ) -> None:
        super().__init__(sockets, ended)
        self.meter = meter
        self._encryptor = encryptor
        self._flags = flags
        self._sent = sent
        self._outbox = Outbox(flags)
        self._handed: queue.SimpleQueue[tuple[int, Batch, memoryview, int] | None]
        self._handed = queue.SimpleQueue()
        self._written = 0
        self._pad_at = 0.0
        self._steady_until = 0.0
        self._backlog = 0
        """At most this many written bytes are unacknowledged."""
        self._unlooked = 0
        """Bytes written since the last look at the backlog."""
        self.pads = False
        """It fills idle time with padding, until the meter wants no more."""
        self._writer = Writer(sockets, encryptor)
        if not encryptor:
            sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)

    def send(self, ticket: int, batch: Batch, frame: memoryview, flag: int) -> None:
        if not batch.probe:
            self._steady_until = clock.now() + STEADY_FOR_S
        self._handed.put((ticket, batch, frame, flag))

    def stop(self) -> None:
        super().stop()
        self._handed.put(None)

    def _run(self) -> None:
        wake_on_time()
        meter = self.meter
        while True:
            while not self._handed.empty():
                self._take(None)
            has_room = self._backlog < meter.window_bytes
            lead_bytes = int(meter.rate * ANNOUNCE_S)
            record = self._outbox.next_record(meter.record_bytes, lead_bytes, has_room, clock.now())
            if record is None and has_room and self._should_pad():
                record = Record(PADDING, False, 0, _ZEROS[: meter.record_bytes])
            if record is None and has_room and clock.now() >= self._pad_at:
                record = IDLE_PADDING
            if record is None:
                self._rest()
                continue
            self._write(record)
            if record.kind in (LAST_ROWS, ABORT):
                self._sent(record.ticket, meter.byte_s)
                # Only a link between machines that is in use is worth its padding.
                self.pads = self._encryptor is not None
            if self._unlooked >= meter.window_bytes // 2:
                self._look(has_work=True)

    def _should_pad(self) -> bool:
        self.pads = self.pads and self.meter.wants_padding(clock.now())
        return self.pads and not self._outbox.due_flag

    def _rest(self) -> None:
        """Nothing may be written now. Sleep until that may have changed."""
        has_work = self.pads or self._outbox.holds(Lane.PREFILL)
        if flag := self._outbox.due_flag:
            self._flags.wait(flag)
            self._look(has_work=False)
        elif self._backlog >= MIN_WINDOW_BYTES:
            if not self._unlooked:
                excess = max(self._backlog - self.meter.window_bytes, self.meter.window_bytes / 2)
                self._take(min(excess / self.meter.rate, POLL_S))
            self._look(has_work or self._unlooked > 0)
        else:
            idle_s = max(self._pad_at - clock.now(), POLL_S)
            self._take(POLL_S if has_work or self._outbox.holds(Lane.DECODE) else idle_s)
            # Unacknowledged bytes are few, so they are not worth a system call on this path.
            self.meter.observe(self._written, False, clock.now())
            self._unlooked = 0

    def _take(self, within_s: float | None) -> None:
        with suppress(queue.Empty):
            handed = self._handed.get(timeout=within_s)
            if handed is None:
                raise LinkError("this end closed it")
            self._outbox.add(*handed)

    def _look(self, has_work: bool) -> None:
        """Ask the kernel how much is still unacknowledged."""
        self._backlog = sum(map(backlog_bytes, self.sockets))
        self._unlooked = 0
        was_busy = has_work or self._backlog >= MIN_WINDOW_BYTES
        self.meter.observe(self._written - self._backlog, was_busy, clock.now())

    def _write(self, record: Record) -> None:
        now = clock.now()
        steady = now < self._steady_until
        self._pad_at = now + (STEADY_S if steady else PAD_S)
        size = self._writer.write(record, steady)
        self._written += size
        self._backlog += size
        self._unlooked += size


class Receiver(_Thread):
    def __init__(
        self,
        sockets: Sequence[socket.socket],
        decryptor: Decryptor | None,
        inbox: Destination,
        ended: Callable[[str], object],
    ) -> None:
        super().__init__(sockets, ended)
        self._decryptor = decryptor
        self._inbox = inbox
        self.intake = Intake()

    def _run(self) -> None:
        prefix = memoryview(bytearray(PREFIX.size))
        encrypted = memoryview(bytearray(MAX_RECORD_BYTES + TAG_BYTES if self._decryptor else 0))
        gaps = Gaps()
        try:
            for sock in itertools.cycle(self.sockets):
                _fill(sock, prefix)
                kind, announces, steady, size, ticket = PREFIX.unpack(prefix)
                gaps.record_came(steady, clock.now())
                if size > MAX_RECORD_BYTES:
                    raise LinkError(f"a record of {size} bytes is over the limit")
                body = self._inbox.destination(kind, ticket, size)
                if self._decryptor:
                    _fill(sock, encrypted[: size + TAG_BYTES])
                    self._decryptor.decrypt(prefix, encrypted[: size + TAG_BYTES], body)
                else:
                    _fill(sock, body)
                self._inbox.received(Record(kind, announces, ticket, body))
                self.intake = Intake(self.intake.records + 1, gaps.stalled_s)
                del body  # On an idle link it would keep a closed ring's memory mapped.
        finally:
            self._inbox.close()


def _fill(sock: socket.socket, view: memoryview) -> None:
    while view:
        count = sock.recv_into(view, 0, socket.MSG_WAITALL)
        if not count:
            raise LinkError("the other end closed it")
        view = view[count:]

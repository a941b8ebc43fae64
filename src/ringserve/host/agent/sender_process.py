"""Runs the sender of a link between machines in a process of its own.

Encrypting and sending at 10 Gbit/s takes most of a core, in steps of 0.2 ms. The cipher needs the
interpreter at each step, so as a thread the sender would wait for a busy head
(journal/decisions/links.md).

- The process gets the sockets, the secret and the shared memory, and then only orders to transmit.
  It sends nothing that the core has not handed to it.
- The agent keeps its own copies of the sockets, so it can stop the wire at once.
- If the process ends, so does the link. If it hangs, the other end drops the link, for want of
  padding. Either way the link is dialled again.
"""

import socket
from collections.abc import Callable, Sequence

import msgspec

from ringserve.host.agent.children import Children
from ringserve.host.agent.link import Transmit
from ringserve.host.agent.mail import Mail
from ringserve.host.agent.pool import Pool
from ringserve.host.net import sender_main as wire
from ringserve.host.net.wire import shut_down
from ringserve.host.stage.flags import ReadyFlags
from ringserve.host.stage.messages import SendRows
from ringserve.protocol.fence import RingId
from ringserve.system.linux import is_readable

_encode = msgspec.msgpack.Encoder().encode
_REPORT = msgspec.msgpack.Decoder(wire.Sent | wire.Ended)


class SenderProcess:
    def __init__(
        self,
        children: Children,
        mail: Mail,
        flags: ReadyFlags,
        sockets: Sequence[socket.socket],
        start: wire.Start,
        sent: Callable[[int, float], None],
        ended: Callable[[str], None],
    ) -> None:
        self._mail = mail
        self._sockets = sockets
        self._is_live = True
        self._sent = sent
        self._ended = ended
        self._mapped: set[RingId] = set()
        self._channel, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            shared = theirs.fileno(), flags.descriptor
            self._child = children.spawn(SendRows(), shared, _ignore, _ignore, self._hear)
        self._channel.setblocking(False)
        mail.add_reader(self._channel.fileno(), self._hear)
        self._tell(start, *(sock.fileno() for sock in sockets))

    def transmit(self, order: Transmit, pool: Pool) -> None:
        ring = order.batch.ring.unplaced
        if ring not in self._mapped:
            self._mapped.add(ring)
            self._tell(wire.Map(ring, pool.row_bytes), pool.descriptor)
        self._tell(wire.Order(order.ticket, order.batch, order.index, order.flag))

    def forget(self, ring: RingId) -> None:
        """The ring's shared memory has closed."""
        if ring in self._mapped:
            self._mapped.remove(ring)
            self._tell(wire.Unmap(ring))

    def stop(self) -> None:
        shut_down(self._sockets)
        self._child.kill()
        self._stop_hearing()
        for sock in (self._channel, *self._sockets):
            sock.close()

    def _tell(self, message: object, *descriptors: int) -> None:
        try:
            if descriptors:
                socket.send_fds(self._channel, [_encode(message)], descriptors)
            else:
                self._channel.send(_encode(message))
        except OSError as error:
            self._channel.shutdown(socket.SHUT_WR)
            self._ended(f"its process takes no orders: {error}")

    def _hear(self) -> None:
        while self._is_live and is_readable(self._channel.fileno()):
            try:
                report = _REPORT.decode(self._channel.recv(wire.MAX_MESSAGE_BYTES))
            except (OSError, msgspec.DecodeError):
                report = wire.Ended("its process has ended")
            if isinstance(report, wire.Sent):
                self._sent(report.ticket, report.byte_s)
            else:
                self._stop_hearing()
                self._ended(report.why)

    def _stop_hearing(self) -> None:
        self._is_live = False
        self._mail.remove_reader(self._channel.fileno())


def _ignore(*_: object) -> None:
    """The channel says all that there is to know about the process."""

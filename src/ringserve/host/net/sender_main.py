"""The body of a sender's process (see `agent.sender_process`), and what its agent says to it."""

import os
import socket

import msgspec
from msgspec import Struct

from ringserve.host.net._pump import MAX_SOCKETS
from ringserve.host.net.meter import Meter
from ringserve.host.net.wire import Handed, Sender
from ringserve.host.stage.arena import Arena
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import Batch
from ringserve.protocol.tcp import Path
from ringserve.system.linux import has_hung_up

MAX_MESSAGE_BYTES = 4096


class Start(Struct, frozen=True, tag=True):
    """It comes with the link's sockets."""

    secret: bytes
    path: Path


class Map(Struct, frozen=True, tag=True):
    """It comes with the ring's shared memory."""

    ring: RingId
    row_bytes: int


class Unmap(Struct, frozen=True, tag=True):
    ring: RingId


class Order(Struct, frozen=True, tag=True):
    ticket: int
    batch: Batch
    index: int
    flag: int


class Sent(Struct, frozen=True, tag=True):
    ticket: int
    byte_s: float


class Ended(Struct, frozen=True, tag=True):
    why: str


_encode = msgspec.msgpack.Encoder().encode
_START = msgspec.msgpack.Decoder(Start)
_MESSAGE = msgspec.msgpack.Decoder(Map | Unmap | Order)


def main(channel: socket.socket, flags: ReadyFlags) -> None:
    """Return once the agent has closed the channel."""
    data, descriptors, _, _ = socket.recv_fds(channel, MAX_MESSAGE_BYTES, MAX_SOCKETS)
    start = _START.decode(data)
    sender = Sender(
        [socket.socket(fileno=descriptor) for descriptor in descriptors],
        start.secret,
        flags,
        Meter(start.path),
        lambda ticket, byte_s: channel.send(_encode(Sent(ticket, byte_s))),
        lambda why: channel.send(_encode(Ended(why))),
        _AgentsOrders(channel),
    )
    sender.start()
    try:
        # The sender's thread may be stuck in a write, and would then outlive its agent.
        has_hung_up(channel.fileno(), within_s=-1)
    finally:
        sender.stop()


class _AgentsOrders:
    """Implements `Orders`, with the shared memory that the agent has passed on."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._arenas: dict[RingId, Arena] = {}

    def fileno(self) -> int:
        return self._channel.fileno()

    def take(self) -> Handed | None:
        data, descriptors, _, _ = socket.recv_fds(self._channel, MAX_MESSAGE_BYTES, 1)
        if not data:
            raise LinkError("its agent has gone")
        match _MESSAGE.decode(data):
            case Order(ticket, batch, index, flag):
                arena = self._arenas[batch.ring.unplaced]
                return ticket, batch, arena.frame(index, batch.rows, batch.attachment_bytes), flag
            case Map(ring, row_bytes):
                self._arenas[ring] = Arena(descriptors[0], row_bytes)
                os.close(descriptors[0])
            case Unmap(ring):
                del self._arenas[ring]
        return None

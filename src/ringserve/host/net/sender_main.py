"""The body of a sender's process (see `agent.sender_process`), and what its agent says to it."""

import os
import socket

import msgspec
from msgspec import Struct

from ringserve.host.net.cipher import Encryptor
from ringserve.host.net.joining import MAX_SOCKETS
from ringserve.host.net.meter import Meter
from ringserve.host.net.wire import Sender
from ringserve.host.stage.arena import Arena
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch
from ringserve.protocol.tcp import Path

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
    data, descriptors, _, _ = socket.recv_fds(channel, MAX_MESSAGE_BYTES, MAX_SOCKETS)
    start = _START.decode(data)
    sender = Sender(
        [socket.socket(fileno=descriptor) for descriptor in descriptors],
        Encryptor(start.secret, "dialler"),
        flags,
        Meter(start.path),
        sent=lambda ticket, byte_s: channel.send(_encode(Sent(ticket, byte_s))),
        ended=lambda why: channel.send(_encode(Ended(why))),
    )
    sender.start()
    try:
        _take_orders(channel, sender)
    finally:
        sender.stop()


def _take_orders(channel: socket.socket, sender: Sender) -> None:
    arenas: dict[RingId, Arena] = {}
    while True:
        data, descriptors, _, _ = socket.recv_fds(channel, MAX_MESSAGE_BYTES, 1)
        if not data:
            return
        match _MESSAGE.decode(data):
            case Order(ticket, batch, index, flag):
                arena = arenas[batch.ring.unplaced]
                frame = arena.frame(index, batch.rows, batch.attachment_bytes)
                sender.send(ticket, batch, frame, flag)
                del arena, frame  # Or they would keep a closed ring's memory mapped.
            case Map(ring, row_bytes):
                arenas[ring] = Arena(descriptors[0], row_bytes)
                os.close(descriptors[0])
            case Unmap(ring):
                del arenas[ring]

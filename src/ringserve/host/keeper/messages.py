"""What a keeper and its agent say to each other, in packets that may carry descriptors."""

import socket
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec import Struct

from ringserve.system.linux import Descriptor

MAX_PACKET_BYTES = 1 << 16
MAX_DESCRIPTORS = 8


class Fork(Struct, frozen=True, tag=True):
    """Start `stage.process.main` on the two descriptors that come with this."""

    backend: str


class Hold(Struct, frozen=True, tag=True):
    """Hold the descriptors that come with this, in place of the key's last. None drop the key."""

    key: bytes
    note: bytes = b""
    """For the next agent. The keeper does not read it."""


class Parcel(NamedTuple):
    """One thing that a keeper holds."""

    label: Hold
    descriptors: tuple[Descriptor, ...]


class Born(Struct, frozen=True, tag=True):
    """The answer to a `Fork`. It comes with a pidfd."""

    pid: int


class NotBorn(Struct, frozen=True, tag=True):
    error: str


class Ended(Struct, frozen=True, tag=True):
    pid: int
    status: int
    """The exit status, or minus a signal."""


ToKeeper = Fork | Hold
ToAgent = Born | NotBorn | Ended


def send(channel: socket.socket, message: object, descriptors: Sequence[Descriptor] = ()) -> None:
    numbers = [each.number for each in descriptors]
    socket.send_fds(channel, [msgspec.msgpack.encode(message)], numbers)


def receive(channel: socket.socket) -> tuple[bytes, tuple[Descriptor, ...]]:
    """The packet is empty once the other end has gone."""
    try:
        packet, numbers, _, _ = socket.recv_fds(channel, MAX_PACKET_BYTES, MAX_DESCRIPTORS)
    except ConnectionError:
        return b"", ()
    return packet, tuple(map(Descriptor, numbers))

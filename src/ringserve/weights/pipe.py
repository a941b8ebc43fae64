"""The second connection of a link for weights, which carries its chunks under AES-256-GCM.

TLS would decrypt every 16 KiB on the event loop. Here a thread moves a whole chunk in a few calls,
outside the interpreter's lock. The key is made for this one connection and comes over the link's
TLS. A chunk's nonce is its number, so one that is changed, repeated or moved ends the link.
"""

import asyncio
import secrets
import socket
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ringserve.protocol import tcp
from ringserve.protocol.handshake import WEIGHTS, LinkError
from ringserve.protocol.weights import MAX_CHUNK_BYTES, Invitation

PIPE = b"P"
"""What follows the opening, before the ticket. No TLS handshake starts so."""
TICKET_BYTES = 16
SILENT_S = 8
"""A supplier that says nothing for this long is given up."""
UNREAD_S = 60
"""So is a peer that reads nothing for this long."""
_TAG_BYTES = 16


def invitation() -> Invitation:
    return Invitation(secrets.token_bytes(TICKET_BYTES), AESGCM.generate_key(256))


@contextmanager
def _as_link_error() -> Iterator[None]:
    try:
        yield
    except InvalidTag as error:
        raise LinkError("a chunk was changed on its way") from error
    except BlockingIOError as error:
        raise LinkError("the other end went silent") from error
    except (OSError, AttributeError) as error:  # A link that has ended has no socket.
        raise LinkError(f"the link for chunks broke: {error}") from error


class Pipe:
    """It runs one way. `send` and `receive` block, and one thread at a time may call them."""

    def __init__(self, sock: socket.socket, key: bytes) -> None:
        self.socket = sock
        sock.setblocking(True)
        for option, limit_s in (socket.SO_RCVTIMEO, SILENT_S), (socket.SO_SNDTIMEO, UNREAD_S):
            sock.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", limit_s, 0))
        self._cipher = AESGCM(key)
        self._nonces = (number.to_bytes(12, "little") for number in count())
        self._plain = self._sealed = memoryview(bytearray())

    @staticmethod
    async def dial(beside: socket.socket, invited: Invitation, opening: bytes = WEIGHTS) -> "Pipe":
        with _as_link_error():
            async with asyncio.timeout(SILENT_S):
                sock = await tcp.open_socket(beside.family, beside.getpeername())
            pipe = Pipe(sock, invited.key)
            sock.sendall(opening + PIPE + invited.ticket)
        return pipe

    def _buffers(self, size: int) -> tuple[memoryview, memoryview]:
        if not 0 < size <= MAX_CHUNK_BYTES:
            raise LinkError(f"a chunk of {size} bytes is out of range")
        if len(self._plain) < size:
            self._plain, self._sealed = (memoryview(bytearray(size + n)) for n in (0, _TAG_BYTES))
        return self._plain[:size], self._sealed[: size + _TAG_BYTES]

    def send(self, path: Path, offset: int, size: int) -> None:
        plain, sealed = self._buffers(size)
        with _as_link_error():
            with path.open("rb", buffering=0) as file:
                file.seek(offset)
                file.readinto(plain)  # If the file has shrunk, the receiver's digest will differ.
            self._cipher.encrypt_into(next(self._nonces), plain, None, sealed)
            self.socket.sendall(sealed)

    def receive(self, size: int) -> memoryview:
        """The bytes last until the next call."""
        plain, sealed = self._buffers(size)
        with _as_link_error():
            unfilled = sealed
            while unfilled:
                if not (got := self.socket.recv_into(unfilled, 0, socket.MSG_WAITALL)):
                    raise LinkError("the link for chunks closed")
                unfilled = unfilled[got:]
            self._cipher.decrypt_into(next(self._nonces), sealed, None, plain)
        return plain

    def close(self) -> None:
        """This wakes a thread that waits. The descriptor goes with the last one that uses it."""
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

"""How a frame's bytes cross from one agent to the next, once their handshake has ended.

Between machines they are *sealed*: cut into chunks, each encrypted with AES-256-GCM, and dealt out
in turn to several sockets, since many networks limit what one connection may carry. A chunk's nonce
is its number on the link, which is never sent. So a chunk that is changed, dropped, repeated or
moved, on one socket or between them, fails its tag.
"""

import socket
from collections.abc import Sequence
from typing import Protocol

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from ringserve.protocol.handshake import LinkError
from ringserve.stage.arena import HEADER_BYTES

KEY_BYTES, NONCE_BYTES, TAG_BYTES = 32, 12, 16
CHUNK_BYTES = 128 << 10
CHUNKS_A_KEY = 1 << 16
"""8 GiB at most, where TLS 1.3 allows one key 362 GiB (RFC 8446, section 5.5)."""


class Wire(Protocol):
    """Positions count from the start of the frame. A send begins there, or after the header."""

    sockets: Sequence[socket.socket]

    def send(self, frame: memoryview, start: int = 0) -> None: ...

    def fill(self, frame: memoryview, start: int, end: int) -> int:
        """Read up to `end` at least, and return how far the frame is now filled."""

    def wait(self, frame: memoryview, start: int) -> int:
        """Like `fill`, but return as soon as anything has come."""


class Stream(Wire):
    """One socket as it is: plain inside one kernel, and TLS with an agent of release 0.2.0."""

    def __init__(self, sock: socket.socket, flags: int = 0) -> None:
        self.sockets, self._socket, self._flags = (sock,), sock, flags

    def send(self, frame: memoryview, start: int = 0) -> None:
        self._socket.sendall(frame[start:])

    def fill(self, frame: memoryview, start: int, end: int) -> int:
        fill(self._socket, frame[start:end], self._flags)
        return max(start, end)

    def wait(self, frame: memoryview, start: int) -> int:
        return self.fill(frame, start, start + 1)


class Sealed(Wire):
    """A key serves one direction of one set of sockets, and nothing else."""

    def __init__(self, sockets: Sequence[socket.socket], key: bytes) -> None:
        self.sockets = sockets
        self._key, self._cipher = key, AESGCM(key)
        self._number = 0
        self._chunk = memoryview(bytearray(CHUNK_BYTES + TAG_BYTES))

    def send(self, frame: memoryview, start: int = 0) -> None:
        while start < len(frame):
            clear, sealed = self._cut(frame, start)
            sock, cipher, nonce = self._take_turn()
            cipher.encrypt_into(nonce, clear, None, sealed)
            sock.sendall(sealed)
            start += len(clear)

    def fill(self, frame: memoryview, start: int, end: int) -> int:
        while start < end:
            clear, sealed = self._cut(frame, start)
            sock, cipher, nonce = self._take_turn()
            fill(sock, sealed, socket.MSG_WAITALL)
            try:
                cipher.decrypt_into(nonce, sealed, None, clear)
            except InvalidTag:
                # Safeguard: a chunk that fails its tag ends the link
                raise LinkError("its bytes were changed on the way") from None
            start += len(clear)
        return start

    def wait(self, frame: memoryview, start: int) -> int:
        self._socket().recv(1, socket.MSG_PEEK)
        return start

    def _cut(self, frame: memoryview, start: int) -> tuple[memoryview, memoryview]:
        """The header is a chunk of its own, since it tells the reader the sizes of the others."""
        clear = frame[start : start + CHUNK_BYTES if start else HEADER_BYTES]
        return clear, self._chunk[: len(clear) + TAG_BYTES]

    def _socket(self) -> socket.socket:
        return self.sockets[self._number % len(self.sockets)]

    def _take_turn(self) -> tuple[socket.socket, AESGCM, bytes]:
        # Safeguard: a chunk's nonce is its number
        turn = self._socket(), self._cipher, self._number.to_bytes(NONCE_BYTES)
        self._number += 1
        # Safeguard: a key is replaced before its limit
        if not self._number % CHUNKS_A_KEY:
            self._key = HKDFExpand(SHA256(), KEY_BYTES, b"ringserve rows").derive(self._key)
            self._cipher = AESGCM(self._key)
        return turn


def fill(sock: socket.socket, view: memoryview, flags: int = 0) -> None:
    done, size = 0, len(view)
    while done < size:
        count = sock.recv_into(view[done:], 0, flags)
        if not count:
            raise LinkError("the other end closed it")
        done += count

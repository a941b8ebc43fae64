"""The server's end of TLS on one connection, with no buffer and no timer of its own.

An event loop's TLS shows a connection only after its handshake, hides what is still unsent, and
drops that 30 s after a close. So `connection` keeps the TCP transport, and uses this.
"""

import ssl
from collections.abc import Iterator
from contextlib import suppress

RECORD_BYTES = 16 << 10
"""Bytes pass in pieces of this size, since a `MemoryBIO` keeps the most room that it ever had."""


class Tls:
    __slots__ = ("_incoming", "_outgoing", "_session", "ended", "established")

    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self.established = False
        self.ended = False
        """The client has closed its half, or has sent what is not TLS."""

    def decrypt(self, data: bytes) -> bytes:
        """Afterwards, send `replies`."""
        return b"".join(map(self._decrypt, _pieces(data)))

    def _decrypt(self, data: bytes) -> bytes:
        if self.ended:
            return b""
        self._incoming.write(data)
        pieces = []
        try:
            if not self.established:
                self._session.do_handshake()
                self.established = True
            while piece := self._session.read(RECORD_BYTES):
                pieces.append(piece)
            self.ended = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.ended = True
        return b"".join(pieces)

    def replies(self) -> bytes:
        return self._outgoing.read()

    def encrypt(self, data: bytes) -> bytes:
        """Raises `ssl.SSLError` if the session is broken."""
        return b"".join(map(self._encrypt, _pieces(data)))

    def _encrypt(self, data: bytes) -> bytes:
        self._session.write(data)
        return self.replies()

    def goodbye(self) -> bytes:
        """What tells the client that nothing was cut off."""
        if self.established:
            with suppress(ssl.SSLError):  # It would wait for the client's goodbye.
                self._session.unwrap()
        return self.replies()


def _pieces(data: bytes) -> Iterator[bytes]:
    return (data[at : at + RECORD_BYTES] for at in range(0, len(data), RECORD_BYTES))

"""A client's copy of its stream's tokens, from which the stream goes on if no head holds it.

- The copy travels as comments in the stream, and comes back in the body of the resend. So no node
  stores it, and it outlives any number of lost hosts and gateways.
- Each piece is encrypted and authenticated for one tenant, request and load, and for its place in
  the answer. A piece that fails that check is ignored, and its tokens are decoded again.
- Pieces are checked where the body is parsed, so a large copy holds up no other stream.
- The copy never holds an answer's last token, so only a ring can end an answer.
"""

from base64 import b64decode, b64encode
from contextlib import suppress
from hashlib import blake2b
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack

from ringserve.protocol.sessions import MAX_TRANSCRIPT_BYTES

PIECE_BYTES = 64
"""A piece leaves once this much is new, which is about five tokens."""
MAX_PIECES = 2 * MAX_TRANSCRIPT_BYTES // PIECE_BYTES
"""Twice what the longest answer has. Any more are ignored."""


class Scope(NamedTuple):
    cluster_id: str
    tenant: str
    request: bytes
    load_id: int

    def cipher(self) -> AESSIV:
        return AESSIV(blake2b(msgpack.encode(self), digest_size=32).digest())


def checked(scope: Scope, returned: str) -> bytes:
    """The transcript in the pieces that a client has sent back."""
    cipher, transcript = scope.cipher(), bytearray()
    for piece in returned.split(maxsplit=MAX_PIECES)[:MAX_PIECES]:
        if len(piece) > PIECE_BYTES:
            with suppress(InvalidTag, ValueError):
                transcript += cipher.decrypt(b64decode(piece), [b"%d" % len(transcript)])
    return bytes(transcript)


class Copy:
    """It keeps only what the client lacks, since log probabilities make a transcript large."""

    def __init__(self, scope: Scope, clients: bytes) -> None:
        """`clients` is the transcript that the client has."""
        self._cipher = scope.cipher()
        self._checked = clients
        self._client_bytes = len(clients)
        self._answer_bytes = 0
        self._new = bytearray()

    def add(self, entry: bytes) -> None:
        """Take the answer's next token, as a transcript has it."""
        start = self._answer_bytes
        self._answer_bytes += len(entry)
        if self._checked and not self._checked.startswith(entry, start):
            self._checked = b""
        if self._answer_bytes <= MAX_TRANSCRIPT_BYTES:
            self._new += entry[max(0, self._client_bytes - start) :]

    def take_if_ahead(self) -> bytes:
        """Return the client's transcript if it extends the ring's, and forget it in any case."""
        clients, self._checked = self._checked, b""
        return clients if len(clients) > self._answer_bytes else b""

    def comment(self) -> bytes:
        """The line that brings the client's copy up to date, if enough of the answer is new."""
        if len(self._new) < PIECE_BYTES:
            return b""
        piece = self._cipher.encrypt(self._new, [b"%d" % self._client_bytes])
        self._client_bytes += len(self._new)
        self._new.clear()
        return b": copy %b\n" % b64encode(piece)

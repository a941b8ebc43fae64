"""A client's copy of its stream's tokens, from which the stream goes on if no head holds it.

- The copy travels as comments in the stream, and comes back in the body of the resend. So no node
  stores it, and it outlives any number of lost hosts and gateways.
- Each piece is encrypted and authenticated for one tenant, request and load, and for its place in
  the answer. A piece that fails that check is ignored, and its tokens are decoded again.
- The copy never holds an answer's last token, so only a ring can end an answer.
"""

from base64 import b64decode, b64encode
from contextlib import suppress
from hashlib import blake2b

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack

from ringserve.protocol.sessions import MAX_TRANSCRIPT_BYTES

PIECE_BYTES = 64
"""A piece leaves once this much is new, which is about five tokens."""


class Copy:
    def __init__(self, scope: tuple[object, ...], returned: str, transcript: bytearray) -> None:
        """`returned` has the pieces that the client sent back. `transcript` is the draft's own."""
        self._cipher = AESSIV(blake2b(msgpack.encode(scope), digest_size=32).digest())
        self._transcript = transcript
        self._checked = bytearray()
        for piece in returned.split():
            with suppress(InvalidTag, ValueError):
                place = b"%d" % len(self._checked)
                self._checked += self._cipher.decrypt(b64decode(piece), [place])
        self._client_bytes = len(self._checked)

    def take_if_ahead(self) -> bytes:
        """Return the client's transcript if it extends the ring's, and forget it in any case."""
        checked, self._checked = self._checked, bytearray()
        is_ahead = len(checked) > len(self._transcript) and checked.startswith(self._transcript)
        return bytes(checked) if is_ahead else b""

    def comment(self) -> bytes:
        """The line that brings the client's copy up to date, if enough of the answer is new."""
        start, end = self._client_bytes, len(self._transcript)
        if not start + PIECE_BYTES <= end <= MAX_TRANSCRIPT_BYTES:
            return b""
        self._client_bytes = end
        piece = self._cipher.encrypt(self._transcript[start:], [b"%d" % start])
        return b": copy %b\n" % b64encode(piece)

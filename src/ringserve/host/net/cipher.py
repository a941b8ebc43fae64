"""AES-256-GCM for the records of a link between machines.

- Each link has a fresh secret, which crosses inside TLS. Keys and later secrets are derived from
  it under different labels, so no bytes serve as both.
- Each direction has keys of its own, and an end holds only an `Encryptor` for its own direction and
  a `Decryptor` for the other. So no nonce is used twice, and a reflected record fails.
- A record's nonce is its number on the link, which is never sent. So a record that is changed,
  dropped, repeated or moved, on one socket or between them, fails its tag.
"""

from typing import Literal

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from ringserve.protocol.handshake import LinkError

SECRET_BYTES = 32
NONCE_BYTES = 12
TAG_BYTES = 16
RECORDS_A_KEY = 1 << 16
"""16 GiB at most, where TLS 1.3 allows one key 362 GiB (RFC 8446, section 5.5)."""

End = Literal["dialler", "listener"]


def _derive(secret: bytes, label: str) -> bytes:
    return HKDFExpand(SHA256(), SECRET_BYTES, f"ringserve rows {label}".encode()).derive(secret)


class _Keys:
    def __init__(self, secret: bytes, sender: End) -> None:
        # Safeguard: each direction has its own keys
        self._secret = _derive(secret, f"from the {sender}")
        self._number = 0
        self._replace_key()

    def _replace_key(self) -> None:
        self._cipher = AESGCM(_derive(self._secret, "key"))
        self._secret = _derive(self._secret, "next secret")

    def _next(self) -> tuple[AESGCM, bytes]:
        # Safeguard: a record's nonce is its number
        current = self._cipher, self._number.to_bytes(NONCE_BYTES)
        self._number += 1
        # Safeguard: a key is replaced before its limit
        if not self._number % RECORDS_A_KEY:
            self._replace_key()
        return current


class Encryptor(_Keys):
    def encrypt(self, prefix: memoryview, body: memoryview, into: memoryview) -> None:
        """The prefix is authenticated and not encrypted."""
        cipher, nonce = self._next()
        cipher.encrypt_into(nonce, body, prefix, into)


class Decryptor(_Keys):
    def decrypt(self, prefix: memoryview, encrypted: memoryview, into: memoryview) -> None:
        cipher, nonce = self._next()
        try:
            cipher.decrypt_into(nonce, encrypted, prefix, into)
        except InvalidTag:
            # Safeguard: a record that fails its tag ends the link
            raise LinkError("its bytes were changed on the way") from None

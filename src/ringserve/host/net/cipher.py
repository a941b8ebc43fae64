"""AES-256-GCM for the records of a link between machines.

- Each link has a fresh secret, which crosses inside TLS. Keys and later secrets are derived from
  it under different labels, so no bytes serve as both.
- Each direction has keys of its own, and an end only encrypts its own direction and decrypts the
  other. So no nonce is used twice, and a reflected record fails.
- A record's nonce is its number on the link, which is never sent. So a record that is changed,
  dropped, repeated or moved, on one socket or between them, fails its tag.
"""

from collections.abc import Callable, Iterator
from itertools import chain, count, repeat
from typing import Literal

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

SECRET_BYTES = 32
NONCE_BYTES = 12
RECORDS_A_KEY = 1 << 16
"""16 GiB at most, where TLS 1.3 allows one key 362 GiB (RFC 8446, section 5.5)."""

End = Literal["dialler", "listener"]
Cipher = Iterator[tuple[Callable[[bytes, memoryview, bytes, memoryview], int], bytes]]
"""For each record in turn, a call and its nonce. The call takes the nonce, the body, the prefix and
the place for its result. Taking the next runs no Python code, except at a change of key."""


def _derive(secret: bytes, label: str) -> bytes:
    return HKDFExpand(SHA256(), SECRET_BYTES, f"ringserve rows {label}".encode()).derive(secret)


def _under_each_key(secret: bytes, sender: End, call: str) -> Iterator[Cipher]:
    secret = _derive(secret, f"from the {sender}")
    for first in count(0, RECORDS_A_KEY):
        nonces = map(int.to_bytes, range(first, first + RECORDS_A_KEY), repeat(NONCE_BYTES))
        yield zip(repeat(getattr(AESGCM(_derive(secret, "key")), call)), nonces)
        secret = _derive(secret, "next secret")


def encrypting(secret: bytes | None, sender: End = "dialler") -> Cipher | None:
    """A Unix socket has no secret, and so no cipher."""
    return chain.from_iterable(_under_each_key(secret, sender, "encrypt_into")) if secret else None


def decrypting(secret: bytes | None, sender: End = "dialler") -> Cipher | None:
    return chain.from_iterable(_under_each_key(secret, sender, "decrypt_into")) if secret else None

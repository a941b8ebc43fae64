"""AEGIS-256X4 for the records of a link between machines. `cipher.h` calls libaegis directly.

- Each link has a fresh secret, which crosses inside TLS. Each direction has a key of its own from
  it, and an end only encrypts its own direction. So a reflected record fails.
- A record's nonce is its number on the link, which is never sent. So a record that is changed,
  dropped, repeated or moved, on one socket or between them, fails its tag.
- Unlike AES-GCM, this cipher sets no limit that a link could reach on the bytes under one key.
"""

from typing import Literal

from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from pyaegis._aegis_ffi import ffi, lib

SECRET_BYTES = 32

End = Literal["dialler", "listener"]
Cipher = tuple[bytes, int, tuple[int, ...]]
"""The key, the size of the library's state, and the addresses of its three calls for a record."""


def _cipher(secret: bytes, sender: End, way: str) -> Cipher:
    key = HKDFExpand(SHA256(), SECRET_BYTES, f"ringserve rows from the {sender}".encode())
    names = (f"aegis256x4_state_{call}" for call in ("init", f"{way}_update", f"{way}_final"))
    calls = tuple(int(ffi.cast("uintptr_t", ffi.addressof(lib, name))) for name in names)
    return key.derive(secret), ffi.sizeof("aegis256x4_state"), calls


def encrypting(secret: bytes | None, sender: End = "dialler") -> Cipher | None:
    """A Unix socket has no secret, and so no cipher."""
    return _cipher(secret, sender, "encrypt") if secret else None


def decrypting(secret: bytes | None, sender: End = "dialler") -> Cipher | None:
    return _cipher(secret, sender, "decrypt") if secret else None

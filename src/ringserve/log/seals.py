"""Encrypts what nodes hold, so that a host learns no key or bill, and can forge no record.

The key changes with each rotation of the loader's credential, which keeps every earlier key. So a
copy stays readable however many rotations its node or the loader has missed.
"""

import hashlib
from collections.abc import Callable, Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import astuple, replace

from ringserve.log.disk import Extent
from ringserve.log.records import Record, Row

NAME_BYTES = 8
NONCE_BYTES = 12
SEALED_FIELDS = 6


class BrokenSealError(Exception):
    """No loader of this cluster wrote that."""


class Seals:
    def __init__(
        self,
        keys: Sequence[bytes],
        random_bytes: Callable[[int], bytes],
        *,
        revoked: Sequence[bytes] = (),
        is_rotating: bool = False,
    ) -> None:
        """The first key seals. The others only open, and the revoked ones open only rows."""
        self._ciphers = {_name_of(key): AESGCM(key) for key in keys}
        self._revoked = tuple(map(_name_of, revoked))
        self._name = next(iter(self._ciphers))
        self._random_bytes = random_bytes
        self._is_rotating = is_rotating

    def row(self, row: Row) -> Row:
        return replace(row, body=self._seal(row.body, b"row"))

    def record(self, row: Row) -> Record:
        return replace(row, body=self._open(row.body, b"row")).record()

    def extent(self, extent: Extent) -> Extent:
        return replace(extent, seal=self._seal(b"", _wording(extent)))

    def check(self, extent: Extent) -> None:
        if extent.seal.startswith(self._revoked):
            raise BrokenSealError
        if extent != Extent():
            self._open(extent.seal, _wording(extent))

    def is_current(self, extent: Extent) -> bool:
        return extent.seal.startswith(self._name)

    def has_outlived(self, extent: Extent, own: Extent) -> bool:
        """Whether the loader's own copy has moved on from that one's key, which may have leaked."""
        is_past = own.is_whole and self.is_current(own) and not self._is_rotating
        return is_past and not self.is_current(extent)

    def _seal(self, data: bytes, context: bytes) -> bytes:
        nonce = self._random_bytes(NONCE_BYTES)
        return self._name + nonce + self._ciphers[self._name].encrypt(nonce, data, context)

    def _open(self, sealed: bytes, context: bytes) -> bytes:
        name, rest = sealed[:NAME_BYTES], memoryview(sealed)[NAME_BYTES:]
        try:
            return self._ciphers[name].decrypt(rest[:NONCE_BYTES], rest[NONCE_BYTES:], context)
        except (KeyError, InvalidTag, ValueError) as error:
            raise BrokenSealError from error


def _name_of(key: bytes) -> bytes:
    return hashlib.sha256(key).digest()[:NAME_BYTES]


def _wording(extent: Extent) -> bytes:
    """Every release must word an extent alike, so later fields are left out."""
    return msgspec.msgpack.encode((*astuple(extent)[:SEALED_FIELDS], b""))

"""The journal's entries and snapshots as bytes, each ending in a checksum of the rest.

A flipped bit often still decodes, as another generation, host or limit.
"""

import msgspec
from xxhash import xxh3_64_digest

from ringserve.loader.records import Entry
from ringserve.loader.state import State

SIZE = 8


class _Summed(Entry, frozen=True):
    checksum: bytes
    """The last field, so it is the entry's last bytes."""


class _Sum(msgspec.Struct):
    checksum: bytes = b""
    """Formats 1 to 3 have none."""


_SUM = msgspec.msgpack.Decoder(_Sum)


def sealed(data: bytes) -> bytes:
    return data + xxh3_64_digest(data)


def _checked(data: bytes) -> bytes:
    if sealed(data[:-SIZE]) != data:
        raise msgspec.DecodeError("its checksum is wrong")
    return data[:-SIZE]


def encode_entry(entry: Entry) -> bytes:
    blank = _Summed(entry.sequence, entry.at, entry.record, bytes(SIZE))
    return sealed(msgspec.msgpack.encode(blank)[:-SIZE])


def checked_entry(data: bytes) -> bytes:
    if _SUM.decode(data).checksum:
        _checked(data)
    return data


def decode_snapshot(data: bytes) -> State:
    return msgspec.msgpack.decode(_checked(data), type=State)

"""A node's `assignment.json` in format 1, and the assignment under its seal."""

import zlib

import msgspec
from msgspec import Struct

from ringserve.protocol.control import AssignedLoad, Assignment, Seal
from ringserve.protocol.fence import Notice, Tombstones


class _Assignment(Struct, frozen=True):
    term: int
    sequence: int
    highest_generation: int
    tombstones: Tombstones
    signers: tuple[bytes, ...] = ()
    notices: tuple[Notice, ...] = ()
    seal: Seal | None = None


class _Sealed(_Assignment, frozen=True):
    loads: tuple[AssignedLoad, ...] = ()
    rollback: int = 0


class _File(Struct):
    known: _Assignment


def read(data: bytes) -> Assignment:
    """A node needs only its numbers and tombstones. The seal carries the rest to a loader."""
    return _today(msgspec.json.decode(data, type=_File).known)


def unsealed(body: bytes) -> Assignment:
    old: _Sealed | bytes = msgspec.msgpack.Decoder(_Sealed | bytes).decode(body)
    if isinstance(old, bytes):
        old = msgspec.msgpack.decode(zlib.decompress(old), type=_Sealed)
    return msgspec.structs.replace(_today(old), loads=old.loads)


def _today(old: _Assignment) -> Assignment:
    numbers = old.term, old.sequence, old.highest_generation
    return Assignment(
        *numbers, (), old.tombstones, {}, signers=old.signers, notices=old.notices, seal=old.seal
    )

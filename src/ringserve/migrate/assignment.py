"""A node's `assignment.json` in format 1."""

import msgspec
from msgspec import Struct

from ringserve.protocol.control import Assignment, Seal
from ringserve.protocol.fence import Notice, Tombstones


class Stored(Struct, frozen=True):
    term: int
    sequence: int
    highest_generation: int
    tombstones: Tombstones
    signers: tuple[bytes, ...] = ()
    notices: tuple[Notice, ...] = ()
    seal: Seal | None = None


class _File(Struct):
    known: Stored


def read(data: bytes) -> Assignment:
    """A node needs only its numbers and tombstones. The seal carries the rest to a loader."""
    return current(msgspec.json.decode(data, type=_File).known)


def current(old: Stored) -> Assignment:
    numbers = old.term, old.sequence, old.highest_generation
    return Assignment(
        *numbers, (), old.tombstones, {}, signers=old.signers, notices=old.notices, seal=old.seal
    )

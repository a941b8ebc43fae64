"""A node's `assignment.json` in formats 1 to 3. Format 4 differs from 3 only in its number."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Notice, Tombstones
from ringserve.protocol.state_file import StateFile


class Stored(Struct, frozen=True):
    term: int
    sequence: int
    highest_generation: int
    tombstones: Tombstones
    signers: tuple[bytes, ...] = ()
    notices: tuple[Notice, ...] = ()


class _File(Struct):
    version: int
    cluster_id: str
    known: msgspec.Raw = msgspec.Raw(b"null")


def read_old(state: StateFile, state_dir: Path, cluster_id: str) -> Assignment | None:
    """None unless the file is in an earlier format. `state` itself reports one that is damaged."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        found = msgspec.json.decode((state_dir / "assignment.json").read_bytes(), type=_File)
        if found.cluster_id != cluster_id or found.version > 3:
            return None
        if found.version > 1:
            return state.read()
        # A node needs only its numbers and tombstones.
        old = msgspec.json.decode(found.known, type=Stored)
        numbers = old.term, old.sequence, old.highest_generation
        return Assignment(
            *numbers, (), old.tombstones, {}, signers=old.signers, notices=old.notices
        )
    return None

"""A node's newest assignment and mark on disk. They show a loader what its log lacks.

A small assignment is stored whole. A large one is packed, and its later changes go to a patch
beside it, until that has grown half as large.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from xxhash import xxh3_64_hexdigest, xxh3_128_digest

from ringserve.protocol import patches
from ringserve.protocol.control import Assignment
from ringserve.protocol.marks import Mark
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably

VERSION = 4
PLAIN_BYTES = 128 << 10
STORE_RETRY_S = 5.0
MARK_GAP_S = 2.0
"""Marks come every second, and change as the log grows. They are written this far apart."""
_CHECKSUM = b',"file_checksum":"'
log = logging.getLogger(__name__)


class _Versioned(msgspec.Struct):
    version: int
    cluster_id: str


class _State(_Versioned):
    known: Assignment | None = None
    packed: bytes = b""
    """In place of `known`, from format 3."""


def _with_checksum(data: bytes) -> bytes:
    """Add a last field to a JSON object. Releases up to 0.14.0 write none, and ignore one."""
    return b'%s%s%s"}' % (data[:-1], _CHECKSUM, xxh3_64_hexdigest(data).encode())


def _checked(data: bytes) -> bytes:
    body, has_checksum, _ = data.rpartition(_CHECKSUM)
    if has_checksum and _with_checksum(body + b"}") != data:
        raise ValueError("it fails its checksum")
    return data


class StateFile:
    def __init__(self, state_dir: Path, cluster_id: str) -> None:
        self._path = state_dir / "assignment.json"
        self._patch_path = state_dir / "assignment.patch"
        self._base, self._base_bytes = b"", 0
        """What this process last packed into the file, and the room that it took."""
        self._cluster_id = cluster_id
        self._newest: Assignment | None = None
        self._due = asyncio.Event()
        self._mark_path = state_dir / "head.json"
        self._mark_due = asyncio.Event()
        self.mark: Mark | None = None
        """A file that is missing or damaged is no mark."""
        with suppress(OSError, ValueError, msgspec.DecodeError):
            self.mark = msgspec.json.decode(self._mark_path.read_bytes(), type=Mark)

    def keep(self, known: Assignment | None) -> None:
        """Have `run` store this, in place of any that is still waiting."""
        if known is not self._newest:
            self._newest = known
            self._due.set()

    def keep_mark(self, mark: Mark | None) -> None:
        """Have `store_marks` store this. A loader has checked ours before it sends one."""
        held = self.mark
        is_older = mark and held and mark.term == held.term and mark.index < held.index
        if mark and mark != self.mark and not is_older:
            self.mark = mark
            self._mark_due.set()

    async def store_marks(self) -> NoReturn:
        while True:
            await self._mark_due.wait()
            self._mark_due.clear()
            data = msgspec.json.encode(self.mark)
            try:
                await asyncio.to_thread(write_durably, self._mark_path, data)
            except OSError:  # The usage log tells of a disk's trouble.
                self._mark_due.set()
            await asyncio.sleep(MARK_GAP_S)

    async def run(self, stored: Callable[[Assignment, str], None]) -> NoReturn:
        """Write on a thread, so that a slow disk delays nothing. `stored` hears of every try."""
        while True:
            await self._due.wait()
            self._due.clear()
            if known := self._newest:
                problem = await asyncio.to_thread(self.write, known)
                stored(known, problem)
                if problem:
                    asyncio.get_running_loop().call_later(STORE_RETRY_S, self._due.set)

    def read(self) -> Assignment | None:
        """A missing or damaged file is an empty disk, which the loader fills again."""
        try:
            data = _checked(self._path.read_bytes())
            found = msgspec.json.decode(data, type=_Versioned)
            if found.version > VERSION:
                raise RingserveError(
                    f"{self._path} has format {found.version}, but this release reads {VERSION}"
                )
            if found.cluster_id != self._cluster_id:
                raise RingserveError(f"{self._path} belongs to another cluster")
            stored = msgspec.json.decode(data, type=_State)
            return stored.known or self._patched(patches.apply(b"", stored.packed))
        except FileNotFoundError:
            return None
        except (OSError, ValueError, msgspec.DecodeError) as error:
            log.warning("starting without %s: %s", self._path, error)
            return None

    def _patched(self, body: bytes) -> Assignment:
        with suppress(FileNotFoundError):
            patch, name = self._patch_path.read_bytes(), xxh3_128_digest(body)
            if patch.startswith(name):  # Otherwise it is left from an earlier file.
                body = patches.apply(body, patch.removeprefix(name))
        return msgspec.msgpack.decode(body, type=Assignment)

    def write(self, known: Assignment) -> str:
        """Return what went wrong, if anything."""
        body, base = msgspec.msgpack.encode(known), self._base
        patch = patches.make(base, body) if base else b""
        try:
            if patch and 2 * len(patch) < self._base_bytes and self._path.exists():
                write_durably(self._patch_path, xxh3_128_digest(base) + patch)
                return ""
            self._base = b""
            packed = patches.make(b"", body) if len(body) > PLAIN_BYTES else b""
            stored = _State(VERSION, self._cluster_id, None if packed else known, packed)
            write_durably(self._path, _with_checksum(msgspec.json.encode(stored)))
            self._base, self._base_bytes = packed and body, len(packed)
        except OSError as error:
            return f"cannot write {self._path}: {error.strerror}"
        return ""

"""A node's newest assignment and mark on disk. They show a loader that its store is old."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from ringserve.protocol.control import Assignment
from ringserve.protocol.marks import Mark
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably

VERSION = 2
STORE_RETRY_S = 5.0
MARK_GAP_S = 2.0
"""Marks come every second, and a busy ledger changes each. They are written this far apart."""
log = logging.getLogger(__name__)


class _Versioned(msgspec.Struct):
    version: int
    cluster_id: str


class _State(_Versioned):
    known: Assignment


class StateFile:
    def __init__(self, state_dir: Path, cluster_id: str) -> None:
        self._path = state_dir / "assignment.json"
        self._cluster_id = cluster_id
        self._newest: Assignment | None = None
        self._due = asyncio.Event()
        self._mark_path = state_dir / "mark.json"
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
        if mark and mark != self.mark:
            self.mark = mark
            self._mark_due.set()

    async def store_marks(self) -> NoReturn:
        while True:
            await self._mark_due.wait()
            self._mark_due.clear()
            data = msgspec.json.encode(self.mark)
            try:
                # Safeguard: a node stores its mark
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
            data = self._path.read_bytes()
            found = msgspec.json.decode(data, type=_Versioned)
            if found.version > VERSION:
                raise RingserveError(
                    f"{self._path} has format {found.version}, but this release reads {VERSION}"
                )
            # Safeguard: the assignment's cluster
            if found.cluster_id != self._cluster_id:
                raise RingserveError(f"{self._path} belongs to another cluster")
            if found.version < VERSION:
                from ringserve.migrate import assignment

                return assignment.read(data)
            return msgspec.json.decode(data, type=_State).known
        except FileNotFoundError:
            return None
        except (OSError, ValueError, msgspec.DecodeError) as error:
            log.warning("starting without %s: %s", self._path, error)
            return None

    def write(self, known: Assignment) -> str:
        """Return what went wrong, if anything."""
        try:
            # Safeguard: the assignment is synced
            write_durably(self._path, msgspec.json.encode(_State(VERSION, self._cluster_id, known)))
        except OSError as error:
            return f"cannot write {self._path}: {error.strerror}"
        return ""

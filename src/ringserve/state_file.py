"""A node's newest assignment on disk. A loader whose journal is old or lost learns from it."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec

from ringserve.errors import RingserveError
from ringserve.files import write_durably
from ringserve.protocol.control import Assignment

VERSION = 1
STORE_RETRY_S = 5.0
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
        self._on_disk: Assignment | None = None
        self._due = asyncio.Event()

    def is_behind(self) -> bool:
        """Whether a restart would forget something."""
        return self._newest is not self._on_disk

    def keep(self, known: Assignment | None) -> None:
        """Have `run` store this, in place of any that is still waiting."""
        if known is not self._newest:
            self._newest = known
            self._due.set()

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
                else:
                    self._on_disk = known

    def read(self) -> Assignment | None:
        """A missing or damaged file is an empty disk, which the loader fills again."""
        try:
            data = self._path.read_bytes()
            found = msgspec.json.decode(data, type=_Versioned)
            if found.version != VERSION:
                raise RingserveError(
                    f"{self._path} has format {found.version}, and this release reads {VERSION}"
                )
            # Safeguard: the assignment's cluster
            if found.cluster_id != self._cluster_id:
                raise RingserveError(f"{self._path} belongs to another cluster")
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

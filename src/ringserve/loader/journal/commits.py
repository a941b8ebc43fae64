"""Carries out the core's commits: in the log, or beside it while that has not started."""

import asyncio
from functools import partial
from pathlib import Path

from ringserve.loader.instructions import Commit
from ringserve.loader.journal import stored
from ringserve.log.errors import StoreError
from ringserve.log.restore import BACKUP
from ringserve.log.writer import Writer
from ringserve.protocol.operator import Event
from ringserve.system.worker import Worker

LOOK_S = 0.05
"""How often a commit that awaits its copies looks whether their holders are away."""


class ToLog:
    def __init__(self, writer: Writer, pending: list[Event], folder: Path, files: Worker) -> None:
        self._beside = BesideLog(pending, folder, files)
        self._writer = writer
        self._folder = folder
        self._files = files
        self._has_saved = self._has_confirmed = False

    async def save(self, commit: Commit) -> int | None:
        """Return the newest confirmed index, or None if only the loader's disk has the commit."""
        writer = self._writer
        if commit.entries:
            payload = stored.encode(commit.entries)
            record = await writer.submit("journal", payload, 0, commit.recovered_at).saved
            if not self._has_saved:  # Or a restart would halt again after an unconfirmed recovery.
                self._has_saved = True
                await self._files.call(partial(stored.clear_beside, self._folder, BACKUP))
            if commit.snapshot:
                snapshot = self._folder, record.position, commit.snapshot
                self._files.begin(partial(stored.write_snapshot, *snapshot))
        proof = asyncio.create_task(writer.prove())
        try:
            while not proof.done():
                if writer.away:
                    if not self._has_confirmed:  # A node may yet show a later log than this one.
                        await self._beside.save(commit)
                    return None
                await asyncio.wait([proof], timeout=LOOK_S)
            proof.result()
        finally:
            proof.cancel()
        if not self._has_confirmed:  # The first commit had all that was kept beside the log.
            self._has_confirmed = True
            await self._files.call(partial(stored.clear_beside, self._folder, stored.PENDING))
        return writer.position.index


class BesideLog:
    def __init__(self, pending: list[Event], folder: Path, files: Worker) -> None:
        self._pending = pending
        self._folder = folder
        self._files = files

    async def save(self, commit: Commit) -> None:
        if news := stored.pending_of(commit.entries, self._pending):
            self._pending = self._pending + news
            try:
                await self._files.call(partial(stored.write_pending, self._folder, self._pending))
            except OSError as error:
                raise StoreError(f"cannot write to {self._folder}: {error.strerror}") from error

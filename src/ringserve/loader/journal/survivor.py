"""The journal of the latest log in reach, for a loader whose start awaits other copies.

`recover` must offer the loads of the log that it would go on from, whichever disk has that.
"""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path

from ringserve.loader.journal.replay import Replay
from ringserve.log.errors import StoreError
from ringserve.log.records import Latest
from ringserve.log.store import Store

POLL_S = 0.2

log = logging.getLogger(__name__)


class Survivor:
    def __init__(self, store: Store, folder: Path) -> None:
        self._store = store
        self._folder = folder
        self._read: Latest | None = None
        """The log whose journal was returned last."""

    def is_current(self) -> bool:
        return self._read == self._store.latest()

    async def own(self) -> Replay:
        latest, replay = self._store.latest(), Replay(self._store.reader, self._folder)
        with suppress(StoreError):
            await replay.advance(unconfirmed=True)
        self._read = latest if latest.is_own else None
        return replay

    async def changed(self) -> Replay:
        """Wait until another log is the latest in reach, and return its journal."""
        while True:
            await asyncio.sleep(POLL_S)
            if (latest := self._store.latest()) == self._read:
                continue
            if latest.is_own:
                return await self.own()
            try:
                records = await self._store.read_latest()
            except StoreError as error:
                log.warning("cannot read the latest log in reach: %s", error)
                continue
            replay = Replay(self._store.reader, self._folder)
            await asyncio.to_thread(replay.apply, records)
            self._read = latest
            return replay

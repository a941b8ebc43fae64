"""A loader's file of the ledger, and the one thread that uses it."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from ringserve.log.reader import Reader
from ringserve.log.records import Record
from ringserve.system.errors import DamagedError
from ringserve.system.sql import FileGoneError, StoreError
from ringserve.system.sql_cache import CacheFile
from ringserve.system.sql_worker import SharedWorker
from ringserve.usage.history import History

NAME = "usage"
FOLLOW_S = 1.0

T = TypeVar("T")
log = logging.getLogger(__name__)


class CacheLostError(StoreError):
    """The file was damaged or deleted. A new `Cache` rebuilds it from the log."""


class Cache:
    def __init__(self, folder: Path, reader: Reader) -> None:
        self.db = CacheFile(folder, NAME)
        self.reader = reader
        self.history = History(self.db, self._read_log)
        self.is_lost = asyncio.Event()
        self.log_damage = ""
        """Set if the loader's copy of the log is damaged, which only the loader can mend."""
        self.failure = ""
        """Set whenever the file fails."""
        self._worker = SharedWorker(self.db, reader.copy.database)
        self._loss = ""

    def _read_log(self, after: int) -> list[Record]:
        try:
            return self.reader.read_blocking("usage", after)
        except DamagedError as error:
            self.log_damage = str(error)
            raise StoreError(str(error)) from error

    async def call(self, job: Callable[[], T]) -> T:
        try:
            return await self._worker.call(partial(self._run, job))
        except CacheLostError:
            self.is_lost.set()
            raise
        except StoreError as error:
            if self.db.has_caused(error):
                self.failure = str(error)
            raise

    def _run(self, job: Callable[[], T]) -> T:
        if not self._loss:
            try:
                return job()
            except (DamagedError, FileGoneError) as error:
                self.db.delete()
                self._loss = f"{error}, so the ledger is being rebuilt from the log"
                log.error("%s", self._loss)
        raise CacheLostError(self._loss)

    async def catch_up(self, *, leads: bool = True) -> None:
        while await self.call(partial(self.history.follow, leads=leads)):
            pass

    async def follow(self) -> NoReturn:
        """Keep up with the log while another loader leads, so that a takeover is quick."""
        while True:
            with suppress(StoreError):  # It is tried again, and named once this loader leads.
                await self.catch_up(leads=False)
            await asyncio.sleep(FOLLOW_S)

    async def close(self) -> None:
        self._worker.close()
        await asyncio.to_thread(self._worker.join)

"""Applies the log's stream of keys to this loader's table, whether it leads or stands by."""

import asyncio
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from ringserve.idempotency.rules import Key
from ringserve.idempotency.table import Applied, KeyTable
from ringserve.log.errors import StoreError
from ringserve.log.reader import Reader
from ringserve.log.records import STREAMS, Record
from ringserve.system import clock
from ringserve.system.sql_worker import Worker

FOLLOW_S = 1.0
"""A standby's table lags by about this much."""
SAVE_S = 10.0

T = TypeVar("T")


class KeyFollower:
    """Each call but `run` may raise `StoreError`, and may be tried again."""

    def __init__(self, reader: Reader, state_dir: Path) -> None:
        self._reader = reader
        self._table = KeyTable(state_dir)
        self._worker = Worker(self._table.close)
        self._lock = asyncio.Lock()
        self.failure = ""
        """The table's last error, until it has caught up again."""

    async def _call(self, job: Callable[[], T]) -> T:
        try:
            return await self._worker.call(job)
        except StoreError as error:
            self.failure = str(error)
            raise

    async def run(self) -> NoReturn:
        with closing(self._worker):
            saved_at = clock.now()
            while True:
                await asyncio.sleep(FOLLOW_S)
                with suppress(StoreError):  # A leader meets the same error, and reports it.
                    async with self._lock:
                        await self._apply_pages(await self._call(self._table.applied))
                    if clock.now() >= saved_at + SAVE_S:
                        saved_at = clock.now()
                        await self._call(self._table.save)

    async def look_up(
        self, requests: Collection[bytes], newest: Record | None
    ) -> tuple[Applied, dict[bytes, Key]]:
        """Apply every confirmed record, and then read these keys.

        `newest` is the stream's last record, if the caller knows it. That spares reading the log.
        """
        async with self._lock:
            if newest and (found := await self._call(partial(self._next, requests, newest))):
                return found
            applied = await self._checked(await self._call(self._table.applied))
            applied = await self._apply_pages(applied)
            return applied, await self._call(partial(self._table.look_up, requests))

    def _next(
        self, requests: Collection[bytes], newest: Record
    ) -> tuple[Applied, dict[bytes, Key]] | None:
        applied = self._table.applied()
        if applied.index == newest.lasts[STREAMS.index("keys")]:
            applied = self._table.apply([newest])
        return (applied, self._table.look_up(requests)) if applied.index == newest.index else None

    async def _apply_pages(self, applied: Applied) -> Applied:
        while page := await self._reader.read("keys", applied.index):
            is_same_term = applied.position and applied.position.term == page[0].term
            if is_same_term or await self._checked(applied) is applied:
                applied = await self._call(partial(self._table.apply, page))
            else:
                applied = Applied()
        self.failure = ""
        return applied

    async def _checked(self, applied: Applied) -> Applied:
        """Empty a table that has records which the log lacks, as after `recover`."""
        if applied.position and not await self._reader.has(applied.position):
            await self._call(self._table.delete)
            return Applied()
        return applied

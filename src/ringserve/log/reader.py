"""Reads the confirmed records of one stream from a loader's own copy."""

import logging
from collections.abc import AsyncIterator, Callable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from ringserve.log.checking import keep_checking
from ringserve.log.copy import Copy
from ringserve.log.disk import Extent
from ringserve.log.errors import StoreError
from ringserve.log.records import STREAMS, Indexes, Outline, Record, Row, Stream
from ringserve.protocol.position import Position
from ringserve.system.sql_worker import SharedWorker
from ringserve.system.worker import Worker

T = TypeVar("T")
log = logging.getLogger(__name__)


class Reader:
    """Each call may raise `StoreError`, and may be tried again."""

    def __init__(self, copy: Copy) -> None:
        self.copy = copy
        self.confirmed = 0
        """What the leader in this process knows to be confirmed, before its copy says so."""
        self.term = 0
        """Set beside a leader, whose own copy is then the only one that may be read."""
        self._worker = SharedWorker(copy.database)

    @classmethod
    def beside_loader(cls, location: str | Path, cluster_id: str) -> "Reader":
        """For another process, given `Store.copy_location`."""
        return cls(Copy(location, cluster_id, read_only=True))

    async def call(self, job: Callable[[], T]) -> T:
        """Run a job on the thread that owns `copy`."""
        return await self._worker.call(job)

    async def mend(self) -> None:
        """Set the copy aside if it is damaged. The store then refills it."""
        if damage := self.copy.damage:
            log.error("%s; it is moved to %s", damage, await self.call(self.copy.set_aside))

    async def keep_checking(self) -> NoReturn:
        await keep_checking(lambda after: self.call(partial(self.copy.check_page, after)))

    async def read(self, stream: Stream, after: int, *, unconfirmed: bool = False) -> list[Record]:
        """The next page, which is empty at the end. Released records are left out."""
        return await self.call(lambda: self.read_blocking(stream, after, unconfirmed=unconfirmed))

    def read_blocking(
        self, stream: Stream, after: int, *, unconfirmed: bool = False
    ) -> list[Record]:
        """For a reader that is used on one thread, with no event loop."""
        at = STREAMS.index(stream)
        with self.copy.transaction():
            extent = self.copy.extent()
            upto = extent.last if unconfirmed else self._readable(extent)
            after = max(after, extent.floors[at] - 1)
            return [row.record() for row in self.copy.page(after, upto, stream)]

    async def pages(
        self, stream: Stream, after: int, *, unconfirmed: bool = False
    ) -> AsyncIterator[list[Record]]:
        """Every page up to the end."""
        while page := await self.read(stream, after, unconfirmed=unconfirmed):
            yield page
            after = page[-1].index

    async def outline(self) -> Outline:
        return await self.call(self.copy.outline)

    async def has(self, position: Position) -> bool:
        """Whether a cache that has applied this record is of this log."""
        return (await self.outline()).has(position)

    async def back_up(self, folder: Path) -> None:
        """Write the confirmed records to `folder`/log.sqlite, checking each. Commits go on."""
        backup = Copy(folder, self.copy.cluster_id)

        def next_page(after: int) -> tuple[list[Row], Indexes]:
            with self.copy.transaction():
                extent = self.copy.extent()
                return self.copy.page(after, self._readable(extent)), extent.floors

        with closing(Worker(backup.put_away)) as worker:
            after = 0
            while (page := await self.call(partial(next_page, after)))[0]:
                records = [row.record() for row in page[0]]
                await worker.call(partial(backup.add_confirmed, after, records, page[1]))
                after = records[-1].index
            await worker.call(backup.put_away)

    def _readable(self, extent: Extent) -> int:
        is_other = not self.copy.database.path and extent.promised != self.term
        if self.term and (is_other or extent.last < self.confirmed):
            self.copy.database.shun_server()  # A former primary may still take connections.
            raise StoreError("this copy of the log is not the one that the loader writes")
        return min(max(extent.confirmed, self.confirmed), extent.last)

    def close(self) -> None:
        self._worker.close()

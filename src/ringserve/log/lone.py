"""The lone store."""

import asyncio
import random
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.records import Record
from ringserve.log.store import Store
from ringserve.log.writer import Writer
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem


class LoneStore(Store):
    _writer: Writer | None = None

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(3600)

    async def stand(self, explain: Callable[[str], None]) -> None:
        await self.reader.outline()

    async def start(self) -> Writer:
        reader = self.reader
        last = await reader.call(reader.copy.last_record)
        last = last.followed_by(last.term + random.randrange(1, 1 << 20), "log", b"")
        await reader.call(partial(reader.copy.add_confirmed, [last]))
        self._writer = Writer(await reader.outline(), partial(asyncio.sleep, 0))
        self._task = asyncio.create_task(self._commit(self._writer, last))
        return self._writer

    async def _commit(self, writer: Writer, last: Record) -> None:
        news = asyncio.Event()
        writer.wake = news.set
        try:
            while True:
                news.clear()
                while records := writer.take(last):
                    await self.reader.call(partial(self.reader.copy.add_confirmed, records))
                    last = records[-1]
                    writer.confirmed(last.position)
                await news.wait()
        except StoreError as error:
            writer.end(error)

    async def resign(self) -> None:
        if self._writer:
            self._task.cancel()
            self._writer.end(DeposedError("this loader has resigned"))

    async def converse(self, link: Link) -> None:
        return

    def problems(self) -> list[Problem]:
        return []

    def give_up(self) -> None:
        return

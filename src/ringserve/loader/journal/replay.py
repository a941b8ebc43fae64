"""The journal's state, as far as a loader's own copy of the log has it."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from ringserve.loader.journal import stored
from ringserve.loader.journal.state import State
from ringserve.log.errors import StoreError
from ringserve.log.reader import Reader
from ringserve.log.records import Record
from ringserve.protocol.position import Position

FOLLOW_S = 0.5


class Replay:
    def __init__(self, reader: Reader, folder: Path) -> None:
        self.state = State()
        self.entries = 0
        """How many it has applied on top of the snapshot."""
        self._reader = reader
        self._folder = folder
        self._position: Position | None = None

    @property
    def index(self) -> int:
        """Of the last record that it has applied."""
        return self._position.index if self._position else 0

    async def advance(self, *, unconfirmed: bool = False) -> None:
        if self._position is None:
            self._position, self.state = await asyncio.to_thread(stored.read_snapshot, self._folder)
        if not await self._reader.has(self._position):
            self._position, self.state, self.entries = Position(), State(), 0
        pages = self._reader.pages("journal", self._position.index, unconfirmed=unconfirmed)
        async for page in pages:
            if not self.apply(page):
                return

    def apply(self, records: Iterable[Record]) -> bool:
        """Return False at a conversion that is unfinished, since it may be begun again."""
        for record in records:
            if record.payload == stored.UNFINISHED:
                return False
            for entry in stored.decode(record.payload):
                self.state.apply(entry)
                self.entries += 1
            self._position = record.position
        return True

    async def follow(self) -> NoReturn:
        """Keep up while another loader leads, so that a takeover has little left to read."""
        while True:
            with suppress(StoreError):  # The store says what is wrong with it.
                await self.advance()
            await asyncio.sleep(FOLLOW_S)

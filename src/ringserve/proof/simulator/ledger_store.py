"""The ledger's cache and its stream of the log, both in memory."""

import sqlite3
from pathlib import Path

from ringserve.log.records import Record
from ringserve.system.sql import Database
from ringserve.usage.history import History


class InMemory(Database):
    def __init__(self, image: bytes = b"") -> None:
        super().__init__(Path(), "usage")
        self._image = image

    def _open_file(self, path: Path) -> sqlite3.Connection:
        connection = sqlite3.connect(":memory:", isolation_level=None)
        if self._image:
            connection.deserialize(self._image)
        return connection

    def image(self) -> bytes:
        return bytes(self._connection.serialize())


class UsageStream:
    def __init__(self, records: list[Record] | None = None) -> None:
        self.records = list(records or ())

    def read(self, after: int) -> list[Record]:
        return [record for record in self.records if record.index > after][:2]

    def append(self, payload: bytes, release: int = 0) -> Record:
        last = self.records[-1] if self.records else Record()
        self.records = [record for record in self.records if record.index >= release]
        self.records.append(last.followed_by(1, "usage", payload))
        return self.records[-1]

    def save(self, db: Database) -> None:
        history = History(db, self.read)
        if draft := history.draft():
            parts = [self.append(*part) for part in draft.parts()]
            history.confirm(draft, parts[0].index, parts[-1].index, parts[-1].digest)

    def new_leader(self, image: bytes = b"") -> InMemory:
        """Return its cache, which was empty or this image, once that has caught up."""
        db = InMemory(image)
        while History(db, self.read).follow():
            pass
        return db

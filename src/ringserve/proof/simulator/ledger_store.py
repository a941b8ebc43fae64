"""The ledger's cache, in memory."""

import sqlite3
from pathlib import Path

from ringserve.system.sql import Database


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

"""Opens the tables of a store of 0.10.0 or earlier, in SQLite files or in PostgreSQL."""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, StoreError

LOCKED = "leader", "keys_clock", "usage_ledger"
"""Every commit of an old loader updated one of these tables."""
SETTINGS = (
    "TRANSACTION ISOLATION LEVEL READ COMMITTED",
    "array_nulls = on",
    "extra_float_digits = 3",
    "lock_timeout = '10s'",
    "idle_in_transaction_session_timeout = '10min'",
)


class Tables(Database):
    """A missing file is never opened, and has no tables."""

    def has_table(self, name: str) -> bool:
        return self.is_open and super().has_table(name)

    def execute(self, sql: str, parameters: Sequence[Any] = ()) -> list[tuple[Any, ...]]:
        with self._naming_damage():
            return super().execute(sql, parameters)

    def rows(self, sql: str) -> Iterator[tuple[Any, ...]]:
        """Like `execute`, for more rows than fit in memory. Read one result at a time."""
        name = [] if self.path else ["rows"]
        with self._naming_damage(), closing(self._connection.cursor(*name)) as cursor:
            cursor.execute(sql)
            while some := cursor.fetchmany(5000):
                yield from some

    def _open_file(self, path: Path) -> sqlite3.Connection:
        with self._naming_damage():
            return super()._open_file(path)

    @contextmanager
    def _naming_damage(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            raise StoreError(f"{self.path}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise RingserveError(
                f"{self.path} is damaged ({error}); restore a copy of it, or move it away and "
                "run `ringserve recover`"
            ) from error


class OldStore(NamedTuple):
    journal: Tables
    keys: Tables
    ledger: Tables


@contextmanager
def opened(location: str | Path) -> Iterator[OldStore]:
    """One transaction on each part, which keeps old loaders out. Every call blocks."""
    with ExitStack() as stack:
        names = OldStore._fields if isinstance(location, Path) else ["upgrade"]
        parts = [stack.enter_context(closing(Tables(location, name))) for name in names]
        for part in filter(Tables.exists, parts):
            stack.enter_context(part.transaction())
        if isinstance(location, str):
            for setting in SETTINGS:
                parts[0].execute(f"SET {setting}")
            for name in filter(parts[0].has_table, LOCKED):
                parts[0].execute(f"LOCK TABLE {name} IN EXCLUSIVE MODE")
            parts *= 3
        yield OldStore(*parts)

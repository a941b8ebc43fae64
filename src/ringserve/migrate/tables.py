"""The tables of a store of 0.10.0 or earlier, in SQLite files or in PostgreSQL.

Both ran the same SQL. Write `?` for parameters. Every call blocks.
"""

import fcntl
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

from ringserve.system import store_url
from ringserve.system.errors import RingserveError
from ringserve.system.sql import StoreError

LOCKED = "leader", "keys_clock", "usage_ledger"
"""Every commit of an old loader updated one of these tables."""
SETTINGS = {
    "array_nulls": "on",
    "extra_float_digits": "3",
    "lock_timeout": "10s",
    "idle_in_transaction_session_timeout": "10min",
    "synchronous_commit": "on",
}


class Tables:
    """One connection, which is inside a transaction."""

    def __init__(self, connection: Any, path: Path | None = None) -> None:
        self._connection = connection
        self._cursors = count()
        self.path = path
        """None for PostgreSQL."""

    def execute(self, sql: str, parameters: Sequence[Any] = ()) -> list[tuple[Any, ...]]:
        with self._naming_damage():
            cursor = self._connection.execute(self._spelled(sql), parameters)
            return cursor.fetchall() if cursor.description else []

    def rows(self, sql: str, parameters: Sequence[Any] = ()) -> Iterator[tuple[Any, ...]]:
        """Like `execute`, for more rows than fit in memory."""
        name = [] if self.path else [f"rows_{next(self._cursors)}"]
        with self._naming_damage(), closing(self._connection.cursor(*name)) as cursor:
            cursor.execute(self._spelled(sql), parameters)
            while some := cursor.fetchmany(5000):
                yield from some

    def has_table(self, name: str) -> bool:
        if self.path:
            return bool(self.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)))
        return bool(self.execute("SELECT 1 WHERE to_regclass(?) IS NOT NULL", (name,)))

    def _spelled(self, sql: str) -> str:
        return sql if self.path else sql.replace("%", "%%").replace("?", "%s")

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
    """Keep old loaders out. Whatever is not committed by hand is rolled back."""
    with ExitStack() as stack:
        if isinstance(location, Path):
            paths = (location / f"{name}.sqlite" for name in OldStore._fields)
            yield OldStore(*(stack.enter_context(_file(path)) for path in paths))
        else:
            yield OldStore(*[stack.enter_context(_server(location))] * 3)


@contextmanager
def _file(path: Path) -> Iterator[Tables]:
    """A missing file has no tables."""
    with ExitStack() as stack:
        if (lock := path.with_suffix(".lock")).exists():
            try:
                fcntl.flock(stack.enter_context(lock.open("rb")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise StoreError(f"{path} is in use by a loader of an earlier release") from None
        connection = sqlite3.connect(path if path.exists() else ":memory:", isolation_level=None)
        tables = Tables(stack.enter_context(closing(connection)), path)
        tables.execute("PRAGMA synchronous = EXTRA")
        tables.execute("BEGIN")
        yield tables


@contextmanager
def _server(url: str) -> Iterator[Tables]:
    usual = {"target_session_attrs": "read-write", "connect_timeout": "2"}
    settings = usual | store_url.settings(url) | {"client_encoding": "utf8"}
    import psycopg

    from ringserve.system import sql_dial

    try:
        with closing(sql_dial.connect(settings)) as connection:
            tables = Tables(connection)
            for name, value in SETTINGS.items():
                tables.execute(f"SET {name} = '{value}'")
            tables.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            for name in filter(tables.has_table, LOCKED):
                tables.execute(f"LOCK TABLE {name} IN EXCLUSIVE MODE")
            yield tables
    except psycopg.Error as error:
        raise StoreError(f"PostgreSQL: {' '.join(str(error).split())}") from error

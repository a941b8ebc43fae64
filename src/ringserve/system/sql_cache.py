"""A SQLite file that is only a cache of the log. A read gives verified pages or `DamagedError`.

A row's checksum cannot show that a row is missing, so each page has SQLite's own checksum. Those
do not cover a write-ahead log, so the file has a rollback journal instead. Plain SQLite reads such
a file, but its writes spoil the checksums. So the log itself, which every release writes, has none.
"""

import functools
from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

import apsw
import apsw.sqlite_extra

from ringserve.system.errors import DamagedError, StoreError
from ringserve.system.sql import MAX_IDLE_WAL_BYTES, Database

CHECKSUM_BYTES = 8
SETUP = f"""
    PRAGMA journal_mode = PERSIST;
    PRAGMA journal_size_limit = {MAX_IDLE_WAL_BYTES};
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -65536;
"""


@functools.cache
def _load_checksums() -> None:
    with closing(apsw.Connection(":memory:")) as connection:
        apsw.sqlite_extra.load(connection, "cksumvfs")


class CacheFile(Database):
    def __init__(self, folder: Path, name: str, *, is_lazy: bool = False) -> None:
        """A lazy file commits only in `save`. After any error it is as it was then."""
        super().__init__(folder, name)
        self._is_lazy = is_lazy
        self._was_open = False
        self._errors = apsw.Error, OSError

    def execute(self, sql: str, parameters: Sequence[Any] = ()) -> list[tuple[Any, ...]]:
        with self._waiting():
            return list(self._connection.execute(sql, parameters))

    def change(self, sql: str, parameters: Sequence[Any]) -> int:
        self.execute(sql, parameters)
        return int(self._connection.changes())

    def has_caused(self, error: StoreError) -> bool:
        """Whether this file has failed or hangs, and not something else in the same job."""
        return isinstance(error.__cause__, self._errors) or self.waiting_since is not None

    def save(self) -> None:
        if self.is_open:
            with self.transaction():
                super()._commit()

    def delete(self) -> None:
        """The next transaction makes an empty file."""
        self.begin_again()
        try:
            for path in self._paths():
                path.unlink(missing_ok=True)
        except OSError as error:
            raise StoreError(f"{self.path}: {error.strerror}") from error

    def _paths(self) -> Iterable[Path]:
        """Releases up to 0.14.0 kept a write-ahead log."""
        return (Path(f"{self.path}{end}") for end in ("", "-journal", "-wal", "-shm"))

    def _begin(self) -> None:
        if not self._connection.in_transaction:
            super()._begin()

    def _commit(self) -> None:
        if not self._is_lazy:
            super()._commit()

    def _is_damage(self, error: BaseException) -> bool:
        if isinstance(error, apsw.IOError):
            return getattr(error, "extendedresult", 0) == apsw.SQLITE_IOERR_DATA
        return isinstance(error, apsw.CorruptError | apsw.NotADBError)

    def _open_file(self, path: Path) -> Any:
        _load_checksums()
        self._take_lock(path)
        is_first, self._was_open = not self._was_open, True
        try:
            return self._connect(path)
        except DamagedError:  # An earlier release's file has misled nobody, so it is just replaced.
            if not is_first:
                raise
        for each in self._paths():
            each.unlink(missing_ok=True)
        return self._connect(path)

    def _connect(self, path: Path) -> apsw.Connection:
        if not path.exists():
            path.touch(0o600)  # SQLite would let everyone read it.
        connection = apsw.Connection(str(path.absolute()), vfs="cksmvfs")
        try:
            connection.reserve_bytes("main", CHECKSUM_BYTES)
            if not path.stat().st_size:
                connection.pragma("user_version", 1)  # This writes the first page.
            connection.pragma("schema_version")  # This reads it.
            is_checked = connection.pragma("checksum_verification") == "1"
            if not is_checked or connection.pragma("journal_mode") == "wal":
                raise DamagedError(f"{path} has no checksums")
            connection.execute(SETUP).fetchall()
        except BaseException:
            connection.close(True)
            raise
        self._files = {path: path.stat().st_ino}
        return connection

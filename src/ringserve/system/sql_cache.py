"""A SQLite file that is only a cache of the log. A read gives verified pages or `DamagedError`.

A row's checksum cannot show that a row is missing, so each page has one: see `sql_sums`. Plain
SQLite reads such a file, but its writes count as damage. So the log, which every release writes,
has no such checksums.
"""

import errno
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import apsw

from ringserve.system import sql_sums
from ringserve.system.bad_sectors import FailedReads
from ringserve.system.errors import DamagedError, StoreError
from ringserve.system.sql import MAX_IDLE_WAL_BYTES, Database

UNREADABLE_S = 5.0
"""This is less than for the log, since a needless rebuild loses nothing."""
SETUP = f"""
    PRAGMA page_size = {sql_sums.PAGE_BYTES};
    PRAGMA journal_mode = PERSIST;
    PRAGMA journal_size_limit = {MAX_IDLE_WAL_BYTES};
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -65536;
"""
"""`FULL` would only add a sync against a half-written journal, which its seal already shows."""


class CacheFile(Database):
    def __init__(self, folder: Path, name: str, *, is_lazy: bool = False) -> None:
        """A lazy file commits only in `save`. After any error it is as it was then."""
        super().__init__(folder, name)
        self._is_lazy = is_lazy
        self._was_open = False
        self._errors = apsw.Error, OSError
        self._failed = FailedReads(UNREADABLE_S)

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
        self._was_open = False
        self._failed.passed()
        try:
            for path in self._paths():
                path.unlink(missing_ok=True)
        except OSError as error:
            raise StoreError(f"{self.path}: {error.strerror}") from error

    def _paths(self) -> Iterable[Path]:
        """Releases up to 0.14.0 kept a write-ahead log."""
        ends = "", "-sums", "-seal", "-journal", "-wal", "-shm"
        return (Path(f"{self.path}{end}") for end in ends)

    def _begin(self) -> None:
        if not self._connection.in_transaction:
            super()._begin()

    def _commit(self) -> None:
        if not self._is_lazy:
            super()._commit()

    def _is_damage(self, error: BaseException) -> bool:
        if isinstance(error, OSError) and error.errno == errno.EIO:
            return self._failed.have_lasted()
        return isinstance(error, apsw.CorruptError | apsw.NotADBError)

    def _open_file(self, path: Path) -> Any:
        self._take_lock(path)
        needed = path, sql_sums.sums_of(path), sql_sums.seal_of(path)
        if not all(map(Path.exists, needed)) or Path(f"{path}-wal").exists():
            if self._was_open:
                raise DamagedError(f"{path} or its checksums were deleted")
            for each in self._paths():  # What an earlier release has left has misled nobody.
                each.unlink(missing_ok=True)
            path.touch(0o600)  # SQLite would let everyone read it.
        connection = sql_sums.connect(path)
        try:
            connection.execute(SETUP).fetchall()
        except BaseException:
            connection.close(True)
            raise
        self._files, self._was_open = {path: path.stat().st_ino}, True
        return connection

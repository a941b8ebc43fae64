"""One connection to SQLite or PostgreSQL, which run the same SQL.

Write `?` for parameters. Only the log may be in PostgreSQL, so its statements use the types BIGINT,
TEXT and BYTEA. Every call blocks, so keep a `Database` on one thread, off the event loop. A commit
that has returned survives a power loss. After a `StoreError` the next transaction connects afresh,
and the failed one may have been committed.
"""

import fcntl
import os
import shutil
import socket
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from ringserve.system import clock, in_place, store_url
from ringserve.system.errors import DamagedError, RingserveError
from ringserve.system.errors import StoreError as StoreError
from ringserve.system.files import sync_folder

CONNECT_S = 2
BUSY_S = 5
STALLED_MS = 2000
"""PostgreSQL ends a session that idles this long in a transaction, as a paused loader's does."""
LOCK_MS = 3000
"""A wait for a lock ends after this long, or each call that is given up would keep a session."""
DEAD_SERVER_MS = 5000
MAX_NAME = 50
"""PostgreSQL keeps 63 bytes of an application's name, and the store's own must fit."""
VALUES_AT_ONCE = 500
CHECKPOINT_PAGES = 256
MAX_IDLE_WAL_BYTES = 2 << 20
"""SQLite would otherwise keep a write-ahead log at the size of its largest transaction."""
CRAMPED_BYTES = 1 << 20
"""With less free disk space, a file with reserved room is opened without allocating any."""
MALFORMED = "SQLITE_CORRUPT", "SQLITE_NOTADB", "XX001", "XX002"
"""The codes by which SQLite and PostgreSQL say that a file is damaged."""
NO_FSYNC = "fsync is off, so a power cut would lose or damage what was committed; set fsync = on"

DEFAULTS = {
    "target_session_attrs": "read-write",
    "connect_timeout": str(CONNECT_S),
    "tcp_user_timeout": str(DEAD_SERVER_MS),
    "keepalives_idle": "1",
    "keepalives_interval": "1",
}
"""For what the URL does not set."""

# Without an adapter, each `bytes` that is bound costs a failed search for one.
sqlite3.register_adapter(bytes, bytearray)


class FileGoneError(RingserveError):
    """An open SQLite file was deleted or replaced, so all that rests on it must begin again."""


def code_of(error: BaseException | None) -> str:
    """SQLite's name for an error, or PostgreSQL's SQLSTATE."""
    return str(getattr(error, "sqlite_errorname", "") or getattr(error, "sqlstate", "") or "")


def _log_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-wal")


class Database:
    def __init__(self, location: str | Path, name: str, *, read_only: bool = False) -> None:
        """`location` is a PostgreSQL URL, or the folder for the SQLite file `name`.sqlite."""
        self._read_only = read_only
        """Another process writes the file."""
        self._name = name
        self._url = location if isinstance(location, str) else None
        self.path = location / f"{name}.sqlite" if isinstance(location, Path) else None
        self.waiting_since: float | None = None
        """When the statement under way began. Any thread may read it."""
        self._alone = False
        """The file was opened on a full disk, so exclusive mode keeps other connections out."""
        self._connection: Any = None
        self._socket: socket.socket | None = None
        self._server: dict[str, str] | None = None
        self._shunned: dict[str, str] | None = None
        self._lock: int | None = None
        self._files: dict[Path, int] = {}
        """The inode of each SQLite file that the connection writes to."""
        self._gone: FileGoneError | None = None
        self._errors: tuple[type[Exception], ...] = (sqlite3.Error, OSError)

    @property
    def is_open(self) -> bool:
        return self._connection is not None

    def exists(self) -> bool:
        try:
            return self.path is None or self.path.exists()
        except OSError as error:
            raise StoreError(f"{self.path}: {error.strerror}") from error

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Commit what the block executes, or none of it if the block raises."""
        if self._gone:
            raise self._gone
        try:
            if self._connection is None:
                self.waiting_since = clock.now()
                self._connection = self._open_file(self.path) if self.path else self._dial()
            self._begin()
            yield
            self._commit()
            self._check_files()
        except BaseException as error:
            self.close()
            if isinstance(error, self._errors):
                cause = " ".join(str(error).split())
                kind = DamagedError if self._is_damage(error) else StoreError
                raise kind(f"{self.path or 'PostgreSQL'}: {cause}") from error
            raise

    def _begin(self) -> None:
        if self._read_only:  # Damage in a file that has been set aside is no news.
            self._check_files()
        self.execute("BEGIN")

    def _commit(self) -> None:
        self.execute("COMMIT")

    def _is_damage(self, error: BaseException) -> bool:
        return code_of(error).startswith(MALFORMED)

    def execute(self, sql: str, parameters: Sequence[Any] = ()) -> list[tuple[Any, ...]]:
        """Run one statement inside `transaction`, and return its rows."""
        with self._waiting():
            cursor = self._connection.execute(self._spell(sql), parameters)
            return cursor.fetchall() if cursor.description else []

    def among(
        self, sql: str, values: Iterable[Any], before: Sequence[Any] = ()
    ) -> list[tuple[Any, ...]]:
        """Run `sql IN (values)`, for any number of values. `before` are its own parameters."""
        wanted = sorted(set(values))
        rows = []
        for at in range(0, len(wanted), VALUES_AT_ONCE):
            some = wanted[at : at + VALUES_AT_ONCE]
            rows += self.execute(f"{sql} IN ({','.join('?' * len(some))})", [*before, *some])
        return rows

    def change(self, sql: str, parameters: Sequence[Any]) -> int:
        """Run one statement, and count the rows that it changed. RETURNING needs SQLite 3.35."""
        with self._waiting():
            return int(self._connection.execute(self._spell(sql), parameters).rowcount)

    def execute_many(self, sql: str, rows: Iterable[Sequence[Any]]) -> None:
        left = iter(rows)
        while some := list(islice(left, VALUES_AT_ONCE)):  # A long batch is no silent store.
            with self._waiting():
                self._connection.cursor().executemany(self._spell(sql), some)

    def insert(self, into: str, rows: Sequence[Sequence[Any]], on_conflict: str) -> None:
        if rows:
            values = ", ".join("?" * len(rows[0]))
            sql = f"INSERT INTO {into} VALUES ({values}) ON CONFLICT {on_conflict}"
            self.execute_many(sql, rows)

    def has_table(self, name: str) -> bool:
        if self.path:
            return bool(self.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)))
        return bool(self.execute("SELECT 1 WHERE to_regclass(?) IS NOT NULL", (name,)))

    def hold_room(self, room_bytes: int) -> int:
        """Keep this much room inside the SQLite files, if the disk has it. Return what there is.

        No other writer can take it, as it can room that is freed for a commit.
        """
        assert self.path and room_bytes <= MAX_IDLE_WAL_BYTES
        with self.transaction():
            self.execute("DROP TABLE IF EXISTS room")
            [(free,)] = self.execute(
                "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
            )
        try:
            with _log_of(self.path).open("r+b") as log:
                os.posix_fallocate(log.fileno(), 0, MAX_IDLE_WAL_BYTES)
            with suppress(OSError):  # SQLite deletes its log when it closes, which would free this.
                self.path.with_suffix(".spare").unlink(missing_ok=True)
                os.link(_log_of(self.path), self.path.with_suffix(".spare"))
            if 2 * free > room_bytes or shutil.disk_usage(self.path).free < 4 * room_bytes:
                return int(free)
        except OSError:
            return 0
        # Pages that one transaction takes and frees are never written.
        for sql in f"CREATE TABLE room AS SELECT zeroblob({room_bytes})", "DROP TABLE room":
            with self.transaction():
                self.execute(sql)
        return room_bytes

    def let_others_in(self) -> bool:
        """Open the file again if the disk was full and has room now. Say whether it did."""
        if not (self.path and self._alone) or shutil.disk_usage(self.path).free < 2 * CRAMPED_BYTES:
            return False
        self._check_files()
        self.close()
        with self.transaction():
            return True

    def vacuum(self) -> None:
        with suppress(*self._errors):
            self.execute("VACUUM")

    def begin_again(self) -> None:
        """After a `FileGoneError`, go on with whatever file has the name now."""
        self.close()
        self._gone, self._files = None, {}

    def shun_server(self) -> None:
        """Hang up, and make the next connection to another of the URL's servers."""
        self._shunned = self._server
        self.close()

    def abort(self) -> None:
        """From any thread: fail the statement that waits for a server. A disk cannot be left."""
        if waited_on := self._socket:
            with suppress(OSError):
                waited_on.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if self._connection is not None:
            with suppress(*self._errors):
                self._connection.close()
        if self._lock is not None:
            os.close(self._lock)
        if self._socket:
            self._socket.close()
        self._connection = self._lock = self._socket = self.waiting_since = None

    @contextmanager
    def _waiting(self) -> Iterator[None]:
        self.waiting_since = clock.now()
        try:
            yield
        finally:
            self.waiting_since = None

    def _check_files(self) -> None:
        """SQLite goes on writing to a file that has lost its name, where nobody will find it."""
        for path, inode in self._files.items():
            if not path.exists() or path.stat().st_ino != inode:
                if self._read_only:
                    raise StoreError(f"{path} was replaced")
                self._gone = FileGoneError(f"{path} was deleted or replaced while it was in use")
                raise self._gone

    def _spell(self, sql: str) -> str:
        return sql if self.path else sql.replace("%", "%%").replace("?", "%s")

    def _take_lock(self, path: Path) -> None:
        # Two connections that write and checkpoint together can lose commits before SQLite 3.51.3.
        self._lock = os.open(path.with_suffix(".lock"), os.O_CREAT | os.O_RDWR, 0o600)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StoreError(f"{path} is in use by another process") from None

    def _open_file(self, path: Path) -> sqlite3.Connection:
        if self._read_only:
            self._files = {path: path.stat().st_ino}
            uri = f"{path.absolute().as_uri()}?mode=ro"
            return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
        self._take_lock(path)
        in_place.ask_for(path.parent)  # SQLite maps its log's index, and we reserve room.
        if not path.exists():
            path.touch(0o600)  # SQLite would let everyone read it.
        spare = path.with_suffix(".spare")
        self._alone = spare.exists() and shutil.disk_usage(path).free < CRAMPED_BYTES
        if self._alone and not _log_of(path).exists():
            with spare.open("r+b") as log:  # What it holds may be older than the file.
                log.write(bytes(spare.stat().st_size))
                log.flush()
                os.fsync(log.fileno())
            os.link(spare, _log_of(path))
        if not self._alone and in_place.is_lacking(Path(f"{path}-shm")):
            # A crash has left an index that copies on write. Closing removes it, if nobody reads.
            with closing(sqlite3.connect(path)) as first:
                first.execute("SELECT 1 FROM sqlite_master")
        try:
            return self._connect_file(path)
        except sqlite3.OperationalError as error:
            if not (self._alone and code_of(error).startswith("SQLITE_BUSY")):
                raise
        self._alone = False  # A reader has the file open, so the log's index has its room.
        return self._connect_file(path)

    def _connect_file(self, path: Path) -> sqlite3.Connection:
        wait_s = 0 if self._alone else BUSY_S
        connection = sqlite3.connect(path, wait_s, isolation_level=None, check_same_thread=False)
        try:
            if self._alone:  # The log's index is then kept in memory, and not in a new file.
                connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            connection.execute("PRAGMA journal_mode = WAL")
            # The same as FULL with a WAL, and safe too where the file system cannot have one.
            # Safeguard: SQLite syncs every commit
            connection.execute("PRAGMA synchronous = EXTRA")
            connection.execute("PRAGMA secure_delete = FAST")  # Or each deletion is a large write.
            connection.execute(f"PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGES}")
            connection.execute(f"PRAGMA journal_size_limit = {MAX_IDLE_WAL_BYTES}")
            sync_folder(path.parent)
            connection.execute("SELECT 1 FROM sqlite_master")  # This opens the write-ahead log.
            files = filter(Path.exists, (path, _log_of(path)))
            self._files = {file: file.stat().st_ino for file in files}
        except BaseException:
            connection.close()
            raise
        return connection

    def _dial(self) -> Any:
        settings = DEFAULTS | store_url.settings(self._url or "")
        import psycopg

        from ringserve.system import sql_dial

        self._errors = (psycopg.Error, OSError)
        given_name = settings.get("application_name", "ringserve")[:MAX_NAME]
        settings["application_name"] = f"{given_name} {self._name}"
        settings["client_encoding"] = "utf8"  # Or a database in SQL_ASCII would give text as bytes.
        shunned, self._shunned = self._shunned, None
        connection, self._server = sql_dial.connect(settings, shunned)
        self._connection = connection
        self._socket = socket.socket(fileno=os.dup(connection.fileno()))
        connection.execute(f"SET idle_in_transaction_session_timeout = {STALLED_MS}")
        connection.execute(f"SET lock_timeout = {LOCK_MS}")
        # The server's own limit does not run while a client is paused in mid-message.
        connection.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
            " AND datname = current_database() AND usename = session_user"
            f" AND application_name LIKE '% {self._name}' AND wait_event_type = 'Client'"
            f" AND state_change < now() - interval '{STALLED_MS} ms'"
        )
        connection.execute("SET default_transaction_isolation = 'repeatable read'")
        connection.execute("SET synchronous_commit = on")
        if connection.execute("SHOW fsync").fetchone() == ("off",):
            raise StoreError(f"PostgreSQL: {NO_FSYNC}")
        return connection

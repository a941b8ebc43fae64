"""One connection to SQLite or PostgreSQL, which run the same SQL.

Write `?` for parameters, and use the types BIGINT, DOUBLE PRECISION, TEXT and BYTEA. Every call
blocks, so keep a `Database` on one thread, off the event loop. A commit that has returned survives
a power loss, and where there are replicas, two servers have it (but see `is_urgent`). After a
`StoreError` the next transaction connects afresh, and the failed one may have been committed.
"""

import fcntl
import os
import shutil
import socket
import sqlite3
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from ringserve.system import clock, in_place, sql_seal, store_url
from ringserve.system.errors import RingserveError
from ringserve.system.errors import StoreError as StoreError
from ringserve.system.files import sync_folder

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
CONNECT_S = 2
STALLED_MS = 2000
"""PostgreSQL ends a session that idles this long in a transaction, as a paused loader's does."""
PATIENT_MS = 120_000
"""The same for one that computes between its statements. A successor ends it sooner."""
LOCK_MS = 3000
"""A wait for a lock ends after this long, or each call that is given up would keep a session."""
DEAD_SERVER_MS = 5000
COPY_S = 10.0
"""How long a commit waits for a replica that is connected, but behind."""
URGENT_COPY_S = 1.0
"""The same for one that then goes on without it. A standby loader is more patient."""
MAX_NAME = 50
"""PostgreSQL keeps 63 bytes of an application's name, and the store's own must fit."""
VALUES_AT_ONCE = 500
ARRAY = "?[]"
"""A list as one parameter, for PostgreSQL."""
CHECKPOINT_PAGES = 256
MAX_IDLE_WAL_BYTES = 2 << 20
"""SQLite would otherwise keep a write-ahead log at the size of its largest transaction."""
CRAMPED_BYTES = 1 << 20
"""With less free, a file that holds room is opened without taking any."""
NO_FSYNC = "fsync is off, so a power cut would lose or damage what was committed; set fsync = on"
TORN_PAGES = (
    "full_page_writes is off, so a power cut could damage the tables, unless the file system "
    "never tears a page; set full_page_writes = on"
)
NOT_SYNCHRONOUS = (
    "synchronous_standby_names is empty, so a commit waits for no replica, and a failover could "
    "lose it; name the replica there"
)
LAGGING = f"a replica is connected, but {NOT_SYNCHRONOUS}"
NO_REPLICA = "an earlier commit is still waiting for the synchronous replica"
ARCHIVER = (
    "an archiver of the log confirms commits in a replica's place, so a failover could lose "
    "them; name only replicas in synchronous_standby_names"
)
UNSEEN = (
    "something is streaming the log, and this role cannot see whether a failover could lose "
    "commits; grant it pg_read_all_stats"
)
ONE_COPY = "no replica is following the primary, so a failover would lose a commit; start one"
LOSES_COMMITS = (LAGGING, ARCHIVER)
"""With these no load or key is confirmed, since a failover may choose a replica that lacks it."""
REPLAYS = (
    "replay_lsn IS NOT NULL AND NOT EXISTS"
    " (SELECT 1 FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')"
)
COPIES = f"SELECT flush_lsn >= ?::pg_lsn FROM pg_stat_replication WHERE {REPLAYS}"
ASYNCHRONOUS = "SELECT 1 WHERE trim(current_setting('synchronous_standby_names')) = ''"
STREAMS = (
    f"SELECT sync_state IN ('sync', 'quorum'), {REPLAYS} FROM pg_stat_replication"
    " WHERE sync_state IS NOT NULL OR application_name != 'pg_basebackup'"
)
"""Whether each confirms commits, and whether it could be promoted. Without pg_read_all_stats a role
gets NULL for the first, and can tell only a base backup from a replica."""
OUR_SESSIONS = "FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user"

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


def _log_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-wal")


class Database:
    def __init__(
        self,
        location: str | Path,
        name: str,
        idle_ms: int = STALLED_MS,
        *,
        is_urgent: bool = False,
        read_only: bool = False,
    ) -> None:
        """`location` is a PostgreSQL URL, or the folder for the SQLite file `name`.sqlite.

        A lone server with no synchronous replica commits while its replicas are away. With
        `is_urgent`, one that hangs or lags counts as away, since an unload must not wait for it.
        """
        self._is_urgent = is_urgent
        self._read_only = read_only
        """Another process writes the file."""
        self._uncopied = ""
        """Where the log ended when a commit last gave up on the replicas."""
        self._name = name
        self._idle_ms = idle_ms
        self._url = location if isinstance(location, str) else None
        self.path = location / f"{name}.sqlite" if isinstance(location, Path) else None
        self.lock_path = self.path.with_suffix(".lock") if self.path else None
        self._servers = 1
        self.waiting_since: float | None = None
        """When the statement under way began. Any thread may read it."""
        self.tables_seen: set[str] = set()
        """Those that `has_table` has ever found on a server."""
        self._alone = False
        """It was opened on a full disk, in a way that keeps other connections out."""
        self._connection: Any = None
        self._socket: socket.socket | None = None
        self._lock: int | None = None
        self._files: dict[Path, int] = {}
        """The inode of each SQLite file that the connection writes to."""
        self._gone: FileGoneError | None = None
        self._warnings: list[str] = []
        self._errors: tuple[type[Exception], ...] = (sqlite3.Error, OSError)

    @property
    def fails_over(self) -> bool:
        """Once connected: whether the URL names several servers."""
        return self._servers > 1

    @property
    def is_open(self) -> bool:
        return self._connection is not None

    def exists(self) -> bool:
        return self.path is None or self.path.exists()

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Commit what the block executes, or none of it if the block raises."""
        if self._gone:
            raise self._gone
        try:
            if self._connection is None:
                self.waiting_since = clock.now()
                self._connection = self._open_file(self.path) if self.path else self._dial()
            self.execute("BEGIN")
            yield
            needs_copy = self._needs_copy()
            self._warnings.clear()
            self.execute("COMMIT")
            self._check_files()
            if self._warnings:  # The only sign that its wait for the replica was cancelled.
                raise StoreError(f"PostgreSQL: {self._warnings[0]}")
            if needs_copy:
                self._await_copy()
        except BaseException as error:
            cause = self._why_locked(error) or " ".join(str(error).split())
            self.close()
            if isinstance(error, self._errors):
                raise StoreError(f"{self.path or 'PostgreSQL'}: {cause}") from error
            raise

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
            if self.path:
                rows += self.execute(f"{sql} IN ({','.join('?' * len(some))})", [*before, *some])
            else:
                rows += self.execute(f"{sql} = ANY({ARRAY})", [*before, some])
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

    def insert(
        self, into: str, types: str, rows: Sequence[Sequence[Any]], on_conflict: str
    ) -> None:
        """Insert many rows, no two with one key. `types` has PostgreSQL's for each column.

        PostgreSQL takes them as arrays, at a quarter of the cost of a statement for each.
        """
        names = types.split()
        if self.path:
            values = ", ".join("?" * len(names))
            self.execute_many(
                f"INSERT INTO {into} VALUES ({values}) ON CONFLICT {on_conflict}", rows
            )
            return
        arrays = ", ".join(f"{ARRAY}::{name}[]" for name in names)
        sql = f"INSERT INTO {into} SELECT * FROM unnest({arrays}) ON CONFLICT {on_conflict}"
        for at in range(0, len(rows), VALUES_AT_ONCE):
            self.execute(sql, [*map(list, zip(*rows[at : at + VALUES_AT_ONCE], strict=True))])

    def has_table(self, name: str) -> bool:
        if self.path:
            return bool(self.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)))
        if found := bool(self.execute("SELECT 1 WHERE to_regclass(?) IS NOT NULL", (name,))):
            self.tables_seen.add(name)
        return found

    def weakness(self) -> str:
        """Inside `transaction`: why a commit is less safe than the set-up suggests, if it is."""
        if self.path:
            return ""
        [(fsync, whole_pages, synchronous)] = self.execute(
            "SELECT current_setting('fsync'), current_setting('full_page_writes'),"
            " current_setting('synchronous_standby_names')"
        )
        streams = self.execute(STREAMS)
        if self.fails_over and any(confirms and not replays for confirms, replays in streams):
            return ARCHIVER
        if any(replays for _, replays in streams) and not synchronous.strip():
            return LAGGING
        if fsync == "off":
            return NO_FSYNC
        if any(confirms is None for confirms, _ in streams):
            return UNSEEN
        if whole_pages == "off":
            return TORN_PAGES
        if self.fails_over and not synchronous.strip():
            return NOT_SYNCHRONOUS
        following = sum(replays for _, replays in streams)
        if following < (wanted := self._servers - 1):
            return f"the primary has {following} of its {wanted} replicas; bring the others back"
        return ""

    def whereabouts(self, table: str) -> tuple[str, str]:
        """Inside `transaction`: what no copy of the folder or dump keeps, and no restart."""
        if self.lock_path:
            return sql_seal.identity(self.lock_path), BOOT_ID.read_text()
        [(identity, start)] = self.execute(
            "SELECT oid || ' ' || to_regclass(?)::oid,"
            " extract(epoch FROM pg_postmaster_start_time())::text"
            " FROM pg_database WHERE datname = current_database()",
            (table,),
        )
        return identity, start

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

    def _needs_copy(self) -> bool:
        """Whether this transaction must reach a replica. Raise if it could not be seen to."""
        if self.path or self.execute("SELECT 1 WHERE txid_current_if_assigned() IS NULL"):
            return False
        streams = self.execute(STREAMS)
        if None in (confirms for confirms, _ in streams):
            raise StoreError(f"PostgreSQL: {UNSEEN}")
        has_replica = any(replays for _, replays in streams)
        if self.fails_over and not has_replica:
            is_confirmed = any(confirms for confirms, _ in streams)
            raise StoreError(f"PostgreSQL: {ARCHIVER if is_confirmed else ONE_COPY}")
        return has_replica

    def _await_copy(self) -> None:
        """The server's own wait is no proof: it rests on a setting that a failover may empty."""
        [(end,)] = self.execute("SELECT pg_current_wal_flush_lsn()::text")
        is_optional = self._is_urgent and not self.fails_over and self.execute(ASYNCHRONOUS)
        if not is_optional:
            if not self._is_copied(end, COPY_S):
                raise StoreError(f"PostgreSQL: {ONE_COPY}")
        elif not self._uncopied or self._is_copied(self._uncopied, 0):
            self._uncopied = "" if self._is_copied(end, URGENT_COPY_S) else end

    def _is_copied(self, end: str, within_s: float) -> bool:
        began = clock.now()
        while (True,) not in (copies := self.execute(COPIES, (end,))):
            waited_s = clock.now() - began
            if not copies or waited_s > within_s:
                return False
            time.sleep(waited_s / 10)
        return True

    def _why_locked(self, error: BaseException) -> str:
        if getattr(error, "sqlstate", None) == "55P03":
            with suppress(*self._errors):
                self.execute("ROLLBACK")
                if self.execute(f"SELECT 1 {OUR_SESSIONS} AND wait_event = 'SyncRep'"):
                    return NO_REPLICA
        return ""

    def _check_files(self) -> None:
        """SQLite goes on writing to a file that has lost its name, where nobody will find it."""
        for path, inode in self._files.items():
            if not path.exists() or path.stat().st_ino != inode:
                if self._read_only:
                    raise StoreError(f"{path} was replaced")
                self._gone = FileGoneError(f"{path} was deleted or replaced while it was in use")
                raise self._gone

    def _spell(self, sql: str) -> str:
        return sql if self.path else sql.replace("%", "%%").replace(ARRAY, "%b").replace("?", "%s")

    def _open_file(self, path: Path) -> sqlite3.Connection:
        if self._read_only:
            self._files = {path: path.stat().st_ino}
            uri = f"{path.absolute().as_uri()}?mode=ro"
            return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
        # Two connections that write and checkpoint together can lose commits before SQLite 3.51.3.
        self._lock = os.open(path.with_suffix(".lock"), os.O_CREAT | os.O_RDWR, 0o600)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StoreError(f"{path} is in use by another process") from None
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
        connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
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

    def _noticed(self, notice: Any) -> None:
        self._warnings.append(notice.message_primary)

    def _connect(self) -> Any:
        settings = DEFAULTS | store_url.settings(self._url or "")
        import psycopg

        from ringserve.system import sql_dial

        self._errors = (psycopg.Error, OSError)
        self._servers = len(sql_dial.servers_of(settings))
        given_name = settings.get("application_name", "ringserve")[:MAX_NAME]
        settings["application_name"] = f"{given_name} {self._name}"
        settings["client_encoding"] = "utf8"  # Or a database in SQL_ASCII would give text as bytes.
        return sql_dial.connect(settings)

    def _dial(self) -> Any:
        self._connection = connection = self._connect()
        self._socket = socket.socket(fileno=os.dup(connection.fileno()))
        connection.add_notice_handler(self._noticed)
        connection.execute("SET client_min_messages = warning")
        connection.execute("SET array_nulls = on")  # Or a NULL among many rows is read as text.
        connection.execute("SET extra_float_digits = 3")  # Or times may come back rounded.
        connection.execute(f"SET idle_in_transaction_session_timeout = {self._idle_ms}")
        connection.execute(f"SET lock_timeout = {LOCK_MS}")
        # The server's own limit does not run while a client is paused in mid-message.
        connection.execute(
            f"SELECT pg_terminate_backend(pid) {OUR_SESSIONS} AND backend_xid IS NOT NULL"
            f" AND application_name LIKE '% {self._name}' AND wait_event_type = 'Client'"
            f" AND state_change < now() - interval '{STALLED_MS} ms'"
        )
        # Binding a key relies on seeing what another transaction has just committed.
        connection.execute("SET default_transaction_isolation = 'read committed'")
        # A session's own setting also outlasts a later change of the server's.
        stricter = connection.execute("SHOW synchronous_commit").fetchone() == ("remote_apply",)
        connection.execute(f"SET synchronous_commit = {'remote_apply' if stricter else 'on'}")
        if connection.execute("SHOW fsync").fetchone() == ("off",):
            raise StoreError(f"PostgreSQL: {NO_FSYNC}")
        return connection

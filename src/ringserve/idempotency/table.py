"""A loader's own table of keys, in SQLite. Every call blocks, so keep it on one thread.

The file is only a cache of the log's stream of keys. It names the last record that it has applied,
so it needs no sync of its own. A damaged file is deleted, and is then built again from the log.
"""

import sqlite3
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ringserve.idempotency.rules import RETENTION_S, Batch, Key
from ringserve.log.errors import StoreError
from ringserve.log.records import Record
from ringserve.protocol.position import Position

FILE_NAME = "idempotency.sqlite"
SETUP = """
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -65536;
    PRAGMA wal_autocheckpoint = 8192;
    CREATE TABLE IF NOT EXISTS applied (one INTEGER PRIMARY KEY, state BLOB);
    CREATE TABLE IF NOT EXISTS keys (request BLOB PRIMARY KEY, clock REAL, key BLOB) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS minutes (minute INTEGER PRIMARY KEY, first_record INTEGER);
"""
SWEEP_FACTOR = 4
"""So many rows are checked for expiry for each one that is written."""
IDLE_SWEEP_ROWS = 20_000
"""The same for a batch with no keys."""
_encode = msgspec.msgpack.Encoder().encode
_decode_key = msgspec.msgpack.Decoder(Key).decode
_decode_batch = msgspec.msgpack.Decoder(Batch).decode


class Applied(Struct, frozen=True, tag=1):
    """How far the table has got. The tag is the file's format, and any other is built again."""

    position: Position | None = None
    last: Batch = msgspec.field(default_factory=Batch)
    """That record, without its keys."""
    expired_before: int = 0
    """Every key in the records before this index has had its day."""
    swept_to: bytes = b""

    @property
    def index(self) -> int:
        return self.position.index if self.position else 0


class KeyTable:
    """Each call may raise `StoreError`, and may be tried again."""

    def __init__(self, state_dir: Path) -> None:
        self._path = state_dir / FILE_NAME
        self._connection: sqlite3.Connection | None = None

    def applied(self) -> Applied:
        with self._transaction() as database:
            return _applied(database)

    def look_up(self, requests: Collection[bytes]) -> dict[bytes, Key]:
        """The result may include keys that have expired."""
        sql = f"SELECT request, key FROM keys WHERE request IN ({','.join('?' * len(requests))})"
        with self._transaction() as database:
            rows = database.execute(sql, [*requests])
            return {request: _decode_key(key) for request, key in rows}

    def apply(self, records: Sequence[Record]) -> Applied:
        """Take the stream's next records, less any that it has already."""
        batches = [(record, _batch_of(record)) for record in records]
        with self._transaction() as database:
            applied = _applied(database)
            batches = [each for each in batches if each[0].index > applied.index]
            if not batches:
                return applied
            keys = {key.request: key for _, batch in batches for key in batch.keys}
            rows = ((request, key.clock, _encode(key)) for request, key in sorted(keys.items()))
            database.executemany("REPLACE INTO keys VALUES (?, ?, ?)", rows)
            minutes = ((int(batch.clock // 60), record.index) for record, batch in batches)
            database.executemany("INSERT OR IGNORE INTO minutes VALUES (?, ?)", minutes)
            record, last = batches[-1]
            oldest = last.clock - RETENTION_S
            count = SWEEP_FACTOR * len(keys) or IDLE_SWEEP_ROWS
            applied = Applied(
                record.position,
                replace(last, keys=[]),
                max(applied.expired_before, _expire_minutes(database, oldest)),
                _sweep(database, applied.swept_to, count, oldest),
            )
            database.execute("REPLACE INTO applied VALUES (1, ?)", (_encode(applied),))
            return applied

    def delete(self) -> None:
        self.close()
        try:
            for path in self._path.with_name(f"{FILE_NAME}-wal"), self._path:
                path.unlink(missing_ok=True)
        except OSError as error:
            raise StoreError(f"{self._path}: {error.strerror}") from error

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if not self._connection:
                self._path.touch(0o600)  # SQLite would let everyone read it.
                self._connection = sqlite3.connect(self._path, isolation_level=None)
                self._connection.executescript(SETUP)
            self._connection.execute("BEGIN")
            yield self._connection
            self._connection.execute("COMMIT")
        except (sqlite3.OperationalError, OSError) as error:
            self.close()
            raise StoreError(f"{self._path}: {error}") from error
        except (sqlite3.DatabaseError, msgspec.DecodeError, TypeError) as error:
            self.delete()
            raise StoreError(f"{self._path} was damaged ({error}), and is built again") from error


def _applied(database: sqlite3.Connection) -> Applied:
    row = database.execute("SELECT state FROM applied").fetchone()
    return msgspec.msgpack.decode(row[0], type=Applied) if row else Applied()


def _batch_of(record: Record) -> Batch:
    try:
        return _decode_batch(record.payload)
    except msgspec.DecodeError as error:
        text = f"record {record.index} has keys in a later format; upgrade ringserve"
        raise StoreError(text) from error


def _expire_minutes(database: sqlite3.Connection, oldest: float) -> int:
    """Forget the expired minutes, and return the index before which all keys have expired."""
    sql = "SELECT MAX(first_record) FROM minutes WHERE minute < ?"
    [(first_record,)] = database.execute(sql, (oldest // 60,))
    database.execute("DELETE FROM minutes WHERE minute < ?", (oldest // 60,))
    return first_record or 0


def _sweep(database: sqlite3.Connection, start: bytes, count: int, oldest: float) -> bytes:
    """Delete the expired keys among the next `count`, and return where to go on.

    Neighbours share a page, so this writes far less than deleting keys in their order of age.
    """
    sql = "SELECT request FROM keys WHERE request >= ? ORDER BY request LIMIT 1 OFFSET ?"
    end: tuple[bytes] | None = database.execute(sql, (start, count)).fetchone()
    sql = "DELETE FROM keys WHERE request >= ? AND request < ? AND clock < ?"
    database.execute(sql, (start, end[0] if end else b"\xff" * 17, oldest))
    return end[0] if end else b""

"""A loader's own table of keys, in SQLite. Every call blocks, so keep it on one thread.

The file is only a cache of the log's stream of keys. It names the last record that it has applied,
so it is saved only now and then. A damaged file is deleted, and is then built again from the log.
"""

from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ringserve.idempotency.rules import RETENTION_S, Batch, Key
from ringserve.log.errors import DamagedError, StoreError
from ringserve.log.records import Record
from ringserve.protocol.position import Position
from ringserve.system.sql import Database, FileGoneError
from ringserve.system.sql_cache import CacheFile

NAME = "idempotency"
FILE_NAME = f"{NAME}.sqlite"
SETUP = """
    CREATE TABLE IF NOT EXISTS applied (one INTEGER PRIMARY KEY, state BLOB);
    CREATE TABLE IF NOT EXISTS keys (request BLOB PRIMARY KEY, clock REAL, key BLOB) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS minutes (minute INTEGER PRIMARY KEY, first_record INTEGER);
"""
MAX_UNSAVED_KEYS = 8192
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
        self._file = CacheFile(state_dir, NAME, is_lazy=True)
        self._unsaved_keys = 0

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
            database.execute_many("REPLACE INTO keys VALUES (?, ?, ?)", rows)
            minutes = ((int(batch.clock // 60), record.index) for record, batch in batches)
            database.execute_many("INSERT OR IGNORE INTO minutes VALUES (?, ?)", minutes)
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
        self._unsaved_keys += len(keys)
        if self._unsaved_keys >= MAX_UNSAVED_KEYS:
            self.save()
        return applied

    def save(self) -> None:
        self._unsaved_keys = 0
        with self._rebuilding():
            self._file.save()

    def delete(self) -> None:
        self._file.delete()

    def close(self) -> None:
        with suppress(StoreError):
            self.save()
        self._file.close()

    @contextmanager
    def _transaction(self) -> Iterator[Database]:
        was_open = self._file.is_open
        with self._rebuilding(), self._file.transaction():
            if not was_open:
                self._file.execute(SETUP)
            yield self._file

    @contextmanager
    def _rebuilding(self) -> Iterator[None]:
        try:
            yield
        except (DamagedError, FileGoneError, msgspec.DecodeError) as error:
            self.delete()
            raise StoreError(f"the table of keys is built again from the log: {error}") from error


def _applied(database: Database) -> Applied:
    rows = database.execute("SELECT state FROM applied")
    return msgspec.msgpack.decode(rows[0][0], type=Applied) if rows else Applied()


def _batch_of(record: Record) -> Batch:
    try:
        return _decode_batch(record.payload)
    except msgspec.DecodeError as error:
        text = f"record {record.index} has keys in a later format; upgrade ringserve"
        raise StoreError(text) from error


def _expire_minutes(database: Database, oldest: float) -> int:
    """Forget the expired minutes, and return the index before which all keys have expired."""
    sql = "SELECT MAX(first_record) FROM minutes WHERE minute < ?"
    [(first_record,)] = database.execute(sql, (oldest // 60,))
    database.execute("DELETE FROM minutes WHERE minute < ?", (oldest // 60,))
    return first_record or 0


def _sweep(database: Database, start: bytes, count: int, oldest: float) -> bytes:
    """Delete the expired keys among the next `count`, and return where to go on.

    Neighbours share a page, so this writes far less than deleting keys in their order of age.
    """
    sql = "SELECT request FROM keys WHERE request >= ? ORDER BY request LIMIT 1 OFFSET ?"
    [(end,)] = database.execute(sql, (start, count)) or [(b"",)]
    sql = "DELETE FROM keys WHERE request >= ? AND request < ? AND clock < ?"
    database.execute(sql, (start, end or b"\xff" * 17, oldest))
    return bytes(end)

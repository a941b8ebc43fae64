"""Keeps the ledger in the log. Every method blocks.

A record has the present value of each row that changed since the last record. So counts, details
and the positions in the nodes' logs are confirmed together, and each byte of a log is booked once.

The stream stays bounded: once it outgrows half of the ledger, a record also restates those rows of
the oldest records that are still current, and releases these records.

Only a leader's cache is ever ahead of the log. That is harmless unless the log has moved on too,
and then the cache is rebuilt, as it is if its last record is not in the log.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any, NamedTuple

import msgspec
import pyzstd

from ringserve.log.records import Record
from ringserve.system.sql import Database, StoreError
from ringserve.usage.tables import TABLES, DamageError, stamp, transaction

FORMAT = 10
FIRST, LAST = 1, 2
PART_BYTES = 1 << 20
"""A record is appended in parts, so that the journal never waits behind much of it. Each payload
is a byte with `FORMAT`, a byte with these two flags, and its part. Only a whole record counts."""
MIN_STREAM_BYTES = 1 << 20
"""A shorter stream is not worth restating."""
RESTATED_BYTES = 256 << 10
"""One record releases about this much, and twice the size of the record before it."""
RECORDS_AT_ONCE = 16
RECORD_CHANGES = 200_000
"""So many changes are logged without waiting for their turn."""
MAX_CHANGES = 1_000_000
"""With so many that the log has not confirmed, booking waits. The nodes keep their logs."""
_ROWS = "SELECT rowid, * FROM usage_{} WHERE rowid"

Row = tuple[Any, ...]
"""A rowid, and then the columns of `TABLES`."""


Read = Callable[[int], Sequence[Record]]
"""Gives the usage stream's next few confirmed payloads after an index, or none at its end."""


class Changes(msgspec.Struct, omit_defaults=True):
    """A record is this in MessagePack, compressed with zstd."""

    rows: dict[str, list[Row]] = {}
    deleted: dict[str, list[int]] = {}
    release: int = 0
    """The records before this index are obsolete."""
    is_first: bool = False
    """The ledger starts from nothing here."""


@dataclass(frozen=True)
class Draft:
    data: bytes
    release: int
    last_change: int

    def parts(self) -> Iterator[tuple[bytes, int]]:
        """The payload and the release of each append."""
        for at in range(0, len(self.data), PART_BYTES):
            is_last = at + PART_BYTES >= len(self.data)
            header = bytes([FORMAT, FIRST * (at == 0) | LAST * is_last])
            yield header + self.data[at : at + PART_BYTES], self.release * is_last


class _Whole(NamedTuple):
    first: int
    last: Record
    data: bytes

    def changes(self) -> Changes:
        return msgspec.msgpack.decode(pyzstd.decompress(self.data), type=Changes)


def _checked(name: str, rows: list[Row]) -> list[Row]:
    if name == "totals" and any(stamp(*row[1:-1]) != row[-1] for row in rows):
        raise DamageError("the ledger has a total that does not match its stamp")
    return rows


class History:
    def __init__(self, db: Database, read: Read) -> None:
        self._db, self._read = db, read

    def _records(self, after: int) -> Iterator[_Whole]:
        parts: list[Record] = []
        while page := self._read(after):
            for part in page:
                if (version := part.payload[0]) != FORMAT:
                    raise StoreError(f"the ledger has format {version}; upgrade ringserve")
                parts = [part] if part.payload[1] & FIRST else parts and [*parts, part]
                if parts and part.payload[1] & LAST:
                    yield _Whole(parts[0].index, part, b"".join(p.payload[2:] for p in parts))
            after = page[-1].index

    def _newest(self) -> tuple[int, bytes, int]:
        sql = "SELECT number, digest, size FROM usage_records ORDER BY number DESC LIMIT 1"
        [(index, digest, size)] = self._db.execute(sql) or [(0, b"", 0)]
        return index, digest, size

    def follow(self, *, leads: bool = True) -> bool:
        """Apply the log's next records. Return whether there may be more.

        A loader that does not lead may have a copy that is behind this cache, and waits for it.
        """
        with transaction(self._db):
            index, digest, _ = self._newest()
            records = list(islice(self._records(index), RECORDS_AT_ONCE))
            if not (records or leads):
                return False
            # This comes second, so it also shows that none of those was released meanwhile.
            anchor = index or (records[0].last.index if records else 0)
            digest = digest or (records[0].last.digest if records else b"")
            found = [each.digest for each in self._read(anchor - 1)[:1]] if anchor else [b""]
            # Safeguard: a cache that is not of this log is rebuilt
            if found != [digest] or (records and self._unlogged()):
                self._clear()
                return True
            for record in records:
                self._apply(record)
        return bool(records)

    def _clear(self) -> None:
        """Drop the cache's tables. The next transaction makes them again."""
        for name in *TABLES, "changes", "records":
            self._db.execute(f"DROP TABLE usage_{name}")

    def _apply(self, record: _Whole) -> None:
        db, changes = self._db, record.changes()
        for name in TABLES.keys() - {"ledger"} if changes.is_first else ():
            db.execute(f"DELETE FROM usage_{name}")
        for name, ids in changes.deleted.items():
            db.among(f"DELETE FROM usage_{name} WHERE rowid", ids)
        for name, rows in changes.rows.items():
            columns = [row[1] for row in db.execute(f"PRAGMA table_info(usage_{name})")]
            into = f"usage_{name} (rowid, {', '.join(columns)})"
            db.execute_many(f"REPLACE INTO {into} VALUES (?{', ?' * len(columns)})", rows)
        db.execute("DELETE FROM usage_changes")
        release = record.first if changes.is_first else changes.release
        self._note(record.first, record.last.index, record.last.digest, len(record.data), release)

    def _note(self, first: int, last: int, digest: bytes, size: int, release: int) -> None:
        row = last, first, digest, size
        self._db.execute("INSERT INTO usage_records VALUES (?, ?, ?, ?)", row)
        self._db.execute("DELETE FROM usage_records WHERE number < ?", (release,))

    def _unlogged(self) -> int:
        first, last = (
            self._db.execute(f"SELECT {end}(rowid) FROM usage_changes")[0][0]
            for end in ("MIN", "MAX")
        )
        return int(last - first + 1) if last else 0

    def unlogged(self) -> int:
        """How many changes the log has not confirmed."""
        with transaction(self._db):
            return self._unlogged()

    def has_promise(self) -> bool:
        """Whether an unconfirmed change closes a period or accepts a gap. Report neither yet."""
        with transaction(self._db):
            return bool(self._db.execute("SELECT 1 FROM usage_changes WHERE name IS NULL LIMIT 1"))

    def draft(self) -> Draft | None:
        """The next record, if anything has changed. Append it, and then call `confirm`."""
        db = self._db
        with transaction(db):
            if not self._unlogged():
                return None
            if next(self._records(self._newest()[0]), None):
                raise DamageError("the ledger's cache has fallen behind the log")
            changes = Changes(release=self._restate())
            changed = "SELECT id FROM usage_changes WHERE name = ?"
            for (name,) in db.execute("SELECT DISTINCT name FROM usage_changes WHERE name NOTNULL"):
                rows = db.execute(f"{_ROWS.format(name)} IN ({changed})", (name,))
                changes.rows[name] = _checked(name, rows)
                gone = f"{changed} AND id NOT IN (SELECT rowid FROM usage_{name}) GROUP BY id"
                changes.deleted[name] = [rowid for (rowid,) in db.execute(gone, (name,))]
            [(last_change,)] = db.execute("SELECT MAX(rowid) FROM usage_changes")
        data = pyzstd.compress(msgspec.msgpack.encode(changes), 1)
        return Draft(data, changes.release, last_change)

    def _restate(self) -> int:
        """Mark the current rows of the oldest records as changed. Return what that releases."""
        db = self._db
        [(stream_bytes, release, file_bytes)] = db.execute(
            "SELECT TOTAL(size), MIN(first), (SELECT (page_count - freelist_count) * page_size "
            "FROM pragma_page_count, pragma_freelist_count, pragma_page_size) FROM usage_records"
        )
        newest, _, size = self._newest()
        excess = stream_bytes - max(MIN_STREAM_BYTES, file_bytes // 2)
        if (wanted := min(excess, RESTATED_BYTES + 2 * size)) <= 0:
            return 0
        for record in self._records(release - 1):
            # A follower checks its cache against the newest record, so that one stays.
            if wanted <= 0 or record.last.index >= newest:
                break
            for name, rows in record.changes().rows.items():
                present = _checked(name, db.among(_ROWS.format(name), (row[0] for row in rows)))
                current = set(present).intersection(rows)
                marks = ((name, row[0]) for row in current)
                # Safeguard: what is released has been restated
                db.execute_many("INSERT INTO usage_changes VALUES (?, ?)", marks)
            wanted, release = wanted - len(record.data), record.last.index + 1
        return int(release)

    def confirm(self, draft: Draft, first: int, last: int, digest: bytes) -> None:
        """Note that the log has confirmed the draft, as records `first` to `last`."""
        with transaction(self._db):
            self._db.execute("DELETE FROM usage_changes WHERE rowid <= ?", (draft.last_change,))
            self._note(first, last, digest, len(draft.data), draft.release)

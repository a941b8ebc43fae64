"""A copy of the log in SQLite or PostgreSQL. Every call blocks, so keep it on one thread.

A read gives verified rows with none missing, or raises `DamagedError`. So does every transaction
after that, until the copy's owner sets it aside. Checksums show a changed row, and each record's
`lasts` a missing one. A holder cannot read those, and compares its table with its index instead.
"""

import os
import shutil
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from ringserve.log import reserve
from ringserve.log.disk import Extent, Room, every_row
from ringserve.log.errors import DamagedError, StoreError
from ringserve.log.records import (
    PAGE_BYTES,
    STREAMS,
    ZEROS,
    Indexes,
    Outline,
    Record,
    Row,
    Stream,
    capped,
    omitted,
)
from ringserve.log.second_look import SecondLook
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, FileGoneError, code_of

FORMAT = 1
TABLES = (
    "CREATE TABLE log_extent (format BIGINT NOT NULL, cluster_id TEXT NOT NULL,"
    " extent BYTEA NOT NULL, checksum BYTEA NOT NULL)",
    "CREATE TABLE log_rows (number {key} PRIMARY KEY, stream TEXT NOT NULL, size BIGINT NOT NULL,"
    " checksum BYTEA NOT NULL, body BYTEA NOT NULL)",
    "CREATE INDEX log_streams ON log_rows (stream, number)",
)
UNFINISHED = "SELECT 1 FROM pg_class WHERE NOT relhasindex AND oid = to_regclass('log_rows')"
"""A dump's indexes are made last, so its restore is still under way."""
PAGE_ROWS = 1024
TRIM_ROWS = 64
UNREAD = "SQLITE_CORRUPT", "SQLITE_IOERR_READ", "SQLITE_IOERR_CORRUPTFS"
"""SQLite's codes for a read that failed."""
MISSHAPEN = "SQLITE_ERROR", "SQLITE_CONSTRAINT", "SQLITE_MISMATCH", "SQLITE_TOOBIG"
"""No statement here fails like this on a sound file."""
KEPT_ASIDE = 4
"""With more damaged files than this, the next replaces the smallest."""
SHORTEST_ID = 8
"""Clusters' ids are random, so two of this length differ in more than one character."""


class _DamagedCopyError(DamagedError):
    """It names its copy, so a transaction of another copy that it passes through is not blamed."""


class Copy:
    def __init__(
        self,
        location: str | Path,
        cluster_id: str,
        name: str = "log",
        *,
        read_only: bool = False,
        is_sealed: bool = False,
    ) -> None:
        """`location` is a PostgreSQL URL, or the folder for `name`.sqlite."""
        self._read_only, self._is_sealed = read_only, is_sealed
        self.database = Database(location, name, read_only=read_only)
        path = self.database.path
        self._where = path or "the database"
        self.cluster_id = cluster_id
        self._reserve = path.with_suffix(".reserve") if path and not read_only else None
        self._inner_bytes = 0
        """The room inside SQLite's own files, at the least."""
        self._is_writing = False
        self._is_absent = False
        """There is no file, and a transaction that only reads makes none."""
        self.spare_bytes = Room().free
        """The disk's free room and the reserve, as `room` last found them."""
        self.damage = ""
        """Why it must be set aside, if it must."""
        self._second_look = SecondLook()
        self._table = 0
        """PostgreSQL's number for the table that was last read. Another loader may replace that."""

    @contextmanager
    def transaction(self, writing_bytes: int | None = None) -> Iterator[None]:
        if self.damage:
            raise _DamagedCopyError(self.damage)
        database = self.database
        self._is_writing = writing_bytes is not None
        self._is_absent = not (self._is_writing or database.is_open or database.exists())
        try:
            with ExitStack() as stack:
                if self._reserve and not self._is_absent and self._needs_reserve(writing_bytes):
                    stack.enter_context(reserve.lending(self._reserve, writing_bytes or 0))
                if not self._is_absent:
                    stack.enter_context(database.transaction())
                yield
        except FileGoneError as error:
            database.begin_again()
            raise StoreError(str(error)) from error
        except (StoreError, UnicodeDecodeError) as error:  # SQLite's errors quote damaged names.
            self._inner_bytes = 0
            if isinstance(error, _DamagedCopyError):
                raise
            if not self._is_damage(error):
                if isinstance(error, DamagedError):
                    raise StoreError(f"a read of {self._where} has failed") from error
                raise
            why = f"the log in {self._where} is damaged: {error}"
            self.damage = "" if self._read_only else why
            raise _DamagedCopyError(why) from error
        except OSError as error:
            raise StoreError(f"{self._where}: {error.strerror}") from error

    def _is_damage(self, error: Exception) -> bool:
        if code_of(error.__cause__) in UNREAD:
            with suppress(OSError):
                return bool(paths := self._paths()) and self._second_look.confirms(paths)
            return False
        if isinstance(error, DamagedError | UnicodeDecodeError):
            return True
        if not isinstance(cause := error.__cause__, sqlite3.DatabaseError):
            return False
        if (code := code_of(cause)) == "SQLITE_READONLY":  # A byte of the header can say so.
            return not self._read_only and all(os.access(each, os.W_OK) for each in self._paths())
        return code.startswith(MISSHAPEN) or "decode to UTF-8" in str(cause)

    def _paths(self) -> list[Path]:
        """SQLite's files, the main one last."""
        paths = (Path(f"{self.database.path}{end}") for end in ("-wal", "-shm", ""))
        return list(filter(Path.exists, paths))

    def _needs_reserve(self, writing_bytes: int | None) -> bool:
        """Whether to borrow from the reserve: to open the file, or once its inner room is low."""
        if writing_bytes is None or not self.database.is_open:
            return not self.database.is_open
        if self._inner_bytes < reserve.INNER_BYTES // 2:
            self._inner_bytes = self.database.hold_room(reserve.INNER_BYTES)
        self._inner_bytes -= reserve.STEP_BYTES + 2 * writing_bytes
        return self._inner_bytes < reserve.INNER_BYTES // 4

    def room(self) -> Room:
        if not (path := self.database.path):
            return Room()
        free = shutil.disk_usage(path.parent).free if path.parent.exists() else 0
        self.spare_bytes = free + (reserve.left(self._reserve) if self._reserve else 0)
        if self._is_absent:
            return Room(0, free)
        [(size, unused)] = self.database.execute(
            "SELECT page_count * page_size, freelist_count * page_size"
            " FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        )
        return Room(size - unused, free + max(0, unused - reserve.INNER_BYTES))

    def shortage(self) -> str:
        """Take back room that has become free, and tell of a full disk."""
        if not (self._reserve and self.database.is_open):
            return ""
        if self.database.let_others_in():
            self._inner_bytes = 0
        return reserve.shortage(self._reserve)

    def put_away(self) -> None:
        """Close a file, and remove those beside it that hold room or a lock."""
        self.close()
        self._inner_bytes = 0
        assert self._reserve
        for end in "reserve", "spare", "lock":
            self._reserve.with_suffix(f".{end}").unlink(missing_ok=True)

    def set_aside(self) -> str:
        """Rename the copy's file or tables, and say what to. The copy is then empty."""
        self.database.begin_again()
        try:
            name = (
                str(self._move_file(path)) if (path := self.database.path) else self._move_tables()
            )
        except OSError as error:
            raise StoreError(f"cannot set {self._where} aside: {error.strerror}") from error
        self.damage, self._inner_bytes = "", 0
        return name

    def _move_file(self, path: Path) -> Path:
        """An earlier one stays, since it may be all that is left of the log."""
        names = [path.with_suffix(f".damaged{number or ''}") for number in range(KEPT_ASIDE)]
        name = min(names, key=lambda each: each.stat().st_size if each.exists() else -1)
        for each in self._paths():
            each.replace(f"{name}{each.suffix.removeprefix('.sqlite')}")
        return name

    def _move_tables(self) -> str:
        database, end = self.database, f"_damaged_{self._table}"
        with database.transaction():
            if self._find_table() == self._table != 0:
                for name in "log_extent", "log_rows", "log_streams":
                    database.execute(f"ALTER TABLE IF EXISTS {name} RENAME TO {name}{end}")
        return f"the tables log_extent{end} and log_rows{end}"

    def _find_table(self) -> int:
        [(number,)] = self.database.execute("SELECT to_regclass('log_extent')::oid")
        return int(number or 0)

    def extent(self) -> Extent:
        database = self.database
        if not database.path:
            self._table = self._find_table()
        if self._is_absent or not (self._table or (database.path and self._has_tables())):
            return Extent()
        lock = " FOR UPDATE" if self._is_writing and not database.path else ""
        rows = database.execute(f"SELECT * FROM log_extent{lock}")
        if not database.path and (not rows or database.execute(UNFINISHED)):
            raise StoreError("the log's tables are incomplete; let the restore finish")
        match rows:
            case [(int(version), str(cluster_id), *rest)] if version > FORMAT and (
                cluster_id == self.cluster_id or rest[1:] == [_sum(0, rest[0])]
            ):
                raise RingserveError(
                    f"the log in {self._where} has format {version}, and this release reads up to "
                    f"{FORMAT}; upgrade ringserve"
                )
            case [(_, str(cluster_id), extent, checksum)] if _sum(0, extent) == checksum:
                if cluster_id == self.cluster_id:
                    return msgspec.msgpack.decode(extent, type=Extent)
                if not _is_garbled(cluster_id, self.cluster_id):
                    raise RingserveError(f"the log in {self._where} belongs to another cluster")
        raise DamagedError("its extent is unreadable")

    def _has_tables(self) -> bool:
        if not (has_extent := self.database.has_table("log_extent")) and self.database.execute(
            "SELECT 1 FROM sqlite_master WHERE name LIKE 'log%'"
        ):
            raise DamagedError("it has lost a table")
        return has_extent

    def page(self, after: int, upto: int, stream: Stream | None = None) -> list[Row]:
        if after >= upto:
            return []
        rows, is_last = self._rows(after, upto, stream)
        if not self._is_sealed:
            self._check_records(rows, after, upto if is_last else 0, stream)
        elif not stream:
            self._check_index(rows, after, upto if is_last else rows[-1].index)
        return rows

    def _rows(self, after: int, upto: int, stream: Stream | None) -> tuple[list[Row], bool]:
        """Rows whose checksums hold, and whether the table shows no more up to that index."""
        among = "FROM log_rows WHERE number > ? AND number <= ?" + " AND stream = ?" * bool(stream)
        named = [stream] if stream else []
        sizes = f"SELECT number, size {among} ORDER BY number LIMIT {PAGE_ROWS}"
        end, total = after, 0
        for index, size in (found := self.database.execute(sizes, [after, upto, *named])):
            if not (isinstance(index, int) and isinstance(size, int) and end < index <= upto):
                raise DamagedError(f"its rows are out of order after record {end}")
            if total >= PAGE_BYTES:
                break
            end, total = index, total + size
        sql = f"SELECT number, stream, body, checksum {among} ORDER BY number"
        rows: list[Row] = []
        for index, name, body, checksum in self.database.execute(sql, [after, end, *named]):
            is_next = isinstance(index, int) and (rows[-1].index if rows else after) < index
            if not (is_next and name in STREAMS and _sum(index, body) == checksum):
                raise DamagedError(f"record {index} fails its checksum")
            rows.append(Row(index, name, body))
        if (rows[-1].index if rows else after) != end:
            raise DamagedError(f"it has lost record {end}")
        return rows, len(rows) == len(found) < PAGE_ROWS

    def _check_records(self, rows: list[Row], after: int, upto: int, only: Stream | None) -> None:
        """With `upto`, the page must have all records up to that index."""
        records, extent = [row.record() for row in rows], self.extent()
        for row, record in zip(rows, records, strict=True):
            if row.stream != record.stream:
                raise DamagedError(f"record {row.index} is filed under another stream")
        end = ZEROS
        if upto and not (rows and rows[-1].index == upto):
            # The record at `upto` may have been released, but a copy always keeps its last one.
            found = self._rows(upto - 1, upto, None)[0] or self._rows(upto, extent.last, None)[0]
            if not found:
                raise DamagedError(f"it has lost record {extent.last}")
            proof = found[0].record()
            end = proof.next_lasts if proof.index == upto else proof.lasts
        if lost := omitted(records, after, extent.floors, only, end):
            raise DamagedError(f"it has lost record {lost}")

    def _check_index(self, rows: list[Row], after: int, upto: int) -> None:
        indexed = self.database.execute(
            "SELECT number, stream FROM log_rows INDEXED BY log_streams"
            f" WHERE stream IN ({','.join('?' * len(STREAMS))}) AND number > ? AND number <= ?",
            [*STREAMS, after, upto],
        )
        if set(indexed) != {(row.index, row.stream) for row in rows}:
            raise DamagedError(f"its index and its rows differ after record {after}")

    def check_page(self, after: int) -> int:
        """Verify the next page. Return the index to go on from, or 0 at the end."""
        with self.transaction():
            page = self.page(after, self.extent().last)
        return page[-1].index if page else 0

    def write(self, extent: Extent, after: int, rows: Sequence[Row]) -> None:
        database = self.database
        if not database.has_table("log_extent"):
            for table in TABLES:
                database.execute(table.format(key="INTEGER" if database.path else "BIGINT"))
            database.execute(
                "INSERT INTO log_extent VALUES (?, ?, ?, ?)", (FORMAT, self.cluster_id, b"", b"")
            )
        data = msgspec.msgpack.encode(extent)
        database.execute("UPDATE log_extent SET extent = ?, checksum = ?", (data, _sum(0, data)))
        database.execute("DELETE FROM log_rows WHERE number > ?", (after,))
        database.execute_many(
            "INSERT INTO log_rows VALUES (?, ?, ?, ?, ?)",
            ((r.index, r.stream, len(r.body), _sum(r.index, r.body), r.body) for r in rows),
        )

    def trim(self, floors: Indexes, more: int) -> None:
        for stream, floor in zip(STREAMS, floors, strict=True):
            if floor:
                self.database.execute(
                    # The row's own stream is read too, in case the index is damaged.
                    "DELETE FROM log_rows WHERE stream || '' = ? AND number IN (SELECT number"
                    " FROM log_rows WHERE stream = ? AND number < ? ORDER BY number LIMIT ?)",
                    (stream, stream, floor, TRIM_ROWS + more),
                )

    def outline(self) -> Outline:
        """Outline a loader's own copy. This and the next two each make a transaction."""
        with self.transaction():
            last = self.extent().last
            return Outline((row.record() for row in every_row(self, "log", last)), last)

    def last_record(self) -> Record:
        with self.transaction():
            last = self.extent().last
            return self.page(last - 1, last)[0].record() if last else Record()

    def add_confirmed(self, after: int, records: Sequence[Record], floors: Indexes = ZEROS) -> None:
        """Continue a copy that ends at `after`. `floors` explain any gaps between the records."""
        rows, last = [record.row() for record in records], records[-1]
        with self.transaction(sum(len(row.body) for row in rows)):
            if (extent := self.extent()).last != after:
                raise StoreError("the loader's copy of the log has changed under it")
            floors = capped(last.index, extent.floors, capped(last.index, floors, last.floors))
            self.write(Extent(last.index, last.index, floors, is_whole=True), after, rows)
            self.trim(floors, 2 * len(rows))

    def close(self) -> None:
        self.database.close()


def _sum(index: int, data: object) -> bytes:
    """A damaged row's data may be of any type."""
    if not isinstance(data, bytes):
        raise DamagedError(f"record {index} is unreadable" if index else "its extent is unreadable")
    return xxh3_64_digest(data, seed=index)


def _is_garbled(found: str, ours: str) -> bool:
    """Whether it is our id with one character changed, or no id at all. No checksum covers it."""
    changed = sum(one != other for one, other in zip(found, ours, strict=False))
    is_near = changed <= 1 and len(found) == len(ours) >= SHORTEST_ID
    return is_near or not (found and found.isprintable())

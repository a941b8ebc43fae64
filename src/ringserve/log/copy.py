"""A copy of the log in SQLite or PostgreSQL. Every call blocks, so keep it on one thread."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from ringserve.log import reserve
from ringserve.log.disk import Extent, every_row
from ringserve.log.errors import DamagedError
from ringserve.log.records import PAGE_BYTES, STREAMS, Outline, Record, Row, Stream
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database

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
"""Each write drops this many released rows of a stream, and twice as many as it adds."""
BULK_FREE_BYTES = 1 << 20
"""Keys and usage must leave this much of the disk free."""


class Copy:
    def __init__(
        self, location: str | Path, cluster_id: str, name: str = "log", *, read_only: bool = False
    ) -> None:
        """`location` is a PostgreSQL URL, or the folder for `name`.sqlite."""
        self.database = Database(location, name, read_only=read_only)
        path = self.database.path
        self._where = path or "the database"
        self._cluster_id = cluster_id
        self._reserve = path.with_suffix(".reserve") if path else None
        self._inner_bytes = 0
        """The room inside SQLite's own files, at the least."""
        self._read_only = read_only
        self._is_writing = False
        self._is_absent = False
        """There is no file, and a transaction that only reads makes none."""

    @contextmanager
    def transaction(self, writing_bytes: int | None = None) -> Iterator[None]:
        database = self.database
        self._is_writing = writing_bytes is not None
        self._is_absent = not (self._is_writing or database.is_open or database.exists())
        if self._is_absent:
            yield
            return
        may_write = self._reserve and not self._read_only
        if may_write and database.is_open and self._is_writing:
            self._hold_room(writing_bytes or 0)
        is_cramped = not database.is_open or (
            self._is_writing and self._inner_bytes < reserve.INNER_BYTES // 4
        )
        room = nullcontext()
        if self._reserve and may_write and is_cramped:
            room = reserve.lending(self._reserve, writing_bytes or 0)  # type: ignore[assignment]
        with room, database.transaction():
            yield

    def _hold_room(self, writing_bytes: int) -> None:
        if self._inner_bytes < reserve.INNER_BYTES // 2 and self.free_bytes() < reserve.LOW_BYTES:
            self._inner_bytes = self.database.hold_room(reserve.INNER_BYTES)
        self._inner_bytes -= reserve.STEP_BYTES + 2 * writing_bytes

    def free_bytes(self) -> int:
        path = self.database.path
        return shutil.disk_usage(path.parent).free if path else reserve.LOW_BYTES

    def extent(self) -> Extent:
        database = self.database
        if self._is_absent or not database.has_table("log_extent"):
            return Extent()
        lock = " FOR UPDATE" if self._is_writing and not database.path else ""
        rows = database.execute(f"SELECT * FROM log_extent{lock}")
        if not database.path and (not rows or database.execute(UNFINISHED)):
            raise DamagedError("the log's tables are incomplete; let the restore finish")
        [(version, cluster_id, extent, checksum)] = rows
        if version > FORMAT:
            raise RingserveError(
                f"the log in {self._where} has format {version}, and this release reads up to "
                f"{FORMAT}; upgrade ringserve"
            )
        if cluster_id != self._cluster_id:
            raise RingserveError(f"the log in {self._where} belongs to another cluster")
        return msgspec.msgpack.decode(self._checked(0, extent, checksum), type=Extent)

    def page(self, after: int, upto: int, stream: Stream | None = None) -> list[Row]:
        if after >= upto:
            return []
        among = "FROM log_rows WHERE number > ? AND number <= ?" + " AND stream = ?" * bool(stream)
        named = [stream] if stream else []
        sizes = f"SELECT number, size {among} ORDER BY number LIMIT {PAGE_ROWS}"
        end, total = after, 0
        for index, size in self.database.execute(sizes, [after, upto, *named]):
            if total < PAGE_BYTES:
                end, total = index, total + size
        rows = f"SELECT number, stream, body, checksum {among} ORDER BY number"
        return [
            Row(index, name, self._checked(index, body, checksum))
            for index, name, body, checksum in self.database.execute(rows, [after, end, *named])
        ]

    def write(self, extent: Extent, after: int, rows: Sequence[Row]) -> None:
        database = self.database
        if not database.has_table("log_extent"):
            for table in TABLES:
                database.execute(table.format(key="INTEGER" if database.path else "BIGINT"))
            database.execute(
                "INSERT INTO log_extent VALUES (?, ?, ?, ?)", (FORMAT, self._cluster_id, b"", b"")
            )
        data = msgspec.msgpack.encode(extent)
        database.execute("UPDATE log_extent SET extent = ?, checksum = ?", (data, _sum(0, data)))
        database.execute("DELETE FROM log_rows WHERE number > ?", (after,))
        database.execute_many(
            "INSERT INTO log_rows VALUES (?, ?, ?, ?, ?)",
            ((r.index, r.stream, len(r.body), _sum(r.index, r.body), r.body) for r in rows),
        )
        for stream, floor in zip(STREAMS, extent.floors, strict=True):
            if floor:
                database.execute(
                    "DELETE FROM log_rows WHERE number IN (SELECT number FROM log_rows"
                    " WHERE stream = ? AND number < ? ORDER BY number LIMIT ?)",
                    (stream, floor, TRIM_ROWS + 2 * len(rows)),
                )

    def _checked(self, index: int, data: object, checksum: object) -> bytes:
        if not isinstance(data, bytes) or _sum(index, data) != checksum:
            raise DamagedError(f"the log in {self._where} is damaged at record {index}")
        return data

    def outline(self) -> Outline:
        """Of a loader's own copy. This and the next two each make their own transaction."""
        with self.transaction():
            last = self.extent().last
            return Outline((row.record() for row in every_row(self, "log", last)), last)

    def last_record(self) -> Record:
        with self.transaction():
            last = self.extent().last
            return self.page(last - 1, last)[0].record() if last else Record()

    def add_confirmed(self, records: Sequence[Record]) -> None:
        """Continue the copy with records whose order is already settled."""
        rows = [record.row() for record in records]
        with self.transaction(sum(len(row.body) for row in rows)):
            extent, last = self.extent(), records[-1]
            extent = replace(extent, last=last.index, confirmed=last.index, floors=last.floors)
            self.write(replace(extent, is_whole=True), records[0].index - 1, rows)

    def close(self) -> None:
        self.database.close()


def _sum(index: int, data: bytes) -> bytes:
    return xxh3_64_digest(data, seed=index)

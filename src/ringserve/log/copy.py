"""A copy of the log in SQLite or PostgreSQL. Every call blocks, so keep it on one thread."""

import shutil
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
)
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, FileGoneError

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
CORRUPT = "SQLITE_CORRUPT", "SQLITE_NOTADB"


class Copy:
    def __init__(
        self, location: str | Path, cluster_id: str, name: str = "log", *, read_only: bool = False
    ) -> None:
        """`location` is a PostgreSQL URL, or the folder for `name`.sqlite."""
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
        self.is_damaged = False

    @contextmanager
    def transaction(self, writing_bytes: int | None = None) -> Iterator[None]:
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
        except StoreError as error:
            self._inner_bytes = 0
            cause = getattr(error.__cause__, "sqlite_errorname", "")
            self.is_damaged |= isinstance(error, DamagedError) or cause.startswith(CORRUPT)
            raise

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

    def set_aside(self) -> Path:
        """Rename a damaged file, and return its new name. The copy is then empty."""
        self.database.begin_again()
        self.is_damaged, self._inner_bytes = False, 0
        path = self.database.path
        if not path:
            raise DamagedError(
                "the log in the database is damaged; drop the tables log_extent and log_rows, "
                "and the loader copies it from its holders"
            )
        for end in "-wal", "-shm", "":
            with suppress(FileNotFoundError):
                path.with_suffix(f".sqlite{end}").replace(path.with_suffix(f".damaged{end}"))
        return path.with_suffix(".damaged")

    def extent(self) -> Extent:
        database = self.database
        if self._is_absent or not database.has_table("log_extent"):
            return Extent()
        lock = " FOR UPDATE" if self._is_writing and not database.path else ""
        rows = database.execute(f"SELECT * FROM log_extent{lock}")
        if not database.path and (not rows or database.execute(UNFINISHED)):
            raise StoreError("the log's tables are incomplete; let the restore finish")
        [(version, cluster_id, extent, checksum)] = rows or [(0, self.cluster_id, None, None)]
        if version > FORMAT:
            raise RingserveError(
                f"the log in {self._where} has format {version}, and this release reads up to "
                f"{FORMAT}; upgrade ringserve"
            )
        if cluster_id != self.cluster_id:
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
                    "DELETE FROM log_rows WHERE number IN (SELECT number FROM log_rows"
                    " WHERE stream = ? AND number < ? ORDER BY number LIMIT ?)",
                    (stream, floor, TRIM_ROWS + more),
                )

    def _checked(self, index: int, data: object, checksum: object) -> bytes:
        if not isinstance(data, bytes) or _sum(index, data) != checksum:
            raise DamagedError(f"the log in {self._where} is damaged at record {index}")
        return data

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


def _sum(index: int, data: bytes) -> bytes:
    return xxh3_64_digest(data, seed=index)

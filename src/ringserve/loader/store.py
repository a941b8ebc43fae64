"""The journal in SQL. Every call blocks.

The `leader` row holds the term, and each commit updates that row only where the term is still the
writer's own. It does so last, and every other row's key includes the term. So a loader that is
paused part way holds no lock that its successor needs, except between that update and the commit,
where the server ends its session (`sql.STALLED_MS`).
"""

import random
import shutil
import time
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from ringserve.loader import checksums, marks
from ringserve.loader.core import Commit
from ringserve.loader.election import Lead
from ringserve.loader.records import Entry, Record
from ringserve.loader.renewed import Renewed
from ringserve.loader.state import State
from ringserve.log import reserve
from ringserve.protocol.marks import next_term
from ringserve.system import sql_seal
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder
from ringserve.system.sql import Database, StoreError

if TYPE_CHECKING:
    from ringserve.migrate.journal import Import

FORMAT = 6
"""The first loader to lead a journal in an earlier format imports it. See `migrate.journal`."""
SNAPSHOT_FORMAT = 15
"""Raise this with any change to `State`. A snapshot in another format is ignored."""

JOURNAL_TABLE = (
    "CREATE TABLE journal (sequence BIGINT, term BIGINT, entry BYTEA NOT NULL,"
    " PRIMARY KEY (sequence, term))"
)
TABLES = (
    "CREATE TABLE leader (format BIGINT NOT NULL, cluster_id TEXT NOT NULL,"
    " term BIGINT NOT NULL, beat BIGINT NOT NULL, holder TEXT NOT NULL)",
    JOURNAL_TABLE,
    "CREATE TABLE snapshots (sequence BIGINT, term BIGINT, format BIGINT NOT NULL,"
    " state BYTEA NOT NULL, PRIMARY KEY (sequence, term))",
)
UNFINISHED = (
    "SELECT relname FROM pg_class WHERE NOT relhasindex"
    " AND oid IN (to_regclass('journal'), to_regclass('snapshots'))"
)
"""A dump's indexes are made last. What is written before then could keep them from being made."""
OLD_KEY = (
    "SELECT 1 FROM pg_constraint"
    " WHERE conrelid = to_regclass('old_journal') AND conname = 'journal_pkey'"
)
"""An import leaves this name behind, which a dump from before it needs to be restored."""
ENTRIES = "SELECT sequence, entry FROM journal WHERE sequence > ? AND (SELECT format FROM leader)"
APPEND = "INSERT INTO journal VALUES (?, ?, ?)"
ENTRY = msgspec.msgpack.Decoder(Entry)


class DeposedError(StoreError):
    """Another loader has taken over."""


def create(location: str | Path, cluster_id: str, *, lost: bool = False) -> str:
    """Make a journal in a PostgreSQL database or a folder, and return any weakness of that store.

    `lost` says that there once was one.
    """
    if isinstance(location, Path):
        make_folder(location)
    with closing(Database(location, "journal")) as database, database.transaction():
        if database.has_table("leader"):
            raise RingserveError(f"{database.path or 'the database'} already holds a journal")
        if (weakness := database.weakness()) and database.fails_over and not lost:
            raise RingserveError(f"PostgreSQL: {weakness}")
        for table in TABLES:
            database.execute(table)
        database.execute("INSERT INTO leader VALUES (?, ?, 0, 0, '')", (FORMAT, cluster_id))
        if lost:
            _append(database, 0, marks.halt("its journal was lost", time.time()))
    return weakness


def is_missing(location: str | Path) -> bool:
    with closing(Database(location, "journal")) as database:
        if database.path and not database.path.exists():
            return True
        with database.transaction():
            return not database.has_table("leader")


def call_backup(location: str | Path) -> None:
    """Make the next loader that leads this journal halt, as one of `ringserve backup` does."""
    with closing(Database(location, "journal")) as database, database.transaction():
        database.execute("CREATE TABLE IF NOT EXISTS backup (taken_at DOUBLE PRECISION)")


def _append(database: Database, term: int, new: Iterable[Record]) -> None:
    [(last,)] = database.execute("SELECT COALESCE(MAX(sequence), 0) FROM journal")
    now = time.time()
    for sequence, record in enumerate(new, last + 1):
        entry = checksums.encode_entry(Entry(sequence, now, record))
        database.execute(APPEND, (sequence, term, entry))


@contextmanager
def _naming_damage(sequence: int) -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, KeyError, TypeError, UnicodeDecodeError) as error:
        raise RingserveError(
            f"journal entry {sequence} is damaged ({error}); restore a copy of the "
            "journal, or move it away and run `ringserve recover`"
        ) from error


class Store:
    def __init__(self, location: str | Path, cluster_id: str) -> None:
        self._database = Database(location, "journal", is_urgent=True)
        self._cluster_id = cluster_id
        self._reserve = location / "journal.reserve" if isinstance(location, Path) else None
        self._inner_bytes = 0
        """The room inside the journal's own files, at the least."""
        self._beat = 0
        """A copy that is put back under this leader has its term, but a lower beat."""
        self._old: Import | None = None
        self.origin: marks.Origin = "same"
        """As of the last claim."""
        self.signed_with = b""
        """The public key of the last loader that was sure of this store. 0.9.0 noted none."""
        self.renewed = Renewed()

    def _room(self, payload_bytes: int = 0) -> AbstractContextManager[None]:
        """Put this around whatever may write to a SQLite journal. Opening one does."""
        self._inner_bytes -= reserve.STEP_BYTES + 2 * payload_bytes
        if not self._reserve or self._inner_bytes >= reserve.INNER_BYTES // 4:
            return nullcontext()
        return reserve.lending(self._reserve, payload_bytes)

    def lead(self) -> Lead:
        """Who leads now. Raises a plain `RingserveError` if trying again cannot help."""
        database = self._database
        where = database.path or "the database"
        rows = []
        if database.path is None or database.path.exists():
            with self._room(), database.transaction():
                if database.has_table("leader"):
                    rows = database.execute(
                        "SELECT format, cluster_id, term, beat, holder FROM leader"
                    )
                if not database.path and (bare := database.execute(UNFINISHED)):
                    raise StoreError(
                        f"table {bare[0][0]} has no primary key yet; let the restore finish"
                    )
        if not rows:
            raise RingserveError(
                f"there is no journal in {where}; for a new cluster run `ringserve init`, "
                "and if the journal was lost run `ringserve recover`"
            )
        version, cluster_id, term, beat, holder = rows[0]
        if version > FORMAT:
            raise RingserveError(
                f"the journal in {where} has format {version}, and this release reads "
                f"up to {FORMAT}; upgrade ringserve"
            )
        if cluster_id != self._cluster_id:
            raise RingserveError(f"the journal in {where} belongs to another cluster")
        # Whoever has a SQLite file open holds its lock, so its last leader is gone.
        return Lead(term, beat, "" if database.path else holder)

    def claim(self, seen: Lead, name: str) -> int:
        """Begin the next term, if the lead is as it was seen, or is on offer."""
        database = self._database
        term = next_term(seen.term, random.SystemRandom())
        with self._room(), database.transaction():
            won = database.change(
                "UPDATE leader SET term = ?, holder = ?"
                " WHERE term = ? AND (beat = ? OR holder = '')",
                (term, name, seen.term, seen.beat),
            )
            if won:
                [(self._beat, version)] = database.execute("SELECT beat, format FROM leader")
                if version < FORMAT:
                    old = self._read_old(self._old_rows())
                    old.replace(database, JOURNAL_TABLE, term, time.time())
                    database.execute("UPDATE leader SET format = ?", (FORMAT,))
                self._halt_a_backup(name, term)
                self._find_origin()
                if not database.path and database.execute(OLD_KEY):
                    database.execute("ALTER TABLE old_journal DROP CONSTRAINT journal_pkey")
        # Safeguard: a claim is a compare-and-set
        if not won:
            raise DeposedError("another loader has the lead")
        self._old = None
        return term

    def _find_origin(self) -> None:
        database = self._database
        if not database.has_table("whereabouts"):
            database.execute("CREATE TABLE whereabouts (place TEXT, start TEXT)")
            self._note_whereabouts()
        if database.lock_path and sql_seal.counted(database.lock_path) > self._beat:
            database.execute("DELETE FROM whereabouts")  # The next commit lowers that count.
        here = database.whereabouts("leader")
        noted = dict(database.execute("SELECT place, start FROM whereabouts"))
        if here[0] not in noted:
            self.origin = "copied"
        else:
            self.origin = "same" if here in noted.items() else "restarted"
        self.signed_with = bytes.fromhex(noted.get("key", ""))
        self.renewed = msgspec.json.decode(noted.get("renewed", "{}"), type=Renewed)

    def trust(self, signed_with: bytes = b"", renewed: Renewed | None = None) -> None:
        """The nodes have shown their marks, and the precautions for `origin` are journaled."""
        self.signed_with, self.renewed = signed_with, renewed or Renewed()
        with self._room(), self._database.transaction():
            self._note_whereabouts()

    def _note_whereabouts(self) -> None:
        database = self._database
        if database.lock_path:
            sql_seal.seal(database.lock_path, self._beat)
        database.execute("DELETE FROM whereabouts")
        rows = [database.whereabouts("leader"), ("key", self.signed_with.hex())]
        rows.append(("renewed", msgspec.json.encode(self.renewed).decode()))
        database.execute_many("INSERT INTO whereabouts VALUES (?, ?)", rows)

    def _old_rows(self) -> list[tuple[int, bytes]]:
        """The entries in an earlier format that have yet to be read."""
        read = self._old.state.sequence if self._old else 0
        return self._database.execute(f"{ENTRIES} < ? ORDER BY sequence", (read, FORMAT))

    def _read_old(self, rows: list[tuple[int, bytes]]) -> "Import":
        from ringserve.migrate.journal import Import

        self._old = self._old or Import()
        for sequence, entry in rows:
            with _naming_damage(sequence):
                self._old.read(entry)
        return self._old

    def _halt_a_backup(self, name: str, term: int) -> None:
        database = self._database
        if database.has_table("backup"):
            [(taken_at,)] = database.execute("SELECT MAX(taken_at) FROM backup")
            database.execute("DROP TABLE backup")
            when = time.strftime(" of %Y-%m-%d %H:%M:%S UTC", time.gmtime(taken_at or 0))
            why = f"its store is a backup{when if taken_at else ''}"
            _append(database, term, marks.halt_a_copy(name, term, why, time.time()))

    def replay(self) -> tuple[State, int]:
        """The state, and the number of entries that it took on top of the snapshot."""
        database = self._database
        with database.transaction():
            snapshots = database.execute(
                "SELECT state FROM snapshots WHERE format = ? ORDER BY sequence DESC LIMIT 1",
                (SNAPSHOT_FORMAT,),
            )
            self._old = None
            old_rows = self._old_rows()
        if old_rows:  # Outside a transaction, since a long journal takes seconds.
            self._read_old(old_rows)
        state = State()
        if snapshots:
            with suppress(msgspec.DecodeError, TypeError):  # The entries hold all that it did.
                state = checksums.decode_snapshot(snapshots[0][0])
        return state, self.catch_up(state)

    def catch_up(self, state: State) -> int:
        """Apply the entries that the state lacks, and count them."""
        with self._database.transaction():
            rows = self._database.execute(
                f"{ENTRIES} = ? ORDER BY sequence", (state.sequence, FORMAT)
            )
        for sequence, entry in rows:
            with _naming_damage(sequence):
                state.apply(ENTRY.decode(checksums.checked_entry(entry)))
        return len(rows)

    def commit(self, commit: Commit) -> str:
        """Return the store's weakness, if it has one."""
        database = self._database
        term = commit.term
        rows = [(entry.sequence, term, checksums.encode_entry(entry)) for entry in commit.entries]
        snapshot = commit.snapshot
        if snapshot and database.path and shutil.disk_usage(database.path).free < 2 * len(snapshot):
            snapshot = None  # It is only a cache, and must not use up the reserve.
        if rows and self._reserve and (snapshot or self._inner_bytes < reserve.INNER_BYTES // 2):
            self._inner_bytes = database.hold_room(reserve.INNER_BYTES) - len(snapshot or b"")
        room = self._room(sum(len(row[2]) for row in rows)) if rows else nullcontext()
        with room, database.transaction():
            weakness = database.weakness()
            if rows:
                database.execute_many(APPEND, rows)
            if snapshot:
                database.execute(
                    "INSERT INTO snapshots VALUES (?, ?, ?, ?)",
                    (rows[-1][0], term, SNAPSHOT_FORMAT, checksums.sealed(snapshot)),
                )
            ours = commit.held_term, self._beat
            beats = bool(rows) or not database.path  # No standby watches a file, so spare the disk.
            if beats:
                held = database.change(
                    "UPDATE leader SET term = ?, beat = beat + 1 WHERE term = ? AND beat >= ?",
                    (term, *ours),
                )
            else:
                held = len(
                    database.execute("SELECT 1 FROM leader WHERE term = ? AND beat >= ?", ours)
                )
            if not held:
                raise DeposedError("another loader has taken over, or the store was put back")
            if snapshot:
                database.execute("DELETE FROM snapshots WHERE sequence < ?", (rows[-1][0],))
        self._beat += beats
        if rows and database.lock_path:
            sql_seal.count(database.lock_path, self._beat)
        return weakness

    def disk_problem(self) -> str:
        if self._database.let_others_in():
            self._inner_bytes = 0
        return reserve.shortage(self._reserve) if self._reserve else ""

    def resign(self, term: int) -> None:
        """Let a standby take over at once."""
        self.name_holder(term, "")

    def name_holder(self, term: int, name: str) -> None:
        with self._database.transaction():
            self._database.execute("UPDATE leader SET holder = ? WHERE term = ?", (name, term))

    def abort(self) -> None:
        self._database.abort()

    def close(self) -> None:
        self._database.close()

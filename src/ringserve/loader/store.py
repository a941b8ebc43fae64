"""The journal in SQL. Every call blocks.

The `leader` row holds the term, and each commit updates that row only where the term is still the
writer's own. It does so last, and every other row's key includes the term. So a loader that is
paused part way holds no lock that its successor needs, except between that update and the commit,
where the server ends its session (`sql.STALLED_MS`).
"""

import logging
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from pathlib import Path

import msgspec

from ringserve.errors import RingserveError
from ringserve.files import make_folder, write_durably
from ringserve.loader import checksums, reserve, witness
from ringserve.loader.core import Commit
from ringserve.loader.election import Lead
from ringserve.loader.records import Entry, JournalLost, LoadSaved, Noted, Retired, RunsNoted
from ringserve.loader.state import State
from ringserve.loader.witness import Witness
from ringserve.protocol.operator import Event
from ringserve.sql import Database, StoreError

FORMAT = 5
"""Each format adds kinds of record. A loader reads all, and raises the format when it leads."""
SNAPSHOT_FORMAT = 12
"""Raise this with any change to `State`. A snapshot in another format is ignored."""

TABLES = (
    "CREATE TABLE leader (format BIGINT NOT NULL, cluster_id TEXT NOT NULL,"
    " term BIGINT NOT NULL, beat BIGINT NOT NULL, holder TEXT NOT NULL)",
    "CREATE TABLE journal (sequence BIGINT, term BIGINT, entry BYTEA NOT NULL,"
    " PRIMARY KEY (sequence, term))",
    "CREATE TABLE snapshots (sequence BIGINT, term BIGINT, format BIGINT NOT NULL,"
    " state BYTEA NOT NULL, PRIMARY KEY (sequence, term))",
)
PROMOTED = "a promoted replica, or a copy"
OID_MASK = 0xFFFFFFFF
"""The part of a lineage that a promotion leaves as it is."""
RESTORE_JUMP = 1_000_000
"""Past any loader's `journal.seen`: none takes this journal for a second copy, nor another backup
for its future."""
UNFINISHED = (
    "SELECT relname FROM pg_class WHERE NOT relhasindex"
    " AND oid IN (to_regclass('journal'), to_regclass('snapshots'))"
)
"""A dump's indexes are made last. What is written before then could keep them from being made."""
_NOT_TO_BE_MISSED = LoadSaved | Retired | RunsNoted
"""A copy that lacks one of these serves old weights, or calls a report complete that is not."""
APPEND = "INSERT INTO journal VALUES (?, ?, ?)"
ENTRY = msgspec.msgpack.Decoder(Entry)
log = logging.getLogger(__name__)


class DeposedError(StoreError):
    """Another loader has taken over."""


def create(location: str | Path, cluster_id: str, *, lost: bool = False) -> None:
    """Make a journal in a PostgreSQL database or a folder. `lost` says that there once was one."""
    if isinstance(location, Path):
        make_folder(location)
    with closing(Database(location, "journal")) as database, database.transaction():
        if database.has_table("leader"):
            raise RingserveError(f"{database.path or 'the database'} already holds a journal")
        if database.fails_over and not lost and (weakness := database.weakness()):
            raise RingserveError(f"PostgreSQL: {weakness}")
        for table in TABLES:
            database.execute(table)
        database.execute("INSERT INTO leader VALUES (?, ?, 0, 0, '')", (FORMAT, cluster_id))
        if lost:
            entry = Entry(1, time.time(), JournalLost())
            database.execute(APPEND, (1, 0, checksums.encode_entry(entry)))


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
    def __init__(
        self,
        location: str | Path,
        cluster_id: str,
        state_dir: Path | None = None,
        watcher: Witness | None = None,
    ) -> None:
        self._witness = watcher or Witness()
        self._database = Database(location, "journal")
        self._seen = state_dir / "journal.seen" if state_dir and isinstance(location, str) else None
        """The entry of this loader's last change of weights or runs. A server's backup lacks it."""
        self._peers = self._seen and self._seen.with_name("journal.peers")
        """It exists if this loader had peers when it last saw the database. They may have led."""
        self._cluster_id = cluster_id
        self._anchor = location / "journal.anchor" if isinstance(location, Path) else None
        self._reserve = location / "journal.reserve" if isinstance(location, Path) else None
        self._inner_bytes = 0
        """The room inside the journal's own files, at the least."""
        self._beat = 0
        """A dump that is restored under this leader has its term, but a lower beat."""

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
        marked, restart = False, None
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
                if marked := witness.is_marked(database):
                    restart = witness.restart(database)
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
        # Safeguard: the journal's cluster
        if cluster_id != self._cluster_id:
            raise RingserveError(f"the journal in {where} belongs to another cluster")
        if marked and not restart and not self._witness.is_ahead(term, beat):
            self._note_sight(term, beat)
        unsure = bool(restart and self._doubt(restart, term, beat, promoted=self._is_promoted()))
        # Whoever has a SQLite file open holds its lock, so its last leader is gone.
        return Lead(term, beat, "" if database.path else holder, unsure)

    def _note_sight(self, term: int, beat: int) -> None:
        if self._witness.saw is None and not self._is_known():
            self._note_seen(0)
        self._witness.saw = term, beat
        if self._peers and (has_peers := self._witness.has_peers()) != self._witness.noted_peers:
            self._witness.noted_peers = has_peers
            with suppress(OSError):
                if has_peers:
                    write_durably(self._peers, b"")
                else:
                    self._peers.unlink()

    def _had_peers(self) -> bool:
        return self._peers is not None and os.path.exists(self._peers)

    def _is_known(self) -> bool:
        return self._seen is None or os.path.exists(self._seen)

    def _is_promoted(self) -> bool:
        with self._database.transaction():
            lineage = self._database.lineage("leader")
            return self._database.execute("SELECT changed_at FROM anchor") != [(lineage,)]

    def _doubt(self, restart: witness.Restart, term: int, beat: int, *, promoted: bool) -> str:
        return self._witness.doubt(
            restart,
            term,
            beat,
            known=self._is_known(),
            had_peers=self._had_peers(),
            promoted=promoted,
        )

    def claim(self, seen: Lead, name: str) -> int:
        """Begin the next term, if the lead is as it was seen, or is on offer."""
        last = noted = 0
        with self._room(), self._database.transaction():
            won = self._database.change(
                "UPDATE leader SET term = term + 1, holder = ?"
                " WHERE term = ? AND (beat = ? OR holder = '')",
                (name, seen.term, seen.beat),
            )
            if won:
                [(self._beat,)] = self._database.execute("SELECT beat FROM leader")
                [(last,)] = self._database.execute("SELECT COALESCE(MAX(sequence), 0) FROM journal")
                self._database.execute("UPDATE leader SET format = ?", (FORMAT,))
                noted = self._note_restore(seen.term + 1, last)
                if not self._database.path:
                    witness.mark(self._database)
        # Safeguard: a claim is a compare-and-set
        if not won:
            raise DeposedError("another loader has the lead")
        if noted or self._has_seen() > last:
            self._note_seen(noted or last)
        self._note_sight(seen.term + 1, self._beat)
        return seen.term + 1

    def _has_seen(self) -> int:
        with suppress(OSError, ValueError):
            return int(self._seen.read_text()) if self._seen else 0
        return 0

    def _note_seen(self, sequence: int) -> None:
        if self._seen:
            with suppress(OSError):  # A full disk on the loader must not stop its commits.
                write_durably(self._seen, b"%d\n" % sequence)

    def _restored_from(self, term: int, last: int) -> str:
        """What was put back, if anything. `ringserve backup` marks its copies."""
        database = self._database
        put_back = term > 1 and not database.has_table("anchor") and self._is_among_later_files()
        moved = self._has_moved()
        if not database.has_table("backup"):
            if moved is None:
                moved = int(put_back or self._shows_copying())
            if database.path:
                return "a copy of its folder" if moved else ""
            if moved & OID_MASK:
                return "a restored dump"
            went_back = self._witness.is_ahead(term - 1, self._beat + bool(moved))
            if term > 1 and (went_back or self._has_seen() > last):
                return "a backup, or a promoted replica that lagged"
            marked = witness.is_marked(database)
            if term > 1 and not marked and (self._witness.saw or self._had_peers()):
                return "a backup from before an upgrade"
            restart = marked and witness.restart(database)
            doubt = restart and self._doubt(restart, term - 1, self._beat, promoted=bool(moved))
            return doubt or (PROMOTED if moved else "")
        [(taken_at,)] = database.execute("SELECT MAX(taken_at) FROM backup")
        database.execute("DROP TABLE backup")
        return f"the backup of {time.strftime('%Y-%m-%d %H:%M:%S UTC', time.gmtime(taken_at))}"

    def _has_moved(self) -> int | None:
        """The bits of the anchor that differ, or None if there was none.

        No tool that copies files can keep the time at which an inode last changed.

        Every promotion counts: a replica cannot know whether its primary went on without it.
        """
        database = self._database
        if self._anchor is None:
            changed_at = database.lineage("leader")
        else:
            if not self._anchor.exists():
                write_durably(self._anchor, b"")
            changed_at = self._anchor.stat().st_ctime_ns
        database.execute("CREATE TABLE IF NOT EXISTS anchor (changed_at BIGINT NOT NULL)")
        before = database.execute("SELECT changed_at FROM anchor")
        database.execute("DELETE FROM anchor")
        database.execute("INSERT INTO anchor VALUES (?)", (changed_at,))
        return int(before[0][0] ^ changed_at) if before else None

    def _is_among_later_files(self) -> bool:
        """Whether a journal from before anchors was put back in place, beside its own lock file."""
        if self._anchor is None:
            return False
        if self._anchor.exists() and self._anchor.stat().st_size:
            return True
        # Opening the journal may have written to it. Only a write keeps the two times together.
        names = ["keys.sqlite", "ledger.sqlite"]
        # A killed loader's writes may all be in its logs. Root's SQLite changes a log's inode with
        # each connection, as for a backup, so the log's index is the better sign.
        logs = "ledger.sqlite-shm", "ledger.sqlite-wal"
        names += [name for name in logs if self._anchor.with_name(name).exists()][:1]
        found = (path.stat() for path in map(self._anchor.with_name, names) if path.exists())
        copied = (each.st_ctime for each in found if each.st_ctime > each.st_mtime + 1)
        # Writes go to the WAL, so the times stay apart in a copy that has been in use since.
        return any(self._ends_before(at + 1) for at in copied)

    def _shows_copying(self) -> bool:
        """For a journal with no anchor, as earlier releases wrote it."""
        database = self._database
        if database.path is None:  # A restore writes all of a table's rows in one transaction.
            sql = "SELECT COUNT(*) > 1 AND COUNT(DISTINCT CAST(xmin AS TEXT)) = 1 FROM journal"
            return bool(database.execute(sql)[0][0])
        # The lock file is made before the first entry, and never written.
        return self._ends_before(database.path.with_suffix(".lock").stat().st_ctime)

    def _ends_before(self, unix_time: float) -> bool:
        last = self._database.execute(
            "SELECT sequence, entry FROM journal ORDER BY sequence DESC LIMIT 1"
        )
        for sequence, entry in last:
            with _naming_damage(sequence):
                return ENTRY.decode(checksums.checked_entry(entry)).at < unix_time
        return False

    def _note_restore(self, term: int, last: int) -> int:
        """A copy that is put back has missed some of the past. Return the last entry, or 0."""
        database = self._database
        if not (source := self._restored_from(term, last)):
            return 0
        last = max(last, self._has_seen()) + (0 if database.path else RESTORE_JUMP)
        now = time.time()
        event = Event(now, "restore", detail=f"the store is {source}")
        for sequence, record in (
            (last + 1, JournalLost(source == PROMOTED)),
            (last + 2, Noted(event)),
        ):
            entry = checksums.encode_entry(Entry(sequence, now, record))
            database.execute(APPEND, (sequence, term, entry))
        log.warning("%s, so the loader catches up from the nodes", event.detail)
        return last + 2

    def replay(self) -> tuple[State, int]:
        """The state, and the number of entries that it took on top of the snapshot."""
        database = self._database
        with database.transaction():
            snapshots = database.execute(
                "SELECT state FROM snapshots WHERE format = ? ORDER BY sequence DESC LIMIT 1",
                (SNAPSHOT_FORMAT,),
            )
        state = State()
        if snapshots:
            with suppress(msgspec.DecodeError, TypeError):  # The entries hold all that it did.
                state = checksums.decode_snapshot(snapshots[0][0])
        return state, self.catch_up(state)

    def catch_up(self, state: State) -> int:
        """Apply the entries that the state lacks, and count them."""
        with self._database.transaction():
            rows = self._database.execute(
                "SELECT sequence, entry FROM journal WHERE sequence > ? ORDER BY sequence",
                (state.sequence,),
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
        matters = any(isinstance(e.record, _NOT_TO_BE_MISSED) for e in commit.entries)
        moves_anchor = self._anchor is not None and matters
        # Safeguard: the journal has room on a full disk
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
            if database.path and not rows:  # No standby watches a file, so spare the disk.
                held = len(
                    # Safeguard: the term check, with none
                    database.execute("SELECT 1 FROM leader WHERE term = ?", (commit.held_term,))
                )
            else:
                held = database.change(
                    # Safeguard: the term check, with entries
                    "UPDATE leader SET term = ?, beat = beat + 1 WHERE term = ? AND beat >= ?",
                    (term, commit.held_term, self._beat),
                )
            if not held:
                raise DeposedError("another loader has taken over, or the store was put back")
            if snapshot:
                database.execute("DELETE FROM snapshots WHERE sequence < ?", (rows[-1][0],))
            if moves_anchor:  # With no row, a crash before the new one is not taken for a copy.
                database.execute("DELETE FROM anchor")
        if not database.path:
            self._beat += 1
            self._note_sight(term, self._beat)
        if moves_anchor:
            self._move_anchor(rows[-1][0])
        if matters:
            self._note_seen(rows[-1][0])
        return weakness

    def _move_anchor(self, sequence: int) -> None:
        """So that an earlier copy is noticed even if only the files that differ are put back."""
        with self._room(), self._database.transaction():
            if self._anchor:
                with suppress(OSError):
                    write_durably(self._anchor, b"%d\n" % sequence)
            self._has_moved()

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

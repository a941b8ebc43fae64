"""Whether an old store has lost commits, by the rules of 0.10.0.

Its journal recorded where each term began, and how many commits the keys and the ledger held then.
Each node kept a mark: a term, and counts of commits that were durable in it. A mark is in the
store's history if its term is there, and none of its counts lies beyond where a later term began.
"""

import time
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from ringserve.migrate.node import OldMark
from ringserve.migrate.tables import OldStore, Tables

TERM_STEP = 1 << 20
"""Lower terms are from before marks existed, and the journal does not list them."""
NEVER = 2**63 - 1
PARTS = {"keys": "key store", "ledger": "ledger"}
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
LOCK_ZERO_S = 1_000_000_000

Origin = Literal["same", "restarted", "copied"]
"""What had become of the store since a loader was last sure of it."""


class Term(Struct, frozen=True):
    term: int
    sequence: int
    """Of its first entry."""
    counts: dict[str, int] = {}


class Recovery(Struct, frozen=True):
    at: float


class History(Struct):
    terms: list[Term]
    """Since the last recovery. The last one stands for the conversion."""
    recoveries: list[Recovery]
    origin: Origin = "same"
    loss: str = ""
    """Why the loader must halt, whatever the nodes show."""

    @property
    def recovered_at(self) -> float:
        return self.recoveries[-1].at if self.recoveries else 0

    def lacking(self, mark: OldMark) -> str:
        """The name of the part whose history does not have the mark, or empty text."""
        if self.recoveries and mark.term < self.terms[0].term:
            return ""
        if mark.term >= TERM_STEP and all(each.term != mark.term for each in self.terms[:-1]):
            return "journal"
        later = [each for each in self.terms if each.term > mark.term]
        if mark.journal >= later[0].sequence:
            return "journal"
        for part, name in PARTS.items():
            counts = (each.counts[part] for each in later if part in each.counts)
            if any(getattr(mark, part) > count for count in counts):
                return name
        return ""


def read(old: OldStore) -> History:
    journal, terms, recoveries = old.journal, list[Term](), list[Recovery]()
    [(version, beat)] = journal.execute("SELECT format, beat FROM leader")
    entries = journal.rows("SELECT sequence, entry FROM journal ORDER BY sequence")
    sequence = 0
    for sequence, entry in entries:
        record: dict[str, Any] = msgspec.msgpack.decode(entry)["record"] if version == 6 else {}
        match record.get("type"):
            case "TermBegan":
                terms.append(Term(record.get("term", 0), sequence))
            case "Counted":
                terms[-1].counts[record["part"]] = record["commits"]
            case "Recovery":
                terms = []
                recoveries.append(msgspec.convert(record, Recovery))
    counts = {"keys": _key_commits(old.keys), "ledger": _ledger_commits(old.ledger)}
    terms.append(Term(NEVER, sequence + 1, counts))
    history = History(terms, recoveries)
    lacking = [
        name
        for part, name in PARTS.items()
        if any(each.counts.get(part, 0) > counts[part] for each in terms)
    ]
    if journal.has_table("whereabouts"):
        noted = dict(journal.execute("SELECT place, start FROM whereabouts"))
        history.origin = _origin(journal, noted, beat)
        if own := msgspec.json.decode(noted.get("renewed", "{}")).get("mark"):
            lacking += filter(None, [history.lacking(msgspec.convert(own, OldMark))])
    if lacking:
        history.loss = f"the {lacking[0]} lacks commits that a loader has seen"
    history.loss = _of_backup(journal) or history.loss
    return history


def _key_commits(keys: Tables) -> int:
    """Before commits were counted, each key stood for one."""
    if not keys.has_table("keys"):
        return 0
    rows = keys.execute("SELECT * FROM keys_clock") if keys.has_table("keys_clock") else []
    commits: int = max((row[1] for row in rows if len(row) > 1), default=0)
    return commits or int(keys.execute("SELECT COUNT(*) FROM keys")[0][0])


def _ledger_commits(ledger: Tables) -> int:
    rows = ledger.execute("SELECT * FROM usage_ledger") if ledger.has_table("usage_ledger") else []
    return max((row[1] for row in rows if row[0] >= 7), default=0)


def _of_backup(journal: Tables) -> str:
    if not journal.has_table("backup"):
        return ""
    [(taken_at,)] = journal.execute("SELECT MAX(taken_at) FROM backup")
    when = time.strftime(" of %Y-%m-%d %H:%M:%S UTC", time.gmtime(taken_at or 0))
    return f"its store is a backup{when if taken_at else ''}"


def _origin(journal: Tables, noted: dict[str, str], beat: int) -> Origin:
    """The store noted a place that no copy or dump has, and a start that no restart keeps."""
    if not journal.path:
        [(place, start)] = journal.execute(
            "SELECT oid || ' ' || to_regclass('leader')::oid,"
            " extract(epoch FROM pg_postmaster_start_time())::text"
            " FROM pg_database WHERE datname = current_database()"
        )
    else:
        place, start = _place_of(journal.path.with_suffix(".lock"), beat), BOOT_ID.read_text()
    if place not in noted:
        return "copied"
    return "same" if noted[place] == start else "restarted"


def _place_of(lock: Path, beat: int) -> str:
    """A sealed lock has a block beyond its end, which no copy has, and counts the commits."""
    if not lock.exists():
        return "nowhere"
    found = lock.stat()
    if 512 * found.st_blocks <= (found.st_blksize if found.st_size else 0):
        return str(found.st_ctime_ns)
    count = int.from_bytes(lock.read_bytes()) if found.st_size else found.st_mtime - LOCK_ZERO_S
    return "nowhere" if int(count) > beat else f"inode {found.st_ino}"

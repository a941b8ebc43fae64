"""Sets aside the expired details that a written-off run's log may yet speak of.

Accepting a run's gap does not show that it has stopped. So that begins an *absence*: until its log
has come, or is too old to, the ledger forgets no request. A late fact is then either added to its
request's details, or is the first of a request. Use this inside a `transaction`.
"""

import math
from collections.abc import Iterable

from ringserve.protocol.usage import NEVER, Gap
from ringserve.system.sql import Database
from ringserve.usage.runs import Account, read_accounts
from ringserve.usage.tables import Head

Key = tuple[bytes, int]
"""Request and generation."""


def note_absence(db: Database, head: Head, account: Account, gap: Gap) -> None:
    if not account.is_dead:  # Otherwise the next run on its disk has sent all that there was.
        row = account.run.number, math.nextafter(head.expired, math.inf), gap.until
        db.execute("INSERT INTO usage_absences VALUES (?, ?, ?)", row)


def since(db: Database) -> float:
    """No request that was born from this time on has been forgotten."""
    return min((row[0] for row in db.execute("SELECT since FROM usage_absences")), default=NEVER)


def set_aside(db: Database, expiring: dict[Key, float]) -> set[Key]:
    """Each comes with a time after its last fact. Return those that are kept."""
    needed = since(db)
    sql = "SELECT request, generation, details FROM usage_requests WHERE request"
    ends = {key: float(end) for key, end in expiring.items() if end >= needed}
    rows = db.among(sql, (key[0] for key in ends))
    kept = [(*row, ends[row[:2]]) for row in rows if row[:2] in ends]
    # Only a resend that outlived its details can be here twice, and it has added to no bill.
    db.insert("usage_spared", "bytea int8 bytea float8", kept, "DO NOTHING")
    return set(ends)


def read(db: Database, keys: Iterable[Key]) -> dict[Key, bytes]:
    sql = "SELECT request, generation, details FROM usage_spared WHERE request"
    return {(row[0], row[1]): row[2] for row in db.among(sql, (key[0] for key in keys))}


def end_absences(db: Database, head: Head, too_old: float) -> None:
    rows = db.execute("SELECT run, until FROM usage_absences")
    accounts = read_accounts(db, (run for run, _ in rows))
    for run, until in rows:
        account = accounts[run]
        is_back = not account.written_off_at and account.through >= max(until, head.horizon)
        if account.whole or account.is_dead or is_back or until < too_old:
            db.execute("DELETE FROM usage_absences WHERE run = ? AND until = ?", (run, until))


def needless(db: Database, most: int) -> list[Key]:
    sql = "SELECT request, generation FROM usage_spared WHERE latest < ? LIMIT ?"
    return [(row[0], row[1]) for row in db.execute(sql, (since(db), most))]

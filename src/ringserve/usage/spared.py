"""Sets aside the expired details that a written-off run's log may yet speak of.

Accepting a run's gap does not show that it has stopped. So that begins an *absence*: until its log
has come, or is too old to, the ledger forgets no request. A late fact is then either added to its
request's details, or is the first of a request.

A full store cannot wait for the gateways to confirm a horizon, so it counts them all as absent
until they have. It makes room by keeping only the names of completed requests, to which no resend
can add. Use this inside a `transaction`.
"""

import math
from collections.abc import Iterable

from ringserve.protocol.usage import NEVER, Gap
from ringserve.system.sql import Database
from ringserve.usage.runs import Account, read_accounts
from ringserve.usage.tables import Head, decode_request

Key = tuple[bytes, int]
"""Request and generation."""
COMPLETED = b""
"""Stands for the details of a request that has been billed in full."""
UNCONFIRMED = -1
"""Stands for the run in a full store's absence."""


def note_absence(db: Database, head: Head, account: Account, gap: Gap) -> None:
    if not account.is_dead:  # Otherwise the next run on its disk has sent all that there was.
        row = account.run.number, math.nextafter(head.expired, math.inf), gap.until
        db.execute("INSERT INTO usage_absences VALUES (?, ?, ?)", row)


def note_unconfirmed(db: Database, head: Head, until: float) -> None:
    began = min(since(db), math.nextafter(head.expired, math.inf))
    end_unconfirmed(db, until)
    db.execute("INSERT INTO usage_absences VALUES (?, ?, ?)", (UNCONFIRMED, began, until))


def end_unconfirmed(db: Database, confirmed: float) -> None:
    db.execute("DELETE FROM usage_absences WHERE run = ? AND until <= ?", (UNCONFIRMED, confirmed))


def since(db: Database) -> float:
    """No request that was born from this time on has been forgotten."""
    return min((row[0] for row in db.execute("SELECT since FROM usage_absences")), default=NEVER)


def set_aside(db: Database, expiring: dict[Key, float]) -> set[Key]:
    """Each comes with a time after its last fact. Return those that are kept."""
    needed = since(db)
    sql = "SELECT request, generation, details FROM usage_requests WHERE request"
    ends = {key: float(end) for key, end in expiring.items() if end >= needed}
    rows = db.among(sql, (key[0] for key in ends))
    if db.execute("SELECT DISTINCT run FROM usage_absences") == [(UNCONFIRMED,)]:
        rows = [(*row[:2], _least(row[2])) for row in rows]
    kept = [(*row, ends[row[:2]]) for row in rows if row[:2] in ends]
    # Only a resend that outlived its details can be here twice, and it has added to no bill.
    db.insert("usage_spared", "bytea int8 bytea float8", kept, "DO NOTHING")
    return set(ends)


def _least(details: bytes) -> bytes:
    return COMPLETED if decode_request(details).result(NEVER) == "completed" else details


def read(db: Database, keys: Iterable[Key]) -> dict[Key, bytes]:
    sql = "SELECT request, generation, details FROM usage_spared WHERE request"
    return {(row[0], row[1]): row[2] for row in db.among(sql, (key[0] for key in keys))}


def end_absences(db: Database, head: Head, too_old: float) -> None:
    rows = db.execute("SELECT run, until FROM usage_absences WHERE run != ?", (UNCONFIRMED,))
    accounts = read_accounts(db, (run for run, _ in rows))
    for run, until in rows:
        account = accounts[run]
        is_back = not account.written_off_at and account.through >= max(until, head.horizon)
        if account.whole or account.is_dead or is_back or until < too_old:
            db.execute("DELETE FROM usage_absences WHERE run = ? AND until = ?", (run, until))


def needless(db: Database, most: int) -> list[Key]:
    sql = "SELECT request, generation FROM usage_spared WHERE latest < ? LIMIT ?"
    return [(row[0], row[1]) for row in db.execute(sql, (since(db), most))]

"""Sets aside the expired details that a written-off run's log may yet speak of.

An *absence* is the time of a run's accepted gap. Until that log has come, or is too old to, the
ledger forgets no request that was under way then. So a late fact of that time is either added to
its request's details, or is the first of a request. Use this inside a `transaction`.
"""

import math
from collections.abc import Iterable

from ringserve.protocol.usage import NEVER, Gap
from ringserve.system.sql import Database
from ringserve.usage.runs import Account, read_accounts
from ringserve.usage.tables import LONG_S, Head, decode_request

Key = tuple[bytes, int]
"""Request and generation."""


def note_absence(db: Database, head: Head, account: Account, gap: Gap) -> None:
    if not account.is_dead:  # Otherwise the next run on its disk has sent all that there was.
        # A stand-in's gap begins at the recovery, but the ledger may lack its node's whole log.
        lacks_since = 0 if account.stands_in else gap.since - LONG_S
        since = max(lacks_since, math.nextafter(head.expired, math.inf))
        row = account.run.number, since, gap.until
        db.execute("INSERT INTO usage_absences VALUES (?, ?, ?)", row)


def absences(db: Database) -> list[tuple[float, float]]:
    return [(row[0], row[1]) for row in db.execute("SELECT since, until FROM usage_absences")]


def set_aside(db: Database, expiring: dict[Key, float]) -> set[Key]:
    """Each comes with a time after its last fact. Return those that are kept."""
    times = [each for each in absences(db) if each[0] <= max(expiring.values())]
    sql = "SELECT request, generation, details FROM usage_requests WHERE request"
    kept = []
    for name, generation, details in db.among(sql, (key[0] for key in expiring)) if times else ():
        latest, request = expiring.get((name, generation), -NEVER), decode_request(details)
        born = min(request.born, request.first)
        if any(born <= until and since <= latest for since, until in times):
            kept.append((name, generation, details, float(latest)))
    # Only a resend that outlived its details can be here twice, and it has added to no bill.
    db.insert("usage_spared", "bytea int8 bytea float8", kept, "DO NOTHING")
    return {each[:2] for each in kept}


def read(db: Database, keys: Iterable[Key]) -> dict[Key, bytes]:
    sql = "SELECT request, generation, details FROM usage_spared WHERE request"
    return {(row[0], row[1]): row[2] for row in db.among(sql, (key[0] for key in keys))}


def end_absences(db: Database, too_old: float) -> None:
    rows = db.execute("SELECT run, until FROM usage_absences")
    accounts = read_accounts(db, (run for run, _ in rows))
    for run, until in rows:
        account = accounts[run]
        if account.whole or account.is_dead or account.through >= until or until < too_old:
            db.execute("DELETE FROM usage_absences WHERE run = ? AND until = ?", (run, until))


def needless(db: Database, most: int) -> list[Key]:
    needed = min((since for since, _ in absences(db)), default=NEVER)
    sql = "SELECT request, generation FROM usage_spared WHERE latest < ? LIMIT ?"
    return [(row[0], row[1]) for row in db.execute(sql, (needed, most))]

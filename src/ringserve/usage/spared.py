"""Sets aside the expired details that a written-off run's log may yet speak of.

Accepting a run's gap does not show that it has stopped, so it begins an *absence*. A host can work
until it has left its rings, and a gateway until its lease ends. Requests born before then keep
their details until its log has come. A late fact is thus either added to its request's details,
or is the first of a request. A destroyed machine never returns, so after `AWAITED_S` an absence
lasts only while few details are set aside. Use this inside a `transaction`.
"""

import math
from collections.abc import Iterable, Mapping

from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.usage import NEVER, Gap
from ringserve.system.sql import Database
from ringserve.usage.runs import Account, read_accounts
from ringserve.usage.tables import DAY_S, LONG_S, Head, decode_request

AWAITED_S = 35 * DAY_S
"""A silent run delays expiry for this long, and a written-off one is taken to work no longer."""
MAX_OVERDUE = 1_000_000
"""Requests that may stay set aside after that, or fewer if the operator keeps fewer."""

Key = tuple[bytes, int]
"""Request and generation."""


def note_absence(db: Database, head: Head, account: Account, gap: Gap) -> None:
    if not account.is_dead:  # Otherwise the next run on its disk has sent all that there was.
        since = math.nextafter(head.expired, math.inf)
        row = account.run.number, since, gap.until, _bound(account, gap.until)
        db.execute("INSERT INTO usage_absences VALUES (?, ?, ?, ?)", row)


def _bound(account: Account, until: float) -> float:
    """The latest birth of a request that it can touch, if the journal follows it until then."""
    return until + LONG_S + LEASE_S * (account.run.role == "gateway" or account.stands_in)


def extend_absences(db: Database, head: Head, journaled: Mapping[int, Account], now: float) -> None:
    """Extend the absences of runs that the journal still has, since they may be working."""
    sql = "SELECT rowid, run, bound FROM usage_absences WHERE until >= ?"
    for row, run, bound in db.execute(sql, (now - AWAITED_S,)):
        account = journaled.get(run)
        if account and account.written_off_at and head.expired < bound:
            later = _bound(account, min(now, account.run.idle_since))
            if later > bound + LONG_S:
                db.execute("UPDATE usage_absences SET bound = ? WHERE rowid = ?", (later, row))


def absences(db: Database) -> list[tuple[float, float]]:
    """The spans of birth times whose requests' details are all still kept."""
    return [(row[0], row[1]) for row in db.execute("SELECT since, bound FROM usage_absences")]


def set_aside(db: Database, expiring: dict[Key, float]) -> set[Key]:
    """Move the details that an absence needs to `usage_spared`, and return their keys."""
    spans, kept = absences(db), []
    sql = "SELECT request, generation, details FROM usage_requests WHERE request"
    for request, generation, details in db.among(sql, (key[0] for key in expiring if spans)):
        if (end := expiring.get((request, generation))) is not None:
            known = decode_request(details)
            born = min(known.born, known.first) if known.claims else 0  # Only gateways know it.
            if any(since <= end and born <= bound for since, bound in spans):
                kept.append((request, generation, details, float(end)))
    # Only a resend that outlived its details can be here twice, and it has added to no bill.
    db.insert("usage_spared", kept, "DO NOTHING")
    return {row[:2] for row in kept}


def read(db: Database, keys: Iterable[Key]) -> dict[Key, bytes]:
    sql = "SELECT request, generation, details FROM usage_spared WHERE request"
    return {(row[0], row[1]): row[2] for row in db.among(sql, (key[0] for key in keys))}


def end_absences(db: Database, head: Head, now: float, most_kept: int) -> None:
    rows = db.execute("SELECT run, until FROM usage_absences")
    accounts = read_accounts(db, (run for run, _ in rows))
    too_old, most = now - AWAITED_S, min(MAX_OVERDUE, most_kept)
    sql = "SELECT 1 FROM usage_spared LIMIT 1 OFFSET ?"
    is_full = any(until < too_old for _, until in rows) and db.execute(sql, (most,))
    for run, until in rows:
        account = accounts[run]
        is_back = not account.written_off_at and account.through >= max(until, head.horizon)
        if account.whole or account.is_dead or is_back or (is_full and until < too_old):
            db.execute("DELETE FROM usage_absences WHERE run = ? AND until = ?", (run, until))


def needless(db: Database, most: int) -> list[Key]:
    since = min((span[0] for span in absences(db)), default=NEVER)
    sql = "SELECT request, generation FROM usage_spared WHERE latest < ? LIMIT ?"
    return [(row[0], row[1]) for row in db.execute(sql, (since, most))]

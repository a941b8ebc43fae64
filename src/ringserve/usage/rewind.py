"""Takes the ledger's times back when a loader leads whose clock is behind them.

A run that is booked through a time to come would count as having answered every report until
then. Nobody here knows which clock was right, so closed periods stay closed, and a period that
begins or ends in the time that comes twice is in doubt, until an operator accepts that.
"""

import math

from msgspec.structs import replace

from ringserve.protocol.usage import SKEW_S
from ringserve.system.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import awaited, write_accounts
from ringserve.usage.tables import Head, update


def follow(db: Database, head: Head, now: float) -> float:
    """Return the latest time that any run is still booked through, began at or rested until."""
    accounts = awaited(db)
    latest = max((max(a.booked_through, a.sealed, a.run.rest[1]) for a in accounts), default=0)
    if not any(gap.until >= head.closed for gap in gaps.rewinds(db)):
        latest = max(latest, head.closed)
    if (latest := max(latest, head.lost_at)) <= now + SKEW_S:
        return latest
    for account in accounts:
        run = account.run
        if run.rest[1] > now:
            # This outranks the journal's copy, but no change that the journal makes meanwhile.
            revised_at = math.nextafter(run.revised_at, math.inf)
            run = replace(run, rest=(min(run.rest[0], now), now), revised_at=revised_at)
        account.run = replace(run, since=min(run.since, now))
        account.through, account.sealed = min(account.through, now), min(account.sealed, now)
        account.doubted_until = min(account.doubted_until, now)
    write_accounts(db, accounts)
    update(db, lost_at=min(head.lost_at, now))
    for table in "gaps", "losses":
        for column in "since", "until":
            sql = f"UPDATE usage_{table} SET {column} = ? WHERE {column} > ? AND cause != ?"
            db.execute(sql, (now, now, gaps.CLOCK))
    gaps.add_gap(db, "", gaps.CLOCK, None, now, latest)
    return now

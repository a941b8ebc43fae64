"""Takes the ledger's times back when a loader leads whose clock is behind them.

A run that is booked through a time to come would count as having answered every report until
then. Nobody here knows which clock was right, so closed periods stay closed, and a period that
begins or ends in the time that comes twice is in doubt, until an operator accepts that.
"""

import math

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, SKEW_S
from ringserve.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import read_accounts, write_accounts
from ringserve.usage.tables import add_gap


def follow(db: Database, now: float) -> float:
    """Return the latest time that any run is still booked through, began at or rested until."""
    accounts = [each for each in read_accounts(db).values() if each.run.since < NEVER]
    ((closed, latest),) = db.execute("SELECT closed, gateways_through FROM usage_ledger")
    if not db.execute(
        "SELECT 1 FROM usage_gaps WHERE cause = ? AND until >= ?", (gaps.CLOCK, closed)
    ):
        latest = max(latest, closed)
    latest = max([latest, *(max(each.booked_through, each.run.rest[1]) for each in accounts)])
    if latest <= now + SKEW_S:
        return latest
    for account in accounts:
        run = account.run
        if run.rest[1] > now:
            # This outranks the run's other copies, but no change that the journal makes meanwhile.
            revised_at = math.nextafter(run.revised_at, math.inf)
            run = replace(run, rest=(min(run.rest[0], now), now), revised_at=revised_at)
        cuts = (
            replace(cut, resumed_at=now) if now < cut.resumed_at < NEVER else cut
            for cut in run.cuts
        )
        account.run = replace(run, since=min(run.since, now), cuts=tuple(cuts))
        account.through = min(account.through, now)
    write_accounts(db, accounts)
    db.execute(
        "UPDATE usage_ledger SET gateways_through = ? WHERE gateways_through > ?", (now, now)
    )
    for column in "since", "until":
        sql = f"UPDATE usage_gaps SET {column} = ? WHERE {column} > ? AND cause != ?"
        db.execute(sql, (now, now, gaps.CLOCK))
    add_gap(db, "", gaps.CLOCK, None, now, latest)
    return now

"""Takes the ledger's times back when a loader leads whose clock is behind them.

A run that is booked through a time to come would count as having answered every report until
then. Nobody here knows which clock was right, so closed periods stay closed, and a period that
begins or ends in the time that comes twice is in doubt, until an operator accepts that.
"""

import math

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, SKEW_S
from ringserve.system.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import Account, awaited, decode_account, write_accounts
from ringserve.usage.tables import Head

TAKEN_BACK = {
    "ledger": ("lost_at",),
    "generations": ("saved_at",),
    "gaps": ("since", "until"),
    "losses": ("since", "until"),
    "accepted": ("at",),
}
"""By table, the columns that would hide a gap if they stayed ahead of the clock."""


def follow(db: Database, head: Head, now: float) -> float:
    """Return the latest time that the ledger has seen, unless a gap of the clock covers that."""
    times = [head.lost_at, *(_latest(each) for each in awaited(db))]
    times += (at or 0 for (at,) in db.execute("SELECT MAX(saved_at) FROM usage_generations"))
    # These stay ahead, since a final period and a booked fact keep their dates.
    [(began,)] = db.execute("SELECT MAX(began) FROM usage_requests")
    doubted = max((gap.until for gap in gaps.rewinds(db)), default=0)
    times += (at for at in (head.closed, began or 0) if at > doubted)
    if (latest := max(times)) <= now + SKEW_S:
        return latest
    stored = [decode_account(state) for (state,) in db.execute("SELECT state FROM usage_accounts")]
    write_accounts(db, [new for old in stored if (new := _taken_back(old, now)) != old])
    for table, columns in TAKEN_BACK.items():
        for column in columns:
            sql = f"UPDATE usage_{table} SET {column} = ? WHERE {column} > ?"
            if table == "gaps":
                db.execute(f"{sql} AND cause != ?", (now, now, gaps.CLOCK))
            else:
                db.execute(sql, (now, now))
    gaps.add_gap(db, "", gaps.CLOCK, None, now, latest)
    return now


def _latest(account: Account) -> float:
    """A busy run's checkpoints trail its facts by minutes, so `heard_at` counts too."""
    return max(account.booked_through, account.sealed, account.run.rest[1], account.heard_at)


def _taken_back(account: Account, now: float) -> Account:
    run = account.run
    if run.rest[1] > now:
        # This outranks the journal's copy, but no change that the journal makes meanwhile.
        revised_at = math.nextafter(run.revised_at, math.inf)
        run = replace(run, rest=(min(run.rest[0], now), now), revised_at=revised_at)
    if run.since < NEVER:
        run = replace(run, since=min(run.since, now))
    names = "through", "sealed", "doubted_until", "written_off_at", "heard_at"
    return replace(account, run=run, **{name: min(getattr(account, name), now) for name in names})

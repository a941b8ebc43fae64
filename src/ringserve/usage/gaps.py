"""Says what a period may lack, and closes one that lacks nothing. Use it inside a `transaction`.

A gap is a run that is behind (see `runs`), or a loss that no later log can mend.
"""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from ringserve.protocol.usage import Gap
from ringserve.sql import Database
from ringserve.usage.runs import Account, make_gap, read_accounts, write_accounts

NEW_LEDGER = "the ledger was lost, and the logs have not shown that they reach back to its start"
NO_OUTCOMES = "tokens and results were lost with the gateways' memory, before nodes kept logs"
RESTORED = "the ledger is a restored backup, and not every gateway has reported since"


def last_restart(db: Database) -> float:
    """When the ledger last began empty or as a backup, or 0."""
    sql = "SELECT MAX(until) FROM usage_gaps WHERE cause IN (?, ?)"
    return db.execute(sql, (NEW_LEDGER, RESTORED))[0][0] or 0


def behind(db: Database, now: float) -> list[tuple[Account, Gap]]:
    forgot_at = last_restart(db)
    accounts = read_accounts(db).values()
    newest = {each.node: each for each in sorted(accounts, key=lambda each: each.run.since)}
    found = (
        (each, each.gap(now, forgot_at, is_replaced=newest[each.node] is not each))
        for each in accounts
    )
    return [(account, gap) for account, gap in found if gap]


def touching(db: Database, generation: int | None, since: float, until: float) -> list[Gap]:
    """The gaps of a period that has ended, accepted or not."""
    found = [gap for _, gap in behind(db, until)]
    for account in read_accounts(db).values():
        found += {cut.accepted for cut in account.run.cuts if cut.accepted}
    found += _lasting(db, generation, until)
    # What happens to a gap after the period must not show in its report.
    touched = (gap for gap in found if gap.until >= since and gap.since < until)
    ordered = sorted(touched, key=lambda gap: (gap.cause, gap.since, gap.id))
    return [replace(gap, until=min(gap.until, until)) for gap in ordered]


def close(db: Database, until: float) -> None:
    """From now on, book nothing before that time."""
    forgot_at = last_restart(db)
    accounts = [account for account, _ in behind(db, until) if not account.cut(forgot_at)]
    for account in accounts:
        account.cut_here(forgot_at)
    write_accounts(db, accounts)
    db.execute("UPDATE usage_ledger SET closed = ? WHERE closed < ?", (until, until))


def accept(db: Database, name: str, now: float) -> None:
    for account, gap in behind(db, now):
        if gap.id == name:
            account.cut_here(last_restart(db), replace(gap, accepted=True))
            write_accounts(db, [account])
            return
    db.execute(
        "INSERT INTO usage_accepted VALUES (?, ?) ON CONFLICT (gap) DO UPDATE SET at = excluded.at",
        (name, now),
    )


def _lasting(db: Database, generation: int | None, end: float) -> Iterator[Gap]:
    accepted = dict(db.execute("SELECT gap, at FROM usage_accepted"))
    for host, cause, day, oldest, newest, since, until in db.execute(
        "SELECT * FROM usage_gaps ORDER BY until, host, cause, oldest"
    ):
        is_mended = cause in (NEW_LEDGER, RESTORED) and _knows_the_runs(db, until)
        if not is_mended and (generation is None or oldest <= generation <= newest):
            gap = make_gap((host, cause, day, oldest), cause, since, until)
            # Safeguard: accepting a loss covers no later time
            yield replace(gap, accepted=accepted.get(gap.id, -math.inf) >= min(until, end))


def _knows_the_runs(db: Database, restarted_at: float) -> bool:
    """Every node remembers the gateways' runs, and each gateway remembers all the others."""
    ((older, heard),) = db.execute("SELECT first_gateway, gateways_through FROM usage_ledger")
    # Safeguard: a new ledger trusts only memories that are older than it
    return bool(older < restarted_at <= heard)

"""Says what a period may lack, and closes one that lacks nothing. Use it inside a `transaction`.

A gap is a run that is behind (see `runs`), a loss that no later log can mend, or a doubt about the
dates on either side of a period's end.
"""

import math
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, Gap
from ringserve.sql import Database
from ringserve.usage.runs import Account, make_gap, read_accounts, write_accounts
from ringserve.usage.tables import NEW_LEDGER, RESTORED, last_restart

NO_OUTCOMES = "tokens and results were lost with the gateways' memory, before nodes kept logs"
CLOCK = "the loader's clock went back, so usage of this time may be dated in another period"
UNPROVEN = "the ledger was lost, and cannot show that it gives what was exported of this time"
ORPHANS = "requests were resent whose first sending the ledger no longer has, and are not counted"


def behind(db: Database, now: float) -> list[tuple[Account, Gap]]:
    forgot_at = last_restart(db)
    accounts = [each for each in read_accounts(db).values() if each.run.since < NEVER]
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
    found += _lasting(db, generation, since, until)
    # What happens to a gap after the period must not show in its report.
    touched = (gap for gap in found if gap.until >= since and gap.since < until)
    ordered = sorted(touched, key=lambda gap: (gap.cause, gap.since, gap.id))
    return [replace(gap, until=min(gap.until, until)) for gap in ordered]


def doubts(db: Database) -> list[Gap]:
    """They say nothing of a total. Each is accepted once, for all of its time."""
    sql = "SELECT day, since, until FROM usage_gaps WHERE cause = ? ORDER BY day"
    found = [make_gap(row, CLOCK, *row[1:]) for row in db.execute(sql, (CLOCK,))]
    ((unproven, old_restart),) = db.execute("SELECT unproven, old_restart FROM usage_ledger")
    forgot_at = last_restart(db)
    if forgot_at != old_restart and (until := min(unproven, forgot_at)):
        found.append(make_gap((UNPROVEN, forgot_at), UNPROVEN, 0, until))
    accepted = {name for (name,) in db.execute("SELECT gap FROM usage_accepted")}
    return [replace(gap, accepted=gap.id in accepted) for gap in found]


def doubts_about(db: Database, since: float | None, until: float | None) -> list[Gap]:
    def is_about(gap: Gap) -> bool:
        ends = (since, until) if gap.cause == CLOCK else (until,)
        return any(end is not None and gap.since < end <= gap.until for end in ends)

    return [
        replace(gap, until=min(gap.until, until or NEVER)) for gap in filter(is_about, doubts(db))
    ]


def note_unproven(db: Database, until: float) -> None:
    db.execute("UPDATE usage_ledger SET unproven = ? WHERE unproven < ?", (until, until))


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
    if any(gap.id == name and gap.cause == CLOCK for gap in doubts(db)):
        # The operator vouches for the present clock, so what was closed ahead of it never was.
        db.execute("UPDATE usage_ledger SET closed = ? WHERE closed > ?", (now, now))
    db.execute(
        "INSERT INTO usage_accepted VALUES (?, ?) ON CONFLICT (gap) DO UPDATE SET at = excluded.at",
        (name, now),
    )


def _lasting(db: Database, generation: int | None, start: float, end: float) -> Iterator[Gap]:
    accepted = dict(db.execute("SELECT gap, at FROM usage_accepted"))
    for day, number, since, until, is_own in db.execute(
        "SELECT day, generation, MIN(since), MAX(until), MAX(is_own) FROM ("
        "SELECT day, generation, since, until, 1 AS is_own FROM usage_orphans UNION ALL "
        "SELECT day, generation, since, until, 0 FROM usage_left_out) AS resends "
        "WHERE until >= ? AND since < ? GROUP BY day, generation",
        (start, end),
    ):
        if generation in (None, number):
            gap = of_orphans(day, number, since, until)
            # An earlier ledger left a note only once its gap was accepted.
            yield _judged(gap, accepted, end) if is_own else replace(gap, accepted=True)
    losses = db.execute("SELECT * FROM usage_gaps WHERE cause != ?", (CLOCK,))
    for host, cause, day, oldest, newest, since, until in losses:
        is_mended = cause in (NEW_LEDGER, RESTORED) and _knows_the_runs(db, until)
        if not is_mended and (generation is None or oldest <= generation <= newest):
            yield _judged(make_gap((host, cause, day, oldest), cause, since, until), accepted, end)


def _judged(gap: Gap, accepted: Mapping[str, float], end: float) -> Gap:
    # Safeguard: accepting a loss covers no later time
    return replace(gap, accepted=accepted.get(gap.id, -math.inf) >= min(gap.until, end))


def of_orphans(day: int, generation: int, since: float, until: float) -> Gap:
    return make_gap(("", ORPHANS, day, generation), ORPHANS, since, until)


def _knows_the_runs(db: Database, restarted_at: float) -> bool:
    """Every node remembers the gateways' runs, and each gateway remembers all the others."""
    ((older, heard),) = db.execute("SELECT first_gateway, gateways_through FROM usage_ledger")
    # Safeguard: a new ledger trusts only memories that are older than it
    return bool(older < restarted_at <= heard)

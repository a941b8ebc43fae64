"""Says what a period may lack. Use it inside a `transaction`.

A gap is a run that is behind (see `runs`), something that a log says is missing, a loss of the
store, the time in which a written-off run may still work, or a doubt about the dates on either side
of a period's end.
"""

import math
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, Gap
from ringserve.system.sql import Database
from ringserve.usage import final, spared
from ringserve.usage.runs import Account, awaited, make_gap, read_accounts, write_accounts
from ringserve.usage.tables import DAY_S, LARGEST, Head, promise, update

NO_OUTCOMES = "tokens and results were lost with the gateways' memory, before nodes kept logs"
CLOCK = "the loader's clock went back, so usage of this time may be dated in another period"
LOST = "the store was lost or restored, and the nodes' logs may not give all that it had"
ORPHANS = "requests were resent whose first sending the ledger no longer has, and are not counted"
UNHEARD = "has had its gap accepted, but may have gone on working"
DAYS = 10**6
"""A gap's `day` has this added for each earlier gap of its kind on that day."""


def behind(db: Database, now: float) -> list[tuple[Account, Gap]]:
    accounts = awaited(db)
    newest = {each.node: each for each in sorted(accounts, key=lambda each: each.run.since)}
    found = ((a, a.gap(now, is_replaced=newest[a.node].replaces(a))) for a in accounts)
    return [(account, gap) for account, gap in found if gap]


def _unheard(db: Database, closed: float, until: float) -> dict[str, Gap]:
    """By id, the accepted gaps of written-off runs that may have worked in this open time.

    Such a run may only be cut off. Its gap is stored as time is closed, and so only ever grows.
    """
    sql = "SELECT run, MAX(bound), MAX(until) FROM usage_absences GROUP BY run"
    bounds = {run: (bound, at + spared.AWAITED_S) for run, bound, at in db.execute(sql)}
    stored = [gap for gap in losses(db) if gap.cause.endswith(UNHEARD)] if bounds else []
    found: dict[str, Gap] = {}
    for number, account in read_accounts(db, bounds).items():
        is_bounded = account.run.role == "gateway" or account.stands_in
        end = min(until, *bounds[number]) if is_bounded else min(until, bounds[number][1])
        if span := account.after_write_off(closed, end):
            cause = f"{account.node} {UNHEARD}"
            new = make_gap((number, cause, span.since), cause, span.since, span.until)
            joins = (g for g in stored if g.cause == cause and g.since <= span.since <= g.until)
            gap = next(joins, new)
            gap = found.get(gap.id, gap)
            found[gap.id] = replace(gap, until=max(gap.until, span.until), accepted=True)
    return found


def close(db: Database, head: Head, until: float) -> None:
    """Make all time before `until` final."""
    for gap in _unheard(db, head.closed, until).values():
        put_loss(db, gap)
    update(db, closed=until)
    promise(db)


def touching(
    db: Database, head: Head, generation: int | None, since: float, until: float, *, is_closed: bool
) -> list[Gap]:
    """The gaps of a period that has ended, accepted or not, and those that keep it open."""
    of_runs = [gap for _, gap in behind(db, until)]
    lost = ({gap.id: gap for gap in losses(db)} | _unheard(db, head.closed, until)).values()
    found = [*of_runs, *lost, *judged(db, _logged(db, generation), until)]
    found += _left_out(db, generation, since, until)
    # Closing a period closes all earlier time, and a log that came then could not be dated there.
    holding = [*of_runs, *(gap for gap in lost if not gap.accepted)]
    touched = {*([] if is_closed else holding)}
    touched.update(gap for gap in found if gap.until >= since and gap.since < until)
    ordered = sorted(touched, key=lambda gap: (gap.cause, gap.since, gap.id))
    # What happens to a gap after the period must not show in its report.
    return [replace(gap, until=min(gap.until, until)) for gap in ordered]


def _logged(db: Database, generation: int | None) -> Iterator[Gap]:
    rows = db.execute("SELECT * FROM usage_gaps WHERE cause != ?", (CLOCK,))
    for host, cause, day, oldest, newest, since, until in rows:
        if generation is None or oldest <= generation <= newest:
            yield make_gap((host, cause, day, oldest), cause, since, until)


def _left_out(db: Database, generation: int | None, start: float, end: float) -> Iterator[Gap]:
    """The resends that releases up to 0.7.0 did not count."""
    for day, number, since, until, is_own in db.execute(
        "SELECT day, generation, MIN(since), MAX(until), MAX(is_own) FROM usage_left_out "
        "WHERE until >= ? AND since < ? GROUP BY day, generation",
        (start, end),
    ):
        if generation in (None, number):
            gap = make_gap(("", ORPHANS, day, number), ORPHANS, since, until)
            # A still earlier ledger left a note only once its gap was accepted.
            yield from judged(db, [gap], end) if is_own else [replace(gap, accepted=True)]


def judged(db: Database, gaps: Iterable[Gap], end: float) -> Iterator[Gap]:
    """Say which of these are accepted, for a period with this end."""
    accepted = dict(db.execute("SELECT gap, at FROM usage_accepted"))
    for gap in gaps:
        yield replace(gap, accepted=accepted.get(gap.id, -math.inf) >= min(gap.until, end))


def add_gap(
    db: Database, host: str, cause: str, generation: int | None, since: float, until: float
) -> None:
    """Widen the day's gap of this kind, but not over a time that has been closed since."""
    generations = (0, LARGEST) if generation is None else (generation, generation)
    day = int(until // DAY_S)
    for last, is_passed in db.execute(
        "SELECT day, until < closed FROM usage_gaps, usage_ledger WHERE host = ? AND cause = ? "
        f"AND oldest = ? AND day % {DAYS} = ? ORDER BY day DESC LIMIT 1",
        (host, cause, generations[0], day),
    ):
        day = last + DAYS * is_passed
    db.execute(
        """INSERT INTO usage_gaps AS g VALUES (?, ?, ?, ?, ?, ?, ?)
        ON CONFLICT (host, cause, day, oldest) DO UPDATE SET
        since = CASE WHEN g.since < excluded.since THEN g.since ELSE excluded.since END,
        until = CASE WHEN g.until > excluded.until THEN g.until ELSE excluded.until END""",
        (host, cause, day, *generations, since, until),
    )


def losses(db: Database) -> list[Gap]:
    """Losses of the store, and the accepted gaps of runs that were written off."""
    rows = db.execute("SELECT * FROM usage_losses")
    return [Gap(name, cause, since, until, bool(done)) for name, cause, since, until, done in rows]


def open_losses(db: Database) -> list[Gap]:
    return [gap for gap in losses(db) if not gap.accepted]


def put_loss(db: Database, gap: Gap) -> None:
    db.execute(
        "INSERT INTO usage_losses VALUES (?, ?, ?, ?, ?) ON CONFLICT (gap) "
        "DO UPDATE SET until = excluded.until, accepted = excluded.accepted",
        (gap.id, gap.cause, gap.since, gap.until, int(gap.accepted)),
    )


def note_loss(db: Database, head: Head, now: float) -> None:
    """Record a loss of the store. Until it is accepted, later losses widen the same gap."""
    new = make_gap((LOST, now), LOST, min(head.closed, now), now)
    gap = next((gap for gap in open_losses(db) if gap.cause == LOST), new)
    put_loss(db, replace(gap, until=max(gap.until, now)))
    update(db, lost_at=now)


def rewinds(db: Database) -> list[Gap]:
    """The times that a clock ran through twice. They affect only periods that end in them."""
    sql = "SELECT day, since, until FROM usage_gaps WHERE cause = ? ORDER BY day"
    found = [make_gap(row, CLOCK, *row[1:]) for row in db.execute(sql, (CLOCK,))]
    return list(judged(db, found, 0))


def rewinds_about(db: Database, since: float | None, until: float | None) -> list[Gap]:
    ends = [end for end in (since, until) if end is not None]
    return [
        replace(gap, until=min(gap.until, until or NEVER))
        for gap in rewinds(db)
        if any(gap.since < end <= gap.until and not final.predates(db, gap, end) for end in ends)
    ]


def accept(db: Database, head: Head, name: str, now: float) -> None:
    promise(db)
    for account, gap in behind(db, now):
        if gap.id == name:
            listed = {(each.cause, each.since, each.until) for each in losses(db)}
            for spell in account.spells(gap):
                if (spell.cause, spell.since, spell.until) not in listed:
                    put_loss(db, replace(spell, accepted=True))
            spared.note_absence(db, head, account, gap)
            account.written_off_at = now
            account.write_offs += 1
            write_accounts(db, [account])
            return
    db.execute("UPDATE usage_losses SET accepted = 1 WHERE gap = ?", (name,))
    if any(gap.id == name for gap in rewinds(db)):
        # The operator vouches for the present clock, so only an export stays closed ahead of it.
        update(db, closed=min(head.closed, max(now, final.last_end(db))))
    db.execute(
        "INSERT INTO usage_accepted VALUES (?, ?) ON CONFLICT (gap) DO UPDATE SET at = excluded.at",
        (name, now),
    )

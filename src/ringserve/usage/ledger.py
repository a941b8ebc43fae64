"""What is done to the ledger in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

from ringserve.protocol.usage import NEVER, Booked, Gap, Run
from ringserve.sql import Database
from ringserve.usage import gaps, tables
from ringserve.usage.booking import Arrival, Booking
from ringserve.usage.runs import FORGOTTEN, Account, read_accounts, write_accounts
from ringserve.usage.tables import HOUR_S, LONG_S, add_gap, transaction

RETENTION_S = 7 * 24 * HOUR_S
MAX_REQUESTS = 30_000_000
"""Past this many, or the operator's own number, the oldest details go before their time."""
MIN_RETENTION_S = 2 * LONG_S
"""No details go sooner, so that prompt reports count."""
CATCH_UP_S = 24 * HOUR_S
"""A new or restored ledger lets no details age for this long, so that late hosts' logs count."""
EXPIRE_AT_ONCE = 2000
MARK = tables.LARGEST
"""The number of a made-up run, by which the journal and the gateways remember a time."""
MAX_ENDED_RUNS = 500
"""In the journal, where they tell a ledger that is lost whose logs it needs."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def open(self, now: float, *, has_a_past: bool) -> None:
        """Notice a ledger that was lost or restored, even if no node is there to show it."""
        db = self._db
        with db.transaction():
            if has_a_past and not db.has_table("usage_ledger"):
                tables.create(db)
                # Safeguard: a ledger that is missing is noticed
                add_gap(db, "", gaps.NEW_LEDGER, None, 0, now)
            if db.path and db.has_table("backup"):
                ((taken_at,),) = db.execute("SELECT MIN(taken_at) FROM backup")
                # Safeguard: a restored ledger is noticed
                add_gap(db, "", gaps.RESTORED, None, taken_at - HOUR_S, now)
                db.execute("DROP TABLE backup")

    def share_runs(self, journaled: Mapping[int, Run], now: float) -> tuple[list[Run], list[int]]:
        """Merge the journal's runs. Return those that it should note, and those it may drop."""
        db = self._db
        journaled = dict(journaled)
        with transaction(db):
            mark = self._compare_marks(journaled.pop(MARK, None), now)
            accounts = read_accounts(db) | read_accounts(db, {FORGOTTEN, *journaled})
            changed = []
            for number, run in journaled.items():
                known = accounts.get(number)
                if not known or known.run.merge(run) != known.run:
                    account = accounts.setdefault(number, Account(run))
                    account.run = account.run.merge(run)
                    changed.append(account)
            forgot_at = gaps.last_restart(db)
            ended = {n for n, a in accounts.items() if a.whole or a.is_written_off(forgot_at)}
            ended.discard(FORGOTTEN)
            dropped = sorted(ended & journaled.keys(), key=lambda number: journaled[number].since)
            if dropped := dropped[:-MAX_ENDED_RUNS]:
                changed.append(_forget(accounts, dropped, now, forgot_at))
            write_accounts(db, changed)
        wanted = (each.run for n, each in accounts.items() if n in journaled or n not in ended)
        return [run for run in wanted if run != journaled.get(run.number)] + mark, dropped

    def _compare_marks(self, mark: Run | None, now: float) -> list[Run]:
        """The journal keeps how far periods are closed, which gives away a ledger's old copy."""
        ((closed,),) = self._db.execute("SELECT closed FROM usage_ledger")
        marked = mark.revised_at if mark else 0
        # Safeguard: an old copy of the ledger is noticed
        if marked > max(closed, gaps.last_restart(self._db)):
            add_gap(self._db, "", gaps.RESTORED, None, closed, now)
        return [Run(MARK, "mark", "", 0, revised_at=closed)] if closed > marked else []

    def positions(self, runs: Sequence[int]) -> Booked:
        with transaction(self._db):
            known = read_accounts(self._db, runs)
        return Booked({run: known[run].position if run in known else 0 for run in runs})

    def book(self, arrivals: Iterable[Arrival]) -> list[Booked]:
        with transaction(self._db) as horizon:
            booking = Booking(self._db, horizon)
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
        return replies

    def behind(self, until: float) -> list[tuple[Account, Gap]]:
        with transaction(self._db):
            return gaps.behind(self._db, until)

    def accept(self, gap: str, now: float) -> None:
        with transaction(self._db):
            gaps.accept(self._db, gap, now)

    def keep(self, requests: int) -> None:
        db = self._db
        with transaction(db):
            db.execute("DELETE FROM usage_limits")
            db.execute("INSERT INTO usage_limits VALUES (?)", (requests,))

    def _expires_before(self, now: float) -> float:
        db = self._db
        catching_up = gaps.last_restart(db) > now - CATCH_UP_S
        before = 0 if catching_up else now - RETENTION_S
        ((count,),) = db.execute("SELECT requests FROM usage_ledger")
        own = db.execute("SELECT requests FROM usage_limits")
        if (excess := count - (own[0][0] if own else MAX_REQUESTS)) > 0:
            for (last,) in db.execute(
                "SELECT began FROM usage_requests WHERE COALESCE(latest, began) < ? "
                "ORDER BY began LIMIT 1 OFFSET ?",
                (now - MIN_RETENTION_S, min(excess, EXPIRE_AT_ONCE) - 1),
            ) or [(now,)]:
                before = max(before, min(math.nextafter(last, now), now - MIN_RETENTION_S))
        return before

    def expire(self, now: float) -> bool:
        """Delete some of the details that are past the retention. Return whether more are."""
        db = self._db
        with transaction(db) as horizon:
            before = self._expires_before(now)
            oldest = db.execute(
                f"SELECT request, generation, COALESCE(latest, began + {LONG_S}) "
                "FROM usage_requests WHERE began < ? AND (latest IS NULL OR latest < ?) "
                "ORDER BY began LIMIT ?",
                (before, before, EXPIRE_AT_ONCE),
            )
            for table in "requests", "repeats":
                sql = f"DELETE FROM usage_{table} WHERE request = ? AND generation = ?"
                db.execute_many(sql, [row[:2] for row in oldest])
            horizon = max([horizon, *(row[2] for row in oldest)])
            sql = "UPDATE usage_ledger SET requests = requests - ?, horizon = ?"
            db.execute(sql, (len(oldest), horizon))
        return len(oldest) == EXPIRE_AT_ONCE


def _forget(
    accounts: dict[int, Account], dropped: list[int], now: float, forgot_at: float
) -> Account:
    """Only this ledger knows that they are booked. To any other, their whole time is a gap."""
    gone = [accounts[number] for number in dropped]
    until = max(each.through if each.run.ended_at == NEVER else each.run.ended_at for each in gone)
    run = Run(FORGOTTEN, "", "", min(each.run.since for each in gone), until, now)
    account = accounts.setdefault(FORGOTTEN, Account(run, through=until))
    is_booked = not account.gap(now, forgot_at)
    # Safeguard: accepting the loss of dropped runs covers none that is dropped later
    account.earliest_date(account.position, now)
    until = max(until, account.run.idle_since)
    account.run = account.run.merge(Run(FORGOTTEN, "", "", run.since, until, now))
    if is_booked:
        account.through = until
    return account

"""What is done to the ledger in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from ringserve.protocol.usage import NEVER, Booked, Gap, Run
from ringserve.sql import Database
from ringserve.usage import exports, forgotten, gaps, left_out, rewind, tables, vouching
from ringserve.usage.booking import Arrival, Booking
from ringserve.usage.runs import (
    FORGOTTEN,
    UNWITNESSED,
    Account,
    all_accounts,
    read_accounts,
    write_accounts,
)
from ringserve.usage.tables import (
    HOUR_S,
    LONG_S,
    NEW_LEDGER,
    RESTORED,
    add_gap,
    last_restart,
    transaction,
)

RETENTION_S = 7 * 24 * HOUR_S
MAX_REQUESTS = 30_000_000
"""Past this many, or the operator's own number, the oldest details go before their time."""
MIN_RETENTION_S = 2 * LONG_S
"""No details go sooner, so that prompt reports count."""
CATCH_UP_S = 24 * HOUR_S
"""A new or restored ledger lets no details age for this long, so that late hosts' logs count."""
AWAITED_S = 35 * 24 * HOUR_S
"""No details go that a silent run may have news of, for as long as its log is kept."""
EXPIRE_AT_ONCE = 2000
MARK = tables.LARGEST
"""The number of a made-up run, by which the journal and the gateways remember two times."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def open(
        self, now: float, *, has_a_past: bool, journal_at: float = NEVER, restored_at: float = 0
    ) -> None:
        """Notice a ledger that was lost or restored, even if no node is there to show it.

        `journal_at` is the latest time that the journal knows of by itself, or 0 if it was lost.
        `restored_at` is when it last found that its store is a copy, which may be an old one.
        """
        db = self._db
        with db.transaction():
            if has_a_past and not db.has_table("usage_ledger"):
                tables.create(db)
                # Safeguard: a ledger that is missing is noticed
                add_gap(db, "", NEW_LEDGER, None, 0, now)
                if not journal_at:
                    write_accounts(db, [_unwitnessed(0, now)])
            if db.path and db.has_table("backup") and db.has_table("usage_ledger"):
                ((taken_at,),) = db.execute("SELECT MIN(taken_at) FROM backup")
                tables.upgrade(db)
                # Safeguard: a restored ledger is noticed
                add_gap(db, "", RESTORED, None, taken_at - HOUR_S, now)
                if journal_at <= taken_at:
                    write_accounts(db, [_unwitnessed(taken_at, now)])
                db.execute("DROP TABLE backup")
            if restored_at and db.has_table("usage_ledger"):
                tables.upgrade(db)
                known_at = max((each.through for each in all_accounts(db)), default=0)
                if max(known_at, forgot_at := last_restart(db)) < restored_at:
                    add_gap(db, "", RESTORED, None, known_at - HOUR_S, now)
                    # A copy still has every period that it had closed, as it was exported.
                    sql = "UPDATE usage_ledger SET old_restart = ? WHERE old_restart = ?"
                    db.execute(sql, (last_restart(db), forgot_at))
                    write_accounts(db, [_unwitnessed(known_at, now)])

    def follow_clock(self, now: Callable[[], float]) -> tuple[float, list[Gap]]:
        """Return the latest time that a run is booked through, and the times that come twice.

        The clock is read under the lock, or a loader that was paused would take it for set back.
        """
        with transaction(self._db):
            latest = rewind.follow(self._db, now())
            return latest, [gap for gap in gaps.doubts(self._db) if gap.cause == gaps.CLOCK]

    def share_runs(self, journaled: Mapping[int, Run], now: float) -> tuple[list[Run], list[int]]:
        """Merge the journal's runs. Return those that it should note, and those it may drop."""
        db = self._db
        marks = {number: run for number, run in journaled.items() if run.role == "mark"}
        journaled = {number: run for number, run in journaled.items() if number not in marks}
        with transaction(db):
            mark = marks.pop(MARK, None)
            resends = {number: run for number, run in marks.items() if left_out.is_note(run)}
            marks = {number: run for number, run in marks.items() if number not in resends}
            digests, old_digests = exports.share(db, marks)
            digests += self._compare_marks(mark, now)
            notes, old_notes = left_out.share(db, resends, now, mark.revised_at if mark else 0)
            accounts = read_accounts(db)
            # Only a migration leaves such a one unsettled, until the journal has it.
            settling = [each for each in accounts.values() if each.is_settled]
            recalled = {a.run.number for a in settling if a.run.since < NEVER} - journaled.keys()
            changed = [each for each in settling if each.run.number not in recalled]
            accounts = read_accounts(db, {FORGOTTEN, *journaled}) | accounts
            for number, run in journaled.items():
                known = accounts.get(number)
                if not known or known.run.merge(run) != known.run:
                    account = accounts.setdefault(number, Account(run))
                    account.run = account.run.merge(run)
                    changed.append(account)
            write_accounts(db, changed + vouching.weigh(accounts.values()))
            forgot_at = last_restart(db)
            ended = {n for n, a in accounts.items() if a.whole or a.is_written_off(forgot_at)}
            ended.discard(FORGOTTEN)
            wanted = {n for n, a in accounts.items() if n not in ended and a.run.since < NEVER}
            wanted |= recalled | journaled.keys()
            dropped = forgotten.drop(db, accounts, wanted, ended, now)
        runs = (each.run for n, each in accounts.items() if n in wanted or n == FORGOTTEN)
        news = [run for run in runs if run != journaled.get(run.number)]
        return news + digests + notes, dropped + old_digests + old_notes

    def _compare_marks(self, mark: Run | None, now: float) -> list[Run]:
        """The journal keeps how far periods are closed, which gives away a ledger's old copy."""
        marked = mark.revised_at if mark else 0
        # An older release kept no digests, and its mark has an `idle_since` of `NEVER`.
        known_unproven = mark.idle_since if mark and mark.idle_since < NEVER else marked
        # Only a ledger that has missed exports learns of them here.
        sql = "UPDATE usage_ledger SET unproven = ?, old_restart = 0 WHERE unproven < ?"
        self._db.execute(sql, (known_unproven, known_unproven))
        ((closed, unproven),) = self._db.execute("SELECT closed, unproven FROM usage_ledger")
        # Accepting a clock's gap takes `closed` back, but not the journal's mark.
        rewinds = (gap for gap in gaps.doubts(self._db) if gap.cause == gaps.CLOCK and gap.accepted)
        is_void = any(gap.since < marked <= gap.until for gap in rewinds)
        # Safeguard: an old copy of the ledger is noticed
        if now >= marked > max(closed, last_restart(self._db)) and not is_void:
            add_gap(self._db, "", RESTORED, None, closed, now)
        if closed <= marked and unproven <= known_unproven:
            return []
        return [Run(MARK, "mark", "", 0, unproven, max(closed, marked))]

    def positions(self, runs: Sequence[int]) -> Booked:
        with transaction(self._db):
            known = read_accounts(self._db, runs)
        return Booked({run: known[run].position if run in known else 0 for run in runs})

    def book(self, arrivals: Sequence[Arrival]) -> list[Booked]:
        with transaction(self._db) as horizon:
            now = min((arrival.at for arrival in arrivals), default=NEVER)
            booking = Booking(self._db, horizon, now)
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

    def _awaited(self, now: float) -> list[Account]:
        """The runs whose logs may yet come. Even one that has ended may have its log intact."""
        behind = gaps.behind(self._db, now)
        forgot_at = last_restart(self._db)
        silent = [each for each, gap in behind if gap.cause == each.silence]
        # A node that has restarted has yet to send what its earlier runs logged.
        starting = {each.node for each in silent if not each.through}
        return silent + [
            each
            for each, _ in behind
            if each.node in starting or max(each.booked_through, now - AWAITED_S) < forgot_at
        ]

    def _expires_before(self, now: float) -> float:
        db = self._db
        catching_up = last_restart(db) > now - CATCH_UP_S
        awaited = (each.booked_through for each in self._awaited(now))
        heard = max(min(awaited, default=now), now - AWAITED_S)
        latest = heard - MIN_RETENTION_S
        before = 0 if catching_up else now - RETENTION_S
        ((count,),) = db.execute("SELECT requests FROM usage_ledger")
        own = db.execute("SELECT requests FROM usage_limits")
        if (excess := count - (own[0][0] if own else MAX_REQUESTS)) > 0:
            for (last,) in db.execute(
                "SELECT began FROM usage_requests WHERE began < ? AND COALESCE(latest, began) < ? "
                "ORDER BY began LIMIT 1 OFFSET ?",
                (latest, latest, min(excess, EXPIRE_AT_ONCE) - 1),
            ) or [(now,)]:
                before = max(before, math.nextafter(last, now))
        return min(before, latest)

    def expire(self, now: float, most: int | None = None) -> bool:
        """Delete some of the details that are past the retention. Return whether more are."""
        db = self._db
        most = most or EXPIRE_AT_ONCE
        with transaction(db) as horizon:
            before = self._expires_before(now)
            oldest = db.execute(
                f"SELECT request, generation, COALESCE(latest, began + {LONG_S}) "
                "FROM usage_requests WHERE began < ? AND (latest IS NULL OR latest < ?) "
                "ORDER BY began LIMIT ?",
                (before, before, most),
            )
            for table in "requests", "repeats":
                sql = f"DELETE FROM usage_{table} WHERE request = ? AND generation = ?"
                db.execute_many(sql, [row[:2] for row in oldest])
            horizon = max([horizon, *(row[2] for row in oldest)])
            sql = "UPDATE usage_ledger SET requests = requests - ?, horizon = ?"
            db.execute(sql, (len(oldest), horizon))
        return len(oldest) == most


def _unwitnessed(since: float, now: float) -> Account:
    return Account(Run(int(now * 1000), UNWITNESSED, "", since, now))

"""The ledger's operations. Every method blocks, and is one transaction on the SQLite cache."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from ringserve.protocol.usage import NEVER, Booked, Gap, Run
from ringserve.system.sql import Database
from ringserve.usage import expiry, gaps, recovery, rewind, spared, tables
from ringserve.usage.booking import Arrival, Booking
from ringserve.usage.runs import Account, new_account, read_accounts, write_accounts
from ringserve.usage.tables import transaction, update


@dataclass(frozen=True)
class Journaled:
    """What the ledger takes from the journal."""

    runs: Mapping[int, Run]
    generations: Mapping[int, tuple[str, float]] = field(default_factory=dict)
    """The name of each one's model, and when it was saved."""
    recovered: float = 0
    """The time of the last recovery."""
    named: tuple[recovery.Node, ...] = ()
    """The role and name of each node that it named."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self.latest_checkpoint = 0.0
        """The latest checkpoint read. One in the future shows that a faster clock has led."""
        self.deletions_owed = 0
        """Twice the requests that have been booked, less those deleted, since expiry caught up."""
        self._db = db

    def open(self, now: float) -> float:
        """Return the horizon."""
        with transaction(self._db) as head:
            return expiry.at_start(self._db, head, now)

    def follow_clock(self, now: Callable[[], float]) -> tuple[float, list[Gap]]:
        """Return the latest time that a run is booked through, and the gaps that `status` names.

        The clock is read under the lock, or a loader that was paused would take it for set back.
        """
        db = self._db
        with transaction(db) as head:
            return rewind.follow(db, head, now()), gaps.rewinds(db) + gaps.open_losses(db)

    def follow_journal(self, journaled: Journaled, now: float) -> list[int]:
        """Return the runs that the journal may drop, once this state is in the log."""
        db = self._db
        with transaction(db) as head:
            accounts = read_accounts(db, journaled.runs)
            closed = min(head.closed, now)
            changed = []
            for number, run in journaled.runs.items():
                account = accounts.setdefault(number, new_account(number))
                if self._follow(account, run, closed):
                    changed.append(account)
            write_accounts(db, changed)
            known = dict(db.execute("SELECT generation, model FROM usage_generations"))
            named = ((number, *facts) for number, facts in journaled.generations.items())
            new = [each for each in named if known.get(each[0]) != each[1].encode()]
            tables.put_generations(db, head, new)
            # Accepting a clock's gap may have opened time again, and that must have the names.
            db.execute("UPDATE usage_generations SET since = ? WHERE since > ?", [head.closed] * 2)
            is_recovery = journaled.recovered not in (0, head.recovered)
            if is_recovery or (head.was_missing and journaled.generations):
                recovery.begin(db, head, journaled.named, now)
            if is_recovery or head.was_missing:
                update(db, recovered=journaled.recovered, was_missing=0)
            if head.lost_at:
                recovery.note_returns(db)
            spared.extend_absences(db, head, accounts, now)
        return [number for number, account in accounts.items() if account.is_finished]

    def _follow(self, account: Account, run: Run, closed: float) -> bool:
        earlier = account.gap(closed)
        spells = account.spells(earlier) if earlier else []
        account.seal(closed)
        if not account.follow(run):
            return False
        if earlier and earlier.until < closed:
            for spell in spells:
                gaps.add_gap(self._db, run.name, spell.cause, None, spell.since, spell.until)
            account.sealed = closed
        return True

    def positions(self, runs: Sequence[int]) -> Booked:
        with transaction(self._db):
            known = read_accounts(self._db, runs)
        return Booked({run: known[run].position if run in known else 0 for run in runs})

    def book(self, arrivals: Sequence[Arrival]) -> list[Booked]:
        with transaction(self._db) as head:
            now = min((arrival.at for arrival in arrivals), default=NEVER)
            booking = Booking(self._db, head, now, (each.report.run for each in arrivals))
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
        self.deletions_owed += 2 * (booking.requests - head.requests)
        self.latest_checkpoint = max(self.latest_checkpoint, booking.latest_checkpoint)
        return replies

    def behind(self, until: float) -> list[tuple[Account, Gap]]:
        with transaction(self._db):
            return gaps.behind(self._db, until)

    def accept(self, gap: str, now: float) -> None:
        with transaction(self._db) as head:
            gaps.accept(self._db, head, gap, now)

    def keep(self, requests: int) -> None:
        db = self._db
        with transaction(db):
            db.execute("DELETE FROM usage_limits")
            db.execute("INSERT INTO usage_limits VALUES (?)", (requests,))
            tables.promise(db)

    def advance(self, now: float, running_since: float = NEVER) -> float:
        """Move the horizon, and return it."""
        with transaction(self._db) as head:
            return expiry.advance(self._db, head, now, running_since)

    def expire(self, most: int = expiry.AT_ONCE) -> bool:
        """Delete some details. Return whether more may go."""
        with transaction(self._db) as head:
            has_more = expiry.delete(self._db, head, most)
        self.deletions_owed = max(0, self.deletions_owed - most) * has_more
        return has_more

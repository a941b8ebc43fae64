"""What is done to the ledger in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from ringserve.protocol.usage import NEVER, Booked, Delay, Gap, Run
from ringserve.system.sql import Database
from ringserve.usage import absent, delays, expiry, gaps, rewind, tables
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
    named: tuple[absent.Node, ...] = ()
    """The nodes that it named."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def open(self, now: float, *, has_a_past: bool) -> float:
        """Return the horizon. A cluster that has served and has no ledger has lost it."""
        db = self._db
        with tables.naming_damage(), db.transaction():
            is_missing = not db.has_table("usage_ledger")
            head = tables.lock(db)
            if is_missing and has_a_past:
                gaps.note_loss(db, head, now)
            return expiry.at_start(db, head, now)

    def follow_clock(self, now: Callable[[], float]) -> tuple[float, list[Gap]]:
        """Return the latest time that a run is booked through, and the gaps that `status` names.

        The clock is read under the lock, or a loader that was paused would take it for set back.
        """
        db = self._db
        with transaction(db) as head:
            return rewind.follow(db, head, now()), gaps.rewinds(db) + gaps.open_losses(db)

    def follow_journal(
        self,
        journaled: Journaled,
        now: float,
        on_disk: Mapping[absent.Node, Sequence[int]] | None = None,
    ) -> list[int]:
        """Return the runs that the journal may drop. `on_disk` has each node's last offer."""
        db = self._db
        with transaction(db) as head:
            if is_recovery := journaled.recovered not in (0, head.recovered):
                gaps.note_loss(db, head, now)
                update(db, recovered=journaled.recovered)
            accounts = read_accounts(db, journaled.runs)
            closed = min(head.closed, now)
            changed = []
            for number, run in journaled.runs.items():
                account = accounts.setdefault(number, new_account(number))
                if self._follow(account, run, closed):
                    changed.append(account)
            known = {number for (number,) in db.execute("SELECT generation FROM usage_generations")}
            new = [(n, *facts) for n, facts in journaled.generations.items() if n not in known]
            if changed or new:
                write_accounts(db, changed)
                tables.put_generations(db, head, new)
                update(db)
            if is_recovery:
                absent.stand_in(db, journaled.named, journaled.runs.values(), now)
            if journaled.named:
                self._note_returns(on_disk or {}, closed)
        return [number for number, account in accounts.items() if account.is_settled]

    def _note_returns(self, on_disk: Mapping[absent.Node, Sequence[int]], closed: float) -> None:
        for name, gap in absent.note_returns(self._db, on_disk):
            if gap.accepted:
                gaps.put_loss(self._db, gap)
            elif closed < gap.until:
                gaps.add_gap(self._db, name, gap.cause, None, max(gap.since, closed), gap.until)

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

    def positions(self, runs: Sequence[int], offered: Iterable[Delay] = ()) -> Booked:
        db = self._db
        with transaction(db):
            if delays.add(db, offered):
                update(db)
            known, delayed = read_accounts(db, runs), delays.for_nodes(db)
        return Booked({run: known[run].position if run in known else 0 for run in runs}, delayed)

    def book(self, arrivals: Sequence[Arrival]) -> list[Booked]:
        with transaction(self._db) as head:
            now = min((arrival.at for arrival in arrivals), default=NEVER)
            booking = Booking(self._db, head, now, (each.report.run for each in arrivals))
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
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
            update(db)

    def advance(self, now: float, *, is_full: bool = False, running_since: float = NEVER) -> float:
        """Move the horizon, and return it."""
        with transaction(self._db) as head:
            return expiry.advance(self._db, head, now, is_full=is_full, running_since=running_since)

    def expire(self, most: int = expiry.AT_ONCE) -> bool:
        """Delete some details. Return whether more may go."""
        with transaction(self._db) as head:
            return expiry.delete(self._db, head, most)

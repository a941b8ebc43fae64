"""How far each run is booked, which says whether a report is complete.

- A report is complete up to a time if every run is booked through that time, has ended whole, had
  no ring then, or is written off. Nothing is inferred from any other run's log.
- No fact is dated before the time through which its run was booked, or in a closed period.
- No period closes while a run has a gap in it or before it.
- A run that had no gap in the closed periods never gets one there. So they are final.
"""

import hashlib
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.usage import NEVER, Gap, Run
from ringserve.system.sql import Database


class Account(msgspec.Struct, array_like=True):
    run: Run
    """If the journal lacks it, its `since` is `NEVER` until its log shows work, and then 0."""
    position: int = 0
    """How much of its log is booked."""
    through: float = 0
    """All that it did before this time is booked."""
    whole: bool = False
    """It has ended, and all that it did is booked."""
    ended_at: float = NEVER
    """When it is known to have been dead."""
    written_off_at: float = 0
    """When an operator accepted its gap. It is 0 again once the run shows life."""
    write_offs: int = 0
    sealed: float = 0
    """Periods were closed up to this time while it had no gap in them."""
    horizon: float = 0
    """A gateway has logged all that it ever will of the requests that were born before this."""
    stands_in: bool = False
    """It stands for a node that a recovery named, whose runs were lost with the journal."""
    doubted_until: float = 0
    """A recovered journal may be wrong that it had no ring before this time."""
    first_at: float = 0
    """If the journal lacks it, the time of the first work that its log shows."""
    is_closing: bool = False
    """At its last checkpoint, it had yet to close an earlier run on its disk."""
    heard_at: float = 0
    """When a part of its log was last booked."""

    def note_work(self, at: float = 0) -> None:
        """Note that the log shows work at this time, which may precede what the journal says."""
        if self.run.since == NEVER:
            self.run, self.first_at = replace(self.run, since=0), at
        elif 0 < at < self.run.since:
            self.run = replace(self.run, since=at)

    def seal(self, closed: float) -> None:
        """Note that the closed periods have no gap of this run. Call it before any change."""
        if not self.gap(closed):
            self.sealed = closed

    def follow(self, journaled: Run) -> bool:
        """Take the journal's copy. Return whether it had news.

        The ledger hears of a change before it is saved. If that commit is lost, the journal wins.
        """
        is_same = journaled.idle_since == self.run.idle_since
        newer = self.run if is_same and journaled.revised_at < self.run.revised_at else journaled
        run = replace(newer, since=min(self.run.since, journaled.since))
        if run == self.run:
            return False
        if max(journaled.since, journaled.rest[1]) > self.written_off_at:
            self.written_off_at = 0
        self.run = run
        return True

    @property
    def is_settled(self) -> bool:
        """No more of its log is awaited."""
        return self.whole or self.written_off_at > 0

    @property
    def is_finished(self) -> bool:
        """Whether the journal may drop the run. A written-off host may work while in a ring."""
        is_in_ring = self.run.role == "agent" and self.run.idle_since == NEVER and not self.is_dead
        return self.whole or (self.is_settled and not is_in_ring)

    @property
    def booked_through(self) -> float:
        return max(self.run.since, self.through)

    @property
    def is_dead(self) -> bool:
        """Whether the run has ended. One that has reported since it was taken for dead has not."""
        return self.booked_through <= self.ended_at < NEVER

    def replaces(self, other: "Account") -> bool:
        """Whether this later run of the node has shown that it will bring no more of the other."""
        return self is not other and self.through > 0 and not self.is_closing

    @property
    def node(self) -> str:
        return f"{'host' if self.run.role == 'agent' else 'gateway'} {self.run.name}"

    @property
    def _rest(self) -> tuple[float, float]:
        began, ended = self.run.rest
        return (max(began, self.doubted_until), ended) if ended > self.doubted_until else (0, 0)

    def gap(self, now: float, *, is_replaced: bool = False) -> Gap | None:
        """What may be missing up to `now`."""
        run = self.run
        since = max(self.booked_through, self.sealed)
        idle_since = max(run.idle_since, self.doubted_until)
        until = min(now, idle_since, self.ended_at if self.is_dead else NEVER)
        rest_began, rest_ended = self._rest
        if since >= rest_began:
            since = max(since, rest_ended)
        elif now <= rest_ended:
            until = min(until, rest_began)
        if self.is_settled or until <= since:
            return None
        if self.stands_in and self.is_dead:
            cause = f"{self.node} was stopped during the recovery, or lost power or its disk"
        elif self.is_dead or is_replaced:
            cause = f"{self.node} lost power or its disk, or could not write its log"
        else:
            cause = f"{self.node} did not report"
        key = run.number, self.position
        return make_gap((*key, self.write_offs) if self.write_offs else key, cause, since, until)

    def after_write_off(self, since: float, until: float) -> Gap | None:
        """The part of this time in which it may have worked beyond its accepted gap.

        A host that has left its rings may serve a forgotten gateway until that one's lease ends.
        """
        if not self.written_off_at:
            return None
        idle_since = max(self.run.idle_since, self.doubted_until)
        since = max(since, min(self.written_off_at, idle_since))
        run = replace(self.run, idle_since=idle_since + LEASE_S)
        return replace(self, run=run, written_off_at=0, sealed=since).gap(until)

    def spells(self, gap: Gap) -> list[Gap]:
        """Split the gap around the time in which the run had no ring, for storing."""
        rest_began, rest_ended = self._rest
        if gap.since < rest_began and rest_ended < gap.until:
            before = make_gap((gap.id, rest_began), gap.cause, gap.since, rest_began)
            return [before, replace(gap, since=rest_ended)]
        return [gap]


def new_account(number: int, role: str = "", name: str = "") -> Account:
    return Account(Run(number, role, name, NEVER))


def gap_id(key: object) -> str:
    """The name by which an operator accepts a gap. Exports list it, so it must never change."""
    return hashlib.blake2b(repr(key).encode(), digest_size=4).hexdigest()


def make_gap(key: object, cause: str, since: float, until: float) -> Gap:
    return Gap(gap_id(key), cause, max(0, since), until)


decode_account = msgspec.msgpack.Decoder(Account).decode


def read_accounts(db: Database, numbers: Iterable[int] | None = None) -> dict[int, Account]:
    """The accounts of these runs, or with no `numbers`, all that are not settled."""
    sql = "SELECT run, state FROM usage_accounts WHERE "
    rows = db.execute(sql + "settled = 0") if numbers is None else db.among(sql + "run", numbers)
    return {number: decode_account(state) for number, state in sorted(rows)}


def awaited(db: Database) -> list[Account]:
    """The runs that are not settled, of those that a loader has ever known."""
    return [each for each in read_accounts(db).values() if each.run.since < NEVER]


def write_accounts(db: Database, accounts: Iterable[Account]) -> None:
    rows = [
        (each.run.number, int(each.is_settled), msgspec.msgpack.encode(each)) for each in accounts
    ]
    update = "(run) DO UPDATE SET settled = excluded.settled, state = excluded.state"
    db.insert("usage_accounts", rows, update)

"""How far each run is booked, which alone says whether a report is complete.

- A report is complete up to a time if every run is booked through that time, has ended whole, had
  no ring then, or is written off. Nothing is inferred from any other run's log.
- No fact is dated before the time through which its run was booked. So a complete period is final.
- A run that is behind when a period closes is *cut*: the rest of its log is dated when it comes.
"""

import hashlib
import math
from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, Cut, Gap, Run
from ringserve.sql import Database
from ringserve.usage.touch import AWAY_S

FORGOTTEN = 0
"""The number of a made-up run, which stands for all that the journal has dropped."""
UNWITNESSED = "journal"
"""The role of a made-up run, which stands for any that only a lost journal knew of."""
MAX_ABSENCES = 8
"""Past this, a run's two oldest count as one."""


class Account(msgspec.Struct, array_like=True):
    run: Run
    """If the journal lacks it, its `since` is `NEVER` until its log shows work, and then 0."""
    position: int = 0
    """How much of its log is booked."""
    through: float = 0
    """All that it did before this time is booked."""
    whole: bool = False
    """It has ended, and all that it did is booked."""
    left: int = 0
    """How many entries that later runs logged for it are booked. They continue its own log."""
    has_worked: bool = False
    """Its log has a time or a fact, so a loader has known it."""
    away: tuple[tuple[float, float], ...] = ()
    """When it could not tell whether a loader led, oldest first."""

    def note_away(self, since: float, until: float) -> None:
        away = [*(each for each in self.away if each[0] != since), (since, until)]
        if len(away) > MAX_ABSENCES:
            away[:2] = [(away[0][0], away[1][1])]
        self.away = tuple(away)

    def witnessed(self, lost_at: float) -> float:
        """Until when its node would have heard of any new run, from a journal lost by that time."""
        absences = (since for since, until in self.away if since + AWAY_S < lost_at <= until)
        return min([self.through, lost_at, *absences])

    def note_work(self) -> None:
        self.has_worked = True
        if self.run.since == NEVER:
            self.run = replace(self.run, since=0)

    @property
    def is_settled(self) -> bool:
        """No report has to mention it."""
        return self.whole and not self.run.cuts

    @property
    def booked_through(self) -> float:
        return max(self.run.since, self.through)

    def cut(self, forgot_at: float) -> Cut | None:
        """The one that stands here, in a ledger that last lost its own data at `forgot_at`."""
        # Safeguard: a cut that a lost ledger had passed excuses nothing
        return next((cut for cut in self._cuts_here if cut.resumed_at > forgot_at), None)

    def is_written_off(self, forgot_at: float) -> bool:
        return bool((cut := self.cut(forgot_at)) and cut.accepted)

    @property
    def _cuts_here(self) -> list[Cut]:
        here = self.position, self.left
        return [cut for cut in self.run.cuts if (cut.position, cut.left) == here]

    @property
    def node(self) -> str:
        return f"{'host' if self.run.role == 'agent' else 'gateway'} {self.run.name}"

    @property
    def silence(self) -> str:
        """The cause of its gap while it may be alive."""
        return f"{self.node} did not report"

    def cut_here(self, forgot_at: float, accepted: Gap | None = None) -> None:
        cut = Cut(self.position, NEVER, accepted, self._cut_number(forgot_at), self.left)
        self.run = self.run.merge(replace(self.run, cuts=(cut,)))

    def _cut_number(self, forgot_at: float) -> int:
        return cut.number if (cut := self.cut(forgot_at)) else len(self._cuts_here)

    def take_left(self, now: float) -> float:
        """Count an entry that a later run logged for this one, and return its earliest date."""
        waiting = next((cut for cut in self._cuts_here if cut.resumed_at == NEVER), None)
        # Safeguard: a cut does not move what a dead run left if that was booked before it
        earliest = self.earliest_date(self.position, now, left=self.left)
        self.left += 1
        if waiting:  # The rest of its own log is still cut off.
            self.cut_here(now, waiting.accepted)
        return earliest

    def earliest_date(self, position: int, now: float, left: float = math.inf) -> float:
        """For the facts of the entry that has just come, at this position of the log."""
        run = self.run
        # Safeguard: no fact is dated before its run's checkpoint
        earliest = max(run.since, self.through)
        for cut in run.cuts:
            # Safeguard: a log that comes after a period has closed is dated when it comes
            if cut.position <= position and cut.left <= left:
                if cut.resumed_at == NEVER:
                    cut = replace(cut, resumed_at=now)
                    self.run = self.run.merge(replace(run, cuts=(cut,)))
                earliest = max(earliest, cut.resumed_at)
        return earliest

    def gap(self, now: float, forgot_at: float, *, is_replaced: bool = False) -> Gap | None:
        """What may be missing up to `now`."""
        run = self.run
        since = self.booked_through
        is_dead = since <= run.ended_at < NEVER  # One that has reported since was not.
        # Safeguard: a gap ends where its host left the ring
        until = min(now, run.idle_since, run.ended_at if is_dead else NEVER)
        rest_began, rest_ended = run.rest
        if since >= rest_began:
            since = max(since, rest_ended)
        elif now <= rest_ended:
            until = min(until, rest_began)
        if self.whole or self.is_written_off(forgot_at) or until <= since:
            return None
        # If no node from before a lost journal is left, there is no log to wait for.
        is_awaited = run.role != UNWITNESSED or self.through > 0
        # A cut here would move what an earlier report may have shown, so the gap goes on.
        # Safeguard: a ledger that forgot cuts no run by itself
        if since < forgot_at and not self.cut(forgot_at):
            until = now if is_awaited else until
        if run.number == FORGOTTEN:
            cause = "the ledger was lost, with the usage of nodes that stopped long ago"
        elif run.role == UNWITNESSED:
            cause = "the journal was lost, and no node that ran all the while can say who else did"
        elif is_dead or is_replaced:
            cause = f"{self.node} lost power or its disk, or could not write its log"
        else:
            cause = self.silence
        key = run.number, self.position
        later = self.left, self._cut_number(forgot_at)
        return make_gap(key + later if any(later) else key, cause, since, until)


def make_gap(key: object, cause: str, since: float, until: float) -> Gap:
    name = hashlib.blake2b(repr(key).encode(), digest_size=4).hexdigest()
    return Gap(name, cause, max(0, since), until)


_decode = msgspec.msgpack.Decoder(Account).decode


def read_accounts(db: Database, numbers: Iterable[int] | None = None) -> dict[int, Account]:
    """With no `numbers`, all that a report may have to mention."""
    sql = "SELECT run, state FROM usage_accounts WHERE "
    rows = db.execute(sql + "settled = 0") if numbers is None else db.among(sql + "run", numbers)
    return {number: _decode(state) for number, state in sorted(rows)}


def all_accounts(db: Database) -> list[Account]:
    return [_decode(state) for (state,) in db.execute("SELECT state FROM usage_accounts")]


def write_accounts(db: Database, accounts: Collection[Account]) -> None:
    if gateways := [each for each in accounts if each.run.role == "gateway"]:
        first = min(each.run.since for each in gateways)
        through = max(each.through for each in gateways)
        sql = "UPDATE usage_ledger SET {0} = ? WHERE {0} {1} ?"
        db.execute(sql.format("first_gateway", ">"), (first, first))
        db.execute(sql.format("gateways_through", "<"), (through, through))
    db.execute_many(
        "INSERT INTO usage_accounts VALUES (?, ?, ?) "
        "ON CONFLICT (run) DO UPDATE SET settled = excluded.settled, state = excluded.state",
        [
            (each.run.number, int(each.is_settled), msgspec.msgpack.encode(each))
            for each in accounts
        ],
    )

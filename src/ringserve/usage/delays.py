"""Remembers which stretches of logs are dated late, because their own period had closed.

A ledger that is rebuilt must date them alike, or they would fall in a period that was exported
without them. So nodes keep a copy of these `Delay`s, and offer it to every ledger.

- Booking notes each stretch that it dates late. Its node hears of that in the answer.
- An export notes the rest of each log that is still away. Its witnesses hear of that.

Use the functions that take a database inside a `transaction`.
"""

from collections.abc import Iterable

from msgspec.structs import astuple

from ringserve.protocol.usage import LOG_END, Delay, Delays
from ringserve.system.sql import Database
from ringserve.usage.delays_file import merged
from ringserve.usage.runs import read_accounts


def read(db: Database) -> Delays:
    return merged(Delay(*row) for row in db.execute("SELECT * FROM usage_delays"))


def add(db: Database, delays: Iterable[Delay]) -> bool:
    """Return whether any was news."""
    known = read(db)
    if (now_known := merged([*known, *delays])) == known:
        return False
    db.execute("DELETE FROM usage_delays")
    db.execute_many("INSERT INTO usage_delays VALUES (?, ?, ?, ?)", [*map(astuple, now_known)])
    return True


def note_export(db: Database, until: float, lost_at: float) -> None:
    """A log that has been away since a loss gets none: the lost ledger may have exported it."""
    away = read_accounts(db, (run for (run,) in db.execute("SELECT run FROM usage_absences")))
    unfinished = (each for each in away.values() if each.may_send_more and not each.whole)
    behind = (each for each in unfinished if lost_at <= each.booked_through < until)
    add(db, (Delay(each.run.number, each.position, LOG_END, until) for each in behind))

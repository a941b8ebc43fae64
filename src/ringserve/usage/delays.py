"""Remembers which stretches of logs are dated late, because their own period had closed.

A ledger that is rebuilt must date them alike, or they would fall in a period that was exported
without them. So nodes keep a copy of these `Delay`s, and offer it to every ledger.

- Booking notes each stretch that it dates late. Its node hears of that in the answer.
- An export notes the rest of each log that is still away, and the logs of any runs that its node
  has begun unheard. Its witnesses hear of that.
- A lost ledger may have exported part of a log that has been away since. So of such a log, only
  what is dated after the last export is delayed. Witnesses keep that export's end as well.

Use the functions that take a database inside a `transaction`.
"""

import math
from collections.abc import Iterable, Iterator

from msgspec.structs import astuple

from ringserve.protocol.usage import LOG_END, NEVER, Delay, Delays
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import final
from ringserve.usage.delays_file import merged
from ringserve.usage.runs import Account, decode_account, read_accounts

EXPORTED = 0
"""Stands for the run in an empty delay, whose `to` is the end of the last export."""


def other_runs(account: Account) -> int:
    """Stands for those runs of this one's node that an export's ledger did not know."""
    return tenant_id(account.node)


def read(db: Database) -> Delays:
    return merged(Delay(*row) for row in db.execute("SELECT * FROM usage_delays"))


def for_nodes(db: Database) -> Delays:
    end = final.last_end(db)
    return merged([*read(db), Delay(EXPORTED, 0, 0, end)]) if end else read(db)


def add(db: Database, delays: Iterable[Delay]) -> bool:
    """Return whether any was news."""
    known = read(db)
    if (now_known := merged([*known, *delays])) == known:
        return False
    db.execute("DELETE FROM usage_delays")
    db.execute_many("INSERT INTO usage_delays VALUES (?, ?, ?, ?, ?)", [*map(astuple, now_known)])
    return True


def note_export(db: Database, until: float, lost_at: float) -> None:
    """Call it before the period is kept as final."""
    away = read_accounts(db, (run for (run,) in db.execute("SELECT run FROM usage_absences")))
    behind = [each for each in away.values() if not each.whole and each.booked_through < until]
    heard = (each for each in behind if each.may_send_more and lost_at <= each.booked_through)
    new = [Delay(each.run.number, each.position, LOG_END, until) for each in heard]
    by_node: dict[str, list[Account]] = {each.node: [] for each in behind}
    for (state,) in db.execute("SELECT state FROM usage_accounts") if by_node else ():
        by_node.get((account := decode_account(state)).node, []).append(account)
    known = for_nodes(db)
    for accounts in by_node.values():
        new += _since_last_export(accounts, known, until)
    add(db, (each for each in new if each.since < each.to))


def _since_last_export(of_node: list[Account], known: Delays, until: float) -> Iterator[Delay]:
    exported = max((each.to for each in known if each.run == EXPORTED), default=0)

    def rest(run: int, position: int, since: float) -> Delay:
        """It takes in the last export's, or a long absence would leave one for each."""
        earlier = (e for e in known if e.run == run and e.start <= position and e.end == LOG_END)
        since = min([since, *(each.since for each in earlier if each.to >= since)])
        return Delay(run, position, LOG_END, until, since)

    booked_until = 0.0  # Of the runs that get no delay of their own.
    for account in of_node:
        number = account.run.number
        if account.may_send_more and not account.whole:
            # One that is up to date needs only to be told from the node's other runs.
            start = account.position if account.booked_through < until else LOG_END
            yield rest(number, start, exported)
        elif account.position:
            late = (math.nextafter(each.to, NEVER) for each in known if each.run == number)
            booked_until = max(booked_until, account.through, account.ended_at, *late)
    yield rest(other_runs(of_node[0]), 0, max(exported, booked_until))

"""Awaits the nodes that a recovery has named, though the journal has lost their runs.

Such a node may be serving behind a partition. An account stands in for it until it reports from a
disk whose logs reach back to the recovery. Operators accept such gaps to get reports going again,
which does not show that the node has stopped. So later reports go on listing it, for as long as its
log could come. Use this inside a `transaction`.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, Gap, Run
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage.runs import Account, make_gap, read_accounts, write_accounts
from ringserve.usage.tables import update

Node = tuple[str, str]
"""Role and name."""


def stand_in(db: Database, named: Collection[Node], runs: Iterable[Run], now: float) -> None:
    """A run that the journal still has needs none, but is listed in the same way."""
    known = read_accounts(db, (run.number for run in runs if run.idle_since == NEVER)).values()
    unknown = set(named) - set(map(_node, known))
    made_up = (Run(tenant_id(repr((node, now))), *node, now) for node in unknown)
    write_accounts(db, [replace(each, named_at=now) for each in known if _node(each) in named])
    write_accounts(db, [Account(run, stands_in=True) for run in made_up])


def note_returns(db: Database, on_disk: Mapping[Node, Iterable[int]]) -> list[tuple[str, Gap]]:
    """End the wait for each node that is back. Return the gaps that this leaves, by its name.

    Only the runs that a node still has count. A backup also knows those of its earlier disks.
    """
    unsettled = read_accounts(db).values()
    waiting = [each for each in (*unsettled, *_written_off(db)) if each.stands_in]
    reported = {_node(each) for each in unsettled if each.through}
    if not any(_node(each) in reported for each in waiting):
        return []
    left = []
    real = read_accounts(db, {run for each in waiting for run in on_disk.get(_node(each), ())})
    for account in waiting:
        node, since = _node(account), account.run.since
        own = [real[n] for n in on_disk.get(node, ()) if n in real and _node(real[n]) == node]
        earlier = [each for each in own if _began(each) <= since]
        # A node sends its oldest log first, and each run that is known is awaited in its own name.
        if earlier and any(each.through >= since for each in own):
            account.whole = True
            write_accounts(db, [account])
            update(db)
            if not _spans(max(earlier, key=lambda each: each.booked_through), since):
                back = min(_began(each) for each in own if each.through >= since)
                left.append((account.run.name, _time_away(account, back)))
    return [(name, gap) for name, gap in left if gap.since < gap.until]


def _began(account: Account) -> float:
    return account.run.since or account.first_at


def _spans(account: Account, recovery: float) -> bool:
    """Whether this run's log, or else its own gap, covers the time of the recovery.

    If not, its disk may be a copy from before another run, which only the lost journal knew.
    """
    if max(account.through, account.ended_at) < recovery:
        return False
    return account.whole or recovery <= max(account.through, account.run.idle_since)


def _time_away(account: Account, back: float) -> Gap:
    cause = f"{account.node} was stopped during the recovery, or has returned on an old disk"
    since = max(account.run.since, account.written_off_at)
    gap = make_gap((account.run.number, cause), cause, since, back)
    return replace(gap, accepted=account.written_off_at > 0)


def accepted(db: Database, until: float) -> list[Gap]:
    found = []
    for each in _written_off(db):
        cause = f"{each.node} has not reported since the recovery"
        found.append(make_gap(each.run.number, cause, each.written_off_at, until))
    return [replace(gap, accepted=True) for gap in found]


def _written_off(db: Database) -> list[Account]:
    numbers = (run for (run,) in db.execute("SELECT run FROM usage_absences"))
    silent = (a for a in read_accounts(db, numbers).values() if a.written_off_at and not a.whole)
    return [each for each in silent if each.stands_in or each.through < each.named_at]


def _node(account: Account) -> Node:
    return account.run.role, account.run.name

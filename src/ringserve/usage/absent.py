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


def note_returns(db: Database, on_disk: Mapping[Node, Iterable[int]]) -> None:
    """Only the runs that a node still has count. A backup also knows those of its earlier disks."""
    unsettled = read_accounts(db).values()
    waiting = [each for each in (*unsettled, *_written_off(db)) if each.stands_in]
    reported = {_node(each) for each in unsettled if each.through}
    if not any(_node(each) in reported for each in waiting):
        return
    real = read_accounts(db, {run for each in waiting for run in on_disk.get(_node(each), ())})
    for account in waiting:
        node, since = _node(account), account.run.since
        own = [real[n] for n in on_disk.get(node, ()) if n in real and _node(real[n]) == node]
        # A node sends its oldest log first, and each run that is known is awaited in its own name.
        if any(each.through >= since for each in own) and any(a.run.since <= since for a in own):
            account.whole = True
            write_accounts(db, [account])
            update(db)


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

"""Names what may be missing after `recover`, which follows the loss of every copy of the log.

- The loss itself is a gap, from the last closed period.
- Each log that is not closed has a gap in its node's name, even if the journal has its run as idle.
- A node that the recovery named may be serving behind a partition, in a run that nothing knows. An
  account stands in for it until its logs cover the recovery, or it returns without such a log.

Use this inside a `transaction`.
"""

from collections.abc import Collection

import msgspec

from ringserve.protocol.usage import NEVER, Run
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import Account, awaited, decode_account, write_accounts
from ringserve.usage.tables import Head

Node = tuple[str, str]


def begin(db: Database, head: Head, named: Collection[Node], now: float) -> None:
    gaps.note_loss(db, head, now)
    accounts = awaited(db)
    for account in accounts:
        account.seal(min(head.closed, now))
        account.doubted_until = now
    busy = {(each.run.role, each.run.name) for each in accounts if each.run.idle_since == NEVER}
    write_accounts(db, [*accounts, *(stand_in(node, now) for node in set(named) - busy)])


def stand_in(node: Node, recovered_at: float) -> Account:
    return Account(Run(tenant_id(repr((node, recovered_at))), *node, recovered_at), stands_in=True)


def note_returns(db: Database) -> None:
    waiting = [each for each in awaited(db) if each.stands_in]
    states = db.execute("SELECT state FROM usage_accounts") if waiting else []
    known = [decode_account(state) for (state,) in states]
    for account in waiting:
        was, at = msgspec.structs.replace(account), account.run.since
        for own in (each for each in known if each.node == account.node and not each.stands_in):
            began = own.run.since or own.first_at
            if began > at:
                account.ended_at = min(account.ended_at, began)
            elif at <= own.through or (own.whole and at <= own.ended_at):
                account.whole = True
        if account != was:
            write_accounts(db, [account])

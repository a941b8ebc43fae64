"""Drops ended runs from the journal, where one made-up run then stands for them all.

That run has a digest of their logs' lengths. So a ledger that is rebuilt knows when it has read
them all again, and until then their whole time is a gap. Use it inside a `transaction`.
"""

import hashlib

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER, Run
from ringserve.sql import Database
from ringserve.usage.runs import FORGOTTEN, Account, all_accounts, write_accounts
from ringserve.usage.tables import last_restart

MAX_ENDED_RUNS = 500
"""In the journal, where they tell a ledger that is lost whose logs it needs."""


def drop(
    db: Database, accounts: dict[int, Account], journaled: set[int], ended: set[int], now: float
) -> list[int]:
    """Return the runs that the journal may drop, and update the one that stands for them."""
    forgot_at = last_restart(db)
    old = sorted(ended & journaled, key=lambda number: (_end(accounts[number]), number))
    dropped = old[:-MAX_ENDED_RUNS]
    account = accounts.get(FORGOTTEN)
    if account and account.gap(now, forgot_at):
        until = account.run.idle_since
        # Those that came back with their logs or a memory are in the digest already.
        again = [number for number in dropped if _end(accounts[number]) <= until]
        if account.run.digest == _digest(db, journaled.difference(again)):
            account.through = until
            write_accounts(db, [account])
        elif len(old) <= 2 * MAX_ENDED_RUNS:
            return []  # Another would spoil the digest, which a late log may yet meet.
    if not dropped:
        return []
    gone = [accounts[number] for number in dropped]
    until = max(map(_end, gone))
    run = Run(FORGOTTEN, "", "", min(each.run.since for each in gone), until, now)
    account = accounts.setdefault(FORGOTTEN, Account(run, through=until))
    is_booked = not account.gap(now, forgot_at)
    # Safeguard: accepting the loss of dropped runs covers none that is dropped later
    account.earliest_date(account.position, now)
    until = max(until, account.run.idle_since)
    digest = _digest(db, journaled.difference(dropped)) if is_booked else 0
    revised_at = max(now, account.run.revised_at + 0.001)
    account.run = account.run.merge(
        replace(run, idle_since=until, revised_at=revised_at, digest=digest)
    )
    if is_booked:
        account.through = until
    write_accounts(db, [account])
    return dropped


def _end(account: Account) -> float:
    return account.through if account.run.ended_at == NEVER else account.run.ended_at


def _digest(db: Database, journaled: set[int]) -> int:
    """It is never 0. A run that no loader has known is in no digest, since it did nothing."""
    logs = sorted(
        (each.run.number, each.position)
        for each in all_accounts(db)
        if each.run.name and each.run.number not in journaled and (each.through or each.has_worked)
    )
    return int.from_bytes(hashlib.blake2b(repr(logs).encode(), digest_size=7).digest()) + 1

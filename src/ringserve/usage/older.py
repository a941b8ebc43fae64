"""Reads ledgers of formats 1 and 2, and logs of format 1. All their usage keeps its dates."""

import math
import time
from typing import Any, NamedTuple

import msgspec

from ringserve.protocol.usage import NEVER, Closed, Entry, Part, Rings, Run
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.accounting import RANKED, Attempt, Request
from ringserve.usage.outcomes import Outcome, Outcomes
from ringserve.usage.runs import FORGOTTEN, Account, all_accounts, make_gap, write_accounts

GONE_S = 600
"""A run that had been silent for this long at the upgrade is taken to have ended."""
CLOSING_S = 60
"""A run closes the earlier ones on its disk within this long of its start."""


class _Entry(msgspec.Struct, array_like=True):
    at: float
    outcome: Outcome | None = None
    parts: tuple[Part, ...] = ()
    rings: Rings = ()
    through: float = 0
    has_stages: bool = False
    peers: Any = ()
    closed: tuple[Closed, ...] = ()


class _Attempt(NamedTuple):
    session: int
    ring: str
    start: int
    began: float
    steps: list[tuple[int, int]]

    def dated(self, at: float) -> Attempt:
        return Attempt(*self[:4], [(layer, end, at) for layer, end in reversed(self.steps)])


class _Request(msgspec.Struct, array_like=True):
    tenant: int
    first: float
    latest: float
    attempts: list[_Attempt] = []
    settled: Outcome | None = None
    shed: list[Any] = []
    claims: list[Outcome] = []
    last_layer: int = -1


def entry(data: bytes) -> tuple[Entry, Outcome | None]:
    """With the outcome that its delivery is made from."""
    old = msgspec.msgpack.decode(data, type=_Entry)
    deliveries = (old.outcome.delivered(),) if old.outcome else ()
    return Entry(old.at, deliveries, old.parts, old.rings, old.through, old.closed), old.outcome


def request(data: bytes) -> Request:
    old = msgspec.msgpack.decode(data, type=_Request)
    attempts = [each.dated(old.first) for each in old.attempts]
    new = Request(old.tenant, old.first, old.latest, attempts, [], "", bool(old.shed))
    steps = (each.steps[0] for each in attempts)
    rows = max((end for layer, end, _ in steps if layer == old.last_layer), default=0)
    sendings = [claim.delivered(rows) for claim in old.claims]
    merit = lambda each: (each.completion_tokens, RANKED.index(each.result))  # noqa: E731
    if best := max(sendings, key=merit, default=old.settled):
        tokens = best.prompt_tokens, best.cached_tokens, best.completion_tokens
        new.claims = [(old.first, RANKED.index(best.result), *tokens)]
        new.completion_id = best.completion_id
    # The rest of the logs may yet come. These change no count by themselves.
    pairs = zip(old.claims, sendings, strict=True)
    if logged := [(old.first, each) for each, sent in pairs if each.final or sent is best]:
        new.outcomes = Outcomes(logged)
    return new


def repeat(data: bytes, at: float) -> Attempt:
    return msgspec.msgpack.decode(data, type=_Attempt).dated(at)


def migrate(db: Database, version: int) -> None:
    """Call it once the present format's tables have been added."""
    write_accounts(db, _from_format_1(db) if version == 1 else _from_format_2(db))
    for table in "hosts", "debts", "gateways", "runs", "duties":
        db.execute(f"DROP TABLE IF EXISTS usage_{table}")


def recall_runs(db: Database) -> None:
    """Have the journal note the runs of format 2, whose logs a rebuilt ledger must wait for."""
    accounts = all_accounts(db)
    gateways = [a for a in accounts if a.run.role == "gateway" and a.run.idle_since < a.through]
    for each in gateways:  # An earlier migration took them for idle from their start.
        each.run = msgspec.structs.replace(each.run, idle_since=each.through)
    write_accounts(db, gateways)
    if all(each.run.number != FORGOTTEN for each in accounts):
        db.execute("UPDATE usage_accounts SET settled = 0")


def await_gateways(db: Database) -> None:
    """An earlier migration took killed gateways for idle, even those whose logs never came."""
    gateways = [each for each in all_accounts(db) if each.run.role == "gateway"]
    lost = [
        each
        for each in gateways
        if each.run.idle_since < NEVER
        and not (each.whole or any(_has_closed(other.run, each.run) for other in gateways))
    ]
    for each in lost:
        each.run = msgspec.structs.replace(each.run, idle_since=NEVER)
    write_accounts(db, lost)


def _has_closed(later: Run, run: Run) -> bool:
    is_next = later.name == run.name and later.since > run.since
    return is_next and later.since <= run.ended_at <= later.since + CLOSING_S


def _from_format_1(db: Database) -> list[Account]:
    """All that a host had done counts as one run, whose log has a length of 1."""
    now = time.time()
    db.execute("ALTER TABLE usage_requests ADD COLUMN latest DOUBLE PRECISION")
    db.execute("UPDATE usage_gaps SET until = ? WHERE until > ?", (now, now))
    db.execute("UPDATE usage_gaps SET cause = 'node ' || host || ' ' || cause WHERE host != ''")
    debtors = {host for (host,) in db.execute("SELECT host FROM usage_debts")}
    accounts = []
    for host, state in db.execute("SELECT host, state FROM usage_hosts"):
        at = msgspec.msgpack.decode(state)["caught_up_at"]
        accounts.append(Account(Run(tenant_id(host), "agent", host, 0), 1, at, host not in debtors))
    return accounts


def _from_format_2(db: Database) -> list[Account]:
    db.execute("ALTER TABLE usage_requests RENAME COLUMN unsure_at TO latest")
    accepted = {gap for (gap,) in db.execute("SELECT gap FROM usage_accepted")}
    runs = {n: msgspec.msgpack.decode(state) for n, state in db.execute("SELECT * FROM usage_runs")}
    last_seen = max((fields[3] for fields in runs.values()), default=0)
    accounts = []
    for number, fields in runs.items():
        role, host, since, seen, through, position, has_stages, _, closed_at, whole = fields[:10]
        since = min(since, closed_at, last_seen)
        is_gone = seen < last_seen - GONE_S
        ended_at = min(closed_at, max(seen, since) + GONE_S if is_gone else math.inf, NEVER)
        # No more is awaited of an unused agent, or of a killed gateway whose whole log is booked.
        is_unused = not has_stages and fields[11] <= through
        is_idle = any(fields[12:13]) if role == "gateway" else is_unused
        idle_since = max(since, through) if is_idle else NEVER
        run = Run(number, role, host, since, idle_since, ended_at=ended_at)
        accounts.append(account := Account(run, position, through, whole))
        gap = account.gap(last_seen + 1, 0)
        if gap and make_gap(number, "", 0, 0).id in accepted and ended_at < NEVER:
            account.cut_here(0, msgspec.structs.replace(gap, accepted=True))
    return accounts

"""Turns a ledger of formats 1 to 9 into the first records of the log's usage stream.

It only reads the old tables. Totals and details keep their values, and accepted gaps become fixed
rows.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any, NamedTuple

import msgspec
import pyzstd
from msgspec.structs import astuple, replace

from ringserve.migrate.runs import Cut, Run
from ringserve.migrate.tables import Tables
from ringserve.protocol.usage import NEVER, Gap
from ringserve.rows import tenant_id
from ringserve.system.errors import RingserveError
from ringserve.usage.earlier.exports import NEW_LEDGER, UNPROVEN
from ringserve.usage.history import FIRST, FORMAT, LAST, Changes
from ringserve.usage.runs import Account, decode_account, gap_id
from ringserve.usage.spared import AWAITED_S
from ringserve.usage.tables import Head, stamp

ROWS_AT_ONCE = 20_000
GONE_S = 600
"""A run of 0.5.0 that had been silent for this long is taken to have ended."""
CLOSING_S = 60
"""A run closes the earlier ones on its disk within this long of its start."""
RESTORED = "the ledger is a restored backup, and not every gateway has reported since"
MADE_UP = {
    "": "the ledger was lost, with the usage of nodes that stopped long ago",
    "journal": "the journal was lost, and no node that ran all the while can say who else did",
}
"""By role, the cause of the gap of each run that stood for a loss."""

Row = tuple[Any, ...]
Rows = dict[str, list[Row]]


class _Head6(NamedTuple):
    """Each format up to 6 added columns to the last one's."""

    version: int
    requests: int
    horizon: float
    closed: float = 0
    first_gateway: float = NEVER
    gateways_through: float = 0
    unproven: float = 0
    """A period that ends by this time may have been exported, though no digest of it is kept."""
    old_restart: float = 0
    """The last loss of the ledger that puts no such period in doubt."""


class _Account6(msgspec.Struct, array_like=True):
    run: Run
    position: int = 0
    through: float = 0
    whole: bool = False
    left: int | bool = 0
    """The first builds of 0.6.0 kept a flag here, of a disk that had stalled."""

    def __post_init__(self) -> None:
        if isinstance(self.left, bool):
            self.left = 0

    def current(self) -> Account:
        run = self.run
        return Account(run.current(), self.position, self.through, self.whole, run.ended_at)

    def cut(self, lost_at: float) -> Cut | None:
        """The one that stands where its log is booked to."""
        here = (c for c in self.run.cuts if (c.position, c.left) == (self.position, self.left))
        return next((cut for cut in here if cut.resumed_at > lost_at), None)


def payloads(old: Tables, unix_time: float) -> Iterator[bytes]:
    """The first makes the ledger start from nothing, so a conversion can be run again."""
    if not old.has_table("usage_ledger"):
        yield _payload("ledger", [(1, *Head(was_missing=1))])
        return
    heads = _all(old, "ledger")
    if len(heads) != 1 or heads[0][0] > 9:
        raise RingserveError("the old ledger is damaged; restore its backup again")
    for name, rows in _tables(old, heads[0], unix_time):
        numbered = ((number, *row) for number, row in enumerate(rows, 1))
        while page := list(islice(numbered, ROWS_AT_ONCE)):
            yield _payload(name, page)


def _payload(name: str, rows: list[Row]) -> bytes:
    """A whole record in one part."""
    changes = msgspec.msgpack.encode(Changes({name: rows}, is_first=name == "ledger"))
    return bytes([FORMAT, FIRST | LAST]) + pyzstd.compress(changes, 1)


def _read(old: Tables, name: str, columns: str = "*") -> Iterable[Row]:
    is_there = old.has_table(f"usage_{name}")
    return old.rows(f"SELECT {columns} FROM usage_{name}") if is_there else ()


def _all(old: Tables, name: str, columns: str = "*") -> list[Row]:
    return list(_read(old, name, columns))


def _tables(old: Tables, row: Row, now: float) -> Iterator[tuple[str, Iterable[Row]]]:
    version = row[0]
    small: Rows = {name: _all(old, name) for name in ("gaps", "accepted", "limits", "generations")}
    small["unproven"] = _all(old, "unproven", "gap, until")
    if version < 7:
        head, accounts = _from_format_6(old, _Head6(*row), small, now)
    else:
        head, small["losses"] = Head(*row[2:]), _all(old, "losses")
        states = _read(old, "accounts", "state")
        accounts = [decode_account(state) for (state,) in states]
    # A later format's tables outlive the restore of an older dump, and then are not its own.
    if version < 8:
        small["final"] = [(max(head.closed, head.upgraded), 0, "", None)]
        gaps = ((a, replace(a, written_off_at=0).gap(a.written_off_at)) for a in accounts)
        since = math.nextafter(head.expired, math.inf)
        absences = [(a.run.number, since, gap.until) for a, gap in gaps if gap and not a.is_dead]
    else:
        small["final"], absences = _all(old, "final"), _all(old, "absences")
    # A full ledger's absence, of run -1, kept only the names of completed requests.
    small["absences"] = [(*each, each[2] + AWAITED_S) for each in absences if each[0] != -1]
    small["accounts"] = list(map(_account_row, accounts))
    small["left_out"] = [
        *_read(old, "orphans", "day, generation, since, until, 1"),
        *_read(old, "left_out", "day, generation, since, until, 0"),
    ]
    yield "ledger", [head]
    yield from small.items()
    yield "exports", _read(old, "exports", "query, digest")
    yield "rings", _read(old, "rings", "generation, ring, load_id, stages")
    yield "tenants", _read(old, "tenants", f"tenant, name, {'since' if version >= 3 else '0'}")
    yield "totals", map(_stamped, _read(old, "totals"))
    latest = {1: "NULL", 2: "unsure_at"}.get(version, "latest")
    yield "requests", _read(old, "requests", f"request, generation, began, details, {latest}")
    yield "repeats", _read(old, "repeats")
    if version >= 8:
        yield "spared", (each for each in _read(old, "spared") if each[2])


def _account_row(account: Account) -> Row:
    # Before format 10, these two places had other meanings.
    state = msgspec.msgpack.encode(replace(account, doubted_until=0, is_closing=False))
    return account.run.number, int(account.is_settled), state


def _stamped(total: Row) -> Row:
    expected = stamp(*total[:7])
    if total[7:] not in ((), (None,), (expected,)):
        raise RingserveError("the old ledger has a damaged total; restore a backup of it")
    return *total[:7], expected


def _from_format_6(
    old: Tables, head: _Head6, small: Rows, now: float
) -> tuple[Head, list[Account]]:
    """It also fills in or changes the `small` tables."""
    version, accepted = head.version, {row[0]: row[1] for row in small["accepted"]}
    if version == 1:
        small["gaps"] = [
            (host, f"node {host} {cause}" if host else cause, *middle, min(until, now))
            for host, cause, *middle, until in small["gaps"]
        ]
    accounts = _read_accounts(old, version, accepted)
    restarts = [row for row in small["gaps"] if row[1] in (NEW_LEDGER, RESTORED)]
    small["gaps"] = [row for row in small["gaps"] if row not in restarts]
    lost_at = max((row[-1] for row in restarts), default=0) or 0
    if version < 4:  # Before format 3 no period was closed, and any may have been exported.
        booked = max((each.through for each in accounts), default=0)
        head = head._replace(unproven=head.closed if version == 3 else booked, old_restart=lost_at)
    if lost_at != head.old_restart and (until := min(head.unproven, lost_at)):
        small["unproven"].append((gap_id((UNPROVEN, lost_at)), until))
    losses = {}
    for host, cause, day, oldest, _, since, until in restarts:
        # Such a loss ended by itself once a gateway that was older than it had reported.
        if not head.first_gateway < until <= head.gateways_through:
            name = gap_id((host, cause, day, oldest))
            is_accepted = accepted.get(name, -math.inf) >= min(until, NEVER)
            losses[name] = Gap(name, cause, max(0, since), until, is_accepted)
    converted = [(_converted(each, lost_at, losses), each.run.is_real) for each in accounts]
    small["losses"] = [(*astuple(gap)[:4], int(gap.accepted)) for gap in losses.values()]
    exported = max((until for (until,) in _read(old, "exports", "until")), default=0)
    new = Head(head.requests, head.closed, max(head.closed, head.unproven, exported))
    new = new._replace(lost_at=lost_at, horizon=head.horizon, expired=head.horizon)
    return new, [account for account, is_real in converted if is_real]


def _converted(old: _Account6, lost_at: float, losses: dict[str, Gap]) -> Account:
    new = old.current()
    gaps = [cut.accepted for cut in old.run.cuts if cut.accepted]
    # No fact of the rest of its log was dated before it came.
    resumed = (cut.resumed_at for cut in old.run.cuts if cut.position <= old.position)
    if not (cut := old.cut(lost_at)) or not cut.accepted:
        new.sealed = max((at for at in resumed if lost_at < at < NEVER), default=0)
    else:
        new.written_off_at = max(cut.accepted.until, old.run.revised_at, old.run.since, 1)
    new.write_offs = len(old.run.cuts) if gaps else 0
    if not old.run.is_real and (open_gap := new.gap(NEVER)):
        gaps.append(replace(open_gap, cause=MADE_UP[old.run.role]))
    for gap in gaps:
        losses[gap.id] = replace(losses.get(gap.id, gap), until=gap.until, accepted=gap.accepted)
    return new


def _read_accounts(old: Tables, version: int, accepted: dict[str, float]) -> list[_Account6]:
    if version < 3:
        return _from_format_1(old) if version == 1 else _from_format_2(old, accepted)
    states = _read(old, "accounts", "state")
    accounts = [msgspec.msgpack.decode(state, type=_Account6) for (state,) in states]
    # Earlier migrations took the killed gateways of 0.5.0 for idle, even if their logs never came.
    gateways = [each for each in accounts if each.run.role == "gateway"]
    for each in gateways if version < 6 else ():
        if each.run.idle_since < NEVER:
            is_over = each.whole or any(_has_closed(other.run, each.run) for other in gateways)
            idle_since = max(each.run.idle_since, each.through) if is_over else NEVER
            each.run = replace(each.run, idle_since=idle_since)
    return accounts


def _has_closed(later: Run, run: Run) -> bool:
    is_next = later.name == run.name and later.since > run.since
    return is_next and later.since <= run.ended_at <= later.since + CLOSING_S


def _from_format_1(old: Tables) -> list[_Account6]:
    """All that a host had done counts as one run, whose log has a length of 1."""
    debtors = {host for (host,) in _read(old, "debts", "host")}
    accounts = []
    for host, state in _read(old, "hosts", "host, state"):
        at = msgspec.msgpack.decode(state)["caught_up_at"]
        run = Run(tenant_id(host), "agent", host, 0)
        accounts.append(_Account6(run, 1, at, host not in debtors))
    return accounts


def _from_format_2(old: Tables, accepted: dict[str, float]) -> list[_Account6]:
    rows = {number: msgspec.msgpack.decode(state) for number, state in _read(old, "runs")}
    last_seen = max((fields[3] for fields in rows.values()), default=0)
    accounts = []
    for number, fields in rows.items():
        role, host, since, seen, through, position, has_stages, _, closed_at, whole = fields[:10]
        since = min(since, closed_at, last_seen)
        is_gone = seen < last_seen - GONE_S
        ended_at = min(closed_at, max(seen, since) + GONE_S if is_gone else math.inf, NEVER)
        # No more is awaited of an unused agent, or of a killed gateway whose whole log is booked.
        is_unused = not has_stages and fields[11] <= through
        is_idle = any(fields[12:13]) if role == "gateway" else is_unused
        idle_since = max(since, through) if is_idle else NEVER
        run = Run(number, role, host, since, idle_since, ended_at=ended_at)
        accounts.append(account := _Account6(run, position, through, whole))
        gap = account.current().gap(last_seen + 1)
        if gap and gap_id(number) in accepted and ended_at < NEVER:
            account.run = replace(run, cuts=(Cut(position, accepted=replace(gap, accepted=True)),))
    return accounts

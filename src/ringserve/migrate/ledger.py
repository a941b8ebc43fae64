"""Brings a ledger of formats 1 to 8 to today's, inside the transaction that first opens it.

So a kill at any point leaves the ledger as it was. Totals and details are not touched: `details`
converts those as they are read. Accepted gaps become fixed records.
"""

import math
import time
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from ringserve.migrate import runs
from ringserve.migrate.exports import NEW_LEDGER, RESTORED, UNPROVEN
from ringserve.migrate.runs import Cut, Run
from ringserve.protocol.usage import NEVER, Gap
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import final, gaps, spared, tables
from ringserve.usage.runs import Account, decode_account, make_gap, write_accounts
from ringserve.usage.tables import TIME, Head

GONE_S = 600
"""A run of 0.5.0 that had been silent for this long is taken to have ended."""
CLOSING_S = 60
"""A run closes the earlier ones on its disk within this long of its start."""
MADE_UP = {
    "": "the ledger was lost, with the usage of nodes that stopped long ago",
    "journal": "the journal was lost, and no node that ran all the while can say who else did",
}
"""By role, the cause of the gap of each run that stood for a loss."""
KEPT = {
    "exports": f"digest BIGINT PRIMARY KEY, query TEXT, until {TIME}, at {TIME}",
    "orphans": f"request BYTEA, generation BIGINT, day BIGINT, since {TIME}, until {TIME}",
    "left_out": f"generation BIGINT, since {TIME}, until {TIME}, day BIGINT",
    "unproven": f"gap TEXT, until {TIME}",
}
"""The tables that `exports` reads."""
SINCE_FORMAT = {"final": 8, "absences": 8, "spared": 8, "delays": 9}
"""These outlive the restore of an older dump, and then speak of counts that the ledger lacks."""


class _Head(NamedTuple):
    """Each format added columns to the last one's."""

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


class OldAccount(msgspec.Struct, array_like=True):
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
        (run,) = runs.current([replace(self.run, role="agent")])
        run = replace(run, role=self.run.role)
        return Account(run, self.position, self.through, self.whole, self.run.ended_at)

    def cut(self, lost_at: float) -> Cut | None:
        """The one that stands where its log is booked to."""
        here = (c for c in self.run.cuts if (c.position, c.left) == (self.position, self.left))
        return next((cut for cut in here if cut.resumed_at > lost_at), None)


def upgrade(db: Database, version: int) -> Head:
    row = db.execute("SELECT * FROM usage_ledger")[0]
    db.execute("DROP TABLE usage_ledger")
    for name in (name for name, since in SINCE_FORMAT.items() if version < since):
        db.execute(f"DROP TABLE IF EXISTS usage_{name}")
        db.tables_seen.discard(f"usage_{name}")
    if version < tables.SAME_HEAD:
        _from_before_counts(db, version, _Head(*row))
    else:
        tables.create(db, Head(tables.VERSION, *row[1:]))
    head = tables.lock(db)
    if version < 8:
        final.keep_unknown(db, max(head.closed, head.upgraded))
        _note_absences(db, head)
    return head


def _note_absences(db: Database, head: Head) -> None:
    """The log of a run that an earlier release wrote off may still come."""
    for (state,) in db.execute("SELECT state FROM usage_accounts WHERE settled = 1"):
        account = decode_account(state)
        if gap := replace(account, written_off_at=0).gap(account.written_off_at):
            spared.note_absence(db, head, account, gap)


def _from_before_counts(db: Database, version: int, old: _Head) -> None:
    _add_columns(db, version)
    tables.create(db, Head())
    for name, columns in KEPT.items():
        if not db.has_table(f"usage_{name}"):
            db.execute(f"CREATE TABLE usage_{name} ({columns})")
    accounts = _read_accounts(db, version)
    sql = "SELECT MAX(until) FROM usage_gaps WHERE cause IN (?, ?)"
    lost_at = db.execute(sql, (NEW_LEDGER, RESTORED))[0][0] or 0
    if version < 4:  # Before format 3 no period was closed, and any may have been exported.
        booked = max((each.through for each in accounts), default=0)
        old = old._replace(unproven=old.closed if version == 3 else booked, old_restart=lost_at)
    if lost_at != old.old_restart and (until := min(old.unproven, lost_at)):
        name = make_gap((UNPROVEN, lost_at), "", 0, 0).id
        db.execute("INSERT INTO usage_unproven VALUES (?, ?)", (name, until))
    _fix_losses(db, old)
    _fix_accounts(db, accounts, lost_at)
    if not db.execute("SELECT 1 FROM usage_orphans UNION ALL SELECT 1 FROM usage_left_out LIMIT 1"):
        db.execute("DROP TABLE usage_orphans")
        db.execute("DROP TABLE usage_left_out")
    exported = db.execute("SELECT MAX(until) FROM usage_exports")[0][0] or 0
    tables.update(
        db,
        requests=old.requests,
        closed=old.closed,
        upgraded=max(old.closed, old.unproven, exported),
        lost_at=lost_at,
        horizon=old.horizon,
        expired=old.horizon,
    )
    if db.path and db.has_table("backup"):  # No mark can show it, since it has no count.
        gaps.note_loss(db, tables.lock(db), time.time())


def _add_columns(db: Database, version: int) -> None:
    if version == 1:
        db.execute(f"ALTER TABLE usage_requests ADD COLUMN latest {TIME}")
        db.execute(
            "CREATE INDEX usage_requests_long ON usage_requests (latest) WHERE latest IS NOT NULL"
        )
    if version == 2:
        db.execute("ALTER TABLE usage_requests RENAME COLUMN unsure_at TO latest")
    if version < 3:
        db.execute(f"ALTER TABLE usage_tenants ADD COLUMN since {TIME} DEFAULT 0")
    if version < 4:
        db.execute("ALTER TABLE usage_totals ADD COLUMN stamp BIGINT")


def _fix_losses(db: Database, old: _Head) -> None:
    """A loss of the ledger ended by itself once a gateway that was older than it had reported."""
    where = "FROM usage_gaps WHERE cause IN (?, ?)"
    rows = db.execute(f"SELECT * {where}", (NEW_LEDGER, RESTORED))
    found = [
        make_gap((host, cause, day, oldest), cause, since, until)
        for host, cause, day, oldest, _, since, until in rows
        if not old.first_gateway < until <= old.gateways_through
    ]
    for gap in gaps.judged(db, found, NEVER):
        gaps.put_loss(db, gap)
    db.execute(f"DELETE {where}", (NEW_LEDGER, RESTORED))


def _fix_accounts(db: Database, accounts: list[OldAccount], lost_at: float) -> None:
    db.execute("DELETE FROM usage_accounts")
    for old in accounts:
        new = old.current()
        accepted = [Gap(*astuple(cut.accepted)) for cut in old.run.cuts if cut.accepted]
        for gap in accepted:
            gaps.put_loss(db, gap)
        # No fact of the rest of its log was dated before it came.
        resumed = (cut.resumed_at for cut in old.run.cuts if cut.position <= old.position)
        if not (cut := old.cut(lost_at)) or not cut.accepted:
            new.sealed = max((at for at in resumed if lost_at < at < NEVER), default=0)
        else:
            new.written_off_at = max(cut.accepted.until, old.run.revised_at, old.run.since, 1)
        new.write_offs = len(old.run.cuts) if accepted else 0
        if old.run.is_real:
            write_accounts(db, [new])
        elif open_gap := new.gap(NEVER):
            gaps.put_loss(db, replace(open_gap, cause=MADE_UP[old.run.role]))


def _read_accounts(db: Database, version: int) -> list[OldAccount]:
    if version < 3:
        accounts = _from_format_1(db) if version == 1 else _from_format_2(db)
        for table in "hosts", "debts", "gateways", "runs", "duties":
            db.execute(f"DROP TABLE IF EXISTS usage_{table}")
        return accounts
    states = db.execute("SELECT state FROM usage_accounts")
    accounts = [msgspec.msgpack.decode(state, type=OldAccount) for (state,) in states]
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


def _from_format_1(db: Database) -> list[OldAccount]:
    """All that a host had done counts as one run, whose log has a length of 1."""
    now = time.time()
    db.execute("UPDATE usage_gaps SET until = ? WHERE until > ?", (now, now))
    db.execute("UPDATE usage_gaps SET cause = 'node ' || host || ' ' || cause WHERE host != ''")
    debtors = {host for (host,) in db.execute("SELECT host FROM usage_debts")}
    accounts = []
    for host, state in db.execute("SELECT host, state FROM usage_hosts"):
        at = msgspec.msgpack.decode(state)["caught_up_at"]
        run = Run(tenant_id(host), "agent", host, 0)
        accounts.append(OldAccount(run, 1, at, host not in debtors))
    return accounts


def _from_format_2(db: Database) -> list[OldAccount]:
    accepted = {gap for (gap,) in db.execute("SELECT gap FROM usage_accepted")}
    rows = {n: msgspec.msgpack.decode(state) for n, state in db.execute("SELECT * FROM usage_runs")}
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
        accounts.append(account := OldAccount(run, position, through, whole))
        gap = account.current().gap(last_seen + 1)
        if gap and make_gap(number, "", 0, 0).id in accepted and ended_at < NEVER:
            cut = Cut(position, accepted=runs.Gap(*astuple(replace(gap, accepted=True))))
            account.run = replace(run, cuts=(cut,))
    return accounts

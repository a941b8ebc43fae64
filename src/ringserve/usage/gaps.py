"""Stores the spans of requests whose rows may be lacking. Call these inside a `turn`.

A loss of a host's records may be a second machine under its name, and the first may go on running
rows. So that gap stays open until a `Roll` shows that the first gets no more work.
"""

from collections.abc import Collection

from ringserve.sql import Database
from ringserve.usage.losses import INCARNATIONS, LOST_OUTCOMES, LOST_RECORDS, RETENTION_S
from ringserve.usage.roll import Roll
from ringserve.usage.tables import decode_ring, read_host

DAY_S = 86_400
LARGEST = 2**63 - 1
MAX_PLACING_S = 3600
"""A journal that forgets a load never says that its placing has ended."""
OPEN = 1e11
"""The `until` of a gap that has not ended."""


def add(
    db: Database, host: str, cause: str, generations: Collection[int], since: float, until: float
) -> None:
    if generations:
        db.execute(
            """INSERT INTO usage_gaps AS g VALUES (?, ?, ?, ?, ?, ?, ?)
            ON CONFLICT (host, cause, day, oldest) DO UPDATE SET
            newest = CASE WHEN g.newest > excluded.newest THEN g.newest ELSE excluded.newest END,
            since = CASE WHEN g.since < excluded.since THEN g.since ELSE excluded.since END,
            until = CASE WHEN g.until > excluded.until THEN g.until ELSE excluded.until END""",
            (host, cause, int(until // DAY_S), min(generations), max(generations), since, until),
        )


def hear_gateway(db: Database, name: str, incarnation: int, confirmed: int, now: float) -> None:
    key, where = (name, incarnation & LARGEST), "WHERE gateway = ? AND incarnation = ?"
    known = db.execute(f"SELECT heard, heard_at FROM usage_gateways {where}", key)
    heard, heard_at = known[0] if known else (0, 0)
    # Safeguard: a gateway reveals a ledger that forgot
    if confirmed > heard:
        add(db, name, LOST_OUTCOMES, (0, LARGEST), heard_at - RETENTION_S, now)
    db.execute(
        "DELETE FROM usage_gateways WHERE gateway = ? AND (incarnation = ? OR incarnation NOT IN ("
        "SELECT incarnation FROM usage_gateways WHERE gateway = ? "
        "ORDER BY heard_at DESC LIMIT ?))",
        (*key, name, INCARNATIONS),
    )
    heard = max(heard, min(confirmed + 1, LARGEST))
    db.execute("INSERT INTO usage_gateways VALUES (?, ?, ?, ?)", (*key, heard, now))


def review(db: Database, roll: Roll, now: float) -> None:
    """Open a gap for each replaced machine that is in use again, and end those for the others."""
    for name, incarnation in roll.strangers():
        if incarnation in (host := read_host(db, name)).replaced:
            debts = db.execute("SELECT generation FROM usage_debts WHERE host = ?", (name,))
            since = host.replaced_at - RETENTION_S
            add(db, name, LOST_RECORDS, [generation for (generation,) in debts], since, OPEN)
    gaps = db.execute("SELECT host, oldest, newest, since FROM usage_gaps WHERE until = ?", (OPEN,))
    neighbours = _neighbours(db) if gaps else {}
    for name, oldest, newest, since in gaps:
        host = read_host(db, name)
        # Nobody uses a ring that is being placed, yet the earlier machine may come to serve it.
        if now < host.replaced_at + MAX_PLACING_S and db.execute(
            "SELECT 1 FROM usage_debts LEFT JOIN usage_rings USING (generation, ring) "
            "WHERE host = ? AND generation BETWEEN ? AND ? AND load_id IS NULL",
            (name, oldest, newest),
        ):
            continue
        if roll.only_uses(name, host.incarnations[0], neighbours.get(name, ()), host.replaced_at):
            db.execute(
                "DELETE FROM usage_gaps WHERE host = ? AND oldest = ? AND until = ?",
                (name, oldest, OPEN),
            )
            served = db.execute(
                "SELECT generation FROM usage_rings WHERE generation BETWEEN ? AND ?",
                (oldest, newest),
            )
            add(db, name, LOST_RECORDS, [generation for (generation,) in served], since, now)


def _neighbours(db: Database) -> dict[str, set[str]]:
    """Who hands each host its rows. A retired ring gets work only from a stale gateway."""
    neighbours: dict[str, set[str]] = {}
    for (stages,) in db.execute("SELECT stages FROM usage_rings WHERE retired_at IS NULL"):
        hosts = [stage.host for stage in decode_ring(stages).stages]
        for before, host in zip([hosts[-1], *hosts], hosts, strict=False):
            if before != host:
                neighbours.setdefault(host, set()).add(before)
    return neighbours

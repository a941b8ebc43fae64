"""Migrates a ledger from before hosts kept logs.

All that a host did until then counts as one run, whose log has a length of 1. Only a migrated
ledger has booked it, so a ledger that is lost later knows that it cannot read that time again.
"""

import time

import msgspec

from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.runs import Run, write_runs


def migrate(db: Database) -> None:
    """Call it once the tables of format 2 have been added."""
    now = time.time()
    db.execute("ALTER TABLE usage_requests ADD COLUMN unsure_at DOUBLE PRECISION")
    db.execute("UPDATE usage_gaps SET until = ? WHERE until > ?", (now, now))
    db.execute(
        "UPDATE usage_gaps SET cause = ? || host || ' ' || cause WHERE host != ''", ("node ",)
    )
    db.execute(
        "INSERT INTO usage_duties SELECT host, generation, ring, 1, 0, retired_at "
        "FROM usage_debts JOIN usage_rings USING (generation, ring)"
    )
    debtors = {host for (host,) in db.execute("SELECT host FROM usage_duties")}
    runs = {}
    for host, state in db.execute("SELECT host, state FROM usage_hosts"):
        at = msgspec.msgpack.decode(state)["caught_up_at"]
        owes = host in debtors
        run = Run("agent", host, 0, at, at, 1, has_stages=owes, whole=not owes, witnessed=False)
        runs[tenant_id(host)] = run
    write_runs(db, runs)
    for table in "hosts", "debts", "gateways":
        db.execute(f"DROP TABLE IF EXISTS usage_{table}")

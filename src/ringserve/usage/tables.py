"""The ledger's tables."""

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from ringserve.plan.schema import Ring
from ringserve.sql import Database, StoreError
from ringserve.usage.accounting import Request
from ringserve.usage.losses import Host

VERSION = 1
HOUR_S = 3600
TIME = "DOUBLE PRECISION"

TABLES = {
    # One row. Details of attempts that began up to `horizon` may be gone.
    "ledger": f"version BIGINT, requests BIGINT, horizon {TIME}",
    # Kept for ever.
    "rings": f"""generation BIGINT, ring TEXT, load_id BIGINT, stages BYTEA, retired_at {TIME},
        PRIMARY KEY (generation, ring)""",
    "totals": """hour BIGINT, generation BIGINT, tenant BIGINT, ring TEXT, layer BIGINT,
        measure TEXT, amount BIGINT,
        PRIMARY KEY (hour, generation, tenant, ring, layer, measure)""",
    "tenants": "tenant BIGINT PRIMARY KEY, name BYTEA",
    "hosts": "host TEXT PRIMARY KEY, state BYTEA",
    "gaps": f"""host TEXT, cause TEXT, day BIGINT, oldest BIGINT, newest BIGINT, since {TIME},
        until {TIME}, PRIMARY KEY (host, cause, day, oldest)""",
    # A host may have more to report of a ring from when it serves until the host says otherwise.
    # One that is still being placed is not in `rings`, and counts only if the host is replaced.
    "debts": "host TEXT, generation BIGINT, ring TEXT, PRIMARY KEY (host, generation, ring)",
    # Details, kept for the retention.
    "requests": f"""request BYTEA, generation BIGINT, began {TIME}, details BYTEA,
        PRIMARY KEY (request, generation)""",
    "repeats": """request BYTEA, generation BIGINT, session BYTEA, attempt BYTEA,
        PRIMARY KEY (request, generation, session)""",
    # How many messages each of a gateway's latest processes has had confirmed.
    "gateways": f"""gateway TEXT, incarnation BIGINT, heard BIGINT, heard_at {TIME},
        PRIMARY KEY (gateway, incarnation)""",
    # The operator's limit, if there is one.
    "limits": "requests BIGINT",
}

encode = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(Request).decode
decode_host = msgspec.msgpack.Decoder(Host).decode
decode_ring = msgspec.msgpack.Decoder(Ring).decode


def read_host(db: Database, name: str) -> Host:
    stored = db.execute("SELECT state FROM usage_hosts WHERE host = ?", (name,))
    return decode_host(stored[0][0]) if stored else Host()


def create(db: Database) -> None:
    """Make the tables that are missing. Up to release 0.2.0, the last two came only with use."""
    missing = [name for name in TABLES if not db.has_table(f"usage_{name}")]
    for name in missing:
        db.execute(f"CREATE TABLE usage_{name} ({TABLES[name]})")
    if "ledger" in missing:
        db.execute("CREATE INDEX usage_requests_began ON usage_requests (began)")
        db.execute("INSERT INTO usage_ledger VALUES (?, 0, 0)", (VERSION,))


@contextmanager
def turn(db: Database) -> Iterator[float]:
    """A transaction that excludes any other loader's. Gives the horizon."""
    with db.transaction():
        if not (db.has_table("usage_gateways") and db.has_table("usage_limits")):
            create(db)
        lock = "" if db.path else " FOR UPDATE"
        ((version, horizon),) = db.execute("SELECT version, horizon FROM usage_ledger" + lock)
        if version > VERSION:
            raise StoreError(f"the ledger has format {version}, which needs a newer ringserve")
        yield horizon

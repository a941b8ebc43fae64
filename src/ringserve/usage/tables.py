"""The ledger's tables, and the transaction in which they are used."""

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from ringserve.plan.schema import Ring
from ringserve.protocol.fence import RingId, admits
from ringserve.sql import Database, StoreError
from ringserve.usage import format_1
from ringserve.usage.accounting import Request

VERSION = 2
HOUR_S = 3600
CACHE_KIB = 64 << 10
LARGEST = 2**63 - 1
TIME = "DOUBLE PRECISION"

TABLES = {
    # One row. Details of attempts that began up to `horizon` may be gone.
    "ledger": f"version BIGINT, requests BIGINT, horizon {TIME}",
    # Kept for ever.
    "rings": "generation BIGINT, ring TEXT, load_id BIGINT, stages BYTEA, "
    "PRIMARY KEY (generation, ring)",
    "totals": """hour BIGINT, generation BIGINT, tenant BIGINT, ring TEXT, layer BIGINT,
        measure TEXT, amount BIGINT,
        PRIMARY KEY (hour, generation, tenant, ring, layer, measure)""",
    "tenants": "tenant BIGINT PRIMARY KEY, name BYTEA",
    "runs": "run BIGINT PRIMARY KEY, state BYTEA",
    # When each host had a part in each ring that served. `ended` is NULL while it has.
    "duties": f"""host TEXT, generation BIGINT, ring TEXT, head BIGINT, began {TIME}, ended {TIME},
        PRIMARY KEY (host, generation, ring)""",
    # Losses that no later report can mend, by the generations and times that they touch.
    "gaps": f"""host TEXT, cause TEXT, day BIGINT, oldest BIGINT, newest BIGINT, since {TIME},
        until {TIME}, PRIMARY KEY (host, cause, day, oldest)""",
    "accepted": f"gap TEXT PRIMARY KEY, at {TIME}",
    # Details, kept for the retention. Only a request that is not whole has an `unsure_at`.
    "requests": f"""request BYTEA, generation BIGINT, began {TIME}, details BYTEA, unsure_at {TIME},
        PRIMARY KEY (request, generation)""",
    "repeats": """request BYTEA, generation BIGINT, session BYTEA, attempt BYTEA,
        PRIMARY KEY (request, generation, session)""",
    # The operator's limit, if there is one.
    "limits": "requests BIGINT",
}

encode = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(Request).decode
decode_ring = msgspec.msgpack.Decoder(Ring).decode


@contextmanager
def transaction(db: Database) -> Iterator[float]:
    """A transaction that excludes any other loader's. Gives the horizon."""
    with db.transaction():
        if not db.has_table("usage_ledger"):
            create(db)
        if db.path:
            db.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
        lock = "" if db.path else " FOR UPDATE"
        ((version, horizon),) = db.execute("SELECT version, horizon FROM usage_ledger" + lock)
        if version > VERSION:
            raise StoreError(f"the ledger has format {version}, which needs a newer ringserve")
        if version < VERSION:
            create(db)
        yield horizon


def create(db: Database) -> None:
    missing = [name for name in TABLES if not db.has_table(f"usage_{name}")]
    for name in missing:
        db.execute(f"CREATE TABLE usage_{name} ({TABLES[name]})")
    if "ledger" in missing:
        db.execute("CREATE INDEX usage_requests_began ON usage_requests (began)")
        db.execute("INSERT INTO usage_ledger VALUES (?, 0, 0)", (VERSION,))
    else:
        format_1.migrate(db)
        db.execute("UPDATE usage_ledger SET version = ?", (VERSION,))
    db.execute(
        "CREATE INDEX usage_requests_unsure ON usage_requests (unsure_at) "
        "WHERE unsure_at IS NOT NULL"
    )


def find_ring(db: Database, ring_id: RingId) -> tuple[str, Ring | None]:
    """The name under which a ring is booked, and its stages if they are known.

    A store that was put back may have given one number to two loads. Their rows stay apart.
    """
    own = f"{ring_id.ring}#{ring_id.load_id:x}"
    name = ring_id.ring
    for known, load_id, stages in db.execute(
        "SELECT ring, load_id, stages FROM usage_rings WHERE generation = ? AND ring IN (?, ?)",
        (ring_id.generation, name, own),
    ):
        # Safeguard: equality, for a report
        if admits(RingId(ring_id.generation, load_id, ring_id.ring), ring_id.unplaced):
            return known, decode_ring(stages)
        name = own
    return name, None


def put_ring(db: Database, ring_id: RingId, ring: Ring, began: float, ended: float | None) -> None:
    """Store a ring, and its hosts' duties. With no `began`, it comes from a log."""
    key = ring_id.generation, find_ring(db, ring_id)[0]
    db.execute(
        "INSERT INTO usage_rings (generation, ring, load_id, stages) VALUES (?, ?, ?, ?) "
        "ON CONFLICT (generation, ring) DO "
        + ("UPDATE SET stages = excluded.stages" if began else "NOTHING"),
        (*key, ring_id.load_id, encode(ring)),
    )
    db.execute_many(
        "INSERT INTO usage_duties AS d VALUES (?, ?, ?, ?, ?, ?) "
        "ON CONFLICT (host, generation, ring) DO UPDATE SET head = d.head | excluded.head, "
        "began = CASE WHEN excluded.began > 0 THEN excluded.began ELSE d.began END, "
        "ended = CASE WHEN excluded.ended IS NULL THEN NULL ELSE d.ended END",
        [(host, *key, int(host == ring.head), began, ended) for host in ring.hosts],
    )


def add_gap(
    db: Database, host: str, cause: str, generation: int | None, since: float, until: float
) -> None:
    generations = (0, LARGEST) if generation is None else (generation, generation)
    db.execute(
        """INSERT INTO usage_gaps AS g VALUES (?, ?, ?, ?, ?, ?, ?)
        ON CONFLICT (host, cause, day, oldest) DO UPDATE SET
        since = CASE WHEN g.since < excluded.since THEN g.since ELSE excluded.since END,
        until = CASE WHEN g.until > excluded.until THEN g.until ELSE excluded.until END""",
        (host, cause, int(until // (24 * HOUR_S)), *generations, since, until),
    )

"""The ledger's tables, and the transaction in which they are used."""

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from ringserve.plan.schema import Ring
from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.usage import NEVER
from ringserve.rows import tenant_id
from ringserve.sql import Database, StoreError
from ringserve.usage import older
from ringserve.usage.accounting import Attempt, Request
from ringserve.usage.runs import all_accounts

VERSION = 6
DETAILS_VERSION = 3
HOUR_S = 3600
DAY_S = 24 * HOUR_S
LONG_S = 300
"""A request whose facts span more than this is also filed under its last date."""
CACHE_KIB = 64 << 10
LARGEST = 2**63 - 1
TIME = "DOUBLE PRECISION"
STAMP = "t.amount + t.hour + t.generation % 999983 + t.tenant % 999983 + t.layer"
"""A total's `stamp`, which shows a flipped bit. One that an older release wrote last has none."""
DAYS = 10**6
"""A gap's `day` has this added for each earlier gap of its kind on that day."""
NEW_LEDGER = "the ledger was lost, and the logs have not shown that they reach back to its start"
RESTORED = "the ledger is a restored backup, and not every gateway has reported since"
UNREADABLE = msgspec.DecodeError, ArithmeticError, LookupError, TypeError, ValueError
"""What the use of a damaged row may raise."""

TABLES = {
    # One row. Details of requests that were dated up to `horizon` may be gone.
    "ledger": f"version BIGINT, requests BIGINT, horizon {TIME}",
    # Kept for ever. `ring` is as `find_ring` names it.
    "rings": "generation BIGINT, ring TEXT, load_id BIGINT, stages BYTEA, "
    "PRIMARY KEY (generation, ring)",
    "totals": """hour BIGINT, generation BIGINT, tenant BIGINT, ring TEXT, layer BIGINT,
        measure TEXT, amount BIGINT,
        PRIMARY KEY (hour, generation, tenant, ring, layer, measure)""",
    "tenants": "tenant BIGINT PRIMARY KEY, name BYTEA",
    "accounts": "run BIGINT PRIMARY KEY, settled BIGINT, state BYTEA",
    # Losses that no later report can mend, by the generations and times that they touch.
    "gaps": f"""host TEXT, cause TEXT, day BIGINT, oldest BIGINT, newest BIGINT, since {TIME},
        until {TIME}, PRIMARY KEY (host, cause, day, oldest)""",
    "accepted": f"gap TEXT PRIMARY KEY, at {TIME}",
    # Details, kept for the retention. Only a long request has a `latest`.
    "requests": f"""request BYTEA, generation BIGINT, began {TIME}, details BYTEA, latest {TIME},
        PRIMARY KEY (request, generation)""",
    "repeats": """request BYTEA, generation BIGINT, session BYTEA, attempt BYTEA,
        PRIMARY KEY (request, generation, session)""",
    # The operator's limit, if there is one.
    "limits": "requests BIGINT",
    # See `exports`. `at` is when it was made.
    "exports": f"digest BIGINT PRIMARY KEY, query TEXT, until {TIME}, at {TIME}",
    # Resends whose first sending the ledger lacks, with the dates that count nothing of them.
    "orphans": f"""request BYTEA, generation BIGINT, day BIGINT, since {TIME}, until {TIME},
        PRIMARY KEY (request, generation, since)""",
    # The same, of earlier ledgers. See `left_out`.
    "left_out": f"""number BIGINT PRIMARY KEY, request BYTEA, generation BIGINT, since {TIME},
        until {TIME}, resumed_at {TIME}, day BIGINT""",
}
ADDED_COLUMNS = (
    # The end of the latest period that was reported complete.
    f"usage_ledger ADD COLUMN closed {TIME} DEFAULT 0",
    # When the earliest known gateway began, and the latest time through which any is booked.
    f"usage_ledger ADD COLUMN first_gateway {TIME} DEFAULT {NEVER}",
    f"usage_ledger ADD COLUMN gateways_through {TIME} DEFAULT 0",
    # A period that ended before its name was known goes on without the name.
    f"usage_tenants ADD COLUMN since {TIME} DEFAULT 0",
)

_MARK = bytes([DETAILS_VERSION])
"""Details of older formats begin otherwise. There are too many to convert all at once."""
_encode = msgspec.msgpack.Encoder().encode
_decode_request = msgspec.msgpack.Decoder(Request).decode
decode_ring = msgspec.msgpack.Decoder(Ring).decode


class DamageError(StoreError):
    """A row is not as it was written."""


def stamp(hour: int, generation: int, tenant: int, _: str, layer: int, __: str, amount: int) -> int:
    return amount + hour + generation % 999983 + tenant % 999983 + layer


def encode(details: Request | Attempt) -> bytes:
    return _MARK + _encode(details)


def decode_request(data: bytes) -> Request:
    return _decode_request(data[1:]) if data[0] == DETAILS_VERSION else older.request(data)


def decode_repeat(data: bytes, first: float) -> Attempt:
    if data[0] == DETAILS_VERSION:
        return msgspec.msgpack.decode(data[1:], type=Attempt)
    return older.repeat(data, first)


def decode_tenant(tenant: int, name: bytes) -> str:
    if tenant_id(name.decode()) != tenant:
        raise ValueError("a tenant's name does not match its hash")
    return name.decode()


def read_repeats(
    db: Database, key: tuple[bytes, int], request: Request, sessions: set[int] | None = None
) -> None:
    """Give a request back the attempts that it has shed: these, or else all."""
    sql = "SELECT attempt FROM usage_repeats WHERE request = ? AND generation = ?"
    if sessions is None:
        rows = db.execute(sql, key)
    else:
        rows = db.among(f"{sql} AND session", (each.to_bytes(8) for each in sessions), key)
    present = {attempt.session for attempt in request.attempts}
    for (data,) in rows:
        attempt = decode_repeat(data, request.first)
        if attempt.session not in present:
            request.attempts.append(attempt)


@contextmanager
def transaction(db: Database) -> Iterator[float]:
    """A transaction that excludes any other loader's. Gives the horizon."""
    with _naming_damage(), db.transaction():
        if not db.has_table("usage_ledger"):
            if not db.path and "usage_ledger" in db.tables_seen:
                _await_restore(db)
            create(db)
        if db.path:
            db.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
        yield upgrade(db)


def _await_restore(db: Database) -> None:
    """A dump drops the journal's key before these tables, and makes it after their rows."""
    if not db.execute("SELECT 1 FROM pg_index WHERE indrelid = to_regclass('journal')"):
        raise StoreError("the ledger's tables have gone; let the restore finish")


def upgrade(db: Database) -> float:
    """Lock the ledger, bring it to the present format, and return its horizon."""
    lock = "" if db.path else " FOR UPDATE"
    rows = db.execute("SELECT version, horizon FROM usage_ledger" + lock)
    if len(rows) != 1:
        raise DamageError(
            f"usage_ledger has {len(rows)} rows, as when a dump is restored under a running "
            "loader; stop the loaders, and restore it again"
        )
    ((version, horizon),) = rows
    if version > VERSION:
        raise StoreError(f"the ledger has format {version}, which needs a newer ringserve")
    if version < VERSION:
        create(db, version)
    return float(horizon)


@contextmanager
def _naming_damage() -> Iterator[None]:
    try:
        yield
    except UNREADABLE as error:
        raise DamageError(
            f"the ledger has a damaged row ({error!r}); restore a backup of it, or remove it, "
            "and it catches up from the nodes' logs"
        ) from error


def create(db: Database, found_version: int = 0) -> None:
    for name, columns in TABLES.items():
        if not db.has_table(f"usage_{name}"):
            db.execute(f"CREATE TABLE usage_{name} ({columns})")
    if found_version < 4:
        _reach_format_4(db, found_version)
    if found_version < 5:
        # When a resend began to count after all, or `NEVER`. An older release did not note it.
        db.execute(f"ALTER TABLE usage_orphans ADD COLUMN resumed_at {TIME}")
        db.execute("CREATE INDEX usage_orphans_since ON usage_orphans (since)")
        older.recall_runs(db)
    if found_version > 2:
        older.await_gateways(db)
    db.execute("UPDATE usage_ledger SET version = ?", (VERSION,))


def _reach_format_4(db: Database, found_version: int) -> None:
    for column in ADDED_COLUMNS if found_version < 3 else ():
        db.execute(f"ALTER TABLE {column}")
    # A period that ends by this time may have been exported, though no digest of it is kept.
    db.execute(f"ALTER TABLE usage_ledger ADD COLUMN unproven {TIME} DEFAULT 0")
    # The last restart that puts no such period in doubt, as one under an older release.
    db.execute(f"ALTER TABLE usage_ledger ADD COLUMN old_restart {TIME} DEFAULT 0")
    db.execute("ALTER TABLE usage_totals ADD COLUMN stamp BIGINT")
    if found_version:
        if found_version < 3:  # It closed no period, and may have exported any that it had.
            older.migrate(db, found_version)
            unproven = max((each.through for each in all_accounts(db)), default=0)
        else:
            ((unproven,),) = db.execute("SELECT closed FROM usage_ledger")
        sql = "UPDATE usage_ledger SET unproven = ?, old_restart = ?"
        db.execute(sql, (unproven, last_restart(db)))
    else:
        db.execute("CREATE INDEX usage_requests_began ON usage_requests (began)")
        db.execute(
            f"INSERT INTO usage_ledger (version, requests, horizon) VALUES ({VERSION}, 0, 0)"
        )
    if found_version < 2:
        db.execute(
            "CREATE INDEX usage_requests_long ON usage_requests (latest) WHERE latest IS NOT NULL"
        )


def find_ring(db: Database, ring_id: RingId) -> str:
    """The name under which a placement of a ring is booked, such as `east` or `east@2`.

    A store that was put back may have given one number to two loads. Their rows stay apart.
    """
    name = f"{ring_id.ring}@{ring_id.placement}" if ring_id.placement else ring_id.ring
    sql = "SELECT load_id FROM usage_rings WHERE generation = ? AND ring = ?"
    for (load_id,) in db.execute(sql, (ring_id.generation, name)):
        # Safeguard: equality, for a report
        if not admits(RingId(ring_id.generation, load_id, ring_id.ring), ring_id.unplaced):
            return f"{name}#{ring_id.load_id:x}"
    return name


def put_ring(db: Database, ring_id: RingId, ring: Ring) -> None:
    db.execute(
        "INSERT INTO usage_rings (generation, ring, load_id, stages) VALUES (?, ?, ?, ?) "
        "ON CONFLICT (generation, ring) DO NOTHING",
        (ring_id.generation, find_ring(db, ring_id), ring_id.load_id, _encode(ring)),
    )


def last_restart(db: Database) -> float:
    """When the ledger last began empty or as a backup, or 0."""
    sql = "SELECT MAX(until) FROM usage_gaps WHERE cause IN (?, ?)"
    return db.execute(sql, (NEW_LEDGER, RESTORED))[0][0] or 0


def add_gap(
    db: Database, host: str, cause: str, generation: int | None, since: float, until: float
) -> None:
    """Widen the day's gap of this kind, but not over a time that has been closed since."""
    generations = (0, LARGEST) if generation is None else (generation, generation)
    day = int(until // (24 * HOUR_S))
    for last, is_passed in db.execute(
        "SELECT day, until < closed FROM usage_gaps, usage_ledger WHERE host = ? AND cause = ? "
        f"AND oldest = ? AND day % {DAYS} = ? ORDER BY day DESC LIMIT 1",
        (host, cause, generations[0], day),
    ):
        day = last + DAYS * is_passed
    db.execute(
        """INSERT INTO usage_gaps AS g VALUES (?, ?, ?, ?, ?, ?, ?)
        ON CONFLICT (host, cause, day, oldest) DO UPDATE SET
        since = CASE WHEN g.since < excluded.since THEN g.since ELSE excluded.since END,
        until = CASE WHEN g.until > excluded.until THEN g.until ELSE excluded.until END""",
        (host, cause, day, *generations, since, until),
    )

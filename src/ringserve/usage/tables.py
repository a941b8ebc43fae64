"""The ledger's tables, and the transaction in which they are used.

They are a cache of the log. Triggers note each row that changes, for `history` to log.
"""

from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.plan.schema import Ring
from ringserve.rows import tenant_id
from ringserve.system.errors import DamagedError
from ringserve.system.sql import Database
from ringserve.usage.accounting import Attempt, Request
from ringserve.usage.earlier import details as earlier
from ringserve.usage.going_back import from_store

HOUR_S = 3600
DAY_S = 24 * HOUR_S
LONG_S = 300
"""A request whose facts span more than this is also filed under its last date."""
CACHE_KIB = 64 << 10
LARGEST = 2**63 - 1
TIME = "DOUBLE PRECISION"
STAMP = "t.amount + t.hour + t.generation % 999983 + t.tenant % 999983 + t.layer"
"""A total's `stamp`, which shows a flipped bit."""
UNREADABLE = msgspec.DecodeError, ArithmeticError, LookupError, TypeError, ValueError
"""What the use of a damaged row may raise."""


class Head(NamedTuple):
    """The one row of `usage_ledger`."""

    requests: int = 0
    """How many have details."""
    closed: float = 0
    """The end of the latest period that was reported complete."""
    upgraded: float = 0
    """A release before 0.8.0 may have exported any period that ends by this time."""
    recovered: float = 0
    """Names the last of the journal's recoveries that has been given its gap."""
    lost_at: float = 0
    """The end of the latest loss of the store."""
    horizon: float = 0
    confirmed: float = 0
    confirmed_at: float = 0
    cleared: float = 0
    """See `expiry` for these four."""
    expired: float = 0
    """Details of requests that were dated up to this time may be gone."""
    was_missing: int = 0
    """Set if an upgrade found no old ledger. That is a loss if the cluster has ever served."""


_HEAD = (f"{n} {TIME if kind is float else 'BIGINT'}" for n, kind in Head.__annotations__.items())
TABLES = {
    "ledger": ", ".join(_HEAD),
    # Kept for ever. `ring` is as `find_rings` names it.
    "rings": "generation BIGINT, ring TEXT, load_id BIGINT, stages BYTEA, "
    "PRIMARY KEY (generation, ring)",
    "totals": """hour BIGINT, generation BIGINT, tenant BIGINT, ring TEXT, layer BIGINT,
        measure TEXT, amount BIGINT, stamp BIGINT,
        PRIMARY KEY (hour, generation, tenant, ring, layer, measure)""",
    # In these two, a period that ended by `since` goes on without the name.
    "tenants": f"tenant BIGINT PRIMARY KEY, name BYTEA, since {TIME}",
    "generations": f"generation BIGINT PRIMARY KEY, model BYTEA, since {TIME}, saved_at {TIME}",
    "accounts": "run BIGINT PRIMARY KEY, settled BIGINT, state BYTEA",
    # What the logs say is missing, by the generations and times that it touches.
    "gaps": f"""host TEXT, cause TEXT, day BIGINT, oldest BIGINT, newest BIGINT, since {TIME},
        until {TIME}, PRIMARY KEY (host, cause, day, oldest)""",
    "accepted": f"gap TEXT PRIMARY KEY, at {TIME}",
    # Losses of the store, and the gaps of runs that were written off.
    "losses": f"gap TEXT PRIMARY KEY, cause TEXT, since {TIME}, until {TIME}, accepted BIGINT",
    # Details, kept for the retention. Only a long request has a `latest`.
    "requests": f"""request BYTEA, generation BIGINT, began {TIME}, details BYTEA, latest {TIME},
        PRIMARY KEY (request, generation)""",
    "repeats": """request BYTEA, generation BIGINT, session BYTEA, attempt BYTEA,
        PRIMARY KEY (request, generation, session)""",
    # These two are `spared`'s.
    "absences": f"run BIGINT, since {TIME}, until {TIME}, bound {TIME}",
    "spared": f"""request BYTEA, generation BIGINT, details BYTEA, latest {TIME},
        PRIMARY KEY (request, generation)""",
    "final": f"until {TIME}, since {TIME}, scope TEXT, gaps BYTEA, "
    "PRIMARY KEY (until, since, scope)",
    # The operator's limit, if there is one.
    "limits": "requests BIGINT",
    # Only releases up to 0.7.0 wrote these: exports' digests, resends that they left out, and
    # doubts about their exports.
    "exports": "query TEXT, digest BIGINT",
    "left_out": f"day BIGINT, generation BIGINT, since {TIME}, until {TIME}, is_own BIGINT",
    "unproven": f"gap TEXT, until {TIME}",
}
"""The log's records hold rows of these by position, so any change here is a new format."""
LOCAL = (
    "CREATE TABLE usage_changes (name TEXT, id INTEGER)",
    "CREATE TABLE usage_records (number INTEGER PRIMARY KEY, first INT, digest BLOB, size INT)",
    "CREATE INDEX usage_requests_began ON usage_requests (began)",
    "CREATE INDEX usage_requests_long ON usage_requests (latest) WHERE latest IS NOT NULL",
    "CREATE INDEX usage_spared_latest ON usage_spared (latest)",
    "CREATE INDEX usage_exports_query ON usage_exports (query)",
    "CREATE INDEX usage_promises ON usage_changes (id) WHERE name IS NULL",
)
"""What is not logged: the rows that changed since the last record, and the records still kept."""

_encode = msgspec.msgpack.Encoder().encode
_decode_request = msgspec.msgpack.Decoder(Request).decode
decode_ring = msgspec.msgpack.Decoder(Ring).decode


class DamageError(DamagedError):
    """A row is not as it was written."""


def stamp(hour: int, generation: int, tenant: int, _: str, layer: int, __: str, amount: int) -> int:
    return amount + hour + generation % 999983 + tenant % 999983 + layer


def encode(details: Request | Attempt) -> bytes:
    return details.FORMAT + _encode(details)


def decode_request(data: bytes) -> Request:
    if data.startswith(Request.FORMAT):
        return from_store(_decode_request(data[1:]))
    return from_store(earlier.request(data))


def decode_repeat(data: bytes, first: float) -> Attempt:
    if data.startswith(Attempt.FORMAT):
        return msgspec.msgpack.decode(data[1:], type=Attempt)
    return earlier.repeat(data, first)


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
def transaction(db: Database) -> Iterator[Head]:
    try:
        with db.transaction():
            if not db.has_table("usage_ledger"):
                _create(db)
            db.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
            [row] = db.execute("SELECT * FROM usage_ledger")
            yield Head(*row)
    except UNREADABLE as error:
        raise DamageError(f"the ledger has a damaged row ({error!r})") from error


def update(db: Database, **changes: float) -> None:
    """Change these fields of the `Head`."""
    if changes:
        fields = ", ".join(f"{name} = ?" for name in changes)
        db.execute(f"UPDATE usage_ledger SET {fields}", [*changes.values()])


def promise(db: Database) -> None:
    """Note that this transaction closes a period or accepts a gap. See `history.has_promise`."""
    db.execute("INSERT INTO usage_changes VALUES (NULL, 0)")


def _create(db: Database) -> None:
    for name, columns in TABLES.items():
        db.execute(f"CREATE TABLE usage_{name} ({columns})")
    db.execute(f"INSERT INTO usage_ledger VALUES ({', '.join('?' * len(Head()))})", Head())
    for sql in LOCAL:
        db.execute(sql)
    for name in TABLES:
        for event, row in ("INSERT", "new"), ("UPDATE", "new"), ("DELETE", "old"):
            db.execute(
                f"CREATE TRIGGER {name}_{event} AFTER {event} ON usage_{name} "
                f"BEGIN INSERT INTO usage_changes VALUES ('{name}', {row}.rowid); END"
            )


def find_rings(db: Database, ring_ids: Collection[RingId]) -> dict[RingId, str]:
    """The name under which each placement of a ring is booked, such as `east` or `east@2`.

    A store that was put back may have given one number to two loads. Their rows stay apart.
    """
    sql = "SELECT generation, ring, load_id FROM usage_rings WHERE generation"
    loads = {row[:2]: row[2] for row in db.among(sql, (each.generation for each in ring_ids))}
    names = {}
    for ring_id in ring_ids:
        name = f"{ring_id.ring}@{ring_id.placement}" if ring_id.placement else ring_id.ring
        load_id = loads.get((ring_id.generation, name), ring_id.load_id)
        # Safeguard: equality, for a report
        if not admits(RingId(ring_id.generation, load_id, ring_id.ring), ring_id.unplaced):
            name += f"#{ring_id.load_id:x}"
        names[ring_id] = name
    return names


def put_ring(db: Database, ring_id: RingId, ring: Ring) -> None:
    db.execute(
        "INSERT INTO usage_rings (generation, ring, load_id, stages) VALUES (?, ?, ?, ?) "
        "ON CONFLICT (generation, ring) DO NOTHING",
        (ring_id.generation, find_rings(db, [ring_id])[ring_id], ring_id.load_id, _encode(ring)),
    )


def put_generations(db: Database, head: Head, rows: Iterable[tuple[int, str, float]]) -> None:
    """Insert each new generation's number, model name, and time of saving or 0.

    A load whose commit was lost frees its number, so a name is fixed only once a host has the load.
    """
    since = head.closed if head.closed > head.upgraded else 0  # Older exports name no model.
    db.execute_many(
        "INSERT INTO usage_generations AS g VALUES (?, ?, ?, ?) ON CONFLICT (generation) "
        "DO UPDATE SET model = excluded.model WHERE g.model != excluded.model "
        "AND NOT EXISTS (SELECT 1 FROM usage_rings WHERE generation = g.generation)",
        [(number, model.encode(), since, saved_at) for number, model, saved_at in rows],
    )

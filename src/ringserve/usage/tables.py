"""The ledger's tables, and the transaction in which they are used."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.plan.schema import Ring
from ringserve.rows import tenant_id
from ringserve.system.sql import Database, StoreError
from ringserve.usage.accounting import Attempt, Request

VERSION = 9
SAME_HEAD = 7
"""The first format that counts its commits."""
HOUR_S = 3600
DAY_S = 24 * HOUR_S
LONG_S = 300
"""A request whose facts span more than this is also filed under its last date."""
CACHE_KIB = 64 << 10
LARGEST = 2**63 - 1
TIME = "DOUBLE PRECISION"
STAMP = "t.amount + t.hour + t.generation % 999983 + t.tenant % 999983 + t.layer"
"""A total's `stamp`, which shows a flipped bit. One that an older release wrote last has none."""
UNREADABLE = msgspec.DecodeError, ArithmeticError, LookupError, TypeError, ValueError
"""What the use of a damaged row may raise."""


class Head(NamedTuple):
    """The one row of `usage_ledger`. Every transaction locks it."""

    version: int = VERSION
    commits: int = 0
    """Counts the transactions that changed anything, for the loader's marks."""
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
    "absences": f"run BIGINT, since {TIME}, until {TIME}",
    "spared": f"""request BYTEA, generation BIGINT, details BYTEA, latest {TIME},
        PRIMARY KEY (request, generation)""",
    # And these two are `final`'s.
    "digests": "query BIGINT, lines BIGINT, is_witnessed BIGINT, PRIMARY KEY (query, lines)",
    "final": f"until {TIME}, since {TIME}, scope TEXT, gaps BYTEA, "
    "PRIMARY KEY (until, since, scope)",
    "delays": f"run BIGINT, since_byte BIGINT, until_byte BIGINT, dated {TIME}, since {TIME}",
    # The operator's limit, if there is one.
    "limits": "requests BIGINT",
}

_encode = msgspec.msgpack.Encoder().encode
_decode_request = msgspec.msgpack.Decoder(Request).decode
decode_ring = msgspec.msgpack.Decoder(Ring).decode


class DamageError(StoreError):
    """A row is not as it was written."""


def stamp(hour: int, generation: int, tenant: int, _: str, layer: int, __: str, amount: int) -> int:
    return amount + hour + generation % 999983 + tenant % 999983 + layer


def encode(details: Request | Attempt) -> bytes:
    return details.FORMAT + _encode(details)


def decode_request(data: bytes) -> Request:
    """Earlier formats are converted as they are read. There are too many to convert at once."""
    if data.startswith(Request.FORMAT):
        return _decode_request(data[1:])
    from ringserve.migrate import details

    return details.request(data)


def decode_repeat(data: bytes, first: float) -> Attempt:
    if data.startswith(Attempt.FORMAT):
        return msgspec.msgpack.decode(data[1:], type=Attempt)
    from ringserve.migrate import details

    return details.repeat(data, first)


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
    """A transaction that excludes any other loader's. One that changes anything calls `update`."""
    with naming_damage(), db.transaction():
        yield lock(db)


def lock(db: Database) -> Head:
    """Make the ledger or bring it to the present format, if need be."""
    if not db.has_table("usage_ledger"):
        if not db.path and "usage_ledger" in db.tables_seen:
            _await_restore(db)
        create(db, Head())
        db.execute("CREATE INDEX usage_requests_began ON usage_requests (began)")
        db.execute(
            "CREATE INDEX usage_requests_long ON usage_requests (latest) WHERE latest IS NOT NULL"
        )
    if db.path:
        db.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
    rows = db.execute("SELECT * FROM usage_ledger" + ("" if db.path else " FOR UPDATE"))
    if len(rows) != 1:
        raise DamageError(
            f"usage_ledger has {len(rows)} rows, as when a dump is restored under a running "
            "loader; stop the loaders, and restore it again"
        )
    if (version := rows[0][0]) > VERSION:
        raise StoreError(f"the ledger has format {version}, which needs a newer ringserve")
    if version < VERSION:
        from ringserve.migrate import ledger

        return ledger.upgrade(db, version)
    return Head(*rows[0])


def update(db: Database, **changes: float) -> None:
    """Count a commit, and change these fields of the `Head`."""
    fields = "".join(f", {name} = ?" for name in changes)
    db.execute(f"UPDATE usage_ledger SET commits = commits + 1{fields}", [*changes.values()])


def commits(db: Database) -> int:
    """It changes nothing, so a ledger that is missing or of an earlier format has none."""
    with db.transaction():
        rows = db.execute("SELECT * FROM usage_ledger") if db.has_table("usage_ledger") else []
    return max((row[1] for row in rows if row[0] >= SAME_HEAD), default=0)


def _await_restore(db: Database) -> None:
    """A dump drops the journal's key before these tables, and makes it after their rows."""
    if not db.execute("SELECT 1 FROM pg_index WHERE indrelid = to_regclass('journal')"):
        raise StoreError("the ledger's tables have gone; let the restore finish")


@contextmanager
def naming_damage() -> Iterator[None]:
    try:
        yield
    except UNREADABLE as error:
        raise DamageError(
            f"the ledger has a damaged row ({error!r}); restore a backup of it, or remove it, "
            "and after `ringserve recover` it catches up from the nodes' logs"
        ) from error


def create(db: Database, head: Head) -> None:
    for name, columns in TABLES.items():
        if not db.has_table(f"usage_{name}"):
            db.execute(f"CREATE TABLE usage_{name} ({columns})")
    db.execute("CREATE INDEX IF NOT EXISTS usage_spared_latest ON usage_spared (latest)")
    db.execute(f"INSERT INTO usage_ledger VALUES ({', '.join('?' * len(head))})", head)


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
    """Each is a number, its model's name, and when it was saved or else 0. The first word holds."""
    since = head.closed if head.closed > head.upgraded else 0  # Older exports name no model.
    db.execute_many(
        "INSERT INTO usage_generations VALUES (?, ?, ?, ?) ON CONFLICT (generation) DO NOTHING",
        [(number, model.encode(), since, saved_at) for number, model, saved_at in rows],
    )

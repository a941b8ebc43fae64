"""Remembers each period that was reported complete, with the accepted gaps that it listed.

Nothing is booked into such a period, so no later doubt, such as a wrong clock's, is about it.
The nodes log a hash of each, so a ledger that has lost one can tell if it now gives other lines.
Use this inside a `transaction`.
"""

import msgspec
from xxhash import xxh3_64_intdigest

from ringserve.protocol.usage import NEVER, Export, Gap, Query
from ringserve.system.sql import Database
from ringserve.usage.tables import transaction, update

_IS_EXPORT = "query = ? AND lines = ?"
_decode = msgspec.msgpack.Decoder(list[tuple[str, str, int | float, int | float, bool]]).decode
"""A time of 0 must not come back as 0.0, which a report would show."""


def _key(query: Query) -> tuple[float | None, float, str]:
    """All that decides which gaps a period has."""
    scope = f"{query.generation} {'stage' in query.by}"
    return query.until, -NEVER if query.since is None else query.since, scope


def listed(db: Database, query: Query) -> list[Gap] | None:
    sql = "SELECT gaps FROM usage_final WHERE until = ? AND since = ? AND scope = ?"
    rows = [] if query.until is None else db.execute(sql, _key(query))
    return [Gap(*fields) for fields in _decode(rows[0][0])] if rows else None


def keep(db: Database, query: Query, gaps: list[Gap]) -> None:
    data = msgspec.msgpack.encode([msgspec.structs.astuple(gap) for gap in gaps])
    db.execute("INSERT INTO usage_final VALUES (?, ?, ?, ?)", (*_key(query), data))
    update(db)


def keep_unknown(db: Database, until: float) -> None:
    """An earlier release may have exported any period that ends by this time."""
    sql = "INSERT INTO usage_final VALUES (?, 0, '', NULL) ON CONFLICT DO NOTHING"
    db.execute(sql, (until,))


def note_export(db: Database, export: Export) -> None:
    db.execute("INSERT INTO usage_digests VALUES (?, ?, 0) ON CONFLICT DO NOTHING", export)


def period_of(query: Query) -> Export:
    """Stands for every export of that period, by whichever keys and of whichever tenant."""
    until, since, _ = _key(query)
    period = msgspec.msgpack.encode((float(until or 0), float(since), query.generation))
    return xxh3_64_intdigest(period) >> 1, 0


def note_witnessed(db: Database, *exports: Export) -> None:
    """Enough nodes have stored their hashes and their mark. This makes its own transaction."""
    with transaction(db):
        for export in exports:
            note_export(db, export)
            db.execute(f"UPDATE usage_digests SET is_witnessed = 1 WHERE {_IS_EXPORT}", export)


def is_witnessed(db: Database, export: Export) -> bool:
    sql = f"SELECT 1 FROM usage_digests WHERE is_witnessed = 1 AND {_IS_EXPORT}"
    with transaction(db):
        return bool(db.execute(sql, export))


def has_changed(db: Database, export: Export) -> bool:
    rows = db.execute("SELECT lines FROM usage_digests WHERE query = ?", export[:1])
    return bool(rows) and all(lines != export[1] for (lines,) in rows)


def last_end(db: Database) -> float:
    return float(db.execute("SELECT MAX(until) FROM usage_final")[0][0] or 0)


def predates(db: Database, gap: Gap, end: float) -> bool:
    """Whether a period with this end was final before the gap arose."""
    rows = db.execute("SELECT gaps FROM usage_final WHERE until = ? AND scope != ''", (end,))
    return any(all(fields[0] != gap.id for fields in _decode(data)) for (data,) in rows)

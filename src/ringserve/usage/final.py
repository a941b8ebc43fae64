"""Remembers each period that was reported complete, with the accepted gaps that it listed.

Nothing is booked into such a period, so no later doubt, such as a wrong clock's, is about it.
Use this inside a `transaction`.
"""

import msgspec

from ringserve.protocol.usage import NEVER, Gap, Query
from ringserve.system.sql import Database
from ringserve.usage.tables import promise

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
    promise(db)


def keep_end(db: Database, until: float) -> None:
    """Note that a report with no end of its own has called the time before `until` final."""
    if until > last_end(db):
        db.execute("INSERT INTO usage_final VALUES (?, 0, '', NULL)", (until,))
        promise(db)


def last_end(db: Database) -> float:
    return float(db.execute("SELECT MAX(until) FROM usage_final")[0][0] or 0)


def predates(db: Database, gap: Gap, end: float) -> bool:
    """Whether a period with this end was final before the gap arose."""
    rows = db.execute("SELECT gaps FROM usage_final WHERE until = ? AND scope != ''", (end,))
    return any(all(fields[0] != gap.id for fields in _decode(data)) for (data,) in rows)

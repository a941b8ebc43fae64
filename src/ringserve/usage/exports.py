"""Keeps a digest of each period that was reported complete, and holds later reports to it.

A ledger that is rebuilt may lack a log, or date one otherwise than its predecessor did. It cannot
know that by itself, so the digests live in the journal and the gateways too, as made-up runs.
Use it inside a `transaction`.
"""

import hashlib
from collections.abc import Iterable, Mapping

import msgspec

from ringserve.protocol.usage import Answer, Gap, Line, Query, Run
from ringserve.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import make_gap
from ringserve.usage.tables import HOUR_S

MAX_EXPORTS = 1000
"""Past this the oldest digests go, and those of whole hours, which are the bills, go last."""
CHANGED = "this was once reported complete with other counts, which the ledger no longer has"


class Export:
    """One command's lines, over all its pages."""

    def __init__(self, query: Query, until: float, now: float) -> None:
        asked = query.by, query.generation, query.tenant, query.request, query.since, until
        self._hash = hashlib.blake2b(msgspec.msgpack.encode(asked), digest_size=7)
        self._key = self._hash.hexdigest()
        self._until = until
        self._now = now
        self._gaps: list[Gap] = []

    def add(self, lines: Iterable[Line], answer: Answer) -> None:
        for line in *lines, (answer.since, answer.until):
            self._hash.update(msgspec.msgpack.encode(line))
        self._gaps += (gap for gap in answer.gaps if gap not in self._gaps)

    def conclude(self, db: Database, doubts: Iterable[Gap]) -> list[Gap]:
        """The report's gaps. `doubts` stand only where no digest shows that they are needless."""
        plain = (int.from_bytes(self._hash.digest()) + 1) * 2
        with_gaps = plain + 1
        sql = "SELECT digest FROM usage_exports WHERE query = ?"
        earlier = {digest for (digest,) in db.execute(sql, (self._key,))}
        if earlier == {plain}:
            return []  # Whatever was lost since, it took nothing from these lines.
        found = [*self._gaps, *doubts]
        if not all(gap.accepted for gap in found):
            return found
        if earlier - {plain, with_gaps}:
            return [*found, make_gap(self._key, CHANGED, 0, self._until)]
        _put(db, [(with_gaps if found else plain, self._key, self._until, self._now)])
        return found


def _put(db: Database, rows: Iterable[tuple[int, str, float, float]]) -> None:
    sql = "INSERT INTO usage_exports VALUES (?, ?, ?, ?) ON CONFLICT (digest) DO NOTHING"
    db.execute_many(sql, rows)


def share(db: Database, journaled: Mapping[int, Run]) -> tuple[list[Run], list[int]]:
    """Merge the journal's digests. Return those that it should note, and those it may drop."""
    held = {row[0]: row for row in db.execute("SELECT * FROM usage_exports")}
    new = {n: (n, run.name, run.since, run.revised_at) for n, run in journaled.items()}
    _put(db, [row for digest, row in new.items() if digest not in held])
    rows = sorted((new | held).values(), key=lambda row: (row[2] % HOUR_S == 0, row[3], row[0]))
    if dropped := rows[:-MAX_EXPORTS]:
        db.execute_many("DELETE FROM usage_exports WHERE digest = ?", [row[:1] for row in dropped])
        gaps.note_unproven(db, max(row[2] for row in dropped))
    news = [
        Run(digest, "mark", key, until, until, at)
        for digest, key, until, at in rows[-MAX_EXPORTS:]
        if digest not in journaled
    ]
    return news, [row[0] for row in dropped]

"""Keeps a digest of each period that was reported complete, and holds later reports to it.

A ledger that is rebuilt may lack a log, or date one otherwise than its predecessor did. It cannot
know that by itself, so the digests live in the journal and the gateways too, as made-up runs.
Use it inside a `transaction`.
"""

import hashlib
from collections.abc import Iterable, Mapping
from itertools import combinations, islice

import msgspec
from msgspec.structs import replace

from ringserve.protocol.usage import Answer, Gap, Line, Query, Run
from ringserve.sql import Database
from ringserve.usage import gaps
from ringserve.usage.runs import make_gap
from ringserve.usage.tables import HOUR_S

MAX_EXPORTS = 1000
"""Past this the oldest digests go, and those of whole hours, which are the bills, go last."""
CHANGED = "this was once reported complete with other counts, which the ledger no longer has"
RELISTED = "this was once reported with the same counts and other accepted gaps, which were lost"
MAX_CHOICES = 5000
"""Of gaps, that are tried in search of those that an export listed."""


class Export:
    """One command's lines, over all its pages."""

    def __init__(self, query: Query, until: float, now: float) -> None:
        asked = query.by, query.generation, query.tenant, query.request, query.since, until
        self._hash = hashlib.blake2b(msgspec.msgpack.encode(asked), digest_size=7)
        self._key = self._hash.hexdigest()
        self._paged = self._hash.copy()
        """As earlier releases made it, with the range after every page."""
        self._range = b""
        self._until = until
        self._now = now
        self._gaps: list[Gap] = []

    def add(self, lines: Iterable[Line], answer: Answer) -> None:
        data = b"".join(map(msgspec.msgpack.encode, lines))
        self._range = msgspec.msgpack.encode((answer.since, answer.until))
        self._hash.update(data)
        self._paged.update(data + self._range)
        self._gaps += (gap for gap in answer.gaps if gap not in self._gaps)

    def conclude(self, db: Database, doubts: Iterable[Gap]) -> list[Gap]:
        """The report's gaps. `doubts` stand only where no digest shows that they are needless."""
        earlier = _digests(db, self._key)
        plain = _digest(self._paged)
        if not earlier & {plain, plain + 1}:
            plain = _digest(self._hash, self._range)
        with_gaps = plain + 1
        if earlier == {plain}:
            return []  # Whatever was lost since, it took nothing from these lines.
        found = [*self._gaps, *doubts]
        if not all(gap.accepted for gap in found):
            return found
        if earlier - {plain, with_gaps}:
            return [*found, make_gap(self._key, CHANGED, 0, self._until)]
        if listed := _digests(db, gaps_key := f"{self._key}g"):
            _put(db, [(with_gaps, self._key, self._until, self._now)])
            return self._as_listed(found, listed)
        rows = [(with_gaps, self._key), (self._digest_of(found), gaps_key)]
        rows = rows if found else [(plain, self._key)]
        _put(db, [(*row, self._until, self._now) for row in rows])
        return found

    def _digest_of(self, found: Iterable[Gap]) -> int:
        return _digest(self._hash, msgspec.msgpack.encode(tuple(found)))

    def _as_listed(self, found: list[Gap], listed: set[int]) -> list[Gap]:
        """The lines are as they were, so the gaps that came since have taken nothing from them."""
        choices = (some for size in range(len(found)) for some in combinations(found, size + 1))
        for some in found, *islice(choices, MAX_CHOICES):
            if self._digest_of(some) in listed:
                return list(some)
        return [*found, replace(make_gap(self._key, RELISTED, 0, self._until), accepted=True)]


def _digest(start: hashlib.blake2b, end: bytes = b"") -> int:
    whole = start.copy()
    whole.update(end)
    return (int.from_bytes(whole.digest()) + 1) * 2


def _digests(db: Database, key: str) -> set[int]:
    sql = "SELECT digest FROM usage_exports WHERE query = ?"
    return {digest for (digest,) in db.execute(sql, (key,))}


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

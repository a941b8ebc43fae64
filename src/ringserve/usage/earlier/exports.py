"""Gives a period that a release up to 0.7.0 closed the gaps with which it was exported.

Those releases kept a digest of each export, and no list of its gaps.
Use it inside a `transaction`.
"""

import hashlib
from collections.abc import Iterable
from itertools import combinations, islice

import msgspec
from msgspec.structs import replace

from ringserve.protocol.usage import Answer, Gap, Line, Query
from ringserve.system.sql import Database
from ringserve.usage.gaps import judged
from ringserve.usage.runs import make_gap

CHANGED = "this was once reported complete with other counts, which the ledger no longer has"
"""It cannot be accepted."""
NEW_LEDGER = "the ledger was lost, and the logs have not shown that they reach back to its start"
UNPROVEN = "the ledger was lost, and cannot show that it gives what was exported of this time"
RELISTED = "this was once reported with the same counts and other accepted gaps, which were lost"
MAX_CHOICES = 5000
"""Of gaps, that are tried in search of those that an export listed."""


class OldExport:
    """One command's lines, over all its pages."""

    def __init__(self, query: Query) -> None:
        self._query = query
        asked = query.by, query.generation, query.tenant, query.request, query.since, query.until
        self._hash = hashlib.blake2b(msgspec.msgpack.encode(asked), digest_size=7)
        self._key = self._hash.hexdigest() if query.model is None else ""
        self._paged = self._hash.copy()
        """As 0.6.0 made it, with the range after every page."""
        self._range = b""

    def add(self, lines: Iterable[Line], answer: Answer) -> None:
        data = b"".join(map(msgspec.msgpack.encode, lines))
        self._range = msgspec.msgpack.encode((answer.since, answer.until))
        self._hash.update(data)
        self._paged.update(data + self._range)

    def conclude(self, db: Database, gaps: list[Gap]) -> list[Gap]:
        """The report's gaps. They stand only where no digest shows that they are needless."""
        until = self._query.until
        rows = db.execute("SELECT gap, until FROM usage_unproven")
        doubts = judged(db, (Gap(name, UNPROVEN, 0, end) for name, end in rows), 0)
        if until is None:
            return [*gaps, *doubts]
        found = [*gaps, *(replace(gap, until=until) for gap in doubts if 0 < until <= gap.until)]
        earlier = _digests(db, self._key)
        plain = _digest(self._paged)
        if not earlier & {plain, plain + 1}:
            plain = _digest(self._hash, self._range)
        if earlier == {plain}:
            return []  # Whatever was lost since, it took nothing from these lines.
        if not all(gap.accepted for gap in found):
            return found
        if earlier - {plain, plain + 1}:
            return [*found, make_gap(self._key, CHANGED, 0, until)]
        if not (listed := _digests(db, f"{self._key}g")):
            return found
        # The lines are as they were, so the gaps that came since have taken nothing from them.
        # Their digest had a whole number where a lost ledger's gap began at 0.
        found = [replace(g, since=max(0, g.since)) if g.cause == NEW_LEDGER else g for g in found]
        choices = (some for size in range(len(found)) for some in combinations(found, size + 1))
        for some in found, *islice(choices, MAX_CHOICES):
            if _digest(self._hash, msgspec.msgpack.encode(tuple(some))) in listed:
                return list(some)
        return [*found, replace(make_gap(self._key, RELISTED, 0, until), accepted=True)]


def _digest(start: hashlib.blake2b, end: bytes = b"") -> int:
    whole = start.copy()
    whole.update(end)
    return (int.from_bytes(whole.digest()) + 1) * 2


def _digests(db: Database, key: str) -> set[int]:
    sql = "SELECT digest FROM usage_exports WHERE query = ?"
    return {digest for (digest,) in db.execute(sql, (key,))}

"""Reads usage logs of format 1, which 0.5.0 wrote."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from ringserve.protocol.usage import RANGE, Closed, Entry, Part, Rings
from ringserve.system.sql import Database
from ringserve.usage.accounting import Request
from ringserve.usage.earlier.details import Earlier
from ringserve.usage.earlier.outcomes import Outcome, Outcomes
from ringserve.usage.gaps import NO_OUTCOMES, add_gap
from ringserve.usage.tables import decode_ring


class StoredEntry(msgspec.Struct, array_like=True):
    at: float
    outcome: Outcome | None = None
    parts: tuple[Part, ...] = ()
    rings: Rings = ()
    through: float = 0
    has_stages: bool = False
    peers: Any = ()
    closed: tuple[Closed, ...] = ()


class _Converted(Entry, frozen=True):
    outcome: Outcome | None = None


class OldEntries:
    """What one transaction's entries of format 1 say beyond today's."""

    def __init__(self, db: Database) -> None:
        self._db = db
        self._outcomes: defaultdict[tuple[bytes, int], Outcomes] = defaultdict(Outcomes)
        self._unlogged: set[tuple[bytes, int]] = set()
        """Requests whose outcomes were in no log."""

    def decode(self, data: bytes) -> Entry:
        """Only a gateway's last word is a claim, since it may take an earlier word back."""
        old = msgspec.msgpack.decode(data, type=StoredEntry)
        words = [old.outcome] if old.outcome else []
        deliveries = tuple(replace(w, held=w.held or not w.final).delivered() for w in words)
        known = old.at, deliveries, old.parts, old.rings, old.through, old.closed
        return _Converted(*known, outcome=old.outcome)

    def take(self, entry: Entry, date: Callable[[float], float]) -> None:
        """`date` gives that of a fact which began at some time."""
        for part in entry.parts:
            generation = part.ring.generation
            ranges = np.frombuffer(part.ranges, RANGE).tolist()
            if not part.has_outcomes:
                self._unlogged.update((each[0], generation) for each in ranges)
            # 0.5.0 counted a running stream's tokens by the rows of its last stage.
            if isinstance(entry, _Converted) and self._is_last_stage(part):
                for request, _, _, began, start, end in ranges:
                    if start < end:
                        self._outcomes[request, generation].reached.append((date(began), end))
        if isinstance(entry, _Converted) and (word := entry.outcome):
            self._outcomes[word.request, word.generation].logged.append((date(word.began), word))

    def _is_last_stage(self, part: Part) -> bool:
        sql = "SELECT stages FROM usage_rings WHERE generation = ? LIMIT 1"
        rows = self._db.execute(sql, (part.ring.generation,))
        return any(part.layer == decode_ring(ring).stages[-1].last_layer for (ring,) in rows)

    def apply(
        self, key: tuple[bytes, int], request: Request, since: float, until: float
    ) -> Request:
        """Call it once the request has the rest of its news, which has these dates."""
        if not request.claims and key in self._unlogged:
            add_gap(self._db, "", NO_OUTCOMES, key[1], since, until)
        if key not in self._outcomes:
            return request
        earlier = Earlier(**asdict(request))
        earlier.outcomes = earlier.outcomes or Outcomes()
        earlier.outcomes.learn(self._outcomes.pop(key))
        return earlier

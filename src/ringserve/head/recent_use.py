"""Which tenants have lately had so little prefill for their weight that they count as small.

They are the smallest, up to half of the ring in all. Small tenants go ahead of the others, so one
that asks for more catches up, and the ring is shared by weight. Idle tenants dilute nobody's share.
"""

import math
from bisect import bisect
from itertools import accumulate

MEMORY_S = 20.0
SMALL_SHARE = 0.5
"""Of the room for prefill. With more, small tenants would often wait for each other."""
NEARLY = 0.9
"""The tenant that crosses that share is small too, until it has this much of the next one's use."""


class RecentUse:
    """Its amounts are plain rows, of about the last `MEMORY_S`."""

    def __init__(self) -> None:
        self._had: dict[str, tuple[float, float]] = {}
        """Each tenant's rows for a unit of weight, and its weight."""
        self._refused: dict[str, float] = {}
        self._room = 0.0
        self._small = math.inf
        """A tenant is small below so many rows for a unit of weight."""
        self._at = math.inf

    def add(self, name: str, weight: float, rows: float) -> None:
        self._had[name] = self._had.get(name, (0, 0))[0] + rows / weight, weight

    def refuse(self, name: str, rows: float) -> None:
        self._refused[name] = self.refused(name) + rows

    def refused(self, name: str) -> float:
        return self._refused.get(name, 0)

    def is_small(self, name: str, weight: float, more_rows: float) -> bool:
        """Whether the tenant would be, with so many rows more. One that is alone is not."""
        had, _ = self._had.get(name, (0, 0))
        is_alone = len(self._had) == (name in self._had)
        return not is_alone and had + more_rows / weight < self._small

    def tick(self, rows_per_s: float, now: float) -> None:
        kept, self._at = math.exp(min(0, self._at - now) / MEMORY_S), now
        whole = rows_per_s * MEMORY_S
        self._room = whole + kept * max(0, self._room - whole)
        self._had = {name: (kept * r, w) for name, (r, w) in self._had.items() if r * w >= 1}
        self._refused = {name: kept * rows for name, rows in self._refused.items() if rows >= 1}
        ranked = sorted(self._had.values())
        totals = list(accumulate(had * weight for had, weight in ranked))
        crossing = bisect(totals, SMALL_SHARE * self._room)
        larger = ranked[crossing : crossing + 2]
        self._small = NEARLY * larger[-1][0] if larger else math.inf

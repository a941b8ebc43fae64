"""Which tenants have lately had so little prefill for their weight that they count as small.

They are the smallest, up to half of the ring in all. Small tenants go ahead of the others, so one
that asks for more catches up, and the ring is shared by weight. Idle tenants dilute nobody's share.
"""

import math

MEMORY_S = 10.0
SMALL_SHARE = 0.5
"""Of the room for prefill. With more, small tenants would often wait for each other."""
NEARLY = 0.9
"""Of the use of the first tenant past that share. Those that use nearly the same share a line."""


class RecentUse:
    """Its amounts are plain rows, of about the last `MEMORY_S`."""

    def __init__(self) -> None:
        self._had: dict[str, tuple[float, float]] = {}
        """Each tenant's rows for a unit of weight, and its weight."""
        self._refused: dict[str, float] = {}
        self._small = math.inf
        """A tenant is small below so many rows for a unit of weight."""
        self._at = math.inf

    def add(self, name: str, weight: float, rows: float) -> None:
        self._had[name] = self._had.get(name, (0, 0))[0] + rows / weight, weight

    def refuse(self, name: str, rows: float) -> None:
        self._refused[name] = self.refused(name) + rows

    def refused(self, name: str) -> float:
        return self._refused.get(name, 0)

    def is_alone(self, name: str) -> bool:
        return len(self._had) == (name in self._had)

    def is_small(self, name: str, weight: float, more_rows: float) -> bool:
        """Whether the tenant would be, with so many rows more."""
        return self._had.get(name, (0, 0))[0] + more_rows / weight < self._small

    def tick(self, rows_per_s: float, now: float) -> None:
        kept, self._at = math.exp(min(0, self._at - now) / MEMORY_S), now
        self._had = {name: (kept * r, w) for name, (r, w) in self._had.items() if r * w >= 1}
        self._refused = {name: kept * rows for name, rows in self._refused.items() if rows >= 1}
        left, self._small = SMALL_SHARE * rows_per_s * MEMORY_S, math.inf
        for had, weight in sorted(self._had.values()):
            if had * weight > left:
                self._small = NEARLY * had
            # One that is mostly within the share is small, if a larger one follows.
            if had * weight / 2 > left:
                break
            left -= had * weight

"""Which tenants are modest: they ask for well under their share of prefill.

They cause no overload, so the `door` is not for them. What a tenant has had cannot tell that, since
in an overload none has more than its share.
"""

import math

MODEST = 0.8
"""Of its share. A tenant that is nearer to it would often have a queue, and make others late."""
IDLE = 0.1
"""The tenants that ask for least, up to this much of the ring in all, dilute nobody's share."""
MEMORY_S = 30.0
"""A prompt that takes a third of this to read is still within the share of one of two tenants."""


class Demand:
    """Its amounts are the plain rows of prompts, taken or refused, of about the last `MEMORY_S`."""

    def __init__(self) -> None:
        self._asked: dict[str, tuple[float, float]] = {}
        """Each tenant's rows for a unit of weight, and its weight."""
        self._unheld = 0.0
        """The rows, with their answers', of requests for which the cache had no room."""
        self._share = 0.0
        """In rows for a unit of weight."""
        self._at = math.inf

    def add(self, name: str, weight: float, rows: float) -> None:
        self._asked[name] = self._asked.get(name, (0, 0))[0] + rows / weight, weight

    def found_no_room(self, rows: float) -> None:
        self._unheld += rows

    def is_modest(self, name: str, owed_per_s: float) -> bool:
        """`owed_per_s` are the rows for which other tenants' streams would make room."""
        rows, weight = self._asked[name]
        most = max(MODEST * self._share, owed_per_s * MEMORY_S / weight)
        return len(self._asked) > 1 and rows < most

    def tick(self, rows_per_s: float, now: float) -> None:
        kept, self._at = math.exp(min(0, self._at - now) / MEMORY_S), now
        self._asked = {name: (kept * r, w) for name, (r, w) in self._asked.items() if r * w >= 1}
        self._unheld *= kept
        asked = sorted(self._asked.values())
        # An overload that is too young to show in these sums is the largest tenants' doing, unless
        # it is the cache's.
        whole = min(rows_per_s * MEMORY_S, self._unheld + sum(r * w for r, w in asked))
        left, weights = whole, sum(weight for _, weight in asked)
        for rows, weight in asked[:-1]:
            if rows * weights > left or whole - left + rows * weight > IDLE * whole:
                break
            left, weights = left - rows * weight, weights - weight
        self._share = left / weights if asked else 0

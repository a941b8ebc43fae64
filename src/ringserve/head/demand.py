"""How each tenant stands to its share of prefill.

- A modest one asks for well under it. It causes no overload, so the `door` is not for it.
- A greedy one has been let in for well over it, while others were refused. Behind a shut door it
  gets only an idle ring, or room would go to whoever asks most often.
"""

import math

MODEST = 0.8
"""Of its share. A tenant that is nearer to it would often have a queue, and make others late."""
IDLE = 0.1
"""The tenants that ask for least, up to this much of the ring in all, dilute nobody's share."""
GREEDY = 1.25
"""Of its max-min fair part of all that was let in. Less than this is often chance."""
SLACK = 0.05
"""It must also be over that part by this share of the whole. Among a thousand tenants, holding all
the larger ones to their tiny parts would cost the ring much of its good work."""
SCARCE = 0.75
"""No tenant is greedy while the ring reads less than this share of what it could. Others are then
refused for its cache or its streams, and would gain nothing."""
MEMORY_S = 30.0
"""A prompt that takes a third of this to read is still within the share of one of two tenants."""


class Demand:
    """Its amounts are the plain rows of prompts, taken or refused, of about the last `MEMORY_S`."""

    def __init__(self) -> None:
        self._asked: dict[str, tuple[float, float]] = {}
        """Each tenant's rows for a unit of weight, and its weight."""
        self._taken: dict[str, float] = {}
        self._later: dict[str, float] = {}
        """Each tenant's rows that were let in, and those of them that were later turns."""
        self._unheld = 0.0
        """The rows, with their answers', of requests for which the cache had no room."""
        self._share = 0.0
        self._fair = math.inf
        """Both are in rows for a unit of weight. The second divides only what was let in."""
        self._all_taken = 0.0
        self._at = math.inf

    def add(self, name: str, weight: float, rows: float) -> None:
        self._asked[name] = self._asked.get(name, (0, 0))[0] + rows / weight, weight

    def let_in(self, name: str, rows: float, *, is_later: bool) -> None:
        for sums in (self._taken, self._later)[: 1 + is_later]:
            sums[name] = sums.get(name, 0) + rows

    def found_no_room(self, rows: float) -> None:
        self._unheld += rows

    def is_modest(self, name: str, owed_per_s: float) -> bool:
        """`owed_per_s` are the rows for which other tenants' streams would make room."""
        rows, weight = self._asked[name]
        most = max(MODEST * self._share, owed_per_s * MEMORY_S / weight)
        return len(self._asked) > 1 and rows < most

    def is_greedy(self, name: str, weight: float, *, is_later: bool) -> bool:
        """A tenant's share goes to its later turns first, so only they count against one."""
        had, fair = (self._later if is_later else self._taken).get(name, 0), self._fair * weight
        return had > max(GREEDY * fair, fair + SLACK * self._all_taken)

    def tick(self, rows_per_s: float, read_per_s: float, now: float) -> None:
        kept, self._at = math.exp(min(0, self._at - now) / MEMORY_S), now
        self._asked = {name: (kept * r, w) for name, (r, w) in self._asked.items() if r * w >= 1}
        self._taken, self._later = (
            {name: kept * rows for name, rows in sums.items() if rows >= 1}
            for sums in (self._taken, self._later)
        )
        self._unheld *= kept
        asked = sorted(self._asked.values())
        is_scarce = len(asked) > 1 and read_per_s >= SCARCE * rows_per_s
        self._all_taken = sum(self._taken.values())
        self._fair = _level(self._all_taken, asked) if is_scarce else math.inf
        # An overload that is too young to show in these sums is the largest tenants' doing, unless
        # it is the cache's.
        whole = min(rows_per_s * MEMORY_S, self._unheld + sum(r * w for r, w in asked))
        left, weights = whole, sum(weight for _, weight in asked)
        for rows, weight in asked[:-1]:
            if rows * weights > left or whole - left + rows * weight > IDLE * whole:
                break
            left, weights = left - rows * weight, weights - weight
        self._share = left / weights if asked else 0


def _level(left: float, asked: list[tuple[float, float]]) -> float:
    """The most for a unit of weight, if so many rows are shared and none gets more than it asks."""
    weights = sum(weight for _, weight in asked)
    for rows, weight in asked:
        if rows * weights > left:
            return left / weights
        left, weights = left - rows * weight, weights - weight
    return math.inf

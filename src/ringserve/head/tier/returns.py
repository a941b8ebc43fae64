"""How soon conversations return to the host tier, whether or not it still has them.

If none returns before its turn to be evicted, evicting gains nothing: every one would miss. So the
tier then keeps what it has, and takes nothing new. Time is counted in the requests that come to it.
"""

import math
from collections import OrderedDict, deque

MOST_MISSING = 1 << 15
RETURNS = 64
"""So many in a row must all be late, so evicting would have had about one hit in as many."""
AWAITED = 0.9
"""A prefix is then kept for as long as this share of them took."""


class Returns:
    def __init__(self) -> None:
        self.now = 0
        self._missing: OrderedDict[bytes, int] = OrderedDict()
        """The first digest of each run that was evicted or not taken, and when it was offered."""
        self._after: deque[int] = deque([0], RETURNS)
        """How long the last returns took."""
        self._lasted: deque[float] = deque([math.inf], RETURNS)
        """How long the last prefixes were kept that went in their turn."""

    def gave_up(self, digest: bytes, offered_at: int) -> None:
        self._missing[digest] = offered_at
        if len(self._missing) > MOST_MISSING:
            self._missing.popitem(last=False)

    def came(self, lacking: bytes, offered_at: int | None) -> None:
        """Take a request's first digest that has no copy, and the time of any leaf that it uses."""
        self.now += 1
        if (since := self._missing.pop(lacking, offered_at)) is not None:
            self._after.append(self.now - since)

    def is_yet_to_return(self, offered_at: int) -> bool:
        """Ask it of the prefix whose turn it is to be evicted."""
        age = self.now - offered_at
        if max(self._lasted) >= min(self._after):
            self._lasted.append(age)
            return False
        return age <= sorted(self._after)[int(AWAITED * len(self._after))]

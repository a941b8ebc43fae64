"""A leader that hears no node may be the one that is cut off.

It offers the lead, and leads on until a standby takes it.
"""

import math

ALONE_S = 10.0
LONGEST_TURN_S = 160.0


class Isolation:
    """Kept across terms. While all nodes are down the loaders take turns, since any of them may be
    cut off when the nodes return. Turns grow longer, so that a load can reach its deadline."""

    def __init__(self) -> None:
        self._since = math.inf
        self._led_at = -math.inf
        self._offering = False
        self._turn_s = ALONE_S

    def offers(self, now: float, *, alone: bool) -> bool:
        # A loader that has kept the lead for longer than any turn has heard the nodes.
        if not alone or now - self._led_at > LONGEST_TURN_S + ALONE_S:
            self._turn_s = ALONE_S
        self._led_at = now
        self._since = min(self._since, now) if alone else math.inf
        self._offering = now - self._since >= self._turn_s
        return self._offering

    def deposed(self, *, by_another: bool = True) -> None:
        """End the term. Only a takeover by another loader makes the next turn longer."""
        if self._offering and by_another:
            self._turn_s = min(2 * self._turn_s, LONGEST_TURN_S)
        self._offering = False
        self._since = math.inf

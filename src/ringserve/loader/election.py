"""When a standby takes over.

Safety rests on the store alone, which refuses a commit under an old term. The rule here only keeps
loaders from deposing each other: claim the lead when it is free, or its beat has stood still.
A leader that hears no node may be the one that is cut off. It offers the lead, and leads on until a
standby takes it.
"""

import math
from dataclasses import dataclass

TAKEOVER_S = 2.5
AFTER_OUTAGE_S = 1.0
"""An outage of the store has most likely ended the last term. A leader that lives beats sooner."""
POLL_S = 0.2
ALONE_S = 10.0
LONGEST_TURN_S = 160.0


@dataclass(frozen=True)
class Lead:
    term: int
    beat: int
    """Raised by every commit."""
    holder: str
    """Empty if the last leader resigned, or offers the lead."""


class Standby:
    def __init__(self) -> None:
        self._seen: Lead | None = None
        self._claim_at = 0.0
        self._blind_since = math.inf

    def store_failed(self, now: float) -> None:
        self._blind_since = min(self._blind_since, now)

    def should_claim(self, now: float, lead: Lead) -> bool:
        if now - self._blind_since >= TAKEOVER_S:
            self._claim_at = now + AFTER_OUTAGE_S
        elif lead != self._seen:
            self._claim_at = now + TAKEOVER_S
        self._seen = lead
        self._blind_since = math.inf
        return not lead.holder or now >= self._claim_at


class Isolation:
    """It outlasts terms. While all nodes are down the loaders take turns, since any one of them may
    be cut off when the nodes return. Turns grow longer, so that a load can reach its deadline."""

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
        """A term that an error of the store has ended was no turn."""
        if self._offering and by_another:
            self._turn_s = min(2 * self._turn_s, LONGEST_TURN_S)
        self._offering = False
        self._since = math.inf

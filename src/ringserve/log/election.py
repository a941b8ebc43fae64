"""When a standby takes over.

Safety rests on the store alone, which refuses a commit under an old term. The rule here only keeps
loaders from deposing each other: claim the lead when it is free, or its beat has stood still.
"""

import math
from dataclasses import dataclass

TAKEOVER_S = 2.5
AFTER_OUTAGE_S = 1.0
"""An outage of the store has most likely ended the last term. A leader that lives beats sooner."""
POLL_S = 0.2
STUCK_TURN_S = 30.0
REST_S = 3.0
"""A stuck loader may be cut off from one that leads. Between its turns, nodes can find that one."""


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
        self._blind_since = self._free_since = math.inf
        self.defer_s = 0.0
        """Set while this loader is sick, so that a sound one claims first."""

    def store_failed(self, now: float) -> None:
        self._blind_since = min(self._blind_since, now)

    def should_claim(self, now: float, lead: Lead) -> bool:
        if now - self._blind_since >= TAKEOVER_S:
            self._claim_at = now + AFTER_OUTAGE_S
        elif lead != self._seen:
            self._claim_at = now + TAKEOVER_S
        self._seen = lead
        self._blind_since = math.inf
        self._free_since = math.inf if lead.holder else min(self._free_since, now)
        has_lapsed = now >= self._claim_at + min(self.defer_s, TAKEOVER_S)
        return has_lapsed or now >= self._free_since + self.defer_s

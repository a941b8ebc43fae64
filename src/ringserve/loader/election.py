"""When a standby takes over.

Safety rests on the store alone, which refuses a commit under an old term. The rule here only keeps
loaders from deposing each other: claim the lead when it is free, or its beat has stood still.
"""

from dataclasses import dataclass

TAKEOVER_S = 2.5
POLL_S = 0.2


@dataclass(frozen=True)
class Lead:
    term: int
    beat: int
    """Raised by every commit."""
    holder: str
    """Empty if the last leader resigned."""


class Standby:
    def __init__(self) -> None:
        self._seen: Lead | None = None
        self._since = 0.0

    def should_claim(self, now: float, lead: Lead) -> bool:
        if lead != self._seen:
            self._seen = lead
            self._since = now
        return not lead.holder or now - self._since >= TAKEOVER_S

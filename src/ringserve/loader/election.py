"""When a loader gives way to another, and when it answers with no store.

A loader keeps its turn only while it can do the work. One that hears no node may be the one that is
cut off, and one whose disk fails can serve no key or bill. Either offers the lead, and goes on
until a standby takes it.
"""

import math

ALONE_S = 10.0
LONGEST_TURN_S = 160.0
FAILING_S = 2.5
"""Failures with shorter gaps than this are one spell, and a spell this long is a sickness."""
STALLED_S = 5.0
RECOVERED_S = 60.0
DOWN_S = 3.0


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


class Sickness:
    """Of the loader's own disk and of what it keeps there.

    All loaders may be sick or slow. So each time one is deposed for that, its patience doubles: it
    bears a longer stall, and leaves an offered lead to the others for longer.
    """

    def __init__(self) -> None:
        self.probing_since: float | None = None
        """When the write that is under way began."""
        self._patience_s = STALLED_S
        self._why = ""
        self._failing_since = self._failed_at = self._troubled_at = -math.inf

    def failed(self, now: float, why: str) -> None:
        """Call it again and again while something fails."""
        if now - self._failed_at > FAILING_S:
            self._failing_since = now
        self._failed_at, self._why = now, why

    def why(self, now: float) -> str:
        """Empty unless the loader is sick. Call it often."""
        stalled_s = 0 if self.probing_since is None else now - self.probing_since
        has_failed = now - self._failed_at <= FAILING_S
        if has_failed or stalled_s >= STALLED_S:
            self._troubled_at = now
        elif now - self._troubled_at > RECOVERED_S:
            self._patience_s = STALLED_S
        if stalled_s >= self._patience_s:
            return "its disk does not answer"
        return (
            self._why if has_failed and self._failed_at - self._failing_since >= FAILING_S else ""
        )

    def defer_s(self, now: float) -> float:
        """For how long it lets the other standbys go first."""
        return self._patience_s if self.why(now) else 0

    def deposed(self, now: float) -> None:
        """Another loader has taken the lead."""
        if self.why(now):
            self._patience_s *= 2


class Outage:
    """Of the store, as a loader's failed tries for a turn show it. `unload` cannot wait for it."""

    def __init__(self) -> None:
        self.why = ""
        self._since = self._well_since = math.inf

    def failed(self, now: float, why: str) -> None:
        self.is_on(now)
        self._since, self._well_since, self.why = min(self._since, now), math.inf, why

    def went_well(self, now: float) -> None:
        """It must last, since a full database answers everything but a commit."""
        self._well_since = min(self._well_since, now)

    def is_on(self, now: float) -> bool:
        if now - self._well_since >= DOWN_S:
            self._since = math.inf
        return now - self._since >= DOWN_S and self._well_since - self._since >= DOWN_S

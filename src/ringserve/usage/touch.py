"""When a node could not tell whether some loader led. It has no clock or socket.

After a loss of the journal, nodes' memories stand in for its list of runs. A memory is good for the
time in which its node had the leader's latest assignment, or heard from every loader's address that
none led there. Anything else shows nothing: others may join and serve meanwhile.
"""

from collections.abc import Iterable

from ringserve.protocol.usage import NEVER

AWAY_S = 6.0
"""A loader gives a sign of life every 2 s."""


class Touch:
    """It gives `Entry.away`. Times are on the loader's clock, or 0 until one is heard."""

    def __init__(self) -> None:
        self._heard_at = 0.0
        self._vacant_at: dict[str, float] = {}
        self._away_since = 0.0

    def heard(
        self,
        now: float,
        loaders: Iterable[str],
        *,
        is_outdated: bool = False,
        is_stalled: bool = False,
    ) -> tuple[float, float] | None:
        """From the leader, whose clock may be another than the last one's. `check` first."""
        if is_outdated and self._heard_at:
            if is_stalled and len(self._vacant_at) == 1:  # A standby may have taken over from it.
                self._vacant_at = dict.fromkeys(self._vacant_at, now)
            return None
        since, self._away_since = self._away_since, 0
        self._heard_at = now
        self._vacant_at = dict.fromkeys(loaders, now)
        return (since, now) if since else None

    def vacant(self, now: float, address: str) -> None:
        """No loader leads there. `check` first."""
        self._vacant_at[address] = now

    def check(self, now: float, loaders: Iterable[str] = ()) -> tuple[float, float] | None:
        for address in loaders:  # One that is new to this node may have had a leader all along.
            self._vacant_at.setdefault(address, self._heard_at)
        since = min(self._vacant_at.values(), default=0)
        if self._heard_at and not self._away_since and now > since + AWAY_S:
            self._away_since = since
            return since, NEVER
        return None

"""Adds up the short stops of a ring's rows, for each host and link.

- A stop is the time for which a neighbour was unheard or a stage was stuck or down, or for which a
  link's receiver waited for rows that were due. A link that loses packets has several each second.
  So has a stage whose steps stand still, as under a CPU quota.
- A place keeps stalling once its stops are many, long in all, and a fair share of the time since
  the first. So one long pause does not count, and nor do a few hiccups an hour.
- It has recovered once it has had no stop for `RECENT_S`, and for as long as its last few took.
- A place that keeps stalling is compared with all others over the same time, since a fault that
  they share reaches the limit somewhere first.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Hashable, Mapping
from typing import NamedTuple

from ringserve.protocol.control import STATUS_S
from ringserve.protocol.health import Neighbour

STALLS = 5
STALLED_S = 4.0
STALLED_SHARE = 0.03
MOSTLY_STALLED = 0.3
"""At this share of the time, running answers are better computed again than finished there."""
AS_BAD = 0.2
"""A place that has lost this share of what the worst one has is part of the same fault."""
RECENT_S = 20.0
LATELY_S = 3 * RECENT_S
"""Rings are compared over this time, so that the last one to recover does not stand out."""
MEMORY_S = 600.0
MOST_REMEMBERED = 64
UNSEEN_S = 0.5
"""How long a stop has lasted by the time that it is reported."""

Words = Mapping[str, Mapping[str, Neighbour]]
"""What each host that has spoken lately says of its neighbours."""
Place = frozenset[str]
"""One host, or the two ends of a link."""


class Worst(NamedTuple):
    places: list[Place]
    """One that keeps stalling, and all that are about as bad."""
    mostly: bool
    """Rows stand still for much of the time."""
    stand_out: bool
    """Each of the places keeps stalling, and no other place is about as bad as any of them."""


class Stalls:
    """One ring's."""

    def __init__(self) -> None:
        self._stopped_at: dict[Place, float] = {}
        self._stops: dict[Place, deque[tuple[float, float]]] = {}
        """When each began, and how long it was."""
        self._recovered_at: dict[Place, float] = {}
        self._totals_s: dict[Hashable, float] = {}
        """The last that each stage, and each link's receiver, has reported."""
        self._hosts: Place = frozenset()

    def keep(self, hosts: Collection[str]) -> None:
        """The ring is now on these hosts."""
        self._hosts = frozenset(hosts)
        self._stops = {place: each for place, each in self._stops.items() if place <= self._hosts}
        self._stopped_at = {}
        self._totals_s = {}

    def forget(self) -> None:
        """The stops so far say nothing about any one place."""
        self._stops.clear()
        self._stopped_at.clear()

    def lately_lost_s(self, host: str, now: float) -> float:
        stops = self._stops.get(frozenset([host]), ())
        return sum(length_s for began, length_s in stops if began + length_s > now - LATELY_S)

    def observe(self, stopped: set[Place], words: Words, now: float) -> None:
        for place in self._stopped_at.keys() - stopped:
            self._add(place, now - self._stopped_at[place] + UNSEEN_S, now)
        self._stopped_at = {place: self._stopped_at.get(place, now) for place in stopped}
        for receiver, neighbours in words.items():
            for sender, word in neighbours.items():
                more_s = self._growth((sender, receiver), word.stalled_s)
                if more_s > 0 and sender in self._hosts:
                    self._add(frozenset((sender, receiver)), more_s, now)

    def observe_stages(self, stalled_s: Mapping[tuple[str, int], float], now: float) -> None:
        """The keys are hosts and stage indexes. A host's report makes one stop at most."""
        more_s: dict[str, float] = defaultdict(float)
        for (host, index), total_s in stalled_s.items():
            more_s[host] += self._growth((host, index), total_s)
        for host, length_s in more_s.items():
            # A ring of one host has no other to show that the work itself is not uneven.
            if length_s and len(self._hosts) > 1:
                self._add(frozenset([host]), min(length_s, STATUS_S), now)

    def worst(self, now: float) -> Worst:
        spells = {place: self._present_spell(place, now) for place in self._stops}
        since = max((began for began in spells.values() if began is not None), default=None)
        if since is None:
            return Worst([], mostly=False, stand_out=False)
        lost_s = {
            place: sum(length_s for began, length_s in stops if began + length_s > since)
            for place, stops in self._stops.items()
        }
        most_s = max(lost_s.values())
        places = [place for place, each in lost_s.items() if each >= AS_BAD * most_s]
        rest_s = max((each for place, each in lost_s.items() if place not in places), default=0)
        stand_out = all(spells[at] is not None and rest_s < AS_BAD * lost_s[at] for at in places)
        return Worst(places, most_s >= MOSTLY_STALLED * (now - since), stand_out)

    def _present_spell(self, place: Place, now: float) -> float | None:
        stops = self._stops[place]
        since = _spell(stops, max(now - MEMORY_S, self._recovered_at.get(place, -math.inf)), now)
        if since is None or place in self._stopped_at:
            return since
        ended_at = sum(stops[-1])
        if now - ended_at < max(RECENT_S, ended_at - stops[-STALLS][0]):
            return since
        self._recovered_at[place] = ended_at
        return None

    def _growth(self, source: Hashable, total_s: float) -> float:
        before_s = self._totals_s.get(source, total_s)
        self._totals_s[source] = total_s
        return max(0, total_s - before_s)

    def _add(self, place: Place, length_s: float, now: float) -> None:
        stops = self._stops.setdefault(place, deque(maxlen=MOST_REMEMBERED))
        stops.append((now - length_s, length_s))


def _spell(stops: deque[tuple[float, float]], earliest: float, now: float) -> float | None:
    """The latest time since which a place has kept stalling."""
    total_s = 0.0
    for count, (began, length_s) in enumerate(reversed(stops), 1):
        if began < earliest:
            break
        total_s += length_s
        if count >= STALLS and total_s >= max(STALLED_S, STALLED_SHARE * (now - began)):
            return began
    return None

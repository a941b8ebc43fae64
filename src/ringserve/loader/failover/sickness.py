"""Finds the hosts and links of a ring that let rows through, but hold them up.

There are two measures. `Slowness` follows what a fixed amount of work costs, against its own past.
`Stalls` adds up the times for which rows stood still. One rule reads both: the worst places are
sick only if they `stand_out` from all the others, since what all share is no fault of one.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Mapping
from dataclasses import dataclass, field
from math import inf
from statistics import median_low
from typing import Generic, NamedTuple, TypeVar

from ringserve.host.health.usual import Usual
from ringserve.protocol.control import STATUS_S

SLOW_FOR_S = 3.0
BUSY = 0.4
"""A slow stage or link counts only if it is busy for this share of the time. One that is twice as
slow counts from half of that."""
PEAK_HALF_LIFE_S = 15.0
OTHER_SPEED = 3.0
"""A standby's link may be this many times slower than the one that it replaces."""
SAME_AGE_S = 5.0

STALLS = 5
STALLED_S = 4.0
STALLED_SHARE = 0.03
"""A place keeps stalling once it has had so many stops, of that length and share in all."""
STALL_FACTOR = 5
RECENT_S = 20.0
MOST_REMEMBERED = 64
UNSEEN_S = 0.5
"""How long a stop has lasted by the time that it is reported."""

Key = TypeVar("Key", bound=Hashable)
Place = frozenset[str]
"""One host, or the two ends of a link."""


def stand_out(
    bad: Mapping[Key, float], factor: float, others: Callable[[list[Key]], float]
) -> dict[Key, float]:
    """The worst of the `bad` and any that are about as bad, if each is `factor` times as bad as
    the `others` are. Suspects move all or none, so a mild case must not hold up a severe one."""
    worst = [key for key in bad if factor * bad[key] > max(bad.values())]
    usual = others(worst) if worst else 0
    if any(bad[key] < factor * usual for key in worst):
        return {}
    return {key: bad[key] / (usual or 1) for key in worst}


class Sample(NamedTuple):
    """One stage or link, as its host last reported it."""

    host: str
    cost: float
    busy: float
    usual: float = 0
    usual_age_s: float = 0
    """The host's own baseline, so that a new loader does not take a slow host for normal."""
    layers: int = 1


@dataclass
class _Past:
    since: float
    usual: Usual = field(default_factory=Usual)
    ratio: float = 1
    """Its latest cost, divided by its baseline."""
    peak: float = 0
    """The highest ratio at which it has been slow, fading with time."""
    at: float = 0


class Slowness(Generic[Key]):
    """What is `limit` times as costly as it was, and by `excess` at least, is slow.

    A stage's past belongs to its place in the ring, and a link's to its two hosts. Hosts that are
    all short of something are slow in turn, so a stage must also stand out from the others' peaks.
    """

    def __init__(self, limit: float, excess: float, *, of_links: bool) -> None:
        self.slow_since: dict[Key, float] = {}
        self._keeps_peaks = not of_links
        self._limit = limit
        self._excess = excess
        self._pasts: dict[Key, _Past] = {}

    def succeed(self, old: Key, new: Key) -> None:
        if (past := self._pasts.get(old)) and new not in self._pasts:
            self._pasts[new] = _Past(past.since, Usual(OTHER_SPEED * past.usual.least))

    def was_slow(self, key: Key) -> bool:
        return self._pasts[key].peak >= self._limit

    def find(self, samples: dict[Key, Sample], now: float) -> dict[Key, float]:
        """How many times too costly each slow one is."""
        bad = {}
        for key, sample in samples.items():
            past = self._note(self._pasts.setdefault(key, _Past(now)), sample, now)
            holds_up = key in self.slow_since or sample.busy * past.ratio >= BUSY * self._limit
            if holds_up and self._is_slow(sample.cost, past.ratio):
                bad[key] = past.ratio
        slow = stand_out(bad, self._limit, lambda worst: self._others(worst, samples))
        self.slow_since = {key: self.slow_since.get(key, now) for key in slow}
        return {key: slow[key] for key in slow if now - self.slow_since[key] >= SLOW_FOR_S}

    def _note(self, past: _Past, sample: Sample, now: float) -> _Past:
        usual = past.usual
        usual.add(sample.cost)
        if sample.usual:
            usual.least = min(usual.least or sample.usual, sample.usual)
        past.since = min(past.since, now - sample.usual_age_s)
        past.ratio = sample.cost / (usual.least or usual.smooth)
        past.peak *= 0.5 ** (max(0, now - past.at) / PEAK_HALF_LIFE_S)
        past.at = now
        if self._keeps_peaks and self._is_slow(sample.cost, past.ratio):
            past.peak = max(past.peak, past.ratio)
        return past

    def _others(self, worst: list[Key], samples: dict[Key, Sample]) -> float:
        """The other hosts' slowdown. A young baseline may date from after all had slowed."""
        hosts = {samples[key].host for key in worst}
        others = {key: self._pasts[key] for key in samples if samples[key].host not in hosts}
        suspect = self._pasts[worst[0]]
        layer_s = samples[worst[0]].cost / suspect.ratio / samples[worst[0]].layers
        ratios = [
            past.ratio
            if past.since < suspect.since + SAME_AGE_S
            else max(past.ratio, samples[key].cost / samples[key].layers / layer_s)
            for key, past in others.items()
        ]
        peaks = (past.peak for past in others.values())
        return max(1, median_low(ratios or [suspect.ratio]), *peaks)

    def _is_slow(self, cost: float, ratio: float) -> bool:
        return ratio >= self._limit and cost - cost / ratio >= self._excess


class Stalls:
    """One ring's short stops, for each host and link. One long pause is no sickness, and nor are a
    few hiccups an hour. A place has recovered once it has had no stop for `RECENT_S`, and for as
    long as its last few took."""

    def __init__(self) -> None:
        self._stopped_at: dict[Place, float] = {}
        self._stops: dict[Place, deque[tuple[float, float]]] = defaultdict(
            lambda: deque(maxlen=MOST_REMEMBERED)
        )
        """When each began, and how long it was."""
        self._totals_s: Mapping[tuple[Place, Hashable], float] = {}

    def observe(
        self,
        stopped: Collection[Place],
        totals_s: Mapping[tuple[Place, Hashable], float],
        now: float,
    ) -> None:
        """`totals_s` are the growing sums of shorter stops, by their place and their reporter."""
        lengths_s: dict[Place, float] = defaultdict(float)
        for key, total_s in totals_s.items():
            lengths_s[key[0]] += max(0, total_s - self._totals_s.get(key, total_s))
        for place in lengths_s:  # A host's stages stand still together.
            lengths_s[place] = min(lengths_s[place], STATUS_S)
        for place in self._stopped_at.keys() - stopped:
            earlier = self._stops.get(place)  # A stop began no sooner than the last one ended.
            began = max(self._stopped_at[place] - UNSEEN_S, sum(earlier[-1]) if earlier else -inf)
            lengths_s[place] += now - min(began, self._stopped_at[place])
        self._stopped_at = {place: self._stopped_at.get(place, now) for place in stopped}
        self._totals_s = totals_s
        for place, length_s in lengths_s.items():
            if length_s:
                self._stops[place].append((now - length_s, length_s))

    def lost_s(self, place: Place, since: float) -> float:
        stops = self._stops.get(place, ())
        return sum(length_s for began, length_s in stops if began + length_s > since)

    def find(self, now: float) -> dict[Place, float]:
        """The share of the time that each sick place loses."""
        spells = {place: at for place in self._stops if (at := self._spell(place, now)) is not None}
        since = max(spells.values(), default=now)
        lost_s = {place: self.lost_s(place, since) for place in self._stops} if spells else {}

        def others(worst: list[Place]) -> float:
            """A host that stands still stops the rows on its links too."""
            apart = (place for place in lost_s if not any(each <= place for each in worst))
            return max(map(lost_s.__getitem__, apart), default=0)

        bad = {place: lost_s[place] for place in spells}
        # A link's stops are one end's, if rows otherwise stop only at that end and its other links.
        ends = ({frozenset([end]): bad[place]} for place in bad for end in sorted(place))
        for suspects in (bad, *ends):
            if sick := stand_out(suspects, STALL_FACTOR, others):
                return {place: suspects[place] / (now - since) for place in sick}
        return {}

    def _spell(self, place: Place, now: float) -> float | None:
        """The latest time since which a place has kept stalling, if it still does."""
        stops, total_s = self._stops[place], 0.0
        for count, (began, length_s) in enumerate(reversed(stops), 1):
            total_s += length_s
            if count >= STALLS and total_s >= max(STALLED_S, STALLED_SHARE * (now - began)):
                ended_at = now if place in self._stopped_at else sum(stops[-1])
                if now - ended_at < max(RECENT_S, ended_at - stops[-STALLS][0]):
                    return began
                stops.clear()
                break
        return None

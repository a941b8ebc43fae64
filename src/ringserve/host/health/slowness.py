"""Finds which of a ring's stages, or which of its links, have become slow.

- Costs are for a fixed amount of work, so neither a queue nor a long prompt raises them.
- Each is compared with its own past, since a plan may be uneven on purpose. That ratio is then
  compared with those of the other hosts, since a heavier workload slows them all.
- Hosts that are all short of something are slow in turn. So a stage is also compared with the worst
  that any other host's has lately been, unless that host holds the ring up now too.
- A stage's past belongs to its place in the ring, so a standby that is no better is found slow too.
  A link's belongs to its two hosts, since a network may have several speeds. A standby's link may
  be `OTHER_SPEED` times slower than the one that it replaces, before any of that counts.
- Hosts keep the least of their own costs too, so that a new loader or generation does not take a
  sick host's for normal. Such a past is compared only with others that are as old, since a younger
  one may have begun after all hosts had slowed. But a younger stage whose layers cost what this
  one's used to shows that the work has not changed.
"""

from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from statistics import median, median_low
from typing import Generic, NamedTuple, TypeVar

SLOW_FOR_S = 3.0
BUSY = 0.4
"""What is just slow holds nothing up if it works for less of the time than this. What is twice as
slow may work for half of that."""
SAMPLE_S = 0.5
SMOOTHING = 0.1
PEAK_HALF_LIFE_S = 15.0
OTHER_SPEED = 3.0
SAME_COST = 1.25
BESIDE_THE_QUICKEST = 1.5
"""Two sick hosts may slow most links. So the others excuse a link by at most so many times what the
least slowed of them shows."""
SAME_AGE_S = 5.0
"""Pasts that began together differ in age by less than this."""

Key = TypeVar("Key", bound=Hashable)
"""What a past belongs to."""


class Sample(NamedTuple):
    """One stage or link, as its host last reported it."""

    host: str
    cost: float
    busy: float
    usual: float = 0
    usual_age_s: float = 0
    layers: int = 1


@dataclass
class Usual:
    """What one stage or link costs when it is well."""

    least: float = 0
    """The least that `smooth` has been, or 0 until that is known."""
    age_s: float = 0
    """For how long it has been measured."""
    smooth: float = 0
    _samples: int = 0
    _due_s: float = 0

    def add(self, cost: float) -> None:
        self._samples += 1
        self.smooth += (cost - self.smooth) * max(SMOOTHING, 1 / self._samples)
        # The first samples come from a few probes, so they set no record.
        if self._samples * SMOOTHING >= 1:
            self.least = min(self.least or self.smooth, self.smooth)

    def tick(self, elapsed_s: float, cost: float) -> None:
        self.age_s += elapsed_s
        self._due_s -= elapsed_s
        if self._due_s <= 0:
            self._due_s = SAMPLE_S
            self.add(cost)


@dataclass
class _Past:
    """What one stage or link has cost."""

    usual: Usual = field(default_factory=Usual)
    slow_since: float | None = None
    peak: float = 0
    peaked_at: float = 0

    def recent_peak(self, now: float) -> float:
        """The highest ratio at which it has been slow, fading with time."""
        return float(self.peak * 0.5 ** (max(0, now - self.peaked_at) / PEAK_HALF_LIFE_S))

    def ratio(self, sample: Sample) -> float:
        self.usual.add(sample.cost)
        return sample.cost / (self.usual.least or self.usual.smooth)


def _middle_link(ratios: Iterable[float]) -> float:
    ordered = sorted(ratios)
    return min(median_low(ordered), BESIDE_THE_QUICKEST * max(1, ordered[0]))


def _is_as_it_was(other: Sample, slow: Sample) -> bool:
    usual = slow.usual * other.layers / slow.layers
    return usual / SAME_COST < other.cost < usual * SAME_COST


class Slowness(Generic[Key]):
    """What is `limit` times as costly as it should be, and by `excess` at least, is slow."""

    def __init__(self, limit: float, excess: float, *, of_links: bool) -> None:
        """One sick host slows two links with different senders, so neither may excuse the other."""
        self._keeps_peaks = not of_links
        self._middle: Callable[[Iterable[float]], float] = _middle_link if of_links else median
        self._limit = limit
        self._excess = excess
        self._pasts: dict[Key, _Past] = {}

    def start_again(self) -> None:
        for past in self._pasts.values():
            past.slow_since = None

    def succeed(self, old: Key, new: Key) -> None:
        if old in self._pasts and new not in self._pasts:
            self._pasts[new] = _Past(Usual(OTHER_SPEED * self._pasts[old].usual.least))

    def find(self, samples: dict[Key, Sample], now: float) -> dict[Key, float]:
        """How many times too costly each slow one is."""
        ratios = {
            key: self._pasts.setdefault(key, _Past()).ratio(sample)
            for key, sample in samples.items()
        }
        for key, ratio in ratios.items():
            past = self._pasts[key]
            is_peak = self._keeps_peaks and ratio > past.recent_peak(now)
            if is_peak and self._is_slow(samples[key].cost, ratio):
                past.peak, past.peaked_at = ratio, now
        slow = {}
        remembered = {
            key: max(ratios[key], sample.cost / (sample.usual or sample.cost or 1))
            for key, sample in samples.items()
        }
        slow_too = {
            host
            for key, (host, cost, busy, *_) in samples.items()
            if self._is_slow(cost, ratios[key]) and self._holds_up(busy, ratios[key])
        }
        for key, (host, cost, busy, _, age_s, _) in samples.items():
            past = self._pasts[key]
            ratio = ratios[key]
            if remembered[key] >= self._limit:
                others = [other for other in samples if samples[other].host != host]
                rest = [other for other in others if samples[other].host not in slow_too]
                peaks = [self._pasts[other].recent_peak(now) for other in rest or others]
                usual = self._middle(ratios[other] for other in others) if others else ratio
                ratio /= max(1, usual, *peaks)
                as_old = [each for each in others if samples[each].usual_age_s > age_s - SAME_AGE_S]
                as_old = as_old or [
                    each for each in others if _is_as_it_was(samples[each], samples[key])
                ]
                if as_old:
                    usual = self._middle(remembered[other] for other in as_old)
                    ratio = max(ratio, remembered[key] / max(1, usual, *peaks))
            since = now if past.slow_since is None else past.slow_since
            established = now - since >= SLOW_FOR_S
            matters = established or self._holds_up(busy, ratio)
            is_slow = matters and self._is_slow(cost, ratio)
            past.slow_since = since if is_slow else None
            if is_slow and established:
                slow[key] = ratio
        return slow

    def lately_slow(self, samples: dict[Key, Sample], now: float) -> set[str]:
        peaks = ((self._pasts[key].recent_peak(now), each) for key, each in samples.items())
        return {sample.host for peak, sample in peaks if peak >= self._limit}

    def _holds_up(self, busy: float, ratio: float) -> bool:
        return busy * ratio / self._limit >= BUSY

    def _is_slow(self, cost: float, ratio: float) -> bool:
        return ratio >= self._limit and cost - cost / ratio >= self._excess

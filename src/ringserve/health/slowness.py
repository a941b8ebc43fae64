"""Finds which of a ring's stages, or which of its links, have become slow.

- Costs are for a fixed amount of work, so neither a queue nor a long prompt raises them.
- Each is compared with its own past, since a plan may be uneven on purpose. That ratio is then
  compared with those of the other hosts, since a heavier workload slows them all.
- The past belongs to the place in the ring, so a standby that is no better is found slow too.
"""

import math
from dataclasses import dataclass
from statistics import median
from typing import NamedTuple

SLOW_FOR_S = 3.0
BUSY = 0.4
"""What is just slow holds nothing up if it works for less of the time than this. What is twice as
slow may work for half of that."""
SMOOTHING = 0.1


class Sample(NamedTuple):
    """One stage or link, as its host last reported it."""

    host: str
    cost: float
    busy: float


@dataclass
class _Past:
    """What one stage or link has cost."""

    smooth: float = 0
    usual: float = math.inf
    """The least that `smooth` has been."""
    samples: int = 0
    slow_since: float | None = None

    def ratio(self, cost: float) -> float:
        self.samples += 1
        self.smooth += (cost - self.smooth) * max(SMOOTHING, 1 / self.samples)
        # The first samples come from a few probes, so they set no record.
        settled = self.samples * SMOOTHING > 1
        self.usual = min(self.usual, self.smooth) if settled else self.smooth
        return cost / self.usual


class Slowness:
    """What is `limit` times as costly as it should be, and by `excess` at least, is slow."""

    def __init__(self, limit: float, excess: float) -> None:
        self._limit = limit
        self._excess = excess
        self._pasts: dict[int, _Past] = {}

    def start_again(self) -> None:
        for past in self._pasts.values():
            past.slow_since = None

    def find(self, samples: dict[int, Sample], now: float) -> dict[int, float]:
        """How many times too costly each slow one is. The keys are stage indexes."""
        ratios = {
            index: self._pasts.setdefault(index, _Past()).ratio(sample.cost)
            for index, sample in samples.items()
        }
        slow = {}
        for index, (host, cost, busy) in samples.items():
            past = self._pasts[index]
            ratio = ratios[index]
            if ratio >= self._limit:
                others = [ratios[other] for other in samples if samples[other].host != host]
                ratio /= max(1, median(others)) if others else ratio
            since = now if past.slow_since is None else past.slow_since
            established = now - since >= SLOW_FOR_S
            # Safeguard: what is slow but holds nothing up is left alone
            matters = established or busy * ratio / self._limit >= BUSY
            is_slow = matters and ratio >= self._limit and cost - cost / ratio >= self._excess
            past.slow_since = since if is_slow else None
            if is_slow and established:
                slow[index] = ratio
        return slow

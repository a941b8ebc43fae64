"""The mixes of chat traffic, which `bench` plays and `check` predicts for."""

import math
from dataclasses import dataclass
from random import Random
from statistics import NormalDist

SYSTEM_PROMPTS = 200
MEAN_TURNS = 1.7
LONG_PROMPT_TOKENS = 32_000
BURST_S = 10
BURST_EVERY_S = 60


@dataclass(frozen=True)
class LogNormal:
    """A log-normal distribution that is cut off at `most`."""

    median: float
    sigma: float
    most: float

    def draw(self, rng: Random) -> float:
        return min(self.most, rng.lognormvariate(math.log(self.median), self.sigma))

    def tokens(self, rng: Random) -> int:
        return max(1, round(self.draw(rng)))

    @property
    def mean(self) -> float:
        z = math.log(self.most / self.median) / self.sigma
        cdf = NormalDist().cdf
        below = self.median * math.exp(self.sigma**2 / 2) * cdf(z - self.sigma)
        return below + self.most * (1 - cdf(z))


@dataclass(frozen=True)
class Mix:
    """Lengths are in tokens."""

    system: LogNormal = LogNormal(150, 0.6, 2000)
    user: LogNormal = LogNormal(200, 1.1, 4000)
    answer: LogNormal = LogNormal(130, 0.8, 800)
    pause_s: LogNormal = LogNormal(5, 0.8, 60)
    systems: int = SYSTEM_PROMPTS
    long_share: float = 0
    """The share of conversations that are one prompt of `LONG_PROMPT_TOKENS`."""
    burst: float = 1
    """How many times the mean rate arrives in the last `BURST_S` of every `BURST_EVERY_S`."""


MIXES = {
    "chat": Mix(),
    "short": Mix(system=LogNormal(20, 0.6, 2000), user=LogNormal(35, 1.1, 4000)),
    "long": Mix(long_share=0.005),
    "long-answers": Mix(answer=LogNormal(1000, 0.8, 4000)),
    "shared-prompt": Mix(system=LogNormal(1500, 0, 1500), systems=1),
    "bursts": Mix(burst=1.8),
    "brief": Mix(answer=LogNormal(8, 0.8, 40), pause_s=LogNormal(0.3, 0.8, 2)),
}

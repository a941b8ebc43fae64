"""Judges whether what a cluster holds has levelled off, from the samples of a soak.

The first half is for warming up. A level is the median of a quarter, which ignores the moments at
which a reload doubles the stages. The last quarter may exceed the third only by noise: a small
share. Shared memory alone follows the last few seconds' bursts, so it may also rise by the third's
own interquartile range. A steady leak rises by twice that range.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from statistics import median, quantiles

from ringserve.proof.history import Resources

MIB = 1 << 20
NOISE = 0.02


@dataclass(frozen=True)
class Level:
    name: str
    quarters: tuple[float, ...]
    level: bool

    def __str__(self) -> str:
        quarters = ", ".join(f"{each:,.1f}" for each in self.quarters)
        return f"{'level' if self.level else 'GROWS':6} {self.name} by quarter: {quarters}"


def judge(samples: Sequence[Resources]) -> list[Level]:
    """`samples` are evenly spaced, and at least eight. A total could hide one role's leak."""
    roles = sorted(samples[-1].memory_bytes)
    levels = [
        _level(f"{role} memory (MiB)", [s.memory_bytes.get(role, 0) / MIB for s in samples], 1)
        for role in roles
    ]
    return [
        *levels,
        _level("descriptors", [sum(s.descriptors.values()) for s in samples], 2, share=0),
        _level("shared memory (MiB)", [s.shared_bytes / MIB for s in samples], 1, swings=True),
        _level("disk (MiB)", [s.disk_bytes / MIB for s in samples], 0.25),
    ]


def _level(
    name: str, values: Sequence[float], least: float, share: float = NOISE, swings: bool = False
) -> Level:
    """Compare the last two quarters. A rise of up to `least` always counts as noise."""
    count = len(values)
    quarters = [values[count * n // 4 : count * (n + 1) // 4] for n in range(4)]
    low, third, high = quantiles(quarters[2])
    level = median(quarters[3]) - third <= max(least, share * third, high - low if swings else 0)
    return Level(name, tuple(map(median, quarters)), level)

"""What a turn costs on each stage, learnt by timing turns."""

import statistics
from collections.abc import Sequence

from ringserve.protocol.ring import StageCost
from ringserve.rows import PROBE_ROWS

_GAIN = 0.1
_HANDOVER_GAIN, _HANDOVER_STEP_S = 0.03, 0.0005
_OUTLIER = 1.6
_OUTLIERS_THAT_COUNT = 3
SLOW_FACTOR = 2.5
SLOW_EXCESS_S = 0.008
"""A busy host can keep any stage waiting for a time slice or two."""


class Cost:
    """A line through one stage's turn times: `fixed_s` plus `row_s` for each row."""

    def __init__(self, fixed_s: float = 0, row_s: float = 0, handover_s: float = 0) -> None:
        self.fixed_s = fixed_s
        self.row_s = row_s
        self.handover_s = handover_s
        """What passing a turn to the stage and back adds. It says nothing of the stage's speed."""
        self._outliers: list[float] = []

    def of(self, rows: int) -> float:
        return self.fixed_s + rows * self.row_s

    def step(self, rows: int) -> float:
        """How long a turn keeps the place from starting another."""
        return self.fixed_s + self.handover_s + rows * self.row_s

    def observe_handover(self, seconds: float) -> None:
        usual_s = min(max(seconds, 0), 3 * self.handover_s + _HANDOVER_STEP_S)
        self.handover_s += (usual_s - self.handover_s) * _HANDOVER_GAIN

    def calibrate(self, rows: int, seconds: float) -> None:
        """Take a turn of an epoch's opening probes, which are of one row and of `PROBE_ROWS`."""
        if rows == 1:
            self.fixed_s = max(min(self.fixed_s or seconds, seconds), 1e-6)
        else:
            row_s = max((seconds - self.fixed_s) / (rows - 1), seconds / rows / 100)
            self.row_s = min(self.row_s or row_s, row_s)

    def observe(self, rows: int, seconds: float) -> None:
        """Follow drift slowly, ignore a lone pause, and jump when the stage's speed has changed."""
        ratio = max(seconds, 1e-6) / self.of(rows)
        if 1 / _OUTLIER < ratio < _OUTLIER:
            self._outliers.clear()
            fixed = self.fixed_s / self.of(rows)
            step = _GAIN * (ratio - 1) / (fixed**2 + (1 - fixed) ** 2)
            self.fixed_s *= 1 + step * fixed
            self.row_s *= 1 + step * (1 - fixed)
            return
        self._outliers = [other for other in self._outliers if (other > 1) == (ratio > 1)]
        self._outliers.append(ratio)
        if len(self._outliers) == _OUTLIERS_THAT_COUNT:
            scale = statistics.median(self._outliers)
            self.fixed_s *= scale
            self.row_s *= scale
            self._outliers.clear()


class RingCosts:
    """Every stage's cost, as a lap has gathered them."""

    def __init__(self, costs: Sequence[StageCost], layers: Sequence[int]) -> None:
        self.link_row_s = max(cost.link_row_s for cost in costs)
        self.links_row_s = sum(cost.link_row_s for cost in costs)
        """What a row costs on the slowest link, and on all together."""
        self.stages = [Cost(cost.fixed_s, cost.row_s, cost.handover_s) for cost in costs]
        self.lap = Cost(
            sum(cost.fixed_s for cost in self.stages),
            sum(cost.row_s for cost in self.stages),
            sum(cost.handover_s for cost in self.stages),
        )
        self.slowest = max(self.stages, key=lambda cost: cost.step(PROBE_ROWS))
        self.slow_stages = self._find_slow(layers)

    def _find_slow(self, layers: Sequence[int]) -> tuple[int, ...]:
        """Compare running times a layer, which waiting for a neighbour does not lengthen."""
        times = [cost.of(PROBE_ROWS) for cost in self.stages]
        usual = statistics.median_low(time / n for time, n in zip(times, layers, strict=True))
        return tuple(
            index
            for index, (time, n) in enumerate(zip(times, layers, strict=True))
            if time > max(SLOW_FACTOR * usual * n, usual * n + SLOW_EXCESS_S)
        )

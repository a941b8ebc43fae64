"""What a step costs on each of a ring's resources: its device slots and the links between them.

- Every cost is learnt by timing real steps, and never from a setting, so no plan needs tuning.
- A lone pause changes no cost, or it would shrink the next seconds' microbatches for nothing. A
  stage whose speed has really changed is followed within three steps.
"""

import statistics
from collections.abc import Sequence

from ringserve.protocol.ring import StageCost
from ringserve.rows import MAX_BATCH_ROWS, PROBE_ROWS

_GAIN = 0.1
_HANDOVER_GAIN = 0.03
_HANDOVER_STEP_S = 0.0005
_OUTLIER = 1.6
_OUTLIERS_THAT_COUNT = 3
SLOW_FACTOR = 2.5
SLOW_EXCESS_S = 0.008
"""A busy host can keep any stage waiting for a time slice or two."""


class Cost:
    """A line through one stage's step times: `fixed_s` plus `row_s` for each row."""

    def __init__(self, fixed_s: float = 0, row_s: float = 0, handover_s: float = 0) -> None:
        self.fixed_s = fixed_s
        self.row_s = row_s
        self.handover_s = handover_s
        """What passing a step to the stage and back adds. It says nothing of the stage's speed."""
        self._outliers: list[float] = []

    def of(self, rows: float) -> float:
        return self.fixed_s + rows * self.row_s

    def step(self, rows: float) -> float:
        """How long a step keeps the device slot from starting another."""
        return self.fixed_s + self.handover_s + rows * self.row_s

    def rows_within(self, seconds: float) -> float:
        return (seconds - self.step(0)) / self.row_s

    def observe_handover(self, seconds: float) -> None:
        usual_s = min(max(seconds, 0), 3 * self.handover_s + _HANDOVER_STEP_S)
        self.handover_s += (usual_s - self.handover_s) * _HANDOVER_GAIN

    def calibrate(self, rows: int, seconds: float) -> None:
        """Take a step of an epoch's opening probes, which are of one row and of `PROBE_ROWS`."""
        if rows == 1:
            self.fixed_s = max(min(self.fixed_s or seconds, seconds), 1e-6)
        else:
            row_s = max((seconds - self.fixed_s) / (rows - 1), seconds / rows / 100)
            self.row_s = min(self.row_s or row_s, row_s)

    def observe(self, rows: int, seconds: float) -> None:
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
    """A ring as a pipeline of resources, as a heartbeat has gathered their costs."""

    def __init__(self, costs: Sequence[StageCost], layers: Sequence[int]) -> None:
        self.stages = [Cost(cost.fixed_s, cost.row_s, cost.handover_s) for cost in costs]
        self.links_row_s = [cost.link_row_s for cost in costs]
        """What a row costs between each stage and the next, which on one host is nothing."""
        self.slowest_stage = max(self.stages, key=lambda cost: cost.step(MAX_BATCH_ROWS))
        self.slowest_stage_row_s = max(cost.row_s for cost in self.stages)
        """Noise can give the slowest stage a large fixed cost and rows that look free."""
        self.slowest_link_row_s = max(self.links_row_s)
        self.fixed_s = sum(cost.step(0) for cost in self.stages)
        self.row_s = sum(cost.row_s for cost in self.stages) + sum(self.links_row_s)
        """What one more row adds to the trip of a batch."""
        self.slow_stages = self._find_slow(layers)

    def trip_s(self, rows: float) -> float:
        """How long a batch that meets no queue spends in stages and on wires."""
        return self.fixed_s + rows * self.row_s

    def spacing_s(self, rows: float) -> float:
        """How closely the next batch can follow one of this size."""
        return max(self.slowest_stage.step(rows), rows * self.slowest_link_row_s)

    @property
    def most_rows_per_s(self) -> float:
        """The rate that steps of unlimited size would reach."""
        return 1 / max(self.slowest_stage_row_s, self.slowest_link_row_s)

    def _find_slow(self, layers: Sequence[int]) -> tuple[int, ...]:
        """Compare running times a layer, which waiting for a neighbour does not lengthen."""
        times = [cost.of(PROBE_ROWS) for cost in self.stages]
        usual = statistics.median_low(time / n for time, n in zip(times, layers, strict=True))
        return tuple(
            index
            for index, (time, n) in enumerate(zip(times, layers, strict=True))
            if time > max(SLOW_FACTOR * usual * n, usual * n + SLOW_EXCESS_S)
        )

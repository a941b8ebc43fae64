"""What a step costs on each of a ring's resources: its device slots and the links between them.

    seconds = fixed_s + row_s * (rows past the knee) + read_s * context + attend_s * positions
              + score_s * scored

Every cost is learnt by timing real steps (see `learning`), so no plan needs tuning. Prefill is
planned in *plain rows*: its rows, and as many more as would take the time of the last three terms.
"""

import copy
import math
import statistics
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from ringserve.protocol.ring import Batch, StageCost
from ringserve.rows import MAX_BATCH_ROWS, PROBE_ROWS

SLOW_FACTOR = 2.5
SLOW_EXCESS_S = 0.008
"""A busy host can keep any stage waiting for a time slice or two."""


class Size(NamedTuple):
    """All that a step's cost depends on."""

    rows: float
    context: float = 0
    """The sum of each sequence's newest position: how much of the KV cache the step reads."""
    positions: float = 0
    """The sum of all rows' positions."""
    scored: float = 0
    """How many rows give the log probability of a prompt's next token."""


def size_between(start: int, end: int) -> Size:
    """Of one sequence's rows from `start` to just before `end`."""
    return Size(end - start, max(0, end - 1), (end - start) * (start + end - 1) // 2)


def growing_sizes(batches: Iterable[Batch]) -> Iterator[Size]:
    """Of a step, as each of these consecutive batches joins it."""
    rows = context = positions = scored = 0
    for batch in batches:
        context += batch.context - (batch.shared_context if rows else 0)
        rows += batch.rows
        positions += batch.positions
        scored += batch.scored
        yield Size(rows, context, positions, scored)


@dataclass(frozen=True, slots=True)
class Curve:
    """The time of a step by its rows, where all rows are alike."""

    fixed_s: float
    row_s: float
    knee_rows: float
    early_row_s: float
    """Up to the knee."""

    def step(self, rows: float) -> float:
        early = min(rows, self.knee_rows)
        return self.fixed_s + early * self.early_row_s + (rows - early) * self.row_s

    def rows_within(self, seconds: float) -> float:
        """It is negative if not even an empty step fits."""
        spare_s, early_s = seconds - self.fixed_s, self.knee_rows * self.early_row_s
        if spare_s >= early_s:
            return self.knee_rows + (spare_s - early_s) / self.row_s
        return spare_s / (self.early_row_s or self.row_s)


@dataclass
class Cost:
    """One stage's, or one layer's."""

    fixed_s: float = 0
    row_s: float = 0
    knee_rows: float = 0
    """So many rows add nothing, since a GPU waits for its weights meanwhile."""
    read_s: float = 0
    attend_s: float = 0
    handover_s: float = 0
    """What passing a step to the stage and back adds. It says nothing of the stage's speed."""
    score_s: float = 0
    """Only the last stage has it. It belongs to no layer, and so is not among the `terms`."""

    @property
    def terms(self) -> tuple[float, float, float, float, float]:
        return self.fixed_s, self.row_s, self.knee_rows, self.read_s, self.attend_s

    def times(self, factor: float) -> "Cost":
        fixed_s, row_s, _, read_s, attend_s = (term * factor for term in self.terms)
        return Cost(fixed_s, row_s, self.knee_rows, read_s, attend_s, self.handover_s)

    def of(self, size: Size) -> float:
        past_knee = max(0, size.rows - self.knee_rows)
        return self.fixed_s + past_knee * self.row_s + self._extra_s(size)

    def plain_rows(self, size: Size) -> float:
        return size.rows + (self._extra_s(size) / self.row_s if self.row_s else 0)

    def _extra_s(self, size: Size) -> float:
        attention_s = size.context * self.read_s + size.positions * self.attend_s
        return attention_s + size.scored * self.score_s

    def curve(self, context: float = 0, link_row_s: float = 0) -> Curve:
        """With the handover: for plain rows, or else for streams that each have this context."""
        early_s = context * (self.read_s + self.attend_s) + link_row_s
        return Curve(self.fixed_s + self.handover_s, self.row_s + early_s, self.knee_rows, early_s)

    def reported(self, stage: int, link_fixed_s: float = 0, link_row_s: float = 0) -> StageCost:
        line = self.fixed_s, self.row_s, self.handover_s
        return StageCost(stage, *line, link_fixed_s, link_row_s, *self.terms[2:], self.score_s)


class RingCosts:
    """A ring as a pipeline of resources, as a heartbeat has gathered their costs.

    Its rows are plain ones, unless it comes from `for_streams`.
    """

    def __init__(self, costs: Sequence[StageCost], layers: Sequence[int]) -> None:
        self.stages = stages = [
            Cost(c.fixed_s, c.row_s, c.knee_rows, c.read_s, c.attend_s, c.handover_s, c.score_s)
            for c in costs
        ]
        self.links_row_s = [cost.link_row_s for cost in costs]
        """What a row costs between each stage and the next, which on one host is nothing."""
        dearest = max(stages, key=lambda c: c.handover_s + c.of(Size(MAX_BATCH_ROWS)))
        self.dearest_index = stages.index(dearest)
        last_spare_s = max(0, dearest.row_s - stages[-1].row_s)
        self.dearest = replace(dearest, score_s=max(0, stages[-1].score_s - last_spare_s))
        """The slowest stage's cost, but scored rows go no faster than the last stage runs them."""
        self.slowest_stage = self.dearest.curve()
        self.slowest_stage_row_s = max(cost.row_s for cost in stages)
        """Noise can give the slowest stage a large fixed cost and rows that look free."""
        self.slowest_link_row_s = max(self.links_row_s)
        self._all_stages = whole = Cost(*map(sum, zip(*(c.terms for c in stages), strict=True)))
        whole.knee_rows = sum(cost.knee_rows * cost.row_s for cost in stages) / (whole.row_s or 1)
        whole.handover_s = sum(cost.handover_s for cost in stages)
        self.trip = whole.curve(0, math.fsum(self.links_row_s))
        """How long a batch that meets no queue spends in stages and on wires."""
        self.context_s = whole.read_s + whole.attend_s
        """What each position of a stream's context adds to its microbatch's trip."""
        self.layers = statistics.fmean(layers)
        """Of a stage, on average."""
        self.slow_stages = self._find_slow(layers)

    def for_streams(self, context: float) -> "RingCosts":
        """The same ring, for rows that each continue a context of this length."""
        costs = copy.copy(self)
        costs.slowest_stage = self.dearest.curve(context)
        costs.slowest_stage_row_s += costs.slowest_stage.early_row_s
        costs.trip = self._all_stages.curve(context, self.trip.early_row_s)
        return costs

    def spacing_s(self, rows: float) -> float:
        """How closely the next batch can follow one of this size."""
        return max(self.slowest_stage.step(rows), rows * self.slowest_link_row_s)

    def quickest_step_rows(self, rows: float) -> float:
        """Each step adds a fixed cost, and each row of the last step adds to its trip.

        For so many rows in all, this is the size of step at which the sum of the two is least.
        """
        return math.sqrt(rows * self.slowest_stage.fixed_s / self.trip.row_s)

    @property
    def most_rows_per_s(self) -> float:
        """The rate that steps of unlimited size would reach."""
        return 1 / max(self.slowest_stage_row_s, self.slowest_link_row_s)

    def _find_slow(self, layers: Sequence[int]) -> tuple[int, ...]:
        """Compare running times a layer, which waiting for a neighbour does not lengthen."""
        times = [cost.of(Size(PROBE_ROWS)) for cost in self.stages]
        usual = statistics.median_low(time / n for time, n in zip(times, layers, strict=True))
        return tuple(
            index
            for index, (time, n) in enumerate(zip(times, layers, strict=True))
            if time > max(SLOW_FACTOR * usual * n, usual * n + SLOW_EXCESS_S)
        )

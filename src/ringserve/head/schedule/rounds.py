"""The arithmetic of one round, in which every stream gets one token.

    a device slot   |decode|decode|decode|   prefill    |   prefill    |
                    <-------------------- period --------------------->

- A decode microbatch must go round the ring within the period, which limits its rows. A longer
  period therefore means fewer microbatches, fewer fixed costs, and more room for prefill.
- Prefill gets what decode leaves, on the slowest stage and on the slowest link alike.
- A prompt moves on by one resource with each prefill step. So a round has enough of them to bring
  a prompt round within its time to first token, although one long step would cost less.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

from ringserve.head.schedule.costs import Curve, RingCosts
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import MAX_BATCH_ROWS

TRANSIT_SHARE = 0.75
"""How much of the time to first token a prompt may spend going round. It queues in the rest."""
MAX_STEP_ROWS = 16 * MAX_BATCH_ROWS
_BISECTIONS = 12


@dataclass(frozen=True, slots=True)
class Layout:
    """How a round of one period divides the ring's time."""

    period_s: float
    microbatch_rows: int
    prefill_s: float
    """The part of the period in which the slowest stage runs no decode microbatch."""
    prefill_steps: int
    """The fewest that bring a prompt round in time."""
    prefill_rows: float
    """How many plain rows fit, on every stage and link."""
    link_bound: bool
    mixed: bool
    """Prefill rows go in the microbatches, since steps of their own would carry fewer."""

    @property
    def prefill_rows_per_s(self) -> float:
        return self.prefill_rows / self.period_s


@dataclass(frozen=True)
class Conditions:
    """Everything but the period that a round depends on."""

    costs: RingCosts
    streams: Sequence[int]
    """For each generation, since two never share a step."""
    limits: Limits
    overhead_s: float = 0
    """What a round takes beyond its first microbatch's time in stages and on wires."""
    jitter_s: float = 0
    """The part of that which cannot be forecast, so that stages stand idle for it."""
    context: float = 0
    """The streams' mean. A microbatch's rows are counted in such streams."""
    prefill_weight: float = 1
    """How many plain rows a row of the present prefill is. On a link it is only one."""

    @cached_property
    def decode(self) -> RingCosts:
        return self.costs.for_streams(self.context)

    def period_for(self, microbatch_rows: float) -> float:
        return self.decode.trip.step(microbatch_rows) + self.overhead_s

    def round_of(self, period_s: float) -> Layout:
        costs, decode = self.costs, self.decode
        stage = costs.slowest_stage
        rows = round(decode.trip.rows_within(period_s - self.overhead_s) - 0.499)
        rows = min(max(rows, 1), MAX_STEP_ROWS)
        decode_s = 0.0
        empty_seats = 0
        for streams in self.streams:
            decode_s += streams // rows * decode.spacing_s(rows)
            if rest := streams % rows:
                decode_s += decode.spacing_s(rest)
                empty_seats += rows - rest
        prefill_s = max(0, period_s - decode_s)

        resources = costs.trip.row_s / stage.row_s
        # A short period gets no fewer steps, since it may lengthen while a prompt is on its way.
        # One that is past the inter-token target gives up some of the first token's target too.
        target_s = self.limits.token_gap_s
        round_s = math.sqrt(max(period_s, target_s) * target_s)
        steps = math.ceil(resources * round_s / (TRANSIT_SHARE * self.limits.first_token_s))
        steps = max(1, min(steps, int(prefill_s / shortest_step_s(stage))))
        in_steps = steps * stage.rows_within((prefill_s - self.jitter_s) / steps)
        in_microbatches = min(empty_seats, prefill_s / stage.row_s)
        on_stages = max(in_steps, in_microbatches)
        on_links = math.inf
        if costs.slowest_link_row_s:
            on_links = max(0, period_s / costs.slowest_link_row_s - sum(self.streams))
            on_links *= self.prefill_weight
        return Layout(
            period_s,
            rows,
            prefill_s,
            steps,
            prefill_rows=min(on_stages, on_links),
            link_bound=on_links < on_stages,
            mixed=in_microbatches > max(in_steps, 0),
        )

    def quickest(self, rows_per_s: float, longest_s: float, rows: float = 0) -> Layout:
        """The shortest round, up to `longest_s`, with room for that rate and `rows` of prefill."""

        def suffices(period_s: float) -> bool:
            return self.round_of(period_s).prefill_rows >= max(rows, rows_per_s * period_s)

        return self.round_of(least(suffices, min(self.period_for(1), longest_s), longest_s))


def shortest_step_s(stage: Curve) -> float:
    """Prefill is cut no finer than this, at which half of a step is its fixed cost."""
    return 2 * stage.step(0)


def step_rows(stage: Curve, left_s: float, step_s: float) -> float:
    """The rows of the next prefill step, if `left_s` is cut into equal steps of about `step_s`.

    A step that ended early would leave a remainder too small to be worth its fixed cost.
    """
    step_s = max(step_s, shortest_step_s(stage))
    if left_s < math.inf:
        step_s = left_s / max(1, round(left_s / step_s))
    return stage.rows_within(step_s)


def least(suffices: Callable[[float], bool], low: float, high: float) -> float:
    """The least value between the two that suffices, or `high` if none does."""
    if suffices(low):
        return low
    for _ in range(_BISECTIONS):
        middle = (low + high) / 2
        if suffices(middle):
            high = middle
        else:
            low = middle
    return high

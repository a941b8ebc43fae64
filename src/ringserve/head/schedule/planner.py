"""Plans each round, from the latency targets and from what the ring has measured.

- The period is the shortest that leaves prefill the room that it needs. A quiet ring is therefore
  quick, and its streams get ahead of their deadlines, which a busy spell can then use up.
- The longest period is the inter-token target, less a margin that follows the streams' own
  deadlines. Without that, noise or a wrong cost would make all of them miss by a hair together.
- An overloaded ring keeps the target, so the requests that it accepts stay good. It gives the
  target up only as far as prefill would otherwise get nothing, or if a slow stage or the ring's
  depth has left little to keep, and it is refusing most of its work.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, replace

from ringserve.head.schedule.costs import RingCosts
from ringserve.head.schedule.rounds import (
    MAX_STEP_ROWS,
    TRANSIT_SHARE,
    Conditions,
    Layout,
    least,
    shortest_step_s,
)
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import MAX_BATCH_ROWS

RATE_MEMORY_S = 4.0
TIMED_ROUNDS = 40
FORECAST_DOUBT = 0.1
"""Of the hops' time. Stages hold a microbatch back until its forecast, so one that is too late
would confirm itself for ever."""
KEPT_FOR_PREFILL = 0.75
"""Of the most room that prefill could have. Only the rest is spent on a quicker round."""
SPARE_FOR_STEPS = 0.5
"""Of the time that prefill does not need: the most that is spent on cutting it finer."""
EFFICIENT_STEP = 16
"""Times its fixed cost. A longer prefill step would save little, and go round more slowly."""
LEAST_MARGIN = 0.005
MOST_MARGIN = 0.05
"""These two are shares of the inter-token target."""
CONTESTED_MARGIN = 0.035
"""Streams aim this far under the target while the room that it costs would only go to a flood. A
short answer needs that to make up its first wait for a round."""
BEHIND_QUANTILE = 0.02
CATCH_UP_ROUNDS = 20
"""All but that share of the streams are to be back on their deadlines within so many rounds."""
LEAST_EFFICIENCY = 0.1
"""A target is out of reach if a microbatch that met it would spend less of its step on rows."""
LEAST_PREFILL_SHARE = 0.04
"""Of the bottleneck's time: what prefill gets however many streams there are."""
MOST_STRETCH = 6.0
STRETCH_GROWTH = 1.5
"""A stretching ring makes this much more room than it uses, so a full cache ends the growth."""
BATCH_SHARE = 0.0125
"""Of the target: the time of a prefill batch's rows. Steps are cut only between batches."""


class Rate:
    """An amount a second, over about the last `RATE_MEMORY_S`."""

    def __init__(self) -> None:
        self._per_s = 0.0
        self._at = -math.inf

    def add(self, amount: float, now: float) -> None:
        self._per_s = self.per_s(now) + amount / RATE_MEMORY_S
        self._at = now

    def per_s(self, now: float) -> float:
        return self._per_s * math.exp(min(0, self._at - now) / RATE_MEMORY_S)


@dataclass(frozen=True, slots=True)
class Workload:
    """What the generations on a ring's devices ask of the next round."""

    streams: Sequence[int] = ()
    """For each generation."""
    waiting_rows: float = 0
    flying_rows: float = 0
    """These two count plain rows of prefill: at the head, and on its way round."""
    leads_s: Sequence[float] = ()
    """How long before its deadline each stream's last token was due back."""
    yields: bool = False
    """This head drains beside a newer one, so it takes the round with the fewest steps."""
    contested: bool = False
    """One tenant would take all the room that others leave."""
    retiring: bool = False
    """Every generation here drains, so whatever comes next waits for these answers to end."""
    context: float = 0
    prefill_weight: float = 1
    """See `Conditions` for these two."""
    paces_s: Sequence[float] = ()
    """For each short answer, the longest period that would leave its mean gap on target."""


@dataclass(frozen=True, slots=True)
class RoundPlan:
    """The planner's choices for one round."""

    conditions: Conditions
    layout: Layout
    fullest: Layout
    """The round with the most room for prefill that the target allows."""
    target_s: float
    """The inter-token target in force."""
    gap_s: float
    """How far a stream's deadline moves with each token."""
    most_step_s: float
    """Long steps can hold up decode, which shows as overhead. So this does not grow with that."""
    crowded: bool
    """The streams alone are more than the ring can keep on target, so it should gain no more."""
    batch_rows: int
    prefill_rows_per_s: float
    """The recent rate."""
    prefill_delay_s: float
    """How much longer than `transit_s` prefill has lately taken, but for the slowest few steps."""

    @property
    def longest_wait_s(self) -> float:
        """No estimate may hold a round up for longer, or streams would be called stalled."""
        return self.conditions.limits.stall_s / 4

    @property
    def longest_step_s(self) -> float:
        """Of prefill. A longer one would make a prompt too slow on its way round."""
        stage = self.conditions.costs.slowest_stage
        equal_s = min(self.layout.prefill_s / self.layout.prefill_steps, self.most_step_s)
        equal_s = min(equal_s, EFFICIENT_STEP * stage.step(0))
        return max(equal_s, shortest_step_s(stage), stage.step(self.batch_rows + 1))

    def weigh(self, streams: float, context: float) -> float:
        """As how many streams of the mean context these go round, with `context` between them."""
        costs, rows = self.conditions.decode, self.layout.microbatch_rows
        mean_s = (costs.trip.step(rows) - costs.trip.fixed_s) / rows
        more_s = (context - streams * self.conditions.context) * costs.context_s
        return streams + (more_s / mean_s if mean_s else 0)

    def step_s(self, waiting_rows: float) -> float:
        """How long the next prefill step should be. Short ones cost more, and go round sooner."""
        stage = self.conditions.costs.slowest_stage
        rows = self.prefill_rows_per_s * self.layout.period_s
        # A first stream's round is forecast nowhere, so every long step ahead would hold it up.
        rows = max(rows, waiting_rows) if any(self.conditions.streams) else 2 * rows
        rows = min(rows, self.layout.prefill_rows)
        spare_s = self.layout.prefill_s - rows * stage.row_s
        # The less is spare, the likelier it is that a burst will need it before this step is round.
        share = SPARE_FOR_STEPS * spare_s / max(self.layout.prefill_s, stage.step(0))
        steps = int(share * spare_s / stage.step(0))
        if steps <= self.layout.prefill_steps:
            return self.longest_step_s
        step_s = stage.step(max(rows / steps, self.batch_rows + 1))
        return min(max(step_s, shortest_step_s(stage)), self.longest_step_s)

    def quickest_step_s(self, rows: float) -> float:
        """The step that brings so many rows round an empty ring soonest."""
        costs = self.conditions.costs
        return min(costs.slowest_stage.step(costs.quickest_step_rows(rows)), self.longest_step_s)

    def stream_factor(self, prefill_rows_per_s: float) -> float:
        """How many times the present streams, up to twice, would keep the target beside that."""
        period_s = reachable_target_s(self.conditions) * (1 - MOST_MARGIN)

        def is_too_many(times: float) -> bool:
            streams = [round(times * each) for each in self.conditions.streams]
            full = replace(self.conditions, streams=streams).round_of(period_s)
            return full.prefill_rows_per_s < prefill_rows_per_s

        return least(is_too_many, 0, 2)

    def transit_s(self, step_s: float) -> float:
        """How long prefill takes to go round in such steps, as it stands still during decode."""
        costs = self.conditions.costs
        moving_s = costs.trip.step(costs.slowest_stage.rows_within(step_s))
        moving_s += self.conditions.overhead_s
        return moving_s * max(1, self.layout.period_s / max(self.layout.prefill_s, step_s))


class Planner:
    def __init__(self) -> None:
        self.prefilled = Rate()
        self.refused = Rate()
        """These two count prompts' plain rows."""
        self.hops_s = 0.0
        """What a trip is forecast to take beyond its time in stages and on wires."""
        self._overhead_s = 0.0
        self._hops: deque[float] = deque(maxlen=TIMED_ROUNDS)
        self._overheads: deque[float] = deque(maxlen=TIMED_ROUNDS)
        self._prefill_delays: deque[float] = deque([0], maxlen=TIMED_ROUNDS)
        self._stretching = False

    def observe(self, hops_s: float, overhead_s: float) -> None:
        """Take what a round's first trip, and the whole round, took beyond their known costs."""
        self._hops.append(hops_s)
        self._overheads.append(overhead_s)
        usual_s = statistics.median(self._hops)
        self.hops_s = usual_s - FORECAST_DOUBT * abs(usual_s)
        # The worst is left out, since a single pause says nothing about the next round.
        self._overhead_s = statistics.fmean(sorted(self._overheads)[:-1] or [0])

    def forget_trips(self) -> None:
        """They were timed against costs that have proved wrong."""
        self._hops.clear()
        self._overheads.clear()
        self._prefill_delays.clear()
        self._prefill_delays.append(0)
        self.hops_s = self._overhead_s = 0

    def observe_prefill(self, delay_s: float) -> None:
        self._prefill_delays.append(delay_s)

    def plan(self, costs: RingCosts, limits: Limits, workload: Workload, now: float) -> RoundPlan:
        streams, leads_s = workload.streams, workload.leads_s
        overhead_s = max(self._overhead_s, -costs.trip.fixed_s / 2)
        jitter_s = max(0, overhead_s - self.hops_s)
        conditions = Conditions(
            costs, streams, limits, overhead_s, jitter_s, workload.context, workload.prefill_weight
        )
        target_s = reachable_target_s(conditions)
        behind_s = -sorted(leads_s)[int(len(leads_s) * BEHIND_QUANTILE)] if leads_s else 0
        margin = LEAST_MARGIN + max(0, behind_s) / CATCH_UP_ROUNDS / target_s
        margin += CONTESTED_MARGIN * workload.contested
        fullest = conditions.round_of(target_s * (1 - min(margin, MOST_MARGIN)))

        rate = self.prefilled.per_s(now)
        refused = self.refused.per_s(now)
        most_step_s = reachable_target_s(replace(conditions, overhead_s=0, jitter_s=0))
        self._stretching = (
            (bool(costs.slow_stages) or most_step_s > limits.token_gap_s)
            and (self._stretching or refused > rate)
            and rate + refused > fullest.prefill_rows_per_s
        )
        owed = LEAST_PREFILL_SHARE * costs.most_rows_per_s
        crowded = fullest.prefill_rows_per_s < owed and not self._stretching
        if self._stretching:
            owed = max(owed, STRETCH_GROWTH * rate)
            most_step_s *= MOST_STRETCH
        if fullest.prefill_rows_per_s < owed:
            fullest = conditions.quickest(owed, MOST_STRETCH * target_s)
            target_s = max(target_s, fullest.period_s)

        batch_rows = math.ceil(BATCH_SHARE * min(target_s, most_step_s) / costs.slowest_stage.row_s)
        batch_rows = min(batch_rows, MAX_BATCH_ROWS)
        # The rate takes seconds to follow a sudden load, and the rows in flight show it at once.
        rate = max(rate, workload.flying_rows / (TRANSIT_SHARE * limits.first_token_s))
        need = rate + workload.waiting_rows / limits.first_token_s
        if not workload.retiring:
            need = max(need, KEPT_FOR_PREFILL * fullest.prefill_rows_per_s)
        chosen = fullest
        if not self._stretching and not workload.yields:
            chosen = conditions.quickest(need, fullest.period_s, batch_rows)
            chosen = _hurried(conditions, chosen, fullest, workload.paces_s)
        delay_s = max(0, sorted(self._prefill_delays)[-1 - len(self._prefill_delays) // 8])
        gap_s = target_s * (1 - CONTESTED_MARGIN * workload.contested)
        return RoundPlan(
            conditions,
            chosen,
            fullest,
            target_s,
            gap_s,
            most_step_s,
            crowded,
            batch_rows,
            rate,
            delay_s,
        )


def _hurried(
    conditions: Conditions, chosen: Layout, fullest: Layout, paces_s: Sequence[float]
) -> Layout:
    """Shorten a round for the short answers that can make up their first wait at little cost."""
    paces_s = [each * (1 - 2 * LEAST_MARGIN) for each in paces_s]
    if min(paces_s, default=math.inf) >= chosen.period_s:
        return chosen
    least_s = conditions.quickest(
        KEPT_FOR_PREFILL * fullest.prefill_rows_per_s, fullest.period_s
    ).period_s
    period_s = min((each for each in paces_s if each >= least_s), default=math.inf)
    return conditions.round_of(period_s) if period_s < chosen.period_s else chosen


def reachable_target_s(conditions: Conditions) -> float:
    """The plan's inter-token target, or else the period at which half of a step goes on rows."""
    costs = conditions.decode
    even_rows = min(costs.slowest_stage.step(0) / costs.slowest_stage_row_s, MAX_STEP_ROWS)
    target_s = conditions.limits.token_gap_s
    if conditions.period_for(max(1, LEAST_EFFICIENCY * even_rows)) <= target_s:
        return target_s
    return conditions.period_for(max(1, even_rows))

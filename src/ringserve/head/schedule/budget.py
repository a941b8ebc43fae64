"""How a ring's time divides between decode and prefill.

- Every stream gets one token in each *period*. Its microbatch must go round the ring within that
  time, which limits the microbatch's rows. So a longer period needs fewer microbatches.
- Prefill gets what decode leaves, on the slowest stage and on the slowest link alike.
- Large prefill steps pay fewer fixed costs, and small ones go round sooner.

A running head and `ringserve check` both use this arithmetic. The head corrects it by its trips.
"""

import math
from bisect import bisect_left
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal, NamedTuple

from ringserve.head.schedule.costs import RingCosts
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import LEAD_S
from ringserve.rows import MAX_BATCH_ROWS

MAX_STEP_ROWS = 16 * MAX_BATCH_ROWS
MOST_DECODE = 0.85
"""The share of a stage's time that decode may take while there is prefill."""
LEAST_EFFICIENCY = 0.1
"""A target is out of reach if a microbatch that met it would spend less of its step on rows."""
WORTH_A_MICROBATCH = 1.04
"""One more microbatch must shorten the period by this factor, since it costs CPU time."""
TRANSIT_SHARE = 0.62
"""How much of the time to first token a prompt may spend going round. It queues in the rest."""
SHORTEST_STEP = 3
LONGEST_STEP = 16
"""The limits on a full prefill step's time, in fixed costs of a step."""
LAYER_SHARE = 0.5
"""A microbatch may wait for one layer of prefill at each stage. Those layers together take at most
this share of the time that the inter-token target leaves for rows."""
WINDOW = 1.2
"""The ring holds so many times the prefill that keeps it busy. More would only queue at the stages,
where no urgent prompt can pass."""
BURST_ROOM = 1.2
"""Prompts arrive at random. With less room than this for their mean rate, over 1% are late."""
CROWDING = 2.0
"""A stalled microbatch holds up those behind it, so more of them shorten the period only while each
has so many times its stalls to itself, at every stage."""
MOST_USED = 4.0


class Load(NamedTuple):
    """What decode takes of the slowest stage's time, and of the slowest link's."""

    stage: float = 0
    link: float = 0

    @property
    def most(self) -> float:
        return max(self)


class Microbatches(NamedTuple):
    number: int
    rows: float
    period_s: float

    @property
    def per_s(self) -> float:
        return self.number * self.rows / self.period_s


class Use(NamedTuple):
    share: float
    """At 1, the latency targets begin to be missed."""
    bottleneck: tuple[Literal["stage", "link", "cache", "sessions"], int]
    """With a stage's index, or for a link that of the stage which it leaves."""


@dataclass(frozen=True)
class Budget:
    costs: RingCosts
    limits: Limits
    context: float = 0
    """The streams' mean. A microbatch's rows are counted in such streams."""
    weight: float = 1
    """How many plain rows a row of the present prefill is. On a link it is only one."""
    overhead_s: float = 0
    """What a microbatch's trip takes beyond its time in stages and on wires."""
    slowness: float = 1
    """How many times longer prefill takes to go round than its costs explain."""
    stalled_s: float = 0
    """The part of `overhead_s` in which a microbatch occupies a stage. The rest is only delay."""

    @cached_property
    def decode(self) -> RingCosts:
        return self.costs.for_streams(self.context)

    def trip_s(self, rows: float) -> float:
        return self.decode.trip.step(rows) + self.overhead_s

    @cached_property
    def target_s(self) -> float:
        """The plan's inter-token target, or else the trip at which half of a step goes on rows."""
        costs, target_s = self.decode, self.limits.token_gap_s
        even_rows = min(costs.slowest_stage.step(0) / costs.slowest_stage_row_s, MAX_STEP_ROWS)
        if self.trip_s(max(1, LEAST_EFFICIENCY * even_rows)) <= target_s:
            return target_s
        return self.trip_s(max(1, even_rows))

    def rows_within(self, trip_s: float) -> float:
        return min(max(self.decode.trip.rows_within(trip_s - self.overhead_s), 1), MAX_STEP_ROWS)

    def fewest(self, streams: float, period_s: float) -> int:
        """The microbatches that give so many streams a token in each period."""
        return math.ceil(streams / self.rows_within(period_s) - 1e-9)

    def load(self, streams: float, period_s: float) -> Load:
        count = self.fewest(streams, period_s)
        stage_s = count * self.decode.slowest_stage.step(streams / max(count, 1))
        return Load(stage_s / period_s, streams * self.costs.slowest_link_row_s / period_s)

    def _busy_s(self, streams: float, count: int, share: float) -> float:
        return count * self.decode.spacing_s(streams / count) / share

    def _period_s(self, streams: float, count: int, share: float) -> float:
        return max(self._busy_s(streams, count, share), self.trip_s(streams / count))

    def shortest_period_s(self, streams: float, share: float) -> float:
        """That of so many streams, if decode may take this share of any stage or link."""
        counts = range(math.ceil(streams / MAX_STEP_ROWS), math.ceil(streams) + 1)
        at = bisect_left(
            counts, True, key=lambda n: self._busy_s(streams, n, share) >= self.trip_s(streams / n)
        )
        return min(self._period_s(streams, n, share) for n in counts[max(0, at - 1) : at + 1])

    def least_rows(self, streams: float) -> float:
        """Smaller microbatches of all the devices' streams would only wait for each other."""
        stalled_s = CROWDING * self.stalled_s / len(self.costs.stages)

        def are_crowded(count: int) -> bool:
            rows = streams / count
            return count * (self.decode.spacing_s(rows) + stalled_s) > self.trip_s(rows)

        counts = range(1, math.ceil(streams) + 1)
        return streams / (1 + bisect_left(counts, True, key=are_crowded))

    def microbatches(
        self, streams: float, share: float, longest_s: float, least_rows: float = 1
    ) -> Microbatches:
        """The quickest that keep to this share, or else those for a period of `longest_s`."""
        if not (count := self.fewest(streams, longest_s)):
            return Microbatches(0, 0, longest_s)
        period_s = min(self._period_s(streams, count, share), longest_s)
        while count * max(1, least_rows) < streams - 1e-9:
            if (
                WORTH_A_MICROBATCH * (next_s := self._period_s(streams, count + 1, share))
                > period_s
            ):
                break
            count, period_s = count + 1, next_s
        return Microbatches(count, streams / count, period_s)

    @property
    def _flow(self) -> float:
        """The share of their free time in which stages have prefill to run, in a full ring."""
        return min(1, WINDOW / self.slowness)

    def window_rows(self, rows: float) -> float:
        """The most plain rows of prefill that should be in the ring, in steps of this size."""
        return rows * max(WINDOW * self.costs.trip.step(rows) / self.costs.spacing_s(rows), 2)

    def transit_s(self, rows: float, load: Load) -> float:
        """How long a prefill step takes to go round, since it stands still during decode."""
        return self.slowness * self.costs.trip.step(rows) / _free(load.stage)

    @property
    def least_step_rows(self) -> float:
        stage = self.costs.slowest_stage
        return min(max(stage.rows_within(SHORTEST_STEP * stage.step(0)), 1), MAX_STEP_ROWS)

    @property
    def _harmless_trip_s(self) -> float:
        """That of the largest prefill step whose layers hold up no microbatch for long."""
        costs = self.costs
        spare_s = LAYER_SHARE * (self.target_s - costs.trip.fixed_s)
        return costs.layers * (LEAD_S * len(costs.stages) + spare_s)

    @cached_property
    def is_coarse(self) -> bool:
        """Whether stages cannot pause, and even the least full prefill step is too long."""
        trip_s = SHORTEST_STEP * self.costs.trip.fixed_s  # A quick stage's rows may look free.
        return self.costs.layers < 2 and trip_s > self._harmless_trip_s

    def step_rows(self, load: Load) -> float:
        """The plain rows of the largest prefill step that suits both latency targets."""
        costs, stage = self.costs, self.costs.slowest_stage
        trip_s = TRANSIT_SHARE * self.limits.first_token_s * _free(load.stage) / self.slowness
        if load.stage:
            trip_s = min(trip_s, self._harmless_trip_s)
        rows = min(stage.rows_within(LONGEST_STEP * stage.step(0)), costs.trip.rows_within(trip_s))
        rows = min(rows, MAX_STEP_ROWS)
        return max(rows, self.least_step_rows)

    def step_rows_for(self, rows_per_s: float, load: Load) -> float:
        """The smallest prefill step that keeps up with this rate."""
        stage = self.costs.slowest_stage
        spare = _free(load.stage) * self._flow - rows_per_s * stage.row_s
        return stage.fixed_s * rows_per_s / spare if spare > 0 else math.inf

    def prefill_rows_per_s(self, rows: float, load: Load) -> float:
        """The plain rows that steps of this size carry."""
        return min(self._on_stages(rows, load), self._on_links(load))

    def _on_stages(self, rows: float, load: Load) -> float:
        moving = _free(load.stage) * self._flow
        return min(moving * rows / self.costs.slowest_stage.step(rows), self.costs.most_rows_per_s)

    def _on_links(self, load: Load) -> float:
        row_s = self.costs.slowest_link_row_s
        return _free(load.link) * self.weight / row_s if row_s else math.inf

    def when_full(self, rows: float) -> "Budget":
        """Keep only as much slowness as microbatches of this size meet too.

        The rest comes of how prefill falls among them on a ring with time to spare.
        """
        rows = max(1, rows)
        felt = self.trip_s(rows) / self.decode.trip.step(rows)
        return replace(self, slowness=min(self.slowness, felt))

    def use(self, tokens_per_s: float, prefill_rows_per_s: float) -> Use:
        """How much of the ring this traffic uses, and which resource would limit more of it."""

        def load_at(share: float) -> Load:
            return self.load(tokens_per_s / share * self.target_s, self.target_s)

        def fits(thousandths: int) -> bool:
            load = load_at(share := thousandths / 1000)
            room = self.prefill_rows_per_s(self.step_rows(load), load) / self.weight
            return load.most <= MOST_DECODE and room >= BURST_ROOM * prefill_rows_per_s / share

        share = bisect_left(range(round(1000 * MOST_USED)), True, 1, key=fits) / 1000
        load, costs = load_at(share), self.costs
        if self._on_links(load) < self._on_stages(self.step_rows(load), load):
            return Use(share, ("link", costs.links_row_s.index(costs.slowest_link_row_s)))
        return Use(share, ("stage", costs.dearest_index))


def _free(decode_share: float) -> float:
    return 1 - min(decode_share, MOST_DECODE)

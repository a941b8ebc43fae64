"""What one ring can do within the plan's aims, worked out from its measured costs.

A stream gets one token for each trip round the ring, and a trip costs every stage one turn. So the
aim for the gap between tokens limits the rows in a *car*, which is a turn in the express lane.
Prompts have a far longer allowance, and may go in the bulk lane, in turns large enough to make the
fixed cost small. A bulk turn advances one stage, so the aim for the first token sets how many of
them each stage must fit between two convoys.
"""

import math

from ringserve.head.costs import Cost, RingCosts
from ringserve.plan.schema import Limits
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT
from ringserve.rows import MAX_BATCH_ROWS

GAP_SHARE = 0.985
"""Streams go this much faster than the aim, which repays their first wait for a convoy."""
MARGIN_SHARE = 0.01
"""Of the gap: how long before its next departure a car should be back."""
TRANSIT_SHARE = 0.67
"""Of the first token's allowance: the most that a prompt may spend on its way round."""
EFFICIENT = 7.5
"""A turn whose rows take this many times its fixed cost gains little from growing."""
FEWEST_USEFUL = 0.1
"""An aim that leaves a car's rows less than this part of its fixed cost is out of reach."""
MAX_TURN_ROWS = 16 * MAX_BATCH_ROWS
FLAT_OUT_GAPS = 6
_GAIN = 0.03
_FIRST_HOP_S = 0.0003


class Pace:
    def __init__(self, limits: Limits, costs: RingCosts) -> None:
        self._hops_s = _FIRST_HOP_S * len(costs.stages)
        """What a trip takes beyond its turns."""
        self._trips = 0
        self._slip_s = 0.0
        """How far convoys fall behind their timetable."""
        self.update(limits, costs)

    def update(self, limits: Limits, costs: RingCosts) -> None:
        self.limits, self.costs = limits, costs
        self.gap_s = limits.token_gap_ms / 1000
        self.margin_s = self.gap_s * MARGIN_SHARE
        slowest, depth = costs.slowest, len(costs.stages)
        even_rows = math.ceil(slowest.turn(0) / slowest.row_s)
        efficient = min(max(int(EFFICIENT * even_rows), MAX_BATCH_ROWS), MAX_TURN_ROWS)
        rows = self._rows_within(self.gap_s * GAP_SHARE - self._slip_s)
        self.in_reach = rows >= FEWEST_USEFUL * even_rows
        self.rows = min(rows if self.in_reach else max(even_rows, MAX_BATCH_ROWS), efficient)
        """The most rows in a car."""
        self.flat_out_rows = max(
            self.rows, min(self._rows_within(self.gap_s * FLAT_OUT_GAPS), efficient)
        )
        self.period_s = self.period_of(self.rows)
        periods = limits.first_token_s * TRANSIT_SHARE / self.period_s - 0.5
        self.bulk_turns = math.ceil(depth / max(periods, 0.01))
        self.bulk_transit_s = depth / self.bulk_turns * self.period_s

    def period_of(self, rows: int) -> float:
        return self.costs.lap.turn(rows) + self._hops_s + self.margin_s

    def _rows_within(self, period_s: float) -> int:
        return int((period_s - self.period_of(0)) / self.costs.lap.row_s)

    def cars(self, rows: int) -> float:
        """How many cars of this size the ring holds before they queue at its slowest stage."""
        trip_s = self.period_of(rows) - self.margin_s
        batches = math.ceil(rows / MAX_BATCH_ROWS)
        most = min(2 * len(self.costs.stages), MAX_BATCHES_IN_FLIGHT // batches)
        return min(trip_s / self.costs.slowest.turn(rows), most)

    def spread_rows_per_s(self, streams: int) -> float:
        """The prompt rows that can ride beside the streams in a ring full of cars."""
        return (self.cars(self.rows) * self.rows - streams) / self.period_s

    def convoy_rows_per_s(self, streams: int) -> float:
        """The prompt rows that fit between convoys."""
        slowest = self.costs.slowest
        taken_s = streams / self.rows * slowest.turn(self.rows) + self.bulk_turns * slowest.turn(0)
        return (1 - taken_s / self.period_s) / slowest.row_s

    def observe_trip(self, rows: int, seconds: float) -> None:
        """Take the trip of a car that no larger one held up. A pause counts for little."""
        self._trips += 1
        error_s = seconds - self.costs.lap.turn(rows) - self._hops_s
        step_s = min(error_s, self.period_s / 10) * max(_GAIN, 1 / (self._trips + 1))
        self._hops_s = max(0, self._hops_s + step_s)

    def observe_slip(self, seconds: float) -> None:
        self._slip_s += (min(max(0, seconds), self.gap_s / 5) - self._slip_s) * _GAIN


def bulk_rows(cost: Cost, left_s: float, longest_s: float) -> float:
    """The rows of the next bulk turn, if `left_s` is cut into equal turns of about `longest_s`.

    A turn that ended short of the convoy would leave a remainder too small to be worth its cost.
    """
    turns = max(1, math.ceil(left_s / longest_s - 0.25))
    return (left_s / turns - cost.turn(0)) / cost.row_s

"""What one ring can do within the plan's aims, worked out from its measured costs.

A stream gets one token for each trip round the ring, and a trip costs every stage one turn. So the
aim for the gap between tokens limits the rows in a *car*, which is a turn in the express lane.
Prompts have a far longer allowance, and may go in the bulk lane, in turns large enough to make the
fixed cost small. A bulk turn advances one stage, so the aim for the first token sets how many of
them each stage must fit between two convoys.

A ring that stays too far behind to meet its first-token aim has no good answers left to protect. It
then stretches its aims, bit by bit, since larger cars waste less, until it keeps up or wastes
little.
"""

import math

from ringserve.head.costs import Cost, RingCosts
from ringserve.plan.schema import Limits

from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.rows import MAX_BATCH_ROWS

GAP_SHARE = 0.985
"""Streams go this much faster than the aim, which repays their first wait for a convoy."""
MARGIN_SHARE = 0.01
"""Of the gap: how long before its next departure a car should be back."""
TRANSIT_SHARE = 0.67
"""Of the first token's allowance: the most that a prompt may spend on its way round."""
EFFICIENT = 9
"""A turn whose rows take this many times its fixed cost gains little from growing."""
FEWEST_USEFUL = 0.1
"""An aim that leaves a car's rows less than this part of its fixed cost is out of reach."""
KEPT_ROWS = 0.3
"""Queues and stalls shrink cars only this far. Smaller ones would fail the prompts as well."""
BRIEF_TURN_S, BRIEF_CARS = 0.005, 0.85
"""Turns this brief vary by a good part of their length, so that in a full ring every car would
queue. Such a ring gets only so many cars a stage."""
QUICK_LINK, SLOW_LINK = 1.0, 2.0
"""Of a stage's time for a row. Cars cannot overtake bulk on a wire, so a convoy forms only on quick
links, and breaks up on slow ones. The two are far apart since every change of pattern is costly."""
MAX_TURN_ROWS = 16 * MAX_BATCH_ROWS
MOST_LEAD_GAPS = 6
MOST_STRETCH = 6
CALM_QUEUE = 0.3
"""A wait within this share of `queue_s` starts no stretch: many prompts can still be on time."""
STRETCH_S = 10.0
"""Prompts that wait one first token's allowance longer stretch the gap e-fold in this time."""
PATIENCE = 0.5
"""How much of such stretching is held back, so that a passing burst causes none."""
CROWDED = 1.1
"""A stretched ring runs at most about 1 / CROWDED of the rows that its slowest stage could."""
BULK_BATCH_ROWS = 64
_GAIN = 0.03
_NEARLY_FULL = 0.75
_RISE, _FALL = 0.25, 0.05
"""The gains of an estimate that had better be too high than too low."""
_FIRST_HOP_S = 0.0002


class Pace:
    def __init__(self, limits: Limits, costs: RingCosts) -> None:
        self._hops_s = _FIRST_HOP_S * len(costs.stages)
        """What a trip takes beyond its turns and its rows' time on links."""
        self._clear_hops_s = self._hops_s
        """The same for a car that meets no queue."""
        self.shares_places = False
        """Another generation does, and one of the two may have a time limit to drain in."""
        self.in_convoy = False
        self._trips = self._surprises = 0
        self._slip_s = 0.0
        """What streams lose at the head: how far convoys fall behind, or the wait for a car."""
        self._bulk_delay_s = 0.0
        """How much longer than `transit_s` prompts take."""
        self._overload = -PATIENCE
        """The logarithm of the stretch, when it is positive."""
        self.update(limits, costs)

    def update(self, limits: Limits, costs: RingCosts) -> None:
        self.limits, self.costs = limits, costs
        aim_s, stretch = limits.token_gap_ms / 1000, math.exp(max(0, self._overload))
        stretched = stretch > 1
        self.gap_s, self.margin_s = aim_s * stretch, aim_s * MARGIN_SHARE
        self.most_lead_s = self.gap_s + MOST_LEAD_GAPS * aim_s
        """How far ahead of its aim a stream can get, and so the longest that it is left waiting."""
        slowest, depth = costs.slowest, len(costs.stages)
        self._row_s = max(slowest.row_s, costs.link_row_s)
        """What a row costs the slowest stage or link."""
        even_rows = math.ceil(slowest.fixed_s / self._row_s)
        queued_s = max(0, self._hops_s - self._clear_hops_s)
        clear_rows = self._rows_within(aim_s, -queued_s)
        fewest = FEWEST_USEFUL * even_rows
        in_reach = self._rows_within(aim_s, 0) >= fewest
        self.held_up = not in_reach and self._rows_within(aim_s, -self._hops_s) >= fewest
        """Only the hops put the aim out of reach, and they may mend while no car is ever full."""
        rows = max(self._rows_within(aim_s, self._slip_s), math.ceil(KEPT_ROWS * clear_rows))
        if not in_reach:
            rows = max(even_rows, MAX_BATCH_ROWS)
        efficient = min(max(EFFICIENT * even_rows, MAX_BATCH_ROWS), MAX_TURN_ROWS)
        self.rows = min(max(rows, self._rows_within(self.gap_s, self._slip_s)), efficient)
        """The most rows in a car."""
        most_link_s = (SLOW_LINK if self.in_convoy else QUICK_LINK) * slowest.row_s
        quick_links = costs.link_row_s <= most_link_s
        self.suits_convoy = in_reach and 2 * self.rows < efficient and quick_links
        self._slot_s = max(slowest.step(self.rows), self.rows * costs.link_row_s)
        self.period_s = self.period_of(self.rows)
        transit_s = limits.first_token_s * TRANSIT_SHARE * min(stretch, 2)
        periods = max(transit_s / self.period_s - 0.5, 0.01)
        self.bulk_turns = max(1, math.ceil(depth / periods - 0.2))
        self.transit_s = {
            Lane.DECODE: self.period_s,
            Lane.PREFILL: depth / self.bulk_turns * self.period_s,
        }
        """About the least time that a prompt's last row takes to go round."""
        self.bulk_batch_rows = int(BULK_BATCH_ROWS * min(stretch, 2))
        """Longer trips keep more rows in the ring, which has room for only so many batches."""
        self.bulk_window_rows = int(transit_s / self._row_s)
        trip_s, batches = self.period_s - self.margin_s, math.ceil(self.rows / MAX_BATCH_ROWS)
        # More cars, to fill the time that is lost in queues, would only lengthen those.
        clear_s = trip_s - queued_s if self.rows < efficient else trip_s
        cars = (math.ceil if stretched else math.floor)(clear_s / self._slot_s)
        most_cars = 2 * depth
        if self.rows == efficient:
            most_cars = depth + 2  # Cars that the aim does not limit grow instead, and cost less.
        elif aim_s / depth < BRIEF_TURN_S and (in_reach or self.held_up) and not stretched:
            most_cars = int(depth * BRIEF_CARS)
        self.cars = max(1, min(cars, most_cars, MAX_BATCHES_IN_FLIGHT // batches))
        """How many cars the ring holds before they queue at its slowest stage or link."""
        self._queue_s = max(0, self.cars * self._slot_s - trip_s) if stretched else 0

    def period_of(self, rows: int) -> float:
        return (
            self.costs.lap.step(rows) + rows * self.costs.links_row_s + self._hops_s + self.margin_s
        )

    def _rows_within(self, gap_s: float, slip_s: float) -> int:
        spare_s = gap_s * GAP_SHARE - slip_s - self.period_of(0)
        return int(spare_s / (self.costs.lap.row_s + self.costs.links_row_s))

    def prompt_rows_per_s(self, streams: int) -> float:
        """How fast waiting prompts could start. Streams end, so some room always comes."""
        convoy = self.convoy_rows_per_s(streams) if self.suits_convoy else 0
        return max(self.spread_rows_per_s(streams), convoy, self.spread_rows_per_s(0) / 4)

    def spread_rows_per_s(self, streams: int) -> float:
        """The prompt rows that can ride beside the streams in a ring full of cars."""
        return (self.cars * self.rows - streams) / max(self.period_s, self.cars * self._slot_s)

    def convoy_rows_per_s(self, streams: int) -> float:
        """The prompt rows that fit between convoys."""
        slowest = self.costs.slowest
        turns = max(1, streams / self.rows) + self.bulk_turns
        taken_s = turns * slowest.step(0) + streams * slowest.row_s
        return (1 - taken_s / self.period_s) / self._row_s

    def observe_trip(self, rows: int, seconds: float) -> None:
        """Take the trip of a car that no larger one held up. A pause counts for little."""
        self._trips += 1
        error_s = seconds - self._queue_s - (self.period_of(rows) - self.margin_s)
        gain, most_s = max(_GAIN, 1 / (self._trips + 1)), self.period_s / 10
        if self.costs.slow_stages and (self._queue_s or error_s > most_s):
            return  # The car has queued at that stage, which is no fault of the hops.
        self._surprises = self._surprises + 1 if abs(error_s) > most_s else 0
        if self._surprises > self.cars + 1:  # More cars than one pause could have held up.
            gain, most_s = max(gain, 1 / (self.cars + 1)), self.period_s
        clear_error_s = min(error_s + self._hops_s - self._clear_hops_s, most_s)
        clear_gain = _RISE if clear_error_s < 0 else gain / 3
        self._clear_hops_s = max(0, self._clear_hops_s + clear_error_s * clear_gain)
        self._hops_s = max(0, self._hops_s + min(error_s, most_s) * gain)

    def observe_load(self, wait_s: float, rows_a_trip: float, elapsed_s: float) -> None:
        """`rows_a_trip` is as many as the ring's cache and its limit on sessions allow."""
        first_s = self.limits.first_token_s
        calm_s = first_s if self._overload > 0 else max(first_s, CALM_QUEUE * self.limits.queue_s)
        excess = -1 if self.shares_places else max((wait_s - calm_s) / first_s, -1)
        change = min(excess if excess > 0 else 3 * excess, 4)
        # Slower streams stay longer, so stretching further would only fill the ring.
        most = CROWDED * rows_a_trip * self._row_s / (self.limits.token_gap_ms / 1000)
        overload = self._overload + change * elapsed_s / STRETCH_S
        self._overload = min(max(overload, -PATIENCE), math.log(min(max(most, 1), MOST_STRETCH)))

    def observe_transit(self, seconds: float) -> None:
        error_s = seconds - self.transit_s[Lane.PREFILL] - self._bulk_delay_s
        self._bulk_delay_s = max(0, self._bulk_delay_s + _step(min(error_s, self.period_s)))

    def likely_transit_s(self, lane: Lane) -> float:
        return self.transit_s[lane] + (self._bulk_delay_s if lane == Lane.PREFILL else 0)

    def observe_gap(self, seconds: float, rows: int, streams: int) -> None:
        """Take the mean gap that streams really had, while the largest car was of `rows`."""
        if rows < self.rows * _NEARLY_FULL:
            return  # Small cars queue in their own way, and their streams are in no danger.
        error_s = seconds - self._queue_s - self.period_of(rows) + self.margin_s - self._slip_s
        if streams > self.cars * self.rows:
            error_s = -self.gap_s  # They wait for room, which smaller cars would only take away.
        slip_s = self._slip_s + _RISE * min(
            error_s if error_s > 0 else error_s / 2, self.gap_s / 10
        )
        self._slip_s = min(max(0, slip_s), self.gap_s / 5)

    def observe_slip(self, seconds: float) -> None:
        self._slip_s += (min(max(0, seconds), self.gap_s / 5) - self._slip_s) * _GAIN


def _step(error: float) -> float:
    return error * (_RISE if error > 0 else _FALL)


def bulk_rows(cost: Cost, left_s: float, longest_s: float) -> float:
    """The rows of the next bulk turn, if `left_s` is cut into equal turns of about `longest_s`.

    A turn that ended short of the convoy would leave a remainder too small to be worth its cost.
    """
    turns = max(1, math.ceil(left_s / longest_s - 0.5))
    return (left_s / turns - cost.step(0)) / cost.row_s

"""Sizes a generation's microbatches and prefill steps from the trips that its head has timed.

The stages' costs say only how a trip changes with its rows. Its length is measured, so hops, stalls
and queues need no model, and the next trips correct any wrong estimate.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence

from ringserve.head.schedule.budget import MOST_DECODE, Budget, Load, Microbatches
from ringserve.head.schedule.costs import Cost, RingCosts, Size, size_between
from ringserve.head.session import Session
from ringserve.head.tables import Span, size_of
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, StageCost

PRESSED_AIM = 0.985
USUAL_AIM = 0.95
CONTESTED_AIM = 0.93
"""The period as a share of the inter-token target: while prompts queue for time, while none do,
and while the time that a longer one saves would only go to one tenant's flood. Streams that get
ahead of their deadlines can afford a busy spell, and free the cache sooner."""
MOST_MARGIN = 0.075
"""While streams are behind their deadlines, the period shortens by up to this share."""
BEHIND_SHARE = 0.01
MARGIN_GAIN = 1.5e-4
SETTLED_TOKENS = 40
"""The margin grows while more than `BEHIND_SHARE` of the answers of this length are behind."""
LONGEST_PERIOD = 6
"""Streams that yield to replays still get a token in so many times their target."""
WORTH_HOLDING = 1.1
"""A microbatch waits for its period only if that is so many times its trip."""
TRIP_MEMORY = 12
"""A trip is averaged over about so many periods."""
TRANSIT_GAIN = 0.1
OUTLIER = 2.2
"""A trip counts as at most so many times the usual one, since a pause says little of the next."""
STALL_SPREADS = 5
"""A trip's stalls add up to so many times its mean deviation. A link's delay does not vary."""
STEP_ROOM = 2.0
"""Prefill steps are large enough for so many times the rows that are asked for."""
_UNTIMED = RingCosts([StageCost(0, 1e-3, 1e-3, 0)], [1])


class Pace:
    def __init__(self) -> None:
        self.budget = Budget(_UNTIMED, Limits())
        self.microbatches = Microbatches(0, 0, 1)
        self.own_load = self.load = Load()
        """What decode takes when it makes room for prefill: this generation's, and all of it."""
        self.aim_s = 1.0
        """The longest period that keeps the streams on target."""
        self.step_rows = self.full_step_rows = 1.0
        """The plain rows of the next prefill step, and of the largest."""
        self.prefill_rows_per_s = 1.0
        """The plain rows that fit beside the present streams."""
        self.transit_s = 0.0
        """How long the next prefill step will take to go round."""
        self.gap_s = 0.0
        """How long a step of the decode lane has lately taken to go round."""
        self._rows = self._context = self._trip_s = self._spread_s = 0.0
        """Of the recent microbatches."""
        self._slowness = 1.0
        self._margin = 0.0
        self._left_at = deque([-math.inf], MAX_BATCHES_IN_FLIGHT)

    # Measuring

    def time_microbatch(self, size: Size, trip_s: float) -> None:
        """`size` is that of the largest in the ring, since the others wait behind that one."""
        usual_s = self._trip_s + self._known_s(size.rows, size.context) - self._known_s()
        gain = 1 / (TRIP_MEMORY * max(1, self.microbatches.number))
        if not self._trip_s or trip_s < usual_s / 2:
            gain = 1
        trip_s = min(trip_s, OUTLIER * max(usual_s, self.aim_s))
        self._spread_s += gain * (abs(trip_s - usual_s) * (gain < 1) - self._spread_s)
        self._rows += gain * (size.rows - self._rows)
        self._context += gain * (size.context - self._context)
        self._trip_s += gain * (trip_s - self._trip_s)

    def time_gap(self, trip_s: float, *, is_probe: bool) -> None:
        # A pause says nothing about the next trip, and an idle ring has few to correct it with.
        if trip_s < self.gap_s / 2 or not self.gap_s:
            self.gap_s = trip_s if is_probe else (self.gap_s + trip_s) / 2
        else:
            self.gap_s += (min(trip_s, 2 * self.gap_s) - self.gap_s) * TRANSIT_GAIN

    def _known_s(self, rows: float = 0, context: float = 0) -> float:
        costs = self.budget.costs
        return costs.trip.step(rows or self._rows) + costs.context_s * (context or self._context)

    def time_prefill(self, expected_s: float, transit_s: float) -> None:
        """`expected_s` is what the costs and the streams explain."""
        ratio = min(max(transit_s / expected_s, self._slowness / 2, 0.1), 2 * self._slowness)
        self._slowness += TRANSIT_GAIN * (ratio - self._slowness)

    def follow(self, costs: RingCosts, limits: Limits, context: float, weight: float) -> None:
        """Take the stages' newest costs, and the traffic's. See `Budget`."""
        self.budget = Budget(costs, limits)
        self.gap_s = self.gap_s or costs.trip.step(1)
        overhead_s = self._trip_s and max(0, self._trip_s - self._known_s())
        stalled_s = min(overhead_s, STALL_SPREADS * self._spread_s)
        self.budget = Budget(costs, limits, context, weight, overhead_s, self._slowness, stalled_s)

    # Decode

    def size_microbatches(
        self, streams: float, share: float, others: Sequence["Pace"], aim: float, free: float
    ) -> None:
        """`share` is below 1 if all streams must slow down, to leave the rest to prefill.

        `free` is what prefill leaves of the ring. Decode takes more only to meet its aim.
        `others` are the paces of the other heads on these devices.
        """
        budget = self.budget
        longest_s = self.aim_s = budget.target_s * min(aim, PRESSED_AIM - self._margin)
        beside = sum(each.microbatches.number * each.microbatches.rows for each in others)
        least_rows = budget.least_rows(streams + beside)
        if streams:
            yielding_s = min(budget.shortest_period_s(streams, share), LONGEST_PERIOD * longest_s)
            longest_s = max(longest_s, yielding_s, budget.shortest_period_s(streams, MOST_DECODE))
            longest_s = max(longest_s, budget.trip_s(min(streams, least_rows)))
        own = self.own_load = budget.load(streams, longest_s)
        self.load = Load(*map(sum, zip(own, *(each.own_load for each in others), strict=True)))
        spare = max(0, free - self.load.most)
        share = max(own.most + spare, 1e-9)
        self.microbatches = budget.microbatches(streams, share, longest_s, least_rows)

    def next_microbatch_at(self, ready: Iterable[Session]) -> float:
        """When the period lets another microbatch leave. Until then, prefill has the stages."""
        count, rows, _ = self.microbatches
        if not (held_s := self._held_s) or count > len(self._left_at):
            return -math.inf
        lead_s = self.budget.trip_s(rows) + (1 - CONTESTED_AIM) * self.budget.target_s
        new = (s.token_due - lead_s for s in ready if s.made == 1 and not s.tenant.is_slowed)
        return min([self._left_at[-count] + held_s, *new])

    @property
    def _held_s(self) -> float:
        """The time between a microbatch's departures, or 0 if it leaves as soon as it is back."""
        budget, (_, rows, period_s) = self.budget, self.microbatches
        if period_s < WORTH_HOLDING * budget.trip_s(rows):
            return 0
        if period_s <= self.aim_s:  # A held microbatch's trips vary, so it needs more margin.
            period_s = min(period_s, USUAL_AIM * budget.target_s)
        # Only more steps can correct an estimate, so a measured trip limits the wait.
        return min(period_s, LONGEST_PERIOD * max(budget.limits.token_gap_s, self.gap_s))

    @property
    def lap_s(self) -> float:
        """The recent inter-token latency."""
        return max(self.gap_s, self.microbatches.period_s * bool(self.microbatches.number))

    @property
    def soonest_lap_s(self) -> float:
        """It leaves the overhead out, since stages run prefill until then, and that adds to it."""
        return self._held_s or self.budget.decode.trip.step(self.microbatches.rows)

    def microbatch_left(self, streams: Sequence[Session], waited_s: float, now: float) -> None:
        self._left_at.append(now - waited_s)
        back_at = now + USUAL_AIM * self.budget.target_s
        behind = sum(s.token_due < back_at and s.ending.count > SETTLED_TOKENS for s in streams)
        margin = self._margin + MARGIN_GAIN * (behind - BEHIND_SHARE * len(streams))
        self._margin = min(max(margin, 0), MOST_MARGIN)

    def weigh(self, streams: float, context: float) -> float:
        """As how many streams of the mean context these go round, with `context` between them."""
        costs, rows = self.budget.decode, max(1, self.microbatches.rows)
        mean_s = (costs.trip.step(rows) - costs.trip.fixed_s) / rows
        more_s = (context - streams * self.budget.context) * costs.context_s
        return streams + (more_s / mean_s if mean_s else 0)

    # Prefill

    def size_prefill(self, waiting_rows: float, flying_rows: float) -> None:
        """Steps are no larger than they need be, since a small one goes round sooner."""
        budget, load = self.budget, self.load
        rows = self.full_step_rows = budget.step_rows(load)
        self.prefill_rows_per_s = budget.prefill_rows_per_s(rows, load)
        asked = max(0, waiting_rows + flying_rows)  # A running sum may be rounded to below 0.
        quickest = budget.costs.quickest_step_rows(asked)
        asked_per_s = asked / budget.limits.first_token_s
        needed = budget.step_rows_for(STEP_ROOM * asked_per_s, load) if load.stage else 0
        self.step_rows = min(rows, max(quickest, needed, budget.least_step_rows / 4, 1))
        self.transit_s = budget.transit_s(self.step_rows, load)

    # What rows cost

    @property
    def cost(self) -> Cost:
        """That of the slowest stage."""
        return self.budget.costs.dearest

    @property
    def most_rows_per_s(self) -> float:
        return self.budget.costs.most_rows_per_s

    def plain_rows(self, session: Session, start: int, end: int) -> float:
        """Of a session's positions from `start` to just before `end`."""
        cost = self.cost
        may_differ = cost.read_s or cost.attend_s or session.choice  # Admission asks this often.
        return self.plain_rows_of([(session, start, end)]) if may_differ else end - start

    def plain_rows_of(self, spans: Sequence[Span]) -> float:
        return self.cost.plain_rows(size_of(spans))

    def rows_for(self, session: Session) -> float:
        """The plain rows that a session must still send."""
        return self.plain_rows(session, max(session.sent, session.lent_rows), len(session.tokens))

    def recompute_s(self, start: int, end: int) -> float:
        """How much of the ring's time it takes to compute those positions."""
        return self.cost.plain_rows(size_between(start, end)) * self.cost.row_s

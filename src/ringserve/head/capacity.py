"""What the planner's last round means for admission, and for the order of sessions."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from ringserve.head.schedule.costs import Cost, Size, size_between
from ringserve.head.schedule.planner import RoundPlan
from ringserve.head.session import Session
from ringserve.head.tables import Span, size_of
from ringserve.protocol.ring import Lane
from ringserve.rows import MAX_SESSIONS

LATE_QUEUES = 4.0
"""A late prompt lets others pass for so many times `queue_s`. A queue of `queue_s` that never
clears, as with clients that each wait for their answers, then makes one prompt in so many late."""
LEAST_ROOM = 0.1
"""The share of the bottleneck's rate at which waiting prompts are taken to move, at least."""


@dataclass(slots=True)
class Capacity:
    """What a ring can do now. Its rows are as dear as those that wait, on average."""

    prefill_rows_per_s: float = 1
    """With the present streams. It is never 0."""
    transit_s: dict[Lane, float] = field(default_factory=lambda: dict.fromkeys(Lane, 0))
    """How long a prompt's last row takes to go round."""
    inter_token_s: float = 1
    """How far a stream's deadline moves with each token."""
    plan: RoundPlan | None = None
    spare_rows_per_s: float = 0
    """The prefill that no client of any generation wants."""
    late_s: float = 0
    """For how long a late prompt lets others pass."""
    cost: Cost = field(default_factory=Cost)
    """That of the slowest stage."""
    weight: float = 1
    """How many plain rows one of its rows is."""

    def follow(self, plan: RoundPlan, waiting_rows: float, weight: float = 1) -> None:
        """`waiting_rows` are plain rows."""
        self.cost, self.weight = plan.conditions.costs.dearest, weight
        self.prefill_rows_per_s = max(plan.fullest.prefill_rows_per_s, _least_room(plan)) / weight
        self.transit_s = {
            Lane.DECODE: plan.layout.period_s,
            Lane.PREFILL: plan.transit_s(plan.step_s(waiting_rows)) + plan.prefill_delay_s,
        }
        if plan.layout.mixed:
            self.transit_s[Lane.PREFILL] = plan.layout.period_s
        self.inter_token_s = plan.gap_s
        self.plan = plan
        wanted = plan.prefill_rows_per_s + waiting_rows / plan.conditions.limits.first_token_s
        spare = 0 if plan.crowded else max(0, plan.fullest.prefill_rows_per_s - wanted)
        self.spare_rows_per_s = spare / weight
        self.late_s = LATE_QUEUES * plan.conditions.limits.queue_s

    def plain_rows(self, session: Session, start: int, end: int) -> float:
        """Of a session's positions from `start` to just before `end`."""
        cost = self.cost
        may_differ = cost.read_s or cost.attend_s or session.choice  # Admission asks this often.
        return self.plain_rows_of([(session, start, end)]) if may_differ else end - start

    def plain_rows_of(self, spans: Sequence[Span]) -> float:
        return self.cost.plain_rows(size_of(spans))

    def recompute_s(self, start: int, end: int) -> float:
        """How much of the ring's time it takes to compute those positions."""
        return self.cost.plain_rows(size_between(start, end)) * self.cost.row_s

    def rows_for(self, session: Session) -> float:
        """A session's unsent rows, as a count of rows of the average cost."""
        return self.plain_rows(session, session.sent, len(session.tokens)) / self.weight

    @property
    def round_rows(self) -> float:
        """The prefill that fits in one round."""
        return self.prefill_rows_per_s * self.inter_token_s

    @property
    def empty_round_rows(self) -> float:
        """The plain rows of prefill that would fit in a round with no streams."""
        if self.plan is None:
            return self.round_rows
        return replace(self.plan.conditions, streams=()).round_of(self.inter_token_s).prefill_rows

    @property
    def most_rows_per_s(self) -> float:
        """In plain rows."""
        return self.plan.conditions.costs.most_rows_per_s if self.plan else self.prefill_rows_per_s

    @property
    def decode_rows(self) -> float:
        """The plain rows of a round's streams, in all generations and placements on the devices."""
        if self.plan is None:
            return 0
        context = self.plan.conditions.context
        return sum(self.plan.conditions.streams) * self.cost.plain_rows(Size(1, context, context))

    def room_for_decode(self, prefill_rows_per_s: float) -> float:
        """The `decode_rows` that keep their target beside so many plain rows, or the least room."""
        if self.plan is None or not self.decode_rows:
            return MAX_SESSIONS
        beside = max(prefill_rows_per_s, _least_room(self.plan))
        return self.decode_rows * self.plan.stream_factor(beside)


def _least_room(plan: RoundPlan) -> float:
    """In rows of prefill a second. Streams end, so some room always comes."""
    return LEAST_ROOM * plan.conditions.costs.most_rows_per_s

"""What the planner's last round means for admission, and for the order of sessions."""

from dataclasses import dataclass, field

from ringserve.head.schedule.planner import RoundPlan
from ringserve.protocol.ring import Lane
from ringserve.rows import MAX_SESSIONS

LATE_QUEUES = 4.0
"""A late prompt lets others pass for so many times `queue_s`. A queue of `queue_s` that never
clears, as with clients that each wait for their answers, then makes one prompt in so many late."""
LEAST_ROOM = 0.1
"""The share of the bottleneck's rate at which waiting prompts are taken to move, at least."""


@dataclass(slots=True)
class Capacity:
    """What a ring can do now."""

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

    def follow(self, plan: RoundPlan, waiting_rows: int) -> None:
        self.prefill_rows_per_s = max(plan.fullest.prefill_rows_per_s, _least_room(plan))
        self.transit_s = {
            Lane.DECODE: plan.layout.period_s,
            Lane.PREFILL: plan.transit_s(plan.step_s(waiting_rows)) + plan.prefill_delay_s,
        }
        if plan.layout.mixed:
            self.transit_s[Lane.PREFILL] = plan.layout.period_s
        self.inter_token_s = plan.gap_s
        self.plan = plan
        wanted = plan.prefill_rows_per_s + waiting_rows / plan.conditions.limits.first_token_s
        self.spare_rows_per_s = max(0, plan.fullest.prefill_rows_per_s - wanted) * (
            not plan.crowded
        )
        self.late_s = LATE_QUEUES * plan.conditions.limits.queue_s

    @property
    def round_rows(self) -> float:
        """The prefill that fits in one round."""
        return self.prefill_rows_per_s * self.inter_token_s

    @property
    def most_rows_per_s(self) -> float:
        return self.plan.conditions.costs.most_rows_per_s if self.plan else self.prefill_rows_per_s

    @property
    def streams(self) -> int:
        """Those of all generations and placements on the devices."""
        return sum(self.plan.conditions.streams) if self.plan else 0

    def room_for_streams(self, prefill_rows_per_s: float) -> float:
        """How many streams can keep their target beside that much prefill, or the least room."""
        if self.plan is None or not self.streams:
            return MAX_SESSIONS
        beside = max(prefill_rows_per_s, _least_room(self.plan))
        return self.streams * self.plan.stream_factor(beside)


def _least_room(plan: RoundPlan) -> float:
    """In rows of prefill a second. Streams end, so some room always comes."""
    return LEAST_ROOM * plan.conditions.costs.most_rows_per_s

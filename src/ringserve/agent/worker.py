"""One stage as its agent sees it: its process, its waiting batches and its turn."""

import math
from collections import deque
from dataclasses import dataclass
from typing import Literal

from ringserve.agent.lease import Lease
from ringserve.head.core import Head
from ringserve.head.costs import Cost
from ringserve.protocol.control import StageStatus
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import LEAD_S, Batch, Lane

FIRST_BACKOFF_S, LAST_BACKOFF_S = 0.1, 10.0
STABLE_S = 30.0
"""A process that lived this long restarts without back-off."""
OVERDUE_FACTOR, MIN_OVERDUE_S, UNTIMED_OVERDUE_S = 20, 1.0, 20.0


@dataclass(frozen=True, slots=True)
class Leaving:
    """A turn that is nearly done. The agent has moved on, and only its release is still to come."""

    batches: list[Batch]
    gate: int
    took_s: float
    """From when the agent handed it over."""
    passed_on: bool


class Worker:
    def __init__(self, ring: RingId, index: int, lease: Lease, head: Head | None) -> None:
        self.ring = ring
        self.index = index
        self.lease = lease
        self.head = head
        """Where the first stage's batches come from."""
        self.life: Literal["down", "starting", "ready", "stopping"] = "down"
        self.pid: int | None = None
        self.blocks = 0
        self.start_at = 0.0
        self.age_s = 0.0
        """This and `turn_s` count the agent's ticks, so a pause of the whole host adds nothing."""
        self.failures = 0
        self.error = ""
        self.bad_model = False
        self.cost = Cost()
        self.link_row_s = 0.0
        self.queues: dict[Lane, deque[Batch]] = {lane: deque() for lane in Lane}
        self.expected = dict.fromkeys(Lane, 0)
        self.turn: list[Batch] = []
        self.phase: Literal["free", "running", "held"] = "free"
        """A `turn` in phase `free` was handed back unstarted, and runs next."""
        self.leaving: Leaving | None = None
        self.turn_s = 0.0
        self.started_at = 0.0
        self.express_due_at = math.inf
        self.expected_until = 0.0
        """The place keeps itself free for this ring's next express turn until then."""
        self._bulk_ran_at = 0.0
        self.busy = 0.0
        self.ran_s = 0.0
        self._backoff_s = 0.0

    def can_run(self, now: float) -> bool:
        if self.turn and any(batch.gate for batch in self.turn):
            return False  # The stage has waited for these rows once already.
        # Safeguard: a stage that hangs after its notice gets no turn
        if self.leaving and self.overdue_s:
            return False
        # Safeguard: no turn is handed over without a lease
        return self.life == "ready" and self.phase == "free" and self.lease.holds(now)

    @property
    def notice_s(self) -> float:
        """A short turn is not announced, since that would cost more than it saves."""
        expected_s = self.cost.of(self.turn_rows) if self.cost.row_s else 0
        return expected_s - LEAD_S if expected_s > 2 * LEAD_S else 0

    def has_turn(self, lane: Lane) -> bool:
        """Whether a whole turn has arrived. Starting on part of one would cost a second turn."""
        queue = self.queues[lane]
        return bool(queue) and len(queue) > queue[0].follows

    @property
    def bulk_waits_since(self) -> float:
        return max(self._bulk_ran_at, self.queues[Lane.BULK][0].arrived_at)

    def take_express(self) -> "Worker":
        queue = self.queues[Lane.EXPRESS]
        self.turn = [queue.popleft() for _ in range(min(len(queue), queue[0].follows + 1))]
        return self

    def take_bulk(self, rows: float, now: float) -> "Worker":
        queue, self._bulk_ran_at = self.queues[Lane.BULK], now
        while queue and queue[0].rows <= rows:
            rows -= queue[0].rows
            self.turn.append(queue.popleft())
        return self

    def start_turn(self, now: float) -> None:
        self.phase, self.turn_s, self.started_at = "running", 0, now
        last = self.turn[-1]
        if last.lane == Lane.EXPRESS:
            self.express_due_at = last.arrived_at + last.next_s
            known = last.next_s < math.inf
            self.expected_until = max(self.express_due_at, now) + last.hint.period_s if known else 0

    def forecast_s(self, batch: Batch, now: float) -> float:
        """How long after a batch that leaves now the next express turn will leave."""
        if batch.lane == Lane.BULK:
            return math.inf
        return self.express_due_at + self.cost.turn(batch.hint.car_rows) - now

    @property
    def turn_rows(self) -> int:
        return sum(batch.rows for batch in self.turn)

    @property
    def queued_rows(self) -> int:
        return sum(batch.rows for queue in self.queues.values() for batch in queue)

    @property
    def overdue_s(self) -> float:
        """How far the turn is past a large multiple of its measured cost."""
        if self.phase == "free" and not self.leaving:
            return 0
        allowed_s = UNTIMED_OVERDUE_S
        if self.cost.row_s:
            rows = self.turn_rows + sum(
                b.rows for b in (self.leaving.batches if self.leaving else ())
            )
            allowed_s = max(MIN_OVERDUE_S, OVERDUE_FACTOR * self.cost.of(rows))
        return max(0, self.turn_s - allowed_s)

    def tick(self, elapsed_s: float, now: float) -> None:
        self.age_s += elapsed_s
        # A stage that holds its output for want of a lease is not at fault.
        if self.phase != "held" or self.lease.holds(now) or self.overdue_s:
            self.turn_s += elapsed_s
        if elapsed_s:
            self.busy += (min(1, self.ran_s / elapsed_s) - self.busy) * min(1, elapsed_s)
            self.ran_s = 0

    def exited(self, now: float) -> None:
        doubled = min(max(2 * self._backoff_s, FIRST_BACKOFF_S), LAST_BACKOFF_S)
        self._backoff_s = 0 if self.age_s > STABLE_S else doubled
        self.start_at = now + self._backoff_s
        self.failures += 1
        self.error = self.error or "it was stopped"
        self.life, self.phase, self.pid, self.cost = "down", "free", None, Cost()

    def status(self, now: float) -> StageStatus:
        state: Literal["starting", "ready", "suspended", "hung", "failed", "stopping"]
        if self.life == "down":
            state = "failed" if self.failures else "starting"
        elif self.life != "ready":
            state = self.life
        elif self.overdue_s:
            state = "hung"
        else:
            state = "ready" if self.lease.holds(now) else "suspended"
        return StageStatus(
            self.ring,
            self.index,
            state,
            self.pid,
            self.queued_rows,
            round(self.busy, 3),
            self.failures,
            self.error,
            self.bad_model,
        )

"""The batches that wait for one stage, under one placement."""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import takewhile
from typing import Protocol

from ringserve.head.epoch import NewBatch
from ringserve.head.schedule.costs import growing_sizes
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.membership import Membership
from ringserve.host.agent.supervisor import FREE, StepOwner, Supervisor
from ringserve.protocol.ring import Lane


class QueueOwner(StepOwner, Protocol):
    """The placement's `Pipeline`."""

    member: Membership

    def fill(self, new: list[NewBatch], now: float) -> list[Buffer]: ...


@dataclass(slots=True)
class RoundClock:
    """What `agent.policy` remembers of the decode rounds that have passed one stage."""

    round: int = 0
    began_at: float = 0
    due_at: float = -math.inf
    """When the ring's next decode step is expected."""
    overdue_at: float = -math.inf
    prefill_ran_at: float = -math.inf


class StageQueue:
    """One queue for each lane, and a step that was handed back."""

    def __init__(self, stage: Supervisor, pipeline: QueueOwner) -> None:
        self.stage = stage
        self.pipeline = pipeline
        self.lease = pipeline.member.lease
        self.head = None if stage.index else pipeline.member.head
        """Where the batches come from, if this is a ring's first stage."""
        self.lanes: dict[Lane, deque[Buffer]] = {lane: deque() for lane in Lane}
        self.expected = dict.fromkeys(Lane, 0)
        """The number of the next batch in each lane."""
        self.handed_back: list[Buffer] = []
        """A step that the stage could not start. It runs next."""
        self.forecast = RoundClock()
        self.route = pipeline.member.ring.stage_hosts

    @property
    def waiting(self) -> list[Buffer]:
        return [*self.handed_back, *self.lanes[Lane.DECODE], *self.lanes[Lane.PREFILL]]

    def can_run(self, now: float) -> bool:
        if self.stage.state not in FREE or self.stage.overdue_s:
            return False
        if self.handed_back and any(buffer.flag for buffer in self.handed_back):
            return False  # The stage has waited in vain for these rows once already.
        # Safeguard: no step is handed out without a lease
        return self.lease.holds(now)

    def has_step(self, lane: Lane) -> bool:
        """Whether a whole step has arrived. Starting on part of one would cost a second step."""
        queue = self.lanes[lane]
        return bool(queue) and len(queue) > queue[0].batch.follows

    def take_step(self, lane: Lane) -> list[Buffer]:
        """Take the batches that the stage before ran together."""
        queue = self.lanes[lane]
        return [queue.popleft() for _ in range(queue[0].batch.follows + 1)]

    def plain_rows(self) -> Iterator[float]:
        """Of a step of the first prefill batch, then of one of the first two, and so on."""
        batches = (buffer.batch for buffer in self.lanes[Lane.PREFILL])
        return map(self.stage.cost.plain_rows, growing_sizes(batches))

    def take_prefill(self, rows: float) -> list[Buffer]:
        """Take as many whole batches as fit in so many plain rows, and one at least."""
        count = sum(1 for _ in takewhile(lambda each: each <= rows, self.plain_rows()))
        return [self.lanes[Lane.PREFILL].popleft() for _ in range(max(1, count))]

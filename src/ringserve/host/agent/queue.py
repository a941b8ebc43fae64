"""The batches that wait for one stage, under one placement."""

from collections import deque
from itertools import islice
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

    def fill(self, new: list[NewBatch], now: float) -> None: ...


class StageQueue:
    """One queue for each lane, and any step that was handed back or paused."""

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
        self.paused: list[Buffer] = []
        """A prefill step that has passed some of the stage's layers."""
        self._laps: deque[tuple[float, float]] = deque()
        """From and until when each microbatch is awaited."""

    def add(self, buffer: Buffer, now: float) -> None:
        batch, buffer.queued_at = buffer.batch, now
        self.expected[batch.lane] += 1
        self.lanes[batch.lane].append(buffer)
        if batch.lap:
            lap_s, count = batch.lap
            due_at = now + batch.due_s + lap_s
            self._laps = deque([*self._laps, (due_at, due_at + lap_s)], count)

    def awaits_decode_until(self, now: float) -> float:
        """It is 0 unless a microbatch is due. One whose streams have ended never comes."""
        return max((until for since, until in self._laps if since <= now < until), default=0)

    def has_prefill(self, now: float) -> bool:
        """Whether some runs, or waits only for its turn."""
        is_running = any(s.is_prefill and s.owner is self.pipeline for s in self.stage.all_steps)
        has_some = is_running or self.paused or self.lanes[Lane.PREFILL]
        return bool(has_some) and self.lease.holds(now) and not self.stage.overdue_s

    @property
    def waiting(self) -> list[Buffer]:
        lanes = self.lanes
        return [*self.handed_back, *self.paused, *lanes[Lane.DECODE], *lanes[Lane.PREFILL]]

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

    def first(self, lane: Lane) -> Buffer | None:
        """The first batch of the lane's next step, if that step can run."""
        if lane is Lane.PREFILL and self.paused:
            return self.paused[0]
        return self.lanes[lane][0] if self.has_step(lane) else None

    def take_prefill(self) -> list[Buffer]:
        """Take a step, with any that have caught up with it and fit in the head's size for one."""
        lane, buffers = self.lanes[Lane.PREFILL], self.take_step(Lane.PREFILL)
        while buffers[-1].batch.step_rows and self.has_step(Lane.PREFILL):
            joined = *buffers, *islice(lane, lane[0].batch.follows + 1)
            *_, size = growing_sizes(buffer.batch for buffer in joined)
            if self.stage.cost.plain_rows(size) > lane[0].batch.step_rows:
                break
            buffers += self.take_step(Lane.PREFILL)
        return buffers

"""A device slot stands for one device: a host, a ring's name and a stage's index.

- Its stages, one for each generation, run one step at a time, so two never share the device.
- The next step is handed out when the running one is nearly done, which hides the time to wake a
  stage. Ready flags keep it from starting before the device and its rows are free.
- A hung stage loses its hold on the slot, so that it cannot stop another generation.
- No step is handed out without a lease.

The slot decides only whether a step may start. Which one is for the head's `Scheduler` to say in a
ring's first slot, and for `agent.policy` in the others.
"""

import math

from ringserve.head.schedule.costs import growing_sizes
from ringserve.head.scheduler import Scheduler
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.instructions import Instruction, RunStep, WakeAt
from ringserve.host.agent.policy import Policy
from ringserve.host.agent.queue import StageQueue
from ringserve.host.agent.supervisor import ON_DEVICE, Event, State, Step, Supervisor
from ringserve.host.memory.device import Device
from ringserve.protocol.ring import LEAD_S

TIMER_ERROR_S = 0.002
"""How early a timer may fire."""


class DeviceSlot:
    def __init__(self, index: int, out: list[Instruction], device: Device) -> None:
        self.device = device
        self.stages: list[Supervisor] = []
        self.queues: list[StageQueue] = []
        """The one that has waited longest comes first."""
        self.slowdown = 1.0
        self.policy = Policy()
        self._scheduler = None if index else Scheduler()
        self._out = out
        self._wake_at = math.inf

    def start_stages(self, now: float) -> None:
        """Those with kept memory go first, since only then does the device know what is free."""
        for stage in sorted(self.stages, key=lambda each: not self.device.keeps(each.memory)):
            stage.start_if_due(now)

    def dispatch(self, now: float) -> None:
        """Start a step, if the device is free and a stage has one to run."""
        for stage in self.stages:
            if stage.state in ON_DEVICE and not stage.overdue_s:
                return
        ready = [queue for queue in self.queues if queue.can_run(now)]
        if not ready:
            return
        finishing = {
            stage: stage.steps[0].flag
            for stage in self.stages
            if stage.state is State.FINISHING and not stage.overdue_s
        }
        for queue in ready:
            if queue.handed_back:
                if not finishing:
                    self._start(queue, queue.handed_back, finishing, now)
                    queue.handed_back = []
                return
        if self._scheduler:
            choice = self._from_heads(self._scheduler, ready, now)
        else:
            choice = self.policy.choose(ready, now)
        if choice:
            self._start(*choice, finishing, now)
        else:
            self._sleep_until((self._scheduler or self.policy).wake_at, now)

    def wake(self, now: float) -> None:
        # A timer that a later one has replaced must not set another, or they would pile up.
        if now >= self._wake_at - TIMER_ERROR_S:
            self._wake_at = math.inf
        self.dispatch(now)

    def _start(
        self, queue: StageQueue, buffers: list[Buffer], finishing: dict[Supervisor, int], now: float
    ) -> None:
        stage = queue.stage
        *_, size = growing_sizes(buffer.batch for buffer in buffers)
        step = Step(queue.pipeline, buffers, size, now)
        stage.happen(Event.STEP)
        stage.steps.append(step)
        # A stage keeps its own steps apart by itself.
        after = {flag for other, flag in finishing.items() if other is not stage}
        after.update(buffer.flag for buffer in buffers if buffer.flag)
        # A short step is not announced, since that would cost more than it saves.
        expected_s = stage.cost.of(step.size) if stage.cost.row_s else 0
        notice_s = expected_s - LEAD_S if expected_s > 2 * LEAD_S else 0
        ring = stage.ring_id.unplaced
        self._out.append(
            RunStep(ring, stage.index, buffers, self.slowdown, sorted(after), notice_s)
        )
        self.queues.remove(queue)
        self.queues.append(queue)

    def _sleep_until(self, time: float, now: float) -> None:
        if now < time < self._wake_at:
            self._wake_at = time
            self._out.append(WakeAt(time))

    def _from_heads(
        self, scheduler: Scheduler, ready: list[StageQueue], now: float
    ) -> tuple[StageQueue, list[Buffer]] | None:
        new = scheduler.next_step([queue.head for queue in ready if queue.head], now)
        if not new:
            return None
        ring = new[0][0].ring
        queue = next(queue for queue in ready if queue.pipeline.member.id == ring)
        return queue, queue.pipeline.fill(new, now)

    def check_invariants(self) -> None:
        assert self.stages, "a device slot has no stage"
        assert all(queue.stage in self.stages for queue in self.queues), "a queue has no stage"

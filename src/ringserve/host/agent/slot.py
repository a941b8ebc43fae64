"""A device slot stands for one device: a host, a ring's name and a stage's index.

- Its stages, one for each generation, run one step at a time, so two never share the device.
- The next step is handed out when the running one is nearly done, which hides the time to wake a
  stage. Ready flags keep it from starting before the device and its rows are free.
- A hung stage loses its hold on the slot, so that it cannot stop another generation.
- No step is handed out without a lease.

In a ring's first slot, the head's `Scheduler` fills the queues. Every slot then chooses alike:

1. A probe, or prefill that decode has kept out for several inter-token targets. It does not pause.
2. The oldest decode step. A running prefill step pauses for it after its present layer.
3. The oldest prefill step, once the device is idle. Until then another decode step may follow.
"""

import math

from ringserve.head.schedule.costs import growing_sizes
from ringserve.head.scheduler import Scheduler
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.instructions import Instruction, PauseStep, RunStep, WakeAt
from ringserve.host.agent.queue import StageQueue
from ringserve.host.agent.supervisor import ON_DEVICE, Event, State, Step, Supervisor
from ringserve.host.memory.device import Device
from ringserve.protocol.ring import LEAD_S, Lane

TIMER_ERROR_S = 0.002
"""How early a timer may fire."""
STARVED_TARGETS = 3


class DeviceSlot:
    def __init__(self, index: int, out: list[Instruction], device: Device) -> None:
        self.device = device
        self.stages: list[Supervisor] = []
        self.queues: list[StageQueue] = []
        """The one whose last step is oldest comes first."""
        self.slowdown = 1.0
        self.prefill_ran_at = -math.inf
        self._scheduler = None if index else Scheduler()
        self._out = out
        self._wake_at = math.inf

    @property
    def awaits_news(self) -> bool:
        return any(queue.handed_back for queue in self.queues)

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
        finishing = [
            stage for stage in self.stages if stage.state is State.FINISHING and not stage.overdue_s
        ]
        for queue in ready:
            if queue.handed_back:
                if not finishing:
                    buffers, queue.handed_back = queue.handed_back, []
                    self._start(queue, buffers, finishing, now)
                return
        if self._scheduler and not any(lane for queue in ready for lane in queue.lanes.values()):
            may_prefill = not finishing or self._is_starved(ready[0], -math.inf, now)
            may_prefill &= not (_has_prefill(finishing) or _oldest(ready, Lane.PREFILL))
            self._ask_heads(self._scheduler, ready, may_prefill, now)
        decode, prefill = _oldest(ready, Lane.DECODE), _oldest(ready, Lane.PREFILL)
        if prefill and not _has_prefill(finishing):
            queue, first = prefill
            may_pause = not (decode or finishing or first.batch.probe)
            if may_pause or first.batch.probe or self._is_starved(queue, first.queued_at, now):
                resumes = bool(queue.paused)
                buffers, queue.paused = queue.paused or queue.take_prefill(), []
                self._start(queue, buffers, finishing, now, may_pause, resumes)
                return
        if decode:
            self._start(decode[0], decode[0].take_step(Lane.DECODE), finishing, now)

    def wake(self, now: float) -> None:
        # A timer that a later one has replaced must not set another, or they would pile up.
        if now >= self._wake_at - TIMER_ERROR_S:
            self._wake_at = math.inf
        self.dispatch(now)

    def _start(
        self,
        queue: StageQueue,
        buffers: list[Buffer],
        finishing: list[Supervisor],
        now: float,
        may_pause: bool = False,
        resumes: bool = False,
    ) -> None:
        stage = queue.stage
        *_, size = growing_sizes(buffer.batch for buffer in buffers)
        after = {buffer.flag for buffer in buffers if buffer.flag}
        for other in finishing:
            if other.steps[0].may_pause:
                self._out.append(PauseStep(other.ring_id.unplaced, other.index))
            if other is not stage:  # A stage keeps its own steps apart by itself.
                after.add(other.steps[0].flag)
        # A short step is not announced or paused, since that would cost more than it saves.
        expected_s = stage.cost.of(size) if stage.cost.row_s else 0
        notice_s = expected_s - LEAD_S if expected_s > (1 if may_pause else 2) * LEAD_S else 0
        may_pause &= notice_s > 0
        stage.happen(Event.STEP)
        stage.steps.append(
            Step(queue.pipeline, buffers, size, now, may_pause=may_pause, resumes=resumes)
        )
        where = stage.ring_id.unplaced, stage.index
        self._out.append(
            RunStep(*where, buffers, self.slowdown, sorted(after), notice_s, may_pause, resumes)
        )
        self.queues.remove(queue)
        self.queues.append(queue)

    def _is_starved(self, queue: StageQueue, queued_at: float, now: float) -> bool:
        waited_s = now - max(queued_at, self.prefill_ran_at)
        return waited_s > STARVED_TARGETS * queue.stage.load.plan.limits.token_gap_s

    def _ask_heads(
        self, scheduler: Scheduler, ready: list[StageQueue], may_prefill: bool, now: float
    ) -> None:
        heads = [queue.head for queue in ready if queue.head]
        if new := scheduler.next_step(heads, now, may_prefill):
            ring = new[0][0].ring
            next(each for each in ready if each.pipeline.member.id == ring).pipeline.fill(new, now)
        elif now < scheduler.wake_at < self._wake_at:
            self._wake_at = scheduler.wake_at
            self._out.append(WakeAt(self._wake_at))

    def check_invariants(self) -> None:
        assert self.stages, "a device slot has no stage"
        assert all(queue.stage in self.stages for queue in self.queues), "a queue has no stage"


def _oldest(queues: list[StageQueue], lane: Lane) -> tuple[StageQueue, Buffer] | None:
    firsts = ((queue, first) for queue in queues if (first := queue.first(lane)))
    return min(firsts, key=lambda pair: pair[1].queued_at, default=None)


def _has_prefill(stages: list[Supervisor]) -> bool:
    return any(stage.steps[0].is_prefill for stage in stages)

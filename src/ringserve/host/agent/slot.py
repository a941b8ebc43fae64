"""A device slot stands for one device: a host, a ring's name and a stage's index.

- Its stages, one for each generation, run one step at a time, so two never share the device.
- The next step is handed out when the running one is nearly done, which hides the time to wake a
  stage. Ready flags keep it from starting before the device and its rows are free.
- A hung stage loses its hold on the slot, so that it cannot stop another generation.
- No step is handed out without a lease.

In a ring's first slot, the head's `Scheduler` fills the queues. Every slot then chooses alike:

1. A probe, or prefill that decode has kept out for several inter-token targets. It does not pause.
2. The oldest decode step.
3. The oldest prefill step, as the slot's one background step. Its stage pauses and resumes it for
   that stage's own decode steps, and hands it back for another generation's. Once it is nearly
   done, the head makes the next, and the same stage may be given that.

Stages of one slow layer cannot pause. A microbatch that found a prefill step running would trail it
round the ring, so there no prefill starts while one is due back.
"""

import math

from ringserve.head.schedule.costs import growing_sizes
from ringserve.head.scheduler import Scheduler
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.instructions import BackgroundFlags, Instruction, RunStep, WakeAt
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

    def has_strangers(self, head: str, now: float) -> bool:
        """Whether prefill from a head on another host than this one waits or runs here."""
        return any(q.pipeline.member.ring.head != head and q.has_prefill(now) for q in self.queues)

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
        busy = [stage for stage in self.stages if _is_busy(stage)]
        for queue in ready:
            if queue.handed_back:
                if not any(stage.steps for stage in busy):
                    buffers, queue.handed_back = queue.handed_back, []
                    self._start(queue, buffers, busy, now)
                return
        running = [step for stage in busy for step in stage.all_steps if step.is_prefill]
        has_prefill = not all(step.is_ending for step in running)
        if self._scheduler and not any(queue.lanes[Lane.DECODE] for queue in ready):
            may_prefill = bool(running) or not busy or self._is_starved(ready[0], -math.inf, now)
            may_prefill &= not (has_prefill or _oldest(ready, Lane.PREFILL))
            self._ask_heads(self._scheduler, ready, may_prefill, now)
        decode = _oldest(ready, Lane.DECODE)
        if not has_prefill and (prefill := _oldest(ready, Lane.PREFILL)):
            queue, first = prefill
            may_pause = not (decode or first.batch.probe) and busy in ([], [queue.stage])
            may_pause &= not (running and any(each.flag for each in queue.waiting))
            starts_at = now + LEAD_S * bool(busy)
            if may_pause and (until := max(each.awaits_decode_until(starts_at) for each in ready)):
                may_pause = False
                self._wake(until + TIMER_ERROR_S, now)
            is_urgent = first.batch.probe or self._is_starved(queue, first.queued_at, now)
            if may_pause or (is_urgent and not running):
                resumes = bool(queue.paused)
                buffers, queue.paused = queue.paused or queue.take_prefill(), []
                self._start(queue, buffers, busy, now, may_pause, resumes)
                return
        if decode:
            self._start(decode[0], decode[0].take_step(Lane.DECODE), busy, now)

    def wake(self, now: float) -> None:
        # A timer that a later one has replaced must not set another, or they would pile up.
        if now >= self._wake_at - TIMER_ERROR_S:
            self._wake_at = math.inf
        self.dispatch(now)

    def _start(
        self,
        queue: StageQueue,
        buffers: list[Buffer],
        busy: list[Supervisor],
        now: float,
        may_pause: bool = False,
        resumes: bool = False,
    ) -> None:
        stage = queue.stage
        *_, size = growing_sizes(buffer.batch for buffer in buffers)
        step = Step(queue.pipeline, buffers, size, now, resumes=resumes)
        after = {buffer.flag for buffer in buffers if buffer.flag}
        order = RunStep(stage.ring_id.unplaced, stage.index, buffers, self.slowdown, [], 0)
        order.resumes = resumes
        if after:
            order.rows_due_at = buffers[-1].queued_at + buffers[-1].batch.due_s
        for other in busy:
            if other is not stage:  # A stage keeps its own steps apart by itself.
                after.update(each.flag for each in other.steps)
                order.stops += tuple(s.background for s in other.background if s.background)
        order.after = sorted(after)
        # A short step is not announced or paused, since that would cost more than it saves.
        expected_s = stage.cost.of(size) if stage.cost.row_s else 0
        if may_pause and (stage.background or (expected_s > LEAD_S and not after)):
            order.follows = stage.background[-1].background if stage.background else None
            order.notice_s = max(0, expected_s - LEAD_S)
            order.background = step.background = BackgroundFlags()
            order.starved_s = _starved_s(queue)
            stage.background.append(step)
        else:
            if expected_s > LEAD_S / 2:
                order.lead_s = step.lead_s = min(LEAD_S, 0.9 * expected_s)
                order.notice_s = expected_s - order.lead_s
            order.is_passed_on = not step.is_prefill and stage.index + 1 < len(stage.ring.stages)
            # The head's prefill, and another generation's, start only on an idle device.
            order.tells_idle = bool(self._scheduler) or len(self.stages) > 1
            stage.happen(Event.STEP)
            stage.steps.append(step)
        self._out.append(order)
        self.queues.remove(queue)
        self.queues.append(queue)

    def _is_starved(self, queue: StageQueue, queued_at: float, now: float) -> bool:
        return now - max(queued_at, self.prefill_ran_at) > _starved_s(queue)

    def _ask_heads(
        self, scheduler: Scheduler, ready: list[StageQueue], may_prefill: bool, now: float
    ) -> None:
        heads = [queue.head for queue in ready if queue.head]
        if new := scheduler.next_step(heads, now, may_prefill):
            ring = new[0][0].ring
            next(each for each in ready if each.pipeline.member.id == ring).pipeline.fill(new, now)
        else:
            self._wake(scheduler.wake_at, now)

    def _wake(self, at: float, now: float) -> None:
        if now < at < self._wake_at:
            self._wake_at = at
            self._out.append(WakeAt(at))

    def check_invariants(self) -> None:
        assert self.stages, "a device slot has no stage"
        assert all(queue.stage in self.stages for queue in self.queues), "a queue has no stage"


def _oldest(queues: list[StageQueue], lane: Lane) -> tuple[StageQueue, Buffer] | None:
    firsts = ((queue, first) for queue in queues if (first := queue.first(lane)))
    return min(firsts, key=lambda pair: pair[1].queued_at, default=None)


def _is_busy(stage: Supervisor) -> bool:
    """For a stage that is not `ON_DEVICE`: whether it is finishing, or has a background step."""
    has_step = stage.state is State.FINISHING or (stage.background and stage.state is State.IDLE)
    return bool(has_step) and not stage.overdue_s


def _starved_s(queue: StageQueue) -> float:
    return STARVED_TARGETS * queue.stage.load.plan.limits.token_gap_s

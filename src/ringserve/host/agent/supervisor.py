"""The life of one stage process, as its agent sees it. `LIFE` is the whole of it.

- A process belongs to a generation, some layers and a device, and not to a placement. So it keeps
  its weights when another host of its ring is replaced.
- A process starts only once the one before it has exited, so a device never holds two copies.
  It also waits until its device has room.
- A process that fails, or hangs, is killed and started again: at once the first time, and then
  after a back-off. What was measured of its cost stays. A crash on a request's rows adds no
  back-off, or that request's client could keep the ring down for all.
- Time is counted in the agent's ticks, so a pause of the whole host makes no stage overdue.
- Nor does a wait for a processor: a stage feels a shortage long before its idle agent does.
- A process that a signal has stopped is not killed as hung. Just before that, it is continued.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal, Protocol

from msgspec.structs import replace

from ringserve.backends.interface import DAMAGED_WEIGHTS
from ringserve.head.schedule.costs import Cost, Size
from ringserve.head.schedule.learning import LearntCost
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.instructions import (
    BackgroundFlags,
    Instruction,
    KillStage,
    MoveBlocks,
    ResizeCache,
    StartStage,
)
from ringserve.host.health.usual import Usual
from ringserve.host.memory.device import Allocation, Device
from ringserve.host.memory.tiers import Holding
from ringserve.host.stage.messages import (
    Done,
    Failed,
    Moved,
    NearlyDone,
    NotStarted,
    Ready,
    Resize,
    Trim,
)
from ringserve.host.stage.seals import Seals, seals_bytes
from ringserve.protocol.control import Load, StageStatus
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.ring import CALIBRATING_BATCHES, CacheSize, Lane
from ringserve.rows import PROBE_ROWS, blocks_for, cache_blocks

FIRST_BACKOFF_S = 0.1
LAST_BACKOFF_S = 10.0
STABLE_S = 30.0
"""A process that lived this long restarts without back-off."""
OVERDUE_FACTOR = 20
"""A step is overdue after this many times its measured cost, and `MIN_OVERDUE_S` at least."""
MIN_OVERDUE_S = 1.0
UNTIMED_OVERDUE_S = 20.0
MAX_EXCUSED_S = 9.0
"""Of one step's waits for a processor. A stage that spins on a busy host must still be found."""
NEARLY_HUNG_S = 1.0
"""More than one tick can count for."""
STALL_FACTOR = 3
MIN_STALL_S = 0.025
"""A step has stood still if it took `STALL_FACTOR` times its cost, and this much more."""
MAX_STALL_S = 0.25
"""No step counts for more, so that a few long pauses are not taken for a stutter."""


class State(Enum):
    DOWN = auto()
    LOADING = auto()
    IDLE = auto()
    RUNNING = auto()
    FINISHING = auto()
    """Its step is nearly done, so its device slot may hand out the next one."""
    RUNNING_AHEAD = auto()
    """It is finishing one step, and has been given the next."""
    HELD = auto()
    """Its step is done, and the output waits for a lease."""
    HELD_AHEAD = auto()
    STOPPING = auto()
    """It has been killed, and will be started again."""
    RETIRING = auto()
    """It has been killed for good."""
    GONE = auto()


class Event(Enum):
    START = auto()
    LOADED = auto()
    STEP = auto()
    NEARLY_DONE = auto()
    HELD = auto()
    DONE = auto()
    NOT_STARTED = auto()
    FAULT = auto()
    EXIT = auto()
    ASSIGN = auto()
    RETIRE = auto()


_ENDINGS = {Event.FAULT: State.STOPPING, Event.RETIRE: State.RETIRING, Event.EXIT: State.DOWN}
LIFE: dict[State, dict[Event, State]] = {
    State.DOWN: {Event.START: State.LOADING, Event.RETIRE: State.GONE},
    State.LOADING: {Event.LOADED: State.IDLE, **_ENDINGS},
    State.IDLE: {Event.STEP: State.RUNNING, **_ENDINGS},
    State.RUNNING: {
        Event.NEARLY_DONE: State.FINISHING,
        Event.HELD: State.HELD,
        Event.DONE: State.IDLE,
        Event.NOT_STARTED: State.IDLE,
        **_ENDINGS,
    },
    State.FINISHING: {
        Event.STEP: State.RUNNING_AHEAD,
        Event.HELD: State.HELD,
        Event.DONE: State.IDLE,
        **_ENDINGS,
    },
    State.RUNNING_AHEAD: {Event.HELD: State.HELD_AHEAD, Event.DONE: State.RUNNING, **_ENDINGS},
    State.HELD: {Event.DONE: State.IDLE, **_ENDINGS},
    State.HELD_AHEAD: {Event.DONE: State.RUNNING, **_ENDINGS},
    State.STOPPING: {Event.RETIRE: State.RETIRING, Event.EXIT: State.DOWN},
    State.RETIRING: {Event.ASSIGN: State.STOPPING, Event.EXIT: State.GONE},
    State.GONE: {},
}
"""An event that a state does not list is a bug, and stops the agent."""

STEPS_HELD = {
    State.IDLE: 0,
    State.RUNNING: 1,
    State.FINISHING: 1,
    State.HELD: 1,
    State.RUNNING_AHEAD: 2,
    State.HELD_AHEAD: 2,
}
"""The states of a loaded stage, and how many steps it has been given in each."""
FREE = (State.IDLE, State.FINISHING)
ON_DEVICE = (State.RUNNING, State.RUNNING_AHEAD)
HOLDING = (State.HELD, State.HELD_AHEAD)
KILLED = (State.STOPPING, State.RETIRING)


class StepOwner(Protocol):
    """Whoever hears a stage's answer to a step."""

    def step_answered(
        self, stage: Supervisor, step: Step, answer: Done | NearlyDone | NotStarted, now: float
    ) -> None: ...


@dataclass(slots=True)
class Step:
    """One forward pass over some batches, from when it is handed out until the stage answers."""

    owner: StepOwner
    buffers: list[Buffer]
    size: Size
    given_at: float
    flag: int = 0
    """Once it is nearly done, the ready flag that its stage will set."""
    freed_at: float = 0
    """When it left its device slot free."""
    passed_on: bool = False
    """Its buffers have gone to their next owner, ahead of their rows."""
    lead_s: float = 0
    """How long before its end it is announced."""
    background: BackgroundFlags | None = None
    is_ending: bool = False
    """It is a background step that is nearly done, so the next may be handed out."""
    resumes: bool = False

    @property
    def is_prefill(self) -> bool:
        return self.buffers[0].batch.lane is Lane.PREFILL


class Supervisor:
    """Keeps one stage's process running, and times its steps."""

    def __init__(
        self,
        ring_id: RingId,
        load: Load,
        ring: Ring,
        index: int,
        out: list[Instruction],
        usual: Usual,
        device: Device,
    ) -> None:
        self.ring_id = ring_id
        """With the newest placement that has named this stage."""
        self.load = load
        self.ring = ring
        self.index = index
        self.state = State.DOWN
        self.steps: deque[Step] = deque()
        self.background: deque[Step] = deque()
        """The prefill step that it runs between those, and any next one. `LIFE` ignores them."""
        self.overdue_s = 0.0
        self.cost = LearntCost()
        self._layers_cost = LearntCost()
        """Without logits and sampling. Those follow the traffic, and only the last stage has them,
        so they would single its host out as slow."""
        self._usual = usual
        self.blocks = cache_blocks(load.plan.limits.cache_rows)
        stage = StartStage(load, ring, index, self.blocks).stage_id
        self.memory = Allocation.of(stage, load.pin.sizes or None)
        self._device = device
        self.tier = Holding()
        self.on_moved: Callable[[Moved], None] | None = None
        """Takes the answer to the `Move` that the stage has, if it has one."""
        self.pid: int | None = None
        self.seals = Seals(bytearray(seals_bytes(0)))
        """Those of its process's cache. They count only while it is `loaded`."""
        """Whether its process gives its output a checksum."""
        self.error = ""
        self.awaits_weights = False
        """Its start has no deadline while its host fetches them, which may take any time."""
        self._out = out
        self._bad_model = self._crashed_on_rows = False
        self._failures = 0
        self._start_at = 0.0
        self._backoff_s = 0.0
        """Before the next start but one."""
        self._age_s = 0.0
        self._silent_s = 0.0
        """Since it was last given a step, or answered one."""
        self._excused_s = 0.0
        """How much of that silence it has waited for a processor."""
        self._processor_s = 0.0
        self._granted_s = math.inf
        """The processor time that it got since the last tick, if it wants more."""
        self._timed = False
        self._busy = 0.0
        self._ran_s = 0.0
        self._stalled_s = 0.0

    @property
    def loaded(self) -> bool:
        return self.state in STEPS_HELD

    @property
    def all_steps(self) -> list[Step]:
        return [*self.steps, *self.background]

    def fatal_step(self, failure: Failed) -> Step | None:
        """The step of clients' rows that it was computing, if it has crashed in one."""
        index = self.seals.computing.item() - 1 if failure.is_crash and self.loaded else None
        steps = (each for each in self.all_steps if not each.buffers[0].batch.probe)
        return next((each for each in steps if each.buffers[0].index == index), None)

    @property
    def is_silent(self) -> bool:
        return self._silent_s > 0

    @property
    def is_nearly_hung(self) -> bool:
        return self.overdue_s > max(0, self.load.plan.limits.hung_s - NEARLY_HUNG_S)

    def was_continued(self) -> None:
        """Its silence was a pause, so its step has its whole time again."""
        self._silent_s = self.overdue_s = 0

    def happen(self, event: Event) -> None:
        self.state = LIFE[self.state][event]
        # Were a held stage still overdue, no heartbeat could bring the lease that it waits for.
        if event is not Event.NEARLY_DONE:
            self._silent_s = 0
            self.overdue_s = 0

    def end_background(self) -> Step:
        self._silent_s = self.overdue_s = 0
        return self.background.popleft()

    def assign(self, ring_id: RingId, load: Load, ring: Ring) -> None:
        self.ring_id = ring_id
        self.load = load
        self.ring = ring
        self.memory.leaving = False
        if self.state is State.RETIRING:
            self.happen(Event.ASSIGN)

    def retire(self) -> None:
        if self.state is State.RETIRING:
            return
        has_process = self.state is not State.DOWN
        self.happen(Event.RETIRE)
        self.memory.leaving = True
        if has_process:
            # Safeguard: a retired ring's stages are killed
            self._out.append(KillStage(self.ring_id.unplaced, self.index))

    def start_if_due(self, now: float) -> None:
        memory = self.memory
        saved = blocks_for(self.load.plan.limits.mirrored_rows)
        is_due = self.state is State.DOWN and now >= self._start_at
        if is_due and self._device.admit(memory, saved, now):
            self.happen(Event.START)
            self._age_s = 0
            assert memory.copy
            room = self.blocks, self.blocks - (memory.blocks or 0), memory.copy
            self._out.append(StartStage(self.load, self.ring, self.index, *room))

    def follow(self, placement: int, size: CacheSize) -> CacheSize:
        """Have the stage hold the blocks that its head wants, and add its device's quota."""
        memory = self.memory
        released = size.released
        if not self.loaded or (size.epoch, size.number) < memory.heard.get(placement, (0, 0)):
            return replace(size, followed=False)
        memory.heard[placement] = size.epoch, size.number
        memory.demand = size.demand or memory.demand
        if released is not None:
            self._resize(released)
        so_far = size.quota, size.most_quota, size.most_held
        quota, most, held = map(min, self._device.quota(memory), so_far)
        followed = size.followed and released is not None and released == memory.released
        return replace(size, quota=quota, most_quota=most, most_held=held, followed=followed)

    def empty_cache(self) -> None:
        """Release every block but the probes'. The caller has closed the stage's epochs."""
        bits = (1 << self.blocks) - (1 << blocks_for(PROBE_ROWS))
        self._resize(bits.to_bytes(-(-self.blocks // 8), "little"))

    def _resize(self, released: bytes) -> None:
        is_new = released != self.memory.released and self.memory.resizing is None
        if is_new and self._device.resize(self.memory, released):
            self._out.append(ResizeCache(self.ring_id.unplaced, self.index, Resize(released)))

    def has_loaded(self, ready: Ready) -> None:
        self.happen(Event.LOADED)
        self.memory.ready(ready.layout, ready.lacks)
        self.tier.size, state = ready.tier
        self.tier.heard(state)
        self.error = ""
        self._bad_model = False

    def copied_by(self, blocks: int, now: float) -> float:
        """Book the device's time to copy so many blocks, and return when that is over."""
        device = self._device
        device.copies_end_at = max(now, device.copies_end_at) + blocks * self.tier.size.copy_s
        return device.copies_end_at

    def trim_tier(self) -> None:
        """Give back what the host no longer grants, where no head can order that."""
        if self.tier.held > self.tier.granted and not self.on_moved:
            self.on_moved = lambda _: None
            self._out.append(MoveBlocks(self.ring_id.unplaced, self.index, Trim(self.tier.granted)))

    def has_moved(self, answer: Moved) -> None:
        assert self.on_moved
        self.on_moved(answer)
        self.on_moved = None
        self.tier.heard(answer)

    def has_resized(self) -> None:
        self.memory.resized()
        self._silent_s = self.overdue_s = 0

    def fault(self, error: str, bad_model: bool = False, *, on_rows: bool = False) -> None:
        self.happen(Event.FAULT)
        self.error = error
        self._bad_model, self._crashed_on_rows = bad_model, on_rows
        self._out.append(KillStage(self.ring_id.unplaced, self.index))

    def lose_weights(self) -> None:
        """Another stage has found their shared copy damaged, and the keeper has dropped it."""
        if self.state is State.DOWN:
            self._device.ended(self.memory)
        elif self.state not in KILLED:
            self.fault(DAMAGED_WEIGHTS)

    def exited(self, now: float) -> None:
        self.happen(Event.EXIT)
        self._device.ended(self.memory)
        self.tier.ended(is_kept=self.memory.copy is not None)
        self.on_moved = None
        if self._age_s > STABLE_S:
            self._backoff_s = 0
        # Wrong weights are not tried again at once, so that a status can show the failure.
        wait_s = max(self._backoff_s, FIRST_BACKOFF_S * self._bad_model)
        if not self._crashed_on_rows:
            self._backoff_s = min(max(2 * wait_s, FIRST_BACKOFF_S), LAST_BACKOFF_S)
        self._start_at = now + wait_s * (not self._crashed_on_rows)
        self._crashed_on_rows = False
        self._failures += 1
        self.error = self.error or "it was stopped"
        self.pid = None
        self.seals = Seals(bytearray(seals_bytes(0)))
        self.start_if_due(now)

    def recall_cost(self, fixed_s: float, row_s: float, handover_s: float, *more: float) -> None:
        """Take what an earlier agent had measured. `more` is the rest of `Cost.terms`."""
        if row_s and not self.cost.row_s:
            for cost in (self.cost, self._layers_cost):
                cost.start_from(Cost(fixed_s, row_s, *more))
            self.cost.handover_s = handover_s
            self._timed = True

    def time_step(self, step: Step, done: Done) -> None:
        first = step.buffers[0].batch
        seconds = done.seconds
        layers_s = max(seconds - done.sampling_s, 1e-6)
        # A stop that the layers' time cannot hold fell within experts.
        hidden_s = max(0, done.stopped_s - layers_s)
        ran_s = max(seconds - hidden_s, layers_s)
        if not first.probe or first.number >= CALIBRATING_BATCHES:
            self._timed = self.cost.row_s > 0
        if self._timed:
            # A prompt's steps differ too much with its length for one to be called late.
            if first.lane is Lane.DECODE:
                self._stalled_s += max(
                    _stall_s(done.late_s + layers_s, self._layers_cost.of(step.size)),
                    hidden_s and _stall_s(seconds, max(ran_s, self.cost.of(step.size))),
                )
            # The layers bear only their share of it, or a small loss would seem a great one.
            layers_s *= 1 + hidden_s / ran_s
            unscored = step.size._replace(scored=0)  # Scores must not excuse layers that are slow.
            is_last = self.index == len(self.ring.stages) - 1
            self.cost.observe(step.size if is_last else unscored, seconds)
            self._layers_cost.observe(unscored, layers_s)
        else:
            self.cost.calibrate(step.size.rows, seconds)
            self._layers_cost.calibrate(step.size.rows, layers_s)
        # Running ahead hides a longer step's handover. If one shows, it is a stall or a wait.
        if not (step.background or step.resumes or step.lead_s):
            self.cost.observe_handover(step.freed_at - step.given_at - seconds)
        self._ran_s += seconds
        if self.cost.row_s:
            self._failures = 0

    def scheduled(self, processor_s: float, is_runnable: bool) -> None:
        """Take the kernel's view before a tick. Its count of waits lacks the one under way."""
        self._granted_s = max(0, processor_s - self._processor_s) if is_runnable else math.inf
        self._processor_s = processor_s

    def tick(self, elapsed_s: float, leased: bool) -> str:
        """Let time pass. If the process has hung, say how."""
        self._age_s += 0 if self.awaits_weights else elapsed_s
        if elapsed_s:
            self._busy += (min(1, self._ran_s / elapsed_s) - self._busy) * min(1, elapsed_s)
            self._ran_s = 0
        if self.loaded and leased and self.cost.row_s:
            self._usual.tick(elapsed_s, self._layers_cost.of(Size(PROBE_ROWS)))
        plan = self.load.plan
        if self.state is State.LOADING:
            too_long = self._age_s > plan.reload.place_s + 2 * self.load.pin.load_s
            return "the stage hung while it started" if too_long else ""
        # A stage that holds its output for want of a lease is not at fault.
        excused = self.state in HOLDING and not leased and not self.overdue_s
        if self.loaded and (self.all_steps or self.memory.resizing is not None) and not excused:
            earlier_s = self._excused_s if self._silent_s else 0
            self._excused_s = min(earlier_s + max(0, elapsed_s - self._granted_s), MAX_EXCUSED_S)
            self._silent_s += elapsed_s
            self.overdue_s = max(0, self._silent_s - self._excused_s - self._allowed_s())
        return "the stage hung on a batch" if self.overdue_s > plan.limits.hung_s else ""

    def _allowed_s(self) -> float:
        if not self.cost.row_s:
            return UNTIMED_OVERDUE_S
        cost_s = sum(self.cost.of(step.size) for step in self.all_steps) or self.cost.fixed_s
        return max(MIN_OVERDUE_S, OVERDUE_FACTOR * cost_s)

    def status(self, queued_rows: int, leased: bool) -> StageStatus:
        shown: Literal["starting", "ready", "suspended", "hung", "failed", "stopping"]
        if self.state in KILLED:
            shown = "stopping"
        elif self.state is State.DOWN and self._failures:
            shown = "failed"
        elif not self.loaded:
            shown = "starting"
        elif self.overdue_s:
            shown = "hung"
        else:
            shown = "ready" if leased else "suspended"
        awaits_room = self.state is State.DOWN and self.memory.lacks_room
        return StageStatus(
            self.ring_id,
            self.index,
            shown,
            self.pid,
            queued_rows,
            round(self._busy, 3),
            self._failures,
            self.error,
            self._bad_model,
            self._layers_cost.fixed_s if self.cost.row_s else 0,
            self._layers_cost.row_s,
            round(self._stalled_s, 3),
            self._usual.least,
            self._usual.age_s,
            more_costs=self._layers_cost.terms[2:],
            awaits_room=awaits_room,
            awaits_answers=awaits_room and self._device.answers_hold_room_of(self.memory),
        )

    def check_invariants(self) -> None:
        assert self.state is not State.GONE, "a stage that is gone is still supervised"
        assert len(self.background) <= 2, "a stage has more than one background step to come"
        if self.state not in KILLED:
            assert len(self.steps) == STEPS_HELD.get(self.state, 0), f"steps in {self.state}"
        if self.state in (State.FINISHING, State.RUNNING_AHEAD, State.HELD_AHEAD):
            assert self.steps[0].flag, "a stage ran ahead with no ready flag"


def wanted(stages: Iterable[Supervisor]) -> set[tuple[RingId, int]]:
    """The ring and index of each of these that the assignment still has."""
    return {
        (each.ring_id.unplaced, each.index) for each in stages if each.state is not State.RETIRING
    }


def _stall_s(seconds: float, cost_s: float) -> float:
    is_late = seconds >= max(STALL_FACTOR * cost_s, cost_s + MIN_STALL_S)
    return min(seconds - cost_s, MAX_STALL_S) if is_late else 0

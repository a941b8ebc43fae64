"""A stage process: the real step loop and the real arithmetic, with simulated I/O and time."""

import math
import types
from collections import deque
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ringserve.backends.interface import DamagedError, Layout, ModelError, Numbers, Pin, Slice
from ringserve.backends.registry import backend_named
from ringserve.head.handover import bitmap_of
from ringserve.host.agent.instructions import SetLease, StartStage
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, Touched
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.flags import PATIENCE_S, Outcome
from ringserve.host.stage.messages import (
    LATER_S,
    Done,
    Failed,
    Held,
    Move,
    Moved,
    NearlyDone,
    NotStarted,
    Order,
    Run,
    Source,
    StageMessage,
    TierSize,
)
from ringserve.host.stage.tier import Tier
from ringserve.host.stage.work import StepError
from ringserve.proof.history import StageProcess
from ringserve.proof.simulator.data_plane import SimPool
from ringserve.proof.simulator.devices import PLACE_BYTES, scribble
from ringserve.proof.simulator.flags import Flags
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Action, Process
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.tier import Direction
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS, Rows, Table

POLL_S = 0.1


@types.coroutine
def _until_woken() -> Generator[None, None, None]:
    yield


def read_weights(folder: Path, pin: Pin, layers: tuple[int, int]) -> tuple[Layout, bytearray]:
    backend = backend_named(pin.backend)
    what = folder, pin, range(layers[0], layers[1] + 1)
    layout = backend.layout(*what)
    return layout, bytearray().join(weights.pack(layout, backend.read_weights(*what)))


@dataclass
class Employer:
    """What a stage has from its present agent."""

    agent: Process
    order: StartStage
    flags: Flags
    pool: SimPool
    lease: Callable[[], SetLease]
    say: Callable[[StageMessage], None]
    hold: Callable[[int], int]
    """Take room for so many blocks, or with 0 for those to start with. Return how many."""


class Stage(Process):
    """Implements `StageIO`."""

    def __init__(
        self,
        site: Site,
        employer: Employer,
        folder: Path,
        packed: bytearray,
        blocks: Blocks,
        spilled: memoryview,
    ) -> None:
        super().__init__(site.world, employer.agent.machine)
        order = employer.order
        self.after_notice: Action | None = None
        self.tier: Tier | None = None
        self.blocks = blocks
        self.spilled = spilled
        self.failed = False
        self.on_disk: Callable[[], bool] = lambda: True
        self.has_job = False
        self._site = site
        self._employer = employer
        self._folder = folder
        self._packed = packed
        self._steps: deque[Order] = deque()
        self._unannounced = 0
        self._was_announced = False
        self._unsaid: list[StageMessage] = []
        self._step: Run | None = None
        self._background: deque[Run] = deque()
        self._unreleased: dict[int, tuple[Rows, Rows]] = {}
        """Rows reach their buffer only with the release, so whoever looks early is caught."""
        self._id = order.stage_id.ring
        self._placed = order.ring.stages[order.index]
        self.listed = StageProcess(
            self._id.generation,
            written_name(self._id.ring),
            order.index,
            self._placed.host,
            next(site.numbers),
        )
        self._layers: Slice | None = None
        self._loop: Generator[None, None, None] | None = None

    @property
    def clock(self) -> float:
        return self._employer.agent.clock

    def employ(self, employer: Employer, source: Source) -> None:
        self._employer = employer
        longest_s = 0.8 if source is Source.DISK else 0.2
        self.after(self.world.random.uniform(0.01, longest_s), lambda: self._load(employer, source))

    def orphan(self) -> None:
        if self._loop:
            self._loop.close()
        self._loop = self.after_notice = None
        self.has_job = False
        self._steps.clear()
        self._unsaid.clear()
        self._step = None
        self._background.clear()
        self._unreleased.clear()

    def _load(self, employer: Employer, source: Source) -> None:
        if not employer.agent.alive:
            return
        if source is Source.DISK and not self.on_disk():
            self.world.reached["stage waited for its weights"] += 1
            self.after(0.05, lambda: self._load(employer, source))
            return
        self.has_job = True
        held = employer.hold(0)
        self.world.reached[f"stage started from {source.value} weights"] += 1
        order = employer.order
        pin = order.load.pin
        try:
            if source is Source.DISK:
                self._packed[:] = read_weights(self._folder, pin, order.stage_id.weights.layers)[1]
            _, arrays = weights.unpack(memoryview(self._packed).toreadonly())
        except (ModelError, DamagedError) as error:
            bad_model = isinstance(error, ModelError)
            self.world.reached["other weights refused" if bad_model else "damaged weights"] += 1
            self.failed = True
            employer.say(Failed(str(error), bad_model))
            return
        self._layers = self._layers or backend_named(pin.backend).open_slice(
            self._folder,
            pin,
            self._placed.layers,
            weights=arrays,
            cache=self.blocks.planes,
            blocks=order.blocks,
            device="",
            settings={},
        )
        self.blocks.verify()
        check_weights = weights.checker(memoryview(self._packed))
        places, copy_s = order.load.plan.limits.tier_blocks, self.world.random.choice([0, 0.02])
        size = TierSize(places, len(self._placed.layers) * PLACE_BYTES, 0, True, copy_s)
        if places:
            self.tier = Tier(self.spilled, size, self.blocks, self._relink, scribble)
        core = StageCore(self._id, self._layers, check_weights, self.blocks, self, self.tier)
        self._loop = core.serve(order.blocks - held).__await__()
        self._wake()

    def _relink(self, blocks: Numbers, parents: Numbers) -> None:
        """Whatever passed its checksum must be what this stage of this generation computed."""
        self.world.reached["blocks fetched from host memory"] += bool(len(blocks))
        for data in self.blocks.memory.read(blocks):
            is_own = (self._id, self.listed.index, data.tobytes()) in self._site.computed
            self.world.require(is_own, f"{self.listed} fetched a block that it never computed")

    def _wake(self) -> None:
        """Every wait checks its own condition again, so a wake-up for no reason is harmless."""
        try:
            if self._loop:
                next(self._loop)
        except StepError as error:
            self.world.require(False, f"an agent let through what only its stage caught: {error}")

    def take(self, step: Order) -> None:
        self._steps.append(step)
        if isinstance(step, Run):
            self.world.reached["step resumed"] += step.resumes
        if isinstance(step, Move) and step.direction is Direction.FETCH:
            tell = partial(self._site.on_fetch, self._placed.host, (self._id, self.listed.index))
            self.after(self.world.random.choice([0, 0.0002]), tell)
        self.after(0.0001, self._wake)

    def owned(self) -> Iterator[tuple[RingId, bytes]]:
        """For each batch that it has yet to answer for: the seats and blocks of its rows."""
        for step in (self._step, *self._background, *self._steps):
            if isinstance(step, Run):
                for buffer, rows, _ in step.batches:
                    table = self._employer.pool.table(buffer, rows)
                    table = table[(table["session"] != 0) & (table["slot"] >= PROBE_ROWS)]
                    yield step.ring, bitmap_of(table["seat"], table["slot"] // BLOCK_ROWS)

    async def _wait(self, seconds: float, enough: Callable[[], bool] = lambda: False) -> None:
        over: list[bool] = []

        def time_out() -> None:
            if not over:
                over.append(True)
                self._wake()

        self.after(seconds, time_out)
        while not over and not enough():
            await _until_woken()
        over.append(True)

    async def next_step(self) -> Order:
        while not self._steps:
            await _until_woken()
        order = self._steps.popleft()
        if isinstance(order, Run) and order.stop:
            self._background.append(order)
            self.world.reached["background step handed out ahead"] += bool(order.follows)
        elif isinstance(order, Run):
            self._step = order
            self.world.reached["step beside a background step"] += bool(self._background)
        return order

    def has_order(self) -> bool:
        return bool(self._steps)

    async def hold_blocks(self, count: int) -> None:
        self.world.reached["cache resized"] += 1
        hold = self._employer.hold
        hold(max(hold(0), count))
        await self._wait(self.world.random.choice([0.001, 0.001, 0.05, 0.4]))
        hold(count)

    async def wait_for_flag(self, flag: int) -> bool:
        if self._employer.flags.peek(flag) is Outcome.PENDING:
            self._employer.flags.when_done(flag, lambda _: self.after(0, self._wake))
            await self._wait(
                PATIENCE_S, lambda: self._employer.flags.peek(flag) is not Outcome.PENDING
            )
        # Now and then a set flag looks void, as when a later one has taken its word.
        is_set = self._employer.flags.peek(flag) is Outcome.SET and not self.world.chance(0.01)
        self.world.reached["batch not started at an unset flag"] += not is_set
        return is_set

    async def wait_for_device(self, started: float, rows: int, slowdown: float) -> None:
        self._require_unfenced("started a batch")
        layers = getattr(self._layers, "owed_layers", len(self._placed.layers))
        seconds = layers * self._site.layer_s * (1 + rows / 100) * slowdown
        # A busy machine makes some steps far longer than others, which the costs must survive.
        seconds += self.world.random.expovariate(self.world.random.choice([1e4] * 9 + [1e2]))
        await self._wait(seconds)

    async def sleep(self) -> None:
        await self._wait(POLL_S)

    def now(self) -> float:
        return self.clock

    def lease_until(self) -> float:
        return self._employer.lease().until

    def batch(self, buffer: int, rows: int) -> tuple[Table, Rows]:
        shared = self._employer.pool.rows(buffer, rows)
        self._unreleased[buffer] = shared, shared.copy()
        return self._employer.pool.table(buffer, rows), self._unreleased[buffer][1]

    def attachment(self, buffer: int, rows: int, size: int) -> bytes:
        return self._employer.pool.attachment(buffer, rows, size)

    def record(self, table: Table) -> None:
        for data in self.blocks.memory.read(Touched.by(table).filled):
            self._site.computed.add((self._id, self.listed.index, data.tobytes()))
        self._site.usage.record(
            self.machine, self._id, self._employer.order.ring, self._employer.order.index, table
        )

    def announce(self, flag: int, at: float, lead_s: float) -> None:
        self._unannounced = flag
        self.after(at - self.clock, lambda: self._announce(flag))

    def _announce(self, flag: int) -> None:
        if flag == self._unannounced:
            self.world.reached["step announced"] += 1
            self._was_announced = True
            self.say(NearlyDone(flag))
            if action := self.after_notice:
                self.after_notice = None
                action()

    def cancel_announcement(self) -> bool:
        was_announced, self._was_announced, self._unannounced = self._was_announced, False, 0
        return was_announced

    def set_flag(self, flag: int) -> None:
        if self._step and self._step.flag == flag:
            self._release(self._step)
        self._employer.flags.set(flag)

    def stop_at(self, flag: int) -> float:
        return self._employer.flags.expected.get(flag, math.inf)

    def say_later(self, message: StageMessage) -> None:
        self.world.reached["answer said later"] += 1
        self._step = None
        self._unsaid.append(message)
        self.after(LATER_S, self._flush)

    def _flush(self) -> None:
        while self._unsaid:
            self._employer.say(self._unsaid.pop(0))

    def say(self, message: StageMessage) -> None:
        step = self._step
        if isinstance(message, Done | NotStarted) and message.is_background:
            step = self._background.popleft()
        elif isinstance(message, Done | NotStarted):
            self._step = None
        if isinstance(message, Done) and step and not message.paused:
            self._release(step)
        elif isinstance(message, Moved):
            self.world.reached["blocks that could not move"] += bool(message.failed)
        elif isinstance(message, Held):
            self.world.reached["output held for want of a lease"] += 1
        elif isinstance(message, NotStarted) and self.lease_until() <= self.clock:
            self.world.reached["batch not started for want of a lease"] += 1
        self._flush()
        self._employer.say(message)

    def _release(self, step: Run) -> None:
        self._require_unfenced("released its output")
        for buffer, _, _ in step.batches:
            shared, result = self._unreleased[buffer]
            shared[:] = result

    def _require_unfenced(self, did: str) -> None:
        """One fenced host silences the ring within a lease, as each host's own clock counts it."""
        fenced_for_s = self._site.limits.fenced_for_s(self._employer.lease().ring)
        late_s = fenced_for_s - self._employer.order.load.plan.lease_s(self._employer.order.ring)
        self.world.reached["stale rows run under a frozen clock"] += late_s > 0
        self.world.require(
            late_s <= self._employer.agent.frozen_s,
            f"{self.listed} {did} {late_s:.3f} s after its ring should have been silent",
        )

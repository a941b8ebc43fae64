"""A stage process: the real step loop and the real arithmetic, with simulated I/O and time."""

import types
from collections import deque
from collections.abc import Callable, Generator
from pathlib import Path

from ringserve.agent.instructions import SetLease, StartStage
from ringserve.backends.interface import ModelError
from ringserve.backends.registry import backend_named
from ringserve.proof.history import StageProcess
from ringserve.proof.simulator.data_plane import SimPool
from ringserve.proof.simulator.flags import Flags
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Action, Process
from ringserve.rows import Rows, Table
from ringserve.stage.core import StageCore, StepError
from ringserve.stage.flags import PATIENCE_S, Outcome
from ringserve.stage.messages import Done, Failed, Held, NearlyDone, NotStarted, Run, StageMessage
from ringserve.stage.seals import Seals, seals_bytes

POLL_S = 0.1


@types.coroutine
def _until_woken() -> Generator[None, None, None]:
    yield


class Stage(Process):
    """Implements `StageIO`."""

    def __init__(
        self,
        site: Site,
        agent: Process,
        order: StartStage,
        folder: Path,
        flags: Flags,
        pool: SimPool,
        lease: Callable[[], SetLease],
        say: Callable[[StageMessage], None],
    ) -> None:
        super().__init__(site.world, agent.machine)
        self.after_notice: Action | None = None
        self.seals = Seals(bytearray(seals_bytes(order.blocks)))
        self._site = site
        self._agent = agent
        self._order = order
        self._flags = flags
        self._pool = pool
        self._lease = lease
        self._say = say
        self._steps: deque[Run] = deque()
        self._unannounced = 0
        self._unreleased: list[tuple[Rows, Rows]] = []
        """Rows reach their buffer only with the release, so whoever looks early is caught."""
        self._id = order.load.ring_id(order.ring.name).unplaced
        self._placed = order.ring.stages[order.index]
        self.listed = StageProcess(
            self._id.generation, self._id.ring, order.index, self._placed.host, next(site.numbers)
        )
        self._loop: Generator[None, None, None] | None = None
        self.after(site.world.random.uniform(0.01, 0.8), lambda: self._load(folder))

    @property
    def clock(self) -> float:
        return self._agent.clock

    def _load(self, folder: Path) -> None:
        blocks = self._order.blocks
        pin = self._order.load.pin
        try:
            layers = backend_named(pin.backend).load(
                folder, pin, self._placed.layers, blocks=blocks, device="", settings={}
            )
        except ModelError as error:
            self.world.reached["other weights refused"] += 1
            self._say(Failed(str(error), bad_model=True))
        else:
            self._loop = StageCore(self._id, layers, self.seals, self).serve().__await__()
            self._wake()

    def _wake(self) -> None:
        """Every wait checks its own condition again, so a wake-up for no reason is harmless."""
        try:
            if self._loop:
                next(self._loop)
        except StepError as error:
            self.world.require(False, f"an agent let through what only its stage caught: {error}")

    def take(self, step: Run) -> None:
        self._steps.append(step)
        self.after(0.0001, self._wake)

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

    async def next_step(self) -> Run:
        while not self._steps:
            await _until_woken()
        return self._steps.popleft()

    async def wait_for_flag(self, flag: int) -> bool:
        if self._flags.peek(flag) is Outcome.PENDING:
            self._flags.when_done(flag, lambda _: self.after(0, self._wake))
            await self._wait(PATIENCE_S, lambda: self._flags.peek(flag) is not Outcome.PENDING)
        # Now and then a set flag looks void, as when a later one has taken its word.
        is_set = self._flags.peek(flag) is Outcome.SET and not self.world.chance(0.01)
        self.world.reached["batch not started at an unset flag"] += not is_set
        return is_set

    async def wait_for_device(self, started: float, rows: int, slowdown: float) -> None:
        self._require_unfenced("started a batch")
        seconds = len(self._placed.layers) * self._site.layer_s * (1 + rows / 100) * slowdown
        # A busy machine makes some steps far longer than others, which the costs must survive.
        seconds += self.world.random.expovariate(self.world.random.choice([1e4] * 9 + [1e2]))
        await self._wait(seconds)

    async def sleep(self) -> None:
        await self._wait(POLL_S)

    def now(self) -> float:
        return self.clock

    def lease_until(self) -> float:
        return self._lease().until

    def batch(self, buffer: int, rows: int) -> tuple[Table, Rows]:
        shared = self._pool.rows(buffer, rows)
        self._unreleased.append((shared, shared.copy()))
        return self._pool.table(buffer, rows), self._unreleased[-1][1]

    def attachment(self, buffer: int, rows: int, size: int) -> bytes:
        return self._pool.attachment(buffer, rows, size)

    def record(self, table: Table) -> None:
        self._site.usage.record(self.machine, self._id, self._order.ring, self._order.index, table)

    def announce(self, flag: int, at: float) -> None:
        self._unannounced = flag
        self.after(at - self.clock, lambda: self._announce(flag))

    def _announce(self, flag: int) -> None:
        if flag == self._unannounced:
            self.world.reached["step announced"] += 1
            self._say(NearlyDone(flag))
            if action := self.after_notice:
                self.after_notice = None
                action()

    def cancel_announcement(self) -> None:
        self._unannounced = 0

    def set_flag(self, flag: int) -> None:
        self._release()
        self._flags.set(flag)

    def say(self, message: StageMessage) -> None:
        if isinstance(message, Done):
            self._release()
        elif isinstance(message, Held):
            self.world.reached["output held for want of a lease"] += 1
        elif isinstance(message, NotStarted) and self.lease_until() <= self.clock:
            self.world.reached["batch not started for want of a lease"] += 1
        self._say(message)

    def _release(self) -> None:
        self._require_unfenced("released its output")
        while self._unreleased:
            shared, result = self._unreleased.pop()
            shared[:] = result

    def _require_unfenced(self, did: str) -> None:
        """One fenced host silences the ring within a lease, as each host's own clock counts it."""
        fenced_for_s = self._site.limits.fenced_for_s(self._lease().ring)
        late_s = fenced_for_s - self._order.load.plan.lease_s(self._order.ring)
        self.world.reached["stale rows run under a frozen clock"] += late_s > 0
        self.world.require(
            late_s <= self._agent.frozen_s,
            f"{self.listed} {did} {late_s:.3f} s after its ring should have been silent",
        )

"""Carries out the core's instructions about stage processes, and the records of their usage."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from ringserve.backends.interface import DAMAGED_CACHE, DAMAGED_WEIGHTS
from ringserve.host.agent.children import Child
from ringserve.host.agent.core import AgentCore
from ringserve.host.agent.data_plane import DataPlane
from ringserve.host.agent.instructions import (
    MoveBlocks,
    ResizeCache,
    RunStep,
    StartStage,
)
from ringserve.host.agent.keeping import Keeping, Memory
from ringserve.host.agent.pool import Pool
from ringserve.host.agent.supervisor import KILLED, wanted
from ringserve.host.keeper.holdings import ADOPT_S, Copy, StageId
from ringserve.host.stage.blocks import Blocks
from ringserve.host.stage.flags import ReadyFlags
from ringserve.host.stage.loading import map_blocks, map_read_only, read_labels
from ringserve.host.stage.messages import Failed, Launch, Ready, Source, StageMessage
from ringserve.host.stage.seals import Seals, seals_bytes
from ringserve.protocol.control import Assignment, Staging
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.handshake import Identity
from ringserve.system import clock
from ringserve.usage.record_reader import RecordReader
from ringserve.usage.reporter import Reporter
from ringserve.usage.roster import enlist
from ringserve.weights.courier import Courier

_HOW = {
    Source.DISK: "it read its weights",
    Source.STAGED: "its weights were staged",
    Source.SHARED: "its device had its weights",
    Source.KEPT: "its memory was kept",
    Source.ORPHAN: "it was adopted",
}
log = logging.getLogger(__name__)


@dataclass
class _Started:
    """One process of a stage, from `StartStage` until `stage_exited`."""

    id: StageId
    copy: Copy
    source: Source
    memory: Memory
    process: Child
    at: float = field(default_factory=clock.now)
    record: Path | None = None
    """Until it has one, it has no job."""
    blocks: Blocks | None = None
    crashed_on_rows: bool = False


class Stages:
    """The processes of this host's stages, and the shared memory of their rings."""

    def __init__(
        self,
        identity: Identity,
        core: AgentCore,
        drain: Callable[[], None],
        tasks: asyncio.TaskGroup,
        keeping: Keeping,
        reporter: Reporter,
        courier: Courier,
        flags: ReadyFlags,
        data_plane: DataPlane,
    ) -> None:
        self.pools: dict[RingId, Pool] = {}
        self.saved: Callable[[RingId, int], int | None] = lambda ring, index: None
        """Gives a file of saved `Blocks`, if any, from which a stage's fresh cache is to start."""
        self.stopping = False
        """The agent is about to exit, so no stage starts again."""
        self._identity = identity
        self._core = core
        self._drain = drain
        self._tasks = tasks
        self._keeping = keeping
        core.use_kept(keeping.holdings.usable)
        self._reporter = reporter
        self._courier = courier
        self._flags = flags
        self._data_plane = data_plane
        self._started: dict[tuple[RingId, int], _Started] = {}
        self._unsaved: set[tuple[RingId, int]] = set()
        """Stages that have found their cache damaged. Their `saved` blocks may be the cause."""
        self._staging: dict[int, Staging] = {}
        """By generation."""

    def blocks(self, ring: RingId, index: int) -> Blocks | None:
        """A read-only view of the KV cache of a stage that is ready."""
        started = self._started.get((ring, index))
        return started.blocks if started else None

    def cache_descriptor(self, ring: RingId, index: int) -> int:
        return self._started[ring, index].memory.cache.number

    def assigned(self, known: Assignment) -> None:
        """The core has taken an assignment, and has asked for the stages that are new in it."""
        if not self.stopping:
            loads = [each.load for each in known.loads]
            stages = [s for ring in self._core.rings.values() for s in ring.stages.values()]
            # Staged weights and parked processes stay for the stages that still wait for room.
            waiting = {each.load.generation for each in stages if each.memory.lacks_room}
            staging = {each.load.generation: each for each in known.staging}
            self._staging = {n: each for n, each in self._staging.items() if n in waiting} | staging
            self._keeping.assign(wanted(stages), loads, list(self._staging.values()))

    def tick(self) -> None:
        for stage, kept in self._keeping.holdings.kept.items():
            if self.blocks(stage.ring, stage.index):
                kept.note.remember(self._core.rings[stage.ring].stages[stage.index].cost)
        if (known := self._core.known) and len(self._staging) > len(known.staging):
            self.assigned(known)
        self._keeping.tick()

    def close_ring(self, ring: RingId) -> None:
        self.pools.pop(ring, None)
        self._unsaved = {each for each in self._unsaved if each[0] != ring}
        self._data_plane.close(ring)
        self._reporter.ring_closed(ring)

    def start(self, order: StartStage) -> None:
        if self.stopping:
            return
        stage = order.stage_id
        try:
            self.pools[stage.ring] = self._data_plane.open(stage.ring, order.load.pin.row_bytes)
            started = _Started(stage, order.copy, *self._keeping.take(stage))
        except OSError as error:
            asyncio.get_running_loop().call_soon(self._give_up, stage, error)
            return
        if kept := self._keeping.holdings.kept.get(stage):
            self._core.rings[stage.ring].stages[stage.index].recall_cost(*kept.note.cost)
        self._started[stage.ring, stage.index] = started
        self._tasks.create_task(self._launch(order, started))

    def kill(self, ring: RingId, index: int) -> None:
        if started := self._started.get((ring, index)):
            started.process.kill()
            if not started.record:  # A slow fetch must not keep it from ending.
                asyncio.get_running_loop().call_soon(self._exited, started)

    def run(self, order: RunStep) -> None:
        step = order.for_stage(self._flags, clock.now())
        self._started[order.ring, order.index].process.send(step)

    def tell(self, order: ResizeCache | MoveBlocks) -> None:
        self._started[order.ring, order.index].process.send(order.order)

    async def _launch(self, order: StartStage, started: _Started) -> None:
        stage = started.id
        plan, layers = order.load.plan, order.ring.stages[order.index].layers
        if started.source is Source.DISK:
            supervisor = self._core.rings[stage.ring].stages[stage.index]
            supervisor.awaits_weights = True
            await self._courier.folder(plan, order.load.pin, layers)
            supervisor.awaits_weights = False
            if not self._is_current(started):
                return
        record: RecordReader | None = None
        try:
            if self._is_current(started) and not started.process.is_over:
                record = self._reporter.new_record(stage.ring, order.ring, stage.index)
                if started.source is Source.ORPHAN:
                    # It may see an earlier sandbox's mounts, and no link can cross to those.
                    enlist(record.path, record.mapping.fileno())
                self._employ(order, started, record.mapping.fileno())
                started.record = record.path
                return
        except OSError as error:
            if self._is_current(started):
                self._said(started, Failed(f"cannot start the stage: {error}"))
        if record:
            self._reporter.close(record.path)
        self._exited(started)

    def _employ(self, order: StartStage, started: _Started, record: int) -> None:
        stage = started.id
        plan = order.load.plan
        memory = started.memory
        layers = order.ring.stages[order.index].layers
        folder = self._courier.folder_now(plan, order.load.pin, layers)
        job = Launch(
            self._identity.cluster.id,
            self._identity.name,
            stage.ring,
            stage.index,
            str(folder or self._courier.own_folder(plan)),
            order.load.pin,
            stage.weights.layers,
            stage.device,
            stage.blocks,
            plan.settings,
            started.source,
            order.lacks,
            plan.limits.tier_blocks,
        )
        shared = [self.pools[stage.ring].descriptor, self._flags.descriptor, record]
        shared += memory.weights.number, memory.cache.number, memory.claim.number
        is_fresh = started.source not in (Source.KEPT, Source.ORPHAN)
        is_trusted = (stage.ring, stage.index) not in self._unsaved
        if is_fresh and is_trusted and (saved := self.saved(stage.ring, stage.index)) is not None:
            shared.append(saved)
        seals = Seals(map_read_only(memory.cache.number, seals_bytes(stage.blocks)))
        started.process.employ(
            job,
            shared,
            lambda pid: self._core.stage_spawned(stage.ring, stage.index, pid, seals),
            lambda message: self._said(started, self._heed(order, message)),
            lambda: self._exited(started),
        )
        if started.source is Source.ORPHAN:
            asyncio.get_running_loop().call_later(ADOPT_S, started.process.kill_if_deaf)

    def _heed(self, order: StartStage, message: StageMessage) -> StageMessage:
        if isinstance(message, Failed) and message.bad_model:
            load, layers = order.load, order.ring.stages[order.index].layers
            cause = self._courier.stock.failure(load.plan.model, load.pin, layers)
            self._courier.doubt(load.pin)
            return replace(message, error=cause or message.error)
        return message

    def _is_current(self, started: _Started) -> bool:
        return self._started.get((started.id.ring, started.id.index)) is started

    def _said(self, started: _Started, message: StageMessage) -> None:
        stage = started.id
        if isinstance(message, Ready) and (layout := message.layout):
            cache = started.memory.cache.number, layout, stage.blocks
            tier = self._core.rings[stage.ring].stages[stage.index].tier
            try:
                started.blocks = map_blocks(*cache)
                tier.labels = read_labels(*cache, message.tier[0].places)
            except OSError as error:
                message = Failed(f"cannot start the stage: {error}")
            else:
                self._keeping.ready(stage, started.memory, started.process, layout, started.copy)
                generation, name = stage.ring.generation, written_name(stage.ring.ring)
                fields = {"generation": generation, "ring": name, "stage": stage.index}
                took = clock.now() - started.at, _HOW[started.source]
                log.info("a stage is ready after %.2f s: %s", *took, extra=fields)
        if isinstance(message, Failed):
            self._failed(started, message)
        self._core.stage_said(stage.ring, stage.index, message, clock.now())
        self._drain()

    def _failed(self, started: _Started, failure: Failed) -> None:
        stage = started.id
        supervisor = self._core.rings[stage.ring].stages[stage.index]
        started.crashed_on_rows = supervisor.fatal_step(failure) is not None
        if failure.error == DAMAGED_WEIGHTS and supervisor.state not in KILLED:
            self._keeping.holdings.doubt(stage, started.copy)
        if failure.error == DAMAGED_CACHE:
            self._unsaved.add((stage.ring, stage.index))

    def _exited(self, started: _Started) -> None:
        if not self._is_current(started):
            return
        stage = started.id
        del self._started[stage.ring, stage.index]
        if started.record:
            self._reporter.close(started.record)
        self._keeping.ended(stage, started.memory, started.process, started.crashed_on_rows)
        self._core.stage_exited(stage.ring, stage.index, clock.now())
        self._drain()

    def _give_up(self, stage: StageId, error: OSError) -> None:
        failure = Failed(f"cannot start the stage: {error}")
        self._core.stage_said(stage.ring, stage.index, failure, clock.now())
        self._core.stage_exited(stage.ring, stage.index, clock.now())
        self._drain()

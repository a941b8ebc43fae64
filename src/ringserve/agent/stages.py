"""Carries out the core's instructions about stage processes, and the records of their usage."""

import asyncio
import logging
import mmap
from collections.abc import Callable
from pathlib import Path

import numpy as np

from ringserve import clock
from ringserve.agent.children import Child, Children
from ringserve.agent.core import AgentCore
from ringserve.agent.data_plane import DataPlane
from ringserve.agent.instructions import RecordReturned, RunStep, StartStage
from ringserve.agent.pool import Pool
from ringserve.plan.schema import Ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.rows import ENTRY
from ringserve.stage.flags import ReadyFlags
from ringserve.stage.linux import memory_file
from ringserve.stage.messages import Failed, Launch, StageMessage
from ringserve.stage.seals import Seals, seals_bytes
from ringserve.usage.record import Record
from ringserve.usage.reporter import Reporter

log = logging.getLogger(__name__)


class Stages:
    def __init__(
        self,
        identity: Identity,
        core: AgentCore,
        drain: Callable[[], None],
        children: Children,
        reporter: Reporter,
        model_root: Path | None,
        flags: ReadyFlags,
        data_plane: DataPlane,
    ) -> None:
        self._identity = identity
        self._core = core
        self._drain = drain
        self._children = children
        self._reporter = reporter
        self._model_root = model_root
        self.pools: dict[RingId, Pool] = {}
        self._flags = flags
        self._data_plane = data_plane
        self._running: dict[tuple[RingId, int], Child] = {}
        self._returns: dict[RingId, tuple[Path, Record]] = {}

    def _open_returns(self, ring_id: RingId, ring: Ring) -> None:
        if ring.second_recorder == self._identity.name and ring_id not in self._returns:
            path = self._reporter.open(ring_id, ring, len(ring.stages) - 1)
            try:
                self._returns[ring_id] = path, Record(path)
            except OSError:
                self._reporter.close(path)
                raise

    def close_ring(self, ring: RingId) -> None:
        self.pools.pop(ring, None)
        self._data_plane.close(ring)
        if returns := self._returns.pop(ring, None):
            self._reporter.close(returns[0])

    def record_returned(self, order: RecordReturned) -> None:
        try:
            self._open_returns(order.ring, order.placement)  # A move may have brought it this job.
        except OSError as error:
            log.warning("cannot keep a second record of the last stage's rows: %s", error)
        if returns := self._returns.get(order.ring):
            for table in order.tables:
                returns[1].add(np.frombuffer(table, ENTRY))

    async def shut_down(self) -> None:
        """Kill every stage, and then mark their usage as whole."""
        while self._running:
            for child in self._running.values():
                child.kill()
            await asyncio.sleep(0.005)
        for ring in list(self._returns):
            self.close_ring(ring)
        await self._reporter.flush()

    def start(self, order: StartStage) -> None:
        load = order.load
        index = order.index
        stage = order.ring.stages[index]
        ring = load.ring_id(order.ring.name).unplaced
        record: Path | None = None

        def said(message: StageMessage) -> None:
            self._core.stage_said(ring, index, message, clock.now())
            self._drain()

        def exited() -> None:
            self._running.pop((ring, index), None)
            if record:
                self._reporter.close(record)
            self._core.stage_exited(ring, index, clock.now())
            self._drain()

        def spawned(pid: int) -> None:
            self._core.stage_spawned(ring, index, pid, seals)

        try:
            self.pools[ring] = self._data_plane.open(ring, load.pin.row_bytes)
            self._open_returns(ring, order.ring)
            record = self._reporter.open(ring, order.ring, index)
            job = Launch(
                self._identity.cluster.id,
                self._identity.name,
                ring,
                index,
                str(load.plan.model_folder(self._model_root)),
                load.pin,
                (stage.first_layer, stage.last_layer),
                stage.device,
                order.blocks,
                load.plan.settings,
                str(record),
            )
            with open(memory_file("ringserve-seals"), "r+b") as file:
                file.truncate(seals_bytes(order.blocks))
                seals = Seals(memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)))
                shared = (self.pools[ring].descriptor, self._flags.descriptor, file.fileno())
                child = self._children.spawn(job, shared, spawned, said, exited)
            self._running[ring, index] = child
        except OSError as error:
            loop = asyncio.get_running_loop()
            loop.call_soon(said, Failed(f"cannot start the stage: {error}"))
            loop.call_soon(exited)

    def kill(self, ring: RingId, index: int) -> None:
        if child := self._running.get((ring, index)):
            child.kill()

    def run(self, order: RunStep) -> None:
        self._running[order.ring, order.index].send(order.for_stage(self._flags.new))

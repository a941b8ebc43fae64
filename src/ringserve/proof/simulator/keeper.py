"""A host's kept memory and staged weights: the real decisions, on real bytes.

Now and then a process that dies damages the memory that it leaves.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ringserve.backends.interface import ModelError
from ringserve.host.keeper.holdings import ORPHAN_S, Holdings, StageId, WeightsId
from ringserve.host.keeper.staging import Shelf
from ringserve.host.stage.messages import Failed, Source
from ringserve.host.stage.seals import seals_bytes
from ringserve.proof.simulator.devices import Taken
from ringserve.proof.simulator.stage import Stage, read_weights
from ringserve.proof.simulator.world import Action, Process, World
from ringserve.protocol.control import Load
from ringserve.protocol.plan.schema import Plan

DAMAGE_SHARE = 0.5


@dataclass
class Memory:
    """One stage's weights and KV cache, and the process that has them."""

    weights: bytearray
    cache: bytearray
    taken: Taken
    process: Stage | None = None
    shares_weights: bool = False

    def abandon(self) -> None:
        if self.process:
            self.process.world.reached["stale orphan dropped"] += 1
            self.process.kill()


class Keeper:
    """The memory that outlives an agent. The next agent on the host inherits it."""

    def __init__(self, world: World, earlier: "Keeper | None") -> None:
        self.holdings: Holdings[Memory] = Holdings(Memory.abandon)
        self.shelf: Shelf[bytearray] = Shelf()
        self.memo = b""
        self._world = world
        self._died_at = world.now
        if earlier:
            for kept in earlier.holdings.kept.values():
                self.holdings.inherit(kept.note, kept.memory)
            for held in earlier.shelf.kept.values():
                self.shelf.inherit(held.note, held.memory)
            if world.now - earlier._died_at >= ORPHAN_S:
                self.holdings.drop_inherited()
                self.shelf.drop_inherited()
            if self.holdings.kept:
                self.memo = earlier.memo

    def take(self, stage: StageId, size: int) -> tuple[Source, Memory]:
        if kept := self.holdings.claim(stage):
            return Source.ORPHAN if kept.memory.process else Source.KEPT, kept.memory
        if alike := self.holdings.usable(stage):
            other = self.holdings.kept[alike.id].memory
            source, weights, other.shares_weights = Source.SHARED, other.weights, True
        elif staged := self.shelf.kept.get(stage.weights):
            source, weights = Source.STAGED, staged.memory.copy()
        else:
            source, weights = Source.DISK, bytearray()
        first, last = stage.weights.layers
        taken = Taken(weights, range(first, last + 1))
        return source, Memory(weights, bytearray(size), taken, None, source is Source.SHARED)

    def ended(self, stage: StageId, memory: Memory, failed: bool) -> None:
        memory.process = None
        self.holdings.ended(stage, failed, self._world.now)
        if failed:
            self.shelf.doubt(stage.weights)
        if stage in self.holdings.kept:
            self._damage(stage, memory)

    def agent_died(self) -> None:
        self._died_at = self._world.now
        for kept in self.holdings.kept.values():
            self._damage(kept.note.id, kept.memory)
        for held in self.shelf.kept.values():
            if self._world.chance(DAMAGE_SHARE / 10):
                self.flip(held.memory)

    def read_more(
        self,
        agent: Process,
        folder: Callable[[Plan], Path],
        on_disk: Callable[[WeightsId, Load], bool],
        changed: Action,
    ) -> None:
        def finish(weights: WeightsId, load: Load) -> None:
            try:
                read = read_weights(folder(load.plan), load.pin, weights.layers)
                self.shelf.read_ended(weights, read, self._world.now)
            except ModelError as error:
                self.shelf.read_ended(weights, Failed(str(error), bad_model=True), self._world.now)
            self.read_more(agent, folder, on_disk, changed)
            changed()

        def begin(weights: WeightsId, load: Load) -> None:
            agent.after(self._world.random.uniform(0.01, 0.8), lambda: finish(weights, load))

        while weights := self.shelf.next_read(self._world.now, on_disk):
            begin(weights, self.shelf.wanted[weights])

    def _damage(self, stage: StageId, memory: Memory) -> None:
        if self._world.chance(DAMAGE_SHARE):
            self._world.reached["kept memory damaged"] += 1
            # A damaged stamp already fails the survey, so only sound seals test the checksums.
            contents = memoryview(memory.cache)[seals_bytes(stage.blocks) :]
            parts = [memoryview(memory.weights), memoryview(memory.cache), contents]
            # Weights are mapped read-only, so no stage's end may disturb one that shares them.
            [victim] = self._world.random.choices(parts, [not memory.shares_weights, 3, 6])
            self.flip(victim, self._world.random.choice([1, 30, 300]))

    def flip(self, memory: bytearray | memoryview, bits: int = 1) -> None:
        """Flip random bits of non-zero bytes, since most of a cache is empty."""
        random = self._world.random
        if len(in_use := np.flatnonzero(np.frombuffer(memory, np.uint8))):
            for _ in range(bits):
                memory[in_use[random.randrange(len(in_use))]] ^= 1 << random.randrange(8)

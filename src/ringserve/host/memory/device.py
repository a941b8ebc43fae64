"""One device's budget: which stage may start, and how large each generation's cache may be.

- Memory counts from the moment that a stage is told to take it, until the stage has said that it
  gave it up, or has ended and left nothing kept. So the device is never overfull, whatever is late.
- A stage starts only when its weights fit. Until then their room comes off the others' quotas.
- Stages with equal weights share one copy of them, so the second waits for the first to load.
- The device only states a quota, and the head chooses what to release. A ring that has long been
  down has no head to ask, so it loses its whole cache to a generation that lacks room.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from ringserve.backends.interface import Layout, Sizes
from ringserve.host.keeper.holdings import Copy, StageId, StageNote
from ringserve.host.memory.quotas import Cache, most, split
from ringserve.host.stage.seals import PROBE_BLOCKS
from ringserve.protocol.control import DeviceStatus
from ringserve.protocol.ring import Demand, Need
from ringserve.rows import BLOCK_ROWS

Usable = Callable[[StageId], StageNote | None]
"""`Holdings.usable`."""
UP_S = 2.0
"""Rings on the same hosts come back within this time of each other."""


@dataclass(eq=False)
class Allocation:
    """What one stage holds of its device, from one process to the next."""

    stage: StageId
    sizes: Sizes | None = None
    """None if its plan has no `device_gb`."""
    weight_bytes: int = 0
    block_bytes: int = 0
    """With no `sizes`, these two are 0 or a guess until the stage has been ready."""
    copy: Copy | None = None
    """Which copy of the weights the stage uses, or None while it holds nothing."""
    blocks: int | None = 0
    """The cache's size. It is None for an earlier agent's stage, until that stage reports it."""
    released: bytes | None = None
    """The blocks that have no memory, if the stage is known to have all the others."""
    resizing: bytes | None = None
    """What `released` will be when the stage has answered."""
    demand: Demand = ()
    heard: dict[int, tuple[int, int]] = field(default_factory=dict)
    """For each placement, the epoch and number of its newest `CacheSize`."""
    leaving: bool = False
    down_s: float = 0
    """The time since a head last served on the stage."""
    up_s: float = 0
    lacks_room: bool = False
    shares: bool = False
    """The stage waits to start, and will use another's copy of the weights."""

    @staticmethod
    def of(stage: StageId, sizes: Sizes | None) -> "Allocation":
        made = Allocation(stage, sizes)
        made.measure_by(sizes)
        return made

    def measure_by(self, sizes: Sizes | None) -> None:
        if sizes and not self.block_bytes:
            first, last = self.stage.weights.layers
            self.weight_bytes, self.block_bytes = sizes.of(range(first, last + 1))

    def blocks_without(self, released: bytes) -> int:
        return self.stage.blocks - int.from_bytes(released).bit_count()

    def ready(self, layout: Layout | None, lacks: int) -> None:
        if layout and not self.sizes:
            self.weight_bytes, self.block_bytes = layout.weight_bytes, layout.block_bytes
        self.blocks = self.stage.blocks - lacks
        self.released = None if lacks else b""

    def tick(self, elapsed_s: float) -> None:
        self.down_s += elapsed_s
        self.up_s = self.up_s + elapsed_s if self.down_s < UP_S / 2 else 0

    def resized(self) -> None:
        assert self.resizing is not None
        self.blocks = self.blocks_without(self.resizing)
        self.released, self.resizing = self.resizing, None


class Device:
    def __init__(self, usable: Usable) -> None:
        self._usable = usable
        self.allocations: list[Allocation] = []
        self.copies_end_at = 0.0
        """When a simulated device will have made the copies that its stages have been asked for."""

    @property
    def budget_bytes(self) -> int:
        """The least that a plan says the device has, or 0 for no limit."""
        return min((each.sizes.device_bytes for each in self.allocations if each.sizes), default=0)

    @property
    def weight_bytes(self) -> int:
        return _weight_bytes(self.allocations)

    @property
    def cache_bytes(self) -> int:
        return sum((each.blocks or 0) * each.block_bytes for each in self.allocations)

    def status(self, ring: str, index: int) -> DeviceStatus:
        rows = {
            each.stage.ring.generation: max(0, (each.blocks or 0) - PROBE_BLOCKS) * BLOCK_ROWS
            for each in self.allocations
        }
        held = self.weight_bytes, self.cache_bytes
        return DeviceStatus(ring, index, self.budget_bytes or None, *held, rows)

    def keeps(self, allocation: Allocation) -> bool:
        """Whether the keeper holds this stage's own memory."""
        kept = self._usable(allocation.stage)
        return kept is not None and kept.id == allocation.stage

    def admit(self, new: Allocation, saved_blocks: int, now: float) -> bool:
        """Give a stage room to start, if there is any.

        On a device with a limit, a new cache gets room only for the blocks that a mirror may have
        saved. Its head asks for the rest, since a cache that has no head could give nothing back.
        """
        # A plan with no `device_gb` is taken to be like the others, as in `plan.fit`.
        sizes = next((each.sizes for each in self.allocations if each.sizes), None)
        for each in self.allocations:
            each.measure_by(sizes)
        new.lacks_room = False
        kept = self._usable(new.stage)
        if kept and self.keeps(new):
            if new.copy is None:
                new.copy, new.blocks = kept.copy, None
            return True
        blocks = new.stage.blocks
        if self.budget_bytes and new.block_bytes:
            present = {(each.stage.weights, each.stage.device) for each in self._staying()}
            is_coming = not kept and (new.stage.weights, new.stage.device) in present
            new.shares = is_coming or kept is not None
            room = self._free_bytes() - (0 if kept else new.weight_bytes)
            new.lacks_room = is_coming or room < PROBE_BLOCKS * new.block_bytes
            if new.lacks_room:
                return False
            others = [each for each in self._awaited() if each is not new]
            room = (room - sum(map(_least_bytes, others))) // (1 + len(others))
            blocks = min(
                blocks, PROBE_BLOCKS + saved_blocks, max(PROBE_BLOCKS, room // new.block_bytes)
            )
        new.copy = kept.copy if kept else (new.stage.ring.generation, now)
        new.blocks = blocks
        return True

    def answers_hold_room_of(self, new: Allocation) -> bool:
        """Whether a stage will have its room once enough running answers have ended."""
        awaited = self._awaited()
        held = sum(e.demand[Need.GROWTH] * e.block_bytes for e in self._staying() if e.demand)
        return new in awaited and held + sum(map(_least_bytes, awaited)) > self._room_bytes()

    def ended(self, old: Allocation) -> None:
        """A stage's process has gone."""
        old.released = old.resizing = None
        if not self.keeps(old):
            old.copy, old.blocks = None, 0

    def quota(self, asker: Allocation) -> tuple[int, int, int]:
        """The three limits of `CacheSize`. A quota counts only room that the others have left."""
        sharers = [each for each in self._staying() if each.block_bytes]
        if not self.budget_bytes or asker not in sharers:
            return (asker.stage.blocks,) * 3
        room = self._room_bytes() - sum(map(_least_bytes, self._awaited()))
        caches = [Cache(e.demand, e.block_bytes, e.stage.blocks - PROBE_BLOCKS) for e in sharers]
        index = sharers.index(asker)
        share = PROBE_BLOCKS + split(room, caches)[index]
        others = (each for each in sharers if each is not asker and each.demand)
        left = self._room_bytes() - sum(e.demand[Need.SHARES] * e.block_bytes for e in others)
        return (
            min(share, self._most_blocks(asker)),
            PROBE_BLOCKS + most(room, caches, index),
            PROBE_BLOCKS + max(0, left) // asker.block_bytes,
        )

    def resize(self, asker: Allocation, released: bytes) -> bool:
        """Whether a stage may be told to hold all its blocks but these."""
        blocks = asker.blocks_without(released)
        if blocks > self._most_blocks(asker):
            return False
        asker.blocks = max(asker.blocks or 0, blocks)
        asker.released, asker.resizing = None, released
        return True

    def must_forfeit(self, holder: Allocation, longest_down_s: float) -> bool:
        """Whether a cache is to be emptied, since its ring is down and another needs the room."""
        if holder.down_s < longest_down_s or (holder.blocks == PROBE_BLOCKS and not holder.demand):
            return False
        is_wanted = bool(self.budget_bytes and self._awaited()) or any(
            each.up_s > UP_S and each.blocks != each.stage.blocks for each in self._staying()
        )
        if is_wanted:
            holder.demand = ()
        return is_wanted

    def _most_blocks(self, asker: Allocation) -> int:
        if not (self.budget_bytes and asker.block_bytes):
            return asker.stage.blocks
        spare = self._free_bytes() - sum(map(_least_bytes, self._awaited()))
        return (asker.blocks or 0) + max(0, spare) // asker.block_bytes

    def _free_bytes(self) -> int:
        if any(each.blocks is None for each in self.allocations):
            return 0
        return self.budget_bytes - self.weight_bytes - self.cache_bytes

    def _staying(self) -> list[Allocation]:
        return [each for each in self.allocations if each.copy and not each.leaving]

    def _room_bytes(self) -> int:
        """What would be free if every cache that stays were empty."""
        staying = self._staying()
        probes = PROBE_BLOCKS * sum(each.block_bytes for each in staying)
        return self.budget_bytes - _weight_bytes(staying) - probes

    def _awaited(self) -> list[Allocation]:
        """The stages that wait to start, and for which the caches can make room."""
        room = self._room_bytes()
        awaited = []
        for each in self.allocations:
            if each.copy is None and not each.leaving and _least_bytes(each) <= room:
                room -= _least_bytes(each)
                awaited.append(each)
        return awaited


def _weight_bytes(allocations: list[Allocation]) -> int:
    return sum({each.copy: each.weight_bytes for each in allocations if each.copy}.values())


def _least_bytes(allocation: Allocation) -> int:
    weights = 0 if allocation.shares else allocation.weight_bytes
    return weights + PROBE_BLOCKS * allocation.block_bytes

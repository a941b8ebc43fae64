"""Which memory a host keeps, and what a stage that starts may use of it.

Kept memory is only a shortcut, so any doubt drops it.

- A stage's memory is kept from when the stage is ready until the assignment no longer has it.
- It serves only a start of exactly the same ring, index, layers, pin, device and size.
- Its weights also serve another generation that has equal ones on the same device.
- It is dropped if its process failed by itself, or is the second to end within `SECOND_CRASH_S`.
  A crash on a request's rows does not count, or one request could empty every tenant's cache.
- Weights that one stage has found damaged are dropped for all that share them.
- What an earlier agent left is kept for as long as this one waits for a loader, and is dropped
  unless the first assignment asks for it.
"""

import hashlib
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

import msgspec
from msgspec import Struct

from ringserve import __version__
from ringserve.backends.interface import Layout, Pin
from ringserve.head.schedule.costs import Cost
from ringserve.protocol.fence import RingId, written_name

ORPHAN_S = 60.0
ADOPT_S = 2.0
"""An orphan that has not taken its job by then is killed, and its memory given to another."""
SECOND_CRASH_S = 30.0
COST_DRIFT = 0.1

Memory = TypeVar("Memory")
"""The shell's handle. Memory is freed with its last handle."""
Copy = tuple[int, float]
"""Names one copy of some weights on a device: the generation that brought it there, and when."""


class WeightsId(Struct, frozen=True, array_like=True):
    """Equal only for equal bytes."""

    pin: bytes
    layers: tuple[int, int]

    @staticmethod
    def of(pin: Pin, layers: tuple[int, int]) -> "WeightsId":
        encoded = msgspec.msgpack.encode((pin.backend, pin.arithmetic, pin.digests), order="sorted")
        return WeightsId(hashlib.sha256(encoded).digest(), layers)


class StageId(Struct, frozen=True, array_like=True):
    """All that must be equal for a stage to use another's memory."""

    ring: RingId
    """Without a placement, which a stage's process outlives."""
    index: int
    weights: WeightsId
    device: str
    blocks: int

    @property
    def slot(self) -> tuple[str, int]:
        """Its device."""
        return written_name(self.ring.ring), self.index


class StageNote(Struct, tag=True):
    """What the next agent is told about a stage's memory."""

    id: StageId
    layout: Layout
    cost: tuple[float, ...] = (0,) * 6
    """The stage's measured `Cost`."""
    crashed_at: float = -math.inf
    pid: int = 0
    """Of the process that has the memory, if there is one."""
    copy: Copy = (0, 0)
    release: str = __version__
    """Of that process. An agent of another release takes only its memory."""

    def remember(self, cost: Cost) -> None:
        """Only a real change is noted, since each one is a message to the keeper."""
        pairs = zip(cost.terms, self.cost[:2] + self.cost[3:], strict=False)
        if not all(math.isclose(new, old, rel_tol=COST_DRIFT) for new, old in pairs):
            self.cost = cost.fixed_s, cost.row_s, cost.handover_s, *cost.terms[2:]


class _Note(Protocol):
    @property
    def id(self) -> Any: ...


Note = TypeVar("Note", bound=_Note)
Id = TypeVar("Id")
"""The type of a note's `id`."""


@dataclass
class Kept(Generic[Note, Memory]):
    """Some memory, and what the next agent is told about it."""

    note: Note
    memory: Memory
    is_inherited: bool = False
    """It is an earlier agent's, and no loader has asked for it."""


class Inheritable(Generic[Id, Note, Memory]):
    """Memory that passes to the next agent, and is dropped if that one finds no use for it."""

    def __init__(self, abandon: Callable[[Memory], None] = lambda memory: None) -> None:
        """`abandon` kills the orphan that an earlier agent left with this memory, if any."""
        self.kept: dict[Id, Kept[Note, Memory]] = {}
        self._abandon = abandon

    def inherit(self, note: Note, memory: Memory) -> None:
        self.kept[note.id] = Kept(note, memory, is_inherited=True)

    def drop_inherited(self) -> None:
        for key, kept in list(self.kept.items()):
            if kept.is_inherited:
                self._abandon(self.kept.pop(key).memory)


class Holdings(Inheritable[StageId, StageNote, Memory]):
    """The weights and KV caches of one host's stages."""

    def __init__(self, abandon: Callable[[Memory], None]) -> None:
        super().__init__(abandon)
        self._assigned: Collection[tuple[RingId, int]] = ()

    def usable(self, stage: StageId) -> StageNote | None:
        """The stage's own kept memory, or else one with the same weights on the same device."""
        alike = (
            kept.note
            for other, kept in self.kept.items()
            if (other.slot, other.device, other.weights)
            == (stage.slot, stage.device, stage.weights)
            and other.ring != stage.ring
            and not kept.is_inherited
        )
        return self.kept[stage].note if stage in self.kept else next(alike, None)

    def claim(self, stage: StageId) -> Kept[StageNote, Memory] | None:
        """Return what a start may use. If it has a pid, that process is to be adopted."""
        if kept := self.kept.get(stage):
            kept.is_inherited = False
        for other, its in list(self.kept.items()):  # As after an amendment of the cache's size.
            if (other.ring, other.index) == (stage.ring, stage.index) and its is not kept:
                self._abandon(self.kept.pop(other).memory)
        return kept

    def ready(
        self, stage: StageId, memory: Memory, layout: Layout, pid: int, copy: Copy = (0, 0)
    ) -> None:
        if (stage.ring, stage.index) in self._assigned:
            note = StageNote(stage, layout, copy=copy)
            self.kept.setdefault(stage, Kept(note, memory)).note.pid = pid

    def ended(self, stage: StageId, by_itself: bool, now: float) -> None:
        if kept := self.kept.get(stage):
            if by_itself or now < kept.note.crashed_at + SECOND_CRASH_S:
                del self.kept[stage]
            kept.note.crashed_at = now
            kept.note.pid = 0

    def crashed_on_rows(self, stage: StageId) -> None:
        """In place of `ended`. The next process verifies all that it finds."""
        if kept := self.kept.get(stage):
            kept.note.pid = 0

    def doubt(self, stage: StageId, copy: Copy) -> None:
        """The stage has found this copy of the weights damaged."""
        for other, kept in list(self.kept.items()):
            if (other.slot, kept.note.copy) == (stage.slot, copy) and not kept.is_inherited:
                del self.kept[other]

    def assign(self, stages: Collection[tuple[RingId, int]]) -> None:
        """An assignment has these stages, and each that is new has made its `claim`."""
        self._assigned = stages
        self.drop_inherited()
        for stage in list(self.kept):
            if (stage.ring, stage.index) not in stages:
                del self.kept[stage]

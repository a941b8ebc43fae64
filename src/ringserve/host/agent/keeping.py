"""The agent's side of kept memory: carries out what `keeper.holdings` and `keeper.staging` decide.

The agent makes all the memory and has its own descriptors of it. After each change it gives the
keeper copies, so that the next agent finds them.
"""

import asyncio
import os
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from xxhash import xxh3_128_digest

from ringserve import __version__
from ringserve.backends.interface import Layout
from ringserve.host.agent.children import Child, Children
from ringserve.host.keeper.holdings import Copy, Holdings, StageId, StageNote, WeightsId
from ringserve.host.keeper.messages import Hold, Parcel
from ringserve.host.keeper.staging import Shelf, WeightsNote, to_park
from ringserve.host.memory import tally
from ringserve.host.stage.messages import Failed, ReadAhead, Ready, Source, StageMessage
from ringserve.host.stage.seals import seals_bytes
from ringserve.protocol.control import Load, Staging
from ringserve.protocol.fence import RingId, written_name
from ringserve.system import clock
from ringserve.system.linux import Descriptor, memory_file
from ringserve.weights.courier import Courier

_NOTE = msgspec.msgpack.Decoder(StageNote | WeightsNote)
_MEMO = Hold(b"memo")


@dataclass(eq=False)
class Memory:
    """One stage's weights and KV cache, and the process that has them."""

    weights: Descriptor
    cache: Descriptor
    claim: Descriptor
    """See `memory.tally`."""
    process: Child | None = None
    in_use: bool = False
    """From a start until that process has ended."""

    def abandon(self) -> None:
        if self.process:
            self.process.kill()


class Keeping:
    """A host's kept memory, staged weights and parked processes."""

    def __init__(
        self,
        host: str,
        children: Children,
        courier: Courier,
        inherited: Sequence[Parcel],
        staging_changed: Callable[[], None],
    ) -> None:
        self.holdings: Holdings[Memory] = Holdings(Memory.abandon)
        self.shelf: Shelf[Descriptor] = Shelf()
        self.memo = Descriptor(memory_file("ringserve-memo"))
        """See `protocol.memo`. The next agent gets it only together with some stage's memory."""
        self._host = host
        self._children = children
        self._courier = courier
        self._staging_changed = staging_changed
        self._readers: dict[WeightsId, Child] = {}
        self._claimed: dict[Memory, StageId] = {}
        """All memory that is in use or kept."""
        self._parked: list[Child] = []
        """The oldest comes first."""
        self._to_park = 0
        self._backend = ""
        children.deposit({parcel.label.key: parcel for parcel in inherited})
        for parcel in inherited:
            self._inherit(parcel)
        self.deposit()

    def _inherit(self, parcel: Parcel) -> None:
        if parcel.label == _MEMO:
            (self.memo,) = parcel.descriptors
            return
        note = _NOTE.decode(parcel.label.note)
        if isinstance(note, WeightsNote):
            self.shelf.inherit(note, parcel.descriptors[0])
            return
        weights, cache, claim, *process = parcel.descriptors
        orphan = Child(process[0], process[1], process[2], note.pid) if process else None
        if orphan and note.release != __version__:
            orphan.never_began, note.pid = True, 0  # So this does not count as a crash.
            orphan.kill()
        note.release = __version__
        memory = Memory(weights, cache, claim, orphan)
        self._claimed[memory] = note.id
        self.holdings.inherit(note, memory)

    def take(self, stage: StageId) -> tuple[Source, Memory, Child]:
        """Return the memory and the process for a start, or raise `OSError`."""
        source, memory, process = self._find(stage)
        memory.in_use = True
        self._claimed[memory] = stage
        return source, memory, process

    def _find(self, stage: StageId) -> tuple[Source, Memory, Child]:
        if kept := self.holdings.claim(stage):
            if orphan := kept.memory.process:
                self._children.watch(orphan)
                return Source.ORPHAN, kept.memory, orphan
            return Source.KEPT, kept.memory, self._unpark()
        cache = Descriptor(memory_file("ringserve-cache"))
        os.ftruncate(cache.number, seals_bytes(stage.blocks))
        beside = (each.claim for each, its in self._claimed.items() if its.slot == stage.slot)
        claim = tally.new_claim(next(beside, None))
        if alike := self.holdings.usable(stage):
            weights = self.holdings.kept[alike.id].memory.weights
            return Source.SHARED, Memory(weights, cache, claim), self._unpark()
        if staged := self.shelf.kept.get(stage.weights):
            return Source.STAGED, Memory(staged.memory, cache, claim), self._unpark()
        # A new process starts while it reads, so the parked ones are left for a crash.
        weights = Descriptor(memory_file("ringserve-weights"))
        return Source.DISK, Memory(weights, cache, claim), self._children.fork()

    def ready(
        self, stage: StageId, memory: Memory, process: Child, layout: Layout, copy: Copy
    ) -> None:
        memory.process = process
        self.holdings.ready(stage, memory, layout, process.pid, copy)
        self.deposit()

    def ended(self, stage: StageId, memory: Memory, process: Child, on_rows: bool) -> None:
        memory.process = None
        memory.in_use = False
        if on_rows:
            self.holdings.crashed_on_rows(stage)
        elif not process.never_began:
            self.holdings.ended(stage, process.failed, clock.now())
        staged = self.shelf.kept.get(stage.weights)
        if process.failed and staged and staged.memory is memory.weights:
            self.shelf.doubt(stage.weights)
        self.deposit()

    def assign(
        self,
        stages: Collection[tuple[RingId, int]],
        loads: Sequence[Load],
        staging: Sequence[Staging],
    ) -> None:
        """`stages` are those that the core is to run. It has asked for the new ones already."""
        self.holdings.assign(stages)
        self.shelf.assign(staging)
        for weights, reader in self._readers.items():
            if weights not in self.shelf.wanted:
                reader.kill()
        self._to_park = to_park(
            self._host, [(written_name(ring.ring), index) for ring, index in stages], staging
        )
        for load in (*loads, *(each.load for each in staging)):
            self._backend = load.pin.backend
        self.tick()

    def close(self) -> None:
        """Start nothing more."""
        self.assign((), (), ())

    def tick(self) -> None:
        self._read_more()
        self._park()
        self.deposit()

    def deposit(self) -> None:
        still_kept = {each.memory for each in self.holdings.kept.values()}
        for dropped in [each for each in self._claimed if not (each.in_use or each in still_kept)]:
            tally.free(dropped.claim)
            del self._claimed[dropped]
        parcels = [_parcel(held.note, held.memory) for held in self.shelf.kept.values()]
        for kept in self.holdings.kept.values():
            memory = kept.memory
            process = memory.process.descriptors if memory.process else ()
            parcels.append(_parcel(kept.note, memory.weights, memory.cache, memory.claim, *process))
        if self.holdings.kept:
            parcels.append(Parcel(_MEMO, (self.memo,)))
        self._children.deposit({parcel.label.key: parcel for parcel in parcels})

    def _park(self) -> None:
        self._parked = [child for child in self._parked if not child.is_over]
        while len(self._parked) > self._to_park:
            self._parked.pop().kill()
        try:
            while len(self._parked) < self._to_park:
                self._parked.append(self._children.fork(self._backend))
        except OSError:
            pass  # A start will then fork its own, or say why it cannot.

    def _unpark(self) -> Child:
        while self._parked:
            if not (child := self._parked.pop(0)).is_over:
                return child
        return self._children.fork()

    def _read_more(self) -> None:
        while weights := self.shelf.next_read(clock.now(), self._folder):
            try:
                self._read(weights, self.shelf.wanted[weights])
            except OSError as error:
                self.shelf.read_ended(weights, Failed(f"cannot read ahead: {error}"), clock.now())

    def _folder(self, weights: WeightsId, load: Load) -> Path | None:
        first, last = weights.layers
        return self._courier.folder_now(load.plan, load.pin, range(first, last + 1))

    def _read(self, weights: WeightsId, load: Load) -> None:
        memory = Descriptor(memory_file("ringserve-weights"))
        said: list[StageMessage] = []

        def exited() -> None:
            del self._readers[weights]
            word = said[0] if said else None
            if isinstance(word, Ready) and word.layout:
                self.shelf.read_ended(weights, (word.layout, memory), clock.now())
            else:
                why = word if isinstance(word, Failed) else Failed("the reader was stopped")
                self.shelf.read_ended(weights, why, clock.now())
                if why.bad_model:
                    self._courier.doubt(load.pin)
            self._read_more()
            self.deposit()
            asyncio.get_running_loop().call_soon(self._staging_changed)

        folder = str(self._folder(weights, load))
        job = ReadAhead(folder, load.pin, weights.layers, load.plan.settings)
        self._readers[weights] = self._children.spawn(
            job, [memory.number], lambda pid: None, said.append, exited
        )


def _parcel(note: StageNote | WeightsNote, *descriptors: Descriptor) -> Parcel:
    key = xxh3_128_digest(msgspec.msgpack.encode(note.id))
    return Parcel(Hold(key, msgspec.msgpack.encode(note)), descriptors)

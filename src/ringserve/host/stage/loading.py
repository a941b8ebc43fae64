"""Gets a stage's weights and KV cache into place, in the memory that its agent has given it.

- Weights are written once, by the process that read and verified them, and are mapped read-only.
- Whatever was in the memory before is checked before the stage says that it is ready.
- A simulated back end is charged what a device would take. The real work runs inside that time.
"""

import math
import mmap
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from ringserve.backends.interface import Layout, Slice
from ringserve.backends.memory import untouched_memory
from ringserve.backends.registry import backend_named
from ringserve.host.memory.tally import Claim
from ringserve.host.memory.tiers import SPARE_SHARE
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, cache_bytes, owner_of
from ringserve.host.stage.messages import Launch, ReadAhead, Source, TierSize
from ringserve.host.stage.seals import PROBE_BLOCKS
from ringserve.host.stage.tier import Tier, labels_in, tier_bytes
from ringserve.protocol.tier import Labels
from ringserve.system import clock, host_memory
from ringserve.system.errors import RingserveError

MAX_CHECKING_THREADS = 8
SPARE_MEMORY = 0.03
"""Reading ahead leaves this share of the host's memory, or the kernel might kill a stage."""
GIVE_WAY_S = 10.0
"""Weights are read faster than tiers shrink. One reading waits at most this long for them."""
ROOM_BYTES = 16 << 20
"""Free memory is looked at once for so many bytes, since a look costs as much as a small tensor."""
_LOOK_S = 0.1


class DeviceRoom:
    """What a stage has taken of its device. Taking more than there is raises `OutOfMemoryError`."""

    def __init__(self, job: Launch, layout: Layout, weights: int, cache: int, claim: int) -> None:
        self._claim = Claim(claim, job.pin.sizes.device_bytes if job.pin.sizes else math.inf)
        self._cache = os.fstat(cache).st_ino
        self._block_bytes = layout.block_bytes
        self._charges = backend_named(job.pin.backend).charges(job.settings)
        self._claim.hold(os.fstat(weights).st_ino, layout.weight_bytes)

    @property
    def blocks(self) -> int:
        return self._claim.blocks

    def hold(self, blocks: int) -> float:
        """Have room for so many blocks, and return how long a simulated device takes for that."""
        before, after = self.blocks * self._block_bytes, blocks * self._block_bytes
        self._claim.blocks = blocks
        self._claim.hold(self._cache, after, grows=after > before)
        return self._charges.resize_s(before, after)


class Loaded(NamedTuple):
    """What a stage keeps from one agent to the next."""

    layers: Slice
    weights: memoryview
    check_weights: Callable[[], None]
    blocks: Blocks
    room: DeviceRoom
    tier: Tier | None


def map_read_only(descriptor: int, size: int = 0) -> memoryview:
    return memoryview(mmap.mmap(descriptor, size, prot=mmap.PROT_READ))


def map_blocks(cache: int, layout: Layout, blocks: int) -> Blocks:
    """Look at the KV cache of a stage that has been ready, from any process."""
    return Blocks(map_read_only(cache), layout, blocks)


def read_labels(cache: int, layout: Layout, blocks: int, places: int) -> Callable[[], Labels]:
    """The same for its tier, which follows the cache in one file."""
    return partial(labels_in, map_read_only(cache)[cache_bytes(layout, blocks) :], places)


def read_ahead(job: ReadAhead, descriptor: int) -> Layout:
    done_at = clock.now() + backend_named(job.pin.backend).charges(job.settings).read_s
    layout = _read(job, descriptor, SPARE_MEMORY)
    _sleep_until(done_at)
    return layout


def load(
    job: Launch,
    born_at: float,
    weights_file: int,
    cache_file: int,
    claim: int,
    saved: int | None = None,
) -> Loaded:
    """`born_at` is when this process started, and `saved` a file of blocks to start from."""
    started = clock.now()
    backend = backend_named(job.pin.backend)
    charges = backend.charges(job.settings)
    if job.source is Source.DISK:
        _read(job, weights_file)
    packed = map_read_only(weights_file)
    layout, arrays = weights.unpack(packed)
    threads = ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_CHECKING_THREADS))
    check_weights = weights.checker(packed, threads.map)
    room = DeviceRoom(job, layout, weights_file, cache_file, claim)
    size = cache_bytes(layout, job.blocks)
    untouched_memory(size).close()  # The kernel refuses no size of shared memory, so ask this way.
    os.ftruncate(cache_file, size + tier_bytes(layout, job.places))
    whole = memoryview(mmap.mmap(cache_file, 0))
    cache, spilled = whole[:size], whole[size:]
    memory = partial(backend.cache_memory, device=job.device)
    blocks = Blocks(cache, layout, job.blocks, owner_of(job.ring, job.index), memory)
    records = 0 if saved is None else os.fstat(saved).st_size // blocks.record.itemsize
    records = min(records, job.blocks - job.lacks - PROBE_BLOCKS)
    fresh = PROBE_BLOCKS + records if job.pin.sizes or job.lacks else job.blocks
    taking_s = room.hold(room.blocks or fresh)
    layers = backend.open_slice(
        Path(job.folder),
        job.pin,
        _layers(job),
        weights=arrays,
        cache=blocks.planes,
        blocks=job.blocks,
        device=job.device,
        settings=job.settings,
    )
    running_at = max(started, born_at + charges.start_s) + taking_s
    if job.source is Source.DISK:
        in_place_at = max(running_at, started + charges.read_s)
    elif job.source is Source.STAGED:
        in_place_at = running_at + charges.attach_s + charges.copy_s(layout.weight_bytes)
    else:
        in_place_at = running_at + charges.attach_s + charges.check_s(layout.weight_bytes)
    _sleep_until(in_place_at)
    if saved is not None and records:
        blocks.restore(map_read_only(saved)[: records * blocks.record.itemsize])
    checked_bytes = blocks.verify() * layout.block_bytes
    copy_s = 0 if saved is None else charges.copy_s(checked_bytes)
    _sleep_until(in_place_at + copy_s + charges.check_s(checked_bytes))
    return Loaded(layers, packed, check_weights, blocks, room, _tier(job, spilled, blocks, layers))


def _tier(job: Launch, memory: memoryview, blocks: Blocks, layers: Slice) -> Tier | None:
    layout, relink = blocks.layout, getattr(layers, "relink", None)
    if not (job.places and layout.planes and relink):
        return None
    backend = backend_named(job.pin.backend)
    charges, size = backend.charges(job.settings), layout.block_bytes
    reserved = layout.weight_bytes + (0 if backend.simulated else job.blocks * size)
    copy_s = charges.copy_s(size) + charges.check_s(size)
    sizes = TierSize(job.places, size, reserved, backend.simulated, copy_s)
    return Tier(memory, sizes, blocks, relink)


def check_again(job: Launch, loaded: Loaded) -> None:
    """An agent can write to its stages' memory, and the last one may have done so as it died."""
    started = clock.now()
    layout, _ = weights.unpack(loaded.weights)
    checked_bytes = layout.weight_bytes + loaded.blocks.verify() * layout.block_bytes
    charges = backend_named(job.pin.backend).charges(job.settings)
    _sleep_until(started + charges.check_s(checked_bytes))


def _read(job: Launch | ReadAhead, descriptor: int, spare: float = 0) -> Layout:
    backend = backend_named(job.pin.backend)
    what = Path(job.folder), job.pin, _layers(job)
    layout = backend.layout(*what)
    patience_s, room = 0 if backend.simulated else GIVE_WAY_S, 0
    with open(descriptor, "wb", closefd=False) as file:
        for piece in weights.pack(layout, backend.read_weights(*what)):
            if len(piece) > room:
                room = max(len(piece), ROOM_BYTES)
                while patience_s > 0 and _is_short(room, SPARE_SHARE):
                    time.sleep(_LOOK_S)
                    patience_s -= _LOOK_S
                if spare and _is_short(room, spare):
                    raise RingserveError("the host's memory has no room for the weights")
            room -= len(piece)
            file.write(piece)
    return layout


def _is_short(size: int, spare_share: float) -> bool:
    available, total = host_memory.available_and_total()
    return available - size < spare_share * total


def _layers(job: Launch | ReadAhead) -> range:
    return range(job.layers[0], job.layers[1] + 1)


def _sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - clock.now()))

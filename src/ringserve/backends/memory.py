"""Weights and caches in host memory."""

import math
import mmap
from collections.abc import Sequence
from contextlib import suppress
from itertools import accumulate
from typing import Annotated, Any

import numpy as np
import numpy.typing as npt
from msgspec import Meta
from xxhash import xxh3_64_intdigest

from ringserve.backends._memory import hash_blocks
from ringserve.backends.interface import Array, Layout, ModelError, Numbers, Plane
from ringserve.system.linux import advise

CACHE_LINE_BYTES = 64
PAGE_BYTES = mmap.PAGESIZE

DeviceGb = Annotated[float, Meta(gt=0, le=1_000_000)]
"""A plan's `device_gb`: the room that a device has for all generations' weights and caches."""


def dtype_named(name: str) -> np.dtype[Any]:
    """Importing `ml_dtypes` stops every thread for most of a second, so it waits until needed."""
    if name not in np.sctypeDict:
        import ml_dtypes  # noqa: F401  It teaches NumPy the names of the narrow types.
    return np.dtype(name)


def plane_offsets(layout: Layout, blocks: int) -> list[int]:
    """Where each plane of a `HostCache` starts, and where the last ends."""
    sizes = (blocks * size for size in layout.planes)
    return list(accumulate((size + -size % PAGE_BYTES for size in sizes), initial=0))


class HostCache:
    """Implements `CacheMemory`. Its blocks never move, since the kernel can take back any page."""

    def __init__(self, memory: memoryview, layout: Layout, blocks: int) -> None:
        self._memory = memory
        self._places = list(zip(layout.planes, plane_offsets(layout, blocks), strict=False))
        self.planes: Sequence[Plane] = [
            np.ndarray((blocks, size), np.uint8, memory, offset) for size, offset in self._places
        ]
        self._released = np.zeros(blocks, bool)

    def sums(self, blocks: Numbers) -> npt.NDArray[np.uint64]:
        numbers, sums = np.ascontiguousarray(blocks, np.int64), np.zeros(len(blocks), np.uint64)
        for plane in self.planes:
            hash_blocks(xxh3_64_intdigest, plane, numbers, sums)
        return sums

    def read(self, blocks: Numbers) -> Plane:
        return np.concatenate([plane[blocks] for plane in self.planes], axis=1)

    def write(self, blocks: Numbers, data: Plane) -> None:
        for plane in self.planes:
            plane[blocks], data = data[:, : plane.shape[1]], data[:, plane.shape[1] :]

    def resize(self, released: npt.NDArray[np.bool_]) -> None:
        runs = np.flatnonzero(np.diff(released, prepend=False, append=False)).reshape(-1, 2)
        news = np.searchsorted(np.flatnonzero(released & ~self._released), runs)
        runs = runs[news[:, 0] < news[:, 1]]
        self._released = released.copy()
        for size, offset in self._places:
            firsts, ends = -(-runs[:, 0] * size // PAGE_BYTES), runs[:, 1] * size // PAGE_BYTES
            for first, end in np.stack((firsts, ends), 1)[firsts < ends] * PAGE_BYTES + offset:
                discard(self._memory[first:end])


def discard(pages: memoryview) -> None:
    advise(pages, mmap.MADV_REMOVE)


def aligned_empty(shape: tuple[int, ...], kind: npt.DTypeLike) -> npt.NDArray[Any]:
    """`np.empty` on a cache line: a vector load that straddles two takes twice as long."""
    size = math.prod(shape) * np.dtype(kind).itemsize
    spare = np.empty(size + CACHE_LINE_BYTES, np.uint8)
    return spare[-spare.ctypes.data % CACHE_LINE_BYTES :][:size].view(kind).reshape(shape)


def aligned_copy(array: Array, kind: npt.DTypeLike) -> Array:
    copy = aligned_empty(array.shape, kind)
    copy[...] = array
    return copy


def untouched_memory(size: int) -> mmap.mmap:
    """Return zeros that take no memory until they are written, a small page at a time."""
    try:
        memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    except OSError as error:
        raise ModelError(
            f"no room for a cache of {size:,} bytes; lower cache_rows in the plan's [limits]"
        ) from error
    with suppress(OSError):  # A kernel without huge pages does not know this advice.
        memory.madvise(mmap.MADV_NOHUGEPAGE)
    return memory


def empty_cache(planes: tuple[int, ...], blocks: int) -> list[Plane]:
    memories = (untouched_memory(blocks * size) for size in planes)
    return [np.frombuffer(memory, np.uint8).reshape(blocks, -1) for memory in memories]

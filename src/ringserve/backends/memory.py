"""Weights and caches in a process's own memory."""

import math
import mmap
from contextlib import suppress
from typing import Any

import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Array, ModelError, Plane

CACHE_LINE_BYTES = 64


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

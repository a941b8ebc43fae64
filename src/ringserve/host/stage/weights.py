"""A slice's weights as one run of bytes, which any process can map and use where it lies.

The arrays come first, each at a multiple of 64 bytes. Then come an index, the index's size, and a
checksum of all that.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial

import msgspec
import numpy as np
from xxhash import xxh3_64, xxh3_64_digest

from ringserve.backends.interface import DAMAGED_WEIGHTS, Array, DamagedError, Layout
from ringserve.backends.memory import dtype_named

_ALIGNMENT = 64
_WORD = 8
PART_BYTES = 4 << 20

Spread = Callable[[Callable[[memoryview], bytes], list[memoryview]], Iterable[bytes]]
"""`map`, perhaps on several threads."""


class _Index(msgspec.Struct, array_like=True):
    layout: Layout
    arrays: list[tuple[str, str, tuple[int, ...], int]]
    """Each one's name, type, shape and offset."""


_INDEX = msgspec.msgpack.Decoder(_Index)


def pack(layout: Layout, arrays: Iterable[tuple[str, Array]]) -> Iterator[bytes | memoryview]:
    checksum = xxh3_64()
    for piece in _pieces(layout, arrays):
        checksum.update(piece)
        yield piece
    yield checksum.digest()


def _pieces(layout: Layout, arrays: Iterable[tuple[str, Array]]) -> Iterator[bytes | memoryview]:
    index = _Index(layout, [])
    offset = 0
    for name, array in arrays:
        index.arrays.append((name, array.dtype.name, array.shape, offset))
        padding = bytes(-array.nbytes % _ALIGNMENT)
        if not array.dtype.isnative:  # The type's name does not say its byte order.
            array = array.astype(array.dtype.name)
        yield array.ravel().view(np.uint8).data
        yield padding
        offset += array.nbytes + len(padding)
    encoded = msgspec.msgpack.encode(index)
    yield encoded + len(encoded).to_bytes(_WORD, "little")


def check(memory: memoryview) -> None:
    if xxh3_64_digest(memory[:-_WORD]) != memory[-_WORD:]:
        raise DamagedError(DAMAGED_WEIGHTS)


def checker(memory: memoryview, spread: Spread = map) -> Callable[[], None]:
    """`check`, in parts. One thread would take many times as long as a step on several does."""
    if len(memory) <= PART_BYTES:
        return partial(check, memory)
    parts = [memory[start : start + PART_BYTES] for start in range(0, len(memory), PART_BYTES)]
    sums = list(spread(xxh3_64_digest, parts))
    check(memory)  # Only now, so that it vouches for those.

    def check_parts() -> None:
        if list(spread(xxh3_64_digest, parts)) != sums:
            raise DamagedError(DAMAGED_WEIGHTS)

    return check_parts


def unpack(memory: memoryview) -> tuple[Layout, dict[str, Array]]:
    """Check the bytes, and return views of them."""
    check(memory)
    end = len(memory) - 2 * _WORD
    start = end - int.from_bytes(memory[end:-_WORD], "little")
    index = _INDEX.decode(memory[start:end])
    return index.layout, {
        name: np.ndarray(shape, dtype_named(kind), memory, offset)
        for name, kind, shape, offset in index.arrays
    }

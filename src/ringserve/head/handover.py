"""Two placements of a ring share its surviving stages while the old one drains.

Their heads, which may be on two hosts, must never write to one block or use one seat. So the old
head publishes a bitmap of what it keeps, which only shrinks, and the new head uses the rest.
"""

from collections.abc import Iterable

import numpy as np

from ringserve.rows import MAX_SESSIONS


def bitmap_of(seats: Iterable[int], blocks: Iterable[int]) -> bytes:
    """One bit for each possible seat, and then one for each block."""
    indexes = np.array([*seats, *(MAX_SESSIONS + block for block in blocks)], np.intp)
    bits = np.zeros(indexes.max(initial=-1) + 1, bool)
    bits[indexes] = True
    return np.packbits(bits, bitorder="little").tobytes()


def seats_and_blocks(bitmap: bytes) -> tuple[set[int], set[int]]:
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
    seats = np.flatnonzero(bits[:MAX_SESSIONS])
    blocks = np.flatnonzero(bits[MAX_SESSIONS:])
    return set(seats.tolist()), set(blocks.tolist())

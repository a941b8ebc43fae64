"""Two placements of a ring share its surviving stages while the old one drains.

Their heads, which may be on two hosts, must never write to one block or use one seat. So the old
head publishes a bitmap of what it keeps, which only shrinks, and the new head uses the rest.

If a session of the new head is owed more, by its tenant's share or as its turn, the old head gives
up that much, and its gateways take the sessions that it sends back to the new one.

Both heads do this with every heartbeat, so neither walks more than what has changed.
"""

import numpy as np
from numpy.typing import ArrayLike

from ringserve.rows import MAX_SESSIONS


def bitmap_of(seats: ArrayLike, blocks: ArrayLike) -> bytes:
    """One bit for each possible seat, and then one for each block."""
    indexes = np.append(np.asarray(seats, np.intp), MAX_SESSIONS + np.asarray(blocks, np.intp))
    bits = np.zeros(indexes.max(initial=-1) + 1, bool)
    bits[indexes] = True
    return np.packbits(bits, bitorder="little").tobytes()


def union(bitmap: bytes, other: bytes) -> bytes:
    return _bitmap(_bits(bitmap) | _bits(other))


def difference(bitmap: bytes, other: bytes) -> bytes:
    return _bitmap(_bits(bitmap) & ~_bits(other))


def count_blocks(bitmap: bytes) -> int:
    return (_bits(bitmap) >> MAX_SESSIONS).bit_count()


def seats_and_blocks(bitmap: bytes) -> tuple[set[int], set[int]]:
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
    seats = np.flatnonzero(bits[:MAX_SESSIONS])
    blocks = np.flatnonzero(bits[MAX_SESSIONS:])
    return set(seats.tolist()), set(blocks.tolist())


def _bits(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


def _bitmap(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")

"""Two placements of a ring share its surviving stages while the old one drains.

Their heads, which may be on two hosts, must never write to one block or use one seat. So the old
head publishes a bitmap of what it keeps, which only shrinks, and the new head uses the rest.

If a session of the new head is owed more, by its tenant's share or as its turn, the old head gives
up that much, and its gateways take the sessions that it sends back to the new one.

Both heads do this with every heartbeat, so neither walks more than what has changed.
"""

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import ArrayLike

from ringserve.head.allocator import Allocator
from ringserve.head.cache import KvCache
from ringserve.head.session import Session
from ringserve.rows import MAX_SESSIONS, PROBE_ROWS, blocks_for


class Handover:
    """One head's side of that: what it leaves to older heads, and what it keeps from newer ones."""

    def __init__(self, cache: KvCache, allocator: Allocator, sessions: Collection[Session]) -> None:
        """`sessions` is a live view of those that are open."""
        self._cache = cache
        self._allocator = allocator
        self._sessions = sessions
        self._had = 0
        """How many blocks had memory when this head began to drain."""
        self._kept: bytes | None = None
        self._taken: bytes | None = None
        """Bitmaps: this head's blocks once it drains, and all that older ones keep."""

    @property
    def predecessor_sessions(self) -> int:
        """Those of the placement before, which drains on the same stages."""
        return len(self._allocator.seats.withheld)

    def avoid(self, taken: bytes) -> None:
        if self._taken is None:
            seats, blocks = seats_and_blocks(taken)
            self._allocator.seats.avoid(seats)
            self._cache.pool.avoid(blocks)
        elif released := difference(self._taken, taken):
            seats, blocks = seats_and_blocks(released)
            self._allocator.seats.inherit(seats)
            self._cache.pool.inherit(blocks)
        self._taken = taken

    def ask_predecessor(self) -> int | None:
        """The most blocks that it should keep, if a session here has asked since the last call."""
        asked, self._allocator.asked_blocks = self._allocator.asked_blocks, 0
        withheld = len(self._cache.pool.withheld)
        return max(0, withheld - asked) if asked and withheld else None

    def give_way(self, blocks: int) -> None:
        """Keep at most this many for good, since the newer head's sessions are owed the rest."""
        self._allocator.most_held = min(self._allocator.most_held, blocks)

    def keep_least(self, in_flight: Iterable[Session]) -> bytes:
        """Give away what the sessions do not need, and return the bitmap of the rest.

        They keep room to grow, but at most half of what the whole cache has left.
        """
        if self._kept is None:
            first = blocks_for(PROBE_ROWS)
            self._kept = _bitmap_of_range(range(first, first + self._cache.whole_size))
            self._had = self._cache.whole_size - len(self._cache.pool.released)
        holders = {*self._sessions, *in_flight}
        growth = sum(blocks_for(s.most_rows) - len(s.blocks) for s in self._sessions)
        spare = min(growth, (self._had - self._cache.held) // 2)
        spare = max(0, min(spare, self._allocator.most_held - self._cache.held))
        listed, unused = self._cache.shrink(spare)
        self._kept = difference(self._kept, _bitmap_of_range(unused))
        self._kept = difference(self._kept, bitmap_of([], listed))
        return union(self._kept, bitmap_of([each.seat for each in holders if each.started], []))


def bitmap_of(seats: ArrayLike, blocks: ArrayLike) -> bytes:
    """One bit for each possible seat, and then one for each block."""
    indexes = np.append(np.asarray(seats, np.intp), MAX_SESSIONS + np.asarray(blocks, np.intp))
    bits = np.zeros(indexes.max(initial=-1) + 1, bool)
    bits[indexes] = True
    return np.packbits(bits, bitorder="little").tobytes()


def _bitmap_of_range(blocks: range) -> bytes:
    return _bitmap((1 << len(blocks)) - 1 << MAX_SESSIONS + blocks.start)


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

"""A stage's KV cache as blocks of bytes with their seals. It needs no model, only a `Layout`.

- When a block is whole, its seal gets a checksum of its stamp and its bytes, wherever they lie.
  That is seeded with its owner, so another generation's or stage's block can never pass.
- A dying process can write anywhere, so memory that another process or host has had is verified
  before it is used. A block that fails, or was not whole, loses its seal and counts as empty.
- While a stage runs, it has such a checksum of every block that it has written, whole or not.
- A saved block carries its seal. One that was read while it changed just fails that check.
"""

from collections.abc import Callable, Sequence
from itertools import repeat
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt
from xxhash import xxh3_64_intdigest

from ringserve.backends.interface import DAMAGED_CACHE, CacheMemory, DamagedError, Layout, Numbers
from ringserve.backends.memory import PAGE_BYTES, HostCache, plane_offsets
from ringserve.host.stage import _blocks
from ringserve.host.stage.seals import BLANK, SEAL, Seals, seals_bytes
from ringserve.protocol.fence import RingId
from ringserve.rows import Table

_CHUNK_BYTES = 1 << 20
"""Saved blocks are put back this much at a time."""

Listed = npt.NDArray[np.int64]


def _seals_end(blocks: int) -> int:
    return seals_bytes(blocks) + -seals_bytes(blocks) % PAGE_BYTES


def cache_bytes(layout: Layout, blocks: int) -> int:
    return _seals_end(blocks) + plane_offsets(layout, blocks)[-1]


def owner_of(ring: RingId, index: int) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode((ring.unplaced, index)))


class Touched(NamedTuple):
    """The blocks that a table names."""

    written: Listed
    filled: Listed
    only_read: Listed
    continued: Listed
    """Those that hold earlier rows, and get more."""
    earlier_rows: Listed
    """How many each of those holds."""

    @staticmethod
    def by(table: Table) -> "Touched":
        return Touched._make(map(np.frombuffer, _blocks.touched(table), repeat(np.int64)))


class Copied(NamedTuple):
    """One plane of some partly full blocks, as 4-byte words."""

    plane: npt.NDArray[np.uint32]
    numbers: Numbers
    words: npt.NDArray[np.uint32]
    is_earlier: npt.NDArray[np.bool_]
    """Which of the words belong to the rows that the blocks already held."""


class Blocks:
    """A view of `cache_bytes` of memory, which starts with the seals and is all zeros at first."""

    def __init__(
        self,
        memory: memoryview,
        layout: Layout,
        blocks: int,
        owner: int = 0,
        make: Callable[[memoryview, Layout, int], CacheMemory] = HostCache,
    ) -> None:
        """Only checksums need the `owner`, which comes from `owner_of`."""
        self.layout = layout
        self.owner = owner
        self.seals = Seals(memory[: seals_bytes(blocks)])
        self.memory = make(memory[_seals_end(blocks) :], layout, blocks)
        self.planes = self.memory.planes
        size = sum(layout.planes)
        self.record = np.dtype(
            [("block", "<u4"), ("seal", SEAL), ("author", "<u8"), ("data", np.uint8, (size,))]
        )
        """One saved block."""
        self._checksums = self.seals.records["checksum"]
        self._latest = np.zeros((blocks, 2), np.uint64)
        """This process's own checksums of each block's seal and bytes. Sealing joins the two."""
        self._of_seal, self._of_bytes = self._latest.T
        self._chunk = max(1, _CHUNK_BYTES // self.record.itemsize)

    def note(self, blocks: Listed, with_bytes: bool = True) -> bool:
        """Take the checksums of these blocks, and return whether they are as last time."""
        if not len(blocks):
            return True
        sums = self.memory.sums(blocks) if with_bytes else None
        return _blocks.note(blocks, sums, self.seals.records, self.owner, self._latest)

    def noted(self, blocks: Listed) -> npt.NDArray[np.uint64]:
        """The checksums of whole blocks' bytes, as they were when sealed."""
        sums: npt.NDArray[np.uint64] = self._of_bytes[blocks]
        return sums

    def seal(self, blocks: Listed) -> None:
        """Seal blocks that have become whole, as `note` found them."""
        _blocks.seal(blocks, self.seals.records, self._latest)

    def check(self, blocks: Listed, with_bytes: bool = True) -> None:
        """Raise `DamagedError` unless these are as `note` or `verify` last found them."""
        if self.layout.planes and not self.note(blocks, with_bytes):
            raise DamagedError(DAMAGED_CACHE)

    def copy(self, numbers: Listed, counts: Listed, word_rows: Sequence[Numbers]) -> list[Copied]:
        """Copy blocks that hold so many rows, and are about to get more. See `Slice.word_rows`."""
        if not (word_rows and len(numbers)):
            return []
        # Most planes share one map, and making its mask costs as much as the copy.
        maps = {id(rows): rows for rows in word_rows}
        masks = {key: rows < counts[:, None].astype(np.uint8) for key, rows in maps.items()}
        planes = (plane.view(np.uint32) for plane in self.planes)
        return [
            Copied(plane, numbers, plane[numbers], masks[id(rows)])
            for plane, rows in zip(planes, word_rows, strict=True)
        ]

    def compare(self, copies: Sequence[Copied]) -> None:
        """Raise `DamagedError` unless the rows that those blocks held are as they were."""
        for plane, numbers, words, is_earlier in copies:
            if ((plane[numbers] != words) & is_earlier).any():
                raise DamagedError(DAMAGED_CACHE)

    def verify(self) -> int:
        """Clear the seal of every block that cannot be trusted, and return how many were read."""
        if not (used := self.seals.used):
            return 0
        # With no planes, the blocks' bytes are the back end's own, and nothing can vouch for them.
        sealed = np.flatnonzero(self._checksums[: used if self.planes else 0])
        sound = np.zeros(used, bool)
        self.note(sealed)
        sound[sealed] = self._of_seal[sealed] ^ self._of_bytes[sealed] == self._checksums[sealed]
        self.seals.records[:used][~sound] = BLANK
        return len(sealed)

    def save(self, numbers: Sequence[int] | Numbers) -> bytes:
        """Return a `record` for each of these blocks."""
        numbers = np.asarray(numbers, np.intp)
        records = np.empty(len(numbers), self.record)
        records["block"] = numbers
        records["seal"] = self.seals.records[numbers]
        records["author"] = self.seals.authors[numbers]
        records["data"] = self.memory.read(numbers)
        return records.tobytes()

    def restore(self, saved: bytes | memoryview) -> None:
        """Put `record`s into their blocks. The first for a block wins. `verify` must follow."""
        records = np.frombuffer(saved, self.record, len(saved) // self.record.itemsize)[::-1]
        for start in range(0, len(records), self._chunk):
            chunk = records[start : start + self._chunk]
            chunk = chunk[chunk["block"] < len(self._checksums)]
            numbers = chunk["block"]
            self.seals.records[numbers] = chunk["seal"]
            self.seals.authors[numbers] = chunk["author"]
            self.memory.write(numbers, chunk["data"])
            self.seals.used = max(self.seals.used, int(numbers.max(initial=0)) + 1)

    def resize(self, bitmap: bytes) -> int:
        """Release these blocks, have memory for all others, and return how many those are."""
        released = self.seals.released
        bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")[: len(released)]
        released[: len(bits)] = bits
        released[len(bits) :] = False
        used = self.seals.used
        written = self.seals.records["next_position"][:used] != 0
        self.seals.records[np.flatnonzero(released[:used] & written)] = BLANK
        self.memory.resize(released)
        return len(released) - int(np.count_nonzero(released))

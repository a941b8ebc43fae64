"""What a stage knows of each block of its KV cache. This lives as long as the cache does.

- The row that fills a block carries the block's stamp (see `rows.STAMP`), and every other row a
  blank one. A block has the stamp of the last row written in it, so only a whole block is sealed.
- The head trusts a block only if every stage has it under the same stamp. That one rule covers a
  restarted stage, a restarted head, a rival head and a copy on a standby: see `head.survey`.
- The stage writes this memory, and its agent reads it.
"""

import numpy as np
import numpy.typing as npt

from ringserve.host.stage import _blocks
from ringserve.rows import AUTHORED_STAMP, BLOCK_ROWS, PROBE_ROWS, STAMP, Table

SEAL = np.dtype(
    [
        ("stamp", f"V{STAMP.itemsize}"),
        ("next_position", "<u8"),  # The position after the last row that was written in the block.
        ("checksum", "<u8"),  # See `stage.blocks`.
    ]
)
BLANK = np.zeros((), SEAL)
PROBE_BLOCKS = PROBE_ROWS // BLOCK_ROWS
_HEADER_BYTES = 64
_BLOCK_BYTES = SEAL.itemsize + AUTHORED_STAMP["author"].itemsize


def seals_bytes(blocks: int) -> int:
    return _HEADER_BYTES + blocks * _BLOCK_BYTES


class Seals:
    """A view of `seals_bytes` of memory, which is all zeros for an empty cache."""

    def __init__(self, memory: bytearray | memoryview) -> None:
        blocks = (len(memory) - _HEADER_BYTES) // _BLOCK_BYTES
        self.records = np.frombuffer(memory, SEAL, blocks, _HEADER_BYTES)
        self.authors = np.frombuffer(memory, "<u8", blocks, _HEADER_BYTES + self.records.nbytes)
        self._used = np.frombuffer(memory, "<u8", 1)
        self.computing = np.frombuffer(memory, "<u8", 1, self._used.nbytes)
        """One more than the first buffer of the step that is being computed. A crash leaves it."""
        self._stamps = self.records["stamp"]
        self.released = np.zeros(len(self.records), bool)
        """The blocks that have no memory. This is the stage's own, and ends with its process."""

    @property
    def used(self) -> int:
        """No block from this one on was ever written. Reading those would touch their pages."""
        return min(int(self._used[0]), len(self.records))

    @used.setter
    def used(self, blocks: int) -> None:
        self._used[0] = blocks

    @property
    def stamps(self) -> npt.NDArray[np.void]:
        """A copy of the stamps of the blocks that have been used."""
        stamps = np.empty(used := self.used, AUTHORED_STAMP)
        stamps[list(STAMP.names or ())] = self._stamps[:used].copy().view(STAMP)
        stamps["author"] = self.authors[:used]
        return stamps

    def advance(self, table: Table) -> bool:
        """Note rows that are about to run. Each must continue the row before it, or the cache."""
        return _blocks.advance(table, self.records, self.authors, self._used, self.released)

"""A stage's decisions: whether a turn may run, and whether its output may leave."""

from collections.abc import Callable, Sequence

import numpy as np

from ringserve.backends.interface import Slice, Token
from ringserve.errors import RingserveError
from ringserve.protocol.fence import RingId, admits
from ringserve.rows import BLOCK_ROWS, Rows, Table
from ringserve.stage.messages import Turn


class TurnError(RingserveError):
    """The agent has handed over a turn that must not run. The stage computes nothing and stops."""


def leased(until: float, now: float) -> bool:
    return now < until


class StageCore:
    def __init__(
        self, ring: RingId, layers: Slice, blocks: int, record: Callable[[Table], None]
    ) -> None:
        self._ring = ring
        self._layers = layers
        self._record = record
        self._epoch = 0
        self._next_position = np.zeros(blocks, np.uint32)
        """For each block, the position after the last row that was written in it."""

    def run(
        self, turn: Turn, batches: Sequence[tuple[Table, Rows]], lease_until: float, now: float
    ) -> list[list[Token]] | None:
        """Run and record the turn. Without a lease, do nothing and return None."""
        # Safeguard: equality
        if not admits(self._ring, turn.ring):
            raise TurnError(f"a stage of {self._ring} was handed a batch of {turn.ring}")
        # Safeguard: a turn's epoch
        if turn.epoch < self._epoch:
            raise TurnError("a stage was handed a batch of an earlier epoch")
        # Safeguard: the lease, before a turn
        if not leased(lease_until, now):
            return None
        self._epoch = turn.epoch
        for table, _ in batches:
            # Safeguard: each row's position
            self._advance(table)
        tokens = self._layers.run(batches)
        for table, _ in batches:
            # Safeguard: rows are recorded before they leave
            self._record(table)
        return tokens

    def _advance(self, table: Table) -> None:
        """Require each row to continue the row before it, or else the cache."""
        position, slot, previous = table["position"], table["slot"], table["previous"]
        after = position + 1
        expected = self._next_position[previous // BLOCK_ROWS]
        np.copyto(expected[1:], after[:-1], where=previous[1:] == slot[:-1])
        if np.logical_and(expected != position, position).any():
            raise TurnError("a stage was handed a row at the wrong position")
        self._next_position[slot // BLOCK_ROWS] = after

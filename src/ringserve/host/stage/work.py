"""A step inside its stage, from its first layer to its last, with any pauses between.

- If the epoch ends during a pause, the step is never resumed, and its blocks are half written. So a
  pause takes their seals away, and the next epoch's survey finds them empty.
- Much time may pass between two layers. So all that the step has made so far is summed after each
  layer, and checked before the next.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from ringserve.backends.checked import checksum
from ringserve.backends.interface import DamagedError, Token
from ringserve.host.stage._blocks import swap
from ringserve.host.stage.blocks import Blocks, Listed
from ringserve.host.stage.messages import Run
from ringserve.host.stage.seals import SEAL
from ringserve.rows import Table
from ringserve.system.errors import RingserveError


class StepError(RingserveError):
    """The agent has handed over a step that must not run. The stage computes nothing and stops."""


class Work:
    layers: Iterator[object]
    """Each `next` runs one layer, or all of them if the step cannot pause."""
    tables: list[Table]
    written: Listed

    def __init__(self, step: Run, blocks: Blocks, sums_bytes: bool) -> None:
        """`sums_bytes` says that the slice does not check the blocks that it is writing."""
        self.step = step
        self.rows = sum(count for _, count, _ in step.batches)
        self.mark = 1 + step.batches[0][0] if step.batches else 0
        """See `Seals.computing`."""
        self.held: object = None
        """What the back end keeps between two layers."""
        self.tokens: list[list[Token]] | None = None
        """Once it has passed its last layer and every check."""
        self.seconds = 0.0
        """On the device, and so without its pauses."""
        self.layer_s = self.checking_s = 0.0
        self._records = blocks.seals.records
        self._memory = blocks.memory if sums_bytes else None
        self._checksum: int | None = None

    def advance(self) -> None:
        self.check()
        self.held = next(self.layers, None)
        self._checksum = self._summed()

    def check(self) -> None:
        if self._checksum is not None and self._summed() != self._checksum:
            raise DamagedError("a step was damaged in memory while it was paused")

    def pause(self) -> None:
        self._seals = bytearray(len(self.written) * SEAL.itemsize)
        swap(self.written, self._records, self._seals)

    def resume(self) -> None:
        if not swap(self.written, self._records, self._seals):
            raise StepError("a paused step's blocks were given to another")

    def _summed(self) -> int:
        if self.tokens is not None:  # Its blocks and its rows have their own checksums by now.
            return checksum(self.tokens)
        blocks = self._records.take(self.written), self._memory and self._memory.sums(self.written)
        return checksum((self.held, self.tables, blocks))


@dataclass(slots=True)
class Background:
    """A step that runs when the stage has no other, from its order until its answer."""

    step: Run
    ran_at: float
    work: Work | None = None
    """Unless it is paused, or has not begun."""
    has_run: bool = False
    is_announced: bool = False
    layer_s: float = math.inf
    """What its last layer took."""

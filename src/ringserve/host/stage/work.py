"""A step inside its stage, from its first layer to its last, with any pauses between.

- If the epoch ends during a pause, the step is never resumed, and its blocks are half written. So a
  pause takes their seals away, and the next epoch's survey finds them empty.
- A pause may be long, so the step's tables and rows have a checksum while it lasts.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from xxhash import xxh3_64

from ringserve.backends.interface import DamagedError, Token
from ringserve.host.stage._blocks import swap
from ringserve.host.stage.blocks import Listed
from ringserve.host.stage.messages import Run
from ringserve.host.stage.seals import SEAL, Seals
from ringserve.rows import Table
from ringserve.system.errors import RingserveError


class StepError(RingserveError):
    """The agent has handed over a step that must not run. The stage computes nothing and stops."""


class Work:
    layers: Iterator[bytes | memoryview]
    """Each `next` runs one layer, or all of them if the step cannot pause."""
    tables: list[Table]
    written: Listed

    def __init__(self, step: Run, seals: Seals) -> None:
        self.step = step
        self.rows = sum(count for _, count, _ in step.batches)
        self.held: bytes | memoryview = b""
        """Where the back end keeps the rows between two layers."""
        self.tokens: list[list[Token]] | None = None
        """Once it has passed its last layer and every check."""
        self.seconds = 0.0
        """On the device, and so without its pauses."""
        self.layer_s = self.checking_s = 0.0
        self._records = seals.records

    def pause(self) -> None:
        self._seals = bytearray(len(self.written) * SEAL.itemsize)
        swap(self.written, self._records, self._seals)
        self._checksum = self._summed()

    def resume(self) -> None:
        if not swap(self.written, self._records, bytearray(len(self._seals))):
            raise StepError("a paused step's blocks were given to another")
        if self._summed() != self._checksum:
            raise DamagedError("a batch was damaged while its step was paused")
        swap(self.written, self._records, self._seals)

    def _summed(self) -> int:
        total = xxh3_64(self.held)
        total.update(self._seals)
        for table in self.tables:
            total.update(table.tobytes())
        return total.intdigest()


@dataclass(slots=True)
class Background:
    """A step that runs when the stage has no other, from its order until its answer."""

    step: Run
    ran_at: float
    work: Work | None = None
    """Unless it is paused, or has not begun."""
    has_run: bool = False
    layer_s: float = math.inf
    """What its last layer took."""

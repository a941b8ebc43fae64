"""Ready flags let a batch be handed on before its rows are whole, so that a wake-up costs no time.

- A flag is a number that one stage or link sets once, when the rows are whole and may leave.
  Whoever was handed the batch waits for the flag, and touches no row before.
- If the writer ends first, the agent voids the flag, so that nobody waits for it for ever.
- An agent and its stages share one array of words, and a flag is set while its word holds its
  number. A much later flag takes the word again, so a set flag can come to look void, which only
  costs time. An unset flag never looks set.
"""

import itertools
import mmap
import os
from enum import Enum

from ringserve.host.stage._handover import LAST_FLAG, MEMORY_BYTES, Flags

PATIENCE_S = 0.02
"""How long one `wait` lasts at most."""


class Outcome(Enum):
    SET = "set"
    PENDING = "pending"
    VOID = "void"


class ReadyFlags:
    """One process's view of its host's flags. `_handover.pyi` describes the calls."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        os.ftruncate(descriptor, MEMORY_BYTES)
        outcomes = Outcome.SET, Outcome.PENDING, Outcome.VOID
        self.memory = mmap.mmap(descriptor, MEMORY_BYTES)
        flags = Flags(self.memory, outcomes, PATIENCE_S)
        self.expect, self.set, self.void = flags.expect, flags.set, flags.void
        self.peek, self.wait, self._open = flags.peek, flags.wait, flags.open
        self.expect_soon, self.set_for = flags.expect_soon, flags.set_for
        self._count = itertools.count()

    def new(self) -> int:
        """Any thread of the agent's own process may ask. The result is never 0."""
        flag = next(self._count) % LAST_FLAG + 1
        self._open(flag)
        return flag

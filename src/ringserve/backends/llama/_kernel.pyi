import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Array
from ringserve.rows import Table

_Words = npt.NDArray[np.int64]

VERSION: int
DAMAGED_WEIGHTS: int
BUILDS: int
"""How many of the builds this processor runs, counted from the plainest."""
FASTEST: int
"""Which of them is the fastest here, counted from 1."""

def take(model: _Words, table: Table, /) -> tuple[int, int]:
    """Check and copy what `work` needs of a table. Return how many runs of each kind it has."""

def scratch_size(model: _Words, /) -> int:
    """How many floats each thread's `work` needs of its own."""

def work(
    model: _Words,
    steps: _Words,
    rows: int,
    runs: tuple[int, int],
    progress: _Words,
    scratch: Array,
    /,
) -> tuple[int, float]:
    """Return the kind of damage that any thread found or 0, and the seconds spent in experts."""

def narrow_all(halves: npt.NDArray[np.uint16], /) -> None:
    """Make operands of BF16 numbers, in place: those below 2**-56 become zero."""

def sum_parts(memory: Array, sums: npt.NDArray[np.uint32], /) -> None: ...
def link_rows(
    table: Table, parents: Array, tokens: Array, sums: Array, context: int, /
) -> None: ...
def links_are_sound(
    table: Table, parents: Array, tokens: Array, sums: Array, context: int, /
) -> bool: ...

import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Array
from ringserve.rows import Table

def advance(
    table: Table, seals: Array, authors: Array, used: Array, released: Array, /
) -> bool: ...
def touched(table: Table, /) -> tuple[bytes, ...]: ...
def note(
    blocks: npt.NDArray[np.int64],
    sums: npt.NDArray[np.uint64] | None,
    seals: Array,
    owner: int,
    latest: Array,
    /,
) -> bool:
    """Put the checksums of these blocks' seals, and `sums` if given, into `latest`.

    Return whether they were there already.
    """

def seal(blocks: npt.NDArray[np.int64], seals: Array, latest: Array, /) -> None: ...
def swap(blocks: npt.NDArray[np.int64], seals: Array, others: bytearray, /) -> bool:
    """Exchange these blocks' seals with `others`, and return whether the blocks were empty."""

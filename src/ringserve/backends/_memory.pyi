from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Plane

def hash_blocks(
    hash: Callable[[memoryview, int], int],
    plane: Plane,
    blocks: npt.NDArray[np.int64],
    sums: npt.NDArray[np.uint64],
    /,
) -> None:
    """Replace each of `sums` with the hash of its block, seeded with that sum."""

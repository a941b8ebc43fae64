"""Small devices, on which two generations must share one cache's room, and a count of their use.

The count is of what stages really take and keepers really keep. It never asks an agent's budget.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Sizes
from ringserve.backends.memory import HostCache
from ringserve.host.memory.tiers import COUNTED_BYTES
from ringserve.rows import cache_blocks

WIDEST_STAGE = 2
CACHE_ROWS = 400
CONTEXT_TOKENS = 96
LAYER_WEIGHTS = (2, 5, 9)
"""In blocks of the layer's cache. The largest leaves two generations room for one request each."""
PLACE_BYTES = COUNTED_BYTES // 300
"""Of one layer's block in host memory, so that two generations' tiers must share their host's."""


def sizes(layers: int, weights: int) -> Sizes:
    """A device holds exactly one stage of the widest kind. A layer's block counts as one byte."""
    device = WIDEST_STAGE * (weights + cache_blocks(CACHE_ROWS))
    return Sizes(device, (weights,) * layers, (1,) * layers)


@dataclass(eq=False)
class Taken:
    """The device memory that one stage has allocated."""

    weights: bytearray
    layers: range
    blocks: int = 0
    """Cache blocks. It is 0 until the stage process has begun to load."""


def held_bytes(device: Iterable[Taken], each: Sizes) -> int:
    taken = [memory for memory in device if memory.blocks]
    copies = {id(memory.weights): each.of(memory.layers)[0] for memory in taken}
    return sum(copies.values()) + sum(m.blocks * each.of(m.layers)[1] for m in taken)


def scribble(pages: memoryview) -> None:
    pages[:] = b"\xa5" * len(pages)


class ScribbledCache(HostCache):
    """Overwrites released blocks, as another generation that took the memory would."""

    def resize(self, released: npt.NDArray[np.bool_]) -> None:
        for plane in self.planes:
            plane[released] = 0xA5

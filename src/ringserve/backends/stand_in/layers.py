"""The stand-in's arithmetic.

`memory[block, layer]` is the layer's memory after the last row written in that block. A row
continues from the block of its `previous` slot. That is its own block unless it opens a new one,
and then the block before is full and no longer changes, so sequences can share it.
"""

import numpy as np

from ringserve.backends.stand_in.weights import Lanes
from ringserve.rows import BLOCK_ROWS, Rows, Table


def run_layers(
    table: Table, rows: Rows, embed: Lanes | None, weights: Lanes, memory: Lanes
) -> None:
    x = rows.view(np.uint32)
    positions = table["position"]
    if embed is not None:
        np.add(embed, positions[:, None], out=x)
        x ^= table["token"][:, None]
    blocks = (table["slot"] // BLOCK_ROWS).tolist()
    # Running sums give every row's memory at once. A run is rows that follow one another.
    follows = (table["previous"][1:] == table["slot"][:-1]) & (positions[1:] > 0)
    starts = [0, *(np.flatnonzero(~follows) + 1).tolist()] if len(table) else []
    for start, stop in zip(starts, [*starts[1:], len(table)], strict=False):
        before = np.zeros(len(weights), np.uint32)
        if positions[start]:
            before = memory[table["previous"][start] // BLOCK_ROWS]
        after = np.empty((stop - start, len(weights)), np.uint32)
        run = x[start:stop]
        for layer, weight in enumerate(weights):
            run *= weight
            sums = run.sum(axis=1, dtype=np.uint32).cumsum(dtype=np.uint32) + before[layer]
            run ^= (sums ^ sums >> np.uint32(16))[:, None]
            after[:, layer] = sums
        for block, row_memory in zip(blocks[start:stop], after, strict=True):
            memory[block] = row_memory

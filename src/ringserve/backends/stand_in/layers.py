"""The stand-in's arithmetic.

`memory[block, layer]` is the layer's memory after the last row written in that block. A row
continues from the block of its `previous` slot. That is its own block unless it opens a new one,
and then the block before is full and no longer changes, so sequences can share it.
"""

import functools
from collections.abc import Callable

import numpy as np

from ringserve.backends.stand_in.weights import Lanes
from ringserve.rows import BLOCK_ROWS, ENTRY, Rows, Table


def run_in_numpy(
    table: Table, rows: Rows, embed: Lanes | None, weights: Lanes, memory: Lanes
) -> None:
    positions = table["position"]
    slots = table["slot"]
    previous = table["previous"]
    # A run is adjacent rows that follow one another. Running sums give all their memories at once.
    opens = np.ones(len(table), bool)
    opens[1:] = (previous[1:] != slots[:-1]) | (positions[1:] == 0)
    starts = np.flatnonzero(opens)
    written = set(slots.tolist())
    for start in starts[1:].tolist():
        if positions[start] and previous[start] in written:
            # This run branches from another in the batch, which must finish first.
            run_in_numpy(table[:start], rows[:start], embed, weights, memory)
            run_in_numpy(table[start:], rows[start:], embed, weights, memory)
            return
    x = rows.view(np.uint32)
    if embed is not None:
        np.add(embed, positions[:, None], out=x)
        x ^= table["token"][:, None]
    continues = positions[starts] > 0
    before = memory[previous[starts] * continues // BLOCK_ROWS] * continues[:, None]
    after = np.empty((len(table), len(weights)), np.uint32)
    run_of = opens.cumsum() - 1
    for layer, weight in enumerate(weights):
        x *= weight
        sums = x.sum(axis=1, dtype=np.uint32)
        totals = sums.cumsum(dtype=np.uint32)
        totals += (before[:, layer] - (totals - sums)[starts])[run_of]
        x ^= (totals ^ totals >> np.uint32(16))[:, None]
        after[:, layer] = totals
    for block, row_memory in zip((slots // BLOCK_ROWS).tolist(), after, strict=True):
        memory[block] = row_memory


def _fastest() -> Callable[[Table, Rows, Lanes | None, Lanes, Lanes], None]:
    try:
        from ringserve.backends.stand_in._kernel import run_layers
    except ImportError:
        return run_in_numpy
    assert ENTRY.fields
    offsets = [ENTRY.fields[name][1] for name in ("position", "token", "slot", "previous")]
    return functools.partial(run_layers, (ENTRY.itemsize, *offsets, BLOCK_ROWS))


run_layers = _fastest()

"""What the C modules compute, in plain numpy, to compare them with."""

import numpy as np

from ringserve.rows import BLOCK_ROWS


def checksums(rows):
    """`checksum.h`, of each row of bytes."""
    words = np.pad(rows, [(0, 0), (0, -rows.shape[1] % 4)]).view(np.uint32)
    keys = np.arange(1, 2 * words.shape[1], 2, np.uint32) * np.uint32(0x9E3779B1)
    products = (words ^ words >> 17 ^ keys) * keys
    products = (products ^ products >> 16) * keys
    return (products ^ products >> 16).sum(axis=1, dtype=np.uint32).tobytes()


def run_in_numpy(table, rows, embed, weights, memory):
    """The stand-in's layers."""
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

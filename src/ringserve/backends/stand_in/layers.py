"""The stand-in's arithmetic.

`memory[block, layer]` is the layer's memory after the last row written in that block. A row
continues from the block of its `previous` slot. That is its own block unless it opens a new one,
and then the block before is full and no longer changes, so sequences can share it.
"""

from functools import partial

from ringserve.backends.stand_in import _kernel
from ringserve.rows import BLOCK_ROWS, ENTRY

assert ENTRY.fields
_OFFSETS = [ENTRY.fields[name][1] for name in ("position", "token", "slot", "previous")]

run_layers = partial(_kernel.run_layers, (ENTRY.itemsize, *_OFFSETS, BLOCK_ROWS))

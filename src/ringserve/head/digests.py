"""Names the contents of whole blocks. A digest is cryptographic, so it cannot be forged."""

from array import array
from functools import lru_cache
from hashlib import blake2b

import numpy as np

from ringserve.rows import BLOCK_ROWS

DIGEST_BYTES = 16
STRETCH_BLOCKS = 256
KEPT_STRETCHES = 1536
"""An agent sends its whole context with each turn, so the digests of its long stretches are kept.
These are 6 million tokens, in 30 MB."""
_BLOCK_BYTES = 4 * BLOCK_ROWS


def extend(digests: list[bytes], tokens: "array[int]", blocks: int, first: int = 0) -> None:
    """Add digests until so many blocks have theirs. The list has those from block `first` on,
    after that block's parent or the root."""
    while (known := first + len(digests) - 1) < blocks:
        count = min(blocks - known, STRETCH_BLOCKS - known % STRETCH_BLOCKS)
        if not known % STRETCH_BLOCKS and len(tokens) >= (known + STRETCH_BLOCKS) * BLOCK_ROWS:
            count = STRETCH_BLOCKS
        data = tokens[known * BLOCK_ROWS : (known + count) * BLOCK_ROWS].tobytes()
        if count == STRETCH_BLOCKS:
            digests += np.frombuffer(_stretch(digests[-1], data), f"V{DIGEST_BYTES}").tolist()
        else:
            digests += _following(digests[-1], data)


@lru_cache(KEPT_STRETCHES)
def _stretch(parent: bytes, data: bytes) -> bytes:
    return b"".join(_following(parent, data))


def _following(parent: bytes, data: bytes) -> list[bytes]:
    digests = [parent]
    for start in range(0, len(data), _BLOCK_BYTES):
        tokens = data[start : start + _BLOCK_BYTES]
        digests.append(blake2b(digests[-1] + tokens, digest_size=DIGEST_BYTES).digest())
    return digests[1:]

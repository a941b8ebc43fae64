"""The table that describes a batch: one entry for each of its rows.

The head writes the table, and only its checksums change afterwards. It says all that a stage needs,
so stages keep no list of sessions and are never told that one has ended.

A stage's cache is an array of blocks of `BLOCK_ROWS` slots. Position `p` of a sequence always
lies at offset `p % BLOCK_ROWS` of some block, and `previous` links it to position `p - 1`.
Sequences that share a prefix share its full blocks, so the links form a tree.
"""

import hashlib
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt

BLOCK_ROWS = 16
MAX_BATCH_ROWS = 256

SAMPLE = 1
"""Flag: the last stage picks a token from this row."""
MAY_END = 2
"""Flag: that token may end the answer. It is clear under `ignore_eos` and below `min_tokens`."""
PROBE = 4
"""Flag: the row is the cluster's own, such as a test of the ring, and counts in no usage."""
HAS_SAMPLER = 8
"""Flag: the token must be picked by the sampler that came in the session's attachment."""
SCORE = 16
"""Flag, with `SAMPLE`: the next token is given, and its log probability wanted. See `score`."""
MAX_CHOICES = 128
CHOICE_SHIFT = 24
"""The flags' high byte is the row's choice. A prompt's rows have that of its first choice. Usage
numbers a request's rows as `choice << CHOICE_SHIFT | position`."""

STAMP = np.dtype(
    [
        ("digest", "V16"),  # Of the tenant, its salt and every token up to the block's end.
        ("parent_digest", "<u8"),  # The start of the digest of the block before.
        ("parent", "<u4"),  # The block before, or 0 for a sequence's first.
        ("serial", "<u4"),  # Higher for a session that started later.
    ]
)
"""What a whole block holds. From the stamps alone, a new head can rebuild the prefix cache."""
AUTHORED_STAMP = np.dtype([*STAMP.descr, ("author", "<u8")])
"""An author is the first word of the request that wrote a block, XOR its choice."""

ENTRY = np.dtype(
    [
        ("request", "<u8", (2,)),  # The same for every attempt at a request.
        ("session", "<u8"),  # Different for every attempt, and never 0.
        ("tenant", "<u8"),  # `tenant_id` of the tenant's name.
        ("began", "<f8"),  # When the attempt began, on the loader's clock. Usage is dated by it.
        ("placement", "<u8"),  # The ring's, so that usage names the hosts that ran the row.
        ("seed", "<u8"),
        ("temperature", "<f4"),
        ("top_p", "<f4"),
        ("seat", "<u4"),  # Below MAX_SESSIONS. Reused only when all its session's rows are back.
        ("position", "<u4"),
        ("token", "<u4"),
        ("slot", "<u4"),  # Block * BLOCK_ROWS + offset: where this row's cache entry goes.
        ("previous", "<u4"),  # The slot of the position before. Unused at position 0.
        ("flags", "<u4"),
        ("stamp", f"V{STAMP.itemsize}"),  # Zeros, but in the row that fills a block.
        ("table_sum", "<u4"),  # In the first entry. See `stage.sums`.
        ("row_sum", "<u4"),
    ]
)
"""`Entry` in system/native.h must match it."""
MAX_SESSIONS = 16_384

Table = npt.NDArray[np.void]
"""Entries in row order. Within a batch, a session's rows are adjacent and ascending."""
Rows = npt.NDArray[np.uint8]
"""Activations, of shape (rows, bytes a row)."""
TokenIds = npt.NDArray[np.uint32]


def joined(tables: Iterable[Table]) -> Table:
    """Like `np.concatenate`, which takes many times as long to go through the fields."""
    return np.frombuffer(b"".join(map(np.ndarray.tobytes, tables)), ENTRY)


def score(table: Table, next_tokens: TokenIds, alternatives: int) -> None:
    """Flag rows `SCORE`. They draw nothing, so `seed` has room for the token and this count."""
    table["flags"] |= SAMPLE | SCORE
    table["seed"] = next_tokens + np.uint64(alternatives << 32)


def tenant_id(name: str) -> int:
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=8).digest(), "little") >> 1


PROBE_ROWS = 64


def blocks_for(rows: int) -> int:
    return -(-rows // BLOCK_ROWS)


def cache_blocks(cache_rows: int) -> int:
    """The size of a stage's cache. Its first blocks are kept for probes."""
    return blocks_for(PROBE_ROWS) + blocks_for(cache_rows)

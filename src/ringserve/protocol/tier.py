"""Messages about the host tier: the copies of a ring's cache blocks in its hosts' memory.

A block's *place* is its index in that memory, and is the same on every stage.
"""

from enum import IntEnum

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from ringserve.protocol.fence import RingId

MAX_MOVES = 512
"""In one transfer. A stage's socket must hold it, and no step may wait long behind it."""

LABEL = np.dtype(
    [
        ("digest", "<u8", (2,)),
        ("parent_digest", "<u8"),  # These two are as in `rows.STAMP`.
        ("tenant", "<u8"),  # `rows.tenant_id`.
        ("author", "<u8"),  # See `rows.AUTHORED_STAMP`.
        ("serial", "<u4"),  # Higher for a later spill. In a fetch, it is for the block's stamp.
        ("index", "<u4"),  # How many blocks of its sequence come before it.
        ("checksum", "<u8"),  # The stage adds it. It is 0 in an empty place.
    ]
)
"""What a place holds. From the labels alone, a new head can rebuild its index of the tier."""
Labels = npt.NDArray[np.void]
NO_LABELS: Labels = np.zeros(0, LABEL)

MOVE = np.dtype([("label", LABEL), ("place", "<u8"), ("block", "<u4"), ("parent", "<u4")])
Moves = npt.NDArray[np.void]


class Direction(IntEnum):
    SPILL = 0
    """Copy blocks from the device to their places."""
    FETCH = 1
    """Copy them back, into other blocks."""
    DROP = 2
    """Give the places' memory back to the host."""


class Transfer(Struct, frozen=True, tag=True):
    """Moves for every stage to make. Each host passes it on when its own stages have made them."""

    ring: RingId
    epoch: int
    number: int
    direction: Direction
    moves: bytes
    failed: tuple[int, ...] = ()
    """The moves that some stage so far could not make, by their index."""


class TierUse(Struct, frozen=True):
    """A ring's tier as its head sees it. The last three count from the start of its cache."""

    rows: int = 0
    room_rows: int = 0
    """`host_cache_rows`, or as much of that as every host grants now."""
    spilled_rows: int = 0
    fetched_rows: int = 0
    failed_rows: int = 0
    """Those that did not come back when they were fetched, and were computed again."""


class TierRoom(Struct, frozen=True, array_like=True):
    """What a heartbeat gathers about the tiers of a ring's stages, in blocks."""

    quota: int = 0
    """The least that a host grants."""
    least_held: int = 0
    used: int = 0
    """No stage has written to any place from this one on."""


ANY_ROOM = TierRoom(2**32, 2**32)
"""What a heartbeat starts with."""

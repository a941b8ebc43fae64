"""Messages about a ring's mirror. See `ringserve.host.mirror`."""

from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from ringserve.protocol.fence import RingId

PLACED = np.dtype([("block", "<u4"), ("place", "<u4")])
"""A block of the ring's cache, and its place in the standby's image."""
MAX_ORDER_BLOCKS = 2048
Size = Annotated[int, Meta(ge=1, le=1 << 30)]


class Copy(Struct, frozen=True, array_like=True):
    """The head's order to copy some blocks. It rides on a heartbeat, and gathers an answer."""

    standby: str
    number: int
    blocks: Annotated[bytes, Meta(max_length=MAX_ORDER_BLOCKS * PLACED.itemsize)] = b""
    """`PLACED` records."""
    within_s: float = 0
    """The time over which to spread them, so that no burst holds up the ring's own rows."""
    ready: bool = True
    """Every host so far has a link to the standby, and is keeping up."""
    fingerprint: int = 0
    """Changes whenever a copy may have been lost."""
    ring_bytes: int = 0
    host_bytes: int = 0
    """What one block costs on the wire: from all hosts together, and from the one with most."""


class Mirrored(Struct, frozen=True, tag=True):
    """The first message of a link to a standby: whose blocks it will carry."""

    ring: RingId
    """Without a placement."""
    stages: dict[int, tuple[Size, Size]]
    """For each stage of the sender's: the size of one block's record, and what the block costs."""

    @property
    def block_bytes(self) -> int:
        """What one block of all these stages costs."""
        return sum(cost for _, cost in self.stages.values())

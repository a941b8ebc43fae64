"""One host's part in a ring's mirrors: it passes the head's orders on, and answers them."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.protocol.fence import RingId
from ringserve.protocol.mirror import Copy

BEHIND_ORDERS = 2
"""With this many orders unsent, the head is told to wait."""
MAX_ORDERS = 8
"""Later ones are dropped."""


class Standby(NamedTuple):
    host: str
    address: str


@dataclass(frozen=True, slots=True)
class MirrorTo:
    """Keep a link to this standby for these stages' caches, if any. Answer with `Feed.linked`."""

    ring: RingId
    standby: Standby
    stages: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class CopyBlocks:
    """Send these blocks of the ring's stages here to the standby, and answer with `Feed.sent`."""

    ring: RingId
    order: Copy


MirrorOrder = MirrorTo | CopyBlocks


class Feeds(dict[str, "Feed"]):
    """The feeds of one ring's stages, by standby."""

    def __init__(self, ring: RingId, incarnation: int, out: list[Any]) -> None:
        self._new = partial(Feed, ring, incarnation, out)

    def aim(self, standbys: Iterable[Standby], stages: tuple[int, ...]) -> None:
        """Say where the mirrors are, and which stages have a cache to copy."""
        wanted = {standby.host: standby for standby in standbys}
        self.update((host, self._new(each)) for host, each in wanted.items() if host not in self)
        for host, feed in self.items():
            feed.aim(wanted.get(host), stages)

    def take(self, orders: Iterable[Copy]) -> tuple[Copy, ...]:
        return tuple(
            self[order.standby].take(order)
            if order.standby in self
            else replace(order, ready=False)
            for order in orders
        )


class Feed:
    """The link from one ring's stages to one standby."""

    def __init__(self, ring: RingId, incarnation: int, out: list[Any], standby: Standby) -> None:
        self._ring = ring
        self._incarnation = incarnation
        self._out = out
        self._aim = MirrorTo(ring, standby)
        self._block_bytes = 0
        self._losses = 0
        self._unsent = 0

    def aim(self, standby: Standby | None, stages: tuple[int, ...]) -> None:
        aim = MirrorTo(self._ring, standby or self._aim.standby, stages if standby else ())
        if aim != self._aim:
            self._aim = aim
            self._out.append(aim)
            self.linked(0)

    def linked(self, block_bytes: int) -> None:
        """A new link is up, on which one block costs this much. 0 says that it is down."""
        self._block_bytes = block_bytes
        self._losses += 1
        self._unsent = 0

    def sent(self) -> None:
        self._unsent -= 1

    def take(self, order: Copy) -> Copy:
        """Carry out an order, and add this host's answer to it."""
        ready = self._block_bytes > 0 and self._unsent < BEHIND_ORDERS
        if order.blocks and self._block_bytes and self._unsent < MAX_ORDERS:
            self._unsent += 1
            self._out.append(CopyBlocks(self._ring, order))
        elif order.blocks:
            self._losses += 1
        history = b"%d %d" % (self._incarnation, self._losses)
        return replace(
            order,
            ready=order.ready and ready,
            fingerprint=xxh3_64_intdigest(history, order.fingerprint),
            ring_bytes=order.ring_bytes + self._block_bytes,
            host_bytes=max(order.host_bytes, self._block_bytes),
        )

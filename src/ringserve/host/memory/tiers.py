"""How the tiers of all a host's stages, of every ring and generation, share the host's memory.

- A tier may use what the others leave, and gives that up again down to an even share.
- A grant counts only memory that is free, so a tier grows only after another has shrunk.
- Real tiers leave room for the next generation's weights and caches. They shrink when anything
  else on the host, or in its control group, grows.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from ringserve.host.memory.quotas import Cache, split
from ringserve.host.stage.messages import Moved, TierSize
from ringserve.protocol.tier import NO_LABELS, Labels, TierRoom

COUNTED_BYTES = 506_000_000_000
"""A simulated host has 512 GB, and the rest is for rows in flight."""
SPARE_SHARE = 0.1
"""Of a real host's memory."""
HEADROOM = 1 / 16
"""Of a tier's whole size: what it is granted beyond what it holds, before others get more."""


class HostMemory(NamedTuple):
    """What the agent's shell can find out."""

    available_and_total: Callable[[], tuple[int, int]] = lambda: (0, 0)
    staged_bytes: Callable[[], int] = lambda: 0
    """Of staged weights and mirrors."""


@dataclass(eq=False)
class Holding:
    """What one stage's tier holds of its host, from one process to the next, in blocks."""

    size: TierSize = TierSize()  # noqa: RUF009 (it is frozen)
    held: int = 0
    used: int = 0
    granted: int = 0
    labels: Callable[[], Labels] = lambda: NO_LABELS

    def ended(self, *, is_kept: bool) -> None:
        """The stage's process has gone."""
        self.labels = lambda: NO_LABELS
        if not is_kept:
            self.heard(Moved())

    def heard(self, state: Moved) -> None:
        self.held, self.used = state.held, state.used

    def may_hold(self, more: int) -> int:
        """Count what a spill of so many blocks may take, and return the stage's limit for it."""
        self.held = max(self.held, min(self.granted, self.held + more))
        return self.granted

    def add_to(self, room: TierRoom) -> TierRoom:
        least_held = min(room.least_held, self.held)
        return TierRoom(min(room.quota, self.granted), least_held, max(room.used, self.used))


def grant(holdings: Sequence[Holding], memory: HostMemory, *, may_grow: bool = True) -> None:
    tiers = [each for each in holdings if each.size.places]
    if counted := [each for each in tiers if each.size.is_counted]:
        next_weights = sum(each.size.reserved_bytes for each in counted)
        _divide(COUNTED_BYTES - max(memory.staged_bytes(), next_weights), counted, may_grow)
    if real := [each for each in tiers if not each.size.is_counted]:
        available, total = memory.available_and_total()
        reserved = int(SPARE_SHARE * total) + sum(each.size.reserved_bytes for each in real)
        _divide(held_bytes(real) + available - reserved, real, may_grow)


def held_bytes(holdings: Sequence[Holding]) -> int:
    return sum(each.held * each.size.block_bytes for each in holdings)


def _divide(room_bytes: int, tiers: Sequence[Holding], may_grow: bool) -> None:
    caches = []
    for each in tiers:
        wanted = each.held + int(HEADROOM * each.size.places) + 1
        even = room_bytes // len(tiers) // each.size.block_bytes
        caches.append(Cache((min(wanted, even), wanted), each.size.block_bytes, each.size.places))
    shares = list(zip(tiers, split(room_bytes, caches), strict=True))
    asked = sum(max(0, share - each.held) * each.size.block_bytes for each, share in shares)
    free = min(asked, max(0, room_bytes - held_bytes(tiers))) if may_grow else 0
    for each, share in shares:
        each.granted = min(share, each.held + max(0, share - each.held) * free // max(1, asked))

"""The fence between generations.

Everything on the data path names its ring, and so its generation. `admits` is the one comparison.
Agents, stages and gateways call it in the same step as the effect that it guards.

A mismatch has a direction, so whoever refuses a message says why. Retirement is permanent, which
makes the loader's notice of it safe to act on, however late and from whichever node it comes.
`protocol.signing` makes refusals, and checks their notices.
"""

from collections.abc import Iterable

from msgspec import Struct


class RingId(Struct, frozen=True, order=True, array_like=True, cache_hash=True):
    generation: int
    load_id: int
    """Random and below 2**63, so that even a reused generation number cannot mix weights."""
    ring: str

    def __str__(self) -> str:
        return f"generation {self.generation} ring {self.ring}"


def admits(held: RingId, offered: RingId) -> bool:
    """Whether something that belongs to `held` may act on something marked `offered`."""
    # Safeguard: equality of the generation
    # Safeguard: equality of the load id
    # Safeguard: equality of the ring's name
    # Safeguard: equality, and not just no older
    return held == offered


class Tombstones(Struct, frozen=True):
    """What is known to be retired. It only ever grows."""

    generations: tuple[tuple[int, int], ...] = ()
    """Whole generations, as sorted ranges that include both ends."""
    rings: frozenset[tuple[int, str]] = frozenset()
    """Single rings of other generations."""

    def covers_generation(self, generation: int) -> bool:
        return any(first <= generation <= last for first, last in self.generations)

    def covers(self, ring: RingId) -> bool:
        return self.covers_generation(ring.generation) or (ring.generation, ring.ring) in self.rings

    def includes(self, notice: "Notice") -> bool:
        whole = any(a <= notice.first and notice.last <= b for a, b in self.generations)
        return whole or (notice.first, notice.ring) in self.rings

    def merge(self, other: "Tombstones") -> "Tombstones":
        # Safeguard: a merge keeps retired generations
        whole = Tombstones(_join(self.generations + other.generations))
        # Safeguard: a merge keeps retired rings
        rings = (ring for ring in self.rings | other.rings if not whole.covers_generation(ring[0]))
        return Tombstones(whole.generations, frozenset(rings))


class Notice(Struct, frozen=True):
    """One tombstone, signed by a loader: a range of whole generations, or a ring of `first`."""

    first: int
    last: int
    ring: str | None
    signature: bytes

    @property
    def tombstones(self) -> Tombstones:
        if self.ring is None:
            return Tombstones(((self.first, self.last),))
        return Tombstones(rings=frozenset({(self.first, self.ring)}))

    def covers(self, ring: RingId) -> bool:
        return self.first <= ring.generation <= self.last and self.ring in (None, ring.ring)


def _join(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    joined: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(joined[-1][1], last)
        else:
            joined.append((first, last))
    return tuple(joined)


class Refused(Struct, frozen=True, tag=True):
    """The answer to any message about a ring that the receiver does not hold."""

    ring: RingId
    retired: bool
    """False only says "I have not heard of it". Only a node of release 0.1.0 acts on this."""
    notice: Notice | None = None
    """The proof of `retired`, which alone condemns the sender's part in that ring."""

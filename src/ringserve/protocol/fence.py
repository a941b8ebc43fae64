"""The fence between generations, and between the placements of a ring.

- Everything on the data path names its ring: generation, load id, name and placement. `admits` is
  the one comparison. Agents, stages and gateways call it in the same step as the effect that it
  guards, so neither old weights nor a replaced host can take part in an answer.
- Whoever refuses a message says why. Retirement is permanent, and placements only count up. That
  makes the loader's notice of either safe to act on, however late and from whichever node it comes.

`protocol.signing` makes refusals, and checks their notices.
"""

from collections.abc import Iterable

from msgspec import Struct

RETURNED = "~"
"""No plan can have this in a name. See `written_name`."""


def written_name(ring: str) -> str:
    """The name in the plan. A ring that returns within its generation runs as `east~2`, because
    the tombstone of `east` is permanent. Operators, bills and device slots know only `east`."""
    return ring.partition(RETURNED)[0]


class RingId(Struct, frozen=True, order=True, array_like=True, cache_hash=True, omit_defaults=True):
    generation: int
    load_id: int
    """Random and below 2**63, so that even a reused generation number cannot mix weights."""
    ring: str
    placement: int = 0
    """Counts the times that stages of this ring have moved to another host in this generation."""

    @property
    def unplaced(self) -> "RingId":
        """What names the ring across its moves. Stage processes and usage go by this."""
        return RingId(self.generation, self.load_id, self.ring) if self.placement else self

    def __str__(self) -> str:
        moved = f" placement {self.placement}" if self.placement else ""
        return f"generation {self.generation} ring {written_name(self.ring)}{moved}"


def admits(held: RingId, offered: RingId) -> bool:
    """Whether something that belongs to `held` may act on something marked `offered`."""
    # Safeguard: equality of the generation
    # Safeguard: equality of the load id
    # Safeguard: equality of the ring's name
    # Safeguard: equality, and not just no older
    return held == offered


class Move(Struct, frozen=True, order=True, array_like=True):
    """A ring has reached `placement`, so all its earlier placements are retired."""

    generation: int
    ring: str
    placement: int
    hosts: tuple[str, ...]
    """The host of each stage. A host that hears of the move stops its other stages of the ring."""

    def covers(self, ring: RingId) -> bool:
        same_ring = (self.generation, self.ring) == (ring.generation, ring.ring)
        return same_ring and ring.placement < self.placement


class Tombstones(Struct, frozen=True):
    """What is known to be retired. It only ever grows."""

    generations: tuple[tuple[int, int], ...] = ()
    """Whole generations, as sorted ranges that include both ends."""
    rings: frozenset[tuple[int, str]] = frozenset()
    """Single rings of other generations."""
    moves: frozenset[Move] = frozenset()
    """The newest move of each other ring that has had one."""

    def covers_generation(self, generation: int) -> bool:
        return any(first <= generation <= last for first, last in self.generations)

    def covers_ring(self, generation: int, ring: str) -> bool:
        """Whether the ring is retired in all its placements."""
        return self.covers_generation(generation) or (generation, ring) in self.rings

    def covers(self, ring: RingId) -> bool:
        return self.covers_ring(ring.generation, ring.ring) or self.move_after(ring) is not None

    def move_after(self, ring: RingId) -> Move | None:
        return next((move for move in self.moves if move.covers(ring)), None)

    def includes(self, notice: "Notice") -> bool:
        if notice.move:
            before = RingId(notice.move.generation, 0, notice.move.ring, notice.move.placement - 1)
            return self.covers(before)
        whole = any(a <= notice.first and notice.last <= b for a, b in self.generations)
        return whole or (notice.first, notice.ring) in self.rings

    def merge(self, other: "Tombstones") -> "Tombstones":
        # Safeguard: a merge keeps retired generations
        whole = Tombstones(_join(self.generations + other.generations))
        rings = (ring for ring in self.rings | other.rings if not whole.covers_generation(ring[0]))
        retired = Tombstones(whole.generations, frozenset(rings))
        newest = {(move.generation, move.ring): move for move in sorted(self.moves | other.moves)}
        moves = (move for ring, move in newest.items() if not retired.covers_ring(*ring))
        return Tombstones(retired.generations, retired.rings, frozenset(moves))


class Notice(Struct, frozen=True):
    """One tombstone, signed by a loader: whole generations, or a ring of `first`, or its move."""

    first: int
    last: int
    ring: str | None
    signature: bytes
    move: Move | None = None

    @property
    def tombstones(self) -> Tombstones:
        if self.move:
            return Tombstones(moves=frozenset({self.move}))
        if self.ring is None:
            return Tombstones(((self.first, self.last),))
        return Tombstones(rings=frozenset({(self.first, self.ring)}))

    def covers(self, ring: RingId) -> bool:
        return self.tombstones.covers(ring)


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
    notice: Notice | None = None
    """Proof that the ring or its placement is retired. Without it, a refusal stops nothing."""

"""Chooses among the rings that could take a request, by the strain that their heads report.

- A conversation's home is the ring that holds its KV cache. Heads tell every gateway which
  conversations they hold, so a later turn finds its cache from any gateway.
- A later turn leaves its home only if it would miss a target there, and another ring has room.
  So an overload moves no conversation, and adds no prefill of its own.
- A first turn takes the best of three rings, so a choice costs the same with any number of rings.
  Two are random. The third wins a rendezvous hash of its opening, and is favoured a little, so that
  a shared system prompt stays cached.
- A replay goes ahead of all prompts, so it takes the ring with room in its cache and the fewest
  rows of other replays. All gateways move a lost ring's requests at once, and must not pick the
  same few rings. So each compares only three, and a replay minds only unusual strain.
- Flex work takes the ring that has the least of it.
"""

from collections.abc import Iterable
from random import Random
from typing import NamedTuple

from ringserve.gateway.conversation import Conversation
from ringserve.gateway.recent import Recent
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView
from ringserve.protocol.fence import RingId

CONVERSATIONS = 131_072
SLOTS = 4096
"""Conversations hash to slots, and a pool works out each slot's home only once."""
EASY = 0.9
"""Any less strain than this is as good."""
MISSES = 1.05
"""With more strain than this a ring misses its targets, and with less it has room."""
LAST_RESORT = 1.2
"""A ring with a slow stage counts as this strained. A refused first turn tries none above it."""
SPARE_WEIGHT = 0.2
"""An idle ring counts as so much less strained than a full one."""
FAVOUR = 0.03
"""How much more strain than the others the home of a first turn's opening may have."""
REPLAY_RINGS = 3
USUAL_SHARE = 2 / 3
"""This share of the rings, the least strained, are all as good for a replay."""
SESSION_ROWS = 256
"""Until a ring next reports, each session that it has been sent counts as so many more rows."""


class Home(NamedTuple):
    ring: RingId
    rows: int
    other: RingId | None = None
    """Its last ring in another generation. A canary or another model may get the same text, and
    must not cost the conversation its cache."""


class Homes(Recent[Home]):
    """The ring and the cached rows of each recent conversation, by its key."""

    def of(self, conversation: Conversation) -> Home | None:
        return self.find(conversation.key) or self.find(conversation.earlier_key)

    def note(self, key: int, ring: RingId, rows: int) -> None:
        known = self.find(key)
        if known is None:
            home = Home(ring, rows)
        elif known.ring.generation == ring.generation:
            home = Home(ring, rows, known.other)
        elif known.ring.generation > ring.generation and known.rows >= rows:
            # A draining ring's late report must not call back a conversation that has moved on.
            home = known._replace(other=ring)
        else:
            home = Home(ring, rows, known.ring)
        self.put(key, home)


class Pool:
    """Rings that are interchangeable for a new request."""

    def __init__(self, rings: list[RingView], random: Random) -> None:
        self.rings = rings
        # Most of a ring's cache outlives a move of one host, so the placement does not matter.
        self._members = {ring.id.unplaced: ring for ring in rings}
        self._homes: dict[int, RingView] = {}
        self._random = random

    def pick(self, conversation: Conversation, homes: Homes) -> tuple[RingView, str]:
        """Also say why that ring is not known to have the conversation's cache, if it is not."""
        known = homes.of(conversation)
        cached_on = self._members.get(known.ring.unplaced) if known else None
        if known and known.other and not cached_on:
            cached_on = self._members.get(known.other.unplaced)
        home = cached_on or self._home(conversation.prefix)
        rival = min(self._random.sample(self.rings, min(2, len(self.rings))), key=strain)
        rows = conversation.earlier_rows
        if cached_on and rows:
            leaves = home.report.strain > MISSES > strain(rival, rows)
        else:
            leaves = strain(rival) < strain(home) - FAVOUR
        cause = _trouble(home) if leaves else ""
        return (
            rival if leaves else home,
            cause if cached_on else "ring_gone" if known else "unknown",
        )

    def _home(self, prefix: int) -> RingView:
        slot = prefix % SLOTS
        if slot not in self._homes:
            self._homes[slot] = max(self.rings, key=lambda ring: _weight(slot, ring))
        return self._homes[slot]


def strain(ring: RingView, rows: int = 0) -> float:
    """The ring's reported strain, raised for its queue and for so many more rows to read.

    A head paces its streams near their target over a wide range of loads. So among the rings that
    are on target, spare capacity and the queue decide.
    """
    report, limits = ring.report, ring.generation.limits
    spare = min(1 - report.capacity_used, ring.seconds_for(report.spare_rows_per_s))
    reported = max(report.strain, EASY) - SPARE_WEIGHT * max(0, spare) * (report.strain <= 1)
    held = max(report.cache_used, ring.population / limits.sessions)
    wait_s = ring.wait_s + ring.seconds_for(rows + SESSION_ROWS * ring.unreported_sessions)
    return max(reported, held, LAST_RESORT * bool(report.slow_stages)) + wait_s / (
        2 * limits.first_token_s
    )


def best(now: float, request: Request, rings: Iterable[RingView]) -> RingView | None:
    """For a request that has no cache to find."""
    draw = int.from_bytes(request.nonce[:4])
    usable = [ring for ring in rings if not request.avoids(now, ring)]
    usual = 1.0
    if usable and (request.made or request.resumed) and not request.is_flex:
        strains = sorted(ring.report.strain for ring in usable)
        usual = max(usual, strains[int(USUAL_SHARE * (len(strains) - 1))])
        usable = sorted(usable, key=lambda ring: _weight(draw, ring))[:REPLAY_RINGS]

    def cost(ring: RingView) -> tuple[object, ...]:
        if request.is_flex:
            return ring.flex_population, _weight(draw, ring)
        if not request.made:
            return not ring.has_room, strain(ring), _weight(draw, ring)
        report = ring.report
        replays_s = ring.seconds_for(report.replay_rows + ring.unreported_rows)
        is_full = report.free_cache_rows < ring.unreported_rows + request.rows
        return is_full, replays_s + max(0, report.strain - usual), _weight(draw, ring)

    return min(usable, key=cost, default=None)


def is_in_vain(request: Request, ring: RingView) -> bool:
    """Whether a request that was refused for load would only add to an overload on this ring."""
    if not request.refusals or request.grant.share.is_limited:
        return False
    rows = request.conversation.earlier_rows
    return strain(ring, rows) > (MISSES if rows else LAST_RESORT)


def _weight(slot: int, ring: RingView) -> tuple[int, int]:
    """A 64-bit mix of the two. The same ring's newer generation wins a tie."""
    mixed = (ring.salt + slot) * 0x9E3779B97F4A7C15 % (1 << 64)
    return (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 % (1 << 64), ring.id.generation


def _trouble(ring: RingView) -> str:
    """Names the cause of a ring's strain, for the metrics."""
    if ring.report.slow_stages:
        return "slow_stage"
    return "token_gap" if ring.report.lap_s > ring.generation.limits.token_gap_s else "queue"

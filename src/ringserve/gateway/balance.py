"""Chooses among the rings that could take a request.

- A conversation's home is the ring that holds its KV cache. Heads tell every gateway which
  conversations they hold, so a later turn finds its cache from any gateway.
- A new conversation's home is the winner of a rendezvous hash of its opening, so that a shared
  system prompt stays cached.
- The home is compared with one rival, taken in turn, and loses only if it is clearly worse. So a
  choice costs the same with any number of rings.
- First turns have no cache to lose, so they even out the share of each ring's capacity in use. A
  slower ring thus gets fewer, and a later turn leaves its cache only if it would be late there.
- A request with no cache to find goes where it will start soonest.
"""

from collections.abc import Iterable
from typing import NamedTuple

from ringserve.gateway.conversation import Conversation
from ringserve.gateway.recent import Recent
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView
from ringserve.protocol.fence import RingId

CONVERSATIONS = 131_072
SLOTS = 4096
"""Conversations hash to slots, and a pool works out each slot's home only once."""
WAIT_SHARE = 0.25
"""The share of the first token's target that may be spent on waiting, for a cache or for a move."""
LATE_SHARE = 0.6
"""A later turn waits for its cache for this share of that target, however idle another ring is."""
FULLER = 0.1
"""A first turn goes to a ring that has this much more of its capacity to spare."""
CROWDED = 1.1
SPARE_SESSIONS = 8
"""A ring is crowded once it has `CROWDED` times its rival's sessions, and this many more. Each
ring's sessions count against its own speed, or a slower ring would be given as many as a faster."""
UNREPORTED_LEAD = 1
"""Between two reports, a home may be sent this many more first turns than its rival. All gateways
agree on a popular prompt's home, and each sees only its own requests until the next report."""
SLOWER = 1.25
FAR_SLOWER = 2
"""Past its target for the gap between tokens, a ring loses first turns to a rival whose gaps are
shorter by the first factor, and later turns by the second."""


class Home(NamedTuple):
    ring: RingId
    rows: int
    other: RingId | None = None
    """Its last ring in another generation. A canary or another model may get the same text, and
    must not cost the conversation its cache."""
    other_rows: int = 0

    def rows_on(self, ring: RingId) -> int:
        if self.ring.unplaced == ring.unplaced:
            return self.rows
        return self.other_rows if self.other and self.other.unplaced == ring.unplaced else 0


class Homes(Recent[Home]):
    """The ring and the cached rows of each recent conversation, by its key."""

    def note(self, key: int, ring: RingId, rows: int) -> None:
        known = self.find(key)
        if known is None:
            home = Home(ring, rows)
        elif known.ring.generation == ring.generation:
            home = Home(ring, rows, known.other, known.other_rows)
        elif known.ring.generation > ring.generation and known.rows >= rows:
            # A draining ring's late report must not call back a conversation that has moved on.
            home = known._replace(other=ring, other_rows=rows)
        else:
            home = Home(ring, rows, known.ring, known.rows)
        self.put(key, home)


class Pool:
    """Rings that are interchangeable for a new request."""

    def __init__(self, rings: list[RingView], turn: int = 0) -> None:
        """Gateways begin at different `turn`s, so that they do not all pick the same rival."""
        self.rings = rings
        # Most of a ring's cache outlives a move of one host, so the placement does not matter.
        self._members = {ring.id.unplaced: ring for ring in rings}
        self._homes: dict[int, RingView] = {}
        self._turn = turn

    def pick(self, conversation: Conversation, homes: Homes) -> tuple[RingView, str]:
        """Also say why that ring is not known to have the conversation's cache, if it is not."""
        known = homes.find(conversation.key)
        cached_on = self._members.get(known.ring.unplaced) if known else None
        if known and known.other and not cached_on:
            cached_on = self._members.get(known.other.unplaced)
        home = cached_on or self._home(conversation.prefix)
        rival = self._rival(home)
        cached_rows = conversation.earlier_rows if cached_on else 0
        cause = _why_worse(home, rival, cached_rows)
        ring = rival if cause else home
        return ring, cause if cached_on else "ring_gone" if known else "unknown"

    def _home(self, prefix: int) -> RingView:
        slot = prefix % SLOTS
        if slot not in self._homes:
            self._homes[slot] = max(self.rings, key=lambda ring: _weight(slot, ring))
        return self._homes[slot]

    def _rival(self, home: RingView) -> RingView:
        for _ in range(2):
            self._turn += 1
            rival = self.rings[self._turn % len(self.rings)]
            if rival is not home:
                break
        return rival


def soonest(now: float, request: Request, rings: Iterable[RingView]) -> RingView | None:
    return min(
        (ring for ring in rings if not request.avoids(now, ring)),
        key=lambda ring: (not ring.has_room, bool(ring.report.slow_stages), ring.wait_s),
        default=None,
    )


def _weight(slot: int, ring: RingView) -> tuple[int, int]:
    """A 64-bit mix of the two. The same ring's newer generation wins a tie."""
    mixed = (ring.salt + slot) * 0x9E3779B97F4A7C15 % (1 << 64)
    return (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 % (1 << 64), ring.id.generation


def _why_worse(home: RingView, rival: RingView, cached_rows: int) -> str:
    """The first of these that tells the two apart decides: a slow stage, waits, gaps, load."""
    limits = home.generation.limits
    longer_wait_s = home.wait_s - rival.wait_s
    patience_s = WAIT_SHARE * limits.first_token_s + rival.seconds_for(cached_rows)
    # A ring with a slow stage takes only what the other cannot start in time.
    if home.report.slow_stages and not rival.report.slow_stages:
        return "slow_stage" if longer_wait_s > -limits.first_token_s else ""
    if rival.report.slow_stages and not home.report.slow_stages:
        return "queue" if longer_wait_s > limits.first_token_s + patience_s else ""
    is_in_time = cached_rows and home.wait_s < LATE_SHARE * limits.first_token_s
    if abs(longer_wait_s) > patience_s and not (is_in_time and longer_wait_s > 0):
        return "queue" if longer_wait_s > 0 else ""

    target_gap_s = limits.token_gap_s
    home_gap_s, rival_gap_s = home.report.lap_s, rival.report.lap_s
    if home_gap_s > max(target_gap_s, (FAR_SLOWER if cached_rows else SLOWER) * rival_gap_s):
        return "token_gap"
    if cached_rows or rival_gap_s > max(target_gap_s, home_gap_s):
        return ""
    return "load" if _is_busier(home, rival) else ""


def _is_busier(home: RingView, rival: RingView) -> bool:
    fuller = home.fullness - rival.fullness
    if abs(fuller) > FULLER:
        return fuller > 0
    crowd = CROWDED * rival.population + SPARE_SESSIONS
    return (
        home.seconds_for(home.population) > rival.seconds_for(crowd)
        or home.unreported_sessions > rival.unreported_sessions + UNREPORTED_LEAD
    )

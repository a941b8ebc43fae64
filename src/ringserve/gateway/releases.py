"""Releases held and replayed requests only as a ring has room, while more rings are on their way.

No head may refuse these requests, and nothing moves a queued prompt. So after an outage, the first
ring that is back would otherwise keep them all, while the others stood idle.

- A tenant with next to nothing queued on a ring always finds room, so a flood holds up no other.
- New requests may keep a ring full, and the others may never come. So the wait has a limit.
"""

import math
from collections import Counter

from ringserve.gateway.balance import best
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView

LONGEST_WAIT = 0.5
"""As a share of `stall_s`. Rings also come back at different times, which this must outlast."""


class Releases:
    def __init__(self) -> None:
        self._queued: dict[RingView, Counter[str]] = {}
        """The rows of this gateway's requests that await a token there, by tenant."""

    def recount(self) -> None:
        self._queued.clear()

    def count(self, ring: RingView, request: Request) -> None:
        if ring in self._queued and not request.is_flex:
            self._queued[ring][request.arrival.tenant] += request.rows

    def ring_for(self, now: float, request: Request, chosen: RingView) -> RingView | None:
        """The router's choice, or an equal ring that has room. None means that it waits."""
        generation = chosen.generation
        if request.is_flex:
            return chosen if chosen.flex_population < generation.limits.sessions else None
        has_waited = request.resumed or request.held
        if not has_waited or chosen is request.cached_on or self._has_room(chosen, request):
            return chosen
        others = [
            each for each in generation.rings if each.id.ring != chosen.id.ring and not each.leaving
        ]
        roomy = (each for each in others if each.usable and each.has_room)
        if other := best(now, request, roomy):
            return other
        if not generation.is_coming(now) or all(each.healthy for each in others):
            return chosen
        if request.room_due_at == math.inf:
            request.room_due_at = now + LONGEST_WAIT * generation.limits.stall_s
        return chosen if now >= request.room_due_at else None

    def _has_room(self, ring: RingView, request: Request) -> bool:
        limits = ring.generation.limits
        # An answer that has begun goes ahead of all prompts.
        replays_s = ring.seconds_for(ring.report.replay_rows + ring.unreported_rows)
        if ring.has_room or (request.made and replays_s < limits.queue_s):
            return True
        if ring not in self._queued:
            self._queued[ring] = Counter()
            for each in ring.sessions.values():
                if not each.is_decoding:
                    self.count(ring, each)
        return ring.seconds_for(self._queued[ring][request.arrival.tenant]) < limits.first_token_s

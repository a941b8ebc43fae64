"""Makes a tenant's limits hold for a ring whose generations have their heads on different hosts.

Such heads have no link, so a gateway tells each what the tenant has under the others. It counts its
own requests itself, since by a head's last report one that has just ended would still count.
Of another gateway's, the head says at once when one ends. That news may be slower than the client,
so a refusal waits for a round trip to that head.

Flex work starts long after it is sent, so each `Confirm` has the present count for it. Only a newer
head counts an older one's flex work, or both would pause theirs at once, again and again.
"""

from collections import defaultdict

from msgspec.structs import replace

from ringserve.gateway.instructions import Instruction, ToHead
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Rings, RingView
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Ended, Holdings, Recount

RECOUNT_S = 1.0
"""The longest that a refusal waits for a silent head."""


def _under_other_heads(rings: Rings, ring: RingView) -> list[RingView]:
    """Every report asks, so this looks the ring up and walks no other."""
    in_force = [each.load.ring_id(ring.id.ring) for each in rings.of(ring.generation.model)]
    outgoing = [replace(each, placement=each.placement - 1) for each in in_force]
    views = map(rings.views.get, in_force + outgoing)
    return [view for view in views if view and view.head != ring.head]


def _holdings(request: Request) -> Holdings:
    return Holdings(request.arrival.ask.extras.choices, request.rows)


def _counted(rings: Rings, ring: RingView, request: Request) -> list[RingView]:
    """The heads whose sessions may have this request refused."""
    if request.is_flex or not request.grant.share.is_limited:
        return []
    return [view for view in _under_other_heads(rings, ring) if view.healthy]


def held_elsewhere(rings: Rings, ring: RingView, request: Request) -> Holdings:
    """For an `Open`."""
    held, tenant = Holdings(), request.arrival.tenant
    for view in _counted(rings, ring, request):
        held += view.report.tenants.get(tenant, Holdings())
        for each in view.sessions.values():
            if each.arrival.tenant == tenant and not each.is_flex:
                held += _holdings(each)
    return held


def all_held_elsewhere(rings: Rings, ring: RingView) -> dict[str, Holdings] | None:
    """For a `Confirm`."""
    held, views = defaultdict[str, Holdings](Holdings), _under_other_heads(rings, ring)
    for view in (each for each in views if each.healthy):
        flex = view.report.flex_tenants if view.id < ring.id else {}
        for tenant, its in (*view.report.tenants.items(), *flex.items()):
            held[tenant] += its
        for request in view.sessions.values():
            if request.grant.share.is_limited and not request.is_flex:
                held[request.arrival.tenant] += _holdings(request)
    return dict(held) if views else None


def was_overcounted(now: float, rings: Rings, ring: RingView, request: Request) -> bool:
    """Whether news of a session's end came just too late for a refused request, which has time."""
    held, told = held_elsewhere(rings, ring, request), request.elsewhere
    has_time = now - request.offered_at < ring.generation.limits.queue_s
    return has_time and (held.sessions < told.sessions or held.tokens < told.tokens)


class Recounts:
    """The refusals that may rest on sessions which have ended under another head."""

    def __init__(self, rings: Rings, out: list[Instruction]) -> None:
        self._rings = rings
        self._out = out
        self._held: dict[int, tuple[Ended, float, set[RingId]]] = {}
        """By session: its refusal, when that came, and the rings that have yet to answer."""

    def holds_back(self, now: float, request: Request, end: Ended) -> bool:
        ring, arrival = request.ring, request.arrival
        if not ring or end.reason != "overloaded" or request.made:
            return False
        others = _counted(self._rings, ring, request)
        asked = [v for v in others if v.report.tenants.get(arrival.tenant, Holdings()).sessions]
        if asked:
            self._held[end.session] = end, now, {view.id for view in asked}
            self._out += (ToHead(view.head, Recount(view.id, end.session)) for view in asked)
        return bool(asked)

    def release(self, now: float, reply: Recount | None) -> list[Ended]:
        """Return those whose wait this reply has ended, or else the time."""
        if reply is None:
            over = [session for session, (_, at, _) in self._held.items() if now >= at + RECOUNT_S]
        elif held := self._held.get(reply.session):
            held[2].discard(reply.ring)
            over = [] if held[2] else [reply.session]
        else:
            over = []
        return [self._held.pop(session)[0] for session in over]

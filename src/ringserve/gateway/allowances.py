"""Makes a tenant's limits hold for a ring whose generations have their heads on different hosts.

Such heads have no link, so a gateway tells each what the tenant has under the others. It counts its
own requests itself, since by a head's last report one that has just ended would still count.
Of another gateway's, the head says at once when one ends.
"""

from ringserve.gateway.requests import Arrival, Request
from ringserve.gateway.rings import Rings, RingView
from ringserve.protocol.sessions import Holdings


def held_elsewhere(rings: Rings, ring: RingView, arrival: Arrival) -> Holdings:
    held = Holdings()
    generations = rings.of(ring.generation.model) if arrival.share.is_limited else ()
    for view in (view for generation in generations for view in generation.rings):
        if view.id.ring == ring.id.ring and view.head != ring.head and view.healthy:
            held += view.report.tenants.get(arrival.tenant, Holdings())
            for request in view.sessions.values():
                if request.arrival.tenant == arrival.tenant:
                    held += Holdings(request.arrival.ask.extras.choices, request.rows)
    return held


def was_overcounted(now: float, rings: Rings, ring: RingView, request: Request) -> bool:
    """Whether news of a session's end came just too late for a refused request, which has time."""
    held, told = held_elsewhere(rings, ring, request.arrival), request.elsewhere
    has_time = now - request.offered_at < ring.generation.limits.queue_s
    return has_time and (held.sessions < told.sessions or held.tokens < told.tokens)

"""Makes a tenant's limits hold for a ring whose generations have their heads on different hosts.

Such heads have no link, so a gateway tells each what the tenant has under the others. It counts its
own requests itself, since by a head's last report one that has just ended would still count.
"""

from ringserve.gateway.requests import Arrival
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

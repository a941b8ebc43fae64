"""How many of each tenant's streams sit a round out.

All streams go round together, so too many would slow every tenant's. While there are more than the
inter-token target allows, tenants beyond their share give up the excess: their streams take turns
to rest. The numbers follow from the present load alone, so resting ends with its cause.
"""

from collections.abc import Collection

from ringserve.head.session import Tenant

MOST_RESTING = 0.8
"""Of a tenant's streams, so that each still gets a token every fifth round."""


def to_rest(tenants: Collection[Tenant], seats: float) -> dict[Tenant, int]:
    """Divide `seats` by weight. What one tenant does not use goes to the others."""
    resting = {}
    weights = sum(tenant.share.weight for tenant in tenants)
    for tenant in sorted(tenants, key=lambda each: _streams(each) / each.share.weight):
        streams = _streams(tenant)
        given = min(streams, seats * tenant.share.weight / max(weights, tenant.share.weight))
        if given < streams:
            resting[tenant] = int(min(streams - given, MOST_RESTING * streams))
        seats -= given
        weights -= tenant.share.weight
    # If all are beyond their shares, resting helps nobody. A longer round does the same for less.
    return resting if len(resting) < len(tenants) else {}


def _streams(tenant: Tenant) -> int:
    return tenant.streams + len(tenant.resting)

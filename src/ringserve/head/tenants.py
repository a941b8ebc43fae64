"""The tenants that have sessions on a ring, and each one's share of it.

A tenant's share is its weight over the weights of all that are here. Prefill is shared in
`waiting`, the cache in `room`, and the decode steps here:

All streams go round together, so too many would slow every tenant's. While there are more than the
inter-token target allows, tenants beyond their share give up the excess, and their streams take
turns to rest. The numbers follow from the present load alone, so resting ends with its cause.
"""

from collections.abc import Iterator

from ringserve.head.session import Session, Tenant
from ringserve.protocol.sessions import Share

MOST_RESTING = 0.8
"""Of a tenant's streams, so that each still gets a token every fifth round."""


class Tenants:
    """A tenant is here from its first session's start until its last one's end."""

    def __init__(self) -> None:
        self._by_name: dict[str, Tenant] = {}
        self._weights = 0.0

    def __len__(self) -> int:
        return len(self._by_name)

    def __iter__(self) -> Iterator[Tenant]:
        return iter(self._by_name.values())

    def named(self, name: str, share: Share) -> Tenant:
        """The tenant, with its newest share. A new one is not counted until `add`."""
        tenant = self._by_name.get(name) or Tenant(name, share)
        if tenant.sessions:
            self._weights += share.weight - tenant.share.weight
        tenant.share = share
        return tenant

    def add(self, session: Session) -> None:
        tenant = session.tenant
        if not tenant.sessions:
            self._by_name[tenant.name] = tenant
            self._weights += tenant.share.weight
        tenant.sessions += 1
        tenant.tokens += len(session.tokens)

    def remove(self, session: Session) -> None:
        tenant = session.tenant
        tenant.tokens -= len(session.tokens)
        tenant.sessions -= 1
        if not tenant.sessions:
            del self._by_name[tenant.name]
            self._weights = self._weights - tenant.share.weight if self._by_name else 0

    def share_of(self, tenant: Tenant) -> float:
        weight = tenant.share.weight
        return weight / (self._weights if tenant.sessions else self._weights + weight)

    def is_alone(self, tenant: Tenant) -> bool:
        return self._by_name.keys() <= {tenant.name}

    def plan_rests(self, room_for_streams: float) -> None:
        """Divide the room by weight. What one tenant does not use goes to the others."""
        left, weights = room_for_streams, self._weights
        some_keep_pace = False
        for tenant in sorted(self, key=lambda each: _answers(each) / each.share.weight):
            answers, weight = _answers(tenant), tenant.share.weight
            given = min(answers, left * weight / max(weights, weight))
            # If all are beyond their shares, resting helps nobody, and a longer round costs less.
            some_keep_pace |= given == answers
            tenant.to_rest = int(min(answers - given, MOST_RESTING * answers)) * some_keep_pace
            left -= given
            weights -= weight


def _answers(tenant: Tenant) -> int:
    return tenant.streams + len(tenant.resting)

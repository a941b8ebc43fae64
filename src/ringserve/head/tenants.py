"""The tenants that have sessions on a ring, and each one's share of it.

A tenant's share is its weight over the weights of all that use the same thing. Other generations
and placements may use the same memory, so their tenants count too. Time is shared in `shares` and
`waiting`, and the cache in `room`.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator

from ringserve.head.session import Session, Tenant
from ringserve.protocol.ring import Claim
from ringserve.protocol.sessions import Share


class Elsewhere:
    """What tenants hold under other heads, by name."""

    def __init__(self, claims: Iterable[Claim] = (), here: Container[str] = ()) -> None:
        self.weights: dict[str, float] = {}
        self.blocks: Counter[str] = Counter()
        for claim in claims:
            self.weights[claim.tenant] = claim.weight
            self.blocks[claim.tenant] += claim.blocks
        self.all_blocks = self.blocks.total()
        self.absent_weight = sum(w for name, w in self.weights.items() if name not in here)
        """Of those that have no session under this head."""


class Tenants:
    """A tenant is here from its first session's start until its last one's end."""

    def __init__(self, is_used_up: Callable[[str, Share], bool]) -> None:
        self._is_used_up = is_used_up
        self.on_devices = Elsewhere()
        self.in_cache = Elsewhere()
        self.is_draining = False
        """A newer placement's head takes the new requests."""
        self.sessions = 0
        """Of all tenants. A session counts as its `seats`."""
        self.awaited = 0
        """Those of them that are choices which their groups have yet to open."""
        self.decode_rows = 0.0
        """The sum of theirs."""
        self._by_name: dict[str, Tenant] = {}
        self._weights = 0.0

    def __len__(self) -> int:
        return len(self._by_name)

    def __iter__(self) -> Iterator[Tenant]:
        return iter(self._by_name.values())

    def __contains__(self, tenant: Tenant) -> bool:
        return self._by_name.get(tenant.name) is tenant

    def get(self, name: str) -> Tenant | None:
        return self._by_name.get(name)

    def claims(self) -> list[Claim]:
        return [Claim(tenant.name, tenant.share.weight, tenant.blocks) for tenant in self]

    def note_others(self, on_devices: Iterable[Claim], in_cache: Iterable[Claim]) -> None:
        self.on_devices = Elsewhere(on_devices, self._by_name)
        self.in_cache = Elsewhere(in_cache, self._by_name)

    def named(self, name: str, share: Share) -> Tenant:
        """The tenant, with its newest share. A new one is not counted until `add`."""
        tenant = self._by_name.get(name) or Tenant(name, share, self._is_used_up)
        if tenant.sessions:
            self._weights += share.weight - tenant.share.weight
        tenant.share = share
        return tenant

    def add(self, session: Session) -> None:
        self._count(session.tenant, session.seats)
        session.tenant.tokens += len(session.tokens)

    def remove(self, session: Session) -> None:
        self._count(session.tenant, -session.seats)
        session.tenant.tokens -= len(session.tokens)

    def await_choices(self, tenant: Tenant, more: int) -> None:
        self.awaited += more
        self._count(tenant, more)

    def give_up_seats(self, session: Session) -> None:
        """The choices that awaited this session are now counted without it."""
        self._count(session.tenant, 1 - session.seats)
        session.seats = 1

    def _count(self, tenant: Tenant, seats: int) -> None:
        if not tenant.sessions:
            self._by_name[tenant.name] = tenant
            self._weights += tenant.share.weight
            for others in (self.on_devices, self.in_cache):
                others.absent_weight -= others.weights.get(tenant.name, 0)
        tenant.sessions += seats
        self.sessions += seats
        if not tenant.sessions:
            del self._by_name[tenant.name]
            self.decode_rows -= tenant.decode_rows
            tenant.decode_rows = 0
            self._weights = self._weights - tenant.share.weight if self._by_name else 0
            for others in (self.on_devices, self.in_cache):
                others.absent_weight += others.weights.get(tenant.name, 0)

    def share_of(self, tenant: Tenant, others: Elsewhere | None = None) -> float:
        weight = tenant.share.weight
        weights = self._weights + (others.absent_weight if others else 0)
        if not tenant.sessions:
            weights += weight - (others.weights.get(tenant.name, 0) if others else 0)
        return weight / weights

    def is_alone(self, tenant: Tenant, others: Elsewhere) -> bool:
        return self._by_name.keys() <= {tenant.name} >= others.weights.keys()

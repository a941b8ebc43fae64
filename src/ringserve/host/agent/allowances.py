"""What a head tells each gateway of the tenants that have limits. See `gateway.allowances`."""

from collections.abc import Iterable

from ringserve.head.session import Session
from ringserve.protocol.sessions import Holdings


class Allowances:
    def __init__(self, sessions: Iterable[Session]) -> None:
        self._held: dict[tuple[str, int], Holdings] = {}
        for each in sessions:
            if each.tenant.share.is_limited:
                key, own = (each.tenant.name, each.gateway), Holdings(each.seats, len(each.tokens))
                self._held[key] = self._held.get(key, Holdings()) + own

    def through_others(self, gateway: int) -> dict[str, Holdings]:
        found: dict[str, Holdings] = {}
        for (tenant, through), held in self._held.items():
            if through != gateway:
                found[tenant] = found.get(tenant, Holdings()) + held
        return found

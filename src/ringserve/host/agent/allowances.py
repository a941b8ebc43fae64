"""What a head tells each gateway of the tenants that have limits. See `gateway.allowances`."""

from collections import defaultdict
from collections.abc import KeysView, Mapping

from ringserve.head.session import Session
from ringserve.protocol.sessions import Holdings


class Allowances:
    """The sessions of one report, less those that have ended since."""

    def __init__(self, sessions: Mapping[int, Session]) -> None:
        self._told = {
            number: (each.tenant.name, each.gateway, Holdings(each.seats, len(each.tokens)))
            for number, each in sessions.items()
            if each.tenant.share.is_limited
        }
        self._held = defaultdict[str, dict[int, Holdings]](lambda: defaultdict(Holdings))
        for tenant, gateway, own in self._told.values():
            self._held[tenant][gateway] += own

    def through_others(self, gateway: int, tenants: list[str] | None = None) -> dict[str, Holdings]:
        return {
            tenant: sum(
                (own for at, own in self._held[tenant].items() if at != gateway), Holdings()
            )
            for tenant in tenants or self._held
            if self._held[tenant].keys() != {gateway}
        }

    def drop_ended(self, running: KeysView[int]) -> list[str]:
        """Return the tenants that now hold less."""
        if self._told.keys() <= running:
            return []
        ended = [self._told.pop(number) for number in self._told.keys() - running]
        for tenant, gateway, own in ended:
            self._held[tenant][gateway] -= own
        return sorted({tenant for tenant, _, _ in ended})

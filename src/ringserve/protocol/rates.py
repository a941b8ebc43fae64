"""Tenants' rates of tokens, which gateways share through the loader.

A tenant's *debt* is how many seconds its rate needs to pay for the tokens that it has used. Each
gateway reports new debt in its status, and the loader answers with the sum over all gateways.
With no loader, a gateway goes on from the last sum, and adds only its own requests.
"""

from collections.abc import Mapping


class Debts:
    def __init__(self) -> None:
        self._paid_at: dict[str, float] = {}

    def of(self, now: float, tenant: str) -> float:
        return max(0, self._paid_at.get(tenant, now) - now)

    def add(self, now: float, more: Mapping[str, float]) -> None:
        for tenant, seconds in more.items():
            self._paid_at[tenant] = now + self.of(now, tenant) + seconds

    def raise_to(self, now: float, sums: Mapping[str, float]) -> None:
        for tenant, seconds in sums.items():
            self._paid_at[tenant] = now + max(self.of(now, tenant), seconds)

    def unpaid(self, now: float) -> dict[str, float]:
        self._paid_at = {tenant: at for tenant, at in self._paid_at.items() if at > now}
        return {tenant: at - now for tenant, at in self._paid_at.items()}

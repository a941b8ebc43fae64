"""Tenants' rates of tokens, which gateways share through the loader.

A tenant's *debt* is how many seconds its rate needs to pay for the tokens that it has used. Each
gateway reports new debt in its status, and the loader answers with the sum over all gateways.
With no loader, a gateway goes on from the last sum, and adds only its own requests.

A debt travels with the rate, in tokens a minute, that it was reckoned at, so a change of rate keeps
the tokens that are owed. Release 0.14.0 sends no rate, and its seconds are taken as they are.
"""

from collections.abc import Mapping


class Debts:
    def __init__(self) -> None:
        self._paid_at: dict[str, float] = {}
        self.rates: dict[str, int] = {}

    def of(self, now: float, tenant: str) -> float:
        return max(0, self._paid_at.get(tenant, now) - now)

    def add(self, now: float, more: Mapping[str, float], rates: Mapping[str, int]) -> None:
        """From now on, each of these tenants' whole debt is paid at its rate in `rates`."""
        for tenant, seconds in more.items():
            owed_s = self.of(now, tenant)
            if rate := rates.get(tenant):
                owed_s *= self.rates.get(tenant, rate) / rate
                self.rates[tenant] = rate
            self._paid_at[tenant] = now + owed_s + seconds

    def raise_to(self, now: float, sums: Mapping[str, float], rates: Mapping[str, int]) -> None:
        for tenant, seconds in sums.items():
            rate = rates.get(tenant)
            scale = rate / self.rates.setdefault(tenant, rate) if rate else 1
            self._paid_at[tenant] = now + max(self.of(now, tenant), seconds * scale)

    def unpaid(self, now: float) -> dict[str, float]:
        """This also forgets those that are paid."""
        self._paid_at = {tenant: at for tenant, at in self._paid_at.items() if at > now}
        self.rates = {name: rate for name, rate in self.rates.items() if name in self._paid_at}
        return {tenant: at - now for tenant, at in self._paid_at.items()}

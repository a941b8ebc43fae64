"""What a tenant's keys allow: which models, whether canaries by name, and how many tokens.

A request may wait for days, so it holds a `Credential`, and asks that for its key's present grant
until it has a token. An answer that is under way goes on, whatever becomes of its key.
"""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.rings import Generation
from ringserve.protocol.rates import Debts
from ringserve.protocol.sessions import Share

BURST_S = 60.0
"""A tenant may be this far ahead of its rate. A resend, which may continue a stream, twice that."""
FLEX_BURST_S = BURST_S / 2
"""Flex work leaves the rest to its tenant's other requests, which cannot wait for the rate."""


class Grant(Struct, frozen=True):
    """The defaults are those of a gateway with no keys."""

    models: tuple[str, ...] | None = None
    tokens_per_minute: int | None = None
    canaries: bool = True
    flex: bool = False
    """All of its requests are flex work."""
    share: Share = Share()

    @property
    def has_limits(self) -> bool:
        return self.share.is_limited or bool(self.tokens_per_minute)

    def allows(self, model: str) -> bool:
        return self.models is None or model in self.models

    def refusal(self, generation: Generation, *, is_named: bool) -> ApiError | None:
        if not self.allows(generation.model):
            return forbidden_model()
        if is_named and generation.is_canary and not self.canaries:
            text = f"generation {generation.number} is held; only a key with `canaries` may name it"
            return ApiError("permission_denied", text, param="Ringserve-Generation")
        return None


Credential = Callable[[], Grant | None]
"""Returns what a request's key allows now, or None once the key is revoked."""


def revoked_key() -> ApiError:
    return ApiError("invalid_api_key", "the API key was revoked before this request could start")


def forbidden_model() -> ApiError:
    """It names no model, since a generation's number must not reveal one."""
    return ApiError("permission_denied", "this key may not use that model", param="model")


class Report(NamedTuple):
    """The fields of a `GatewayStatus`."""

    new_debts: dict[str, float]
    known_debts: dict[str, float]
    rates: dict[str, int]


class Rates:
    """Counts a prompt when a ring is first asked for it, and an answer when it ends."""

    def __init__(self) -> None:
        self.debts = Debts()
        self.rate_of: Callable[[str], int | None] = lambda _: None
        """A tenant's rate in the keys file. It applies to an old debt, even with no new request."""
        self._unreported = Counter[str]()
        """In tokens."""
        self._counted_at: dict[str, int] = {}
        """The newest rate of each tenant that has something to report."""

    def wait_s(self, now: float, tenant: str, grant: Grant, *, burst_s: float) -> float:
        """How long until the tenant is no more than `burst_s` ahead of its rate."""
        if not (rate := grant.tokens_per_minute):
            return 0
        debt_s = self.debts.of(now, tenant) * (self.debts.rates.get(tenant, rate) / rate)
        return max(0, debt_s + 60 * self._unreported[tenant] / rate - burst_s)

    def count(self, tenant: str, grant: Grant, tokens: int) -> None:
        if grant.tokens_per_minute:
            self._unreported[tenant] += tokens
            self._counted_at[tenant] = grant.tokens_per_minute

    def report(self, now: float, is_first: bool) -> Report:
        """A new debt of 0 tells of a new rate."""
        rates, self._counted_at = self._counted_at, {}
        for tenant in self.debts.unpaid(now):
            if (rate := self.rate_of(tenant)) and rate != self.debts.rates.get(tenant, rate):
                rates[tenant] = rate
        self.debts.add(now, dict.fromkeys(rates, 0), rates)
        known = self.debts.unpaid(now) if is_first else {}
        more = {tenant: 60 * self._unreported[tenant] / rate for tenant, rate in rates.items()}
        self._unreported.clear()
        self.debts.add(now, more, rates)
        return Report(more, known, dict(self.debts.rates) if is_first else rates)

"""What a tenant's keys allow: which models, whether canaries by name, and how many tokens.

A request may wait for days, so it holds a `Credential`, and asks that for its key's present grant
until it has a token. An answer that is under way goes on, whatever becomes of its key.
"""

from collections import defaultdict
from collections.abc import Callable

from msgspec import Struct

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.rings import Generation
from ringserve.protocol.rates import Debts
from ringserve.protocol.sessions import Share

BURST_S = 60.0
"""A tenant may be this far ahead of its rate. A resend, which may continue a stream, twice that."""


class Grant(Struct, frozen=True):
    """The defaults are those of a gateway with no keys."""

    models: tuple[str, ...] | None = None
    tokens_per_minute: int | None = None
    canaries: bool = True
    flex: bool = False
    """All of its requests are flex work."""
    share: Share = Share()

    def allows(self, model: str) -> bool:
        return self.models is None or model in self.models

    def check(self, generation: Generation, *, is_named: bool) -> None:
        if not self.allows(generation.model):
            raise forbidden_model()
        if is_named and generation.is_canary and not self.canaries:
            text = f"generation {generation.number} is held; only a key with `canaries` may name it"
            raise ApiError("permission_denied", text, param="Ringserve-Generation")


Credential = Callable[[], Grant | None]
"""Returns what a request's key allows now, or None once the key is revoked."""


def revoked_key() -> ApiError:
    return ApiError("invalid_api_key", "the API key was revoked before this request could start")


def forbidden_model() -> ApiError:
    """It names no model, since a generation's number must not reveal one."""
    return ApiError("permission_denied", "this key may not use that model", param="model")


class Rates:
    """Counts a prompt when a ring is first asked for it, and an answer when it ends."""

    def __init__(self) -> None:
        self.debts = Debts()
        self._unreported = defaultdict[str, float](float)

    def wait_s(self, now: float, tenant: str, grant: Grant, *, is_resend: bool) -> float:
        """How long until the tenant may begin another request."""
        debt_s = self.debts.of(now, tenant) + self._unreported.get(tenant, 0)
        return max(0, debt_s - BURST_S * (1 + is_resend)) if grant.tokens_per_minute else 0

    def count(self, tenant: str, grant: Grant, tokens: int) -> None:
        if grant.tokens_per_minute:
            self._unreported[tenant] += 60 * tokens / grant.tokens_per_minute

    def report(self, now: float) -> dict[str, float]:
        more, self._unreported = self._unreported, defaultdict(float)
        self.debts.add(now, more)
        return more

"""Whether the KV cache has room for one more answer, and who must give way if it has not.

- A prompt starts only if the `forecast` says that all running answers will fit beside it.
- A tenant that keeps within its share of the cache need not wait for that. It may have a tenant
  beyond its share preempted.
- The forecast is costly, so it is consulted only if the sessions' worst case would not fit.
"""

from collections.abc import Collection

from ringserve.head.cache import KvCache
from ringserve.head.forecast import CacheForecast
from ringserve.head.session import Session, Tenant
from ringserve.head.tenants import Tenants
from ringserve.rows import BLOCK_ROWS


class Room:
    """Answers questions, and changes nothing. `Work` gives out and takes back the blocks."""

    def __init__(self, cache: KvCache, tenants: Tenants, sessions: Collection[Session]) -> None:
        """`sessions` is a live view of those that are open."""
        self.forecast = CacheForecast()
        self._cache = cache
        self._tenants = tenants
        self._sessions = sessions
        self._most_rows = 0
        """What the sessions would need if every answer reached its `max_tokens`."""

    def add(self, session: Session) -> None:
        self._most_rows += session.most_rows
        self.forecast.add(session)

    def remove(self, session: Session) -> None:
        self._most_rows -= session.most_rows
        self.forecast.remove(session)

    def will_fit(self, new: Session, steps: float) -> bool:
        """Whether a new session could start, once the streams have had `steps` more tokens."""
        if not self._sessions or not self._may_fill(new) or self.is_within_share(new, new=True):
            return True
        return self.forecast.peak_rows_after(self.forecast.curve(new), steps) <= self._cache_rows

    def would_overflow(self, session: Session) -> bool:
        """Whether the answers are expected to outgrow the cache, if this one starts now."""
        if not self._cache.held or not self._may_fill():
            return False
        return self.forecast.peak_rows(self.forecast.curve(session)) > self._cache_rows

    def is_within_share(self, session: Session, *, new: bool = False) -> bool:
        """Whether its tenant competes for the cache, and would keep to its share as it grows."""
        tenant = session.tenant
        if self._tenants.is_alone(tenant) or not self._may_fill(session):
            return False
        rows = len(session.tokens)
        growth = max(0, self.forecast.curve(session)[0].max() - rows)
        if new:  # All of the tenant's waiting sessions will start before it.
            expected = tenant.tokens + rows + growth * (tenant.sessions + 1)
        else:
            expected = tenant.blocks * BLOCK_ROWS + rows + growth * (len(tenant.started) + 1)
        return bool(expected <= self._tenants.share_of(tenant) * self._cache_rows)

    def richest(self) -> Tenant | None:
        """The tenant that holds most of the cache for its weight."""
        holders = (tenant for tenant in self._tenants if tenant.started)
        return max(holders, key=lambda tenant: tenant.weighted_blocks, default=None)

    def is_beyond_share(self, tenant: Tenant) -> bool:
        return tenant.blocks > self._tenants.share_of(tenant) * self._cache.size

    @property
    def _cache_rows(self) -> int:
        return self._cache.size * BLOCK_ROWS

    def _may_fill(self, new: Session | None = None) -> bool:
        """Whether the cache could overflow at all. If so, the forecast is brought up to date."""
        if self._most_rows + (new.most_rows if new else 0) <= self._cache_rows:
            return False
        if self.forecast.stale:
            self.forecast.refresh(self._sessions, self._cache.held * BLOCK_ROWS)
        return True

    def check_invariants(self) -> None:
        assert self._most_rows == sum(session.most_rows for session in self._sessions)

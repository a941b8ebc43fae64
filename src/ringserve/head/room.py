"""Whether the KV cache has room for one more answer, and what each tenant's share of it is.

- A prompt starts only if the `forecast` says that all running answers will fit beside it.
- A tenant that keeps within its share of the cache need not wait for that. It may have a tenant
  beyond its share preempted. Shares are of the whole cache, with what a draining head keeps of it.
  While generations share a device's memory, they are of all those caches together.
- The forecast is costly, so it is consulted only if the sessions' worst case would not fit.
- Flex work is in no forecast and no share. To all other sessions, its blocks count as free.
"""

import math

from ringserve.head.cache import KvCache
from ringserve.head.forecast import CacheForecast
from ringserve.head.session import Session, Tenant
from ringserve.head.tenants import Elsewhere, Tenants
from ringserve.rows import BLOCK_ROWS, blocks_for

NEXT_BLOCKS = 3
"""For a session's last, partly full block, and its tokens until the quota has followed."""
FLEX_SHARE = 0.75
"""Flex work starts while it holds less than this of what others leave. The rest lets answers grow,
and lets a prompt start without waiting for a preempted session's rows to return."""


class Room:
    """Answers questions, and changes nothing. `Allocator` gives out and takes back the blocks."""

    def __init__(self, cache: KvCache, tenants: Tenants, flex: Tenants) -> None:
        self.forecast = CacheForecast()
        self._cache = cache
        self._tenants = tenants
        self._flex = flex
        self.sessions: dict[Session, None] = {}
        """Those that are open, but for flex work."""
        self._most_rows = 0
        """What the sessions would need if every answer reached its `max_tokens`."""

    def add(self, session: Session) -> None:
        if not session.is_flex:
            self.sessions[session] = None
            self._most_rows += session.most_rows
            self.forecast.add(session)

    def remove(self, session: Session) -> None:
        if not session.is_flex:
            del self.sessions[session]
            self._most_rows -= session.most_rows
            self.forecast.remove(session)

    @property
    def held(self) -> int:
        """The blocks that are in use, but for about those that only flex work uses."""
        flex = (each for tenant in self._flex for each in tenant.started)
        own = sum(len(each.blocks) - each.borrowed_rows // BLOCK_ROWS for each in flex)
        most = sum(tenant.blocks for tenant in self._tenants) if self._flex else self._cache.held
        return min(max(0, self._cache.held - own), most)

    @property
    def holds_flex(self) -> bool:
        return any(tenant.started for tenant in self._flex)

    def flex_excess(self) -> int:
        """The blocks that flex work must give up, for each other session to have its next one."""
        return self._cache.held + len(self.sessions) - self._cache.size

    def has_spare(self, flex: Session) -> bool:
        """Whether the others leave room for one more flex session."""
        cache = self._cache
        free = cache.reach - cache.held - blocks_for(len(flex.tokens) - flex.borrowed_rows)
        if free < len(self.sessions) + cache.reach - cache.size:
            return False
        if free >= (1 - FLEX_SHARE) * cache.reach or not self.holds_flex:
            return True
        return free >= (1 - FLEX_SHARE) * (cache.reach - self.held)

    def will_fit(self, new: Session, steps: float, at_once: float) -> bool:
        """Whether a new session could start, once the streams have had `steps` more tokens.

        The ring can read only `at_once` others like it while it runs.
        """
        is_first = not (self.sessions or self._cache.pool.withheld)
        if is_first or not self._may_fill(new) or self.is_within_share(new, at_once):
            return True
        peak_rows = self.forecast.peak_rows_after(self.forecast.curve(new), steps)
        return peak_rows <= self._cache.reach * BLOCK_ROWS

    def would_overflow(self, session: Session) -> bool:
        """Whether the answers are expected to outgrow the cache, if this one starts now."""
        if not self._may_fill() or not self.held:
            return False
        return self.forecast.peak_rows(self.forecast.curve(session)) > self._cache_rows

    def is_within_share(self, session: Session, at_once: float = 0) -> bool:
        """Whether its tenant competes for the cache, and would keep to its share as it grows.

        `at_once` is for a new session. See `will_fit`.
        """
        tenant = session.tenant
        if self._tenants.is_alone(tenant, self._others) or not self._may_fill(session):
            return False
        rows = len(session.tokens)
        growth = max(0, self.forecast.curve(session)[0].max() - rows)
        expected: float = tenant.blocks * BLOCK_ROWS + rows + growth * (len(tenant.started) + 1)
        if at_once:  # The tenant's waiting sessions will start before it, but some may also end.
            everything = tenant.tokens + rows + growth * (tenant.sessions + 1)
            expected = min(everything, expected + at_once * (rows + growth))
        expected += self._others.blocks[tenant.name] * BLOCK_ROWS
        return bool(expected <= self._share_blocks(tenant) * BLOCK_ROWS)

    def needed_rows(self) -> float:
        """What the running answers hold, or will hold as they grow if that could fill the cache."""
        return max(self.held * BLOCK_ROWS, self._may_fill() * self.forecast.running_peak_rows)

    def weighted_blocks(self, tenant: Tenant, more: int = 0) -> float:
        held = tenant.blocks + self._others.blocks[tenant.name]
        return (held + more) / tenant.share.weight

    def holds_its_share_at_most(self, tenant: Tenant) -> bool:
        """A tenant that is alone has no share, since it competes with nobody."""
        is_within = self.weighted_blocks(tenant) * tenant.share.weight <= self._share_blocks(tenant)
        return is_within and not self._tenants.is_alone(tenant, self._others)

    def blocks_within_shares(self) -> int:
        """What the tenants that compete and ask for no more than their shares need, to advance."""
        total, others = 0, self._others
        for tenant in self._tenants:
            blocks = blocks_for(tenant.tokens) + NEXT_BLOCKS * tenant.sessions
            is_within = blocks + others.blocks[tenant.name] <= self._share_blocks(tenant)
            total += blocks * (is_within and not self._tenants.is_alone(tenant, others))
        return total

    def _share_blocks(self, tenant: Tenant) -> float:
        cache, tenants = self._cache, self._tenants
        lent = max(0, self._others.all_blocks - tenants.in_cache.all_blocks)
        whole = min(cache.whole_size, cache.most_quota + lent)
        return tenants.share_of(tenant, self._others) * whole

    @property
    def _others(self) -> Elsewhere:
        """What tenants hold of the same memory under other heads."""
        is_shared = self._cache.most_quota < self._cache.whole_size
        return self._tenants.on_devices if is_shared else self._tenants.in_cache

    @property
    def _cache_rows(self) -> int:
        return self._cache.size * BLOCK_ROWS

    def _may_fill(self, new: Session | None = None) -> bool:
        """Whether the cache could overflow at all. If so, the forecast is brought up to date."""
        if self._most_rows + (new.most_rows if new else 0) <= self._cache_rows:
            return False
        if self.forecast.stale:
            self.forecast.refresh(self.sessions, self.held * BLOCK_ROWS)
        return True

    def check_invariants(self) -> None:
        assert self._most_rows == sum(session.most_rows for session in self.sessions)


class Shortage:
    """Keeps later prompts of one step from taking the room that an earlier one waits for."""

    def __init__(self, room: Room) -> None:
        self._room = room
        self._tenants: set[Tenant] = set()
        self._least = math.inf

    def note(self, session: Session) -> None:
        self._tenants.add(session.tenant)
        self._least = min(self._least, self._would_hold(session))

    def lets_pass(self, session: Session) -> bool:
        """Another tenant's prompt may pass, if that tenant would then hold less."""
        if not self._tenants:
            return True
        return session.tenant not in self._tenants and self._would_hold(session) < self._least

    def _would_hold(self, session: Session) -> float:
        return self._room.weighted_blocks(session.tenant, blocks_for(len(session.tokens)))

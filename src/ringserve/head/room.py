"""Whether the KV cache has room for one more answer, and who must give way if it has not.

- A prompt starts only if the `forecast` says that all running answers will fit beside it.
- A tenant that keeps within its share of the cache need not wait for that. It may have a tenant
  beyond its share preempted. Shares are of the whole cache, with what a draining head keeps of it.
- A session that is `pressed` is not preempted, so each one gets to its next token. But a prompt
  keeps no room beyond its tenant's share from a tenant within its own, or from its tenant's
  answers unless it is that tenant's oldest. Of the prompts that were paused before, the oldest
  gives way to no other tenant, so each comes to be read.
- The forecast is costly, so it is consulted only if the sessions' worst case would not fit.
"""

import math
from collections.abc import Callable, Collection, Iterable
from operator import attrgetter

from ringserve.head.cache import KvCache
from ringserve.head.forecast import CacheForecast
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.tenants import Tenants
from ringserve.rows import BLOCK_ROWS, MAX_BATCH_ROWS, blocks_for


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
        is_first = not (self._sessions or self._cache.pool.withheld)
        if is_first or not self._may_fill(new) or self.is_within_share(new, new=True):
            return True
        peak_rows = self.forecast.peak_rows_after(self.forecast.curve(new), steps)
        return peak_rows <= self._cache.reach * BLOCK_ROWS

    def would_overflow(self, session: Session) -> bool:
        """Whether the answers are expected to outgrow the cache, if this one starts now."""
        if not self._cache.held or not self._may_fill():
            return False
        return self.forecast.peak_rows(self.forecast.curve(session)) > self._cache_rows

    def is_within_share(self, session: Session, *, new: bool = False) -> bool:
        """Whether its tenant competes for the cache, and would keep to its share as it grows."""
        tenant = session.tenant
        if self._tenants.is_alone(tenant, self._tenants.in_cache) or not self._may_fill(session):
            return False
        rows = len(session.tokens)
        growth = max(0, self.forecast.curve(session)[0].max() - rows)
        if new:  # All of the tenant's waiting sessions will start before it.
            expected = tenant.tokens + rows + growth * (tenant.sessions + 1)
        else:
            expected = tenant.blocks * BLOCK_ROWS + rows + growth * (len(tenant.started) + 1)
        expected += self._tenants.in_cache.of(tenant).blocks * BLOCK_ROWS
        return bool(expected <= self._share_blocks(tenant) * BLOCK_ROWS)

    def pausable(
        self, spared: Collection[Session], taker: Tenant | None = None, own: Tenant | None = None
    ) -> Callable[[Session], bool]:
        """Who may be preempted for a `taker` within its share, or for an answer of its `own`."""
        is_owed = taker is not None and not self.is_beyond_share(taker)
        sure = oldest_prompt(spared)
        first = oldest_prompt(own.started) if own else None

        def may_pause(session: Session) -> bool:
            if not (session.pressed or session in spared):
                return True
            if session.ending.count or not self.is_beyond_share(session.tenant):
                return False
            if session.tenant is own:
                return session is not first
            return is_owed and session is not sure

        return may_pause

    def victim(self, may_pause: Callable[[Session], bool]) -> Session | None:
        """The newest session of the tenant that holds most of the cache for its weight."""
        holders = (tenant for tenant in self._tenants if any(map(may_pause, tenant.started)))
        richest = max(holders, key=self.weighted_blocks, default=None)
        sessions = filter(may_pause, richest.started) if richest else ()
        return max(sessions, key=attrgetter("opened_at"), default=None)

    def weighted_blocks(self, tenant: Tenant, more: int = 0) -> float:
        held = tenant.blocks + self._tenants.in_cache.of(tenant).blocks
        return (held + more) / tenant.share.weight

    def is_beyond_share(self, tenant: Tenant) -> bool:
        return self.weighted_blocks(tenant) * tenant.share.weight > self._share_blocks(tenant)

    def _share_blocks(self, tenant: Tenant) -> float:
        return self._tenants.share_of(tenant, self._tenants.in_cache) * self._cache.whole_size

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


def oldest_prompt(sessions: Iterable[Session]) -> Session | None:
    prompts = (session for session in sessions if not session.ending.count)
    return min(prompts, key=attrgetter("opened_at"), default=None)


class Shortage:
    """Keeps later prompts of one step from taking the room that an earlier one waits for."""

    def __init__(self, room: Room) -> None:
        self._room = room
        self._tenants: set[Tenant] = set()
        self._least = math.inf
        self._turn_waits = False
        self._turn_takes_shares = False

    def note(self, session: Session) -> None:
        session.lacks_room = True
        self._tenants.add(session.tenant)
        self._turn_waits |= session.has_turn
        self._turn_takes_shares |= session.takes_shares
        self._least = min(self._least, 0 if session.room_is_coming else self._would_hold(session))

    def lets_pass(self, session: Session) -> bool:
        """Another tenant's prompt may, if that tenant would then hold less.

        Only a short new prompt passes one that has its turn. Others could not be paused again soon.
        But a tenant's share stays its own while that turn has no claim to it.
        """
        is_short = session.priority is Priority.PROMPT and session.unsent_rows <= MAX_BATCH_ROWS
        is_held = self._turn_waits and (session.pressed or not is_short)
        if is_held and (self._turn_takes_shares or not self._room.is_within_share(session)):
            return False
        if not self._tenants or session.has_turn:
            return True
        return session.tenant not in self._tenants and self._would_hold(session) < self._least

    def _would_hold(self, session: Session) -> float:
        return self._room.weighted_blocks(session.tenant, blocks_for(len(session.tokens)))

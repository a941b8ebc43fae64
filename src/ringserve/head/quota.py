"""Keeps a head's cache within what its devices grant, while generations share them.

- Each heartbeat states the cache's demand, and returns with the least quota that a device grants.
- A cache shrinks at once, by evicting idle blocks. It uses new blocks only after a heartbeat has
  found that every stage has memory for them. No epoch carries a session's rows before that is so.
- Running answers keep their blocks and their room to grow, whatever the quota. New prompts wait.
  Answers are preempted only if they would leave another generation no room for even one session,
  or for a tenant within its share. Flex work asks only for what no other session needs.
"""

import math
from collections.abc import Collection
from itertools import accumulate

import numpy as np

from ringserve.head.cache import KvCache
from ringserve.head.rates import Rate
from ringserve.head.room import Room
from ringserve.head.session import Session
from ringserve.protocol.ring import CacheSize, Demand, Need
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS, blocks_for

HEADROOM_S = 2.0
LEAST_HEADROOM = 1 / 256
"""For the prompts that arrive while more blocks are on their way: what the cache fills in that
time, and this share of its whole size. Idle blocks count towards it."""
AHEAD_S = 1.0
"""Each level of idle blocks also asks for what the cache fills in this time. A cache that asked
only for the blocks that it has would evict young ones for ever, while another kept old ones."""
IDLE_AGES_S = tuple(2 ** (step / 2) for step in range(20))
"""Generations compare their idle blocks in these classes of age."""
NEXT_ROWS = 256
"""A generation's longest session is sure of room for so many more tokens."""
STEP_BITS = 8
"""A quota is rounded down to so many binary digits, so that a cache is not resized for a trifle."""
MOST_EVICTED = 8192
"""For one heartbeat of a ring that serves, so that no stream notices the time that it takes."""
_PROBE_BLOCKS = blocks_for(PROBE_ROWS)


class Quota:
    def __init__(self, cache: KvCache, room: Room, sessions: Collection[Session]) -> None:
        """`sessions` is a live view of those that are open."""
        self._cache = cache
        self._room = room
        self._forecast = room.forecast
        self._all_sessions, self._sessions = sessions, room.sessions
        self._filling = Rate()
        self._taken = 0
        self._is_shared = False
        self._number = 1
        self._released = b""
        self._asked = 0
        """How many of the pool's released blocks the stages have been asked to take back."""
        self.is_followed = False
        """In this epoch, every stage has memory for exactly the blocks that were asked for."""

    @staticmethod
    def ask_for_all(epoch: int) -> CacheSize:
        """Goes with a survey. It releases nothing, so the survey stays true."""
        return CacheSize(epoch, 0, (), b"")

    def surveyed(self, answer: CacheSize | None) -> None:
        has_all = answer is None or answer.followed
        self.is_followed = has_all and not len(self._cache.pool.released)
        self._is_shared |= not self.is_followed

    def ask(self, epoch: int, now: float) -> CacheSize:
        self._filling.add(self._cache.taken - self._taken, now)
        self._taken = self._cache.taken
        demand = self._demand(self._filling.per_s(now)) if self._is_shared else ()
        return CacheSize(epoch, self._number, demand, None if self.is_followed else self._released)

    def answered(self, answer: CacheSize, *, serving: bool) -> bool:
        """Resize the cache to the devices' quota. Return whether the stages must be told."""
        cache, pool = self._cache, self._cache.pool
        if answer.followed and answer.number == self._number and not self.is_followed:
            pool.regain(self._asked)
            self._asked, self.is_followed = 0, True
        quota = min(cache.whole_size, answer.quota - _PROBE_BLOCKS)
        self._is_shared = quota < cache.whole_size or bool(len(pool.released))
        if self._is_shared and not answer.demand:
            return True  # The devices have judged without knowing the demand.
        cache.quota = quota
        cache.most_quota = min(cache.whole_size, answer.most_quota - _PROBE_BLOCKS)
        if not self._is_shared:
            return False
        owned = cache.whole_size - len(pool.released)
        target = self._target(quota, answer.most_held - _PROBE_BLOCKS, owned, serving=serving)
        # A cache that kept asking for more would never hear that it has any of it.
        if target == owned + self._asked or (target > owned + self._asked and not self.is_followed):
            return False
        cache.give_up(max(0, owned - target))
        self._asked = max(0, target - owned)
        released = np.zeros(_PROBE_BLOCKS + cache.whole_size, bool)
        released[pool.released[self._asked :]] = True
        self._released = np.packbits(released, bitorder="little").tobytes().rstrip(b"\0")
        self._number += 1
        self.is_followed = False
        return True

    @property
    def free_rows(self) -> int:
        """What the cache could hold beyond its sessions' needs, if idle blocks gave way."""
        return max(0, self._cache.reach - self._room.held - self._waiting()) * BLOCK_ROWS

    def _target(self, quota: int, most_held: int, owned: int, *, serving: bool) -> int:
        if quota == self._cache.whole_size:
            return quota
        needs = self._needs()
        rounded = quota - quota % (1 << max(0, quota.bit_length() - STEP_BITS))
        soonest = owned - self._cache.pool.free - MOST_EVICTED if serving else 0
        running = min(owned, needs[Need.GROWTH])
        # Answers that find no block to grow into preempt the newest of them.
        running = min(running, most_held)
        held = len(self._cache.pool.withheld) + self._cache.held
        return max(rounded, soonest, running, held, min(quota, max(needs)))

    def _demand(self, blocks_per_s: float) -> Demand:
        cache = self._cache
        needs = self._needs()
        flex = (len(s.tokens) for s in self._all_sessions if s.is_flex and not s.blocks)
        used = needs[-1] + cache.held - self._room.held + blocks_for(max(flex, default=0))
        headroom = used + int(cache.whole_size * LEAST_HEADROOM + blocks_per_s * HEADROOM_S)
        busy = used + math.ceil(blocks_per_s * AHEAD_S)
        idle = (busy + count for count in cache.idle_within(IDLE_AGES_S))
        return tuple(min(n, cache.whole_size) for n in accumulate((*needs, headroom, *idle), max))

    def _needs(self) -> Demand:
        """One for each `Need`. They count what a draining placement keeps on the same stages."""
        cache, held = self._cache, self._room.held
        if self._forecast.stale:
            self._forecast.refresh(self._sessions, held * BLOCK_ROWS)
        grown = max(held, blocks_for(int(self._forecast.running_peak_rows)))
        rows = 0
        for each in self._sessions:
            if each.most_rows > rows:
                rows = max(rows, min(len(each.tokens) + NEXT_ROWS, each.most_rows))
        longest = blocks_for(rows)
        most = grown + self._waiting()
        # A tenant's blocks count a shared prefix once for each session.
        shares = max(longest, min(most, self._room.blocks_within_shares()))
        needs = longest, shares, held, grown, most
        return tuple(len(cache.pool.withheld) + each for each in needs)

    def _waiting(self) -> int:
        """The blocks that the sessions without any need, to start and for their next tokens."""
        waiting = (each for each in self._sessions if not each.blocks)
        return sum(blocks_for(len(each.tokens) - each.borrowed_rows) + 1 for each in waiting)

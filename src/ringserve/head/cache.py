"""The ring's KV cache: who holds each block, and which prefixes can be reused.

- A block joins the prefix cache once it is full and its rows have returned. Every stage then has
  it, and nothing writes to it again, so a rewind cannot change it under another session.
- A block is found by a digest of the tenant, its salt and all tokens so far, so tenants share
  nothing.
- Two sessions may compute one prefix at once. Stages link each block to the one before it, so both
  copies are kept, under one digest. Otherwise all that follows the second copy could not be found.
- Whoever uses a block uses its parent too, and releases the child first. The least recently used
  block is therefore always a leaf, and no block outlives its parent.
"""

from bisect import bisect_left
from collections import Counter, OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from ringserve.head import survey
from ringserve.head.pool import Numbers, Pool
from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS, blocks_for


@dataclass(slots=True)
class _Shared:
    """A block in the prefix cache."""

    key: bytes
    parent: int
    users: int = 1
    older: int = 0
    newer: int = 0
    """The blocks with one key form a circle, since a request that is repeated leaves thousands."""


class KvCache:
    def __init__(self, blocks: int) -> None:
        # Safeguard: probes have blocks of their own
        self.pool = Pool(blocks_for(PROBE_ROWS), blocks)
        self.whole_size = self.pool.size
        self.quota = self.most_quota = self.whole_size
        """See `CacheSize`. These leave out the probes' blocks."""
        self.taken = 0
        """How many blocks have ever been given out for new rows."""
        self.second = 0
        """The time, by which idle blocks age."""
        self.held = 0
        """Blocks that some session uses. All others are free, or can be evicted."""
        self._shared: dict[int, _Shared] = {}
        self._oldest: dict[bytes, int] = {}
        """Of the blocks that have each key, which is nearly always one."""
        self._idle: OrderedDict[int, int] = OrderedDict()
        """Shared blocks with no user and the `second` of their last, least recently used first."""
        self._idle_since: Counter[int] = Counter()
        self._serial = 0

    @property
    def size(self) -> int:
        """The blocks that prompts may fill now. Under a falling quota it may be below `held`."""
        return max(0, min(self.pool.size, self.quota - len(self.pool.withheld)))

    @property
    def reach(self) -> int:
        """The `size` that waiting prompts would bring about within a second or so."""
        return max(self.size, self.most_quota - len(self.pool.withheld))

    def idle_within(self, ages_s: Sequence[float]) -> Iterable[int]:
        """How many blocks have been idle for at most each of these times, and then for any."""
        counts = [0] * (len(ages_s) + 1)
        for since, count in self._idle_since.items():
            counts[bisect_left(ages_s, self.second - since)] += count
        return accumulate(counts)

    def find(self, session: Session) -> list[int]:
        """The session's cached blocks, short of its last row, which must run to give a token."""
        block = count = 0
        # Safeguard: a prompt's last row always runs
        while count < session.reusable_rows // BLOCK_ROWS:
            oldest = self._oldest.get(session.digest(count))
            if oldest is None:
                break
            block = oldest
            count += 1
        # Safeguard: a prefix's blocks are those that the stages have linked
        chain = [block] * count
        for index in range(count - 1, 0, -1):
            chain[index - 1] = self._shared[chain[index]].parent
        return chain

    def is_used(self, block: int, digest: bytes) -> bool:
        shared = self._shared.get(block)
        return shared is not None and shared.users > 0 and shared.key == digest

    def in_use(self, prefix: list[int]) -> int:
        return sum(self._shared[block].users > 0 for block in prefix)

    def has_room(self, session: Session, prefix: list[int]) -> bool:
        return self.lacking(session, prefix) <= 0

    def lacking(self, session: Session, prefix: list[int]) -> int:
        return self.held + blocks_for(len(session.tokens)) - self.in_use(prefix) - self.size

    def allocate(self, session: Session, prefix: list[int]) -> None:
        """Give the session blocks for all its tokens. The caller has checked `has_room`."""
        for block in prefix:
            shared = self._shared[block]
            if not shared.users:
                # Safeguard: a block in use is not evicted
                self._no_longer_idle(self._idle.pop(block))
                self.held += 1
            shared.users += 1
        new = blocks_for(len(session.tokens)) - len(prefix)
        session.blocks = prefix + [self._take() for _ in range(new)]
        session.shared_blocks = len(prefix)
        session.serial = self._serial = (self._serial + 1) % 2**32
        session.sent = session.returned = len(prefix) * BLOCK_ROWS
        session.tenant.blocks += len(session.blocks)

    def grow(self, session: Session) -> bool:
        if self.held == self.pool.size:
            return False
        session.blocks.append(self._take())
        session.tenant.blocks += 1
        return True

    def share(self, session: Session) -> None:
        """Put the session's full, returned blocks in the prefix cache."""
        # Safeguard: only returned rows are shared
        for index in range(session.shared_blocks, session.returned // BLOCK_ROWS):
            block = session.blocks[index]
            parent = session.blocks[index - 1] if index else 0
            self._add(block, _Shared(session.digest(index), parent))
            session.shared_blocks += 1

    def _add(self, block: int, shared: _Shared) -> None:
        self._shared[block] = shared
        shared.older = block
        shared.newer = self._oldest.setdefault(shared.key, block)
        oldest = self._shared[shared.newer]
        shared.older = oldest.older
        self._shared[shared.older].newer = oldest.older = block

    def release(self, session: Session) -> None:
        """Take back the blocks of a session that has no row in flight."""
        private = session.blocks[session.shared_blocks :]
        self.pool.give_back(private)
        self.held -= len(private)
        # Safeguard: a child is evicted before its parent
        for block in reversed(session.blocks[: session.shared_blocks]):
            shared = self._shared[block]
            shared.users -= 1
            if not shared.users:
                self._idle[block] = self.second
                self._idle_since[self.second] += 1
                self.held -= 1
        session.tenant.blocks -= len(session.blocks)
        session.blocks = []
        session.shared_blocks = 0

    def is_among(self, stamps: survey.Stamps) -> bool:
        """Whether a survey has found every block of the prefix cache as this head left it."""
        blocks = np.fromiter(self._shared, np.intp, len(self._shared))
        if blocks.max(initial=-1) >= len(stamps):
            return False
        found = stamps[blocks]
        shared = self._shared.values()
        # Safeguard: a surveyed block has the same digest
        same_rows = found["digest"].tobytes() == b"".join([each.key for each in shared])
        return same_rows and found["parent"].tolist() == [each.parent for each in shared]

    def restore(self, stamps: survey.Stamps) -> int:
        """Make an empty cache's prefixes of what a survey has found. Return how many blocks."""
        stamps = stamps[: blocks_for(PROBE_ROWS) + self.whole_size]
        # Safeguard: a new head restores nothing that the old one keeps
        blocks = survey.whole_prefixes(stamps, self.pool.withheld)
        found = stamps[blocks]
        self._idle = OrderedDict.fromkeys(blocks.tolist(), self.second)
        self._idle_since = Counter(self._idle.values())
        self.pool.take_these(set(self._idle))
        self._serial = int(found["serial"].max(initial=0))
        keys, parents = found["digest"].tolist(), found["parent"].tolist()
        for block, key, parent in zip(self._idle, keys, parents, strict=True):
            self._add(block, _Shared(key, parent, 0))
        return len(blocks)

    def _take(self) -> int:
        self.held += 1
        self.taken += 1
        return self.pool.take() if self.pool.free else self._evict()

    def shrink(self, spare: int) -> Numbers:
        """Give away all but the held blocks and `spare` more. Return what was given away."""
        self.pool.give_back([self._evict() for _ in range(len(self._idle))])
        return self.pool.keep_only(spare)

    def give_up(self, count: int) -> None:
        """Release so many blocks that no session holds: free ones, and then the longest idle."""
        self.pool.give_back([self._evict() for _ in range(count - self.pool.free)])
        self.pool.release(count)

    def _no_longer_idle(self, since: int) -> None:
        if left := self._idle_since.pop(since) - 1:
            self._idle_since[since] = left

    def _evict(self) -> int:
        block, since = self._idle.popitem(last=False)
        self._no_longer_idle(since)
        shared = self._shared.pop(block)
        if shared.newer == block:
            # Safeguard: an evicted block is forgotten
            del self._oldest[shared.key]
            return block
        self._shared[shared.older].newer = shared.newer
        self._shared[shared.newer].older = shared.older
        if self._oldest[shared.key] == block:
            self._oldest[shared.key] = shared.newer
        return block

    def check_invariants(self, holders: Iterable[Session]) -> None:
        users: Counter[int] = Counter()
        private: list[int] = []
        for session in holders:
            assert session.shared_blocks == session.returned // BLOCK_ROWS
            users.update(session.blocks[: session.shared_blocks])
            private += session.blocks[session.shared_blocks :]
        assert len(set(private)) == len(private), "two sessions write to one block"
        assert self._shared.keys().isdisjoint(private), "a session writes to a shared block"
        assert all(self._shared[block].users == count for block, count in users.items())
        assert len(self._shared) == len(users) + len(self._idle)
        assert len(self._oldest) <= len(self._shared), "a key has outlived its block"
        assert self.held == len(private) + len(users)
        assert self.held + self.pool.free + len(self._idle) == self.pool.size, "a block is lost"
        assert self._idle_since.total() == len(self._idle)

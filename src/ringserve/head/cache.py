"""The ring's KV cache on its devices: who holds each block, and which prefixes can be reused.

- A block joins the prefix cache once it is full and its rows have returned. Every stage then has
  it, and nothing writes to it again, so a rewind cannot change it under another session.
- A block is found by a digest of the tenant, its salt and all tokens so far, so tenants share
  nothing.
- Two sessions may compute one prefix at once. Stages link each block to the one before it, so both
  copies are kept, under one digest. Otherwise all that follows the second copy could not be found.
- The least recently used block is evicted first. Whoever uses a block uses its parent too, so a
  parent becomes idle no sooner than its children, and no block outlives its parent.
- Blocks that only flex work has used go before all others. The same holds of their children.

Blocks have entries in arrays, and no objects of their own, since the garbage collector would stop
every stream while it walked a hundred thousand of those.
"""

from array import array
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


@dataclass(eq=False, slots=True)
class _Idle:
    """Consecutive blocks of one sequence that have no user."""

    blocks: "array[int]"
    second: int
    """When they lost their last user."""


class KvCache:
    def __init__(self, blocks: int) -> None:
        self.pool = Pool(blocks_for(PROBE_ROWS), blocks)
        self.whole_size = self.pool.size
        self.quota = self.most_quota = self.whole_size
        """See `CacheSize`. These leave out the probes' blocks."""
        self.taken = 0
        """How many blocks have ever been given out for new rows."""
        self.held = 0
        """Blocks that some session uses. All others are free, or can be evicted."""
        self.now = 0.0
        """The head keeps this up to date, to date the idle blocks."""
        self._keys: dict[int, bytes] = {}
        """Of each block in the prefix cache."""
        self._by_key: dict[bytes, int] = {}
        self._twins: dict[bytes, dict[int, None]] = {}
        """The other blocks with a key, if any. A request that is repeated leaves thousands."""
        self._parents, self._users = (np.zeros(blocks, np.int32).data for _ in range(2))
        self.writers = np.zeros(blocks, np.uint32).data
        """The `serial` of the session that filled each block. Equal rows may have had several."""
        self.authors = np.zeros(blocks, np.uint64)
        """Unlike a writer, an author outlasts a fetch and a restart. See `rows.AUTHORED_STAMP`."""
        self._is_flex = np.zeros(blocks, bool)
        self._idle: OrderedDict[_Idle, None] = OrderedDict()
        self._idle_flex: OrderedDict[_Idle, None] = OrderedDict()
        """The longest idle first."""
        self._idle_from: dict[int, _Idle] = {}
        """The same, by their first blocks."""
        self._idle_since: Counter[int] = Counter()
        """How many blocks have been idle since each second."""
        self._serial = 0
        self._found = array("I")
        """The last prefix that was found, until any block is evicted. Crowds ask for the same."""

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
        second = int(self.now)
        for since, count in self._idle_since.items():
            counts[bisect_left(ages_s, second - since)] += count
        return accumulate(counts)

    def find(self, session: Session) -> "array[int]":
        """The session's cached blocks, short of its last row, which must run to give a token."""

        def lacks(index: int) -> bool:
            return session.digest(index) not in self._by_key

        most = session.reusable_rows // BLOCK_ROWS
        bound = 1  # It doubles, so that a new prompt need not have all its digests yet.
        while bound < most and not lacks(bound):
            bound *= 2
        count = bisect_left(range(min(bound, most)), True, bound // 2, key=lacks)
        if not count:
            return array("I")
        block = last = self._by_key[session.digest(count - 1)]
        if last not in self._found[-1:]:
            parents = self._parents
            blocks = [*reversed([block := parents[block] for _ in range(count - 1)]), last]
            self._found = array("I", blocks)
        return self._found

    def is_used(self, block: int, writer: int) -> bool:
        return self.writers[block] == writer and self._users[block] > 0

    def in_use(self, prefix: Sequence[int]) -> int:
        return bisect_left(prefix, True, key=lambda block: not self._users[block])

    def has_room(self, session: Session, prefix: Sequence[int]) -> bool:
        return self.lacking(session, prefix) <= 0

    def lacking(self, session: Session, prefix: Sequence[int]) -> int:
        return self.held + blocks_for(len(session.tokens)) - self.in_use(prefix) - self.size

    def allocate(self, session: Session, prefix: "array[int]") -> None:
        """Give the session blocks for all its tokens. The caller has checked `has_room`."""
        start = self.in_use(prefix)
        self.held += len(prefix) - start
        while start < len(prefix):
            start += self._wake(prefix, start)
        np.asarray(self._users)[found := np.array(prefix, np.intp)] += 1
        self._is_flex[found] &= session.request.flex
        own = self._take(blocks_for(len(session.tokens)) - len(prefix))
        session.blocks = prefix + array("I", own)
        session.shared_blocks = len(prefix)
        session.serial = self._serial = (self._serial + 1) % 2**32
        session.sent = session.returned = len(prefix) * BLOCK_ROWS
        session.tenant.blocks += len(session.blocks)

    def _wake(self, prefix: Sequence[int], start: int) -> int:
        """Take a prefix's blocks from the idle ones that begin at `start`. Return how many."""
        assert prefix[start] in self._idle_from, "a block is used without its parent"
        idle = self._idle_from.pop(prefix[start])
        pairs = range(min(len(idle.blocks), len(prefix) - start))
        count = bisect_left(pairs, True, key=lambda at: idle.blocks[at] != prefix[start + at])
        del idle.blocks[:count]
        if idle.blocks:
            self._idle_from[idle.blocks[0]] = idle
        self._no_longer_idle(idle, count)
        return count

    def grow(self, session: Session) -> bool:
        if self.held == self.pool.size:
            return False
        session.blocks.extend(self._take(1))
        session.tenant.blocks += 1
        return True

    def share(self, session: Session) -> None:
        """Put the session's full, returned blocks in the prefix cache."""
        blocks = session.blocks
        for index in range(session.shared_blocks, session.returned // BLOCK_ROWS):
            self._add(blocks[index], session.digest(index), blocks[index - 1] if index else 0)
            self.writers[blocks[index]] = session.serial
            self._is_flex[blocks[index]] = session.request.flex
            if not session.is_fetching:
                self.authors[blocks[index]] = session.author
            session.shared_blocks += 1

    def _add(self, block: int, key: bytes, parent: int, users: int = 1) -> None:
        self._keys[block], self._parents[block], self._users[block] = key, parent, users
        if self._by_key.setdefault(key, block) != block:
            self._twins.setdefault(key, {})[block] = None

    def release(self, session: Session) -> None:
        """Take back the blocks of a session that has no row in flight."""
        count = session.shared_blocks
        shared, private = session.blocks[:count], session.blocks[count:]
        self.pool.give_back(private.tolist())
        np.asarray(self._users)[np.array(shared, np.intp)] -= 1
        unused = shared[self.in_use(shared) :]
        flex_from = bisect_left(unused, True, key=self._is_flex.__getitem__)
        for blocks in filter(None, (unused[:flex_from], unused[flex_from:])):
            self._make_idle(blocks)
        self.held -= len(private) + len(unused)
        session.tenant.blocks -= len(session.blocks)
        session.blocks = array("I")
        session.shared_blocks = 0

    def _make_idle(self, blocks: "array[int]") -> None:
        idle = self._idle_from[blocks[0]] = _Idle(blocks, int(self.now))
        (self._idle_flex if self._is_flex[blocks[0]] else self._idle)[idle] = None
        self._idle_since[idle.second] += len(blocks)

    def is_among(self, stamps: survey.Stamps) -> bool:
        """Whether a survey has found every block of the prefix cache as this head left it."""
        blocks = np.fromiter(self._keys, np.intp, len(self._keys))
        if blocks.max(initial=-1) >= len(stamps):
            return False
        found = stamps[blocks]
        same_rows = found["digest"].tobytes() == b"".join(self._keys.values())
        return same_rows and np.array_equal(found["parent"], np.asarray(self._parents)[blocks])

    def restore(self, stamps: survey.Stamps) -> int:
        """Make an empty cache's prefixes of what a survey has found. Return how many blocks."""
        stamps = stamps[: blocks_for(PROBE_ROWS) + self.whole_size]
        blocks = survey.whole_prefixes(stamps, self.pool.withheld)[::-1]
        found = stamps[blocks]
        self.pool.take_these(set(blocks.tolist()))
        self.authors[blocks] = found["author"]
        self._serial = int(found["serial"].max(initial=0))
        keys, parents = found["digest"].tolist(), found["parent"].tolist()
        for block, key, parent in zip(blocks.tolist(), keys, parents, strict=True):
            self._add(block, key, parent, 0)
        runs = np.split(blocks, np.flatnonzero(found["parent"] != np.roll(blocks, 1)))[1:]
        for run in reversed(runs):
            self._make_idle(array("I", run.tolist()))
        return len(blocks)

    def _take(self, count: int) -> list[int]:
        self.held += count
        self.taken += count
        blocks = [self.pool.take() for _ in range(min(count, self.pool.free))]
        return blocks + self._evict(count - len(blocks))

    def shrink(self, spare: int) -> tuple[Numbers, range]:
        """Give away all but the held blocks and `spare` more. Return what was given away."""
        self.pool.give_back(self._evict(self._idle_since.total()))
        return self.pool.keep_only(spare)

    def give_up(self, count: int) -> None:
        """Release so many blocks that no session holds: free ones, and then idle ones."""
        self.pool.give_back(self._evict(count - self.pool.free))
        self.pool.release(count)

    def _no_longer_idle(self, idle: _Idle, count: int) -> None:
        if not idle.blocks:
            del (self._idle_flex if idle in self._idle_flex else self._idle)[idle]
        if left := self._idle_since.pop(idle.second) - count:
            self._idle_since[idle.second] = left

    def _evict(self, count: int) -> list[int]:
        """Evict from the ends of the longest idle prefixes, and return those blocks."""
        blocks: list[int] = []
        while (lacking := count - len(blocks)) > 0:
            idle = next(iter(self._idle_flex or self._idle))
            gone = idle.blocks[-lacking:]
            del idle.blocks[-lacking:]
            if not idle.blocks:
                del self._idle_from[gone[0]]
            self._no_longer_idle(idle, len(gone))
            self._found = array("I")
            blocks += reversed(gone)
        for block in blocks:
            if (key := self._keys.pop(block)) in self._twins:
                self._forget_twin(key, block)
            else:
                del self._by_key[key]
        return blocks

    def _forget_twin(self, key: bytes, block: int) -> None:
        twins = self._twins[key]
        if block in twins:
            del twins[block]
        else:
            self._by_key[key] = twins.popitem()[0]
        if not twins:
            del self._twins[key]

    def check_invariants(self, holders: Iterable[Session]) -> None:
        users: Counter[int] = Counter()
        private: list[int] = []
        for session in holders:
            assert session.shared_blocks == session.returned // BLOCK_ROWS
            users.update(session.blocks[: session.shared_blocks])
            private += session.blocks[session.shared_blocks :]
        assert len(set(private)) == len(private), "two sessions write to one block"
        assert self._keys.keys().isdisjoint(private), "a session writes to a shared block"
        assert all(self._users[block] == count for block, count in users.items())
        idle = self._idle_since.total()
        assert len(self._keys) == len(users) + idle
        assert len(self._by_key) <= len(self._keys), "a key has outlived its block"
        assert self.held == len(private) + len(users)
        assert self.held + self.pool.free + idle == self.pool.size, "a block is lost"
        assert all(
            not self._parents[each] or self._parents[each] in self._keys for each in self._keys
        )
        assert len(self._idle_from) == len(self._idle) + len(self._idle_flex) <= idle

"""Who owns each block of the ring's cache, and which prefixes can be reused.

A full block becomes findable once its rows have returned, so every stage has it. Its key is its
parent block and its own tokens, in full: no hash collision can lend a session another's rows. A
chain's root is its tenant, so tenants share nothing.

Whoever uses a block uses its parent too, and releases the child first. The least recently used
block is therefore always a leaf, and no key outlives its parent.
"""

from collections import OrderedDict
from collections.abc import Iterator

from ringserve.head.demand import Demand
from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS, blocks_for

GROWTH_ROWS = 512
"""Room set aside for each answer. A longer one takes its chance, and may have to be replayed."""


class Cache:
    def __init__(self, blocks: int) -> None:
        # Safeguard: probes have blocks of their own
        self._never_used = blocks_for(PROBE_ROWS)
        self._end = blocks
        self.size = blocks - self._never_used
        self.demand = Demand()
        self._held = 0
        self._set_aside = 0
        self._free: list[int] = []
        self._found_by: dict[bytes, int] = {}
        self._key: dict[int, bytes] = {}
        self._users: dict[int, int] = {}
        """For each findable block in use, how many sessions hold it."""
        self._idle: OrderedDict[int, None] = OrderedDict()

    @property
    def used(self) -> float:
        return (self._held + self._set_aside) / self.size

    def reusable_rows(self, session: Session) -> int:
        return sum(BLOCK_ROWS for _ in self._prefix(session))

    def admit(self, session: Session) -> bool:
        """Give the session blocks for its whole prompt, if that leaves running answers room."""
        prefix = list(self._prefix(session))
        needed = blocks_for(session.prompt_rows)
        growth = min(session.options.max_tokens - session.ending.count - 1, GROWTH_ROWS)
        wanted = min(blocks_for(session.prompt_rows + growth), self.size)
        in_use = sum(block in self._users for block in prefix)
        if self._held + self._set_aside + wanted - in_use > self.size:
            return False
        new_rows = session.prompt_rows - len(prefix) * BLOCK_ROWS
        self.demand.add(new_rows, growth, (wanted - in_use) / self.size)
        for block in prefix:
            if block not in self._users:
                # Safeguard: a block in use is not evicted
                del self._idle[block]
                self._held += 1
            self._users[block] = self._users.get(block, 0) + 1
        session.blocks = prefix + [self._take() for _ in range(needed - len(prefix))]
        session.shared_blocks = len(prefix)
        session.cached = session.sent = session.returned = len(prefix) * BLOCK_ROWS
        session.spare_blocks = wanted - needed
        self._set_aside += session.spare_blocks
        return True

    def grow(self, session: Session) -> bool:
        if session.spare_blocks:
            session.spare_blocks -= 1
            self._set_aside -= 1
        elif self._held + self._set_aside >= self.size:
            return False
        session.blocks.append(self._take())
        return True

    def share(self, session: Session) -> None:
        """Make the session's full, returned blocks findable."""
        # Safeguard: only returned rows are shared
        for index in range(session.shared_blocks, session.returned // BLOCK_ROWS):
            key = _key(session, index, session.blocks[index - 1])
            if key in self._found_by:
                return  # Another session got there first, and these blocks do not follow its own.
            block = session.blocks[index]
            self._found_by[key] = block
            self._key[block] = key
            self._users[block] = 1
            session.shared_blocks += 1

    def release(self, session: Session) -> None:
        """Take back the blocks of a session that has no row left in the ring."""
        self.share(session)
        private = session.blocks[session.shared_blocks :]
        self._free += private
        self._held -= len(private)
        self._set_aside -= session.spare_blocks
        # Safeguard: a child is evicted before its parent
        for block in reversed(session.blocks[: session.shared_blocks]):
            self._users[block] -= 1
            if not self._users[block]:
                del self._users[block]
                self._idle[block] = None
                self._held -= 1

    def _prefix(self, session: Session) -> Iterator[int]:
        """The prompt's cached blocks, short of its last row, which must run to give a token."""
        block = 0
        # Safeguard: a prompt's last row always runs
        for index in range((session.prompt_rows - 1) // BLOCK_ROWS):
            found = self._found_by.get(_key(session, index, block))
            if found is None:
                return
            yield (block := found)

    def _take(self) -> int:
        self._held += 1
        if self._free:
            return self._free.pop()
        if self._never_used < self._end:
            self._never_used += 1
            return self._never_used - 1
        block, _ = self._idle.popitem(last=False)
        # Safeguard: an evicted block is forgotten
        del self._found_by[self._key.pop(block)]
        return block


def _key(session: Session, index: int, parent: int) -> bytes:
    tokens = session.tokens[index * BLOCK_ROWS : (index + 1) * BLOCK_ROWS].tobytes()
    # Safeguard: a block's key has its parent
    # Safeguard: a block's key has all its tokens
    return tokens + (b"b%d" % parent if index else session.cache_root)

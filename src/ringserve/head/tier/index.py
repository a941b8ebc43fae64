"""Which prefixes have copies in the host tier, and in which places.

The index is a radix tree of runs of blocks, so a long prefix costs the head little more than a
short one. It holds every prefix from its first block, and evicts the least recently used leaf,
unless `returns` says otherwise. It may be wrong, which costs only time, since stages check each
block that they fetch.
"""

from array import array
from bisect import bisect_left
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise
from operator import itemgetter

import numpy as np

from ringserve.head.digests import DIGEST_BYTES
from ringserve.head.tier.returns import Returns
from ringserve.protocol.tier import Labels

MAX_RUNS = 1 << 15
"""Bounds the head's memory, however short the prompts are."""
KEPT_SHARE = 0.5
"""Of a tenant's even share of the tier: what no other tenant can push out."""

Digests = Callable[[int], bytes]
"""Gives the digest of each block of one sequence, by its index."""


@dataclass(eq=False, slots=True)
class Run:
    """Consecutive blocks of one sequence."""

    parent: "Run | None"
    start: int
    """The index of its first block."""
    digests: bytes
    places: "array[int]"
    tenant: int
    children: dict[bytes, "Run"] = field(default_factory=dict)
    """By their first digests."""
    offered_at: int = 0
    """When a sequence with these blocks was last offered. See `Returns`."""

    @property
    def end(self) -> int:
        return self.start + len(self.places)

    def digest(self, index: int) -> bytes:
        at = (index - self.start) * DIGEST_BYTES
        return self.digests[at : at + DIGEST_BYTES]


class Index:
    def __init__(self) -> None:
        self.quota = 0
        """How many places may have memory."""
        self.blocks = 0
        self.by_tenant: Counter[int] = Counter()
        self.authors = array("Q")
        """By place. See `rows.AUTHORED_STAMP`."""
        self._root = Run(None, 0, b"", array("I"), 0)
        self._runs: OrderedDict[Run, None] = OrderedDict()
        """All but the root, the least recently used first."""
        self._stale = array("I")
        """Free places that may still have memory."""
        self._dropped = array("I")
        self._never_used = 0
        self._returns = Returns()

    def length(self, digests: Digests, most: int) -> int:
        """How many of a sequence's first `most` blocks have copies."""
        return self._match(digests, most)[1]

    def places(self, digests: Digests, start: int, most: int) -> "array[int]":
        """The places of those blocks, from `start` on."""
        run, end = self._match(digests, most)
        self._touch(run)
        found = array("I")
        while run.parent and end > start:
            found[:0] = run.places[max(0, start - run.start) : end - run.start]
            run, end = run.parent, run.start
        return found

    def extend(
        self, digests: Digests, end: int, tenant: int, *, goes_on: bool = False
    ) -> Run | None:
        """Find places for the first `end` blocks, as far as there is room. Return the new ones.

        It `goes_on` if the same request has just offered some of them.
        """
        parent, start = self._match(digests, end)
        returns = self._returns
        if not goes_on:
            is_leaf = parent.parent and not parent.children
            returns.came(
                digests(start) if start < end else b"", parent.offered_at if is_leaf else None
            )
        parent = self._split(parent, start)
        self._touch(parent, is_offered=True)
        while start < end and (self.blocks + end - start > self.quota or self._is_crowded):
            if not self._evict(parent, tenant):
                break
        count = max(0, min(end - start, self.quota - self.blocks))
        if start + count < end:
            returns.gave_up(digests(start + count), returns.now)
        if not count:
            return None
        joined = b"".join(map(digests, range(start, start + count)))
        run = self._add(Run(parent, start, joined, self._take(count), tenant))
        self._touch(run, is_offered=True)
        return run

    def forget(self, digests: Digests, index: int) -> None:
        """Give up one block's copy, and so all that follow it."""
        run, end = self._match(digests, index + 1)
        if end > index:
            self._split(run, index)
            self._cut([run])

    def clear(self) -> None:
        self._cut(list(self._root.children.values()))

    def shrink(self, most: int) -> "array[int]":
        """Give up at most so many places beyond the quota, and return them."""
        excess = min(most, self.blocks + len(self._stale) - self.quota)
        while len(self._stale) < excess:
            self._evict(self._root, None)
        dropped = _pop(self._stale, excess)
        self._dropped += dropped
        return dropped

    def restore(self, labels: Labels, used: int) -> int:
        """Fill an empty index from one stage's labels. Return their highest serial."""
        places = np.flatnonzero(labels["checksum"])
        order = labels["serial"][places].astype(np.uint64) << 32 | labels["index"][places]
        places = places[np.argsort(order, kind="stable")].astype(np.uint32)
        digests, parents = labels["digest"][places], labels["parent_digest"][places]
        serials, indexes = labels["serial"][places], labels["index"][places]
        begins = np.ones(len(places) + 1, bool)
        begins[1:-1] = (parents[1:] != digests[:-1, 0]) | (serials[1:] != serials[:-1])
        # `np.isin` would import a module, and so read the disk in the agent's event loop.
        forks = np.sort(parents[begins[:-1]])
        begins[1:] |= forks[np.searchsorted(forks[:-1], digests[:, 0])] == digests[:, 0]
        is_free = np.ones(max(used, len(labels)), bool)
        by_last: dict[int, Run] = {}
        spilled: list[tuple[int, Run]] = []
        bounds = pairwise(np.flatnonzero(begins).tolist())
        for start, first, end in sorted((int(indexes[a]), a, b) for a, b in bounds):
            parent = by_last.get(int(parents[first])) if start else self._root
            if parent and parent.end == start and digests[first].tobytes() not in parent.children:
                own = digests[first:end].tobytes(), array("I", places[first:end].tobytes())
                tenant = int(labels["tenant"][places[first]])
                run = by_last[int(digests[end - 1, 0])] = self._add(
                    Run(parent, start, *own, tenant)
                )
                spilled.append((int(serials[first]), run))
                is_free[places[first:end]] = False
        for _, run in sorted(spilled, key=itemgetter(0)):
            self._runs.move_to_end(run)
        self._stale = array("I", np.flatnonzero(is_free).astype(np.uint32).tobytes())
        self._never_used = len(is_free)
        self.authors = array("Q", labels["author"].tobytes().ljust(8 * len(is_free), b"\0"))
        return int(serials.max(initial=0))

    def _match(self, digests: Digests, most: int) -> tuple[Run, int]:
        """The last run that has some of the sequence, and the index at which they part."""
        run = self._root
        while run.end < most and (child := run.children.get(digests(run.end))):
            run, end = child, min(child.end, most)
            # A digest covers all that is before it, so the last one speaks for the run.
            if run.digest(end - 1) != digests(end - 1):
                return run, _first_difference(run, digests, end)
        return run, min(run.end, most)

    def _split(self, run: Run, index: int) -> Run:
        """Return the run that ends at this index. The blocks after it stay in `run`."""
        if index == run.end or not run.parent:
            return run
        if index == run.start:
            return run.parent
        count = index - run.start
        digests, run.digests = _cut_at(run.digests, count * DIGEST_BYTES)
        front = Run(run.parent, run.start, digests, run.places[:count], run.tenant)
        front.offered_at = run.offered_at
        run.parent.children[front.digest(front.start)] = front
        run.parent, run.start, run.places = front, index, run.places[count:]
        front.children[run.digest(index)] = run
        self._runs[front] = None
        return front

    def _add(self, run: Run) -> Run:
        assert run.parent
        run.parent.children[run.digest(run.start)] = run
        self._runs[run] = None
        self._count(run, 1)
        return run

    def _cut(self, runs: list[Run]) -> None:
        for run in runs:
            runs += run.children.values()
        for run in reversed(runs):
            assert run.parent
            del run.parent.children[run.digest(run.start)]
            del self._runs[run]
            self._count(run, -1)
            self._stale += run.places

    def _count(self, run: Run, sign: int) -> None:
        self.blocks += sign * len(run.places)
        self.by_tenant[run.tenant] += sign * len(run.places)
        if not self.by_tenant[run.tenant]:
            del self.by_tenant[run.tenant]

    @property
    def _is_crowded(self) -> bool:
        return len(self._runs) >= MAX_RUNS

    def _touch(self, run: Run, *, is_offered: bool = False) -> None:
        """Make a prefix the most recently used, with each run after its children."""
        while run.parent:
            self._runs.move_to_end(run)
            run.offered_at = self._returns.now if is_offered else run.offered_at
            run = run.parent

    def _evict(self, spared: Run, taker: int | None) -> bool:
        """Evict some blocks for this tenant, or else for the host. Return whether any may go."""
        tenants = len(self.by_tenant) + (taker is not None and taker not in self.by_tenant)
        # Tenants with one short run each could otherwise keep the index full for ever.
        kept = int(KEPT_SHARE * (self.blocks if self._is_crowded else self.quota) / tenants)
        may_wait = taker is not None and self.by_tenant[taker] >= kept and not self._is_crowded
        for _ in range(len(self._runs)):
            run = next(iter(self._runs))
            spare = self.blocks if run.tenant == taker else self.by_tenant[run.tenant] - kept
            if spare > 0 and not run.children and run is not spared:
                if may_wait and self._returns.is_yet_to_return(run.offered_at):
                    return False
                self._split(run, max(run.start, run.end - spare))
                self._returns.gave_up(run.digest(run.start), run.offered_at)
                self._cut([run])
                return True
            self._runs.move_to_end(run)  # So that the next eviction need not pass it again.
        return False

    def _take(self, count: int) -> "array[int]":
        places = _pop(self._stale, count)
        places += _pop(self._dropped, count - len(places))
        first, self._never_used = self._never_used, self._never_used + count - len(places)
        places.extend(range(first, self._never_used))
        self.authors.frombytes(bytes(8 * (self._never_used - first)))
        return places

    def check_invariants(self) -> None:
        runs = list(self._root.children.values())
        places = self._stale + self._dropped
        for run in runs:
            runs += run.children.values()
            places += run.places
            assert run.parent and run.parent.end == run.start, "a prefix has a gap"
            assert len(run.digests) == DIGEST_BYTES * len(run.places) > 0
        assert sorted(places) == list(range(self._never_used)), "a place is lost or used twice"
        assert self.blocks == self.by_tenant.total() == sum(len(run.places) for run in runs)
        assert self._runs.keys() == set(runs)


def _first_difference(run: Run, digests: Digests, end: int) -> int:
    return bisect_left(range(end), True, run.start, key=lambda at: run.digest(at) != digests(at))


def _cut_at(data: bytes, size: int) -> tuple[bytes, bytes]:
    return data[:size], data[size:]


def _pop(places: "array[int]", most: int) -> "array[int]":
    first = max(0, len(places) - max(0, most))
    taken = places[first:]
    del places[first:]
    return taken

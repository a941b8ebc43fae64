"""Forecasts which idle prefixes will be used again. Both tiers of the cache evict by it.

A ring learns from its recent turns how likely a conversation is to return, by how long it has been
idle and how many turns it has had. A prefix's worth is the best rate of returns that keeping it can
earn. With nothing learnt, the longest idle is worth least. journal/decisions/eviction.md has the
others.
"""

import math
from bisect import bisect
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from random import Random
from typing import Generic, Protocol, TypeVar

import numpy as np

AGES_S = (0.0, *(2 ** (step / 2) for step in range(2, 32)))
"""Classes of idle time. Prefixes in the first go last, since they may not have spilled yet."""
KINDS = 4
"""A conversation's first turn, its second, the next two, and all later ones."""
RECENT_TURNS = 8192
LEARN_S = 10.0
SAMPLED = 32
"""The prefix to evict is the worst of so many."""
_PRIOR_TURNS = 10
_PRIOR_RETURNS = 0.5
"""In each class of age."""


@dataclass(eq=False, slots=True)
class Turn:
    """One request's use of a prefix."""

    ended_at: float = math.inf
    began_at: float = math.inf
    number: int = 0
    """How many turns of its conversation came before it."""
    kind: int = 0
    returned_at: float = math.inf
    mark: bytes = b""
    """The digest of the block in the middle of what its prompt added, which the next turn will
    have even if it changes the end."""
    mark_index: int = 0


class Reuse:
    def __init__(self) -> None:
        self.now = 0.0
        self._recent: deque[Turn] = deque()
        self._by_mark: dict[bytes, Turn] = {}
        self._rates: list[list[float]] = []
        """By kind and class of age."""
        self._learnt_at = -math.inf

    def begin(self, turn: Turn) -> None:
        turn.began_at, turn.ended_at = min(turn.began_at, self.now), math.inf

    def end(self, turn: Turn, prompt: Sequence[bytes], cached: int) -> None:
        """Take the digests of the prompt's blocks, and how many of those the turn had found."""
        turn.ended_at = self.now
        if turn.mark or not prompt:
            return
        earlier = [self._by_mark[mark] for mark in self._by_mark.keys() & prompt]
        if before := max(earlier, key=lambda each: each.mark_index, default=None):
            del self._by_mark[before.mark]
            before.returned_at = turn.began_at
            turn.number, cached = before.number + 1, max(cached, before.mark_index)
        turn.kind = min(turn.number.bit_length(), KINDS - 1)
        turn.mark_index = min((cached + len(prompt)) // 2, len(prompt) - 1)
        turn.mark = prompt[turn.mark_index]
        self._by_mark[turn.mark] = turn
        self._recent.append(turn)
        if len(self._recent) > RECENT_TURNS:
            oldest = self._recent.popleft()
            if self._by_mark.get(oldest.mark) is oldest:
                del self._by_mark[oldest.mark]

    def worth(self, turn: Turn) -> tuple[float, float]:
        if self.now >= self._learnt_at + LEARN_S:
            self._learn()
        age = bisect(AGES_S, self.now - turn.ended_at, 1) - 1
        return self._rates[turn.kind][age], turn.ended_at

    def _learn(self) -> None:
        """Estimate each kind's chance of returning at each age, by the Kaplan-Meier method."""
        self._learnt_at = self.now
        kinds = np.array([each.kind for each in self._recent], np.intp)
        ended_at = np.array([each.ended_at for each in self._recent])
        returned_at = np.array([each.returned_at for each in self._recent])
        ages = np.searchsorted(AGES_S[1:], np.minimum(returned_at, self.now) - ended_at, "right")
        seen, returns = np.zeros((2, KINDS, len(AGES_S)))
        np.add.at(seen, (kinds, ages), 1.0)
        np.add.at(returns, (kinds, ages), np.isfinite(returned_at).astype(float))
        hazard = (returns + _PRIOR_RETURNS) / (seen[:, ::-1].cumsum(1)[:, ::-1] + _PRIOR_TURNS)
        away = np.cumprod(1 - hazard, 1) / (1 - hazard)
        gain, cost = away * hazard, away * np.diff(AGES_S, append=2 * AGES_S[-1])
        rates = np.full_like(gain, math.inf)
        for age in range(1, len(AGES_S)):
            rates[:, age] = (gain[:, age:].cumsum(1) / cost[:, age:].cumsum(1)).max(1)
        self._rates = rates.tolist()


class _Used(Protocol):
    turn: Turn

    @property
    def count(self) -> int:
        """Of its blocks."""


Leaf = TypeVar("Leaf", bound=_Used)


class Leaves(Generic[Leaf]):
    """The ends of a cache's prefixes, which alone may be evicted."""

    def __init__(self, reuse: Reuse) -> None:
        self._reuse = reuse
        self._leaves: list[Leaf] = []
        self._indexes: dict[Leaf, int] = {}
        self._random = Random(0)

    def __iter__(self) -> Iterator[Leaf]:
        return iter(self._leaves)

    def __contains__(self, leaf: object) -> bool:
        return leaf in self._indexes

    def add(self, leaf: Leaf) -> None:
        if leaf not in self._indexes:
            self._indexes[leaf] = len(self._leaves)
            self._leaves.append(leaf)

    def discard(self, leaf: Leaf) -> None:
        if leaf in self._indexes:
            index, last = self._indexes[leaf], self._leaves[-1]
            self._leaves[index], self._indexes[last] = last, index
            del self._leaves[-1], self._indexes[leaf]

    def worst(self, may_go: Callable[[Leaf], object] | None = None) -> Leaf | None:
        some = leaves = self._leaves
        if len(leaves) > SAMPLED:
            # A short leaf has few rivals, so that the work for each block stays small.
            some = [self._random.choice(leaves)]
            some += self._random.choices(leaves, k=min(SAMPLED, some[0].count) - 1)
        some = list(filter(may_go, some)) or list(filter(may_go, leaves))
        return min(some, key=self._worth) if len(some) > 1 else next(iter(some), None)

    def _worth(self, leaf: Leaf) -> tuple[float, float]:
        return self._reuse.worth(leaf.turn)

"""How the generations on one device split what their weights leave of it.

Each head states its `Demand`: how many blocks it would hold at each of some levels of need, from
its longest session down to its oldest idle blocks. The device fills one level for every generation
before it begins the next. So two caches keep about what one cache of their joint size would.
"""

from collections.abc import Sequence
from itertools import zip_longest
from typing import NamedTuple

from ringserve.protocol.ring import Demand, Need


class Cache(NamedTuple):
    demand: Demand
    block_bytes: int
    whole_blocks: int


def split(room_bytes: int, caches: Sequence[Cache]) -> list[int]:
    """Return each cache's quota, in blocks. What nobody asks for is split evenly."""
    room_bytes = max(0, room_bytes)
    even = [room_bytes // len(caches) // each.block_bytes for each in caches]
    whole = [each.whole_blocks for each in caches]
    levels = *zip_longest(*(each.demand for each in caches), fillvalue=0), even, whole
    quotas = [0] * len(caches)
    for level in levels:
        asked = [max(0, min(level[at], whole[at]) - quotas[at]) for at in range(len(caches))]
        asked_bytes = sum(n * each.block_bytes for n, each in zip(asked, caches, strict=True))
        if asked_bytes > room_bytes:
            asked = [blocks * room_bytes // asked_bytes for blocks in asked]
        for index, more in enumerate(asked):
            quotas[index] += more
            room_bytes -= more * caches[index].block_bytes
    return quotas


def most(room_bytes: int, caches: Sequence[Cache], index: int) -> int:
    """The quota that one cache would get, if it took all that the others' sessions do not need."""
    cut = [each._replace(demand=each.demand[: len(Need)]) for each in caches]
    own = cut[index]
    cut[index] = own._replace(demand=(*(own.demand or [0] * len(Need)), own.whole_blocks))
    return split(room_bytes, cut)[index]

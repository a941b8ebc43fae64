"""How the generations on one device split what their weights leave of it.

Each head states its `Demand`: how many blocks it would hold at each of some levels of need, from
its running answers down to its oldest idle blocks. The device fills one level for every generation
before it begins the next. So two caches keep about what one cache of their joint size would.
"""

from collections.abc import Sequence
from itertools import zip_longest

from ringserve.protocol.ring import Demand


def split(room_bytes: int, demands: Sequence[Demand], block_bytes: Sequence[int]) -> list[int]:
    """Return each generation's quota, in blocks."""
    quotas = [0] * len(demands)
    # Within a level, the generation whose answers hold least goes first, so that none starves.
    order = sorted(range(len(demands)), key=lambda index: demands[index][:1])
    for level in zip_longest(*demands, fillvalue=0):
        for index in order:
            more = max(0, min(level[index] - quotas[index], room_bytes // block_bytes[index]))
            quotas[index] += more
            room_bytes -= more * block_bytes[index]
    return quotas

"""Which hosts of a ring have links with each other."""

from functools import lru_cache
from itertools import pairwise

from ringserve.protocol.fence import Refused
from ringserve.protocol.health import Pulse
from ringserve.protocol.plan.schema import Ring

Link = tuple[str, str]
"""The host that dials, and the host that it dials."""


@lru_cache(maxsize=4096)
def row_links(ring: Ring) -> frozenset[Link]:
    return frozenset((start, end) for start, end in pairwise(ring.stage_hosts) if start != end)


@lru_cache(maxsize=4096)
def links(ring: Ring) -> frozenset[Link]:
    """Those for rows, for heartbeats and for results."""
    pairs = set(row_links(ring))
    pairs.update(pairwise((*ring.hosts, ring.head)))
    if ring.second_recorder:
        pairs.update(pairwise((ring.stage_hosts[-1], ring.second_recorder, ring.head)))
    return frozenset((dialler, host) for dialler, host in pairs if dialler != host)


def goes_back(message: object, *, must_dial: bool) -> bool:
    """Whether a message may use the link that its receiver dialled, for want of the sender's own.

    A pulse may not if the ring needs the sender's link, since it would hide that link's failure.
    """
    return isinstance(message, Refused) or (isinstance(message, Pulse) and not must_dial)

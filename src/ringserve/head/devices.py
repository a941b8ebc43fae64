"""What the generations and placements on one ring's devices have in common.

They share one queue, so a reload gives no tenant a second share and no overload a new allowance.
A head uses a `Devices` of its own while its first stage cannot run, so that it holds up no other.
"""

from collections.abc import Iterator

from ringserve.head.demand import Demand
from ringserve.head.door import Door
from ringserve.head.pace import Pace
from ringserve.head.rates import Rate
from ringserve.head.session import Tenant
from ringserve.head.tenants import Tenants
from ringserve.head.waiting import Waiting

LATE_MEMORY_S = 20.0
GAP_MEMORY_S = 8.0
"""One pause of a second adds little to a mean over this time."""


class Devices:
    def __init__(self) -> None:
        self.waiting = Waiting()
        """The replay and chat classes."""
        self.flex = Waiting()
        """Flex work gets only the time and the room that `waiting` leaves."""
        self.door: Door | None = None
        self.demand = Demand()
        self.heads: dict[Tenants, Pace] = {}
        self.tokens = Rate()
        self.prefilled = Rate()
        """The plain rows of clients' prompts."""
        self.first_tokens = Rate(LATE_MEMORY_S)
        self.misses = Rate(LATE_MEMORY_S)
        """The first and last tokens that came after their deadlines."""
        self.streams = Rate(GAP_MEMORY_S)
        self.gaps = Rate(GAP_MEMORY_S)
        """The mean number of streams, over the rate of these, is the mean gap between tokens."""

    @property
    def tenants(self) -> Iterator[Tenant]:
        """A tenant comes once for each head that has sessions of it."""
        return (tenant for tenants in self.heads for tenant in tenants)

    @property
    def all_replay(self) -> bool:
        queues = self.waiting.queues
        return all(t.name in queues and queues[t.name].has_replays for t in self.tenants)

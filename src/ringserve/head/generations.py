"""Which of the generations on one device has the next prefill step.

The most urgent prompt's goes first. But a generation that has had more than its waiting tenants'
share goes last, or its long prompts would take the time of every tenant in the other.
"""

from collections import Counter
from collections.abc import Sequence

from ringserve.head.epoch import Epoch
from ringserve.head.session import Priority
from ringserve.protocol.fence import RingId
from ringserve.rows import MAX_BATCH_ROWS

MOST_LEAD_ROWS = MAX_BATCH_ROWS
"""How far a generation may be ahead, in rows divided by its share. At most twice this is
remembered, so one that could not run has no long spell to itself afterwards."""


class Generations:
    def __init__(self) -> None:
        self._leads: dict[RingId, float] = {}
        self._shares: dict[RingId, float] = {}

    def in_order(self, epochs: Sequence[Epoch]) -> list[Epoch]:
        urgency = {epoch.ring: epoch.work.waiting.most_urgent for epoch in epochs}
        tenants = {
            epoch.ring: epoch.work.waiting.tenants
            for epoch in epochs
            if urgency[epoch.ring][0] < Priority.WARMING
        }
        places = Counter(tenant.name for each in tenants.values() for tenant in each)
        weights = {
            ring: sum(tenant.share.weight / places[tenant.name] for tenant in each)
            for ring, each in tenants.items()
        }
        self._shares = {ring: weight / sum(weights.values()) for ring, weight in weights.items()}
        leads = {ring: self._leads.get(ring, 0) for ring in weights}
        least = min(leads.values(), default=0)
        self._leads = {ring: min(lead - least, 2 * MOST_LEAD_ROWS) for ring, lead in leads.items()}

        def order(epoch: Epoch) -> tuple[bool, bool, tuple[float, float]]:
            is_ahead = self._leads.get(epoch.ring, 0) > MOST_LEAD_ROWS
            return epoch.ring not in weights, is_ahead, urgency[epoch.ring]

        return sorted(epochs, key=order)

    def served(self, epoch: Epoch, rows: int) -> None:
        if epoch.ring in self._shares:
            self._leads[epoch.ring] += rows / self._shares[epoch.ring]

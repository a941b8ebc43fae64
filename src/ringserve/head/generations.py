"""Which of the generations on one device has the next prefill step.

The order is that of `waiting`: by the rows that tenants have had, counting all generations, and
then by the priority and the deadline of the session that would run.
"""

import math
from collections.abc import Sequence

from ringserve.head.capacity import Capacity
from ringserve.head.epoch import Epoch
from ringserve.head.session import Priority
from ringserve.head.tables import Span
from ringserve.head.waiting import MOST_SAVED_ROWS


class Generations:
    def __init__(self) -> None:
        self._virtual_times: dict[str, float] = {}
        """Of the tenants that wait in any generation. The least is 0."""

    def in_order(self, epochs: Sequence[Epoch], now: float) -> list[Epoch]:
        queues = {name: q for epoch in epochs for name, q in epoch.work.waiting.queues.items()}
        times = {name: self._virtual_times.get(name, 0) for name in queues}
        least = min(times.values(), default=0)
        self._virtual_times = {
            name: min(time - least, MOST_SAVED_ROWS / queues[name].weight)
            for name, time in times.items()
        }

        def order(epoch: Epoch) -> tuple[float, ...]:
            if (queue := epoch.work.waiting.next_queue) is None:
                return (math.inf,)
            first = queue.front(now)[0]
            is_overdue = first.priority is Priority.LATE and first.deadline < now
            priority = Priority.PROMPT if is_overdue else first.priority
            neediest = min(self._virtual_times[name] for name in epoch.work.waiting.queues)
            return neediest, self._virtual_times[queue.tenant.name], priority, first.deadline

        return sorted(epochs, key=order)

    def served(self, spans: Sequence[Span], capacity: Capacity) -> None:
        for session, start, end in spans:
            if session.tenant.name in self._virtual_times:
                rows = capacity.plain_rows(session, start, end)
                self._virtual_times[session.tenant.name] += rows / session.tenant.share.weight

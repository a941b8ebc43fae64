"""Which step a device slot runs next, in every stage but a ring's first.

- Decode steps go first, as their sender cut them, since each holds up a token of many streams.
- A step cannot be interrupted, so a prefill step starts only if it will end before the next decode
  step is due. It joins as many prefill batches as fit.
- Hosts share no clock, so each decode batch says how long after its own arrival the next is due.
- When that forecast is missing or long overdue, prefill runs in short steps, and prefill that has
  waited too long runs whatever is due. So a wrong forecast costs time, and starves nothing.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING

from ringserve.agent.buffer import Buffer
from ringserve.agent.supervisor import Step
from ringserve.head.costs import Cost
from ringserve.protocol.ring import Batch, Hint, Lane

if TYPE_CHECKING:
    from ringserve.agent.slot import StageQueue

STARVED_PERIODS = 3


@dataclass(slots=True)
class Forecast:
    """What the policy remembers of one stage."""

    decode_due_at: float = math.inf
    expected_until: float = 0
    """The slot keeps itself free for the ring's next decode step until then."""
    prefill_ran_at: float = 0


class Policy:
    def __init__(self) -> None:
        self.wake_at = math.inf
        """When to choose again, if `choose` has just found nothing."""
        self._decode_ended_at = 0.0

    def choose(self, ready: list[StageQueue], now: float) -> tuple[StageQueue, list[Buffer]] | None:
        self.wake_at = math.inf
        prefills = sorted((q for q in ready if q.has_step(Lane.PREFILL)), key=_prefill_waits_since)
        for queue in prefills:
            first = _first_prefill(queue)
            starved = now > _prefill_waits_since(queue) + STARVED_PERIODS * first.hint.period_s
            if starved or first.probe:
                return _take_prefill(queue, max(first.rows, first.hint.decode_rows), now)
        if decodes := [queue for queue in ready if queue.has_step(Lane.DECODE)]:
            queue = min(decodes, key=lambda queue: queue.lanes[Lane.DECODE][0].queued_at)
            return queue, queue.take_step(Lane.DECODE)
        if not prefills:
            return None
        expected = [queue.forecast for queue in ready if now < queue.forecast.expected_until]
        steps = max(_first_prefill(queue).hint.prefill_steps for queue in prefills)
        for queue in prefills:
            first = _first_prefill(queue)
            cost = queue.stage.cost
            rows: float = max(first.rows, first.hint.decode_rows)
            if expected:
                due_at = min(forecast.decode_due_at for forecast in expected)
                longest_s = max((due_at - self._decode_ended_at) / steps, cost.step(int(rows)))
                rows = _prefill_rows(cost, due_at - now, longest_s)
            if rows >= first.rows:
                return _take_prefill(queue, rows, now)
        self.wake_at = min(forecast.expected_until for forecast in expected)
        return None

    def started(self, queue: StageQueue, step: Step) -> None:
        last = step.buffers[-1]
        if last.batch.lane is Lane.DECODE:
            hint = last.batch.hint
            forecast = queue.forecast
            forecast.decode_due_at = last.queued_at + hint.next_s
            forecast.expected_until = 0
            if hint.next_s < math.inf:
                forecast.expected_until = max(forecast.decode_due_at, step.given_at) + hint.period_s
            self._decode_ended_at = step.given_at + queue.stage.cost.step(step.rows)

    def next_hint(self, queue: StageQueue, batch: Batch, now: float) -> Hint:
        """The hint for the next stage, on a batch that leaves this one now."""
        hint = batch.hint
        next_s = math.inf
        if batch.lane is Lane.DECODE:
            next_s = queue.forecast.decode_due_at + queue.stage.cost.step(hint.decode_rows) - now
        return Hint(hint.decode_rows, hint.prefill_steps, hint.period_s, next_s)


def _first_prefill(queue: StageQueue) -> Batch:
    return queue.lanes[Lane.PREFILL][0].batch


def _prefill_waits_since(queue: StageQueue) -> float:
    return max(queue.forecast.prefill_ran_at, queue.lanes[Lane.PREFILL][0].queued_at)


def _take_prefill(queue: StageQueue, rows: float, now: float) -> tuple[StageQueue, list[Buffer]]:
    queue.forecast.prefill_ran_at = now
    return queue, queue.take_rows(Lane.PREFILL, rows)


def _prefill_rows(cost: Cost, left_s: float, longest_s: float) -> float:
    """The rows of the next prefill step, if `left_s` is cut into equal steps of about `longest_s`.

    A step that ended early would leave a remainder too small to be worth its fixed cost.
    """
    steps = max(1, math.ceil(left_s / longest_s - 0.5))
    return (left_s / steps - cost.step(0)) / cost.row_s

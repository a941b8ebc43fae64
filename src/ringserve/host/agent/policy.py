"""Which step a device slot runs next, in every stage but a ring's first.

- Decode steps go first, as their sender cut them, since each holds up a token of many streams.
- A step cannot be interrupted, so a prefill step starts only if it will end before the next round's
  first decode step is due. It joins as many prefill batches as have arrived and fit.
- Hosts share no clock. A round's last decode batch says how long the round is, and the slot counts
  that from when it saw the first. Generations that share a round share that forecast. With one
  each, prefill would fill any gap between them, and so keep it open.
- When a round is long overdue, prefill runs in short steps. Long ones would hold that round up at
  every stage, and so make the next one overdue too.
- Prefill that has waited too long runs whatever is due. So a wrong forecast starves nothing.
"""

import math

from ringserve.head.schedule.rounds import step_rows
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.queue import StageQueue
from ringserve.protocol.ring import Batch, Lane

STARVED_TARGETS = 3
"""How many inter-token targets prefill may wait, and an overdue round is still thought of."""
WORTH_STARTING = 0.75
"""While a link is still bringing a prefill step, it starts only if it would be this full."""


class Policy:
    def __init__(self) -> None:
        self.wake_at = math.inf
        """When to choose again, if `choose` has just found nothing."""

    def choose(self, ready: list[StageQueue], now: float) -> tuple[StageQueue, list[Buffer]] | None:
        self.wake_at = math.inf
        prefills = [queue for queue in ready if queue.lanes[Lane.PREFILL]]
        for queue in prefills:
            first = _first_prefill(queue)
            waits_since = max(queue.forecast.prefill_ran_at, queue.lanes[Lane.PREFILL][0].queued_at)
            if first.probe or now > waits_since + STARVED_TARGETS * first.hint.target_s:
                return _take_prefill(queue, _short_step_rows(queue), now)
            newest = queue.lanes[Lane.PREFILL][-1].batch.hint
            if newest.next_round_s == math.inf and newest.round >= queue.forecast.round:
                queue.forecast.overdue_at = -math.inf  # The ring's last stream has ended.
        if decodes := [queue for queue in ready if queue.has_step(Lane.DECODE)]:
            queue = min(decodes, key=lambda queue: queue.lanes[Lane.DECODE][0].queued_at)
            return queue, _take_decode(queue, ready)
        if not prefills:
            return None
        expected = [queue.forecast for queue in ready if now < queue.forecast.overdue_at]
        left_s = min((forecast.due_at for forecast in expected), default=math.inf) - now
        overdue_s = now - max(queue.forecast.overdue_at for queue in ready)
        self.wake_at = min((forecast.overdue_at for forecast in expected), default=math.inf)
        prefills.sort(key=lambda queue: _prefill_rank(queue, now))
        for queue in prefills:
            first = _first_prefill(queue)
            cost = queue.stage.cost.curve()
            if cost.step(next(queue.plain_rows())) > left_s:
                continue
            if not cost.row_s or 0 <= overdue_s < STARVED_TARGETS * first.hint.target_s:
                return _take_prefill(queue, _short_step_rows(queue), now)
            rows = step_rows(cost, left_s, queue.lanes[Lane.PREFILL][-1].batch.hint.prefill_step_s)
            if queue.has_step(Lane.PREFILL) or max(queue.plain_rows()) >= WORTH_STARTING * rows:
                return _take_prefill(queue, rows, now)
        return None


def _prefill_rows(queue: StageQueue) -> int:
    return sum(buffer.batch.rows for buffer in queue.lanes[Lane.PREFILL])


def _prefill_rank(queue: StageQueue, now: float) -> tuple[bool, int, int]:
    """The generation whose prefill left the head first, or else the one that has most.

    Two heads number their rounds differently, so one that has waited here for long comes first.
    """
    first = queue.lanes[Lane.PREFILL][0]
    hint = first.batch.hint
    return now < first.queued_at + hint.target_s, hint.round, -_prefill_rows(queue)


def _first_prefill(queue: StageQueue) -> Batch:
    return queue.lanes[Lane.PREFILL][0].batch


def _short_step_rows(queue: StageQueue) -> float:
    """Such a step at every stage holds a decode batch up by one inter-token target in all."""
    cost = queue.stage.cost.curve()
    step_s = _first_prefill(queue).hint.target_s / len(queue.stage.ring.stages)
    return cost.rows_within(step_s) if cost.row_s else 0


def _take_decode(queue: StageQueue, ready: list[StageQueue]) -> list[Buffer]:
    buffers = queue.take_step(Lane.DECODE)
    hint = buffers[-1].batch.hint
    arrived_at = buffers[-1].queued_at
    forecast = queue.forecast
    if hint.round != forecast.round:
        forecast.round = hint.round
        forecast.began_at = arrived_at
    # Placements that pass through different hosts do not arrive back to back.
    together = (each.forecast for each in ready if each.route == queue.route)
    sharers = [each for each in together if each.round == hint.round]
    for each in sharers if hint.next_round_s else [forecast]:
        each.due_at = min(other.began_at for other in sharers) + hint.next_round_s
    forecast.overdue_at = max(forecast.due_at, arrived_at) + hint.target_s
    return buffers


def _take_prefill(queue: StageQueue, rows: float, now: float) -> tuple[StageQueue, list[Buffer]]:
    queue.forecast.prefill_ran_at = now
    return queue, queue.take_prefill(rows)

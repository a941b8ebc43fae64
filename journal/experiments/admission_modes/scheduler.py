"""Decides what the first device slot runs next, for all generations that share it.

In this order:

1. Probes, since a ring that waits for one can do nothing else.
2. Recovery. Streams that a loss has interrupted are silent, so their rows go back to back in the
   decode lane, whatever the timetable says. Streams that are ready ride with them.
3. Whatever the timetable has next. It decides when a step leaves and how many rows it has, and
   `work` decides whose rows those are.
"""

import math
from collections.abc import Sequence

from ringserve.head.timetable import Timetable
from ringserve.schedule.costs import RingCosts

from ringserve.head.core import Head
from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.tables import Span
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS

REPLAY_EFFICIENCY = 0.9
"""The share of a replay's step that the slowest stage spends on rows, and not on its fixed cost."""
MAX_REPLAY_BATCHES = 8
"""In one step."""


class Scheduler:
    def __init__(self) -> None:
        self._timetable = Timetable()

    @property
    def wake_at(self) -> float:
        """When to ask again, if nothing else happens first."""
        return self._timetable.wake_at

    def next_step(self, heads: Sequence[Head], now: float) -> list[NewBatch]:
        """Take one step's batches from one of `heads`, whose first stages can all run now."""
        for head in heads:
            if head.epoch and head.epoch.probes and not head.epoch.in_flight:
                return head.epoch.send_probe(now)
        epochs = _carrying_sessions(heads)
        for epoch in epochs:
            epoch.work.shares_slot = len(heads) > 1
        for epoch in epochs:
            if step := _recovery_step(epoch, now):
                return epoch.send(step, now)
        step = self._timetable.next_step(epochs, now) if epochs else None
        return step.epoch.send(step, now) if step else []


def _carrying_sessions(heads: Sequence[Head]) -> list[Epoch]:
    return [head.epoch for head in heads if head.epoch and head.epoch.costs]


def _recovery_step(epoch: Epoch, now: float) -> Step | None:
    work = epoch.work
    if not (work.catching_up or work.waiting.replay_rows) or not epoch.costs:
        return None
    if epoch.in_flight > MAX_BATCHES_IN_FLIGHT - MAX_REPLAY_BATCHES:
        return None
    spans: list[Span] = []
    rows = MAX_BATCH_ROWS
    if work.catching_up:
        spans = work.take_decodes(rows // 2)
        spans += work.take_catch_up(rows - len(spans))
    # Large steps would spoil sound streams, so replays get them only where they are the majority.
    elif work.is_mostly_replays:
        costs = epoch.costs
        rows = _replay_rows(costs)
        # Links hold steps too, and more than this would only queue.
        if epoch.decode_steps < 2 * len(costs.stages):
            decodes = min(len(work.ready), rows // 2)
            if spans := work.take_prefill(rows - decodes, Lane.DECODE, now, owed=True):
                spans += work.take_decodes(decodes)
    if not spans:
        return None
    return Step(epoch, Lane.DECODE, spans, Hint(target_s=work.capacity.inter_token_s))


def _replay_rows(costs: RingCosts) -> int:
    slowest = costs.slowest_stage
    rows = slowest.step(0) / slowest.row_s * REPLAY_EFFICIENCY / (1 - REPLAY_EFFICIENCY)
    return min(math.ceil(rows / MAX_BATCH_ROWS), MAX_REPLAY_BATCHES) * MAX_BATCH_ROWS

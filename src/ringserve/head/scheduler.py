"""Decides what the first device slot runs next, for all generations that share it.

In this order:

1. Probes, since a ring that waits for one can do nothing else.
2. Streams that lack only a few rows after a loss. They are silent, so their rows go back to back
   in the decode lane, whatever the timetable says.
3. Replays, in the same way and in large steps, if every tenant has some or one has waited long.
   Streams then get a token with each trip, which can take a second. While some tenant has no
   replays, the steps are short and never queue, so that its trips stay short. Otherwise replays
   are only their tenant's most urgent prefill. An answer that is urgent goes in large steps
   too. So does an urgent prompt among its own tenant's streams, or in short ones if other tenants
   are there. Such steps may leave no time for rounds, so each other generation has a step after
   each of them.
4. Whatever the timetable has next. It decides when a step leaves and how many rows it has, and
   `work` decides whose rows those are.
"""

import math
from collections.abc import Sequence

from ringserve.head.core import Head
from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.schedule.rounds import MAX_STEP_ROWS
from ringserve.head.tables import rows_of
from ringserve.head.timetable import Timetable
from ringserve.head.work import CATCH_UP_ROWS
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS

SLOW_DRAIN = 1.5
"""A draining placement that is this many times slower than another gets its own timetable."""
SHARED_STEP = 4.5
"""The longest replay step beside a tenant with no replays, in fixed costs of a step. A shorter one
would waste over a quarter of the ring, and a longer one slows that tenant's streams."""
RESUMED_SHARE = 0.125
"""Of such a step, for the streams of tenants with replays. They pay for their own replays."""
BESIDE_SHARE = 0.25
"""Of a replay step's rows: the step that each other generation on the devices then has.
If only prompts lead, it is as large as theirs."""


class Scheduler:
    """There is one in each ring's first device slot."""

    def __init__(self) -> None:
        self._timetable = Timetable()
        self._aside = Timetable()
        """For a placement that drains through a slow host, and must not set the others' pace."""
        self._passed_over: dict[RingId, int] = {}
        """The rows that other generations and placements are owed for the last replay step."""

    @property
    def wake_at(self) -> float:
        """When to ask again, if nothing else happens first."""
        return min(self._timetable.wake_at, self._aside.wake_at)

    def next_step(
        self, heads: Sequence[Head], now: float, may_prefill: bool = True
    ) -> list[NewBatch]:
        """Take one step's batches from one of `heads`, whose first stages can all run now."""
        for head in heads:
            if head.epoch and head.epoch.has_probe_due:
                return head.epoch.send_probe(now)
        epochs = _carrying_sessions(heads)
        for epoch in epochs:
            rows = self._passed_over.pop(epoch.ring, 0)
            if rows and (step := _replay_step(epoch, now) or _step_beside(epoch, rows, now)):
                return self._bypass(step, now)
        for epoch in epochs:
            if step := _catch_up_step(epoch):
                return self._bypass(step, now)
            if step := _replay_step(epoch, now):
                for each in epochs:  # They may share no round for long.
                    each.work.shares.meet((other.work.shares for other in epochs), now)
                share = 1 if epoch.work.shares.prompts_lead else BESIDE_SHARE
                rows = math.ceil(share * rows_of(step.spans))
                self._passed_over = {each.ring: rows for each in epochs if each is not epoch}
                return self._bypass(step, now)
        if epochs and all(map(_is_full_of_shared_steps, epochs)):
            self._timetable.wake_at = self._aside.wake_at = math.inf  # A step will return first.
            return []
        slow = [epoch for epoch in epochs if _drains_slowly(epoch, epochs)]
        others = [epoch for epoch in epochs if epoch not in slow]
        self._aside.wake_at = math.inf
        step = self._aside.next_step(slow, now) if slow else None
        if step and step.lane is Lane.DECODE:
            # The slow host spreads its round so widely that no stage may stand idle for it.
            step.hint = Hint()
        if others and not step:
            step = self._timetable.next_step(others, now)
        return step.epoch.send(step, now) if step else []

    def _bypass(self, step: Step, now: float) -> list[NewBatch]:
        self._timetable.bypassed_by(step)
        return step.epoch.send(step, now)


def _carrying_sessions(heads: Sequence[Head]) -> list[Epoch]:
    return [head.epoch for head in heads if head.epoch and head.epoch.costs]


def _drains_slowly(epoch: Epoch, epochs: Sequence[Epoch]) -> bool:
    if not (epoch.work.shares.draining and epoch.costs):
        return False
    fastest = max(each.costs.most_rows_per_s for each in epochs if each.costs)
    return SLOW_DRAIN * epoch.costs.most_rows_per_s < fastest


def _catch_up_step(epoch: Epoch) -> Step | None:
    work = epoch.work
    if not work.queues.catching_up or epoch.in_flight >= MAX_BATCHES_IN_FLIGHT:
        return None
    spans = work.batcher.take_catch_up(MAX_BATCH_ROWS)
    spans += work.batcher.take_decodes(MAX_BATCH_ROWS - rows_of(spans))
    hint = Hint(target_s=work.capacity.inter_token_s)
    return Step(epoch, Lane.DECODE, spans, hint) if spans else None


def _step_beside(epoch: Epoch, rows: int, now: float) -> Step | None:
    work = epoch.work
    if not epoch.costs or not _has_buffers(epoch) or _is_busy(epoch, len(epoch.costs.stages)):
        return None
    spans = work.batcher.take_prefill(
        max(rows // 2, rows - len(work.queues.ready)), Lane.DECODE, now
    )
    spans += work.batcher.take_decodes(rows - rows_of(spans))
    hint = Hint(target_s=work.capacity.inter_token_s)
    return Step(epoch, Lane.DECODE, spans, hint) if spans else None


def _has_buffers(epoch: Epoch) -> bool:
    return epoch.in_flight <= MAX_BATCHES_IN_FLIGHT - MAX_STEP_ROWS // MAX_BATCH_ROWS


def _is_busy(epoch: Epoch, stages: int) -> bool:
    """A step at each stage and one on each link keep the ring busy. More would only queue.

    A crowded round can have that many microbatches, so they count for only half of the places.
    """
    steps = (flight.ends for flight in epoch.flights[Lane.DECODE])
    microbatches = sum(1 for step in steps if step and step.hint.round)
    return epoch.decode_steps - max(0, microbatches - stages) >= 2 * stages


def _is_full_of_shared_steps(epoch: Epoch) -> bool:
    """More than a step for each stage would queue, ahead of the tenants that have no replays."""
    work, costs = epoch.work, epoch.costs
    if not costs or epoch.decode_steps < len(costs.stages):
        return False
    return work.shares.replays_lead and not (
        work.shares.all_replaying or work.shares.takes_the_ring
    )


def _replay_step(epoch: Epoch, now: float) -> Step | None:
    work, costs = epoch.work, epoch.costs
    if not costs or not _has_buffers(epoch):
        return None
    if not work.shares.replays_lead or _is_busy(epoch, len(costs.stages)):
        return None
    if _is_full_of_shared_steps(epoch):
        return None
    # A few replays go in steps that hold no stream up for long.
    lacking = max(work.waiting.replay_rows, work.shares.leading_rows)
    best = costs.quickest_step_rows(lacking)
    rows = min(max(math.ceil(best), CATCH_UP_ROWS), MAX_STEP_ROWS)
    most_resumed = rows
    if work.shares.takes_the_ring:
        most_resumed = int(RESUMED_SHARE * rows)
    elif not work.shares.all_replaying:
        stage = costs.slowest_stage
        rows = min(rows, max(int(stage.rows_within(SHARED_STEP * stage.step(0))), CATCH_UP_ROWS))
        most_resumed = int(RESUMED_SHARE * rows)
    decodes = work.batcher.line_up(rows // 2, most_resumed)
    spans = work.batcher.take_prefill(
        rows - len(decodes), Lane.DECODE, now, work.shares.goes_with_replays()
    )
    if not spans:
        return None
    hint = Hint(target_s=work.capacity.inter_token_s)
    return Step(epoch, Lane.DECODE, spans + work.batcher.take_streams(decodes), hint)

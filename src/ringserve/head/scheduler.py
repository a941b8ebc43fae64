"""Decides what the first device slot runs next, for all generations that share it.

The ring is self-clocked: a microbatch leaves again when it is back, and prefill fills the time
between. Every stage pauses prefill for decode, so none needs a forecast. The order is:

1. Probes, since a ring that waits for one can do nothing else.
2. Streams that lack only a few rows after a loss.
3. Microbatches, as many as `pace` allows.
4. Replays, while some tenant's are few or every tenant has some. They go in the decode lane, and so
   pass the prefill in the ring. Many carry their generation's streams, in place of microbatches.
5. The front of the queue, while the ring holds no more prefill than keeps it busy.
6. Flex work, while that queue is empty.
"""

import math
from collections.abc import Callable, Sequence
from itertools import accumulate, islice

from ringserve.head import flex
from ringserve.head.core import Head
from ringserve.head.devices import Devices
from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.schedule.budget import MAX_STEP_ROWS
from ringserve.head.session import Priority, Session
from ringserve.head.suspects import MOST_PARTS
from ringserve.head.tables import rows_of
from ringserve.head.work import CATCH_UP_ROWS
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.rows import MAX_BATCH_ROWS

LEADING_S = 1.0
"""Replays are few if the ring can read them all in this time."""
TAPER = 1.05
"""The last microbatch is smaller than the others, so that it catches up with them after a stall."""
TIMER_S = 0.0005
"""A shorter wait is not worth a timer."""
ABSENT_S = 1.0
"""A head that could run nothing for this long leaves the shared queue."""
MOST_BATCHES = MAX_BATCHES_IN_FLIGHT - MAX_STEP_ROWS // MAX_BATCH_ROWS - MOST_PARTS
MOST_PREFILL_BATCHES = MAX_BATCHES_IN_FLIGHT * 3 // 4
"""The rest of the ring's buffers are kept for decode."""
MOST_REPLAYED = MAX_STEP_ROWS * 7 // 8
"""The rest of a step is for streams."""
NO_ROOM_S = 0.1
"""A prompt finds that room has come only when its generation is asked for a step. So one that
lacked room loses its place in the queue for this long, and no longer."""
OWN_WINDOW = 0.25
"""A generation is sure of this share of the ring's prefill, even if another's stage hangs."""


class Scheduler:
    """There is one in each ring's first device slot."""

    def __init__(self) -> None:
        self.wake_at = math.inf
        """When to ask again, if nothing else happens first."""
        self._devices = Devices()

    def next_step(
        self, heads: Sequence[Head], now: float, may_prefill: bool = True
    ) -> list[NewBatch]:
        """Take one step's batches from one of `heads`, whose first stages can all run now."""
        self.wake_at = math.inf
        for head in heads:
            if head.epoch and head.epoch.has_probe_due:
                return head.epoch.send_probe(now)
        epochs = [head.epoch for head in heads if head.epoch and head.epoch.serves]
        for epoch in epochs:
            epoch.work.join(self._devices, now + ABSENT_S)
        epochs = [epoch for epoch in epochs if epoch.in_flight <= MOST_BATCHES]
        flying_rows = sum(epoch.prefill_rows for epoch in epochs)
        for epoch in epochs:
            step = _catch_up_step(epoch)
            if not step and epoch.work.queues.ready:
                step = self._leading_step(epoch, now) if self._are_many(epoch) else None
                step = step or self._microbatch(epoch, flying_rows, now)
            if step:
                return epoch.send(step, epochs, now)
        for epoch in epochs:
            if step := self._leading_step(epoch, now):
                return epoch.send(step, epochs, now)
        return self._prefill(epochs, flying_rows, now) if may_prefill else []

    def _microbatch(self, epoch: Epoch, flying_rows: float, now: float) -> Step | None:
        work, pace = epoch.work, epoch.work.pace
        work.regulator.size_microbatches(is_reading=flying_rows > 0)
        if epoch.microbatches >= pace.microbatches.number:
            return None
        if now < (due_at := pace.next_microbatch_at(work.queues.ready)) - TIMER_S:
            self.wake_at = min(self.wake_at, due_at)
            return None
        rows = pace.microbatches.rows
        most = max(rows, pace.budget.rows_within(max(pace.aim_s, pace.microbatches.period_s)))
        spans = work.batcher.take_decodes(math.ceil(min(TAPER * rows, most)))
        waited_s = max(0, now - max(epoch.microbatch_back_at, due_at))
        if waited_s > pace.budget.decode.spacing_s(most):  # It is one more than before.
            waited_s = 0
        pace.microbatch_left([session for session, _, _ in spans], waited_s, now)
        return Step(Lane.DECODE, spans, is_microbatch=True, waited_s=waited_s)

    def _are_many(self, epoch: Epoch) -> bool:
        return self._devices.waiting.replay_rows > LEADING_S * epoch.work.pace.most_rows_per_s

    def _are_of_floods(self, epoch: Epoch) -> bool:
        """Whether each tenant that has replays has many, and some other tenant would wait."""
        waiting, few = self._devices.waiting, LEADING_S * epoch.work.pace.most_rows_per_s
        for queue in waiting.queues.values():
            if queue.has_replays and not queue.sessions[0].lacks_room:
                replays = islice(queue.sessions, queue.index(Priority.PREEMPTED))
                if all(rows <= few for rows in accumulate(map(waiting.rows_for, replays))):
                    return False
        return not self._devices.all_replay

    def _leading_step(self, epoch: Epoch, now: float) -> Step | None:
        waiting, costs = self._devices.waiting, epoch.work.pace.budget.costs
        if not waiting.replays or (self._are_many(epoch) and self._are_of_floods(epoch)):
            return None
        # A step at each stage and one on each link keep the ring busy. More would only queue.
        if epoch.decode_steps - epoch.microbatches >= 2 * len(costs.stages):
            return None
        rows = min(max(costs.quickest_step_rows(waiting.replay_rows), CATCH_UP_ROWS), MOST_REPLAYED)
        spans = epoch.work.batcher.take_prefill(waiting, rows, Lane.DECODE, now, Priority.REPLAY)
        if spans and self._are_many(epoch):
            spans += epoch.work.batcher.take_decodes(min(int(rows), MAX_STEP_ROWS - rows_of(spans)))
        return Step(Lane.DECODE, spans) if spans else None

    def _prefill(self, epochs: list[Epoch], flying_rows: float, now: float) -> list[NewBatch]:
        devices = self._devices
        waiting = devices.waiting
        if not waiting:
            return flex.next_step(epochs, flying_rows, now)
        for epoch, last in self._in_turn(epochs, now):
            pace = epoch.work.pace
            pace.size_prefill(waiting.rows, flying_rows)
            window = pace.budget.window_rows(pace.full_step_rows)
            room = max(window - flying_rows, OWN_WINDOW * window - epoch.prefill_rows)
            has_buffers = len(epoch.flights[Lane.PREFILL]) <= MOST_PREFILL_BATCHES
            if room <= 0 or not has_buffers or epoch.awaits_cost:
                continue
            epoch.asked_at = now
            if spans := epoch.work.batcher.take_prefill(
                waiting, pace.step_rows, Lane.PREFILL, now, last
            ):
                if waiting is devices.waiting:
                    devices.prefilled.add(pace.plain_rows_of(spans), now)
                return epoch.send(Step(Lane.PREFILL, spans), epochs, now)
        return []

    def _in_turn(self, epochs: list[Epoch], now: float) -> list[tuple[Epoch, Priority]]:
        """A step is of one generation, so it is of the one with the first session that can start.

        Its late prompts fill the step only if no other generation's prompt is next.
        """
        waiting = self._devices.waiting
        stale = [epoch.ring for epoch in epochs if now > epoch.asked_at + NO_ROOM_S]

        def first(suits: Callable[[Session], bool]) -> Session | None:
            return waiting.first(lambda each: not each.is_barred and suits(each))

        firsts = epochs[1:] and first(lambda s: not s.lacks_room or s.request.ring in stale)
        if not firsts:
            return [(epoch, Priority.FLEX) for epoch in epochs]
        ring = firsts.request.ring
        others = first(lambda each: each.request.ring != ring and not each.lacks_room)
        last = max(firsts.priority, others.priority) if others else Priority.FLEX
        ordered = sorted(epochs, key=lambda epoch: epoch.ring != ring)
        return [(ordered[0], last), *((epoch, Priority.FLEX) for epoch in ordered)]


def _catch_up_step(epoch: Epoch) -> Step | None:
    spans = epoch.work.queues.catching_up and epoch.work.batcher.take_catch_up(MAX_BATCH_ROWS)
    return Step(Lane.DECODE, spans) if spans else None

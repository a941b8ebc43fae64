"""One round as the head sends it: which microbatches have left, and when the next round is due.

- A round's decode microbatches leave back to back. Later stages then see one long gap for prefill,
  and pay few fixed costs.
- The next round begins when this one's first microbatch is back, or a known time after that. A
  stage can therefore forecast it from when it saw this one, with no shared clock.
- A microbatch that has fallen behind is as slow as those in front, and would stay behind for good.
  So the next round waits for it to close up, by half each time.
- New streams join whichever microbatch has room, so streams drift towards a round's end. If that
  leaves one microbatch more than they need, its streams skip to the front of the next round,
  provided that their deadlines allow it.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from ringserve.head.epoch import Epoch, Step
from ringserve.head.schedule.planner import MOST_STRETCH, RoundPlan
from ringserve.head.schedule.rounds import MAX_STEP_ROWS
from ringserve.protocol.ring import Hint, Lane

TAPER = 0.04
"""The most that a microbatch is smaller than the one before it, as a share of a full one."""
CLOSED_UP = 0.5
"""The share of a microbatch's lag that the next round waits for. The taper makes up the rest."""
OWED_SHARE = 8
"""Where streams leave no gap for prefill, prompts get at least one row in so many."""
EXTRA_MICROBATCHES = 2
"""How many more a round may have than its streams would fill."""


@dataclass(frozen=True, slots=True)
class Microbatch:
    """A decode step that has left the head."""

    step: Step
    rows: float
    """See `RoundPlan.weigh`."""
    starts_at: float
    next_due: float
    """The earliest deadline that its streams will have when they are back."""

    @property
    def is_back(self) -> bool:
        return self.step.returned_at is not None


class Round:
    """A plan being carried out. Each `Epoch` stands for one generation on the ring's devices."""

    def __init__(
        self, plan: RoundPlan, order: list[Epoch], hops_s: float, last: "Round | None", now: float
    ) -> None:
        self.number: int = last.number + 1 if last else 1
        self.plan = plan
        self.began_at = now
        self.order = order
        """The generations, in the order of their microbatches."""
        self.to_go = deque(epoch for epoch in order if epoch.work.queues.streams)
        """Those that have microbatches still to send."""
        if self.to_go and (plan.crowded or plan.layout.mixed):
            # Prompts must ride, so a generation that has no stream yet needs a microbatch too.
            self.to_go += (
                each
                for each in order
                if (each.work.waiting or each.work.queues.warming) and not each.work.queues.streams
            )
        self.sent: list[Microbatch] = []
        self.leads_s: list[float] = []
        """How long before its deadline each stream's token is due back."""
        self.planned_hold_s = 0.0
        self.hold_s = 0.0
        """How long after the first microbatch is back the next round begins. The plan asks for a
        hold if that microbatch is small, and so quick. One that fell behind lengthens it."""
        self._before: list[Microbatch] = last.sent if last else []
        self._hops_s = hops_s
        self._closed_up_s = 0.0
        """How long after the first microbatch the next would start, had they left back to back."""

    @property
    def next_at(self) -> float:
        """The earliest time at which the next round will begin."""
        if not self.sent:
            return math.inf
        first = self.sent[0]
        if first.step.returned_at is not None:
            # The hold rests on estimates, which only more steps can correct. The trip is a fact.
            usual_s = max(
                first.step.returned_at - first.starts_at, self.plan.conditions.limits.token_gap_s
            )
            most_s = min(MOST_STRETCH * usual_s, self.plan.longest_wait_s)
            return first.step.returned_at + min(self.hold_s, most_s)
        trip_s = self.plan.conditions.decode.trip.step(first.rows) + self._hops_s
        return first.starts_at + trip_s + self.hold_s

    def hint(self, next_round_s: float) -> Hint:
        return Hint(self.number, next_round_s, self.plan.longest_step_s, self.plan.target_s)

    def awaits_streams(self, epoch: Epoch) -> bool:
        """Whether the next microbatch should wait for its counterpart of the last round."""
        before = _of(epoch, self._before)
        back = sum(each.is_back for each in before)
        ready = len(epoch.work.queues.ready)
        if back == len(before) or ready >= self._microbatch_rows(epoch):
            return False
        return not ready or back <= len(_of(epoch, self.sent))

    def take_microbatch(
        self, epoch: Epoch, now: float, starts_at: float
    ) -> tuple[Step | None, float]:
        """Make the next microbatch of `to_go[0]`. Return it, and its plain rows of prefill."""
        plan, work = self.plan, epoch.work
        most, plain_rows = self._microbatch_rows(epoch), work.capacity.plain_rows_of
        plain_share = plan.conditions.costs.trip.row_s / plan.conditions.decode.trip.row_s
        prompts, times = [], 1.0
        if work.shares.divides_microbatches:
            only = work.shares.is_owed if plan.crowded else work.shares.rides
            share = max(work.shares.riding_share, 1 / OWED_SHARE)
            if work.shares.riding_share:  # The share is of the other generations' microbatches too.
                times = max(
                    1, sum(map(self._microbatches, self.order)) / max(1, self._microbatches(epoch))
                )
            owed = math.ceil(share * most / plain_share)
            times = min(times, max(1, (MAX_STEP_ROWS - most) / owed))
            prompts = work.batcher.take_prefill(math.ceil(times * owed), Lane.DECODE, now, only)
        left = most - round(plain_share * plain_rows(prompts) / times)
        streams = work.batcher.take_decodes(max(1, left), plan.weigh)
        rows = plan.weigh(len(streams), sum(end for _, _, end in streams))
        warming = []
        if plan.layout.mixed and not (plan.crowded or prompts):
            room = min((most - rows) / plain_share, MAX_STEP_ROWS - len(streams))
            prompts = work.batcher.take_prefill(room, Lane.DECODE, now)
            warming = work.batcher.take_warming(room - plain_rows(prompts), Lane.DECODE, now)
        if not (streams or prompts or warming):
            return None, 0
        step = Step(epoch, Lane.DECODE, streams + prompts + warming, self.hint(0))
        rows += plain_share * plain_rows(prompts + warming)
        self._note(step, rows, [session.token_due for session, _, _ in streams], starts_at)
        if not self._needs_another(epoch):
            self.to_go.popleft()
            step.hint = self.hint(self.next_at - self.sent[0].starts_at)
        return step, plain_rows(prompts)

    def _microbatches(self, epoch: Epoch) -> int:
        return math.ceil(epoch.work.queues.streams / self.plan.layout.microbatch_rows)

    def _streams(self, epoch: Epoch) -> int:
        queues = epoch.work.queues
        if not self.plan.conditions.costs.context_s:
            return queues.streams
        return round(self.plan.weigh(queues.streams, queues.context))

    def _microbatch_rows(self, epoch: Epoch) -> int:
        """Spread a round's unused rows, so that each microbatch is a little smaller than the last.

        A smaller one is quicker, and so catches up on its way round with what a stall has cost it.
        """
        most = self.plan.layout.microbatch_rows
        sent = [each.rows for each in _of(epoch, self.sent)]
        to_come = math.ceil(self._streams(epoch) / most) - len(sent)
        if not self.sent or to_come <= 1 or self.plan.layout.mixed or self.plan.crowded:
            return most
        streams = self._streams(epoch) - sum(sent)
        if not sent:  # A full one could never catch up with the generation in front.
            return math.ceil(streams / to_come)
        # If each is smaller by this much, those to come hold exactly the streams that are left.
        shrink = (to_come * sent[-1] - streams) / (to_come * (to_come + 1) / 2)
        shrink = min(shrink, TAPER * most)
        return max(1, min(most, math.ceil(max(sent[-1] - shrink, streams / to_come))))

    def _note(self, step: Step, rows: float, deadlines: list[float], starts_at: float) -> None:
        """Record a microbatch, and what it means for the start of the next round."""
        plan, costs = self.plan, self.plan.conditions.decode
        next_due = min(deadlines, default=math.inf) + plan.gap_s
        self.sent.append(Microbatch(step, rows, starts_at, next_due))

        first = self.sent[0]
        first_trip_s = plan.conditions.period_for(first.rows)
        self.leads_s += (due - starts_at - first_trip_s for due in deadlines)
        has_gap = not (plan.layout.mixed or plan.crowded)
        if step is first.step and has_gap and has_prefill(self.order):
            self.planned_hold_s = max(0, plan.layout.period_s - first_trip_s)
        behind_s = starts_at - first.starts_at - self._closed_up_s
        behind_s += costs.trip.step(rows) - costs.trip.step(first.rows)
        # Without the limit, a long pause in mid-round would be followed by another.
        wait_s = min(CLOSED_UP * behind_s, plan.target_s)
        self.hold_s = max(self.hold_s, self.planned_hold_s, wait_s)
        self._closed_up_s += costs.spacing_s(rows)

    def _needs_another(self, epoch: Epoch) -> bool:
        deadlines = [session.token_due for session in epoch.work.queues.ready]
        deadlines += (each.next_due for each in _of(epoch, self._before) if not each.is_back)
        rows = self.plan.layout.microbatch_rows
        sent = len(_of(epoch, self.sent))
        needed = self._streams(epoch) / rows
        planned = sum(self.plan.conditions.streams) / rows
        # A round must end, even if streams are back within it, as on a very short ring, or if its
        # microbatches were sized for far fewer streams than have come since.
        if not deadlines or sent >= min(needed, 2 * planned) + EXTRA_MICROBATCHES:
            return False
        return sent < needed or min(deadlines) < self.next_at + self.plan.layout.period_s


def has_prefill(epochs: Sequence[Epoch]) -> bool:
    return any(epoch.work.waiting.rows or epoch.prefill_rows for epoch in epochs)


def _of(epoch: Epoch, microbatches: list[Microbatch]) -> list[Microbatch]:
    return [each for each in microbatches if each.step.epoch is epoch]

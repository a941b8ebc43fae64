"""Sends each round's steps from a ring's first device slot, for all generations that share it.

- A round's decode microbatches leave back to back, and prefill fills the time until the next round.
  Later stages then see one long gap for prefill, and pay few fixed costs.
- The ring is its own clock. A round begins when the first microbatch of the last one is back, or
  a known time after that. So a stage can forecast the next round from when it saw this one, and a
  stall delays the timetable without breaking it.
- A microbatch that fell behind could never catch up, so the next round waits for it to close up.
- Streams can only drift towards a round's end. Where that leaves one microbatch more than they
  need, its streams skip to the front of the next round, if their deadlines allow it.
- A round that was planned in a slow spell ends with it, or its streams would wait on a quick ring.
- The ring holds only enough prefill to keep it busy. The rest waits here, in order of urgency.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from ringserve.head.capacity import Capacity
from ringserve.head.epoch import Epoch, Step
from ringserve.head.tables import rows_of
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS
from ringserve.schedule.planner import Planner, RoundPlan, Workload
from ringserve.schedule.rounds import MAX_STEP_ROWS, step_rows

TIMER_S = 0.0005
"""A shorter wait is not worth a timer."""
TAPER = 0.04
"""The most that a microbatch is smaller than the one before it, as a share of a full one."""
OWED_SHARE = 8
"""In a crowded ring, prompts that must advance get this fraction of each microbatch."""
MAX_PREFILL_BATCHES = MAX_BATCHES_IN_FLIGHT * 3 // 4
OUTDATED_SHARE = 0.5
"""A round's plan is outdated once a trip costs less than this share of what it assumed."""


@dataclass(frozen=True, slots=True)
class _Microbatch:
    step: Step
    rows: int
    starts_at: float
    next_due: float
    """The earliest deadline that its streams will have when they are back."""


@dataclass(slots=True)
class _Round:
    number: int
    plan: RoundPlan
    began_at: float
    order: list[Epoch]
    to_go: deque[Epoch]
    before: list[_Microbatch]
    """Those of the last round."""
    sent: list[_Microbatch] = field(default_factory=list)
    leads_s: list[float] = field(default_factory=list)
    closed_up_s: float = 0
    """How long after the first microbatch the next would start, had they left back to back."""
    planned_hold_s: float = 0
    hold_s: float = 0
    """How long after the first microbatch is back the next round begins."""

    @property
    def stated_gap_s(self) -> float:
        return self.plan.conditions.limits.token_gap_ms / 1000


class Timetable:
    def __init__(self) -> None:
        self.wake_at = math.inf
        """When to ask again, if nothing else happens first."""
        self._planner = Planner()
        self._round: _Round | None = None
        self._prefills: deque[tuple[Step, float]] = deque()
        """The steps that are in the ring, and when each is expected back."""
        self._free_at = -math.inf
        """When a stage as slow as the slowest would have run all that was sent. A quicker first
        stage must not send more, which would only pile up."""

    def next_step(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        """Take the next step's rows from one of `epochs`, which are those that may run now."""
        self.wake_at = math.inf
        if self._round and _is_outdated(self._round, epochs):
            self._free_at = min(self._free_at, now)
            self._prefills.clear()
            self._planner.forget_trips()
            self._round.sent.clear()
            self._round = self._begin(self._round, epochs, now)
        elif self._round is None or self._is_over(self._round, epochs, now):
            self._round = self._begin(self._round, epochs, now)
        this = self._round
        step = self._decode(this, epochs, now)
        if step is None and not this.to_go:
            step = self._prefill(this, epochs, now)
        if step:
            stage = this.plan.conditions.costs.slowest_stage
            self._free_at = max(self._free_at, now) + stage.step(rows_of(step.spans))
        return step

    def _next_round_at(self, this: _Round) -> float:
        """The earliest time at which the next round will begin."""
        if not this.sent:
            return math.inf
        first = this.sent[0]
        if first.step.returned_at is not None:
            return first.step.returned_at + this.hold_s
        trip_s = this.plan.conditions.costs.trip_s(first.rows) + self._planner.hops_s
        return first.starts_at + trip_s + this.hold_s

    def _is_over(self, this: _Round, epochs: Sequence[Epoch], now: float) -> bool:
        if this.to_go:
            return False
        if not this.sent:
            stale = now >= this.began_at + this.plan.round.period_s
            return stale or any(e.work.ready or e not in this.order for e in epochs)
        ends_at = self._next_round_at(this)
        if this.sent[0].step.returned_at is None:
            ends_at += this.plan.target_s  # It may be lost, or another generation's stage may hang.
        elif this.hold_s > this.stated_gap_s and not _has_prefill(epochs):
            return True  # With no prefill to time, nothing would show that the plan is outdated.
        if now < ends_at - TIMER_S:
            self.wake_at = ends_at
            return False
        return True

    def _time(self, last: _Round, now: float) -> None:
        """Tell the planner how long a round took beyond its known costs."""
        if not last.sent or (returned_at := last.sent[0].step.returned_at) is None:
            return
        first = last.sent[0]
        known_at = first.starts_at + last.plan.conditions.costs.trip_s(first.rows)
        hops_s = returned_at - known_at
        overhead_s = max(now, self._free_at) - known_at - last.planned_hold_s
        # Nor are a new head's waits behind the old one overhead.
        if any(epoch.work.predecessor_sessions and not epoch.work.draining for epoch in last.order):
            overhead_s = min(overhead_s, last.plan.target_s / 5)
        # A generation that was unable to run meanwhile tells nothing about hops.
        if overhead_s - hops_s < last.plan.target_s:
            self._planner.observe(hops_s, overhead_s)

    def _time_prefill(self, epochs: Sequence[Epoch]) -> None:
        while self._prefills:
            step, expected_at = self._prefills[0]
            if step.returned_at is not None:
                self._planner.observe_prefill(step.returned_at - expected_at)
            elif step.epoch in epochs:
                break
            self._prefills.popleft()

    def _begin(self, last: _Round | None, epochs: Sequence[Epoch], now: float) -> _Round:
        # When a head's host is replaced, the old head drains on stages that the new one schedules.
        # Taking its waits for overhead, it would cut ever smaller microbatches and starve prefill.
        draining = [epoch.work.draining for epoch in epochs]
        yields = all(draining)
        if last and not yields:
            self._time(last, now)
        self._time_prefill(epochs)
        for epoch in epochs:
            self._planner.refused.add(epoch.work.refused_rows, now)
            epoch.work.refused_rows = 0
        busiest = _busiest(epochs)
        assert busiest.costs
        waiting_rows = sum(epoch.work.waiting.rows for epoch in epochs)
        streams = [epoch.work.decoding for epoch in epochs]
        if not any(draining):
            streams += filter(None, (epoch.work.predecessor_sessions for epoch in epochs))
        workload = Workload(
            streams,
            waiting_rows,
            flying_rows=sum(epoch.prefill_rows for epoch in epochs),
            leads_s=last.leads_s if last else [],
            yields=yields,
            contested=any(epoch.work.contested for epoch in epochs),
        )
        plan = self._planner.plan(busiest.costs, busiest.limits, workload, now)
        for work in (epoch.work for epoch in epochs):
            work.capacity = Capacity.of(plan, waiting_rows, work.decoding, work.waiting.rows)

        # A small microbatch in front would run away from the others, and cut the gap in two. But
        # every change of order costs the streams that move back, so only a clear case makes one.
        order = [epoch for epoch in (last.order if last else ()) if epoch in epochs]
        order += [epoch for epoch in epochs if epoch not in order]
        if 2 * order[0].work.decoding < min(max(streams), plan.round.microbatch_rows):
            order.sort(key=lambda epoch: epoch is not busiest)
        to_go = deque(epoch for epoch in order if epoch.work.decoding)
        if last is None:
            return _Round(1, plan, now, order, to_go, [])
        return _Round(last.number + 1, plan, now, order, to_go, last.sent)

    def _decode(self, this: _Round, epochs: Sequence[Epoch], now: float) -> Step | None:
        give_up_at = this.began_at + 2 * this.plan.target_s
        while this.to_go:
            epoch = this.to_go[0]
            if epoch in epochs:
                if now < give_up_at and self._awaits_streams(this, epoch):
                    self.wake_at = give_up_at
                    return None
                if epoch.work.ready and _has_room(epoch, this.plan.round.microbatch_rows):
                    return self._microbatch(this, epoch, now)
            this.to_go.popleft()
        return None

    def _microbatch_rows(self, this: _Round, epoch: Epoch) -> int:
        """Share a round's empty seats out, so that each microbatch is smaller than the last.

        A smaller one is quicker, and so catches up on its way round with what a stall has cost it.
        """
        most = this.plan.round.microbatch_rows
        sent = [each.rows for each in this.sent if each.step.epoch is epoch]
        to_come = math.ceil(epoch.work.decoding / most) - len(sent)
        if not sent or to_come <= 1 or this.plan.round.mixed or this.plan.crowded:
            return most
        streams = epoch.work.decoding - sum(sent)
        shrink = (to_come * sent[-1] - streams) / (to_come * (to_come + 1) / 2)
        shrink = min(shrink, TAPER * most)
        return max(1, min(most, math.ceil(max(sent[-1] - shrink, streams / to_come))))

    def _awaits_streams(self, this: _Round, epoch: Epoch) -> bool:
        """Whether the next microbatch should wait for its counterpart of the last round."""
        before = [each for each in this.before if each.step.epoch is epoch]
        back = sum(each.step.returned_at is not None for each in before)
        ready = len(epoch.work.ready)
        if back == len(before) or ready >= self._microbatch_rows(this, epoch):
            return False
        return not ready or back <= _count(this.sent, epoch)

    def _microbatch(self, this: _Round, epoch: Epoch, now: float) -> Step:
        plan = this.plan
        costs = plan.conditions.costs
        most = self._microbatch_rows(this, epoch)
        riders = []
        if plan.crowded:
            riders = epoch.work.take_prefill(most // OWED_SHARE, Lane.DECODE, now, owed=True)
        spans = epoch.work.take_decodes(most - rows_of(riders))
        deadlines = [session.token_due for session, _, _ in spans]
        if plan.round.mixed and not plan.crowded:
            riders = epoch.work.take_prefill(most - len(spans), Lane.DECODE, now)
        self._planner.prefilled.add(rows_of(riders), now)
        spans += riders
        rows = rows_of(spans)
        step = Step(epoch, Lane.DECODE, spans, Hint())
        starts_at = max(now, self._free_at)
        this.sent.append(_Microbatch(step, rows, starts_at, min(deadlines) + plan.target_s))

        first = this.sent[0]
        first_period_s = plan.conditions.period_for(first.rows)
        this.leads_s += (due - starts_at - first_period_s for due in deadlines)
        own_steps = not (plan.round.mixed or plan.crowded)
        if step is first.step and own_steps and _has_prefill(this.order):
            this.planned_hold_s = max(0, plan.round.period_s - first_period_s)
        behind_s = starts_at - first.starts_at - this.closed_up_s
        behind_s += (rows - first.rows) * costs.row_s
        # After a pause in mid-round, waiting to close up would double the pause.
        this.hold_s = max(this.hold_s, this.planned_hold_s, min(behind_s, plan.target_s))
        this.closed_up_s += costs.spacing_s(rows)

        next_round_s = 0.0
        if not self._needs_microbatch(this, epoch):
            this.to_go.popleft()
            next_round_s = self._next_round_at(this) - first.starts_at
        step.hint = Hint(this.number, next_round_s, plan.longest_step_s, plan.target_s)
        return step

    def _needs_microbatch(self, this: _Round, epoch: Epoch) -> bool:
        deadlines = [session.token_due for session in epoch.work.ready]
        for each in this.before:
            if each.step.epoch is epoch and each.step.returned_at is None:
                deadlines.append(each.next_due)
        sent = _count(this.sent, epoch)
        needed = epoch.work.decoding / this.plan.round.microbatch_rows
        # On a ring so short that streams are back within their own round, it would never end.
        if not deadlines or sent >= needed + 2:
            return False
        # Small microbatches that were planned for a few streams would take a crowd for ever.
        if sent >= 2 * sum(this.plan.conditions.streams) / this.plan.round.microbatch_rows + 2:
            return False
        if sent < needed:
            return True
        return min(deadlines) < self._next_round_at(this) + this.plan.round.period_s

    def _prefill(self, this: _Round, epochs: Sequence[Epoch], now: float) -> Step | None:
        plan = this.plan
        waiting_rows = sum(epoch.work.waiting.rows for epoch in epochs)
        if not waiting_rows or (plan.crowded and this.sent):
            return None
        step_s = plan.step_s(waiting_rows)
        left_s = self._next_round_at(this) - max(now, self._free_at)
        rows = step_rows(plan.conditions.costs.slowest_stage, left_s, step_s)
        transit_s = plan.transit_s(step_s)
        window = plan.fullest.prefill_rows_per_s * (transit_s + plan.round.period_s)
        in_flight = sum(epoch.prefill_rows for epoch in epochs)
        rows = min(rows, max(window, MAX_BATCH_ROWS) - in_flight, MAX_STEP_ROWS)
        for epoch in sorted(epochs, key=lambda epoch: epoch.work.waiting.most_urgent):
            batches = MAX_PREFILL_BATCHES - len(epoch.flights[Lane.PREFILL])
            room = int(min(rows, batches * plan.batch_rows))
            worthwhile = min(plan.batch_rows / 2, epoch.work.waiting.rows)
            if room < worthwhile or not _has_room(epoch, room, plan.batch_rows):
                continue
            if spans := epoch.work.take_prefill(room, Lane.PREFILL, now):
                self._planner.prefilled.add(rows_of(spans), now)
                next_round_s = 0 if epoch.work.decoding else math.inf
                hint = Hint(this.number, next_round_s, plan.longest_step_s, plan.target_s)
                step = Step(epoch, Lane.PREFILL, spans, hint, plan.batch_rows)
                self._prefills.append((step, now + transit_s))
                return step
        return None


def _busiest(epochs: Sequence[Epoch]) -> Epoch:
    """Generations that share device slots cost much the same, and this one is measured best."""
    return max(epochs, key=lambda epoch: epoch.work.decoding)


def _is_outdated(this: _Round, epochs: Sequence[Epoch]) -> bool:
    if this.plan.target_s <= this.stated_gap_s:
        return False
    rows = this.plan.round.microbatch_rows
    planned_s = this.plan.conditions.costs.trip_s(rows)
    costs = _busiest(epochs).costs
    return bool(costs and costs.trip_s(rows) < OUTDATED_SHARE * planned_s)


def _has_prefill(epochs: Sequence[Epoch]) -> bool:
    return any(epoch.work.waiting.rows or epoch.prefill_rows for epoch in epochs)


def _count(microbatches: list[_Microbatch], epoch: Epoch) -> int:
    return sum(each.step.epoch is epoch for each in microbatches)


def _has_room(epoch: Epoch, rows: int, batch_rows: int = MAX_BATCH_ROWS) -> bool:
    return epoch.in_flight + math.ceil(rows / batch_rows) <= MAX_BATCHES_IN_FLIGHT

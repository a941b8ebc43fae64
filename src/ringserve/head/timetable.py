"""Says which step a ring's first device slot runs next, for all generations that share it.

    the first slot   |decode|decode|decode|   prefill    |   prefill    |decode|decode| ...
                     <-------------------- a round --------------------->

1. When a round is over, the `planner` is told how long it took, and plans the next.
2. The `round` sends its decode microbatches.
3. Prefill steps fill the time until the next round. The ring holds only enough prefill to keep it
   busy. The rest waits at the head, where an urgent prompt can still pass.

Costs are learnt only from steps that run. So every wait here has a limit that rests on no estimate.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence

from ringserve.head.epoch import Epoch, Step
from ringserve.head.generations import Generations
from ringserve.head.round import Round, has_prefill
from ringserve.head.schedule.costs import Size
from ringserve.head.schedule.planner import CATCH_UP_ROUNDS, Planner, RoundPlan, Workload
from ringserve.head.schedule.rounds import MAX_STEP_ROWS, step_rows
from ringserve.head.session import Priority, Session
from ringserve.head.tables import size_of
from ringserve.head.work import Work
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.rows import MAX_BATCH_ROWS

TIMER_S = 0.0005
"""A shorter wait is not worth a timer."""
MAX_PREFILL_BATCHES = MAX_BATCHES_IN_FLIGHT * 3 // 4
"""The rest of the ring's buffers are kept for decode."""
OUTDATED_SHARE = 0.5
"""A round's plan is outdated once a trip costs less than this share of what it assumed."""
SETTLING_ROUNDS = 10
"""Replays leave the streams spread round the ring. They have closed up after so many rounds."""
MOST_SHARED_OVERHEAD = 0.2
"""Of the target: the most overhead that is believed while an older head sends steps as well."""


class Timetable:
    """Each `Epoch` stands for one generation. Two never share a step, but they share the rounds."""

    def __init__(self) -> None:
        self.wake_at = math.inf
        """When to ask again, if nothing else happens first."""
        self._planner = Planner()
        self._generations = Generations()
        self._round: Round | None = None
        self._prefills: deque[tuple[Step, float]] = deque()
        """The steps that are in the ring, and when each is expected back."""
        self._free_at = -math.inf
        """When a stage as slow as the slowest would have run all that was sent. A quicker first
        stage must not send more, which would only pile up."""
        self._bypass: Step | None = None
        """The last step that left outside the timetable, after a loss."""

    def bypassed_by(self, step: Step) -> None:
        self._bypass = step

    def next_step(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        """Take the next step's rows from one of `epochs`, which are those that may run now."""
        self.wake_at = math.inf
        if not any(epoch.in_flight for epoch in epochs):
            self._free_at = min(self._free_at, now)
        if self._round and _is_outdated(self._round.plan, epochs):
            self._forget(self._round, now)
            self._round = self._begin(self._round, epochs, now)
        elif self._round is None or self._is_over(self._round, epochs, now):
            self._round = self._begin(self._round, epochs, now)
        this = self._round
        step = self._decode(this, epochs, now)
        if step is None and not this.to_go:
            step = self._prefill(this, epochs, now)
        if step:
            cost = this.plan.conditions.costs.dearest
            self._free_at = max(self._free_at, now) + cost.handover_s + cost.of(size_of(step.spans))
        return step

    # The end of a round

    def _is_over(self, this: Round, epochs: Sequence[Epoch], now: float) -> bool:
        if this.to_go:
            return False
        if not this.sent:  # With no streams, it lasts for a period or until one comes.
            stale = now >= this.began_at + this.plan.layout.period_s
            return stale or any(e.work.queues.ready or e not in this.order for e in epochs)
        ends_at = this.next_at
        stated_s = this.plan.conditions.limits.token_gap_s
        if not this.sent[0].is_back:
            # It may have been lost with its epoch, or another generation's stage may hang.
            is_idle = not any(epoch.in_flight for epoch in epochs)
            patience_s = stated_s if is_idle else this.plan.longest_wait_s
            ends_at = min(ends_at + this.plan.target_s, this.began_at + patience_s)
        elif this.hold_s > stated_s and not has_prefill(epochs):
            return True  # With no prefill to time, nothing would show that the plan is outdated.
        if now < ends_at - TIMER_S:
            self.wake_at = ends_at
            return False
        return True

    def _forget(self, outdated: Round, now: float) -> None:
        """Drop all that was timed against costs which no longer hold."""
        self._free_at = min(self._free_at, now)
        self._prefills.clear()
        self._planner.forget_trips()
        outdated.sent.clear()

    def _was_bypassed(self, last: Round, epochs: Sequence[Epoch]) -> bool:
        """Rounds behind replays, and just after them, say nothing about later ones."""
        step = self._bypass
        since = last.began_at - SETTLING_ROUNDS * last.plan.target_s
        if step and step.epoch in epochs and (step.returned_at or math.inf) > since:
            return True
        self._bypass = None
        return False

    def _time_round(self, last: Round, now: float) -> None:
        """Tell the planner how long a round took beyond its known costs."""
        if not last.sent or (returned_at := last.sent[0].step.returned_at) is None:
            return
        first = last.sent[0]
        known_at = first.starts_at + last.plan.conditions.decode.trip.step(first.rows)
        hops_s = returned_at - known_at
        overhead_s = max(now, self._free_at) - known_at - last.planned_hold_s
        if any(
            epoch.work.handover.predecessor_sessions and not epoch.work.shares.draining
            for epoch in last.order
        ):
            overhead_s = min(overhead_s, MOST_SHARED_OVERHEAD * last.plan.target_s)
        # A round in which a generation could not run at all says nothing about the next.
        if overhead_s - hops_s < last.plan.target_s:
            self._planner.observe(hops_s, overhead_s)

    def _time_prefill(self, epochs: Sequence[Epoch]) -> None:
        bypass = self._bypass
        if bypass and bypass.epoch in epochs and bypass.returned_at is None:
            # These wait behind replays. Their delay would have later prompts all taken for late.
            self._prefills.clear()
        while self._prefills:
            step, expected_at = self._prefills[0]
            if step.returned_at is not None:
                self._planner.observe_prefill(step.returned_at - expected_at)
            elif step.epoch in epochs:
                break
            self._prefills.popleft()

    # The start of a round

    def _begin(self, last: Round | None, epochs: Sequence[Epoch], now: float) -> Round:
        weight = _weight([each for epoch in epochs for each in epoch.work.waiting], epochs)
        workload = _workload(epochs, last, weight, now)
        # A head that yields waits behind the new one's steps. If it took that for overhead, it
        # would cut ever smaller microbatches, and starve the new head's prefill.
        if last and not workload.yields and not self._was_bypassed(last, epochs):
            self._time_round(last, now)
        self._time_prefill(epochs)
        for epoch in epochs:
            self._planner.refused.add(epoch.work.refused_rows, now)
            epoch.work.refused_rows = 0
        busiest = _busiest(epochs)
        assert busiest.costs
        plan = self._planner.plan(busiest.costs, busiest.limits, workload, now)
        for work in (epoch.work for epoch in epochs):
            work.capacity.follow(plan, workload.waiting_rows, weight)
            work.shares.meet((epoch.work.shares for epoch in epochs), now)
        return Round(plan, _order(epochs, last, plan), self._planner.hops_s, last, now)

    # Steps

    def _decode(self, this: Round, epochs: Sequence[Epoch], now: float) -> Step | None:
        give_up_at = this.began_at + min(2 * this.plan.target_s, this.plan.longest_wait_s)
        while this.to_go:
            epoch = this.to_go[0]
            if epoch in epochs:
                if now < give_up_at and this.awaits_streams(epoch):
                    self.wake_at = give_up_at
                    return None
                has_rows = epoch.work.queues.ready or not epoch.work.queues.streams
                if has_rows and _has_buffers(epoch, MAX_STEP_ROWS):
                    step, prefill_rows = this.take_microbatch(epoch, now, max(now, self._free_at))
                    self._planner.prefilled.add(prefill_rows, now)
                    if step:
                        return step
            this.to_go.popleft()
        return None

    def _prefill(self, this: Round, epochs: Sequence[Epoch], now: float) -> Step | None:
        plan = this.plan
        waiting_rows = sum(e.work.waiting.rows * e.work.capacity.weight for e in epochs)
        has_warming = any(epoch.work.queues.warming for epoch in epochs)
        if not (waiting_rows or has_warming) or (plan.crowded and this.sent):
            return None
        step_s = max(plan.step_s(waiting_rows), plan.quickest_step_s(_lone_rows(epochs)))
        left_s = this.next_at - max(now, self._free_at)
        rows = step_rows(plan.conditions.costs.slowest_stage, left_s, step_s)
        # One transit's worth of rows keeps the ring busy, with half a round's worth to spare. More
        # would only queue at the stages, and make every first token later.
        transit_s = plan.transit_s(step_s)
        window = plan.fullest.prefill_rows_per_s * (transit_s + plan.layout.period_s / 2)
        in_flight = _flying_rows(epochs)
        rows = min(rows, max(window, MAX_BATCH_ROWS) - in_flight, MAX_STEP_ROWS)
        if len(epochs) > 1:
            epochs = self._generations.in_order(epochs, now)
        for epoch in epochs:
            batches = MAX_PREFILL_BATCHES - len(epoch.flights[Lane.PREFILL])
            room = int(min(rows, batches * plan.batch_rows))
            work = epoch.work
            worthwhile = min(plan.batch_rows / 2, work.waiting.rows or work.queues.warming.rows)
            if room < worthwhile or not _has_buffers(epoch, room, plan.batch_rows):
                continue
            spans = work.batcher.take_prefill(room, Lane.PREFILL, now, _not_riding(work))
            taken = work.capacity.plain_rows_of(spans)
            self._planner.prefilled.add(taken, now)
            self._generations.served(spans, work.capacity)
            spans += work.batcher.take_warming(room - taken, Lane.PREFILL, now)
            if spans:
                hint = this.hint(0 if epoch.work.queues.streams else math.inf)
                step = Step(epoch, Lane.PREFILL, spans, hint, plan.batch_rows)
                self._prefills.append((step, now + transit_s))
                return step
        return None


def _workload(epochs: Sequence[Epoch], last: Round | None, weight: float, now: float) -> Workload:
    works = [epoch.work for epoch in epochs]
    streams = [work.queues.streams for work in works]
    # When the head's host is replaced, the old head drains from there on the same later stages.
    if not any(work.shares.draining for work in works):
        streams += filter(None, (work.handover.predecessor_sessions for work in works))
    warming_rows = sum(s.sent - s.returned for work in works for s in work.tenants.warming.started)
    flying_rows = sum(epoch.prefill_rows for epoch in epochs)
    flying_weight = _flying_rows(epochs) / flying_rows if flying_rows else weight
    context = sum(work.queues.context for work in works)
    return Workload(
        streams,
        waiting_rows=weight * sum(work.rows_to_plan for work in works),
        flying_rows=flying_weight * max(0, flying_rows - warming_rows),
        context=context / max(1, sum(work.queues.streams for work in works)),
        prefill_weight=flying_weight,
        paces_s=_paces_s(works, now),
        leads_s=last.leads_s if last else [],
        yields=all(work.shares.draining for work in works),
        contested=any(work.shares.contested for work in works),
        retiring=all(epoch.retiring for epoch in epochs),
    )


def _paces_s(works: Sequence[Work], now: float) -> list[float]:
    """See `Workload.paces_s`. While a prompt is late, prefill has no room to give up for them."""
    queues = (queue for work in works for queue in work.waiting.queues.values())
    if any(queue.sessions[-1].priority is Priority.LATE for queue in queues):
        return []
    gap_s = works[0].capacity.inter_token_s
    return [
        gap_s + (each.token_due - now - gap_s) / each.tokens_left
        for work in works
        for each in work.queues.ready
        if each.request.options.max_tokens <= CATCH_UP_ROUNDS and each.tokens_left > 0
    ]


def _weight(sessions: Sequence[Session], epochs: Sequence[Epoch]) -> float:
    """How many plain rows each unsent row of these sessions is, on average."""
    size = size_of([(each, each.sent, len(each.tokens)) for each in sessions])
    return _busiest(epochs).work.capacity.cost.plain_rows(size) / size.rows if size.rows else 1


def _lone_rows(epochs: Sequence[Epoch]) -> float:
    """The plain rows of a prompt that has the ring to itself, so that its steps delay no stream."""
    works = [epoch.work for epoch in epochs if epoch.work.sessions]
    if len(works) != 1 or len(works[0].sessions) != 1:
        return 0
    [session] = works[0].sessions.values()
    start = session.cached if session.started else session.sent
    return works[0].capacity.plain_rows(session, start, len(session.tokens))


def _flying_rows(epochs: Sequence[Epoch]) -> float:
    """The plain rows in the prefill lane."""
    return sum(
        epoch.work.capacity.cost.plain_rows(
            Size(epoch.prefill_rows, 0, epoch.prefill_positions, epoch.prefill_scored)
        )
        for epoch in epochs
    )


def _order(epochs: Sequence[Epoch], last: Round | None, plan: RoundPlan) -> list[Epoch]:
    """The generations keep their order, since a change delays the streams that move back."""
    order = [epoch for epoch in (last.order if last else ()) if epoch in epochs]
    order += [epoch for epoch in epochs if epoch not in order]
    # But a first microbatch that is not full would run away from the rest, and cut the gap in two.
    least = min(plan.layout.microbatch_rows, max(plan.conditions.streams) / 2)
    if order[0].work.queues.streams < least:
        busiest = _busiest(epochs)
        order.sort(key=lambda epoch: epoch is not busiest)
    return order


def _not_riding(work: Work) -> Callable[[Session], bool] | None:
    shares = work.shares
    return (lambda session: not shares.rides(session)) if shares.divides_microbatches else None


def _busiest(epochs: Sequence[Epoch]) -> Epoch:
    """Generations that share device slots cost much the same, and this one is measured best."""
    return max(epochs, key=lambda epoch: epoch.work.queues.streams)


def _is_outdated(plan: RoundPlan, epochs: Sequence[Epoch]) -> bool:
    """A long round that was planned in a slow spell must end with it, or streams wait in vain."""
    if plan.target_s <= plan.conditions.limits.token_gap_s:
        return False
    rows = plan.layout.microbatch_rows
    costs = _busiest(epochs).costs
    assumed_s = plan.conditions.costs.trip.step(rows)
    return bool(costs and costs.trip.step(rows) < OUTDATED_SHARE * assumed_s)


def _has_buffers(epoch: Epoch, rows: int, batch_rows: int = MAX_BATCH_ROWS) -> bool:
    return epoch.in_flight + math.ceil(rows / batch_rows) <= MAX_BATCHES_IN_FLIGHT

"""Gives flex work the time that all other sessions leave, and a little more in a drain.

A flex answer is no stream: it has no seat in a microbatch, and no pace to keep. Its rows ride in
small steps of the prefill lane, which leave only while no other prompt waits, and which every stage
pauses for decode. So it yields at once, with nothing to forecast or to regulate.
journal/decisions/flex.md has the measurements.
"""

from collections.abc import Sequence

from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.states import AWAITS_PREFILL, State
from ringserve.head.work import Work
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.protocol.sessions import Share

SPREAD = 1.0
STARVED_S = 2.0
MOST_PROMOTED = 64
PROMOTED = Share(weight=0.1)
"""In a drain, so many flex sessions that have been silent so long run as one ordinary tenant."""


def next_step(epochs: Sequence[Epoch], flying_rows: float, now: float) -> list[NewBatch]:
    """Answers go before new prompts, so no more start than the spare time can carry."""
    wanting = [each for each in epochs if each.work.flex]
    if not wanting:
        return []
    waiting = wanting[0].work.devices.flex
    all_rows = flying_rows + waiting.rows + sum(len(each.work.queues.spare) for each in wanting)
    for epoch in sorted(wanting, key=lambda each: each.prefill_rows):
        budget, batcher = epoch.work.pace.budget, epoch.work.batcher
        # With a step for each stage, all the rows go round soonest.
        rows = all_rows / len(budget.costs.stages) / SPREAD
        rows = min(max(rows, budget.least_step_rows / 4, 1), budget.least_step_rows)
        has_buffers = len(epoch.flights[Lane.PREFILL]) < MAX_BATCHES_IN_FLIGHT // 2
        if flying_rows >= budget.window_rows(rows) or not has_buffers or epoch.awaits_cost:
            continue
        spans, rows = batcher.take_spare(rows)
        if spans := spans + batcher.take_prefill(waiting, rows, Lane.PREFILL, now):
            return epoch.send(Step(Lane.PREFILL, spans), epochs, now)
    return []


def unstarve(work: Work, served_s: float) -> None:
    """Keep a drain moving, however much other work there is. The oldest sessions go first."""
    tenant = work.tenants.named(OWN_TENANT, PROMOTED)
    for session in work.sessions.values():
        is_idle = (
            session.state in (State.SPARE, *AWAITS_PREFILL) and session.sent == session.returned
        )
        is_starved = is_idle and max(session.silent_since, session.read_at) < served_s - STARVED_S
        if session.is_flex and is_starved and tenant.sessions < MOST_PROMOTED:
            work.promote(session, tenant, served_s)

"""Gives flex work the time that all other sessions leave, and a little more in a drain.

A flex answer is no stream: it has no seat in a microbatch, and no pace to keep. Its rows ride in
small steps of the prefill lane, which leave only while no other prompt waits, and which every stage
pauses for decode. So it yields at once, with nothing to forecast or to regulate. Only while the
devices have no other session do flex answers use the decode lane, which carries a fifth more.
journal/decisions/flex.md has the measurements.
"""

from collections.abc import Sequence
from operator import attrgetter

from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.schedule.budget import MAX_STEP_ROWS
from ringserve.head.states import AWAITS_PREFILL, State
from ringserve.head.tables import Span
from ringserve.head.work import Work
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.protocol.sessions import Share

STEPS_A_STAGE = 1.5
"""Beside other work, the rows are divided into so many steps. Then they go round soonest."""
LONE_DECODE = 0.4
LONE_AIM = 0.95
LONE_TRIP = 0.2
"""With no other work: the share of the time that decode aims for, its longest period as a share of
the inter-token target, and a prefill step's trip as a share of the first token's target."""
STARVED_S = 2.0
MOST_PROMOTED = 64
PROMOTED = Share(weight=0.1)
"""In a drain, so many flex sessions that have been silent so long run as one ordinary tenant."""


def next_step(epochs: Sequence[Epoch], flying_rows: float, now: float) -> list[NewBatch]:
    """Answers go before new prompts, so no more start than the spare time can carry."""
    wanting = sorted((each for each in epochs if each.work.flex), key=attrgetter("prefill_rows"))
    for epoch in wanting:
        work, budget = epoch.work, epoch.work.pace.budget
        queue, is_alone = work.devices.flex, not any(work.devices.tenants)
        if epoch.in_flight >= MAX_BATCHES_IN_FLIGHT // 2:
            continue
        if is_alone and (spans := _microbatch(epoch)):
            return epoch.send(Step(Lane.DECODE, spans), epochs, now)
        rows = flying_rows + queue.rows + len(work.queues.spare)
        rows /= STEPS_A_STAGE * len(budget.costs.stages)
        least = budget.least_step_rows
        rows = min(max(rows, least / 4, 1), least)
        if is_alone:
            rows = budget.costs.trip.rows_within(LONE_TRIP * budget.limits.first_token_s)
            rows = min(max(rows, least), MAX_STEP_ROWS)
        if flying_rows >= budget.window_rows(rows) or epoch.awaits_cost:
            continue
        spans, rows = ([], rows) if is_alone else work.batcher.take_spare(rows, Lane.PREFILL)
        if spans := spans + work.batcher.take_prefill(queue, rows, Lane.PREFILL, now):
            return epoch.send(Step(Lane.PREFILL, spans), epochs, now)
    return []


def _microbatch(epoch: Epoch) -> list[Span]:
    budget = epoch.work.pace.budget
    answers = sum(len(tenant.started) for tenant in epoch.work.flex)
    count = budget.microbatches(answers, LONE_DECODE, LONE_AIM * budget.target_s).number
    if epoch.decode_steps >= count:
        return []
    rows = min(answers / count + 1, MAX_STEP_ROWS // 2)
    return epoch.work.batcher.take_spare(rows, Lane.DECODE)[0]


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

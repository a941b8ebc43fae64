"""Gives flex work the time that all other sessions leave, and a little more in a drain.

A flex answer is no stream: it has no seat in a microbatch, and no pace to keep. Its rows ride in
small steps of the prefill lane, which every stage pauses for decode. They leave only while no other
prompt waits and the streams keep their pace, so flex work yields at once, with nothing to forecast.
Only while the devices have no other session does it use the decode lane, which carries more.
journal/decisions/flex.md has the measurements.
"""

from collections.abc import Sequence

from ringserve.head.epoch import Epoch, NewBatch, Step
from ringserve.head.schedule.budget import MAX_STEP_ROWS
from ringserve.head.session import Tenant
from ringserve.head.states import AWAITS_PREFILL, State
from ringserve.head.tables import Span
from ringserve.head.work import Work
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.protocol.sessions import Share

STEPS_A_STAGE = 0.6
LONE_STEPS_A_STAGE = 1.5
"""How many flex steps the prefill lane holds. With fewer, each pays its fixed cost for more."""
STEP_TRIP = 0.2
SLOW_TRANSIT = 0.45
"""Shares of the target for the first token: the most that a step's own trip takes, and the transit
above which flex work adds nothing to a full lane."""
LONE_DECODE = 0.4
LONE_AIM = 0.95
"""With no other work: the share of the time that decode aims for, and its longest period as a share
of the inter-token target."""
FEW_STRANGERS = 1e-4
"""Another head's prefill has then not been seen for several seconds."""
PATIENCE_S = 20.0
PATIENT_STALL = 1 / 3
"""Chat has least time to spare as a drain begins, so nothing is promoted for this long, or for this
share of `stall_s` if that is less. The loader retires a ring that runs no row for `stall_s`."""
STARVED_S = 2.0
MOST_PROMOTED = 64
PROMOTED = Share(weight=0.1)
"""In a drain, so many flex sessions that have been silent so long run as one ordinary tenant."""


def next_step(epochs: Sequence[Epoch], flying_rows: float, now: float) -> list[NewBatch]:
    """Answers go before new prompts, so no more start than the spare time can carry."""
    wanting = [each for each in epochs if each.work.flex]
    if not wanting or any(_is_behind(each.work) for each in epochs):
        return []
    flights = [each for epoch in epochs for each in epoch.flights[Lane.PREFILL]]
    own = [each.ends for each in flights if each.ends and each.spans[0][0].is_flex]
    for epoch in sorted(wanting, key=lambda each: (not each.work.drained_s, each.prefill_rows)):
        work, budget = epoch.work, epoch.work.pace.budget
        queue = work.devices.flex
        is_alone = not (any(work.devices.tenants) or work.regulator.strangers > FEW_STRANGERS)
        if epoch.in_flight >= MAX_BATCHES_IN_FLIGHT // 2:
            continue
        if is_alone and (spans := _microbatch(epoch)):
            return epoch.send(Step(Lane.DECODE, spans), epochs, now)
        steps = 1 + len(budget.costs.stages) * (LONE_STEPS_A_STAGE if is_alone else STEPS_A_STAGE)
        least, first_s = budget.least_step_rows, budget.limits.first_token_s
        most = min(max(budget.costs.trip.rows_within(STEP_TRIP * first_s), least), MAX_STEP_ROWS)
        rows = sum(each.size.rows for each in own) + queue.rows + len(work.queues.spare)
        rows = most if is_alone else min(max(rows / steps, least / 4, 1), most)
        is_slow = any(each.sent_at < now - SLOW_TRANSIT * first_s for each in flights)
        is_full = len(own) >= steps or (is_slow and flying_rows >= budget.window_rows(rows))
        if is_full or epoch.awaits_cost:
            continue
        spans, rows = ([], rows) if is_alone else work.batcher.take_spare(rows, Lane.PREFILL)
        if spans := spans + work.batcher.take_prefill(queue, rows, Lane.PREFILL, now):
            return epoch.send(Step(Lane.PREFILL, spans), epochs, now)
    return []


def _is_behind(work: Work) -> bool:
    """A microbatch may wait for a layer of flex work at each stage, and shares its processors."""
    return work.queues.streams > 0 and work.pace.lap_s > work.pace.budget.target_s


def _microbatch(epoch: Epoch) -> list[Span]:
    budget = epoch.work.pace.budget
    answers = sum(len(tenant.started) for tenant in epoch.work.flex)
    count = budget.microbatches(answers, LONE_DECODE, LONE_AIM * budget.target_s).number
    if epoch.decode_steps >= count:
        return []
    rows = min(answers / count + 1, MAX_STEP_ROWS // 2)
    return epoch.work.batcher.take_spare(rows, Lane.DECODE)[0]


def unstarve(work: Work, served_s: float, stall_s: float) -> None:
    """Keep a drain moving, however much other work there is. The oldest sessions go first."""
    for session in work.allowance.promoted_surplus():
        session.gives_way = True
        if session.started and session.state is not State.PREEMPTED:
            work.allocator.preempt(session)
        if session.state is State.WAITING:
            work.demote(session)
    if work.drained_s < min(PATIENCE_S, PATIENT_STALL * stall_s):
        return
    tenant = work.tenants.named(OWN_TENANT, PROMOTED)
    for session in work.sessions.values():
        is_idle = (
            session.state in (State.SPARE, *AWAITS_PREFILL) and session.sent == session.returned
        )
        is_starved = is_idle and max(session.silent_since, session.read_at) < served_s - STARVED_S
        may_go = session.is_flex and is_starved and tenant.sessions < MOST_PROMOTED
        if may_go and (session.started or not _awaits_its_own(work, session.tenant)):
            work.promote(session, tenant, served_s)


def _awaits_its_own(work: Work, tenant: Tenant) -> bool:
    """One session always goes on, or a tenant that stays at its limit would end no drain."""
    return tenant.is_at_its_limit and work.allowance.flex_work(tenant.name).sessions > 0

"""What a head tells the gateways and the loader about its ring's load."""

from operator import attrgetter

from msgspec.structs import replace

from ringserve.head.devices import Devices
from ringserve.head.pace import Pace
from ringserve.head.schedule.budget import MOST_USED, Use
from ringserve.head.service import Service
from ringserve.head.session import Priority
from ringserve.protocol.sessions import RingReport
from ringserve.rows import BLOCK_ROWS


def _use_of_devices(devices: Devices, own: Pace, now: float) -> Use:
    """Other generations and models use them too. Each pays its own cost for its tokens."""
    tokens, prefilled = devices.tokens.per_s(now), devices.prefilled.per_s(now)

    def use(pace: Pace) -> Use:
        budget = pace.budget.when_full(pace.microbatches.rows)
        return budget.use(tokens, prefilled / budget.weight)

    busy = {pace: per_s for pace in devices.heads.values() if (per_s := pace.microbatches.per_s)}
    if not busy:
        return use(own)
    uses = {pace: use(pace) for pace in {own, *busy}}
    share = sum(uses[pace].share * per_s for pace, per_s in busy.items()) / sum(busy.values())
    return Use(round(share, 3), uses[own].bottleneck)


def with_load(report: RingReport, service: Service, row_bytes: int, now: float) -> RingReport:
    work, totals, pace = service.work, service.totals, service.work.pace
    if not service.is_timed:
        return report
    costs, weight, queued = pace.budget.costs, pace.budget.weight, work.queues.waiting
    waiting = sum(not session.attempt for session in queued)
    replays = [each for each in queued if each.priority is Priority.REPLAY]
    tokens_per_s = totals.tokens.per_s(now)
    used = _use_of_devices(work.devices, pace, now)
    gap_s = service.limits.token_gap_s
    if work.queues.streams and gap_s < min(pace.lap_s, pace.budget.target_s):
        # That use is of a looser target, while the plan's own is missed already.
        used = Use(max(used.share, min(pace.lap_s / gap_s, MOST_USED)), used.bottleneck)
    sessions, held = work.room.sessions, work.room.held
    flex_running = sum(len(tenant.started) for tenant in work.flex)
    blocks = max(1, work.cache.most_quota, work.cache.held)
    cache_used = held / blocks
    cache_needed = min(1, work.room.needed_rows() / BLOCK_ROWS / blocks)
    sessions_used = len(sessions) / service.limits.sessions
    uses = used, Use(cache_needed, ("cache", 0)), Use(sessions_used, ("sessions", 0))
    most_used = max(uses, key=attrgetter("share"))
    link_rows_s = enumerate(costs.links_row_s)
    return replace(
        report,
        running=len(sessions) - waiting,
        waiting=waiting,
        flex_running=flex_running,
        flex_waiting=work.flex.sessions - flex_running,
        replaying=len(replays),
        replay_rows=sum(session.unsent_rows for session in replays),
        tokens_left=max((each.tokens_left for each in work.sessions.values()), default=0),
        wait_s=work.regulator.wait_s,
        lap_s=pace.lap_s,
        strain=work.regulator.strain(service.limits, now),
        rows_per_s=pace.prefill_rows_per_s / weight,
        spare_rows_per_s=(1 - work.regulator.prefill_use(now)) * pace.prefill_rows_per_s / weight,
        cache_used=cache_used,
        held_rows=held * BLOCK_ROWS,
        tokens_per_s=tokens_per_s,
        capacity_used=most_used.share,
        bottleneck=most_used.bottleneck,
        link_bytes_per_s=tuple((i, row_bytes / s) for i, s in link_rows_s if s),
        free_cache_rows=work.quota.free_rows,
        mirrored=service.mirrors.share(sessions),
        host_cache=work.tier.use,
        slow_stages=costs.slow_stages,
    )

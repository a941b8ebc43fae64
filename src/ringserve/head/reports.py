"""What a head tells the gateways and the loader about its ring's load."""

import dataclasses
from operator import attrgetter

from msgspec.structs import replace

from ringserve.head.schedule.capacity import MOST_USED, Use, use
from ringserve.head.schedule.planner import reachable_target_s
from ringserve.head.service import Service
from ringserve.head.session import Priority
from ringserve.protocol.sessions import RingReport


def with_load(report: RingReport, service: Service, row_bytes: int, now: float) -> RingReport:
    work, costs, totals = service.work, service.costs, service.totals
    if not (work.capacity.plan and costs):
        return report
    waiting = sum(not session.attempt for session in work.waiting)
    replays = [each for each in work.waiting if each.priority is Priority.REPLAY]
    # The timetable plans by the busiest generation, whose ring may have another shape.
    conditions = dataclasses.replace(work.capacity.plan.conditions, costs=costs)
    tokens_per_s = totals.tokens.per_s(now)
    used = use(conditions, tokens_per_s, totals.prompt_rows.per_s(now))
    gap_s = service.limits.token_gap_s
    if work.queues.streams and gap_s < min(totals.trip_s, reachable_target_s(conditions)):
        # That use is of a looser target, while the plan's own is missed already.
        used = Use(max(used.share, min(totals.trip_s / gap_s, MOST_USED)), used.bottleneck)
    cache_used = work.cache.held / max(1, work.cache.most_quota, work.cache.held)
    sessions_used = len(work.sessions) / service.limits.sessions
    uses = used, Use(cache_used, ("cache", 0)), Use(sessions_used, ("sessions", 0))
    most_used = max(uses, key=attrgetter("share"))
    link_rows_s = enumerate(costs.links_row_s)
    return replace(
        report,
        running=len(work.sessions) - waiting,
        waiting=waiting,
        replaying=len(replays),
        replay_rows=sum(session.unsent_rows for session in replays),
        tokens_left=max((each.tokens_left for each in work.sessions.values()), default=0),
        wait_s=work.waiting.rows / work.capacity.prefill_rows_per_s,
        lap_s=totals.trip_s,
        rows_per_s=work.capacity.prefill_rows_per_s,
        spare_rows_per_s=work.capacity.spare_rows_per_s,
        cache_used=cache_used,
        tokens_per_s=tokens_per_s,
        capacity_used=most_used.share,
        bottleneck=most_used.bottleneck,
        link_bytes_per_s=tuple((i, row_bytes / s) for i, s in link_rows_s if s),
        free_cache_rows=work.quota.free_rows,
        mirrored=service.mirrors.share(work.sessions.values()),
        host_cache=work.tier.use,
        slow_stages=costs.slow_stages,
    )

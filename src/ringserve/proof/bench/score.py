"""Turns a record into figures.

A request is scored if it was due inside the window. It is good if it was answered in full and met
all three limits. A refusal is a miss, and so is a request that had not ended when the run did.
A whole reload, a fetch, an overload and flex work end sooner, and such a one is judged by what it
had got.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np

from ringserve.proof.bench.record import (
    GAP_BUCKETS_PER_E,
    MOMENT_S,
    SMALL_TENANT,
    UNFINISHED,
    Load,
    Record,
    Request,
    add_counts,
)
from ringserve.proof.bench.scenes import Scene, timed
from ringserve.rows import BLOCK_ROWS

FIRST_TOKEN_S = 2
FIRST_TOKEN_ROW_S = 0.25e-3
MEAN_GAP_S = 0.2
LONGEST_GAP_S = 2
WORST_SPAN_S = 10
TROUBLE_SPAN_S = 5
RECOVERED_SHARE = 0.95
CELL_RECOVERED_SHARE = 0.9
SWAP_WINDOW_S = 120
FIRST_PART_S = 120
FIRST_PART_LEAD_S = 20
"""The peers are scored on a reload's first part alone, which begins this long before it."""
PROMPT_SIZES = (0, 256, 1024, 4096, 16384, 65536)
INTERRUPTED_S = 0.5
"""A stream that is silent from a fault until this long after it counts as interrupted."""
REFUSALS = ("overloaded", "no_ring", "stalled")
_PERCENTILES = {"p50": 50, "p90": 90, "p99": 99, "max": 100}

Figures = dict[str, Any]


def mean_gap_s(request: Request) -> float:
    return (request.last - request.first) / max(1, request.tokens - 1)


def miss(request: Request) -> str | None:
    """The first cause that keeps a request from being good."""
    if request.error == UNFINISHED:
        return UNFINISHED
    if request.error:
        # A stream that waits for long gets its 200 early, and then its refusal as an event.
        late_refusal = request.error in REFUSALS and not request.tokens
        return "refused" if request.status in (429, 503) or late_refusal else "error"
    return _missed_limit(request)


def miss_so_far(request: Request) -> str | None:
    """Like `miss`, but a request that the run's end cut short is judged by what it had got."""
    return miss(as_if_ended(request))


def as_if_ended(request: Request) -> Request:
    if request.error != UNFINISHED:
        return request
    if not request.tokens:
        return msgspec.structs.replace(request, error=None, first=request.end, last=request.end)
    request = msgspec.structs.replace(request, error=None)
    if (silent_s := request.end - request.last) > request.longest_gap_s:
        request.longest_gap_s, request.longest_gap_from = silent_s, request.last
    return request


def _longest_gap_s(request: Request) -> float:
    """A stream that never finished may have been waiting for a token when it ended."""
    return max(request.longest_gap_s, request.end - request.last if request.error else 0)


def _missed_limit(request: Request) -> str | None:
    if request.first - request.due > FIRST_TOKEN_S + FIRST_TOKEN_ROW_S * request.prompt_tokens:
        return "first token"
    if request.longest_gap_s > LONGEST_GAP_S:
        return "longest gap"
    return "mean gap" if mean_gap_s(request) > MEAN_GAP_S else None


def score(record: Record) -> Figures:
    traffic = record.traffic
    loads = record.loads
    requests = [request for load in loads for request in load.requests]
    scored = [request for request in requests if traffic.warm_s <= request.due < traffic.end_s]
    is_whole_reload = record.cluster.get("reload", {}).get("whole")
    if is_whole_reload or record.workload in ("weights", "overload", "cell", "flex"):
        scored = list(map(as_if_ended, scored))
    answered = [request for request in scored if request.tokens]
    failures = [r for r in requests if r.error and r.error != UNFINISHED]
    failed = Counter(r.error for r in failures)
    seconds = add_counts([load.tokens_by_second for load in loads])

    def per_s(amounts: Iterable[float]) -> float:
        return sum(amounts) / traffic.window_s

    def mean_open(spans: Iterable[tuple[float, float]]) -> float:
        return per_s(max(0, min(b, traffic.end_s) - max(a, traffic.warm_s)) for a, b in spans)

    figures = {
        "workload": record.workload,
        "traffic": msgspec.to_builtins(traffic),
        "shards": f"{len(record.shards)}/{record.shard_count}",
        "checked": record.checked,
        "wrong": len(record.wrong),
        **judge(scored),
        "failed": failed.total(),
        "failed_by_code": dict(failed),
        "failed_by_10_s": dict(Counter(sorted(int(r.due // 10) * 10 for r in failures))),
        "by_prompt_tokens": judge_by(scored, size_class),
        "by_tenant": judge_by(scored, lambda request: request.tenant),
        "worst_10_s": worst_span(scored, traffic.warm_s, traffic.end_s),
        "by_10_s": judge_by(scored, lambda request: int(request.due // 10) * 10),
        "offered_tokens_per_s": per_s(request.asked_tokens for request in scored),
        "good_tokens_per_s": per_s(r.asked_tokens for r in scored if not miss(r)),
        "tokens_per_s": per_s(load.tokens for load in loads),
        "rows_per_s": per_s(load.rows for load in loads),
        "cached_share": _share(
            sum(request.cached_tokens or 0 for request in answered),
            sum(request.prompt_tokens for request in answered),
        ),
        "lost_cache_share": lost_cache_share(answered),
        "small_tenant": judge([request for request in scored if request.tenant == SMALL_TENANT]),
        "sessions": mean_open((request.due, request.end) for request in requests),
        "peak_sessions": _peak(requests),
        "conversations": mean_open((r.due - r.pause_s, r.end) for r in requests),
        "first_token_ms": spread(request.first - request.due for request in answered),
        "mean_gap_ms": spread(mean_gap_s(request) for request in answered if request.tokens > 1),
        "longest_gap_ms": spread(request.longest_gap_s for request in answered),
        "gap_ms": _bucket_spread(add_counts([load.gaps for load in loads])),
        "refusal_ms": spread(r.end - r.due for r in scored if miss(r) == "refused"),
        "by_generation": dict(Counter(request.generation for request in answered)),
        "tokens_by_second": [seconds[second] for second in range(max(seconds, default=-1) + 1)],
        "client": {
            "processes": len(loads),
            "cores": per_s(load.cpu_s for load in loads),
            "busiest_share": max(load.cpu_s for load in loads) / traffic.window_s,
            "lag_ms": _bucket_spread(add_counts([load.lags for load in loads])),
        },
    }
    figures |= _of_cluster(record.cluster, requests, figures["rows_per_s"])
    if traffic.flex:
        flex = [request for load in loads for request in load.flex_requests]
        figures["flex"] = {
            "tokens_per_s": per_s(load.flex_tokens for load in loads),
            "failed": sum(request.error not in (None, UNFINISHED) for request in flex),
        }
    if traffic.jumps:
        figures["jump"] = judge([r for r in scored if r.due < traffic.warm_s + WORST_SPAN_S])
    if traffic.agents:
        figures["live_tokens"] = sum(load.live_tokens for load in loads)
    start = traffic.warm_s - FIRST_PART_LEAD_S
    if is_whole_reload and 0 <= start <= traffic.end_s - FIRST_PART_S:
        figures["first_120_s"] = _first_part(requests, start)
    if fault := record.cluster.get("fault"):
        at = fault["at_s"]
        figures["fault"] = fault | _of_fault(requests, at) | _trouble(scored, at, traffic.end_s)
        figures["fault"] |= _harm(requests, loads, at)
    if record.workload == "swap":
        at = record.cluster["reload"]["at_s"]
        figures["swap"] = _of_swap(requests, at) | _harm(requests, loads, at)
    if names := record.cluster.get("scenes"):
        scenes = zip(names, timed(names, traffic.warm_s), strict=True)
        rings = record.cluster["rings"]
        figures["scenes"] = [{"name": n} | of_scene(requests, *each, rings) for n, each in scenes]
    return figures


def of_scene(requests: Sequence[Request], at: float, scene: Scene, rings: int) -> Figures:
    """Score one scene. Rates are per ring. A stream "met" the fault if it moved or fell silent."""
    end, struck_at = at + scene.length_s, at + scene.cause_ends_s
    requests = [as_if_ended(request) for request in requests if request.end >= at]
    due = [request for request in requests if at <= request.due < end]
    scored = [request for request in due if request.due >= at + scene.settle_s]
    running = [r for r in requests if r.tokens and r.first <= struck_at < r.end]
    met = [
        r
        for r in running
        if struck_at < r.moved_at <= end
        or (r.longest_gap_s > LONGEST_GAP_S and 0 < struck_at + 1 - r.longest_gap_from < 2)
    ]
    per_s = 1 / (scene.length_s - scene.settle_s) / rings
    on_ring = [request for request in met if not request.resumes]
    with_gateway = [r for r in met if r.resumes and (r.moved_at or r.tokens < r.asked_tokens)]
    return judge(scored) | {
        "offered_tokens_per_s": per_s * sum(request.asked_tokens for request in scored),
        "good_tokens_per_s": per_s * sum(r.asked_tokens for r in scored if not miss(r)),
        "later_good_share": judge([r for r in scored if r.previous_tokens])["good_share"],
        "lost_cache_share": lost_cache_share(scored),
        "sessions": len(running),
        "lost": sum(miss(request) == "error" for request in requests if request.end < end),
        "good_shares": _trouble(due, at, end)["good_shares"],
        "back_s": _trouble(due, struck_at, end, CELL_RECOVERED_SHARE)["trouble_s"],
        "met": len(on_ring),
        "hidden_share": _share(
            sum(r.longest_gap_s <= LONGEST_GAP_S for r in on_ring), len(on_ring)
        ),
        "met_gap_ms": spread(request.longest_gap_s for request in on_ring),
        "lost_both": len(with_gateway),
        "lost_both_gap_ms": spread(request.longest_gap_s for request in with_gateway),
    }


def _of_cluster(cluster: Figures, requests: Sequence[Request], rows_per_s: float) -> Figures:
    figures = dict(cluster)
    if "cores" in cluster and rows_per_s:
        figures["cpu_us_per_row"] = {
            role: 1e6 * cores / rows_per_s for role, cores in cluster["cores"].items()
        }
    if "possible_rows_per_s" in cluster:
        figures["possible_share"] = rows_per_s / cluster["possible_rows_per_s"]
    if reload := cluster.get("reload"):
        firsts = (r.first for r in requests if r.tokens and r.generation == reload["generation"])
        first = min(firsts, default=None)
        figures["reload"] = reload | {"first_token_after_s": first and first - reload["at_s"]}
    return figures


def _first_part(requests: Sequence[Request], start: float) -> Figures:
    part = [as_if_ended(r) for r in requests if start <= r.due < start + FIRST_PART_S]
    offered = sum(request.asked_tokens for request in part) / FIRST_PART_S
    return judge(part) | {"offered_tokens_per_s": offered}


def _trouble(
    scored: Sequence[Request], at: float, end: float, least: float = RECOVERED_SHARE
) -> Figures:
    """The time from `at` until the share of good requests stays at `least` or above."""
    spans = defaultdict(list)
    for request in scored:
        if request.due >= at:
            spans[int((request.due - at) // TROUBLE_SPAN_S)].append(not miss_so_far(request))
    shares = {number: sum(good) / len(good) for number, good in sorted(spans.items())}
    troubled = [number for number, share in shares.items() if share < least]
    trouble_s = (max(troubled, default=-1) + 1) * TROUBLE_SPAN_S
    return {
        "trouble_s": trouble_s,
        "recovered": at + trouble_s < end,
        "good_shares": list(shares.values()),
    }


def _harm(requests: Sequence[Request], loads: Sequence[Load], at: float) -> Figures:
    """Refusals and lost streams from `at` on, and the longest time with no token for anyone."""
    later = [request for request in requests if request.end >= at]
    causes = Counter(map(miss, later))
    end = max((request.end for request in requests), default=at)
    moments = sorted(moment * MOMENT_S for load in loads for moment in load.moments)
    heard = [at, *(moment for moment in moments if at < moment < end), end]
    return {
        "refused": causes["refused"],
        "lost": causes["error"],
        "silence_s": max(b - a for a, b in itertools.pairwise(heard)),
        "later_gap_ms": spread(r.longest_gap_s for r in later if r.tokens and r.first > at),
    }


def _of_swap(requests: Sequence[Request], at: float) -> Figures:
    """Every miss from `at` on counts against one window, however long the reload took."""
    misses = Counter(filter(None, (miss_so_far(r) for r in requests if r.end >= at)))
    arrivals = [request.due for request in requests if request.due >= at]
    in_window = len(arrivals) * SWAP_WINDOW_S / (max(arrivals) - at) if arrivals else 0
    return {
        "good_share": _share(max(0, in_window - misses.total()), in_window),
        "misses": misses,
        "first_token_ms": spread(r.first - r.due for r in requests if r.tokens and r.due >= at),
    }


def _of_fault(requests: Sequence[Request], at: float) -> Figures:
    streaming = [r for r in requests if r.tokens and r.first <= at < r.end]
    interrupted = [
        r
        for r in streaming
        if r.longest_gap_from < at + INTERRUPTED_S < r.longest_gap_from + r.longest_gap_s
        and r.longest_gap_s > INTERRUPTED_S
    ]
    resumed = (r.longest_gap_from + r.longest_gap_s - at for r in interrupted)
    return {
        "streaming": len(streaming),
        "interrupted": len(interrupted),
        "first_resumed_after_s": min(resumed, default=None),
        "longest_gap_ms": spread(map(_longest_gap_s, streaming)),
        "interrupted_gap_ms": spread(request.longest_gap_s for request in interrupted),
    }


def _share(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def lost_cache_share(answered: Sequence[Request]) -> float | None:
    """The share of later turns that recomputed a whole block of their previous prompt."""
    lost = [
        request.cached_tokens <= request.previous_tokens - BLOCK_ROWS
        for request in answered
        if request.previous_tokens and request.cached_tokens is not None
    ]
    return _share(sum(lost), len(lost))


def size_class(request: Request) -> int:
    return PROMPT_SIZES[bisect.bisect(PROMPT_SIZES, request.prompt_tokens) - 1]


def judge(requests: Sequence[Request]) -> Figures:
    causes = Counter(map(miss, requests))
    good = causes.pop(None, 0)
    return {"requests": len(requests), "good_share": _share(good, len(requests)), "misses": causes}


def judge_by(requests: Sequence[Request], key: Callable[[Request], int]) -> dict[int, Figures]:
    groups = defaultdict(list)
    for request in requests:
        groups[key(request)].append(request)
    return {group: judge(groups[group]) for group in sorted(groups)}


def worst_span(
    scored: Sequence[Request], start: float, end: float, span_s: int = WORST_SPAN_S
) -> Figures | None:
    due = Counter(int(request.due - start) for request in scored)
    good = Counter(int(request.due - start) for request in scored if not miss(request))
    spans = []
    for first in range(max(0, math.ceil(end - start) - span_s) + 1):
        span = range(first, first + span_s)
        if count := sum(due[second] for second in span):
            spans.append((sum(good[second] for second in span) / count, start + first))
    return dict(zip(("good_share", "from_s"), min(spans), strict=True)) if spans else None


def _peak(requests: Sequence[Request]) -> int:
    changes = sorted([(r.due, 1) for r in requests] + [(r.end, -1) for r in requests])
    return max(itertools.accumulate(change for _, change in changes), default=0)


def spread(seconds: Iterable[float]) -> dict[str, float] | None:
    return _percentiles(Counter(seconds))


def _bucket_spread(buckets: Mapping[int, int]) -> dict[str, float] | None:
    return _percentiles({math.exp(b / GAP_BUCKETS_PER_E): n for b, n in buckets.items()})


def _percentiles(counts: Mapping[float, int]) -> dict[str, float] | None:
    if not counts:
        return None
    values = sorted(counts)
    ranks = np.cumsum([counts[value] for value in values])
    return {
        name: 1e3 * values[np.searchsorted(ranks, ranks[-1] * percent / 100)]
        for name, percent in _PERCENTILES.items()
    }

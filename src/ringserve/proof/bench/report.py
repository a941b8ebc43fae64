"""Figures as text for a person. The last line is the headline, as `name=value` pairs."""

from collections.abc import Iterator, Mapping
from typing import Any

from ringserve.proof.bench.record import UNFINISHED
from ringserve.proof.bench.score import Figures

BUSY_SHARE = 0.8
LAG_MS = 50
"""A client above `BUSY_SHARE` or `LAG_MS` may have been the bottleneck."""
STEAL_SHARE = 0.05
"""Past this, a run says more about the machine than about the product."""

_FLEX = ("flex.tokens_per_s", "flex.failed", "jump.good_share")
_ALWAYS = (*_FLEX, "failed", "checked", "wrong", "machine.steal", "traffic.seed")
_CHAT = ("offered_tokens_per_s", "good_share", "tokens_per_s")
_COUNTED = ("counted_gb.device", "counted_gb.host")
_RELOAD = ("first_120_s.good_share", "reload.took_s", *_COUNTED)
_FAULT = (
    *("fault.longest_gap_ms.p50", "fault.longest_gap_ms.p99", "fault.refused", "fault.lost"),
    *("fault.trouble_s", "fault.named_after_s", "moves", *_COUNTED),
)
_WEIGHTS = ("weights.took_s", "weights.floor_s", "weights.times_floor", "weights.source_copies")
_HEADLINES = {
    "chat": (*_CHAT, "good_tokens_per_s", "worst_10_s.good_share", *_RELOAD),
    "agents": (
        *("traffic.agents", "good_share", "worst_10_s.good_share", "live_tokens", "tokens_per_s"),
        *("cached_share", "reload.took_s", *_COUNTED),
    ),
    "saturate": ("tokens_per_s", "rows_per_s", "cpu_us_per_row.total"),
    "streams": ("tokens_per_s", "rows_per_s", "gap_ms.p50"),
    "single": ("mean_gap_ms.p50", "gap_ms.p99"),
    "failover": (*_CHAT, *_FAULT, "fault.first_resumed_after_s"),
    "fault": (*_CHAT, *_FAULT),
    "swap": (
        *("offered_tokens_per_s", "swap.good_share", "swap.silence_s", "swap.refused", "swap.lost"),
        *("reload.took_s", *_COUNTED),
    ),
    "weights": (*_WEIGHTS, *_CHAT),
    "weights-fleet": ("hosts", *_WEIGHTS),
    "overload": (
        *("offered_tokens_per_s", "good_tokens_per_s", "tokens_per_s", "rows_per_s"),
        *("possible_share", "refusal_ms.p99", "memory_mib.total"),
    ),
    "flex": (*_CHAT, "worst_10_s.good_share", "reload.took_s", "fault.lost"),
    "cell": ("rings", "slowed", "good_share", "busiest_thread.total"),
    "tenant": ("small_tenant.good_share", "small_tenant.misses.refused", "rows_per_s"),
    "fleet": (
        *("stages", "start_s", "idle.memory_mib.total", "idle.cores.total", "status_s", "unload_s"),
        *_CHAT,
    ),
}


def summary(figures: Figures) -> str:
    lines = [*_traffic(figures), *_latencies(figures), *_events(figures), *_costs(figures)]
    return "\n".join([*(f"{name:13} {text}" for name, text in lines), headline(figures)])


def headline(figures: Figures) -> str:
    pairs = []
    for path in (*_HEADLINES[figures["workload"]], *_ALWAYS):
        value: Any = figures
        for name in path.split("."):
            value = value.get(name) if value else None
        if value is not None:
            shown = round(value, 4 if value < 1 else 1 if value > 10 else 2)
            pairs.append(f"{path.removeprefix('traffic.')}={shown}")
    return f"RESULT {figures['workload']} {' '.join(pairs)}"


def _percent(share: float | None) -> str:
    return "none" if share is None else f"{share:.1%}"


def _listed(values: Mapping[Any, float], form: str = ",.0f") -> str:
    return ", ".join(f"{name} {value:{form}}" for name, value in values.items()) or "none"


def _traffic(figures: Figures) -> Iterator[tuple[str, str]]:
    yield (
        "tokens/s",
        f"{figures['offered_tokens_per_s']:,.0f} offered, {figures['tokens_per_s']:,.0f} delivered",
    )
    rows = f"{figures['rows_per_s']:,.0f}"
    if "possible_share" in figures:
        rows += f" ({figures['possible_share']:.0%} of the possible)"
    yield "rows/s", rows
    cached = _percent(figures["cached_share"])
    lost = _percent(figures["lost_cache_share"])
    yield "cache", f"prompt tokens cached: {cached}; later turns that lost theirs: {lost}"
    yield (
        "sessions",
        f"{figures['sessions']:,.0f} open on average, {figures['peak_sessions']:,} at the peak;"
        f" {figures['conversations']:,.0f} conversations",
    )
    if not figures["traffic"]["sessions"] and figures["requests"]:
        worst = figures["worst_10_s"]
        yield (
            "good",
            f"{figures['good_share']:.1%} of {figures['requests']:,} requests;"
            f" {worst['good_share']:.1%} in the worst 10 s, from {worst['from_s']:.0f} s",
        )
        yield "  each 10 s", " ".join(f"{s['good_share']:.0%}" for s in figures["by_10_s"].values())
        if first := figures.get("first_120_s"):
            offered = f"{first['offered_tokens_per_s']:,.0f} tokens/s offered"
            yield "  first 120 s", f"{_percent(first['good_share'])} at {offered}"
        yield "misses", _listed(figures["misses"])
        if UNFINISHED in figures["misses"]:
            yield "warning", "unfinished requests count as misses; a longer --tail lets them end"
        for size, group in figures["by_prompt_tokens"].items():
            good = f"{group['good_share']:.1%} of {group['requests']:,} good"
            yield f"  from {size:,}", f"{good}; misses: {_listed(group['misses'])}"
        if len(tenants := figures["by_tenant"]) > 1:
            yield "worst tenant", f"{min(t['good_share'] for t in tenants.values()):.1%} good"
    if (small := figures["small_tenant"])["requests"]:
        good = f"{small['good_share']:.1%} of {small['requests']:,} good"
        yield "small tenant", f"{good}; misses: {_listed(small['misses'])}"
    yield "failed", _listed(figures["failed_by_code"])


def _latencies(figures: Figures) -> Iterator[tuple[str, str]]:
    for name in ("first_token", "mean_gap", "longest_gap", "gap", "refusal"):
        if spread := figures[f"{name}_ms"]:
            yield name.replace("_", " "), f"{_listed(spread, ',.1f')} ms"


def _events(figures: Figures) -> Iterator[tuple[str, str]]:
    if reload := figures.get("reload"):
        answers = _listed({f"generation {g}:": n for g, n in figures["by_generation"].items()})
        yield "reload", f"at {reload['at_s']:.0f} s, took {reload['took_s']:.1f} s; {answers}"
        if prepared_s := reload.get("prepared_s"):
            yield "  of which", f"at least {prepared_s:.0f} s to fetch and stage weights"
    if fault := figures.get("fault"):
        yield (
            "fault",
            f"{fault['kind']} of {' and '.join(fault['victims'])} at {fault['at_s']:.0f} s:"
            f" of {fault['streaming']:,} streams, {fault['interrupted']:,} interrupted and"
            f" {fault['lost']:,} lost; {fault['refused']:,} requests refused",
        )
        yield "  longest gap", f"{_listed(fault['longest_gap_ms'] or {})} ms"
        yield "  later ones", f"{_listed(fault['later_gap_ms'] or {})} ms"
        length = f"{fault['trouble_s']} s" if fault["recovered"] else "until the window's end"
        shares = " ".join(f"{share:.0%}" for share in fault["good_shares"])
        yield "  trouble", f"{length}; good in each 5 s: {shares}"
        if "took_s" in fault:
            untouched = f"{fault['untouched_stages']} stages kept their processes"
            yield "  command", f"took {fault['took_s']:.1f} s; {untouched}"
    for scene in figures.get("scenes", ()):
        yield from scene_lines(scene)
    if swap := figures.get("swap"):
        yield (
            "swap",
            f"{_percent(swap['good_share'])} good; misses: {_listed(swap['misses'])};"
            f" {swap['silence_s']:.1f} s of silence; {swap['lost']:,} streams lost",
        )
        yield "  first token", f"{_listed(swap['first_token_ms'] or {})} ms"
    for problem in figures.get("problems", ()):
        yield "status", f"after {problem['after_s']:.1f} s: {problem['text']}"
    if "moves" in figures:
        yield "moves", str(figures["moves"])
    if counted := figures.get("counted_gb"):
        yield "most GB held", _listed(counted, ",.1f")
    if usage := figures.get("usage"):
        complete = "complete" if usage["complete"] else "INCOMPLETE"
        yield "usage", f"{complete}; {'; '.join(usage['wrong']) or 'agrees with clients'}"
    if "start_s" in figures:
        size = _listed({name: figures[name] for name in ("rings", "stages", "hosts")})
        yield "cluster", f"{size}; serving after {figures['start_s']:.1f} s"
    if (slowed := figures.get("slowed", 1)) > 1:
        yield "slowed time", f"{slowed} times; cores and threads are as they would be at full speed"
    if idle := figures.get("idle"):
        yield "idle cores", _listed(idle["cores"], ".2f")
        yield "idle MiB", _listed(idle["memory_mib"])
        yield "commands", f"status {figures['status_s']:.2f} s, unload {figures['unload_s']:.2f} s"


def scene_lines(scene: Figures) -> Iterator[tuple[str, str]]:
    yield (
        scene["name"],
        f"{_percent(scene['good_share'])} good, {_percent(scene['later_good_share'])} of later"
        f" turns; {scene['good_tokens_per_s']:,.0f} of {scene['offered_tokens_per_s']:,.0f}"
        f" tokens/s a ring; {scene['sessions']:,} streams, {scene['lost']:,} lost",
    )
    lost_cache = f"{_percent(scene['lost_cache_share'])} lost their cache"
    yield "  misses", f"{_listed(scene['misses'])}; {lost_cache}"
    shares = " ".join(f"{100 * share:.0f}" for share in scene["good_shares"])
    yield "  each 5 s", f"{shares}; back over 90% after {scene['back_s']} s"
    if gaps := scene["met_gap_ms"]:
        hidden = f"{_percent(scene['hidden_share'])} within 2 s"
        yield "  streams met", f"{scene['met']:,}: {hidden}; {_listed(gaps)} ms"
    if gaps := scene["lost_both_gap_ms"]:
        yield "  and resumed", f"{scene['lost_both']:,}: {_listed(gaps)} ms"


def _costs(figures: Figures) -> Iterator[tuple[str, str]]:
    for name, key, form in (
        ("cores", "cores", ".2f"),
        ("top thread", "busiest_thread", ".2f"),
        ("CPU us a row", "cpu_us_per_row", ".1f"),
        ("MiB before", "memory_before_mib", ",.0f"),
        ("MiB", "memory_mib", ",.0f"),
    ):
        if key in figures:
            yield name, _listed(figures[key], form)
    if links := figures.get("links"):
        sent = _listed(links["sent_gbit_per_s"], ".2f")
        yield "Gbit/s sent", f"{sent}; {links['dropped_packets']:,} packets dropped"
    if machine := figures.get("machine"):
        yield "machine", f"{machine['busy']:.0%} busy, {machine['steal']:.1%} stolen"
        if machine["steal"] > STEAL_SHARE:
            yield "warning", "this virtual machine's host withheld much CPU time; take another run"
    client = figures["client"]
    lag_ms = client["lag_ms"]["p99"] if client["lag_ms"] else 0
    yield (
        "client",
        f"{client['processes']} processes on {client['cores']:.2f} cores,"
        f" the busiest {client['busiest_share']:.0%} busy; p99 lag {lag_ms:.1f} ms",
    )
    if client["busiest_share"] > BUSY_SHARE or lag_ms > LAG_MS:
        yield "warning", "the client was short of CPU; use more --processes or an idler machine"
    yield "answers", f"{figures['checked']:,} checked, {figures['wrong']:,} wrong"

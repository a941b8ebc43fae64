"""The gateway's Prometheus page. The names that routers read are vLLM's."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from typing import Any, get_args

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import CounterMetricFamily as Counters
from prometheus_client.core import GaugeMetricFamily as Gauges
from prometheus_client.core import HistogramMetricFamily as Histograms
from prometheus_client.core import Metric

from ringserve.gateway.core import Gateway
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView
from ringserve.gateway.tally import GenerationTally, ModelTally
from ringserve.protocol.fence import written_name
from ringserve.protocol.traffic import Ending
from ringserve.rows import BLOCK_ROWS

MODEL = "model_name"
OWN = "ringserve_gateway"
Kind = type[Counters | Gauges | Histograms]
Fields = Iterable[tuple[Kind, str, str, str]]
"""Each metric's kind, name and help, and the field of a tally that it shows."""

MODEL_FIELDS: Fields = (
    (Counters, "prompt_tokens", "Prompt tokens.", "prompt_tokens"),
    (Counters, "generation_tokens", "Answer tokens.", "generation_tokens"),
    (Counters, "prefix_cache_queries", "Prompt tokens looked up.", "prompt_tokens"),
    (Counters, "prefix_cache_hits", "Prompt tokens found cached.", "cached_tokens"),
    (Histograms, "time_to_first_token_seconds", "Arrival to first token.", "first_token_s"),
    (Histograms, "inter_token_latency_seconds", "Gaps between tokens.", "token_gap_s"),
    (Histograms, "request_time_per_output_token_seconds", "An answer's mean gap.", "mean_gap_s"),
    (Histograms, "request_decode_time_seconds", "First token to last.", "decode_s"),
    (Histograms, "e2e_request_latency_seconds", "Arrival to last token.", "request_s"),
    (Histograms, "request_prompt_tokens", "Lengths of prompts.", "prompt_length"),
    (Histograms, "request_generation_tokens", "Lengths of answers.", "answer_length"),
)
TENANT_FIELDS: Fields = (
    (Counters, "prompt_tokens", "Of whole answers.", "prompt_tokens"),
    (Counters, "generation_tokens", "Of whole answers.", "generation_tokens"),
    (Histograms, "first_token_seconds", "Of whole answers.", "first_token_s"),
    (Histograms, "mean_gap_seconds", "Of whole answers.", "mean_gap_s"),
)
GENERATION_FIELDS: Fields = (
    (Counters, "late_answers", "Missed a latency target.", "late"),
    (Histograms, "first_token_seconds", "Of answers.", "first_token_s"),
    (Histograms, "mean_gap_seconds", "Of answers.", "mean_gap_s"),
)


def render(
    core: Gateway, connections: int, held_bytes: int, tenant: str | None, grant: Grant | None = None
) -> bytes:
    """Leave out the lines of tenants other than `tenant`, and of models that `grant` lacks."""
    return generate_latest(_Page(core, connections, held_bytes, tenant, grant or Grant()))


class _Page:
    def __init__(
        self, core: Gateway, connections: int, held_bytes: int, tenant: str | None, grant: Grant
    ) -> None:
        self._core = core
        self._connections = connections
        self._held_bytes = held_bytes
        self._tenant = tenant
        self._grant = grant
        allowed = {name: each for name, each in core.tally.models.items() if grant.allows(name)}
        self._models = allowed or {"": ModelTally()}
        self._open = self._count(core.answers.requests.values())
        self._ringless = self._count(core.answers.waiting.values())
        self._flex = self._count(core.answers.requests.values(), flex=True)

    def _count(self, requests: Iterable[Request], *, flex: bool = False) -> Counter[str]:
        """Before the first assignment no name is known, and all count under the empty one."""
        models = (self._core.router.model_of(each) for each in requests if each.is_flex == flex)
        return Counter(model if model in self._core.tally.models else "" for model in models)

    def collect(self) -> Iterable[Metric]:
        yield from self._like_vllm()
        yield from self._own()
        yield from self._tenants()
        yield from self._rings()
        yield from self._generations()
        yield from PROCESS_COLLECTOR.collect()

    def _like_vllm(self) -> Iterator[Metric]:
        for name, text, gauge in (
            ("num_requests_running", "Requests in prefill or decode.", self._running),
            ("num_requests_waiting", "Requests in a queue.", self._queued),
            ("kv_cache_usage_perc", "The rings' mean cache use.", self._cache_used),
        ):
            yield self._gauge(f"vllm:{name}", text, gauge)
        by = [MODEL, "block_size", "num_gpu_blocks"]
        caches = {(model, BLOCK_ROWS, self._cache_blocks(model)): 1 for model in self._models}
        yield _family(Gauges, "vllm:cache_config_info", "The KV cache.", by, caches)
        tallies = {(model,): tally for model, tally in self._models.items()}
        yield from _families("vllm:", MODEL_FIELDS, [MODEL], tallies)
        ended: dict[tuple[str, str], int] = {}
        for model, tally in self._models.items():
            finished = {"stop": 0, "length": 0, **tally.finished, "abort": tally.cancelled}
            ended |= {(model, reason): count for reason, count in finished.items()}
        by = [MODEL, "finished_reason"]
        yield _family(Counters, "vllm:request_success", "Ended answers.", by, ended)

    def _running(self, model: str) -> int:
        return self._open[model] - self._queued(model)

    def _queued(self, model: str) -> int:
        """How many requests wait, here or at a head, and are in neither prefill nor decode.

        A head says only how many prompts it has queued, so with several gateways this may be high.
        """
        count = self._ringless[model]
        for view in self._views(model):
            if view.healthy and view.report.waiting:
                unanswered = sum(not (each.made or each.is_flex) for each in view.sessions.values())
                count += min(unanswered, view.report.waiting)
        return min(count, self._open[model])

    def _cache_used(self, model: str) -> float:
        used = [view.report.cache_used for view in self._views(model) if view.usable]
        return sum(used) / max(1, len(used))

    def _views(self, model: str) -> list[RingView]:
        return [view for view in self._core.rings.views.values() if view.generation.model == model]

    def _own(self) -> Iterator[Metric]:
        core, tally = self._core, self._core.tally
        yield self._gauge(f"{OWN}_healthy", "1 while some ring can answer.", core.serves)
        text = "Requests with no working ring."
        yield self._gauge(f"{OWN}_requests_without_ring", text, self._ringless.__getitem__)
        yield self._gauge(f"{OWN}_flex_requests", "Open flex requests.", self._flex.__getitem__)
        # These count the whole gateway, and dashboards select every series by a model's name.
        oldest = next(iter(self._models))
        for name, text, value in (
            ("connections", "Open HTTP connections.", self._connections),
            ("held_bytes", "Memory charged to requests.", self._held_bytes),
            ("lease_seconds", "How long it can admit requests with no loader.", core.lease_s),
        ):
            yield _family(Gauges, f"{OWN}_{name}", text, [MODEL], {(oldest,): value})
        for name, text, value in (
            ("replays", "Answers continued in a new session.", tally.replays),
            ("rings_left_early", "Silent rings left within their lease.", tally.rings_left_early),
            ("restarts", "Unsent answers begun again on another generation.", tally.restarts),
            ("stale_messages", "Tokens refused by the fence.", tally.stale_messages),
        ):
            yield _family(Counters, f"{OWN}_{name}", text, [MODEL], {(oldest,): value})
        text = "Later turns of conversations, by what became of their cache."
        models = self._models.items()
        turns = {(name, fate): n for name, each in models for fate, n in each.later_turns.items()}
        yield _family(Counters, f"{OWN}_later_turns", text, [MODEL, "cache"], turns)
        codes = {"overloaded": 0, "no_ring": 0, "stalled": 0, **tally.errors}
        errors = {(oldest, code): count for code, count in codes.items()}
        yield _family(Counters, f"{OWN}_errors", "Errors sent.", [MODEL, "code"], errors)

    def _tenants(self) -> Iterator[Metric]:
        def shown(series: Mapping[tuple[str, str], object]) -> dict[tuple[str, str], object]:
            return {key: each for key, each in series.items() if self._tenant in (None, key[0])}

        tally, text = self._core.tally, "Errors sent before any token."
        yield _family(Counters, f"{OWN}_refusals", text, ["tenant", "code"], shown(tally.refusals))
        by = ["tenant", "tier"]
        yield from _families(f"{OWN}_tenant_", TENANT_FIELDS, by, shown(tally.tenants))

    def _generations(self) -> Iterator[Metric]:
        name, by = f"{OWN}_generation_", ["generation"]
        # A series that begins at 0 lets a rate see its first increase.
        unused = {number: GenerationTally() for number in (0, *self._core.rings.generations)}
        tallies = (unused | self._core.tally.generations).items()
        ended = {(n, how): each.endings[how] for n, each in tallies for how in get_args(Ending)}
        yield _family(Counters, f"{name}requests", "Ended requests.", [*by, "result"], ended)
        yield from _families(name, GENERATION_FIELDS, by, {(n,): each for n, each in tallies if n})

    def _rings(self) -> Iterator[Metric]:
        # A ring that has moved or returned shares its lines with the one that it follows.
        lines: defaultdict[tuple[int, str], list[RingView]] = defaultdict(list)
        for view in self._core.rings.views.values():
            if self._grant.allows(view.generation.model):
                lines[view.id.generation, written_name(view.id.ring)].append(view)
        by = ["generation", "ring"]
        healthy = {key: any(view.healthy for view in views) for key, views in lines.items()}
        yield _family(Gauges, f"{OWN}_ring_healthy", "1 or 0.", by, healthy)
        sessions = {key: sum(len(view.sessions) for view in views) for key, views in lines.items()}
        yield _family(Gauges, f"{OWN}_ring_sessions", "Open now.", by, sessions)

    def _cache_blocks(self, model: str) -> int:
        views = (view for view in self._views(model) if view.usable)
        return sum(view.generation.limits.cache_rows // BLOCK_ROWS for view in views)

    def _gauge(self, name: str, text: str, value: Callable[[str], float]) -> Metric:
        return _family(Gauges, name, text, [MODEL], {(each,): value(each) for each in self._models})


def _families(
    prefix: str, fields: Fields, by: Sequence[str], tallies: Mapping[Any, object]
) -> Iterator[Metric]:
    for kind, name, text, field in fields:
        series = {labels: getattr(tally, field) for labels, tally in tallies.items()}
        yield _family(kind, prefix + name, text, by, series)


def _family(kind: Kind, name: str, text: str, by: Sequence[str], rows: Mapping[Any, Any]) -> Metric:
    """`rows` has a number or a `Histogram` for each tuple of labels."""
    family = kind(name, text, labels=by)
    for labels, value in rows.items():
        if isinstance(family, Histograms):
            bounds = [*(str(float(bound)) for bound in value.bounds), "+Inf"]
            buckets = list(zip(bounds, accumulate(value.counts), strict=True))
            family.add_metric([*map(str, labels)], buckets, value.total)
        else:
            family.add_metric([*map(str, labels)], value)
    return family

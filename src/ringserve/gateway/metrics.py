"""The gateway's Prometheus page. The names that routers read are vLLM's."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)

from ringserve.gateway.core import Gateway
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView
from ringserve.gateway.tally import GenerationTally, Histogram, ModelTally
from ringserve.protocol.fence import written_name
from ringserve.protocol.traffic import Ending
from ringserve.rows import BLOCK_ROWS

MODEL = "model_name"


def render(core: Gateway, connections: int, held_bytes: int, tenant: str | None) -> bytes:
    """With a `tenant`, leave out the lines that name any other."""
    return generate_latest(_Page(core, connections, held_bytes, tenant))


class _Page:
    def __init__(
        self, core: Gateway, connections: int, held_bytes: int, tenant: str | None
    ) -> None:
        self._core = core
        self._connections = connections
        self._held_bytes = held_bytes
        self._tenant = tenant
        self._models = core.tally.models or {"": ModelTally()}
        self._open = self._count(core.answers.requests.values())
        self._ringless = self._count(core.answers.waiting.values())
        self._flex = self._count(core.answers.requests.values(), flex=True)

    def _count(self, requests: Iterable[Request], *, flex: bool = False) -> Counter[str]:
        """Before the first assignment no name is known, and all count under the empty one."""
        models = (self._core.router.model_of(each) for each in requests if each.is_flex == flex)
        return Counter(model if model in self._models else "" for model in models)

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
        yield self._cache_config()
        for name, text, field in (
            ("prompt_tokens", "Prompt tokens.", "prompt_tokens"),
            ("generation_tokens", "Answer tokens.", "generation_tokens"),
            ("prefix_cache_queries", "Prompt tokens looked up.", "prompt_tokens"),
            ("prefix_cache_hits", "Prompt tokens found cached.", "cached_tokens"),
        ):
            counter = CounterMetricFamily(f"vllm:{name}", text, labels=[MODEL])
            for model, tally in self._models.items():
                counter.add_metric([model], getattr(tally, field))
            yield counter
        by = [MODEL, "finished_reason"]
        ended = CounterMetricFamily("vllm:request_success", "Ended answers.", labels=by)
        for model, tally in self._models.items():
            finished = {"stop": 0, "length": 0, **tally.finished, "abort": tally.cancelled}
            for reason, count in finished.items():
                ended.add_metric([model, reason], count)
        yield ended
        for name, text, field in (
            ("time_to_first_token_seconds", "Arrival to first token.", "first_token_s"),
            ("inter_token_latency_seconds", "Gaps between tokens.", "token_gap_s"),
            ("request_time_per_output_token_seconds", "An answer's mean gap.", "mean_gap_s"),
            ("request_decode_time_seconds", "First token to last.", "decode_s"),
            ("e2e_request_latency_seconds", "Arrival to last token.", "request_s"),
            ("request_prompt_tokens", "Lengths of prompts.", "prompt_length"),
            ("request_generation_tokens", "Lengths of answers.", "answer_length"),
        ):
            histogram = HistogramMetricFamily(f"vllm:{name}", text, labels=[MODEL])
            for model, tally in self._models.items():
                _add_histogram(histogram, [model], getattr(tally, field))
            yield histogram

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
        core = self._core
        tally = core.tally
        own = "ringserve_gateway"
        yield self._gauge(f"{own}_healthy", "1 while some ring can answer.", core.serves)
        text = "Requests with no working ring."
        yield self._gauge(f"{own}_requests_without_ring", text, self._ringless.__getitem__)
        yield self._gauge(f"{own}_flex_requests", "Open flex requests.", self._flex.__getitem__)
        # These count the whole gateway, and dashboards select every series by a model's name.
        oldest = next(iter(self._models))
        for name, text, value in (
            ("connections", "Open HTTP connections.", self._connections),
            ("held_bytes", "Memory charged to requests.", self._held_bytes),
            ("lease_seconds", "How long it can admit requests with no loader.", core.lease_s),
        ):
            gauge = GaugeMetricFamily(f"{own}_{name}", text, labels=[MODEL])
            gauge.add_metric([oldest], value)
            yield gauge
        for name, text, value in (
            ("replays", "Answers continued in a new session.", tally.replays),
            ("rings_left_early", "Silent rings left within their lease.", tally.rings_left_early),
            ("restarts", "Unsent answers begun again on another generation.", tally.restarts),
            ("stale_messages", "Tokens refused by the fence.", tally.stale_messages),
        ):
            counter = CounterMetricFamily(f"{own}_{name}", text, labels=[MODEL])
            counter.add_metric([oldest], value)
            yield counter
        text = "Later turns of conversations, by what became of their cache."
        turns = CounterMetricFamily(f"{own}_later_turns", text, labels=[MODEL, "cache"])
        for model, counts in self._models.items():
            for fate, count in counts.later_turns.items():
                turns.add_metric([model, fate], count)
        yield turns
        errors = CounterMetricFamily(f"{own}_errors", "Errors sent.", labels=[MODEL, "code"])
        for code, count in {"overloaded": 0, "no_ring": 0, "stalled": 0, **tally.errors}.items():
            errors.add_metric([oldest, code], count)
        yield errors
        refusals = CounterMetricFamily(
            "ringserve_gateway_refusals", "Errors sent before any token.", labels=("tenant", "code")
        )
        for (tenant, code), count in tally.refusals.items():
            if self._tenant in (None, tenant):
                refusals.add_metric((tenant, code), count)
        yield refusals

    def _tenants(self) -> Iterator[Metric]:
        name, by, text = "ringserve_gateway_tenant", ("tenant", "tier"), "Of whole answers."
        prompts = CounterMetricFamily(f"{name}_prompt_tokens", text, labels=by)
        answers = CounterMetricFamily(f"{name}_generation_tokens", text, labels=by)
        first = HistogramMetricFamily(f"{name}_first_token_seconds", text, labels=by)
        gap = HistogramMetricFamily(f"{name}_mean_gap_seconds", text, labels=by)
        for labels, tally in self._core.tally.tenants.items():
            if self._tenant in (None, labels[0]):
                prompts.add_metric(labels, tally.prompt_tokens)
                answers.add_metric(labels, tally.generation_tokens)
                _add_histogram(first, [*labels], tally.first_token_s)
                _add_histogram(gap, [*labels], tally.mean_gap_s)
        yield from (prompts, answers, first, gap)

    def _cache_config(self) -> Metric:
        labels = [MODEL, "block_size", "num_gpu_blocks"]
        family = GaugeMetricFamily("vllm:cache_config_info", "The KV cache.", labels=labels)
        for model in self._models:
            views = (view for view in self._views(model) if view.usable)
            blocks = sum(view.generation.limits.cache_rows // BLOCK_ROWS for view in views)
            family.add_metric([model, str(BLOCK_ROWS), str(blocks)], 1)
        return family

    def _generations(self) -> Iterator[Metric]:
        name = "ringserve_gateway_generation"
        by = ["generation"]
        ended = CounterMetricFamily(f"{name}_requests", "Ended requests.", labels=[*by, "result"])
        late = CounterMetricFamily(f"{name}_late_answers", "Missed a latency target.", labels=by)
        first = HistogramMetricFamily(f"{name}_first_token_seconds", "Of answers.", labels=by)
        gap = HistogramMetricFamily(f"{name}_mean_gap_seconds", "Of answers.", labels=by)
        # A series that begins at 0 lets a rate see its first increase.
        unused = {number: GenerationTally() for number in (0, *self._core.rings.generations)}
        for number, tally in (unused | self._core.tally.generations).items():
            for ending in get_args(Ending):
                ended.add_metric([str(number), ending], tally.endings[ending])
            if number:
                late.add_metric([str(number)], tally.late)
                _add_histogram(first, [str(number)], tally.first_token_s)
                _add_histogram(gap, [str(number)], tally.mean_gap_s)
        yield from (ended, late, first, gap)

    def _rings(self) -> Iterator[Metric]:
        labels = ("generation", "ring")
        healthy = GaugeMetricFamily("ringserve_gateway_ring_healthy", "1 or 0.", labels=labels)
        sessions = GaugeMetricFamily("ringserve_gateway_ring_sessions", "Open now.", labels=labels)
        # A ring that has moved or returned shares its lines with the one that it follows.
        lines: defaultdict[tuple[str, str], list[RingView]] = defaultdict(list)
        for view in self._core.rings.views.values():
            lines[str(view.id.generation), written_name(view.id.ring)].append(view)
        for values, views in lines.items():
            healthy.add_metric(values, any(view.healthy for view in views))
            sessions.add_metric(values, sum(len(view.sessions) for view in views))
        yield from (healthy, sessions)

    def _gauge(self, name: str, text: str, value: Callable[[str], float]) -> Metric:
        family = GaugeMetricFamily(name, text, labels=[MODEL])
        for model in self._models:
            family.add_metric([model], value(model))
        return family


def _add_histogram(family: HistogramMetricFamily, labels: list[str], histogram: Histogram) -> None:
    bounds = [*(str(float(bound)) for bound in histogram.bounds), "+Inf"]
    buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
    family.add_metric(labels, buckets, histogram.total)

"""The gateway's Prometheus page. The names that routers read are vLLM's."""

from collections.abc import Iterable, Iterator, Mapping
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
from ringserve.gateway.tally import GenerationTally, Histogram
from ringserve.protocol.traffic import Ending
from ringserve.rows import BLOCK_ROWS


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
        self._labels = {"model_name": next(reversed(core.rings.models), "")}

    def collect(self) -> Iterable[Metric]:
        yield from self._like_vllm()
        yield from self._own()
        yield from self._rings()
        yield from self._generations()
        yield from PROCESS_COLLECTOR.collect()

    def _like_vllm(self) -> Iterator[Metric]:
        tally = self._core.tally
        waiting = self._core.answers.queued()
        running = len(self._core.answers.requests) - waiting
        used = [view.report.cache_used for view in self._core.rings.views.values() if view.usable]
        for name, text, value in (
            ("num_requests_running", "Requests in prefill or decode.", running),
            ("num_requests_waiting", "Requests in a queue.", waiting),
            ("kv_cache_usage_perc", "The rings' mean cache use.", sum(used) / max(1, len(used))),
        ):
            yield self._gauge(f"vllm:{name}", text, value)
        yield self._cache_config()
        for name, text, value in (
            ("prompt_tokens", "Prompt tokens.", tally.prompt_tokens),
            ("generation_tokens", "Answer tokens.", tally.generation_tokens),
            ("prefix_cache_queries", "Prompt tokens looked up.", tally.prompt_tokens),
            ("prefix_cache_hits", "Prompt tokens found cached.", tally.cached_tokens),
        ):
            yield self._counter(f"vllm:{name}", text, value)
        finished = {"stop": 0, "length": 0, **tally.finished, "abort": tally.cancelled}
        yield self._counters("vllm:request_success", "Ended answers.", "finished_reason", finished)
        for name, text, histogram in (
            ("time_to_first_token_seconds", "Arrival to first token.", tally.first_token_s),
            ("inter_token_latency_seconds", "Gaps between tokens.", tally.token_gap_s),
            ("request_time_per_output_token_seconds", "An answer's mean gap.", tally.mean_gap_s),
            ("request_decode_time_seconds", "First token to last.", tally.decode_s),
            ("e2e_request_latency_seconds", "Arrival to last token.", tally.request_s),
            ("request_prompt_tokens", "Lengths of prompts.", tally.prompt_length),
            ("request_generation_tokens", "Lengths of answers.", tally.answer_length),
        ):
            yield self._histogram(f"vllm:{name}", text, histogram)

    def _own(self) -> Iterator[Metric]:
        core = self._core
        tally = core.tally
        for name, text, value in (
            ("healthy", "1 while some ring can answer.", int(core.healthy)),
            ("connections", "Open HTTP connections.", self._connections),
            ("held_bytes", "Memory charged to requests.", self._held_bytes),
            ("requests_without_ring", "Requests with no working ring.", len(core.answers.waiting)),
        ):
            yield self._gauge(f"ringserve_gateway_{name}", text, value)
        for name, text, value in (
            ("replays", "Answers continued in a new session.", tally.replays),
            ("restarts", "Unsent answers begun again on another generation.", tally.restarts),
            ("warmed_rows", "Rows computed to warm a new generation's cache.", core.warming.rows),
            ("stale_messages", "Tokens refused by the fence.", tally.stale_messages),
        ):
            yield self._counter(f"ringserve_gateway_{name}", text, value)
        errors = {"overloaded": 0, "no_ring": 0, "stalled": 0, **tally.errors}
        yield self._counters("ringserve_gateway_errors", "Errors sent.", "code", errors)
        refusals = CounterMetricFamily(
            "ringserve_gateway_refusals", "Errors sent before any token.", labels=("tenant", "code")
        )
        for (tenant, code), count in tally.refusals.items():
            if self._tenant in (None, tenant):
                refusals.add_metric((tenant, code), count)
        yield refusals

    def _cache_config(self) -> Metric:
        views = [view for view in self._core.rings.views.values() if view.usable]
        blocks = sum(view.generation.limits.cache_rows // BLOCK_ROWS for view in views)
        labels = {"block_size": str(BLOCK_ROWS), "num_gpu_blocks": str(blocks)}
        family = GaugeMetricFamily("vllm:cache_config_info", "The KV cache.", labels=list(labels))
        family.add_metric(list(labels.values()), 1)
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
        for view in self._core.rings.views.values():
            values = str(view.id.generation), view.id.ring
            healthy.add_metric(values, view.healthy)
            sessions.add_metric(values, len(view.sessions))
        yield from (healthy, sessions)

    def _gauge(self, name: str, text: str, value: float) -> Metric:
        family = GaugeMetricFamily(name, text, labels=list(self._labels))
        family.add_metric(list(self._labels.values()), value)
        return family

    def _counter(self, name: str, text: str, value: float) -> Metric:
        family = CounterMetricFamily(name, text, labels=list(self._labels))
        family.add_metric(list(self._labels.values()), value)
        return family

    def _counters(self, name: str, text: str, label: str, values: Mapping[str, int]) -> Metric:
        family = CounterMetricFamily(name, text, labels=[*self._labels, label])
        for key, value in values.items():
            family.add_metric([*self._labels.values(), key], value)
        return family

    def _histogram(self, name: str, text: str, histogram: Histogram) -> Metric:
        family = HistogramMetricFamily(name, text, labels=list(self._labels))
        _add_histogram(family, list(self._labels.values()), histogram)
        return family


def _add_histogram(family: HistogramMetricFamily, labels: list[str], histogram: Histogram) -> None:
    bounds = [*(str(float(bound)) for bound in histogram.bounds), "+Inf"]
    buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
    family.add_metric(labels, buckets, histogram.total)

"""The gateway's Prometheus page. The names that routers read are vLLM's."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)

from ringserve.gateway.core import Gateway
from ringserve.gateway.tally import Histogram


def render(core: Gateway, connections: int, held_bytes: int) -> bytes:
    return generate_latest(_Page(core, connections, held_bytes))


class _Page:
    def __init__(self, core: Gateway, connections: int, held_bytes: int) -> None:
        self._core, self._connections, self._held_bytes = core, connections, held_bytes
        self._labels = {"model_name": next(reversed(core.rings.models), "")}

    def collect(self) -> Iterable[Metric]:
        yield from self._like_vllm()
        yield from self._own()
        yield from self._rings()
        yield from PROCESS_COLLECTOR.collect()

    def _like_vllm(self) -> Iterator[Metric]:
        tally, requests = self._core.tally, self._core.answers.requests.values()
        running = sum(1 for request in requests if request.made)
        used = [view.report.cache_used for view in self._core.rings.views.values() if view.usable]
        for name, text, value in (
            ("num_requests_running", "Requests that have had a token.", running),
            ("num_requests_waiting", "Requests that have had none.", len(requests) - running),
            ("kv_cache_usage_perc", "The rings' mean cache use.", sum(used) / max(1, len(used))),
        ):
            yield self._gauge(f"vllm:{name}", text, value)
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
        core, tally = self._core, self._core.tally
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
            ("stale_messages", "Tokens refused by the fence.", tally.stale_messages),
        ):
            yield self._counter(f"ringserve_gateway_{name}", text, value)
        errors = {"overloaded": 0, "no_ring": 0, "stalled": 0, **tally.errors}
        yield self._counters("ringserve_gateway_errors", "Errors sent.", "code", errors)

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
        bounds = [*(str(float(bound)) for bound in histogram.bounds), "+Inf"]
        buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
        family.add_metric(list(self._labels.values()), buckets, histogram.total)
        return family

"""The gateway's Prometheus page. The names that routers read are vLLM's."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Any, get_args

from ringserve.gateway.core import Gateway
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import RingView
from ringserve.gateway.tally import GenerationTally, ModelTally
from ringserve.protocol.fence import written_name
from ringserve.protocol.traffic import Ending
from ringserve.rows import BLOCK_ROWS
from ringserve.system.metrics import Counters, Gauges, Histograms, Kind, Metric, family, page

MODEL = "model_name"
OWN = "ringserve_gateway"
MAX_TENANTS = 1000
"""A page has the lines of so many tenants, the most recently active. All are still counted."""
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
    lines = _Lines(core, grant or Grant())
    own = *lines.own(connections, held_bytes), *lines.tenants(tenant)
    return page([*lines.like_vllm(), *own, *lines.rings(), *lines.generations()])


class _Lines:
    def __init__(self, core: Gateway, grant: Grant) -> None:
        self._core = core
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

    def like_vllm(self) -> Iterator[Metric]:
        for name, text, gauge in (
            ("num_requests_running", "Requests in prefill or decode.", self._running),
            ("num_requests_waiting", "Requests in a queue.", self._queued),
            ("kv_cache_usage_perc", "The rings' mean cache use.", self._cache_used),
        ):
            yield self._gauge(f"vllm:{name}", text, gauge)
        by = [MODEL, "block_size", "num_gpu_blocks"]
        caches = {(model, BLOCK_ROWS, self._cache_blocks(model)): 1 for model in self._models}
        yield family(Gauges, "vllm:cache_config_info", "The KV cache.", by, caches)
        tallies = {(model,): tally for model, tally in self._models.items()}
        yield from _families("vllm:", MODEL_FIELDS, [MODEL], tallies)
        ended: dict[tuple[str, str], int] = {}
        for model, tally in self._models.items():
            finished = {"stop": 0, "length": 0, **tally.finished, "abort": tally.cancelled}
            ended |= {(model, reason): count for reason, count in finished.items()}
        by = [MODEL, "finished_reason"]
        yield family(Counters, "vllm:request_success", "Ended answers.", by, ended)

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

    def own(self, connections: int, held_bytes: int) -> Iterator[Metric]:
        core, tally = self._core, self._core.tally
        yield self._gauge(f"{OWN}_healthy", "1 while some ring can answer.", core.serves)
        text = "Requests with no working ring."
        yield self._gauge(f"{OWN}_requests_without_ring", text, self._ringless.__getitem__)
        yield self._gauge(f"{OWN}_flex_requests", "Open flex requests.", self._flex.__getitem__)
        # These count the whole gateway, and dashboards select every series by a model's name.
        oldest = next(iter(self._models))
        for name, text, value in (
            ("connections", "Open HTTP connections.", connections),
            ("held_bytes", "Memory charged to requests.", held_bytes),
            ("lease_seconds", "How long it can admit requests with no loader.", core.lease_s),
        ):
            yield family(Gauges, f"{OWN}_{name}", text, [MODEL], {(oldest,): value})
        for name, text, value in (
            ("replays", "Answers continued in a new session.", tally.replays),
            ("rings_left_early", "Silent rings left within their lease.", tally.rings_left_early),
            ("restarts", "Unsent answers begun again on another generation.", tally.restarts),
            ("stale_messages", "Tokens refused by the fence.", tally.stale_messages),
        ):
            yield family(Counters, f"{OWN}_{name}", text, [MODEL], {(oldest,): value})
        text = "Later turns of conversations, by what became of their cache."
        models = self._models.items()
        turns = {(name, fate): n for name, each in models for fate, n in each.later_turns.items()}
        yield family(Counters, f"{OWN}_later_turns", text, [MODEL, "cache"], turns)
        codes = {"overloaded": 0, "no_ring": 0, "stalled": 0, **tally.errors}
        errors = {(oldest, code): count for code, count in codes.items()}
        yield family(Counters, f"{OWN}_errors", "Errors sent.", [MODEL, "code"], errors)

    def tenants(self, only: str | None) -> Iterator[Metric]:
        tallies, text = self._core.tally.tenants, "Errors sent before any token."
        names = islice(reversed(tallies), MAX_TENANTS) if only is None else [only]
        shown = [(name, tallies[name]) for name in names if name in tallies]
        refusals = {(name, code): n for name, each in shown for code, n in each.refusals.items()}
        yield family(Counters, f"{OWN}_refusals", text, ["tenant", "code"], refusals)
        tiers = {(name, tier): own for name, each in shown for tier, own in each.tiers.items()}
        yield from _families(f"{OWN}_tenant_", TENANT_FIELDS, ["tenant", "tier"], tiers)
        omitted = {(): len(tallies) - len(shown)} if only is None else {}
        yield family(Gauges, f"{OWN}_tenants_omitted", "Tenants with no lines here.", [], omitted)

    def generations(self) -> Iterator[Metric]:
        name, by = f"{OWN}_generation_", ["generation"]
        # A series that begins at 0 lets a rate see its first increase.
        unused = {number: GenerationTally() for number in (0, *self._core.rings.generations)}
        models = self._core.tally.generation_models
        tallies = [
            (number, each)
            for number, each in (unused | self._core.tally.generations).items()
            if not number or self._grant.allows(models.get(number, ""))
        ]
        ended = {(n, how): each.endings[how] for n, each in tallies for how in get_args(Ending)}
        yield family(Counters, f"{name}requests", "Ended requests.", [*by, "result"], ended)
        yield from _families(name, GENERATION_FIELDS, by, {(n,): each for n, each in tallies if n})

    def rings(self) -> Iterator[Metric]:
        # A ring that has moved or returned shares its lines with the one that it follows.
        lines: defaultdict[tuple[int, str], list[RingView]] = defaultdict(list)
        for view in self._core.rings.views.values():
            if self._grant.allows(view.generation.model):
                lines[view.id.generation, written_name(view.id.ring)].append(view)
        by = ["generation", "ring"]
        healthy = {key: any(view.healthy for view in views) for key, views in lines.items()}
        yield family(Gauges, f"{OWN}_ring_healthy", "1 or 0.", by, healthy)
        sessions = {key: sum(len(view.sessions) for view in views) for key, views in lines.items()}
        yield family(Gauges, f"{OWN}_ring_sessions", "Open now.", by, sessions)

    def _cache_blocks(self, model: str) -> int:
        views = (view for view in self._views(model) if view.usable)
        return sum(view.generation.limits.cache_rows // BLOCK_ROWS for view in views)

    def _gauge(self, name: str, text: str, value: Callable[[str], float]) -> Metric:
        return family(Gauges, name, text, [MODEL], {(each,): value(each) for each in self._models})


def _families(
    prefix: str, fields: Fields, by: Sequence[str], tallies: Mapping[Any, object]
) -> Iterator[Metric]:
    for kind, name, text, field in fields:
        series = {labels: getattr(tally, field) for labels, tally in tallies.items()}
        yield family(kind, prefix + name, text, by, series)

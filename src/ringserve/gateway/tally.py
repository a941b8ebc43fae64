"""Counts of what a gateway has done. They are plain numbers, because every token touches them."""

from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.response import finish_reason
from ringserve.gateway.requests import Draft, Request
from ringserve.gateway.rings import Rings
from ringserve.protocol.traffic import Ending, RecentTraffic, TenantRow
from ringserve.rows import BLOCK_ROWS

SECONDS = (0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2, 3, 5, 10, 20, 40, 80, 160, 640)
TOKENS = (1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 20_000, 50_000)
CACHE_FATES = [
    "kept",
    "evicted",
    "queue",
    "token_gap",
    "slow_stage",
    "ring_gone",
    "retried",
    "unknown",
]
"""What became of a later turn's cache."""
MAX_GENERATIONS = 16
"""The counts of the last to end are kept, so that each can be compared with its successor."""


class Histogram:
    __slots__ = ("bounds", "counts", "total")

    def __init__(self, bounds: tuple[float, ...] = SECONDS) -> None:
        self.bounds = bounds
        self.counts = [0] * (len(bounds) + 1)
        self.total = 0.0

    def observe(self, value: float) -> None:
        self.counts[bisect_left(self.bounds, value)] += 1
        self.total += value


@dataclass(slots=True)
class GenerationTally:
    endings: Counter[Ending] = field(default_factory=Counter)
    late: int = 0
    """Completed answers that missed a latency target."""
    first_token_s: Histogram = field(default_factory=Histogram)
    mean_gap_s: Histogram = field(default_factory=Histogram)


@dataclass(slots=True)
class ModelTally:
    prompt_tokens: int = 0
    cached_tokens: int = 0
    generation_tokens: int = 0
    cancelled: int = 0
    later_turns: Counter[str] = field(
        default_factory=lambda: Counter(dict.fromkeys(CACHE_FATES, 0))
    )
    finished: Counter[str] = field(default_factory=Counter)
    """By finish reason."""
    first_token_s: Histogram = field(default_factory=Histogram)
    token_gap_s: Histogram = field(default_factory=Histogram)
    mean_gap_s: Histogram = field(default_factory=Histogram)
    decode_s: Histogram = field(default_factory=Histogram)
    request_s: Histogram = field(default_factory=Histogram)
    prompt_length: Histogram = field(default_factory=lambda: Histogram(TOKENS))
    answer_length: Histogram = field(default_factory=lambda: Histogram(TOKENS))

    def time_choice(self, now: float, draft: Draft, choice: int) -> None:
        """A gap is between two tokens of one choice."""
        if choice in draft.chosen_at:
            self.token_gap_s.observe(now - draft.chosen_at[choice])
        draft.chosen_at[choice] = now


@dataclass(slots=True)
class TenantTally:
    """Of whole answers in one tier. The buckets are few, since tenants may be many."""

    prompt_tokens: int = 0
    generation_tokens: int = 0
    first_token_s: Histogram = field(default_factory=lambda: Histogram((0.5, 2, 10, 60)))
    mean_gap_s: Histogram = field(default_factory=lambda: Histogram((0.1, 0.2, 0.5)))


@dataclass(slots=True)
class TenantTallies:
    tiers: defaultdict[str, TenantTally] = field(default_factory=lambda: defaultdict(TenantTally))
    refusals: Counter[str] = field(default_factory=Counter)
    """By error code."""


@dataclass(slots=True)
class Tally:
    """Flex work counts only by tenant, so that it is no load and fires no alert."""

    replays: int = 0
    rings_left_early: int = 0
    restarts: int = 0
    stale_messages: int = 0
    errors: Counter[str] = field(default_factory=Counter)
    """By error code."""
    tenants: dict[str, TenantTallies] = field(default_factory=dict)
    """The one whose counts have changed most recently is last."""
    models: dict[str, ModelTally] = field(default_factory=dict)
    generations: defaultdict[int, GenerationTally] = field(
        default_factory=lambda: defaultdict(GenerationTally)
    )
    """Generation 0 has the requests that ended before they had one."""
    generation_models: dict[int, str] = field(default_factory=dict)
    recent: RecentTraffic = field(default_factory=RecentTraffic)

    def follow(self, now: float, rings: Rings) -> None:
        """Count for the models that are in force, and forget generations that ended long ago."""
        names = (*rings.names, *(each.model for each in rings.generations.values()))
        self.models = {name: self.of_model(name) for name in names}
        in_force = {number: each.model for number, each in rings.generations.items()}
        self.recent.follow(now, in_force)
        ended = sorted(self.generations.keys() - rings.generations.keys() - {0})
        for number in ended[:-MAX_GENERATIONS]:
            del self.generations[number]
        kept = {n: name for n, name in self.generation_models.items() if n in self.generations}
        self.generation_models = kept | in_force

    def _of_tenant(self, name: str) -> TenantTallies:
        tallies = self.tenants.pop(name) if name in self.tenants else TenantTallies()
        self.tenants[name] = tallies
        return tallies

    def of_model(self, model: str) -> ModelTally:
        """A name that only a client has used is counted nowhere."""
        return self.models.get(model) or ModelTally()

    def first_token(self, now: float, request: Request, draft: Draft) -> None:
        if not request.arrival.position:
            self.recent.answers.append(TenantRow.of(request.who, read=len(draft.prompt.tokens)))
        if request.is_flex:
            return
        self.recent.began(request.arrived_at, draft.generation.number)
        if request.arrival.position:
            return  # The gateway that began the stream has counted it.
        model = self.of_model(draft.generation.model)
        model.first_token_s.observe(now - request.arrived_at)
        model.prompt_tokens += len(draft.prompt.tokens)
        model.cached_tokens += draft.cached_tokens
        if request.conversation.earlier_rows:
            model.later_turns[_cache_fate(request, draft)] += 1

    def completed(self, now: float, request: Request, draft: Draft) -> None:
        made = draft.mean_length
        prompt_tokens = len(draft.prompt.tokens)
        first_token_s = draft.first_token_at - request.arrived_at
        decode_s = now - draft.first_token_at
        position = request.arrival.position
        mean_gap_s = draft.mean_gap_s(now, position.end if position else 0)
        row = TenantRow(*request.who, 1, 0, 0, first_token_s, mean_gap_s)
        self.recent.answers.append(row)
        tenant = self._of_tenant(row.tenant).tiers[row.tier]
        tenant.prompt_tokens += prompt_tokens
        tenant.generation_tokens += draft.completion_tokens
        tenant.first_token_s.observe(first_token_s)
        tenant.mean_gap_s.observe(mean_gap_s)
        if request.is_flex:
            return
        model = self.of_model(draft.generation.model)
        model.finished[finish_reason(draft.finish)] += 1
        model.request_s.observe(now - request.arrived_at)
        model.decode_s.observe(decode_s)
        model.mean_gap_s.observe(mean_gap_s)
        model.prompt_length.observe(prompt_tokens)
        model.answer_length.observe(made)

        limits = draft.generation.limits
        target_s = limits.first_token_s + limits.first_token_row_ms * prompt_tokens / 1000
        late = first_token_s > target_s or mean_gap_s > limits.token_gap_s
        tally = self.generations[draft.generation.number]
        tally.endings["completed"] += 1
        tally.late += late
        tally.first_token_s.observe(first_token_s)
        tally.mean_gap_s.observe(mean_gap_s)
        self.recent.completed(
            now, draft.generation.number, first_token_s, mean_gap_s, late=late, decode_s=decode_s
        )

    def hung_up(self, now: float, model: str, generation: int) -> None:
        self.of_model(model).cancelled += 1
        self._ended(now, generation, "cancelled")

    def refused(
        self, now: float, generation: int, tenant: str, error: ApiError, *, flex: bool = False
    ) -> None:
        """An error was sent in place of an answer. A client's mistake is no generation's fault."""
        self._of_tenant(tenant).refusals[error.code] += 1
        if flex:
            return
        self.errors[error.code] += 1
        if error.status == 429 or (error.status >= 500 and error.code != "not_implemented"):
            self._ended(now, generation, "refused", error.code)

    def cut(self, now: float, generation: int, error: ApiError) -> None:
        self.errors[error.code] += 1
        self._ended(now, generation, "cut", error.code)

    def _ended(self, now: float, generation: int, ending: Ending, code: str = "") -> None:
        self.generations[generation].endings[ending] += 1
        self.recent.ended(now, generation, ending, code)


def _cache_fate(request: Request, draft: Draft) -> str:
    cause = request.away_from_cache
    # The length of the earlier turns is a guess, and any ring may hold their system prompt.
    has_found = draft.cached_tokens + BLOCK_ROWS >= request.conversation.earlier_rows / 2
    if has_found and cause in ("", "unknown"):
        return "kept"
    return cause or ("retried" if request.refusals or request.attempts > 1 else "evicted")

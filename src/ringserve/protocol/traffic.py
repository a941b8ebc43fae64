"""How requests have lately ended at a gateway, by generation and by tenant. It has no I/O.

- Counts and histograms add up across gateways. Percentiles would not, so the loader takes those.
- Problems come from the short window, so that they show and clear within seconds. A canary is
  judged by the long one, which holds enough of its few requests.
- A model's long windows begin no earlier than its newest generation's first request, so that its
  generations are compared over the same time.
- A canary may slow the generation that it shares hosts with. So each generation has a baseline: the
  part of its long window in which it was alone, taken when the next generation comes into force.
  An answer was alone only if it was so from its arrival.
- A tenant's tokens count when they are made, however long their answer lasts and however it ends.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from copy import copy
from typing import Literal, NamedTuple

from msgspec import Struct, field

SLICE_S = 2
SHORT_S = 10
LONG_S = 300
TENANTS_S = 60
TENANTS_REPORTED = 20
"""Of each tier, by each gateway. With more at once, a tenant's counts may be too low."""
LIMITED_REPORTED = 5
BIN_RATIO = 1.05
"""Each bin of a histogram is this much wider than the one before."""

Ending = Literal["completed", "cancelled", "refused", "cut"]
"""`refused`: an error of the cluster's before any token. `cut`: one after a token."""


class Window(Struct):
    endings: dict[str, int] = field(default_factory=Counter)
    """By `Ending`, and under `late` the completed ones that missed a latency aim."""
    errors: dict[str, int] = field(default_factory=Counter)
    """By ending and error code, such as `refused overloaded`."""
    first_token: dict[int, int] = field(default_factory=Counter)
    token_gap: dict[int, int] = field(default_factory=Counter)


class Traffic(Struct, frozen=True):
    generation: int
    """0 for requests that were refused before they had one."""
    short: Window
    long: Window
    long_s: float = LONG_S
    before: Window = field(default_factory=Window)
    """Its baseline."""


class TenantRow(Struct):
    """A tenant's traffic in one tier, in the last `TENANTS_S`. Times are whole answers' means."""

    tenant: str
    tier: str
    completed: int
    prompt_tokens: int
    completion_tokens: int
    first_token_s: float
    token_gap_s: float

    @classmethod
    def of(cls, who: tuple[str, str], *, read: int = 0, made: int = 0) -> "TenantRow":
        return cls(*who, 0, read, made, 0, 0)

    def add(self, other: "TenantRow") -> None:
        self.completed += other.completed
        self.prompt_tokens += other.prompt_tokens
        self.completion_tokens += other.completion_tokens
        share = other.completed / max(1, self.completed)
        self.first_token_s += share * (other.first_token_s - self.first_token_s)
        if other.token_gap_s:  # Answers of one token have none.
            share = share if self.token_gap_s else 1
            self.token_gap_s += share * (other.token_gap_s - self.token_gap_s)


def busiest(rows: Iterable[TenantRow], most: int = TENANTS_REPORTED) -> tuple[TenantRow, ...]:
    """Add up each tenant's rows, and keep those of each tier that have the most tokens."""
    tiers: defaultdict[str, dict[str, TenantRow]] = defaultdict(dict)
    for row in rows:
        if total := tiers[row.tier].get(row.tenant):
            total.add(row)
        else:
            tiers[row.tier][row.tenant] = copy(row)
    ranked = (
        sorted(totals.values(), key=lambda row: -row.prompt_tokens - row.completion_tokens)
        for _, totals in sorted(tiers.items())
    )
    return tuple(row for tier in ranked for row in tier[:most])


class Figures(NamedTuple):
    """The fields of a `GatewayStatus`."""

    traffic: tuple[Traffic, ...]
    tenants: tuple[TenantRow, ...]
    limited: dict[str, int]


class RecentTraffic:
    def __init__(self) -> None:
        self._slices: defaultdict[tuple[int, int, bool], Window] = defaultdict(Window)
        """By generation, slice of time, and whether their model had no other generation."""
        self._before: dict[int, Window] = {}
        self._in_force = Counter[str]()
        self._alone_since_s: dict[str, float] = {}
        """By model, since it last had two generations in force."""
        self._models: dict[int, str] = {}
        self._newest: dict[str, int] = {}
        self._newest_since_s: dict[str, float] = {}
        self.answers: list[TenantRow] = []
        self.made: defaultdict[tuple[str, str], int] = defaultdict(int)
        """Tokens, by tenant and tier. `tenants` takes these and `answers`."""
        self._tenants: deque[tuple[float, tuple[TenantRow, ...]]] = deque()
        self.refusals = Counter[str]()
        """Of tenants with limits of their own. `limited` takes these."""
        self._limited: deque[tuple[float, Counter[str]]] = deque()

    def figures(self, now: float) -> Figures:
        return Figures(self.report(now), self.tenants(now), self.limited(now))

    def limited(self, now: float) -> dict[str, int]:
        """The tenants with limits of their own that were refused most, in the last `SHORT_S`."""
        self._limited.append((now, Counter(dict(self.refusals.most_common(TENANTS_REPORTED)))))
        self.refusals.clear()
        while self._limited[0][0] <= now - SHORT_S:
            self._limited.popleft()
        return dict(
            sum((each for _, each in self._limited), Counter()).most_common(LIMITED_REPORTED)
        )

    def tenants(self, now: float) -> tuple[TenantRow, ...]:
        self.answers += (TenantRow.of(who, made=made) for who, made in self.made.items())
        self._tenants.append((now, busiest(self.answers)))
        self.answers.clear()
        self.made.clear()
        while self._tenants[0][0] <= now - TENANTS_S:
            self._tenants.popleft()
        return busiest(row for _, rows in self._tenants for row in rows)

    def follow(self, now: float, models: dict[int, str]) -> None:
        """`models` names each generation in force. Others are kept while they have counts."""
        for model in {models[new] for new in models.keys() - self._models.keys()}:
            for older in (n for n, name in self._models.items() if name == model):
                self._before[older] = merged(
                    window
                    for (generation, _, is_alone), window in self._slices.items()
                    if generation == older and is_alone
                )
        self._alone_since_s |= {name: now for name, count in self._in_force.items() if count > 1}
        self._in_force = Counter(models.values())
        kept = {generation for generation, *_ in self._slices} | models.keys()
        self._models = {n: name for n, name in self._models.items() if n in kept} | models
        self._before = {n: window for n, window in self._before.items() if n in kept}
        for name in self._newest.keys() - self._models.values():
            del self._newest[name]
            self._alone_since_s.pop(name, None)
            self._newest_since_s.pop(name, None)

    def began(self, at: float, generation: int) -> None:
        """The generation has worked on a request that arrived then."""
        model = self._model(generation)
        newest, first = self._newest.get(model, 0), int(at // SLICE_S)
        if generation <= newest:
            return
        self._newest[model] = generation
        if newest:
            self._newest_since_s[model] = first * SLICE_S

    def _model(self, generation: int) -> str:
        return self._models.get(generation, "")

    def ended(self, now: float, generation: int, ending: Ending, code: str = "") -> None:
        window = self._window(now, generation)
        window.endings[ending] += 1
        if code:
            window.errors[f"{ending} {code}"] += 1

    def completed(
        self,
        now: float,
        generation: int,
        first_token_s: float,
        token_gap_s: float,
        *,
        late: bool,
        decode_s: float = 0,
    ) -> None:
        """`token_gap_s` is the answer's mean gap, or 0 if it had one token."""
        window = self._window(now, generation, first_token_s + decode_s)
        window.endings["completed"] += 1
        window.endings["late"] += late
        window.first_token[_bin(first_token_s)] += 1
        if token_gap_s:
            window.token_gap[_bin(token_gap_s)] += 1

    def _window(self, now: float, generation: int, took_s: float = 0) -> Window:
        self.began(now, generation)
        model = self._model(generation)
        is_alone = now - took_s >= self._alone_since_s.get(model, -math.inf)
        is_alone &= self._in_force[model] <= 1
        return self._slices[generation, int(now // SLICE_S), is_alone]

    def _long_s(self, now: float, generation: int) -> float:
        """Requests with no generation may be for any model, so they follow the latest."""
        own = self._model(generation)
        starts = (at for name, at in self._newest_since_s.items() if name == own or not generation)
        return min(LONG_S, now - max(starts, default=-math.inf))

    def report(self, now: float) -> tuple[Traffic, ...]:
        ages: defaultdict[int, list[tuple[float, Window]]] = defaultdict(list)
        for key, window in list(self._slices.items()):
            generation, number, _ = key
            age_s = now - number * SLICE_S
            if age_s > LONG_S:
                del self._slices[key]
            else:
                ages[generation].append((age_s, window))
        spans = {generation: self._long_s(now, generation) for generation in ages}
        return tuple(
            Traffic(
                generation,
                merged(window for age_s, window in windows if age_s <= SHORT_S),
                merged(window for age_s, window in windows if age_s <= spans[generation]),
                spans[generation],
                self._before.get(generation, Window()),
            )
            for generation, windows in sorted(ages.items())
        )


def merged(windows: Iterable[Window]) -> Window:
    total = Window()
    for window in windows:
        for name in Window.__struct_fields__:
            getattr(total, name).update(getattr(window, name))
    return total


def percentile(histogram: dict[int, int], share: float) -> float | None:
    """The upper edge of the bin that holds it, in seconds."""
    left = share * sum(histogram.values())
    for number, count in sorted(histogram.items()):
        left -= count
        if left <= 0:
            return BIN_RATIO**number
    return None


def _bin(seconds: float) -> int:
    return math.ceil(math.log(max(seconds, 1e-4), BIN_RATIO))

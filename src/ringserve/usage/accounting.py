"""Turns ranges of positions into counts. It is pure: the ledger stores what this decides.

A row is (generation, request, position), and an attempt runs its rows in order, through its ring's
layers in order. A stage records a row before passing it on. So "layer `l` has run this attempt up
to position `end`" also holds for every earlier layer, and all that is known about an attempt is a
staircase of such steps. That is how the rows of a host that lost its records are counted: not by a
guess, but because a later layer could not have seen them otherwise.

Each position is credited to the attempt that took it through the most layers, and at a tie to the
one that began first. Every other run of it is a repeat.

What a request contributes is a function of the set of facts known about it, whatever their order
and however often they came. Totals are kept right by adding the change in that contribution.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import get_args

from msgspec import Struct

from ringserve.protocol.usage import Outcome, Result

ROWS, REPEATED = "rows", "repeated_rows"
RESULTS = tuple(result for result in get_args(Result) if result != "unknown")
TOKENS = ("prompt_tokens", "cached_tokens", "completion_tokens")

Measure = tuple[str, int, str]
"""A ring, a layer and `ROWS` or `REPEATED`: the rows that got that far and no further. Outcomes
have no ring and layer 0."""
Counts = defaultdict[Measure, int]


class Attempt(Struct, array_like=True, gc=False):
    session: int
    ring: str
    start: int
    began: float
    steps: list[tuple[int, int]]
    """Layer and end, with layers rising and ends falling."""

    def knows(self, layer: int, end: int, began: float) -> bool:
        if began >= self.began:
            for known_layer, known_end in self.steps:
                if known_layer >= layer:
                    return known_end >= end
        return False

    def learn(self, layer: int, end: int, began: float) -> None:
        self.began = min(self.began, began)
        steps: list[tuple[int, int]] = []
        for step in sorted([*self.steps, (layer, end)], reverse=True):
            if not steps or step[1] > steps[-1][1]:
                steps.append(step)
        self.steps = steps[::-1]

    def stretches(self) -> Iterator[tuple[int, int, int]]:
        """Layer, start and end of each run of positions that got exactly that far."""
        start = self.start
        for layer, end in reversed(self.steps):
            yield layer, start, end
            start = end


class Request(Struct, array_like=True, gc=False):
    """What is known of one request in one generation."""

    tenant: int
    first: float
    """When it began. All of it is booked to that time."""
    latest: float
    """When its newest attempt began, as first reported, or when a long one was last reported."""
    attempts: list[Attempt] = []
    outcome: Outcome | None = None
    shed: list[tuple[str, int, int]] = []
    """Ring, layer and rows of the attempts that `shed_repeats` has removed."""

    def attempt(self, session: int) -> Attempt | None:
        for attempt in self.attempts:
            # Safeguard: the usage key has the session
            if attempt.session == session:
                return attempt
        return None

    def knows(
        self, session: int, ring: str, layer: int, start: int, end: int, began: float
    ) -> bool:
        """Whether `learn` would change nothing, as with most reports of a ring's earlier hosts."""
        attempt = self.attempt(session)
        return attempt is not None and attempt.knows(layer, end, began)

    def learn(
        self, session: int, ring: str, layer: int, start: int, end: int, began: float
    ) -> None:
        self.first = min(self.first, began)
        if attempt := self.attempt(session):
            attempt.learn(layer, end, began)
        else:
            self.latest = max(self.latest, began)
            self.attempts.append(Attempt(session, ring, start, began, [(layer, end)]))

    def learn_outcome(self, outcome: Outcome, began: float) -> None:
        """A request that was sent again counts once, with the best of its endings."""
        self.first, self.latest = min(self.first, began), max(self.latest, began)
        known = self.outcome or outcome
        self.outcome = max(known, outcome, key=_rank)

    @property
    def dated(self) -> bool:
        """Whether `first` is sure. A resend looks new if all word of its original is lost."""
        return self.outcome is not None and not self.outcome.streamed

    def counts(self) -> Counts:
        counts: Counts = defaultdict(int)
        for attempt, layer, credited, repeated in _credit(self.attempts):
            counts[attempt.ring, layer, ROWS] += credited
            if repeated:
                counts[attempt.ring, layer, REPEATED] += repeated
        for ring, layer, rows in self.shed:
            counts[ring, layer, REPEATED] += rows
        if outcome := self.outcome:
            counts["", 0, outcome.result] = 1
            for name in TOKENS:
                counts["", 0, name] = getattr(outcome, name)
        return counts

    def lacks_rows(self) -> bool:
        """Whether its gateway got more tokens than the known rows could have given."""
        outcome = self.outcome
        if not (outcome and outcome.completion_tokens):
            return False
        needed = outcome.prompt_tokens - outcome.cached_tokens + outcome.completion_tokens - 1
        return sum(credited for _, _, credited, _ in _credit(self.attempts)) < needed

    def shed_repeats(self) -> list[Attempt]:
        """Remove the attempts that hold no credit, and keep only their sum.

        A client may resend one request without end, and that must not make each report dearer.
        Others' progress never gives such an attempt credit, so only news of its own needs `recall`.
        """
        credited = {attempt.session for attempt, _, rows, _ in _credit(self.attempts) if rows}
        repeats = [attempt for attempt in self.attempts if attempt.session not in credited]
        self.attempts = [attempt for attempt in self.attempts if attempt.session in credited]
        self._add_shed(repeats, 1)
        return repeats

    def recall(self, attempt: Attempt) -> None:
        self.attempts.append(attempt)
        self._add_shed([attempt], -1)

    def _add_shed(self, attempts: Iterable[Attempt], sign: int) -> None:
        sums = defaultdict(int, {(ring, layer): rows for ring, layer, rows in self.shed})
        for attempt in attempts:
            for layer, start, end in attempt.stretches():
                sums[attempt.ring, layer] += sign * (end - start)
        self.shed = [(ring, layer, rows) for (ring, layer), rows in sums.items() if rows]


def _rank(outcome: Outcome) -> tuple[int, int, float]:
    return RESULTS.index(outcome.result), outcome.completion_tokens, -outcome.began


def _credit(attempts: list[Attempt]) -> list[tuple[Attempt, int, int, int]]:
    """For each stretch of each attempt: its layer, the rows credited and the rows repeated."""
    if len(attempts) == 1:
        (only,) = attempts
        return [(only, layer, end - start, 0) for layer, start, end in only.stretches()]
    stretches = [(attempt, *stretch) for attempt in attempts for stretch in attempt.stretches()]
    # Safeguard: the furthest attempt has the credit
    stretches.sort(key=lambda each: (-each[1], each[0].began, each[0].session))
    credits = []
    taken: list[tuple[int, int]] = []
    for attempt, layer, start, end in stretches:
        met = [(low, high) for low, high in taken if low <= end and high >= start]
        # Safeguard: another attempt's rows are repeats
        repeated = sum(min(high, end) - max(low, start) for low, high in met)
        credits.append((attempt, layer, end - start - repeated, repeated))
        lows, highs = zip((start, end), *met, strict=True)
        taken = [span for span in taken if span not in met] + [(min(lows), max(highs))]
    return credits


def by_stage(last_layers: Iterable[int], counts: dict[int, int]) -> list[int]:
    """What each stage of a ring ran, given how many rows ended at each layer."""
    left, stages = sum(counts.values()), []
    for layer in last_layers:
        stages.append(left)
        left -= counts.get(layer, 0)
    return stages

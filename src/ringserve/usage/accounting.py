"""Turns ranges of positions into counts. It is pure: the ledger stores what this decides.

A row is (generation, request, position), and an attempt runs its rows in order, through its ring's
layers in order. A stage records a row before passing it on. So "layer `l` has run this attempt up
to position `end`" also holds for every earlier layer, and all that is known about an attempt is a
staircase of such steps. That is how the rows of a host that lost its records are counted: not by a
guess, but because a later layer could not have seen them otherwise.

Each position is credited to the attempt that took it through the most layers, and at a tie to the
one that began first. Every other run of it is a repeat.

Tokens and results come from outcomes, which a gateway and a head both log. The gateway's last word
holds, and without it the head's furthest. A resent request counts the exchange that got most.

What a request contributes is a function of the set of facts known about it, whatever their order
and however often they came. Totals are kept right by adding the change in that contribution.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import get_args

from msgspec import Struct
from msgspec.structs import replace

from ringserve.protocol.usage import Outcome, Result

ROWS = "rows"
REPEATED = "repeated_rows"
RESULTS = ("completed", "cancelled", "failed")
MAX_CLAIMS = 8
"""A client may resend one request without end, so only its best exchanges are kept."""
TOKENS = ("prompt_tokens", "cached_tokens", "completion_tokens")
_RANKS = {result: rank for rank, result in enumerate(get_args(Result))}

Measure = tuple[str, int, str]
"""A ring, a layer and `ROWS` or `REPEATED`: the rows that got that far and no further. Outcomes
have no ring and layer 0."""
_PROMPT, _CACHED, _COMPLETION = (("", 0, name) for name in TOKENS)


class Attempt(Struct, array_like=True, gc=False):
    session: int
    ring: str
    start: int
    began: float
    steps: list[tuple[int, int]]
    """Layer and end, with layers rising and ends falling."""

    def learn(self, layer: int, end: int, began: float) -> None:
        self.began = min(self.began, began)
        if layer >= self.steps[-1][0] and end >= self.steps[0][1]:
            self.steps = [(layer, end)]
            return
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
    """When its first row ran, or with none, when it was logged. All of it is booked to then."""
    latest: float
    """When its newest attempt began, as first reported, or when a long one was last reported."""
    attempts: list[Attempt] = []
    settled: Outcome | None = None
    """The outcome in details of format 1, which counts as it stands."""
    shed: list[tuple[str, int, int]] = []
    """Ring, layer and rows of the attempts that `shed_repeats` has removed."""
    claims: list[Outcome] = []
    """The best outcome of each exchange, best first."""
    last_layer: int = -1
    """The model's, once it is known."""
    arrived: float = math.inf
    """When a gateway first had it, which may be before any row that is known."""
    unsure_at: float = 0
    """When the last news of it was logged."""

    def attempt(self, session: int) -> Attempt | None:
        for attempt in self.attempts:
            # Safeguard: the usage key has the session
            if attempt.session == session:
                return attempt
        return None

    def learn(
        self, session: int, ring: str, layer: int, start: int, end: int, began: float
    ) -> None:
        self.first = min(self.first, began) if self.attempts or self.settled else began
        if attempt := self.attempt(session):
            attempt.learn(layer, end, began)
        else:
            self.latest = max(self.latest, began)
            self.attempts.append(Attempt(session, ring, start, began, [(layer, end)]))

    def learn_outcome(self, outcome: Outcome, at: float) -> None:
        if not self.attempts:
            self.first = min(self.first, at)
        self.latest = max(self.latest, at)
        known = self.claims or ([self.settled] if self.settled else [])
        same = [claim for claim in known if claim.exchange == outcome.exchange]
        others = [claim for claim in known if claim.exchange != outcome.exchange]
        # Safeguard: an exchange has one outcome
        latest = max([outcome, *same], key=_authority)
        held = outcome.held and all(claim.held for claim in same) and not latest.final
        others.append(latest if held == latest.held else replace(latest, held=held))
        self.claims = sorted(others, key=_merit, reverse=True)[:MAX_CLAIMS]

    @property
    def outcome(self) -> Outcome | None:
        """The result, with the tokens that are billed for it."""
        if not self.claims:
            return self.settled
        if len(self.claims) == 1:
            return self._billed(self.claims[0])
        return max(map(self._billed, self.claims), key=_merit)

    def _billed(self, claim: Outcome) -> Outcome:
        # Safeguard: a request that got no token has none
        if not _delivered(claim):
            result = "unknown" if claim.held else claim.result
            return replace(
                claim, result=result, prompt_tokens=0, cached_tokens=0, completion_tokens=0
            )
        if claim.result == "unknown":  # Heads log only a stream's first and last tokens.
            made = max(map(self._end_of, self.attempts), default=0) - claim.prompt_tokens + 1
            return replace(claim, completion_tokens=max(claim.completion_tokens, made))
        return claim

    def _end_of(self, attempt: Attempt) -> int:
        """How far the attempt is known to have come through the whole model."""
        layer, end = attempt.steps[-1]
        return end if layer == self.last_layer else attempt.start

    @property
    def first_row_between(self) -> tuple[float, float]:
        """When its first row may have run, if some of its rows are not known."""
        return min(self.first, self.arrived), self.first if self.attempts else self.unsure_at

    @property
    def stranded_rows(self) -> int:
        """Rows that are known to have entered the model, but not to have left it."""
        return sum(each.steps[0][1] - self._end_of(each) for each in self.attempts)

    @property
    def unknown_attempts(self) -> int:
        """Sessions that were opened for it, of which no row is known."""
        return max(0, sum(claim.attempts for claim in self.claims) - len(self.attempts))

    @property
    def is_whole(self) -> bool:
        """Each sending was answered in one attempt whose every row is known, so no lost log can
        hold more."""
        if not 0 < len(self.claims) == len(self.attempts) < MAX_CLAIMS:
            return False
        for claim in self.claims:
            if claim.result != "completed" or claim.attempts != 1 or claim.held:
                return False
        needed = sorted(claim.prompt_tokens + claim.completion_tokens - 1 for claim in self.claims)
        return sorted(map(self._end_of, self.attempts)) == needed

    @property
    def most_unknown_rows(self) -> int:
        """Were every session to have run as far as the request allows."""
        ends = [each.steps[0][1] for each in self.attempts]
        ends += (
            claim.prompt_tokens + max(claim.completion_tokens, claim.max_tokens)
            for claim in self.claims
        )
        end = max(ends, default=0) + 1
        return end * self.unknown_attempts + sum(end - self._end_of(each) for each in self.attempts)

    def counts(self) -> list[tuple[Measure, int]]:
        """What it adds to the totals. A measure may come more than once."""
        counts: list[tuple[Measure, int]] = []
        if len(self.attempts) == 1:  # Nearly all do, and a report waits for each running one.
            (only,) = self.attempts
            start = only.start
            for layer, end in reversed(only.steps):
                counts.append(((only.ring, layer, ROWS), end - start))
                start = end
        else:
            for attempt, layer, credited, repeated in _credit(self.attempts):
                counts.append(((attempt.ring, layer, ROWS), credited))
                counts.append(((attempt.ring, layer, REPEATED), repeated))
        for ring, layer, rows in self.shed:
            counts.append(((ring, layer, REPEATED), rows))
        if outcome := self.outcome:
            counts += (
                (("", 0, outcome.result), 1),
                (_PROMPT, outcome.prompt_tokens),
                (_CACHED, outcome.cached_tokens),
                (_COMPLETION, outcome.completion_tokens),
            )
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


def _authority(outcome: Outcome) -> tuple[int, ...]:
    """Of two outcomes of one exchange, the higher is the later news."""
    progress = outcome.attempts, outcome.completion_tokens, _RANKS[outcome.result]
    return outcome.final, outcome.result == "completed", *progress


def _delivered(outcome: Outcome) -> int:
    """The answer's tokens that the client got, or would have, had it not left."""
    is_running = outcome.result == "unknown" and not outcome.final
    was_sent = outcome.streamed and (is_running or outcome.result == "failed")
    counts = was_sent or outcome.result in ("completed", "cancelled")
    # Safeguard: tokens that wait for a key are not billed
    return outcome.completion_tokens if counts and not outcome.held else 0


def _merit(outcome: Outcome) -> tuple[int, int, float, int]:
    # Safeguard: the exchange that got most is billed
    return _delivered(outcome), _RANKS[outcome.result], -outcome.began, outcome.exchange


def _credit(attempts: list[Attempt]) -> list[tuple[Attempt, int, int, int]]:
    """For each stretch of each attempt: its layer, the rows credited and the rows repeated."""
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
    left = sum(counts.values())
    stages = []
    for layer in last_layers:
        stages.append(left)
        left -= counts.get(layer, 0)
    return stages

"""Turns what nodes have logged about a request into its counts. It does no I/O.

A *row* is (generation, request, choice, position), with the choice in the position's high bits (see
`rows.CHOICE_SHIFT`). An *attempt* is one session, which runs one choice's rows in order through its
ring's layers. A stage records a row before passing it on, so a record at one layer also holds for
every earlier layer. That counts the rows of a host which lost its records. Each position is
credited to the attempt that took it through the most layers, and at a tie to the one that began
first. Every other run of it is a repeat.

A *sending* is one HTTP request, the first or a resend. The bill has the most tokens that any
sending delivered, and the best result. The first sending that got a token *settles* the cached
count: the rows that it found cached, less those that other sendings had put there. Any run of a
position that is billed as cached is a repeat. That sending settles the tier too.

A request's count at any time depends only on the facts dated before then, whatever their order and
however often they came. A period has the count at its end less the count at its start. So only a
fact that is dated before a period's end can change it.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Container, Iterable
from typing import ClassVar, get_args

from msgspec import Struct

from ringserve.protocol.usage import CLOSE_S, NEVER, Delivery, Result, Sending
from ringserve.rows import CHOICE_SHIFT

ROWS = "rows"
REPEATED = "repeated_rows"
WARMING = "warming_rows"
FLEX = "flex"
RESULTS = ("completed", "cancelled", "failed")
TOKENS = ("prompt_tokens", "cached_tokens", "completion_tokens")
RANKED: tuple[Result, ...] = get_args(Result)

Measure = tuple[str, int, str]
"""A placement of a ring, a layer and `ROWS` or `REPEATED`: the rows that got that far and no
further. Tokens and results have layer 0, and in place of a ring nothing or `FLEX`."""
Counts = defaultdict[Measure, int]
Claim = tuple[float, int, int, int, int]
"""A date, a result's place in `RANKED`, and `TOKENS`."""
Bits = int
"""A set of one choice's positions."""
_RANKS = {result: rank for rank, result in enumerate(RANKED)}
_PROMPT, _CACHED, _COMPLETION = TOKENS


class Attempt(Struct, array_like=True, gc=False):
    FORMAT: ClassVar[bytes] = b"\3"
    """It is stored after this byte."""
    session: int
    ring: str
    start: int
    began: float
    steps: list[tuple[int, int, float]]
    """Layer, end and date, highest layer first. Steps that others imply are dropped."""

    @property
    def choice(self) -> int:
        return self.start >> CHOICE_SHIFT

    def bits(self, start: int, end: int) -> Bits:
        base, most = self.choice << CHOICE_SHIFT, 1 << CHOICE_SHIFT
        return (1 << min(end - base, most)) - (1 << min(start - base, most))

    def learn(self, layer: int, end: int, at: float) -> None:
        steps = [(layer, end, at)]
        for step in self.steps:
            if step[0] >= layer and step[1] >= end and step[2] <= at:
                return
            if step[0] > layer or step[1] > end or step[2] < at:
                steps.append(step)
        steps.sort(reverse=True)
        self.steps = steps

    def stretches(self, before: float) -> list[tuple[int, int, int]]:
        """Layer, start and end of each run of positions that had got exactly that far."""
        stretches = []
        start = self.start
        for layer, end, at in self.steps:
            if end > start and at < before:
                stretches.append((layer, start, end))
                start = end
        return stretches


class Settlement(Struct, frozen=True, array_like=True, gc=False):
    """What one sending found cached."""

    at: float
    sending: Sending
    began: float
    cached: tuple[int, ...]
    """By choice."""
    is_exact: bool = False
    n: int = 1
    minds_hedges: bool = False
    """False if 0.9.0 booked it, whose totals must stand."""
    minds_losses: bool = False
    """Positions that no log has may have run all the same. False if booked before 0.15.0."""

    @property
    def is_final(self) -> bool:
        return self.is_exact and self.sending is not Sending.RESENT

    def outranks(self, other: "Settlement") -> bool:
        """Whether the other can never settle the count."""
        if self.is_final != other.is_final:
            return self.is_final and self.at <= other.at
        if other.sending is not Sending.RESENT and self.cached != other.cached:
            return False  # The attempts decide, and they may be reported later.
        found_less = self.began <= other.began and sum(self.cached) <= sum(other.cached)
        is_earlier = found_less or self.began + CLOSE_S < other.began
        is_ahead = is_earlier if self.sending == other.sending else self.sending < other.sending
        return is_ahead and self.at <= other.at


class _Added(Struct, kw_only=True, array_like=True, gc=False):
    """As keywords, these fields are stored last. So older details still read."""

    settlements: list[Settlement] = []
    """Settlements that another outranks are dropped."""
    born: float = NEVER
    outlived_at: float | None = None
    """From this date it is known as a resend of a request whose details have expired."""
    id_ending: tuple[float, str] = (NEVER, "")
    """The cached count that a request's id gains with its first token, and from what date."""
    flex_at: float = NEVER
    """From this date it is known as flex work."""
    flex_span: tuple[float, float] | None = None
    """In place of `flex_at`, if it was flex work only until its first tokens were sent."""
    set_aside: list[Settlement] | None = None
    """Only as it is stored. See `going_back`."""


class Request(_Added, array_like=True, gc=False):
    """What is known of one request in one generation."""

    FORMAT: ClassVar[bytes] = b"\4"
    tenant: int
    first: float
    latest: float
    """The dates of its first and last facts. The last is no earlier than its birth."""
    attempts: list[Attempt] = []
    claims: list[Claim] = []
    """None follows from another."""
    completion_id: str = ""
    has_shed: bool = False

    def attempt(self, session: int) -> Attempt | None:
        for attempt in self.attempts:
            if attempt.session == session:
                return attempt
        return None

    def learn(
        self, session: int, ring: str, start: int, began: float, layer: int, end: int, at: float
    ) -> None:
        if attempt := self.attempt(session):
            attempt.began = min(attempt.began, began)
            attempt.learn(layer, end, at)
        else:
            self.attempts.append(Attempt(session, ring, start, began, [(layer, end, at)]))

    def claim(self, new: Claim) -> None:
        kept = [new]
        for old in self.claims:
            if _implies(old, new):
                return
            if not _implies(new, old):
                kept.append(old)
        self.claims = kept

    def settle(self, new: Settlement) -> None:
        kept = []
        for old in self.settlements:
            if old.outranks(new):
                return
            if not new.outranks(old):
                kept.append(old)
        self.settlements = [*kept, new]

    def settle_tier(self, flex_at: float, tokens_at: float, is_flex: bool) -> None:
        """Take the first date of new flex claims, and the date and tier of the first new tokens.

        Call it before `claim`.
        """
        known_at = min((claim[0] for claim in self.claims if claim[2]), default=NEVER)
        if known_at <= tokens_at:
            if flex_at >= known_at:
                return
            tokens_at, is_flex = known_at, self.is_flex(math.nextafter(known_at, math.inf))
        flex_at = min(self.flex_at, flex_at, self.flex_span[0] if self.flex_span else NEVER)
        stays_flex = is_flex or tokens_at == NEVER
        self.flex_at = flex_at if stays_flex else NEVER
        self.flex_span = (flex_at, tokens_at) if flex_at < tokens_at and not stays_flex else None

    def is_flex(self, before: float) -> bool:
        if self.flex_span:
            return self.flex_span[0] < before <= self.flex_span[1]
        return self.flex_at < before and self.flex_at < NEVER

    def id_by(self, before: float) -> str:
        at, ending = self.id_ending
        return self.completion_id + ending * (at < before)

    def claims_by(self, before: float) -> list[Claim]:
        """The claims to consider at that time. The caller skips those that are dated later."""
        return self.claims

    @property
    def counts_until(self) -> float:
        """The last time at which its count changes."""
        return self.latest

    def result(self, before: float) -> Result | None:
        ranks = [claim[1] for claim in self.claims_by(before) if claim[0] < before]
        return RANKED[max(ranks)] if ranks else None

    def counts(self, since: float = -math.inf, until: float = math.inf) -> Counts:
        """What the request adds to the period between these times."""
        counts = Counts(int)
        self.count_into(counts, until, 1)
        self.count_into(counts, since, -1)
        return counts

    def count_into(self, counts: Counts, before: float, sign: int) -> None:
        """Add what it had counted for by then, or with a `sign` of -1, take that back."""
        rank = -1
        prompt = completion = 0
        claims = self.claims_by(before)
        for at, its_rank, its_prompt, _, its_completion in claims:
            if at < before:
                rank = its_rank if its_rank > rank else rank
                if its_completion > completion or not prompt:
                    prompt, completion = its_prompt, its_completion
        tier = FLEX if self.is_flex(before) else ""
        if rank >= 0:
            counts[tier, 0, RANKED[rank]] += sign
        free: dict[int, Bits] = {}
        if prompt:
            cached, free = self._cached(claims, prompt, before)
            counts[tier, 0, _PROMPT] += sign * prompt
            counts[tier, 0, _CACHED] += sign * cached
            counts[tier, 0, _COMPLETION] += sign * completion
        if self.outlived_at is not None and self.outlived_at < before:
            for attempt in self.attempts:
                for layer, start, end in attempt.stretches(before):
                    counts[attempt.ring, layer, REPEATED] += sign * (end - start)
        elif len(self.attempts) == 1 and not free:  # Nearly all, and a report waits for each.
            only = self.attempts[0]
            start = only.start
            for layer, end, at in only.steps:
                if end > start and at < before:
                    counts[only.ring, layer, ROWS] += sign * (end - start)
                    start = end
        elif self.attempts:
            credits = _credit([(each, each.stretches(before)) for each in self.attempts], free)
            for attempt, layer, rows, repeated in credits:
                counts[attempt.ring, layer, ROWS] += sign * rows
                counts[attempt.ring, layer, REPEATED] += sign * repeated

    def _cached(
        self, claims: list[Claim], prompt: int, before: float
    ) -> tuple[int, dict[int, Bits]]:
        """The count to bill, and by choice the positions in it that have been run after all."""
        if (plain := self._plainly_cached(claims, before)) is not None:
            return plain, {}
        known = [each for each in self.settlements if each.at < before]
        # Only a release before 0.9.0 made a claim that settled nothing. It billed the least.
        limit = min((each.at for each in known), default=before)
        older = [claim[3] for claim in claims if claim[2] and claim[0] < limit]
        if not known:
            return min(older), {}
        if older and len(known[0].cached) > 1:
            return min(older), self._skipped(limit)
        known = [each for each in known if each.is_final] or self._not_overtaken(known, before)
        # Safeguard: the cached count is settled once
        settled = _first(known)
        may_rise = not (settled.minds_losses and settled.is_exact)
        total, free = self._net(settled, older, before, may_rise=may_rise)
        if total >= prompt and settled.minds_losses:  # Some attempt's record must be missing.
            return self._net(settled, older, before, may_rise=False)
        return total, free

    def _plainly_cached(self, claims: list[Claim], before: float) -> int | None:
        """A shortcut for nearly all requests: one exact count, at which every attempt began."""
        if len(self.settlements) != 1:
            return None
        only = self.settlements[0]
        if not (only.is_exact and only.at < before and len(only.cached) == 1):
            return None
        for claim in claims:
            if claim[0] < only.at:
                return None
        for attempt in self.attempts:
            if attempt.start != only.cached[0]:
                return None
        return only.cached[0]

    def _net(
        self, settled: Settlement, older: list[int], before: float, *, may_rise: bool
    ) -> tuple[int, dict[int, Bits]]:
        """Like `_cached`, by one settlement. `may_rise`: what no attempt ran counts as cached."""
        total, free = 0, {}
        is_net = older or settled.is_exact or settled.sending is Sending.FIRST
        began = -math.inf if is_net else settled.began
        found = [min(older)] if older else settled.cached
        for choice in range(0, len(found), settled.n):
            cached = found[choice]
            if settled.minds_hedges and is_net and not (older or settled.is_exact):
                cached -= self._overtaken(choice, cached, before)
            start = (choice << CHOICE_SHIFT) + cached
            if any(each.start != start and each.choice == choice for each in self.attempts):
                cached, free[choice] = self._divide(choice, cached, began, before, may_rise)
            total += cached
        return total, free

    def _overtaken(self, choice: int, found: int, before: float) -> int:
        """How many of the rows that a first sending found had been run there by a later one."""
        attempts = sorted((each for each in self.attempts if each.choice == choice), key=_order)
        start = (choice << CHOICE_SHIFT) + found
        finder = next((a for a in attempts if a.start == start and a.stretches(before)), None)
        if finder is None:
            return 0
        # A gateway with a slow clock may date a resend before the token that it followed.
        resends = (s for s in self.settlements if s.sending is Sending.RESENT and s.at < before)
        resent_at = min((each.began for each in resends), default=NEVER)
        last_layer, own = finder.stretches(before)[0][0], 0
        for attempt in attempts[: attempts.index(finder)]:
            is_there = attempt.ring.partition("@")[0] == finder.ring.partition("@")[0]
            for layer, since, until in attempt.stretches(before):
                if is_there and layer >= last_layer and attempt.began < resent_at:
                    own |= attempt.bits(since, until)
        return (own & (1 << found) - 1).bit_count()

    def _skipped(self, before: float) -> dict[int, Bits]:
        """By choice, the positions that all attempts had passed over by then."""
        ran: defaultdict[int, Bits] = defaultdict(int)
        for attempt in self.attempts:
            for _, start, end in attempt.stretches(before):
                ran[attempt.choice] |= attempt.bits(start, end)
        return {choice: bits ^ (1 << bits.bit_length()) - 1 for choice, bits in ran.items()}

    def _not_overtaken(self, known: list[Settlement], before: float) -> list[Settlement]:
        """Of sendings that raced for the first token, keep those that can have won. A loser finds
        the winner's rows cached, and the winner found what the earliest attempts skipped."""
        raced = [each for each in known if each.sending is not Sending.RESENT]
        if len(raced) < 2:
            return known
        skipped: dict[int, int] = {}
        for attempt in sorted(self.attempts, key=_order):
            if attempt.stretches(before):
                skipped.setdefault(attempt.choice, attempt.start - (attempt.choice << CHOICE_SHIFT))
        fits = [len(skipped.items() & enumerate(each.cached)) for each in raced]
        best = max(fits)
        return [each for each, fit in zip(raced, fits, strict=True) if fit == best]

    def _divide(
        self, choice: int, found: int, began: float, before: float, may_rise: bool
    ) -> tuple[int, Bits]:
        """Like `_cached`, for one prompt. A sending that `began` then `found` so many rows."""
        stretches = [
            (each, *stretch) for each in self.attempts for stretch in each.stretches(before)
        ]
        last_layer = max((stretch[1] for stretch in stretches), default=0)
        ran = own = 0
        for attempt, layer, start, end in stretches:
            if attempt.choice == choice:
                ran |= attempt.bits(start, end)
                if attempt.began < began and layer == last_layer:
                    own |= attempt.bits(start, end)
        # Rows that a head had sent may have been lost with it, and then run by another request.
        skipped = ran.bit_length() - ran.bit_count()
        cached = max(found - own.bit_count() + (own >> found).bit_count(), skipped * may_rise)
        return cached, _lowest(ran & ~own, cached - skipped)

    def shed_repeats(self) -> list[Attempt]:
        """Remove the attempts that earlier ones had wholly covered before they were dated.

        A client may resend one request without end, and that must not make each booking dearer.
        Such an attempt changes no other's count at any time, until there is news of its own.
        """
        kept: defaultdict[int, list[Attempt]] = defaultdict(list)
        repeats: list[Attempt] = []
        for attempt in sorted(self.attempts, key=_order):
            dated = math.nextafter(min(step[2] for step in attempt.steps), math.inf)
            known = [(each, each.stretches(dated)) for each in kept[attempt.choice]]
            credits = _credit([*known, (attempt, attempt.stretches(math.inf))], {})
            has_credit = any(rows for each, _, rows, _ in credits if each is attempt)
            (kept[attempt.choice] if has_credit else repeats).append(attempt)
        self.attempts = [attempt for of_choice in kept.values() for attempt in of_choice]
        self.has_shed |= bool(repeats)
        return repeats


def summary_columns(by: Container[str]) -> tuple[str, ...]:
    """Stages count rows, and do not know a request's tier."""
    return (*(() if "tier" in by else (ROWS, REPEATED)), *TOKENS, *RESULTS)


def claim_of(at: float, sent: Delivery) -> Claim:
    return at, _RANKS[sent.result], sent.prompt_tokens, sent.cached_tokens, sent.completion_tokens


def _first(settlements: list[Settlement]) -> Settlement:
    """If clocks cannot tell, the one that found more came later, and found the other's rows."""
    if len(settlements) == 1:
        return settlements[0]
    sending, began = min((each.sending, each.began) for each in settlements)
    close = (
        each for each in settlements if (each.sending, each.began) <= (sending, began + CLOSE_S)
    )
    return min(close, key=lambda each: (sum(each.cached), each.began))


def _implies(one: Claim, other: Claim) -> bool:
    bills_as_much = not other[2] or (one[2] > 0 and one[3] <= other[3] and one[4] >= other[4])
    return one[0] <= other[0] and one[1] >= other[1] and bills_as_much


def _order(attempt: Attempt) -> tuple[float, int]:
    return attempt.began, attempt.session


def _credit(
    attempts: list[tuple[Attempt, list[tuple[int, int, int]]]], free: dict[int, Bits]
) -> list[tuple[Attempt, int, int, int]]:
    """For each stretch of each attempt: its layer, the rows credited and the rows repeated."""
    stretches = [(attempt, *stretch) for attempt, own in attempts for stretch in own]
    stretches.sort(key=lambda each: (-each[1], each[0].began, each[0].session))
    credits = []
    taken = defaultdict(int, free)
    for attempt, layer, start, end in stretches:
        bits = attempt.bits(start, end)
        # Safeguard: another attempt's rows are repeats
        repeated = (bits & taken[attempt.choice]).bit_count()
        credits.append((attempt, layer, end - start - repeated, repeated))
        taken[attempt.choice] |= bits
    return credits


def _lowest(bits: Bits, count: int) -> Bits:
    ends = range(bits.bit_length())
    end = bisect_left(ends, count, key=lambda end: (bits & (1 << end) - 1).bit_count())
    return bits & (1 << end) - 1


def by_stage(last_layers: Iterable[int], counts: dict[int, int]) -> list[int]:
    """What each stage of a ring ran, given how many rows ended at each layer."""
    left = sum(counts.values())
    stages = []
    for layer in last_layers:
        stages.append(left)
        left -= counts.get(layer, 0)
    return stages

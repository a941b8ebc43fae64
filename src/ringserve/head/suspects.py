"""Finds a request that keeps crashing a stage, so that it ends and all others go on.

Each request of the step in which a stage has crashed gets a strike. Those with the most strikes
then run in a few steps of their own, so each further crash narrows them down. A request ends only
if a stage crashes on its rows alone, and has crashed twice before with some of them. Its
tenant's repeats of that prompt then end at once, since clients retry a 500.

A crash that comes again on the same rows is their doing, so the loader holds it against no host.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

from xxhash import xxh3_64_intdigest

from ringserve.head.session import Session
from ringserve.head.tables import Span
from ringserve.protocol.sessions import Open

STRIKES = 3
FORGIVEN_S = 600.0
"""After so long with no crash, all strikes and prompts are forgotten."""
MOST_PARTS = 4
"""A step's suspects are divided into so many steps. Each costs its stages their fixed time."""
MOST_EXCUSED = 8
"""Once so many requests have ended this way, a host may be at fault, though others succeed."""
CRASHED = f"this request has crashed a stage {STRIKES} times"


class Suspects:
    """By request id, since a crash may have a request's session replayed as another."""

    def __init__(self) -> None:
        self._strikes: Counter[bytes] = Counter()
        self._apart: set[bytes] = set()
        self._fatal: defaultdict[str, set[int]] = defaultdict(set)
        """By tenant, a hash of each request that has been ended."""
        self._forgiven_at = 0.0
        self._crashed_on: dict[bytes, tuple[int, int]] = {}
        """By request, its positions in the last crash that it was in."""
        self._ended = 0
        self.repeated_crashes = 0
        """See `RingReport`."""

    def crashed(self, spans: Sequence[Span], now: float) -> Session | None:
        """Take the rows on which a stage has crashed. Return a session whose request must end."""
        self._note_repeat(spans)
        sessions = {session.request.request: session for session, _, _ in spans}
        self._strikes.update(sessions.keys())
        self._forgiven_at = now + FORGIVEN_S
        most = max((self._strikes[each] for each in sessions), default=0)
        if len(sessions) == 1 and most >= STRIKES:
            self._clear_strikes()
            self._ended += 1
            request = spans[0][0].whole.request
            self._fatal[request.tenant].add(_hash_of(request))
            return spans[0][0]
        if most >= STRIKES - 1:
            self._apart = {each for each in sessions if self._strikes[each] == most}
        return None

    def _note_repeat(self, spans: Sequence[Span]) -> None:
        is_repeat = False
        rows: dict[bytes, tuple[int, int]] = {}
        for session, start, end in spans:
            first, last = self._crashed_on.get(request := session.request.request, (0, 0))
            is_repeat |= start < last and first < end
            first, last = rows.get(request, (start, end))  # Of all its choices.
            rows[request] = min(first, start), max(last, end)
        self._crashed_on |= rows
        self.repeated_crashes += is_repeat and self._ended < MOST_EXCUSED

    def _clear_strikes(self) -> None:
        self._strikes.clear()
        self._apart.clear()
        self._crashed_on.clear()

    def is_fatal(self, request: Open) -> bool:
        return request.tenant in self._fatal and _hash_of(request) in self._fatal[request.tenant]

    def tick(self, now: float) -> None:
        if now > self._forgiven_at:
            self._clear_strikes()
            self._fatal.clear()
            self._ended = 0

    def divide(self, spans: list[Span]) -> list[list[Span]]:
        """Return the steps that these rows must run as, or none if no suspect is among them."""
        if not self._apart:
            return []
        numbers: dict[bytes, int] = {}
        parts: defaultdict[int | None, list[Span]] = defaultdict(list)
        for span in spans:
            if (request := span[0].request.request) in self._apart:
                numbers.setdefault(request, len(numbers) % MOST_PARTS)
            parts[numbers.get(request)].append(span)
        return list(parts.values()) if numbers else []


def _hash_of(request: Open) -> int:
    """Without the seed, which a retry may draw anew, and without any tokens of the answer."""
    choices, tokens = request.choices, memoryview(request.tokens).cast("I")
    prompts = tokens[: sum(choices.lengths) if choices else len(tokens) - request.generated]
    return xxh3_64_intdigest(prompts, xxh3_64_intdigest(request.options.sampler))

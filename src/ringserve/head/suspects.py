"""Finds a request that keeps crashing a stage, so that it ends and all others go on.

Each request of the step in which a stage has crashed gets a strike. Those with the most strikes
then run in a few steps of their own, so each further crash narrows them down. A request ends only
if a stage crashes on its rows alone, and has crashed twice before with some of them. Its
tenant's repeats of that prompt then end at once, since clients retry a 500.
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
CRASHED = f"this request has crashed a stage {STRIKES} times"


class Suspects:
    """By request id, since a crash may have a request's session replayed as another."""

    def __init__(self) -> None:
        self._strikes: Counter[bytes] = Counter()
        self._apart: set[bytes] = set()
        self._fatal: defaultdict[str, set[int]] = defaultdict(set)
        """By tenant, a hash of each request that has been ended."""
        self._forgiven_at = 0.0

    def crashed(self, spans: Sequence[Span], now: float) -> Session | None:
        """Take the rows on which a stage has crashed. Return a session whose request must end."""
        sessions = {session.request.request: session for session, _, _ in spans}
        self._strikes.update(sessions.keys())
        self._forgiven_at = now + FORGIVEN_S
        most = max((self._strikes[each] for each in sessions), default=0)
        if len(sessions) == 1 and most >= STRIKES:
            self._strikes.clear()
            self._apart.clear()
            request = spans[0][0].whole.request
            self._fatal[request.tenant].add(_hash_of(request))
            return spans[0][0]
        if most >= STRIKES - 1:
            self._apart = {each for each in sessions if self._strikes[each] == most}
        return None

    def is_fatal(self, request: Open) -> bool:
        return request.tenant in self._fatal and _hash_of(request) in self._fatal[request.tenant]

    def tick(self, now: float) -> None:
        if now > self._forgiven_at:
            self._strikes.clear()
            self._apart.clear()
            self._fatal.clear()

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

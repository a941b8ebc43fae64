"""Sessions that wait for prefill, by `Priority` and then by deadline."""

import bisect
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from ringserve.head.session import Priority, Session

LOOK_AHEAD = 32
MOST_LOOKS = 1024
"""How far into a line to look for a prompt that suits a step, and at how many in all."""
ORDER = attrgetter("priority", "deadline")
Among = Callable[[Session], bool] | None


@dataclass(eq=False, slots=True)
class Line:
    """One tenant's, or those of all. Its rows are plain rows."""

    sessions: list[Session] = field(default_factory=list)
    started: dict[Session, float] = field(default_factory=dict)
    """What each adds to `passed_rows`."""
    rows: float = 0
    late_rows: float = 0
    passed_rows: float = 0
    """Those of late prompts that are under way. They are long, and let the others pass."""
    served_at: float = -math.inf
    neglected: Session | None = None
    """A late prompt that has begun and stood still. It is the next of the late ones."""

    def index(self, priority: Priority) -> int:
        return bisect.bisect_left(self.sessions, (priority, -math.inf), key=ORDER)

    @property
    def has_late(self) -> bool:
        return bool(self.sessions) and self.sessions[-1].priority is Priority.LATE

    @property
    def rows_ahead(self) -> float:
        """About what a prompt that joins it as a late one waits for."""
        return max(0, min(self.rows, 2 * (self.rows - self.passed_rows)))

    def answers(self, among: Among) -> Iterator[Session]:
        return self._front(0, self.index(Priority.PROMPT), among)

    def on_time(self, among: Among) -> Iterator[Session]:
        return self._front(self.index(Priority.PROMPT), self.index(Priority.LATE), among)

    def late(self, among: Among) -> Iterator[Session]:
        if self.neglected:
            yield self.neglected
        yield from self._front(self.index(Priority.LATE), len(self.sessions), among)

    def _front(self, start: int, end: int, among: Among) -> Iterator[Session]:
        # Prompts that await a lender are passed over, or one list would hide all behind it.
        seen = filter(among, map(self.sessions.__getitem__, range(start, end)[:MOST_LOOKS]))
        return islice((s for s in seen if not (s.lender and s.awaits_lender)), LOOK_AHEAD)

"""One host's ready flags."""

import itertools
from collections.abc import Callable

from ringserve.host.stage.flags import Outcome


class Flags:
    def __init__(self) -> None:
        self._numbers = itertools.count(1)
        self._pending: dict[int, list[Callable[[Outcome], None]]] = {}
        self._void: set[int] = set()
        self.expected: dict[int, float] = {}

    def new(self) -> int:
        flag = next(self._numbers)
        self._pending[flag] = []
        return flag

    def due_at(self, flag: int) -> float:
        """A forecast may be wrong either way, and a link must then lose only time."""
        return 0 if flag % 2 else 1e12

    def expect(self, flag: int, at: float) -> None:
        self.expected[flag] = at

    def expect_soon(self, flag: int) -> None:
        """Simulated waiters wake at once."""

    def set(self, flag: int) -> None:
        for then in self._pending.pop(flag, ()):
            then(self.peek(flag))

    def void(self, flag: int) -> None:
        if flag in self._pending:
            self._void.add(flag)
            self.set(flag)

    def peek(self, flag: int) -> Outcome:
        if flag in self._pending:
            return Outcome.PENDING
        return Outcome.VOID if flag in self._void else Outcome.SET

    def when_done(self, flag: int, then: Callable[[Outcome], None]) -> None:
        """`then` runs inside whoever ends the flag, so it should only schedule its own process."""
        if flag in self._pending:
            self._pending[flag].append(then)
        else:
            then(self.peek(flag))

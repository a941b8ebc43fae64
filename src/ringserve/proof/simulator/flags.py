"""One host's flags, by which a stage signals that a step's output is ready."""

import itertools
from collections.abc import Callable
from mmap import mmap

from ringserve.host.stage import _handover
from ringserve.host.stage.flags import Outcome


class Flags:
    def __init__(self) -> None:
        self._numbers = itertools.count(1)
        self._pending: dict[int, list[Callable[[Outcome], None]]] = {}
        self.expected: dict[int, float] = {}
        self.memory = mmap(-1, _handover.MEMORY_BYTES)
        self._flags = _handover.Flags(self.memory, (Outcome.SET, Outcome.PENDING, Outcome.VOID), 0)
        self.peek = self._flags.peek

    def new(self) -> int:
        flag = next(self._numbers)
        self._pending[flag] = []
        self._flags.open(flag)
        # A forecast may be wrong either way, and a link must then lose only time.
        self._flags.expect(flag, 0 if flag % 2 else 1e12)
        return flag

    def expect(self, flag: int, at: float) -> None:
        self.expected[flag] = at

    def expect_soon(self, flag: int) -> None:
        """Simulated waiters wake at once."""

    def set(self, flag: int) -> None:
        self._flags.set(flag)
        for then in self._pending.pop(flag, ()):
            then(self.peek(flag))

    def void(self, flag: int) -> None:
        self._flags.void(flag)
        self.set(flag)

    def when_done(self, flag: int, then: Callable[[Outcome], None]) -> None:
        """`then` runs inside whoever ends the flag, so it should only schedule its own process."""
        if flag in self._pending:
            self._pending[flag].append(then)
        else:
            then(self.peek(flag))

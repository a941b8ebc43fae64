"""The deadlines of one owner, such as a request, a ring or a move. They all end with it.

A deadline's time runs from when it is first set until it is cleared. Only the calls here clear one,
so a review that does not look at a deadline leaves it as it is.
"""

from collections.abc import Callable, Collection, Hashable, Iterable
from typing import Any, TypeVar, cast

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")


class Deadlines:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._began: dict[Hashable, Any] = {}

    def __bool__(self) -> bool:
        return bool(self._began)

    def __contains__(self, name: Hashable) -> bool:
        return name in self._began

    def passed(self, name: Hashable, limit_s: float, *, holds: bool = True) -> bool:
        """Whether a condition has held for so long. If it does not hold now, that clears it."""
        if not holds:
            self._began.pop(name, None)
        return holds and self.elapsed_s(name) >= limit_s

    def elapsed_s(self, name: Hashable) -> float:
        return self._clock() - self.first(name, self._clock())

    def track(self, name: Hashable, holding: Iterable[K]) -> dict[K, float]:
        """For how long each of these has held. All others under this name are cleared."""
        now, before = self._clock(), self._began.pop(name, {})
        if began := {key: before.get(key, now) for key in holding}:
            self._began[name] = began
        return {key: now - at for key, at in began.items()}

    def stalled_s(self, name: Hashable, progress: tuple[int, ...]) -> float:
        """Seconds since `progress` last passed its maximum. Repeated work is no progress."""
        now = self._clock()
        best, since = self.first(name, (progress, now))
        if progress > best:
            _, since = self._began[name] = progress, now
        return now - since

    def first(self, name: Hashable, value: T) -> T:
        """Store the value if the name is new, and return the stored one."""
        return cast(T, self._began.setdefault(name, value))

    def keep_only(self, names: Collection[Hashable] = ()) -> None:
        self._began = {name: at for name, at in self._began.items() if name in names}

"""A table that forgets its oldest entries."""

from typing import Generic, TypeVar

V = TypeVar("V")


class Recent(Generic[V]):
    """The older half is dropped at once, so that a lookup need not reorder anything."""

    def __init__(self, least: int) -> None:
        """At least so many of the newest entries are kept, and at most twice as many."""
        self._least = least
        self._newer: dict[int, V] = {}
        self._older: dict[int, V] = {}

    def put(self, key: int, value: V) -> None:
        self._newer[key] = value
        if len(self._newer) >= self._least:
            self._older = self._newer
            self._newer = {}

    def find(self, key: int) -> V | None:
        return self._newer.get(key) or self._older.get(key)

"""Averages over the recent past."""

import math


class Rate:
    """An amount a second, over about the last `memory_s`."""

    def __init__(self, memory_s: float = 4) -> None:
        self._memory_s = memory_s
        self._per_s = 0.0
        self._at = -math.inf

    def add(self, amount: float, now: float) -> None:
        self._per_s = self.per_s(now) + amount / self._memory_s
        self._at = now

    def per_s(self, now: float) -> float:
        return self._per_s * math.exp(min(0, self._at - now) / self._memory_s)


class Peak:
    """Rises with a value at once, and follows its fall over about `memory_s`."""

    def __init__(self, memory_s: float) -> None:
        self.value = 0.0
        self._memory_s = memory_s

    def follow(self, value: float, passed_s: float) -> None:
        self.value = value + max(0, self.value - value) * math.exp(-passed_s / self._memory_s)

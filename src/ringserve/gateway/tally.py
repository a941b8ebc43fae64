"""Counts of what a gateway has done. They are plain numbers, because every token touches them."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, field

SECONDS = (0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2, 3, 5, 10, 20, 40, 80, 160, 640)
TOKENS = (1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 20_000, 50_000)


class Histogram:
    __slots__ = ("bounds", "counts", "total")

    def __init__(self, bounds: tuple[float, ...] = SECONDS) -> None:
        self.bounds = bounds
        self.counts = [0] * (len(bounds) + 1)
        self.total = 0.0

    def observe(self, value: float) -> None:
        self.counts[bisect_left(self.bounds, value)] += 1
        self.total += value


@dataclass(slots=True)
class Tally:
    prompt_tokens: int = 0
    cached_tokens: int = 0
    generation_tokens: int = 0
    replays: int = 0
    restarts: int = 0
    cancelled: int = 0
    stale_messages: int = 0
    finished: Counter[str] = field(default_factory=Counter)
    """By finish reason."""
    errors: Counter[str] = field(default_factory=Counter)
    """By error code."""
    first_token_s: Histogram = field(default_factory=Histogram)
    token_gap_s: Histogram = field(default_factory=Histogram)
    mean_gap_s: Histogram = field(default_factory=Histogram)
    decode_s: Histogram = field(default_factory=Histogram)
    request_s: Histogram = field(default_factory=Histogram)
    prompt_length: Histogram = field(default_factory=lambda: Histogram(TOKENS))
    answer_length: Histogram = field(default_factory=lambda: Histogram(TOKENS))

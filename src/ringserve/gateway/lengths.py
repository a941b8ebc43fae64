"""How long a generation's answers turn out to be, since `max_tokens` is often absent or huge."""

import math
from collections import deque

RECENT_ANSWERS = 1024


class AnswerLengths:
    def __init__(self) -> None:
        self._recent: deque[float] = deque(maxlen=RECENT_ANSWERS)

    def note(self, tokens: int, max_tokens: int | None) -> None:
        """An answer that its limit has cut might have run to any length."""
        self._recent.append(math.inf if tokens == max_tokens else tokens)

    def bound(self, risk: float) -> float:
        """The length that the next answer passes with at most that chance.

        The next answer is as likely to take any rank among the recent ones, so it takes 1 / `risk`
        of them to give a finite bound.
        """
        longest_first = [math.inf, *sorted(self._recent, reverse=True)]
        return longest_first[int(risk * len(longest_first))]

"""Passes on, between gateways, which generation wrote each recent answer.

Gateways have no links to each other, but all have one to every head. This only guides a canary's
routing, so it is bounded, and lost with the head.
"""

from collections import deque

from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Wrote

RECENT_ANSWERS = 4096
"""A gateway that connects is told of so many by each head."""


class Written:
    def __init__(self, ring: RingId) -> None:
        self._ring = ring
        self._recent: deque[int] = deque(maxlen=RECENT_ANSWERS)
        self._untold: deque[int] = deque(maxlen=RECENT_ANSWERS)

    def add(self, message: Wrote) -> None:
        self._recent += message.answers
        self._untold += message.answers

    def recent(self) -> list[Wrote]:
        return [Wrote(self._ring, tuple(self._recent))] if self._recent else []

    def take_news(self) -> list[Wrote]:
        news = [Wrote(self._ring, tuple(self._untold))] if self._untold else []
        self._untold.clear()
        return news

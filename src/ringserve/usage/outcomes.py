"""Tells the ledger how a gateway's requests ended.

Stages know a tenant only by a hash, and know nothing of tokens or results. This adds those, as
best it can: outcomes wait in memory alone, and no count of rows depends on them.
"""

import time
from collections import deque
from itertools import islice

from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import MAX_OUTCOMES, Outcome, Outcomes
from ringserve.usage.line import LedgerLine, Peers

MAX_WAITING = 65_536
SEND_S = 1.0


class OutcomeReporter:
    def __init__(self, identity: Identity, peers: Peers) -> None:
        self._line = LedgerLine(identity, self._talk, peers)
        self._waiting: deque[Outcome] = deque()
        self._confirmed = 0

    def add(self, outcome: Outcome) -> None:
        if len(self._waiting) < MAX_WAITING and outcome.result != "unknown":
            self._waiting.append(outcome)

    async def run(self) -> None:
        await self._line.run()

    async def flush(self) -> None:
        """Send what is waiting, before the gateway exits. It takes a second at most."""
        await self._line.flush()

    async def _talk(self) -> None:
        collected = -1  # So that each link begins with a message, which may reveal an old ledger.
        while True:
            question, left = self._line.question, len(self._waiting)
            while left or question != collected:
                outcomes = tuple(islice(self._waiting, min(left, MAX_OUTCOMES)))
                left -= len(outcomes)
                collected = collected if left else question
                message = Outcomes(time.time(), outcomes, max(collected, 0), self._confirmed)
                await self._line.exchange(message)
                self._confirmed += 1
                for _ in outcomes:
                    self._waiting.popleft()
            await self._line.rest(SEND_S)

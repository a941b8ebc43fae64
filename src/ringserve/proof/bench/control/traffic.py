"""The usage of made-up requests, as real nodes would log it.

Requests arrive evenly, go to the rings and gateways in turn, and all last equally long. So each
node can work out its own facts from the time alone, and the ledger's totals are known in advance.
"""

import math
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from ringserve.protocol.usage import RANGE, Delivery
from ringserve.rows import tenant_id

REQUEST_S = 34.0
"""As in chat, where 1,900 requests a second keep 64,000 running."""
PROMPT_TOKENS, ANSWER_TOKENS = 900, 200
ROWS = PROMPT_TOKENS + ANSWER_TOKENS - 1
TENANTS = [f"t{number}" for number in range(7)]
_TENANT_IDS = np.array([tenant_id(name) for name in TENANTS], np.uint64)
_SCATTER = np.array([0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93], np.uint64)

Numbers = npt.NDArray[np.int64]


@dataclass(frozen=True)
class Traffic:
    rate: float = 0
    since: float = math.inf
    """At this Unix time a full load of requests is already running."""
    until: float = math.inf
    """At this one all that still run are completed."""

    def begun(self, by: float) -> int:
        if by < self.since:
            return 0
        return int((min(by, self.until) - self.since + REQUEST_S) * self.rate)

    def ended(self, by: float) -> int:
        if by < self.since:
            return 0
        return self.begun(by) if by >= self.until else int((by - self.since) * self.rate)

    def _began(self, numbers: Numbers) -> npt.NDArray[np.float64]:
        return self.since + np.maximum(numbers / self.rate - REQUEST_S, 0)

    def _tokens(self, numbers: Numbers, now: float) -> Numbers:
        left = np.maximum(numbers + 1 - self.ended(now), 0) / (self.rate * REQUEST_S)
        return np.maximum(ANSWER_TOKENS - np.ceil(left * ANSWER_TOKENS).astype(np.int64), 1)

    def ranges(self, numbers: Numbers, now: float) -> bytes:
        ranges = np.zeros(len(numbers), RANGE)
        ranges["request"], ranges["session"] = _ids(numbers), numbers + 1
        ranges["tenant"] = _TENANT_IDS[numbers % len(TENANTS)]
        ranges["began"] = self._began(numbers)
        ranges["end"] = PROMPT_TOKENS + self._tokens(numbers, now) - 1
        return ranges.tobytes()

    def deliveries(self, numbers: Numbers, generation: int, now: float) -> tuple[Delivery, ...]:
        columns = numbers, _ids(numbers), self._began(numbers), self._tokens(numbers, now)
        return tuple(
            Delivery(
                request, generation, TENANTS[number % len(TENANTS)], began,
                "completed" if tokens == ANSWER_TOKENS else "unknown",
                PROMPT_TOKENS, 0, tokens, f"chatcmpl-{generation}-{request.hex()}", began,
            )
            for number, request, began, tokens in zip(*(c.tolist() for c in columns), strict=True)
        )  # fmt: skip


def _ids(numbers: Numbers) -> npt.NDArray[np.void]:
    """Real ids are digests, and so land all over the ledger's index."""
    return np.outer(numbers.astype(np.uint64) + 1, _SCATTER).astype(">u8").view("V16")[:, 0]

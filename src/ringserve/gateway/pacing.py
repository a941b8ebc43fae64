"""Keeps sessions from being opened faster than the link to their head can carry them.

Each `Open` has its whole prompt. So the replays after one fault can be hundreds of megabytes, and a
link with that much unsent would be dropped, along with every session on it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator

from ringserve.gateway.instructions import Drain, Instruction
from ringserve.protocol.sessions import Open

WINDOW_BYTES = 1 << 20
"""Small, since the replies that keep a ring's lease wait behind it."""
OPEN_BYTES = 256
"""About what an `Open` takes besides its tokens and its sampler."""


class Pacing:
    def __init__(self, out: list[Instruction]) -> None:
        self._out = out
        self._sent: Counter[str] = Counter()
        """The bytes for each host since its link was last seen to drain."""
        self._queues: defaultdict[str, dict[int, None]] = defaultdict(dict)
        self.drained_at: dict[str, float] = {}
        """When each link last took more, which brings all that wait for it nearer."""

    def must_wait(self, host: str, client: int) -> bool:
        """Return whether the host's link is full, and if so queue the client for it."""
        if is_full := self._sent[host] >= WINDOW_BYTES:
            self._queues[host][client] = None
        return is_full

    def count(self, host: str, message: Open) -> None:
        self._sent[host] += OPEN_BYTES + len(message.tokens) + len(message.options.sampler)
        if self._sent[host] >= WINDOW_BYTES:
            self._out.append(Drain(host))

    def drained(self, now: float, host: str) -> Iterator[int]:
        """Yield the clients in line, for as long as there is room. Some may have left."""
        del self._sent[host]
        self.drained_at[host] = now
        queue = self._queues[host]
        while queue and self._sent[host] < WINDOW_BYTES:
            del queue[client := next(iter(queue))]
            yield client

    def forget(self, host: str) -> None:
        del self._sent[host]
        self._queues.pop(host, None)
        self.drained_at.pop(host, None)

"""The links that carry rows to other hosts, as resources of the core. There is no I/O here.

- A host has one link to each next host, shared by every ring and generation. So decode rows of any
  of them go before prefill rows of all of them.
- Each lane has a queue, and a window of batches that the wire holds. "Sent" moves the window on.
  The rest of the queue stays here, where a closed epoch can drop it.
- A link owns a buffer from `send` until it releases it, which it does exactly once: when the batch
  is sent or dropped, or the link ends. Nothing is sent twice.
"""

import itertools
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from ringserve.host.agent.buffer import Buffer
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import ENTRY, MAX_BATCH_ROWS

WINDOW_ROWS = 4 * MAX_BATCH_ROWS
"""Of each lane. It keeps the wire busy while the event loop is not listening."""
WINDOW_BATCHES = 64
"""Of each lane."""


@dataclass(frozen=True, slots=True)
class Transmit:
    """Put a batch on the wire, and answer with `Links.sent`."""

    host: str
    ticket: int
    batch: Batch
    index: int
    flag: int


LinkOrder = Transmit


@dataclass
class _Lane:
    queue: deque[Buffer] = field(default_factory=deque)
    window: dict[int, Buffer] = field(default_factory=dict)
    """By ticket."""

    def has_room(self) -> bool:
        """A batch whose stage is still writing takes none, or one stuck stage could fill it."""
        rows = [each.batch.rows for each in self.window.values() if not each.flag]
        return sum(rows) < WINDOW_ROWS and len(rows) < WINDOW_BATCHES


class Links:
    def __init__(self, out: list[Any], release: Callable[[Buffer], None]) -> None:
        self._out = out
        self._release = release
        self._up: dict[str, dict[Lane, _Lane]] = {}
        self.measures: dict[str, tuple[float, float]] = {}
        """Each link's fixed cost, and its cost for a byte. They outlast a redial."""
        self.rows_sent: Counter[str] = Counter()
        """To each host, since its reader last cleared this."""
        self._tickets = itertools.count(1)

    @property
    def has_queue(self) -> bool:
        return any(lane.queue for lane in self._lanes())

    def opened(self, host: str) -> None:
        self._up[host] = {lane: _Lane() for lane in Lane}

    def closed(self, host: str) -> None:
        """The wire has stopped, and will read no buffer into a socket again."""
        for lane in self._up.pop(host, {}).values():
            for buffer in (*lane.window.values(), *lane.queue):
                self._release(buffer)

    def send(self, host: str, buffer: Buffer) -> None:
        if host not in self._up:
            self._release(buffer)
            return
        lane = self._up[host][buffer.batch.lane]
        lane.queue.append(buffer)
        self._fill_window(host, lane)

    def on_the_wire(self, host: str, ticket: int) -> Buffer | None:
        windows = (lane.window for lane in self._up.get(host, {}).values())
        return next((window[ticket] for window in windows if ticket in window), None)

    def sent(self, host: str, ticket: int) -> None:
        for lane in self._up.get(host, {}).values():
            if buffer := lane.window.pop(ticket, None):
                self.rows_sent[host] += buffer.batch.rows
                self._release(buffer)
                self._fill_window(host, lane)

    def drop(self, ring: RingId) -> None:
        """Release the ring's queued batches. Those that the wire holds go on, and are fenced."""
        for lane in self._lanes():
            dropped = [each for each in lane.queue if each.batch.ring == ring]
            lane.queue = deque(each for each in lane.queue if each.batch.ring != ring)
            for buffer in dropped:
                self._release(buffer)

    def buffers(self) -> list[Buffer]:
        return [each for lane in self._lanes() for each in (*lane.window.values(), *lane.queue)]

    def measured(self, host: str, fixed_s: float, byte_s: float) -> None:
        if byte_s or host not in self.measures:
            self.measures[host] = fixed_s, byte_s

    def cost(self, host: str, row_bytes: int) -> tuple[float, float]:
        """What a batch costs on the link, and each of its rows. Both are 0 until measured."""
        fixed_s, byte_s = self.measures.get(host, (0.0, 0.0))
        return fixed_s, byte_s * (row_bytes + ENTRY.itemsize)

    def check_invariants(self) -> None:
        held = self.buffers()
        assert len(set(held)) == len(held), "a link holds a buffer twice"
        assert not any(buffer.released for buffer in held), "a link holds a released buffer"
        for lane in self._lanes():
            assert lane.window or not lane.queue, "a batch waits for an idle wire"

    def _lanes(self) -> list[_Lane]:
        return [lane for lanes in self._up.values() for lane in lanes.values()]

    def _fill_window(self, host: str, lane: _Lane) -> None:
        while lane.queue and lane.has_room():
            buffer = lane.queue.popleft()
            ticket = next(self._tickets)
            lane.window[ticket] = buffer
            self._out.append(Transmit(host, ticket, buffer.batch, buffer.index, buffer.flag))

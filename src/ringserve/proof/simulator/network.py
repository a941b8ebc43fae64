"""Connections like TCP's: in order, held up by a cut, and losing data only by breaking."""

import math
from collections import Counter, deque
from collections.abc import Callable
from typing import Any

from ringserve.host.net.records import Record
from ringserve.proof.simulator.world import Process, World
from ringserve.protocol.handshake import HANDSHAKE_S
from ringserve.protocol.health import Pulse
from ringserve.protocol.link import REDIAL_S
from ringserve.protocol.redial import KEEP_SILENT_S

SMALL_BYTES = 1400
_END, _WELCOME = object(), object()
Acceptor = Callable[["End", Any], bool]
"""Given a new connection and its greeting, sets the handlers and says whether to keep it."""


class End:
    """One end of a connection."""

    other: "End"

    def __init__(self, network: "Network", process: Process) -> None:
        self.process = process
        self.open = True
        self.heard_at = process.clock
        self.on_message: Callable[[Any], object] = lambda message: None
        self.on_close: Callable[[], object] = lambda: None
        self._network = network
        self._coming: deque[object] = deque()
        self._due = 0
        process.on_death[self._died] = None

    def send(self, message: object) -> None:
        if self.open:
            self.other._expect(message, self._network.delay_s(self.process))

    def close(self, *, notice_s: float = 0) -> None:
        """Close this end without calling `on_close`. The other end finds out after `notice_s`."""
        if self.open:
            self.open = False
            del self.process.on_death[self._died]
            self._network.ends.pop(self, None)
            self.process.world.after(notice_s, lambda: self.other._expect(_END, 0.0005))

    def drop(self) -> None:
        """Close this end as its owner would on an error."""
        if self.open:
            self.close()
            self.on_close()

    def reset(self) -> None:
        """Break the connection, losing what it carries. Each end finds out in its own time."""
        for end in self, self.other:
            end._coming = deque([_END] * (len(end._coming) + 1))
            end._expect(_END, self.process.world.random.choice([0, 0.01, 1.5]))

    def _died(self, silently: bool) -> None:
        if silently:
            self.other._coming.clear()
        self.close(notice_s=silently * self.process.world.random.uniform(1, 6))

    def _expect(self, message: object, delay_s: float) -> None:
        self._coming.append(message)
        self.process.after(delay_s, self._arrive)

    def _arrive(self) -> None:
        self._due += 1
        self.read()

    def read(self) -> None:
        while self._due and self._coming and self.open:
            path = self.other.process.machine, self.process.machine
            if not self._network.passes(*path, large=_is_large(self._coming[0])):
                return
            self._due -= 1
            message = self._coming.popleft()
            self.heard_at = self.process.clock
            self.drop() if message is _END else self.on_message(message)


def _is_large(message: object) -> bool:
    large_record = isinstance(message, Record) and len(message.body) > SMALL_BYTES
    return large_record or isinstance(message, Pulse)


class Network:
    def __init__(self, world: World) -> None:
        self.world = world
        self.listeners: dict[str, tuple[Process, Acceptor]] = {}
        self.cuts: Counter[tuple[str, str]] = Counter()
        """How many faults cut each directed path between two machines."""
        self.small_only: Counter[str] = Counter()
        """Machines whose switch port drops large packets."""
        self.slowness: dict[str, float] = {}
        """How many times as long a machine takes to send rows."""
        self.lag_s: dict[str, float] = {}
        self.ends: dict[End, None] = {}

    def delay_s(self, sender: Process) -> float:
        return (0.0005 + self.lag_s.get(sender.machine, 0)) * (0.2 + self.world.random.random())

    def passes(self, start: str, end: str, *, large: bool = True) -> bool:
        dropped = large and (self.small_only.get(start) or self.small_only.get(end))
        return not dropped and not self.cuts.get((start, end))

    def heal(self, pairs: list[tuple[str, str]]) -> None:
        self.cuts.subtract(pairs)
        for end in list(self.ends):
            end.process.after(self.world.random.uniform(0, 0.3), end.read)

    def connect(self, process: Process, address: str, greeting: object) -> End | None:
        listener, accept = self.listeners.get(address, (None, None))
        if listener is None or accept is None or not listener.alive:
            return None
        near, far = End(self, process), End(self, listener)
        near.other, far.other = far, near
        self.ends[near] = self.ends[far] = None

        def greeted(first: object) -> None:
            far.on_message = lambda message: None
            far.send(_WELCOME)
            if not accept(far, first):
                near._coming.pop()
                far.close()

        far.on_message = greeted
        near.send(greeting)
        return near


class Dialler:
    """Keeps a connection to one of some addresses, until `stop`."""

    def __init__(
        self,
        network: Network,
        process: Process,
        addresses: list[str],
        greeting: object,
        *,
        on_open: Callable[[], object] = lambda: None,
        on_message: Callable[[Any], object],
        on_close: Callable[[], object] = lambda: None,
    ) -> None:
        self.link: End | None = None
        self._network, self._process, self.greeting = network, process, greeting
        self._on_open, self._on_message, self._on_close = on_open, on_message, on_close
        self._stopped = False
        self._silent_s = math.inf
        for address in addresses:
            self._later(address, 0)

    def send(self, message: object) -> None:
        if self.link:
            self.link.send(message)

    def stop(self) -> None:
        self._stopped = True
        if self.link:
            self.link.close()
            self.link = None

    def give_up_if_silent(self, for_s: float) -> None:
        if self.link and self._process.clock - self.link.heard_at > for_s:
            self.link.drop()

    def look_around_if_silent(self, for_s: float) -> None:
        """Keep a silent link until another dial succeeds, as `protocol.redial` does."""
        self._silent_s = for_s
        self.give_up_if_silent(for_s + KEEP_SILENT_S)

    def _wants_a_link(self) -> bool:
        is_content = self.link and self._process.clock - self.link.heard_at <= self._silent_s
        return not (is_content or self._stopped)

    def _later(self, address: str, delay_s: float = REDIAL_S) -> None:
        if not self._stopped:
            self._process.after(delay_s, lambda: self._dial(address))

    def _dial(self, address: str) -> None:
        wanted = self._wants_a_link()
        end = self._network.connect(self._process, address, self.greeting) if wanted else None
        if end is None:
            self._later(address)
            return

        def welcomed(_: object) -> None:
            if not self._wants_a_link():
                end.drop()
                return
            if self.link:
                self.link.drop()
            self.link, end.on_message = end, self._on_message
            self._on_open()

        def closed() -> None:
            if self.link is end:
                self.link = None
                self._on_close()
            self._later(address)

        end.on_message, end.on_close = welcomed, closed
        self._process.after(HANDSHAKE_S, lambda: None if self.link is end else end.drop())

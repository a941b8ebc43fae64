"""Simulated time, and processes that can be paused and killed."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable
from random import Random
from typing import TypeVarTuple

from ringserve.proof.history import Event

EPOCH_S = 1.8e9
"""The Unix time at which a run starts."""
Action = Callable[[], object]
Args = TypeVarTuple("Args")


class BrokenRuleError(Exception):
    """A rule that only the simulator can see was broken."""


class World:
    def __init__(self, seed: int, trace: Callable[[str], None] | None) -> None:
        self.now = 0.0
        self.seed = seed
        self.random = Random(seed)
        self.history: list[Event] = []
        self.reached: Counter[str] = Counter()
        """Coverage counters: how often each fault and each rare state was reached."""
        self.trace = trace
        self._events: list[tuple[float, int, Action]] = []
        self._order = itertools.count()

    def after(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._events, (self.now + max(0, delay_s), next(self._order), action))

    def run_for(self, seconds: float) -> None:
        end = self.now + seconds
        events = self._events
        while events and events[0][0] <= end:
            self.now, _, action = heapq.heappop(events)
            action()
        self.now = end

    def run_until(self, done: Callable[[], object], within_s: float, what: str) -> None:
        deadline = self.now + within_s
        while not done():
            self.require(self.now < deadline, f"after {within_s:g} s with no fault, {what}")
            self.run_for(0.25)

    def note(self, text: str) -> None:
        if self.trace:
            self.trace(f"{self.now:9.4f}  {text}")

    def require(self, holds: object, otherwise: str) -> None:
        if not holds:
            raise BrokenRuleError(f"at {self.now:.3f} s: {otherwise}")

    def chance(self, share: float) -> bool:
        return self.random.random() < share


class Process:
    def __init__(self, world: World, machine: str) -> None:
        self.world = world
        self.machine = machine
        self.alive = True
        self.pauses = 0
        self.frozen_s = 0.0
        """How long its clock has stood still in all."""
        self._booted_s = world.random.uniform(10, 1000)
        self._waiting: list[Action] = []
        self.on_death: dict[Callable[[bool], object], None] = {}
        """Callbacks for its death. Each is told whether that was silent, as in a power loss."""

    @property
    def clock(self) -> float:
        return self._booted_s + self.world.now - self.frozen_s

    def follow(self, earlier: "Process") -> None:
        """Read the same clock as the machine's last process did."""
        self._booted_s, self.frozen_s = earlier._booted_s, earlier.frozen_s

    def after(self, delay_s: float, action: Action) -> None:
        self.world.after(delay_s, lambda: self.do(action))

    def every(self, period_s: float, action: Action) -> None:
        def again() -> None:
            action()
            self.after(period_s, again)

        self.after(0, again)

    def do(self, action: Action) -> None:
        if self.alive:
            self._waiting.append(action) if self.pauses else action()

    def pause(self) -> None:
        self.pauses += 1

    def resume(self, frozen_s: float = 0) -> None:
        """Overdue timers and waiting data then run in any order, as on a real event loop."""
        self.pauses -= 1
        self.frozen_s += frozen_s
        waiting = self._waiting
        self._waiting = []
        self.world.random.shuffle(waiting)
        for action in waiting:
            self.after(0, action)

    def kill(self, *, silently: bool = False) -> None:
        self.alive = False
        for notify in list(self.on_death):
            notify(silently)

"""How long a ring's queue may be when a prompt arrives that cannot be on time.

A queue helps with a burst, and with clients that each wait for their answers. In an overload it
would only spend the ring on late prompts. So the door shuts once refusals last, or the queue grows
and its clients are no fixed pool. A shut door allows almost no queue, except to small and modest
tenants. All tenants have one door, since a thousand small queues show no overload.

The retries of waiting clients look like an overload until they are let in. So the door opens again
when refusals stop, when demand falls, when the ring gets much faster, and from time to time.
journal/decisions/self-clocked-head.md has the alternatives.
"""

import math
from dataclasses import dataclass, field

from ringserve.head.rates import Rate
from ringserve.protocol.plan.schema import Limits

BURST_S = 2.0
"""What joins a queue within this time of its first late prompt, or of a replay, is a burst."""
BURST_QUEUES = 3.2
"""The longest queue that a burst may leave, in times `queue_s`. 800 clients can start together."""
FEW_REFUSALS = 8
"""So many in a row may be chance, as when a few long prompts find the cache full."""
LONG = 0.5
"""A queue that takes this share of `first_token_s` to read, for `queue_s` on end, has settled."""
WANDER = 0.5
"""A fixed pool of clients then keeps its sessions within so many square roots of their number.
It is an overload if they leave that range and the queue has grown."""
CALM_S = 20.0
"""An overload is over after so long with no refusal."""
FIRST_SHUT_S = 30.0
NEXT_SHUT_S = 240.0
"""Opening the door in an overload makes some prompts late, so it is tried rarely."""
FALLS = {5.0: 0.7, 20.0: 0.9}
"""Demand has fallen if its rate over so many seconds is clearly below this share of too much."""
NEW_QUEUE = 0.125
LATER_QUEUE = 0.28
"""What a new conversation and a later turn may find behind a shut door, in times `first_token_s`.
With a longer queue they would all be late."""


def shed_wait_s(limits: Limits, *, is_new: bool) -> float:
    return min(limits.queue_s, (NEW_QUEUE if is_new else LATER_QUEUE) * limits.first_token_s)


@dataclass(slots=True)
class Door:
    """It exists while the ring has late prompts or refusals, in any generation."""

    burst_until: float
    burst_s: float = 0
    """The shortest that the queue has been since its burst."""
    settled_at: float = math.inf
    pool: int = 0
    pool_wait_s: float = 0
    """The sessions of the tenants that have late prompts, and the queue, at `settled_at`."""
    refusing_since: float = math.inf
    refusals: int = 0
    refused_at: float = -math.inf
    shut_at: float = math.inf
    """It is finite while the door is shut."""
    has_reopened: bool = False
    is_outdated: bool = False
    """It was shut on a ring that has since become much faster."""
    demands: dict[float, Rate] = field(default_factory=lambda: {s: Rate(s) for s in FALLS})
    excess: dict[float, float] = field(default_factory=lambda: dict.fromkeys(FALLS, 0))
    """The requests in each of those times that are known to be too many."""

    def asked(self, now: float, replays: object) -> None:
        for rate in self.demands.values():
            rate.add(1, now)
        if replays:  # They may have come since the last tick.
            self.burst_until = now + BURST_S

    @property
    def is_shut(self) -> bool:
        return self.shut_at < math.inf

    def longest_wait_s(
        self, limits: Limits, wait_s: float, now: float, *, is_modest: bool
    ) -> float:
        """For a prompt that is not shed, and finds a queue of `wait_s`."""
        # Whatever a modest tenant has queued is a burst, since it will soon be read.
        burst_s = wait_s if is_modest or now < self.burst_until else self.burst_s
        return min(limits.queue_s + burst_s, BURST_QUEUES * limits.queue_s)

    def refused(self, now: float) -> None:
        if now > self.refused_at + BURST_S:
            self.refusing_since, self.refusals = now, 0
        self.refused_at, self.refusals = now, self.refusals + 1
        if now >= self.refusing_since + BURST_S and self.refusals > FEW_REFUSALS:
            self._shut(now)

    def _shut(self, now: float) -> None:
        if not self.is_shut:
            self.shut_at = self.refused_at = now

    def tick(
        self, limits: Limits, wait_s: float, sessions: int, now: float, replays: object
    ) -> bool:
        """`wait_s` is 0 unless a late prompt waits. Return whether the door is still needed."""
        if replays:
            self.burst_until, self.settled_at = now + BURST_S, math.inf
        self.burst_s = wait_s if now < self.burst_until else min(self.burst_s, wait_s)
        if self.is_shut:
            self._watch_demand(limits, wait_s, now)
        elif wait_s <= LONG * limits.first_token_s and not self.has_reopened:
            self.settled_at = math.inf
        elif now < self.settled_at:
            self.settled_at = min(self.settled_at, now + limits.queue_s)
            self.pool, self.pool_wait_s = sessions, wait_s
        elif abs(sessions - self.pool) > WANDER * math.sqrt(self.pool) + 1:
            if wait_s > self.pool_wait_s:
                self._shut(now)
        elif now > self.settled_at + limits.queue_s:
            self.has_reopened = False
        return bool(wait_s or self.is_shut or now < self.refused_at + CALM_S)

    def _watch_demand(self, limits: Limits, wait_s: float, now: float) -> None:
        per_s, shut_s = self.demands[min(FALLS)].per_s(now), now - self.shut_at
        demand = {seconds: rate.per_s(now) for seconds, rate in self.demands.items()}
        if not self.has_reopened:
            self.excess = {s: max(demand[s] * s, count) for s, count in self.excess.items()}
        has_fallen, self.is_outdated = self.is_outdated, False
        has_fallen |= wait_s <= limits.first_token_s and any(
            max(per_s, demand[s]) * s < FALLS[s] * count - 1.5 * math.sqrt(count)
            for s, count in self.excess.items()
            if s < shut_s  # Clients that the queue held were not asking.
        )
        is_calm = now > self.refused_at + CALM_S
        if has_fallen or is_calm or shut_s > (NEXT_SHUT_S if self.has_reopened else FIRST_SHUT_S):
            # Refused clients have this long to return. The first timed try is brief, and so cheap.
            is_brief = not (has_fallen or is_calm or self.has_reopened)
            self.settled_at = now + (BURST_S if is_brief else limits.queue_s)
            self.shut_at, self.has_reopened = math.inf, not is_calm
            self.excess = {seconds: per_s * seconds for seconds in FALLS}
            self.refusing_since = now

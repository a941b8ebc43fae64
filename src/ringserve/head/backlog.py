"""The limit on one tenant's queue for prefill. It is `queue_s`, and moves in two ways.

- A burst raises it, since such a queue will not come again.
- Overload lowers it, since a queue that stays full would spend the ring on late prompts. Clients
  that each wait for their answers are no overload: their queue stands, but their number is fixed.

Once such clients are refused, their retries look like endless new ones. Only letting them in tells
the two apart, so an overload is lifted whenever demand has fallen, and else from time to time. It
goes on only if the sessions then keep growing. journal/decisions/one-admission-rule.md and
journal/decisions/overloads-end.md have what each part gains.
"""

import math
from dataclasses import dataclass, field
from statistics import fmean

from ringserve.protocol.plan.schema import Limits

BURST_S = 2.0
"""What joins a queue within this time of its first late prompt, or of a replay, is a burst."""
BURST_QUEUES = 3.2
"""The longest queue that a burst may leave, in times `queue_s`. 800 clients can start together."""
GROWTH = 1.1
"""A queue that has stood for `queue_s` is an overload once its tenant's sessions grow so much."""
OVERLOAD_S = 2.0
RECOVERY_S = 60.0
"""Overload for the first of these times uses up a tenant's patience.
It returns over the second."""
RETURN_S = 10.0
"""In a lift, refused clients have this long to return."""
WATCH_S = 8.0
"""An overload is over if the sessions then do not grow for this long."""
FIRST_LIFT_S = 30.0
NEXT_LIFT_S = 240.0
"""Each lift of a true overload makes a few seconds' prompts late, so timed ones are rare,
and the first gives clients only `BURST_S` to return."""
DEMAND_S = 5.0
FALL = 0.8
"""Demand is the requests of about the last `DEMAND_S`. It has fallen at this share of a level."""
SPELL_S = 10.0
SPELLS = 3
LASTING_FALL = 0.9
"""A smaller fall stands out from chance once it has lasted for so many spells."""


@dataclass(slots=True)
class Backlog:
    """What moves the limit on one tenant's queue. Times are by the clock of time served."""

    since: float
    burst_s: float = 0
    """The shortest that the queue has been since its burst."""
    long_since: float = math.inf
    """Since when the queue has taken longer to read than `first_token_s`."""
    most_sessions: float = 0
    """More than this are an overload, while the queue is long or in a lift."""
    patience: float = 1
    """The share of the limit that overload has left."""
    refused_at: float = -math.inf
    demand: float = 0
    """The tenant's recent requests, refused or not."""
    excess_demand: float = 0
    """The least demand that is known to be too much: its peak, or that at a lift which failed."""
    spells: list[int] = field(default_factory=lambda: [0])
    """The requests in each of an overload's last spells, and in the present one."""
    spell_s: float = 0
    calmest_spell: float = math.inf
    """The fewest that a spell had before the last lift."""
    lift_at: float = math.inf
    return_s: float = BURST_S

    def count_request(self) -> None:
        self.demand += 1
        self.spells[-1] += 1

    def limit_s(self, queue_s: float, wait_s: float, now: float) -> float:
        """The longest wait for a new prompt, which would find a queue of `wait_s`."""
        if now >= self.lift_at:
            return queue_s
        burst_s = wait_s if now < self.since + BURST_S else self.burst_s
        return self.patience * min(queue_s + burst_s, BURST_QUEUES * queue_s)

    def clears(self, now: float) -> bool:
        """In an overload, the late prompts are read before any more are let past them."""
        return not self.patience and self.since < now < self.lift_at

    def is_flood(self, now: float) -> bool:
        is_refused = now < self.refused_at + OVERLOAD_S or now >= self.lift_at
        return is_refused and self.patience < 1 / 2

    def tick(
        self, limits: Limits, wait_s: float, sessions: int, before: float, now: float, replays: bool
    ) -> None:
        """`wait_s` is the queue's length, or 0 if no late prompt waits behind another."""
        is_long = wait_s > limits.first_token_s and not replays
        if replays or not wait_s:
            self.since = now
        self.burst_s = wait_s if before < self.since + BURST_S else min(self.burst_s, wait_s)
        self.demand *= math.exp((before - now) / DEMAND_S)
        if self.lift_at < math.inf:
            self._count_spells(now - before)
        if before >= self.lift_at:
            self._watch_lift(sessions, before, now)
            return
        self.long_since = min(self.long_since, before)
        if not is_long:
            self.long_since, self.most_sessions = math.inf, 0
        if before < self.long_since + limits.queue_s:
            self.most_sessions = max(self.most_sessions, GROWTH * sessions)
        is_overload = sessions > self.most_sessions or self.refused_at >= before
        change = -1 / OVERLOAD_S if is_overload else 1 / RECOVERY_S
        self.patience = min(max(0, self.patience + change * (now - before)), 1)
        if not self.patience and self.lift_at == math.inf:
            self.lift_at = now + FIRST_LIFT_S
            self.spells, self.spell_s, self.calmest_spell = [0], 0, math.inf
        if self.return_s < RETURN_S:  # No lift has failed yet.
            self.excess_demand = max(self.excess_demand, self.demand)
        has_fallen = self.demand < FALL * self.excess_demand - 1.5 * _chance(self.excess_demand)
        has_fallen |= self.calmest_spell < math.inf and self._has_stayed_lower()
        if has_fallen and not is_long and self.lift_at < math.inf:
            self.lift_at, self.return_s = now, RETURN_S
        if now >= self.lift_at:
            self.long_since, self.most_sessions = math.inf, 0
            self.excess_demand = min(self.excess_demand, self.demand)
            # In an overload's first spell, many clients are still in the queue.
            self.calmest_spell = min([self.calmest_spell, *self.spells[1:-1]])

    def _count_spells(self, passed_s: float) -> None:
        self.spell_s += passed_s
        if self.spell_s >= SPELL_S:
            self.spells, self.spell_s = [*self.spells[-SPELLS:], 0], 0

    def _has_stayed_lower(self) -> bool:
        calmest = self.calmest_spell
        most = min(LASTING_FALL * calmest, calmest - 1.5 * _chance(calmest))
        return fmean(self.spells[:-1]) < most

    def _watch_lift(self, sessions: int, before: float, now: float) -> None:
        if before < self.lift_at + self.return_s:
            self.most_sessions = max(self.most_sessions, sessions + _chance(sessions))
        if sessions > self.most_sessions or self.refused_at >= before:
            self.patience, self.lift_at, self.return_s = 0, now + NEXT_LIFT_S, RETURN_S
        elif now >= self.lift_at + self.return_s + WATCH_S:
            self.patience, self.lift_at, self.return_s = 1, math.inf, BURST_S


def _chance(count: float) -> float:
    """By how much chance alone moves a count."""
    return math.sqrt(count)

"""Tells when the gateway's one thread has more to do than it can.

The thread's share of a core does not show that alone, since a busy gateway gets cheaper by sending
several tokens at once. Nor do late timers, which any pause of the machine causes. So it takes both.

An ordinary load shows both for a few seconds when another process shares the core. That delays
tokens a little and then passes, so it is waited out: a refusal would do more harm.
"""

import math
from collections import deque
from itertools import pairwise
from statistics import median

TICKS = 5
"""Most of this many must be late, so that one burst of requests is never refused."""
LATE_S = 0.04
CPU_SHARE = 0.4
"""It is low, since a container may be allowed only a part of a core."""
PATIENCE_S = 3.0
"""How much lateness, over all its ticks, a spell on a part of a core may add up to."""
REPORTED_S = 30.0


class Saturation:
    def __init__(self) -> None:
        self.is_full = False
        self._full_at = -math.inf
        self._ticks_behind = 0
        self._ticks: deque[tuple[float, float, float]] = deque(maxlen=TICKS)

    def tick(self, now: float, late_s: float, cpu_s: float) -> None:
        """`cpu_s` is all the processor time that the thread has used."""
        self._ticks.append((now, late_s, cpu_s))
        since, _, cpu_before_s = self._ticks[0]
        usual_late_s = median(late_s for _, late_s, _ in self._ticks)
        # A thread that gets little of a core falls further behind, which must not hide its work.
        due_s = now - since - usual_late_s * (len(self._ticks) - 1)
        is_behind = usual_late_s > LATE_S and cpu_s - cpu_before_s > CPU_SHARE * due_s
        self._ticks_behind = self._ticks_behind + 1 if is_behind else 0
        # The median takes half of its ticks to notice.
        has_lasted = usual_late_s * (self._ticks_behind + TICKS // 2) > PATIENCE_S
        self.is_full = is_behind and (has_lasted or self.was_full(now) or self._outgrew_a_core())
        if self.is_full:
            self._full_at = now

    def _outgrew_a_core(self) -> bool:
        """Would the thread's own work have made most ticks late, even with a core to itself?"""
        late = (
            cpu_s - cpu_before_s > now - before - late_s + LATE_S
            for (before, _, cpu_before_s), (now, late_s, cpu_s) in pairwise(self._ticks)
        )
        return sum(late) > TICKS // 2

    def was_full(self, now: float) -> bool:
        """For an operator. A gateway that refuses enough is full only now and then."""
        return now - self._full_at < REPORTED_S

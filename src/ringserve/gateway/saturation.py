"""Tells when the gateway's one thread has more to do than it can.

The thread's share of a core does not show that alone, since a busy gateway gets cheaper by sending
several tokens at once. Nor do late timers, which any pause of the machine causes. So it takes both.
"""

import math
from collections import deque
from statistics import median

TICKS = 5
"""Most of this many must be late, so that one burst of requests is never refused."""
LATE_S = 0.04
CPU_SHARE = 0.4
"""It is low, since a container may be allowed only a part of a core."""
REPORTED_S = 30.0


class Saturation:
    def __init__(self) -> None:
        self.is_full = False
        self._full_at = -math.inf
        self._ticks: deque[tuple[float, float, float]] = deque(maxlen=TICKS)

    def tick(self, now: float, late_s: float, cpu_s: float) -> None:
        """`cpu_s` is all the processor time that the thread has used."""
        self._ticks.append((now, late_s, cpu_s))
        since, _, cpu_before_s = self._ticks[0]
        usual_late_s = median(late_s for _, late_s, _ in self._ticks)
        # A thread that gets little of a core falls further behind, which must not hide its work.
        due_s = now - since - usual_late_s * (len(self._ticks) - 1)
        self.is_full = usual_late_s > LATE_S and cpu_s - cpu_before_s > CPU_SHARE * due_s
        if self.is_full:
            self._full_at = now

    def was_full(self, now: float) -> bool:
        """For an operator. A gateway that refuses enough is full only now and then."""
        return now - self._full_at < REPORTED_S

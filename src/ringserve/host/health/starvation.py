"""Whether this host is short of processor time, by how long its agent waits for a processor.

In a shortage that hosts share, the busiest one stops first, beside neighbours that still seem
sound. Their own waits show that they are no better off.
"""

import math

SAMPLE_S = 1.0
WAITS_PER_RUN = 6.0
"""A starved agent waits so many times as long as it runs. On a busy machine it is about once."""
LEAST_WAIT = 0.15
"""The share of all time that it waits, at least. An idle agent's few waits say little."""


class Starvation:
    """One agent's."""

    def __init__(self) -> None:
        self._is_starved = False
        self._last = 0.0, 0.0, -math.inf

    def observe(self, ran_s: float, waited_s: float, now: float) -> bool:
        """Take the totals so far, and say whether the host is starved."""
        last_ran_s, last_waited_s, at = self._last
        if now - at >= SAMPLE_S:
            least_s = max(WAITS_PER_RUN * (ran_s - last_ran_s), LEAST_WAIT * (now - at))
            self._is_starved = ran_s > 0 and waited_s - last_waited_s > least_s
            self._last = ran_s, waited_s, now
        return self._is_starved

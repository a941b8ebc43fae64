"""Adds up the time for which a link's receiver waits for records that are due. There is no I/O.

- While rows are about, the sender writes at least every `STEADY_S`, and each record says so.
- A long gap is a stall: a lost packet, or a stopped host.
- Short gaps are stalls only while they follow each other closely, as under a CPU quota. A busy host
  has one now and then.
"""

STEADY_S = 0.05
SHORT_S = 0.075
LONG_S = 0.19
"""Just under the least time for which TCP waits before it sends again."""
LONGEST_S = 1.0
"""No gap counts for more, since the loader hears of longer ones by other means."""
IN_A_ROW = 8


class Gaps:
    """One link's."""

    def __init__(self) -> None:
        self.stalled_s = 0.0
        self._gap_ended_at = 0.0
        self._in_a_row = 0

    def waited(self, since: float, until: float) -> None:
        """A record that was due within `STEADY_S` has taken longer than `SHORT_S`."""
        follows = since - self._gap_ended_at < STEADY_S / 2
        self._in_a_row = self._in_a_row + 1 if follows else 1
        self._gap_ended_at = until
        if until - since > LONG_S or self._in_a_row >= IN_A_ROW:
            self.stalled_s += min(until - since, LONGEST_S)

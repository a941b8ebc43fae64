"""Says when to replay a silent ring's streams elsewhere, without waiting for its lease to end.

Answers are deterministic, and a token counts only from a request's newest session. So a false alarm
changes no answer and no bill. It does cost the other rings' prefill time, which these rules bound:

- After a pause that was, or would have been, a false alarm, the ring must be silent for longer.
- The other rings must be able to read its rows in a few seconds.
- Only a small share of the rings is left early at a time.
"""

from collections import deque

from ringserve.gateway.rings import RingView
from ringserve.gateway.tally import Tally
from ringserve.protocol.fence import written_name
from ringserve.protocol.sessions import RingReport

REPORT_S = 0.25
"""How often a head sends a heartbeat and a report. An idle head leaves out every other one."""
OVERDUE_S = 0.4
PAUSE_FACTOR = 1.5
PAUSE_HALF_LIFE_S = 600.0
LATEST_S = 0.9
"""No earlier pause excuses a longer silence, after which a replay could hide no loss."""
LOOK_S = 0.05
"""How often silent heads are looked for between ticks, while other heads report."""
READ_S = 4.0
"""At the rate of prompts. Replays lead the streams, and so take about half of this."""
EARLY_SHARE = 0.03
"""At most this share of a generation's rings, or one, is left early in `EARLY_SPAN_S`."""
EARLY_SPAN_S = 3.0
MAX_NOTES = 100


class Silences:
    def __init__(self, tally: Tally) -> None:
        self._tally = tally
        self.notes: deque[str] = deque(maxlen=MAX_NOTES)
        """For the log."""
        self._pauses: dict[str, tuple[float, float]] = {}
        """By head, so that it outlasts a reload: its longest recent pause, and when that ended."""

    def hear(self, now: float, view: RingView, report: RingReport) -> None:
        """Call this before the view takes the report."""
        last = view.report
        if last.healthy and report.healthy and not report.unanswered_s:
            skipped_s = 0 if last.running and report.running else REPORT_S
            # A gap that only this gateway has seen was its own, or its network's.
            gap_s = min(now - view.heard_at, report.asked_at - last.asked_at)
            paused_s = max(last.unanswered_s, gap_s - skipped_s)
            if max(OVERDUE_S, self._longest_pause_s(now, view)) < paused_s < view.lease_s:
                self._pauses[view.head] = paused_s, now
                self.notes.append(f"ring {written_name(view.id.ring)} paused for {paused_s:.2f} s")

    def is_left(self, now: float, view: RingView, silent_s: float) -> bool:
        """`silent_s` is the time since its head last spoke, or last had a heartbeat back."""
        if silent_s <= OVERDUE_S:
            return False
        if silent_s <= min(PAUSE_FACTOR * self._longest_pause_s(now, view), LATEST_S):
            return False
        if not view.healthy:
            return True
        others = [each for each in view.generation.rings if each is not view]
        lately_broken = sum(now < each.broken_at + EARLY_SPAN_S for each in others)
        rows_per_s = sum(each.report.rows_per_s for each in others if each.usable)
        has_room = view.report.held_rows < READ_S * rows_per_s
        is_left = has_room and lately_broken < max(1, EARLY_SHARE * len(view.generation.rings))
        if is_left:
            self._tally.rings_left_early += 1
            name, streams = written_name(view.id.ring), len(view.sessions)
            self.notes.append(f"left ring {name} after {silent_s:.2f} s, with {streams} sessions")
        return is_left

    def _longest_pause_s(self, now: float, view: RingView) -> float:
        paused_s, ended_at = self._pauses.get(view.head, (0, now))
        return paused_s * float(0.5 ** ((now - ended_at) / PAUSE_HALF_LIFE_S))

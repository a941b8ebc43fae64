"""Forecasts how much of the KV cache the sessions will need, as their answers grow and end.

Room for every answer's `max_tokens` would leave most of the cache empty, and room for none would
have answers preempted all the time. So a prompt starts only if the expected use stays within the
cache at every later step. Answers grow together, one row a step, and each gives back all its rows
when it ends. A wrong forecast costs time, and never an answer (see `allocator`).

Where a request does not fix its length, that is estimated from recent and running answers, by the
Kaplan-Meier method. journal/decisions/full-cache.md compares the alternatives.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np
import numpy.typing as npt

from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS

Curve = npt.NDArray[np.float64]
"""The mean and the variance of the rows in the cache, for each interval between two `STEPS`."""

STEPS = np.concatenate(([0.0], BLOCK_ROWS * 1.2 ** np.arange(64)))
"""Counts of tokens, up to 1.5 million. They are the times of a forecast, and classes of length."""
_PRIOR_ANSWERS = 2.0
_PRIOR_ENDS = np.where(STEPS[:-1] > 256, _PRIOR_ANSWERS / 6, 0)
"""Until answers have been seen, half are taken to end by 512 tokens, and a quarter past 1,024."""
DEVIATIONS = 3.0
_NEAR = STEPS[:-1] < 256
"""The margin for answers that end later than expected, and the steps for which it is kept. Further
ahead, fewer prompts can be started to make up for them."""
_KEPT = 0.999
"""Of the past, whenever an answer ends."""
SESSIONS_PER_S = 500
"""A forecast lasts for a second for so many sessions, since no step leaves while it is made."""


class CacheForecast:
    """The expected use of one ring's cache, and the answer lengths that it has learnt."""

    def __init__(self) -> None:
        self._passed = np.zeros(len(STEPS) - 1)
        self._ended = np.zeros(len(STEPS) - 1)
        """For each class of length, the answers that grew beyond it, and that ended in it."""
        self._survival = np.ones(len(STEPS))
        self._started = np.zeros((2, len(STEPS) - 1))
        self._waiting = np.zeros((2, len(STEPS) - 1))
        self._unowned_rows = 0
        """Rows that are held, and that no session's curve counts, such as a shared prefix."""
        self.most_risked_rows = math.inf
        """An answer that may grow longer is counted at its `max_tokens`, since taking turns
        could keep it silent for too long."""
        self.stale = True
        """Answers have grown since `refresh`. While it is set, the curves are not kept up."""
        self._fresh_s = 0.0

    def tick(self, passed_s: float) -> None:
        self._fresh_s -= passed_s
        self.stale |= self._fresh_s <= 0

    def learn(self, session: Session, *, cut_short: bool) -> None:
        """Take an answer's end. If `cut_short`, it would have been longer by an unknown amount."""
        if session.request.options.ignore_eos:
            return
        length = min(int(np.searchsorted(STEPS, session.ending.count)), len(STEPS) - 1) - 1
        self._passed *= _KEPT
        self._ended *= _KEPT
        self._passed[: max(length, 0)] += 1
        self._ended[max(length, 0)] += not cut_short

    def refresh(self, sessions: Collection[Session], held_rows: int) -> None:
        free = [s.ending.count for s in sessions if not s.request.options.ignore_eos]
        running_passed = len(free) - np.searchsorted(np.sort(free), STEPS[1:], side="right")
        seen = self._passed + running_passed + self._ended + _PRIOR_ANSWERS
        self._survival[1:] = np.cumprod(1 - (self._ended + _PRIOR_ENDS) / seen)
        started = [session for session in sessions if session.started]
        waiting = [session for session in sessions if not session.started]
        for group, total in ((started, self._started), (waiting, self._waiting)):
            curves = self._curves(group)
            total[:] = curves.sum(axis=0)
            for session, curve in zip(group, curves, strict=True):
                session.expected_rows = curve
        own_rows = sum(len(each.blocks) * BLOCK_ROWS - each.borrowed_rows for each in started)
        self._unowned_rows = max(0, held_rows - own_rows)
        self.stale, self._fresh_s = False, len(sessions) / SESSIONS_PER_S

    def add(self, session: Session) -> None:
        if not (self.stale or session.is_flex):
            session.expected_rows = self.curve(session)
            self._total_for(session)[:] += session.expected_rows

    def remove(self, session: Session) -> None:
        """Call before the session starts, stops or closes."""
        if not self.stale and session.expected_rows is not None:
            self._total_for(session)[:] -= session.expected_rows
        session.expected_rows = None

    def curve(self, session: Session) -> Curve:
        curve: Curve = self._curves([session])[0]
        return curve

    @property
    def running_peak_rows(self) -> float:
        """The most that the sessions which have started will use."""
        return self._peak(self._started, self._started[0] > 0)

    def peak_rows(self, curve: Curve) -> float:
        """The most that will be in use while a session with this curve runs, if it starts now."""
        return self._peak(self._started + curve, curve[0] > 0)

    def peak_rows_after(self, curve: Curve, steps: float) -> float:
        """The same if all waiting sessions start too, leaving out the first `steps`."""
        counted = (curve[0] > 0) & (STEPS[:-1] >= steps)
        others = self._started + self._waiting
        if counted.any():
            return self._peak(others + curve, counted)
        # It is over within that time, so it needs room at only one moment of it.
        least = others[0, : np.searchsorted(STEPS, steps) + 1].min()
        return float(least + curve[0].max()) + self._unowned_rows

    def _peak(self, total: Curve, counted: npt.NDArray[np.bool_]) -> float:
        mean, variance = total[:, counted]
        likely = mean + DEVIATIONS * np.sqrt(np.maximum(variance, 0)) * _NEAR[counted]
        return float(likely.max(initial=0)) + self._unowned_rows

    def _total_for(self, session: Session) -> Curve:
        return self._started if session.started else self._waiting

    def _curves(self, sessions: Sequence[Session]) -> Curve:
        facts = np.array(
            [_facts(session, self.most_risked_rows) for session in sessions], float
        ).reshape(-1, 4)
        rows, made, least, most = (column[:, None] for column in facts.T)
        count = int(np.searchsorted(STEPS[:-1], (most - made).max(initial=0)))
        length = made + STEPS[:count]
        # An answer is sure to reach `least`, and ends like the others from there on.
        sure = np.interp(np.maximum(made, least), STEPS, self._survival)
        running = np.minimum(np.interp(length, STEPS, self._survival) / sure, 1) * (length < most)
        last_rows = rows + np.minimum(STEPS[1 : count + 1], most - made - 1)
        held = np.ceil(last_rows / BLOCK_ROWS) * BLOCK_ROWS
        curves = np.zeros((len(sessions), *self._started.shape))
        curves[:, 0, :count] = running * held
        curves[:, 1, :count] = running * (1 - running) * held**2
        return curves


def _facts(session: Session, most_risked_rows: float) -> tuple[int, int, int, int]:
    options = session.request.options
    made = session.ending.count
    most = max(options.max_tokens, made + 1)
    least = (
        most if options.ignore_eos or session.most_rows > most_risked_rows else options.min_tokens
    )
    return len(session.tokens) - session.borrowed_rows, made, least, most

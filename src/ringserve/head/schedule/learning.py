"""Learns a stage's `Cost` from the times of its steps.

- For a given knee, a step's time is linear in the other five terms. So each of `KNEES` has a Kalman
  filter, and the one that has forecast best gives the cost.
- A filter knows which terms it has not seen at work. The first long context is therefore put down
  to attention, and does not make the stage look slow.
- An outlier counts for less the further out it is. A lone pause would otherwise shrink the next
  seconds' microbatches for nothing.
- A stage whose speed has changed is followed within three steps. The filters are rescaled only once
  the change has lasted, so that noise cannot push them away from the measured times.

journal/decisions/cost-of-attention.md compares the alternatives.
"""

import math
import statistics

import numpy as np
import numpy.typing as npt

from ringserve.head.schedule.costs import Cost, Size
from ringserve.rows import PROBE_ROWS

KNEES = np.array([0, 64, 90, 128, 180, 256, 360, 512])
LEAST_NOISE = 0.05
"""Of a step's time. This and the next three are standard deviations."""
SPEED_DRIFT = 0.005
TERM_DRIFT = 0.002
"""How far all terms together, and each by itself, may move from one step to the next."""
UNSEEN_DOUBT = (1 / 300, 1 / 1000, 20)
"""Of `read_s`, `attend_s` and `score_s` before any step has shown them, in rows. Small models are
dearest."""
DEVIATIONS = 3.0
"""A filter explains a time that is this near its forecast. An attention term counts once it is so
far from 0, since what noise suggests in short contexts would be huge in a long one."""
OUTLIER = 1.6
OUTLIERS_THAT_COUNT = 3
OUTLIERS_THAT_LAST = 12
BETTER_KNEE = 0.7
ERROR_GAIN = 0.01
"""Another knee takes over with this share of the squared error, over about a hundred steps."""
LEAST_ERROR = 0.04
"""A knee that forecasts this well, as a share of the noise, stays while only steps below it run."""
HANDOVER_GAIN = 0.03
HANDOVER_STEP_S = 0.0005
LEARN_EVERY_S = 0.1
"""Of running time. Learning from every brief step would slow their agent."""
TINY = 1e-60
_DRIFT = SPEED_DRIFT**2 + TERM_DRIFT**2 * np.eye(5)
_SLACK = 1 + 1e-7 * np.eye(5)
"""Many like steps tie the terms so closely that rounding alone would make a variance negative."""


class LearntCost(Cost):
    def __init__(self) -> None:
        super().__init__()
        self._terms = np.zeros((len(KNEES), 5))
        """For each knee: `fixed_s`, `row_s`, `read_s`, `attend_s` and `score_s`."""
        self._doubt = np.zeros((len(KNEES), 5, 5))
        """Their covariance."""
        self._errors = np.ones(len(KNEES))
        self._chosen = 0
        self._speed = 1.0
        """By how much the present run of outliers multiplies the chosen filter's terms."""
        self._outliers: list[float] = []
        self._noise = self._last_ratio = 0.0
        """Noise is the mean change from step to step, which a change of speed hardly raises."""
        self._unlearnt_s = 0.0

    def calibrate(self, rows: float, seconds: float) -> None:
        """Take a step of an epoch's opening probes, which are of one row and of `PROBE_ROWS`."""
        if rows == 1:
            self.fixed_s = max(min(self.fixed_s or seconds, seconds), 1e-6)
        else:
            row_s = max((seconds - self.fixed_s) / (rows - 1), seconds / rows / 100)
            self.row_s = min(self.row_s or row_s, row_s)
        self.start_from(self)

    def start_from(self, cost: Cost) -> None:
        self.fixed_s, self.row_s, self.knee_rows, self.read_s, self.attend_s = cost.terms
        self._chosen = int(np.abs(KNEES - cost.knee_rows).argmin())
        self._terms[:] = cost.fixed_s, cost.row_s, cost.read_s, cost.attend_s, self.score_s
        # No probe passes a knee. Beyond one, a step's time is about in proportion to its rows.
        row_s = np.maximum(cost.row_s, cost.fixed_s / np.where(KNEES, KNEES, KNEES[-1]))
        doubt = np.outer(row_s, (0, 1, *UNSEEN_DOUBT))
        doubt[:, 0], doubt[0, 1] = cost.fixed_s * LEAST_NOISE / 2, row_s[0] / 5
        self._doubt = _outer(doubt) * np.eye(5)
        # A knee that the probes have ruled out must not explain a stage that has just slowed down.
        rise = cost.of(Size(PROBE_ROWS)) / cost.of(Size(1)) - 1
        self._errors[1:] = 1 + (rise / LEAST_NOISE) ** 2

    def observe_handover(self, seconds: float) -> None:
        usual_s = min(max(seconds, 0), 3 * self.handover_s + HANDOVER_STEP_S)
        self.handover_s += (usual_s - self.handover_s) * HANDOVER_GAIN

    def observe(self, size: Size, seconds: float) -> None:
        seconds, expected_s = max(seconds, 1e-6), self.of(size) / self._speed
        ratio = seconds / expected_s
        change = min(abs(math.log(ratio / (self._last_ratio or ratio))), 2 * math.log(OUTLIER))
        self._noise += (change - self._noise) * ERROR_GAIN
        self._last_ratio = ratio
        self._unlearnt_s += expected_s
        is_usual = 1 / OUTLIER < ratio < OUTLIER
        if is_usual and self._unlearnt_s < LEARN_EVERY_S and not self._outliers:
            return
        if self._learn(size, seconds, is_usual):
            self._outliers = []
        else:
            self._outliers = [e for e in (*self._outliers, ratio) if (e > 1) == (ratio > 1)]
        if len(self._outliers) == OUTLIERS_THAT_LAST:
            scale = statistics.median(self._outliers)
            self._terms *= scale
            self._doubt *= scale**2
            self._outliers = []
        self._publish()

    def _learn(self, size: Size, seconds: float, is_usual: bool) -> bool:
        """Update every filter. Return whether the step is usual, or a plausible one explains it."""
        terms = self._terms
        features = np.empty_like(terms)
        features[:] = 1, *size
        features[:, 1] = np.maximum(size.rows - KNEES, 0)
        forecasts = (features * terms).sum(axis=1)
        spread = (self._doubt @ features[:, :, None])[:, :, 0]
        variances = (spread * features).sum(axis=1)
        misses = seconds - forecasts
        plausible = BETTER_KNEE * self._errors <= self._errors[self._chosen]
        is_explained = is_usual or (misses**2 < DEVIATIONS**2 * variances)[plausible].any()
        variances += (max(LEAST_NOISE, self._noise) * np.maximum(forecasts, seconds / OUTLIER)) ** 2
        if is_explained:
            self._errors += (misses**2 / variances - self._errors) * ERROR_GAIN
        if not is_usual:
            variances += misses**2 / 4
        # Neither a step nor a row is free, however the noise falls.
        least = np.maximum(terms[:, :2] / 2, terms[:, 1::-1] / 10_000)
        terms += spread * (misses / variances)[:, None]
        np.maximum(terms[:, :2], least, out=terms[:, :2])
        self._doubt += _DRIFT * _outer(terms) - _outer(spread) / variances[:, None, None]
        self._doubt *= _SLACK
        self._unlearnt_s = 0
        return bool(is_explained)

    def _publish(self) -> None:
        best = int(self._errors.argmin())
        if self._errors[best] + LEAST_ERROR < BETTER_KNEE * self._errors[self._chosen]:
            self._chosen = best
        recent = self._outliers[-OUTLIERS_THAT_COUNT:]
        self._speed = speed = statistics.median(recent) if len(recent) == OUTLIERS_THAT_COUNT else 1
        terms = _shown(self._terms[self._chosen], self._doubt[self._chosen])
        self.fixed_s, self.row_s, self.read_s, self.attend_s, self.score_s = (
            speed * term for term in terms
        )
        self.knee_rows = int(KNEES[self._chosen])


def _shown(estimate: npt.NDArray[np.float64], doubt: npt.NDArray[np.float64]) -> list[float]:
    """The likeliest terms, if each of the last three that the steps have not shown is 0.

    Steps of one kind show only two terms' sum, which then goes to the surer of them.
    """
    terms: list[float] = estimate.tolist()
    least = [terms[0] / 2, terms[1] / 2, 0, 0, 0]
    rows = dict(enumerate(doubt[2:].tolist(), 2))
    while rows:
        sureness, weakest = min((terms[at] / math.sqrt(max(rows[at][at], TINY)), at) for at in rows)
        if sureness > DEVIATIONS:
            break
        row = rows.pop(weakest)
        for other in (terms, *rows.values()):
            share = other[weakest] / max(row[weakest], TINY)
            other[:] = (value - share * each for value, each in zip(other, row, strict=True))
            other[weakest] = 0
    return list(map(max, terms, least))


def _outer(vectors: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
    return vectors[:, :, None] * vectors[:, None, :]

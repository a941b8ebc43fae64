"""Learns a stage's `Cost` from the times of its steps.

- For a given knee, a step's time is linear in the other four terms. So each of `KNEES` has a Kalman
  filter, and the one that has forecast best gives the cost.
- A filter knows which terms it has not seen at work. The first long context is therefore put down
  to attention, and does not make the stage look slow.
- A lone pause changes no cost, or it would shrink the next seconds' microbatches for nothing. A
  stage whose speed has really changed is followed within three steps.

journal/cost-of-attention.md compares the alternatives.
"""

import statistics

import numpy as np
import numpy.typing as npt

from ringserve.head.schedule.costs import Cost, Size

KNEES = np.array([0, 64, 90, 128, 180, 256, 360, 512])
NOISE = 0.05
"""Of a step's time. This and the next three are standard deviations."""
SPEED_DRIFT = 0.005
TERM_DRIFT = 0.002
"""How far all terms together, and each by itself, may move from one step to the next."""
ATTENTION_DOUBT = (1 / 300, 1 / 1000)
"""Of `read_s` and `attend_s` before any step has shown them, in rows. Small models are dearest."""
DEVIATIONS = 3.0
"""A filter explains a time that is this near its forecast. An attention term counts once it is so
far from 0, since what noise suggests in short contexts would be huge in a long one."""
OUTLIER = 1.6
OUTLIERS_THAT_COUNT = 3
BETTER_KNEE = 0.7
ERROR_GAIN = 0.01
"""Another knee takes over with this share of the squared error, over about a hundred steps."""
LEAST_ERROR = 0.01
"""A knee that forecasts this well is kept, while only steps below it run."""
HANDOVER_GAIN = 0.03
HANDOVER_STEP_S = 0.0005
LEARN_EVERY_S = 0.025
"""Of running time. Learning from every brief step would slow their agent."""
_DRIFT = SPEED_DRIFT**2 + TERM_DRIFT**2 * np.eye(4)


class LearntCost(Cost):
    def __init__(self) -> None:
        super().__init__()
        self._terms = np.zeros((len(KNEES), 4))
        """For each knee: `fixed_s`, `row_s`, `read_s` and `attend_s`."""
        self._doubt = np.zeros((len(KNEES), 4, 4))
        """Their covariance."""
        self._errors = np.full(len(KNEES), NOISE**2)
        self._chosen = 0
        self._outliers: list[float] = []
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
        self._terms[:] = cost.fixed_s, cost.row_s, cost.read_s, cost.attend_s
        # No probe passes a knee. Beyond one, a step's time is about in proportion to its rows.
        row_s = np.maximum(cost.row_s, cost.fixed_s / np.where(KNEES, KNEES, KNEES[-1]))
        doubt = np.outer(row_s, (0, 1, *ATTENTION_DOUBT))
        doubt[:, 0], doubt[0, 1] = cost.fixed_s * NOISE / 2, row_s[0] / 5
        self._doubt = _outer(doubt) * np.eye(4)

    def observe_handover(self, seconds: float) -> None:
        usual_s = min(max(seconds, 0), 3 * self.handover_s + HANDOVER_STEP_S)
        self.handover_s += (usual_s - self.handover_s) * HANDOVER_GAIN

    def observe(self, size: Size, seconds: float) -> None:
        seconds = max(seconds, 1e-6)
        ratio = seconds / self.of(size)
        self._unlearnt_s += seconds / ratio  # By its own time, a slow step would count more often.
        is_usual = 1 / OUTLIER < ratio < OUTLIER
        if (is_usual and self._unlearnt_s < LEARN_EVERY_S) or self._learn(size, seconds, is_usual):
            self._outliers.clear()
            return
        self._outliers = [other for other in self._outliers if (other > 1) == (ratio > 1)]
        self._outliers.append(ratio)
        if len(self._outliers) == OUTLIERS_THAT_COUNT:
            scale = statistics.median(self._outliers)
            self._terms *= scale
            self._doubt *= scale**2
            self._outliers.clear()
            self._publish()

    def _learn(self, size: Size, seconds: float, is_usual: bool) -> bool:
        """Update every filter, unless the step is unusual and no plausible one can explain it."""
        features = np.empty_like(self._terms)
        features[:] = 1, *size
        features[:, 1] = np.maximum(size.rows - KNEES, 0)
        forecasts = (features * self._terms).sum(axis=1)
        spread = (self._doubt @ features[:, :, None])[:, :, 0]
        variances = (spread * features).sum(axis=1)
        misses = seconds - forecasts
        explains = is_usual | (misses**2 < DEVIATIONS**2 * variances)
        if not explains[BETTER_KNEE * self._errors <= self._errors[self._chosen]].any():
            # If one kind of step is always an outlier, the doubt about it grows until it is learnt.
            self._doubt += _outer(spread) / variances[:, None, None]
            return False
        variances += (NOISE * np.maximum(forecasts, seconds / OUTLIER)) ** 2
        trust = (explains / variances)[:, None]
        terms = self._terms
        # No cost of a step or a row can be 0, however the noise falls.
        least = np.maximum(terms[:, :2] / 2, terms[:, 1::-1] / 10_000)
        terms += trust * spread * misses[:, None]
        terms[:, :2] = np.maximum(terms[:, :2], least)
        self._doubt += _DRIFT * _outer(terms) - trust[:, None] * _outer(spread)
        self._errors += (NOISE**2 * misses**2 / variances - self._errors) * ERROR_GAIN
        self._unlearnt_s = 0
        self._publish()
        return True

    def _publish(self) -> None:
        best = int(self._errors.argmin())
        if self._errors[best] + LEAST_ERROR**2 < BETTER_KNEE * self._errors[self._chosen]:
            self._chosen = best
        self.knee_rows = int(KNEES[self._chosen])
        self.fixed_s, self.row_s, *attention = self._terms[self._chosen].tolist()
        variances = self._doubt[self._chosen].diagonal().tolist()[2:]
        noisier = max(1, float(self._errors[self._chosen]) / NOISE**2)
        self.read_s, self.attend_s = (
            term if term * abs(term) > DEVIATIONS**2 * noisier * variance else 0
            for term, variance in zip(attention, variances, strict=True)
        )


def _outer(vectors: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
    return vectors[:, :, None] * vectors[:, None, :]

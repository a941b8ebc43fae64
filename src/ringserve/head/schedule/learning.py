"""Learns a stage's `Cost` from the times of its steps.

- Steps are classed by their size. A stall only ever adds time, so one of a class's quicker recent
  steps stands for it. The cost is the simplest that fits those, by least squares.
- A class stays until the others contradict it, so small steps cannot change the cost of large ones.
- If all recent steps are slow, or all are quick, the stage's speed has changed by the mildest of
  them. One usual step undoes that.
- A step that is larger than any before may show a new term, and says nothing of the speed.
- A stage that has become slow keeps its terms. Its stalls would pass for a new term, which would
  then explain its slowness away.

journal/decisions/cost-of-attention.md compares the alternatives.
"""

import itertools
import math
from collections import defaultdict, deque

import numpy as np

from ringserve.head.schedule.costs import SLOW_FACTOR, Cost, Size
from ringserve.rows import PROBE_ROWS

KNEES = 0, 64, 90, 128, 180, 256, 360, 512
DEAREST = Size(1, 1 / 100, 1 / 500, 60)
"""The most that each part of a size can cost, in rows. Small models are dearest."""
KEPT_STEPS = 7
OUTLIER = 1.4
SPEED_STEPS = 8
ALIKE_STEPS = 3
ALIKE = 1.15
"""Fewer steps show a change of speed if they agree this closely, which stalls seldom do."""
CLOSE = 0.02
"""A cost that is within this share of the times needs no more terms, and no new fit."""
WORTH_A_TERM = 1.6
"""A knee or another term must divide the squared error by this."""
LEARN_EVERY_S = 0.1
"""Of running time. Learning from every brief step would slow their agent."""
HANDOVER_GAIN = 0.03
HANDOVER_STEP_S = 0.0005
_LONG = Size(1024), Size(16, 1e6, 1e6), Size(1024, 1e5, 1e8)
_FORMS = np.array([(1, 1, *has) for has in itertools.product((0, 1), repeat=3)])
"""Which of `fixed_s`, `row_s`, `read_s`, `attend_s` and `score_s` a cost has."""
_PENALTIES = WORTH_A_TERM ** np.add.outer(np.sign(KNEES), _FORMS.sum(axis=1))

Timed = tuple[Size, float]


class LearntCost(Cost):
    def __init__(self) -> None:
        super().__init__()
        self.start_from(Cost())

    def calibrate(self, rows: float, seconds: float) -> None:
        """Take a step of an epoch's opening probes, which are of one row and of `PROBE_ROWS`."""
        if rows == 1:
            self.fixed_s = max(min(self.fixed_s or seconds, seconds), 1e-6)
        else:
            row_s = max((seconds - self.fixed_s) / (rows - 1), seconds / rows / 100)
            self.row_s = min(self.row_s or row_s, row_s)
        self.start_from(self)

    def start_from(self, cost: Cost) -> None:
        self._fitted = Cost(*cost.terms)
        """At the speed that the stage had then, as are the classes' times."""
        sizes = [Size(1), Size(PROBE_ROWS), *(_LONG if any(cost.terms[2:]) else ())]
        self._classes = {_class_of(size): (size, cost.of(size)) for size in sizes}
        self._steps = defaultdict[object, deque[Timed]](lambda: deque(maxlen=KEPT_STEPS))
        self._largest = Size(*map(max, *sizes))
        self._ratios: deque[float] = deque(maxlen=SPEED_STEPS)
        self._unlearnt_s = 0.0
        self._publish(1)

    def observe_handover(self, seconds: float) -> None:
        usual_s = min(max(seconds, 0), 3 * self.handover_s + HANDOVER_STEP_S)
        self.handover_s += (usual_s - self.handover_s) * HANDOVER_GAIN

    def observe(self, size: Size, seconds: float) -> None:
        seconds, expected_s = max(seconds, 1e-6), self._fitted.of(size)
        usual_s = OUTLIER * self._speed * expected_s
        is_sound = self._speed < SLOW_FACTOR
        is_new = is_sound and usual_s < seconds < usual_s + self._speed * self._unseen_s(size)
        if not is_new:
            self._ratios.append(seconds / expected_s)
            if (speed := _speed_of(list(self._ratios))) != self._speed:
                self._publish(speed)
        self._unlearnt_s += expected_s
        if is_new or (is_sound and self._unlearnt_s >= LEARN_EVERY_S):
            self._unlearnt_s = 0
            self._learn(size, seconds / self._speed, is_new)

    def _unseen_s(self, size: Size) -> float:
        """The most that a step can cost for being larger than any in a class."""
        parts = zip(size, self._largest, DEAREST, strict=True)
        rows = sum(max(0, part - largest) * each for part, largest, each in parts)
        return rows * float(_dearest_row_s(self._fitted.fixed_s, self._fitted.row_s))

    def _learn(self, size: Size, seconds: float, is_new: bool) -> None:
        steps = self._steps[kind := _class_of(size)]
        steps.append((size, seconds))
        if len(steps) == 1 and not (is_new or self._miss(steps[0]) < OUTLIER**0.5):
            return
        known = [*steps, self._classes.get(kind, steps[0])] if len(steps) < ALIKE_STEPS else steps
        self._classes[kind] = usual = sorted(known, key=self._miss)[(len(known) - 1) // 3]
        if abs(self._miss(usual) - 1) > CLOSE:
            self._fitted = _fit(list(self._classes.values()))
            misses = {kind: abs(math.log(self._miss(e))) for kind, e in self._classes.items()}
            if misses[worst := max(misses, key=misses.__getitem__)] > math.log(OUTLIER):
                del self._classes[worst]
            self._publish(self._speed)
        self._largest = Size(*map(max, self._largest, usual[0]))

    def _miss(self, step: Timed) -> float:
        return step[1] / self._fitted.of(step[0])

    def _publish(self, speed: float) -> None:
        self._speed, self.score_s = speed, speed * self._fitted.score_s
        terms = self._fitted.times(speed).terms
        self.fixed_s, self.row_s, self.knee_rows, self.read_s, self.attend_s = terms


def _class_of(size: Size) -> tuple[int, ...]:
    context = int(size.context / 4096).bit_length()
    return int(size.rows).bit_length(), context, size.scored > 0


def _speed_of(ratios: list[float]) -> float:
    if 1 / OUTLIER < ratios[-1] < OUTLIER:
        return 1
    last = ratios[-ALIKE_STEPS:]
    if len(last) == ALIKE_STEPS and max(last) < ALIKE * min(last):
        return sorted(last)[1]
    if len(ratios) == SPEED_STEPS and (min(ratios) > OUTLIER or max(ratios) < 1 / OUTLIER):
        return min(ratios, key=lambda ratio: abs(math.log(ratio)))
    return 1


def _dearest_row_s(fixed_s: float, row_s: float) -> float:
    """Rows look free until a step passes the knee. Beyond it, time is in proportion to them."""
    return np.maximum(row_s, fixed_s / KNEES[3])  # type: ignore[no-any-return]


def _fit(steps: list[Timed]) -> Cost:
    """Solve for each knee and each form at once, and take the best."""
    parts = np.tile([(1.0, *size) for size, _ in steps], (len(KNEES), 1, 1))
    parts[:, :, 1] = np.maximum(parts[:, :, 1] - np.array(KNEES)[:, None], 0)
    parts /= np.array([seconds for _, seconds in steps])[:, None]
    scales = parts.max(axis=(0, 1)) + 1e-30
    parts = (parts / scales)[:, None] * _FORMS[:, None]
    squares = parts.swapaxes(2, 3) @ parts + 1e-9 * np.eye(5)
    terms = np.linalg.solve(squares, parts.sum(axis=2)[..., None])[..., 0] / scales
    # Neither a step nor a row is free, however the noise falls.
    terms[..., 0] = np.maximum(terms[..., 0], min(s / size.rows for size, s in steps) / 100)
    terms[..., 1] = np.maximum(terms[..., 1], terms[..., 0] / 10_000)
    most = _dearest_row_s(terms[..., :1], terms[..., 1:2]) * np.array(DEAREST[1:])
    terms[..., 2:] = np.clip(terms[..., 2:], 0, most)
    errors = ((parts @ (terms * scales)[..., None] - 1) ** 2).mean(axis=(2, 3))
    knee, form = divmod(int(((errors + CLOSE**2) * _PENALTIES).argmin()), len(_FORMS))
    fixed_s, row_s, read_s, attend_s, score_s = terms[knee, form].tolist()
    return Cost(fixed_s, row_s, KNEES[knee], read_s, attend_s, score_s=score_s)

"""The baseline cost of a healthy stage or link, against which a slow one is judged."""

from dataclasses import dataclass

SAMPLE_S = 0.5
SMOOTHING = 0.1


@dataclass
class Usual:
    """What one stage or link costs when it is well."""

    least: float = 0
    """The least that `smooth` has been, or 0 until that is known."""
    age_s: float = 0
    """For how long it has been measured."""
    smooth: float = 0
    _samples: int = 0
    _due_s: float = 0

    def add(self, cost: float) -> None:
        self._samples += 1
        self.smooth += (cost - self.smooth) * max(SMOOTHING, 1 / self._samples)
        # The first samples come from a few probes, so they set no record.
        if self._samples * SMOOTHING >= 1:
            self.least = min(self.least or self.smooth, self.smooth)

    def tick(self, elapsed_s: float, cost: float) -> None:
        self.age_s += elapsed_s
        self._due_s -= elapsed_s
        if self._due_s <= 0:
            self._due_s = SAMPLE_S
            self.add(cost)

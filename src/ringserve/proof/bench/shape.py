"""The plan that a benchmark loads into its own cluster."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ringserve.proof.plans import even_split, ring
from ringserve.protocol.plan.schema import Ring

MODEL_NAME = "bench"
SPARE = "spare"


def fleet_splits(total: int, stages: int, layers: int) -> list[tuple[int, ...]]:
    """Whole rings of `stages`, and one shorter ring for the rest of `total`."""
    whole, rest = divmod(total, stages)
    return [even_split(layers, count) for count in [stages] * whole + [rest] * bool(rest)]


def place(splits: Sequence[Sequence[int]], stages_per_host: int) -> tuple[Ring, ...]:
    """A ring for each split of the layers, on hosts of its own."""
    rings = []
    for number, split in enumerate(splits):
        hosts = (f"r{number}h{index // stages_per_host}" for index in range(len(split)))
        rings.append(ring(f"r{number}", " ".join(hosts), split))
    return tuple(rings)


@dataclass(frozen=True)
class Shape:
    rings: tuple[Ring, ...]
    tables: Mapping[str, Mapping[str, Any]]
    """The plan's other tables, such as `limits`."""
    model: Path | None = None
    """A real model. Without one, stand-ins are written for the run."""

    @property
    def delays(self) -> Mapping[str, float]:
        return self.tables.get("stand_in", {})

    @property
    def layers(self) -> int:
        return self.rings[0].stages[-1].last_layer + 1

    @property
    def middle(self) -> int:
        """The stage of the first ring that faults are aimed at."""
        return len(self.rings[0].stages) // 2

    def possible_rows_per_s(self, slowdown: float) -> float:
        """The throughput limit that each ring's slowest stage sets, with the middle one slowed."""
        dearest: list[float] = [max(len(s.layers) for s in each.stages) for each in self.rings]
        dearest[0] = max(dearest[0], len(self.rings[0].stages[self.middle].layers) * slowdown)
        return sum(1e6 / (layers * self.delays["row_us"]) for layers in dearest)

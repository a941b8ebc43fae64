"""The plan that a benchmark loads into its own cluster."""

import itertools
import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from ringserve.errors import RingserveError

MODEL_NAME = "bench"


def even_split(layers: int, stages: int) -> tuple[int, ...]:
    if stages > layers:
        raise RingserveError(f"{layers} layers cannot fill {stages} stages; raise --layers")
    return tuple((i + 1) * layers // stages - i * layers // stages for i in range(stages))


def fleet_rings(total: int, stages: int, layers: int) -> tuple[tuple[int, ...], ...]:
    """Whole rings of `stages`, and one shorter ring for the rest of `total`."""
    whole, rest = divmod(total, stages)
    return tuple(even_split(layers, count) for count in [stages] * whole + [rest] * bool(rest))


@dataclass(frozen=True)
class Shape:
    rings: tuple[tuple[int, ...], ...]
    """For each ring, the number of layers in each of its stages."""
    stages_per_host: int
    batch_ms: float
    row_us: float
    load_s: float
    settings: Sequence[str] = ()
    """More lines for the plan, such as `limits.queue_s = 5`."""

    @property
    def layers(self) -> int:
        return sum(self.rings[0])

    @property
    def middle(self) -> int:
        """The stage of the first ring that faults are aimed at."""
        return len(self.rings[0]) // 2

    def ring_name(self, ring: int) -> str:
        return f"r{ring}"

    def host(self, ring: int, index: int) -> str:
        return f"r{ring}h{index // self.stages_per_host}"

    def possible_rows_per_s(self, slowdown: float) -> float:
        """The ceiling that the dearest stage of each ring sets, with the middle one slowed."""
        dearest: list[float] = [max(split) for split in self.rings]
        dearest[0] = max(dearest[0], self.rings[0][self.middle] * slowdown)
        return sum(1e6 / (layers * self.row_us) for layers in dearest)

    def plan(self, model: Path) -> str:
        lines = [
            f'name = "{MODEL_NAME}"',
            f"model = {json.dumps(str(model), ensure_ascii=False)}",
            f"stand_in.batch_ms = {self.batch_ms}",
            f"stand_in.row_us = {self.row_us}",
            f"stand_in.load_s = {self.load_s}",
            *self.settings,
        ]
        for ring, split in enumerate(self.rings):
            lines += ["", "[[rings]]", f'name = "{self.ring_name(ring)}"', "stages = ["]
            bounds = itertools.pairwise(itertools.accumulate(split, initial=0))
            lines += [
                f'  {{ host = "{self.host(ring, index)}", layers = "{first}-{end - 1}" }},'
                for index, (first, end) in enumerate(bounds)
            ]
            lines.append("]")
        return "\n".join(lines) + "\n"

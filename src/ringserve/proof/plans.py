"""Plan files for throw-away clusters."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from ringserve.protocol.plan.expand import ring_toml
from ringserve.protocol.plan.schema import Ring, Stage


@dataclass(frozen=True)
class PlanFile:
    path: Path
    name: str
    model: Path
    rings: tuple[Ring, ...]

    @property
    def hosts(self) -> list[str]:
        """In the plan's order, and then the standbys."""
        hosts = [host for ring in self.rings for host in ring.hosts]
        return list(dict.fromkeys(hosts + [host for ring in self.rings for host in ring.standby]))

    def __str__(self) -> str:
        return str(self.path)


def ring(name: str, hosts: str, layers: int | Sequence[int], standby: str = "") -> Ring:
    """A ring with a stage for each word of `hosts`. `layers` is a total, or each stage's count."""
    places = hosts.split()
    if isinstance(layers, int):
        edges = [layers * index // len(places) for index in range(len(places) + 1)]
    else:
        edges = [sum(layers[:index]) for index in range(len(layers) + 1)]
    spans = zip(places, pairwise(edges), strict=True)
    stages = tuple(Stage(host, first, end - 1) for host, (first, end) in spans)
    return Ring(name, stages, standby=tuple(standby.split()))


def write_plan(
    path: Path,
    name: str,
    model: Path | str,
    rings: Sequence[Ring],
    tables: Mapping[str, Mapping[str, Any]],
) -> PlanFile:
    lines = [f"name = {_value(name)}", f"model = {_value(str(model))}"]
    for table, settings in tables.items():
        given = ((key, value) for key, value in settings.items() if value is not None)
        lines += [f"[{table}]", *(f"{key} = {_value(value)}" for key, value in given)]
    lines += map(ring_toml, rings)
    path.write_text("\n".join(lines) + "\n", encoding="utf-8")
    return PlanFile(path, name, Path(model), tuple(rings))


def _value(value: object) -> str:
    """JSON's scalars are TOML's too."""
    return json.dumps(value, ensure_ascii=False)

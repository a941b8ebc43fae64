"""Plan files for throw-away clusters."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import tomli_w

from ringserve.protocol.plan.expand import ring_toml
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.system.errors import RingserveError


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


def even_split(layers: int, stages: int) -> tuple[int, ...]:
    if stages > layers:
        raise RingserveError(f"{layers} layers cannot fill {stages} stages; raise --layers")
    return tuple((i + 1) * layers // stages - i * layers // stages for i in range(stages))


def ring(name: str, hosts: str, layers: int | Sequence[int], standby: str = "") -> Ring:
    """A ring with a stage for each word of `hosts`. `layers` is a total, or each stage's count."""
    places = hosts.split()
    counts = even_split(layers, len(places)) if isinstance(layers, int) else layers
    spans = zip(places, pairwise(accumulate(counts, initial=0)), strict=True)
    stages = tuple(Stage(host, first, end - 1) for host, (first, end) in spans)
    return Ring(name, stages, standby=tuple(standby.split()))


def write_plan(
    path: Path,
    name: str,
    model: Path | str,
    rings: Sequence[Ring],
    tables: Mapping[str, Mapping[str, Any]],
) -> PlanFile:
    document: dict[str, Any] = {"name": name, "model": str(model)}
    for table, settings in tables.items():
        document[table] = {key: value for key, value in settings.items() if value is not None}
    path.write_text("\n".join([tomli_w.dumps(document), *map(ring_toml, rings), ""]), "utf-8")
    return PlanFile(path, name, Path(model), tuple(rings))

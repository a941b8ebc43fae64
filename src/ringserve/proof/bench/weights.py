"""The `weights` workloads: new weights start on one shaped host, and every other must get its own.

A host's floor is its share over its link, and the source's is one copy over its own. A run's floor
is the largest of these.
"""

import json
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from ringserve.loader.shell import LOAD_ENDED
from ringserve.proof.bench import hosts
from ringserve.proof.bench.progress import say
from ringserve.proof.bench.shape import MODEL_NAME, Shape
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.system.errors import RingserveError
from ringserve.weights.courier import FETCHED

SOURCE = "source"
LIMIT_S = 3600
FAST = (100e9,)
"""The links' speed before and after a fetch on an idle fleet, whose own are too slow to serve."""


@dataclass(frozen=True)
class Shipment:
    layer_mb: float
    source_bits_per_s: float
    speeds: hosts.Speeds


class Delivery:
    """Creating it starts the source: an agent with no stages, which has the new weights on disk."""

    def __init__(self, cluster: LocalCluster, shape: Shape, shipment: Shipment, seed: int) -> None:
        assert cluster.machines
        self._cluster, self._network, self._shipment = cluster, cluster.machines, shipment
        self.model: Path = cluster.root / "source" / "new"
        say("writing the new weights")
        size = "--layers", shape.layers, "--layer-mb", shipment.layer_mb
        cluster.run("stand-in", self.model, "--seed", seed, *size, within_s=LIMIT_S)
        here, self._plan = (
            cluster.plan(*shape.rings, model=model, name=MODEL_NAME, **shape.tables)
            for model in (self.model, cluster.root / "nowhere" / self.model.name)
        )
        manifest = json.loads(cluster.run("plan", "manifest", here, within_s=LIMIT_S).stdout)
        manifest |= dict.fromkeys(("model", "folder", "link"), str(self._plan.model))
        self._manifest = cluster.root / "manifest.json"
        self._manifest.write_text(json.dumps(manifest))
        address = f"{self._network.add(SOURCE)}:7401"
        self._network.introduce()
        cluster.start("agent", SOURCE, address, "--model-root", self.model.parent)
        self._network.shape(SOURCE, shipment.source_bits_per_s)
        wait_for(cluster.all_joined, "the source to join")
        self._copy_bytes = shape.layers * shipment.layer_mb * 1e6

    def _floor_s(self) -> float:
        shipment = self._shipment
        sizes: Counter[str] = Counter()
        for ring in self._plan.rings:
            for stage in ring.stages:
                sizes[stage.host] += round(len(stage.layers) * shipment.layer_mb * 1e6)
        floors = (
            8 * (sizes[host] or self._copy_bytes) / hosts.speed_of(number, shipment.speeds)
            for number, host in enumerate(self._plan.hosts)
        )
        return max(8 * self._copy_bytes / shipment.source_bits_per_s, *floors)

    def load(self, *options: str) -> None:
        self._cluster.load(self._plan, "--manifest", self._manifest, *options, within_s=LIMIT_S)

    def measure(self) -> dict[str, Any]:
        """Time it from the `load` command until the last host has its share."""
        names = self._plan.hosts
        hosts.shape(self._network, names, self._shipment.speeds)
        sent_before, _ = self._network.sent(SOURCE)
        began = time.time()
        self.load("--no-wait")
        times = [self._await_share(host, began) - began for host in names]
        say(f"every host has its weights after {max(times):.1f} s")
        return {
            "bytes": self._copy_bytes,
            "first_s": min(times),
            "took_s": max(times),
            "floor_s": self._floor_s(),
            "times_floor": max(times) / self._floor_s(),
            "source_copies": (self._network.sent(SOURCE)[0] - sent_before) / self._copy_bytes,
        }

    def measure_idle(self) -> dict[str, Any]:
        figures = self.measure()
        hosts.shape(self._network, self._plan.hosts, FAST)
        self.load()
        return figures

    def _await_share(self, host: str, began: float) -> float:
        """The host's own log has the time, so that no polling of the loader disturbs the run."""
        log = self._cluster.root / f"agent-{host}.log"

        def fetched() -> list[float]:
            # The host has also logged its copy of the first generation.
            times = [at for line in _lines_with(FETCHED, log) if (at := _time_of(line)) > began]
            for line in (
                () if times else _lines_with(LOAD_ENDED, log.with_name("loader-loader.log"))
            ):
                raise RingserveError(json.loads(line)["message"])
            return times

        return min(wait_for(fetched, f"the weights to reach {host}", 60 + 5 * self._floor_s()))


def _time_of(line: str) -> float:
    return datetime.fromisoformat(json.loads(line)["time"]).timestamp()


def _lines_with(text: str, log: Path) -> list[str]:
    return [line for line in log.read_text().splitlines() if text in line]

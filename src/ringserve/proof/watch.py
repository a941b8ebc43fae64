"""Recording a throw-away cluster's processes, usage and convergence into its history."""

import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec
import psutil

from ringserve.proof.history import (
    Event,
    Processes,
    Resources,
    Settled,
    StageProcess,
    StageUsage,
    UsageReport,
    now,
)
from ringserve.proof.local import HANG_S, LocalCluster, wait_for
from ringserve.system.errors import RingserveError

LOOK_S = 0.05


class Watch:
    """Records the list of stage processes from a thread: at each change, and once a second."""

    def __init__(
        self,
        stages: Callable[[], list[StageProcess]],
        history: list[Event],
        hosts: tuple[str, ...] | None = None,
    ) -> None:
        self._stages = stages
        self._history = history
        self._hosts = hosts
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stop.set()
        self._thread.join()

    def _run(self) -> None:
        last = Processes(0, ())
        while not self._stop.wait(LOOK_S):
            at = now()
            listing = Processes(at, tuple(self._stages()), self._hosts, now() - at)
            if listing.stages != last.stages or listing.at > last.at + 1:
                self._history.append(last := listing)


def resources(cluster: LocalCluster) -> Resources:
    """Memory is proportional, so that pages shared between processes count once.

    It leaves out mapped files, whose share changes with what else runs on the machine.
    """
    roles = {node.process.pid: node.role for node in cluster.nodes}
    roles_of_children = {each.pid for node in cluster.role("agent") for each in node.family()}
    memory: Counter[str] = Counter()
    descriptors: Counter[str] = Counter()
    shared = disk = 0
    for process in cluster.family.members():
        if role := roles.get(process.pid, "stage" if process.pid in roles_of_children else ""):
            with suppress(psutil.Error, OSError), open(f"/proc/{process.pid}/smaps_rollup") as file:
                sizes = {name: int(kib) << 10 for name, kib, *_ in map(str.split, list(file)[1:])}
                memory[role] += sizes.get("Pss_Anon:", 0)
                shared += sizes.get("Pss_Shmem:", 0)
                descriptors[role] += process.num_fds()
    for path in cluster.folder.rglob("*"):
        with suppress(OSError):
            disk += path.lstat().st_blocks * 512
    return Resources(now(), dict(memory), dict(descriptors), shared, disk)


def usage(cluster: LocalCluster, completion: str | None = None) -> UsageReport:
    at = now()
    said = cluster.json("usage", *(["--request", completion] if completion else []))
    stages = msgspec.convert(said["stages"], tuple[StageUsage, ...])
    cluster.history.append(report := UsageReport(at, now(), said["complete"], stages, completion))
    return report


def settle(cluster: LocalCluster, within_s: float = HANG_S) -> None:
    """Wait until `status` shows that the cluster has converged, and record the processes."""
    status: dict[str, Any] = {}

    def at_rest() -> bool:
        status.update(cluster.json("status"))
        shown = {stage["pid"] for stage in status["stages"]}
        return (
            all(node["connected"] for node in status["nodes"])
            and all(ring["healthy"] and ring["state"] == "serving" for ring in status["rings"])
            and all(stage["state"] == "ready" for stage in status["stages"])
            and shown == {stage.pid for stage in cluster.stages()}
        )

    try:
        wait_for(at_rest, "the cluster to converge", within_s)
    except RingserveError as error:
        raise RingserveError(f"{error}\nstatus: {status}\nstages: {cluster.stages()}") from error
    live = tuple(sorted({ring["generation"] for ring in status["rings"]}))
    at = now()
    cluster.history += [Processes(at, tuple(cluster.stages())), Settled(at, live)]

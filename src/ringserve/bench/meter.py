"""CPU time and memory of a cluster on this machine, by role."""

import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import psutil


class Meter:
    def __init__(self, nodes: Sequence[Mapping[str, Any]]) -> None:
        self._roles: dict[int, str] = {node["pid"]: node["role"] for node in nodes}

    def start_cpu(self) -> None:
        self._cpu_before, self._began = self._read(_cpu_s), time.monotonic()

    def cores(self) -> dict[str, float]:
        """The mean cores in use since `start_cpu`. A process that has gone since is left out."""
        after, elapsed = self._read(_cpu_s), time.monotonic() - self._began
        used = {key: cpu_s - self._cpu_before.get(key, 0) for key, cpu_s in after.items()}
        return _by_role(used, 1 / elapsed)

    def memory_mib(self) -> dict[str, float]:
        """Proportional set sizes, which count a shared page once."""
        return _by_role(self._read(lambda process: process.memory_full_info().pss), 2**-20)

    def _read(self, value: Callable[[psutil.Process], float]) -> dict[tuple[str, int], float]:
        # One pass, because `Process.children` lists every process each time it is called.
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        family = [(role, pid) for pid, role in self._roles.items()]
        values = {}
        for role, pid in family:
            family += [("stage" if role == "agent" else role, child) for child in children[pid]]
            with suppress(psutil.Error):
                values[role, pid] = value(psutil.Process(pid))
        return values


def _cpu_s(process: psutil.Process) -> float:
    times = process.cpu_times()
    return times.user + times.system


def _by_role(values: Mapping[tuple[str, int], float], scale: float) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for (role, _), value in values.items():
        totals[role] += value * scale
    return {"total": sum(totals.values()), **totals}

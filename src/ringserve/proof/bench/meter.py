"""CPU time and memory of a cluster on this machine by role, and how busy the machine was."""

import os
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

import psutil

from ringserve.proof.local import Node, T


class MachineMeter:
    """Measures the total use of the cores that this process may run on, until `shares`."""

    def __init__(self) -> None:
        self._before = self._seconds()

    def shares(self) -> dict[str, float]:
        """`steal` is the time that a virtual machine's own host withheld."""
        total, idle, steal = (b - a for a, b in zip(self._before, self._seconds(), strict=True))
        if not total:  # The kernel counts in ticks, and none may have passed.
            return {"steal": 0, "busy": 0}
        return {"steal": steal / total, "busy": (total - idle - steal) / total}

    def _seconds(self) -> tuple[float, float, float]:
        times = psutil.cpu_times(percpu=True)
        own = [times[core] for core in os.sched_getaffinity(0) if core < len(times)]
        return (
            sum(sum(core) - core.guest - core.guest_nice for core in own),
            sum(core.idle + core.iowait for core in own),
            sum(core.steal for core in own),
        )


class Meter:
    """CPU time counts from the moment that the meter is made."""

    def __init__(self, nodes: Sequence[Node]) -> None:
        self._nodes = nodes
        self._cpu_before = self._read(_cpu_s)
        self._threads_before = self._threads()
        self._began = time.monotonic()

    def cores(self) -> dict[str, float]:
        """The mean cores in use. A process that has ended is left out."""
        after = self._read(_cpu_s)
        elapsed = time.monotonic() - self._began
        used = {key: cpu_s - self._cpu_before.get(key, 0) for key, cpu_s in after.items()}
        return _by_role(used, 1 / elapsed)

    def busiest_threads(self) -> dict[str, float]:
        """The share of a core that each role's busiest thread has used."""
        shares: dict[str, float] = defaultdict(float)
        for key, cpu_s in self._threads().items():
            share = (cpu_s - self._threads_before.get(key, 0)) / (time.monotonic() - self._began)
            shares[key[0]] = max(shares[key[0]], share)
        return {"total": max(shares.values()), **shares}

    def _threads(self) -> dict[tuple[str, int], float]:
        read = self._read(psutil.Process.threads).items()
        return {(role, t.id): t.user_time + t.system_time for (role, _), own in read for t in own}

    def memory_mib(self) -> dict[str, float]:
        """Proportional set sizes, which count a shared page once."""
        return _by_role(self._read(lambda process: process.memory_full_info().pss), 2**-20)

    def _read(self, value: Callable[[psutil.Process], T]) -> dict[tuple[str, int], T]:
        # One pass, because `Process.children` lists every process each time it is called.
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]) if self._nodes else ():
            children[process.info["ppid"]].append(process.pid)
        family: list[tuple[str, int]] = [(node.role, node.process.pid) for node in self._nodes]
        family += [("stage", each.pid) for node in self._nodes for each in node.inherited]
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

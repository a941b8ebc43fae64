"""Conditions of a benchmark's hosts: link speeds, random stalls and slowed time."""

import os
import signal
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from importlib.util import find_spec
from random import Random
from typing import Any

from ringserve.proof.local import Node
from ringserve.proof.machines import Network

SLOWED = "RINGSERVE_SLOWED"

Speeds = tuple[float, ...]
"""Bits a second, for the hosts in the plan's order. The last stands for all later hosts too."""


@dataclass(frozen=True)
class Links:
    speeds: Speeds
    delay_s: float
    changes: Sequence[tuple[float, Speeds]]
    """Seconds into the window, and the speeds from then on."""


@dataclass(frozen=True)
class Stalls:
    share: float
    """The share of the time for which an affected host is stopped."""
    length_s: float
    hosts: str
    """`each` stalls at its own times, `all` stall together, or only the middle `one` does."""

    def groups(self, agents: Sequence[Node]) -> list[Sequence[Node]]:
        """The hosts of a group stall together."""
        if not (self.share and agents):
            return []
        apart: list[Sequence[Node]] = [[agent] for agent in agents]
        return {"each": apart, "all": [agents], "one": [apart[len(apart) // 2]]}[self.hosts]


def slowed() -> int:
    """How many times more slowly time passes for this process."""
    return int(os.environ.get(SLOWED, "1").split()[0])


def slow_time(factor: int) -> None:
    """Start this command again with `_slowed.c` preloaded. All that it starts inherits that."""
    if factor != slowed():
        shim = find_spec("ringserve.proof.bench._slowed")
        assert shim and shim.origin
        began = f"{factor} {time.monotonic_ns()} {time.time_ns()}"
        variables = os.environ | {"LD_PRELOAD": shim.origin, SLOWED: began}
        os.execve(sys.executable, sys.orig_argv, variables)


def speed_of(host_number: int, speeds: Speeds) -> float:
    return speeds[min(host_number, len(speeds) - 1)]


def shape(network: Network, hosts: Sequence[str], speeds: Speeds) -> None:
    for number, host in enumerate(hosts):
        network.shape(host, speed_of(number, speeds) / slowed())  # The kernel keeps real time.


class LinkMeter:
    """Measures each host's outgoing traffic, from its creation until `figures`."""

    def __init__(self, network: Network, hosts: Sequence[str]) -> None:
        self._network = network
        self._before = {host: (time.monotonic(), *network.sent(host)) for host in hosts}

    def figures(self) -> Mapping[str, Any]:
        speeds = {}
        dropped = 0
        for host, (since, bytes_before, drops_before) in self._before.items():
            sent, drops = self._network.sent(host)
            speeds[host] = (sent - bytes_before) * 8e-9 / (time.monotonic() - since)
            dropped += drops - drops_before
        return {"sent_gbit_per_s": speeds, "dropped_packets": dropped}


def stall(agents: Sequence[Node], stalls: Stalls, seed: int, stop: threading.Event) -> None:
    """Stop all the processes of these hosts at random times, as a busy hypervisor does."""
    random = Random(f"{seed}/noise/{agents[0].name}")
    mean_gap_s = stalls.length_s * (1 / stalls.share - 1)
    while not stop.wait(random.expovariate(1 / mean_gap_s)):
        signal_hosts(agents, signal.SIGSTOP)
        stop.wait(stalls.length_s)
        signal_hosts(agents, signal.SIGCONT)


def signal_hosts(nodes: Sequence[Node], number: int) -> None:
    """Signal each node's whole process group. Skip the nodes that already have a fault."""
    for node in nodes:
        with suppress(ProcessLookupError):
            if not node.faults:
                os.killpg(node.process.pid, number)

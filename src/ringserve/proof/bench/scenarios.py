"""Faults that hit several nodes, or need a cluster or a workload of their own."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from ringserve.proof.bench import control_plane
from ringserve.proof.local import LocalCluster, Node

REBOOT_S = 20
BACK_FOR_S = 30


@dataclass(frozen=True)
class Scenario:
    strike: Callable[[LocalCluster, Sequence[str]], None]
    """It gets the victims. The figures count from its start."""
    lead_up: Callable[[LocalCluster, Sequence[str]], None] | None = None
    """What happens first, and is not scored."""
    victims: tuple[int, ...] = (0,)
    """The usual ones, as distances from the ring's middle host."""
    standbys: int = 1
    replicated: bool = False
    defaults: Mapping[str, Any] = field(default_factory=dict)
    """For the command's options."""


def lose(cluster: LocalCluster, hosts: Sequence[Node | str]) -> None:
    """Cut the hosts' power, so that nobody is told."""
    for host in hosts:
        if cluster.machines:
            cluster.machines.unplug(cluster.node(host).name)
    for host in hosts:
        cluster.kill(host, whole_host=True)


def _reboot_the_first(cluster: LocalCluster, hosts: Sequence[str]) -> None:
    lose(cluster, hosts[:1])
    time.sleep(REBOOT_S)
    if cluster.machines:
        cluster.machines.plug_in(hosts[0])
    cluster.restart(hosts[0])
    time.sleep(BACK_FOR_S)


# A mirror takes minutes to fill.
LONG_CONTEXTS = Scenario(lose, defaults={"agents": 60, "rate": 0, "warm": 180})
RACK = Scenario(lose, victims=(-1, 0), standbys=2)
SECOND_HOST = Scenario(
    lambda cluster, hosts: lose(cluster, hosts[1:]),
    _reboot_the_first,
    victims=(-1, 1),
    defaults={"window": 145},
)
CONTROL_PLANE = Scenario(
    lambda cluster, hosts: lose(cluster, [*control_plane.leaders(cluster), *hosts]),
    replicated=True,
    defaults={"window": 120},
)

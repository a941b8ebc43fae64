"""The one fault of a run. Each acts from outside, as a network, a crash or an operator would."""

import re
import signal
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ringserve.proof import history, sickness
from ringserve.proof.bench import control_plane
from ringserve.proof.bench.hosts import shape, speed_of
from ringserve.proof.bench.shape import SPARE
from ringserve.proof.bench.target import Setup
from ringserve.proof.bench.verify import spooled
from ringserve.proof.check import Slack, Verdict
from ringserve.proof.check import usage as check_usage
from ringserve.proof.check.facts import Facts
from ringserve.proof.local import LocalCluster, Node
from ringserve.proof.machines import Network, tool
from ringserve.proof.oracle import Oracle
from ringserve.proof.watch import usage
from ringserve.system.errors import RingserveError


@dataclass(frozen=True)
class Kind:
    standbys: int = 0
    victims: tuple[int, ...] = (0,)
    """The default victims, as offsets from the ring's middle host."""
    needs_links: bool = False
    defaults: Mapping[str, Any] = field(default_factory=dict)
    """Overrides of the workload's default options."""


IN_A_RELOAD = ("lose-host-staging", "lose-host-placing", "lose-host-draining")
"""A host is lost in that phase of a reload."""
KINDS = {
    "reset": Kind(victims=(0, 1), needs_links=True),
    **dict.fromkeys(("replace", "kill-stage", "kill-agent", "kill-host"), Kind()),
    **dict.fromkeys(("lose-host", *IN_A_RELOAD), Kind(1)),
    **dict.fromkeys(("hang-stage", "unkillable-stage", "slow-stage"), Kind(1)),
    **dict.fromkeys((*sickness.LOST_PACKETS, "slow-link"), Kind(1, needs_links=True)),
    "kill-gateway": Kind(defaults={"gateways": 2}),
    "lose-gateway": Kind(needs_links=True, defaults={"gateways": 2}),
    # A mirror takes minutes to fill.
    "lose-host-long": Kind(1, defaults={"agents": 60, "rate": 0, "warm": 180}),
    "lose-rack": Kind(2, (-1, 0)),
    "lose-second-host": Kind(1, (-1, 1), defaults={"window": 145}),
    "lose-control-plane": Kind(1, defaults={"window": 120}),
}
REBOOT_S, BACK_FOR_S = 20, 30
SLOWDOWN = 5
REPLACE_LIMIT_S = 900
RESTART_S = 1
"""The deployment guide's `RestartSec`."""


@dataclass(frozen=True)
class Fault:
    kind: str
    victims: tuple[str, ...]
    connection: int | None
    """A reset takes only the victims' connection of this rank by bytes, from 1."""


def aim(
    kind: str, victims: Sequence[str] | None, connection: int | None, setup: Setup | None
) -> Fault:
    """By default a fault hits the first ring's middle host, and a reset its link to the next."""
    assert setup, "only a cluster that is started for the run has faults"
    rings = setup.shape.rings
    hosts = rings[0].hosts
    middle = hosts.index(rings[0].stages[setup.shape.middle].host)
    known = [host for ring in rings for host in ring.hosts]
    usual = [hosts[(middle + step) % len(hosts)] for step in KINDS[kind].victims]
    if KINDS[kind].needs_links and not setup.links:
        raise RingserveError(f"--fault {kind} needs --link")
    gateways = [f"gw{number + 1}" for number in range(setup.gateways)]
    if kind.endswith("gateway"):
        known, usual = gateways, gateways[:1]
    if kind == "reset":
        known += ["loader", *gateways]
    victims = victims or usual
    if len(victims) != len(usual) or len(set(victims) & set(known)) != len(usual):
        raise RingserveError(f"--victim needs {len(usual)} of {', '.join(known)}")
    return Fault(kind, tuple(victims), connection)


def strike(cluster: LocalCluster, setup: Setup, fault: Fault, lasting: ExitStack) -> dict[str, Any]:
    """Inject the fault, and return its figures. A lasting fault ends when `lasting` closes."""
    victim = fault.victims[0]
    match fault.kind:
        case "reset":
            return _reset(cluster, fault)
        case "replace":
            return _replace(cluster, victim)
        case "kill-stage":
            cluster.signal_stage(_first_stage(cluster, victim))
        case "hang-stage":
            cluster.signal_stage(_first_stage(cluster, victim), signal.SIGSTOP)
        case "unkillable-stage":
            lasting.enter_context(sickness.unkillable(cluster, _first_stage(cluster, victim)))
        case "lose-gateway":
            _unplug_gateway(cluster, cluster.node(victim))
            cluster.kill(victim)
        case "kill-agent" | "kill-gateway":
            cluster.kill(victim)
            time.sleep(RESTART_S)
            cluster.restart(victim)
        case "kill-host":
            cluster.kill(victim, whole_host=True)
        case "lose-second-host":
            lose(cluster, fault.victims[1:])
        case "lose-control-plane":
            lose(cluster, [*control_plane.leaders(cluster), victim])
        case "slow-stage":
            lasting.enter_context(sickness.noted(cluster, victim, "slow"))
            slow_down(cluster, victim, SLOWDOWN)
        case "slow-link":
            assert cluster.machines and setup.links
            lasting.enter_context(sickness.noted(cluster, victim, "slow"))
            number = cluster.role("agent").index(cluster.node(victim))
            speed = speed_of(number, setup.links.speeds) / SLOWDOWN
            shape(cluster.machines, [victim], (speed,))
        case kind if kind in sickness.LOST_PACKETS:
            lasting.enter_context(sickness.losing_packets(cluster, victim, kind))
        case _:
            lose(cluster, fault.victims)
    return {}


def lose(cluster: LocalCluster, hosts: Sequence[Node | str]) -> None:
    """Simulate a power loss: unplug the hosts first, so that peers get no TCP reset."""
    for host in hosts:
        if cluster.machines:
            cluster.machines.unplug(cluster.node(host).name)
    for host in hosts:
        cluster.kill(host, whole_host=True)


def reboot(cluster: LocalCluster, host: str) -> None:
    lose(cluster, [host])
    time.sleep(REBOOT_S)
    if cluster.machines:
        cluster.machines.plug_in(host)
    cluster.restart(host)
    time.sleep(BACK_FOR_S)


def _unplug_gateway(cluster: LocalCluster, gateway: Node) -> None:
    def port(address: str) -> int:
        return int(address.rpartition(":")[2])

    assert cluster.machines
    connections = _connections(cluster.machines, gateway)
    dialled = [(port(near), port(far)) for near, far in connections if near != gateway.address]
    cluster.machines.silence(port(gateway.address), dialled)


def _first_stage(cluster: LocalCluster, host: str) -> history.StageProcess:
    return next(stage for stage in cluster.stages() if stage.host == host)


def slow_down(cluster: LocalCluster, host: str, factor: float) -> None:
    stage = _first_stage(cluster, host)
    cluster.run("slow", "--ring", stage.ring, "--stage", stage.index, "--factor", factor)


def _replace(cluster: LocalCluster, victim: str) -> dict[str, Any]:
    before = set(cluster.stages())
    command = cluster.replace(victim, SPARE, within_s=REPLACE_LIMIT_S)
    if command.error:
        raise RingserveError(f"`replace` failed: {command.error}")
    untouched = [stage for stage in cluster.stages() if stage in before and stage.host != victim]
    return {"took_s": command.ended_at - command.at, "untouched_stages": len(untouched)}


def judge_usage(cluster: LocalCluster, spools: Sequence[Path]) -> dict[str, Any]:
    """Have the history checker count the rows again from what the clients got."""
    report = usage(cluster)
    events = cluster.events()
    for spool in spools:
        with spool.open("rb") as lines:
            events += spooled(lines)
    facts = Facts(events, Oracle(), Slack())
    verdict = Verdict(facts.began_at)
    check_usage.check(facts, verdict)
    wrong = [f"{each.rule}: {each.explanation}" for each in verdict.violations]
    return {"complete": report.complete, "wrong": wrong}


def _reset(cluster: LocalCluster, fault: Fault) -> dict[str, Any]:
    """Abort connections at the first victim's end, which sends the other a TCP reset."""
    network = cluster.machines
    assert network
    near, far = (_connections(network, cluster.node(name)) for name in fault.victims)
    shared = sorted((ends for ends in near if ends[::-1] in far), key=near.__getitem__)[::-1]
    chosen = shared[fault.connection - 1 : fault.connection] if fault.connection else shared
    if not chosen:
        raise RingserveError(f"{' and '.join(fault.victims)} have {len(shared)} connections")
    at = history.now()
    cluster.history.append(history.Fault(at, at, "reset", "agent", fault.victims[0]))
    wanted = " or ".join(f"( src {local} and dst {peer} )" for local, peer in chosen)
    with network.on(fault.victims[0]):
        tool("ss", "--kill", "--tcp", "--numeric", *wanted.split())
    if _connections(network, cluster.node(fault.victims[0])).keys() & set(chosen):
        raise RingserveError("this kernel cannot abort a connection (CONFIG_INET_DIAG_DESTROY)")
    return {"connections": len(shared), "reset_bytes": [near[ends] for ends in chosen]}


def _connections(network: Network, node: Node) -> dict[tuple[str, str], int]:
    """The bytes that each of a node's connections has carried, by its own and its peer's end."""
    with network.on(node.name):
        listing = tool("ss", "-HOtinp", "state", "established")
    found = {}
    for line in listing.splitlines():
        if f"pid={node.process.pid}," in line:
            _, _, local, peer, *_ = line.split()
            found[local, peer] = sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", line)))
    return found

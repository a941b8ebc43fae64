"""Plays a cell's scenes on real processes."""

import signal
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from ringserve.proof.bench import faults
from ringserve.proof.bench.hosts import signal_hosts
from ringserve.proof.bench.progress import say
from ringserve.proof.bench.scenes import Strike
from ringserve.proof.bench.target import Target
from ringserve.proof.plans import PlanFile


def perform(target: Target, strikes: Iterable[Strike], wait_for: Callable[[float], object]) -> None:
    """A lost node is stopped, so that nobody is told. It returns as if it had been rebooted."""
    cluster = target.cluster
    steps = sorted(
        (at_s, begins, each.kind, each.node)
        for each in strikes
        for at_s, begins in ((each.at_s, True), (each.at_s + each.for_s, False))
    )

    def act(begins: bool, kind: str, name: str) -> None:
        say(f"{kind} {name}" if begins else f"undoing {kind} {name}")
        if kind == "slow":
            faults.slow_down(cluster, name, faults.SLOWDOWN if begins else 1)
        elif kind == "reload" and begins:
            assert isinstance(target.reload_plan, PlanFile)
            cluster.load(target.reload_plan, "--no-wait")
        elif kind != "reload" and begins:
            cluster.pause(name)
        elif kind != "reload":
            cluster.kill(name, whole_host=True)
            cluster.restart(name)

    with ThreadPoolExecutor() as threads:
        acts = []
        for at_s, begins, kind, name in steps:
            wait_for(at_s)
            if kind not in ("slow", "reload"):
                signal_hosts([cluster.node(name)], signal.SIGSTOP if begins else signal.SIGCONT)
            if kind != "stop":
                acts.append(threads.submit(act, begins, kind, name))
    for each in acts:
        each.result()

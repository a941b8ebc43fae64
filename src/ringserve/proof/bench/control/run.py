"""Takes the loaders through a start, rest, traffic, a reload, a pause and a change of leader."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from ringserve.proof.bench import players, shape
from ringserve.proof.bench.control import nodes
from ringserve.proof.bench.control.nodes import Seat, Tally
from ringserve.proof.bench.control.traffic import REQUEST_S, ROWS, Traffic
from ringserve.proof.bench.meter import MachineMeter, Meter
from ringserve.proof.bench.progress import say
from ringserve.proof.local import LocalCluster, Node, wait_for
from ringserve.system.errors import RingserveError

STAGES, LAYERS = 12, 96
PAUSE_S, IDLE_S = 5, 10
LIMIT_S = 600

Figures = dict[str, float]


@dataclass(frozen=True)
class Settings:
    total_stages: int
    stages_per_host: int
    gateways: int
    requests_per_s: float
    window: float
    load_s: float
    strategy: str
    rings_at_a_time: int
    processes: int
    store: str


class ControlRun:
    def __init__(self, cluster: LocalCluster, settings: Settings, stack: ExitStack) -> None:
        self._cluster, self._settings, self._stack = cluster, settings, stack
        splits = shape.fleet_splits(settings.total_stages, STAGES, LAYERS)
        self._rings = shape.place(splits, settings.stages_per_host)
        self._seats = [
            [Seat("agent", host, turn, len(self._rings)) for host in ring.hosts]
            for turn, ring in enumerate(self._rings)
        ] + [[Seat("gateway", f"gw{n}", n, settings.gateways)] for n in range(settings.gateways)]
        self._crowds: list[Any] = []
        self._traffic = Traffic()
        self._commands = ThreadPoolExecutor()
        self._seed = 0
        self.figures: dict[str, Figures] = {}

    def measure(self, addresses: list[str]) -> None:
        """There is a loader for each address."""
        cluster, settings = self._cluster, self._settings
        self._start(addresses)
        with self._phase("load"):
            self._watch(self._begin_load())
        with self._phase("idle"):
            time.sleep(min(settings.window / 3, IDLE_S))
        self._traffic = Traffic(settings.requests_per_s, time.time())
        with self._phase("traffic"):
            self._watch(self._commands.submit(time.sleep, settings.window))
        with self._phase("report") as figures:
            figures["sessions"] = settings.requests_per_s * REQUEST_S
            self._usage()
        with self._phase("reload"):
            self._watch(self._begin_load())
        loading = self._begin_load()
        with cluster.paused(self._leader()):
            time.sleep(PAUSE_S)
        with self._phase("pause"):
            self._watch(loading)
        loading = self._begin_load()
        cluster.kill(leader := self._leader())
        with self._phase("new_leader"):
            if len(addresses) == 1:
                cluster.restart(leader)
            self._watch(loading)
        self._check_usage()

    def _start(self, addresses: list[str]) -> None:
        cluster, settings = self._cluster, self._settings
        store = ["--store", settings.store] if settings.store else []
        cluster.run("init", "--loaders", ",".join(addresses), *store)
        for number, address in enumerate(addresses):
            cluster.start("loader", f"loader{number or ''}", address, *store)
        count = settings.processes
        seats = ([seat for ring in self._seats[n::count] for seat in ring] for n in range(count))
        work = partial(nodes.main, cluster.folder, settings.load_s)
        self._crowds = self._stack.enter_context(players.started(work, seats))
        self._await_all()

    def _ask(self, order: Traffic | None = None) -> list[Tally]:
        for crowd in self._crowds:
            crowd.send(order)
        return [crowd.recv() for crowd in self._crowds]

    def _await_all(self) -> None:
        count = sum(map(len, self._seats))
        wait_for(lambda: sum(len(t.back_s) for t in self._ask()) == count, "every node to be heard")

    @contextmanager
    def _phase(self, name: str) -> Iterator[Figures]:
        figures = self.figures[name] = {}
        self._ask(self._traffic)
        meter, machine = Meter(self._cluster.nodes), MachineMeter()
        began = time.monotonic()
        yield figures
        figures["took_s"] = time.monotonic() - began
        figures |= {"cores": meter.cores()["total"], "mib": meter.memory_mib()["total"]}
        self._await_all()
        tallies = self._ask()
        figures["all_heard_s"] = max(s for each in tallies for s in each.back_s.values())
        if joined_s := [s for each in tallies for s in each.joined_s]:
            figures |= {"joins": len(joined_s), "first_join_s": min(joined_s)}
            figures["last_join_s"] = max(joined_s)
        figures["booking_s"] = max(each.booking_s for each in tallies)
        if assignments := sum(each.assignments for each in tallies):
            figures["assignment_bytes"] = sum(each.gateway_bytes for each in tallies) / assignments
        figures |= machine.shares()
        say(line(name, figures))

    def _begin_load(self) -> Future[Any]:
        """Return once new weights are saved."""
        settings, cluster = self._settings, self._cluster
        self._seed += 1
        plan = cluster.plan(
            *self._rings,
            model=cluster.model(self._seed, LAYERS),
            stand_in={"load_s": settings.load_s},
            reload={"strategy": settings.strategy, "rings_at_a_time": settings.rings_at_a_time},
        )
        cluster.load(plan, "--no-wait")
        return self._commands.submit(cluster.load, plan, within_s=LIMIT_S)

    def _watch(self, work: Future[Any]) -> None:
        """Time `status` again and again, until the work has succeeded."""
        figures = next(reversed(self.figures.values()))
        while not work.done():
            began = time.monotonic()
            self._cluster.run("status", check=False)
            figures["status_s"] = max(figures.get("status_s", 0), time.monotonic() - began)
            time.sleep(0.5)
        work.result()

    def _leader(self) -> Node:
        name = wait_for(lambda: self._cluster.status().get("loader"), "a leader")
        return self._cluster.node(name)

    def _usage(self) -> list[dict[str, int]]:
        def complete() -> str:
            done = self._cluster.run("usage", "--by", "tenant", "--json", check=False)
            return "" if done.returncode else done.stdout

        return list(json.loads(wait_for(complete, "a complete report of usage"))["tenants"])

    def _check_usage(self) -> None:
        self._traffic = replace(self._traffic, until=time.time() + 1)
        self._ask(self._traffic)
        time.sleep(1)
        lines = self._usage()
        sent = self._traffic.ended(self._traffic.until)
        booked = [sum(each[name] for each in lines) for name in ("completed", "rows")]
        if booked != [sent, sent * ROWS]:
            raise RingserveError(f"usage is wrong: {sent} requests are booked as {booked}")
        self.figures["usage"] = {"requests": sent}


def line(phase: str, figures: Figures) -> str:
    shown = (f"{name} {value:,.{2 * (value < 100)}f}" for name, value in figures.items())
    return f"{phase}: {', '.join(shown)}"

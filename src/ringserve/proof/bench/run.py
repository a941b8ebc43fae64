"""One run: the traffic, what is done to the cluster meanwhile, and the check of the answers."""

import json
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from ringserve.proof.bench import cell, faults, hosts, players, scenes
from ringserve.proof.bench.meter import MachineMeter, Meter
from ringserve.proof.bench.player import Part, play
from ringserve.proof.bench.progress import say
from ringserve.proof.bench.record import Load, Record, Request, Traffic
from ringserve.proof.bench.shape import Shape
from ringserve.proof.bench.target import Setup, Target
from ringserve.proof.bench.verify import verify, wrong_bills
from ringserve.proof.bench.watcher import PERIOD_S, RELOAD_PERIOD_S, Watcher
from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import PlanFile
from ringserve.system.errors import RingserveError

IDLE_SETTLE_S = 2
COMMAND_LIMIT_S = 3600
AFTER_RELOAD_S = 30
"""The load stays on for this long after a reload, so that its aftermath is counted too."""
INTO_PHASE_S = 10
"""A fault in a reload comes this long before the staging ends, or after it."""
READ_AT_ONCE = 2
"""How many stages' weights the stand-in reads at a time when it stages them."""


@dataclass(frozen=True)
class Settings:
    workload: str
    traffic: Traffic
    setup: Setup | None
    """`None` for a cluster that the benchmark did not start."""
    processes: int
    shard: int
    shard_count: int
    start_at: float | None
    reload: bool
    fault: faults.Fault | None
    event_s: float
    """How far into the window a reload or a fault comes."""
    stalls: hosts.Stalls
    slowdown: float
    idle_s: float
    check_idly: bool
    scenes: tuple[str, ...]


class Run:
    """Call `measure` while the cluster runs, and `check` after it stops: that uses every core."""

    def __init__(self, settings: Settings, target: Target, work: Path) -> None:
        self._settings = settings
        self._traffic = settings.traffic
        self._target = target
        self._spools = [work / f"answers-{n}.jsonl" for n in range(settings.processes)]
        self._nodes = target.cluster.nodes
        self._hosts = [node.name for node in target.cluster.role("agent")]
        self._cluster: dict[str, Any] = {}
        self._abandoned = threading.Event()
        self._watcher = Watcher(target.cluster)
        self._lasting = ExitStack()

    def measure(self) -> None:
        settings = self._settings
        if settings.setup:
            self._prepare(settings.setup.shape)
        if settings.workload == "fleet":
            self._measure_idle()
        if settings.workload == "weights-fleet" and self._target.delivery:
            self._cluster["weights"] = self._target.delivery.measure_idle()
        with self._lasting:
            self._loads = self._play()
            if settings.setup:
                self._cluster |= self._watcher.figures()
        if fault := settings.fault:
            self._cluster["fault"]["named_after_s"] = self._watcher.named_after_s(fault.victims[-1])
        if settings.fault or settings.workload == "swap":
            self._cluster["usage"] = faults.judge_usage(self._target.cluster, self._spools)
        if settings.scenes:
            self._cluster |= {"scenes": settings.scenes, "usage": self._check_bills()}
        elif settings.setup and settings.traffic.flex and not settings.fault:
            self._cluster["usage"] = self._check_bills()
        if settings.workload == "fleet":
            generation = str(self._target.serving())
            self._cluster["unload_s"], _ = self._timed("unload", generation)

    def check(self) -> Record:
        settings = self._settings
        checked, wrong = verify(self._spools, self._target.weights, idly=settings.check_idly)
        answered = sum(request.status == 200 for request in self._requests())
        if checked != answered:
            raise RingserveError(f"{answered} requests were answered, but {checked} were checked")
        return Record(
            workload=settings.workload,
            traffic=self._traffic,
            start_at=self._start_at,
            shards=[settings.shard],
            shard_count=settings.shard_count,
            loads=self._loads,
            checked=checked,
            wrong=wrong,
            cluster=self._cluster,
        )

    def _check_bills(self) -> dict[str, Any]:
        """The nodes that were lost have just been restarted, and report what they had logged."""
        cluster = self._target.cluster
        wait_for(lambda: cluster.json("usage")["complete"], "a complete usage report")
        _, report = self._timed("usage", "--by", "request")
        wrong = list(wrong_bills(report["requests"], self._requests()))
        return {"complete": report["complete"], "wrong": wrong}

    def _requests(self) -> list[Request]:
        return [each for load in self._loads for each in (*load.requests, *load.flex_requests)]

    def _prepare(self, shape: Shape) -> None:
        slowdown = self._settings.slowdown
        self._cluster |= {
            "rings": len(shape.rings),
            "stages": sum(len(ring.stages) for ring in shape.rings),
            "hosts": len(self._hosts),
            "load_s": shape.delays.get("load_s"),
            "start_s": self._target.start_s,
            "slowed": hosts.slowed(),
        }
        if shape.delays.get("row_us"):
            self._cluster["possible_rows_per_s"] = shape.possible_rows_per_s(slowdown)
        if slowdown != 1:
            place = ["--ring", shape.rings[0].name, "--stage", str(shape.middle)]
            self._target.cluster.run("slow", *place, "--factor", slowdown)
            self._cluster["slowdown"] = slowdown
        if fault := self._settings.fault:
            # Staging that outlasts the warm-up gets a head start.
            reads = math.ceil(len(shape.rings[0].stages) / READ_AT_ONCE)
            staging_s = reads * shape.delays.get("load_s", math.inf)
            warm_s = self._settings.traffic.warm_s + self._settings.event_s
            if fault.kind in faults.IN_A_RELOAD:
                early_s = min(staging_s / 2, INTO_PHASE_S) * (fault.kind == "lose-host-staging")
                self._reload_ahead(staging_s - warm_s - early_s)
            else:
                self._wait_for_staging(now() + min(staging_s - warm_s, COMMAND_LIMIT_S))

    def _reload_ahead(self, ahead_s: float) -> None:
        """Begin a reload this long before the traffic, or after it if that is negative."""
        plan = self._target.reload_plan
        if math.isinf(ahead_s) or not isinstance(plan, PlanFile):
            raise RingserveError("a fault in a reload needs the stand-in, and its --load-s")
        if not self._wait_for_staging(now() + COMMAND_LIMIT_S):
            raise RingserveError("the standby was never staged")

        def reload() -> None:
            if not self._abandoned.wait(-ahead_s):
                say("reloading")
                self._target.cluster.load(plan, within_s=COMMAND_LIMIT_S)

        self._reloading = ThreadPoolExecutor(1).submit(reload)
        time.sleep(max(0, ahead_s))

    def _wait_for_phase(self, kind: str) -> None:
        """Staged weights are placed within seconds, so this watches processes, and not `status`."""
        cluster, old = self._target.cluster, self._target.weights
        while kind != "lose-host-staging" and all(s.generation in old for s in cluster.stages()):
            if self._abandoned.wait(0.2):
                raise RingserveError("the run was abandoned")
        self._abandoned.wait(INTO_PHASE_S * (kind == "lose-host-draining"))
        if self._reloading.done():
            self._reloading.result()
            raise RingserveError("the reload ended before the fault")

    def _wait_for_staging(self, until: float) -> bool:
        while now() < until:
            if self._watcher.standbys_staged():
                return True
            self._abandoned.wait(PERIOD_S)
        return False

    def _measure_idle(self) -> None:
        say("measuring the idle cluster")
        time.sleep(IDLE_SETTLE_S)
        meter = Meter(self._nodes)
        time.sleep(self._settings.idle_s)
        self._cluster["idle"] = {"cores": meter.cores(), "memory_mib": meter.memory_mib()}
        self._cluster["status_s"], _ = self._timed("status")

    def _timed(self, *arguments: str) -> tuple[float, Any]:
        began = time.monotonic()
        output = self._target.cluster.run(*arguments, "--json", within_s=COMMAND_LIMIT_S).stdout
        return time.monotonic() - began, json.loads(output)

    def _play(self) -> list[Load]:
        settings = self._settings
        target = self._target
        traffic = settings.traffic
        shards = settings.shard_count
        step = shards * settings.processes
        resumes = bool(settings.scenes or (settings.fault and "gateway" in settings.fault.kind))
        parts = [
            Part(traffic, target.urls, target.model, target.keys, first, step, spool, resumes)
            for first, spool in zip(range(settings.shard, step, shards), self._spools, strict=True)
        ]
        with players.started(play, parts) as pipes:
            for pipe in pipes:
                pipe.recv()  # It is ready.
            self._start_at = settings.start_at or now() + 0.2
            if self._start_at < now():
                raise RingserveError("--start-at had passed by the time the clients were ready")
            planned = self._events()
            stalled = settings.stalls.groups(target.cluster.role("agent"))
            threads = ThreadPoolExecutor(len(planned) + len(stalled))
            events = [threads.submit(event) for event in planned]
            for agents in stalled:
                threads.submit(hosts.stall, agents, settings.stalls, traffic.seed, self._abandoned)
            try:
                return players.conduct(
                    pipes,
                    lambda: self._traffic,
                    self._start_at,
                    # Taking each result raises a failed reload at once, and not minutes later.
                    may_stop=lambda: len([e.result() for e in events if e.done()]) == len(events),
                )
            finally:
                self._abandoned.set()
                threads.shutdown(wait=False)

    def _events(self) -> list[Callable[[], None]]:
        settings = self._settings
        events: list[Callable[[], None]] = [self._meter_window]
        if settings.workload == "weights":
            events.append(self._deliver)
        if settings.scenes:
            events.append(self._perform)
        if settings.reload:
            events.append(self._reload)
        if settings.fault:
            events.append(partial(self._strike, settings.fault))
        if settings.fault and settings.fault.kind in faults.IN_A_RELOAD:
            events.append(self._reloading.result)
        if settings.setup and settings.setup.links:
            events += [partial(self._reshape, *change) for change in settings.setup.links.changes]
        return events

    def _wait_for(self, into_window_s: float) -> float:
        at = self._settings.traffic.warm_s + into_window_s
        if self._abandoned.wait(self._start_at + at - now()):
            raise RingserveError("the run was abandoned")
        return now() - self._start_at

    def _meter_window(self) -> None:
        network = self._target.cluster.machines
        self._wait_for(0)
        machine, meter = MachineMeter(), Meter(self._nodes)  # The second takes a while.
        links = hosts.LinkMeter(network, self._hosts) if network else None
        if self._nodes and self._settings.workload == "overload":
            self._cluster["memory_before_mib"] = meter.memory_mib()
        while math.isinf(self._traffic.window_s) and not self._abandoned.wait(RELOAD_PERIOD_S):
            self._watcher.look()
        self._wait_for(self._traffic.window_s)
        self._cluster["machine"] = machine.shares()
        if links:
            self._cluster["links"] = links.figures()
        if self._nodes:
            self._cluster["cores"] = meter.cores()
            self._cluster["busiest_thread"] = meter.busiest_threads()
            self._cluster["memory_mib"] = meter.memory_mib()

    def _perform(self) -> None:
        setup, traffic, random = self._settings.setup, self._traffic, Random(self._traffic.seed)
        assert setup
        rings, names = setup.shape.rings, self._settings.scenes
        strikes = scenes.strikes(names, traffic.warm_s, rings, setup.gateways, random)
        cell.perform(self._target, strikes, lambda at: self._wait_for(at - traffic.warm_s))

    def _reshape(self, at_s: float, speeds: hosts.Speeds) -> None:
        assert self._target.cluster.machines
        self._wait_for(at_s)
        hosts.shape(self._target.cluster.machines, self._hosts, speeds)
        say("changed the links' speeds")

    def _reload(self) -> None:
        at = self._wait_for(self._settings.event_s)
        say("reloading")
        plan = self._target.reload_plan
        if isinstance(plan, PlanFile):
            command = self._target.cluster.load(plan, within_s=COMMAND_LIMIT_S)
            took_s, generation = command.ended_at - command.at, command.generation
        else:
            took_s, output = self._timed("load", str(plan))
            generation = output["generation"]
        say(f"reloaded in {took_s:.1f} s")
        self._cluster["reload"] = {"at_s": at, "took_s": took_s, "generation": generation}
        traffic = self._traffic
        if math.isinf(traffic.window_s):
            window_s = now() - self._start_at + AFTER_RELOAD_S - traffic.warm_s
            self._traffic = replace(traffic, window_s=window_s)
            prepared_s = max(0, self._watcher.preparing_at - self._start_at - at)
            self._cluster["reload"] |= {"whole": True, "prepared_s": prepared_s}
        elif self._settings.workload == "swap":
            self._abandoned.wait(min(AFTER_RELOAD_S, traffic.window_s))

    def _deliver(self) -> None:
        """Fetch the new weights, and end the window when they have arrived."""
        assert self._target.delivery
        self._wait_for(self._settings.event_s)
        self._cluster["weights"] = self._target.delivery.measure()
        window_s = min(self._traffic.window_s, now() - self._start_at - self._traffic.warm_s)
        self._traffic = replace(self._traffic, window_s=window_s)

    def _strike(self, fault: faults.Fault) -> None:
        settings = self._settings
        assert settings.setup
        self._wait_for(settings.event_s - PERIOD_S)
        if fault.kind in faults.IN_A_RELOAD:
            self._wait_for_phase(fault.kind)
        elif not self._wait_for_staging(self._start_at + settings.traffic.end_s):
            raise RingserveError("the window ended before the standby was staged")
        self._wait_for(settings.event_s)
        if fault.kind == "lose-second-host":
            faults.reboot(self._target.cluster, fault.victims[0])
        at = now() - self._start_at
        say(f"{fault.kind}: {' and '.join(fault.victims)}")
        self._lasting.enter_context(self._watcher.following(fault.victims[-1]))
        figures = faults.strike(self._target.cluster, settings.setup, fault, self._lasting)
        self._cluster["fault"] = {"at_s": at, "kind": fault.kind, "victims": fault.victims}
        self._cluster["fault"] |= figures

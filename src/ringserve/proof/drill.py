"""Random faults against a throw-away cluster that is built from an operator's plan."""

import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

import msgspec
import psutil

from ringserve.backends.interface import Pin
from ringserve.backends.registry import backend_named
from ringserve.backends.stand_in.weights import MODEL_TYPE
from ringserve.proof import relay, sickness
from ringserve.proof.history import Fault, Resources, StageProcess, now
from ringserve.proof.local import HANG_S, LocalCluster, wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import PlanFile
from ringserve.proof.processes import send_signal, title
from ringserve.proof.schedule import Strike, draw
from ringserve.proof.trial import Trial
from ringserve.proof.watch import resources, settle, usage
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.protocol.usage import FEWEST_KEPT
from ringserve.system.errors import RingserveError

SPARE = "drill-spare"
MODELS = 3
"""Reloads of the stand-in cycle through this many sets of weights. Other models have one set."""
RESOURCES_S = 2.0
AUDIT_S = 5.0
RECOVER_S = 1.0
LONGEST_ANSWER_S = 180
SOAK_RELOADS = 16
SOAK_MIX = Mix(keyed=0.01, pause_s=0.2, several=0.05)
"""Few keys, since each is kept for a day."""
SOAK_BOUNDS = {"RINGSERVE_CONVERSATIONS": "2048", "RINGSERVE_USAGE_LOG_GIB": "0.00025"}
"""Small limits for the nodes' environment. Under the defaults, use would grow for days."""
TENANTS = ("north", "south", "west")


class Drill:
    """One cluster under load, for either a `run` or a `soak`."""

    def __init__(
        self,
        cluster: LocalCluster,
        plan: Plan,
        pin: Pin,
        seed: int,
        options: Sequence[object],
        folder: Path | None = None,
    ) -> None:
        """Bring the cluster up, with these options for `ringserve up`.

        If the plan's model is a URL, `folder` has a copy of it for the checker.
        """
        self.cluster = cluster
        self._plan = plan
        self._pin = pin
        self._seed = seed
        self.reached: Counter[str] = Counter()
        """The faults that were injected while requests were in flight, by kind."""
        self._models = [folder or Path(plan.model)]
        if pin.backend == MODEL_TYPE:
            self._models += [cluster.model(1000 + n, pin.layers) for n in range(1, MODELS)]
        self._first = self._write(plan.rings, self._models[0], plan.reload.strategy)
        drain_s = min(plan.reload.drain_limit_s, LONGEST_ANSWER_S)
        self._load_s = HANG_S + len(plan.rings) * (drain_s + 2 * pin.load_s)
        self.trial = Trial(
            cluster, self._first, "--spare-hosts", SPARE, *options, tenants=TENANTS, seed=seed
        )
        self._disks = {node.name: cluster.copy_disk(node) for node in cluster.nodes}
        self._slowed: set[str] = set()
        self._stop = threading.Event()
        self._wiped: set[str] = set()

    def run(
        self,
        seconds: float,
        gap_s: float,
        kinds: Sequence[str],
        clients: int,
        tell: Callable[[float, Strike], None],
    ) -> None:
        """Inject faults for `seconds`, heal them all, and wait for the cluster to converge."""
        cluster = self.cluster
        victims = {
            role: [node.name for node in cluster.role(role)]
            for role in ("agent", "gateway", "loader")
        }
        victims["agent"] += [stage.host for ring in self._plan.rings for stage in ring.stages]
        victims["place"] = [
            f"{ring.name}/{index}" for ring in self._plan.rings for index in range(len(ring.stages))
        ]
        kinds = [kind for kind in kinds if kind != "slow" or self._pin.can_slow]
        waiting = draw(self._seed, seconds, gap_s, kinds, victims)[::-1]
        if {"cut-host", "reset-host", *relay.DELAYS} & set(kinds):
            self._add_relays()
        self.trial.traffic.start_clients(clients, Mix(several=0.05))
        began_at = now()
        sampled_at = 0.0
        threading.Thread(target=self._audit, daemon=True).start()
        threading.Thread(target=self._keep_recovering, daemon=True).start()
        running: list[tuple[Strike, Future[None]]] = []
        pool = ThreadPoolExecutor(64)
        try:
            while waiting or running or now() < began_at + seconds:
                for ended in [each for each in running if each[1].done()]:
                    running.remove(ended)
                    ended[1].result()
                due = waiting[-1] if waiting and now() >= began_at + waiting[-1].at_s else None
                if due and not any(due.victim == each.victim != "" for each, _ in running):
                    tell(now() - began_at, due)
                    running.append((due, pool.submit(self._strike, waiting.pop())))
                if now() > sampled_at + RESOURCES_S:
                    cluster.history.append(sample := resources(cluster))
                    sampled_at = sample.at
                time.sleep(0.02)
        finally:
            self._stop.set()
            pool.shutdown(wait=False, cancel_futures=True)
        if self._wiped:
            wait_for(self._recovered, "the loader to have its log", self._load_s)
        for place in sorted(self._slowed):
            self._slow(place, 1)
        settle(cluster, self._load_s)
        # Whatever the faults left, the operator's own plan must load and answer.
        cluster.load(self._first, within_s=self._load_s)
        self.trial.answers(clients)

    def soak(self, seconds: float, clients: int, tell: Callable[[int], None]) -> list[Resources]:
        """Reload, reset and move at even intervals, and return samples.

        No node restarts, since that would hide a leak.
        """
        cluster = self.cluster
        samples = []
        self._add_relays()
        self.trial.traffic.start_clients(clients, SOAK_MIX)
        began_at = now()
        period_s = seconds / SOAK_RELOADS
        with ThreadPoolExecutor(1) as pool:
            for number in range(1, SOAK_RELOADS + 1):
                model = self._models[number % len(self._models)]
                plan = self._write(self._plan.rings, model, self._plan.reload.strategy)
                load = pool.submit(self._soak_round, plan, number)
                while not load.done() or now() < began_at + number * period_s:
                    time.sleep(min(RESOURCES_S, period_s / 2))
                    samples.append(self._sample())
                tell(load.result())
                if not usage(cluster).complete:
                    raise RingserveError("with no fault, usage is incomplete")
                if number == SOAK_RELOADS // 2:
                    self._limit_ledger()
        cluster.history += samples
        self.trial.answers(clients)
        return samples

    def _add_relays(self) -> None:
        for agent in self.cluster.role("agent"):
            self.cluster.relay(agent)
        settle(self.cluster, self._load_s)

    def _soak_round(self, plan: PlanFile, number: int) -> int:
        """Reload, reset the links into one host, and move it to the spare and back."""
        cluster = self.cluster
        generation = cluster.load(plan, "--force", within_s=self._load_s).generation or 0
        hosts = self._plan.rings[0].hosts
        host = hosts[number % len(hosts)]
        with cluster.cut(host, "in"):
            cluster.relay(host).reset()
        for old, new in (host, SPARE), (SPARE, host):
            if error := cluster.replace(old, new, within_s=self._load_s).error:
                raise RingserveError(f"with no fault, a move failed: {error}")
        return generation

    def _sample(self) -> Resources:
        """Sample resources. Client connections are subtracted, since they would hide a leak."""
        sample = resources(self.cluster)
        if "gateway" in sample.descriptors:
            sample.descriptors["gateway"] -= len(self.trial.traffic.calls)
        return sample

    def _limit_ledger(self) -> None:
        """Cap the ledger at its present size, so that its disk use stops growing."""
        answered = {each.completion for each in list(self.trial.traffic.exchanges)}
        self.cluster.run("usage", "--keep", max(FEWEST_KEPT, len(answered)))

    def _audit(self) -> None:
        """Ask for usage in the midst of the faults: the totals, and the latest slowest request."""
        exchanges = self.trial.traffic.exchanges
        seen = 0
        while not self._stop.wait(AUDIT_S):
            answered = [each for each in exchanges[seen:] if each.chunks]
            seen = len(exchanges)
            slowest = max(answered, key=lambda each: each.ended_at - each.at, default=None)
            with suppress(RingserveError):  # The loader may be down.
                usage(self.cluster, slowest.completion if slowest else None)
                usage(self.cluster)

    def _keep_recovering(self) -> None:
        """Act as the operator if overlapping faults have destroyed most copies of the log."""
        while not self._stop.wait(RECOVER_S):
            if self._wiped:
                self._recovered()

    def _recovered(self) -> bool:
        """Run any `recover` or `forget` that `status` asks for. True once all nodes are back."""
        cluster = self.cluster
        status = cluster.status()
        kinds = {problem["kind"] for problem in status.get("problems", ())}
        if "halted" in kinds:
            cluster.run("recover", "--yes", check=False)  # The loader may be struck again.
        elif "awaiting_copies" in kinds and cluster.all_joined():
            for node in map(cluster.node, sorted(self._wiped)):
                cluster.run("forget", node.role, node.name, check=False)
        if kinds & {"halted", "awaiting_copies"}:
            return False
        return "nodes" in status and all(node["connected"] for node in status["nodes"])

    def _write(self, rings: Sequence[Ring], model: Path, strategy: str) -> PlanFile:
        plan = self._plan
        tables = {
            "reload": msgspec.structs.asdict(plan.reload) | {"strategy": strategy},
            "limits": msgspec.structs.asdict(plan.limits),
            backend_named(self._pin.backend).settings_table: plan.settings,
        }
        source = plan.model if model == self._models[0] else model
        written = self.cluster.plan(*rings, model=source, name=plan.name, **tables)
        return PlanFile(written.path, written.name, model, written.rings)

    def _strike(self, strike: Strike) -> None:
        cluster = self.cluster
        victim = strike.victim
        what, _, whom = strike.kind.rpartition("-")
        under_load = bool(self.trial.traffic.calls)
        if "stage" in strike.kind.split("-"):
            stages = [stage for stage in cluster.stages() if stage.host == victim]
            if not stages:
                return
            self._strike_stage(strike, stages[strike.choice % len(stages)])
        elif strike.kind == "kill-keeper":
            node = cluster.node(victim)
            keepers = [each for each in node.family() if title(each).startswith("ringserve keeper")]
            if not keepers:
                return
            with sickness.noted(cluster, victim, "kill"):
                # Its children outlive it, and ancestry will no longer tell whose they are.
                send_signal(keepers, signal.SIGSTOP)
                node.inherited = node.family()
                send_signal(keepers, signal.SIGKILL)
        elif strike.kind in relay.DELAYS:
            with sickness.noted(cluster, victim, "cut"), cluster.relay(victim).sick(strike.kind):
                self._stop.wait(strike.lasts_s)
        elif strike.kind == "replace":
            self._replace(victim, strike.lasts_s)
        elif strike.kind == "interrupt-replace":
            self._interrupt_replace(strike)
        elif what in ("pause", "lose"):
            with cluster.paused(victim):
                self._stop.wait(strike.lasts_s)
        elif what in ("cut", "reset"):
            with cluster.cut(victim, *(["in"], ["out"], ["in", "out"])[strike.choice % 3]):
                self._stop.wait(strike.lasts_s)
                if what == "reset":
                    cluster.relay(victim).reset()
        elif victim and what:
            self._restart(strike, what, whole_host=whom == "host")
        elif strike.kind == "slow":
            at = now()
            self._slow(victim, 5)
            self._stop.wait(strike.lasts_s)
            self._slow(victim, 1)
            cluster.history.append(Fault(at, now(), "slow", "stage", victim))
        else:
            self._reload(strike)
        self.reached[strike.kind] += under_load

    def _strike_stage(self, strike: Strike, stage: StageProcess) -> None:
        cluster = self.cluster
        if strike.kind == "pause-stage":
            cluster.signal_stage(stage, signal.SIGSTOP)
            self._stop.wait(strike.lasts_s)
            cluster.signal_stage(stage, signal.SIGCONT)
        elif strike.kind == "unkillable-stage":
            with suppress(ProcessLookupError), sickness.unkillable(cluster, stage):
                self._stop.wait(strike.lasts_s)
        elif strike.kind == "damage-stage":
            cluster.signal_stage(stage, signal.SIGSTOP)
            with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                sickness.damage_cache(stage)
            cluster.signal_stage(stage)
        else:
            cluster.signal_stage(stage)
        if strike.kind == "kill-stage-twice":
            # The second crash comes as soon as a successor shows, while the ring is recovering.
            give_up_at = now() + strike.lasts_s + 1
            while now() < give_up_at and not self._stop.wait(0.02):
                for other in cluster.stages():
                    if other != stage and msgspec.structs.replace(other, pid=stage.pid) == stage:
                        cluster.signal_stage(other)
                        return

    def _restart(self, strike: Strike, what: str, *, whole_host: bool) -> None:
        cluster = self.cluster
        victim = strike.victim
        cluster.kill(victim, whole_host=whole_host)
        old_disk = self._disks[victim]
        if strike.choice % 2:
            self._disks[victim] = cluster.copy_disk(victim)
        if what != "kill":
            cluster.wipe(victim, old_disk if what == "old-disk" else None)
            self._wiped.add(victim)
        if not self._stop.wait(strike.lasts_s):
            cluster.restart(victim)

    def _replace(self, host: str, for_s: float) -> None:
        """Move a host to the spare and back. The loader may refuse either move during a fault."""
        if not self.cluster.replace(host, SPARE, within_s=self._load_s).error:
            self._stop.wait(for_s)
            self.cluster.replace(SPARE, host, within_s=self._load_s)

    def _interrupt_replace(self, strike: Strike) -> None:
        """Kill the loader at some point of a move."""
        random = Random(strike.choice)
        host = random.choice(random.choice(self._plan.rings).hosts)
        with ThreadPoolExecutor(1) as pool:
            moving = pool.submit(self._replace, host, 0)
            self._stop.wait(random.uniform(0, 2 + self._pin.load_s))
            self._restart(strike, "kill", whole_host=False)
        moving.result()

    def _slow(self, place: str, factor: float) -> None:
        ring, _, index = place.rpartition("/")
        self._slowed.add(place)
        # It is refused while no load holds the place.
        self.cluster.run("slow", "--ring", ring, "--stage", index, "--factor", factor, check=False)

    def _reload(self, strike: Strike) -> None:
        """Load other weights, at times by the other strategy, or with one host replaced."""
        cluster = self.cluster
        random = Random(strike.choice)
        if strike.kind == "unload":
            while not (status := cluster.status()):
                if self._stop.wait(0.5):  # The loader is down.
                    return
            loads = status["loads"]
            live = [each["generation"] for each in loads if each["state"] != "retired"]
            cluster.unload(random.choice(live[-2:] or [loads[-1]["generation"]]))
            self._stop.wait(min(strike.lasts_s, 2))
        rings = self._plan.rings
        if random.random() < 0.4:
            rings = _moved(rings, random.choice([host for ring in rings for host in ring.hosts]))
        own = self._plan.reload.strategy
        plan = self._write(
            rings, random.choice(self._models), random.choice([own, own, "overlap", "swap"])
        )
        if not self._stop.is_set():
            cluster.load(plan, "--force", check=False, within_s=self._load_s)


def _moved(rings: Sequence[Ring], host: str) -> tuple[Ring, ...]:
    return tuple(
        ring.placed_on([SPARE if each == host else each for each in ring.stage_hosts])
        for ring in rings
    )

"""One run: start, traffic and faults, heal, converge, and judge."""

import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from ringserve.backends.stand_in import write_model
from ringserve.proof.check import check
from ringserve.proof.history import Event, Exchange, LoadCommand, Processes, Settled, UnloadCommand
from ringserve.proof.mix import Mix
from ringserve.proof.oracle import Oracle
from ringserve.proof.simulator.clients import Clients
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.faults import Faults
from ringserve.proof.simulator.operator import LAYERS
from ringserve.proof.simulator.rollbacks import Rollbacks
from ringserve.proof.simulator.world import World
from ringserve.protocol.operator import Abort

SETTLE_S = 150
"""Longer than a placement, a stall, a hang and a back-off in a row."""
ONLY_RESETS_SHARE = 0.08
ROLLBACKS_SHARE = 0.5
MIX = Mix(prompt=14, answer=8, keyed=0.25, resent=0.2, next_turn=0.4, hung_up=0.1)


@dataclass(frozen=True)
class Result:
    seed: int
    failure: str
    """Empty if every promise and rule held."""
    reached: Counter[str]
    seconds: float


def write_models(folder: Path) -> list[Path]:
    models = [folder / f"model-{seed}" for seed in range(3)]
    for seed, model in enumerate(models):
        write_model(model, LAYERS, seed)
    return models


def simulate(
    seed: int,
    models: list[Path],
    trace: Callable[[str], None] | None = None,
    *,
    last_act: bool = True,
) -> Result:
    """Without `last_act` no run goes on to rollbacks, which could hide how it stood before."""
    world = World(seed, trace)
    cluster = Cluster(world, models)
    try:
        verdict = check(_play(cluster, last_act), Oracle())
        failure = str(verdict) if verdict.violations else ""
    except Exception:  # A core that raises is a finding too.
        failure = traceback.format_exc(limit=-4)
    cluster.books.close()
    return Result(seed, failure, +world.reached, world.now)


def _play(cluster: Cluster, last_act: bool) -> list[Event]:
    world = cluster.world
    random = world.random
    operator = cluster.operator
    clients = Clients(world, cluster.gateways, MIX)
    operator.load(operator.plan())
    world.run_until(lambda: operator.generations, SETTLE_S, "the first load is not saved")
    world.run_for(random.choice([0, 2]))
    only_resets = world.chance(ONLY_RESETS_SHARE)
    if only_resets:
        _settle(cluster)
    caches = cluster.caches()
    faults = Faults(cluster, only_resets=only_resets)
    clients.start(per_s=random.choice([0.5, 2]))
    faults.start(mean_gap_s=random.choice([0.5, 1.5, 4]))
    world.run_for(random.uniform(5, 25))
    faults.heal_all()
    world.run_for(1)
    clients.stopped = True
    _settle(cluster)
    if only_resets:
        _require_no_loss(cluster, caches)
    if world.chance(0.3):
        _serve_afresh(cluster, clients)
        if last_act and not cluster.site.limits.journal_forgot and world.chance(ROLLBACKS_SHARE):
            _roll_back_and_forth(cluster)
    for gateway in cluster.gateways.values():
        gateway.count_fences()
    cluster.books.tick(ask=True)
    world.history.append(cluster.site.usage.report())
    world.reached["limit: ring lost with the journal"] += len(cluster.lost_rings)
    world.reached["limit: unload lost with the journal"] += len(cluster.lost_unloads)
    return [
        _placed(cluster, event) if isinstance(event, LoadCommand) else event
        for event in world.history
        if not (isinstance(event, UnloadCommand) and event in cluster.lost_unloads)
    ]


def _roll_back_and_forth(cluster: Cluster) -> None:
    world = cluster.world
    world.run_for(1)  # A fault at the instant of the last convergence would count against that.
    rules = Rollbacks(cluster)
    clients = Clients(world, cluster.gateways, MIX)
    clients.on_call = rules.called
    faults = Faults(cluster, only_resets=False)
    faults.narrow_to_rollouts(rules.roll_back)
    clients.start(per_s=1)
    faults.start(mean_gap_s=world.random.choice([0.7, 2]))
    world.run_for(world.random.uniform(10, 30))
    faults.heal_all()
    world.run_for(7)  # Commands that operators had put off until later.
    clients.stopped = True
    _settle(cluster)
    rules.judge()


def _require_no_loss(cluster: Cluster, caches: list[object]) -> None:
    """A connection that is reset may cost the batches in flight, but no cache and no stream."""
    world = cluster.world
    world.reached["run with only resets"] += 1
    world.require(cluster.caches() == caches, "a reset cost a ring its KV cache")
    for event in world.history:
        if isinstance(event, Exchange) and event.outcome == "error":
            world.require(False, f"a reset ended stream {event.completion} in {event.error!r}")


def _placed(cluster: Cluster, load: LoadCommand) -> LoadCommand:
    """The checker knows one placement for a generation. `unsettled` checks those with several."""
    lost = {name for generation, name in cluster.lost_rings if generation == load.generation}
    ran = lost and any(
        stage.generation == load.generation and stage.ring in lost
        for event in cluster.world.history
        if isinstance(event, Processes)
        for stage in event.stages
    )
    if ran or load.generation in cluster.operator.amended:
        return replace(load, rings=())
    return replace(load, rings=tuple(ring for ring in load.rings if ring.name not in lost))


def _settle(cluster: Cluster) -> None:
    world = cluster.world
    deadline = cluster.world.now + SETTLE_S
    while problem := cluster.unsettled():
        world.require(world.now < deadline, f"{SETTLE_S} s after the last fault, {problem}")
        if world.now > deadline - SETTLE_S / 2:
            _abort_forgotten_canary(cluster)
            _repeat_lost_undrains(cluster)
        world.run_for(0.37)  # Out of step with the probes, which hold a buffer for a moment.
    status = cluster.status()
    assert status
    # A rollout that failed part of the way is shown as failed, and its serving rings stay.
    world.history.append(Settled(world.now, tuple({ring.generation for ring in status.rings})))


def _repeat_lost_undrains(cluster: Cluster) -> bool:
    """A load rightly waits for a host whose undrain was lost with the journal."""
    status = cluster.status()
    drained = [node.name for node in status.nodes if node.drained] if status else []
    if not drained or cluster.operator.open:
        return False
    for host in drained:
        cluster.world.require(cluster.site.limits.journal_forgot, f"{host} is drained again")
        cluster.world.reached["limit: undrain lost with the journal"] += 1
        cluster.operator.undrain((host,))
    return True


def _abort_forgotten_canary(cluster: Cluster) -> None:
    """Its other rings rightly wait for an operator, who was told that its load had failed."""
    status = cluster.status()
    operator = cluster.operator
    if status and not operator.open:
        undrain = {
            event.generation
            for event in cluster.world.history
            if isinstance(event, LoadCommand) and "waits for `ringserve undrain`" in event.error
        }
        serving = {ring.generation for ring in status.rings if ring.healthy}
        others = {
            (ring.generation, ring.state)
            for ring in status.rings
            if ring.state != "serving" or not ring.healthy
        }
        for load in status.loads:
            held = load.share is not None and load.generation in serving
            told = cluster.site.limits.journal_forgot or load.generation in undrain
            waits = told and held and others == {(load.generation, "waiting")}
            if waits and operator.generations[load.generation].reload.rings_at_a_time:
                cluster.world.reached["limit: canary left by its operator"] += 1
                operator.ask(Abort(load.generation))


def _serve_afresh(cluster: Cluster, clients: Clients) -> None:
    """Whatever has happened, a new load must complete, and every gateway must answer from it."""
    world = cluster.world
    operator = cluster.operator
    world.run_for(7)  # Commands that operators had put off until later.
    _settle(cluster)
    if _repeat_lost_undrains(cluster):
        _settle(cluster)
    operator.load(operator.plan())
    _settle(cluster)
    load = next(event for event in reversed(world.history) if isinstance(event, LoadCommand))
    world.require(load.complete, f"a load on a healed cluster failed: {load.error}")
    exchanges: list[Exchange] = []
    clients.ask_once(exchanges.append)
    _settle(cluster)
    for exchange in exchanges:
        served = exchange.outcome == "complete" or exchange.error == "context_length_exceeded"
        world.require(served, f"a healed cluster answered {exchange.error!r}")

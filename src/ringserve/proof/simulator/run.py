"""One run: start, traffic and faults, heal, converge, and judge."""

import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from ringserve.backends.stand_in import write_model
from ringserve.head import flex, lending
from ringserve.loader import core, review
from ringserve.loader.rollout import retirement
from ringserve.proof.check import check
from ringserve.proof.history import Event, Exchange, LoadCommand, Settled, UnloadCommand
from ringserve.proof.mix import Mix
from ringserve.proof.oracle import Oracle
from ringserve.proof.simulator.agent import Disk
from ringserve.proof.simulator.aims import DAY_S, MIX, Aim, aim_of
from ringserve.proof.simulator.clients import Clients
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.correlated import CorrelatedFaults
from ringserve.proof.simulator.faults import Faults
from ringserve.proof.simulator.log_faults import LogFaults
from ringserve.proof.simulator.operator import LAYERS
from ringserve.proof.simulator.recoveries import Recoveries
from ringserve.proof.simulator.rollbacks import Rollbacks
from ringserve.proof.simulator.world import World
from ringserve.protocol.operator import Drain, Undrain
from ringserve.rows import BLOCK_ROWS

SETTLE_S = 150
"""Longer than a placement, a stall, a hang and a back-off in a row."""
ONLY_RESETS_SHARE = 0.08
ROLLBACKS_SHARE = 0.8
CORRELATED_SHARE = 0.15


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


def simulate(seed: int, models: list[Path], trace: Callable[[str], None] | None = None) -> Result:
    world = World(seed, trace)
    cluster = Cluster(world, models)
    cluster.site.keys.vary = seed % 10 == 7 and not aim_of(seed)
    day_s = aim.day_s if (aim := aim_of(seed)) else DAY_S
    try:
        with _scaled_day(day_s), _scaled_heads():
            verdict = check(_play(cluster), Oracle())
        failure = str(verdict) if verdict.violations else ""
    except Exception:  # A core that raises is a finding too.
        failure = traceback.format_exc(limit=-4)
    cluster.books.close()
    return Result(seed, failure, +world.reached, world.now)


@contextmanager
def _scaled_day(day_s: float) -> Iterator[None]:
    with (
        patch.object(core, "LEASE_S", day_s),
        patch.object(review, "WAIT_S", day_s / 10),
        patch.multiple(retirement, WAIT_S=day_s / 10, WAITS=12),
    ):
        yield


@contextmanager
def _scaled_heads() -> Iterator[None]:
    """Prompts and drains are short here, so heads lend fewer rows and are less patient."""
    with (
        patch.object(lending, "MARK_ROWS", 2 * BLOCK_ROWS),
        patch.multiple(flex, PATIENCE_S=0.5, STARVED_S=0.1),
    ):
        yield


def _play(cluster: Cluster) -> list[Event]:
    world = cluster.world
    operator = cluster.operator
    aim = aim_of(world.seed)
    if aim.has_spares if aim else Random(f"racks {world.seed}").random() < CORRELATED_SHARE:
        operator.spares = ("s1", "s2")
        for host in operator.spares:
            cluster.start_agent(host, host, Disk())
    Recoveries(cluster)
    rules = Rollbacks(cluster)
    for name in cluster.site.first_names:
        operator.load(operator.plan(name))
    world.run_until(lambda: operator.generations, SETTLE_S, "the first load is not saved")
    if aim:
        _strike_at(cluster, rules, aim)
    else:
        _strike_anywhere(cluster, rules)
    for gateway in cluster.gateways.values():
        gateway.count_fences()
    cluster.books.tick(ask=True)
    world.history.append(cluster.site.usage.report())
    world.reached["limit: unload lost with the journal"] += len(cluster.lost_unloads)
    return [
        _for_the_checker(cluster, event) if isinstance(event, LoadCommand) else event
        for event in world.history
        if not (isinstance(event, UnloadCommand) and event in cluster.lost_unloads)
    ]


def _strike_at(cluster: Cluster, rules: Rollbacks, aim: Aim) -> None:
    _settle(cluster, rules)
    cluster.world.run_for(1)
    faults = CorrelatedFaults(cluster, only_resets=False)
    faults.narrow_to(*aim.kinds)
    faults.start(aim.mean_gap_s)
    _endure(cluster, rules, faults, aim.requests_per_s, aim.seconds, aim.mix)


def _strike_anywhere(cluster: Cluster, rules: Rollbacks) -> None:
    world, operator = cluster.world, cluster.operator
    random = world.random
    world.run_for(random.choice([0, 2]))
    only_resets = world.chance(ONLY_RESETS_SHARE)
    if only_resets:
        _settle(cluster, rules)
    caches = cluster.caches()
    faults = (CorrelatedFaults if operator.spares else LogFaults)(cluster, only_resets=only_resets)
    faults.start(mean_gap_s=random.choice([0.5, 1.5, 4]))
    _endure(cluster, rules, faults, random.choice([0.5, 2]), random.uniform(5, 25))
    if only_resets:
        _require_no_loss(cluster, caches)
    if world.chance(0.3):
        _serve_afresh(cluster, rules)
        if world.chance(ROLLBACKS_SHARE):
            world.run_for(1)  # A fault at the instant of a convergence would count against that.
            faults = LogFaults(cluster, only_resets=False)
            faults.narrow_to_rollouts()
            faults.start(mean_gap_s=random.choice([0.7, 2]))
            _endure(cluster, rules, faults, 1, random.uniform(10, 30))


def _for_the_checker(cluster: Cluster, load: LoadCommand) -> LoadCommand:
    # The checker knows one placement for a generation. `unsettled` checks those with several.
    if load.generation in cluster.operator.amended:
        added = cluster.operator.amended[load.generation]
        load = replace(load, rings=(), past_rings=(*load.rings, *added))
    if cluster.site.renames and load.complete and _may_be_another_model(cluster, load):
        load = replace(load, complete=False)
    return load


def _may_be_another_model(cluster: Cluster, load: LoadCommand) -> bool:
    """After an unload, `--replace` may find nothing to replace. The new name is then a new model,
    whose load says nothing of the hosts that had not confirmed the old one's end."""
    names, history = cluster.store.names, cluster.world.history
    rests = [each.at for each in history if isinstance(each, Settled) and each.at <= load.at]
    return any(
        isinstance(each, UnloadCommand)
        and each.unconfirmed_hosts
        and max(rests, default=0) <= each.at < load.ended_at
        and names[each.generation] != names[load.generation or 0]
        for each in history
    )


def _endure(
    cluster: Cluster,
    rules: Rollbacks,
    faults: Faults,
    requests_per_s: float,
    seconds: float,
    mix: Mix = MIX,
) -> None:
    world = cluster.world
    clients = Clients(world, cluster.gateways, cluster.site.names, mix)
    clients.on_call = rules.called
    cluster.site.keys.start(cluster.site.names)
    clients.start(requests_per_s)
    world.run_for(seconds)
    faults.heal_all()
    cluster.site.keys.stop()
    world.run_for(1)
    clients.stopped = True
    _settle(cluster, rules)


def _require_no_loss(cluster: Cluster, caches: list[object]) -> None:
    """A connection that is reset may cost the batches in flight, but no cache and no stream."""
    world = cluster.world
    world.reached["run with only resets"] += 1
    world.require(cluster.caches() == caches, "a reset cost a ring its KV cache")
    for event in world.history:
        if isinstance(event, Exchange) and event.outcome == "error":
            world.require(False, f"a reset ended stream {event.completion} in {event.error!r}")


def _settle(cluster: Cluster, rules: Rollbacks) -> None:
    world = cluster.world
    deadline = cluster.world.now + SETTLE_S
    while problem := _repeat_lost_undrains(cluster) or cluster.unsettled():
        world.require(world.now < deadline, f"{SETTLE_S} s after the last fault, {problem}")
        world.run_for(0.37)  # Out of step with the probes, which hold a buffer for a moment.
    status = cluster.status()
    assert status
    world.history.append(Settled(world.now, tuple({ring.generation for ring in status.rings})))
    rules.judge()


def _repeat_lost_undrains(cluster: Cluster) -> str:
    """Repeat each `undrain` that was lost with the log, as an operator would."""
    operator = cluster.operator
    is_busy = any(isinstance(request, Drain | Undrain) for request in operator.open.values())
    if operator.put_off or is_busy or not (status := cluster.status()):
        return ""
    drained = [node.name for node in status.nodes if node.drained]
    for host in drained:
        is_lost = cluster.site.limits.undrain_lost(host, operator.undrained_at.get(host, 0))
        cluster.world.require(is_lost, f"{host} is drained again")
        cluster.world.reached["limit: undrain lost with the journal"] += 1
        operator.undrain(host)
    return f"hosts are drained: {drained}" if drained else ""


def _serve_afresh(cluster: Cluster, rules: Rollbacks) -> None:
    """Whatever has happened, a new load must complete, and every gateway must answer from it."""
    world = cluster.world
    operator = cluster.operator
    operator.load(plan := operator.plan())
    _settle(cluster, rules)
    load = next(event for event in reversed(world.history) if isinstance(event, LoadCommand))
    if load.generation and "(its former machine)" in load.error:  # The lease has now run out.
        world.reached["limit: load waited for a forgotten gateway's lease"] += 1
        load = replace(load, complete=cluster.store.state.live[load.generation].complete)
    world.require(load.complete, f"a load on a healed cluster failed: {load.error}")
    exchanges: list[Exchange] = []
    Clients(world, cluster.gateways, [], MIX).ask_once(plan.name, exchanges.append)
    _settle(cluster, rules)
    for exchange in exchanges:
        served = exchange.outcome == "complete" or exchange.error == "context_length_exceeded"
        world.require(served, f"a healed cluster answered {exchange.error!r}")

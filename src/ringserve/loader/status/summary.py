"""What `status` and `history` show."""

from collections.abc import Iterable, Iterator
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from ringserve import __version__
from ringserve.loader import models
from ringserve.loader.failover import moves
from ringserve.loader.fleet import UNSIGNED, Fleet
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed, place, trouble
from ringserve.loader.rollout import copies, fetching
from ringserve.loader.status import api_keys, symptoms, troubles
from ringserve.loader.status.outlook import Outlook
from ringserve.protocol.control import BY_LOADER, SILENT_S, RingState
from ringserve.protocol.fence import written_name
from ringserve.protocol.lease import WARN_S
from ringserve.protocol.operator import (
    Activity,
    History,
    LoadRow,
    NodeRow,
    Problem,
    RingRow,
    StageRow,
    Status,
)
from ringserve.protocol.traffic import busiest

PAST_LOADS_SHOWN = 20
PAGE_BYTES = 1 << 20
"""Of the loads in one message of `history`."""
MOVES_SHOWN = TENANTS_SHOWN = 5
AFTERMATH_S = 120
"""A ring that recovers within this long of a move is taken to be finishing that move."""
FAILURE_SHOWN_S = 3600
"""For how long an operator's latest load of a model gets a note if it failed and left nothing."""


def history(state: State, after: int | None) -> History:
    rows: list[LoadRow] = []
    size = 0
    for number in sorted(n for n in (*state.past, *state.live) if n > (after or 0)):
        if size > PAGE_BYTES and after is not None:
            return History(tuple(rows), (), has_more=True)
        rows.append(state.live[number].row() if number in state.live else state.past[number].row)
        size += len(msgpack.encode(rows[-1]))
    return History(tuple(rows), tuple(state.events))


def status(review: Review, loader: str, outlooks: dict[int, Outlook], ledger: str) -> Status:
    state = review.state
    fleet = review.fleet
    rings = list(state.rings())
    stages = [row for ring in rings if ring.state.has_stages for row in _stages(fleet, ring)]
    problems = [
        *_load_problems(review, outlooks),
        *_node_problems(review),
        *troubles.problems(review),
        *_ring_problems(state, fleet),
        *symptoms.problems(review),
        *api_keys.problems(review.fleet),
        *_full_gateways(fleet),
    ]
    if ledger:
        problems.append(Problem("ledger_down", f"the ledger cannot book usage: {ledger}"))
    loads = (
        _load(fleet, live, outlooks.get(number, Outlook())) for number, live in state.live.items()
    )
    followed = {live.generation for live in state.live.values() if state.intent(live).canary}
    tenants = (row for gateway in fleet.gateways.values() for row in gateway.as_gateway.tenants)
    return Status(
        tuple(problems),
        _loads(state, sorted(state.past)[-PAST_LOADS_SHOWN:], loads),
        tuple(_ring(review, ring) for ring in _shown(rings)),
        (*_lingering(state, fleet), *stages),
        tuple(_nodes(state, fleet)),
        loader,
        __version__,
        review.journal.term,
        state.highest_generation,
        "; ".join(f"generation {n}: {each.progress}" for n, each in outlooks.items() if each.load),
        tuple(symptoms.traffic(fleet)),
        symptoms.traffic_s(fleet),
        symptoms.token_gap_s(fleet),
        (*_notes(review), *troubles.uncovered(review), *troubles.returned(review)),
        tuple(row for row in symptoms.traffic(fleet, before=True) if row.generation in followed),
        tuple(event for event in state.events if event.action == "move")[-MOVES_SHOWN:],
        fleet.holders,
        busiest(tenants, TENANTS_SHOWN),
    )


def _loads(state: State, past: list[int], live: Iterable[LoadRow]) -> tuple[LoadRow, ...]:
    rows = [*(state.past[generation].row for generation in past), *live]
    return tuple(sorted(rows, key=lambda row: row.generation))


def _load(fleet: Fleet, live: LiveLoad, outlook: Outlook) -> LoadRow:
    step_s, row_s = symptoms.own_cost(fleet, live)
    return replace(live.row(), progress=outlook.load, step_s=step_s, row_s=row_s)


def _shown(rings: list[LiveRing]) -> Iterable[LiveRing]:
    """One row for each ring. While a re-added ring waits, its draining predecessor has the row."""
    shown: dict[tuple[int, str], LiveRing] = {}
    for ring in rings:
        shown.setdefault((ring.id.generation, ring.name), ring)
    return shown.values()


def _ring(review: Review, ring: LiveRing) -> RingRow:
    name: Any = ring.state.name.lower()
    checks = review.standby_checks.get(ring.id.generation)
    standby = tuple(host for host in ring.ring.standby if checks and host in checks.idle)
    agents = [review.fleet.agents[host] for host in standby if host in review.fleet.agents]
    staged = ((agent.name, agent.staged.get(ring.id.generation)) for agent in agents)
    row = RingRow(
        ring.id.generation,
        ring.name,
        name,
        review.fleet.healthy(ring),
        review.state.rests(ring),
        placement=ring.id.placement,
        standby=standby,
        staged={host: (each.ready, each.total) for host, each in staged if each},
        activity=_activity(review, ring),
        cache_lent=_cache_lent(review, ring),
    )
    if report := review.fleet.report(ring):
        row = replace(
            row,
            running=report.running,
            waiting=report.waiting,
            flex_running=report.flex_running,
            flex_waiting=report.flex_waiting,
            wait_s=report.wait_s,
            lap_s=report.lap_s,
            cache_used=report.cache_used,
            mirrored=report.mirrored,
            host_cache=report.host_cache,
            tokens_per_s=report.tokens_per_s,
            capacity_used=report.capacity_used,
            bottleneck=symptoms.bottleneck(ring, report),
        )
    if old := ring.outgoing and review.fleet.report(ring.outgoing):
        running = row.running + old.running
        row = replace(row, running=running, tokens_per_s=row.tokens_per_s + old.tokens_per_s)
    return row


def _cache_lent(review: Review, ring: LiveRing) -> float:
    generation = ring.id.generation
    whole = review.state.live[generation].load.plan.limits.cache_rows
    agents = filter(None, map(review.fleet.agents.get, ring.hosts))
    devices = (
        each for agent in agents for each in agent.as_agent.devices if each.ring == ring.name
    )
    shared = (each for each in devices if len(each.cache_rows) > 1)
    return 1 - min([whole, *(each.cache_rows.get(generation, whole) for each in shared)]) / whole


def _activity(review: Review, ring: LiveRing) -> Activity | None:
    if ring.move:
        return _before_the_move(review, ring, ring.move.reason)
    report = review.fleet.report(ring)
    moved = _latest_move(review, ring)
    recovering = report and report.recovering
    if report and report.replaying:
        step = f"answers to replay: {report.replaying:,}, with {report.replay_rows:,} rows to go"
    elif ring.outgoing:
        old = review.fleet.report(ring.outgoing)
        step = f"answers to finish on the old host: {old.running + old.waiting if old else 0:,}"
    elif ring.served and not review.fleet.healthy(ring) and (moved or recovering):
        step = "rejoining its stages"
    else:
        return None
    return Activity(f"{moved}: {step}" if moved else f"recovering: {step}")


def _before_the_move(review: Review, ring: LiveRing, reason: str) -> Activity:
    stages = [stage for _, stage in review.fleet.incoming_stages(ring)]
    loaded = sum(bool(stage and stage.state in moves.LOADED) for stage in stages)
    step = f"{loaded} of {len(stages)} stages loaded"
    if waits_for := review.move_progress.get(ring.id):
        step = f"{waits_for} ({loaded} of {len(stages)} ready)"
    hosts = ring.substitutions()
    text = f"moving {moves.described(hosts)}{_because(reason)}: {step}"
    return Activity(text, hosts, loaded / max(1, len(stages)))


def _latest_move(review: Review, ring: LiveRing) -> str:
    prefix = f"ring {ring.name} "
    for event in reversed(review.state.events if ring.id.placement else ()):
        if review.journal.unix_time - event.at > AFTERMATH_S and not ring.outgoing:
            break
        own = event.generation == ring.id.generation and event.detail.startswith(prefix)
        if own and event.action == "move":
            return f"moved {event.detail.removeprefix(prefix)}{_because(event.reason)}"
    return ""


def _because(reason: str) -> str:
    return f" ({reason})" if reason else ""


def _stages(fleet: Fleet, ring: LiveRing) -> Iterator[StageRow]:
    report = fleet.report(ring)
    slow = report.slow_stages if report else ()
    for index, (stage, seen) in enumerate(zip(ring.ring.stages, fleet.stages(ring), strict=True)):
        where = ring.id.generation, ring.name, index, stage.host, stage.layers_text
        if seen:
            work = seen.queued_rows, seen.busy
            yield StageRow(*where, seen.state, seen.pid, index in slow, *work, seen.error)
        else:
            yield StageRow(*where, "starting" if stage.host in fleet.agents else "unknown")
    yield from _moving_stages(fleet, ring)


def _moving_stages(fleet: Fleet, ring: LiveRing) -> Iterator[StageRow]:
    """Processes of the next or the previous placement, on hosts that this one does not use."""
    others = [("incoming", ring.next_id, ring.move.hosts)] if ring.move else []
    if old := ring.outgoing:
        others.append(("outgoing", old.id, tuple(stage.host for stage in old.ring.stages)))
    for state, ring_id, hosts in others:
        for index, (stage, host) in enumerate(zip(ring.ring.stages, hosts, strict=True)):
            agent = fleet.agents.get(host) if host != stage.host else None
            if agent and (seen := agent.stages.get((ring_id, index))):
                where = ring_id.generation, ring.name, index, host, stage.layers_text
                yield StageRow(*where, state, seen.pid, error=seen.error)


def _lingering(state: State, fleet: Fleet) -> Iterator[StageRow]:
    """Processes of retired rings that their hosts still report."""
    for host, agent in fleet.agents.items():
        for (ring, index), seen in agent.stages.items():
            if state.tombstones.covers(ring):
                load = state.live.get(ring.generation) or state.recent.get(ring.generation)
                kept = load.rings.get(ring.ring) if load else None
                stages = kept.ring.stages[index : index + 1] if kept else ()
                layers = "".join(stage.layers_text for stage in stages)
                yield StageRow(
                    ring.generation,
                    written_name(ring.ring),
                    index,
                    host,
                    layers,
                    "stopping",
                    seen.pid,
                )


def _may_be_off(state: State) -> frozenset[str]:
    used = {host for ring in state.rings() for host in ring.hosts}
    needed = {host for ring in state.rings() if not state.rests(ring) for host in ring.hosts}
    return state.resting_hosts | (used - needed)


def _nodes(state: State, fleet: Fleet) -> Iterator[NodeRow]:
    may_be_off = _may_be_off(state)
    healthy = {ring.id for ring in state.rings() if fleet.healthy(ring)}
    for role, name in sorted(state.nodes()):
        address = state.roster(role)[name]
        drained = role == "agent" and name in state.resting_hosts
        if node := fleet.nodes[role].get(name):
            agent, gateway = node.as_agent, node.as_gateway
            work = (
                gateway.requests,
                gateway.held,
                agent.device_bytes,
                agent.host_bytes,
                agent.devices,
            )
            row = NodeRow(role, name, address, True, node.hello.software, drained, *work)
            if role == "gateway" and (node.as_gateway.unready or healthy - node.healthy):
                row = replace(row, unready=True)
        else:
            row = NodeRow(role, name, address, False, drained=drained)
        yield replace(row, may_be_off=role == "agent" and name in may_be_off)


def _load_problems(review: Review, outlooks: dict[int, Outlook]) -> Iterator[Problem]:
    state = review.state
    names = {lineage: name for name, lineage in models.live(state).items()}
    for lineage, name in names.items():
        # A further model's first load takes nothing from any client.
        layout = state.intents[lineage].layout
        has_settled = layout and layout.generation >= lineage
        is_new = not (has_settled or any(ring.served for ring in state.rings(lineage)))
        if (why := _why_none_answers(review, lineage)) and not (is_new and state.answering()):
            yield Problem("no_ring", f"model {name}: {why}" if len(names) > 1 else why)
    yield from (_failure(live) for live in state.live.values() if live.failed)
    for live in state.live.values():
        if live.within(RingState.SERVING) and not (
            live.failed or live.held or state.intent(live).want
        ):
            number = live.generation
            text = (
                f"generation {number} serves, but was given up, so no failure can lead back to it"
            )
            yield Problem("load_failed", f"{text}; `ringserve rollback {number}` keeps its weights")
    for generation, outlook in outlooks.items():
        wanted = state.live.get(generation)
        if wanted and outlook.error and wanted.within(RingState.WAITING, RingState.PLACING):
            text = f"generation {generation} is not whole, and the loader keeps trying"
            yield Problem("load_failed", f"{text}: {outlook.error}")


def _why_none_answers(review: Review, lineage: int) -> str:
    if review.answering(lineage):
        return ""
    seen = list(map(review.see, review.state.rings(lineage)))
    rings = [ring for ring in seen if not ring.held]
    serving = [ring for ring in rings if ring.state == RingState.SERVING]
    if not serving and any(
        r.state == RingState.SERVING and r.healthy and not r.drained for r in seen
    ):
        return "only a held load serves, and only its share; promote it"
    why = "every serving ring is broken or drained"
    if not serving:
        starting = any(ring.state < RingState.SERVING for ring in rings)
        why = "the new ones do not serve yet" if starting else "the last ones are draining"
    elif all(ring.drained for ring in serving):
        why = "every ring is drained; `ringserve undrain` puts one back"
    return f"no ring can answer: {why}"


def _notes(review: Review) -> Iterator[Problem]:
    """Failures that left nothing behind, and weights that a rollback would lack."""
    state = review.state
    loads = sorted((state.recent | state.live).items())
    for latest in {load.model: load for _, load in loads if load.load.by != BY_LOADER}.values():
        failed_at = max(latest.stopped_at, latest.load.saved_at)
        is_fresh = review.journal.unix_time - failed_at < FAILURE_SHOWN_S
        if latest.failed and is_fresh and latest.generation not in state.live:
            yield _failure(latest)
    for live in state.live.values():
        if live.undone and state.is_wanted(live):
            text = f"the last amendment of generation {live.generation} was undone: {live.undone}"
            yield Problem("load_failed", text)
    for text in copies.warnings(review, state.intents):
        yield Problem("rollback_uncopied", text)


def _failure(live: LiveLoad) -> Problem:
    names = [ring.name for ring in live.within(RingState.SERVING)]
    left = f"; still serving: {listed('ring', names)}" if names else ""
    return Problem("load_failed", f"generation {live.generation} failed: {live.outcome}{left}")


def _node_problems(review: Review) -> Iterator[Problem]:
    state = review.state
    fleet = review.fleet
    used = dict.fromkeys(host for ring in state.rings() for host in ring.hosts)
    may_be_off = _may_be_off(state)
    for host in fleet.silent(used | dict.fromkeys(state.leftovers)):
        if host in may_be_off:
            continue
        known = host in state.agents
        text = f"no contact with host {host}" if known else f"no agent has joined as host {host}"
        if host in state.replaced and host not in used:
            text += f", whose stages have moved to {state.replaced[host]}; mend it, or forget it"
        elif left := [str(g) for g in state.leftovers.get(host, ()) if g not in state.live]:
            text += f", which may still have stages of retired {listed('generation', left)}"
        yield Problem("host_silent", text, host)
    for name in state.gateways:
        if name not in fleet.gateways:
            text = f"no contact with gateway {name}, whose lease ends within a day"
            yield Problem("gateway_silent", f"{text}; if gone, forget it")
        elif (left_s := fleet.gateways[name].as_gateway.lease_s) is not None and left_s < WARN_S:
            text = f"gateway {name} admits requests for only {left_s / 3600:.1f} more hours"
            yield Problem("lease_ending", f"{text}, since the loader cannot renew its lease")
    for (role, name), at in fleet.rivals.items():
        if review.now - at < SILENT_S:
            yield Problem("name_in_use", f"two {role}s are running with the name {name}")
    for role, name in fleet.unsigned:
        yield Problem("unsigned_news", f"{role} {name} {UNSIGNED}")
    versions: dict[str, list[str]] = {}
    in_use = {live.lineage for live in state.live.values()}
    for node in fleet.joined():
        name = node.hello.name
        if node.hello.software != __version__:
            versions.setdefault(node.hello.software, []).append(name)
        if node.as_agent.problem:
            yield Problem("host_problem", f"host {name}: {node.as_agent.problem}")
        for fetch in node.fetching.values():
            load = state.load(fetch.generation)
            if fetch.error and not (load and load.lineage not in in_use):
                yield Problem("fetch_failing", fetching.failure(node, fetch), name)
        for generation, error in node.as_gateway.unready.items():
            if error:
                text = f"gateway {name} cannot load generation {generation}'s tokenizer: {error}"
                yield Problem("tokenizer_failed", text)
    for version, names in versions.items():
        text = f"the loader runs {__version__}, but {version} runs on {listed('node', names)}"
        yield Problem("versions_differ", text)


def _ring_problems(state: State, fleet: Fleet) -> Iterator[Problem]:
    for ring in state.rings():
        if ring.state.has_stages and not state.is_off(ring):
            for problem in _faults(fleet, ring):
                yield replace(problem, text=models.about(state, ring.id.generation, problem.text))


def _faults(fleet: Fleet, ring: LiveRing) -> Iterator[Problem]:
    if ring.state >= RingState.SERVING and not fleet.healthy(ring):
        lost = "".join(fleet.silent(ring.hosts)[:1])
        yield Problem("ring_broken", f"{ring.id} cannot answer: {trouble(fleet, ring)}", lost)
    report = fleet.report(ring)
    for index, stage in enumerate(fleet.stages(ring)):
        where = place(ring, index)
        host = ring.ring.stages[index].host
        if stage and stage.state == "hung":
            yield Problem("stage_hung", f"{where} is hung", host)
        elif stage and (stage.state == "failed" or (stage.state == "starting" and stage.error)):
            yield Problem("stage_failed", f"{where} failed: {stage.error}", host)
        elif report and index in report.slow_stages:
            yield Problem("stage_slow", f"{where} is slow, and holds its ring back", host)


def _full_gateways(fleet: Fleet) -> Iterator[Problem]:
    for name, gateway in sorted(fleet.gateways.items()):
        if gateway.as_gateway.full:
            text = f"gateway {name} has used up its one core, and refuses requests; add gateways"
            yield Problem("gateway_full", text)

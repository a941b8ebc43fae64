"""Moves stages of a ring to other hosts, within their generation.

Each step of a move is journaled before any node hears of it. `MoveBegan` has the new hosts load the
stages, while the ring goes on as it is. A `Move` tombstone then puts the next placement in force,
and makes the last one as stale as a retired generation. If the ring still answers, `HandedOver`
comes between the two, and lets the running answers finish where they are.

- A move to a standby begins as soon as a host is missed, and is called off if the host returns
  before the standby has loaded. So a short pause costs no move, and patience costs no time.
- A host is missed only while its ring is broken. Losing touch with the loader alone moves nothing.
- A host that has been missed `FLAPS` times is not taken back, or it could break its ring for ever.
- An operator's move waits until all the new links have been dialled, so that it cannot break a ring
  that works.
"""

import math

from msgspec.structs import replace

from ringserve.loader import preflight, records
from ringserve.loader.fleet import Fleet, StandbyFailure
from ringserve.loader.review import Review, cannot_start, listed, placement_s
from ringserve.loader.standbys import Standbys
from ringserve.loader.state import LiveLoad, LiveRing
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.operator import Event

REDIAL_S = 1.0
"""A host whose link to the loader was only reset is back within this long."""
FLAPS = 3
FLAP_WINDOW_S = 600.0
LOADED = ("ready", "suspended")
BROKEN_S = 1.0
"""A previous placement that has been broken for this long has no answers left to finish."""
LOADER = "loader"
"""Who the history names for a move that no operator asked for."""


def advance(review: Review) -> None:
    """Begin, finish or call off every move that is due."""
    for live in review.state.live.values():
        standbys = Standbys(review, live)
        for ring in live.within(RingState.WAITING, RingState.DRAINING):
            if ring.move and not ring.move.automatic:
                _follow_operator(review, live, ring, ring.move)
            elif ring.move or ring.ring.standby:
                _fail_over(review, live, ring, standbys)
            else:
                for host in missed_hosts(review, ring):
                    review.waited("missed", ring.id, host)  # A drain will ask for how long.
            if ring.outgoing and (ring.move or _has_drained(review, live, ring.outgoing)):
                review.journal.retire_placements(ring.id, ring.ring.stage_hosts)


def described(substitutions: dict[str, str]) -> str:
    return ", ".join(f"from {old} to {new}" for old, new in substitutions.items())


def missed_hosts(review: Review, ring: LiveRing) -> dict[str, str]:
    """The hosts that keep a ring from answering, each with the reason."""
    fleet = review.fleet
    if not _is_broken(fleet, ring) or review.state.rests(ring):
        return {}
    silent = [
        host
        for host in fleet.silent(ring.hosts)
        # Safeguard: a host has time to dial the loader again
        if review.now - fleet.hung_up_at.get(host, -math.inf) >= REDIAL_S
    ]
    if ring.state < RingState.SERVING:
        # A misspelt name, or a stage that has never started, fails the load instead.
        return {host: "no contact" for host in silent if host in review.state.agents}
    missed = dict.fromkeys(silent, "no contact")
    for host, stage in zip(ring.ring.stage_hosts, fleet.stages(ring), strict=True):
        if stage and cannot_start(stage):
            missed[host] = f"stage {stage.index} cannot start: {stage.error}"
    return missed if missed or fleet.silent(ring.hosts) else _cut_off(fleet, ring)


def recovering(review: Review) -> tuple[RingId, ...]:
    """The broken rings whose streams have reason to wait."""
    found = []
    for ring in review.state.rings():
        if ring.state < RingState.SERVING or review.fleet.healthy(ring):
            continue
        starting = any(
            not stage or stage.state == "starting" for stage in review.fleet.stages(ring)
        )
        if ring.move or ring.outgoing or (starting and not missed_hosts(review, ring)):
            found.append(ring.id)
    return tuple(found)


def loading_hosts(fleet: Fleet, ring: LiveRing) -> list[str]:
    """The new hosts of a move that have not yet loaded their stages."""
    stages = fleet.incoming_stages(ring) if ring.state.has_stages else []
    hosts = (host for host, stage in stages if not stage or stage.state not in LOADED)
    return list(dict.fromkeys(hosts))


def _is_broken(fleet: Fleet, ring: LiveRing) -> bool:
    # Safeguard: a ring that answers loses no host
    if ring.ring.head in fleet.agents:
        return not fleet.healthy(ring)
    if any(ring.id in gateway.healthy for gateway in fleet.gateways.values()):
        return False
    # Another host's lease shows that the head still sends heartbeats round the whole ring.
    return not any(stage and stage.state == "ready" for stage in fleet.stages(ring))


def _cut_off(fleet: Fleet, ring: LiveRing) -> dict[str, str]:
    """The one host that every broken link has in common. A single link blames neither end."""
    broken = [
        {dialler, host}
        for dialler, host in preflight.links(ring.ring)
        if fleet.agents[dialler].failed_dial(host)
    ]
    common = set.intersection(*broken) if broken else set()
    return {common.pop(): "cut off from its ring"} if len(common) == 1 else {}


def _fail_over(review: Review, live: LiveLoad, ring: LiveRing, standbys: Standbys) -> None:
    fleet = review.fleet
    lost_s = live.load.plan.limits.lost_s
    missed = missed_hosts(review, ring)
    for host in ring.substitutions():
        if host not in missed and not _takes_back(review, ring, host, lost_s):
            missed[host] = "it came back too late, or has been missed too often"
    overdue = [review.waited("missed", ring.id, host) >= lost_s for host in missed]
    for host, stage in fleet.incoming_stages(ring):
        if stage and cannot_start(stage):
            failure = StandbyFailure(review.now, f"stage {stage.index} failed: {stage.error}")
            fleet.agents[host].standby_failures[live.generation] = failure
    chosen = standbys.choose(ring, list(missed))
    if chosen == ring.substitutions():
        # Safeguard: a short pause costs no move
        if ring.move and all(overdue) and not loading_hosts(fleet, ring):
            _finish(review, live, ring, ring.move)
    elif chosen:
        hosts = tuple(chosen.get(host, host) for host in ring.ring.stage_hosts)
        why = "; ".join(f"{host}: {reason}" for host, reason in missed.items())
        review.journal.write(
            records.MoveBegan(live.generation, ring.id.ring, hosts, True, LOADER, why)
        )
    else:
        for host in ring.substitutions().keys() - missed.keys():
            recent = {at for at in fleet.returns.get(host, ()) if review.now - at < FLAP_WINDOW_S}
            fleet.returns[host] = recent | {review.now}
        why = "no standby is left" if missed else "the host is back"
        review.journal.write(records.MoveCalledOff(live.generation, ring.id.ring, why))


def _takes_back(review: Review, ring: LiveRing, host: str, lost_s: float) -> bool:
    """Whether a missed host that is back keeps its stages."""
    if review.state.rests(ring):
        return True
    returns = review.fleet.returns.get(host, ())
    # Safeguard: a flapping host is given up
    if sum(0 < review.now - at < FLAP_WINDOW_S for at in returns) + 1 >= FLAPS:
        return False
    stages = zip(ring.ring.stage_hosts, review.fleet.stages(ring), strict=True)
    kept_its_stages = all(stage and stage.state in LOADED for at, stage in stages if at == host)
    # After a reboot it must load them again, and the standby has had a long start.
    return kept_its_stages or review.waited("missed", ring.id, host) < lost_s


def _follow_operator(
    review: Review, live: LiveLoad, ring: LiveRing, move: records.MoveBegan
) -> None:
    load = live.load
    purpose = ("move", ring.id, move.hosts)
    plan = replace(load.plan, rings=(ring.ring.placed_on(move.hosts),))
    findings = preflight.ask(review, purpose, plan, load.pin, weights=False)
    error = findings.error
    for host, stage in review.fleet.incoming_stages(ring):
        if stage and cannot_start(stage):
            error = f"stage {stage.index} on host {host} failed: {stage.error}"
    # Safeguard: an operator's move needs its links
    obstacle = findings.obstacle
    if findings.silent_hosts and set(findings.silent_hosts) <= missed_hosts(review, ring).keys():
        obstacle = ""  # A ring that has lost two hosts is mended one move at a time.
    if not obstacle and (loading := loading_hosts(review.fleet, ring)):
        obstacle = f"loading the stages on {listed('host', loading)}"
    limit_s = placement_s(load.plan, load.pin)
    if obstacle and not error and review.waited(*purpose) >= limit_s:
        error = f"gave up after {limit_s:g} s: {obstacle}"
    if error:
        review.journal.write(records.MoveCalledOff(live.generation, ring.id.ring, error))
        _note(review, ring, move, "move failed", f"{described_move(ring, move)}: {error}")
    elif obstacle:
        review.move_progress[ring.id] = obstacle
    else:
        _finish(review, live, ring, move)


def described_move(ring: LiveRing, move: records.MoveBegan) -> str:
    return f"ring {ring.id.ring} {described(ring.ring.substitutions(move.hosts))}"


def _finish(review: Review, live: LiveLoad, ring: LiveRing, move: records.MoveBegan) -> None:
    given_up = ring.substitutions().keys() if move.automatic else set()
    what = f"{described_move(ring, move)}, as placement {ring.next_id.placement}"
    _note(review, ring, move, "move", what)
    if ring.state >= RingState.SERVING and review.fleet.healthy(ring) and not ring.outgoing:
        review.journal.write(records.HandedOver(live.generation, ring.id.ring))
    else:
        review.journal.retire_placements(ring.next_id, move.hosts)
    if given_up & set(ring.ring.standby) and ring.id.ring in live.ring_names:
        # A standby that was lost in its turn must not be chosen again.
        standby = tuple(host for host in ring.ring.standby if host not in given_up)
        rings = tuple(
            replace(each, standby=standby) if each.name == ring.id.ring else each
            for each in live.load.plan.rings
        )
        load = replace(live.load, plan=replace(live.load.plan, rings=rings))
        review.journal.revise(load, live.ring_names)


def _has_drained(review: Review, live: LiveLoad, outgoing: LiveRing) -> bool:
    report = review.fleet.report(outgoing)
    paused = report and report.intact and not review.fleet.silent(outgoing.hosts)
    if not report or not (report.healthy or paused):
        return review.waited("broken", outgoing.id) >= BROKEN_S
    head_is_done = report.running + report.waiting == 0 and not review.routed(outgoing.sequence)
    overdue = review.drained_s(outgoing) >= live.load.plan.reload.drain_s
    return head_is_done or overdue


def _note(review: Review, ring: LiveRing, move: records.MoveBegan, action: str, what: str) -> None:
    event = Event(review.journal.unix_time, action, ring.id.generation, what, move.by, move.reason)
    review.journal.write(records.Noted(event))

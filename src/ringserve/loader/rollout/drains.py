"""When the loader stops waiting for a ring that drains or rests.

The head says when a drain is finished (see `head.closing`). The loader stops waiting without that
word only if the plan's `drain_s` has passed, or if the ring is out of order:

- It is broken or unheard, and no request has waited for it for `REJOIN_S`.
- It has done no work for as long as its requests wait, and a standby needs to load.
- It has lost a host that will not come back.

A loader that hears no node at all may be the one that is cut off, so it counts no time.
"""

from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.loader.fleet import Node
from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import Drain, Review, cannot_start
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

REJOIN_S = 5.0
"""The time that a client has to turn up at another gateway, and a stopped agent to start again."""
UNHEARD_S = 180.0
"""How long to wait if a head and a gateway are both silent, since the pair may still serve."""


def watch(review: Review) -> None:
    """Note which leaving rings are in use and at work. Call it first in every review."""
    state, fleet = review.state, review.fleet
    leaving = [ring.outgoing for ring in state.rings() if ring.outgoing]
    leaving += (
        ring
        for ring in state.rings()
        if ring.state == RingState.DRAINING or (state.rests(ring) and not ring.idle)
    )
    review.drains = {(ring.id.unplaced, ring.sequence): _drain(review, ring) for ring in leaving}
    for ring in leaving:
        drain, report = _drain(review, ring), fleet.report(ring)
        users = _users(review, ring)
        if users or (report and report.healthy and not report.drained):
            drain.used_at = review.now
        if report:
            works = report.rows_done != drain.rows_done
            drain.rows_done = report.rows_done
        else:  # Only the loader may have lost the head. A gateway ends the requests that stall.
            works = any(ring.id in gateway.healthy for gateway in users)
        if works or ring.outgoing or not fleet.joined():
            drain.worked_at = review.now


def _drain(review: Review, ring: LiveRing) -> Drain:
    return review.drains.setdefault(
        (ring.id.unplaced, ring.sequence), Drain(review.now, review.now)
    )


def _users(review: Review, ring: LiveRing) -> list[Node]:
    """The gateways with requests for the ring, also under a placement from before a move."""
    at = ring.id
    is_in_force = ring is review.state.live[at.generation].rings[at.ring]

    def is_it(other: RingId) -> bool:
        return other == at or (is_in_force and other.unplaced == at.unplaced)

    return [each for each in review.fleet.gateways.values() if any(map(is_it, each.needed))]


def advance(review: Review) -> None:
    """Retire the rings whose drain is over, and the generations that have no other."""
    journal, state = review.journal, review.state
    draining = (ring for ring in state.rings() if ring.state == RingState.DRAINING)
    journal.move([ring for ring in draining if is_over(review, ring)], RingState.RETIRED)
    for generation, live in list(state.live.items()):
        is_named = state.is_wanted(live) or state.is_queued(live)
        if not (is_named or live.within(RingState.WAITING, RingState.DRAINING)):
            journal.retire_generations(generation, generation)


def note_idle_rings(review: Review) -> None:
    """Journal the drained rings whose answers have ended. Their hosts may then be switched off."""
    state = review.state
    resting = (ring for ring in state.rings() if not ring.idle and state.rests(ring))
    if idle := [ring.id for ring in resting if _is_finished(review, ring, state.rested_at)]:
        review.journal.write(records.RingsIdle(tuple((at.generation, at.ring) for at in idle)))


def is_over(review: Review, ring: LiveRing) -> bool:
    """For a draining ring or an outgoing placement."""
    return (
        _is_finished(review, ring, ring.sequence)
        or drained_s(review, ring) >= limit_s(review.state, ring)
        or is_stuck(review, ring)
        or _has_lost_a_host(review, ring)
    )


def _is_finished(review: Review, ring: LiveRing, sequence: int) -> bool:
    """Whether a ring that left service at entry `sequence` owes no answer."""
    fleet = review.fleet
    if ring.outgoing or fleet.gateways_behind(sequence) or _users(review, ring):
        return False
    report = fleet.report(ring)
    if report and report.healthy:
        head = fleet.agents[ring.ring.head]
        # The report may be of an earlier rest. But a host with a dead disk confirms no assignment.
        return report.drained and (head.has(sequence) or head.as_agent.disk_stalled_s > 0)
    if _has_silent_gateway(review):
        # Its streams may wait too, but no outage is prolonged for that chance.
        is_down = bool(fleet.gateways) and not review.answering(ring.lineage)
        if not is_down or _may_work_unheard(review, ring):
            return False
    return review.now >= _drain(review, ring).used_at + REJOIN_S


def is_stuck(review: Review, ring: LiveRing) -> bool:
    load = review.state.live[ring.id.generation].load
    patience_s = load.plan.limits.stall_s + 2 * load.pin.load_s
    if _has_silent_gateway(review) and _may_work_unheard(review, ring):
        patience_s = max(patience_s, UNHEARD_S)
    return review.now >= _drain(review, ring).worked_at + patience_s


def _has_silent_gateway(review: Review) -> bool:
    return bool(review.state.gateways.keys() - review.fleet.gateways.keys())


def _may_work_unheard(review: Review, ring: LiveRing) -> bool:
    """Whether a silent head may still be serving. Not if any stage has lost its lease."""
    stages = filter(None, review.fleet.stages(ring))
    return not review.fleet.report(ring) and all(stage.state == "ready" for stage in stages)


def _has_lost_a_host(review: Review, ring: LiveRing) -> bool:
    """Whether its stages have ended on a host that no standby replaces, and no newer ring needs.

    A host that is only silent, hung or cut off may return with its caches. The stages of a crashed
    agent keep theirs for `ORPHAN_S`.
    """
    fleet = review.fleet
    stages = zip(ring.ring.stage_hosts, fleet.stages(ring), strict=True)
    lost = {host for host, stage in stages if stage and cannot_start(stage)}
    for host in fleet.hung_up_at.keys() & ring.hosts & (fleet.stopped | fleet.closed):
        if review.now >= fleet.hung_up_at[host] + (REJOIN_S if host in fleet.stopped else ORPHAN_S):
            lost.add(host)
    if ring.move or not lost.intersection(review.missed_hosts(ring)):
        return False
    staying = (each for each in review.state.rings(ring.lineage) if each.state <= RingState.SERVING)
    return bool(lost.difference(*(each.hosts for each in staying)))


def drained_s(review: Review, ring: LiveRing) -> float:
    # The journaled time outlives a loader. The loader's own survives a wrong clock.
    return max(review.journal.unix_time - ring.moved_at, review.now - _drain(review, ring).began_at)


def limit_s(state: State, ring: LiveRing) -> float:
    """The `drain_s` that applies: the wanted plan's, or a canary's own until a load follows it."""
    live, intent = state.live[ring.id.generation], state.intent(ring)
    ruling = intent.newest if live.held else intent.want
    is_older = live.held and ruling and ruling.generation < live.generation
    plan = ruling.plan if ruling and not is_older else live.load.plan
    return plan.reload.drain_limit_s

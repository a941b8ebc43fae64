"""Follows retired rings until they are silenced, and their processes are gone.

A retired ring is silenced once every gateway has the fence, or once one of its own agents has and
the lease that the others may still hold has run out. With neither, it is silenced once the lease of
any gateway that lacks the fence has run out. Forgetting a gateway only starts that count.

A gateway that has booted again may be a clone, whose original still holds a lease. So its earlier
boot counts as a gateway that lacks the fence, for the rings of that time and until that lease ends.

That day is counted in the journal, so that it outlasts leaders and rests on no wall clock.
"""

from ringserve.loader.fleet import Node
from ringserve.loader.journal import records
from ringserve.loader.journal.live import EARLIER_BOOT, LiveRing
from ringserve.loader.review import Review
from ringserve.protocol.lease import WAIT_S, WAITS

LEASE_SLACK = 2
"""Leases are waited out this many times over, for clocks that run at different rates."""


def confirm(review: Review) -> None:
    state = review.state
    _count_time(review)
    if silenced := tuple(k for k, ring in state.unsilenced.items() if _silenced(review, ring)):
        review.journal.write(records.Silenced(silenced))
    if fenced := tuple(n for n in sorted(state.gateways_unfenced) if _is_past_recovery(review, n)):
        review.journal.write(records.Silenced((), fenced))
    moved = (ring for ring in state.rings() if _has_only_this_placement(review, ring))
    if placements := tuple((ring.id.generation, ring.id.ring) for ring in moved):
        review.journal.write(records.Silenced((), placements=placements))
    gone = []
    for host, generations in state.leftovers.items():
        if agent := review.fleet.agents.get(host):
            left = {
                ring.generation
                for (ring, _), stage in agent.stages.items()
                if state.tombstones.covers(ring) or stage.state == "stopping"
            }
            gone += [(host, g) for g, at in generations.items() if agent.has(at) and g not in left]
    if gone:
        review.journal.write(records.StagesGone(tuple(gone)))


def _count_time(review: Review) -> None:
    state = review.state
    if not (state.unsilenced or state.gateways_unfenced or state.reboots or state.departures):
        review.counted_at = None
    elif review.counted_at is None:
        review.counted_at = review.now
    elif review.now - review.counted_at >= WAIT_S:
        review.counted_at = review.now
        review.journal.write(records.Waited())


def _is_past_recovery(review: Review, name: str) -> bool:
    state, fleet = review.state, review.fleet
    if state.recovery_waits >= WAITS:
        return True
    if name.endswith(EARLIER_BOOT):  # No ring is left to it once every host has the recovery.
        agents = map(fleet.agents.get, state.agents)
        return not state.has_lost_hosts and all(agent and agent.has(0) for agent in agents)
    gateway = fleet.gateways.get(name)
    return bool(gateway and gateway.has(0))


def unfenced_gateways(review: Review, ring: LiveRing) -> list[str]:
    gateways = review.fleet.gateways
    fenced = {name for name, gateway in gateways.items() if gateway.has(ring.sequence)}
    return sorted({*review.state.gateways, *ring.forgotten} - fenced) + ring.former_gateways


def witnesses(ring: LiveRing) -> list[str]:
    """The hosts whose fence stops the heartbeats of every placement of the ring.

    A host that was replaced, or a machine that has lost its name, may still be running, and with it
    a whole old ring that a gateway which is cut off keeps confirming.
    """
    return [host for host in ring.hosts if host not in ring.newcomers]


def _has_only_this_placement(review: Review, ring: LiveRing) -> bool:
    """Whether newcomers may now be witnesses, since a witness or every gateway has the moves."""
    if not ring.newcomers or ring.outgoing or ring.newcomers == ring.lasting_newcomers:
        return False
    state, fleet = review.state, review.fleet

    def has_heard(node: Node | None) -> bool:
        return node is not None and node.has(state.sequence)

    if any(map(has_heard, map(fleet.agents.get, (*witnesses(ring), *ring.former_witnesses)))):
        return True
    is_unknown = ring.forgotten or ring.former_gateways or state.gateways_unfenced
    return not is_unknown and all(has_heard(fleet.gateways.get(name)) for name in state.gateways)


def _silenced(review: Review, ring: LiveRing) -> bool:
    # Safeguard: silence needs every gateway
    if not unfenced_gateways(review, ring) or ring.waits >= WAITS:
        return True
    agents = review.fleet.agents
    is_fenced = any(host in agents and agents[host].has(ring.sequence) for host in witnesses(ring))
    deadlines = review.deadlines("silence", ring.id)
    is_fenced |= "fenced" in deadlines and bool(witnesses(ring))  # It may be switched off since.
    # Safeguard: and then the lease, twice over
    return deadlines.passed("fenced", LEASE_SLACK * ring.lease_s, holds=is_fenced)

"""Which weights each host holds in host memory before they are needed.

- A host of a ring that waits for its turn stages its own slices, until their stages start.
- An idle standby stages every slice of the rings that name it, since it may get any of them.
- So does a host that was given up and has come back, since a second loss may need it at any time.
- A large model and a mirror of its cache fill a host's memory. So a standby stages one model only,
  and at most two of its generations: the old and the new one of a reload.
"""

from msgspec.structs import replace

from ringserve.loader.failover.standbys import busy_hosts
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.spares import Spares
from ringserve.loader.journal.state import State
from ringserve.protocol.control import RingState, Staging
from ringserve.protocol.plan.schema import Stage

STANDBY_GENERATIONS = 2


def by_host(state: State) -> dict[str, list[Staging]]:
    """A host reads its list in order, which is its own slices, what serves, and the rest."""
    found: dict[str, list[Staging]] = {}
    lineages: dict[str, int] = {}
    for live in sorted(state.live.values(), key=lambda live: _claim(state, live), reverse=True):
        rings = live.within(RingState.WAITING, RingState.DRAINING)
        busy = state.resting_hosts | busy_hosts(state, live)
        named: dict[str, list[LiveRing]] = {}
        for ring in rings:
            for host in _candidates(state, ring):
                if host not in busy and lineages.setdefault(host, live.lineage) == live.lineage:
                    named.setdefault(host, []).append(ring)
        for host, own in named.items():
            if len(found.setdefault(host, [])) < STANDBY_GENERATIONS:
                found[host].append(_staging(live, own, [s for r in own for s in r.ring.stages]))
    for live in state.live.values():
        used: dict[str, list[LiveRing]] = {}
        for ring in live.within(RingState.WAITING):
            for host in ring.hosts:
                used.setdefault(host, []).append(ring)
        for host, own in used.items():
            stages = [stage for ring in own for stage in ring.ring.stages if stage.host == host]
            found.setdefault(host, []).insert(0, _staging(live, own, stages))
    return found


def mirrors(state: State, staged: dict[str, list[Staging]], ring: LiveRing) -> tuple[str, ...]:
    """The hosts that stage this ring and no other. A host's link and memory suffice for one."""
    load = state.live[ring.id.generation].load
    return tuple(
        host
        for host in _candidates(state, ring)
        if ring.state.has_stages and load.plan.limits.mirror_rows
        if state.agents.get(host) and host not in ring.hosts
        for each in staged.get(host, ())
        if (each.load.generation, each.rings) == (load.generation, (ring.ring,))
    )


def _candidates(state: State, ring: LiveRing) -> tuple[str, ...]:
    """The ring's standbys, and the hosts that are about to be, unless others have use for them."""
    limits = state.live[ring.id.generation].load.plan.limits
    if not (limits.spare_after_s and state.given_up.keys() - state.recovered):
        return ring.ring.standby
    taken: set[str] = set()
    for each in state.rings():
        taken.update(each.hosts, each.outgoing.hosts if each.outgoing else ())
        taken.update(each.ring.standby if each.lineage != ring.lineage else ())
    return (
        *ring.ring.standby,
        *(host for host in Spares(state).returning(ring) if host not in taken),
    )


def _claim(state: State, live: LiveLoad) -> tuple[bool, bool, int]:
    """The generations with the highest claims get a standby that several name."""
    serves = bool(live.within(RingState.SERVING))
    return serves and not live.held, state.is_wanted(live), live.generation


def _staging(live: LiveLoad, rings: list[LiveRing], stages: list[Stage]) -> Staging:
    load = replace(live.load, plan=replace(live.load.plan, rings=()))
    slices = dict.fromkeys((stage.first_layer, stage.last_layer) for stage in stages)
    return Staging(load, tuple(ring.ring for ring in rings), tuple(slices))

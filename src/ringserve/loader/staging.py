"""Which weights each host holds in host memory before they are needed.

- A host of a ring that waits for its turn stages its own slices, until their stages start.
- An idle standby stages every slice of the rings that name it, since it may get any of them.
- A large model and a mirror of its cache fill a host's memory. So a standby stages one model only,
  and at most two of its generations: the old and the new one of a reload.
"""

from msgspec.structs import replace

from ringserve.loader.live import LiveLoad, LiveRing
from ringserve.loader.state import State
from ringserve.protocol.control import RingState, Staging
from ringserve.protocol.plan.schema import Stage

STANDBY_GENERATIONS = 2


def by_host(state: State) -> dict[str, list[Staging]]:
    """A host reads its list in order, which is its own slices, what serves, and the rest."""
    found: dict[str, list[Staging]] = {}
    lineages: dict[str, int] = {}
    for live in sorted(state.live.values(), key=lambda live: _claim(state, live), reverse=True):
        rings = live.within(RingState.WAITING, RingState.DRAINING)
        busy = state.resting_hosts.union(*(ring.hosts for ring in rings))
        busy |= state.hosts_of_others(live.lineage)
        named: dict[str, list[LiveRing]] = {}
        for ring in rings:
            for host in ring.ring.standby:
                if host not in busy and lineages.setdefault(host, live.lineage) == live.lineage:
                    named.setdefault(host, []).append(ring)
        for host, own in named.items():
            # Safeguard: a standby stages two generations at most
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


def _claim(state: State, live: LiveLoad) -> tuple[bool, bool, int]:
    """The generations with the highest claims get a standby that several name."""
    serves = bool(live.within(RingState.SERVING))
    return serves and not live.held, state.is_wanted(live), live.generation


def _staging(live: LiveLoad, rings: list[LiveRing], stages: list[Stage]) -> Staging:
    load = replace(live.load, plan=replace(live.load.plan, rings=()))
    slices = dict.fromkeys((stage.first_layer, stage.last_layer) for stage in stages)
    return Staging(load, tuple(ring.ring for ring in rings), tuple(slices))

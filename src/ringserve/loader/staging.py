"""Which weights each host holds in host memory before they are needed.

- A host that a swap is about to use stages its own slices, until their stages start.
- An idle standby stages every slice of the rings that name it, since it may get any of them.
- A host stages one generation at a time: a large model and a mirror of its cache fill a host's
  memory. A swap comes first, and then the newest generation that serves.
"""

from msgspec.structs import replace

from ringserve.loader.live import LiveLoad, LiveRing
from ringserve.loader.state import State
from ringserve.protocol.control import RingState, Staging
from ringserve.protocol.plan.schema import Stage


def swaps_in(state: State, ring: LiveRing) -> bool:
    """Whether the ring is to start from staged weights."""
    strategy = state.live[ring.id.generation].load.plan.reload.strategy
    return strategy == "swap" and ring.state == RingState.WAITING


def by_host(state: State) -> dict[str, Staging]:
    found: dict[str, Staging] = {}
    # A host's later entry takes the place of its earlier one.
    for live in sorted(state.live.values(), key=lambda live: _claim(state, live)):
        rings = live.within(RingState.WAITING, RingState.DRAINING)
        busy = state.resting_hosts.union(*(ring.hosts for ring in rings))
        busy |= state.hosts_of_others(live.lineage)
        named: dict[str, list[LiveRing]] = {}
        for ring in rings:
            for host in ring.ring.standby:
                if host not in busy:
                    named.setdefault(host, []).append(ring)
        for host, own in named.items():
            found[host] = _staging(live, own, [stage for ring in own for stage in ring.ring.stages])
    for live in state.live.values():
        used: dict[str, list[LiveRing]] = {}
        for ring in live.planned():
            for host in ring.hosts if swaps_in(state, ring) else ():
                used.setdefault(host, []).append(ring)
        for host, own in used.items():
            stages = [stage for ring in own for stage in ring.ring.stages if stage.host == host]
            found[host] = _staging(live, own, stages)
    return found


def _claim(state: State, live: LiveLoad) -> tuple[bool, bool, int]:
    """The generation with the highest claim gets a standby that several name."""
    serves = bool(live.within(RingState.SERVING))
    return serves and not live.held, state.is_wanted(live), live.generation


def _staging(live: LiveLoad, rings: list[LiveRing], stages: list[Stage]) -> Staging:
    load = replace(live.load, plan=replace(live.load.plan, rings=()))
    slices = dict.fromkeys((stage.first_layer, stage.last_layer) for stage in stages)
    return Staging(load, tuple(ring.ring for ring in rings), tuple(slices))

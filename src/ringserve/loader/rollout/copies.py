"""Which hosts must hold the weights that `rollback` leads to, and which of them do not yet.

A rollback runs on today's hosts, and its source may be gone. So whenever those hosts change, the
new ones copy these weights while the former ones still have them.
"""

from collections.abc import Collection, Iterable, Iterator

from msgspec import msgpack

from ringserve.loader.fleet import Node
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.generations import MAX_PLANS_BYTES
from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed, placement_s
from ringserve.loader.rollout import fetching, ways_back
from ringserve.protocol.operator import Progress
from ringserve.protocol.plan.schema import Ring

FAILING_S = 3.0
"""A host's first tries may fail before it has heard who has the weights."""


def kept(state: State) -> dict[int, LiveLoad]:
    """What `rollback` would load now, and once a load under way has failed or been aborted."""
    found = [ways_back.default_load(state, lineage) for lineage in state.intents]
    found += (state.load(intent.previous) for intent in state.intents.values())
    return {each.generation: each for each in found if each}


def rings_today(state: State, back: LiveLoad) -> tuple[Ring, ...]:
    """Where it would start. One with more or fewer layers than today's rings needs its own."""
    intent = state.intent(back)
    rings = intents.restored(intent, back.target, back.generation, old_hosts=False).plan.rings
    if any(ring.stages[-1].last_layer + 1 != back.load.pin.layers for ring in rings):
        return back.target.plan.rings
    good = intent.good
    return rings + good.plan.rings if good and good.generation == back.generation else rings


def layers_by_host(
    rings: Iterable[Ring], layers: int, busy: Collection[str] = ()
) -> dict[str, set[int]]:
    """A host needs its stages' layers, and a standby that is not `busy` needs all."""
    needs: dict[str, set[int]] = {}
    standbys: dict[str, None] = {}
    for ring in rings:
        standbys |= dict.fromkeys(ring.standby)
        for stage in ring.stages:
            needs.setdefault(stage.host, set()).update(stage.layers)
    return {host: set(range(layers)) for host in standbys if host not in busy} | needs


def shareable(review: Review) -> tuple[list[LiveLoad], list[LiveLoad]]:
    """Of the ended loads that have weights of their own: those that fit in a message beside the
    live ones, and those that do not."""
    state = review.state
    if review.shareable[0] == state.sequence:  # Sizing large pins takes time.
        return review.shareable[1:]
    fitting: list[LiveLoad] = []
    too_large: list[LiveLoad] = []
    live = list(state.live.values())
    room = MAX_PLANS_BYTES - len(msgpack.encode([each.load.pin for each in live]))
    for back in kept(state).values():
        pin = back.load.pin
        if pin not in (each.load.pin for each in live + fitting if each.lineage == back.lineage):
            room -= len(msgpack.encode(pin))
            (fitting if room >= 0 else too_large).append(back)
    review.shareable = state.sequence, fitting, too_large
    return fitting, too_large


def awaited(review: Review, lineages: Collection[int]) -> Progress | None:
    """For a command after which hosts may be switched off. It waits while copies advance."""
    for back, lacking in _lacking(review, lineages):
        number, load = back.generation, back.load
        are_failing = all(number in n.fetching and n.fetching[number].error for n in lacking)
        waited_s = review.request.elapsed_s("copies")
        stalled_s = min(waited_s, fetching.stalled_s(review, load, lacking))
        if stalled_s < (FAILING_S if are_failing else placement_s(load.plan, load.pin)):
            hosts = listed("host", [node.name for node in lacking])
            return Progress(f"copying generation {number} to {hosts}, for a rollback")
    return None


def warnings(review: Review, lineages: Collection[int]) -> Iterator[str]:
    for back, lacking in _lacking(review, lineages):
        yield (
            f"`rollback` leads to generation {back.generation}, and there is no copy of that yet "
            f"on {listed('host', [node.name for node in lacking])}; keep its source, and the "
            "hosts that it ran on, until `status` no longer says so"
        )
    for back in shareable(review)[1]:
        if back.lineage in lineages and back.load.pin.inventory:
            yield (
                f"`rollback` leads to generation {back.generation}, which no further node can "
                f"copy while the lists of tensors exceed {MAX_PLANS_BYTES >> 20} MiB; keep its "
                "source, and the hosts that it ran on"
            )


def _lacking(review: Review, lineages: Collection[int]) -> Iterator[tuple[LiveLoad, list[Node]]]:
    """The hosts in contact that a default rollback would use, and that lack their layers."""
    state = review.state
    shared = state.live.keys() | {back.generation for back in shareable(review)[0]}
    for back in filter(None, (ways_back.default_load(state, each) for each in lineages)):
        if back.generation in shared and back.load.pin.inventory and not state.is_wanted(back):
            hosts = dict.fromkeys(h for ring in rings_today(state, back) for h in ring.hosts)
            agents = filter(None, map(review.fleet.agents.get, hosts))
            if lacking := [node for node in agents if not node.has_fetched(back.generation)]:
                yield back, lacking

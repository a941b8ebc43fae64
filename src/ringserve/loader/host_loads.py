"""Pieces together, for `recover`, the loads that only hosts have heard of.

A host's signed assignment has all of a load but the rings that do not use that host. It does not
have the model's intent, which is read from the states of the rings.
"""

from collections.abc import Iterable, Iterator
from copy import deepcopy

from msgspec.structs import replace

from ringserve.loader import intent as intents
from ringserve.loader import models, records
from ringserve.loader.intent import Intent, Target
from ringserve.loader.journal import Journal
from ringserve.loader.live import LiveLoad, LiveRing
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import Tombstones, written_name
from ringserve.protocol.plan.schema import Plan, Ring


def pieced_together(
    memories: Iterable[Assignment], after: int, retired: Tombstones
) -> Iterator[AssignedLoad]:
    """The live loads after that generation, oldest first, but for any with an unknown ring."""
    pieces: dict[int, list[AssignedLoad]] = {}
    for known in sorted(memories, key=lambda each: (each.term, each.sequence)):
        for piece in known.loads:
            pieces.setdefault(piece.load.generation, []).append(piece)
    for generation, found in sorted(pieces.items()):
        if generation <= after or retired.covers_generation(generation):
            continue
        newest = found[-1]
        every_ring = (ring for each in found for ring in each.load.plan.rings)
        rings = {r.name: r for r in every_ring if not retired.covers_ring(generation, r.name)}
        names = tuple(n for n in newest.ring_names if not retired.covers_ring(generation, n))
        if names and rings.keys() >= set(names):
            states = {name: state for each in found for name, state in each.states.items()}
            placements = {name: n for each in found for name, n in each.load.placements.items()}
            plan = replace(newest.load.plan, rings=tuple(rings.values()))
            load = replace(newest.load, plan=plan, placements=placements)
            yield AssignedLoad(load, states, names, rolled_back=newest.rolled_back)


def _pieces(memories: Iterable[Assignment], load: Load) -> list[AssignedLoad]:
    """Oldest first."""
    in_order = sorted(memories, key=lambda each: (each.term, each.sequence))
    every_piece = (piece for known in in_order for piece in known.loads)
    same = load.generation, load.load_id
    return [each for each in every_piece if (each.load.generation, each.load.load_id) == same]


def was_promoted(memories: Iterable[Assignment], load: Load) -> bool:
    return load.share is not None and any(p.load.share is None for p in _pieces(memories, load))


def catch_up(journal: Journal, memories: list[Assignment]) -> None:
    """Take how far the journal's own loads have got, or a later one would displace what serves."""
    state = journal.state
    for generation in [n for n, live in state.live.items() if state.is_wanted(live)]:
        live = state.live[generation]
        if was_promoted(memories, live.load):
            journal.intend(live.lineage, intents.promote(state.intent(live)))
        _take_changes(journal, memories, live)
        live = state.live[generation]  # Taking rings makes a new copy of the state's loads.
        serving = {
            piece.load.ring_id(name)
            for piece in _pieces(memories, live.load)
            for name, ring_state in piece.states.items()
            if ring_state == RingState.SERVING
        }
        late = live.within(RingState.WAITING, RingState.PLACING)
        journal.move([ring for ring in late if ring.id in serving], RingState.SERVING)
        intent = state.intent(live)
        if not (live.held or intent.good) and serving and all(r.served for r in live.planned()):
            journal.intend(live.lineage, intents.settle(intent))


def _take_changes(journal: Journal, memories: list[Assignment], live: LiveLoad) -> None:
    """Take a canary's share, and an amendment's limits and rings if each ring is known."""
    state, pieces = journal.state, _pieces(memories, live.load)
    newest = state.intent(live).newest
    if not (pieces and newest and newest.generation == live.generation):
        return
    last = pieces[-1].load
    if live.held and last.share is not None:
        journal.intend(live.lineage, replace(state.intent(live), share=last.share))
    plan, written = (replace(p, limits=last.plan.limits) for p in (newest.plan, newest.written))
    wholes = pieced_together(memories, live.generation - 1, state.tombstones)
    whole = next((each for each in wholes if each.load.generation == live.generation), None)
    names = pieces[-1].ring_names  # One that is retired may be about to return under a new name.
    if whole and whole.ring_names == names:
        unknown = (ring for ring in whole.load.plan.rings if ring.name not in live.rings)
        had = live.standing()
        added = [r for r in unknown if r.name in names or written_name(r.name) not in had]
        added.sort(key=lambda ring: ring.name in names)  # The last of each name is the plan's.
        new = {written_name(ring.name) for ring in added if ring.name in names}
        if new or {*map(written_name, names)} != {*newest.ring_names}:
            rings = planned(whole).plan.rings
            changed = {ring.name for ring in rings if ring.name in new and ring not in plan.rings}
            plan, written = (_with_rings(each, rings, changed) for each in (plan, written))
            _add_rings(journal, live := deepcopy(live), whole, added)
            _write(journal, live, state.intent(live))
            # A ring has returned only after its namesake left, whose hosts may be off.
            standing = state.live[live.generation].within(RingState.WAITING, RingState.SERVING)
            namesakes = [r for r in standing if r.name in new and r.id.ring not in names]
            journal.move(namesakes, RingState.DRAINING)
    if plan != newest.plan:
        serves = bool(live.within(RingState.SERVING))
        journal.intend(
            live.lineage, intents.amend(state.intent(live), plan, written, serves=serves)
        )


def _with_rings(plan: Plan, rings: tuple[Ring, ...], changed: set[str]) -> Plan:
    own = {ring.name: ring for ring in plan.rings if ring.name not in changed}
    return replace(plan, rings=tuple(own.get(ring.name, ring) for ring in rings))


def planned(whole: AssignedLoad) -> Load:
    """As the journal has a load: without the rings that have left its plan."""
    rings = {ring.name: ring for ring in whole.load.plan.rings}
    written = tuple(replace(rings[name], name=written_name(name)) for name in whole.ring_names)
    return replace(whole.load, plan=replace(whole.load.plan, rings=written), placements={})


def adopt(journal: Journal, whole: AssignedLoad) -> None:
    state, load = journal.state, planned(whole)
    followed, restored = state.load(load.follows), state.load(load.rolls_back)
    lineage = models.live(state).get(load.plan.name)
    lineage = lineage or (followed.lineage if followed else load.generation)
    release = restored.target.release if restored else load.generation
    live = LiveLoad(load, Target(load.generation, release, load.plan, load.plan), lineage)
    live.was_held = live.held
    _add_rings(journal, live, whole, whole.load.plan.rings)
    _write(journal, live, _intent(state.intent(live), live, whole))


def _add_rings(
    journal: Journal, live: LiveLoad, whole: AssignedLoad, rings: Iterable[Ring]
) -> None:
    """Under the names and placements that their stages have, so that those run on."""
    load = whole.load
    for ring in rings:
        ring_id = load.ring_id(ring.name)
        served = whole.states[ring.name] >= RingState.SERVING
        live.rings[ring.name] = LiveRing(
            ring_id, ring, ring.hosts, live.model, live.lineage, whole.states[ring.name],
            moved_at=journal.unix_time, lease_s=load.plan.lease_s(ring), served=served,
            idle=not served, first_hosts=ring.stage_hosts,
            newcomers=ring.hosts if ring_id.placement else (),
        )  # fmt: skip


def _write(journal: Journal, live: LiveLoad, intent: Intent) -> None:
    state = journal.state
    standing = replace(
        state.standing(), intents=state.intents | {live.lineage: intent},
        live=tuple((state.live | {live.generation: live}).values()),
        gateway_places=state.adopted_places,
    )  # fmt: skip
    journal.write(records.Adopted(deepcopy(standing)))  # The state changes before it is stored.
    for moved in list(state.rings(live.lineage)):
        if moved.id.generation == live.generation and moved.id.placement:
            journal.retire_placements(moved.id, moved.ring.stage_hosts)


def _intent(intent: Intent, live: LiveLoad, whole: AssignedLoad) -> Intent:
    if whole.rolled_back:
        return replace(intent, floor=live.generation + 1, rollback=live.generation + 1)
    if not live.standing():
        return intent
    if live.load.share is not None:
        return intents.hold(intent, live.target, live.load.share)
    intent = (intents.roll_back if live.load.rolls_back else intents.load)(intent, live.target)
    # One that has served whole must not fail now for a host that is away.
    return intents.settle(intent) if all(ring.served for ring in live.planned()) else intent

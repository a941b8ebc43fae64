"""Takes what a node remembers into the journal, which may be an old copy or a new one.

Ring states only move forward, revisions and placements only rise, tombstones only grow, the later
of a drain and an undrain holds, and a ring's slices never change within a generation. So memories
merge in any order, any number of times, and an old memory changes nothing. Nothing is stopped for
being unknown.
"""

from msgspec.structs import replace

from ringserve.loader import lost_moves, memoirs, records, runs
from ringserve.loader.journal import Journal
from ringserve.loader.state import LiveLoad, LiveRing
from ringserve.plan.schema import Plan, Ring
from ringserve.protocol.control import AssignedLoad, Assignment, Completion, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import NEVER

LARGEST = 2**53
"""The limit of generations, terms and sequences. They stay exact in any JSON reader."""
MARGIN = 1000
"""How far numbers jump past a node that is ahead, since an absent node may be further still."""


def placeable(plan: Plan) -> bool:
    """The least that the fold relies on. A record that broke it would fail every replay."""
    names = {ring.name for ring in plan.rings}
    return 0 < len(names) == len(plan.rings) and all(ring.stages for ring in plan.rings)


def well_formed(known: Assignment) -> bool:
    numbers = [known.term, known.sequence, known.highest_generation]
    numbers += (last for _, last in known.tombstones.generations)
    return all(0 <= number <= LARGEST for number in numbers) and all(
        0 < assigned.load.generation <= known.highest_generation
        and placeable(assigned.load.plan)
        and assigned.states.keys() == {ring.name for ring in assigned.load.plan.rings}
        for assigned in known.loads
    )


def _ahead(journal: Journal, known: Assignment, term_is_ours: bool) -> bool:
    state = journal.state
    return (
        # Safeguard: a node with a later term raises the numbers
        known.term > journal.term
        # Safeguard: a node with another journal's term raises the numbers
        or (known.term == journal.term and not term_is_ours)
        # Safeguard: a node with a later sequence raises the numbers
        or known.sequence > state.sequence
        # Safeguard: a node with a later generation raises the numbers
        or known.highest_generation > state.highest_generation
    )


def has_news(journal: Journal, known: Assignment, *, term_is_ours: bool) -> bool:
    """Whether a node with this memory would ignore the journal's assignments, or some of them."""
    held = journal.state.tombstones
    return _ahead(journal, known, term_is_ours) or held.merge(known.tombstones) != held


def merge(journal: Journal, known: Assignment, *, term_is_ours: bool) -> None:
    """`term_is_ours` says that this loader has sent the node an assignment in its current term."""
    state = journal.state
    ahead = _ahead(journal, known, term_is_ours)
    if ahead or state.lost:
        _enrol_gateways(journal, known)
    if ahead:
        # Safeguard: the term jumps
        journal.term = max(journal.term, known.term) + MARGIN
        highest = max(known.highest_generation, state.highest_generation)
        # Safeguard: the generation jumps
        raised = records.NumbersRaised(highest, highest + MARGIN)
        # Safeguard: the sequence jumps
        journal.write(raised, after=known.sequence + MARGIN)
    # Safeguard: a node's tombstones are merged
    journal.retire(known.tombstones)
    # Safeguard: drains and undrains come back from the nodes
    journal.rest(known.rest_orders)
    runs.note(journal, known.runs)
    floor = max((each.load.generation + 1 for each in known.loads if each.rolled_back), default=0)
    if floor > state.rollback:
        journal.write(records.TookOver(floor, rollback=True))
    for assigned in known.loads:
        # Safeguard: a retired load is not learnt again
        if not state.tombstones.covers_generation(assigned.load.generation):
            _merge_load(journal, assigned)
    memoirs.recall(journal, known)


def _enrol_gateways(journal: Journal, known: Assignment) -> None:
    """A gateway that the journal has missed may still answer, and hold keys and news."""
    state = journal.state
    for run in known.runs:
        missed = run.number not in state.runs and run.name not in state.gateways
        if missed and run.role == "gateway" and run.ended_at == NEVER:
            journal.write(records.NodeJoined("gateway", run.name, ""))


def _merge_load(journal: Journal, assigned: AssignedLoad) -> None:
    load = assigned.load
    state = journal.state
    live = state.live.get(load.generation)
    # Safeguard: a memory's load id
    if live and live.load.load_id != load.load_id:
        return  # A reused number: the node's assignment will replace its load with ours.
    # Safeguard: a revision only rises
    if not live or load.revision > live.load.revision:
        journal.write(records.LoadSaved(load, assigned.ring_names, remembered=True))
    elif rings := tuple(ring for ring in load.plan.rings if _is_news(live, ring, load.revision)):
        more = replace(live.load, plan=replace(live.load.plan, rings=rings))
        more = replace(more, placements=load.placements)
        journal.write(records.LoadSaved(more, live.ring_names, rings_revision=load.revision))
    live = state.live[load.generation]
    for ring in load.plan.rings:
        # Safeguard: a placement comes back from the nodes
        _merge_placement(journal, live.rings[ring.name], load.ring_id(ring.name), ring)
    lost_moves.recall(journal, assigned)
    # Safeguard: a load's completion comes back from the nodes
    if assigned.completion:
        _merge_completion(journal, live, assigned.completion)
    # A takeover in part can be taken back, so a journal that saw the load fail knows better.
    if assigned.took_over and not live.took_over and (live.missed_at or not live.failed):
        journal.write(records.TookOver(load.generation))
    for step in (RingState.PLACING, RingState.SERVING, RingState.DRAINING, RingState.RETIRED):
        journal.move((live.rings[name] for name, at in assigned.states.items() if at >= step), step)


def _is_news(live: LiveLoad, ring: Ring, revision: int) -> bool:
    held = live.rings.get(ring.name)
    return held is None or (held.revision < revision and held.ring.standby != ring.standby)


def _merge_placement(journal: Journal, held: LiveRing, known: RingId, ring: Ring) -> None:
    if known.placement < held.id.placement or not known.placement:
        return
    if known.placement == held.id.placement and ring.stage_hosts != held.ring.stage_hosts:
        # An old journal has used the number again. Neither placement may pass for the other.
        # Safeguard: a placement's number has one meaning
        journal.retire_placements(held.next_id, held.ring.stage_hosts)
    elif known.placement > held.id.placement or not held.outgoing:
        journal.retire_placements(known, ring.stage_hosts)


def _merge_completion(journal: Journal, live: LiveLoad, known: Completion) -> None:
    held = live.completion
    if held and held.revision > known.revision:
        return
    if held and held.revision == known.revision:
        found = {ring.name: ring for ring in (*known.plan.rings, *held.plan.rings)}
        rings = tuple(found[name] for name in held.ring_names if name in found)
        known = replace(held, plan=replace(held.plan, rings=rings))
    if known != held:
        journal.write(records.LoadCompleted(live.generation, known))

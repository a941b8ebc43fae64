"""Makes the journal's live loads those of one gateway's assignment."""

from ringserve.loader import records
from ringserve.loader.journal import Journal
from ringserve.protocol.control import Assignment, RingState


def adopt(journal: Journal, known: Assignment) -> None:
    """The journal already has the assignment's tombstones, and has retired all other loads."""
    state = journal.state
    journal.rest(known.rest_orders)
    floor = max((each.load.generation + 1 for each in known.loads if each.rolled_back), default=0)
    if floor > state.rollback:
        journal.write(records.TookOver(floor, rollback=True))
    for assigned in known.loads:
        load = assigned.load
        held = state.live.get(load.generation)
        if held and held.load.load_id != load.load_id:
            journal.retire_generations(load.generation, load.generation)
        if state.tombstones.covers_generation(load.generation):
            continue
        journal.write(records.LoadSaved(load, assigned.ring_names))
        rings = state.live[load.generation].rings
        for ring in load.plan.rings:
            if load.placements.get(ring.name):
                journal.retire_placements(load.ring_id(ring.name), ring.stage_hosts)
        for step in RingState.PLACING, RingState.SERVING, RingState.DRAINING:
            journal.move((rings[name] for name, at in assigned.states.items() if at >= step), step)
        if assigned.completion:
            journal.write(records.LoadCompleted(load.generation, assigned.completion))
        if assigned.took_over:
            journal.write(records.TookOver(load.generation))

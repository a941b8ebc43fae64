"""The changes to a journal's live loads that nodes remember and the journal lacks.

A recovery takes these back, since the log is the only source of intent. So it shows them first.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.protocol.control import AssignedLoad, Assignment
from ringserve.protocol.fence import written_name


def described(state: State, memories: Iterable[Assignment]) -> tuple[str, ...]:
    """One line for each change, as the newest memory of its load or ring has it."""
    loads: dict[int, AssignedLoad] = {}
    rests: dict[tuple[int, str], bool] = {}
    for known in sorted(memories, key=lambda known: (known.term, known.sequence)):
        for theirs in known.loads:
            live = state.live.get(theirs.load.generation)
            if live and live.load.load_id == theirs.load.load_id:
                loads[live.generation] = theirs
                for name in theirs.states if known.sequence >= state.rested_at else ():
                    rests[live.generation, name] = name in theirs.resting
    lines = [
        f"generation {generation} {change}"
        for generation, theirs in sorted(loads.items())
        if state.is_wanted(live := state.live[generation])
        for change in _of_load(live, theirs)
    ]
    for ring in state.rings():
        is_resting = rests.get((ring.id.generation, ring.id.ring))
        if is_resting is not None and is_resting != state.rests(ring):
            lines.append(f"ring {ring.name} was {'drained' if is_resting else 'undrained'}")
    return tuple(dict.fromkeys(lines))


def _of_load(live: LiveLoad, theirs: AssignedLoad) -> Iterator[str]:
    ours, load = live.load, theirs.load
    if load.revision < ours.revision:
        return
    if load.share != ours.share:
        yield "was promoted" if load.share is None else f"was held at {load.share:.0%}"
    if load.revision > ours.revision:
        names = set(map(written_name, theirs.ring_names))
        yield from (f"lost ring {ring.name}" for ring in live.planned() if ring.name not in names)
        standbys = {ring.id.ring: set(ring.ring.standby) for ring in live.planned()}
        for ring in load.plan.rings:
            if standbys.get(ring.name, set(ring.standby)) != set(ring.standby):
                yield f"had the standbys of ring {written_name(ring.name)} amended"
    if replace(load.plan, rings=()) != replace(ours.plan, rings=()):
        yield "had its settings amended"

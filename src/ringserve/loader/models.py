"""Which model a request is about, and which hosts the models share."""

from collections.abc import Iterable, Iterator

from ringserve.loader.journal.intent import Intent
from ringserve.loader.journal.state import State
from ringserve.loader.review import listed
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.operator import Change
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.system.errors import RingserveError

MAX_NOTE_CHARACTERS = 1000


def live(state: State) -> dict[str, int]:
    """The lineage of each live model's name, oldest first.

    A model has the names that its intent has, and those that it still serves under. A name that
    only drains is free again, unless it is all that is left of its model.
    """
    found: dict[str, int] = {}
    for lineage, intent in state.intents.items():
        loads = [load for load in state.live.values() if load.lineage == lineage]
        names = [target.plan.name for target in intent.targets()]
        names += (load.model for load in loads if load.within(RingState.SERVING))
        for name in names or [load.model for load in loads]:
            found.setdefault(name, lineage)
    return found


def names(state: State, lineage: int) -> list[str]:
    """Every name that the model has had lately, and that no other has taken."""
    own = {load.model for load in (state.recent | state.live).values() if load.lineage == lineage}
    owners = live(state)
    return [name for name in sorted(own) if owners.get(name, lineage) == lineage]


def about(state: State, generation: int, text: str) -> str:
    """Prefix a text about a ring with its model's name, if several models are live."""
    if len({load.lineage for load in state.live.values()}) < 2:
        return text
    return f"model {state.live[generation].model}: {text}"


def known(state: State) -> dict[str, int]:
    """Like `live`, but with the unloaded models that `rollback` can bring back."""
    loads = sorted(state.recent.values(), key=lambda load: load.generation)
    ended = {load.model: load.lineage for load in loads if load.lineage in state.intents}
    in_use = live(state)
    return {name: key for name, key in ended.items() if key not in in_use.values()} | in_use


def chosen(state: State, name: str) -> int:
    """The lineage of the named model, or of the only one. It is 0 if there has been none."""
    found = known(state) if name else live(state) or known(state)
    if name and name not in found:
        there = f"; it has {', '.join(map(repr, found))}" if found else ""
        raise RingserveError(f"the cluster has no model {name!r}{there}")
    if not name and len(set(found.values())) > 1:
        raise RingserveError(f"name one of {listed('model', list(found))} with --model")
    return found[name] if name else next(iter(found.values()), 0)


def check_no_other_has_ended(state: State, lineage: int) -> None:
    """Refuse a `rollback` with no `--model` if the last load or unload was of an ended model."""
    found = known(state)
    for event in reversed(state.events):
        load = state.load(event.generation or 0)
        if load and event.by != BY_LOADER and event.action in ("load", "unload"):
            if found.get(load.model, lineage) != lineage:
                raise RingserveError(f"name one of {listed('model', list(found))} with --model")
            return


def newest(state: State, lineage: int | None) -> int:
    """The newest live generation of one model, or of all. It is 0 if none is live."""
    return max((g for g, load in state.live.items() if lineage in (None, load.lineage)), default=0)


def guard(state: State, change: Change, lineage: int | None = None) -> None:
    """Refuse a change whose condition does not hold, or whose note is too long to keep."""
    generation = newest(state, lineage)
    if change.if_generation not in (None, generation):
        found = f"the newest live generation is {generation}"
        found = found if generation else "no generation is live"
        raise RingserveError(f"{found}, not {change.if_generation}; nothing was changed")
    if max(len(change.by), len(change.reason)) > MAX_NOTE_CHARACTERS:
        raise RingserveError(f"a name or reason may have {MAX_NOTE_CHARACTERS} characters at most")


def neighbours(state: State, plan: Plan, lineage: int) -> dict[int, tuple[str, str]]:
    """The other models that the plan would newly share a host with: each one's name, and a host."""
    stages, standbys = _hosts(plan.rings)
    own_stages, own_standbys = _hosts(_rings(state, lineage))
    stages -= own_stages
    standbys -= own_stages | own_standbys
    found = {}
    for name, other in live(state).items():
        theirs, their_standbys = _hosts(_rings(state, other))
        # Models may have a standby in common, since it stands in for one host at a time.
        shared = (stages | standbys) & theirs | (stages - own_standbys) & their_standbys
        if other != lineage and shared:
            found[other] = name, min(shared)
    return found


def _rings(state: State, lineage: int) -> Iterator[Ring]:
    """Every ring that the model runs, is moving to, or would fall back to."""
    for ring in state.rings(lineage):
        old = ring.outgoing.ring if ring.outgoing else None
        yield from filter(None, (ring.ring, ring.incoming, old))
    for target in state.intents.get(lineage, Intent()).targets():
        yield from target.plan.rings


def _hosts(rings: Iterable[Ring]) -> tuple[set[str], set[str]]:
    stages: set[str] = set()
    standbys: set[str] = set()
    for ring in rings:
        stages.update(ring.hosts)
        standbys.update(ring.standby)
    return stages, standbys


def check_hosts(state: State, plan: Plan, lineage: int, cure: str) -> None:
    for name, host in neighbours(state, plan, lineage).values():
        raise RingserveError(f"model {name!r} uses host {host}: {cure}; nothing was changed")


def place(state: State, plan: Plan, *, beside: bool, replace: bool) -> int:
    """The lineage that a load of the plan joins, or 0 for a new model."""
    owners = live(state)
    lineage = owners.get(plan.name, 0)
    if replace and not lineage:
        others = set(neighbours(state, plan, 0) or owners.values())
        if len(others) > 1:
            found = listed("model", [name for name in owners if owners[name] in others])
            raise RingserveError(f"--replace could mean {found}; unload all but one of them first")
        lineage = next(iter(others), 0)
    if not beside:
        cure = "pass --beside to serve both there"
        cure += ", or unload that one" if lineage else ", or --replace to end that one"
        check_hosts(state, plan, lineage, cure)
    return lineage

"""Which model a request is about, and which hosts the models share."""

from ringserve.errors import RingserveError
from ringserve.loader.review import listed
from ringserve.loader.state import State
from ringserve.plan.schema import Plan
from ringserve.protocol.operator import Change

MAX_NOTE_CHARACTERS = 1000


def live(state: State) -> dict[str, int]:
    """The lineage of each name that is wanted or has stages, oldest first."""
    found: dict[str, int] = {}
    for load in sorted(state.live.values(), key=lambda load: load.lineage):
        found.setdefault(load.model, load.lineage)
    return found


def known(state: State) -> dict[str, int]:
    """Also the models that were unloaded, which `rollback` can bring back."""
    loads = sorted(state.recent.values(), key=lambda load: load.generation)
    ended = {load.model: load.lineage for load in loads if load.lineage in state.intents}
    in_use = live(state)
    return {name: key for name, key in ended.items() if key not in in_use.values()} | in_use


def chosen(state: State, name: str) -> int:
    """The lineage of the named model, or of the only one. It is 0 if there has been none."""
    names = known(state) if name else live(state) or known(state)
    if name and name not in names:
        there = f"; it has {', '.join(map(repr, names))}" if names else ""
        raise RingserveError(f"the cluster has no model {name!r}{there}")
    if not name and len(set(names.values())) > 1:
        raise RingserveError(f"name one of {listed('model', list(names))} with --model")
    return names[name] if name else next(iter(names.values()), 0)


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
    hosts = {host for ring in plan.rings for host in ring.hosts}
    hosts -= {host for ring in state.rings(lineage) for host in ring.hosts}
    found: dict[int, tuple[str, str]] = {}
    for ring in state.rings():
        if ring.lineage != lineage and (shared := hosts.intersection(ring.all_hosts)):
            found.setdefault(ring.lineage, (ring.model, min(shared)))
    return found


def check_hosts(state: State, plan: Plan, lineage: int, cure: str) -> None:
    # Safeguard: a model shares a host only if the operator says so
    for name, host in neighbours(state, plan, lineage).values():
        raise RingserveError(f"model {name!r} uses host {host}: {cure}; nothing was changed")


def place(state: State, plan: Plan, *, beside: bool, replace: bool) -> int:
    """The lineage that a load of the plan joins, or 0 for a new model."""
    names = live(state)
    lineage = names.get(plan.name, 0)
    if replace and not lineage:
        others = set(neighbours(state, plan, 0) or names.values())
        if len(others) > 1:
            found = listed("model", [name for name in names if names[name] in others])
            raise RingserveError(f"--replace could mean {found}; unload all but one of them first")
        lineage = next(iter(others), 0)
    if not beside:
        cure = "pass --beside to serve both there"
        cure += ", or unload that one" if lineage else ", or --replace to end that one"
        check_hosts(state, plan, lineage, cure)
    return lineage

"""Which weights and rings the operator has in service, and which came before them.

A load has *taken over* once it gets all new requests. That is long before it is complete, which
takes the old generation's last answer. The newest load that has taken over is the *standing* one.

A default is chosen only if the journal can tell what the operator wants. Weights that were rolled
back or unloaded never are.
"""

from msgspec.structs import replace

from ringserve.errors import RingserveError
from ringserve.loader.review import Review
from ringserve.loader.state import LiveLoad, LiveRing, State
from ringserve.plan.schema import Plan, Ring
from ringserve.protocol.control import RingState


def standing(state: State, before: int = 0) -> LiveLoad | None:
    loads = (each for each in state.kept() if not before or each.generation < before)
    return next((each for each in loads if each.took_over), None)


def may_be_replaced(state: State, load: LiveLoad, later: LiveLoad | None) -> bool:
    """Whether a load may have taken over between the two without the journal's knowing."""
    return load.generation < state.rollback < (later.generation if later else state.next_generation)


def is_displaced(state: State, load: LiveLoad) -> bool:
    """Whether a ring that served has left service. A load can be stopped without that."""
    unknown = (name for name in load.ring_names if name not in load.rings)
    return (
        not load.within(RingState.SERVING)
        or any(ring.served and ring.state >= RingState.DRAINING for ring in load.planned())
        or any((load.generation, name) in state.tombstones.rings for name in unknown)
    )


def previous(review: Review) -> int:
    """The generation that a rollback loads by default, or 0 if none came before."""
    state = review.state
    newest = state.newest
    if newest and newest.load.rolls_back and not state.stopped(newest):
        return newest.load.rolls_back  # What came before a rollback is what it undid.
    current = standing(state)
    if current is None:
        return 0
    if state.recoveries and current.generation <= state.recoveries[-1].at:
        raise _unclear("the store was recovered since the last load")
    last = next(state.kept())
    # A failed rollback that changed nothing does not make the number that it named the default.
    repeats = last is current or last.load.rolls_back == current.generation
    if last.load.rolls_back and last.failed and not last.unloaded and repeats:
        return _target(state, last)
    if _is_being_replaced(state, current):
        rollback = state.load(current.rejected_by)
        if rollback and not current.spared:
            return _target(state, rollback)
        if current.unloaded:
            raise _unclear(f"generation {current.generation} served last, but was unloaded")
        return _unless_rejected(state, current)
    if current.load.rolls_back:
        if current.unloaded or not (current.failed or current.within(RingState.SERVING)):
            raise _unclear(f"generation {current.generation} was a rollback, and was unloaded")
        return current.load.rolls_back
    earlier = standing(state, before=current.generation)
    if earlier and may_be_replaced(state, earlier, current):
        raise _unclear(f"the journal may lack the load before generation {current.generation}")
    return _unless_rejected(state, earlier) if earlier else 0


def _is_being_replaced(state: State, current: LiveLoad) -> bool:
    """Whether there is a later load to undo: one under way, or one that has left its mark."""
    later = [each for each in state.kept() if each.generation > current.generation]
    live = [each for each in later if each.generation in state.live]
    if any(each.within(RingState.SERVING) or not state.stopped(each) for each in live):
        return True
    displaced = is_displaced(state, current) and not current.dropped
    return displaced and any(not each.held for each in later)


def _target(state: State, rollback: LiveLoad) -> int:
    target = state.load(rollback.load.rolls_back)
    if target and target.unloaded:
        raise _unclear(f"generation {target.generation} was to come back, but was unloaded")
    return rollback.load.rolls_back


def _unless_rejected(state: State, load: LiveLoad) -> int:
    if load.rejected_by or load.dropped:
        fate = "rolled back" if load.rejected_by else "unloaded"
        raise _unclear(f"generation {load.generation} served before this one, but was {fate}")
    # An end with no drain and no successor may be an unload whose record a restore has lost.
    if load.retired_serving and all(each.load.follows != load.generation for each in state.kept()):
        raise _unclear(f"generation {load.generation} served before, but may have been unloaded")
    return load.generation


def _unclear(why: str) -> RingserveError:
    return RingserveError(
        f"{why}; name a generation from `ringserve history`, or load the plan from its file"
    )


def today(state: State) -> tuple[LiveLoad, Plan] | None:
    """The rings that are in service, each as it is placed now, and the newest load among them.

    A ring that has never served is left out, since its hosts may be why a rollback is wanted.
    """
    whole = (each for each in state.kept() if each.took_over and not each.in_part)
    newest = next(whole, None) or state.newest or next(state.kept(), None)
    if newest is None:
        return None
    rings = {ring.name: ring for ring in in_service(state, newest)}
    for live in reversed(list(state.kept())):
        serving = tuple(ring.ring for ring in live.within(RingState.SERVING))
        if live.in_part:
            serving = in_service(state, live)
        if serving and live.generation > newest.generation and not live.held:
            taken = {host for ring in serving for host in ring.hosts}
            staying = {r.id.ring for r in state.rings() if r.state == RingState.SERVING}
            rings = {n: r for n, r in rings.items() if n in staying or taken.isdisjoint(r.hosts)}
            rings |= {ring.name: ring for ring in serving}
            newest = live
    return newest, replace(newest.load.plan, rings=tuple(rings.values()))


def before_amendment(load: LiveLoad) -> list[LiveRing]:
    """The rings that served last, and those of the plan that the load completed without."""
    completed = load.completion.ring_names if load.completion else ()
    names = load.served_last | set(completed).intersection(load.ring_names)
    return [ring for name, ring in load.rings.items() if name in names]


def _making_room(state: State, load: LiveLoad, others: list[LiveRing]) -> list[LiveRing]:
    """Rings that an amendment's swap has stopped for others, which have yet to serve.

    One that has gone counts only if nothing else would answer: its hosts may be what is wrong.
    It also counts while a rollback that has it is under way, so that a repeated one joins that.
    """
    awaited = {host for ring in load.planned() if not ring.served for host in ring.hosts}
    taken = {host for r in others if r.id.ring not in load.served_last for host in r.hosts}
    nothing_else = all(map(state.rests, others))
    rollbacks = (each for each in state.live.values() if each.load.rolls_back)
    later = (each for each in rollbacks if each.generation > load.generation)
    kept = {name for each in later if not state.stopped(each) for name in each.ring_names}
    return [
        ring
        for name, ring in load.rings.items()
        if name in load.served_last and name not in load.ring_names
        if ring.state >= RingState.DRAINING
        if ring.state == RingState.DRAINING or nothing_else or name in kept
        if not awaited.isdisjoint(ring.hosts) and taken.isdisjoint(ring.hosts)
    ]


def in_service(state: State, load: LiveLoad) -> tuple[Ring, ...]:
    """The rings that the load has, or had last, on the hosts that do their work now."""
    whole = load.completion.plan.rings if load.completion else load.load.plan.rings
    names = set() if load.in_part else {ring.name for ring in whole}
    rings = [ring for ring in load.planned() if ring.served or ring.id.ring in names]
    rings += (r for r in load.within(RingState.SERVING) if r.id.ring not in load.ring_names)
    rings += _making_room(state, load, rings)
    if load.restores == load.generation:  # An amendment failed, so its removals are undone.
        rings = before_amendment(load)
    # A retired ring has missed the moves since. One within this load is another ring's.
    own = {host for ring in rings for host in ring.hosts}
    missed = {old: new for old, new in state.replaced.items() if new not in own}
    placed = (
        ring.ring.placed_on([missed.get(host, host) for host in ring.ring.stage_hosts])
        if ring.state == RingState.RETIRED
        else ring.ring
        for ring in rings
    )
    return tuple(placed) or whole

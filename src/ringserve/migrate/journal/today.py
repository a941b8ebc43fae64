"""Turns the state of an old journal into today's records."""

from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.loader.journal import live, records
from ringserve.loader.journal.intent import Intent, Target
from ringserve.migrate import runs
from ringserve.migrate.journal import fold, succession
from ringserve.migrate.journal.records import Ring, RingState
from ringserve.migrate.journal.wishes import wishes
from ringserve.protocol.control import Load
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.operator import Event, LoadRow
from ringserve.protocol.plan.schema import Plan

LINEAGE = 1
LOST_MARGIN = 1000
T = TypeVar("T")


def converted(kind: type[T], old: object, **fields: Any) -> T:
    """The other release's struct, from the fields of the same names."""
    return msgspec.convert(msgspec.to_builtins(old) | msgspec.to_builtins(fields), kind)


def imported(state: fold.State, unix_time: float) -> list[records.Record]:
    following = state.next_generation
    if state.lost:  # The old loader would have jumped at its next load.
        following = max(following + LOST_MARGIN, int(unix_time))
    past = {
        generation: live.PastLoad(converted(LoadRow, row), load_id)
        for generation, (row, load_id) in sorted(
            ({g: (row, 0) for g, row in state.recalled.items()} | state.past).items()
        )
    }
    leftovers: dict[str, frozenset[int]] = {}
    for host, generation in state.leftovers:
        leftovers[host] = leftovers.get(host, frozenset()) | {generation}
    events = tuple(converted(Event, event) for event in state.events)
    tombstones = converted(Tombstones, state.tombstones)
    return [
        records.NumbersRaised(state.highest_generation, following),
        *(
            records.NodeJoined(
                role, name, state.roster(role)[name], source=source,
            )
            for (role, name), source in state.sources.items()
        ),
        records.RunsNoted(tuple(runs.current(state.runs.values()))),
        records.Imported(standing(state), tombstones, past, leftovers, events),
    ]  # fmt: skip


def halt(state: fold.State, unix_time: float) -> Iterable[records.Record]:
    """Today's loader learns nothing from the nodes by itself, so an operator must finish that."""
    if state.doubted.isdisjoint(state.live) and not state.awaits_keys(unix_time):
        return ()
    why = "its store was lost or put back, and had not caught up before the upgrade"
    return records.Halted(why), records.Noted(Event(unix_time, "halt", detail=why))


def standing(state: fold.State) -> live.Standing:
    old = wishes(state)
    good = _settled(state, old.good) if old.good else None
    rolls_back = old.good and old.good.load.rolls_back and not old.good.took_over
    intent = Intent(
        want=_newest(state, old.want) if old.want else None,
        good=good,
        canary=_newest(state, old.canary) if old.canary else None,
        share=(old.canary and old.canary.load.share) or 0,
        previous=old.previous,
        layout=_settled(state, old.layout) if old.layout else None,
        rollback=good.generation if good and rolls_back else state.rollback,
        floor=state.rollback,
    )
    recalled = (fold.LiveLoad(load) for load in state.recalled_plans.values())
    loads = {load.generation: _load(state, load) for load in (*recalled, *state.kept()[::-1])}
    for target in intent.targets():
        load = loads[target.generation]
        load.load = replace(load.load, plan=target.plan)
    names = {loads[number].model for number in state.live or sorted(loads)[-1:]}
    return live.Standing(
        {LINEAGE: intent} if loads else {},
        tuple(loads[number] for number in state.live),
        tuple(load for number, load in sorted(loads.items()) if number not in state.live),
        tuple(_ring(state, ring) for ring in state.unsilenced.values()),
        state.resting_hosts,
        frozenset((name, ring) for name in names for ring in state.resting_rings),
        state.replaced,
        state.given_up,
        tuple(
            converted(live.Slowed, s, model=n)
            for n in sorted(names)
            for s in state.slowdowns.values()
        ),
    )


def _newest(state: fold.State, load: fold.LiveLoad) -> Target:
    """With its last amendment, unless it was stopped."""
    if state.stopped(load):
        return _settled(state, load)
    return _target(state, load, load.load.plan.rings)


def _settled(state: fold.State, load: fold.LiveLoad) -> Target:
    """With the rings that it last had whole, or those of a stopped load that came to serve."""
    plan = load.completion.plan if load.completion else load.load.plan
    if load.completion and load.completion.ring_names == load.ring_names:
        plan = load.load.plan
    served = [ring.ring for ring in load.planned() if ring.served]
    return _target(state, load, served if load.in_part else plan.rings)


def _target(state: fold.State, load: fold.LiveLoad, rings: Iterable[Ring]) -> Target:
    rings = [load.rings[ring.name].ring if ring.name in load.rings else ring for ring in rings]
    own = {host for ring in rings for host in ring.hosts}
    missed = {old: new for old, new in state.replaced.items() if new not in own}
    placed, written = [], []
    for ring in rings:
        kept = load.rings.get(ring.name)
        written.append(ring.placed_on(kept.first_hosts) if kept else ring)
        if kept and kept.state == RingState.RETIRED and load is succession.standing(state):
            ring = ring.placed_on([missed.get(host, host) for host in ring.stage_hosts])
        placed.append(ring)
    first = load.load
    while first.rolls_back and (earlier := state.load(first.rolls_back)):
        first = earlier.load
    plans = (converted(Plan, load.load.plan, rings=each) for each in (placed, written))
    return Target(load.generation, first.rolls_back or first.generation, *plans)


def _load(state: fold.State, load: fold.LiveLoad) -> live.LiveLoad:
    return live.LiveLoad(
        converted(Load, load.load),
        _settled(state, load),
        LINEAGE,
        rings={name: _ring(state, ring) for name, ring in load.rings.items()},
        was_held=load.was_held,
        complete=load.completion is not None,
        failed=load.failed,
        outcome=load.outcome,
    )


def _ring(state: fold.State, ring: fold.LiveRing) -> live.LiveRing:
    number = ring.id.generation
    model = (
        state.live[number].load.plan.name if number in state.live else state.past[number][0].name
    )
    return converted(
        live.LiveRing,
        ring,
        hosts=ring.hosts,
        model=model,
        lineage=LINEAGE,
        idle=not ring.served or state.rests(ring),  # An upgrade has ended every request.
        outgoing=ring.outgoing and _ring(state, ring.outgoing),
    )

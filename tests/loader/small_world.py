"""Every state that the real reconciler and commands can reach on four hosts.

The nodes are a few facts, and time is any order of events: a ring starts, a drain ends, a deadline
passes, a host fails or returns, a standby takes over, an operator gives a command. After each
event the reconciler runs until it has no step, as in one commit. So a loader's crash between any
two commits is covered too.

`take` and `commands` stand in for `rollout.rollout` and `rollout.loads`, and are laxer: a command
is never refused or joined. All plans of one run have one `[reload]` table, and no stage that has
started crashes. The tests on `world.World` cover those, and `test_trainer_and_operator` has every
pair with `replace` and `wait`.

To go further than the tests do:

    python -m tests.loader.small_world STRATEGY COMMANDS FAULTS [DEAD_RINGS RINGS_AT_A_TIME]
"""

import sys
from collections import Counter
from functools import cache
from graphlib import TopologicalSorter
from typing import NamedTuple

from msgspec.structs import replace

from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.rollout.reconcile import (
    Add,
    Advance,
    FailCanary,
    FallBack,
    StartNext,
    reconcile,
)
from ringserve.loader.rollout.room import Room, Seen
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan import schema

WAITING, PLACING, SERVING, DRAINING, _ = RingState
STANDBY = "4"
LAYOUTS = [{"e": "1", "w": "2"}, {"n": "13", "w": "2"}, {"s": "12"}, {"e": "1", "x": "3"}]
"""Each ring's hosts, one character to a host."""
KINDS = (
    "load",
    "queue",
    "amend",
    "hold",
    "promote",
    "abort",
    "rollback",
    "unload",
    "deadline",
    "leaves",
)


class NoSettings(dict):
    def __hash__(self):
        return 0


class Ring(NamedTuple):
    generation: int
    name: str
    state: RingState
    hosts: tuple[str, ...]
    release: int
    held: bool = False
    started: bool = False


class World(NamedTuple):
    intent: Intent
    rings: frozenset[Ring]
    number: int
    commands: int
    faults: int
    down: frozenset[str] = frozenset()
    drained: frozenset[str] = frozenset()
    crashing: frozenset[int] = frozenset()
    """Releases that pass every check, and then do not start."""
    unreadable: frozenset[int] = frozenset()
    barred: frozenset[int] = frozenset()
    """Releases that the operator has rolled back or unloaded."""
    stands_in_for: str = ""
    previous: Target | None = None
    """What `intent.previous` names, which the real state keeps among its ended loads."""

    def is_up(self, ring):
        return self.down.isdisjoint(ring.hosts)

    def is_drained(self, ring):
        return not self.drained.isdisjoint(ring.hosts)

    def can_start(self, release):
        return release not in self.crashing and release not in self.unreadable

    def answers(self, ring):
        in_use = ring.state == SERVING and not ring.held and ring.generation >= self.intent.floor
        return in_use and self.is_up(ring) and not self.is_drained(ring)

    def put(self, old, new=()):
        return self._replace(rings=self.rings.difference(old).union(new))


@cache
def _seen(ring, up, drained):
    # A ring that returns within its generation has another internal name.
    name = ring.name + "~2" * (ring.state < DRAINING)
    at = RingId(ring.generation, 0, name)
    hosts, healthy = frozenset(ring.hosts), up and ring.started
    return Seen(at, hosts, ring.state, ring.held, drained, healthy, dead=not up, broken=not up)


def see(world):
    """Each ring by how the reconciler sees it."""
    return {_seen(r, world.is_up(r), world.is_drained(r)): r for r in sorted(world.rings)}


class Checks:
    """With `late`, whatever is being waited for has met its deadline."""

    def __init__(self, world, rings, late):
        self.world, self.rings, self.late = world, rings, late
        self.refused = set()

    def _answer(self, seen, passes):
        if not passes:
            self.refused.add(seen)
        return passes

    def verified(self, seen):
        return self._answer(
            seen, not seen.dead and self.rings[seen].release not in self.world.unreadable
        )

    def cleared(self, seen):
        return True

    def proven(self, seen):
        return self._answer(seen, seen.healthy)

    def stuck(self, seen, why):
        self.refused.add(seen)

    def switched_off(self):
        self.refused.add(None)

    def failed(self, ring=None):
        return self.late and (ring in self.refused if ring else bool(self.refused))


def has_stopped(world, target):
    standing = {ring[:2] for ring in world.rings if ring.state < DRAINING}
    return any((target.generation, name) not in standing for name in target.ring_names)


def reconciled(world, late=0):
    for _ in range(50):
        rings = see(world)
        wanted = (target.generation for target in world.intent.wanted())
        checks = {number: Checks(world, rings, number == late) for number in wanted}
        step = reconcile(world.intent, list(rings), checks)
        if step is None:
            return world
        if isinstance(step, StartNext):
            check_start(world, bool(late))
        after = take(world, step, rings)
        check_step(world, after, step, rings)
        known = filter(None, (world.previous, *world.intent.targets(), *after.intent.targets()))
        named = {target.generation: target for target in known}
        world = after._replace(previous=named.get(after.intent.previous))
    raise AssertionError("the reconciler's steps undo each other")


def take(world, step, rings):
    intent = world.intent
    match step:
        case Add():
            [target] = (t for t in intent.wanted() if t.generation == step.generation)
            rest = target.release, target is intent.canary
            added = [
                Ring(step.generation, r.name, WAITING, r.stage_hosts, *rest) for r in step.rings
            ]
            return world.put((), added)
        case Advance():
            old = [rings[seen] for seen in step.rings]
            kept = (r for r in old if step.state != DRAINING or r.state == SERVING)
            return world.put(old, [ring._replace(state=step.state) for ring in kept])
        case FallBack():
            number = world.number if step.renumber else intent.good.generation if intent.good else 0
            disturbed = step.disturbed or bool(intent.good and has_stopped(world, intent.good))
            intent = intents.fall_back(intent, number, disturbed=disturbed)
            return world._replace(intent=intent, number=world.number + step.renumber)
        case FailCanary():
            return world._replace(intent=intents.fail_canary(intent))
        case StartNext():
            return world._replace(intent=intents.load(intent, step.target))
    return world._replace(intent=step)


def check_step(before, after, step, rings):
    assert after.intent.floor >= before.intent.floor, "the floor falls"
    if before.intent.pending and after.intent.good == before.intent.want and before.intent.good:
        check_settling(before)
    if not isinstance(step, Advance):
        return
    moved = [rings[seen] for seen in step.rings]
    if step.state in (PLACING, SERVING):
        assert before.barred.isdisjoint(ring.release for ring in moved), "rejected weights start"
    if step.state == SERVING:
        assert all(ring.started and before.is_up(ring) for ring in moved), "an unproven ring serves"
    in_service = [r for r in moved if r.state == SERVING and not (r.held or before.is_drained(r))]
    stopped = [ring for ring in in_service if ring.generation >= before.intent.floor]
    if step.state == DRAINING and stopped:
        check_stop(before, after, stopped)


def new_rings(world):
    """The wanted load's rings, but for those that an amendment keeps."""
    want, good = world.intent.want, world.intent.good
    amends = world.intent.pending and good and good.generation == want.generation
    names = set(want.ring_names).difference(good.ring_names if amends else ())
    own = (r for r in world.rings if r.generation == want.generation and r.state < DRAINING)
    return [ring for ring in own if ring.name in names]


def check_start(world, is_late):
    """A queued load takes the place of nothing that could still come to serve."""
    want = world.intent.want
    coming = [r for r in new_rings(world) if r.state < SERVING] if want else []
    coming = [ring for ring in coming if not world.is_drained(ring)]
    assert not world.intent.pending, "a queued load supersedes the one before it"
    assert not coming or is_late or not all(map(world.is_up, coming)), "it cancels a way back"


def check_settling(world):
    """The way back is given up only for a change whose rings answer."""
    out = [r for r in new_rings(world) if not (world.answers(r) or world.is_drained(r))]
    assert not any(map(world.is_up, out)), "a change settles before its rings answer"
    assert len(out) <= world.intent.want.plan.reload.dead_rings, "it settles with too many dead"


def check_stop(before, after, stopped):
    """A ring in service stops only for a successor that answers, or has a fair chance to."""
    want = before.intent.want
    assert want, "a ring stops with nothing to follow it"
    own = [r for r in before.rings if r.generation == want.generation and r.state < DRAINING]
    own = [ring for ring in own if ring.name in want.ring_names]
    spared = want.plan.reload.dead_rings

    def share(one, other):
        return not set(one.hosts).isdisjoint(other.hosts)

    def is_succeeded(old):
        return any(before.answers(r) and (r.name == old.name or share(r, old)) for r in own)

    out = [ring for ring in own if not (before.answers(ring) or before.is_drained(ring))]
    dead = sum(not before.is_up(ring) for ring in out)
    required = [ring for ring in new_rings(before) if ring in out]
    is_whole = len(required) <= spared and not any(map(before.is_up, required))
    if (is_whole and any(map(before.answers, own))) or all(map(is_succeeded, stopped)):
        return
    heirs = [r for r in own if r.state == WAITING and all(share(r, old) for old in stopped)]
    heirs = [ring for ring in heirs if not before.is_drained(ring)]
    assert heirs, "a ring in service stops for one that is drained, or for none"
    assert any(map(before.is_up, heirs)), "a ring stops for one that cannot be reached"
    assert want.release not in before.unreadable, "a ring stops for weights that cannot be read"
    if any(map(before.answers, stopped)):
        covers = [ring for ring in before.rings if before.answers(ring) and ring not in own]
        empty = [r for r in out if r.state != WAITING or not any(share(r, c) for c in covers)]
        width = want.plan.reload.rings_at_a_time if before.intent.pending or want.swaps else 0
        assert not width or len(empty) - min(spared, dead) < width, "too many rings are out"
        broken = [ring for ring in required if ring.state == SERVING]
        assert not before.intent.pending or len(broken) <= spared, "a ring stops in vain"
        assert want.swaps or any(map(after.answers, after.rings)), "an overlap stops the last ring"


def check_state(world):
    intent = world.intent
    wanted = {(t.generation, ring.name): ring for t in intent.wanted() for ring in t.plan.rings}
    for ring in world.rings:
        planned = wanted.get((ring.generation, ring.name))
        assert not planned or ring.state == DRAINING or planned.stage_hosts == ring.hosts
        assert ring.generation >= intent.floor or ring.state == DRAINING, "a rejected ring serves"
        in_service = ring.state == SERVING and not (ring.held or world.is_drained(ring))
        is_rollback = ring.generation >= intent.rollback and in_service
        assert not is_rollback or intent.floor == intent.rollback, "a rollback shares its requests"


def check_room(before, after, swaps):
    """No start or move leaves a host with more generations than it can hold."""

    def running(world):
        return {(*r[:2], host) for r in world.rings if r.state.has_stages for host in r.hosts}

    for *_, host in running(after) - running(before):
        there = [ring for ring in after.rings if ring.state.has_stages and host in ring.hosts]
        count = len({ring.generation for ring in there})
        is_rollback = any(ring.generation == after.intent.rollback for ring in there)
        assert (len(there) == 1) if swaps else (count <= 2 + is_rollback), f"{host} is overfull"


def check_rest(world):
    """Nothing more happens unless a person or a machine does something."""
    want, good = world.intent.want, world.intent.good
    assert not world.intent.pending, "a change neither settles nor fails"
    assert not world.intent.queued, "a queued load never starts"
    assert not world.intent.canary_before, "a canary's amendment neither settles nor fails"
    if good and world.can_start(good.release) and not any(map(world.answers, world.rings)):
        could = [r for r in good.plan.rings if world.is_up(r) and not world.is_drained(r)]
        assert not could, "nothing answers, though a good ring could"
    if want and not (world.down or world.drained) and world.can_start(want.release):
        names = {(want.generation, name) for name in want.ring_names}
        unheld = {ring for ring in world.rings if not ring.held}
        assert {ring[:2] for ring in unheld} == names, "the rings are not the plan's"
        assert all(ring.state == SERVING for ring in unheld), "a ring of the plan does not serve"


def progress(world):
    """What happens by itself, in any order."""
    for ring in sorted(world.rings):
        can_start = world.is_up(ring) and world.can_start(ring.release)
        if ring.state == PLACING and can_start and not ring.started:
            yield f"{ring} starts", reconciled(world.put([ring], [ring._replace(started=True)]))
        if ring.state == DRAINING:
            yield f"{ring} is empty", reconciled(world.put([ring]))
    for target in world.intent.wanted():
        if (late := reconciled(world, target.generation)) != world:
            yield f"generation {target.generation} meets a deadline", late


def takeovers(world):
    """The standby stands in for one host at a time, and may be slow to."""
    rings = see(world)
    for seen, ring in rings.items():
        lost = world.down.intersection(ring.hosts)
        if len(lost) != 1 or STANDBY in ring.hosts or ring.held:
            continue
        [old] = lost
        is_free = world.stands_in_for in ("", old)
        if is_free and Room(world.intent, rings).fits_moved(seen, old, STANDBY):
            yield (
                f"{ring} leaves {old}",
                move(world._replace(stands_in_for=old), ring, {old: STANDBY}),
            )


def move(world, ring, left):
    world = world.put([ring], [ring._replace(hosts=tuple(left.get(h, h) for h in ring.hosts))])

    def moved(target):
        own = (r for r in world.rings if r.generation == target.generation and r.state < DRAINING)
        return intents.moved(target, {r.name: r.hosts for r in own}, left)

    return world._replace(intent=intents.edit(world.intent, moved))


@cache
def plan(layout, reload):
    rings = tuple(
        schema.Ring(name, tuple(schema.Stage(host, at, at) for at, host in enumerate(hosts)))
        for name, hosts in LAYOUTS[layout].items()
    )
    return schema.Plan("m", "", rings, reload, settings=NoSettings())


def commands(world, reload):
    intent, number = world.intent, world.number
    counted = world._replace(number=number + 1)
    for layout in range(len(LAYOUTS)):
        new = plan(layout, reload)
        loaded = counted._replace(intent=intents.load(intent, Target(number, number, new, new)))
        yield f"load {layout}", loaded
        yield f"load {layout}, which crashes", loaded._replace(crashing=world.crashing | {number})
        yield f"load {layout}, unreadable", loaded._replace(unreadable=world.unreadable | {number})
        if layout == 0:
            queued = intents.load_next(intent, Target(number, number, new, new))
            yield "queue", counted._replace(intent=queued)
        if intent.newest:
            own = [r for r in world.rings if r.generation == intent.newest.generation]
            serves = any(ring.state == SERVING for ring in own)
            running = {ring.name: ring.hosts for ring in own if ring.state < DRAINING}
            rings = tuple(r.placed_on(running.get(r.name, r.stage_hosts)) for r in new.rings)
            amended = intents.amend(intent, replace(new, rings=rings), new, serves=serves)
            yield f"amend to {layout}", world._replace(intent=amended)
        if reload.strategy == "overlap" and layout in (0, 2) and is_at_rest(world):
            held = intents.hold(intent, Target(number, number, new, new), 0.1)
            yield f"hold {layout}", counted._replace(intent=held)
    if canary := intent.canary:
        own = [ring for ring in world.rings if ring.generation == canary.generation]
        promoted = world.put(own, [ring._replace(held=False) for ring in own])
        yield "promote", promoted._replace(intent=intents.promote(intent))
        yield "abort", world._replace(intent=intents.abort(intent))
    yield from rollbacks(counted)
    for generation in {
        *(r.generation for r in world.rings),
        *(t.generation for t in intent.targets()),
    }:
        after = intents.unload(intent, generation)
        gone = {t.release for t in intent.targets() if t.generation == generation}
        gone -= {t.release for t in intent.targets() if t.generation != generation}
        unloaded = world.put(ring for ring in world.rings if ring.generation == generation)
        yield f"unload {generation}", unloaded._replace(intent=after, barred=world.barred | gone)
    yield "drain or undrain 1", world._replace(drained=world.drained ^ {"1"})


def rollbacks(world):
    intent = world.intent
    if not (generation := intents.way_back(intent)):
        return
    known = {t.generation: t for t in (world.previous, *intent.targets()) if t}
    assert generation in known, "the default of rollback is forgotten"
    earlier = known[generation]
    assert earlier.release not in world.barred, "rejected weights are the default of rollback"
    for old_hosts in False, True:
        target = intents.restored(intent, earlier, world.number - 1, old_hosts=old_hosts)
        after = intents.roll_back(intent, target)
        assert intents.way_back(after) == target.generation, "a repeated rollback goes further"
        barred = world.barred | {each.release for each in intent.targets()} - {target.release}
        name = "rollback" + " to the old hosts" * old_hosts
        yield name, world._replace(intent=after, barred=barred, previous=target)


def is_at_rest(world):
    """As `load --hold` waits for."""
    want = world.intent.want
    if not want or world.intent.pending or world.intent.queued:
        return False
    late = (r for r in world.rings if r.state < SERVING and not r.held)
    others = (r for r in world.rings if r.state == SERVING and not r.held)
    others = (r for r in others if r.generation != want.generation or r.name not in want.ring_names)
    return not any(world.is_up(r) and not world.is_drained(r) for r in late) and not any(
        not world.is_drained(ring) for ring in others
    )


def events(world, reload):
    for name, after in commands(world, reload) if world.commands else ():
        yield name, after._replace(commands=world.commands - 1)
    for host in sorted(world.down):
        yield f"{host} returns", world._replace(down=world.down - {host})
    yield from takeovers(world)
    hurt = world._replace(faults=world.faults - 1)
    for host in sorted(set("123") - world.down) if world.faults else ():
        yield f"{host} fails", hurt._replace(down=world.down | {host})
    if world.faults and (good := world.intent.good) and world.can_start(good.release):
        yield "the good weights spoil", hurt._replace(crashing=world.crashing | {good.release})


def explore(reload, commands, faults):
    """Check every state. Return how many there are, and how many each kind of event led to."""
    layout = plan(0, reload)
    previous, now = Target(1, 1, layout, layout), Target(2, 2, layout, layout)
    rings = frozenset(Ring(2, r.name, SERVING, r.stage_hosts, 2, False, True) for r in layout.rings)
    start = World(Intent(now, now, previous=1, layout=now), rings, 3, commands, faults)
    start = start._replace(previous=previous)
    numbers, worlds, parents = {start: 0}, [start], [None]
    follows, reached = {}, Counter()
    for index, world in enumerate(worlds):
        name = ""
        try:
            check_state(world)
            own = list(progress(world))
            if not own:
                check_rest(world)
            others = []
            for name, after in events(world, reload):
                others.append((name, reconciled(after)))
            for name, after in own + others:
                check_room(world, after, reload.strategy == "swap")
                if numbers.setdefault(after, len(worlds)) == len(worlds):
                    worlds.append(after)
                    parents.append((index, name))
                    reached.update(kind for kind in KINDS if kind in name)
        except AssertionError as error:
            raise AssertionError(
                f"{error}, after:\n{story(parents, index)}\n{name}\n{world}"
            ) from None
        follows[index] = [numbers[after] for _, after in own]
    TopologicalSorter(follows).prepare()  # With no cycle, the reconciler always comes to rest.
    return len(worlds), reached


def story(parents, index):
    names = []
    while parents[index]:
        index, name = parents[index]
        names.append(name)
    return "\n".join(reversed(names))


if __name__ == "__main__":
    strategy, *numbers = sys.argv[1:]
    most_commands, most_faults, dead_rings, at_a_time = [*map(int, numbers), 0, 1][:4]
    settings = schema.Reload(strategy, rings_at_a_time=at_a_time, dead_rings=dead_rings)
    print(*sys.argv[1:], explore(settings, most_commands, most_faults))

"""The operator's requests that save, change or end a load.

Each review runs an open request's handler again until it answers, and the operator repeats the
request after a crash. So a handler first looks whether its change has been made already.
"""

import zlib

from msgspec import msgpack
from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.errors import RingserveError
from ringserve.loader import placements, preflight, records, succession, trials
from ringserve.loader.review import Review, listed, placement_s
from ringserve.loader.state import UNLOADED, LiveLoad, State
from ringserve.plan.diff import same_model
from ringserve.plan.schema import Plan
from ringserve.protocol import operator
from ringserve.protocol.control import Load, RingState
from ringserve.protocol.operator import Change, Event, Progress, Saved, Unloaded

MAX_LIVE_LOADS = 16
MAX_PLANS_BYTES = 14 << 20
"""A gateway's assignment has every live plan, and its seal too. A message has at most 16 MiB."""
UNLOAD_WAIT_S = 4.0
CLOCK_LEAD_S = 2.0
LARGEST = 2**53
"""The limit of generations. They stay exact in any JSON reader."""


def note(
    review: Review, change: Change, action: str, generation: int | None, detail: str = ""
) -> None:
    event = Event(review.journal.unix_time, action, generation, detail, change.by, change.reason)
    review.journal.write(records.Noted(event))


def save(review: Review, request: operator.Save) -> Saved | Progress:
    state = review.state
    ids = {live.load.load_id: generation for generation, live in state.live.items()}
    ids |= {past.load_id: generation for generation, past in state.past.items()}
    # Safeguard: a repeated save makes one load
    if request.load_id in ids:
        return Saved(ids[request.load_id])
    plan, notes = placements.reconcile(review, request.plan)
    newest = state.newest
    if newest and _repeats(state, request, plan, newest):
        # The request that saved the load passes its own guard, as long as it changes nothing.
        changes_share = newest.held and request.share not in (None, newest.load.share)
        if changes_share or request.if_generation != newest.load.follows:
            state.guard(request)
        _join(review, request, newest)
        return Saved(newest.generation, joined=True)
    state.guard(request)
    _check_room(state, plan, request.pin, request.share)
    _check_store(review)
    names = _names(request.plan)
    # Safeguard: numbers do not outrun the clock
    if 0 < state.next_generation - review.journal.unix_time < CLOCK_LEAD_S:
        # After a lost journal, numbers start at the time. Ahead of it, a second loss repeats them.
        return Progress("")
    generation = _number(review, request.at_least)
    for live in list(state.live.values()):
        # One that has taken over must still be whole if this load fails.
        if not live.took_over and not live.outcome and (live.held or request.share is None):
            _supersede(review, live, generation)
    load = Load(
        generation, request.load_id, plan, request.pin, share=request.share,
        saved_at=review.journal.unix_time, by=request.by, reason=request.reason,
        rolls_back=request.rolls_back, follows=newest.generation if newest else 0,
    )  # fmt: skip
    review.journal.write(records.LoadSaved(load, names))
    note(review, request, "load", generation, "; ".join((plan.model, *notes)))
    return Saved(generation, notes=notes, warnings=placements.stranded_answers(review, plan))


def _repeats(state: State, request: operator.Save, plan: Plan, newest: LiveLoad) -> bool:
    """Whether the request asks for what the newest load is already."""
    if state.stopped(newest):
        return False
    # Safeguard: a repeated rollback goes no further
    if request.rolls_back and request.rolls_back == newest.load.rolls_back:
        today = succession.today(state) if newest.took_over else None
        return _places(plan) in (_places(newest.load.plan), today and _places(today[1]))
    same_plan = _with_idle_standbys(newest.load.plan) == _with_idle_standbys(plan)
    return not request.force and same_plan and newest.load.pin == request.pin


def _places(plan: Plan) -> set[tuple[object, ...]]:
    rings = _with_idle_standbys(plan).rings
    return {(ring.name, ring.stage_hosts, frozenset(ring.standby)) for ring in rings}


def _with_idle_standbys(plan: Plan) -> Plan:
    """Failovers leave standbys in the list that have long been hosts of the ring."""
    rings = (
        replace(ring, standby=tuple(host for host in ring.standby if host not in ring.hosts))
        for ring in plan.rings
    )
    return replace(plan, rings=tuple(rings))


def _join(review: Review, request: operator.Save, newest: LiveLoad) -> None:
    if newest.held and request.share is None:
        raise _held_already(newest)
    if request.share is not None and not newest.was_held:
        raise RingserveError(
            f"generation {newest.generation} has this plan, and is not held: it is to take all "
            "traffic; roll back first, and then hold the plan"
        )
    if newest.held and request.share is not None:
        _set_share(review, request, newest, request.share)
    review.try_again(newest.generation)


def check_save(state: State, plan: Plan, pin: Pin) -> None:
    """Raise what a plain `Save` of the plan would, and change nothing."""
    request = operator.Save(0, plan, pin)
    if not state.newest or not _repeats(state, request, plan, state.newest):
        _check_room(state, plan, pin, None)
    elif state.newest.held:
        raise _held_already(state.newest)


def _held_already(live: LiveLoad) -> RingserveError:
    return RingserveError(f"this plan is held as generation {live.generation}; promote or abort it")


def _check_store(review: Review) -> None:
    if review.fleet.replica_lags:
        raise RingserveError(
            "nothing was saved, since a failover to PostgreSQL's replica could lose it; "
            "name the replica in synchronous_standby_names"
        )


def _check_room(state: State, plan: Plan, pin: Pin, share: float | None) -> None:
    """Refuse a new load that could not run beside the live ones."""
    if _checked(share) is not None:
        if plan.reload.strategy == "swap":
            raise RingserveError('a held load runs beside the old one: use strategy "overlap"')
        if not _serves_unheld(state):
            raise RingserveError("no load is serving, so there is none to hold this one beside")
        if plan.name not in (live.load.plan.name for live in state.live.values()):
            raise RingserveError("a held load shares a model's requests, so it must keep its name")
    if len(state.live) >= MAX_LIVE_LOADS:
        raise RingserveError(f"{MAX_LIVE_LOADS} generations are live already; unload one first")
    loads = [(live.load.plan, live.load.pin, live.completion) for live in state.live.values()]
    # The new plan is sent twice once it is complete, but the older ones have gone by then.
    for assigned in [*loads, (plan, pin)], [(plan, pin, plan)]:
        plain = msgpack.encode(assigned)
        large = 2 * len(plain) > MAX_PLANS_BYTES
        if large and len(plain) + len(zlib.compress(plain, 1)) > MAX_PLANS_BYTES:
            raise RingserveError(
                f"with the live ones, the plans would take over {MAX_PLANS_BYTES >> 20} MiB in a "
                "message; wait for a drain to end, or unload a generation"
            )


def _number(review: Review, at_least: int) -> int:
    state = review.state
    generation = max(state.next_generation, at_least)
    for first, last in state.tombstones.generations:
        # Safeguard: a retired number is skipped
        if first <= generation <= last:
            generation = last + 1
    if generation > LARGEST:
        raise RingserveError(f"generation {generation} is over the limit of {LARGEST}")
    return generation


def _supersede(review: Review, live: LiveLoad, by: int) -> None:
    review.journal.write(records.LoadStopped(live.generation, f"superseded by generation {by}"))
    if live.held and _serves_unheld(review.state):
        _withdraw(review, live)


def _serves_unheld(state: State) -> bool:
    return any(live.within(RingState.SERVING) for live in state.live.values() if not live.held)


def _withdraw(review: Review, live: LiveLoad) -> None:
    _revise(review, live, replace(live.load, share=0.0))
    review.journal.move(live.rings.values(), RingState.DRAINING)


def _checked(share: float | None) -> float | None:
    if share is not None and not 0 <= share <= 1:
        raise RingserveError(f"a share must be from 0 to 1, not {share}")
    return share


def _names(plan: Plan) -> tuple[str, ...]:
    names = {ring.name for ring in plan.rings}
    # A record that broke this would fail every replay.
    if not (0 < len(names) == len(plan.rings) and all(ring.stages for ring in plan.rings)):
        raise RingserveError("a plan needs rings, each with stages and a name of its own")
    return tuple(ring.name for ring in plan.rings)


def _revise(review: Review, live: LiveLoad, load: Load) -> None:
    names = live.ring_names if load.plan is live.load.plan else _names(load.plan)
    review.journal.revise(load, names)


def verify_folder(review: Review, request: operator.Amend, link: int) -> Progress | None:
    """Running stages read a model's new folder only when they next start, which is too late."""
    live = review.state.newest
    pin = request.pin
    if not live or live.load.plan.model == request.plan.model or not same_model(pin, live.load.pin):
        return None
    review.state.guard(request)
    plan, _ = placements.reconcile(review, request.plan)
    _check_amendment(review.state, live, plan, pin)
    findings = preflight.ask(review, link, plan, pin, weights=True)
    for host in sorted({host for ring in plan.rings for host in ring.standby}):
        if agent := review.fleet.agents.get(host):
            findings.add(agent, preflight.ask_standby(review, (link, "standby"), plan, pin, agent))
    overdue = review.waited("request", link) >= placement_s(plan, pin)
    if findings.error or (findings.obstacle and overdue):
        why = findings.error or findings.obstacle
        raise RingserveError(f"the model cannot move to {plan.model}: {why}; nothing was changed")
    return Progress(findings.obstacle) if findings.obstacle else None


def amend(review: Review, request: operator.Amend, begun: bool) -> Saved | Progress:
    state = review.state
    live = state.newest
    if not begun:
        state.guard(request)
    elif amended := state.changes.get(request.change_id):
        live = _live(state, amended)  # Another load may have come since.
    if live is None or state.stopped(live):
        raise RingserveError("no whole load is live to amend; load the plan instead")
    plan, notes = placements.reconcile(review, request.plan)
    kept = [(live.rings[ring.name], ring) for ring in plan.rings if ring.name in live.rings]
    moving = [(old, ring.stage_hosts) for old, ring in kept if old.ring.stages != ring.stages]
    changed = bool(moving)
    if not begun:
        _check_store(review)
        _check_amendment(state, live, plan, request.pin)
        for ring, hosts in moving:
            placements.check_new_hosts(review, ring, hosts)
        for ring, planned in kept:
            placements.check_no_other_move(ring, planned.stage_hosts)
        changed |= _amend_rings_and_settings(review, request, live, plan)
        for ring, hosts in moving:
            placements.begin(review, request, ring, hosts)
        review.try_again(live.generation)
    follows_moves = request.wait and (moving or begun)
    if follows_moves and (progress := placements.follow(review, [ring for ring, _ in moving])):
        return progress
    return Saved(live.generation, joined=not (changed or begun), notes=notes)


def _check_amendment(state: State, live: LiveLoad, plan: Plan, pin: Pin) -> None:
    old = live.load
    kept = (
        ("model name", plan.name == old.plan.name),
        ("back end's settings", plan.settings == old.plan.settings),
        # Safeguard: an amendment keeps the weights
        ("weights", same_model(pin, old.pin)),
        # An answer may run to the end of the context, and a resend must end at the same place.
        # Safeguard: an amendment keeps the context
        ("context_tokens", plan.limits.context_tokens == old.plan.limits.context_tokens),
        ("cache_rows of running stages", plan.limits.cache_rows == old.plan.limits.cache_rows),
    )
    for what, unchanged in kept:
        if not unchanged:
            raise RingserveError(f"an amendment cannot change the {what}; that takes a new load")
    if live.held and plan.reload.strategy == "swap":
        raise RingserveError('a held load runs beside the old one: use strategy "overlap"')
    for ring in plan.rings:
        running = live.rings.get(ring.name)
        if (live.generation, ring.name) in state.tombstones.rings or (
            running and running.state >= RingState.DRAINING
        ):
            raise RingserveError(
                f"ring {ring.name} was removed from generation {live.generation} for good; "
                "add it under another name"
            )
        # Safeguard: an amendment keeps a ring's slices
        if running and not running.ring.same_slices(ring):
            raise RingserveError(
                f"an amendment cannot change the stages of ring {ring.name}, but for their hosts; "
                "give the changed ring a new name, or make a new load"
            )


def _amend_rings_and_settings(review: Review, change: Change, live: LiveLoad, plan: Plan) -> bool:
    """Journal all that the plan changes but hosts, and say whether there was anything."""
    names = _names(plan)
    unmoved = tuple(
        ring.placed_on(live.rings[ring.name].ring.stage_hosts) if ring.name in live.rings else ring
        for ring in plan.rings
    )
    plan = replace(plan, rings=unmoved)
    if plan == live.load.plan:
        return False
    changes = []
    if added := [name for name in names if name not in live.ring_names]:
        changes.append(f"added {listed('ring', added)}")
    if removed := [name for name in live.ring_names if name not in names]:
        changes.append(f"removed {listed('ring', removed)}")
    _revise(review, live, replace(live.load, plan=plan))
    note(review, change, "amend", live.generation, ", ".join(changes) or "changed settings")
    return True


def _live(state: State, generation: int) -> LiveLoad:
    live = state.live.get(generation)
    if live is None or state.stopped(live):
        raise RingserveError(ending(state, generation))
    return live


def ending(state: State, generation: int) -> str:
    """Why a generation will not become, or stay, the one that serves."""
    if generation in state.live:
        row = state.live[generation].row()
    elif generation in state.past:
        row = state.past[generation].row
    else:
        return f"there is no generation {generation}"
    if row.state == "failed":
        return f"generation {generation} failed: {row.outcome}"
    return f"generation {generation} was {row.outcome or 'retired, wholly or in part'}"


def share(review: Review, request: operator.Share, begun: bool) -> Saved | Progress:
    live = _live(review.state, request.generation)
    if not begun:
        review.state.guard(request)
        if not live.held:
            raise RingserveError(f"generation {live.generation} is not held, so it has no share")
        _set_share(review, request, live, request.share)
    return review.routed(live.sequence) or Saved(live.generation)


def _set_share(review: Review, change: Change, live: LiveLoad, share: float) -> None:
    if live.load.share != _checked(share):
        _revise(review, live, replace(live.load, share=share))
        note(review, change, "share", live.generation, f"{share * 100:g}%")


def promote(review: Review, request: operator.Promote, link: int) -> Saved | Progress:
    review.state.guard(request)
    live = _live(review.state, request.generation)
    if live.held:
        # Safeguard: a canary is promoted only through gateways that it answers
        for ring in filter(review.fleet.healthy, live.within(RingState.SERVING)):
            verdict = trials.judge(review.fleet, ring)
            overdue = review.waited("request", link) >= placement_s(live.load.plan, live.load.pin)
            if verdict.problem and (verdict.final or overdue):
                raise RingserveError(f"{ring.id} stays held: {verdict.problem}")
            if verdict.problem:
                return Progress(f"{ring.id}: {verdict.problem}")
        _revise(review, live, replace(live.load, share=None))
        note(review, request, "promote", live.generation)
    review.try_again(live.generation)
    return Saved(live.generation)


def abort(review: Review, request: operator.Abort) -> Unloaded | Progress:
    state = review.state
    live = state.live.get(request.generation)
    if live is None:
        past = state.past.get(request.generation)
        if past is None or past.row.share is None:
            raise RingserveError(ending(state, request.generation))
        return _unloaded(review, request.generation)
    if not live.held:
        raise RingserveError(f"generation {live.generation} is not held; unload it, or roll back")
    if live.within(RingState.WAITING, RingState.SERVING):
        state.guard(request)
        if not live.outcome:
            review.journal.write(records.LoadStopped(live.generation, "aborted"))
        _withdraw(review, live)
        note(review, request, "abort", live.generation)
    return Progress(f"generation {live.generation} is draining")


def unload(review: Review, request: operator.Unload) -> Unloaded | Progress:
    """A number that the journal does not know is retired too: an absent node may be running it."""
    state = review.state
    generation = request.generation
    if not 1 <= generation <= LARGEST:
        raise RingserveError(f"a generation is a number from 1 to {LARGEST}")
    kept = state.load(generation)
    # One that has ended may still be what a restoration would load.
    if not state.tombstones.covers_generation(generation) or (kept and not kept.unloaded):
        state.guard(request)
        live = state.live.get(generation)
        if live and not live.failed:
            review.journal.write(records.LoadStopped(generation, UNLOADED))
        review.journal.retire_generations(generation, generation)
        note(review, request, "unload", generation)
    return _unloaded(review, generation)


def _unloaded(review: Review, generation: int) -> Unloaded | Progress:
    state = review.state
    fleet = review.fleet
    # Safeguard: unload names hosts that may know better
    unconfirmed = state.agents.keys() - fleet.caught_up
    # Safeguard: unload names hosts with leftovers
    unconfirmed.update(host for host, left in state.leftovers.items() if generation in left)
    for (retired, _), kept in state.unsilenced.items():
        if retired == generation:  # The machine that a name has left can confirm nothing.
            unconfirmed.update(kept.newcomers)
    if load := state.recent.get(generation):
        strays = (stray for ring in load.rings.values() for stray in ring.strays)
        lost_machines = {name for role, name in strays if role == "agent"}
    else:
        lost_machines = set()
    for host, agent in fleet.agents.items():
        if any(ring.generation == generation for ring, _ in agent.stages):
            unconfirmed.add(host)
    hosts = sorted(unconfirmed)
    if review.waited("unload", generation) < UNLOAD_WAIT_S:
        if stopping := [host for host in hosts if host in fleet.agents]:
            return Progress(f"waiting for {listed('host', stopping)} to stop their stages")
        if waiting := review.routed(state.retired_at):
            return waiting
    return Unloaded(generation, tuple(sorted(unconfirmed | lost_machines)))


def fetch(review: Review, request: operator.GetLoad) -> operator.Fetched:
    state = review.state
    if request.which == "newest":
        return operator.Fetched(state.newest.load if state.newest else None)
    if request.which == "today":
        today = succession.today(state)
        return operator.Fetched(replace(today[0].load, plan=today[1]) if today else None)
    kept = state.load(succession.previous(review) if request.which == "previous" else request.which)
    return operator.Fetched(kept.last_whole() if kept else None)

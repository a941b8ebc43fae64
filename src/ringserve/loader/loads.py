"""The operator's requests that save, change or end a load.

Each review runs an open request's handler again until it answers, and the operator repeats the
request after a crash. So a handler first looks whether its change has been made already.
"""

from msgspec.structs import replace

from ringserve.errors import RingserveError
from ringserve.loader import records
from ringserve.loader.merge import LARGEST, MARGIN, placeable
from ringserve.loader.review import Review, listed
from ringserve.loader.state import LiveLoad, State
from ringserve.plan.schema import Plan
from ringserve.protocol import operator
from ringserve.protocol.control import Completion, Load, RingState
from ringserve.protocol.operator import Change, Event, Progress, Saved, Unloaded

MAX_LIVE_LOADS = 16
MAX_NOTE_CHARACTERS = 1000
UNLOAD_WAIT_S = 4.0
CLOCK_LEAD_S = 2.0
LATECOMERS_S = 8.0
"""For so long after its start, a loader would rather wait for a node than jump its numbers."""


def guard(state: State, change: Change) -> None:
    newest = state.newest.generation if state.newest else 0
    if change.if_generation not in (None, newest):
        found = f"the newest live generation is {newest}" if newest else "no generation is live"
        raise RingserveError(f"{found}, not {change.if_generation}; nothing was changed")
    if max(len(change.by), len(change.reason)) > MAX_NOTE_CHARACTERS:
        raise RingserveError(f"a name or reason may have {MAX_NOTE_CHARACTERS} characters at most")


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
    guard(state, request)
    newest = state.newest
    same = newest and (newest.load.plan, newest.load.pin) == (request.plan, request.pin)
    if newest and same and not request.force and not state.stopped(newest):
        if newest.held and request.share is None:
            raise RingserveError(
                f"this plan is held as generation {newest.generation}; promote or abort it"
            )
        if newest.held and request.share != newest.load.share:
            _revise(review, newest, replace(newest.load, share=_checked(request.share)))
        review.try_again(newest.generation)
        return Saved(newest.generation, joined=True)
    if _checked(request.share) is not None:
        if request.plan.reload.strategy == "swap":
            raise RingserveError('a held load runs beside the old one: use strategy "overlap"')
        if not _serves_unheld(state):
            raise RingserveError("no load is serving, so there is none to hold this one beside")
        if request.plan.name not in (live.load.plan.name for live in state.live.values()):
            raise RingserveError("a held load shares a model's requests, so it must keep its name")
    if len(state.live) >= MAX_LIVE_LOADS:
        raise RingserveError(f"{MAX_LIVE_LOADS} generations are live already; unload one first")
    names = _names(request.plan)
    unheard = [name for role, name in state.nodes() if (role, name) not in review.fleet.heard]
    if unheard and review.now - review.started_at < LATECOMERS_S:
        return Progress(f"the loader has just started, and waits for {listed('node', unheard)}")
    # Safeguard: numbers do not outrun the clock
    if 0 < state.next_generation - review.journal.unix_time < CLOCK_LEAD_S:
        # After a lost journal, numbers start at the time. Ahead of it, a second loss repeats them.
        return Progress("")
    generation = _number(review, request.at_least, all_heard=not unheard)
    for live in list(state.live.values()):
        if not live.complete and not live.outcome and (live.held or request.share is None):
            _supersede(review, live, generation)
    load = Load(
        generation, request.load_id, request.plan, request.pin, share=request.share,
        saved_at=review.journal.unix_time, by=request.by, reason=request.reason,
    )  # fmt: skip
    review.journal.write(records.LoadSaved(load, names))
    note(review, request, "load", generation, request.plan.model)
    return Saved(generation)


def _number(review: Review, at_least: int, *, all_heard: bool) -> int:
    """Choose a generation that no node can have seen, even if this journal is an old copy."""
    state, heard = review.state, review.fleet.heard
    generation = max(state.next_generation, at_least)
    # Safeguard: numbers jump when a node is missing
    if not review.numbered and not all_heard:
        generation = max(generation, state.highest_generation + MARGIN)
    amnesia = state.highest_generation > 0 and state.agents and not any(heard.values())
    # Safeguard: numbers jump after a lost journal
    # Safeguard: numbers jump when every node has forgotten
    if state.lost or (amnesia and not review.numbered):
        generation = max(generation + MARGIN, int(review.journal.unix_time))
    for first, last in state.tombstones.generations:
        # Safeguard: a retired number is skipped
        if first <= generation <= last:
            generation = last + 1
    if generation > LARGEST:
        raise RingserveError(f"generation {generation} is over the limit of {LARGEST}")
    if state.lost:
        review.journal.write(records.NumbersRaised(state.highest_generation, generation))
    review.numbered = True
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
    if not placeable(plan):
        raise RingserveError("a plan needs rings, each with stages and a name of its own")
    return tuple(ring.name for ring in plan.rings)


def _revise(review: Review, live: LiveLoad, load: Load) -> None:
    names = live.ring_names if load.plan is live.load.plan else _names(load.plan)
    review.journal.write(records.LoadSaved(replace(load, revision=live.load.revision + 1), names))


def amend(review: Review, request: operator.Amend) -> Saved:
    state, plan = review.state, request.plan
    guard(state, request)
    live = next((live for live in reversed(state.live.values()) if not state.stopped(live)), None)
    if live is None or live is not state.newest:
        raise RingserveError("no whole load is live to amend; load the plan instead")
    old = live.load
    if (plan, request.pin) == (old.plan, old.pin):
        review.try_again(live.generation)
        return Saved(live.generation, joined=True)
    fixed = (
        ("model name", plan.name, old.plan.name),
        ("back end's settings", plan.settings, old.plan.settings),
        # Safeguard: an amendment keeps the weights
        ("weights", request.pin, old.pin),
        # An answer may run to the end of the context, and a resend must end at the same place.
        # Safeguard: an amendment keeps the context
        ("context_tokens", plan.limits.context_tokens, old.plan.limits.context_tokens),
        ("cache_rows of running stages", plan.limits.cache_rows, old.plan.limits.cache_rows),
    )
    for what, new, current in fixed:
        if new != current:
            raise RingserveError(f"an amendment cannot change the {what}; that takes a new load")
    if live.held and plan.reload.strategy == "swap":
        raise RingserveError('a held load runs beside the old one: use strategy "overlap"')
    for ring in plan.rings:
        kept = live.rings.get(ring.name)
        if (live.generation, ring.name) in state.tombstones.rings or (
            kept and kept.state >= RingState.DRAINING
        ):
            raise RingserveError(
                f"ring {ring.name} was removed from generation {live.generation} for good; "
                "add it under another name"
            )
        # Safeguard: an amendment keeps a ring's stages
        if kept and kept.ring != ring:
            raise RingserveError(
                f"an amendment cannot change the stages of ring {ring.name}; "
                "give the changed ring a new name, or make a new load"
            )
    added = [name for name in _names(plan) if name not in live.ring_names]
    removed = [name for name in live.ring_names if name not in _names(plan)]
    changes = [f"added {listed('ring', added)}"] * bool(added)
    changes += [f"removed {listed('ring', removed)}"] * bool(removed)
    _revise(review, live, replace(old, plan=plan))
    note(review, request, "amend", live.generation, ", ".join(changes) or "changed settings")
    review.try_again(live.generation)
    return Saved(live.generation)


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
        guard(review.state, request)
        if not live.held:
            raise RingserveError(f"generation {live.generation} is not held, so it has no share")
        if live.load.share != _checked(request.share):
            _revise(review, live, replace(live.load, share=request.share))
            note(review, request, "share", live.generation, f"{request.share * 100:g}%")
    return review.routed(live.sequence) or Saved(live.generation)


def promote(review: Review, request: operator.Promote) -> Saved:
    guard(review.state, request)
    live = _live(review.state, request.generation)
    if live.held:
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
        guard(state, request)
        if not live.outcome:
            review.journal.write(records.LoadStopped(live.generation, "aborted"))
        _withdraw(review, live)
        note(review, request, "abort", live.generation)
    return Progress(f"generation {live.generation} is draining")


def unload(review: Review, request: operator.Unload) -> Unloaded | Progress:
    """A number that the journal does not know is retired too: an absent node may be running it."""
    state, generation = review.state, request.generation
    if not 1 <= generation <= LARGEST:
        raise RingserveError(f"a generation is a number from 1 to {LARGEST}")
    if not state.tombstones.covers_generation(generation):
        guard(state, request)
        live = state.live.get(generation)
        if live and not live.failed:
            review.journal.write(records.LoadStopped(generation, "unloaded"))
        review.journal.retire_generations(generation, generation)
        note(review, request, "unload", generation)
    return _unloaded(review, generation)


def _unloaded(review: Review, generation: int) -> Unloaded | Progress:
    state, fleet = review.state, review.fleet
    # Safeguard: unload names hosts that may know better
    unconfirmed = state.agents.keys() - fleet.caught_up
    # Safeguard: unload names hosts with leftovers
    unconfirmed.update(host for host, left in state.leftovers.items() if generation in left)
    for (retired, _), kept in state.unsilenced.items():
        if retired == generation:  # The machine that a name has left can confirm nothing.
            unconfirmed.update(kept.moved_hosts)
    for host, agent in fleet.agents.items():
        if any(ring.generation == generation for ring, _ in agent.stages):
            unconfirmed.add(host)
    hosts = sorted(unconfirmed)
    if review.waited("unload", generation) < UNLOAD_WAIT_S:
        if stopping := [host for host in hosts if host in fleet.agents]:
            return Progress(f"waiting for {listed('host', stopping)} to stop their stages")
        if waiting := review.routed(state.retired_at):
            return waiting
    return Unloaded(generation, tuple(hosts))


def fetch(state: State, request: operator.GetLoad) -> operator.Fetched:
    if request.which == "newest":
        return operator.Fetched(state.newest.load if state.newest else None)
    generation = _previous(state) if request.which == "previous" else request.which
    kept = state.live.get(generation) or state.recent.get(generation)
    if kept is None:
        return operator.Fetched(None)
    last = kept.completion or Completion(kept.load.revision, kept.load.plan, kept.ring_names)
    described = {ring.name for ring in last.plan.rings}
    unknown = tuple(name for name in last.ring_names if name not in described)
    return operator.Fetched(replace(kept.load, plan=last.plan), unknown)


def _previous(state: State) -> int:
    current = state.newest.generation if state.newest else state.highest_generation + 1
    complete = [g for g, past in state.past.items() if past.row.complete]
    complete += [g for g, live in state.live.items() if live.complete]
    return max((g for g in complete if g < current), default=0)

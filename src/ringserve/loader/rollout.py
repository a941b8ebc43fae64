"""Carries out the reconciler's steps in the journal, and says how each wanted load stands."""

from dataclasses import dataclass
from random import Random
from typing import assert_never

from msgspec.structs import replace

from ringserve.backends.registry import renewed
from ringserve.loader import generations, models, moves, records, trials
from ringserve.loader import intent as intents
from ringserve.loader.checks import Checks, LoadChecks
from ringserve.loader.intent import Intent, Target
from ringserve.loader.live import LiveLoad, LiveRing
from ringserve.loader.reconcile import Add, Advance, DropCanary, FallBack, Step, reconcile
from ringserve.loader.retirement import unfenced_gateways, witnesses
from ringserve.loader.review import STOP_S, Review, listed
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.operator import Change, Settled


@dataclass(frozen=True)
class Outlook:
    """What to tell someone who waits for a load."""

    progress: str = ""
    error: str = ""
    settled: Settled | None = None


def advance(review: Review) -> dict[int, Outlook]:
    state = review.state
    outlooks: dict[int, Outlook] = {}
    for lineage in list(state.intents):
        if lineage not in state.intents or not any(state.intents[lineage].targets()):
            continue
        _renew(review, lineage)
        while True:
            intent = state.intents[lineage]
            checks = Checks(review, intent)
            step = reconcile(intent, list(map(review.see, state.rings(lineage))), checks)
            if step is None:
                break
            _take(review, lineage, step, checks)
        outlooks |= {number: _outlook(each) for number, each in checks.loads.items()}
    return outlooks


def _take(review: Review, lineage: int, step: Step, checks: Checks) -> None:
    journal, state = review.journal, review.state
    intent = state.intents[lineage]
    match step:
        case Add():
            live, retired = state.live[step.generation], state.tombstones.rings
            rings = tuple(replace(r, name=live.fresh_name(r.name, retired)) for r in step.rings)
            journal.write(records.RingsAdded(step.generation, rings))
        case Advance():
            found = [state.live[ring.generation].rings[ring.id.ring] for ring in step.rings]
            journal.move(found, step.state)
        case FallBack():
            _fall_back(review, lineage, step, checks)
        case DropCanary():
            assert intent.canary
            failed = intent.canary.generation
            journal.write(records.LoadStopped(failed, checks.loads[failed].error, failed=True))
            journal.intend(lineage, intents.abort(intent))
        case Intent():
            journal.intend(lineage, step)
        case _:
            assert_never(step)


def _fall_back(review: Review, lineage: int, step: FallBack, checks: Checks) -> None:
    journal = review.journal
    intent = review.state.intents[lineage]
    want, good = intent.want, intent.good
    number = good.generation if good else 0
    if good and step.renumber:
        why = f"generation {want.generation} failed" if want else "its successor was unloaded"
        number = _save_again(review, lineage, good, f"rollback to generation {number}: {why}")
    journal.intend(lineage, intents.fall_back(intent, number, disturbed=step.disturbed))
    if want:
        error, restores = checks.loads[want.generation].error, number * step.disturbed
        if want.generation == number:
            journal.write(records.AmendmentUndone(number, error, restores))
            generations.note(review, Change(by=BY_LOADER, reason=error), "amend", number, "undone")
        else:
            journal.write(records.LoadStopped(want.generation, error, True, restores))


def _renew(review: Review, lineage: int) -> None:
    """After an upgrade no node runs the earlier rules, so the same weights get a new generation."""
    state = review.state
    loads = [live for live in state.live.values() if live.lineage == lineage]
    outdated = [live for live in loads if renewed(live.load.pin) != live.load.pin]
    for live in outdated:
        if state.is_wanted(live):
            why = f"generation {live.generation} again, under this release's rules"
            number = _save_again(review, lineage, live.target, why, share=live.load.share)
            moved = intents.renumber(state.intents[lineage], live.generation, number)
            review.journal.intend(lineage, moved)
        review.journal.retire_generations(live.generation, live.generation)


def _save_again(
    review: Review, lineage: int, target: Target, why: str, share: float | None = None
) -> int:
    source = review.state.load(target.generation)
    assert source
    number = generations.next_number(review.state)
    load_id = Random(f"{source.load.load_id} {review.journal.term} {number}").randrange(1, 2**63)
    generations.save(
        review, Change(by=BY_LOADER, reason=why), lineage, replace(target, generation=number),
        load_id, renewed(source.load.pin), share=share, rolls_back=target.generation,
    )  # fmt: skip
    return number


def _outlook(checks: LoadChecks) -> Outlook:
    review, live = checks.review, checks.live
    state = review.state
    rings = live.planned()
    dead = [ring for ring in rings if review.see(ring).dead]
    alive = [ring for ring in rings if ring not in dead] or rings
    own = {ring.id for ring in rings}
    others = [ring for ring in state.rings(live.lineage) if ring.id not in own]
    others = [r for r in others if (r.id.generation == live.generation) or not live.held]
    others = [r for r in others if not (state.live[r.id.generation].held and _is_wanted(review, r))]
    drained = all(map(state.rests, rings))
    replaces = any(ring in others for ring in state.answering(live.lineage))
    if drained and (replaces or dead == rings):
        names = listed("ring", [ring.name for ring in rings])
        return Outlook(
            error=f"it has only {names}, drained for maintenance, and waits for `ringserve undrain`"
        )
    for ring in alive:
        if ring.state == RingState.SERVING and not review.fleet.healthy(ring):
            checks.unhealthy(ring)
        elif ring.state == RingState.SERVING and state.on_trial(ring) and not live.held:
            # A gateway may have joined, or lost its link, since the ring began to serve.
            if problem := trials.judge(review.fleet, ring).problem:
                checks.wait(problem, "trial", ring.id)
    if draining := [str(ring.id) for ring in others if ring.state == RingState.DRAINING]:
        more = f" and {len(draining) - 1} more" if len(draining) > 1 else ""
        checks.waits.append(f"draining {draining[0]}{more}")
    elif others:
        checks.waits.append(f"{others[0].id} stays until the new rings answer")
    served = [ring for ring in rings if ring.state == RingState.SERVING]
    if not served or (not live.held and any(ring not in served for ring in alive)):
        checks.waits.append("placing the next rings")
    if not (live.held or others or state.intent(live).pending) and served:
        _complete(checks)
    if behind := review.fleet.gateways_behind(max(live.sequence, *(r.sequence for r in rings))):
        checks.wait(f"waiting for {listed('gateway', behind)} to route to it", "routes")
    if checks.waits or checks.error:
        count = f"{len(served)} of {len(rings)} rings serve"
        return Outlook("; ".join([count, *checks.waits[:1]]), checks.error)
    missing = tuple(ring.name for ring in dead)
    unconfirmed = tuple(sorted(_hosts_with_leftovers(review, live)))
    notes = _notes(review, live)
    settled = Settled(live.generation, live.held, missing, unconfirmed, drained, notes)
    return Outlook(settled=settled)


def _is_wanted(review: Review, ring: LiveRing) -> bool:
    return review.state.is_wanted(review.state.live[ring.id.generation])


def _complete(checks: LoadChecks) -> None:
    """Once no other load of the model can answer, or has stages left on a host within reach."""
    review, live = checks.review, checks.live
    state = review.state
    # Whatever an absent node remembers from before this load must not come back with it.
    # Safeguard: a complete load retires all before it
    kept = [generation for generation in state.live if generation <= live.generation]
    for low, high in zip([0, *kept], kept if not live.complete else (), strict=False):
        review.journal.retire_generations(low + 1, high - 1)
    for (generation, _), ring in state.unsilenced.items():
        # Safeguard: a load completes once older rings are silenced
        if generation != live.generation and (
            ring.lineage == live.lineage or ring.model == live.model
        ):
            gateways = listed("gateway", unfenced_gateways(review, ring))
            why = f"{ring.id} is retired but may still answer: it needs word from {gateways}"
            if hosts := witnesses(ring):
                why += f", or from one of {listed('host', hosts)}"
            checks.wait(why, "silence")
            return
    stopping = [host for host in _hosts_with_leftovers(review, live) if host in review.fleet.agents]
    if stopping and review.waited(live.generation, "stop") < STOP_S:
        checks.waits.append(f"waiting for {listed('host', stopping)} to stop the old stages")
    elif not (live.complete or checks.waits):
        review.journal.write(records.LoadCompleted(live.generation))


def _hosts_with_leftovers(review: Review, live: LiveLoad) -> list[str]:
    state = review.state
    strangers = {n for name, n in models.live(state).items() if n != live.lineage}

    def is_own(generation: int) -> bool:
        load = state.load(generation)
        return load is None or load.lineage not in strangers

    return [host for host, left in state.leftovers.items() if any(map(is_own, left))]


def _notes(review: Review, live: LiveLoad) -> tuple[str, ...]:
    notes = []
    if not review.fleet.gateways:
        notes.append("no gateway is in contact, so no chat has been tried")
    for ring in live.planned():
        if ring.first_hosts != ring.ring.stage_hosts:
            moved = ring.ring.placed_on(ring.first_hosts).substitutions(ring.ring.stage_hosts)
            notes.append(f"stages of ring {ring.name} have moved {moves.described(moved)}")
    if checks := review.standby_checks.get(live.generation):
        if unchecked := review.fleet.silent(sorted(checks.idle)) + checks.verifying:
            notes.append(f"{listed('standby', unchecked)} has not verified the weights yet")
        for host, failure in (checks.failed_dials | checks.faults).items():
            notes.append(f"standby {host} could not take over: {failure}")
    return tuple(notes)

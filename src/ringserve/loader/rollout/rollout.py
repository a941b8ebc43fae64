"""Carries out the reconciler's steps in the journal."""

from collections.abc import Mapping
from random import Random
from typing import assert_never

from msgspec.structs import replace

from ringserve.backends.registry import renewed
from ringserve.loader.failover import placements
from ringserve.loader.journal import generations, records
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.review import Review
from ringserve.loader.rollout import following, ways_back
from ringserve.loader.rollout.checks import LoadChecks, has_stopped
from ringserve.loader.rollout.reconcile import (
    Add,
    Advance,
    FailCanary,
    FallBack,
    StartNext,
    Step,
    reconcile,
)
from ringserve.loader.status.outlook import Outlook, outlook
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.operator import Change
from ringserve.system.errors import RingserveError


def advance(review: Review) -> dict[int, Outlook]:
    state = review.state
    outlooks: dict[int, Outlook] = {}
    for lineage in list(state.intents):
        if lineage not in state.intents:  # Its last load has just been forgotten.
            continue
        _renew(review, lineage)
        while True:
            intent = state.intents.get(lineage, Intent())
            checks = {
                t.generation: LoadChecks(review, state.live[t.generation]) for t in intent.wanted()
            }
            step = reconcile(intent, list(map(review.see, state.rings(lineage))), checks)
            if step is None:
                break
            _take(review, lineage, step, checks)
        outlooks |= {number: outlook(each) for number, each in checks.items()}
        for each in checks.values():
            each.clear_other_obstacles()
    for number in state.live.keys() - outlooks.keys():
        for purpose in "load", "progress":
            review.deadlines(purpose, number).keep_only()
    return outlooks


def _take(review: Review, lineage: int, step: Step, checks: Mapping[int, LoadChecks]) -> None:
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
        case FailCanary():
            assert intent.canary
            failed = intent.canary.generation
            error = checks[failed].error
            if intent.canary_before:
                _note_undoing(review, failed, error)
            else:
                journal.write(records.LoadStopped(failed, error, failed=True))
            journal.intend(lineage, intents.fail_canary(intent))
        case StartNext():
            _start_next(review, lineage, step.target)
        case Intent():
            journal.intend(lineage, ways_back.after_outcome(state, intent, step))
        case _:
            assert_never(step)


def _start_next(review: Review, lineage: int, target: Target) -> None:
    """Start the queued load. Place it afresh, since the plan may have changed while it waited."""
    journal, intent = review.journal, review.state.intents[lineage]
    try:
        written = following.at_start(review.state, intent, target)
        plan, _ = placements.as_placed(review, lineage, written)
    except RingserveError as error:
        journal.write(records.LoadStopped(target.generation, str(error), failed=True))
        journal.intend(lineage, replace(intent, queued=None))
    else:
        journal.intend(lineage, intents.load(intent, replace(target, plan=plan, written=written)))


def _fall_back(
    review: Review, lineage: int, step: FallBack, checks: Mapping[int, LoadChecks]
) -> None:
    journal = review.journal
    intent = review.state.intents[lineage]
    want, good = intent.want, intent.good
    number = good.generation if good else 0
    disturbed = step.disturbed or bool(good and has_stopped(review.state, good))
    if good and step.renumber:
        why = f"generation {want.generation} failed" if want else "its successor was unloaded"
        number = _save_again(review, lineage, good, f"rollback to generation {number}: {why}")
    fallen = intents.fall_back(intent, number, disturbed=disturbed)
    journal.intend(lineage, ways_back.after_outcome(review.state, intent, fallen))
    if want:
        error = checks[want.generation].error
        restores = number if disturbed else 0
        if want.generation == number:
            _note_undoing(review, number, error, restores)
        else:
            journal.write(records.LoadStopped(want.generation, error, True, restores))


def _note_undoing(review: Review, generation: int, error: str, restores: int = 0) -> None:
    review.journal.write(records.AmendmentUndone(generation, error, restores))
    generations.note(review, Change(by=BY_LOADER, reason=error), "amend", generation, "undone")


def _renew(review: Review, lineage: int) -> None:
    """After an upgrade no node runs the earlier rules, so the same weights get a new generation."""
    state = review.state
    loads = [live for live in state.live.values() if live.lineage == lineage]
    outdated = [live for live in loads if renewed(live.load.pin) != live.load.pin]
    for live in outdated:
        if state.is_wanted(live) or state.is_queued(live):
            why = f"generation {live.generation} again, under this release's rules"
            number = _save_again(review, lineage, live.target, why, share=live.load.share)
            moved = intents.renumber(state.intents[lineage], live.generation, number)
            has_served = live.within(RingState.SERVING) or moved.renewed_canary == live.generation
            if live.held and has_served:
                moved = replace(moved, renewed_canary=number)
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
        label=source.load.label,
    )  # fmt: skip
    return number

"""The operator's requests that start, change or end a load. Each writes a new intent.

Each review runs an open request's handler again until it answers, and the operator repeats the
request after a crash. So a handler first looks whether its change has been made already.
"""

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.backends.registry import precision, renewed
from ringserve.loader import models
from ringserve.loader.failover import placements, standbys
from ringserve.loader.journal import generations, records
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.generations import LARGEST, note
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed, placement_s
from ringserve.loader.rollout import following, order, sameness, trials, ways_back
from ringserve.loader.rollout.checks import can_fail
from ringserve.protocol import operator
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import (
    MAX_LABEL_CHARACTERS,
    Change,
    Progress,
    Saved,
    Unloaded,
)
from ringserve.protocol.plan.diff import changed_limits, same_weights
from ringserve.protocol.plan.fit import check_fit
from ringserve.protocol.plan.parse import check_depth
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.values import PlanError
from ringserve.system.errors import RingserveError

UNLOADED = "unloaded"
UNLOAD_WAIT_S = 4.0
CLOCK_LEAD_S = 2.0
NO_SWAP_FOR_CANARIES = 'a held load runs beside the old one: use strategy "overlap"'


def save(review: Review, request: operator.Save) -> Saved | Progress:
    answer = _save(review, request)
    if isinstance(answer, Saved):
        is_new = not answer.joined
        review.private_urls.note(
            request.plan.model, request.private_url, answer.generation, is_new=is_new
        )
    return answer


def _save(review: Review, request: operator.Save) -> Saved | Progress:
    state = review.state
    # Safeguard: a repeated save makes one load
    if saved := saved_with(state, request.load_id):
        return Saved(saved)
    if joined := state.changes.get(request.change_id):
        return Saved(joined, joined=True)
    asked, request = request, following.at_save(state, request)
    may_repeat_a_move = sameness.is_moving_to(state, request.plan, request.pin)
    if following.awaits_moves(state, asked) or (may_repeat_a_move and not request.force):
        return Progress("waiting for the stages that are moving")
    lineage, plan, notes, same = examine(review, request)
    if same:
        return _join(review, request, same)
    models.guard(state, request, lineage)
    if not request.force and (undone := undoes(state, lineage, plan, request.share)):
        raise RingserveError(f"this load would {undone}; pass --force to do that")
    intent = state.intents.get(lineage) or ways_back.inherited(state, plan.name)
    order.check_save(review, intent, asked)
    if request.share is not None and (progress := _await_rest(review, lineage, request)):
        return progress
    if _is_ahead_of_the_clock(review):
        return Progress("")
    number = generations.next_number(state, request.at_least)
    lineage = lineage or number
    target = Target(number, number, plan, request.plan, request.follows)
    generations.save(
        review, request, lineage, target, request.load_id, request.pin,
        share=request.share, notes=notes, label=request.label or _label_of(state, request.pin),
    )  # fmt: skip
    if request.share is not None:
        intent = intents.hold(intent, target, request.share)
        intent = order.noted(review, intent, request.age_s, "canary")
    else:
        choices: list[order.Choice] = [] if asked.follows == "plan" else ["plan"]
        if not (choices and _has_weights(state, intent, request.pin)):
            choices.append("weights")
        intent = order.noted(review, intent, request.age_s, *choices)
        intent = (intents.load_next if request.next else intents.load)(intent, target)
    _supersede(review, lineage, intent, number, keeps_plan=asked.follows == "plan")
    _keep_drains(review, lineage, plan.name)
    standbys.readmit(review, plan)
    return Saved(number, notes=notes, warnings=placements.stranded_answers(review, lineage, plan))


def _has_weights(state: State, intent: Intent, pin: Pin) -> bool:
    """Whether these are the weights that were last asked for."""
    last = intent.queued or intent.want
    return last is not None and same_weights(state.live[last.generation].load.pin, pin)


def undoes(state: State, lineage: int, plan: Plan, share: float | None = None) -> str:
    """What a load of the plan would take back of another operator's work, or empty text."""
    intent = state.intents.get(lineage, Intent())
    found = [f"withdraw the canary, generation {intent.canary.generation}"] if intent.canary else []
    added = {name for each in intent.wanted() for name in state.live[each.generation].added}
    added &= set(intent.queued.ring_names) if intent.queued else added
    dropped = sorted(added.difference(ring.name for ring in plan.rings))
    if dropped and share is None:  # A canary drops none until `promote`, which asks then.
        found.append(f"drop {listed('ring', dropped)}, which an amendment added")
    return " and ".join(found)


def _label_of(state: State, pin: Pin) -> str:
    """The label of a live load with the same weights, which a change of plan inherits."""
    loads = (live.load for live in reversed(state.live.values()))
    return next((load.label for load in loads if same_weights(load.pin, pin)), "")


def _check_label(label: str) -> None:
    """Refuse a label that could not go into an HTTP header as it is."""
    is_plain = label.isascii() and label.isprintable() and label == label.strip()
    if len(label) > MAX_LABEL_CHARACTERS or not is_plain:
        raise RingserveError(
            f"a label is at most {MAX_LABEL_CHARACTERS} printable ASCII characters, "
            "with no space at either end"
        )


def examine(
    review: Review, request: operator.Save
) -> tuple[int, Plan, tuple[str, ...], LiveLoad | None]:
    """Raise what a save would, and change nothing. Return the model's lineage, the plan as it would
    be placed, notes on that, and the newest load if the request only repeats it."""
    state = review.state
    check_rings(request.plan)
    _check_label(request.label)
    if request.share is not None and not 0 <= request.share <= 1:
        raise RingserveError(f"a share must be from 0 to 1, not {request.share}")
    lineage = models.live(state).get(request.plan.name, 0)
    want = state.intents.get(lineage, Intent()).want
    is_renamed = want.plan.name != request.plan.name if want else state.live and not lineage
    if request.share is not None and is_renamed:
        raise RingserveError("a held load shares a model's requests, so it must keep its name")
    lineage = models.place(state, request.plan, beside=request.beside, replace=request.replaces)
    intent = state.intents.get(lineage, Intent())
    same = None if request.force else sameness.repeated(review, lineage, request.plan, request.pin)
    if same and same.held and request.share is None:
        held = f"this plan is held as generation {same.generation}"
        raise RingserveError(f"{held}; promote or abort it")
    if same and request.label in ("", same.load.label):
        return lineage, same.load.plan, (), same
    plan, notes = placements.as_placed(review, lineage, request.plan)
    notes += _change_of_precision(state, intent, request)
    if request.share is not None and plan.reload.strategy == "swap":
        raise RingserveError(NO_SWAP_FOR_CANARIES)
    if request.share is not None and not intent.want:
        raise RingserveError(
            "no load is serving that a canary could be held beside; see `ringserve status`"
        )
    check_undrained(review, lineage, plan)
    generations.check_limits(state, lineage, plan, request.pin)
    running = state.answering(lineage) if plan.reload.strategy == "overlap" else []
    # A model that is in a reload counts once, since the load can wait for that to end.
    others = {(r.lineage, r.name): r for r in state.answering() if r.lineage != lineage}.values()
    check_fit(plan, request.pin, [*map(review.placed, running)], [*map(review.placed, others)])
    return lineage, plan, notes, None


def _change_of_precision(state: State, intent: Intent, request: operator.Save) -> tuple[str, ...]:
    """Note one that the plan does not ask for. Refuse it if not even the files have changed."""
    last = intent.queued or intent.want
    if last is None or request.plan.settings.get("precision", "auto") != "auto":
        return ()
    pin = state.live[last.generation].load.pin
    old, new = precision(pin), precision(request.pin)
    if old == new or not (old and new):
        return ()
    change = f"generation {last.generation} computes in {old}, and this load would in {new}"
    cure = f'to keep {old}, write precision = "{old}" in the plan\'s [llama] table'
    is_same = same_weights(pin, request.pin) and last.plan.settings == request.plan.settings
    if is_same and not request.force:
        raise RingserveError(f'{change}, so answers would change; {cure}, or else "{new}"')
    return (f"the arithmetic changes from {old} to {new}, as config.json implies; {cure}",)


def check_rings(plan: Plan) -> None:
    names = {ring.name for ring in plan.rings}
    # A record that broke this would fail every replay.
    if not (0 < len(names) == len(plan.rings) and all(ring.stages for ring in plan.rings)):
        raise RingserveError("a plan needs rings, each with stages and a name of its own")


def check_undrained(review: Review, lineage: int, plan: Plan) -> None:
    """Refuse a plan whose rings are all drained, while the model has a ring that is not."""
    rings = review.state.rings(lineage)
    in_use = (ring for ring in map(review.see, rings) if not (ring.held or ring.drained))
    if not review.undrained(plan).rings and any(r.state <= RingState.SERVING for r in in_use):
        raise RingserveError(
            "every ring of the plan is drained for maintenance; `ringserve undrain` first"
        )


def try_again(review: Review, live: LiveLoad, *, changed: bool = False) -> None:
    """A new command must not inherit the error or the deadline of an earlier one.

    But one that only repeats a change under way gains it no time, or that might never fail.
    """
    if changed or not can_fail(review.state, live):
        review.tried_at[live.generation] = review.now
    if live.undone:
        review.journal.write(records.AmendmentUndone(live.generation, ""))


def saved_with(state: State, load_id: int) -> int:
    ids = {live.load.load_id: generation for generation, live in state.live.items()}
    return (ids | {past.load_id: g for g, past in state.past.items()}).get(load_id, 0)


def _is_ahead_of_the_clock(review: Review) -> bool:
    """Whether the next number has passed the Unix time. A recovery could repeat it, so it waits."""
    return 0 < review.state.next_generation - review.journal.unix_time < CLOCK_LEAD_S


def _join(review: Review, request: operator.Save, live: LiveLoad) -> Saved:
    changes_share = live.held and request.share != live.load.share
    # The request that saved the load passes its own guard, as long as it changes nothing.
    if changes_share or request.if_generation != live.load.follows:
        models.guard(review.state, request, live.lineage)
    if request.share is not None and not live.was_held:
        raise RingserveError(
            f"generation {live.generation} has this plan, and is not held: it is to take all "
            "traffic; roll back first, and then hold the plan"
        )
    if live.held and request.share is not None:
        _set_share(review, request, live, request.share)
    else:
        order.note(review, live.lineage, request, "weights")
        if request.follows != "plan":
            order.note(review, live.lineage, request, "plan")
    intent = review.state.intent(live)
    if intent.queued and not request.next:  # Asked for again, it is to wait no longer.
        plan, _ = placements.as_placed(review, live.lineage, intent.queued.written)
        target = replace(intent.queued, plan=plan)
        _supersede(review, live.lineage, intents.load(intent, target), live.generation)
    _note_join(review, request, live)
    return Saved(live.generation, joined=True)


def _note_join(review: Review, request: Change, live: LiveLoad) -> None:
    """Journal which load the request joined, so that its repeat never makes a new one."""
    try_again(review, live)
    if request.change_id:
        review.journal.write(records.ChangeBegan(request.change_id, live.generation))


def _await_rest(review: Review, lineage: int, request: operator.Save) -> Progress | None:
    """Make a canary wait for the change under way, whose room it would otherwise take."""
    state = review.state
    intent = state.intents[lineage]
    assert intent.want
    if intent.pending or intent.queued:
        return Progress(f"waiting for generation {intent.want.generation} to settle")
    own = state.live[intent.want.generation].planned()
    late = [r for r in map(review.see, own) if r.state < RingState.SERVING]
    late = [ring for ring in late if not (ring.dead or ring.drained)]
    late += (review.see(ring) for ring in state.answering(lineage) if ring not in own)
    if not late:
        return None
    why = f"the change to generation {intent.want.generation} has not ended, as {late[0].id} shows"
    draining = any(ring.state == RingState.DRAINING for ring in state.rings(lineage))
    if review.request.passed("rest", placement_s(request.plan, request.pin), holds=not draining):
        raise RingserveError(f"nothing was saved, since {why}")
    return Progress(why)


def _supersede(
    review: Review, lineage: int, new: Intent, by: int, *, keeps_plan: bool = False
) -> None:
    """Journal a new intent, and tell whoever waits for a change that it takes the place of."""
    state = review.state
    old = state.intents.get(lineage, Intent())
    review.journal.intend(lineage, new)
    outcome = f"superseded by generation {by}"
    for target in filter(None, (*old.wanted(), old.queued)):
        live = state.live[target.generation]
        if state.is_wanted(live) or state.is_queued(live):
            continue
        if old.good and old.good.generation == target.generation:
            if old.pending:
                why = f"the amendment was {outcome}"
                review.journal.write(records.AmendmentUndone(live.generation, why))
        else:
            lives_on = (
                keeps_plan and target.follows != "plan" and target is following.last_asked(old)
            )
            why = outcome + ", which keeps its plan" * lives_on
            review.journal.write(records.LoadStopped(live.generation, why))


def _keep_drains(review: Review, lineage: int, name: str) -> None:
    """A ring that is drained by name stays so under its model's new name."""
    state = review.state
    resting = {(ring.model, ring.name) for ring in state.rings(lineage)} & state.resting_rings
    if renamed := {(name, ring) for _, ring in resting} - state.resting_rings:
        rings = state.resting_rings | renamed
        review.journal.write(records.RestingSet(state.resting_hosts, rings))


def roll_back(review: Review, request: operator.Rollback) -> Saved | Progress:
    state = review.state
    joined = state.changes.get(request.change_id, 0)
    if saved := joined or saved_with(state, request.load_id):
        rolls_back = load.load.rolls_back if (load := state.load(saved)) else request.generation
        return Saved(saved, bool(joined), rolls_back=rolls_back)
    lineage, earlier = _earlier(state, request)
    if request.keeps_name and earlier.model != request.model:
        raise RingserveError(
            f"generation {earlier.generation} is of model {earlier.model!r}, and this token may "
            f"only release {request.model!r}"
        )
    intent = state.intents.get(lineage, Intent())
    number = generations.next_number(state, request.at_least)
    origin = earlier if request.generation else _origin(state, earlier)
    if request.old_hosts and all(each.generation == earlier.generation for each in intent.wanted()):
        earlier = origin  # Nothing newer is rejected, so only the hosts are to go back.
    target = intents.restored(intent, earlier.target, number, old_hosts=request.old_hosts)
    target = _fitting(target, earlier)
    notes: tuple[str, ...] = ()
    if request.old_hosts or not intent.layout:
        plan, notes = placements.as_placed(review, lineage, target.plan)
        target = replace(target, plan=plan)
    notes += _surprises(state, intent, target, is_default=not request.generation)
    now, then = (sameness.as_run(state, each.plan) for each in (target, origin.target))
    moved = now.rings != then.rings
    saved_as = Saved(number, False, notes, (), origin.generation, moved and not request.old_hosts)
    if intent.good and _is_rolled_back_to(state, lineage, target):
        live = state.live[intent.good.generation]
        if request.if_generation != live.load.follows:
            models.guard(state, request, lineage)
        order.note(review, lineage, request, "weights")
        _note_join(review, request, live)
        return replace(saved_as, generation=live.generation, joined=True)
    models.guard(state, request, lineage)
    order.check(review, intent, request, "weights")
    pin = renewed(earlier.load.pin)
    _check_rollback(state, lineage, target.plan, pin)
    if _is_ahead_of_the_clock(review):
        return Progress("")
    reason = ": ".join(
        filter(None, (f"rollback to generation {origin.generation}", request.reason))
    )
    generations.save(
        review, replace(request, reason=reason), lineage, target, request.load_id, pin,
        rolls_back=origin.generation, notes=notes, label=earlier.load.label,
    )  # fmt: skip
    intent = order.noted(review, intents.roll_back(intent, target), request.age_s, "weights")
    _supersede(review, lineage, intent, number)
    _keep_drains(review, lineage, target.plan.name)
    return replace(saved_as, warnings=placements.stranded_answers(review, lineage, target.plan))


def _fitting(target: Target, earlier: LiveLoad) -> Target:
    """Today's limits may be from a plan for smaller weights. Then the earlier ones come back."""
    try:
        check_depth(target.plan, earlier.load.pin.layers)
        check_fit(target.plan, earlier.load.pin)
    except PlanError:
        limits = earlier.target.plan.limits
        plan, written = (replace(each, limits=limits) for each in (target.plan, target.written))
        return replace(target, plan=plan, written=written)
    return target


def _surprises(
    state: State, intent: Intent, target: Target, *, is_default: bool
) -> tuple[str, ...]:
    """What a rollback does that its operator may not expect."""
    notes, want, good = [], intent.want, intent.good
    limits = list(changed_limits(want.plan, target.plan)) if want else []
    if limits:
        notes.append(f"it also takes back {', '.join(limits)}")
    is_under_way = want and good and want.release != good.release == target.release
    if want and is_default and is_under_way and not state.live[want.generation].has_served:
        further = f"; `rollback {intent.previous}` goes further back" * bool(intent.previous)
        notes.append(f"it cancels generation {want.generation}, which had yet to serve{further}")
    return tuple(notes)


def _earlier(state: State, request: operator.Rollback) -> tuple[int, LiveLoad]:
    """The model that is rolled back, and the load whose weights it gets."""
    cure = "`ringserve history` lists the loads"
    if request.generation:
        if (earlier := state.load(request.generation)) is None:
            raise RingserveError(f"the journal has no generation {request.generation}; {cure}")
        lineage = models.live(state).get(earlier.model, earlier.lineage)
        if request.model and models.chosen(state, request.model) != lineage:
            raise RingserveError(f"generation {earlier.generation} is of model {earlier.model!r}")
        return lineage, earlier
    lineage = models.chosen(state, request.model)
    if not request.model:
        models.check_no_other_has_ended(state, lineage)
    if (earlier := ways_back.default_load(state, lineage)) is None:
        raise RingserveError(
            "the journal has no earlier load that served, and was not rolled back or unloaded; "
            f"name a generation ({cure}), or load the plan from its file"
        )
    if models.live(state).get(earlier.model, lineage) != lineage:
        raise RingserveError(
            f"the name {earlier.model!r} of its earlier load is another model's now"
        )
    return lineage, earlier


def _origin(state: State, earlier: LiveLoad) -> LiveLoad:
    """The load that a rollback is named after. For the current rollback, that is its source."""
    return (state.load(earlier.load.rolls_back) if state.is_wanted(earlier) else None) or earlier


def _is_rolled_back_to(state: State, lineage: int, target: Target) -> bool:
    """Whether those weights are wanted there, and no others can go on taking requests."""
    intent = state.intents.get(lineage, Intent())
    good = intent.good
    if not good or any(each.release != target.release for each in intent.targets()):
        return False

    def places(plan: Plan) -> set[tuple[str, tuple[str, ...]]]:
        return {(ring.name, ring.stage_hosts) for ring in plan.rings}

    others = any(ring.id.generation != good.generation for ring in state.answering(lineage))
    is_same = state.is_wanted(state.live.get(good.generation) or state.recent[good.generation])
    is_same &= places(good.plan) == places(target.plan)
    return is_same and (intent.rollback == good.generation or not others)


def _check_rollback(state: State, lineage: int, plan: Plan, pin: Pin) -> None:
    try:
        check_depth(plan, pin.layers)
    except PlanError as error:
        raise PlanError(f"today's rings do not fit: {error}; pass --old-hosts") from error
    models.check_hosts(state, plan, lineage, "load the plan from its file, with --beside")
    generations.check_limits(state, lineage, plan, pin)


def wanted(state: State, generation: int) -> LiveLoad:
    live = state.live.get(generation)
    if live is None or not state.is_wanted(live):
        raise RingserveError(ending(state, generation))
    return live


def ending(state: State, generation: int) -> str:
    """Why a generation will not become, or stay, the one that serves."""
    if live := state.live.get(generation):
        row, want = live.row(), state.intent(live).want
        usual = f"superseded by generation {want.generation}" if want else "given up"
    elif generation in state.past:
        row, usual = state.past[generation].row, "retired"
    else:
        return f"there is no generation {generation}"
    if row.state == "failed":
        return f"generation {generation} failed: {row.outcome}"
    return f"generation {generation} was {row.outcome or usual}"


def share(review: Review, request: operator.Share, begun: bool) -> Saved | Progress:
    live = wanted(review.state, request.generation)
    if not begun:
        models.guard(review.state, request, live.lineage)
        if not live.held:
            raise RingserveError(f"generation {live.generation} is not held, so it has no share")
        if not 0 <= request.share <= 1:
            raise RingserveError(f"a share must be from 0 to 1, not {request.share}")
        _set_share(review, request, live, request.share)
    return review.routed(live.sequence) or Saved(live.generation)


def _set_share(review: Review, change: Change, live: LiveLoad, share: float) -> None:
    if live.load.share != share:
        intent = review.state.intent(live)
        order.check(review, intent, change, "canary")
        intent = order.noted(review, replace(intent, share=share), change.age_s, "canary")
        review.journal.intend(live.lineage, intent)
        note(review, change, "share", live.generation, f"{share * 100:g}%")


def promote(review: Review, request: operator.Promote) -> Saved | Progress:
    state = review.state
    live = wanted(state, request.generation)
    models.guard(state, request, live.lineage)
    intent = state.intent(live)
    if was_held := live.held:
        order.check(review, intent, request, "canary")
        if intent.canary_before:
            return Progress(f"waiting for the amendment of generation {live.generation} to settle")
        now, then = len(intent.want.plan.rings) if intent.want else 0, len(live.load.plan.rings)
        if then < now and not request.force:
            raise RingserveError(
                f"generation {live.generation} has {then} of today's {now} rings, so {now - then} "
                "would go: add them with `load --amend` first, or pass --force"
            )
        for ring in filter(review.fleet.healthy, live.within(RingState.SERVING)):
            verdict = trials.judge(review.fleet, ring)
            overdue = review.request.passed("trials", placement_s(live.load.plan, live.load.pin))
            if verdict.problem and (verdict.final or overdue):
                raise RingserveError(f"{ring.id} stays held: {verdict.problem}")
            if verdict.problem:
                return Progress(f"{ring.id}: {verdict.problem}")
        intent = order.noted(review, intents.promote(intent), request.age_s, "weights")
        review.journal.intend(live.lineage, intent)
        note(review, request, "promote", live.generation)
    try_again(review, live, changed=was_held)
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
    if state.is_wanted(live):
        models.guard(state, request, live.lineage)
        review.journal.write(records.LoadStopped(live.generation, "aborted"))
        intent = order.noted(review, intents.abort(state.intent(live)), request.age_s, "canary")
        review.journal.intend(live.lineage, intent)
        note(review, request, "abort", live.generation)
    return Progress(f"generation {live.generation} is draining")


def unload(review: Review, request: operator.Unload) -> Unloaded | Progress:
    """Retire a generation, even an unknown one, since an absent node may be running it."""
    state = review.state
    generation = request.generation
    if not 1 <= generation <= LARGEST:
        raise RingserveError(f"a generation is a number from 1 to {LARGEST}")
    load = state.load(generation)
    # One that has ended may still be where a failure or a rollback leads.
    is_way_back = ways_back.after_unload(state, generation)
    if is_way_back or not state.tombstones.covers_generation(generation):
        models.guard(state, request, load.lineage if load else None)
        retire(review, generation, request.age_s)
        note(review, request, "unload", generation)
    elif request.must_note and ("unload", generation) not in (
        (each.action, each.generation) for each in state.events
    ):
        note(review, request, "unload", generation)
    return _unloaded(review, generation)


def retire(review: Review, generation: int, age_s: float = 0) -> None:
    state = review.state
    cleared = ways_back.after_unload(state, generation)
    if generation in state.live and not state.live[generation].failed:
        review.journal.write(records.LoadStopped(generation, UNLOADED))
    for lineage, intent in cleared.items():
        for each in state.intents[lineage].wanted():
            if each.generation != generation and each not in intent.wanted():
                outcome = f"{UNLOADED} with generation {generation}"
                review.journal.write(records.LoadStopped(each.generation, outcome))
        # Calls that awaited this leader arrive in any order, and an unload that came after such a
        # load would have left it alone too.
        if not order.awaited_leader(review, age_s):
            if intent.want != state.intents[lineage].want:
                intent = order.noted(review, intent, age_s, "weights")
            if intent.canary != state.intents[lineage].canary:
                intent = order.noted(review, intent, age_s, "canary")
        review.journal.intend(lineage, intent)
    review.journal.retire_generations(generation, generation)


def _unloaded(review: Review, generation: int) -> Unloaded | Progress:
    state = review.state
    fleet = review.fleet
    unconfirmed = state.agents.keys() - fleet.caught_up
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
    if not review.request.passed("unload", UNLOAD_WAIT_S):
        if stopping := [host for host in hosts if host in fleet.agents]:
            return Progress(f"waiting for {listed('host', stopping)} to stop their stages")
        if waiting := review.routed(state.retired_at):
            return waiting
    return Unloaded(generation, tuple(sorted(unconfirmed | lost_machines)))

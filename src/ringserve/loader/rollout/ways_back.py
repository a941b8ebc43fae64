"""Adjusts what `rollback` and a failed load return to, by comparing the loads' weights.

An intent knows only generations, and several can have the same weights, as when a load adds a ring.
"""

from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.plan.diff import same_weights


def _are_alike(state: State, one: int, other: int) -> bool:
    first, second = state.load(one), state.load(other)
    return bool(first and second and same_weights(first.load.pin, second.load.pin))


def _names(state: State, lineage: int) -> set[str]:
    return {load.model for load in (state.recent | state.live).values() if load.lineage == lineage}


def _changes_only_the_plan(state: State, intent: Intent, target: Target | None) -> bool:
    """Whether it has the good load's weights and name, and other weights came before those."""
    good = intent.good
    if not (good and target and good.plan.name == target.plan.name and intent.previous):
        return False
    keeps = _are_alike(state, good.generation, target.generation)
    return keeps and not _are_alike(state, good.generation, intent.previous)


def _previous(state: State, intent: Intent) -> int:
    """0 if it names the very weights that are being left, as a journal from before 0.9.0 can.

    Such a journal does not say whether the weights before those were rejected, so none are chosen.
    """
    load = state.load(intent.previous)
    if load is None:
        return 0
    if not load.load.pin.digests:  # Nothing shows which weights those were.
        return load.generation
    served = sorted(
        number
        for number, each in (state.recent | state.live).items()
        if (each.lineage, each.model) == (load.lineage, load.model) and each.complete
    )
    left = intent.good.generation if intent.good else max(served, default=0)
    if (
        left not in served
        or left <= load.generation
        or not _are_alike(state, load.generation, left)
    ):
        return load.generation
    is_rollback = load.target.release != load.generation
    had_others = any(n < load.generation and not _are_alike(state, n, left) for n in served)
    return 0 if not intent.good or (had_others and not is_rollback) else load.generation


def default(state: State, intent: Intent) -> int:
    """The generation that `rollback` loads by default, or 0."""
    intent = replace(intent, previous=_previous(state, intent))
    keeps = all(_changes_only_the_plan(state, intent, target) for target in intent.wanted())
    if keeps and not intents.joins_the_loader(intent):
        return intent.previous
    return intents.way_back(intent)


def default_load(state: State, lineage: int) -> LiveLoad | None:
    return state.load(default(state, state.intents.get(lineage, Intent())))


def after_outcome(state: State, before: Intent, after: Intent) -> Intent:
    """A load that changes only the plan keeps that default, whether it settles or fails.

    So does any load that is cancelled, though a swap may have stopped the good one for it.
    """
    want, good = before.want, before.good
    is_cancelled = False
    restored = state.load(good.generation) if good and not want else None
    if good and restored and not _has_given_way(state, restored):
        ended = (n for n, each in state.recent.items() if each.lineage == restored.lineage)
        if (unloaded := max(ended, default=0)) > good.generation:
            want = state.recent[unloaded].target
            is_cancelled = not state.recent[unloaded].has_served
        # A default that is the good load itself must follow it to its new number.
        is_cancelled &= before.previous != good.generation
    if is_cancelled or _changes_only_the_plan(state, before, want):
        fell_back = before.fell_back and after.fell_back
        return replace(after, previous=before.previous, fell_back=fell_back)
    return after


def _has_given_way(state: State, good: LiveLoad) -> bool:
    """Whether other weights have served since `good`, so that a return to it is a true rollback."""
    return any(
        each.has_served and not each.held and not _are_alike(state, number, good.generation)
        for number, each in (state.recent | state.live).items()
        if each.lineage == good.lineage and number > good.generation
    )


def _is_to_restore(state: State, copy: int, generation: int) -> bool:
    """Whether the loader itself saved the generation again as `copy`, which has yet to serve."""
    while (each := state.load(copy)) and each.load.by == BY_LOADER and not each.has_served:
        if (copy := each.load.rolls_back) == generation:
            return True
    return False


def after_unload(state: State, generation: int) -> dict[int, Intent]:
    """The intents that change, so that no earlier load of those weights starts again unnamed.

    A load that never served was only a try, so its unload just lets earlier unloads take effect.
    """
    load = state.load(generation)
    if load is None:
        return {}
    changed = {}
    named = {each.generation for each in state.events if each.action == "unload"}
    unloaded = (
        number
        for number, each in (state.recent | state.live).items()
        if number in (generation, *named) and each.has_served
    )
    rejected = max((n for n in unloaded if _are_alike(state, n, generation)), default=0)
    heirs = {load.lineage, *map(models.known(state).get, _names(state, load.lineage))}
    for lineage, before in state.intents.items():
        intent = intents.unload(before, generation)
        for copy in before.targets():
            if _is_to_restore(state, copy.generation, generation):
                intent = intents.unload(intent, copy.generation)
        good = intent.good.generation if intent.good else 0
        later = (each.generation for each in intent.wanted() if each.generation > rejected)
        is_named_since = any(_are_alike(state, number, generation) for number in later)
        for earlier in (intent.previous, good) if lineage in heirs else ():
            serves = earlier in state.live and state.live[earlier].within(RingState.SERVING)
            stays = serves or any(target.generation == earlier for target in intent.wanted())
            # A later load of the same weights may still fail, and then needs them back.
            stays = stays or (earlier == good and is_named_since)
            if earlier < rejected and not stays and _are_alike(state, earlier, generation):
                intent = intents.unload(intent, earlier)
        # An unload whose effect is put off must be in the history.
        if intent != before or (is_named_since and rejected and rejected not in named):
            changed[lineage] = intent
    return changed


def inherited(state: State, name: str) -> Intent:
    """The first intent of a model that is loaded again. It can still roll back to what it had."""
    ended = state.intents.get(models.known(state).get(name, 0), Intent())
    previous = _previous(state, ended)
    return Intent(previous=previous, layout=ended.layout if previous else None, asked=ended.asked)

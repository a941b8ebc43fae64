"""Keeps an intent's ways back true to the bytes of the weights, which the intent does not know.

Several generations can have the same weights, as when a load only adds a ring.
"""

from msgspec.structs import replace

from ringserve.loader import intent as intents
from ringserve.loader import models
from ringserve.loader.intent import Intent, Target
from ringserve.loader.state import State
from ringserve.protocol.control import RingState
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


def default(state: State, intent: Intent) -> int:
    """The generation that `rollback` loads by default, or 0."""
    if all(_changes_only_the_plan(state, intent, target) for target in intent.wanted()):
        return intent.previous
    return intents.way_back(intent)


def after_outcome(state: State, before: Intent, after: Intent) -> Intent:
    """A load that changes only the plan keeps that default, whether it settles or fails."""
    if _changes_only_the_plan(state, before, before.want):
        return replace(after, previous=before.previous)
    return after


def after_unload(state: State, generation: int) -> dict[int, Intent]:
    """The intents that change, so that no earlier load of those weights starts again unnamed.

    A load that never served was only a try, so its unload says nothing of earlier ones.
    """
    load = state.load(generation)
    if load is None:
        return {}
    changed = {}
    has_served = any(ring.served for ring in load.rings.values())
    heirs = {load.lineage, *map(models.known(state).get, _names(state, load.lineage))}
    for lineage, before in state.intents.items():
        intent = intents.unload(before, generation)
        ways_back = (intent.previous, intent.good.generation if intent.good else 0)
        later = (each.generation for each in intent.wanted() if each.generation > generation)
        is_named_since = any(_are_alike(state, number, generation) for number in later)
        for earlier in ways_back if has_served and lineage in heirs and not is_named_since else ():
            serves = earlier in state.live and state.live[earlier].within(RingState.SERVING)
            stays = serves or any(target.generation == earlier for target in intent.wanted())
            if earlier < generation and not stays and _are_alike(state, earlier, generation):
                intent = intents.unload(intent, earlier)
        if intent != before:
            changed[lineage] = intent
    return changed


def inherited(state: State, name: str) -> Intent:
    """A model that is loaded again after its end can still be rolled back to what it had."""
    ended = state.intents.get(models.known(state).get(name, 0), Intent())
    previous = ended.previous if state.load(ended.previous) else 0
    return Intent(previous=previous, layout=ended.layout if previous else None)

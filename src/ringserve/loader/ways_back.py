"""Keeps an intent's ways back true to the bytes of the weights, which the intent does not know.

Several generations can have the same weights, as when a load only adds a ring.
"""

from msgspec.structs import replace

from ringserve.loader import intent as intents
from ringserve.loader import models
from ringserve.loader.intent import Intent
from ringserve.loader.state import State
from ringserve.protocol.control import RingState
from ringserve.protocol.plan.diff import same_weights


def _are_alike(state: State, one: int, other: int) -> bool:
    first, second = state.load(one), state.load(other)
    return bool(first and second and same_weights(first.load.pin, second.load.pin))


def _names(state: State, lineage: int) -> set[str]:
    return {load.model for load in (state.recent | state.live).values() if load.lineage == lineage}


def after_settling(state: State, before: Intent, after: Intent) -> Intent:
    """A load that keeps the weights and their name also keeps the default of `rollback`."""
    good, replaced = after.good, before.good
    if not (good and replaced and good.plan.name == replaced.plan.name and before.previous):
        return after
    keeps = _are_alike(state, good.generation, replaced.generation)
    if keeps and not _are_alike(state, good.generation, before.previous):
        return replace(after, previous=before.previous)
    return after


def after_unload(state: State, generation: int) -> dict[int, Intent]:
    """The intents that change, so that no earlier load of those weights starts again unnamed."""
    load = state.load(generation)
    if load is None:
        return {}
    changed = {}
    heirs = {load.lineage, *map(models.known(state).get, _names(state, load.lineage))}
    for lineage, before in state.intents.items():
        intent = intents.unload(before, generation)
        ways_back = (intent.previous, intent.good.generation if intent.good else 0)
        later = (each.generation for each in intent.wanted() if each.generation > generation)
        is_named_since = any(_are_alike(state, number, generation) for number in later)
        for earlier in ways_back if lineage in heirs and not is_named_since else ():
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

"""Reads the operator's intent out of an old journal's history, for the last time.

An old cluster had one succession of loads, whatever their models' names, as `load --replace` has
now. The import starts no weights that the old loader was not running, starting or about to restore.
"""

from msgspec import Struct

from ringserve.migrate.journal import succession
from ringserve.migrate.journal.fold import LiveLoad, State
from ringserve.migrate.journal.records import RingState


class Wishes(Struct, frozen=True):
    """See `loader.journal.intent.Intent`."""

    want: LiveLoad | None
    good: LiveLoad | None
    canary: LiveLoad | None
    layout: LiveLoad | None
    previous: int


def wishes(state: State) -> Wishes:
    going = [live for live in state.kept() if live.generation in state.live]
    going = [live for live in going if not state.stopped(live)]
    want = next((live for live in going if not live.held), None)
    canary = going[0] if going and going[0].held else None
    standing = succession.standing(state)
    if want and (want.took_over or want.load.rolls_back):
        good: LiveLoad | None = want
    elif want:
        good = _way_back(state, standing)
    elif not (good := _owed(state)):
        want = good = _left_serving(state, standing)
    previous = succession.previous(state)
    if good and good.load.rolls_back and previous in (good.generation, good.load.rolls_back):
        previous = good.generation
    elif good and previous == good.generation and (canary or want not in (None, good)):
        previous = succession.before(state, good)
    return Wishes(want, good, canary, standing, previous if state.load(previous) else 0)


def _is_rejected(load: LiveLoad) -> bool:
    return bool(load.rejected_by) and not load.spared


def _way_back(state: State, load: LiveLoad | None) -> LiveLoad | None:
    """Where a failure leads. If a rollback was to undo these weights, that is the rollback."""
    if load and _is_rejected(load):
        load = state.load(load.rejected_by)
    return None if load is None or load.unloaded else load


def _owed(state: State) -> LiveLoad | None:
    """What the old loader had yet to load again, since a failure had left nothing to answer."""
    last = next((load for load in state.kept() if not load.held), None)
    return _way_back(state, state.load(last.restores)) if last else None


def _left_serving(state: State, standing: LiveLoad | None) -> LiveLoad | None:
    """With no load under way or whole, one that was stopped part way may be what answers."""
    return next(
        (
            load
            for load in filter(None, (standing, *state.kept()))
            if load.within(RingState.SERVING) and not (load.held or _is_rejected(load))
            if load.generation >= state.rollback
        ),
        None,
    )

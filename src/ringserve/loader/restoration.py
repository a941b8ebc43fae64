"""Loads the old weights again when a swap has stopped the last ring, and then failed.

A swap cannot try the new ring before the old one has gone, and whoever asked for it may no longer
be waiting. So the failure is journaled together with what is owed, and any loader makes it good.
A rollback that fails is not undone, since that would bring back weights which an operator rejected.
"""

from contextlib import suppress
from random import Random

from ringserve.errors import RingserveError
from ringserve.loader import loads
from ringserve.loader.review import Review
from ringserve.loader.state import LiveLoad, State
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.operator import GetLoad, Save


def owed(state: State, failing: LiveLoad) -> int:
    """The generation to load again if this one fails now, or 0."""
    load = failing.load
    if load.plan.reload.strategy != "swap" or load.rolls_back or not load.follows:
        return 0
    if any(ring.state == RingState.SERVING for ring in state.rings()):
        return 0
    earlier = loads.previous(state)
    kept = state.live.get(earlier) or state.recent.get(earlier)
    return earlier if kept and kept.outcome != loads.UNLOADED else 0


def advance(review: Review) -> bool:
    """Save the load that is owed, and say whether that must wait for a later review."""
    state = review.state
    last = state.live.get(state.highest_generation) or state.recent.get(state.highest_generation)
    if not last or not last.restores:
        return False
    fetched = loads.fetch(state, GetLoad(last.restores))
    if fetched.load is None or fetched.unknown_rings:
        return False
    save = Save(
        Random(last.load.load_id).randrange(1, 2**63),
        fetched.load.plan,
        fetched.load.pin,
        force=True,
        rolls_back=last.restores,
        by=BY_LOADER,
        reason=f"rollback to generation {last.restores}: generation {last.generation} failed",
    )
    with suppress(RingserveError):  # Its hosts are gone, so only an operator can place it.
        loads.save(review, save)
        return state.highest_generation == last.generation
    return False

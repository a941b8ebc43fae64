"""Loads the old weights again when a load has failed, and left no ring that can answer.

A swap cannot try the new ring before the old one has gone, and whoever asked for it may no longer
be waiting. So the failure is journaled together with what is owed, and any loader makes it good.
Weights that an operator rejected never come back: a rollback that fails is not undone, and one that
another load cut short is what is owed.
"""

from contextlib import suppress
from random import Random

from msgspec.structs import replace

from ringserve.errors import RingserveError
from ringserve.health.links import links
from ringserve.loader import loads, succession
from ringserve.loader.fleet import Fleet
from ringserve.loader.review import Review
from ringserve.loader.state import LiveLoad, State
from ringserve.plan.schema import Ring
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.operator import GetLoad, Progress, Save


def owed(review: Review, failing: LiveLoad) -> int:
    """The generation to load again if this one fails now, or 0."""
    state = review.state
    if failing.load.rolls_back or failing.held or not failing.load.follows:
        return 0
    if any(map(review.fleet.healthy, state.answering())):
        return 0
    earlier = [each for each in state.kept() if each.generation < failing.generation]
    in_part = (each for each in earlier if each.served and not each.held)
    old = succession.standing(state, before=failing.generation) or next(in_part, None)
    if not old or not succession.is_displaced(state, old):
        return 0
    if succession.may_be_replaced(state, old, failing):
        return 0
    if old.rejected_by and not old.spared:
        old = state.load(old.rejected_by)
    return old.generation if old and not old.unloaded else 0


def could_answer(review: Review, generation: int) -> bool:
    """Whether some ring of it is clear of the fault. If not, the fault's end mends either load."""
    state = review.state
    old = state.load(generation)
    if old is None:
        return False
    broken = {r.id.ring for r in old.within(RingState.DRAINING) if not review.fleet.healthy(r)}
    return any(
        ring.name not in state.resting_rings | broken
        and state.resting_hosts.isdisjoint(ring.hosts)
        and _is_linked(review.fleet, ring)
        for ring in succession.in_service(state, old)
    )


def _is_linked(fleet: Fleet, ring: Ring) -> bool:
    if fleet.silent(ring.hosts):
        return False
    pairs = (pair for link in links(ring) for pair in (link, link[::-1]))
    words = (fleet.agents[host].neighbours.get(other) for host, other in pairs)
    return not any(word and word.state == "unheard" for word in words)


def _last_word(state: State) -> LiveLoad | None:
    """The load that says what is owed: the newest, or an amended one that outlived the later."""
    unheld = [each for each in state.kept() if not each.held]
    for each in unheld:
        if each.restores == each.generation and not each.rejected_by:
            return each
        ended = each.generation not in state.live or state.stopped(each)
        if each.took_over or each.restores or not ended:
            break
    return next(iter(unheld), None)


def advance(review: Review) -> bool:
    """Save the load that is owed, and say whether that must wait for a later review."""
    state = review.state
    last = _last_word(state)
    old = state.load(last.restores) if last else None
    if not last or not old or old.unloaded:
        return False
    fetched = loads.fetch(review, GetLoad(old.generation))
    if fetched.load is None:
        return False
    save = Save(
        Random(last.load.load_id).randrange(1, 2**63),
        replace(fetched.load.plan, rings=succession.in_service(state, old)),
        fetched.load.pin,
        force=True,
        rolls_back=last.restores,
        by=BY_LOADER,
        reason=f"rollback to generation {last.restores}: generation {last.generation} failed",
    )
    with suppress(RingserveError):  # Its hosts are gone, so only an operator can place it.
        return isinstance(loads.save(review, save), Progress)
    return False

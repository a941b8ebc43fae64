"""Whether a request asks for what is in force already. `load`, its wait and `check` all ask here.

What an operator last wrote settles nothing by itself: its move may have failed, or a `replace` or
an undoing may have come since.
"""

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.loader import models
from ringserve.loader.failover import placements
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.protocol.plan.diff import same_files
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.system.errors import RingserveError


def repeated(review: Review, lineage: int, plan: Plan, pin: Pin) -> LiveLoad | None:
    """The model's newest load, if a load of this plan and pin would only repeat it."""
    intent = review.state.intents.get(lineage, Intent())
    newest = intent.queued or intent.newest
    if newest is None:
        return None
    live = review.state.live[newest.generation]
    if not _has_pin(live, pin) or _is_being_moved(live):
        return None
    return live if has_plan(review, lineage, newest, plan) else None


def is_moving_to(state: State, plan: Plan, pin: Pin) -> bool:
    """Whether it takes the outcome of an amendment's moves to tell if this load is a repeat."""
    newest = state.intents.get(models.live(state).get(plan.name, 0), Intent()).newest
    if newest is None or newest.written != plan:
        return False
    live = state.live[newest.generation]
    asked = {(ring.name, ring.stage_hosts) for ring in plan.rings}
    coming = {(name, ring.move.hosts) for name, ring in live.standing().items() if ring.move}
    return _has_pin(live, pin) and _is_being_moved(live) and coming <= asked


def _has_pin(live: LiveLoad, pin: Pin) -> bool:
    return live.load.pin.bare == pin.bare and same_files(live.load.pin, pin)


def _is_being_moved(live: LiveLoad) -> bool:
    return any(ring.is_being_moved for ring in live.standing().values())


def has_plan(review: Review, lineage: int, target: Target, plan: Plan) -> bool:
    """Whether the target is this written plan, but for standbys that the loader has put in."""
    if plan == target.written and plan == replace(target.plan, rings=plan.rings):
        names = [ring.name for ring in plan.rings]
        pairs = zip(plan.rings, target.plan.rings, strict=False)
        if names == target.ring_names and all(_follows(review, *pair) for pair in pairs):
            return True
    try:
        placed, _ = placements.as_placed(review, lineage, plan)
    except RingserveError:
        return False
    return as_run(review.state, placed) == as_run(review.state, target.plan)


def _follows(review: Review, written: Ring, running: Ring) -> bool:
    """Whether takeovers explain all that differs."""
    given_up = review.state.given_up.keys()
    left = set(written.hosts) - set(running.hosts)
    allowed = {*written.hosts, *written.standby}
    stand_in = bool(left) and left <= given_up and allowed.issuperset(running.hosts)
    same_hosts = written.stage_hosts == running.stage_hosts
    return written.same_slices(running) and (same_hosts or stand_in)


def as_run(state: State, plan: Plan) -> Plan:
    """The plan without the standbys that a takeover has put to use, or has freed."""

    def idle(ring: Ring) -> Ring:
        hosts = (h for h in ring.standby if h not in ring.hosts and h not in state.given_up)
        return replace(ring, standby=tuple(hosts))

    rings = map(idle, plan.rings)
    return replace(plan, rings=tuple(rings))

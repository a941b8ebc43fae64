"""Finds a load for a command, and says what loading another plan in its place would do."""

from contextlib import suppress

from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.spares import Spares
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.loader.rollout import amendments, sameness
from ringserve.loader.rollout.loads import saved_with, undoes, way_back
from ringserve.protocol import operator
from ringserve.protocol.plan.diff import swap_stops_all
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.system.errors import RingserveError


def fetch(review: Review, request: operator.GetLoad) -> operator.Fetched:
    """With several models live and none named, there is no load, and the caller picks a model."""
    state = review.state
    names = models.live(state)
    load, target = None, None
    if isinstance(request.which, int):
        made = state.changes.get(request.change_id) or saved_with(state, request.change_id)
        load = state.load(made if request.change_id else request.which)
    elif request.which == "read":
        for _, each in sorted((state.recent | state.live).items()):
            if each.load.plan.model == request.model and not each.load.rolls_back:
                load = each
    elif request.model in models.known(state) if request.model else len({*names.values()}) < 2:
        lineage = models.chosen(state, request.model)
        intent = state.intents.get(lineage, Intent())
        if request.which == "previous":
            load = way_back(state, lineage)
        elif target := intent.newest if request.which == "newest" else intent.layout or intent.want:
            load = state.load(target.generation)
        elif serving := state.answering(lineage):  # It was given up, with nothing in its place.
            load = state.live[serving[-1].id.generation]
    if load is None:
        return operator.Fetched(None, tuple(names))
    target = target or load.target
    moved = {ring.name: ring.id.placement for ring in load.planned() if ring.id.placement}
    fetched = replace(load.load, plan=_with_freed_hosts(state, target), placements=moved)
    if request.compared is None:
        return operator.Fetched(fetched, tuple(names))
    plan, pin = request.compared
    joins = sameness.repeated(review, load.lineage, plan, pin) is load
    answering = (ring.ring for ring in review.answering(load.lineage))
    stops_all = swap_stops_all(answering, review.undrained(plan))
    amends = False
    with suppress(RingserveError):
        amendments.checked(review, operator.Amend(plan, pin), amendments.amended(state, plan))
        amends = pin.arithmetic == load.load.pin.arithmetic  # An amendment would keep that.
    undone = undoes(state, load.lineage, plan)
    return operator.Fetched(fetched, tuple(names), joins, stops_all, undone, amends)


def _with_freed_hosts(state: State, target: Target) -> Plan:
    """A plan on today's hosts names those that were given up as standbys, or it would lose them."""
    live, spares = state.live.get(target.generation), Spares(state)
    named = {name: spares.planned(ring) for name, ring in live.standing().items()} if live else {}

    def extended(ring: Ring) -> Ring:
        freed = (host for host in named.get(ring.name, ()) if host in state.given_up)
        return replace(ring, standby=tuple(dict.fromkeys((*ring.standby, *freed))))

    plan = target.plan
    return (
        replace(plan, rings=tuple(map(extended, plan.rings))) if plan.limits.spare_after_s else plan
    )

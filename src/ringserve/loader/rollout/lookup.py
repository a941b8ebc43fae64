"""Finds a load for a command, and says what loading another plan in its place would do."""

from contextlib import suppress

from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.review import Review
from ringserve.loader.rollout import amendments, following, sameness, ways_back
from ringserve.loader.rollout.loads import saved_with, undoes
from ringserve.protocol import operator
from ringserve.protocol.control import Load
from ringserve.protocol.plan.diff import swap_stops_all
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
            if _has_read(each.load, request.model) and not each.load.rolls_back:
                load = each
    elif request.model in models.known(state) if request.model else len({*names.values()}) < 2:
        lineage = models.chosen(state, request.model)
        intent = state.intents.get(lineage, Intent())
        if request.which == "previous":
            load = ways_back.default_load(state, lineage)
        elif target := _target(intent, request):
            load = state.load(target.generation)
        elif serving := state.answering(lineage):  # It was given up, with nothing in its place.
            load = state.live[serving[-1].id.generation]
    if load is None:
        return operator.Fetched(None, tuple(names), is_made=request.change_id in state.changes)
    target = target or load.target
    moved = {ring.name: ring.id.placement for ring in load.planned() if ring.id.placement}
    fetched = replace(load.load, plan=following.as_written(state, target), placements=moved)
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


def _has_read(load: Load, name: str) -> bool:
    """A folder or a URL has a slash, and a digest has none."""
    if "/" in name or not (inventory := load.pin.inventory):
        return load.plan.model == name
    return name in (load.plan.model, inventory.digest())


def _target(intent: Intent, request: operator.GetLoad) -> Target | None:
    if request.which == "newest":
        return intent.newest
    return following.last_asked(intent) if request.last_asked else intent.layout or intent.want

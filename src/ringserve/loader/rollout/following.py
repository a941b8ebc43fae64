"""Joins a load that asked only for weights, or for today's hosts, to the plan that is wanted.

The plan that such a request carries is a copy from before its weights were read, which can take
minutes. So the loader joins the two when it saves the load, and again when a queued load starts.
"""

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.loader import models
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.spares import Spares
from ringserve.loader.journal.state import State
from ringserve.protocol.operator import Save
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.fit import check_fit
from ringserve.protocol.plan.parse import check_depth
from ringserve.protocol.plan.schema import Plan, Ring
from ringserve.system.errors import RingserveError


def last_asked(intent: Intent) -> Target | None:
    """The target whose plan a load of weights alone gets."""
    queued = intent.queued
    return queued if queued and queued.follows != "plan" else intent.want or intent.layout


def as_written(state: State, target: Target) -> Plan:
    """Its plan on today's hosts. That names given-up hosts as standbys, or it would lose them."""
    live, spares = state.live.get(target.generation), Spares(state)
    named = {name: spares.planned(ring) for name, ring in live.standing().items()} if live else {}

    def extended(ring: Ring) -> Ring:
        freed = (host for host in named.get(ring.name, ()) if host in state.given_up)
        return replace(ring, standby=tuple(dict.fromkeys((*ring.standby, *freed))))

    plan = target.plan
    return (
        replace(plan, rings=tuple(map(extended, plan.rings))) if plan.limits.spare_after_s else plan
    )


def awaits_moves(state: State, request: Save) -> bool:
    """Whether its hosts depend on an operator's move that has yet to end."""
    rings = state.rings(models.live(state).get(request.plan.name, 0))
    return bool(request.follows and not request.next) and any(r.is_being_moved for r in rings)


def at_save(state: State, request: Save) -> Save:
    """The request with the plan that it stands for now."""
    if request.follows != "plan":
        return request
    name = request.plan.name
    if not (lineage := models.known(state).get(name)):
        raise RingserveError(f"the cluster no longer has a model {name!r}; nothing was changed")
    intent = state.intents[lineage]
    if not (base := last_asked(intent)):
        return request
    plan = with_weights(as_written(state, base), request.plan, request.pin)
    # It takes the place of a queued load, and must bring that one's plan into force.
    return replace(request, plan=plan, follows=base.follows if base is intent.queued else "plan")


def at_start(state: State, intent: Intent, queued: Target) -> Plan:
    """The written plan with which a queued load would start now."""
    if not (queued.follows and intent.want):
        return queued.written
    today = as_written(state, intent.want)
    if queued.follows == "hosts":
        return on_running_hosts(queued.written, today)
    return with_weights(today, queued.written, state.live[queued.generation].load.pin)


def with_weights(plan: Plan, read_as: Plan, pin: Pin) -> Plan:
    """`plan`, with the weights that were pinned under `read_as`."""
    if (plan.name, plan.settings) != (read_as.name, read_as.settings):
        raise RingserveError(
            "the plan's name or its back end's settings have changed since these weights were "
            "read; load them again"
        )
    check_depth(plan, pin.layers)
    check_fit(plan, pin)
    return replace(plan, model=read_as.model)

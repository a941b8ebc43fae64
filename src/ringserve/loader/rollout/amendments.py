"""`load --amend`: changes the newest target's plan, within its generation."""

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.loader import models
from ringserve.loader.failover import placements, standbys
from ringserve.loader.journal import generations
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.live import LiveLoad
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed, placement_s
from ringserve.loader.rollout import following, loads, order, preflight
from ringserve.protocol import operator
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Progress, Saved
from ringserve.protocol.plan.diff import same_files, same_model
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError


def amended(state: State, plan: Plan) -> LiveLoad:
    """The load that an amendment with this plan changes."""
    names = models.live(state)
    if names and plan.name not in names:
        raise RingserveError(
            f"no model {plan.name!r} is live, and an amendment cannot change the model name"
        )
    newest = state.intents[names[plan.name]].newest if names else None
    if newest is None:
        raise RingserveError("no whole load is live to amend; load the plan instead")
    return state.live[newest.generation]


def _in_full(state: State, request: operator.Amend, live: LiveLoad) -> operator.Amend:
    if not request.only_folder:
        return request
    own = following.as_written(state, replace(live.target, plan=live.load.plan))
    return replace(request, plan=following.with_weights(own, request.plan, request.pin))


def _in_force(state: State, generation: int) -> LiveLoad:
    """The amended load, if it is wanted or a load of weights alone has taken its plan over."""
    load = state.load(generation)
    want = load and state.intent(load).want
    if load and want and want.follows == "plan" and want.release == want.generation > generation:
        return load
    return loads.wanted(state, generation)


def verify_folder(review: Review, request: operator.Amend, link: int) -> Progress | None:
    """Have the nodes check a model's new folder now. Stages read it only at their next start."""
    live = amended(review.state, request.plan)
    pin = request.pin
    if live.load.plan.model == request.plan.model:
        return None
    plan, _ = checked(review, _in_full(review.state, request, live), live)
    findings = preflight.ask(review, link, plan, pin, weights=True)
    for host in sorted({host for ring in plan.rings for host in ring.standby}):
        if agent := review.fleet.agents.get(host):
            findings.add(agent, preflight.ask_standby(review, (link, "standby"), plan, pin, agent))
    overdue = review.request.passed("verify", placement_s(plan, pin))
    if findings.error or (findings.obstacle and overdue):
        why = findings.error or findings.obstacle
        raise RingserveError(f"the model cannot move to {plan.model}: {why}; nothing was changed")
    return Progress(findings.obstacle) if findings.obstacle else None


def amend(
    review: Review, request: operator.Amend, generation: int, begun: bool
) -> Saved | Progress:
    live = _in_force(review.state, generation)
    request = _in_full(review.state, request, live)
    if begun:
        plan, notes = placements.as_placed(review, live.lineage, request.plan)
    else:
        plan, notes = checked(review, request, live)
    # Standbys and lost hosts may change while it waits, but the moves that it began do not.
    plan, notes = review.request.first("plan", (plan, notes))
    running = live.standing()
    kept = [(running[ring.name], ring.stage_hosts) for ring in plan.rings if ring.name in running]
    moving = [(ring, hosts) for ring, hosts in kept if ring.ring.stage_hosts != hosts]
    changed = bool(moving)
    if not begun:
        choices: list[order.Choice] = [] if request.only_folder else ["plan"]
        undoes: list[order.Choice] = [*choices, "hosts"] if moving else choices
        order.check(review, review.state.intent(live), request, *undoes)
        for ring, hosts in moving:
            placements.check_new_hosts(review, ring, hosts)
        for ring, hosts in kept:
            placements.check_no_other_move(ring, hosts)
        changed |= _change_all_but_hosts(review, request, live, plan)
        for ring, hosts in moving:
            placements.begin(review, request, ring, hosts)
        if not live.held or live.target.follows == "plan":
            order.note(review, live.lineage, request, *choices)
        standbys.readmit(review, plan)
        review.private_urls.note(plan.model, request.private_url, live.generation)
        loads.try_again(review, live, changed=changed)
    follows_moves = request.wait and (moving or begun or not changed)
    unmoved = [ring for ring, _ in moving]
    if follows_moves and (progress := placements.follow(review, unmoved, live.rings.values())):
        return progress
    return Saved(live.generation, joined=not (changed or begun), notes=notes)


def checked(
    review: Review, request: operator.Amend, live: LiveLoad
) -> tuple[Plan, tuple[str, ...]]:
    """The plan as it would be placed, and notes on that."""
    state = review.state
    models.guard(state, request, live.lineage)
    if (queued := state.intent(live).queued) and queued.follows != "plan":
        raise RingserveError(f"generation {queued.generation} is next, and would undo an amendment")
    loads.check_rings(request.plan)
    plan, notes = placements.as_placed(review, live.lineage, request.plan)
    _check_settings(live, plan, request.pin)
    # A ring of the way back counts too, since a failure would start it under the same name.
    way_back = review.state.intent(live).canary_before or live.target
    shapes = {ring.name: ring for ring in way_back.plan.rings}
    shapes |= {name: ring.ring for name, ring in live.standing().items()}
    for ring in plan.rings:
        if not shapes.get(ring.name, ring).same_slices(ring):
            raise RingserveError(
                f"an amendment cannot change the stages of ring {ring.name}, but for their hosts; "
                "give the changed ring a new name, or make a new load"
            )
    if not {ring.name for ring in plan.rings} <= live.standing().keys():
        loads.check_undrained(review, live.lineage, plan)
    if not request.beside:
        models.check_hosts(state, plan, live.lineage, "pass --beside to serve both there")
    return plan, notes


def _check_settings(live: LiveLoad, plan: Plan, pin: Pin) -> None:
    old = live.load
    kept = (
        ("model name", plan.name == old.plan.name),
        ("back end's settings", plan.settings == old.plan.settings),
        ("weights", same_model(pin, old.pin)),
        ("files that the weights lie in", same_files(old.pin, pin)),
        # An answer may run to the end of the context, and a resend must end at the same place.
        ("context_tokens", plan.limits.context_tokens == old.plan.limits.context_tokens),
        ("cache_rows of running stages", plan.limits.cache_rows == old.plan.limits.cache_rows),
        ("host_cache_rows", plan.limits.tier_blocks == old.plan.limits.tier_blocks),
    )
    for what, unchanged in kept:
        if not unchanged:
            raise RingserveError(f"an amendment cannot change the {what}; that takes a new load")
    if live.held and plan.reload.strategy == "swap":
        raise RingserveError(loads.NO_SWAP_FOR_CANARIES)


def _change_all_but_hosts(
    review: Review, request: operator.Amend, live: LiveLoad, plan: Plan
) -> bool:
    """Journal the amendment but for its moves, and return whether anything changed."""
    running = {name: ring.ring.stage_hosts for name, ring in live.standing().items()}
    unmoved = (ring.placed_on(running.get(ring.name, ring.stage_hosts)) for ring in plan.rings)
    plan, before = replace(plan, rings=tuple(unmoved)), live.load.plan
    serves = bool(live.within(RingState.SERVING))
    intent = intents.amend(review.state.intent(live), plan, request.plan, serves=serves)
    review.journal.intend(live.lineage, intent)
    if plan == before:
        return False
    old, new = ([ring.name for ring in each.rings] for each in (before, plan))
    changes = []
    if added := [name for name in new if name not in old]:
        changes.append(f"added {listed('ring', added)}")
    if removed := [name for name in old if name not in new]:
        changes.append(f"removed {listed('ring', removed)}")
    what = ", ".join(changes) or "changed settings"
    generations.note(review, request, "amend", live.generation, what)
    return True

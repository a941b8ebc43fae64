"""The operator's requests about hosts and device slots. Each can safely be repeated."""

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.head.schedule.costs import Cost
from ringserve.loader import models
from ringserve.loader.assignments import slot_host
from ringserve.loader.journal import records
from ringserve.loader.journal.generations import note
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.models import MAX_NOTE_CHARACTERS
from ringserve.loader.review import Review, cannot_reach, listed, placement_s
from ringserve.loader.rollout import drains, loads, preflight, trials
from ringserve.protocol import operator
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.operator import Done, HostMemory, HostsChecked, Progress
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.url import is_url
from ringserve.system.errors import RingserveError

MAX_SLOWDOWN = 1000


def _named_rings(state: State, request: operator.Drain | operator.Undrain) -> set[tuple[str, str]]:
    names = models.names(state, models.chosen(state, request.model)) if request.rings else ()
    return {(model, ring) for model in names for ring in request.rings}


def _check_names(review: Review, request: operator.Drain | operator.Undrain) -> str:
    state = review.state
    of_one = request.model or not request.hosts
    models.guard(state, request, models.chosen(state, request.model) if of_one else None)
    hosts = {*state.agents, *state.resting_hosts}
    hosts.update(host for ring in state.rings() for host in ring.all_hosts + ring.ring.standby)
    existing = {(ring.model, ring.name) for ring in state.rings()} | state.resting_rings
    if isinstance(request, operator.Undrain):  # Its repeat may name what has left the plan.
        former = [r for load in (state.recent | state.live).values() for r in load.rings.values()]
        existing.update((ring.model, ring.name) for ring in former)
        hosts.update(host for ring in former for host in ring.hosts + ring.ring.standby)
    rings = {ring for _, ring in existing & _named_rings(state, request)}
    named = []
    for noun, names, known in (("host", request.hosts, hosts), ("ring", request.rings, rings)):
        if unknown := [name for name in names if name not in known]:
            raise RingserveError(f"the cluster has no {listed(noun, unknown)}")
        if names:
            named.append(listed(noun, names))
    if not named:
        raise RingserveError("name a host or a ring")
    return " and ".join(named)


def _concerned(state: State, request: operator.Drain | operator.Undrain) -> list[LiveRing]:
    named, hosts = _named_rings(state, request), set(request.hosts)
    return [r for r in state.rings() if (r.model, r.name) in named or hosts.intersection(r.hosts)]


def _relied_on(review: Review, lineage: int) -> set[RingId]:
    """The model's rings that answer now, or else those that will after a pause or a swap."""
    state = review.state
    answering = {ring.id for ring in review.answering(lineage)}
    coming = (ring for ring in map(review.see, state.rings(lineage)) if not ring.held)
    return answering or {r.id for r in coming if r.state <= RingState.SERVING and not r.drained}


def drain(review: Review, request: operator.Drain, begun: bool) -> Done | Progress:
    state = review.state
    named = "" if begun else _check_names(review, request)
    hosts = set(request.hosts)
    rings = _concerned(state, request)
    resting = state.resting_hosts | hosts, state.resting_rings | _named_rings(state, request)
    if resting != (state.resting_hosts, state.resting_rings):
        if begun:
            raise RingserveError("another operator has undrained it meanwhile")
        for name, lineage in models.live(state).items():
            answering = _relied_on(review, lineage)
            if answering and answering <= {ring.id for ring in rings} and not request.force:
                raise RingserveError(
                    f"draining {named} would leave no ring to answer for {name}; "
                    "add one with `load --amend` first, or pass --force"
                )
        note(review, request, "drain", None, named)
        review.journal.write(records.RestingSet(*resting))
    answering_still = [ring for ring in rings if not ring.idle]
    answering_still += (
        r for r in state.rings() if r.outgoing and hosts.intersection(r.outgoing.hosts)
    )
    if not answering_still:
        used = (host for ring in state.rings() for host in ring.all_hosts + ring.ring.standby)
        unknown = sorted(hosts.difference(state.agents, used))
        remark = f"no agent has joined as {listed('host', unknown)}: check the name"
        return review.routed(state.rested_at) or Done(remark if unknown else "")
    busy = list(dict.fromkeys(ring.name for ring in answering_still))
    waited_s = review.request.elapsed_s("answers")
    moving = [ring for ring in answering_still if not drains.is_stuck(review, ring)]
    if all(waited_s >= drains.limit_s(state, ring) for ring in moving):
        raise RingserveError(
            f"{listed('ring', busy)} may still be answering after {waited_s:.0f} s; "
            "no new request goes there, so drain again to wait longer"
        )
    return Progress(f"waiting for the answers on {listed('ring', busy)} to finish")


def undrain(review: Review, request: operator.Undrain, begun: bool) -> Done | Progress:
    state = review.state
    named = "" if begun else _check_names(review, request)
    hosts = state.resting_hosts.difference(request.hosts)
    rings = state.resting_rings - _named_rings(state, request)
    if not begun and (hosts, rings) != (state.resting_hosts, state.resting_rings):
        note(review, request, "undrain", None, named)
        review.journal.write(records.RestingSet(hosts, rings))
    remarks: dict[str, set[str]] = {}
    for ring in _concerned(state, request):
        if state.rests(ring):
            why = "still drained, by name or through another host"
        elif ring.state == RingState.SERVING and not review.fleet.healthy(ring):
            why = "not answering yet"
        else:
            continue
        remarks.setdefault(why, set()).add(ring.name)
    remark = "; ".join(f"{why}: {listed('ring', sorted(names))}" for why, names in remarks.items())
    return review.routed(state.rested_at) or Done(remark)


def forget(review: Review, request: operator.Forget) -> Done:
    state = review.state
    role = request.role
    name = request.name
    models.guard(state, request)
    if had_strays := role == "agent" and state.has_strays(role, name):
        review.journal.write(records.NodeLeft(role, name, former=True))
        note(review, request, "forget", None, f"the former machine of {role} {name}")
    if had_strays and (name in review.fleet.nodes[role] or name not in state.roster(role)):
        return Done(f"the machine that was {role} {name} before is forgotten")
    used = [ring for ring in state.rings() if role == "agent" and name in ring.all_hosts]
    if name not in state.roster(role):
        return Done(f"no {role} named {name} is known")
    if name in review.fleet.nodes[role]:
        raise RingserveError(f"{role} {name} is connected; stop it first")
    if used:
        raise RingserveError(
            f"{used[0].id} uses host {name}; replace it, or load a plan without it"
        )
    review.journal.write(records.NodeLeft(role, name))
    if role == "agent" and name in state.resting_hosts:
        review.journal.write(records.RestingSet(state.resting_hosts - {name}, state.resting_rings))
    note(review, request, "forget", None, f"{role} {name}")
    return Done()


def accept_gap(review: Review, request: operator.AcceptGap) -> Done:
    models.guard(review.state, request)
    detail = f"usage gap {request.gap}: {request.text}"[:MAX_NOTE_CHARACTERS]
    if not any(event.detail == detail for event in review.state.events):
        note(review, request, "accept", None, detail)
    return Done()


def kept_details(review: Review, request: operator.KeptDetails, begun: bool) -> Done:
    if not begun:
        note(review, request, "keep", None, f"the details of {request.requests:,} requests")
    return Done()


def waive_keys(review: Review, request: operator.WaiveKeys) -> Done:
    if not review.state.keys_waived:
        review.journal.write(records.KeysWaived())
        note(review, request, "accept", None, "idempotency keys that may have been lost")
    return Done()


def slow(review: Review, request: operator.Slow, begun: bool) -> Done | Progress:
    state = review.state
    lineage = models.chosen(state, request.model)
    slot = (min(models.names(state, lineage), default=""), request.ring, request.stage)
    if not begun:
        models.guard(state, request, lineage)
    if not 1 <= request.factor <= MAX_SLOWDOWN:
        raise RingserveError(f"a factor must be from 1 to {MAX_SLOWDOWN}")
    found = [(ring, host) for ring in state.rings(lineage) if (host := slot_host(ring, *slot[1:]))]
    if not begun and not (request.factor == 1 and slot in state.slowdowns):
        if not found:
            raise RingserveError(f"no live load has a ring {slot[1]} with a stage {slot[2]}")
        pins = [state.live[ring.id.generation].load.pin for ring, _ in found]
        if not any(pin.can_slow for pin in pins):
            raise RingserveError(f"the {pins[-1].backend} back end cannot be slowed")
    hosts = list(dict.fromkeys(host for _, host in found))
    slowed = records.Slowed(*slot, request.factor, tuple(hosts))
    if not begun and state.slowdowns.get(slot) != (slowed if request.factor != 1 else None):
        review.journal.write(slowed)
        detail = f"ring {request.ring} stage {request.stage} by {request.factor:g}"
        note(review, request, "slow", None, detail)
    agents = [review.fleet.agents[host] for host in hosts if host in review.fleet.agents]
    if not all(agent.has(state.sequence) for agent in agents):
        return Progress("")
    silent = review.fleet.silent(hosts)
    return Done(f"no contact with {listed('host', silent)} yet" if silent else "")


def check_hosts(review: Review, request: operator.CheckHosts, link: int) -> HostsChecked | Progress:
    """`check --hosts`: run every check that a load makes before it starts a stage."""
    plan = request.plan
    notes: tuple[str, ...] = ()
    refusal = trials.nobody_to_try(review)
    try:
        save = operator.Save(0, plan, request.pin, beside=request.beside, replaces=request.replaces)
        _, plan, notes, _ = loads.examine(review, save)
    except RingserveError as error:
        refusal = str(error)
    findings = preflight.ask(review, link, plan, request.pin, weights=True, speeds=True)
    hosts = [host for ring in plan.rings for host in ring.hosts]
    standbys = dict.fromkeys(h for ring in plan.rings for h in ring.standby if h not in hosts)
    failed_dials = {}
    for agent in [review.fleet.agents[host] for host in standbys if host in review.fleet.agents]:
        findings.add(agent, preflight.ask_standby(review, link, plan, request.pin, agent))
        links = preflight.ask_standby_links(review, link, plan, request.pin, agent)
        findings.unanswered += links.unanswered
        failed_dials[agent.name] = links.failed_dial
    limit_s = placement_s(plan, request.pin)
    if findings.unanswered and not review.request.passed("answers", limit_s):
        return Progress(
            f"verifying {listed('node', sorted({node.name for node in findings.unanswered}))}"
        )
    errors = {"agent": dict.fromkeys([*hosts, *standbys], ""), "gateway": {}}
    for host in review.fleet.silent(errors["agent"]):
        known = host in review.state.agents
        errors["agent"][host] = (
            "no contact with its agent" if known else "no agent has joined by this name"
        )
    for node in findings.unanswered:
        errors[node.role][node.name] = f"did not answer within {limit_s:g} s"
    for node, answer in findings.answers:
        faults = [
            "" if answer.lacks_files and request.may_fetch else answer.error,
            *(cannot_reach(node, failed) for failed in answer.unreachable),
        ]
        if node.role == "agent":
            faults.append(failed_dials.get(node.name, ""))
        if fault := "; ".join(filter(None, faults)):
            errors[node.role][node.name] = fault
        errors[node.role].setdefault(node.name, "")
    if lacking := sorted({node.name for node, answer in findings.answers if answer.lacks_files}):
        is_public = is_url(plan.model) or (request.pin.inventory and request.pin.inventory.hub)
        where = "" if is_public else ", which the loader's machine or a host must have"
        notes = *notes, f"{listed('node', lacking)} will first fetch from {plan.model}{where}"
    memory = {
        node.name: HostMemory.of(answer)
        for node, answer in findings.answers
        if node.role == "agent"
    }
    speeds = {node.name: answer.speeds for node, answer in findings.answers if answer.speeds}
    costs = _layer_costs(review, plan, request.pin)
    return HostsChecked(errors["agent"], errors["gateway"], memory, refusal, notes, speeds, costs)


def _layer_costs(review: Review, plan: Plan, pin: Pin) -> dict[str, tuple[float, ...]]:
    """Each host's measured cost of a layer, from live loads of the same shape and settings."""
    costs: dict[str, tuple[float, ...]] = {}
    for ring in review.state.rings():
        load = review.state.live[ring.id.generation].load
        # An upgrade changes the arithmetic's version, and this is only a forecast.
        as_new = replace(load.pin, digests=pin.digests, date=pin.date, arithmetic=pin.arithmetic)
        if as_new.bare != pin.bare or load.plan.settings != plan.settings:
            continue
        for stage, seen in zip(ring.ring.stages, review.fleet.stages(ring), strict=True):
            if seen and seen.row_s:
                whole = Cost(seen.fixed_s, seen.row_s, *seen.more_costs)
                cost = whole.times(1 / len(stage.layers)).terms
                costs[stage.host] = max(cost, costs.get(stage.host, cost))
    return costs

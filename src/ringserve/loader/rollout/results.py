"""What `wait` says of a load. Every load ends as serving, superseded or failed.

- It serves once no gateway can give a new conversation older weights.
- It is superseded if it served, a later load took over, and nothing has gone back past it.
- Anything else is a failure, with its cause.
"""

from collections.abc import Iterator

from ringserve.loader import models
from ringserve.loader.failover import moves
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed
from ringserve.loader.rollout import copies, fetching, sameness
from ringserve.loader.rollout.loads import UNLOAD_WAIT_S, UNLOADED, ending
from ringserve.loader.rollout.retirement import unfenced_gateways, witnesses
from ringserve.loader.status.outlook import Outlook, hosts_with_leftovers, is_same_model
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Failure, Progress, Settled, Wait
from ringserve.protocol.plan.schema import Plan


def wait(
    review: Review, request: Wait, outlooks: dict[int, Outlook]
) -> Settled | Progress | Failure:
    state, generation = review.state, request.generation
    load = state.load(generation)
    if load and load.undone and not (load.failed or request.goes_back):
        return Failure(f"generation {generation}: {load.undone}", load.restores)
    if load and request.plan and _is_overtaken(review, load, request.plan):
        return Failure(f"generation {generation} has another plan now; see `ringserve history`")
    if load and state.is_wanted(load):
        return _of_wanted(review, request, load, outlooks.get(generation, Outlook()))
    if load and state.is_queued(load):
        ahead = state.intent(load).want
        return Progress(f"waiting for generation {ahead and ahead.generation} to serve first")
    if later := _later_loads(state, generation):
        if back := _going_back(state, generation, later):
            why = f"generation {back.generation} has gone back to older weights"
            return Failure(f"generation {generation} has served, but {why}")
        why = _older_in_use(review, load) if load else ""
        return Progress(why) if why else _settled(review, generation, later[-1].generation)
    hosts = [host for host, left in state.leftovers.items() if generation in left]
    stopping = any(host in review.fleet.agents for host in hosts)
    if stopping and not review.request.passed("stop", UNLOAD_WAIT_S):
        return Progress("stopping its stages")
    return Failure(ending(state, generation), load.restores if load else 0)


def _of_wanted(
    review: Review, request: Wait, live: LiveLoad, outlook: Outlook
) -> Settled | Progress | Failure:
    number, text = live.generation, outlook.progress
    if request.until == "serving" and outlook.is_done:
        return _settled(review, number)
    if outlook.error:
        return Failure(f"generation {number}: {outlook.error}")
    if outlook.is_done:
        return copies.awaited(review, [live.lineage]) or _settled(review, number, is_complete=True)
    if request.until == "serving" and outlook.has_taken_over:
        text = _older_in_use(review, live)
        if not text:
            return _settled(review, number)
    return Progress(text, outlook.load)


def _settled(
    review: Review, generation: int, superseded_by: int = 0, *, is_complete: bool = False
) -> Settled:
    state = review.state
    if not (load := state.load(generation)):  # It is so old that only its row is kept.
        return Settled(generation, superseded_by=superseded_by)
    rings = load.planned() if generation in state.live else []
    standing = [ring for ring in rings if ring.state < RingState.RETIRED]
    dead = {ring.name for ring in standing if review.see(ring).dead}
    dead.update(ring.name for ring in rings if superseded_by and not ring.served)
    missing = tuple(ring.name for ring in rings if ring.name in dead)
    drained = bool(rings) and all(map(state.rests, rings))
    unconfirmed = tuple(sorted(hosts_with_leftovers(state, load))) if is_complete else ()
    notes = *_notes(review, load), *copies.warnings(review, [load.lineage] if is_complete else [])
    return Settled(generation, load.held, missing, unconfirmed, drained, notes, superseded_by)


def _later_loads(state: State, generation: int) -> list[LiveLoad]:
    """If the load has served: those that have followed it, up to the one that is wanted."""
    load, past = state.load(generation), state.past.get(generation)
    row = load.row() if load else past.row if past else None
    if not row or row.state == "failed" or row.outcome.startswith(UNLOADED):
        return []
    lineage = load.lineage if load else models.known(state).get(row.name)
    if load and not (row.complete or _was_whole(state, load)):
        return []
    return [
        each
        for number, each in sorted((state.recent | state.live).items())
        if number > generation and each.lineage == lineage
        if load or row.complete
        if state.is_wanted(each) or (each.has_served and not each.failed) or each.load.rolls_back
        if not each.held
    ]


def _was_whole(state: State, load: LiveLoad) -> bool:
    intent = state.intent(load)
    has_settled = load.generation in (intent.good and intent.good.generation, intent.previous)
    has_served = load.has_served and (has_settled or all(r.served for r in load.planned()))
    is_given_up = intent.want is not None and intent.want.generation < load.generation
    return has_served and not (load.held or is_given_up)


def _going_back(state: State, generation: int, later: list[LiveLoad]) -> LiveLoad | None:
    """The first rollback since, by an operator or after a failure, to weights before these."""
    release = load.target.release if (load := state.load(generation)) else generation
    return next((each for each in later if each.target.release < release), None)


def _older_rings(state: State, load: LiveLoad) -> Iterator[LiveRing]:
    for ring in (*state.rings(), *state.unsilenced.values()):
        if ring.id.generation < load.generation and ring.served and is_same_model(ring, load):
            yield ring


def _older_in_use(review: Review, load: LiveLoad) -> str:
    """Why a new conversation might still get older weights, or empty text.

    A gateway that has lost only its link to the loader goes on routing to an old ring until that
    closes. If the loader has lost the ring too, nothing can be learned: see `_notes`.
    """
    fleet, older = review.fleet, list(_older_rings(review.state, load))
    for ring in older:
        if ring.state < RingState.DRAINING:
            return f"{ring.id} stays until the new rings answer"
    serving = load.within(RingState.SERVING)
    last = max([load.sequence, *(ring.sequence for ring in serving + older)])
    if behind := fleet.gateways_behind(last):
        return f"waiting for {listed('gateway', behind)} to route to it"
    for ring in older:
        silent, report = unfenced_gateways(review, ring), fleet.report(ring)
        if silent and _is_in_reach(review, ring) and not (report and report.closed):
            return f"no contact with {listed('gateway', silent)}, so {ring.id} must close first"
    return ""


def _is_in_reach(review: Review, ring: LiveRing) -> bool:
    """Once it is retired, only a witness can tell more."""
    hosts = witnesses(ring) if ring.state == RingState.RETIRED else ring.hosts
    return any(host in review.fleet.agents for host in hosts)


def _notes(review: Review, load: LiveLoad) -> Iterator[str]:
    if not review.fleet.gateways:
        yield "no gateway is in contact, so no chat has been tried"
    for ring in _older_rings(review.state, load):
        if (silent := unfenced_gateways(review, ring)) and not _is_in_reach(review, ring):
            gateways = listed("gateway", silent)
            yield f"no contact with {gateways} or with {ring.id}, which together may still answer"
            break
    for ring in load.planned():
        if ring.first_hosts != ring.ring.stage_hosts:
            moved = ring.ring.placed_on(ring.first_hosts).substitutions(ring.ring.stage_hosts)
            yield f"stages of ring {ring.name} have moved {moves.described(moved)}"
    if checks := review.standby_checks.get(load.generation):
        if unchecked := review.fleet.silent(sorted(checks.idle)) + checks.verifying:
            yield f"{listed('standby', unchecked)} has not verified the weights yet"
        for host, failure in (checks.failed_dials | checks.faults).items():
            yield f"standby {host} could not take over: {failure}"
    yield from fetching.uncopied(review, load.generation)


def _is_overtaken(review: Review, load: LiveLoad, plan: Plan) -> bool:
    """Whether an amendment has replaced the plan. A move since then only gets a note."""
    own = [t for t in review.state.intent(load).wanted() if t.generation == load.generation]
    target = own[0] if own else load.target
    if not (own or load.complete) or plan == target.written:
        return False
    return not sameness.has_plan(review, load.lineage, target, plan)

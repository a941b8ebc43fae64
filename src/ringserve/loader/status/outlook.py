"""How a wanted load stands once the reconciler has no step, for `status` and for commands."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import chain, pairwise

from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import STOP_S, Review, listed
from ringserve.loader.rollout import trials
from ringserve.loader.rollout.checks import LoadChecks, only_drained
from ringserve.loader.rollout.retirement import unfenced_gateways, witnesses
from ringserve.loader.status.progress import lacks_room, progress
from ringserve.protocol.control import RingState
from ringserve.protocol.lease import WAIT_S, WAITS
from ringserve.protocol.operator import LoadProgress, LoadRow


@dataclass(frozen=True)
class Outlook:
    """What to tell someone who waits for a load."""

    progress: str = ""
    error: str = ""
    load: LoadProgress | None = None
    has_taken_over: bool = False
    """It answers and cannot fail now, and the rings that it replaces are draining."""
    is_done: bool = False


def outlook(checks: LoadChecks) -> Outlook:
    """Describe the load's progress. This also journals `LoadCompleted`, once that is true."""
    review, live = checks.review, checks.live
    state = review.state
    rings = live.planned()
    dead = [ring for ring in rings if review.see(ring).dead]
    going = _going(state, live)
    drained = all(map(state.rests, rings))
    is_held_up = drained and (dead == rings or any(review.see(ring).in_service for ring in going))
    if is_held_up and not checks.can_fail:
        return Outlook(error=f"{only_drained(live)}, and waits for `ringserve undrain`")
    serving = [ring for ring in rings if ring.state == RingState.SERVING]
    _await_rings(checks, [ring for ring in rings if ring not in dead] or rings, going)
    if serving and not (going or state.intent(live).pending):
        (_await_stops if live.held else _complete)(checks)
    if behind := review.fleet.gateways_behind(max(live.sequence, *(r.sequence for r in rings))):
        checks.wait(f"waiting for {listed('gateway', behind)} to route to it", "routes")
    # A ring that breaks after its rollout is a problem, and no progress.
    moving = (
        going or live.within(RingState.PLACING) or not (serving if live.held else serving == rings)
    )
    under_way = checks.waits and (moving or not (live.complete or live.held))
    if not under_way:
        review.phases.pop(live.generation, None)
        review.deadlines("progress", live.generation).keep_only()
    if not (checks.waits or checks.error):
        return Outlook(is_done=True)
    text = "; ".join([f"{len(serving)} of {len(rings)} rings serve", *checks.waits[:1]])
    # While the change can fail, only the reconciler may say that it has, and it then ends it.
    error = "" if checks.can_fail else checks.error
    stays = any(ring.state < RingState.DRAINING for ring in going)
    answers = any(map(review.fleet.healthy, serving)) and not (live.held or checks.can_fail)
    return Outlook(
        text, error, progress(checks, going) if under_way else None, answers and not stays
    )


def is_same_model(one: LiveLoad | LiveRing, other: LiveLoad) -> bool:
    """Compare by lineage or by name, since a name can pass to a new model while the old drains."""
    return one.lineage == other.lineage or one.model == other.model


def _going(state: State, live: LiveLoad) -> list[LiveRing]:
    """The rings that must be retired before the load is done. A canary replaces only its own."""
    own = {ring.id for ring in live.planned()}
    loads = [each for each in state.live.values() if is_same_model(each, live)]
    loads = [live] if live.held else [e for e in loads if e is live or not state.is_wanted(e)]
    rings = (ring for each in loads for ring in each.within(RingState.WAITING, RingState.DRAINING))
    return [ring for ring in rings if ring.id not in own]


def _await_rings(checks: LoadChecks, alive: list[LiveRing], going: list[LiveRing]) -> None:
    review, held = checks.review, checks.live.held
    serving = [ring for ring in alive if ring.state == RingState.SERVING]
    for ring in serving:
        # A gateway may have joined, or lost its link, since the ring began to serve.
        is_tried = review.state.on_trial(ring) and not held
        if not review.fleet.healthy(ring):
            checks.unhealthy(ring)
        elif is_tried and (problem := trials.judge(review.fleet, ring).problem):
            checks.wait(problem, "trial", ring.id)
    if draining := [str(ring.id) for ring in going if ring.state == RingState.DRAINING]:
        more = f" and {len(draining) - 1} more" if len(draining) > 1 else ""
        why = "draining"
        if lacks_room(review, checks.live):
            why = "the new rings have no room until the answers end on"
        checks.waits.append(f"{why} {draining[0]}{more}")
    elif going:
        checks.waits.append(f"{going[0].id} stays until the new rings answer")
    if not serving or (len(serving) < len(alive) and not held):
        checks.waits.append("placing the next rings")


def _complete(checks: LoadChecks) -> None:
    """A load is complete once the model's others are silenced, and hosts in reach have none."""
    review, live = checks.review, checks.live
    state = review.state
    # Whatever an absent node remembers from before this load must not come back with it.
    kept = [] if live.complete else [number for number in state.live if number <= live.generation]
    for low, high in pairwise([0, *kept]):
        review.journal.retire_generations(low + 1, high - 1)
    for (generation, _), ring in state.unsilenced.items():
        if generation != live.generation and is_same_model(ring, live):
            gateways = listed("gateway", unfenced_gateways(review, ring))
            why = f"{ring.id} is retired but may still answer: it needs word from {gateways}"
            if hosts := witnesses(ring):
                why += f", or from one of {listed('host', hosts)}"
            _await_silence(checks, why, ring.waits)
            return
    if absent := _absent_since_recovery(review, live):
        why = "a load that the store has lost may still answer"
        why += f": it needs word from {listed('gateway', absent)}"
        _await_silence(checks, why, state.recovery_waits)
        return
    _await_stops(checks)
    if not (live.complete or checks.waits):
        review.journal.write(records.LoadCompleted(live.generation))


def _await_silence(checks: LoadChecks, why: str, waits: int) -> None:
    hours = (WAITS - waits) * WAIT_S / 3600
    text = (
        f"the new weights serve, and the load becomes complete by itself within {hours:.1f} hours"
    )
    checks.wait(f"{text}; {why}", "silence")


def _absent_since_recovery(review: Review, live: LiveLoad) -> list[str]:
    """The gateways that may use rings from before the last recovery, until a load fences them."""
    state = review.state
    if not state.recoveries or live.generation <= (recovery := state.recoveries[-1]).at:
        return []
    absent = state.gateways_unfenced
    loads: Iterable[LiveLoad | LoadRow] = chain(
        state.live.values(), (past.row for past in state.past.values())
    )
    if absent and not any(each.complete and each.generation > recovery.at for each in loads):
        return sorted(absent)
    return []


def _await_stops(checks: LoadChecks) -> None:
    review, live = checks.review, checks.live
    hosts = hosts_with_leftovers(review.state, live)
    stopping = [host for host in hosts if host in review.fleet.agents]
    if stopping and checks.obstacle_s("stop") < STOP_S:
        checks.waits.append(f"waiting for {listed('host', stopping)} to stop the old stages")


def hosts_with_leftovers(state: State, live: LiveLoad) -> list[str]:
    """The hosts that may still have retired stages, but for those of other live models."""
    others = {each.lineage for each in state.live.values()} - {live.lineage}

    def is_own(generation: int) -> bool:
        load = state.load(generation)
        return load is None or load.lineage not in others

    return [host for host, left in state.leftovers.items() if any(map(is_own, left))]

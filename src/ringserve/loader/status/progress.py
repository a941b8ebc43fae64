"""How far a load under way has got, for people. No decision rests on it.

A host reports a slice only once it is read, which may take minutes. So between reports, the share
that is done follows the clock and the model's expected load time.
"""

import math

from ringserve.host.keeper.staging import READERS
from ringserve.loader.deadlines import Deadlines
from ringserve.loader.failover.moves import LOADED
from ringserve.loader.fleet import Node
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.review import Review
from ringserve.loader.rollout import drains
from ringserve.loader.rollout.checks import LoadChecks
from ringserve.loader.rollout.room import Room
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import LoadProgress, Phase
from ringserve.protocol.sessions import DRAIN_S

Estimate = tuple[float, float | None]
"""The share of a phase that is done, and the seconds that it still needs, if that can be told."""

LONGEST_FORECAST_S = 600
"""An answer with no `max_tokens` may run for hours, which says nothing of when it will end."""
SETTLING_S = 3.0
"""Requests that were on their way as a drain began have arrived by then."""
LAST_TURN_S = 10.0
"""A draining ring that has begun no answer for so long is taken to get no more."""
GROWN_S = 15.0
"""Turns prolong a drain if its expected length has grown by so much."""
NEARLY_DONE = 0.95
"""The clock alone takes no bar further than this."""


def progress(checks: LoadChecks, going: list[LiveRing]) -> LoadProgress:
    """`going` are the rings that the load replaces. Ask in every review, which times the phases."""
    review, live, number = checks.review, checks.live, checks.live.generation
    rings = live.planned()
    fetches = [node.fetching[number] for node in review.fleet.joined() if number in node.fetching]
    readers = [node for node in review.fleet.agents.values() if number in node.staged]
    staged = [node.staged[number] for node in readers]
    draining = [ring for ring in going if ring.state == RingState.DRAINING]
    has_begun = (draining and checks.swaps) or any(ring.state > RingState.WAITING for ring in rings)
    phase: Phase = "placing"
    is_last = draining == going and not live.within(RingState.WAITING)
    if draining and (is_last or (draining == going and len(rings) == 1) or _is_blocked(checks)):
        phase = "draining"
    elif not has_begun and any(each.done_bytes < each.total_bytes for each in fetches):
        phase = "fetching"
    elif not has_begun and (going or live.held):
        phase = "staging"
    review.polls = True
    began = review.phases.setdefault(number, {})
    # The old stages stop after their drain, and a load that serves does not go back to placing.
    if began and all(ring.state == RingState.SERVING for ring in rings) and not going:
        phase = next(reversed(began))
    saved_at = review.now - (review.journal.unix_time - live.load.saved_at)
    if not (began or live.complete or live.was_held) and saved_at >= review.started_at:
        began[phase] = saved_at  # The first phase includes the load's own commit.
    spent_s = review.now - began.setdefault(phase, review.now)
    done_bytes = total_bytes = 0
    if phase == "fetching":
        done_bytes = sum(each.done_bytes for each in fetches)
        total_bytes = sum(each.total_bytes for each in fetches)
        done, left_s = done_bytes / max(1, total_bytes), _fetch_left_s(checks)
    elif phase == "staging":
        ready, total = sum(each.ready for each in staged), sum(each.total for each in staged)
        done_bytes = sum(each.ready_bytes for each in staged)
        total_bytes = done_bytes * total // max(1, ready)
        reads_s = max((_reads_left_s(checks, node) for node in readers), default=0)
        rounds = max((e.ready // READERS for e in staged if e.ready < e.total), default=0)
        spent_s = max(spent_s, rounds * live.load.pin.load_s)  # This loader may be new.
        done, left_s = _by_the_clock(spent_s, reads_s) if reads_s else (ready / max(1, total), None)
        hosts = {host for ring in rings for host in ring.hosts}
        done *= len(hosts & review.fleet.agents.keys()) / len(hosts)
    elif phase == "placing":
        done, left_s = _placing(checks, rings, spent_s, from_disk="staging" not in began)
        if live.within(RingState.WAITING):
            left_s = _turns_left_s(checks, going, spent_s, left_s)
    else:
        done, left_s = _draining(checks, draining, spent_s)
    ends = [*began.values(), review.now][1:]
    phases_s = {name: end - at for (name, at), end in zip(began.items(), ends, strict=True)}
    elapsed_s = sum(phases_s.values())
    if not (live.complete or live.was_held):  # The journal's time outlives a change of loader.
        elapsed_s = max(elapsed_s, review.journal.unix_time - live.load.saved_at)
    return LoadProgress(phase, elapsed_s, left_s, done, done_bytes, total_bytes, phases_s)


def _noted(checks: LoadChecks) -> Deadlines:
    return checks.review.deadlines("progress", checks.live.generation)


def lacks_room(review: Review, live: LiveLoad) -> bool:
    """Whether it has waiting rings, and none of them fits beside the rings on its hosts."""
    waiting = live.within(RingState.WAITING)
    rings = review.state.rings(live.lineage) if waiting else ()
    room = Room(review.state.intent(live), map(review.see, rings))
    return bool(waiting) and not any(room.fits(review.see(ring)) for ring in waiting)


def _is_blocked(checks: LoadChecks) -> bool:
    """Whether an earlier load's drain holds the room. A swap's own drains are part of placing."""
    has_begun = any(ring.state > RingState.WAITING for ring in checks.live.planned())
    return not (has_begun or checks.swaps) and lacks_room(checks.review, checks.live)


def _by_the_clock(spent_s: float, left_s: float) -> Estimate:
    if left_s <= 0:
        return NEARLY_DONE, None
    return min(NEARLY_DONE, spent_s / (spent_s + left_s)), left_s


def _fetch_left_s(checks: LoadChecks) -> float | None:
    """The slowest node decides, at the rate that it has had so far."""
    review, number = checks.review, checks.live.generation
    times = []
    for node in review.fleet.joined():
        if fetch := node.fetching.get(number):
            at, had = _noted(checks).first(("fetched", node.link), (review.now, fetch.done_bytes))
            if fetch.done_bytes > had:
                lacking = fetch.total_bytes - fetch.done_bytes
                times.append((review.now - at) * lacking / (fetch.done_bytes - had))
    return max(times, default=0) or None


def _reads_left_s(checks: LoadChecks, host: Node) -> float:
    """Negative once the host is overdue, and 0 if it reads nothing."""
    unread = sum(each.total - each.ready for each in host.staged.values() if not each.error)
    rounds = math.ceil(unread / READERS)
    expected_s = rounds * checks.live.load.pin.load_s
    return expected_s and expected_s - _noted(checks).elapsed_s(("reading", host.link, rounds))


def _placing(
    checks: LoadChecks, rings: list[LiveRing], spent_s: float, *, from_disk: bool
) -> Estimate:
    if checks.live.held:
        rings = [ring for ring in rings if ring.state.has_stages] or rings
    stages = [stage for ring in rings for stage in checks.fleet.stages(ring)]
    loaded = sum(bool(stage and stage.state in LOADED) for stage in stages) / len(stages)
    load_s = checks.live.load.pin.load_s
    if from_disk and load_s and all(ring.state == RingState.PLACING for ring in rings):
        return _by_the_clock(spent_s, load_s - spent_s)
    gained = loaded - _noted(checks).first("loaded", loaded)
    return loaded, spent_s * (1 - loaded) / gained if gained > 0 and loaded < 1 else None


def _turns_left_s(
    checks: LoadChecks, going: list[LiveRing], spent_s: float, placing_s: float | None
) -> float | None:
    """Rings that change in turn go by the pace so far, or by their answers if those are longer."""
    noted, answers_s = _noted(checks), _answers_left_s(checks, going)
    if going and (gone := noted.first("going", len(going)) - len(going)) > 0:
        took_s: float = noted.first(("gone", gone), spent_s)
        turn_s = took_s / gone
        pace_s = max(0, turn_s - (spent_s - took_s)) + turn_s * (len(going) - 1)
        return max(pace_s, answers_s or 0) or None
    return answers_s or placing_s


def _answers_left_s(checks: LoadChecks, going: list[LiveRing]) -> float | None:
    review, times = checks.review, []
    for ring in going:
        if report := review.fleet.report(ring):
            drained_s = drains.drained_s(review, ring) if ring.state == RingState.DRAINING else 0
            limit_s = drains.limit_s(review.state, ring) - drained_s
            times.append(max(0, min(report.tokens_left * report.lap_s, limit_s)))
    at_a_time = max(1, checks.live.load.plan.reload.rings_at_a_time)
    left_s = sum(sorted(times, reverse=True)[::at_a_time])
    return left_s if left_s <= LONGEST_FORECAST_S * len(going) else None


def _draining(checks: LoadChecks, rings: list[LiveRing], spent_s: float) -> Estimate:
    """A drain lasts as long as its longest answer, unless the plan cuts it short.

    Beside its successor, a ring that later turns still prolong may get them until `DRAIN_S`.
    """
    review = checks.review
    reports = [(ring, report) for ring in rings if (report := review.fleet.report(ring))]
    sessions = sum(report.running + report.waiting + report.flex_sessions for _, report in reports)
    at_first = _noted(checks).first("sessions", sessions)
    if rings and not any(report.healthy for _, report in reports):
        return 0, None  # Their answers wait at the gateways, where no head counts them.
    is_pressed = checks.swaps or checks.live.within(RingState.WAITING)
    left_s = 0.0
    for ring, report in reports:
        drained_s, needed_s = drains.drained_s(review, ring), report.tokens_left * report.lap_s
        begun = report.finished + report.running + report.waiting + report.flex_sessions
        quiet_s = _noted(checks).stalled_s(("turns", ring.id), (begun,))
        length_s = drained_s + needed_s
        has_grown = length_s > _noted(checks).first(("length", ring.id), length_s) + GROWN_S
        if has_grown and quiet_s < min(LAST_TURN_S, spent_s - SETTLING_S) and not is_pressed:
            needed_s = max(needed_s, DRAIN_S - drained_s)
        left_s = max(left_s, min(needed_s, drains.limit_s(review.state, ring) - drained_s))
    if 0 < left_s <= LONGEST_FORECAST_S:
        return _by_the_clock(min(drains.drained_s(review, ring) for ring in rings), left_s)
    return 1 - sessions / max(1, sessions, at_first), None

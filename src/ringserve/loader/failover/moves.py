"""Moves stages of a ring to other hosts, within their generation.

Each step of a move is journaled before any node hears of it. `MoveBegan` has the new hosts load the
stages, while the ring goes on as it is. A `Move` tombstone then puts the next placement in force,
and makes the last one as stale as a retired generation. If the ring still answers, `HandedOver`
comes between the two, and lets the running answers finish where they are.

- A move to a standby begins as soon as a host is suspected (see `suspects`), and is called off if
  the host is cleared before the standby has loaded. So patience costs no time.
- It is made only once the standby and its new neighbours hear each other.
- If rows still get through, it is a live move, like an operator's.
- An operator's move waits until all the new links have been dialled, and while one is down, so that
  it cannot break a ring that works. It is called off if a standby must take over.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from ringserve.host.health.links import Link, links
from ringserve.loader.failover import recovered, suspects
from ringserve.loader.failover.judge import Suspicion
from ringserve.loader.failover.standbys import Standbys
from ringserve.loader.fleet import Fleet, StandbyFailure
from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.review import Review, cannot_start, listed, placement_s
from ringserve.loader.rollout import drains, fetching, preflight
from ringserve.protocol.control import BY_LOADER, RingState, StageStatus
from ringserve.protocol.fence import RingId
from ringserve.protocol.health import RESTART_S, Neighbour
from ringserve.protocol.operator import Event

UNLINKED_S = 10.0
"""A standby whose links have not come up after this long gives way to the next."""
STARVED_UNLINKED_S = 40.0
"""Like `UNLINKED_S`, if both ends lack CPU time. The next standby would be no quicker."""
START_S = 15.0
"""A stage that has its weights at hand should start within this long."""
TARGET_LOST_S = 5.0
"""A broken ring waits this long for a silent host that it is moving to. A standby may be ready."""
LOADED = ("ready", "suspended")
BROKEN_S = 1.0
"""A previous placement that has been broken for this long has no answers left to finish."""


def advance(review: Review) -> None:
    """Begin, finish or call off every move that is due, after `suspects.find`."""
    state = review.state
    # If a standby has room for only some, it goes to the load that is to take the requests.
    for live in sorted(
        state.live.values(), key=lambda live: live.held or not state.is_wanted(live)
    ):
        standbys = Standbys(review, live)
        rings = live.within(RingState.WAITING, RingState.DRAINING)
        for ring in rings:
            if ring.move and not ring.move.automatic:
                _follow_operator(review, live, ring, ring.move, standbys)
            elif ring.move or ring.ring.standby:
                _fail_over(review, live, ring, standbys)
            else:
                review.deadlines("failover", ring.id).keep_only()
            if ring.outgoing and (
                _moves_on(review, live, ring) or _has_drained(review, ring, ring.outgoing)
            ):
                review.journal.retire_placements(ring.id, ring.ring.stage_hosts)
        stranded = {ring.id for ring in rings if not ring.move and review.missed_hosts(ring)}
        recovered.advance(review, live, stranded)


def described(substitutions: dict[str, str]) -> str:
    return ", ".join(f"from {old} to {new}" for old, new in substitutions.items())


def recovering(review: Review) -> tuple[RingId, ...]:
    """The broken rings whose streams have reason to wait."""
    found = []
    for ring in review.state.rings():
        if ring.state < RingState.SERVING or review.fleet.healthy(ring):
            continue
        if review.state.is_off(ring) and not ring.move and review.fleet.silent(ring.hosts):
            continue  # It is switched off for maintenance.
        starting = any(
            not stage or stage.state == "starting" for stage in review.fleet.stages(ring)
        )
        if ring.move or ring.outgoing or (starting and not review.missed_hosts(ring)):
            found.append(ring.id)
    return tuple(found)


def awaited(review: Review, recovering: tuple[RingId, ...]) -> tuple[RingId, ...]:
    """The recovering rings that have lost an agent, and have no standby to take its place."""
    state, fleet = review.state, review.fleet
    return tuple(
        ring.id
        for ring in (state.rings() if recovering else ())
        if ring.id in recovering
        and not (ring.move or ring.outgoing)
        and any(host in fleet.hung_up_at for host in fleet.silent(ring.hosts))
        and ring.state == RingState.SERVING  # One that drains may borrow a standby.
        and set(ring.ring.standby) <= set(ring.hosts)
    )


def loading_hosts(fleet: Fleet, ring: LiveRing) -> list[str]:
    """The new hosts of a move that have not yet loaded their stages."""
    stages = fleet.incoming_stages(ring) if ring.state.has_stages else []
    hosts = (host for host, stage in stages if not stage or stage.state not in LOADED)
    return list(dict.fromkeys(hosts))


def drained_target(review: Review, ring: LiveRing, hosts: tuple[str, ...]) -> str:
    """Why a move to these hosts would take the ring out of service, or empty text."""
    drained = sorted(review.state.resting_hosts.intersection(hosts))
    if not drained or review.state.rests(ring):
        return ""
    return f"{listed('host', drained)} must be undrained first, or {ring.id} would take no request"


def _fail_over(review: Review, live: LiveLoad, ring: LiveRing, standbys: Standbys) -> None:
    suspects.take_sides(review, live, ring, standbys.idle(ring))
    if standby := standbys.first(ring):
        suspects.narrow(review, live, ring, standby)
    _suspect_slow_returns(review, ring, standbys)
    lost_s = live.load.plan.limits.lost_s
    missed = review.missed_hosts(ring)
    found = review.suspicions.get(ring.id, ())
    # A standby may be needed for a host that stops rows, so slow ones wait for their turn.
    reasons = missed or {each.hosts[0]: each.reason for each in found if len(each.hosts) == 1}
    suspected_s = _suspected_s(review, ring, {*reasons, *ring.substitutions()})
    for host in ring.substitutions():
        if host not in reasons and not _takes_back(review, ring, host, suspected_s[host] < lost_s):
            reasons = reasons | {host: "it came back too late"}
    overdue = [suspected_s[host] >= lost_s for host in reasons]
    obstacle = _standby_obstacle(review, live, ring, standbys)
    chosen = standbys.choose(ring, [host for host in ring.hosts if host in reasons])
    if chosen == ring.substitutions():
        if ring.move and all(overdue) and not obstacle:
            _finish(review, live, ring, ring.move, gently=not missed)
        elif ring.move:
            review.move_progress[ring.id] = obstacle or "the host still has time to come back"
    elif chosen:
        hosts = tuple(chosen.get(host, host) for host in ring.ring.stage_hosts)
        why = "; ".join(f"{host}: {reason}" for host, reason in reasons.items())
        review.journal.write(
            records.MoveBegan(live.generation, ring.id.ring, hosts, True, BY_LOADER, why)
        )
    else:
        why = "no standby is left" if reasons else "the host is no longer suspected"
        review.journal.write(records.MoveCalledOff(live.generation, ring.id.ring, why))


def _suspected_s(review: Review, ring: LiveRing, hosts: Iterable[str]) -> dict[str, float]:
    return review.deadlines("failover", ring.id).track("suspected", hosts)


def _is_starting(stage: StageStatus) -> bool:
    return stage.state == "starting" and not stage.awaits_room


def _suspect_slow_returns(review: Review, ring: LiveRing, standbys: Standbys) -> None:
    """Suspect a host that is back but must load its weights again, if a standby holds them."""
    if ring.state < RingState.SERVING or ring.id not in review.suspicions:
        return
    missed = list(review.missed_hosts(ring))
    stages = list(zip(ring.ring.stage_hosts, review.fleet.stages(ring), strict=True))
    slow = []
    starting = sorted({at for at, s in stages if s and _is_starting(s)}.difference(missed))
    for host, waited_s in review.deadlines("failover", ring.id).track("starting", starting).items():
        # After a power cut some host is the last to load, and no stage has a cost yet.
        others = [s and s.state in LOADED and s.row_s for at, s in stages if at != host]
        if standbys.fetches(host, {ring.id.generation}):
            is_slow = waited_s >= RESTART_S
        else:
            is_slow = waited_s >= START_S and bool(others) and all(others)
        if is_slow:
            slow.append(host)
    chosen = standbys.choose(ring, missed + slow) if slow else {}
    if chosen and (chosen == ring.substitutions() or all(map(standbys.is_staged, chosen.values()))):
        reason = "it must load its weights again"
        review.suspicions[ring.id] += (Suspicion((host,), reason, stops=True) for host in slow)


def _takes_back(review: Review, ring: LiveRing, host: str, is_in_time: bool) -> bool:
    """Whether a host that is no longer suspected keeps its stages."""
    if review.state.is_off(ring):
        return True
    if host in review.state.given_up:
        return False  # Another of its rings has left already, and took the evidence along.
    stages = zip(ring.ring.stage_hosts, review.fleet.stages(ring), strict=True)
    kept_its_stages = all(stage and stage.state in LOADED for at, stage in stages if at == host)
    # After a reboot it must load them again, and the standby has had a long start.
    return kept_its_stages or is_in_time


def _new_links(fleet: Fleet, ring: LiveRing) -> Iterator[tuple[Link, str, str, Neighbour | None]]:
    """Each link that the move adds, a host in contact, the other, and what it hears of it."""
    new = set(ring.substitutions().values())
    incoming = ring.incoming if ring.state.has_stages else None
    for link in sorted(links(incoming)) if incoming else ():
        for host, other in link, link[::-1]:
            if not new.isdisjoint(link) and host in fleet.agents:
                yield link, host, other, fleet.agents[host].neighbours.get(other)


def _standby_obstacle(review: Review, live: LiveLoad, ring: LiveRing, standbys: Standbys) -> str:
    """What the standbys of a move still lack. One that has failed is noted as unfit."""
    fleet = review.fleet
    failures = {}
    starting = {}
    for host, stage in fleet.incoming_stages(ring):
        if stage and cannot_start(stage):
            error = f"stage {stage.index} failed: {stage.error}"
            failures[host] = StandbyFailure(review.now, error)
        elif stage and _is_starting(stage) and not standbys.fetches(host, {live.generation}):
            starting[host] = StandbyFailure(review.now, f"stage {stage.index} does not start")
    deadlines = review.deadlines("failover", ring.id)
    for host, waited_s in deadlines.track("standby starting", starting).items():
        start_s = START_S if standbys.is_staged(host) else live.load.plan.reload.place_s
        if waited_s >= start_s + 2 * live.load.pin.load_s and standbys.has_next(ring, host):
            failures.setdefault(host, starting[host])
    new = set(ring.substitutions().values())
    unlinked = ""
    judge = review.judges.get(ring.id.unplaced)
    unheard = {
        (host, other): link
        for link, host, other, word in _new_links(fleet, ring)
        if word is None or word.state != "heard"
    }
    for (host, other), waited_s in deadlines.track("unlinked", unheard).items():
        unlinked = f"host {host} gets no full-size probes from host {other} yet"
        is_starved = judge and judge.was_starved(host) and judge.was_starved(other)
        if waited_s >= (STARVED_UNLINKED_S if is_starved else UNLINKED_S):
            failure = StandbyFailure(
                review.now, unlinked.removesuffix(" yet"), unheard[host, other]
            )
            failures = dict.fromkeys(new & {host, other}, failure) | failures
    for host in failures.keys() & fleet.agents.keys():
        fleet.agents[host].standby_failures[live.generation] = failures[host]
    loading = loading_hosts(fleet, ring)
    return f"loading the stages on {listed('host', loading)}" if loading else unlinked


def _follow_operator(
    review: Review, live: LiveLoad, ring: LiveRing, move: records.MoveBegan, standbys: Standbys
) -> None:
    load = live.load
    # With no stages to load, nothing else would show that the new host lacks the weights.
    weights = not ring.state.has_stages
    purpose = ("move", ring.id, move.hosts, weights)
    plan = replace(load.plan, rings=(ring.ring.placed_on(move.hosts),))
    findings = preflight.ask(review, purpose, plan, load.pin, weights=weights)
    error = findings.error or drained_target(review, ring, move.hosts)
    error = error or _holds_up_a_standby(review, live, ring, standbys)
    lost = review.fleet.silent(ring.substitutions().values())
    deadlines = review.deadlines("move", move)
    if deadlines.passed("lost", TARGET_LOST_S, holds=bool(lost and review.missed_hosts(ring))):
        error = f"no contact with {listed('host', lost)}"
    for host, stage in review.fleet.incoming_stages(ring):
        if stage and cannot_start(stage):
            error = f"stage {stage.index} on host {host} failed: {stage.error}"
    obstacle = findings.obstacle
    if findings.silent_hosts and set(findings.silent_hosts) <= review.missed_hosts(ring).keys():
        obstacle = ""  # A ring that has lost two hosts is mended one move at a time.
    if not obstacle and (loading := loading_hosts(review.fleet, ring)):
        obstacle = f"loading the stages on {listed('host', loading)}"
    if not obstacle and review.fleet.healthy(ring):  # A link may have failed since it was dialled.
        for _, host, other, word in _new_links(review.fleet, ring):
            if word and word.state == "unheard":
                obstacle = f"host {host} gets no full-size probes from host {other}"
    limit_s = placement_s(load.plan, load.pin)
    new = [review.fleet.agents[host] for host in ring.substitutions().values() if host not in lost]
    lag = fetching.lag(load, new)
    obstacle, error = lag.why or obstacle, lag.why if lag.final else error
    stalled_s = fetching.stalled_s(review, load, new)
    is_late = deadlines.passed(purpose, limit_s, holds=bool(obstacle))
    if is_late and not error and stalled_s >= limit_s:
        error = f"gave up after {limit_s:g} s (place_s, and twice the load time): {obstacle}"
    if error:
        fail(review, ring, move, error)
    elif obstacle:
        review.move_progress[ring.id] = obstacle
    else:
        _finish(review, live, ring, move, gently=not review.missed_hosts(ring))


def fail(review: Review, ring: LiveRing, move: records.MoveBegan, why: str) -> None:
    review.journal.write(records.MoveCalledOff(ring.id.generation, ring.id.ring, why))
    _note(review, ring, move, "move failed", f"{described_move(ring, move)}: {why}")


def _holds_up_a_standby(review: Review, live: LiveLoad, ring: LiveRing, standbys: Standbys) -> str:
    """Why an operator's move must give way: the ring is down, and a standby would mend it."""
    missed = list(review.missed_hosts(ring)) if ring.state >= RingState.SERVING else []
    lost_s = live.load.plan.limits.lost_s
    overdue = [seconds >= lost_s for seconds in _suspected_s(review, ring, missed).values()]
    chosen = standbys.choose(ring, missed)
    if not (chosen and all(overdue)) or chosen.items() <= ring.substitutions().items():
        return ""
    return f"the ring has lost {listed('host', missed)}, and a standby must take over first"


def described_move(ring: LiveRing, move: records.MoveBegan) -> str:
    return f"ring {ring.name} {described(ring.ring.substitutions(move.hosts))}"


def _finish(
    review: Review, live: LiveLoad, ring: LiveRing, move: records.MoveBegan, *, gently: bool
) -> None:
    """With `gently`, running answers finish on the old placement, if that can still answer."""
    left = ring.substitutions().keys() - set(move.hosts)
    given_up = left if move.automatic else set()
    what = f"{described_move(ring, move)}, as placement {ring.next_id.placement}"
    _note(review, ring, move, "move", what)
    review.fleet.times_given_up.update(given_up - review.state.given_up.keys())
    answers = ring.state >= RingState.SERVING and review.fleet.healthy(ring)
    if gently and answers and not ring.outgoing:
        review.journal.write(records.HandedOver(live.generation, ring.id.ring))
    else:
        review.journal.retire_placements(ring.next_id, move.hosts)


def _moves_on(review: Review, live: LiveLoad, ring: LiveRing) -> bool:
    """Whether the next move needs the last one to end. A passing suspicion does not."""
    if ring.move and ring.move.automatic:
        return review.deadlines("move", ring.move).passed("patience", live.load.plan.limits.lost_s)
    return ring.move is not None


def _has_drained(review: Review, ring: LiveRing, outgoing: LiveRing) -> bool:
    report, silent = review.fleet.report(outgoing), review.fleet.silent(outgoing.hosts)
    # While a host that stays is silent, the new placement could not take the answers either.
    paused = set(silent) <= set(ring.hosts) if silent else report and report.intact
    is_broken = not (paused or (report and report.healthy))
    is_late = review.deadlines("health", outgoing.id).passed("broken", BROKEN_S, holds=is_broken)
    return is_late if is_broken else drains.is_over(review, outgoing)


def _note(review: Review, ring: LiveRing, move: records.MoveBegan, action: str, what: str) -> None:
    event = Event(review.journal.unix_time, action, ring.id.generation, what, move.by, move.reason)
    review.journal.write(records.Noted(event))

"""Brings each ring's evidence to its `Judge`, and settles what the judge leaves open.

- The loader's own word against a host counts only while the ring is broken. Losing touch with the
  loader alone moves nothing.
- A host's word is old if the ring's other hosts have spoken since. So a loader that is behind with
  its reading finds nobody silent.
- When both ends of a link are suspect, the standby takes the place of each in turn: links are timed
  from the sender to it, and from it to the receiver, both ways if both dial. The end with the
  slowest one is at fault.
- In a partition, the ring keeps the side that its standbys are on, if they suffice for the rest.
- Gateways are a head's neighbours too. One that does not hear a healthy ring dials its head and
  another host. If only the head fails, it is the head that must move, since a gateway cannot.
- If rows keep stopping at the heads of most rings, the load is at fault, and no head moves.
- A host that holds one ring up does the same to its other rings, even if they are idle.
- Stages serve on beside a stalled disk, but none can start there. When one must, the host is slow.
- A stage that cannot start fails a new load. But nothing comes after a rollback or a restoration,
  so there a standby is tried first.
"""

from dataclasses import replace
from functools import partial
from statistics import median_low

from ringserve.host.health.links import Link, links
from ringserve.loader.failover.judge import (
    KEEP_STOPPING,
    REPEAT_S,
    Evidence,
    Judge,
    Suspicion,
    excused,
)
from ringserve.loader.failover.sickness import STALL_FACTOR
from ringserve.loader.fleet import Fleet
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.review import Review, cannot_start, listed
from ringserve.loader.rollout import preflight
from ringserve.protocol.control import STATUS_S, RingState
from ringserve.protocol.health import RESTART_S

OLD_WORD_S = 1.5 * STATUS_S
LATE_S = 15.0
"""On busy machines, the last of a large fleet may take this long to reach a new leader."""
TIMING_S = 3.0
"""A link that has not been timed by then carries nothing."""
DEAD_DISK_S = 15.0
"""Longer than a busy disk takes to sync, and well within the default `place_s`."""


def find(review: Review) -> None:
    """Fill `review.suspicions`."""
    rings = [ring for ring in review.state.rings() if not review.state.is_off(ring)]
    before = review.judges
    review.judges = {}
    new = (host for ring in rings if not ring.served for host in review.fleet.silent(ring.hosts))
    silent_s = review.deadlines("new rings").track("silent", new)
    late = {host for host, seconds in silent_s.items() if seconds >= LATE_S}
    for ring in rings:
        judge = review.judges[ring.id.unplaced] = before.get(ring.id.unplaced) or Judge()
        review.suspicions[ring.id] = judge.suspicions(_evidence(review, ring, late), review.now)
    _excuse_heads(review, rings)
    for ring in rings:
        if not review.suspicions[ring.id] and (cut := _gateways_cut_off(review, ring)):
            stops = len(cut) == len(review.fleet.gateways)
            who = "no gateway can" if stops else f"{listed('gateway', cut)} cannot"
            reason = f"{who} reach it"
            review.suspicions[ring.id].append(Suspicion((ring.ring.head,), reason, stops))
        if not review.suspicions[ring.id]:
            review.suspicions[ring.id] = _ends_the_way_back(review, ring)
        if not review.suspicions[ring.id]:
            review.suspicions[ring.id] = _has_a_dead_disk(review, ring)
    lasting = [each for found in review.suspicions.values() for each in found if not each.stops]
    for suspicion in lasting:
        for ring in rings:
            found = review.suspicions[ring.id]
            named = {host for each in found for host in each.hosts}
            if set(suspicion.hosts) <= set(ring.hosts) - named:
                found.append(suspicion)


def _excuse_heads(review: Review, rings: list[LiveRing]) -> None:
    """Compare the rings' heads, and set aside the suspicions that no move would end."""
    judges = {ring.id: review.judges[ring.id.unplaced] for ring in rings}
    lost_s: dict[str, float] = {}
    for ring in rings if any(review.suspicions.values()) else ():
        head = ring.ring.head
        lately_s = judges[ring.id].stalls.lost_s(frozenset([head]), review.now - REPEAT_S)
        lost_s[head] = max(lost_s.get(head, 0), lately_s)
    usual_s = median_low(lost_s.values()) if len(lost_s) > 1 else 0
    for ring in rings:
        found, head = review.suspicions[ring.id], ring.ring.head
        for at, each in enumerate(found):
            is_stalling = (each.hosts, each.reason) == ((head,), KEEP_STOPPING)
            if is_stalling and STALL_FACTOR * usual_s > lost_s[head]:
                found[at] = excused(each, "as at the heads of most rings")
        judges[ring.id].futile = [each for each in found if each.futile]
        found[:] = (each for each in found if not each.futile)


def take_sides(review: Review, live: LiveLoad, ring: LiveRing, standbys: list[str]) -> None:
    """Where links are cut, suspect the hosts that no working links join to any standby."""
    found = review.suspicions.get(ring.id, [])
    others = [each for each in found if not each.cut]
    is_late = review.deadlines("failover", ring.id).passed("side", TIMING_S, holds=others != found)
    if others == found:
        return
    agents = review.fleet.agents
    hosts = agents.keys() & set(ring.hosts).difference(*(e.hosts for e in others if e.stops))
    reaches = partial(preflight.can_dial, review, "side", live.load)
    dials = [
        (host, (reaches(agents[standby], host), reaches(agents[host], standby)))
        for standby in standbys
        for host in sorted(hosts)
    ]
    if not is_late and any(None in ways for _, ways in dials):
        return
    far = set(hosts)
    near = {host for host, ways in dials if all(ways)}
    while near:
        far -= near
        words = (word for host in near for word in agents[host].neighbours.values())
        near = far.intersection(word.host for word in words if word.state != "unheard")
    if far and far != hosts and len(ring.hosts) - len(hosts - far) <= len(standbys):
        reason = "a partition cuts it off from the standbys"
        found[:] = *others, *(Suspicion((host,), reason, stops=True) for host in sorted(far))


def narrow(review: Review, live: LiveLoad, ring: LiveRing, standby: str) -> None:
    """Replace the suspicion of a link by that of one end, as soon as that is known."""
    found = review.suspicions.get(ring.id, [])
    timed = ((each.hosts, standby) for each in found if len(each.hosts) == 2)
    timed_s = review.deadlines("failover", ring.id).track("ends", timed)
    for position, suspicion in enumerate(found):
        if len(suspicion.hosts) == 2:
            is_late = timed_s[suspicion.hosts, standby] >= TIMING_S
            sender, receiver = suspicion.hosts
            ways = links(ring.ring) & {(sender, receiver), (receiver, sender)}
            if end := _faulty_end(review, live, [(sender, receiver), *ways], standby, is_late):
                found[position] = replace(suspicion, hosts=(end,))


def _faulty_end(
    review: Review, live: LiveLoad, ways: list[Link], standby: str, is_late: bool
) -> str | None:
    """Time the links between each end and the standby, and return the end with the slowest."""
    purpose = ("end", *ways[0], standby)
    tests = [(start, (start, standby)) for start, _ in ways]
    tests += ((end, (standby, end)) for _, end in ways)
    speeds = [
        (host, preflight.time_link(review, (purpose, link), live.load, *link))
        for host, link in tests
    ]
    if not is_late and any(speed is None for _, speed in speeds):
        return None
    return min(ways[0], key=lambda end: min(speed or 0 for host, speed in speeds if host == end))


def _evidence(review: Review, ring: LiveRing, late: set[str]) -> Evidence:
    fleet = review.fleet
    agents = [fleet.agents[host] for host in ring.hosts if host in fleet.agents]
    newest = max((agent.heard_at for agent in agents), default=0)
    words = {each.name: each.neighbours for each in agents if newest - each.heard_at <= OLD_WORD_S}
    unseen = not any(("agent", host) in fleet.heard for host in ring.hosts)
    # While other nodes are still arriving, a ring with no host yet may only be slow to boot.
    since = max(fleet.heard.values(), default=review.started_at) if unseen else review.started_at
    gone = [
        host
        for host in fleet.silent(ring.hosts)
        if review.now - fleet.hung_up_at.get(host, since) >= RESTART_S
        and (ring.served or host in late or _is_known_lost(review, host))
        # A misspelt name fails the load instead.
        and (host in review.state.agents or ring.state >= RingState.SERVING)
    ]
    stages = fleet.stages(ring) if ring.state >= RingState.SERVING else []
    gone = gone if gone and _is_broken(fleet, ring) else []
    near = (fleet.agents.get(host) for host in (*ring.hosts, *ring.ring.standby))
    starved = [agent.name for agent in near if agent and agent.as_agent.starved]
    crashes = report.repeated_crashes if (report := fleet.report(ring)) else None
    contact = fleet.agents, fleet.hung_up_at
    return Evidence(ring.ring, gone, words, stages, unseen, starved, *contact, crashes)


def _is_known_lost(review: Review, host: str) -> bool:
    """Whether the loader gave the host up, or this review already suspects it in an older ring."""
    is_suspected = any(host in each.hosts for found in review.suspicions.values() for each in found)
    return is_suspected or host in review.state.given_up


def _ends_the_way_back(review: Review, ring: LiveRing) -> list[Suspicion]:
    """The one host where weights that have served cannot start, while nothing else serves."""
    good = review.state.intent(ring).good
    goes_back = good and good.generation == ring.id.generation and ring.name in good.ring_names
    if not goes_back or ring.state != RingState.PLACING:
        return []
    if any(map(review.fleet.healthy, review.state.answering(ring.lineage))):
        return []
    failed = {
        host: f"stage {stage.index} cannot start: {stage.error}"
        for host, stage in zip(ring.ring.stage_hosts, review.fleet.stages(ring), strict=True)
        if stage and cannot_start(stage)
    }
    if len(failed) > 1:
        return []
    return [Suspicion((host,), reason, stops=True) for host, reason in failed.items()]


def _has_a_dead_disk(review: Review, ring: LiveRing) -> list[Suspicion]:
    """Suspect a host if its disk alone is stalled. Several may just share their storage."""
    near = map(review.fleet.agents.get, {*ring.hosts, *ring.ring.standby})
    match [agent for agent in near if agent and agent.as_agent.disk_stalled_s]:
        case [agent] if agent.name in ring.hosts and agent.as_agent.disk_stalled_s >= DEAD_DISK_S:
            if _needs_its_disk(review, ring, agent.name):
                return [Suspicion((agent.name,), "its disk does not answer", stops=False)]
    return []


def _needs_its_disk(review: Review, ring: LiveRing, host: str) -> bool:
    """Whether a stage must start or stop. Until then the standby is kept for a lost host."""
    rings = review.state.rings(review.state.live[ring.id.generation].lineage)
    stages = zip(ring.ring.stage_hosts, review.fleet.stages(ring), strict=True)
    own = (stage for at, stage in stages if at == host)
    is_loaded = all(stage and stage.state in ("ready", "suspended") for stage in own)
    return not is_loaded or any(each.state != RingState.SERVING for each in rings)


def _gateways_cut_off(review: Review, ring: LiveRing) -> list[str]:
    """The gateways that cannot reach the ring's head, but could reach a host in its place."""
    fleet = review.fleet
    gateways = fleet.gateways if fleet.healthy(ring) else {}
    deaf = [gateway for gateway in gateways.values() if ring.id not in gateway.healthy]
    deaf_s = review.deadlines("health", ring.id).track("deaf", (each.name for each in deaf))
    if not deaf:
        return []
    head = ring.ring.head
    others = (*(host for host in ring.ring.standby if host not in ring.hosts), *ring.hosts[1:])
    other = next((host for host in others if host in fleet.agents), None)
    load = review.state.live[ring.id.generation].load
    cut = []
    for gateway in deaf:
        if other and deaf_s[gateway.name] >= OLD_WORD_S:
            purpose = ("head", gateway.failed_dial(head) is None)  # A change asks again.
            reaches = partial(preflight.can_dial, review, purpose, load, gateway)
            if (reaches(head), reaches(other)) == (False, True):
                cut.append(gateway.name)
    return cut


def _is_broken(fleet: Fleet, ring: LiveRing) -> bool:
    if ring.ring.head in fleet.agents:
        return not fleet.healthy(ring)
    if any(ring.id in gateway.healthy for gateway in fleet.gateways.values()):
        return False
    # Another host's lease shows that the head still sends heartbeats round the whole ring.
    return not any(stage and stage.state == "ready" for stage in fleet.stages(ring))

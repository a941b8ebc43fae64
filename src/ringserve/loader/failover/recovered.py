"""Makes a host that the loader gave up a standby again, once it is sound.

- It must have been in contact for `spare_after_s` without a break, with its old stages gone. That
  time doubles whenever the same host is given up again.
- A ring that is down for want of a standby does not wait for that. Only a host that keeps failing
  waits then, for seconds that double, so that two bad hosts do not keep trading places.
- It must then pass a standby's check of the weights, and carry rows to and from the ring about as
  fast as the ring's own links do. If it fails, its time starts again.
- A link to a host that is itself suspected says nothing of this one, and is not timed. So a ring
  that has lost another host gets its spare just when it needs one.
- A host that an operator replaced is left alone, since it may be about to be switched off.
"""

from collections.abc import Collection

from msgspec.structs import replace

from ringserve.host.health.links import links
from ringserve.loader.failover.judge import SLOW_LINK
from ringserve.loader.fleet import Node
from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.spares import Spares
from ringserve.loader.review import Review
from ringserve.loader.rollout import preflight
from ringserve.protocol.control import BY_LOADER, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.operator import Event

MOST_DOUBLINGS = 6


def advance(review: Review, live: LiveLoad, stranded: Collection[RingId]) -> None:
    state = review.state
    after_s = live.load.plan.limits.spare_after_s
    is_named = any(target.generation == live.generation for target in state.intent(live).targets())
    for host, sound_s in _sound_s(review).items() if after_s and is_named else ():
        agent, spares = review.fleet.agents[host], Spares(state)
        rings = [
            ring
            for ring in live.planned()
            if ring.state <= RingState.SERVING
            and (ring.served or ring.id in stranded)
            and host in spares.returning(ring)
        ]
        if not rings:
            continue
        attempt = ("spare", agent.link, agent.failed_proofs)
        repeats = max(review.fleet.times_given_up[host] - 1, 0)
        wait_s = after_s * 2 ** min(repeats, MOST_DOUBLINGS)
        if needy := [ring for ring in rings if ring.id in stranded]:
            rings = needy
            wait_s = min(wait_s, 2 ** min(repeats + agent.failed_proofs, MOST_DOUBLINGS) - 1)
        if sound_s < wait_s:
            continue
        fault = _fault(review, (*attempt, live.generation), live, rings[0], agent)
        if fault:
            agent.failed_proofs += 1
            agent.unproven = fault
        elif fault is not None:
            resting = state.resting_hosts, state.resting_rings
            review.journal.write(records.RestingSet(*resting, recovered=host))
            what = f"host {host} has recovered, and is a standby"
            event = Event(review.journal.unix_time, "spare", live.generation, what, BY_LOADER, "")
            review.journal.write(records.Noted(event))


def _sound_s(review: Review) -> dict[str, float]:
    """For how long each host that has yet to prove itself has been back with no fault."""
    state = review.state
    back = sorted(state.given_up.keys() - state.recovered - state.leftovers.keys())
    agents = filter(None, map(review.fleet.agents.get, back))
    sound = (
        agent for agent in agents if not (agent.as_agent.problem or agent.as_agent.disk_stalled_s)
    )
    attempts = ((agent.name, agent.link, agent.failed_proofs) for agent in sound)
    sound_s = review.deadlines("spares").track("sound", attempts)
    return {host: seconds for (host, _, _), seconds in sound_s.items()}


def _fault(
    review: Review, purpose: tuple[object, ...], live: LiveLoad, ring: LiveRing, agent: Node
) -> str | None:
    """What is wrong with the host, or empty text. None until that is known."""
    load = live.load
    plan = replace(load.plan, rings=(replace(ring.ring, standby=(agent.name,)),))
    weights = preflight.ask_standby(review, purpose, plan, load.pin, agent)
    if weights is None or weights.error:
        return weights.error if weights else None
    report = review.fleet.report(ring)
    slowest = min((speed for _, speed in report.link_bytes_per_s), default=0) if report else 0
    # A ring that only shares the standby has no place of this host's, so its last one is tried.
    place = review.state.replaced[agent.name]
    place = place if place in ring.hosts else ring.hosts[-1]
    back = [agent.name if host == place else host for host in ring.ring.stage_hosts]
    suspected = {host for each in review.suspicions.get(ring.id, ()) for host in each.hosts}
    for start, end in sorted(links(ring.ring.placed_on(back))):
        if agent.name in (start, end) and suspected.isdisjoint((start, end)):
            speed = preflight.time_link(review, (purpose, start, end), load, start, end)
            if speed is None:
                return None
            if speed <= slowest / SLOW_LINK:
                return f"the link from {start} to {end} carries {speed / 1e6:,.1f} MB/s"
    return ""

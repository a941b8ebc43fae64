"""The problems that `status` shows about sick hosts, links, standbys, moves and the store."""

from collections.abc import Iterator

from ringserve.loader import models
from ringserve.loader.failover import moves
from ringserve.loader.journal.spares import Spares
from ringserve.loader.review import Review, cannot_reach, listed
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Problem


def problems(review: Review) -> Iterator[Problem]:
    yield from _sick_hosts(review)
    yield from _failed_dials(review)
    yield from _moves(review)
    yield from _standbys(review)
    yield from _rings_with_no_standby(review)
    yield from _rings_out(review)
    yield from review.fleet.store_problems


def _sick_hosts(review: Review) -> Iterator[Problem]:
    """One problem for each host. A silent host has a problem of its own."""
    texts = {}
    futile = (judge.futile for judge in review.judges.values())
    for suspicion in (each for found in (*futile, *review.suspicions.values()) for each in found):
        verb = "is" if len(suspicion.hosts) == 1 else "may be"
        for host in suspicion.hosts:
            texts[host] = f"host {host} {verb} sick: {suspicion.reason}"
    for host, text in texts.items():
        if host in review.fleet.agents:
            yield Problem("host_sick", text, host)


def _failed_dials(review: Review) -> Iterator[Problem]:
    """One problem for each host. A silent host has a problem of its own."""
    failures: dict[str, list[str]] = {}
    texts: dict[str, str] = {}
    for node in review.fleet.joined():
        for failed in node.unreachable:
            if failed.host in review.fleet.agents:
                failures.setdefault(failed.host, []).append(node.name)
                texts.setdefault(failed.host, cannot_reach(node, failed))
    for host, (_, *others) in failures.items():
        more = f"; nor can {listed('node', others)}" if others else ""
        yield Problem("host_unreachable", texts[host] + more, host)


def _moves(review: Review) -> Iterator[Problem]:
    for ring in review.state.rings():
        if ring.move and ring.move.automatic:
            substitutions = ring.substitutions()
            text = f"{ring.id} is moving {moves.described(substitutions)} ({ring.move.reason})"
            text = models.about(review.state, ring.id.generation, text)
            yield Problem("ring_moving", text, next(iter(substitutions)))


def _rings_with_no_standby(review: Review) -> Iterator[Problem]:
    """Rings that have used up their standbys. A free but unfit standby has a problem of its own."""
    state, spares = review.state, Spares(review.state)
    for ring in state.rings():
        checks = review.standby_checks.get(ring.id.generation)
        if ring.state != RingState.SERVING or not checks or checks.idle & set(ring.ring.standby):
            continue
        left = spares.unproven(ring)
        if ring.ring.standby or left:
            text = f"{ring.id.unplaced} has no standby left"
            for agent in filter(None, map(review.fleet.agents.get, left)):
                if agent.unproven:
                    text += f"; {agent} is not yet sound: {agent.unproven}"
            yield Problem("no_standby", models.about(state, ring.id.generation, text))


def _rings_out(review: Review) -> Iterator[Problem]:
    """Report a swap that stops more rings than `rings_at_a_time`, as shared hosts can force."""
    for lineage, intent in review.state.intents.items():
        want, layout = intent.want, intent.layout
        if want and layout and want != layout:
            serving = sum(ring.state == RingState.SERVING for ring in review.state.rings(lineage))
            usual = min(len(want.plan.rings), len(layout.plan.rings))
            if 0 < serving < usual - max(1, want.plan.reload.rings_at_a_time):
                text = f"only {serving} of {usual} rings serve"
                yield Problem("rings_out", f"{text} while generation {want.generation} is loaded")


def uncovered(review: Review) -> Iterator[Problem]:
    """Rings for which a takeover would have to read weights from disk."""
    for generation, checks in review.standby_checks.items():
        live = review.state.live.get(generation)
        agents = filter(None, map(review.fleet.agents.get, checks.idle))
        staged = ((agent.name, agent.staged.get(generation)) for agent in agents)
        ready = {host for host, each in staged if each and each.ready == each.total}
        if names := [
            ring.name
            for ring in (live.within(RingState.SERVING, RingState.DRAINING) if live else ())
            if ready.isdisjoint(ring.ring.standby) and not checks.idle.isdisjoint(ring.ring.standby)
        ]:
            rings = f"generation {generation} {listed('ring', names)}"
            text = f"no standby holds all the weights of {rings}"
            yield Problem("uncovered", f"{text}, so a takeover may take a whole load time")


def returned(review: Review) -> Iterator[Problem]:
    """Hosts that were given up and are back, but in no ring's list yet."""
    state, spares = review.state, Spares(review.state)
    serving = (ring for ring in state.rings() if ring.state == RingState.SERVING)
    for host in sorted({host for ring in serving for host in spares.returning(ring)}):
        if agent := review.fleet.agents.get(host):
            text = f"host {host} is back, and becomes a standby once it has stayed sound"
            yield Problem("returned", text + (agent.unproven and f"; now {agent.unproven}"), host)


def _standbys(review: Review) -> Iterator[Problem]:
    faults = {}
    for generation, checks in review.standby_checks.items():
        for host in sorted(checks.idle):
            if not (agent := review.fleet.agents.get(host)):
                faults[host] = review.why_silent(host)
            elif (staged := agent.staged.get(generation)) and staged.error:
                faults[host] = f"it cannot stage generation {generation}: {staged.error}"
        faults |= checks.failed_dials | checks.faults
    for host, fault in faults.items():
        if host not in review.state.resting_hosts:
            yield Problem("standby_unfit", f"standby {host} could not take over: {fault}", host)

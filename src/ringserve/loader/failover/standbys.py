"""Which of a ring's standby hosts can take a lost host's stages.

- Standbys are chosen in the order of the ring's list (see `journal.spares`). One that is still
  fetching the weights comes last, even if a move to it has begun.
- A standby's weights and links are checked as soon as a load names it. A spare with the wrong
  files or address is then found on a quiet day, and not when it is needed.
- A standby stands in for one host at a time, since it has one host's memory.
- A reload waits for a standby to stage its weights, but only while that makes progress.
- A standby must have room for the ring: see `room`.
"""

from itertools import dropwhile

from msgspec.structs import replace

from ringserve.loader.fleet import Node, StandbyFailure
from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.spares import Spares
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, StandbyChecks, placement_s
from ringserve.loader.rollout import preflight
from ringserve.protocol.control import RingState
from ringserve.protocol.plan.schema import Plan

RETRY_FAILED_S = 60.0
"""A standby whose stages failed to start is passed over for this long."""
RETRY_LINK_S = 3.0
"""If it was a link that failed, that is tried this often, and the standby is fit once it works."""
BRIEF_ABSENCE_S = 15.0
"""A reload waits this long for a standby whose agent restarts, or whose link or fetch fails."""


def dismiss(review: Review, host: str) -> None:
    """Forget that the host was given up, so that it stands by only where a plan says so."""
    state = review.state
    review.journal.write(records.RestingSet(state.resting_hosts, state.resting_rings, host))


def readmit(review: Review, plan: Plan) -> None:
    """If `spare_after_s` is 0, only a new plan makes a given-up host a standby again."""
    named = {host for ring in plan.rings for host in ring.standby if host not in ring.hosts}
    for host in (
        sorted(named & review.state.given_up.keys()) if not plan.limits.spare_after_s else ()
    ):
        dismiss(review, host)


def dismiss_unplanned(review: Review) -> None:
    """Dismiss the hosts that no plan names any more, and that have no stages left to move."""
    state = review.state
    if state.given_up:
        named = (host for host, _, _ in Spares(state).named)
        in_use = (ring.hosts for ring in state.rings())
        for host in sorted(set(state.given_up).difference(named, *in_use)):
            dismiss(review, host)


def busy_hosts(state: State, live: LiveLoad) -> set[str]:
    """The hosts that cannot stand by for a generation, though its plan may name them."""
    own = {h for ring in live.within(RingState.WAITING, RingState.DRAINING) for h in ring.hosts}
    # One that has taken over in another generation can take only the same host's stages here.
    stand_ins = set(state.replaced.values()).difference(own, map(state.replaced.get, own))
    in_use = (host for ring in state.rings(live.lineage) for host in ring.hosts)
    return own | state.hosts_of_others(live.lineage) | (stand_ins and stand_ins & set(in_use))


class Standbys:
    """One generation's standbys, as one review finds them."""

    def __init__(self, review: Review, live: LiveLoad) -> None:
        self._review = review
        self._live = live
        self._rings = live.within(RingState.WAITING, RingState.DRAINING)
        self._plan = replace(live.load.plan, rings=tuple(ring.ring for ring in self._rings))
        named = dict.fromkeys(host for ring in self._rings for host in ring.ring.standby)
        self._checks = StandbyChecks(idle=named.keys() - busy_hosts(review.state, live))
        review.standby_checks[live.generation] = self._checks
        self._deadlines = review.deadlines("standbys", live.generation)
        every = (host for ring in review.state.rings() for host in ring.ring.standby)
        self._absent_s = review.deadlines("standbys").track("absent", review.fleet.silent(every))
        reading = []
        for host in named:
            if host in self._checks.idle and host in review.fleet.agents:
                self._verify(review.fleet.agents[host])
            if host in self._checks.idle and self._lacks_weights(host):
                reading.append(host)
                if self._makes_progress(host):
                    self._checks.staging.append(host)
        self._deadlines.keep_only(reading)

    def idle(self, ring: LiveRing) -> list[str]:
        """The ring's standbys that are free and in contact, whether or not they are fit."""
        return [h for h in ring.ring.standby if h in self._checks.idle and self._is_available(h)]

    def first(self, ring: LiveRing) -> str | None:
        """The standby that the ring would use next."""
        return next(filter(self._is_fit, self.idle(ring)), None)

    def choose(self, ring: LiveRing, lost: list[str]) -> dict[str, str]:
        """A standby for each of the lost hosts, or none at all if that would not mend the ring."""
        state = self._review.state
        # In a reload, a standby that is idle in this generation may be in use in the other.
        rings = list(state.rings()) if lost else []
        in_use = {host for other in rings for host in other.hosts}
        stands_in_for = {new: old for old, new in state.replaced.items() if new in in_use}
        stands_in_for |= {new: old for each in rings for old, new in each.substitutions().items()}
        for old in lost:
            if state.replaced.get(old) in in_use:
                stands_in_for[state.replaced[old]] = old
        chosen: dict[str, str] = {}
        for old in lost:
            begun = [host for host in ring.ring.standby if stands_in_for.get(host) == old]
            unclaimed = self._checks.idle - stands_in_for.keys()
            free = [host for host in ring.ring.standby if host in unclaimed]
            usable = [host for host in begun + free if self._can_take(ring, old, host)]
            if not usable:
                return {}
            # All of the host's rings must come to the same choice.
            needed = {r.id.generation for r in rings if old in r.hosts and r.state.has_stages}
            ready = [host for host in usable if host in in_use or not self.fetches(host, needed)]
            chosen[old] = (ready or usable)[0]
            stands_in_for[chosen[old]] = old
        return chosen

    def has_next(self, ring: LiveRing, standby: str) -> bool:
        """Whether a later standby in the list is ready. Earlier ones would take turns for ever."""
        later = dropwhile(lambda host: host != standby, ring.ring.standby)
        old = next(old for old, new in ring.substitutions().items() if new == standby)
        taken = {
            new for each in self._review.state.rings() for new in each.substitutions().values()
        }
        free = self._checks.idle.intersection(later) - taken
        return any(
            self._can_take(ring, old, host) and self.is_staged(host) for host in sorted(free)
        )

    def is_staged(self, host: str) -> bool:
        staged = self._review.fleet.agents[host].staged.get(self._live.generation)
        return staged is not None and staged.ready == staged.total

    def fetches(self, host: str, generations: set[int]) -> bool:
        agent = self._review.fleet.agents[host]
        return not all(map(agent.has_fetched, generations & agent.fetching.keys()))

    def _can_take(self, ring: LiveRing, old: str, standby: str) -> bool:
        has_begun = ring.substitutions().get(old) == standby
        return self._is_fit(standby) and (has_begun or self._review.fits_moved(ring, old, standby))

    def _is_available(self, host: str) -> bool:
        return host in self._review.fleet.agents and host not in self._review.state.resting_hosts

    def _is_fit(self, host: str) -> bool:
        return self._is_available(host) and host not in self._checks.faults

    def _lacks_weights(self, host: str) -> bool:
        """Whether the standby is still reading the weights. One whose read has failed is not."""
        agent = self._review.fleet.agents.get(host)
        staged = agent.staged.get(self._live.generation) if agent else None
        is_reading = staged and staged.ready < staged.total and not staged.error
        return bool(is_reading) or not (agent and agent.has(self._live.sequence))

    def _makes_progress(self, host: str) -> bool:
        """False for a standby that stays silent or has stalled."""
        live, agent = self._live, self._review.fleet.agents.get(host)
        fetched = sum(each.done_bytes for each in agent.fetching.values()) if agent else 0
        read = sum(each.ready for each in agent.staged.values()) if agent else 0
        stalled_s = self._deadlines.stalled_s(host, (fetched, read))
        if stalled_s >= placement_s(live.load.plan, live.load.pin):
            return False
        if agent and (fetch := agent.fetching.get(live.generation)) and fetch.error:
            return not fetch.final and stalled_s < BRIEF_ABSENCE_S
        return host in self._review.state.agents and self._absent_s.get(host, 0) < BRIEF_ABSENCE_S

    def _is_over(self, failure: StandbyFailure) -> bool:
        self._review.polls = True
        age_s = self._review.now - failure.at
        if not failure.link or age_s >= RETRY_FAILED_S:
            return age_s >= RETRY_FAILED_S
        if self._review.fleet.silent(failure.link):  # The next move may not need that host.
            return age_s >= RETRY_LINK_S
        purpose = ("mended", failure.link, age_s // RETRY_LINK_S)
        return bool(preflight.time_link(self._review, purpose, self._live.load, *failure.link))

    def _verify(self, agent: Node) -> None:
        review = self._review
        load = self._live.load
        purpose = ("standby", load.generation)
        answer = preflight.ask_standby(review, purpose, self._plan, load.pin, agent)
        links = preflight.ask_standby_links(review, purpose, self._plan, load.pin, agent)
        if links.failed_dial:
            self._checks.failed_dials[agent.name] = links.failed_dial
        failure = agent.standby_failures.get(load.generation)
        if failure and self._is_over(failure):
            del agent.standby_failures[load.generation]
            failure = None
        if failure:
            self._checks.faults[agent.name] = failure.error
        elif answer is None:
            self._checks.verifying.append(agent.name)
        elif answer.error:
            self._checks.faults[agent.name] = answer.error
            if not (answer.lacks_files and load.pin.inventory):
                self._checks.mismatched.add(agent.name)

"""Finds the hosts at which a ring's rows stop, or are held up. One `Judge` follows one ring.

**Hosts are suspected only beside sound ones,** since no move would mend a fault that all share.

- Rows stop at a host that is unheard, has a stuck stage, or keeps damaging the rows that it sends.
  A process that has ended gets `RESTART_S` to come back first. `sickness` finds milder faults.
- Bad links point to the hosts that several of them have in common, and a lone one to both its ends.
- A stop counts at once only if most other hosts are sound: not starved, slow or starting.
- While most hosts are starved, only stops count. If they fall silent in turn, only very long ones.
- A head has the most work, so it suffers first in any overload. Trouble that the head before it had
  too, and has outlived, is the load's doing.
- A crash that comes again on the same rows is a request's doing, and clears the ring's short stops.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Container, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

from ringserve.head.schedule.costs import Cost, Size
from ringserve.host.health.links import Link, links, row_links
from ringserve.host.health.usual import SAMPLE_S
from ringserve.loader.failover.sickness import Place, Sample, Slowness, Stalls
from ringserve.protocol.control import StageStatus
from ringserve.protocol.health import RESTART_S, Neighbour
from ringserve.protocol.plan.schema import Ring
from ringserve.rows import PROBE_ROWS

UNCLEAR_S = 2.0
"""A lone bad link gets this long to be dialled again, or to turn out to be one of several."""
SETTLE_S = 4.0
"""After a fault that many hosts shared, the last ones to return are not blamed for this long."""
FAILED_STARTS = 3
DAMAGE_S = 60.0
"""A host is sick while it has damaged two batches within this time. One may be a stray particle."""

SLOW_STAGE = 1.8
SLOW_LINK = 2.5
"""How many times its usual cost is slow. A link's measure is the noisier of the two."""
AS_GOOD_AS_STOPPED = 20
MOSTLY_STALLED = 0.3
"""From this slowdown or share of stalled time, running answers are replayed and not finished."""
SLOW_EXCESS_S = 0.008
"""A busy host can keep any stage waiting for a time slice or two."""
CALM_S = 15.0
"""After a move, a replay or a cold cache strains every host, so none is called slow.
A host that was starved has as long to catch up."""
DOUBT_S = 9.0
"""If most other hosts are unhealthy too, a stop counts only after this long."""
SHORTAGE_S = 120.0
"""Like `DOUBT_S`, while a CPU shortage keeps silencing other hosts, which then come back."""
REPEAT_S = 60.0
"""Trouble at a new head this soon after trouble at the last one has the same cause."""
KEEP_STOPPING = "rows keep stopping there"

Words = Mapping[str, Mapping[str, Neighbour]]


@dataclass(frozen=True)
class Suspicion:
    """Where a ring's trouble lies, and why it is thought to."""

    hosts: tuple[str, ...]
    """One host, or the two ends of a link: the sender first."""
    reason: str
    stops: bool
    """Whether the ring has all but stopped. If not, running answers can finish where they are."""
    cut: bool = False
    """It rests on failed links alone, so the hosts at their other ends could leave instead."""
    futile: bool = False
    """No move would help, so it is only shown."""


@dataclass(frozen=True)
class Evidence:
    """All that the loader knows of one ring."""

    ring: Ring
    gone: Collection[str]
    """Hosts that the loader has lost, if the ring does not answer."""
    words: Words
    """What each host that has spoken lately says of its neighbours."""
    stages: Sequence[StageStatus | None]
    """Empty unless the ring has begun to serve. A stage that never starts fails its load."""
    unseen: bool
    """This loader has never heard from any of its hosts."""
    starved: Collection[str]
    """Its hosts and standbys that say they are short of processor time."""
    in_contact: Container[str]
    """All hosts that the loader hears."""
    hung_up: Container[str]
    """Hosts that have closed their link to the loader, which an overloaded host does not do."""
    repeated_crashes: int | None
    """See `RingReport`. None without a report."""


def excused(suspicion: Suspicion, why: str) -> Suspicion:
    reason = f"{suspicion.reason}, {why}, so no standby takes over"
    return replace(suspicion, reason=reason, futile=True)


def cannot_start(stage: StageStatus) -> bool:
    return stage.bad_model or stage.failures >= FAILED_STARTS


class Judge:
    """Keeps one ring's history of faults across its moves. Each review calls `suspicions`."""

    def __init__(self) -> None:
        self.futile: list[Suspicion] = []
        """The last review's suspicions that no move would help. Only `status` uses them."""
        self.stalls = Stalls()
        self._starved_at: dict[str, float] = {}
        self._away_at: dict[str, float] = {}
        self._heads_trouble: dict[tuple[str, bool], float] = {}
        """When each head of the ring last had a stop, or with False only stalls."""
        self._ring: Ring | None = None
        self._repeated_crashes = 0
        self._now = 0.0
        self._since: dict[Hashable, float] = {}
        self._before: dict[Hashable, float] = {}
        self._widest = (0.0, -math.inf)
        """The most hosts that were lately in trouble at once, and when."""
        self._damaged: dict[Link, tuple[int, list[float]]] = {}
        """Each sender's count of damaged batches, and when it had the last two."""
        self._stage_costs = Slowness[int](SLOW_STAGE, SLOW_EXCESS_S, of_links=False)
        self._link_costs = Slowness[Link](SLOW_LINK, 0, of_links=True)
        self._sampled_at = -math.inf
        self._slow: list[Suspicion] = []
        self._strained: set[str] = set()
        """The hosts whose stages have lately been slow."""

    def suspicions(self, evidence: Evidence, now: float) -> list[Suspicion]:
        self._now, self._before, self._since = now, self._since, {}
        ring = evidence.ring
        if not self._ring or self._ring.stages != ring.stages:
            self._moved(ring)
        self._starved_at |= dict.fromkeys(evidence.starved, now)
        hosts = (*ring.hosts, *ring.standby)
        self._away_at |= {host: now for host in hosts if self._is_away(host, evidence)}
        stops, stalling = self._stops(evidence)
        lasted_s = {each: self._lasted("stop", each.hosts) for each in stops}
        starved = set(filter(self.was_starved, self._starved_at))
        if len(starved) > 1 and 2 * len(starved.intersection(ring.hosts)) > len(ring.hosts):
            self._forget_sickness()
            return [each for each in stops if lasted_s[each] >= self._shortage_s(each, evidence)]
        if (crashes := evidence.repeated_crashes) is not None:
            if crashes > self._repeated_crashes:
                self.stalls = Stalls()
            self._repeated_crashes = crashes
        self.stalls.observe(stalling, _stalled_s(evidence), now)
        if now >= self._sampled_at + SAMPLE_S:
            self._sampled_at = now
            self._slow = [*self._slow_stages(evidence), *self._slow_links(evidence)]
        named = {host for each in stops for host in each.hosts}
        found = stops
        if self._is_in_doubt(evidence, named):
            found = [each for each in stops if lasted_s[each] >= DOUBT_S]
        for other in (*self._stalled(ring), *self._slow):
            if named.isdisjoint(other.hosts):
                named.update(other.hosts)
                found.append(self._unless_repeated(other, ring.head))
        return found

    def was_starved(self, host: str) -> bool:
        """Whether this host or standby was short of CPU time within the last `CALM_S`."""
        return self._now < self._starved_at.get(host, -math.inf) + CALM_S

    def _is_away(self, host: str, evidence: Evidence) -> bool:
        is_silent = host not in evidence.in_contact and host not in evidence.hung_up
        return is_silent and self.was_starved(host)

    def _shortage_s(self, stop: Suspicion, evidence: Evidence) -> float:
        """For how long a shortage could explain a stop. No starved host hangs up."""
        if stop.hosts[0] in evidence.hung_up:
            return 0
        back = (host for host in evidence.starved if host not in stop.hosts)
        is_shared = any(self._now < self._away_at.get(host, -math.inf) + REPEAT_S for host in back)
        return SHORTAGE_S if is_shared else DOUBT_S

    def _is_in_doubt(self, evidence: Evidence, stopped: set[str]) -> bool:
        head = evidence.ring.head
        if stopped == {head} and head not in evidence.hung_up:
            earlier = self._earlier_head(head, is_stop=True)
            if earlier and earlier in evidence.in_contact:
                return True
        others = evidence.words.keys() - stopped
        stages = zip(evidence.ring.stage_hosts, evidence.stages, strict=False)
        # A stage that has started afresh has no cost until rows have gone round the whole ring.
        starting = {host for host, stage in stages if not (stage and stage.row_s)}
        return evidence.unseen or 2 * len(others & (starting | self._strained)) > len(others)

    def _unless_repeated(self, suspicion: Suspicion, head: str) -> Suspicion:
        is_stalling = (suspicion.hosts, suspicion.reason) == ((head,), KEEP_STOPPING)
        if is_stalling and (earlier := self._earlier_head(head, is_stop=False)):
            self._heads_trouble[earlier, False] = self._now  # It is one spell while it goes on.
            return excused(suspicion, f"as they did at {earlier}")
        return suspicion

    def _earlier_head(self, head: str, is_stop: bool) -> str | None:
        """Note this head's trouble, and name another that lately had the same."""
        self._heads_trouble[head, is_stop] = self._now
        lately = (key for key, at in self._heads_trouble.items() if self._now < at + REPEAT_S)
        return next((host for host, kind in lately if host != head and kind == is_stop), None)

    def _moved(self, ring: Ring) -> None:
        if self._ring:
            self._sampled_at = self._now + CALM_S
            for old, new in zip(
                pairwise(self._ring.stage_hosts), pairwise(ring.stage_hosts), strict=True
            ):
                self._link_costs.succeed(old, new)
            for host in set(self._ring.hosts) - set(ring.hosts):
                self._away_at.pop(host, None)  # It had a fault of its own.
        self._ring = ring
        self._forget_sickness()

    def _forget_sickness(self) -> None:
        self.stalls, self._slow = Stalls(), []
        self._stage_costs.slow_since.clear()
        self._link_costs.slow_since.clear()

    def _lasted(self, *key: Hashable) -> float:
        return self._now - self._since.setdefault(key, self._before.get(key, self._now))

    # Rows stop

    def _stops(self, evidence: Evidence) -> tuple[list[Suspicion], set[Place]]:
        """Return the suspicions, and the hosts and links at which rows stand still."""
        ring = evidence.ring
        words = evidence.words
        bad = {link for link in links(ring) if _unheard_ends(link, words)}
        silent = {host for link in bad for host in link if host not in words}
        reasons = dict.fromkeys(sorted({*evidence.gone, *silent}), "no contact")
        stuck = dict(self._stuck_stages(evidence))
        damaging = self._damaging(ring, words)
        reasons |= {start: "its memory damages the rows that it sends" for start, _ in damaging}
        before = (None, *ring.stage_hosts)
        stages = [
            (host, stage)
            for sender, host, stage in zip(before, ring.stage_hosts, evidence.stages, strict=False)
            if stage and (sender, host) not in damaging
        ]
        for host, stage in stages:
            if cannot_start(stage):
                reasons[host] = f"stage {stage.index} cannot start: {stage.error}"
        unexplained = {link for link in bad if (reasons | stuck).keys().isdisjoint(link)}
        unheard = {host for link in unexplained for host in _unheard_ends(link, words)}
        cuts = _cuts(unexplained, unheard)
        cut_off = unheard.difference(*(links(ring) - bad))
        sound = set(ring.hosts) - {*reasons, *stuck, *cut_off}
        shared = len(stuck) + len(cuts) > 1 and not sound
        reasons = stuck | reasons
        extent = len(reasons) + len(cuts)
        if self._is_settling(math.inf if shared else extent):
            return [], set()
        found = [Suspicion((host,), reason, stops=True) for host, reason in reasons.items()]
        for ends in cuts:
            # A host's word against both its neighbours may only be the first news of their fault.
            clear = len(ends) == 1 and ends[0] in unheard
            if self._lasted("links", ends) >= (0 if clear else UNCLEAR_S):
                where = _between(ends) if len(ends) == 2 else "between it and both its neighbours"
                found.append(Suspicion(ends, f"full-size probes fail {where}", True, cut=True))
        down = {host for host, stage in stages if stage.state in ("failed", "starting")}
        return found, {*map(frozenset, bad), *(frozenset([host]) for host in (*reasons, *down))}

    def _damaging(self, ring: Ring, words: Words) -> list[Link]:
        self._damaged = {
            link: each for link, each in self._damaged.items() if link in row_links(ring)
        }
        for start, end in sorted(row_links(ring)):
            if word := words.get(start, {}).get(end):
                count, times = self._damaged.get((start, end), (word.damaged, []))
                times += [self._now] * min(2, word.damaged - count)
                self._damaged[start, end] = word.damaged, times[-2:]
        since = self._now - DAMAGE_S
        return [link for link, (_, at) in self._damaged.items() if len(at) > 1 and at[0] > since]

    def _stuck_stages(self, evidence: Evidence) -> Iterator[tuple[str, str]]:
        for host, stage in zip(evidence.ring.stage_hosts, evidence.stages, strict=False):
            if stage and stage.state in ("hung", "stopping"):
                stuck_s = self._lasted("stage", host, stage.index)
                if stage.state == "hung":
                    yield host, f"stage {stage.index} is hung"
                elif stuck_s >= RESTART_S:
                    yield host, f"stage {stage.index} was killed, but does not end"

    def _is_settling(self, extent: float) -> bool:
        """Whether the fault is a shared one, or what is left of a wider one."""
        widest, at = self._widest
        if extent >= widest or self._now - at >= SETTLE_S:
            self._widest = (extent, self._now)
        return extent == math.inf or 0 < extent < self._widest[0]

    # Rows are held up

    def _stalled(self, ring: Ring) -> Iterator[Suspicion]:
        shares = self.stalls.find(self._now)
        hosts = {host for host in ring.hosts if frozenset([host]) in shares}
        bad = [each for each in links(ring) if frozenset(each) in shares and hosts.isdisjoint(each)]
        found = [*((host,) for host in sorted(hosts)), *_cuts(bad, ())]
        for ends in found if _are_few(found, ring) else ():
            reason = f"rows keep stopping {_between(ends)}" if len(ends) == 2 else KEEP_STOPPING
            yield Suspicion(ends, reason, stops=max(shares.values()) >= MOSTLY_STALLED)

    def _slow_stages(self, evidence: Evidence) -> Iterator[Suspicion]:
        hosts = evidence.ring.stage_hosts
        samples = {}
        for stage in evidence.stages:
            if stage and stage.row_s and stage.state == "ready":
                cost_s = Cost(stage.fixed_s, stage.row_s, *stage.more_costs).of(Size(PROBE_ROWS))
                layers = len(evidence.ring.stages[stage.index].layers)
                past = stage.usual_s, stage.usual_age_s, layers
                samples[stage.index] = Sample(hosts[stage.index], cost_s, stage.busy, *past)
        slow = self._stage_costs.find(samples, self._now)
        # A ring that has stopped measures nothing, so its hosts stay as they last were.
        self._strained &= set(hosts) - {each.host for each in samples.values()}
        self._strained |= {hosts[index] for index in samples if self._stage_costs.was_slow(index)}
        slowest = {hosts[index]: index for index in sorted(slow, key=slow.__getitem__)}
        for host, index in slowest.items() if _are_few(slowest, evidence.ring) else ():
            reason = f"stage {index} takes {slow[index]:.1f} times as long as it did"
            yield Suspicion((host,), reason, stops=slow[index] >= AS_GOOD_AS_STOPPED)

    def _slow_links(self, evidence: Evidence) -> Iterator[Suspicion]:
        samples = {}
        for start, end in sorted(row_links(evidence.ring)):
            word = evidence.words.get(start, {}).get(end)
            if evidence.stages and word and word.byte_s:
                past = word.usual_byte_s, word.usual_age_s
                samples[start, end] = Sample(start, word.byte_s, word.busy, *past)
        slow = self._link_costs.find(samples, self._now)
        found = _cuts(slow, ())
        # Hosts that are short of CPU time send slowly too.
        for ends in found if _are_few(found, evidence.ring) and len(self._strained) < 2 else ():
            link = max((each for each in slow if set(ends) <= set(each)), key=slow.__getitem__)
            speed = f"{1 / samples[link].cost / 1e6:,.0f} MB/s"
            reason = f"rows are {slow[link]:.1f} times slower {_between(link)}, at {speed}"
            yield Suspicion(ends, reason, stops=slow[link] >= AS_GOOD_AS_STOPPED)


def _stalled_s(evidence: Evidence) -> dict[tuple[Place, Hashable], float]:
    """Each place's total stalled time. A ring of one host has nothing to compare it with."""
    hosts, totals_s = evidence.ring.hosts, dict[tuple[Place, Hashable], float]()
    for host, stage in zip(evidence.ring.stage_hosts, evidence.stages, strict=False):
        if stage and len(hosts) > 1:
            totals_s[frozenset([host]), stage.index] = stage.stalled_s
    for sender, receiver in row_links(evidence.ring):
        if word := evidence.words.get(receiver, {}).get(sender):
            totals_s[frozenset((sender, receiver)), receiver] = word.stalled_s
    return totals_s


def _unheard_ends(link: Link, words: Words) -> list[str]:
    said = (words.get(listener, {}).get(host) for listener, host in (link, link[::-1]))
    return [word.host for word in said if word and word.state == "unheard"]


def _cuts(bad: Collection[Link], unheard: Collection[str]) -> list[tuple[str, ...]]:
    """The hosts, and the lone links, that between them account for all these bad links."""
    cut_from: dict[str, set[str]] = defaultdict(set)
    for start, end in bad:
        cut_from[start].add(end)
        cut_from[end].add(start)
    hosts = {host for host, others in cut_from.items() if len(others) > 1}
    for host in sorted(hosts, key=lambda host: (host in unheard, host)):
        if cut_from[host] <= hosts:  # It only lies between two that are cut off.
            hosts.remove(host)
    lone = {frozenset(link): link for link in sorted(bad, reverse=True) if hosts.isdisjoint(link)}
    return [*((host,) for host in sorted(hosts)), *lone.values()]


def _are_few(found: Collection[object], ring: Ring) -> bool:
    """Whether at most half of the hosts are suspect. Otherwise the cause is a shared shortage."""
    return len(found) <= max(1, len(ring.hosts) // 2)


def _between(link: Sequence[str]) -> str:
    return f"between {link[0]} and {link[1]}"

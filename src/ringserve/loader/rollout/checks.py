"""Answers the reconciler's questions from what the nodes report, and keeps the deadlines.

- A ring is proven once its head is healthy, a chat has passed through it from every gateway (see
  `trials`), and its standbys have the weights. So a load that cannot answer takes no traffic.
- Hosts and standbys stage the new weights before a ring that works gives up any memory or traffic.
  So the new stages start at once, and so does a takeover at any point of the reload.
- A swap cannot try a ring before it stops the old one. So all else is verified first, and a bad
  checkpoint costs clients nothing.
- A rollback or a way back has nothing to fall back on. So it needs no standby, and outlives errors.
"""

import math
from collections.abc import Hashable
from functools import cached_property

from msgspec.structs import replace

from ringserve.loader.journal.intent import Target
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, cannot_start, listed, place, placement_s, trouble
from ringserve.loader.rollout import fetching, preflight, trials
from ringserve.loader.rollout.room import Seen
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

LAST_TRIALS_S = 5.0
"""When nothing else answers, a ring that has passed some of its trials waits this long."""
RETRIED_S = 15.0
"""Within this long, nodes try a stage, a tokenizer or a check of weights again after a failure."""


def has_stopped(state: State, target: Target) -> bool:
    """Whether one of its rings has served, and now drains or is retired."""
    load = state.load(target.generation)
    latest = {ring.name: ring for ring in load.rings.values()} if load else {}
    rings = (latest[name] for name in target.ring_names if name in latest)
    return any(ring.served and ring.state > RingState.SERVING for ring in rings)


def only_drained(live: LiveLoad) -> str:
    names = listed("ring", [ring.name for ring in live.planned()])
    return f"it has only {names}, drained for maintenance"


def can_fail(state: State, live: LiveLoad) -> bool:
    """Whether an error ends the change. If not, only its command fails, and it is retried."""
    intent = state.intent(live)
    if live.held:
        has_served = live.within(RingState.SERVING) or live.generation == intent.renewed_canary
        return bool(intent.canary_before) or not has_served
    return intent.pending


class LoadChecks:
    """One wanted load's `reconcile.Checks`, for one call of `reconcile`."""

    def __init__(self, review: Review, live: LiveLoad) -> None:
        self.review = review
        self.state = review.state
        self.fleet = review.fleet
        self.live = live
        self.swaps = live.load.plan.reload.strategy == "swap"
        self.limit_s = placement_s(live.load.plan, live.load.pin)
        self.can_fail = can_fail(review.state, live)
        self._deadlines = review.deadlines("load", live.generation)
        self._obstacles: set[Hashable] = set()
        self.waits: list[str] = []
        self.errors: dict[RingId | None, str] = {}
        """By the ring at fault, if it is one ring."""

    @property
    def error(self) -> str:
        return next(iter(self.errors.values()), "")

    @property
    def _tried_s(self) -> float:
        return self.review.now - self.review.tried_at.get(self.live.generation, -math.inf)

    def failed(self, seen: Seen | None = None) -> bool:
        return seen.id in self.errors if seen else bool(self.errors)

    def stuck(self, seen: Seen, why: str) -> None:
        if seen.state == RingState.SERVING and not seen.healthy:
            why += f": {trouble(self.fleet, self.live.rings[seen.id.ring])}"
        self.wait(why, "stuck", seen.id)

    def switched_off(self) -> None:
        self.errors.setdefault(None, f"{only_drained(self.live)} and switched off")

    def obstacle_s(self, *name: Hashable) -> float:
        """Note something that is in the load's way, and return for how long it has been."""
        self._obstacles.add(name)
        return self._deadlines.elapsed_s(name)

    def clear_other_obstacles(self) -> None:
        """Call it once the load has been looked at in full."""
        self._deadlines.keep_only(self._obstacles)

    def wait(self, why: str, step: str, ring: RingId | None = None) -> None:
        """Note what holds the load up, which becomes an error at the placement deadline."""
        self.waits.append(why := f"{ring}: {why}" if ring else why)
        waited_s = self.obstacle_s(step, ring)
        if min(waited_s, self._tried_s) >= self.limit_s and self._stalled_s >= self.limit_s:
            limit = f"{self.limit_s:g} s (reload.place_s plus twice the load time)"
            self.errors.setdefault(ring, f"gave up after {limit}: {why}")

    def _fail(self, error: str, ring: RingId | None, *source: Hashable) -> None:
        """Record a node's error. One that is older than the command counts only after a retry."""
        failing_s = self.obstacle_s("failing", ring, *source)
        if failing_s < self._tried_s or self._tried_s >= min(RETRIED_S, self.limit_s):
            self.errors.setdefault(ring, error)
        else:
            self.waits.append(error)

    @cached_property
    def _stalled_s(self) -> float:
        return fetching.stalled_s(self.review, self.live.load, self.fleet.joined())

    @cached_property
    def _fetched(self) -> bool:
        """Whether stages may start. A load with no fallback starts them during its fetch."""
        hosts = dict.fromkeys(host for ring in self.live.planned() for host in ring.hosts)
        agents = [self.fleet.agents[host] for host in hosts if host in self.fleet.agents]
        gateways = (g for g in self.fleet.gateways.values() if self.live.generation in g.fetching)
        lag = fetching.lag(self.live.load, [*agents, *(gateways if self._others else ())])
        if lag.final:
            self._fail(lag.why, None, "fetch")
        elif lag.why:
            self.wait(lag.why, "fetch")
        return not (lag.why and self.can_fail)

    def cleared(self, seen: Seen) -> bool:
        ring = self.live.rings[seen.id.ring]
        if not self._fetched:
            return False
        leftovers, generation = self.state.leftovers, self.live.generation
        former = (each for each in self._namesakes[ring.name] if each is not ring)
        crowded = [host for each in former for host in each.hosts if host in self.fleet.agents]
        crowded = [host for host in crowded if generation in leftovers.get(host, ())]
        if self.swaps:
            crowded = crowded or [host for host in ring.hosts if host in leftovers]
        if absent := [host for host in ring.hosts if host not in self.state.agents]:
            self.wait(f"no agent has joined as {listed('host', absent)}", "join", ring.id)
        elif self.can_fail and self._others and not self.fleet.agents:
            # Absent hosts hold up no fetch or staging, but with all absent nothing is known of it.
            self.wait(f"no contact with {listed('host', ring.hosts)}", "join", ring.id)
        elif crowded:
            why = f"waiting for {listed('host', crowded)} to stop the old stages"
            self.wait(why, "room", ring.id)
        else:
            return not self._can_wait(ring) or self._staged(ring)
        return False

    @cached_property
    def _namesakes(self) -> dict[str, list[LiveRing]]:
        found: dict[str, list[LiveRing]] = {}
        for ring in self.live.rings.values():
            found.setdefault(ring.name, []).append(ring)
        return found

    def _can_wait(self, ring: LiveRing) -> bool:
        """Whether the ring can wait for staging at no cost, since its predecessor serves."""
        broken = self._undisturbed
        return not (broken[ring.name] if ring.name in broken else all(broken.values()))

    @cached_property
    def _undisturbed(self) -> dict[str, bool]:
        """Whether each old ring is broken. Empty in a rollback, or once one has stopped."""
        good = self.state.intent(self.live).good
        if not (self.can_fail and good) or has_stopped(self.state, good):
            return {}
        old = (ring for ring in self._others if ring.id.generation != self.live.generation)
        return {ring.name: self.review.see(ring).broken for ring in old}

    def _staged(self, ring: LiveRing) -> bool:
        unstaged = self._unstaged
        if not self.can_fail:  # The others need not wait for a ring that may never start.
            unstaged = unstaged - (self.errors.keys() - {ring.id})
        checks = self.review.standby_checks.get(self.live.generation)
        standbys = checks.staging if checks and self._can_wait(ring) else []
        if standbys:
            self.waits.append(f"reading the weights on {listed('standby', standbys)}")
        return all([self._standbys_ready(ring), not unstaged, not standbys])

    def verified(self, seen: Seen) -> bool:
        ring = self.live.rings[seen.id.ring]
        if not self._fetched:
            return False
        load = self.live.load
        plan = replace(load.plan, rings=(ring.ring,))
        findings = preflight.ask(self.review, ring.id, plan, load.pin, weights=True)
        obstacle = findings.obstacle or self._nobody_to_try()
        if findings.error:
            self._fail(f"{ring.id} on {findings.error}", ring.id, "verify")
        elif obstacle:
            self.wait(obstacle, "verify", ring.id)
        ready = [self._gateways_ready, self._staged(ring)]
        if findings.error or obstacle or not all(ready):
            return False
        # The first dials may be minutes old by the time that the weights have been read.
        links = preflight.ask(self.review, (ring.id, "links"), plan, load.pin, weights=False)
        if links.obstacle:
            self.wait(links.obstacle, "links", ring.id)
        return not links.obstacle

    def proven(self, seen: Seen) -> bool:
        ring = self.live.rings[seen.id.ring]
        if ring.state == RingState.SERVING:
            if not self.fleet.healthy(ring):
                self.unhealthy(ring)
                return False
            return not self.state.on_trial(ring) or self._passes_trials(ring)
        if self.fleet.healthy(ring):
            # Its time runs on, or rings that are healthy only by turns would hold a load for ever.
            self.obstacle_s("start", ring.id)
            passes = self._passes_trials(ring)
            ready = [self._gateways_ready, self._standbys_ready(ring), self._trials_agree]
            return all([passes, *ready])
        if not self._fetched:
            return False
        # With no way back, a stage that a standby is taking over is no failure yet.
        relieved = {} if self.can_fail else ring.substitutions()
        for index, stage in enumerate(self.fleet.stages(ring)):
            if stage and cannot_start(stage) and ring.ring.stage_hosts[index] not in relieved:
                self._fail(f"{place(ring, index)} failed: {stage.error}", ring.id, index)
        if self._awaits_answers(ring):
            self.waits.append(f"{ring.id}: waiting for running answers to end and leave room")
        else:
            self.wait(trouble(self.fleet, ring), "start", ring.id)
        return False

    def _awaits_answers(self, ring: LiveRing) -> bool:
        """Whether a stage waits for running answers to free memory. Only `drain_s` limits that."""
        if not any(stage and stage.awaits_answers for stage in self.fleet.stages(ring)):
            return False
        return self.obstacle_s("answers", ring.id) < self.live.load.plan.reload.drain_limit_s

    def unhealthy(self, ring: LiveRing) -> None:
        """Note a broken serving ring. All share one deadline, since they may break by turns."""
        self.wait(f"{ring.id}: {trouble(self.fleet, ring)}", "health")

    @cached_property
    def _others(self) -> list[LiveRing]:
        """The model's rings in service that this load is to replace."""
        own = {ring.id for ring in self.live.planned()}
        return [ring for ring in self.state.answering(self.live.lineage) if ring.id not in own]

    def _nobody_to_try(self) -> str:
        """Why no trial can run, if the load needs one. It does if it replaces working weights."""
        good = self.state.intent(self.live).good
        replaces = self._others or (good and good.generation != self.live.generation)
        return trials.nobody_to_try(self.review) if replaces else ""

    @cached_property
    def _unstaged(self) -> set[RingId | None]:
        """The rings with a host in contact that does not yet hold their weights."""
        due = self.live.within(RingState.WAITING)
        unstaged: set[RingId | None] = set()
        for ring, host in ((r, host) for r in due for host in r.hosts if host in self.fleet.agents):
            agent = self.fleet.agents[host]
            staged = agent.staged.get(self.live.generation)
            if staged and staged.ready == staged.total:
                continue
            unstaged.add(ring.id)
            why = f"reading the weights on host {host}"
            # Until it has heard of an amendment, a host tells of its reads for the earlier plan.
            if staged and staged.bad_model and agent.has(self.live.sequence):
                self._fail(f"{ring.id} on host {host}: {staged.error}", ring.id, host)
            elif staged:
                why += f", {staged.error or f'{staged.ready} of {staged.total} slices done'}"
            # Each slice has a deadline of its own, since a host reads only a few at a time.
            self.wait(why, f"stage {host} {staged.ready if staged else 0}", ring.id)
        return unstaged

    @cached_property
    def _gateways_ready(self) -> bool:
        unready = self.fleet.gateways_behind(self.live.sequence)
        for name, gateway in self.fleet.gateways.items():
            error = gateway.as_gateway.unready.get(self.live.generation)
            if error:
                self._fail(f"gateway {name} cannot load the tokenizer: {error}", None, name)
            if error is not None and name not in unready:
                unready.append(name)
        if unready:
            self.wait(f"waiting for the tokenizer on {listed('gateway', unready)}", "tokenizer")
        return not unready or self._settles_for_less(len(self.fleet.gateways) - len(unready))

    @cached_property
    def _trials_agree(self) -> bool:
        if disagreement := trials.disagreement(self.fleet, self.live.planned()):
            self._fail(disagreement, None, "answers")
        return not disagreement

    def _passes_trials(self, ring: LiveRing) -> bool:
        verdict = trials.judge(self.fleet, ring)
        if absence := self._nobody_to_try():
            verdict = trials.Verdict(0, absence)
        if verdict.final:
            self._fail(f"{ring.id}: {verdict.problem}", ring.id, "trial")
        if verdict.problem and not self._settles_for_less(verdict.passed, ring.id):
            self.wait(verdict.problem, "trial", ring.id)
            return False
        return True

    def _settles_for_less(self, gateways: int, ring: RingId | None = None) -> bool:
        """With nothing else to answer, a ring that some gateways can use is better than none."""
        is_optional = self.can_fail and not self.swaps
        if not gateways or is_optional or any(map(self.fleet.healthy, self._others)):
            return False
        return self.obstacle_s("last", ring) >= LAST_TRIALS_S

    def _standbys_ready(self, ring: LiveRing) -> bool:
        """Whether the standbys are verified. A silent, cut-off or slow one is not awaited."""
        checks = self.review.standby_checks.get(self.live.generation)
        checked_before = self.swaps and self.live.load.follows
        if not self.can_fail or (checked_before and ring.state.has_stages):
            return True
        if checks is None:  # The load is newer than this review's look at the standbys.
            return not ring.ring.standby
        mismatched = [host for host in ring.ring.standby if host in checks.mismatched]
        for host in mismatched:
            self._fail(f"{ring.id} on standby {host}: {checks.faults[host]}", ring.id, host)
        verifying = [host for host in ring.ring.standby if host in checks.verifying]
        if verifying and self.obstacle_s("standby", ring.id) < self.limit_s / 2:
            self.waits.append(f"verifying the weights on {listed('standby', verifying)}")
            return False
        return not mismatched

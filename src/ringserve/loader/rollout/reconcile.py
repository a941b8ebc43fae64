"""Finds the next step from one model's rings to its intent. It does all rollouts, rollbacks,
canaries and amendments, and looks only at the present, so any loader can carry on at any point.

The one safety rule is `_may_displace`. Nothing else takes a ring that answers out of service,
unless its successor answers, or the operator has rolled it back.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from ringserve.loader.journal.intent import Intent, Target, settle
from ringserve.loader.rollout.room import Room, Seen
from ringserve.protocol.control import RingState
from ringserve.protocol.plan.schema import Ring


class Checks(Protocol):
    """Questions for the nodes about one wanted load. A "no" starts or continues a deadline."""

    def verified(self, ring: Seen) -> bool:
        """Its hosts are in contact, and have all that can be checked before a stage starts."""

    def cleared(self, ring: Seen) -> bool:
        """Its hosts can be told to start its stages."""

    def proven(self, ring: Seen) -> bool:
        """It is healthy, and has passed its trials."""

    def stuck(self, ring: Seen, why: str) -> None:
        """It waits for something that only an operator or a repair can change."""

    def switched_off(self) -> None:
        """Every ring of the load is drained and dead, which is an error at once."""

    def failed(self, ring: Seen | None = None) -> bool:
        """A question about that ring, or about any, has met an error or its deadline."""


@dataclass(frozen=True)
class Add:
    """Give the generation these rings, which then wait for their turn."""

    generation: int
    rings: tuple[Ring, ...]


@dataclass(frozen=True)
class Advance:
    """Bring the rings to this state. One that never served is retired in place of draining."""

    rings: Sequence[Seen]
    state: RingState


@dataclass(frozen=True)
class FallBack:
    """Return to `good`, since `want` has failed or was unloaded."""

    renumber: bool
    """No ring of `good` serves, so it needs a new generation."""
    disturbed: bool
    """The new weights serve, or the old ones do not."""


@dataclass(frozen=True)
class FailCanary:
    """The canary has failed before it served, or its amendment has."""


@dataclass(frozen=True)
class StartNext:
    """The change before it has served or failed."""

    target: Target


Step = Add | Advance | FallBack | FailCanary | StartNext | Intent


def reconcile(intent: Intent, rings: Sequence[Seen], checks: Mapping[int, Checks]) -> Step | None:
    """Apply the step and ask again, until there is none. Only then may nodes hear of it.

    `checks` has an entry for each wanted generation.
    """
    if intent.good and not intent.want:
        return _fall_back(intent, rings)
    room = Room(intent, rings)
    for target in intent.wanted():
        present = {r.name for r in rings if r.generation == target.generation and room.is_wanted(r)}
        if missing := tuple(ring for ring in target.plan.rings if ring.name not in present):
            return Add(target.generation, missing)
    unwanted = [r for r in rings if r.state <= RingState.SERVING and not room.is_wanted(r)]
    canary = intent.canary.generation if intent.canary else 0
    withdrawn = {ring.generation for ring in unwanted if ring.held} - {canary}
    if going := [
        ring
        for ring in unwanted
        if ring.state < RingState.SERVING
        or ring.generation in withdrawn
        or ring.generation < intent.floor
    ]:
        return Advance(going, RingState.DRAINING)
    if any(ring.in_service and ring.generation >= intent.rollback > intent.floor for ring in rings):
        return replace(intent, floor=intent.rollback)
    is_under_way = False
    for target in intent.wanted():
        rollout = _Rollout(intent, target, rings, room, checks[target.generation])
        step = rollout.step()
        if target is intent.want:
            is_under_way = rollout.is_under_way()
        if rollout.checks.failed():
            # With nothing to go back to, the rings that serve are the best that there is.
            if target is intent.want and not intent.good and rollout.within(RingState.SERVING):
                return settle(intent)
            if target is intent.want and intent.pending:
                return _fall_back(intent, rings)
            serves = rollout.within(RingState.SERVING) or rollout.old
            has_served = serves or target.generation == intent.renewed_canary
            if target is intent.canary and (intent.canary_before or not has_served):
                return FailCanary()
        if step:
            return step
    return StartNext(intent.queued) if intent.queued and not is_under_way else None


def _fall_back(intent: Intent, rings: Sequence[Seen]) -> FallBack:
    good = intent.good
    if good is None:
        return FallBack(renumber=False, disturbed=False)
    serving = [ring for ring in rings if ring.state == RingState.SERVING]
    own = any(ring.generation == good.generation for ring in serving)
    others = any(ring.generation != good.generation and not ring.held for ring in serving)
    return FallBack(renumber=not own, disturbed=not own or others)


class _Rollout:
    """One target's next step."""

    def __init__(
        self, intent: Intent, target: Target, rings: Sequence[Seen], room: Room, checks: Checks
    ) -> None:
        self.intent = intent
        self.target = target
        self.names = set(target.ring_names)
        self.room = room
        self.checks = checks
        self.held = target is intent.canary
        self.pending = intent.pending and not self.held
        own = [r for r in rings if r.generation == target.generation and room.is_wanted(r)]
        serving = [r for r in rings if r.state == RingState.SERVING and r.held == self.held]
        self.old = [ring for ring in serving if not room.is_wanted(ring)]
        """The serving rings to replace. For a canary, only those that an amendment removed."""
        good = intent.good
        amends = self.pending and good and good.generation == target.generation
        self.kept = set(good.ring_names) if good and amends else set()
        """The rings that an amendment leaves alone. Their faults are not its own."""
        reload = target.plan.reload
        dead = [ring for ring in own if ring.dead and not ring.drained]
        dead.sort(key=lambda ring: ring.state == RingState.SERVING)
        excused = {ring.id for ring in dead[: reload.dead_rings]}
        excused |= {ring.id for ring in own if ring.dead and ring.drained}
        self.own = [ring for ring in own if ring.id not in excused] or own
        """Its rings, less the dead ones that `dead_rings` or a drain lets it go on without."""
        self.undrained = [ring for ring in own if not ring.drained]
        self.width = reload.rings_at_a_time or (1 if target.swaps else len(own))
        if not (self.pending or self.held or target.swaps):
            self.width = len(own)  # The first ring of a rollback gets all requests.
        self.at_once = not target.swaps and self.width >= len(own)

    def within(self, state: RingState) -> list[Seen]:
        return [ring for ring in self.own if ring.state == state]

    def is_under_way(self) -> bool:
        """Whether a queued load must wait for this target. Call it after `step`.

        A rollback or a way back never gives up, so it holds the queue only until its checks fail.
        """
        if self.pending or any(ring.moving for ring in self.own):
            return True
        coming = [r for r in self.own if r.state < RingState.SERVING and not r.drained]
        return bool(coming) and not self.checks.failed()

    def step(self) -> Step | None:
        ready = [ring for ring in self.within(RingState.PLACING) if self.checks.proven(ring)]
        if not self.held and (self.pending or self.old) and self._is_whole():
            if self.old:
                return Advance(self.old, RingState.DRAINING)
            return settle(self.intent)
        if not self.held and self.intent.layout != self.target and self._has_settled_again():
            return replace(self.intent, layout=self.target)
        if self.held and self.intent.canary_before and self._is_amended():
            if self.old:
                return Advance(self.old, RingState.DRAINING)
            return replace(self.intent, canary_before=None)
        if starting := self._starting():
            return Advance(starting, RingState.PLACING)
        if ready and not self._must_wait_for_the_rest(ready):
            return Advance(ready, RingState.SERVING)
        going = self._succeeded() or self._displaced() or self._dead_in_the_way()
        return Advance(going, RingState.DRAINING) if going else None

    def _is_whole(self) -> bool:
        """Whether the target can take over from all the old rings."""
        required = [ring for ring in self.own if not (ring.drained or ring.name in self.kept)]
        serving = [ring for ring in required if ring.state == RingState.SERVING]
        if sum(map(self.checks.proven, serving)) < len(required):
            return False
        if any(ring.answers for ring in self.own):
            return True
        can_start = bool(self.kept) or any(r.healthy for r in self.within(RingState.SERVING))
        # None answers. If a swap has stopped a ring for one that then died, the way back must stay.
        brings_none = all(ring.name in self.kept for ring in self.undrained)
        costs_nothing = brings_none or not (self.pending and self.intent.good)
        if can_start and costs_nothing and not any(ring.in_service for ring in self.old):
            return True  # It takes nothing from clients, as when all rings are drained.
        for ring in self.undrained:
            self.checks.stuck(ring, "it is all that would be left, and does not answer")
        if not self.undrained and all(ring.dead for ring in self.own):
            self.checks.switched_off()
        elif not self.undrained and any(ring.in_service for ring in self.old):
            self.checks.stuck(self.own[0], "it is drained, and waits for `ringserve undrain`")
        return False

    def _canary_rings(self) -> list[Seen]:
        """The rings on which a canary may run: those not drained, or else all."""
        return [ring for ring in self.own if not ring.drained] or self.own

    def _fills_its_turns(self, rings: list[Seen]) -> bool:
        """Whether these are as many rings as the canary is to run on."""
        return len(rings) >= min(self.width, len(self._canary_rings()))

    def _is_amended(self) -> bool:
        """Whether the canary can do without the rings that it had before its amendment."""
        assert self.intent.canary_before
        serving = [ring for ring in self._canary_rings() if ring.state == RingState.SERVING]
        added = [ring for ring in serving if ring.name not in self.intent.canary_before.ring_names]
        proven = list(map(self.checks.proven, added or serving))
        return self._fills_its_turns(serving) and (all(proven) if added else any(proven))

    def _has_settled_again(self) -> bool:
        """Whether a rollback serves in full. It is `good` at once, but `layout` only then."""
        return not self.pending and self._is_whole()

    def _starting(self) -> list[Seen]:
        waiting = self.within(RingState.WAITING)
        if self.held:
            waiting = [ring for ring in self._canary_rings() if ring.state == RingState.WAITING]
        waiting = [ring for ring in waiting if self.room.fits(ring)]
        if self.held or (self.old and not self.target.swaps):
            turns = max(0, self.width - sum(map(self._has_a_turn, self.own)))
            free = [ring for ring in waiting if ring.drained and not self.held]
            waiting = free + [ring for ring in waiting if self.held or not ring.drained][:turns]
        return [ring for ring in waiting if self.checks.cleared(ring)]

    def _has_a_turn(self, ring: Seen) -> bool:
        """Whether it counts against `rings_at_a_time`, as it does until its predecessors go."""
        if ring.state == RingState.WAITING or ring.drained:
            return False
        if self.held or ring.state == RingState.PLACING:
            return True
        return ring.name not in self.kept and (not ring.healthy or bool(self._predecessors(ring)))

    def _must_wait_for_the_rest(self, ready: list[Seen]) -> bool:
        """Whether ready rings wait for the rest, so that a failed load has answered nothing."""
        placing = self.within(RingState.PLACING)
        if self.held:
            is_whole = len(ready) == len(placing) and self._fills_its_turns(ready)
            return not (is_whole or self.within(RingState.SERVING))
        others = [ring for ring in self.old if ring.generation != self.target.generation]
        if not self.pending:  # A rollback has no way back, so any ring is better than none.
            failed = self.checks.failed()
            others = [ring for ring in others if ring.answers and not failed]
        waiting = [ring for ring in self.within(RingState.WAITING) if not ring.drained]
        return self.at_once and bool(others) and len(ready) < len(placing) + len(waiting)

    def _predecessors(self, ring: Seen) -> list[Seen]:
        """The other generations' rings of its name, or else on its hosts."""
        sharing = [each for each in self.room.sharing(ring) if each.name not in self.names]
        for found in self.room.namesakes(ring), sharing:
            if found := [each for each in found if each.generation != ring.generation]:
                return [each for each in found if not self.room.is_wanted(each)]
        return []

    def _succeeded(self) -> list[Seen]:
        """The old rings whose successors answer."""
        if self.held:
            serving = self.within(RingState.SERVING)
            is_placed = self._fills_its_turns(serving) and not self.intent.canary_before
            return self.old if is_placed and any(ring.healthy for ring in serving) else []
        if not self.old or (self.at_once and self.pending):
            return []
        return [
            old
            for ring in self.within(RingState.SERVING)
            for old in self._predecessors(ring)
            if old.state == RingState.SERVING and (old.drained or not ring.drained)
            if self.checks.proven(ring)
        ]

    def _displaced(self) -> list[Seen]:
        """The rings that must go for the first waiting one that may have its room."""
        waiting = self.within(RingState.WAITING) if self.old else []
        blockers = {ring.id: self.room.blockers(ring) for ring in waiting}
        out = [
            ring
            for ring in self.own
            if not (ring.answers or ring.drained or ring.held)
            and not any(each.answers for each in blockers.get(ring.id, ()))
        ]
        turns = self.width - len(out)
        broken = [ring for ring in out if ring.state == RingState.SERVING]
        # A change cannot settle until its broken ring is mended, so a further stop may be in vain.
        if self.pending and any(ring.name not in self.kept for ring in broken):
            turns = 0
        for ring in waiting:
            going = blockers[ring.id]
            if not going or (self.held and not all(each.held for each in going)):
                continue
            if any(each.answers for each in going) and not self.room.fits(ring, without=going):
                continue  # It must wait for an earlier drain too, and these can answer meanwhile.
            if self._may_displace(ring, going, turns):
                return going
            # A ring that is being verified keeps its turn, so that hosts read for few at a time.
            costs_a_turn = not ring.drained and any(each.answers for each in going)
            turns -= costs_a_turn and not self.checks.failed(ring)
        for ring in broken if any(blockers.values()) else ():
            self.checks.stuck(ring, "no other ring gives way while this one is out")
        return []

    def _dead_in_the_way(self) -> list[Seen]:
        """The old rings that keep memory from a new one, since a host that it avoids is silent."""
        cramped = [ring for ring in self.own if ring.cramped and not self.held]
        in_the_way = {old.id for ring in cramped for old in self._predecessors(ring)}
        return [old for old in self.old if old.id in in_the_way and old.dead and old.broken]

    def _may_displace(self, ring: Seen, going: list[Seen], turns: int) -> bool:
        """A ring that answers gives way only to one that is undrained and verified, and only while
        fewer than `rings_at_a_time` wanted rings are out.

        Only a swap can stop the last one. Overlap has room for two, so the better of two stays.
        """
        if ring.drained and any(each.in_service for each in going):
            return False
        if turns <= 0 and any(each.answers for each in going):
            return False
        return self.checks.verified(ring)

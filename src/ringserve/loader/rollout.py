"""Brings a load's rings into service, and sends the rings that it replaces on their way.

Each review starts again from the journal and the nodes' reports, so a new loader simply carries on.

- A ring serves once its head is healthy, its standbys have the weights, and a chat has passed
  through it from every gateway (see `trials`). So a load that cannot answer takes no traffic.
- A ring waits while its hosts carry two older generations, one of them draining. Each generation
  costs its hosts memory, and a share of every step. A rollback cannot wait, and may be the third.
- overlap: an old ring drains only when its successor serves. If all rings move at once, they all
  start to serve at once too, so that a load which fails has answered nothing.
- swap: old rings that share a host with a new one drain first, once every host has staged
  the new weights and all else has been verified. So a bad checkpoint costs clients nothing.
  After a failure no more are drained, but rings that have had room made for them still start.
- A rollback takes all new requests once its first ring serves, so the others do not take turns.
- A ring whose host is silent holds the rollout up until its deadline, unless it is drained for
  maintenance or `dead_rings` excuses it. If only an undrain can help, the load says so at once.
- Rings that an amendment removed count as old rings.
- No step that cannot be undone rests on an old ring being unhealthy: it may only be paused.
- A rollback with nothing else to answer outlasts its deadlines, since nothing would follow it. It
  needs no standby, and one ring's error ends it only once the others have started.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass

from msgspec.structs import replace

from ringserve.loader import moves, preflight, records, restoration, staging, succession, trials
from ringserve.loader.retirement import unfenced_gateways, witnesses
from ringserve.loader.review import (
    STOP_S,
    Review,
    cannot_start,
    listed,
    place,
    placement_s,
    trouble,
)
from ringserve.loader.state import LiveLoad, LiveRing
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.operator import Settled

DEAD_S = 5.0
"""A ring counts as dead once one of its hosts has been silent for this long."""
GENERATIONS_ON_A_HOST = 2
PAUSE_S = 30.0
"""A load takes an old ring for one that answers until it has been broken for this long."""
LAST_TRIALS_S = 5.0
"""When a swap has left nothing to answer, a ring that has passed some trials waits this long."""
RETRIED_S = 15.0
"""Within this long, nodes try a stage, a tokenizer or a check of weights again after a failure."""


@dataclass(frozen=True)
class Outlook:
    """What to tell someone who waits for a load."""

    progress: str = ""
    error: str = ""
    settled: Settled | None = None


def advance(review: Review) -> dict[int, Outlook]:
    """Move every load that is not being replaced, newest first."""
    outlooks = {}
    for live in reversed(list(review.state.live.values())):
        if review.state.stopped(live):
            continue
        outlooks[live.generation] = _Rollout(review, live).advance()
        if not live.held:
            _supersede_unstarted(review, live.generation)
            break
    return outlooks


def _supersede_unstarted(review: Review, by: int) -> None:
    """Saving a load does this, but no node remembers it for a journal that is lost."""
    for live in review.state.live.values():
        started = live.complete or live.within(RingState.SERVING, RingState.DRAINING)
        # An old journal may not know that the load serves. Only its hosts can say that it does not.
        unheard = any(review.fleet.silent(ring.hosts) for ring in live.planned())
        if live.generation < by and not (started or unheard or review.state.stopped(live)):
            outcome = f"superseded by generation {by}"
            review.journal.write(records.LoadStopped(live.generation, outcome))


class _Rollout:
    def __init__(self, review: Review, live: LiveLoad) -> None:
        self.review = review
        self.live = live
        self.journal = review.journal
        self.state = review.state
        self.fleet = review.fleet
        self.reload = live.load.plan.reload
        self.limit_s = placement_s(live.load.plan, live.load.pin)
        self.rings = live.planned()
        self.names = set(live.ring_names)
        self.old = [
            ring
            for ring in self.state.rings()
            if ring.id.generation < live.generation
            or (ring.id.generation == live.generation and ring.id.ring not in self.names)
        ]
        self.old_by_host: dict[str, list[LiveRing]] = {}
        self.old_by_name: dict[str, list[LiveRing]] = {}
        for old in self.old:
            self.old_by_name.setdefault(old.id.ring, []).append(old)
            for host in old.all_hosts:
                self.old_by_host.setdefault(host, []).append(old)
        self.swap = self.reload.strategy == "swap"
        self.width = self.reload.rings_at_a_time or (1 if self.swap else len(self.rings))
        # The rings that a rollback replaces take no request. Those that an amendment removes do.
        amended = any(o.served for o in self.old if o.id.generation == live.generation)
        hurries = live.load.rolls_back and not amended
        if hurries and (not self.swap or any(map(self._in_service, self.rings))):
            # Safeguard: a rollback moves all rings
            self.width = len(self.rings)
        self.together = not self.swap and self.width >= len(self.rings)
        self.dead = {ring.id.ring for ring in self.rings if self._is_dead(ring)}
        self.old_in_service = [ring for ring in self.old if self._in_service(ring)]
        self.only_drained = self._only_drained()
        lately = [ring for ring in self.old_in_service if self._answered_lately(ring)]
        self.old_in_use = bool(lately)
        self.last_resort = bool(live.load.rolls_back) and not any(map(self._in_use, self.old))
        self.faulty = False
        """Some error is a node's failure, and not a deadline."""
        self.tried_s = math.inf if self.can_fail else self._since_tried()
        self.untried: set[RingId] = set()
        self.starting: set[RingId] = set()
        """Rings whose turn it is, that would take requests, and that have shown no fault."""
        self.waits: list[str] = []
        self.errors: dict[RingId | None, str] = {}
        """By the ring at fault, if it is one ring."""

    @property
    def error(self) -> str:
        return next(iter(self.errors.values()), "")

    @property
    def can_fail(self) -> bool:
        """Otherwise an error fails the command that waits, but does not end the load."""
        placed = self.live.complete or self.live.was_whole
        return not placed and (self.faulty or not self.last_resort)

    def advance(self) -> Outlook:
        removed = (ring for ring in self.old if ring.id.generation == self.live.generation)
        self.journal.move([r for r in removed if r.state < RingState.SERVING], RingState.RETIRED)
        needed = self._needed()
        moving = self._moving(needed)
        unplaced = (ring for ring in moving if ring.state < RingState.SERVING)
        self.starting = {ring.id for ring in unplaced if not self.state.rests(ring)}
        # Safeguard: only a healthy ring serves
        ready = [ring for ring in moving if ring.state == RingState.PLACING and self._ready(ring)]
        self._place([ring for ring in moving if ring.state == RingState.WAITING], needed)
        self._serve(moving, ready)
        if self.error and self.can_fail:
            if under_way := [ring.id.ring for ring in moving if self._must_finish(ring)]:
                return Outlook(f"stopping after {listed('ring', under_way)}: {self.error}")
            # Safeguard: a swap that leaves nothing is undone
            owed = restoration.owed(self.review, self.live)
            self.journal.write(records.LoadStopped(self.live.generation, self.error, True, owed))
            return Outlook(error=self.error)
        # From here on an error fails the command that waits, but does not end the load.
        self.tried_s = self._since_tried()
        if self.only_drained:
            rings = listed("ring", self.live.ring_names)
            self.errors[None] = (
                f"it has only {rings}, drained for maintenance, and waits for `ringserve undrain`"
            )
        if not self.live.held:
            # A gateway may have joined, or lost its link, since a ring began to serve.
            serving = [ring for ring in needed if self._good(ring) and self.live.on_trial(ring)]
            self.untried = {ring.id for ring in serving if self._try(ring).problem}
        self._replace(needed, moving)
        awaited = moving if self.live.held else needed
        if all(ring.state == RingState.SERVING for ring in awaited) and not self.live.held:
            self._finish()
        self._await_health(awaited)
        if owed := self._owed_after_takeover():
            self.journal.write(records.LoadStopped(self.live.generation, self.error, True, owed))
            return Outlook(error=self.error)
        if self.waits:
            served = sum(ring.state == RingState.SERVING for ring in self.rings)
            count = f"{served} of {len(self.live.ring_names)} rings serve"
            return Outlook(f"{count}; {self.waits[0]}", self.error)
        missing = tuple(ring.id.ring for ring in self.rings if ring.id.ring in self.dead)
        unconfirmed = tuple(sorted(self._hosts_with_leftovers()))
        drained = all(map(self.state.rests, self.rings))
        settled = Settled(self.live.generation, self.live.held, missing, unconfirmed, drained)
        return Outlook(settled=replace(settled, notes=self._notes()))

    def _owed_after_takeover(self) -> int:
        """What to load again, if a load that has served must fail after all, or nothing answers."""
        if self.live.held:
            return 0
        if (self.live.complete or self.live.was_whole) and self._is_left_with_nothing():
            return self.live.generation
        owed = self._way_back()
        if not owed or not restoration.could_answer(self.review, owed):
            return 0
        # After a power cut, the old hosts may only have been the first to return.
        ready_s = self.review.waited(self.live.generation, "way back")
        overdue = any(ring.id in self.errors for ring in self.live.within(RingState.SERVING))
        return owed if overdue and ready_s >= self.limit_s / 2 else 0

    def _way_back(self) -> int:
        """The generation that this one has replaced, while none of its own rings answers."""
        in_service = [ring for ring in self.rings if self._in_service(ring)]
        if self.live.complete or not in_service or any(map(self._may_answer, in_service)):
            return 0
        return restoration.owed(self.review, self.live)

    def _is_left_with_nothing(self) -> bool:
        """An amendment's swap stops the rings that it removes before it tries the new ones."""
        live = self.live
        added = [ring for ring in self._needed() if not ring.served and not self.state.rests(ring)]
        removed = (r for r in succession.before_amendment(live) if r.id.ring not in self.names)
        useful = (ring for ring in removed if not self.state.rests(ring))
        swapped = any(ring.served and ring.state >= RingState.DRAINING for ring in useful)
        # Rejected weights are never restored, so only the fault's end can mend their load.
        if not (self.swap and added and swapped) or live.settled or live.rejected_by:
            return False
        serves = any(map(self._answered_lately, self.state.answering())) or self._spares_canary()
        # After an error no room is made, so a ring that still needs some will never be tried.
        tried = [r for r in added if r.id in self.errors or r.state.has_stages or self._is_free(r)]
        failed = bool(tried) and all(ring.id in self.errors for ring in tried)
        return failed and not (serves or self.only_drained)

    def _spares_canary(self) -> bool:
        """A restoration withdraws a canary. That must cost no traffic, and bring a ring back."""
        return any(
            held.load.share or not restoration.could_answer(self.review, self.live.generation)
            for held in self.state.live.values()
            if held.held
            if any(self._in_service(r) and self._answered_lately(r) for r in held.rings.values())
        )

    def _notes(self) -> tuple[str, ...]:
        notes = []
        if not self.fleet.gateways:
            notes.append("no gateway is in contact, so no chat has been tried")
        for ring in self.rings:
            if ring.id.placement and ring.first_hosts != ring.ring.stage_hosts:
                moved = ring.ring.placed_on(ring.first_hosts).substitutions(ring.ring.stage_hosts)
                notes.append(f"stages of ring {ring.id.ring} have moved {moves.described(moved)}")
        checks = self.review.standby_checks.get(self.live.generation)
        if checks and (unchecked := self.fleet.silent(sorted(checks.idle)) + checks.verifying):
            notes.append(f"{listed('standby', unchecked)} has not verified the weights yet")
        faults = checks.faults if checks and self.last_resort else {}
        for host, failure in (checks.failed_dials | faults).items() if checks else ():
            notes.append(f"standby {host} could not take over: {failure}")
        return tuple(notes)

    def _since_tried(self) -> float:
        return self.review.now - self.review.tried_at.get(self.live.generation, -math.inf)

    def _only_drained(self) -> bool:
        """Whether the load must take over from a ring in use, or start, and has no ring to."""
        if not all(map(self.state.rests, self.rings)):
            return False
        replacing = not self.live.held and bool(self.old_in_service)
        return replacing or len(self.dead) == len(self.rings)

    def _is_dead(self, ring: LiveRing) -> bool:
        silent = bool(self.fleet.silent(ring.hosts)) and not self.fleet.healthy(ring)
        return silent and self.review.waited("silent", ring.id) >= DEAD_S

    def _good(self, ring: LiveRing) -> bool:
        return ring.state == RingState.SERVING and self.fleet.healthy(ring)

    def _can_take_over(self, ring: LiveRing) -> bool:
        # Safeguard: an old ring stays until every gateway can use the new one
        return self._good(ring) and ring.id not in self.untried

    def _in_service(self, ring: LiveRing) -> bool:
        return ring.state == RingState.SERVING and not self.state.rests(ring)

    def _in_use(self, ring: LiveRing) -> bool:
        return self._in_service(ring) and self.fleet.healthy(ring)

    def _answered_lately(self, ring: LiveRing) -> bool:
        return self._may_answer(ring) or self.review.waited("paused", ring.id) < PAUSE_S

    def _may_answer(self, ring: LiveRing) -> bool:
        """It may be the loader that is cut off, so its own silence alone shows nothing."""
        fleet = self.fleet
        if fleet.healthy(ring) or any(ring.id in node.healthy for node in fleet.gateways.values()):
            return True
        unheard = self.state.gateways and not fleet.gateways and ring.ring.head not in fleet.agents
        return bool(unheard)

    def _wait(self, why: str, step: str, ring: RingId | None = None) -> None:
        """Note what holds the load up, which becomes an error at the placement deadline."""
        self.waits.append(why := f"{ring}: {why}" if ring else why)
        if min(self.review.waited(self.live.generation, step, ring), self.tried_s) >= self.limit_s:
            limit = f"{self.limit_s:g} s (reload.place_s plus twice the load time)"
            self.errors.setdefault(ring, f"gave up after {limit}: {why}")

    def _fail(self, error: str, ring: RingId | None, *source: Hashable) -> None:
        """Note a node's failure. One from before the command counts once it has been retried."""
        failing_s = self.review.waited(self.live.generation, "failing", ring, *source)
        self.starting -= {ring}
        if self.last_resort and ring and self.starting:
            self.waits.append(error)
        elif failing_s < self.tried_s or self.tried_s >= min(RETRIED_S, self.limit_s):
            self.errors.setdefault(ring, error)
            self.faulty = True

    def _needed(self) -> list[LiveRing]:
        """The rings that the rollout cannot go on without."""
        dead = [r for r in self.rings if r.id.ring in self.dead]
        dead.sort(key=lambda ring: ring.state == RingState.SERVING)
        done = self.live.complete and not self.old
        free = [r for r in dead if self.state.rests(r) or (done and r.state == RingState.SERVING)]
        names = {ring.id.ring for ring in free}
        names.update([r.id.ring for r in dead if r.id.ring not in names][: self.reload.dead_rings])
        return [ring for ring in self.rings if ring.id.ring not in names] or self.rings

    def _in_the_way(self, ring: LiveRing) -> list[LiveRing]:
        found = {old.id: old for host in ring.hosts for old in self.old_by_host.get(host, ())}
        return [old for old in found.values() if old.state.has_stages]

    def _predecessors(self, ring: LiveRing) -> list[LiveRing]:
        namesakes = self.old_by_name.get(ring.id.ring)
        sharing = [r for r in self._in_the_way(ring) if r.id.ring not in self.names]
        if self._is_kept(ring):  # It has served beside the removed rings, and replaces none.
            own = self.live.generation
            sharing = [r for r in sharing if r.id.generation < own or r.state != RingState.SERVING]
        return namesakes or sharing

    def _is_kept(self, ring: LiveRing) -> bool:
        """Whether it served before the latest revision of the plan."""
        completed = self.live.completion.ring_names if self.live.completion else ()
        earlier = ring.sequence < self.live.sequence or ring.id.ring in completed
        return ring.state == RingState.SERVING and earlier

    def _must_finish(self, ring: LiveRing) -> bool:
        """Whether giving up now would leave a gap where a swap has taken an old ring away."""
        if not self.swap or ring.state == RingState.SERVING or {None, ring.id} & self.errors.keys():
            return False
        displaced = self._in_the_way(ring) + self._predecessors(ring)
        return all(old.state != RingState.SERVING for old in displaced)

    def _moving(self, needed: list[LiveRing]) -> list[LiveRing]:
        """The rings whose turn it is. With nothing left to replace, it is everyone's."""
        if self.together or not any(old.state >= RingState.SERVING for old in self.old):
            return needed
        moving = [
            ring
            for ring in needed
            if ring.state == RingState.PLACING
            or (ring.state == RingState.SERVING and (self.live.held or self._predecessors(ring)))
        ]
        waiting = [ring for ring in needed if ring.state == RingState.WAITING]
        if self.swap:
            waiting.sort(key=self._cost)
        if self.live.held and not all(map(self.state.rests, needed)):
            waiting = [ring for ring in waiting if not self.state.rests(ring)]
        # A ring that is drained for maintenance replaces none in service, and so gives up its turn.
        idle = [r for r in moving if r.state == RingState.SERVING and self.state.rests(r)]
        turns = max(0, self.width - len(moving) + len(idle))
        moving += waiting[:turns]
        if self._swap_has_left_no_answer():  # A ring that stops no other need not wait for a turn.
            moving += filter(self._is_free, waiting[turns:])
        return moving

    def _swap_has_left_no_answer(self) -> bool:
        """In an amendment, whose remaining old rings are broken or drained for maintenance."""
        amending = self.swap and (self.live.complete or self.live.was_whole)
        draining = any(old.state == RingState.DRAINING for old in self.old)
        return amending and not draining and not any(map(self._may_answer, self.state.answering()))

    def _cost(self, ring: LiveRing) -> tuple[bool, bool]:
        """Use room that is made already, and swap a ring that is out before one that answers."""
        occupants = self._occupants(ring)
        return bool(occupants), any(map(self._in_use, occupants))

    def _place(self, waiting: list[LiveRing], needed: list[LiveRing]) -> None:
        if self.swap:
            # Safeguard: a swap stages its weights first
            staged = self._are_staged(needed)
            # Safeguard: a swap verifies weights first
            verified = [ring for ring in waiting if self._occupants(ring) and self._verified(ring)]
            if staged and not self.error and not self.only_drained:
                verified = [ring for ring in verified if self._is_still_linked(ring)]
                verified = self._with_a_way_back(verified, needed)
                occupants = [old for ring in verified for old in self._occupants(ring)]
                self.journal.move(occupants, RingState.DRAINING)
            waiting = [ring for ring in waiting if self._has_room(ring)]
        elif self.old_in_use:
            waiting = [ring for ring in waiting if not self._is_crowded(ring)]
        cleared = []
        for ring in waiting:
            if absent := [host for host in ring.hosts if host not in self.state.agents]:
                self._wait(f"no agent has joined as {listed('host', absent)}", "join", ring.id)
            elif not self.error or not self.can_fail or self._must_finish(ring):
                cleared.append(ring)
        self.journal.move(cleared, RingState.PLACING)

    def _with_a_way_back(self, rings: list[LiveRing], needed: list[LiveRing]) -> list[LiveRing]:
        """These rings, unless their room would cost the last answers, with nothing to undo that.

        A removed ring is no way back once a new ring has served, but that one may have broken.
        """
        live = self.live
        going = {old.id: old for ring in rings for old in self._occupants(ring)}
        removed = (old for old in going.values() if old.id.generation == live.generation)
        final = [r for r in removed if self._in_use(r) and r.id.ring not in live.served_last]
        left = [ring for ring in self.state.answering() if ring.id not in going]
        own = {ring.id for ring in left if ring.id.generation == live.generation}
        if not (final and own) or any(map(self.fleet.healthy, left)):
            return rings
        if not (awaited := [ring for ring in needed if ring.id in own]):
            # Nothing is to be waited for. A revision notes the rings that serve as the way back.
            self.journal.revise(live.load, live.ring_names)
            return rings
        why = f"{final[0].id} stays until {awaited[0].id} answers, or is amended away"
        self._wait(f"{why}: {trouble(self.fleet, awaited[0])}", "last ring")
        return []

    def _occupants(self, ring: LiveRing) -> list[LiveRing]:
        return [old for old in self._in_the_way(ring) if old.state < RingState.DRAINING]

    def _is_free(self, ring: LiveRing) -> bool:
        return not self._occupants(ring)

    def _is_crowded(self, ring: LiveRing) -> bool:
        older = [old for old in self._in_the_way(ring) if old.id.generation < self.live.generation]
        draining = [old for old in older if old.state == RingState.DRAINING]
        limit = GENERATIONS_ON_A_HOST + bool(self.live.load.rolls_back)
        if self.live.held and (ahead := self._rollout_ahead(ring)):
            self.waits.append(f"generation {ahead} is still being placed on the same hosts")
            return True
        if not draining or len({old.id.generation for old in older}) < limit:
            return False
        self.waits.append(f"{draining[0].id} is still draining from the same hosts")
        return True

    def _rollout_ahead(self, ring: LiveRing) -> int:
        """A load that goes on beside this held one, and has yet to replace another on its hosts."""
        sharing = (old for host in ring.hosts for old in self.old_by_host.get(host, ()))
        older = {old.id.generation for old in sharing} - {self.live.generation}
        if len(older) < GENERATIONS_ON_A_HOST or self.state.stopped(self.state.live[max(older)]):
            return 0
        return max(older)

    def _has_room(self, ring: LiveRing) -> bool:
        if in_the_way := self._in_the_way(ring):
            self.waits.append(f"{in_the_way[0].id} is making room")
        elif crowded := [host for host in ring.hosts if host in self.state.leftovers]:
            why = f"waiting for {listed('host', crowded)} to stop the old stages"
            self._wait(why, "room", ring.id)
        else:
            return True
        return False

    def _are_staged(self, rings: list[LiveRing]) -> bool:
        """Whether the hosts in contact hold the weights of each ring that displaces another."""
        due = [r for r in rings if staging.swaps_in(self.live, r) and self._occupants(r)]
        hosts = {host: ring for ring in due for host in ring.hosts if host in self.fleet.agents}
        done = True
        for host, ring in hosts.items():
            agent = self.fleet.agents[host]
            staged = agent.staged.get(self.live.generation)
            if staged and staged.ready == staged.total:
                continue
            done = False
            why = f"reading the weights on host {host}"
            # Until it has heard of an amendment, a host tells of its reads for the earlier plan.
            if staged and staged.bad_model and agent.has(self.live.sequence):
                self._fail(f"{ring.id} on host {host}: {staged.error}", ring.id, host)
            elif staged:
                why += f", {staged.error or f'{staged.ready} of {staged.total} slices done'}"
            # Each slice has a deadline of its own, since a host reads only a few at a time.
            self._wait(why, f"stage {host} {staged.ready if staged else 0}", ring.id)
        return done

    def _verified(self, ring: LiveRing) -> bool:
        """A swap cannot try a ring before it stops the old one, so it asks all that it can."""
        load = self.live.load
        plan = replace(load.plan, rings=(ring.ring,))
        findings = preflight.ask(self.review, ring.id, plan, load.pin, weights=True)
        obstacle = findings.obstacle
        if self.old_in_service:
            obstacle = obstacle or trials.nobody_to_try(self.review)
        if findings.error:
            self._fail(f"{ring.id} on {findings.error}", ring.id, "verify")
        elif obstacle:
            self._wait(obstacle, "verify", ring.id)
        ready = [self._gateways_ready(), self._standbys_ready(ring)]
        return all(ready) and not findings.error and not obstacle

    def _is_still_linked(self, ring: LiveRing) -> bool:
        """The first dials may be minutes old by the time that the weights have been read."""
        load = self.live.load
        plan = replace(load.plan, rings=(ring.ring,))
        findings = preflight.ask(self.review, (ring.id, "links"), plan, load.pin, weights=False)
        if findings.obstacle:
            self._wait(findings.obstacle, "links", ring.id)
        return not findings.obstacle

    def _gateways_ready(self) -> bool:
        unready = self.fleet.gateways_behind(self.live.sequence)
        for name, gateway in self.fleet.gateways.items():
            error = gateway.unready.get(self.live.generation)
            if error:
                self._fail(f"gateway {name} cannot load the tokenizer: {error}", None, name)
            if error is not None and name not in unready:
                unready.append(name)
        if unready:
            self._wait(f"waiting for the tokenizer on {listed('gateway', unready)}", "tokenizer")
        return not unready

    def _ready(self, ring: LiveRing) -> bool:
        if self.fleet.healthy(ring):
            # Its time runs on, or rings that are healthy only by turns would hold a load for ever.
            self.review.waited(self.live.generation, "start", ring.id)
            # Safeguard: a ring serves only after its trials
            return self._passes_trials(ring) and self._standbys_ready(ring)
        relieved = ring.substitutions() if self.last_resort else {}
        for index, stage in enumerate(self.fleet.stages(ring)):
            if stage and cannot_start(stage) and ring.ring.stage_hosts[index] not in relieved:
                self._fail(f"{place(ring, index)} failed: {stage.error}", ring.id, index)
        self._wait(trouble(self.fleet, ring), "start", ring.id)
        return False

    def _try(self, ring: LiveRing) -> trials.Verdict:
        verdict = trials.judge(self.fleet, ring)
        if self.old_in_service and (absence := trials.nobody_to_try(self.review)):
            verdict = trials.Verdict(0, absence)
        if verdict.final:
            self._fail(f"{ring.id}: {verdict.problem}", ring.id, "trial")
        if verdict.problem:
            self._wait(verdict.problem, "trial", ring.id)
        return verdict

    def _passes_trials(self, ring: LiveRing) -> bool:
        verdict = self._try(ring)
        if verdict.problem and verdict.passed and self.swap and not self.old_in_use:
            return self.review.waited(self.live.generation, "trial", ring.id) >= LAST_TRIALS_S
        return not verdict.problem

    def _standbys_ready(self, ring: LiveRing) -> bool:
        """A standby that is silent, or slow to read the whole model, does not hold a load up."""
        checks = self.review.standby_checks.get(self.live.generation)
        checked_before_drain = self.swap and self.live.load.follows and ring.state.has_stages
        if checks is None or checked_before_drain or self.last_resort:
            return True
        faulty = [host for host in ring.ring.standby if host in checks.faults]
        for host in faulty:
            self._fail(f"{ring.id} on standby {host}: {checks.faults[host]}", ring.id, host)
        verifying = [host for host in ring.ring.standby if host in checks.verifying]
        if verifying and self.review.waited("standby", ring.id) < self.limit_s / 2:
            self.waits.append(f"verifying the weights on {listed('standby', verifying)}")
            return False
        return not faulty

    def _serve(self, moving: list[LiveRing], ready: list[LiveRing]) -> None:
        unplaced = [ring for ring in moving if ring.state < RingState.SERVING]
        if not unplaced or not self._gateways_ready():
            return
        # Safeguard: all trials have one answer
        if disagreement := trials.disagreement(self.fleet, self.rings):
            self._fail(disagreement, None, "answers")
            self._wait(disagreement, "answers")
            return
        if self.error and self.can_fail:
            ready = [ring for ring in ready if self._must_finish(ring)]
        replacing = any(old.state == RingState.SERVING for old in self.old)
        replacing &= not (self.live.complete or self.last_resort)
        if not (self.together and replacing) or len(ready) == len(unplaced):
            self.journal.move(ready, RingState.SERVING)

    def _replace(self, needed: list[LiveRing], moving: list[LiveRing]) -> None:
        if all(map(self.state.rests, needed)) and self.old_in_service:
            going = []  # Rings that are drained for maintenance can take over from no one.
        elif all(map(self._can_take_over, needed)):
            going = self.old
        elif self.together:
            going = []
        else:
            proven = filter(self._can_take_over, moving)
            going = [
                old
                for ring in proven
                for old in self._predecessors(ring)
                if self.state.rests(old) or not self.state.rests(ring)
            ]
        if self.live.held:
            going = [old for old in going if old.id.generation == self.live.generation]
        self.journal.move(going, RingState.DRAINING)
        if not self.live.held and (left := [o for o in self.old if o.state != RingState.RETIRED]):
            if draining := [str(old.id) for old in left if old.state == RingState.DRAINING]:
                more = f" and {len(draining) - 1} more" if len(draining) > 1 else ""
                self.waits.append(f"draining {draining[0]}{more}")
            elif all(ring.state == RingState.SERVING for ring in needed) and not self.untried:
                out = [ring.id.ring for ring in needed if not self._in_use(ring)]
                why = f"{listed('ring', out)} broken or drained" if out else "some are unknown"
                self._wait(f"{left[0].id} stays until the new rings answer: {why}", "answer")
            else:
                self.waits.append(f"{left[0].id} waits for its turn")

    def _finish(self) -> None:
        """Complete the load once nothing older can answer, or is left on a host within reach."""
        generation = self.live.generation
        if self.waits:
            return
        # Whatever an absent node remembers from before this load must not come back with it.
        # Safeguard: a complete load retires all before it
        self.journal.retire_generations(1, generation - 1)
        for (older, _), ring in self.state.unsilenced.items():
            # Safeguard: a load completes once older rings are silenced
            if older < generation:
                gateways = listed("gateway", unfenced_gateways(self.review, ring))
                why = f"{ring.id} is retired but may still answer: it needs word from {gateways}"
                if hosts := witnesses(ring):
                    why += f", or from one of {listed('host', hosts)}"
                self._wait(why, "silence")
                return
        stopping = [host for host in self._hosts_with_leftovers() if host in self.fleet.agents]
        if stopping and self.review.waited(generation, "stop") < STOP_S:
            self.waits.append(f"waiting for {listed('host', stopping)} to stop the old stages")
        elif self._way_back():
            return  # A complete load is never undone, so this one waits for its rings' health.
        elif not self.live.completion or self.live.completion.plan != self.live.load.plan:
            self.journal.write(records.LoadCompleted(generation))

    def _await_health(self, awaited: list[LiveRing]) -> None:
        """A load that completed long ago may still have to start again, as after a power cut."""
        alive = [ring for ring in awaited if ring.id.ring not in self.dead] or awaited
        broken = [r for r in alive if r.state == RingState.SERVING and not self.fleet.healthy(r)]
        if broken and not self.waits:  # One deadline for all, since they may break by turns.
            self._wait(f"{broken[0].id}: {trouble(self.fleet, broken[0])}", "health")
        for ring in broken:
            self._wait(trouble(self.fleet, ring), "health", ring.id)
        if any(ring.state != RingState.SERVING for ring in awaited):
            self.waits.append("placing the next rings")
        newest = max(self.live.sequence, *(ring.sequence for ring in self.rings), 0)
        if behind := self.fleet.gateways_behind(newest):
            self._wait(f"waiting for {listed('gateway', behind)} to route to it", "routes")

    def _hosts_with_leftovers(self) -> list[str]:
        generation = self.live.generation
        return [host for host, left in self.state.leftovers.items() if min(left) <= generation]

"""What each node should be doing, as a pure function of the state."""

from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.journal.live import LiveLoad, LiveRing, NodeRole
from ringserve.loader.journal.state import State
from ringserve.loader.rollout import staging
from ringserve.loader.status.outlook import is_same_model
from ringserve.protocol.control import AssignedLoad, Assignment, RingState
from ringserve.protocol.fence import Tombstones


class Assignments:
    """Indexes the state by host once, so that an agent's share costs only its own size."""

    def __init__(self, state: State, term: int, signers: tuple[bytes, ...]) -> None:
        self._state = state
        self._term = term
        self._signers = signers
        self._rings: dict[str, list[LiveRing]] = {}
        for live in state.live.values():
            for ring in live.rings.values():
                for host in ring.all_hosts:
                    self._rings.setdefault(host, []).append(ring)
        self._unplaced_tombstones = frozenset(
            (generation, name)
            for generation, name in state.tombstones.rings
            if generation not in state.live or name not in state.live[generation].rings
        )
        self._ring_names = {
            generation: tuple(ring.id.ring for ring in live.planned())
            for generation, live in state.live.items()
        }
        self._staging = staging.by_host(state)
        self._lingering = lingering(state)
        self._for_gateways = self._gateway()

    def of(self, role: NodeRole, name: str) -> Assignment:
        if role == "gateway":
            return self._for_gateways
        return self._agent(name)

    def _gateway(self) -> Assignment:
        state = self._state
        rings = list(state.rings())
        heads = [ring.ring.head for ring in rings if ring.state.has_stages]
        heads += (ring.outgoing.ring.head for ring in rings if ring.outgoing)
        assignment = self._assignment(rings, heads, state.tombstones, None)
        return replace(
            assignment, models=_models(state), gateways=(*state.gateways,), agents=(*state.agents,)
        )

    def _agent(self, host: str) -> Assignment:
        state = self._state
        own = self._rings.get(host, [])
        rings = [ring for ring in own if ring.state != RingState.RETIRED]
        retired = {(r.id.generation, r.id.ring) for r in own if r.state == RingState.RETIRED}
        tombstones = replace(state.tombstones, rings=self._unplaced_tombstones | retired)
        hosts = [other for ring in rings if ring.state.has_stages for other in ring.all_hosts]
        hosts += (other for ring in rings for other in self._mirrors(ring))
        hosts += (other for ring in rings if len(ring.hosts) == 1 for other in ring.ring.standby)
        staged = tuple(self._staging.get(host, ()))
        hosts += (other for each in staged for ring in each.rings for other in ring.hosts)
        assignment = self._assignment(rings, hosts, tombstones, host)
        assignment = replace(assignment, staging=staged)
        slowdowns = tuple(
            (slowed.ring, slowed.stage, slowed.factor)
            for slowed in state.slowdowns.values()
            if host in slowed.hosts
            or (not slowed.hosts and any(ring.name == slowed.ring for ring in rings))
        )
        return replace(assignment, slowdowns=slowdowns)

    def _mirrors(self, ring: LiveRing) -> tuple[str, ...]:
        return staging.mirrors(self._state, self._staging, ring)

    def _assignment(
        self, rings: list[LiveRing], hosts: list[str], tombstones: Tombstones, agent: str | None
    ) -> Assignment:
        state = self._state
        loads = []
        for generation, live in state.live.items():
            if own := [ring for ring in rings if ring.id.generation == generation]:
                resting = (r.id.ring for r in own if state.rests(r))
                assigned = _assigned(live, own, self._ring_names[generation], frozenset(resting))
                outgoing = {ring.id.ring: ring.outgoing.ring for ring in own if ring.outgoing}
                rolled_back = generation < state.intent(live).floor
                assigned = replace(assigned, outgoing=outgoing, rolled_back=rolled_back)
                assigned = replace(assigned, restored=rolled_back and not _is_rejected(state, live))
                if agent:
                    incoming = {ring.id.ring: to for ring in own if (to := ring.incoming)}
                    mirrors = {ring.id.ring: on for ring in own if (on := self._mirrors(ring))}
                    assigned = replace(assigned, incoming=incoming, mirrored_to=mirrors)
                    assigned = replace(assigned, lingers=generation in self._lingering)
                else:
                    on_trial = frozenset(ring.id.ring for ring in own if state.on_trial(ring))
                    superseded = _is_superseded(state, live)
                    assigned = replace(assigned, on_trial=on_trial, superseded=superseded)
                loads.append(assigned)
        addresses = {host: at for host in hosts if (at := state.agents.get(host))}
        numbers = self._term, state.sequence, state.highest_generation
        assignment = Assignment(*numbers, tuple(loads), tombstones, addresses)
        return replace(assignment, signers=self._signers)


def _is_rejected(state: State, live: LiveLoad) -> bool:
    """Whether a rollback has served since, and has gone to other weights than these."""
    if live.generation >= (floor := state.intent(live).floor):
        return False
    rollback = state.load(floor)
    return not (rollback and rollback.model == live.model and rollback.load.pin == live.load.pin)


def _is_superseded(state: State, live: LiveLoad) -> bool:
    """Whether a later load has served, unless that failed and gave way to this one again."""
    return any(
        later.has_served and not later.held and later.restores != live.generation
        for later in (state.recent | state.live).values()
        if later.generation > live.generation and is_same_model(later, live)
    )


def lingering(state: State) -> set[int]:
    """The draining generations that wait for cut streams to resume.

    Rolled-back ones do not, nor those of a model that is down until a ring gets their room.
    """
    loads = state.live.values()
    main = [live for live in loads if not live.held]
    hurried = {live.lineage for live in main if live.within(RingState.WAITING)}
    hurried -= {live.lineage for live in main if live.within(RingState.SERVING)}
    return {
        live.generation
        for live in loads
        if live.lineage not in hurried and not _is_rejected(state, live)
        if live.within(RingState.DRAINING) and not live.standing()
    }


def _assigned(
    live: LiveLoad, rings: list[LiveRing], names: tuple[str, ...], resting: frozenset[str]
) -> AssignedLoad:
    plan = replace(live.load.plan, rings=tuple(ring.ring for ring in rings))
    states = {ring.id.ring: ring.state for ring in rings}
    placements = {ring.id.ring: ring.id.placement for ring in rings if ring.id.placement}
    load = replace(live.load, plan=plan, placements=placements)
    return AssignedLoad(load, states, names, resting)


def _models(state: State) -> tuple[str, ...]:
    """The models' names. The first is the default, so a settled name comes before a new one."""
    settled = {intent.good.plan.name for intent in state.intents.values() if intent.good}
    loads = sorted(state.live.values(), key=lambda load: (load.lineage, load.model not in settled))
    owners = models.live(state)
    loads.sort(key=lambda load: owners.get(load.model) != load.lineage)  # A name that only drains.
    return tuple(dict.fromkeys(load.model for load in loads))


def slot_host(ring: LiveRing, name: str, index: int) -> str | None:
    """The host of that device slot, if it is one of this ring's."""
    stages = ring.ring.stages
    return stages[index].host if ring.name == name and 0 <= index < len(stages) else None


def differs(old: Assignment | None, new: Assignment) -> bool:
    return old is None or replace(old, sequence=new.sequence) != new

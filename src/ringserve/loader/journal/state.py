"""The loader's state: a fold over the journal, the same in replay as in normal running."""

from collections.abc import Iterable, Iterator
from copy import deepcopy
from typing import assert_never, get_args

from msgspec import Struct
from msgspec.structs import replace

from ringserve.loader.journal import intent as intents
from ringserve.loader.journal import records
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import (
    EARLIER_BOOT,
    FORMER,
    LiveLoad,
    LiveRing,
    NodeRole,
    PastLoad,
    Standing,
)
from ringserve.loader.journal.records import Entry
from ringserve.loader.journal.spares import Spares
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import Move, Tombstones
from ringserve.protocol.lease import WAITS
from ringserve.protocol.operator import Event
from ringserve.protocol.usage import Run

KEPT_PLANS = 50
"""How many ended loads a rollback can reach, besides as many that served."""
KEPT_EVENTS = 1000
OPEN = 2**62
"""The end of the term that has no successor yet."""
_MAY_CHANGE_STANDBYS = (
    records.Imported | records.Intended | records.RingsAdded | records.RingsMoved
    | records.HandedOver | records.Retired | records.RestingSet
)  # fmt: skip


class State(Struct):
    sequence: int = 0
    highest_generation: int = 0
    next_generation: int = 1
    halted: str = ""
    """Why the loader commands nothing until an operator runs `recover`, or empty."""
    recoveries: tuple[records.Recovery, ...] = ()
    """Oldest first."""
    keys_waived: bool = False
    term_ends: dict[int, int] = {}
    """The index of the log's last record in each term after `forgiven_term`, oldest first."""
    forgiven_term: int = 0
    heard_under: dict[tuple[records.NodeRole, str], tuple[bytes, ...]] = {}
    """The keys in each node's last `NodesHeard`. They stay, or a thief could leave and join."""
    intents: dict[int, Intent] = {}
    """One for each model, oldest first. The key is its lineage: the model's first generation. A
    name would not do, since `load --replace` can fail and go back to the old name."""
    tombstones: Tombstones = Tombstones()
    retired_at: int = 0
    """The entry that last changed `tombstones`."""
    live: dict[int, LiveLoad] = {}
    """Oldest first."""
    past: dict[int, PastLoad] = {}
    recent: dict[int, LiveLoad] = {}
    """The latest of the past loads in full, and all that an intent names."""
    unsilenced: dict[tuple[int, str], LiveRing] = {}
    """Retired rings that might still answer."""
    leftovers: dict[str, dict[int, int]] = {}
    """For each host and generation that may have retired stages: the entry that retired them."""
    agents: dict[str, str] = {}
    gateways: dict[str, str] = {}
    """The address of every node that has joined, and not left."""
    gateways_unfenced: frozenset[str] = frozenset()
    """Gateways that may still use a ring of which the last recovery knew nothing."""
    gateways_new: frozenset[str] = frozenset()
    """Gateways that joined with no memory during this halt, under a name new to the journal."""
    recovery_waits: int = 0
    """The `Waited` records since that recovery."""
    sources: dict[tuple[NodeRole, str], str] = {}
    replaced: dict[str, str] = {}
    """Each host whose stages have moved away, and where they are now, until it serves again."""
    given_up: dict[str, str] = {}
    """Each host in `replaced` whose stages the loader itself moved away, and why."""
    recovered: frozenset[str] = frozenset()
    """Those of them that have since proved sound."""
    slowdowns: dict[tuple[str, str, int], records.Slowed] = {}
    """By model, ring and stage."""
    resting_hosts: frozenset[str] = frozenset()
    resting_rings: frozenset[tuple[str, str]] = frozenset()
    """By model and ring."""
    rested_at: int = 0
    """The entry that last changed which rings rest."""
    events: list[Event] = []
    changes: dict[int, int] = {}
    """The ids of the requests that must not be made twice, kept for ever as `past` is."""
    runs: dict[int, Run] = {}
    runs_joined_at: dict[int, int] = {}
    """The entry that first noted each run."""
    machines: dict[str, str] = {}
    """The last `Join.machine` of each gateway that has given one."""
    boots: dict[str, str] = {}
    """Likewise `Join.boot`. It outlasts a `forget`, as the lease does."""
    reboots: dict[str, int] = {}
    """Gateways whose earlier boot may hold a lease, and the `Waited` records since the new one."""
    departures: dict[str, int] = {}
    """Likewise for a gateway that was forgotten, or whose name has passed to another machine."""
    has_lost_hosts: bool = False
    """Since the last halt a host has left, or another machine has taken its name."""
    written_at: float = 0
    """The Unix time of the last entry."""

    @property
    def term(self) -> int:
        """The last one that began."""
        return next(reversed(self.term_ends), self.forgiven_term)

    def load(self, generation: int) -> LiveLoad | None:
        return self.live.get(generation) or self.recent.get(generation)

    def intent(self, of: LiveLoad | LiveRing) -> Intent:
        return self.intents.get(of.lineage, Intent())

    def is_wanted(self, live: LiveLoad) -> bool:
        return any(target.generation == live.generation for target in self.intent(live).wanted())

    def is_queued(self, live: LiveLoad) -> bool:
        queued = self.intent(live).queued
        return queued is not None and queued.generation == live.generation

    def roster(self, role: NodeRole) -> dict[str, str]:
        return self.agents if role == "agent" else self.gateways

    @property
    def recovered_at(self) -> float:
        return self.recoveries[-1].at if self.recoveries else 0

    def nodes(self) -> list[tuple[NodeRole, str]]:
        return [(role, name) for role in get_args(NodeRole) for name in self.roster(role)]

    def has_strays(self, role: NodeRole, name: str) -> bool:
        return any((role, name) in ring.strays for ring in self._every_ring())

    def rings(self, lineage: int | None = None) -> Iterator[LiveRing]:
        """Every ring that is not retired, of one model or of all."""
        for live in self.live.values():
            if lineage in (None, live.lineage):
                yield from live.within(RingState.WAITING, RingState.DRAINING)

    def hosts_of_others(self, lineage: int) -> set[str]:
        """Where the other models run. None of these is free to be this one's standby."""
        return {host for ring in self.rings() if ring.lineage != lineage for host in ring.hosts}

    def rests(self, ring: LiveRing) -> bool:
        named = (ring.model, ring.name) in self.resting_rings
        return named or not self.resting_hosts.isdisjoint(ring.hosts)

    def is_off(self, ring: LiveRing) -> bool:
        """Whether its hosts may be switched off. Until then a drained ring still fails over."""
        return ring.idle and self.rests(ring)

    def answering(self, lineage: int | None = None) -> list[LiveRing]:
        """The rings that take any new request, while they are healthy."""
        serving = (ring for ring in self.rings(lineage) if ring.state == RingState.SERVING)
        return [r for r in serving if not (self.live[r.id.generation].held or self.rests(r))]

    def on_trial(self, ring: LiveRing) -> bool:
        """Whether the gateways must show that the ring can answer them."""
        if ring.state != RingState.SERVING:
            return ring.state == RingState.PLACING
        live, good = self.live[ring.id.generation], self.intent(ring).good
        has_settled = good and good.generation == live.generation and ring.name in good.ring_names
        return self.is_wanted(live) and not (has_settled and live.complete)

    def check_invariants(self) -> None:
        assert list(self.live) == sorted(self.live), "the live loads are out of order"
        assert self.next_generation > self.highest_generation, "a number would be used again"
        for intent in self.intents.values():
            for target in intent.targets():
                assert self.load(target.generation), "an intent names weights that are forgotten"
            for target in intent.wanted():
                assert target.generation in self.live, "a retired load is wanted"
        for generation, live in self.live.items():
            assert generation <= self.highest_generation and generation not in self.past
            assert not self.tombstones.covers_generation(generation), "a retired load is live"
            assert len(live.standing()) == len(live.within(RingState.WAITING, RingState.SERVING))
            for ring in live.rings.values():
                retired = ring.state == RingState.RETIRED
                assert retired == self.tombstones.covers(ring.id), f"{ring.id} is {ring.state.name}"
                assert not (retired and (ring.move or ring.outgoing)), f"{ring.id} moves, retired"
                assert not ring.outgoing or ring.outgoing.next_id == ring.id

    def apply(self, entry: Entry) -> None:
        self.sequence, self.written_at = entry.sequence, entry.at
        match record := entry.record:
            case records.TermBegan():
                if self.term_ends:
                    self.term_ends[self.term] = record.inherited
                self.term_ends[record.term] = OPEN
            case records.NodesHeard():
                self.heard_under |= dict.fromkeys(record.nodes, record.signers)
            case records.Halted():
                self.halted = record.why
                self.has_lost_hosts &= bool(self.gateways_unfenced)
            case records.Recovery():
                self.halted = ""
                self.recoveries += (record,)
                self.recovery_waits, self.gateways_new = 0, frozenset()
                former = (each for ring in self.rings() for each in ring.former_gateways)
                self.gateways_unfenced |= {*record.gateways, *record.dropped_gateways, *former}
                self.gateways_unfenced |= {name + EARLIER_BOOT for name in self.reboots}
                self.has_lost_hosts |= record.drops_agents
                # Lost commits may have let those machines return, and renewed their leases.
                self.reboots = dict.fromkeys(self.reboots, 0)
                self.departures = dict.fromkeys(self.departures, 0)
                self.keys_waived = False
            case records.KeysWaived():
                self.keys_waived = True
            case records.NumbersRaised():
                self._raise_numbers(record.highest_generation, record.next_generation)
                if record.forgiven_term:
                    self.forgiven_term, self.term_ends = record.forgiven_term, {}
            case records.Imported():
                self.tombstones = self.tombstones.merge(record.tombstones)
                self.past |= record.past
                self.events = [*record.events, *self.events][-KEPT_EVENTS:]
                for host, generations in sorted(record.leftovers.items()):
                    self.leftovers[host] = dict.fromkeys(sorted(generations), self.sequence)
                self._adopt(record.standing)
            case records.LoadSaved():
                load = record.load
                self._raise_numbers(load.generation, 0)
                live = LiveLoad(load, record.target, record.lineage, self.sequence)
                live.was_held = live.held
                own = (each.added for each in self.live.values() if each.lineage == live.lineage)
                live.added = frozenset().union(*own).intersection(record.target.ring_names)
                self.live[load.generation] = live
            case records.Intended():
                self._intend(record.lineage, record.intent)
            case records.LoadCompleted():
                self.live[record.generation].complete = True
            case records.LoadStopped():
                live = self.live[record.generation]
                live.outcome, live.failed = record.outcome, record.failed
                live.restores, live.stopped_at = record.restores, entry.at
            case records.AmendmentUndone():
                live = self.live[record.generation]
                live.undone, live.restores = record.why, record.restores
            case records.RingsAdded():
                self._add(self.live[record.generation], record)
            case records.RingsMoved():
                for name in record.rings:
                    self._advance(self.live[record.generation].rings[name], record.state, entry.at)
                self._note_busy()
            case records.RingsIdle():
                for generation, name in record.rings:
                    self.live[generation].rings[name].idle = True
            case records.MoveBegan():
                ring = self.live[record.generation].rings[record.ring]
                self._drop_move(ring, but_for=record.hosts)
                ring.move = record
                ring.called_off = ""
            case records.MoveCalledOff():
                ring = self.live[record.generation].rings[record.ring]
                self._drop_move(ring)
                ring.called_off = record.why
            case records.HandedOver():
                self._hand_over(self.live[record.generation].rings[record.ring], entry.at)
            case records.Retired():
                # Safeguard: tombstones only grow
                self.tombstones = self.tombstones.merge(record.tombstones)
                self._retire()
            case records.Silenced():
                self.gateways_unfenced -= set(record.gateways)
                for key in record.rings:
                    del self.unsilenced[key]
                for generation, name in record.placements:
                    ring = self.live[generation].rings[name]
                    ring.newcomers = ring.lasting_newcomers
            case records.Waited():
                self.recovery_waits += 1
                for ring in self.unsilenced.values():
                    ring.waits += 1
                self._count_leases()
            case records.StagesGone():
                for host, generation in record.hosts:
                    del self.leftovers[host][generation]
                    if not self.leftovers[host]:
                        del self.leftovers[host]
            case records.NodeJoined():
                self._join(record)
            case records.NodeLeft():
                self._leave(record)
            case records.RunsNoted():
                new = (run.number for run in record.runs if run.number not in self.runs)
                self.runs_joined_at |= dict.fromkeys(new, self.sequence)
                self.runs |= {run.number: run for run in record.runs}
                for number in record.dropped:
                    del self.runs[number]
                    self.runs_joined_at.pop(number, None)
            case records.Slowed():
                slot = record.model, record.ring, record.stage
                self.slowdowns[slot] = record
                if record.factor == 1:
                    del self.slowdowns[slot]
            case records.RestingSet():
                before = [self.rests(ring) for ring in self.rings()]
                self.resting_hosts = record.hosts
                self.resting_rings = record.rings
                self.given_up.pop(record.dismissed, None)
                self.recovered |= {record.recovered}
                if before != [self.rests(ring) for ring in self.rings()]:
                    self.rested_at = self.sequence
                self._note_busy()
            case records.ChangeBegan():
                self.changes[record.change_id] = record.generation
            case records.Noted():
                self.events.append(record.event)
                del self.events[:-KEPT_EVENTS]
            case _:
                assert_never(record)
        if isinstance(record, _MAY_CHANGE_STANDBYS):
            self._derive_standbys()

    def _derive_standbys(self) -> None:
        self.recovered = self.recovered.intersection(self.given_up)
        spares = Spares(self)
        for ring in self.rings():
            if (standby := spares.of(ring)) != ring.ring.standby:
                ring.ring = replace(ring.ring, standby=standby)

    def _raise_numbers(self, highest: int, following: int) -> None:
        self.highest_generation = max(self.highest_generation, highest)
        self.next_generation = max(self.next_generation, following, highest + 1)

    def _adopt(self, standing: Standing) -> None:
        standing = deepcopy(standing)  # The record must stay as it is until it is stored.
        self.intents = dict(sorted(standing.intents.items()))
        self.live = {live.generation: live for live in standing.live}
        self.recent |= {load.generation: load for load in standing.ended}
        for load in standing.ended:
            self.past.setdefault(load.generation, PastLoad(load.row(), load.load.load_id))
        self.unsilenced |= {(r.id.generation, r.id.ring): r for r in standing.unsilenced}
        self.resting_hosts, self.resting_rings = standing.resting_hosts, standing.resting_rings
        self.replaced, self.given_up = standing.replaced, standing.given_up
        self.slowdowns = {(each.model, each.ring, each.stage): each for each in standing.slowdowns}
        self._raise_numbers(max([0, *self.live, *self.recent]), 0)
        # Its sequence numbers are another journal's, so all of it counts as changed now.
        self.rested_at = self.sequence
        for live in self.live.values():
            live.sequence = self.sequence
        for ring in self._every_ring():
            for placement in filter(None, (ring, ring.outgoing)):
                placement.sequence = self.sequence
        self._retire()

    def _intend(self, lineage: int, intent: Intent) -> None:
        """Each live load takes its plan and share from the target that names it."""
        self.intents = dict(sorted((self.intents | {lineage: intent}).items()))
        plans = {target.generation: target.plan for target in intent.targets()}
        for target in reversed(list(intent.targets())):
            if load := self.load(target.generation):
                load.target = target
        for live in (live for live in self.live.values() if live.lineage == lineage):
            share = live.load.share and 0.0  # A canary that was withdrawn stays held.
            if live.generation in plans:
                is_canary = intent.canary and intent.canary.generation == live.generation
                share = intent.share if is_canary else None
            load_now = replace(live.load, plan=plans.get(live.generation, live.load.plan))
            if (load_now := replace(load_now, share=share)) != live.load:
                before = {ring.name for ring in live.load.plan.rings} - live.added
                live.added = frozenset(ring.name for ring in load_now.plan.rings) - before
                live.load = replace(load_now, revision=live.load.revision + 1)
                live.sequence = self.sequence
                self._follow_plan(live)

    def _follow_plan(self, live: LiveLoad) -> None:
        for ring in live.rings.values():
            ring.lease_s = max(ring.lease_s, live.load.plan.lease_s(ring.ring))

    def _add(self, live: LiveLoad, record: records.RingsAdded) -> None:
        for ring in record.rings:
            added = LiveRing(
                live.load.ring_id(ring.name), ring, ring.hosts, live.model, live.lineage
            )
            added.first_hosts, added.sequence = ring.stage_hosts, self.sequence
            live.rings[ring.name] = added
        live.sequence = self.sequence
        self._follow_plan(live)

    def _advance(self, ring: LiveRing, state: RingState, at: float) -> None:
        ring.state = state
        ring.sequence = self.sequence
        ring.moved_at = at
        if state == RingState.SERVING:
            ring.served = True
            self._note_in_use(ring.hosts)
            self._note_stand_ins(ring)

    def _note_stand_ins(self, ring: LiveRing) -> None:
        """Note which standby has a lost host's stages now, since a new plan may choose another."""
        live = self.live[ring.id.generation]
        for written in live.target.written.rings if self.given_up and self.is_wanted(live) else ():
            if written.name == ring.name:
                for old, new in zip(written.stage_hosts, ring.ring.stage_hosts, strict=False):
                    if old in self.given_up and new in written.standby:
                        self.replaced[old] = new

    def _note_busy(self) -> None:
        for ring in self.rings():
            ring.idle &= not ring.served or self.rests(ring)

    def _note_in_use(self, hosts: tuple[str, ...]) -> None:
        for host in hosts:
            self.replaced.pop(host, None)
            self.given_up.pop(host, None)

    def _every_ring(self) -> Iterator[LiveRing]:
        yield from self.unsilenced.values()
        for load in (*self.live.values(), *self.recent.values()):
            yield from load.rings.values()

    def _join(self, record: records.NodeJoined) -> None:
        before = self.roster(record.role).get(record.name)
        # A name that a recovery has enrolled has no address, and one that was forgotten no entry.
        has_moved = record.stranger or (before and before != record.address)
        if has_moved and record.role == "agent":
            is_elsewhere = record.source != self.sources.get(("agent", record.name))
            self._note_new_address(record.name, is_new_machine=record.stranger or is_elsewhere)
        if record.role == "agent" and record.stranger and (before is not None or self.halted):
            self.has_lost_hosts = True
        is_awaited = record.role == "gateway" and record.name in self.gateways_unfenced
        if record.stranger and (before is not None or is_awaited):
            self._note_stray(record.role, record.name)
        elif record.stranger and record.role == "gateway" and self.halted:
            self.gateways_new |= {record.name}
        if record.role == "gateway":
            self._note_return(record)
        for live in self.live.values() if record.unseals else ():
            live.load = replace(live.load, is_sealed=False)
        self.roster(record.role)[record.name] = record.address
        self.sources[record.role, record.name] = record.source
        if record.machine:
            self.machines[record.name] = record.machine
        if record.boot:
            if self.boots.get(record.name, record.boot) != record.boot and not record.stranger:
                self._note_reboot(record.name)
            self.boots[record.name] = record.boot

    def _note_reboot(self, name: str) -> None:
        self.reboots[name] = 0
        if name in self.gateways_unfenced:
            self.gateways_unfenced |= {name + EARLIER_BOOT}
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING:
                ring.earlier_boots |= {name}

    def _count_leases(self) -> None:
        """No ring awaits a machine or a boot that can get no lease, once its last has ended."""
        departed = self.departures
        self.reboots, self.departures = (
            {name: waits + 1 for name, waits in counts.items() if waits + 1 < WAITS}
            for counts in (self.reboots, departed)
        )
        ended = departed.keys() - self.departures.keys()
        for ring in self._every_ring():
            ring.earlier_boots = ring.earlier_boots.intersection(self.reboots)
            ring.forgotten -= ended
            ring.strays -= {("gateway", name) for name in ended}

    def _leave(self, record: records.NodeLeft) -> None:
        if record.role == "agent":
            self.has_lost_hosts = True
            self._drop_witness(record.name)
        if record.role == "gateway" and not record.stopped:
            self.departures[record.name] = 0
            for ring in self._every_ring():
                if ring.state != RingState.WAITING:
                    ring.forgotten |= {record.name}
        if record.former:
            for ring in self._every_ring():
                ring.strays -= {(record.role, record.name)}
            return
        del self.roster(record.role)[record.name]
        self.sources.pop((record.role, record.name), None)
        if record.role == "agent":
            self.leftovers.pop(record.name, None)
            return
        self.machines.pop(record.name, None)
        if record.stopped:
            self.boots.pop(record.name, None)
            self.gateways_unfenced -= {record.name}

    def _note_return(self, record: records.NodeJoined) -> None:
        """A gateway that was forgotten is enrolled again, or another machine has its name."""
        for ring in self._every_ring():
            if record.name in ring.forgotten and record.stranger:
                ring.strays |= {("gateway", record.name)}
            ring.forgotten -= {record.name}

    def _drop_witness(self, host: str) -> None:
        """Another machine may have its name from now on."""
        for ring in self.rings():
            ring.former_witnesses = tuple(each for each in ring.former_witnesses if each != host)

    def _note_new_address(self, host: str, *, is_new_machine: bool) -> None:
        self._drop_witness(host)
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING and host in ring.hosts:
                ring.newcomers += () if host in ring.newcomers else (host,)
                ring.new_machines |= {host} if is_new_machine else set()

    def _note_stray(self, role: NodeRole, name: str) -> None:
        if role == "gateway":
            self.departures[name] = 0
        else:
            self._drop_witness(name)
        if role == "gateway" and (self.halted or name in self.gateways_unfenced):
            self.gateways_unfenced |= {name + FORMER}
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING and (role == "gateway" or name in ring.all_hosts):
                ring.strays |= {(role, name)}

    def _drop_move(self, ring: LiveRing, but_for: tuple[str, ...] = ()) -> None:
        """Cancel the ring's move, and note that its hosts may have started stages."""
        if ring.move:
            self._leave_stages(ring, sorted(set(ring.move.hosts) - {*ring.hosts, *but_for}))
        ring.move = None

    def _leave_stages(self, ring: LiveRing, hosts: Iterable[str]) -> None:
        for host in hosts if ring.state.has_stages else ():
            self.leftovers.setdefault(host, {})[ring.id.generation] = self.sequence

    def _hand_over(self, ring: LiveRing, at: float) -> None:
        outgoing = LiveRing(
            ring.id, ring.ring, ring.hosts, ring.model, ring.lineage, RingState.DRAINING,
            self.sequence, at,
        )  # fmt: skip
        if ring.move:
            self._place(ring, ring.id.placement + 1, ring.move.hosts)
            ring.outgoing = outgoing

    def _place(self, ring: LiveRing, placement: int, hosts: tuple[str, ...]) -> None:
        """Put a later placement in force, in the ring and in every target of its model."""
        move = ring.move
        self._drop_move(ring, but_for=hosts)
        left = {old: new for old, new in ring.ring.substitutions(hosts).items() if old not in hosts}
        for old, new in left.items():
            forwarded = {host: new for host, to in self.replaced.items() if to == old}
            self.replaced |= forwarded | {old: new}
            if move and move.automatic and move.hosts == hosts:
                self.given_up[old] = move.reason
                self.recovered -= {old}
        ring.dismissed = ring.dismissed.union(left if move and not move.automatic else ()) - {
            *hosts
        }
        self._note_in_use(hosts)
        # A placement that this journal has missed may have had none of these hosts.
        stayed = set(ring.hosts) if placement == ring.id.placement + 1 else set()
        ring.id = replace(ring.id, placement=placement)
        ring.ring = ring.ring.placed_on(hosts)
        ring.hosts = ring.ring.hosts
        ring.former_witnesses = tuple(sorted(stayed - {*ring.newcomers, *ring.hosts}))
        ring.newcomers = tuple(h for h in ring.hosts if h in ring.newcomers or h not in stayed)
        self._note_busy()
        self._move_targets(ring, left, move)
        self._note_stand_ins(ring)

    def _move_targets(
        self, ring: LiveRing, left: dict[str, str], move: records.MoveBegan | None
    ) -> None:
        replaces = bool(move and move.replaces)

        def moved(target: Target) -> Target:
            live = self.live.get(target.generation)
            running = live.standing() if live else {}
            hosts = {name: each.ring.stage_hosts for name, each in running.items()}
            # A ring that is wanted and has yet to be added keeps the hosts that its plan names.
            intent = self.intent(ring)
            follows = {} if target in (*intent.wanted(), intent.queued) else left
            return intents.moved(target, hosts, follows, replaces=replaces)

        live = self.live[ring.id.generation]
        live.target = moved(live.target)
        live.load = replace(live.load, plan=moved(replace(live.target, plan=live.load.plan)).plan)
        intent = intents.edit(self.intent(ring), moved)
        if replaces:
            intent = intents.after_replace(intent, left)
        elif move and not move.automatic and self.is_wanted(live):
            intent = intents.after_move(intent, ring.name, ring.ring.stage_hosts)
        self._intend(ring.lineage, intent)

    def _retire_placements(self, move: Move) -> None:
        live = self.live.get(move.generation)
        ring = live.rings.get(move.ring) if live else None
        if ring is None or len(move.hosts) != len(ring.ring.stages):
            return
        for each in ring, ring.outgoing:
            if each and move.covers(each.id):
                self._leave_stages(each, each.ring.substitutions(move.hosts))
        if ring.outgoing and move.covers(ring.outgoing.id):
            ring.outgoing = None
        if move.covers(ring.id):
            self._place(ring, move.placement, move.hosts)

    def _retire(self) -> None:
        self.retired_at = self.sequence
        for move in sorted(self.tombstones.moves):
            self._retire_placements(move)
        for ring in list(self.rings()):
            if not self.tombstones.covers_ring(ring.id.generation, ring.id.ring):
                continue
            if ring.state >= RingState.SERVING:
                self.unsilenced[ring.id.generation, ring.id.ring] = ring
            self._leave_stages(ring, ring.all_hosts)
            ring.state = RingState.RETIRED
            ring.sequence = self.sequence
            if ring.move and ring.move.replaces:  # The ring may still be a failed load's way back.
                self._move_targets(ring, ring.substitutions(), ring.move)
            ring.move = None
            ring.outgoing = None
        for generation, live in list(self.live.items()):
            if self.tombstones.covers_generation(generation):
                self._end(live)
        self._forget_old_loads()

    def _end(self, live: LiveLoad) -> None:
        intent = self.intent(live)
        if self.is_wanted(live) or self.is_queued(live):  # Take a node's tombstone for an unload.
            self.intents[live.lineage] = intents.unload(intent, live.generation)
        elif not live.outcome and (successor := intent.newest if live.held else intent.want):
            live.outcome = f"replaced by generation {successor.generation}"
        del self.live[live.generation]
        self.past[live.generation] = PastLoad(live.row(), live.load.load_id)
        self.recent[live.generation] = live

    def _forget_old_loads(self) -> None:
        """Keep the last `KEPT_PLANS` ended loads, and as many of those that served."""
        ended = sorted(self.recent)
        served = [g for g in ended if self.recent[g].has_served]
        kept = {*ended[-KEPT_PLANS:], *served[-KEPT_PLANS:]}
        in_use = {live.lineage for live in self.live.values()}
        for lineage, intent in self.intents.items():
            kept.update(target.generation for target in intent.targets())
            kept.update([intent.previous] if lineage in in_use else [])
        self.recent = {g: load for g, load in self.recent.items() if g in kept}
        in_use.update(load.lineage for load in self.recent.values())
        self.intents = {key: intent for key, intent in self.intents.items() if key in in_use}

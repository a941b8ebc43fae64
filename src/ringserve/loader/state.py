"""The loader's state: a fold over the journal, the same in replay as in normal running."""

from collections.abc import Iterable, Iterator
from typing import assert_never, get_args

from msgspec import Struct
from msgspec.structs import replace

from ringserve.errors import RingserveError
from ringserve.loader import records
from ringserve.loader.records import Entry, NodeRole
from ringserve.plan.schema import Ring
from ringserve.protocol.control import BY_LOADER, Completion, Load, RestOrder, RingState
from ringserve.protocol.fence import Move, RingId, Tombstones
from ringserve.protocol.marks import Part
from ringserve.protocol.operator import Change, Event, LoadRow, LoadState
from ringserve.protocol.usage import Run

KEPT_PLANS = 50
"""How many ended loads a rollback can reach, besides as many that took over."""
UNLOADED = "unloaded"
KEPT_EVENTS = 1000
MAX_NOTE_CHARACTERS = 1000
_CHANGES_OF_TRAFFIC = (
    records.LoadSaved | records.RingsMoved | records.Retired | records.RestingSet
    | records.LoadStopped
)  # fmt: skip


class LiveRing(Struct):
    id: RingId
    ring: Ring
    hosts: tuple[str, ...]
    state: RingState = RingState.WAITING
    sequence: int = 0
    """The entry that last changed `state`."""
    moved_at: float = 0
    lease_s: float = 0
    """The longest that any revision has given it."""
    served: bool = False
    newcomers: tuple[str, ...] = ()
    """Hosts that the ring has not always run on, or whose name has passed to another machine."""
    strays: frozenset[tuple[NodeRole, str]] = frozenset()
    """Names that have passed from a machine which knew this ring, and may still be running."""
    first_hosts: tuple[str, ...] = ()
    """The host of each stage before any move that this journal has seen."""
    move: records.MoveBegan | None = None
    called_off: str = ""
    """Why the last move was called off."""
    outgoing: "LiveRing | None" = None
    """The previous placement, while it finishes its answers."""

    @property
    def next_id(self) -> RingId:
        return replace(self.id, placement=self.id.placement + 1)

    @property
    def incoming(self) -> Ring | None:
        return self.ring.placed_on(self.move.hosts) if self.move else None

    @property
    def all_hosts(self) -> tuple[str, ...]:
        """Also those that load stages for the next placement, or still run the previous one."""
        coming = self.move.hosts if self.move else ()
        going = self.outgoing.hosts if self.outgoing else ()
        return tuple(dict.fromkeys(self.hosts + coming + going)) if coming or going else self.hosts

    def substitutions(self) -> dict[str, str]:
        """Each host that the move under way takes a stage from, and the host that gets it."""
        return self.ring.substitutions(self.move.hosts) if self.move else {}


class LiveLoad(Struct):
    load: Load
    sequence: int
    """The entry that saved the newest revision."""
    ring_names: tuple[str, ...] = ()
    """The plan's rings."""
    rings: dict[str, LiveRing] = {}
    """Also those that an amendment has removed, and the retired ones."""
    failed: bool = False
    outcome: str = ""
    restores: int = 0
    completion: Completion | None = None
    took_over: bool = False
    """It has had all new requests. See `succession`."""
    in_part: bool = False
    """It had them with only some of its rings, after it was stopped."""
    was_held: bool = False
    was_whole: bool = False
    """All its rings have served at once. One that an amendment adds later cannot fail it."""
    unloaded: bool = False
    """An operator has unloaded it, in whatever state."""
    retired_serving: bool = False
    rejected_by: int = 0
    """The latest rollback that was to undo it."""
    spared: bool = False
    """That rollback failed, and this load served on."""
    served_last: frozenset[str] = frozenset()
    """The rings that serve, and those that a swap has stopped for rings that have yet to."""
    returned: frozenset[str] = frozenset()
    """Hosts that were given up and have served again, since a plan last named them as standbys."""

    @property
    def complete(self) -> bool:
        return self.completion is not None

    @property
    def dropped(self) -> bool:
        """It was unloaded while it served."""
        return self.unloaded and self.retired_serving

    @property
    def settled(self) -> bool:
        """It has been complete with the rings that it has now."""
        return self.completion is not None and self.completion.ring_names == self.ring_names

    @property
    def served(self) -> bool:
        return any(ring.served for ring in self.rings.values())

    @property
    def generation(self) -> int:
        return self.load.generation

    @property
    def held(self) -> bool:
        return self.load.share is not None

    def planned(self) -> list[LiveRing]:
        return [self.rings[name] for name in self.ring_names if name in self.rings]

    def names_serving(self) -> frozenset[str]:
        return frozenset(ring.id.ring for ring in self.within(RingState.SERVING))

    def describe(self, load: Load) -> None:
        """Take a revision of the load, but with the rings and placements that are in force."""
        plan = replace(load.plan, rings=tuple(kept.ring for kept in self.planned()))
        ids = [kept.id for kept in self.rings.values() if kept.id.placement]
        self.load = replace(load, plan=plan, placements={at.ring: at.placement for at in ids})

    def last_whole(self) -> Load:
        """What a rollback loads."""
        return replace(self.load, plan=self.completion.plan) if self.completion else self.load

    def on_trial(self, ring: LiveRing) -> bool:
        """Whether the gateways must show that the ring can answer them."""
        taking_over = ring.state == RingState.SERVING and not self.complete and not self.outcome
        return ring.state == RingState.PLACING or taking_over

    def within(self, first: RingState, last: RingState | None = None) -> list[LiveRing]:
        return [ring for ring in self.rings.values() if first <= ring.state <= (last or first)]

    def row(self) -> LoadRow:
        state: LoadState = "placing"
        if self.failed:
            state = "failed"
        elif self.within(RingState.SERVING):
            state = "serving"
        elif self.within(RingState.DRAINING):
            state = "draining"
        elif not self.within(RingState.WAITING, RingState.PLACING):
            state = "retired"
        load = self.load
        return LoadRow(
            load.generation, state, load.plan.name, load.plan.model, load.share, self.complete,
            load.saved_at, load.by, load.reason, self.outcome,
        )  # fmt: skip


class PastLoad(Struct, frozen=True):
    row: LoadRow
    load_id: int


class Term(Struct):
    """Where a term began. See `loader.marks`."""

    term: int
    sequence: int
    counts: dict[Part, int] = {}


class State(Struct):
    sequence: int = 0
    highest_generation: int = 0
    next_generation: int = 1
    halted: str = ""
    """Why the loader commands nothing until an operator runs `recover`, or empty."""
    recoveries: tuple[records.Recovery, ...] = ()
    """Oldest first."""
    terms: list[Term] = []
    """Since the last recovery, oldest first."""
    rollback: int = 0
    """The newest rollback that has served. No older generation takes a new request again."""
    tombstones: Tombstones = Tombstones()
    retired_at: int = 0
    """The entry that last changed `tombstones`."""
    live: dict[int, LiveLoad] = {}
    """Oldest first."""
    past: dict[int, PastLoad] = {}
    recent: dict[int, LiveLoad] = {}
    """The latest of the past loads in full, for rollbacks and for late reports of usage."""
    unsilenced: dict[tuple[int, str], LiveRing] = {}
    """Retired rings that might still answer."""
    leftovers: dict[str, dict[int, int]] = {}
    """For each host and generation that may have retired stages: the entry that retired them."""
    agents: dict[str, str] = {}
    gateways: dict[str, str] = {}
    """The address of every node that has joined, and not left."""
    gateways_away: frozenset[str] = frozenset()
    """See `records.NodeJoined.away`."""
    sources: dict[tuple[NodeRole, str], str] = {}
    replaced: dict[str, str] = {}
    """Each host whose stages have moved away, and where they are now, until it serves again."""
    given_up: dict[str, str] = {}
    """Each host in `replaced` whose stages the loader itself moved away, and why."""
    slowdowns: dict[tuple[str, int], records.Slowed] = {}
    resting_hosts: frozenset[str] = frozenset()
    resting_rings: frozenset[str] = frozenset()
    rest_orders: dict[tuple[str, str], RestOrder] = {}
    """The latest for each kind and name."""
    rested_at: int = 0
    """The entry that last changed which rings rest."""
    events: list[Event] = []
    changes: dict[int, int] = {}
    """The ids of the latest requests that must not be made twice, each with its newest load."""
    runs: dict[int, Run] = {}

    @property
    def newest(self) -> LiveLoad | None:
        return next(reversed(self.live.values()), None)

    def load(self, generation: int) -> LiveLoad | None:
        return self.live.get(generation) or self.recent.get(generation)

    def kept(self) -> Iterator[LiveLoad]:
        """The live and the recent loads, newest first."""
        loads = self.live | self.recent
        return (loads[generation] for generation in sorted(loads, reverse=True))

    def roster(self, role: NodeRole) -> dict[str, str]:
        return self.agents if role == "agent" else self.gateways

    def nodes(self) -> list[tuple[NodeRole, str]]:
        return [(role, name) for role in get_args(NodeRole) for name in self.roster(role)]

    def guard(self, change: Change) -> None:
        """Refuse a change whose condition does not hold, or whose note is too long to keep."""
        newest = self.newest.generation if self.newest else 0
        if change.if_generation not in (None, newest):
            found = f"the newest live generation is {newest}" if newest else "no generation is live"
            raise RingserveError(f"{found}, not {change.if_generation}; nothing was changed")
        if max(len(change.by), len(change.reason)) > MAX_NOTE_CHARACTERS:
            limit = f"{MAX_NOTE_CHARACTERS} characters"
            raise RingserveError(f"a name or reason may have {limit} at most")

    def has_strays(self, role: NodeRole, name: str) -> bool:
        loads = *self.live.values(), *self.recent.values()
        rings = (*self.unsilenced.values(), *(r for load in loads for r in load.rings.values()))
        return any((role, name) in ring.strays for ring in rings)

    def rings(self) -> Iterator[LiveRing]:
        """Every ring that is not retired."""
        for live in self.live.values():
            yield from live.within(RingState.WAITING, RingState.DRAINING)

    def rests(self, ring: LiveRing) -> bool:
        return ring.id.ring in self.resting_rings or not self.resting_hosts.isdisjoint(ring.hosts)

    def answering(self) -> list[LiveRing]:
        """The rings that take any new request, while they are healthy."""
        loads = (live for live in self.live.values() if not live.held)
        return [r for live in loads for r in live.within(RingState.SERVING) if not self.rests(r)]

    def stopped(self, live: LiveLoad) -> bool:
        """Whether the load can never be whole again."""
        return (
            bool(live.outcome)
            or live.generation < self.rollback
            or any(ring.state >= RingState.DRAINING for ring in live.planned())
            or any((live.generation, name) in self.tombstones.rings for name in live.ring_names)
        )

    def check_invariants(self) -> None:
        assert list(self.live) == sorted(self.live), "the live loads are out of order"
        assert self.next_generation > self.highest_generation, "a number would be used again"
        for generation, live in self.live.items():
            assert generation <= self.highest_generation and generation not in self.past
            assert not self.tombstones.covers_generation(generation), "a retired load is live"
            for name, ring in live.rings.items():
                retired = ring.state == RingState.RETIRED
                assert retired == self.tombstones.covers(ring.id), f"{ring.id} is {ring.state.name}"
                assert ring.id == live.load.ring_id(name), f"nodes would not hear of {ring.id}"
                assert not (retired and (ring.move or ring.outgoing)), f"{ring.id} moves, retired"
                assert not ring.outgoing or ring.outgoing.next_id == ring.id

    def apply(self, entry: Entry) -> None:
        self.sequence = entry.sequence
        match record := entry.record:
            case records.TermBegan():
                self.terms.append(Term(record.term, entry.sequence))
            case records.Counted():
                self.terms[-1].counts[record.part] = record.commits
            case records.Halted():
                self.halted = record.why
            case records.Recovery():
                self.halted = ""
                self.recoveries += (record,)
                self.terms = []
            case records.NumbersRaised():
                self._raise_numbers(record.highest_generation, record.next_generation)
            case records.LoadSaved():
                is_new = record.load.generation not in self.live
                self._save(record)
                if is_new and (source := self._source_of_standbys(record.load)):
                    self.live[record.load.generation].returned = source.returned
            case records.RingsMoved():
                live = self.live[record.generation]
                took_requests = self._names_in_use(live)
                for name in record.rings:
                    self._advance(live.rings[name], record.state, entry.at)
                if not (self._names_in_use(live) or self.stopped(live)):
                    live.served_last |= took_requests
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
            case records.LoadCompleted():
                live = self.live[record.generation]
                newest = Completion(live.load.revision, live.load.plan, live.ring_names)
                live.completion = record.remembered or newest
                served = {name for name, ring in live.rings.items() if ring.served}
                live.served_last = frozenset(live.completion.ring_names) & served
                live.took_over = True
            case records.TookOver() if record.rollback:
                self.rollback = record.generation
            case records.TookOver():
                self.live[record.generation].took_over = True
            case records.LoadStopped():
                self._stop(self.live[record.generation], record)
            case records.Retired():
                # Safeguard: tombstones only grow
                self.tombstones = self.tombstones.merge(record.tombstones)
                self.retired_at = self.sequence
                self._retire()
            case records.Silenced():
                for key in record.rings:
                    del self.unsilenced[key]
            case records.StagesGone():
                for host, generation in record.hosts:
                    del self.leftovers[host][generation]
                    if not self.leftovers[host]:
                        del self.leftovers[host]
            case records.NodeJoined():
                self._join(record)
            case records.NodeLeft() if record.former:
                for load in (*self.live.values(), *self.recent.values()):
                    for ring in load.rings.values():
                        ring.strays -= {(record.role, record.name)}
                for ring in self.unsilenced.values():
                    ring.strays -= {(record.role, record.name)}
            case records.NodeLeft():
                del self.roster(record.role)[record.name]
                self.sources.pop((record.role, record.name), None)
                if record.role == "agent":
                    self.leftovers.pop(record.name, None)
                else:
                    self.gateways_away -= {record.name}
            case records.RunsNoted():
                self.runs |= {run.number: run for run in record.runs}
                for number in record.dropped:
                    del self.runs[number]
            case records.Slowed():
                self.slowdowns[record.ring, record.stage] = record
                if record.factor == 1:
                    del self.slowdowns[record.ring, record.stage]
            case records.RestingSet():
                before = [self.rests(ring) for ring in self.rings()]
                self.resting_hosts = record.hosts
                self.resting_rings = record.rings
                self.rest_orders |= {(order.kind, order.name): order for order in record.orders}
                if before != [self.rests(ring) for ring in self.rings()]:
                    self.rested_at = self.sequence
            case records.ChangeBegan():
                self.changes[record.change_id] = max(self.live, default=0)
                if len(self.changes) > KEPT_EVENTS:
                    del self.changes[next(iter(self.changes))]
            case records.Noted():
                self.events.append(record.event)
                del self.events[:-KEPT_EVENTS]
                # No other record tells of the unload of a load that had failed or ended.
                kept = self.load(record.event.generation or 0)
                if kept and record.event.action == "unload":
                    kept.unloaded = True
                if kept and record.event.action == "amend":
                    kept.returned -= {host for r in kept.planned() for host in r.ring.standby}
            case _:
                assert_never(record)
        if isinstance(record, _CHANGES_OF_TRAFFIC):
            self._note_takeovers()
            self._note_spared()

    def _note_spared(self) -> None:
        """Rejected weights count as served on only once a ring of theirs takes requests again."""
        for ring in self.answering():
            live = self.live[ring.id.generation]
            rollback = self.load(live.rejected_by)
            if rollback and rollback.failed and not self.stopped(live):
                live.spared = True

    def _note_takeovers(self) -> None:
        older_serves = False
        for live in self.live.values():
            whole = all(ring.state == RingState.SERVING for ring in live.planned())
            live.was_whole |= whole
            in_use = [ring for ring in live.planned() if not self.rests(ring)]
            serving = sum(ring.state == RingState.SERVING for ring in in_use)
            self._note_served_last(live, in_use)
            if serving and not live.held and not self.stopped(live):
                excused = 0 if older_serves else live.load.plan.reload.dead_rings
                missing = len(in_use) - serving
                # A canary may have broken since it began to serve. If not, the older rings drain.
                unproven = live.was_held and any(
                    ring.id.generation < live.generation for ring in self.answering()
                )
                live.took_over |= (missing <= excused and not unproven) or bool(
                    live.load.rolls_back
                )
                if live.load.rolls_back:
                    self.rollback = live.generation
            older_serves |= bool(live.within(RingState.SERVING))
        self._note_takeover_in_part()

    def _note_served_last(self, live: LiveLoad, in_use: list[LiveRing]) -> None:
        """Removed rings are no way back once a new ring takes requests, or none is awaited."""
        serving, planned = live.names_serving(), frozenset(live.ring_names)
        new = serving.intersection(ring.id.ring for ring in in_use) - live.served_last
        completed = live.completion.ring_names if live.completion else ()
        done = serving and planned.difference(completed) <= serving <= planned
        if (new or done) and not self.stopped(live):
            live.served_last = serving & planned

    def _names_in_use(self, live: LiveLoad) -> frozenset[str]:
        return frozenset(r.id.ring for r in live.within(RingState.SERVING) if not self.rests(r))

    def _source_of_standbys(self, load: Load) -> LiveLoad | None:
        """A rollback keeps today's standbys, unless it goes back to the old hosts.

        The loader's own has those of the load that it restores.
        """
        if not load.rolls_back:
            return None
        if load.by == BY_LOADER:
            return self.load(load.rolls_back)
        others = [each for each in self.live.values() if each.generation != load.generation]
        today = {(r.ring.hosts, r.ring.standby) for each in others for r in each.planned()}
        if not all((r.hosts, r.standby) in today for r in load.plan.rings):
            return None
        return max(others, key=lambda each: (each.took_over, each.generation), default=None)

    def _note_takeover_in_part(self) -> None:
        """A load that was stopped part way has taken over too, while it is all that is left."""
        answering = {ring.id.generation for ring in self.answering()}
        for each in self.kept():
            if any(older < each.generation for older in answering) and self._is_partial(each):
                each.took_over = each.in_part = False  # The older rings were only resting.
        if len(answering) != 1:
            return
        live = self.live[answering.pop()]
        later = (each for each in self.live.values() if each.generation > live.generation)
        overtaken = any(not each.held and not self.stopped(each) for each in later)
        overtaken |= live.generation < self.rollback
        if self.stopped(live) and not (live.took_over or overtaken):
            live.took_over = live.in_part = True

    def _is_partial(self, load: LiveLoad) -> bool:
        """Whether it took over without some of its rings, and never will have them."""
        if not load.took_over or load.complete:
            return False
        unfinished = self.stopped(load) and not (load.was_whole or load.load.rolls_back)
        return load.in_part or unfinished

    def _stop(self, live: LiveLoad, record: records.LoadStopped) -> None:
        live.outcome = record.outcome
        live.failed = record.failed
        live.restores = record.restores
        unloaded = record.outcome == UNLOADED
        older = (ring for ring in self.rings() if ring.id.generation < live.generation)
        left_serving = any(ring.state == RingState.SERVING for ring in older)
        if unloaded and left_serving and live.generation == self.rollback:
            # Earlier releases gave such rings the traffic back. An upgrade must not stop them.
            self.rollback = 0
        for other in self.live.values():
            if unloaded and other.rejected_by == live.generation and not self.stopped(other):
                # The operator has called the rollback off.
                other.rejected_by, other.spared = 0, False

    def _note_rejections(self, rollback: Load, among: Iterable[LiveLoad]) -> None:
        for other in among:
            between = rollback.rolls_back < other.generation < rollback.generation
            if between and other.load.rolls_back != rollback.rolls_back:
                other.rejected_by = rollback.generation
                other.spared = False

    def _advance(self, ring: LiveRing, state: RingState, at: float) -> None:
        ring.state = state
        ring.sequence = self.sequence
        ring.moved_at = at
        if state == RingState.SERVING:
            ring.served = True
            self._note_in_use(ring.hosts)

    def _note_in_use(self, hosts: tuple[str, ...]) -> None:
        for host in hosts:
            self.replaced.pop(host, None)
            if self.given_up.pop(host, None) is not None:
                for live in self.live.values():
                    live.returned |= {host}

    def _join(self, record: records.NodeJoined) -> None:
        before = self.roster(record.role).get(record.name)
        if before and (before != record.address or record.stranger):
            if record.role == "agent":
                # Safeguard: a name that moves is noted
                self._note_new_machine(record.name)
            if record.stranger:
                self._note_stray(record.role, record.name)
        if record.role == "gateway":
            self.gateways_away -= {record.name}
        if record.away:
            self.gateways_away |= {record.name}
        self.roster(record.role)[record.name] = record.address
        self.sources[record.role, record.name] = record.source

    def _note_new_machine(self, host: str) -> None:
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING and host in set(ring.hosts) - set(ring.newcomers):
                ring.newcomers += (host,)

    def _note_stray(self, role: NodeRole, name: str) -> None:
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING and (role == "gateway" or name in ring.all_hosts):
                ring.strays |= {(role, name)}

    def _drop_move(self, ring: LiveRing, but_for: tuple[str, ...] = ()) -> None:
        """The hosts of a move that is not made may have started its stages."""
        if ring.move and ring.state.has_stages:
            for host in sorted(set(ring.move.hosts) - set(ring.hosts) - set(but_for)):
                self.leftovers.setdefault(host, {})[ring.id.generation] = self.sequence
        ring.move = None

    def _hand_over(self, ring: LiveRing, at: float) -> None:
        outgoing = LiveRing(ring.id, ring.ring, ring.hosts, RingState.DRAINING, self.sequence, at)
        if ring.move:
            self._place(ring, ring.id.placement + 1, ring.move.hosts)
            ring.outgoing = outgoing

    def _place(self, ring: LiveRing, placement: int, hosts: tuple[str, ...]) -> None:
        """Put a later placement in force."""
        move = ring.move
        self._drop_move(ring, but_for=hosts)
        for old, new in ring.ring.substitutions(hosts).items():
            if old not in hosts:
                forwarded = {host: new for host, to in self.replaced.items() if to == old}
                self.replaced |= forwarded | {old: new}
                if move and move.automatic and move.hosts == hosts:
                    self.given_up[old] = move.reason
        self._note_in_use(hosts)
        # A placement that this journal has missed may have had none of these hosts.
        stayed = set(ring.hosts) if placement == ring.id.placement + 1 else set()
        ring.id = replace(ring.id, placement=placement)
        ring.ring = ring.ring.placed_on(hosts)
        ring.hosts = ring.ring.hosts
        # Safeguard: a host that a move brought silences nothing
        ring.newcomers = tuple(h for h in ring.hosts if h in ring.newcomers or h not in stayed)
        live = self.live[ring.id.generation]
        live.describe(live.load)

    def _retire_placements(self, move: Move) -> None:
        live = self.live.get(move.generation)
        ring = live.rings.get(move.ring) if live else None
        if ring is None or len(move.hosts) != len(ring.ring.stages):
            return
        stale = [each for each in (ring, ring.outgoing) if each and move.covers(each.id)]
        for each in stale:
            if each.state.has_stages:
                for host in each.ring.substitutions(move.hosts):
                    self.leftovers.setdefault(host, {})[move.generation] = self.sequence
        if ring.outgoing and move.covers(ring.outgoing.id):
            ring.outgoing = None
        if move.covers(ring.id):
            self._place(ring, move.placement, move.hosts)

    def _raise_numbers(self, highest: int, following: int) -> None:
        self.highest_generation = max(self.highest_generation, highest)
        self.next_generation = max(self.next_generation, following, highest + 1)

    def _save(self, record: records.LoadSaved) -> None:
        load = record.load
        self._raise_numbers(load.generation, 0)
        if load.generation not in self.live:
            self.live[load.generation] = LiveLoad(load, self.sequence)
            self.live = dict(sorted(self.live.items()))
            if load.rolls_back:
                self._note_rejections(load, self.kept())
        live = self.live[load.generation]
        live.served_last |= live.names_serving()
        live.was_held |= load.share is not None
        for ring in load.plan.rings:
            if kept := live.rings.get(ring.name):
                kept.ring = replace(kept.ring, standby=ring.standby)
            else:
                new = LiveRing(load.ring_id(ring.name), ring, ring.hosts)
                new.first_hosts = ring.stage_hosts
                new.newcomers = ring.hosts if new.id.placement else ()
                live.rings[ring.name] = new
        for kept in live.rings.values():
            # Safeguard: the longest lease is remembered
            kept.lease_s = max(kept.lease_s, load.plan.lease_s(kept.ring))
        live.sequence = self.sequence
        live.ring_names = record.ring_names
        live.describe(load)
        self._retire()

    def _retire(self) -> None:
        for move in sorted(self.tombstones.moves):
            self._retire_placements(move)
        for generation, live in self.live.items():
            if self.tombstones.covers_generation(generation):
                live.retired_serving = bool(live.within(RingState.SERVING))
        for ring in list(self.rings()):
            if not self.tombstones.covers_ring(ring.id.generation, ring.id.ring):
                continue
            if ring.state >= RingState.SERVING:
                self.unsilenced[ring.id.generation, ring.id.ring] = ring
            if ring.state.has_stages:
                for host in ring.all_hosts:
                    self.leftovers.setdefault(host, {})[ring.id.generation] = self.sequence
            ring.state = RingState.RETIRED
            ring.sequence = self.sequence
            ring.move = None
            ring.outgoing = None
        for generation, live in list(self.live.items()):
            if self.tombstones.covers_generation(generation):
                if not live.outcome and generation < max(self.live):
                    live.outcome = f"replaced by generation {max(self.live)}"
                del self.live[generation]
                self.past[generation] = PastLoad(live.row(), live.load.load_id)
                self.recent[generation] = live
        # A run of failed tries must not push out the last good load, nor good loads the last try.
        good = [
            generation for generation in sorted(self.recent) if self.recent[generation].took_over
        ]
        for generation in set(sorted(self.recent)[:-KEPT_PLANS]) - set(good[-KEPT_PLANS:]):
            del self.recent[generation]

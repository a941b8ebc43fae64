"""What 0.7.0 made of a journal. The import must see what the last old loader saw, so never change
a rule here."""

import heapq
from collections.abc import Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from ringserve.migrate.journal import records
from ringserve.migrate.journal.records import (
    Completion,
    Load,
    LoadRow,
    NodeRole,
    Ring,
    RingId,
    RingState,
)
from ringserve.migrate.runs import Run

KEPT_PLANS = 50
KEPT_EVENTS = 1000
KEYS_KEPT_S = 24 * 3600
_CHANGES_OF_TRAFFIC = (
    records.LoadSaved | records.RingsMoved | records.Retired | records.RestingSet
    | records.LoadStopped | records.Vouched
)  # fmt: skip


class LiveRing(Struct):
    id: RingId
    ring: Ring
    state: RingState = RingState.WAITING
    moved_at: float = 0
    lease_s: float = 0
    served: bool = False
    newcomers: tuple[str, ...] = ()
    strays: frozenset[tuple[NodeRole, str]] = frozenset()
    first_hosts: tuple[str, ...] = ()
    move: records.MoveBegan | None = None
    outgoing: "LiveRing | None" = None

    @property
    def hosts(self) -> tuple[str, ...]:
        return self.ring.hosts

    @property
    def all_hosts(self) -> set[str]:
        coming = self.move.hosts if self.move else ()
        return {*self.hosts, *coming, *(self.outgoing.hosts if self.outgoing else ())}


class LiveLoad(Struct):
    load: Load
    ring_names: tuple[str, ...] = ()
    """The plan's rings. After a lost journal, some may not be in `rings`."""
    rings: dict[str, LiveRing] = {}
    """Also those that an amendment has removed, and the retired ones."""
    failed: bool = False
    outcome: str = ""
    restores: int = 0
    """The generation to load again, because this one has left nothing to serve."""
    completion: Completion | None = None
    missed: bool = False
    """The journal has missed a part of this load's life."""
    took_over: bool = False
    """It has had all new requests."""
    in_part: bool = False
    """It had them with only some of its rings, after it was stopped."""
    outlasted: int = 0
    """It was seen to serve on after every load up to this number had ended."""
    was_held: bool = False
    was_whole: bool = False
    unloaded: bool = False
    unload_missed: bool = False
    retired_serving: bool = False
    ended_unseen: bool = False
    rejected_by: int = 0
    """The latest rollback that was to undo it."""
    spared: bool = False
    """That rollback failed, and this load served on."""

    @property
    def generation(self) -> int:
        return self.load.generation

    @property
    def held(self) -> bool:
        return self.load.share is not None

    @property
    def dropped(self) -> bool:
        return self.unloaded and self.retired_serving

    def planned(self) -> list[LiveRing]:
        return [self.rings[name] for name in self.ring_names if name in self.rings]

    def within(self, first: RingState, last: RingState | None = None) -> list[LiveRing]:
        return [ring for ring in self.rings.values() if first <= ring.state <= (last or first)]

    def describe(self, load: Load) -> None:
        plan = replace(load.plan, rings=tuple(kept.ring for kept in self.planned()))
        ids = [kept.id for kept in self.rings.values() if kept.id.placement]
        self.load = replace(load, plan=plan, placements={at.ring: at.placement for at in ids})

    def row(self) -> LoadRow:
        """For a load that has ended."""
        load = self.load
        return LoadRow(
            load.generation, "failed" if self.failed else "retired", load.plan.name,
            load.plan.model, load.share, self.completion is not None, load.saved_at, load.by,
            load.reason, self.outcome,
        )  # fmt: skip


class State(Struct):
    sequence: int = 0
    highest_generation: int = 0
    next_generation: int = 1
    lost: bool = False
    """The journal was lost, and no generation has been numbered since."""
    lost_at: float = 0
    promoted: bool = False
    keys_owed: bool = False
    word_given: frozenset[tuple[NodeRole, str]] = frozenset()
    doubted: frozenset[int] = frozenset()
    """Generations that a load which the journal has missed may have replaced."""
    missed: tuple[tuple[int, int], ...] = ()
    rollback: int = 0
    """The newest rollback that has served."""
    tombstones: records.Tombstones = records.Tombstones()
    live: dict[int, LiveLoad] = {}
    past: dict[int, tuple[LoadRow, int]] = {}
    """With each one's load id."""
    recent: dict[int, LiveLoad] = {}
    recalled: dict[int, LoadRow] = {}
    recalled_plans: dict[int, Load] = {}
    unsilenced: dict[tuple[int, str], LiveRing] = {}
    leftovers: set[tuple[str, int]] = set()
    """Each host and generation that may have retired stages."""
    agents: dict[str, str] = {}
    gateways: dict[str, str] = {}
    sources: dict[tuple[NodeRole, str], str] = {}
    replaced: dict[str, str] = {}
    given_up: dict[str, str] = {}
    slowdowns: dict[tuple[str, int], records.Slowed] = {}
    resting_hosts: frozenset[str] = frozenset()
    resting_rings: frozenset[str] = frozenset()
    events: list[records.Event] = []
    runs: dict[int, Run] = {}

    def load(self, generation: int) -> LiveLoad | None:
        return self.live.get(generation) or self.recent.get(generation)

    def kept(self) -> list[LiveLoad]:
        """The live and the recent loads, newest first."""
        return [load for _, load in sorted((self.live | self.recent).items(), reverse=True)]

    def roster(self, role: NodeRole) -> dict[str, str]:
        return self.agents if role == "agent" else self.gateways

    def undescribed(self, live: LiveLoad) -> list[str]:
        missing = (name for name in live.ring_names if name not in live.rings)
        return [name for name in missing if (live.generation, name) not in self.tombstones.rings]

    def rings(self) -> Iterator[LiveRing]:
        for live in self.live.values():
            yield from live.within(RingState.WAITING, RingState.DRAINING)

    def rests(self, ring: LiveRing) -> bool:
        return ring.id.ring in self.resting_rings or not self.resting_hosts.isdisjoint(ring.hosts)

    def answering(self) -> list[LiveRing]:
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

    def awaits_keys(self, at: float) -> bool:
        is_real = self.lost_at > max(0, at - KEYS_KEPT_S) and (self.keys_owed or not self.promoted)
        return is_real and any(("gateway", name) not in self.word_given for name in self.gateways)

    def apply(self, entry: records.Entry) -> None:
        self.sequence = entry.sequence
        match record := entry.record:
            case records.JournalLost():
                self.lost = True
                self._note_loss(entry.at, promoted=record.promoted and not self.doubted)
                for live in self.live.values():
                    self._doubt(live)
            case records.WordGiven():
                self.word_given |= {(record.role, record.name)}
            case records.Recalled():
                self._recall(record)
            case records.Vouched():
                self.doubted = frozenset()
            case records.NumbersRaised():
                if record.highest_generation > self.highest_generation:
                    self.missed += ((self.highest_generation + 1, record.highest_generation),)
                self._raise_numbers(record.highest_generation, record.next_generation)
                self.lost = self.lost and record.next_generation < int(entry.at)
            case records.LoadSaved():
                is_new = record.load.generation not in self.live
                self._save(record)
                if is_new and record.remembered:
                    self._note_loss(entry.at)
                    self._doubt(self.live[record.load.generation])
                elif is_new:
                    self._note_survivors()
            case records.RingsMoved():
                for name in record.rings:
                    self._advance(self.live[record.generation].rings[name], record.state, entry.at)
            case records.MoveBegan():
                ring = self.live[record.generation].rings[record.ring]
                self._drop_move(ring, but_for=record.hosts)
                ring.move = record
            case records.MoveCalledOff():
                self._drop_move(self.live[record.generation].rings[record.ring])
            case records.HandedOver():
                ring = self.live[record.generation].rings[record.ring]
                if ring.move:
                    outgoing = LiveRing(ring.id, ring.ring, RingState.DRAINING, entry.at)
                    self._place(ring, ring.id.placement + 1, ring.move.hosts)
                    ring.outgoing = outgoing
            case records.LoadCompleted():
                live = self.live[record.generation]
                newest = Completion(live.load.revision, live.load.plan, live.ring_names)
                live.completion = record.remembered or newest
                live.took_over = True
            case records.TookOver() if record.rollback:
                self.rollback = record.generation
            case records.TookOver():
                self.live[record.generation].took_over = True
            case records.LoadStopped():
                self._stop(self.live[record.generation], record)
            case records.Retired():
                self.tombstones = self.tombstones.merge(record.tombstones)
                self._retire()
            case records.Silenced():
                for key in record.rings:
                    del self.unsilenced[key]
            case records.StagesGone():
                self.leftovers -= set(record.hosts)
            case records.NodeJoined():
                self._join(record)
            case records.NodeLeft() if record.former:
                kept = (ring for load in self.kept() for ring in load.rings.values())
                for ring in (*kept, *self.unsilenced.values()):
                    ring.strays -= {(record.role, record.name)}
            case records.NodeLeft():
                del self.roster(record.role)[record.name]
                self.sources.pop((record.role, record.name), None)
                if record.role == "agent":
                    self.leftovers = {each for each in self.leftovers if each[0] != record.name}
            case records.RunsNoted():
                self.runs |= {run.number: run for run in record.runs}
                for number in record.dropped:
                    del self.runs[number]
            case records.Slowed():
                self.slowdowns[record.ring, record.stage] = record
                if record.factor == 1:
                    del self.slowdowns[record.ring, record.stage]
            case records.RestingSet():
                self.resting_hosts, self.resting_rings = record.hosts, record.rings
            case records.Noted(event):
                self.events.append(event)
                del self.events[:-KEPT_EVENTS]
                load = self.load(event.generation or 0)
                if load and event.action == "unload":
                    load.unloaded = True
        if isinstance(record, _CHANGES_OF_TRAFFIC):
            self._note_takeovers()
            self._note_takeover_in_part()
            self._note_spared()

    def _note_spared(self) -> None:
        for ring in self.answering():
            live = self.live[ring.id.generation]
            rollback = self.load(live.rejected_by)
            if rollback and rollback.failed and not self.stopped(live):
                live.spared = True

    def _note_takeovers(self) -> None:
        older_serves = False
        for live in self.live.values():
            whole = all(ring.state == RingState.SERVING for ring in live.planned())
            live.was_whole |= whole and not self.undescribed(live)
            in_use = [ring for ring in live.planned() if not self.rests(ring)]
            serving = sum(ring.state == RingState.SERVING for ring in in_use)
            if serving and not live.held and not self.stopped(live):
                excused = 0 if older_serves else live.load.plan.reload.dead_rings
                missing = len(in_use) - serving + len(self.undescribed(live))
                unproven = live.was_held and any(
                    ring.id.generation < live.generation for ring in self.answering()
                )
                live.took_over |= missing <= excused and not unproven
                if live.load.rolls_back:
                    live.took_over = True
                    self.rollback = live.generation
            older_serves |= bool(live.within(RingState.SERVING))

    def _note_takeover_in_part(self) -> None:
        answering = {ring.id.generation for ring in self.answering()}
        for each in self.kept():
            if any(older < each.generation for older in answering) and self._is_partial(each):
                each.took_over = each.in_part = False
        if len(answering) != 1 or self.doubted:
            return
        live = self.live[answering.pop()]
        later = (each for each in self.live.values() if each.generation > live.generation)
        overtaken = any(not each.held and not self.stopped(each) for each in later)
        overtaken |= live.generation < self.rollback
        if self.stopped(live) and not (live.took_over or overtaken):
            live.took_over = live.in_part = True

    def _is_partial(self, load: LiveLoad) -> bool:
        if not load.took_over or load.completion:
            return False
        return load.in_part or (self.stopped(load) and not (load.was_whole or load.load.rolls_back))

    def _note_survivors(self) -> None:
        unended = [generation for generation, live in self.live.items() if not self.stopped(live)]
        for generation, live in self.live.items():
            if live.within(RingState.SERVING) and generation not in self.doubted:
                live.outlasted = min((g - 1 for g in unended if g > generation), default=0)

    def _stop(self, live: LiveLoad, record: records.LoadStopped) -> None:
        live.outcome, live.failed, live.restores = record.outcome, record.failed, record.restores
        if record.outcome != "unloaded":
            return
        older = (ring for ring in self.rings() if ring.id.generation < live.generation)
        if live.generation == self.rollback and any(r.state == RingState.SERVING for r in older):
            self.rollback = 0
        for other in self.live.values():
            if other.rejected_by == live.generation and not self.stopped(other):
                other.rejected_by, other.spared = 0, False

    def _note_rejections(self, rollback: Load, among: Iterable[LiveLoad]) -> None:
        for other in among:
            between = rollback.rolls_back < other.generation < rollback.generation
            if between and other.load.rolls_back != rollback.rolls_back:
                other.rejected_by, other.spared = rollback.generation, False

    def _advance(self, ring: LiveRing, state: RingState, at: float) -> None:
        ring.state, ring.moved_at = state, at
        if state == RingState.SERVING:
            ring.served = True
            self._note_in_use(ring.hosts)

    def _note_in_use(self, hosts: tuple[str, ...]) -> None:
        for host in hosts:
            self.replaced.pop(host, None)
            self.given_up.pop(host, None)

    def _join(self, record: records.NodeJoined) -> None:
        role, name = record.role, record.name
        before = self.roster(role).get(name)
        if before and (before != record.address or record.stranger):
            for ring in (*self.rings(), *self.unsilenced.values()):
                if ring.state == RingState.WAITING:
                    continue
                if role == "agent" and name in set(ring.hosts) - set(ring.newcomers):
                    ring.newcomers += (name,)
                if record.stranger and (role == "gateway" or name in ring.all_hosts):
                    ring.strays |= {(role, name)}
        self.roster(role)[name] = record.address
        self.sources[role, name] = record.source

    def _note_loss(self, at: float, *, promoted: bool = False) -> None:
        self.keys_owed = self.awaits_keys(at)
        self.lost_at, self.promoted, self.word_given = at, promoted, frozenset()

    def _recall(self, past: records.Recalled) -> None:
        for kept in self.kept():
            if kept.generation in past.unloaded:
                kept.unloaded = kept.unload_missed = True
        for host, replacement, why in past.given_up:
            self.replaced[host], self.given_up[host] = replacement, why
        for order in past.moves:
            ring = self.live[order.ring.generation].rings[order.ring.ring]
            if ring.move and not ring.move.automatic and ring.move.hosts != order.hosts:
                self._drop_move(ring)
        for load in past.plans:
            if load.rolls_back:
                self._note_rejections(load, (e for e in self.recent.values() if not e.rejected_by))
        self.recalled |= {row.generation: row for row in past.loads}
        plans = self.recalled_plans | {load.generation: load for load in past.plans}
        self.recalled_plans = dict(sorted(plans.items())[-2 * KEPT_PLANS :])
        events = heapq.merge(past.events, self.events, key=lambda event: event.at)
        self.events = list(events)[-KEPT_EVENTS:]

    def _doubt(self, live: LiveLoad) -> None:
        live.missed = True
        self.doubted |= {live.generation}

    def _leave_stages(self, ring: LiveRing, hosts: Iterable[str]) -> None:
        if ring.state.has_stages:
            self.leftovers.update((host, ring.id.generation) for host in hosts)

    def _drop_move(self, ring: LiveRing, but_for: tuple[str, ...] = ()) -> None:
        if ring.move:
            self._leave_stages(ring, set(ring.move.hosts) - {*ring.hosts, *but_for})
        ring.move = None

    def _place(self, ring: LiveRing, placement: int, hosts: tuple[str, ...]) -> None:
        move = ring.move
        self._drop_move(ring, but_for=hosts)
        for old, new in ring.ring.substitutions(hosts).items():
            if old not in hosts:
                forwarded = {host: new for host, to in self.replaced.items() if to == old}
                self.replaced |= forwarded | {old: new}
                if move and move.automatic and move.hosts == hosts:
                    self.given_up[old] = move.reason
        self._note_in_use(hosts)
        stayed = set(ring.hosts) if placement == ring.id.placement + 1 else set()
        ring.id = replace(ring.id, placement=placement)
        ring.ring = ring.ring.placed_on(hosts)
        ring.newcomers = tuple(h for h in ring.hosts if h in ring.newcomers or h not in stayed)
        live = self.live[ring.id.generation]
        live.describe(live.load)

    def _retire_placements(self, move: records.Move) -> None:
        live = self.live.get(move.generation)
        ring = live.rings.get(move.ring) if live else None
        if ring is None or len(move.hosts) != len(ring.ring.stages):
            return
        for each in ring, ring.outgoing:
            if each and each.id.placement < move.placement:
                self._leave_stages(each, each.ring.substitutions(move.hosts))
        if ring.outgoing and ring.outgoing.id.placement < move.placement:
            ring.outgoing = None
        if ring.id.placement < move.placement:
            self._place(ring, move.placement, move.hosts)

    def _raise_numbers(self, highest: int, following: int) -> None:
        self.highest_generation = max(self.highest_generation, highest)
        self.next_generation = max(self.next_generation, following, highest + 1)

    def _save(self, record: records.LoadSaved) -> None:
        load = record.load
        self._raise_numbers(load.generation, 0)
        if load.generation not in self.live:
            self.live = dict(sorted((self.live | {load.generation: LiveLoad(load)}).items()))
            if load.rolls_back:
                self._note_rejections(load, self.kept())
        live = self.live[load.generation]
        live.was_held |= load.share is not None
        for ring in load.plan.rings:
            if kept := live.rings.get(ring.name):
                kept.ring = replace(kept.ring, standby=ring.standby)
            else:
                placement = load.placements.get(ring.name, 0)
                live.rings[ring.name] = LiveRing(
                    RingId(load.generation, load.load_id, ring.name, placement),
                    ring,
                    newcomers=ring.hosts if placement else (),
                    first_hosts=ring.stage_hosts,
                )
        for kept in live.rings.values():
            kept.lease_s = max(kept.lease_s, load.plan.limits.lease_s + 0.02 * len(kept.hosts))
        live.ring_names = record.ring_names
        live.describe(load)
        self._retire()

    def _retire(self) -> None:
        for move in sorted(self.tombstones.moves):
            self._retire_placements(move)
        ended = [v for v in self.live.values() if self.tombstones.covers_generation(v.generation)]
        for live in ended:
            live.retired_serving = bool(live.within(RingState.SERVING))
            behind = live.missed or any(last > live.generation for _, last in self.missed)
            live.ended_unseen = behind and not live.outcome
        for ring in list(self.rings()):
            if self.tombstones.covers_ring(ring.id.generation, ring.id.ring):
                if ring.state >= RingState.SERVING:
                    self.unsilenced[ring.id.generation, ring.id.ring] = ring
                self._leave_stages(ring, ring.all_hosts)
                ring.state, ring.move, ring.outgoing = RingState.RETIRED, None, None
        for live in ended:
            if not live.outcome and live.generation < max(self.live):
                live.outcome = f"replaced by generation {max(self.live)}"
            self.recent[live.generation] = self.live.pop(live.generation)
            self.past[live.generation] = live.row(), live.load.load_id
        good = [number for number in sorted(self.recent) if self.recent[number].took_over]
        for number in set(sorted(self.recent)[:-KEPT_PLANS]) - set(good[-KEPT_PLANS:]):
            del self.recent[number]

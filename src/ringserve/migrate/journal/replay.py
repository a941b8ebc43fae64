"""Replays a journal in formats 1 to 5, which releases up to 0.7.0 wrote, into today's `State`.

Most of its records are still today's. But it held no intent, so each record of a load is also taken
as the command that it stood for. An old cluster had one succession of loads, whatever their models'
names, as `load --replace` has now.

The result starts no weights that the old loader was not running, starting or about to restore.
"""

import heapq
from typing import Any

import msgspec
from msgspec.structs import replace

from ringserve.loader.journal import intent as intents
from ringserve.loader.journal import records
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import LiveLoad, PastLoad, Standing
from ringserve.loader.journal.state import KEPT_EVENTS, State
from ringserve.migrate.runs import Run
from ringserve.protocol.control import Load, RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.operator import Event, LoadRow

LINEAGE = 1
LOST_MARGIN = 1000
"""After a lost journal, the old loader skipped this many generation numbers at the least."""


class _MoveOrder(msgspec.Struct):
    ring: RingId
    hosts: tuple[str, ...]


class _Recalled(msgspec.Struct):
    """What the nodes told a loader whose journal had been lost."""

    unloaded: tuple[int, ...] = ()
    loads: tuple[LoadRow, ...] = ()
    plans: tuple[Load, ...] = ()
    events: tuple[Event, ...] = ()
    given_up: tuple[tuple[str, str, str], ...] = ()
    moves: tuple[_MoveOrder, ...] = ()


class Replay:
    def __init__(self) -> None:
        self._state = State()
        self._at = 0.0
        self._is_lost = False
        """The journal was lost, and no generation has been numbered since."""
        self._doubted: set[int] = set()
        """Generations that a load which the journal has missed may have replaced."""
        self._owes_restore = False
        """A failed load has left nothing to answer, and `good` has yet to be loaded again."""
        self._shares: dict[int, float | None] = {}
        self._resting_rings: list[str] = []

    @property
    def _intent(self) -> Intent:
        return self._state.intents.get(LINEAGE, Intent())

    def _write(self, record: records.Record) -> None:
        self._state.apply(records.Entry(self._state.sequence + 1, self._at, record))

    def _intend(self, intent: Intent) -> None:
        if intent != self._intent:
            self._write(records.Intended(LINEAGE, intent))

    def apply(self, at: float, record: dict[str, Any]) -> None:
        self._at, state = at, self._state
        match record["type"]:
            case "TermBegan" | "ChangeBegan" | "FirstKnew" | "WordGiven" | "TookOver":
                pass
            case "JournalLost":
                self._is_lost = True
                self._doubted |= state.live.keys()
                self._forget_ways_back()
            case "Vouched":
                self._doubted.clear()
            case "Recalled":
                self._recall(msgspec.convert(record, _Recalled))
            case "LoadSaved":
                load = msgspec.convert(record["load"], Load)
                self._save(load, record["ring_names"], remembered=record.get("remembered", False))
            case "RunsNoted":
                old = msgspec.convert(record["runs"], list[Run])
                noted = (run.current() for run in old if run.is_real)
                dropped = state.runs.keys() & set(record.get("dropped", ()))
                self._write(records.RunsNoted(tuple(noted), tuple(dropped)))
            case "RestingSet":
                self._resting_rings = record["rings"]
                self._write(records.RestingSet(frozenset(record["hosts"]), frozenset()))
            case _:
                # `forget` was a fence, as a gateway's clean stop is now.
                added = {"model": "", "stopped": True}
                self._take(msgspec.convert(record | added, records.Record))
        self._follow_traffic()

    def _take(self, record: records.Record) -> None:
        """Apply a record that today's journal has too, and the change of intent that it implies."""
        if isinstance(record, records.NumbersRaised):
            self._is_lost &= record.next_generation < int(self._at)
            if record.highest_generation > self._state.highest_generation:
                self._forget_ways_back()
        elif isinstance(record, records.Retired):
            for live in list(self._state.live.values())[:-1]:
                if record.tombstones.covers_generation(live.generation) and not live.outcome:
                    live.outcome = f"replaced by generation {max(self._state.live)}"
        self._write(record)
        match record:
            case records.LoadStopped(generation, "unloaded"):
                self._unload(generation)
            case records.Noted(Event(action="unload", generation=int(generation))):
                self._unload(generation)
            case records.LoadStopped():
                self._stop(record)
            case records.LoadCompleted(generation):
                if self._intent.want and self._intent.want.generation == generation:
                    self._intend(intents.settle(self._intent))

    def _forget_ways_back(self) -> None:
        """Records are missing, which may have rolled those weights back or unloaded them."""
        intent = self._intent
        good = intent.good if intent.good and intent.good.generation in self._state.live else None
        self._intend(replace(intent, good=good, previous=0))

    def _unload(self, generation: int) -> None:
        intent = intents.unload(self._intent, generation)
        self._intend(replace(intent, rollback=0, floor=0) if intent.floor == generation else intent)

    def _stop(self, record: records.LoadStopped) -> None:
        intent, number = self._intent, record.generation
        if intent.canary and intent.canary.generation == number:
            self._intend(intents.abort(intent))
        elif intent.want and intent.want.generation == number and record.failed:
            self._owes_restore = bool(record.restores)
            fell_back = intent.want != intent.good and self._state.live[number].has_served
            self._intend(replace(intent, want=None, fell_back=fell_back))

    def _save(self, load: Load, ring_names: list[str], *, remembered: bool) -> None:
        """The record of a new load, and also of an amendment, a new share or a promotion."""
        state, number = self._state, load.generation
        is_new = number not in state.live
        is_newest = number >= max(state.live, default=0)
        if is_new:
            self._write(records.LoadSaved(load, self._target(load), LINEAGE))
            state.live = dict(sorted(state.live.items()))
        live = state.live[number]
        live.load, self._shares[number] = load, load.share
        added = tuple(ring for ring in load.plan.rings if ring.name not in live.rings)
        self._write(records.RingsAdded(number, added))
        for ring in added:
            live.rings[ring.name].newcomers = ring.hosts if ring.name in load.placements else ()
        # After a lost journal, each record has only the rings that one node knew.
        known = {ring.name: ring.ring for ring in live.rings.values()}
        known |= {ring.name: ring for ring in load.plan.rings}
        plan = replace(load.plan, rings=tuple(known[name] for name in ring_names if name in known))
        live.target = target = self._target(replace(load, plan=plan))
        live.load = replace(load, plan=target.plan)
        intent = self._intent
        if is_new and remembered:  # The journal has missed the loads that came between.
            self._doubted.add(number)
            intent = replace(intent, good=None, previous=0) if is_newest else intent
        if is_new and is_newest:
            self._owes_restore = False
            if load.share is not None:
                intent = intents.hold(intent, target, load.share)
            else:
                intent = (intents.roll_back if load.rolls_back else intents.load)(intent, target)
        elif intent.newest and intent.newest.generation == number:
            intent = intents.amend(intent, target.plan, target.written, serves=False)
            if intent.canary and load.share is not None:
                intent = replace(intent, share=load.share)
            elif intent.canary:
                intent = intents.promote(intent)
        else:
            intent = intents.edit(intent, lambda old: target if old.generation == number else old)
        self._intend(intent)
        self._write(records.Retired(Tombstones()))  # Earlier tombstones may cover its rings.

    def _target(self, load: Load) -> Target:
        """A ring that runs stays on its hosts, and was written on its first ones."""
        live, source = self._state.load(load.generation), self._state.load(load.rolls_back)
        placed, written = [], []
        for ring in load.plan.rings:
            running = live.rings.get(ring.name) if live else None
            placed.append(replace(running.ring, standby=ring.standby) if running else ring)
            written.append(placed[-1].placed_on(running.first_hosts) if running else ring)
        release = source.target.release if source else load.rolls_back or load.generation
        now, then = (replace(load.plan, rings=tuple(rings)) for rings in (placed, written))
        return Target(load.generation, release, now, then)

    def _recall(self, past: _Recalled) -> None:
        state = self._state
        for generation in past.unloaded:
            self._unload(generation)
        for host, replacement, why in past.given_up:
            state.replaced[host], state.given_up[host] = replacement, why
        for order in past.moves:
            move = state.live[order.ring.generation].rings[order.ring.ring].move
            if move and not move.automatic and move.hosts != order.hosts:
                self._write(records.MoveCalledOff(move.generation, move.ring, ""))
        for row in past.loads:
            state.past.setdefault(row.generation, PastLoad(row, 0))
        for load in past.plans:
            if not state.load(load.generation):
                state.recent[load.generation] = LiveLoad(load, self._target(load), LINEAGE)
        events = heapq.merge(past.events, state.events, key=lambda event: event.at)
        state.events = list(events)[-KEPT_EVENTS:]

    def _follow_traffic(self) -> None:
        """Do what today's reconciler does to an intent as rings begin and cease to serve."""
        intent, state = self._intent, self._state
        loads = (live for live in reversed(state.live.values()) if not live.held)
        serving = {live.generation: live for live in loads if live.within(RingState.SERVING)}
        if intent.rollback in serving:
            intent = replace(intent, floor=intent.rollback)
        if intent.canary and _has_stopped(state.live[intent.canary.generation]):
            intent = intents.abort(intent)
        if intent.want and _has_stopped(state.live[intent.want.generation]):
            intent = replace(intent, want=None)
        if intent.want:
            if self._is_whole(state.live[intent.want.generation]):
                intent = intents.settle(intent)
        elif not self._owes_restore and (left := [n for n in serving if self._may_stay(n)]):
            is_good = intent.good and intent.good.generation in left
            want = intent.good if is_good else _served_part(serving[left[0]])
            intent = intents.settle(replace(intent, want=want, rollback=intent.floor))
        self._intend(intent)

    def _may_stay(self, generation: int) -> bool:
        """A rollback rejects the loads before it, unless it fails while they are still whole."""
        intent, live = self._intent, self._state.live[generation]
        rollback = self._state.load(intent.rollback)
        is_spared = rollback and rollback.failed and not live.outcome and self._is_whole(live)
        return generation >= (intent.floor if is_spared else intent.rollback)

    def _is_whole(self, live: LiveLoad) -> bool:
        """Whether all of the load's rings take requests, and no others do."""
        state = self._state
        rings = [r for r in live.planned() if not (state.rests(r) or r.name in self._resting_rings)]
        answering = [ring for ring in state.answering() if ring.name not in self._resting_rings]
        return bool(rings) and {ring.id for ring in rings} == {ring.id for ring in answering}

    def records(self, unix_time: float) -> list[records.Record]:
        """Today's records that give the same state."""
        state, following = self._state, self._state.next_generation
        if self._is_lost:  # The old loader would have jumped at its next load.
            following = max(following + LOST_MARGIN, int(unix_time))
        past = {
            number: replace(
                each, row=replace(each.row, share=self._shares.get(number, each.row.share))
            )
            for number, each in sorted(state.past.items())
        }
        leftovers = {host: frozenset(left) for host, left in state.leftovers.items()}
        found: list[records.Record] = [
            records.NumbersRaised(state.highest_generation, following),
            *(
                records.NodeJoined(role, name, state.roster(role)[name], source=source)
                for (role, name), source in state.sources.items()
            ),
            records.RunsNoted(tuple(state.runs.values())),
            records.Imported(self._standing(), state.tombstones, past, leftovers, (*state.events,)),
        ]
        if not self._doubted.isdisjoint(state.live):  # Only `recover` can finish that now.
            why = "its store was lost or put back, and had not caught up before the upgrade"
            found += records.Halted(why), records.Noted(Event(unix_time, "halt", detail=why))
        return found

    def _standing(self) -> Standing:
        state, intent = self._state, self._intent
        if intent.good and not (intent.want or self._owes_restore or state.answering()):
            intent = replace(intent, good=None, previous=intent.good.generation)
        loads = state.recent | state.live
        names = {loads[number].model for number in state.live or sorted(loads)[-1:]}
        state.resting_rings = frozenset((n, ring) for n in names for ring in self._resting_rings)
        for ring in state.rings():  # An upgrade has ended every request.
            ring.idle = not ring.served or state.rests(ring)
        return Standing(
            {LINEAGE: intent} if loads else {},
            tuple(state.live.values()),
            tuple(load for _, load in sorted(state.recent.items())),
            tuple(state.unsilenced.values()),
            state.resting_hosts,
            state.resting_rings,
            state.replaced,
            state.given_up,
            tuple(replace(s, model=n) for n in sorted(names) for s in state.slowdowns.values()),
        )


def _has_stopped(live: LiveLoad) -> bool:
    """Whether the old loader had given up making the load whole."""
    return any(ring.state >= RingState.DRAINING for ring in live.planned())


def _served_part(live: LiveLoad) -> Target:
    """A load that was stopped part way is wanted on the rings that came to serve."""
    served = {ring.name for ring in live.planned() if ring.served}
    placed, written = (
        replace(plan, rings=tuple(ring for ring in plan.rings if ring.name in served) or plan.rings)
        for plan in (live.target.plan, live.target.written)
    )
    return Target(live.generation, live.target.release, placed, written)

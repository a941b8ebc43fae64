"""The loader's state: a fold over the journal, the same in replay as in normal running."""

from collections.abc import Iterator
from typing import assert_never, get_args

from msgspec import Struct
from msgspec.structs import replace

from ringserve.loader import records
from ringserve.loader.records import Entry, NodeRole
from ringserve.plan.schema import Ring
from ringserve.protocol.control import Completion, Load, RestOrder, RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.operator import Event, LoadRow, LoadState

KEPT_PLANS = 50
"""How many ended loads a rollback can reach."""
KEPT_EVENTS = 1000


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
    moved_hosts: tuple[str, ...] = ()
    """Hosts whose name has passed to another address since the ring was placed."""


class LiveLoad(Struct):
    load: Load
    sequence: int
    """The entry that saved the newest revision."""
    ring_names: tuple[str, ...] = ()
    """The plan's rings. After a lost journal, some may not be in `rings` yet."""
    rings: dict[str, LiveRing] = {}
    """Also those that an amendment has removed, and the retired ones."""
    failed: bool = False
    outcome: str = ""
    completion: Completion | None = None

    @property
    def complete(self) -> bool:
        return self.completion is not None

    @property
    def generation(self) -> int:
        return self.load.generation

    @property
    def held(self) -> bool:
        return self.load.share is not None

    def planned(self) -> list[LiveRing]:
        return [self.rings[name] for name in self.ring_names if name in self.rings]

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


class State(Struct):
    sequence: int = 0
    highest_generation: int = 0
    next_generation: int = 1
    lost: bool = False
    """The journal was lost, and no generation has been numbered since."""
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
    slowdowns: dict[tuple[str, int], float] = {}
    resting_hosts: frozenset[str] = frozenset()
    resting_rings: frozenset[str] = frozenset()
    rest_orders: dict[tuple[str, str], RestOrder] = {}
    """The latest for each kind and name."""
    rested_at: int = 0
    """The entry that last changed which rings rest."""
    events: list[Event] = []

    @property
    def newest(self) -> LiveLoad | None:
        return next(reversed(self.live.values()), None)

    def roster(self, role: NodeRole) -> dict[str, str]:
        return self.agents if role == "agent" else self.gateways

    def nodes(self) -> list[tuple[NodeRole, str]]:
        return [(role, name) for role in get_args(NodeRole) for name in self.roster(role)]

    def undescribed(self, live: LiveLoad) -> list[str]:
        """Rings that may be running, which no node has described since the journal was lost."""
        missing = (name for name in live.ring_names if name not in live.rings)
        return [name for name in missing if (live.generation, name) not in self.tombstones.rings]

    def rings(self) -> Iterator[LiveRing]:
        """Every ring that is not retired."""
        for live in self.live.values():
            yield from live.within(RingState.WAITING, RingState.DRAINING)

    def rests(self, ring: LiveRing) -> bool:
        return ring.id.ring in self.resting_rings or not self.resting_hosts.isdisjoint(ring.hosts)

    def stopped(self, live: LiveLoad) -> bool:
        """Whether the load can never be whole again. Nodes' memories are enough to tell."""
        return (
            bool(live.outcome)
            or any(ring.state >= RingState.DRAINING for ring in live.planned())
            or any((live.generation, name) in self.tombstones.rings for name in live.ring_names)
        )

    def apply(self, entry: Entry) -> None:
        self.sequence = entry.sequence
        match record := entry.record:
            case records.TermBegan():
                pass
            case records.JournalLost():
                self.lost = True
            case records.NumbersRaised():
                self._raise_numbers(record.highest_generation, record.next_generation)
                self.lost = self.lost and record.next_generation < int(entry.at)
            case records.LoadSaved():
                self._save(record)
            case records.RingsMoved():
                live = self.live[record.generation]
                for name in record.rings:
                    ring = live.rings[name]
                    ring.state, ring.sequence, ring.moved_at = record.state, self.sequence, entry.at
                    ring.served |= record.state == RingState.SERVING
            case records.LoadCompleted():
                live = self.live[record.generation]
                newest = Completion(live.load.revision, live.load.plan, live.ring_names)
                live.completion = record.remembered or newest
            case records.LoadStopped():
                live = self.live[record.generation]
                live.outcome, live.failed = record.outcome, record.failed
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
                if record.role == "agent" and record.name in self.agents:
                    # Safeguard: a name that moves is noted
                    self._note_move(record.name)
                self.roster(record.role)[record.name] = record.address
            case records.NodeLeft():
                del self.roster(record.role)[record.name]
                if record.role == "agent":
                    self.leftovers.pop(record.name, None)
            case records.Slowed():
                self.slowdowns[record.ring, record.stage] = record.factor
                if record.factor == 1:
                    del self.slowdowns[record.ring, record.stage]
            case records.RestingSet():
                before = [self.rests(ring) for ring in self.rings()]
                self.resting_hosts, self.resting_rings = record.hosts, record.rings
                self.rest_orders |= {(order.kind, order.name): order for order in record.orders}
                if before != [self.rests(ring) for ring in self.rings()]:
                    self.rested_at = self.sequence
            case records.Noted():
                self.events.append(record.event)
                del self.events[:-KEPT_EVENTS]
            case _:
                assert_never(record)

    def _note_move(self, host: str) -> None:
        for ring in (*self.rings(), *self.unsilenced.values()):
            if ring.state != RingState.WAITING and host in set(ring.hosts) - set(ring.moved_hosts):
                ring.moved_hosts += (host,)

    def _raise_numbers(self, highest: int, following: int) -> None:
        self.highest_generation = max(self.highest_generation, highest)
        self.next_generation = max(self.next_generation, following, highest + 1)

    def _save(self, record: records.LoadSaved) -> None:
        load = record.load
        self._raise_numbers(load.generation, 0)
        if load.generation not in self.live:
            self.live[load.generation] = LiveLoad(load, self.sequence)
            self.live = dict(sorted(self.live.items()))
        live = self.live[load.generation]
        for ring in load.plan.rings:
            if ring.name not in live.rings:
                live.rings[ring.name] = LiveRing(load.ring_id(ring.name), ring, ring.hosts)
        for kept in live.rings.values():
            # Safeguard: the longest lease is remembered
            kept.lease_s = max(kept.lease_s, load.plan.lease_s(kept.ring))
        live.sequence, live.ring_names = self.sequence, record.ring_names
        planned = tuple(kept.ring for kept in live.planned())
        live.load = replace(load, plan=replace(load.plan, rings=planned))
        self._retire()

    def _retire(self) -> None:
        for ring in list(self.rings()):
            if not self.tombstones.covers(ring.id):
                continue
            if ring.state >= RingState.SERVING:
                self.unsilenced[ring.id.generation, ring.id.ring] = ring
            if ring.state.has_stages:
                for host in ring.hosts:
                    self.leftovers.setdefault(host, {})[ring.id.generation] = self.sequence
            ring.state, ring.sequence = RingState.RETIRED, self.sequence
        for generation, live in list(self.live.items()):
            if self.tombstones.covers_generation(generation):
                if not live.outcome and generation < max(self.live):
                    live.outcome = f"replaced by generation {max(self.live)}"
                del self.live[generation]
                self.past[generation] = PastLoad(live.row(), live.load.load_id)
                self.recent[generation] = live
        while len(self.recent) > KEPT_PLANS:
            # Failed tries go first, so that a run of them cannot push out the last good load.
            del self.recent[min(self.recent, key=lambda g: (self.recent[g].complete, g))]

"""What the loader knows of each generation and ring.

A journal stores these structs, within a `Standing`. Add fields only with defaults.
"""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from ringserve.loader.journal.intent import Intent, Target
from ringserve.protocol.control import Load, RingState
from ringserve.protocol.fence import RETURNED, RingId, written_name
from ringserve.protocol.operator import LoadRow, LoadState
from ringserve.protocol.plan.schema import Ring

NodeRole = Literal["agent", "gateway"]
FORMER = " (its former machine)"
"""Follows the name of a gateway that another machine has taken over. It never confirms."""
EARLIER_BOOT = " (as it was before it booted again or was cloned)"
"""Likewise, where nothing else shows another machine."""


class MoveBegan(Struct, frozen=True, tag=True):
    """Hosts are to load the stages that they would gain. It takes the place of any earlier move."""

    generation: int
    ring: str
    hosts: tuple[str, ...]
    """The host of each stage in the next placement."""
    automatic: bool
    by: str
    reason: str
    replaces: bool = False
    """It is part of a `replace`, which takes the old host out of every target of the model."""


class Slowed(Struct, frozen=True, tag=True):
    model: str
    ring: str
    stage: int
    factor: float
    hosts: tuple[str, ...] = ()
    """Whose devices are slow, so that a stage which moves leaves that behind. Empty means any."""


class LiveRing(Struct):
    id: RingId
    ring: Ring
    """As it is placed now, under its internal name."""
    hosts: tuple[str, ...]
    model: str
    """The name that clients ask for."""
    lineage: int
    """The key of its intent in `State.intents`."""
    state: RingState = RingState.WAITING
    sequence: int = 0
    """The entry that last changed `state`."""
    moved_at: float = 0
    lease_s: float = 0
    """The longest lease that any of its plans has set."""
    served: bool = False
    idle: bool = True
    """It has had no request yet, or was drained for maintenance and has finished them all."""
    newcomers: tuple[str, ...] = ()
    """Hosts that an earlier placement lacks, while that may run, or that are `new_machines`."""
    strays: frozenset[tuple[NodeRole, str]] = frozenset()
    """Names that have passed from a machine which knew this ring, and may still be running."""
    first_hosts: tuple[str, ...] = ()
    """The host of each stage before any move."""
    dismissed: frozenset[str] = frozenset()
    """Hosts that an operator has moved its stages off. Only a plan can make them its standbys."""
    move: MoveBegan | None = None
    called_off: str = ""
    """Why the last move was called off."""
    outgoing: "LiveRing | None" = None
    """The previous placement, while it finishes its answers."""
    forgotten: frozenset[str] = frozenset()
    """Gateways that knew this ring when they were forgotten, and may still be running."""
    waits: int = 0
    """How many `Waited` records have come since it was retired."""
    new_machines: frozenset[str] = frozenset()
    """Hosts whose name has passed to another machine since the ring began."""
    earlier_boots: frozenset[str] = frozenset()
    """Gateways that knew this ring in an earlier boot, whose lease may still run."""
    former_witnesses: tuple[str, ...] = ()
    """Hosts that its last move has left, and whose fence stops all of its earlier placements."""

    @property
    def name(self) -> str:
        """As the plan has it."""
        return written_name(self.id.ring)

    @property
    def lasting_newcomers(self) -> tuple[str, ...]:
        """Those whose former machine may run this very placement."""
        passed = self.new_machines | {name for role, name in self.strays if role == "agent"}
        return tuple(host for host in self.newcomers if host in passed)

    @property
    def former_gateways(self) -> list[str]:
        former = sorted(name + FORMER for role, name in self.strays if role == "gateway")
        return former + sorted(name + EARLIER_BOOT for name in self.earlier_boots)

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

    @property
    def is_being_moved(self) -> bool:
        """By an operator, and not by a takeover."""
        return self.move is not None and not self.move.automatic

    def substitutions(self) -> dict[str, str]:
        """Each host that the move under way takes a stage from, and the host that gets it."""
        return self.ring.substitutions(self.move.hosts) if self.move else {}


class LiveLoad(Struct):
    load: Load
    """With the plan that is in force, and its rings' written names."""
    target: Target
    """What a rollback to it loads. That leaves out an amendment that has not settled."""
    lineage: int
    """The key of its intent in `State.intents`."""
    sequence: int = 0
    """The entry that last changed `load`."""
    rings: dict[str, LiveRing] = {}
    """By internal name, oldest first. The retired ones stay."""
    was_held: bool = False
    """It began as a canary."""
    complete: bool = False
    """It has replaced every other load of its model."""
    failed: bool = False
    outcome: str = ""
    undone: str = ""
    """Why its latest amendment was undone, if it was."""
    restores: int = 0
    """If it or its amendment failed after disturbing service: the generation that came back."""
    stopped_at: float = 0
    """When it got its `outcome`, in Unix time."""
    added: frozenset[str] = frozenset()
    """Its rings that an amendment added, to this load or to one before it."""

    @property
    def generation(self) -> int:
        return self.load.generation

    @property
    def model(self) -> str:
        return self.load.plan.name

    @property
    def held(self) -> bool:
        return self.load.share is not None

    @property
    def has_served(self) -> bool:
        return any(ring.served for ring in self.rings.values())

    def planned(self) -> list[LiveRing]:
        """The latest ring of each name in its plan."""
        latest = {ring.name: ring for ring in self.rings.values()}
        return [latest[ring.name] for ring in self.load.plan.rings if ring.name in latest]

    def standing(self) -> dict[str, LiveRing]:
        """The rings that do not drain, by written name. There is at most one of each."""
        return {ring.name: ring for ring in self.within(RingState.WAITING, RingState.SERVING)}

    def within(self, first: RingState, last: RingState | None = None) -> list[LiveRing]:
        return [ring for ring in self.rings.values() if first <= ring.state <= (last or first)]

    def fresh_name(self, name: str, retired: frozenset[tuple[int, str]]) -> str:
        """An internal name for a ring that no tombstone, and no other ring, has."""
        candidate, count = name, 1
        while candidate in self.rings or (self.generation, candidate) in retired:
            count += 1
            candidate = f"{name}{RETURNED}{count}"
        return candidate

    def row(self) -> LoadRow:
        state: LoadState = "placing"
        is_new = not (self.rings or self.outcome)  # The reconciler has yet to add its rings.
        if self.failed:
            state = "failed"
        elif self.within(RingState.SERVING):
            state = "serving"
        elif self.within(RingState.DRAINING):
            state = "draining"
        elif not (is_new or self.within(RingState.WAITING, RingState.PLACING)):
            state = "retired"
        load = self.load
        return LoadRow(
            load.generation, state, load.plan.name, load.plan.model, load.share, self.complete,
            load.saved_at, load.by, load.reason, self.outcome, label=load.label,
        )  # fmt: skip


class PastLoad(Struct, frozen=True):
    row: LoadRow
    load_id: int


class Standing(Struct, frozen=True):
    """All that says what is to run, as an import from an earlier format found it."""

    intents: dict[int, Intent] = {}
    live: tuple[LiveLoad, ...] = ()
    ended: tuple[LiveLoad, ...] = ()
    """Retired loads that are still needed, such as one that a failure would lead back to."""
    unsilenced: tuple[LiveRing, ...] = ()
    resting_hosts: frozenset[str] = frozenset()
    resting_rings: frozenset[tuple[str, str]] = frozenset()
    replaced: dict[str, str] = {}
    given_up: dict[str, str] = {}
    slowdowns: tuple[Slowed, ...] = ()

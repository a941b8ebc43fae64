"""The journal's records, which every later release must be able to read.

Add a field only with a default. A release that adds a kind of record must raise `store.FORMAT`
before it writes one, so that older loaders refuse the journal by name.
"""

from typing import Literal

from msgspec import Struct

from ringserve.protocol.control import Completion, Load, RestOrder, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.marks import Part
from ringserve.protocol.operator import Event
from ringserve.protocol.usage import Run

NodeRole = Literal["agent", "gateway"]


class TermBegan(Struct, frozen=True, tag=True):
    loader: str
    term: int = 0


class Counted(Struct, frozen=True, tag=True):
    """How many commits a part of the store held when this term first opened it."""

    part: Part
    commits: int


class Halted(Struct, frozen=True, tag=True):
    """The store has lost commits, so the loader commands nothing until an operator recovers it."""

    why: str


class Recovery(Struct, frozen=True, tag=True):
    """An operator has ended a halt, and has named the nodes that may know what the store lost."""

    at: float
    """Unix time."""
    gateways: tuple[str, ...]
    agents: tuple[str, ...]


class NumbersRaised(Struct, frozen=True, tag=True):
    highest_generation: int
    next_generation: int


class LoadSaved(Struct, frozen=True, tag=True):
    """A new load, or a new revision of one."""

    load: Load
    ring_names: tuple[str, ...]


class RingsMoved(Struct, frozen=True, tag=True):
    generation: int
    rings: tuple[str, ...]
    state: RingState
    """Never `RETIRED`, which only `Retired` brings about."""


class MoveBegan(Struct, frozen=True, tag=True):
    """Hosts are to load the stages that they would gain. It takes the place of any earlier move."""

    generation: int
    ring: str
    hosts: tuple[str, ...]
    """The host of each stage in the next placement."""
    automatic: bool
    by: str
    reason: str
    struck: str = ""
    """A spare that left the ring's standbys for this move, and is one again if it is called off."""


class MoveCalledOff(Struct, frozen=True, tag=True):
    generation: int
    ring: str
    why: str


class HandedOver(Struct, frozen=True, tag=True):
    """The move that began is in force, but the previous placement may still finish its answers.

    A `Move` among the tombstones ends that, and needs no such record before it.
    """

    generation: int
    ring: str


class LoadCompleted(Struct, frozen=True, tag=True):
    generation: int
    remembered: Completion | None = None
    """What a node knew to be complete. Without this, it is the newest revision."""


class TookOver(Struct, frozen=True, tag=True):
    """As a node remembered it. A journal that saw it happen has it from the rings' states."""

    generation: int
    rollback: bool = False
    """It is a rollback, which the journal may not know otherwise."""


class LoadStopped(Struct, frozen=True, tag=True):
    """No more of the load's rings will be placed."""

    generation: int
    outcome: str
    failed: bool = False
    restores: int = 0
    """The generation to load again, because this one has left nothing to serve."""


class Retired(Struct, frozen=True, tag=True):
    tombstones: Tombstones


class Silenced(Struct, frozen=True, tag=True):
    """These retired rings can no longer get an answer to a client."""

    rings: tuple[tuple[int, str], ...]


class StagesGone(Struct, frozen=True, tag=True):
    """Each host has no process left of that generation's retired rings."""

    hosts: tuple[tuple[str, int], ...]


class NodeJoined(Struct, frozen=True, tag=True):
    role: NodeRole
    name: str
    address: str
    """Empty for a gateway that is known only from other nodes' memories."""
    stranger: bool = False
    """It remembered nothing, and is not where the name was before."""
    source: str = ""
    """The IP address that it dialled from."""
    away: bool = False
    """The gateway has gone since, and no ring owes it tokens. Its next join takes that back."""


class NodeLeft(Struct, frozen=True, tag=True):
    role: NodeRole
    name: str
    former: bool = False
    """Only the machines that had the name before have gone."""


class RunsNoted(Struct, frozen=True, tag=True):
    runs: tuple[Run, ...]
    dropped: tuple[int, ...] = ()
    """Ended runs that the ledger no longer needs by name."""


class Slowed(Struct, frozen=True, tag=True):
    ring: str
    stage: int
    factor: float
    hosts: tuple[str, ...] = ()
    """Whose devices are slow, so that a stage which moves leaves that behind. Empty means any."""


class RestingSet(Struct, frozen=True, tag=True):
    """All that is now drained for maintenance."""

    hosts: frozenset[str]
    rings: frozenset[str]
    orders: tuple[RestOrder, ...] = ()
    """Those that brought it about."""


class ChangeBegan(Struct, frozen=True, tag=True):
    """An operator's request is made. If it comes again, as after a restart, it only waits."""

    change_id: int


class Noted(Struct, frozen=True, tag=True):
    event: Event


Record = (
    TermBegan | Counted | NumbersRaised | LoadSaved | RingsMoved | LoadCompleted | LoadStopped
    | Retired | Silenced | StagesGone | NodeJoined | NodeLeft | Slowed | RestingSet | Noted
    | MoveBegan | MoveCalledOff | HandedOver | RunsNoted
    | TookOver | ChangeBegan | Halted | Recovery
)  # fmt: skip


class Entry(Struct, frozen=True):
    sequence: int
    """Rises with every entry, though not always by one."""
    at: float
    """Unix time."""
    record: Record

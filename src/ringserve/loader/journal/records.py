"""The journal's records, which every later release must be able to read.

Add a field only with a default. A release that adds a kind of record must raise `stored.FORMAT`
before it writes one, so that older loaders refuse the journal by name.
"""

from msgspec import Struct

from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.live import MoveBegan as MoveBegan
from ringserve.loader.journal.live import NodeRole as NodeRole
from ringserve.loader.journal.live import PastLoad, Standing
from ringserve.loader.journal.live import Slowed as Slowed
from ringserve.protocol.control import Load, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.operator import Event
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.usage import Run

KEY_OF_FORGET = "forget-key"
"""The action of a pending event that only has the id of a `forget`."""


class TermBegan(Struct, frozen=True, tag=True):
    loader: str
    term: int
    inherited: int
    """The index of the log's last record from before this term."""


class NodesHeard(Struct, frozen=True, tag=True):
    """These nodes have joined under `signers`, so no earlier key is believed from them again."""

    signers: tuple[bytes, ...]
    nodes: tuple[tuple[NodeRole, str], ...]


class Halted(Struct, frozen=True, tag=True):
    """The log has lost commits, so the loader commands nothing until an operator recovers it."""

    why: str


class Recovery(Struct, frozen=True, tag=True):
    """An operator has ended a halt, and has named the cluster's nodes."""

    at: float
    """Unix time."""
    gateways: tuple[str, ...]
    agents: tuple[str, ...]
    dropped_gateways: tuple[str, ...] = ()
    """Those that were forgotten during the halt, or left out."""
    drops_agents: bool = False
    """Some host was forgotten during the halt, or left out."""


class KeysWaived(Struct, frozen=True, tag=True):
    """An operator has accepted that the log may lack idempotency keys, until the next recovery."""


class NumbersRaised(Struct, frozen=True, tag=True):
    highest_generation: int
    next_generation: int
    forgiven_term: int = 0
    """Marks up to this term are from before a recovery or an import, and halt nothing."""


class Imported(Struct, frozen=True, tag=True):
    """What a journal in an earlier format held, but for its nodes, runs and numbers."""

    standing: Standing
    tombstones: Tombstones
    past: dict[int, PastLoad] = {}
    leftovers: dict[str, frozenset[int]] = {}
    events: tuple[Event, ...] = ()


class LoadSaved(Struct, frozen=True, tag=True):
    """A new generation. Nothing of it starts until an intent names it."""

    load: Load
    target: Target
    lineage: int


class Intended(Struct, frozen=True, tag=True):
    """All that is now wanted of one model."""

    lineage: int
    intent: Intent


class RingsAdded(Struct, frozen=True, tag=True):
    generation: int
    rings: tuple[Ring, ...]
    """Under their internal names."""


class RingsMoved(Struct, frozen=True, tag=True):
    generation: int
    rings: tuple[str, ...]
    state: RingState
    """Never `RETIRED`, which only `Retired` brings about."""


class RingsIdle(Struct, frozen=True, tag=True):
    """These rings are drained for maintenance, and their answers have ended."""

    rings: tuple[tuple[int, str], ...]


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


class LoadStopped(Struct, frozen=True, tag=True):
    """Why the generation is no longer wanted. This is for people: no decision rests on it."""

    generation: int
    outcome: str
    failed: bool = False
    restores: int = 0


class AmendmentUndone(Struct, frozen=True, tag=True):
    """For the command that waits. An empty `why` says that another command has come since."""

    generation: int
    why: str
    restores: int = 0


class Retired(Struct, frozen=True, tag=True):
    tombstones: Tombstones


class Silenced(Struct, frozen=True, tag=True):
    """These retired rings can no longer get an answer to a client."""

    rings: tuple[tuple[int, str], ...]
    gateways: tuple[str, ...] = ()
    """Gateways that can no longer answer from a ring which a recovery knew nothing of."""
    placements: tuple[tuple[int, str], ...] = ()
    """Live rings whose earlier placements can no longer answer."""


class Waited(Struct, frozen=True, tag=True):
    """A leader's own clock has run for `lease.WAIT_S` since the last such record."""


class StagesGone(Struct, frozen=True, tag=True):
    """Each host has no process left of that generation's retired rings."""

    hosts: tuple[tuple[str, int], ...]


class NodeJoined(Struct, frozen=True, tag=True):
    role: NodeRole
    name: str
    address: str
    """Empty for a node that a recovery has named, and that has not joined yet."""
    stranger: bool = False
    """It remembered nothing, and is not where the name was before."""
    source: str = ""
    """The IP address that it dialled from."""
    unseals: bool = False
    """It is a gateway of another release, so the live canaries may give out ids with no seal."""
    machine: str = ""
    """See `Join.machine`."""
    boot: str = ""
    """See `Join.boot`."""


class NodeLeft(Struct, frozen=True, tag=True):
    role: NodeRole
    name: str
    former: bool = False
    """Only the machines that had the name before have gone."""
    stopped: bool = False
    """The gateway stopped cleanly, and will not restart from its memo."""


class RunsNoted(Struct, frozen=True, tag=True):
    runs: tuple[Run, ...]
    dropped: tuple[int, ...] = ()
    """Ended runs that the ledger no longer needs by name."""


class RestingSet(Struct, frozen=True, tag=True):
    """All that is now drained for maintenance."""

    hosts: frozenset[str]
    rings: frozenset[tuple[str, str]]
    """Each model's name and ring's name."""
    dismissed: str = ""
    """A host that the loader gave up and an operator has since replaced, so it is not to return."""
    recovered: str = ""
    """A host that the loader gave up, and that has proved sound."""


class ChangeBegan(Struct, frozen=True, tag=True):
    """An operator's request is made. If it comes again, as after a restart, it only waits."""

    change_id: int
    generation: int = 0
    """The one that it amends, or the load that it has joined."""
    forgets: bool = False
    """It is a `forget`, whose id must outlast a log that has yet to start."""


class Noted(Struct, frozen=True, tag=True):
    event: Event


Record = (
    TermBegan | Halted | Recovery | KeysWaived | NumbersRaised | Imported | NodesHeard
    | LoadSaved | Intended | LoadCompleted | LoadStopped | AmendmentUndone
    | RingsAdded | RingsMoved | RingsIdle | MoveBegan | MoveCalledOff | HandedOver
    | Retired | Silenced | Waited | StagesGone
    | NodeJoined | NodeLeft | RunsNoted | Slowed | RestingSet | ChangeBegan | Noted
)  # fmt: skip


class Entry(Struct, frozen=True):
    sequence: int
    """Rises with every entry, though not always by one."""
    at: float
    """Unix time."""
    record: Record

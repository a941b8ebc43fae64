"""What the agent's core asks its shell to do, in order."""

from collections.abc import Sequence
from dataclasses import dataclass

from ringserve.plan.schema import Ring
from ringserve.protocol.control import AgentStatus, Assignment, Load
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, PeerMessage
from ringserve.protocol.sessions import HeadToGateway


@dataclass(frozen=True, slots=True)
class Store:
    """Put this on disk, and then call `stored`, whether or not that worked."""

    known: Assignment


@dataclass(frozen=True, slots=True)
class ToLoader:
    status: AgentStatus


@dataclass(frozen=True, slots=True)
class Rejoin:
    """Tell the loader again what this agent knows, which now has a tombstone from elsewhere."""


@dataclass(frozen=True, slots=True)
class ToPeer:
    host: str
    message: PeerMessage


@dataclass(frozen=True, slots=True)
class ToGateway:
    gateway: int
    message: HeadToGateway


@dataclass(frozen=True, slots=True)
class Connect:
    """Keep links for messages to exactly `peers`. Links for rows use `addresses` too."""

    peers: frozenset[str]
    addresses: dict[str, str]


@dataclass(frozen=True, slots=True)
class CloseRing:
    """Drop the ring's shared memory and routes, with every batch in them."""

    ring: RingId


@dataclass(frozen=True, slots=True)
class SetLease:
    ring: RingId
    until: float


@dataclass(frozen=True, slots=True)
class StartStage:
    """Exactly one `stage_exited` follows, sooner or later.

    A ring's first start also makes its shared memory, and dials its routes that leave this host.
    """

    load: Load
    ring: Ring
    index: int
    blocks: int


@dataclass(frozen=True, slots=True)
class KillStage:
    ring: RingId
    index: int


@dataclass(frozen=True, slots=True)
class Fill:
    """Give a new batch a buffer of the first stage, and write its table there."""

    batch: Batch
    table: bytes


@dataclass(frozen=True, slots=True)
class RunTurn:
    ring: RingId
    index: int
    batches: list[Batch]
    slowdown: float
    after: list[int]
    """The gates that the stage must wait at."""
    notice_s: float
    """How far into the turn the stage is to say `NearlyDone`, or 0 for never."""


@dataclass(frozen=True, slots=True)
class Forward:
    """Send a batch to its next stage's host, and then discard it. Its rows wait for its gate."""

    batch: Batch


@dataclass(frozen=True, slots=True)
class Keep:
    """Make a buffer of the leg that holds stage `index` outlast one more `Discard`."""

    ring: RingId
    index: int
    buffer: int


@dataclass(frozen=True, slots=True)
class Discard:
    """Let go of a buffer of the leg that holds stage `index`."""

    ring: RingId
    index: int
    buffer: int


@dataclass(frozen=True, slots=True)
class RecordReturned:
    """Record rows that have been all the way round, as proof that outlives the last host's disk.

    Only the ring's notary keeps such a record. On another host this does nothing.
    """

    ring: RingId
    tables: Sequence[bytes]


@dataclass(frozen=True, slots=True)
class WakeAt:
    """Call `wake` at this time."""

    time: float


@dataclass(frozen=True, slots=True)
class Log:
    ring: RingId
    text: str
    stage: int | None = None


Instruction = (
    Store
    | ToLoader
    | Rejoin
    | ToPeer
    | ToGateway
    | Connect
    | CloseRing
    | SetLease
    | StartStage
    | KillStage
    | Fill
    | RunTurn
    | Forward
    | Keep
    | Discard
    | RecordReturned
    | WakeAt
    | Log
)

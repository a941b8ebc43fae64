"""What the agent's core asks its shell to do, in order.

Stage processes, shared memory and usage outlive a placement, so their `ring` is without one.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from ringserve.agent.buffer import Buffer
from ringserve.agent.link import LinkOrder
from ringserve.plan.schema import Ring
from ringserve.protocol.control import AgentStatus, Assignment, Load
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import PeerMessage
from ringserve.protocol.sessions import HeadToGateway
from ringserve.protocol.usage import Outcome
from ringserve.stage.messages import Run


@dataclass(slots=True)
class Store:
    """Put this on disk, and then call `stored`, whether or not that worked."""

    known: Assignment


@dataclass(slots=True)
class ToLoader:
    status: AgentStatus


@dataclass(slots=True)
class Rejoin:
    """Tell the loader again what this agent knows, which now has a tombstone from elsewhere."""


@dataclass(slots=True)
class ToPeer:
    host: str
    message: PeerMessage


@dataclass(slots=True)
class ToGateway:
    gateway: int
    message: HeadToGateway


@dataclass(slots=True)
class Connect:
    """Keep links for messages to exactly `peers`, and links for rows to exactly `row_peers`."""

    peers: frozenset[str]
    row_peers: frozenset[str]
    addresses: dict[str, str]


@dataclass(slots=True)
class CloseRing:
    """The ring's last stage process has gone, so drop its shared memory."""

    ring: RingId


@dataclass(slots=True)
class SetLease:
    """Let the ring's stages run until then, under this placement."""

    ring: RingId
    until: float


@dataclass(slots=True)
class StartStage:
    """Exactly one `stage_exited` follows. A ring's first start also makes its shared memory."""

    load: Load
    ring: Ring
    index: int
    blocks: int


@dataclass(slots=True)
class KillStage:
    ring: RingId
    index: int


@dataclass(slots=True)
class Fill:
    """Give a new batch memory, write its table and attachment there, and set `buffer.index`."""

    ring: RingId
    buffer: Buffer
    table: bytes


@dataclass(slots=True)
class Free:
    ring: RingId
    buffer: Buffer


@dataclass(slots=True)
class RunStep:
    ring: RingId
    index: int
    buffers: list[Buffer]
    slowdown: float
    after: list[int]
    """The ready flags that the stage must wait for."""
    notice_s: float
    """How far into the step the stage is to say `NearlyDone`, or 0 for never."""

    def for_stage(self, new_flag: Callable[[], int]) -> Run:
        first = self.buffers[0].batch
        batches = [(b.index, b.batch.rows, b.batch.attachment_bytes) for b in self.buffers]
        flag = new_flag() if self.notice_s else 0
        return Run(first.ring, first.epoch, batches, self.slowdown, self.after, flag, self.notice_s)


@dataclass(slots=True)
class VoidFlag:
    flag: int


@dataclass(slots=True)
class RecordReturned:
    """Record rows that have been all the way round, as proof that outlives the last host's disk.

    Only the ring's second recorder keeps such a record. On another host this does nothing.
    """

    ring: RingId
    placement: Ring
    tables: Sequence[bytes]


@dataclass(slots=True)
class RecordOutcome:
    outcome: Outcome


@dataclass(slots=True)
class WakeAt:
    """Call `wake` at this time."""

    time: float


@dataclass(slots=True)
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
    | Free
    | RunStep
    | VoidFlag
    | RecordReturned
    | RecordOutcome
    | WakeAt
    | Log
    | LinkOrder
)

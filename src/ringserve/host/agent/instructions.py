"""What the agent's core asks its shell to do, in order.

Stage processes, shared memory and usage outlive a placement, so their `ring` is without one.
"""

from collections.abc import Callable, Sequence

from msgspec import Struct

from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.link import LinkOrder
from ringserve.host.keeper.holdings import Copy, StageId, WeightsId
from ringserve.host.mirror.feed import MirrorOrder
from ringserve.host.stage.messages import Move, Resize, Run, Trim
from ringserve.protocol.control import AgentStatus, Assignment, Load
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.ring import PeerMessage
from ringserve.protocol.sessions import HeadToGateway


class Store(Struct):
    """Put this on disk, and then call `stored`, whether or not that worked."""

    known: Assignment
    is_in_force: bool = True
    """If not, it is only the disk's word, from which no later process may go on."""


class ToLoader(Struct):
    status: AgentStatus


class Rejoin(Struct):
    """Tell the loader again what this agent knows, which now has a tombstone from elsewhere."""


class ToPeer(Struct):
    host: str
    message: PeerMessage


class ToGateway(Struct):
    gateway: int
    message: HeadToGateway


class Connect(Struct):
    """Keep links for messages to exactly `peers`, and links for rows to exactly `row_peers`."""

    peers: frozenset[str]
    row_peers: frozenset[str]
    addresses: dict[str, str]


class CloseRing(Struct):
    """The ring's last stage process has gone, so drop its shared memory."""

    ring: RingId


class SetLease(Struct):
    """Let the ring's stages run until then, under this placement."""

    ring: RingId
    until: float


class StartStage(Struct):
    """Exactly one `stage_exited` follows. A ring's first start also makes its shared memory."""

    load: Load
    ring: Ring
    index: int
    blocks: int
    lacks: int = 0
    """For how many of those the device has no room now."""
    copy: Copy = (0, 0)

    @property
    def stage_id(self) -> StageId:
        stage = self.ring.stages[self.index]
        weights = WeightsId.of(self.load.pin, (stage.first_layer, stage.last_layer))
        ring = self.load.ring_id(self.ring.name).unplaced
        return StageId(ring, self.index, weights, stage.device, self.blocks)


class ResizeCache(Struct):
    ring: RingId
    index: int
    order: Resize


class MoveBlocks(Struct):
    ring: RingId
    index: int
    order: Move | Trim


class KillStage(Struct):
    ring: RingId
    index: int


class Fill(Struct):
    """Give a new batch memory, write its table and attachment there, and set `buffer.index`."""

    ring: RingId
    buffer: Buffer
    table: bytes


class Free(Struct):
    ring: RingId
    buffer: Buffer


class RunStep(Struct):
    ring: RingId
    index: int
    buffers: list[Buffer]
    slowdown: float
    after: list[int]
    """The ready flags that the stage must wait for."""
    notice_s: float
    """How far into the step the stage is to say `NearlyDone`, or 0 for never."""
    may_pause: bool = False
    resumes: bool = False

    def for_stage(self, new_flag: Callable[[], int]) -> Run:
        first = self.buffers[0].batch
        batches = [(b.index, b.batch.rows, b.batch.attachment_bytes) for b in self.buffers]
        flag = new_flag() if self.notice_s else 0
        return Run(
            first.ring,
            first.epoch,
            batches,
            self.slowdown,
            self.after,
            flag,
            self.notice_s,
            is_first=self.index == 0,
            stop=new_flag() if self.may_pause else 0,
            resumes=self.resumes,
        )


class PauseStep(Struct):
    """Set the `stop` flag of the last step that this stage was given and that may pause."""

    ring: RingId
    index: int


class VoidFlag(Struct):
    flag: int


class RecordReturned(Struct):
    """Record rows that have been all the way round, as proof that outlives the last host's disk.

    Only the ring's second recorder keeps such a record. On another host this does nothing.
    """

    ring: RingId
    placement: Ring
    tables: Sequence[bytes]


class WakeAt(Struct):
    """Call `wake` at this time."""

    time: float


class Log(Struct):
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
    | ResizeCache
    | MoveBlocks
    | KillStage
    | Fill
    | Free
    | RunStep
    | PauseStep
    | VoidFlag
    | RecordReturned
    | WakeAt
    | Log
    | LinkOrder
    | MirrorOrder
)

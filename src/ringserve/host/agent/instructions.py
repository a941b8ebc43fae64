"""What the agent's core asks its shell to do, in order.

Stage processes, shared memory and usage outlive a placement, so their `ring` is without one.
"""

from collections.abc import Sequence
from typing import Protocol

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


class Flags(Protocol):
    def new(self) -> int: ...
    def expect(self, flag: int, at: float, /) -> None: ...
    def set(self, flag: int, /) -> None: ...


class BackgroundFlags(Struct):
    """A background step's `Run.stop` and `Run.flag`. `RunStep.for_stage` fills them in."""

    stop: int = 0
    left: int = 0

    def stop_at(self, flags: Flags, at: float) -> None:
        flags.expect(self.stop, at)
        flags.set(self.stop)


class RunStep(Struct):
    ring: RingId
    index: int
    buffers: list[Buffer]
    slowdown: float
    after: list[int]
    """The ready flags that the stage must wait for."""
    notice_s: float
    """How far into the step the stage is to say `NearlyDone`, or 0 for never."""
    lead_s: float = 0
    """How long it should take from then."""
    background: BackgroundFlags | None = None
    follows: BackgroundFlags | None = None
    """The stage's own background step, if that is still ending."""
    stops: tuple[BackgroundFlags, ...] = ()
    """Another generation's background steps, which must leave the device first."""
    resumes: bool = False
    starved_s: float = 0
    rows_due_at: float = 0
    is_passed_on: bool = False
    tells_idle: bool = True
    """`Run` describes these five."""

    def for_stage(self, flags: Flags, now: float) -> Run:
        first = self.buffers[0].batch
        batches = [(b.index, b.batch.rows, b.batch.attachment_bytes) for b in self.buffers]
        after, stop = self.after, 0
        flag = flags.new() if self.notice_s or self.background else 0
        if self.background:
            self.background.stop = stop = flags.new()
            self.background.left = flag
        for other in self.stops:
            other.stop_at(flags, self.rows_due_at)
            after = [*after, other.left]
        return Run(
            first.ring,
            first.epoch,
            batches,
            self.slowdown,
            after,
            flag,
            self.notice_s,
            self.lead_s,
            sent_at=now,
            is_first=self.index == 0,
            stop=stop,
            resumes=self.resumes,
            starved_s=self.starved_s,
            rows_due_at=self.rows_due_at,
            is_passed_on=self.is_passed_on,
            tells_idle=self.tells_idle,
            follows=self.follows.left if self.follows else 0,
        )


class StopStep(Struct):
    """Have a stage hand back its background step at once, since that step's epoch has ended."""

    background: BackgroundFlags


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
    | StopStep
    | VoidFlag
    | RecordReturned
    | WakeAt
    | Log
    | LinkOrder
    | MirrorOrder
)

"""What a stage and its agent say to each other. Rows never pass here, only their buffers' numbers.

A stage reports `Ready`, and then answers each `Run` with `Done`. Without a lease it answers
`NotStarted`, or, if the lease lapsed while it ran, `Held` and later `Done`. It also answers
`NotStarted` when a ready flag is not set in time. A step that has started may be announced as
`NearlyDone`, after which the agent may send the next. `Failed` is a stage's last word.
`agent.supervisor.LIFE` has every order in which these can come.

Beside those, a stage may have a background step, whose messages can come between any two others.
It too may be announced as `NearlyDone`, after which the agent may send one that `follows` it.
"""

import math
from collections.abc import Sequence
from enum import Enum
from typing import Any

from msgspec import Struct

from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import Layout, Pin, Token
from ringserve.protocol.fence import RingId
from ringserve.protocol.tier import Direction

LATER_S = 0.05
"""How long a `Done` that is not urgent may wait for the next message."""


class Source(Enum):
    """Where a stage that starts finds its weights."""

    DISK = "disk"
    STAGED = "staged"
    """In the host's memory."""
    SHARED = "shared"
    """On the device, where another generation has the same ones."""
    KEPT = "kept"
    """In the memory of an earlier process, with that one's KV cache."""
    ORPHAN = "orphan"
    """It has them and its KV cache already, since it is the process that an earlier agent left."""


class Launch(Struct, frozen=True, tag=True):
    """Be a stage. With it come the arena, flags, usage record, weights, cache, claim and any saved
    blocks."""

    cluster_id: str
    host: str
    ring: RingId
    index: int
    folder: str
    pin: Pin
    layers: tuple[int, int]
    device: str
    blocks: int
    settings: dict[str, Any]
    source: Source = Source.DISK
    lacks: int = 0
    """For how many of its `blocks` a new cache is to take no memory."""
    places: int = 0
    """How many blocks its tier in host memory may come to hold."""


class ReadAhead(Struct, frozen=True, tag=True):
    """Read and verify a slice's weights into the memory that comes with this, and exit."""

    folder: str
    pin: Pin
    layers: tuple[int, int]
    settings: dict[str, Any]


class Inspect(Struct, frozen=True, tag=True):
    """Verify weights and exit, in a process of its own so that the agent imports no back end."""

    folder: str
    pin: Pin
    slices: list[tuple[int, int, str]]
    """First layer, last layer and device."""


class MoveWeights(Struct, frozen=True, tag=True):
    """Be the host's helper for weights (see `weights.process`)."""


class SendBlocks(Struct, frozen=True, tag=True):
    """Be the sender of a ring's mirror (see `mirror.sender`). Each order is answered `Ready`."""

    secret: bytes | None
    stages: list[tuple[int, int, Layout]]
    """The index, number of blocks and layout of each."""


Job = Launch | ReadAhead | Inspect | MoveWeights | SendBlocks


class Run(Struct, frozen=True, tag=0, array_like=True):
    """Run these batches as one step."""

    ring: RingId
    epoch: int
    batches: list[tuple[int, int, int]]
    """Each batch's buffer, number of rows and size of attachment."""
    slowdown: float
    after: Sequence[int] = ()
    """The ready flags that must be set before it starts."""
    flag: int = 0
    """If not 0, the stage announces it `notice_s` into the step, and sets it with the release."""
    notice_s: float = 0
    lead_s: float = 0
    """How long it should take from then."""
    sent_at: float = 0
    """By the machine's clock, or 0 if that is unknown."""
    is_first: bool = False
    """This is the ring's first stage, so the batches have no rows yet."""
    stop: int = 0
    """If not 0, this is a background step, which the stage hands back once this flag is set. The
    stage sets `flag` with any answer, to say that the device is free."""
    resumes: bool = False
    """The step was paused, and goes on with its next layer."""
    starved_s: float = math.inf
    """A background step that has had no layer for so long runs to its end."""
    rows_due_at: float = 0
    """When its rows will probably be whole."""
    is_passed_on: bool = False
    """The agent needs only this step's announcement, so the `Done` that follows one may wait."""
    tells_idle: bool = True
    """It may not wait if it leaves the device idle."""
    follows: int = 0
    """The `flag` of a background step that must have run to its end, or this one does not start."""


class Resize(Struct, frozen=True, tag=1, array_like=True):
    """Have memory for all blocks but these. It is taken in order with steps, and gets `Resized`."""

    released: bytes
    """A bitmap."""


class Resized(Struct, frozen=True, tag=True, array_like=True):
    pass


class Trim(Struct, frozen=True, tag=3, array_like=True):
    """Shrink the tier to so many blocks. It gets `Moved`."""

    most_held: int


class Move(Struct, frozen=True, tag=2, array_like=True):
    """Part of a `Transfer`. It is taken in order with steps, and gets `Moved`."""

    ring: RingId
    epoch: int
    direction: Direction
    moves: bytes
    most_held: int
    """The blocks that the host grants the stage's tier."""


class Moved(Struct, frozen=True, tag=True, array_like=True):
    count: int = 0
    """How many of the moves, from the first, the stage has tried."""
    failed: tuple[int, ...] = ()
    held: int = 0
    used: int = 0
    """See `TierRoom`."""


class TierSize(Struct, frozen=True, array_like=True):
    """What a stage's tier takes of its host."""

    places: int = 0
    block_bytes: int = 0
    reserved_bytes: int = 0
    """What the host needs to have free, to load the stage's successor."""
    is_counted: bool = False
    copy_s: float = 0
    """What a simulated device is charged for each block that moves."""


class Ready(Struct, frozen=True, tag=True, array_like=True):
    layout: Layout | None = None
    footprints: tuple[Footprint, ...] = ()
    """In the answer to `Inspect`: one for each slice."""
    lacks: int = 0
    """How many blocks have no memory. If any, only probes may run before the first `Resize`."""
    tier: tuple[TierSize, Moved] = TierSize(), Moved()


class NotStarted(Struct, frozen=True, tag=True, array_like=True):
    is_background: bool = False


class NearlyDone(Struct, frozen=True, tag=True, array_like=True):
    flag: int
    is_background: bool = False


class Held(Struct, frozen=True, tag=True, array_like=True):
    pass


class Done(Struct, frozen=True, tag=True, array_like=True):
    seconds: float
    tokens: list[list[Token]]
    sampling_s: float = 0
    """How much of that time went on logits and sampling, and on checking the weights and cache."""
    late_s: float = 0
    """Before that time: for how long the stage was free, and had not yet woken to the step."""
    stopped_s: float = 0
    """See `backends.interface.Slice`."""
    paused: bool = False
    """It has layers left. Its last `Done` has the times of all its turns."""
    is_background: bool = False


class Failed(Struct, frozen=True, tag=True, array_like=True):
    error: str
    bad_model: bool = False
    lacks_files: bool = False
    """An `Inspect` has found that fetching would mend it."""
    is_crash: bool = False
    """A fault of the program has ended it, and not a kill, a failed check or its host."""


StageMessage = Ready | NotStarted | NearlyDone | Held | Done | Resized | Moved | Failed
Order = Run | Resize | Move | Trim

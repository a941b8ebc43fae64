"""A stage's step loop: whether a step may run, and whether its output may leave.

- A step of another generation or an earlier epoch, or a row at the wrong position, stops the stage
  before it computes anything. The agent checks these too, so this catches the agent's own faults.
- No row is touched before its ready flag is set.
- A step starts, and its output leaves, only under a lease. So a host that wakes from a pause on
  retired weights releases nothing.
- Rows are recorded for usage before they leave, so whatever a client gets has been counted.
- A block is sealed before its last row leaves, so whatever the head counts on can be kept.
- No output leaves, and no block is sealed, unless all that the step read has passed its checksum.
  What a step overwrites is checked before it. The rest is checked after it, which covers damage in
  mid-step too. What it wrote is summed first, or damage during those checks would pass as sound.

The loop reaches the world only through `StageIO`. In a real stage those calls block, and in the
simulator they wait for simulated time.
"""

from collections.abc import Callable
from typing import Protocol

import numpy as np

from ringserve.backends.interface import Slice, Token
from ringserve.host.stage.blocks import Blocks, Touched
from ringserve.host.stage.messages import (
    Done,
    Held,
    NotStarted,
    Ready,
    Resize,
    Resized,
    Run,
    StageMessage,
)
from ringserve.host.stage.seals import PROBE_BLOCKS
from ringserve.host.stage.sums import Summed
from ringserve.host.stage.weights import DamagedError
from ringserve.protocol.fence import RingId, admits
from ringserve.rows import ENTRY, Rows, Table
from ringserve.system.errors import RingserveError


class StepError(RingserveError):
    """The agent has handed over a step that must not run. The stage computes nothing and stops."""


def leased(until: float, now: float) -> bool:
    return now < until


class StageIO(Protocol):
    def now(self) -> float: ...
    def lease_until(self) -> float: ...
    def say(self, message: StageMessage) -> None: ...
    def batch(self, buffer: int, rows: int) -> tuple[Table, Rows]: ...
    def attachment(self, buffer: int, rows: int, size: int) -> bytes: ...
    def record(self, table: Table) -> None: ...
    def set_flag(self, flag: int) -> None: ...

    def announce(self, flag: int, at: float) -> None:
        """Say `NearlyDone` at that time, even if the back end is busy then."""

    def cancel_announcement(self) -> None: ...

    async def next_step(self) -> Run | Resize | None:
        """None once the agent has gone."""

    async def hold_blocks(self, count: int) -> None:
        """Have so much of the device for the cache, or fail."""

    async def wait_for_flag(self, flag: int) -> bool:
        """Whether it was set within a short time."""

    async def wait_for_device(self, started: float, rows: int, slowdown: float) -> None: ...

    async def sleep(self) -> None:
        """Wait a little before the lease is read again."""


class StageCore:
    def __init__(
        self,
        ring: RingId,
        layers: Slice,
        check_weights: Callable[[], None],
        blocks: Blocks,
        io: StageIO,
    ) -> None:
        self._ring = ring
        self._layers = layers
        self._word_rows = getattr(layers, "word_rows", ())
        self._check_weights = check_weights
        self._blocks = blocks
        self._io = io
        self._epochs: dict[int, int] = {}
        """The newest of each placement."""
        self._free_at = 0.0
        self._lost_device = False
        """It was held after an announcement, so another generation may have taken the device."""

    async def serve(self, lacks: int = 0) -> None:
        """`lacks` is how many blocks have no memory. Only a `Resize` says which those are."""
        if lacks:
            self._blocks.seals.released[PROBE_BLOCKS:] = True
        self._io.say(Ready(self._blocks.layout, lacks=lacks))
        while step := await self._io.next_step():
            answer = await self.run(step) if isinstance(step, Run) else await self._resize(step)
            self._free_at = self._io.now()
            self._io.say(answer)

    async def _resize(self, order: Resize) -> Resized:
        await self._io.hold_blocks(self._blocks.resize(order.released))
        return Resized()

    async def run(self, step: Run) -> Done | NotStarted:
        io = self._io
        self._admit(step)
        late_s = io.now() - max(step.sent_at, self._free_at) if step.sent_at else 0
        if self._lost_device:
            self._lost_device = False
            return NotStarted()
        # Safeguard: a step waits for its ready flags
        for flag in step.after:
            if not await io.wait_for_flag(flag):
                return NotStarted()
        started = io.now()
        # Safeguard: the lease, before a step
        if not self._leased():
            return NotStarted()
        if step.flag:
            io.announce(step.flag, started + step.notice_s)
        try:
            tokens, checking_s = self._compute(step)
            await io.wait_for_device(started, sum(each[1] for each in step.batches), step.slowdown)
        finally:
            io.cancel_announcement()
        # Safeguard: a ready flag is set only under a lease
        seconds = io.now() - started
        # Safeguard: the lease, before output leaves
        if not self._leased():
            # Safeguard: a stage that was held gives its device up
            self._lost_device = bool(step.flag)
            io.say(Held())
            # Safeguard: held output waits for the lease
            while not self._leased():
                await io.sleep()
        if step.flag:
            io.set_flag(step.flag)
        # Sampling and checks depend on the requests, and so say nothing of the device's speed.
        return Done(seconds, tokens, getattr(self._layers, "sampling_s", 0) + checking_s, late_s)

    def _leased(self) -> bool:
        # The lease is read first, so that a pause between the two readings errs on the safe side.
        return leased(self._io.lease_until(), self._io.now())

    def _admit(self, step: Run) -> None:
        # Safeguard: equality
        if not admits(self._ring, step.ring.unplaced):
            raise StepError(f"a stage of {self._ring} was handed a batch of {step.ring}")
        # Safeguard: a step's epoch
        if step.epoch < self._epochs.get(step.ring.placement, 0):
            raise StepError("a stage was handed a batch of an earlier epoch")
        self._epochs[step.ring.placement] = step.epoch

    def _compute(self, step: Run) -> tuple[list[list[Token]], float]:
        """Return the tokens, and how long the checks after the step took."""
        io = self._io
        batches = [io.batch(buffer, rows) for buffer, rows, _ in step.batches]
        attachments = [io.attachment(*each) if each[2] else b"" for each in step.batches]
        sums = []
        for (table, rows), attachment in zip(batches, attachments, strict=True):
            sums.append(Summed(table.view(np.uint8).data, attachment))
            # Safeguard: a batch passes its checksum
            if not sums[-1].came_with(None if step.is_first else rows):
                raise DamagedError("a batch was damaged on its way to this stage")
        whole = np.frombuffer(b"".join(table.view(np.uint8).data for table, _ in batches), ENTRY)
        touched = Touched.by(whole)
        earlier_rows = self._blocks.copy(touched.continued, self._word_rows)
        # Safeguard: a block that a step continues passes its checksum
        self._blocks.check(touched.continued)
        for table, _ in batches:
            # Safeguard: each row's position
            if not self._blocks.seals.advance(table):
                raise StepError("a stage was handed a row at the wrong position")
        for attachment in filter(None, attachments):
            self._layers.attach(attachment)
        tokens = self._layers.run(batches)
        self._blocks.note(touched.written)
        for (table, rows), summed in zip(batches, sums, strict=True):
            # Safeguard: rows are recorded before they leave
            self._io.record(table)
            summed.goes_with(rows)
        ran_at = io.now()
        # Safeguard: a step leaves the earlier rows of its blocks as they were
        self._blocks.compare(earlier_rows)
        # Safeguard: the rows that a step has stored are as it made them
        if not getattr(self._layers, "holds_last_run", lambda: True)():
            raise DamagedError("the cache was damaged in mid-step, and will be computed again")
        earlier = getattr(self._layers, "earlier_blocks", lambda table: ())(whole)
        # Safeguard: a block that a step has read passes its checksum
        self._blocks.check(touched.read.union(earlier) - touched.written)
        # Safeguard: the weights pass their checksum after each step
        self._check_weights()
        checking_s = io.now() - ran_at
        self._blocks.seal(whole)
        return tokens, checking_s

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
- A background step runs layer by layer, whenever the stage has no other step whose rows are due.
  The stage hands it back when it is told to stop, has no lease, or must arrange its blocks.
- The next background step may be handed out before this one ends, so that the device need not wait
  for the agent. If this one is handed back, so is that one, or it would overtake.
- A paused step may never be resumed, so its blocks have no seals meanwhile (see `work`). A resumed
  step passes the same checks as a new one.

This loop decides, and C modules make each pass over a table or its rows in one call.
The loop reaches the world only through `StageIO`. In a real stage those calls block, and in the
simulator they wait for simulated time.
"""

from collections.abc import Callable, Generator
from itertools import starmap
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from ringserve.backends.interface import DAMAGED_CACHE, ByLayer, DamagedError, Slice
from ringserve.host.stage import sums
from ringserve.host.stage.blocks import Blocks, Touched
from ringserve.host.stage.messages import (
    Done,
    Held,
    Move,
    Moved,
    NearlyDone,
    NotStarted,
    Order,
    Ready,
    Resize,
    Resized,
    Run,
    StageMessage,
    Trim,
)
from ringserve.host.stage.seals import PROBE_BLOCKS
from ringserve.host.stage.tier import Tier
from ringserve.host.stage.work import Background, StepError, Work
from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.ring import LEAD_S
from ringserve.rows import Rows, Table, joined

DAMAGED_BATCH = "a batch was damaged on its way to this stage"
LAYER_SHARE = 0.75
"""A background layer starts if this much of it fits before the next step's rows are due."""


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
    def has_order(self) -> bool: ...

    def say_later(self, message: StageMessage) -> None:
        """Say it with the next message, or after a short time. That saves the agent a wake-up."""

    def stop_at(self, flag: int) -> float:
        """When another generation needs the device. It is infinite until the flag is set."""

    def announce(self, flag: int, at: float, lead_s: float) -> None:
        """Say `NearlyDone` at that time, even if the back end is busy then."""

    def cancel_announcement(self) -> bool:
        """Return whether it has been made already."""

    async def next_step(self) -> Order:
        """Once the agent has gone, this raises an error that ends `serve`."""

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
        tier: Tier | None = None,
    ) -> None:
        self._ring = ring
        self._layers = layers
        self._word_rows = getattr(layers, "word_rows", ())
        self._holds_last_run = getattr(layers, "holds_last_run", None)
        self._earlier_blocks = getattr(layers, "earlier_blocks", None)
        self._run_by_layer: Callable[..., ByLayer] | None = getattr(layers, "run_by_layer", None)
        self._checks_bytes = not getattr(layers, "checks_memory", False)
        """Whether the slice leaves the checks of its weights and its blocks' bytes to the stage."""
        self._check_weights = check_weights
        self._blocks = blocks
        self._io = io
        self._tier = tier
        self._epochs: dict[int, int] = {}
        """The newest of each placement."""
        self._paused: dict[int, Work] = {}
        """By placement."""
        self._background: Background | None = None
        self._following: Run | None = None
        self._finished = 0
        """The flag of the last background step that ran to its end."""
        self._free_at = 0.0
        self._was_announced = False
        self._lost_device = self._lost_background = False
        """It was held after an announcement, so another generation may have taken the device. It
        then refuses the next step of each kind, which it may have been given before that."""

    async def serve(self, lacks: int = 0) -> None:
        """`lacks` is how many blocks have no memory. Only a `Resize` says which those are."""
        self._blocks.seals.computing[0] = 0
        if lacks:
            self._blocks.seals.released[PROBE_BLOCKS:] = True
        ready = Ready(self._blocks.layout, lacks=lacks)
        if self._tier:
            ready = replace(ready, tier=(self._tier.size, self._tier.state))
        self._io.say(ready)
        try:
            while True:
                while self._background and not self._io.has_order():
                    await self._run_layer(self._background)
                await self._take(await self._io.next_step())
        finally:
            self._background = self._following = None
            self._paused.clear()  # They hold the memory of an agent that has gone.

    async def _take(self, order: Order) -> None:
        io = self._io
        if not isinstance(order, Run):
            self._hand_back()
            io.say(await self._arrange(order))
        elif order.stop:
            self._admit(order)
            if self._background:
                self._following = order
            else:
                self._background = Background(order, io.now())
            is_next = self._following or order.follows in (0, self._finished)
            if self._lost_background or not is_next:
                self._lost_background = False
                self._hand_back()
        else:
            await self._make_way(order)
            answer = await self.run(order)
            is_known = order.is_passed_on and self._was_announced and isinstance(answer, Done)
            if is_known and (self._background or not order.tells_idle):
                io.say_later(answer)
            else:
                io.say(answer)
        self._free_at = io.now()

    async def _arrange(self, order: Resize | Move | Trim) -> Resized | Moved:
        if isinstance(order, Trim):
            assert self._tier
            return self._tier.trim(order.most_held)
        if isinstance(order, Move):
            assert self._tier
            self._admit(order)
            return self._tier.move(order)
        await self._io.hold_blocks(self._blocks.resize(order.released))
        return Resized()

    async def run(self, step: Run) -> Done | NotStarted:
        io = self._io
        self._admit(step)
        late_s = io.now() - max(step.sent_at, self._free_at) if step.sent_at else 0
        if self._lost_device:
            self._lost_device = False
            return NotStarted()
        for flag in step.after:
            if not await io.wait_for_flag(flag):
                return NotStarted()
        started = io.now()
        # Safeguard: the lease, before a step
        if not self._leased():
            return NotStarted()
        work = self._resumed(step) if step.resumes else self._begun(step, by_layer=False)
        if step.flag:
            io.announce(step.flag, started + step.notice_s, step.lead_s)
        try:
            await self._advance(work, started, step.slowdown)
            while work.tokens is None and self._leased():
                await self._advance(work, io.now(), step.slowdown)
        finally:
            was_announced = io.cancel_announcement()
        # After so long, the next stage may have stopped waiting, and the agent must hear at once.
        self._was_announced = was_announced and io.now() < started + step.notice_s + 2 * LEAD_S
        # Safeguard: the lease, before output leaves
        if not self._leased():
            self._hand_back()
            self._was_announced = False
            self._lost_device = self._lost_background = bool(step.flag)
            io.say(Held())
            while not self._leased():
                await io.sleep()
        if step.flag:
            io.set_flag(step.flag)
        if work.tokens is None:
            self._put_aside(work)
            return Done(0, [], paused=True)
        return self._done(work, late_s)

    async def _advance(self, work: Work, started: float, slowdown: float) -> None:
        if work.tokens is not None:
            return  # Only its lease was lacking.
        self._blocks.seals.computing[0] = work.mark
        work.advance()
        self._blocks.seals.computing[0] = 0
        await self._io.wait_for_device(started, work.rows, slowdown)
        work.layer_s = self._io.now() - started
        work.seconds += work.layer_s

    def _done(self, work: Work, late_s: float = 0) -> Done:
        assert work.tokens is not None
        work.check()
        # Sampling and checks depend on the requests, and so say nothing of the device's speed.
        aside_s = getattr(self._layers, "sampling_s", 0) + work.checking_s
        stopped_s = getattr(self._layers, "stopped_s", 0)
        return Done(work.seconds, work.tokens, aside_s, late_s, stopped_s)

    # The background step

    async def _make_way(self, step: Run) -> None:
        """Go on with it until the step's rows are due, or to its end if it has waited too long."""
        if not (background := self._background):
            return
        is_starved = self._io.now() > background.ran_at + background.step.starved_s
        while is_starved and self._background is background:
            await self._run_layer(background)
        while self._background and self._layer_fits(self._background, step.rows_due_at):
            await self._run_layer(self._background)
        if self._background:
            self._pause(self._background)

    def _layer_fits(self, background: Background, due_at: float) -> bool:
        return self._io.now() + LAYER_SHARE * background.layer_s <= due_at

    async def _run_layer(self, background: Background) -> None:
        io, step = self._io, background.step
        # Safeguard: the lease, before a background layer
        if not (self._leased() and self._layer_fits(background, io.stop_at(step.stop))):
            self._hand_back()
            return
        if not (work := background.work):
            is_new = not (step.resumes or background.has_run)
            work = self._begun(step, by_layer=True) if is_new else self._resumed(step)
            background.work, background.has_run = work, True
        started = io.now()
        if 0 < step.notice_s < work.seconds + work.layer_s and not background.is_announced:
            background.is_announced = True
            io.say(NearlyDone(step.flag, is_background=True))
        await self._advance(work, started, step.slowdown)
        background.layer_s = work.layer_s
        background.ran_at = self._free_at = io.now()
        # Safeguard: the lease, before a background step's output leaves
        if work.tokens is not None and self._leased():
            self._end_background(step, self._done(work))
            self._finished = step.flag

    def _pause(self, background: Background) -> None:
        if background.work:
            self._put_aside(background.work)
            background.work = None

    def _hand_back(self) -> None:
        while background := self._background:
            self._pause(background)
            answer = Done(0, [], paused=True) if background.has_run else NotStarted()
            self._end_background(background.step, answer)

    def _end_background(self, step: Run, answer: Done | NotStarted) -> None:
        following, self._following = self._following, None
        self._background = Background(following, self._io.now()) if following else None
        self._io.set_flag(step.flag)
        self._io.say(replace(answer, is_background=True))

    # Any step

    def _begun(self, step: Run, by_layer: bool) -> Work:
        work = Work(step, self._blocks, self._checks_bytes and not self._holds_last_run)
        work.layers = self._compute(work, by_layer)
        return work

    def _put_aside(self, work: Work) -> None:
        work.pause()
        self._paused[work.step.ring.placement] = work

    def _resumed(self, step: Run) -> Work:
        work = self._paused.pop(step.ring.placement, None)
        if not work or work.step.batches != step.batches:
            raise StepError("a stage was told to resume a step that it had not paused")
        work.resume()
        return work

    def _leased(self) -> bool:
        # The lease is read first, so that a pause between the two readings errs on the safe side.
        return leased(self._io.lease_until(), self._io.now())

    def _admit(self, step: Run | Move) -> None:
        # Safeguard: equality
        if not admits(self._ring, step.ring.unplaced):
            raise StepError(f"a stage of {self._ring} was handed a batch of {step.ring}")
        # Safeguard: a step's epoch
        if step.epoch < self._epochs.get(step.ring.placement, 0):
            raise StepError("a stage was handed a batch of an earlier epoch")
        if step.epoch > self._epochs.get(step.ring.placement, 0):
            self._hand_back()
            self._epochs[step.ring.placement] = step.epoch
            self._paused.pop(step.ring.placement, None)

    def _compute(self, work: Work, by_layer: bool) -> Generator[object, None, None]:
        io, step = self._io, work.step
        blocks, with_bytes = self._blocks, self._checks_bytes
        batches, tables, attachments = [], [], []
        for buffer, count, attached in step.batches:
            table, rows = io.batch(buffer, count)
            attachment = io.attachment(buffer, count, attached) if attached else b""
            batches.append((table, rows))
            tables.append(table)
            attachments.append(attachment)
        _check_tables(tables, attachments)
        whole = joined(tables)
        touched = Touched.by(whole)
        earlier_rows = blocks.copy(touched.continued, touched.earlier_rows, self._word_rows)
        blocks.check(touched.continued, with_bytes)
        if not all(map(blocks.seals.advance, tables)):
            raise StepError("a stage was handed a row at the wrong position")
        for attachment in filter(None, attachments):
            self._layers.attach(attachment)
        work.tables, work.written = tables, touched.written
        tokens = yield from self._run_layers(batches, step.is_first, by_layer)
        blocks.note(touched.written, with_bytes)
        _check_tables(tables, attachments)
        if not with_bytes:
            blocks.note(touched.filled)  # Whoever verifies a kept block has no slice to ask.
        for table in tables:
            # Safeguard: rows are recorded before they leave
            io.record(table)
        ran_at = io.now()
        blocks.compare(earlier_rows)
        self._check_what_was_read(whole, touched)
        work.checking_s = io.now() - ran_at
        blocks.seal(touched.filled)
        work.tokens = tokens

    def _run_layers(
        self, batches: list[tuple[Table, Rows]], is_first: bool, by_layer: bool
    ) -> ByLayer:
        """Check the rows that come in, and sum those that go out."""
        layers = self._layers
        is_checked = is_first or hasattr(layers, "row_sums")
        if not (is_checked or all(starmap(sums.rows_are_sound, batches))):
            raise DamagedError(DAMAGED_BATCH)
        if by_layer and self._run_by_layer:
            tokens = yield from self._run_by_layer(batches)
        else:
            tokens = layers.run(batches)
        if hasattr(layers, "row_sums"):
            for (table, _), (read, written) in zip(batches, layers.row_sums, strict=True):
                if read and read != sums.carried(table):
                    raise DamagedError(DAMAGED_BATCH)
                sums.carry(table, written)
        else:
            for table, rows in batches:
                sums.carry(table, sums.of_rows(rows, len(table)))
        return tokens

    def _check_what_was_read(self, whole: Table, touched: Touched) -> None:
        if self._holds_last_run and not self._holds_last_run():
            raise DamagedError(DAMAGED_CACHE)
        read = touched.only_read
        if self._earlier_blocks:
            earlier = np.fromiter(self._earlier_blocks(whole), np.int64)
            read = np.setdiff1d(np.append(read, earlier), touched.written)
        self._blocks.check(read, self._checks_bytes)
        if self._checks_bytes:
            self._check_weights()


def _check_tables(tables: list[Table], attachments: list[bytes]) -> None:
    if not all(map(sums.table_is_sound, tables, attachments)):
        raise DamagedError(DAMAGED_BATCH)

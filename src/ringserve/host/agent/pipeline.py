"""The way of one placement's batches through this host: from a queue to a stage, and on.

- A batch runs only in an open epoch, and only if it is the next of its lane. Any loss closes the
  epoch, so no stage can run a row whose predecessor was lost.
- A decode batch is passed on as soon as its step is nearly done, with the step's ready flag, so
  the next stage or host wakes before the rows come. Prefill is in no such hurry.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from ringserve.head.epoch import NewBatch
from ringserve.host.agent.buffer import Buffer, Buffers
from ringserve.host.agent.instructions import (
    Fill,
    Instruction,
    Log,
    RecordReturned,
    StopStep,
    ToPeer,
)
from ringserve.host.agent.link import Links
from ringserve.host.agent.membership import Membership
from ringserve.host.agent.queue import StageQueue
from ringserve.host.agent.slot import DeviceSlot
from ringserve.host.agent.supervisor import Event, Step, Supervisor
from ringserve.host.agent.transfers import Transfers
from ringserve.host.stage.messages import Done, NearlyDone, NotStarted
from ringserve.protocol.ring import Alarm, Batch, Claim, HeartbeatId, Lane, Returned
from ringserve.protocol.tier import Transfer


@dataclass
class Shared:
    """What the placements of one ring have in common on this host."""

    buffers: Buffers
    newest_served: int = 0
    """The newest placement that has opened an epoch here, until it leaves."""


class Pipeline:
    def __init__(
        self,
        member: Membership,
        shared: Shared,
        join: int,
        links: Links,
        out: list[Instruction],
    ) -> None:
        self.member = member
        self.queues: dict[int, StageQueue] = {}
        self.slots: dict[int, DeviceSlot] = {}
        """For each stage that the placement puts on this host."""
        self.epoch = 0
        self.epoch_open = False
        # Each join counts from a base of its own, so that no fingerprint can come back.
        self.flight_losses = join << 32
        self.keeps: tuple[int, bytes] | None = None
        self.claims: tuple[Claim, ...] = ()
        """These two are from the last heartbeat to pass this host."""
        self.returned: HeartbeatId | None = None
        """The newest heartbeat that is known to have got back to the head."""
        self.may_keep: int | None = None
        """For the next one, from a later placement."""
        self.behind_s = 0.0
        """For how long it has had no lease, while a later placement has had one."""
        self.transfers = Transfers(member, self.slots, out)
        self._shared = shared
        self._buffers = shared.buffers
        self._links = links
        self._out = out

    # Epochs

    def in_epoch(self, batch: Batch | Returned | Transfer) -> bool:
        # Safeguard: a batch's epoch
        return self.epoch_open and batch.epoch == self.epoch

    def lose(self, why: str, now: float) -> None:
        """A batch or a stage may have been lost here, so no more of the epoch may run."""
        self.flight_losses += 1
        if self.epoch_open:
            self._out.append(Log(self.member.id, f"closed the epoch: {why}"))
            self.end_epoch()
            self.member.receive_alarm(Alarm(self.member.id, self.epoch), now)

    def crashed_in(self, step: Step, now: float) -> None:
        """Tell the head, which ends a request that does this again and again."""
        first, numbers = step.buffers[0].batch, tuple(each.batch.number for each in step.buffers)
        self.member.receive_alarm(Alarm(self.member.id, first.epoch, (first.lane, numbers)), now)

    def mended(self, now: float) -> None:
        """A link or stage is back. The head answers any alarm at once, and need await no tick."""
        if not self.epoch_open:
            self.member.receive_alarm(Alarm(self.member.id, self.epoch), now)

    def end_epoch(self) -> None:
        self.epoch_open = False
        self._links.drop(self.member.id)
        self.transfers.end_epoch()
        for queue in self.queues.values():
            for step in queue.stage.background:
                if step.owner is self and step.background:
                    self._out.append(StopStep(step.background))
            self._buffers.release(*queue.waiting)
            queue.handed_back, queue.paused = [], []
            for lane in Lane:
                queue.lanes[lane].clear()
                queue.expected[lane] = 0

    def _open_epoch_with(self, batch: Batch) -> None:
        if not (batch.epoch > self.epoch and batch.opens_epoch):
            return
        if batch.ring.placement < self._shared.newest_served:
            return
        self._shared.newest_served = batch.ring.placement
        self.end_epoch()
        self.epoch = batch.epoch
        self.epoch_open = True

    # Into a queue

    def fill(self, new: list[NewBatch], now: float) -> None:
        """Give buffers to the batches of a step that the head has made, and queue them."""
        self._open_epoch_with(new[0][0])
        for batch, table in new:
            buffer = Buffer(batch, index=-1, queued_at=now)
            self._out.append(Fill(batch.ring.unplaced, buffer, table))
            self._buffers.held.add(buffer)
            self.queues[0].lanes[batch.lane].append(buffer)

    def expects(self, host: str, batch: Batch) -> bool:
        if batch.stage == 0 or batch.stage not in self.queues:
            return False
        # Safeguard: rows come from the host before
        return self.member.ring.stages[batch.stage - 1].host == host

    def enqueue(self, buffer: Buffer, now: float) -> None:
        batch = buffer.batch
        queue = self.queues[batch.stage]
        self._open_epoch_with(batch)
        if not self.in_epoch(batch):
            self._buffers.release(buffer)
        elif batch.number == queue.expected[batch.lane] and queue.stage.loaded:
            queue.add(buffer, now)
            # The rest of a step from another host may be long in coming.
            if not batch.follows or batch.stage - 1 not in self.queues:
                self.slots[batch.stage].dispatch(now)
        else:
            self._buffers.release(buffer)
            self.lose(f"stage {batch.stage} missed a batch", now)

    def rows_are_whole(self, buffer: Buffer, now: float) -> None:
        queue = self.queues.get(buffer.batch.stage)
        if queue and queue.handed_back:
            self.slots[buffer.batch.stage].dispatch(now)

    def dispatch(self, now: float) -> None:
        for slot in self.slots.values():
            slot.dispatch(now)

    # Out of a stage

    def step_answered(
        self, stage: Supervisor, step: Step, answer: Done | NearlyDone | NotStarted, now: float
    ) -> None:
        if isinstance(answer, NearlyDone) and step.background:
            step.is_ending = True
        elif isinstance(answer, NearlyDone):
            stage.happen(Event.NEARLY_DONE)
            self._nearly_done(stage, step, answer.flag, now)
        else:
            if step.background:
                stage.end_background()
            else:
                stage.happen(Event.DONE if isinstance(answer, Done) else Event.NOT_STARTED)
                stage.steps.popleft()
            if isinstance(answer, Done) and step.is_prefill:
                self.slots[stage.index].prefill_ran_at = now
            if isinstance(answer, Done) and not answer.paused:
                self._done(stage, step, answer, now)
            else:
                self._put_back(step, is_paused=step.resumes or isinstance(answer, Done))
        self.slots[stage.index].dispatch(now)

    def _put_back(self, step: Step, is_paused: bool) -> None:
        first = step.buffers[0].batch
        if not self.in_epoch(first):
            self._buffers.release(*step.buffers)
        elif is_paused:
            self.queues[first.stage].paused = step.buffers
        elif step.background:
            self.queues[first.stage].lanes[first.lane].extendleft(reversed(step.buffers))
        else:
            self.queues[first.stage].handed_back = step.buffers

    def _nearly_done(self, stage: Supervisor, step: Step, flag: int, now: float) -> None:
        step.flag = flag
        step.freed_at = now
        first = step.buffers[0].batch
        is_last = first.stage + 1 == len(self.member.ring.stages)
        if first.lane is Lane.DECODE and not is_last and self.in_epoch(first):
            step.passed_on = True
            for buffer in step.buffers:
                buffer.flag = flag
            self._pass_on(step, now)

    def _done(self, stage: Supervisor, step: Step, done: Done, now: float) -> None:
        step.freed_at = step.freed_at or now
        stage.time_step(step, done)
        if step.passed_on:
            for buffer in step.buffers:
                self._buffers.written(buffer, step.flag)
            self.rows_are_whole(step.buffers[0], now)
            return
        for buffer in step.buffers:
            buffer.flag = 0  # The stage has run them, so their earlier writer had finished.
        first = step.buffers[0].batch
        if not self.in_epoch(first):
            self._buffers.release(*step.buffers)
        elif first.stage + 1 < len(self.member.ring.stages):
            self._pass_on(step, now)
        else:
            self._return(step, done, now)

    def _pass_on(self, step: Step, now: float) -> None:
        index = step.buffers[0].batch.stage + 1
        follows = len(step.buffers)
        for buffer in step.buffers:
            follows -= 1
            buffer.batch = replace(buffer.batch, stage=index, follows=follows, due_s=step.lead_s)
            if index in self.queues:
                self.enqueue(buffer, now)
            else:
                self._links.send(self.member.ring.stages[index].host, buffer)

    # Back to the head

    def _return(self, step: Step, done: Done, now: float) -> None:
        member = self.member
        batches = [buffer.batch for buffer in step.buffers]
        self._buffers.release(*step.buffers)
        pairs = zip(batches, done.tokens, strict=True)
        results = [(batch.lane, batch.number, tokens) for batch, tokens in pairs]
        if member.returns_to:
            tables = member.head.tables_to_relay(batches) if member.head else ()
            returned = Returned(member.id, self.epoch, results, tables)
            self._out.append(ToPeer(member.returns_to, returned))
        else:
            self.receive_returned(Returned(member.id, self.epoch, results), now)

    def receive_returned(self, returned: Returned, now: float) -> None:
        member = self.member
        if member.head:
            member.head.returned(returned, now)
            self.slots[0].dispatch(now)
        elif member.relays and self.in_epoch(returned):
            self._out.append(RecordReturned(member.id.unplaced, member.ring, returned.tables))
            self._out.append(ToPeer(member.ring.head, replace(returned, tables=())))

    # Blocks that move between the stages' devices and the host's memory

    def take_transfer(self, transfer: Transfer, now: float) -> None:
        if self.in_epoch(transfer):
            self.transfers.take(transfer, [queue.stage for queue in self.queues.values()], now)

    def receive_transfer(self, transfer: Transfer, now: float) -> None:
        if self.member.head:
            self.transfers.returned(transfer, now)
        else:
            self.take_transfer(transfer, now)

    def check_invariants(self) -> None:
        for index, queue in self.queues.items():
            for buffer in queue.waiting:
                assert self.in_epoch(buffer.batch), "a batch waits outside its epoch"
                assert buffer.batch.stage == index, "a batch waits for another stage"

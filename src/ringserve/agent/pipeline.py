"""The way of one ring's batches through this host: from a queue to a stage, and on.

- A batch runs only in an open epoch, and only if it is the next of its lane. Any loss closes the
  epoch, so no stage can run a row whose predecessor was lost.
- A lost batch and a lost KV cache are counted apart, so a broken link costs the ring no cache.
- A decode batch is passed on as soon as its step is nearly done, with the step's ready flag, so
  the next stage or host wakes before the rows come. Prefill is in no such hurry.
- Every buffer has one owner, and is freed once, when nothing can write to it any more.

A pipeline lasts as long as the ring's stage processes and shared memory do, through any change of
placement. Without a membership it has no lease and no open epoch, and so runs nothing.
"""

from typing import assert_never

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.agent.buffer import Buffer
from ringserve.agent.instructions import (
    Fill,
    Free,
    Instruction,
    Log,
    RecordReturned,
    SetLease,
    ToPeer,
    VoidFlag,
)
from ringserve.agent.lease import Lease
from ringserve.agent.link import Links
from ringserve.agent.membership import Connection, Membership
from ringserve.agent.slot import NewBatches, StageQueue
from ringserve.agent.supervisor import KILLED, Event, Step
from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.ring import Alarm, Batch, Heartbeat, Lane, Returned, StageCost
from ringserve.stage.messages import Done, Failed, Held, NearlyDone, NotStarted, Ready, StageMessage


class Pipeline:
    def __init__(
        self,
        ring: RingId,
        row_bytes: int,
        incarnation: int,
        links: Links,
        connections_up: set[Connection],
        out: list[Instruction],
    ) -> None:
        self.ring = ring
        """Without a placement."""
        self.member: Membership | None = None
        self.queues: dict[int, StageQueue] = {}
        """One for each stage process, also while it retires."""
        self.buffers: set[Buffer] = set()
        """All that are not free."""
        self._placed: dict[int, StageQueue] = {}
        """The stages that the membership's placement puts on this host."""
        self._row_bytes = row_bytes
        self._incarnation = incarnation
        self._links = links
        self._connections_up = connections_up
        self._out = out
        self._epoch = 0
        self._epoch_open = False
        self._heads_seen: set[int] = set()
        self._flight_losses = 0
        self._cache_losses = 0

    # Membership

    def join(self, member: Membership, indexes: list[int]) -> None:
        self.member = member
        self._placed = {index: self.queues[index] for index in indexes}
        for index, queue in self._placed.items():
            queue.lease = member.lease
            queue.head = None if index else member.head

    def leave(self, member: Membership) -> None:
        # Safeguard: a retired ring's lease is cancelled
        self._out.append(SetLease(member.id, 0))
        # Safeguard: a placement's epoch ends with it
        self._end_epoch()
        for queue in self._placed.values():
            queue.lease = Lease()
            queue.head = None
        self.member = None
        self._placed = {}

    def inspect(self, heartbeat: Heartbeat) -> Heartbeat | None:
        """Add this host's condition to a heartbeat."""
        stages = [queue.stage for queue in self._placed.values()]
        # Safeguard: a hung stage withholds heartbeats
        if self.member is None or any(stage.overdue_s for stage in stages):
            return None
        linked = self.member.connections <= self._connections_up
        busy = any(queue.stage.steps or queue.waiting for queue in self._placed.values())
        costs = b"".join(self._cost(self.member, index).pack() for index in self._placed)
        return replace(
            heartbeat,
            # Safeguard: a heartbeat says what is down
            ready=heartbeat.ready and linked and all(stage.loaded for stage in stages),
            busy=heartbeat.busy or busy,
            flight_fingerprint=self._mix(heartbeat.flight_fingerprint, self._flight_losses),
            cache_fingerprint=self._mix(heartbeat.cache_fingerprint, self._cache_losses),
            # Safeguard: a heartbeat gathers the highest epoch
            highest_epoch=max(heartbeat.highest_epoch, self._epoch),
            blocks=min(heartbeat.blocks, *(stage.blocks for stage in stages)),
            costs=heartbeat.costs + costs,
        )

    def _mix(self, fingerprint: int, losses: int) -> int:
        # Safeguard: a restart changes the heartbeats' fingerprints
        return xxh3_64_intdigest(b"%d %d" % (self._incarnation, losses), fingerprint)

    def _cost(self, member: Membership, index: int) -> StageCost:
        cost = self._placed[index].stage.cost
        link = (0.0, 0.0)
        if index + 1 < len(member.ring.stages) and index + 1 not in self._placed:
            link = self._links.cost(member.ring.stages[index + 1].host, self._row_bytes)
        return StageCost(index, cost.fixed_s, cost.row_s, cost.handover_s, *link)

    # Epochs

    def connection_changed(self, connection: Connection, was_up: bool, now: float) -> None:
        # Safeguard: a broken link to the head closes the epoch
        if self.member is None or connection not in self.member.connections:
            return
        # A link that replaces a live one has lost whatever the old one still carried.
        # Safeguard: a broken link closes the epoch
        # Safeguard: a replaced link closes the epoch
        if was_up:
            self.lose(f"the link with {connection[1]} broke", now)
        if connection in self._connections_up and not self._epoch_open:
            # The head answers any alarm with a heartbeat, and so need not wait for its next tick.
            self.member.receive_alarm(Alarm(self.member.id, self._epoch), now)

    def lose(self, why: str, now: float, cache: bool = False) -> None:
        """A batch, or a KV cache too, may have been lost here, so no more of the epoch may run."""
        # Safeguard: a loss changes the heartbeats' flight fingerprint
        self._flight_losses += 1
        # Safeguard: a lost cache changes the heartbeats' cache fingerprint
        self._cache_losses += cache
        if self.member is None or not (self._epoch_open or cache):
            return
        if self._epoch_open:
            self._out.append(Log(self.member.id, f"closed the epoch: {why}"))
            self._end_epoch()
        # Safeguard: a loss raises an alarm
        self.member.receive_alarm(Alarm(self.member.id, self._epoch, cache), now)

    def _end_epoch(self) -> None:
        self._epoch_open = False
        if self.member:
            self._links.drop(self.member.id)
        for queue in self._placed.values():
            # Safeguard: waiting batches go with a closed epoch
            self._release_all(queue.waiting)
            queue.handed_back = []
            for lane in Lane:
                queue.lanes[lane].clear()
                queue.expected[lane] = 0

    def _open_epoch_with(self, batch: Batch) -> None:
        # Safeguard: only a probe opens an epoch
        # Safeguard: an epoch opens once
        if not (batch.epoch > self._epoch and batch.opens_epoch):
            return
        # Safeguard: waiting batches go when an epoch opens
        self._end_epoch()
        head = batch.epoch & 0xFFFF_FFFF
        # Safeguard: a head that comes back after a rival finds its cache lost
        if head in self._heads_seen and head != self._epoch & 0xFFFF_FFFF:
            self._cache_losses += 1
        self._heads_seen.add(head)
        self._epoch = batch.epoch
        self._epoch_open = True

    def _in_epoch(self, batch: Batch | Returned) -> bool:
        # Safeguard: a batch's epoch
        # Safeguard: a closed epoch runs nothing
        return self._epoch_open and batch.epoch == self._epoch

    # Buffers

    def release(self, buffer: Buffer) -> None:
        buffer.released = True
        # Safeguard: a buffer outlasts the stage that may still write to it
        if buffer in self.buffers and (not buffer.flag or buffer.void):
            self.buffers.remove(buffer)
            self._out.append(Free(self.ring, buffer))

    def _release_all(self, buffers: list[Buffer]) -> None:
        for buffer in buffers:
            self.release(buffer)

    def written(self, buffer: Buffer, flag: int, now: float) -> None:
        """The stage or link with this ready flag has set it."""
        if buffer.flag != flag:
            return  # The next stage has been through it already.
        buffer.flag = 0
        if buffer.released:
            self.release(buffer)
        elif (queue := self._placed.get(buffer.batch.stage)) and queue.handed_back:
            queue.slot.dispatch(now)

    def abandoned(self, buffer: Buffer, flag: int, now: float) -> None:
        """The stage or link with this ready flag has ended. The flag stays, to keep readers out."""
        if buffer.flag != flag:
            return
        buffer.void = True
        if buffer.released:
            self.release(buffer)
        elif self._in_epoch(buffer.batch):
            self.lose("a batch's rows never came", now)

    # Batches

    def fill(self, new: NewBatches, now: float) -> list[Buffer]:
        self._open_epoch_with(new[0][0])
        buffers = []
        for batch, table in new:
            buffers.append(Buffer(batch, index=-1, queued_at=now))
            self._out.append(Fill(self.ring, buffers[-1], table))
        self.buffers.update(buffers)
        return buffers

    def arrive(self, host: str, buffer: Buffer, now: float) -> bool:
        """Take a batch from another host, and return whether it passed the fence."""
        self.buffers.add(buffer)
        batch = buffer.batch
        member = self.member
        # Safeguard: equality, for a batch
        if member is None or not admits(member.id, batch.ring):
            self.release(buffer)
            return False
        expected_here = batch.stage in self._placed and batch.stage > 0
        # Safeguard: rows come from the host before
        if not expected_here or member.ring.stages[batch.stage - 1].host != host:
            self.release(buffer)
            return False
        self._open_epoch_with(batch)
        self._enqueue(buffer, now)
        return True

    def _enqueue(self, buffer: Buffer, now: float) -> None:
        batch = buffer.batch
        queue = self._placed[batch.stage]
        if not self._in_epoch(batch):
            self.release(buffer)
        # Safeguard: no batch is skipped
        # Safeguard: no batch is repeated
        # Safeguard: no batch waits for a restarted stage
        elif batch.number == queue.expected[batch.lane] and queue.stage.loaded:
            queue.expected[batch.lane] += 1
            queue.lanes[batch.lane].append(buffer)
            buffer.queued_at = now
            if not batch.follows:
                queue.slot.dispatch(now)
        else:
            self.release(buffer)
            self.lose(f"stage {batch.stage} missed a batch", now)

    def _pass_on(self, member: Membership, queue: StageQueue, step: Step, now: float) -> None:
        index = queue.stage.index + 1
        follows = len(step.buffers)
        for buffer in step.buffers:
            follows -= 1
            hint = queue.slot.policy.next_hint(queue, buffer.batch, now)
            buffer.batch = replace(buffer.batch, stage=index, follows=follows, hint=hint)
            if index in self._placed:
                self._enqueue(buffer, now)
            else:
                self._links.send(member.ring.stages[index].host, buffer)

    def _return(self, member: Membership, step: Step, done: Done, now: float) -> None:
        batches = [buffer.batch for buffer in step.buffers]
        self._release_all(step.buffers)
        pairs = zip(batches, done.tokens, strict=True)
        results = [(batch.lane, batch.number, tokens) for batch, tokens in pairs]
        # Safeguard: results that end on the head's host go by way of the second recorder
        if member.returns_to:
            tables = member.head.tables_to_relay(batches) if member.head else ()
            returned = Returned(member.id, self._epoch, results, tables)
            self._out.append(ToPeer(member.returns_to, returned))
        else:
            self.receive_returned(member, Returned(member.id, self._epoch, results), now)

    def receive_returned(self, member: Membership, returned: Returned, now: float) -> None:
        if member.head:
            member.head.returned(returned, now)
            self._placed[0].slot.dispatch(now)
        # Safeguard: the second recorder records only its own epoch
        elif member.relays and self._in_epoch(returned):
            # Safeguard: the second recorder records
            self._out.append(RecordReturned(self.ring, returned.tables))
            self._out.append(ToPeer(member.ring.head, replace(returned, tables=())))

    # Stages

    def dispatch(self, now: float) -> None:
        for queue in self.queues.values():
            queue.slot.dispatch(now)

    def tick(self, elapsed_s: float, now: float) -> None:
        for queue in self.queues.values():
            if hang := queue.stage.tick(elapsed_s, queue.lease.holds(now)):
                self._kill(queue, Failed(hang), now)
            queue.stage.start_if_due(now)

    def stage_said(self, index: int, message: StageMessage, now: float) -> None:
        queue = self.queues[index]
        stage = queue.stage
        if stage.state in KILLED:
            return
        match message:
            case Done():
                stage.happen(Event.DONE)
                self._done(queue, stage.steps.popleft(), message, now)
            case NearlyDone():
                stage.happen(Event.NEARLY_DONE)
                self._nearly_done(queue, stage.steps[0], message.flag, now)
            case Ready():
                stage.has_loaded()
            case Held():
                stage.happen(Event.HELD)
            case NotStarted():
                stage.happen(Event.NOT_STARTED)
                buffers = stage.steps.popleft().buffers
                # Safeguard: a step that was handed back runs again
                # Safeguard: a closed epoch's unstarted step is dropped
                if self._in_epoch(buffers[0].batch):
                    queue.handed_back = buffers
                else:
                    self._release_all(buffers)
            case Failed():
                # Safeguard: a stage that refuses a step is killed
                self._kill(queue, message, now)
            case _:
                assert_never(message)
        queue.slot.dispatch(now)

    def _nearly_done(self, queue: StageQueue, step: Step, flag: int, now: float) -> None:
        step.flag = flag
        step.freed_at = now
        first = step.buffers[0].batch
        member = self.member
        if member is None or not self._in_epoch(first):
            return
        if first.lane is Lane.DECODE and first.stage + 1 < len(member.ring.stages):
            step.passed_on = True
            for buffer in step.buffers:
                # Safeguard: a batch that is passed on early keeps its ready flag
                buffer.flag = flag
            self._pass_on(member, queue, step, now)

    def _done(self, queue: StageQueue, step: Step, done: Done, now: float) -> None:
        step.freed_at = step.freed_at or now
        queue.stage.time_step(step, done.seconds)
        if step.passed_on:
            for buffer in step.buffers:
                self.written(buffer, step.flag, now)
            return
        for buffer in step.buffers:
            buffer.flag = 0  # The stage has run them, so their earlier writer had finished.
        member = self.member
        # Safeguard: a closed epoch's output goes no further
        if member is None or not self._in_epoch(step.buffers[0].batch):
            self._release_all(step.buffers)
        elif queue.stage.index + 1 < len(member.ring.stages):
            self._pass_on(member, queue, step, now)
        else:
            self._return(member, step, done, now)

    def _kill(self, queue: StageQueue, failure: Failed, now: float) -> None:
        queue.stage.fault(failure.error, failure.bad_model)
        if queue.stage.index in self._placed:
            self.lose(f"stage {queue.stage.index} failed", now, cache=True)

    def stage_exited(self, index: int, now: float) -> None:
        stage = self.queues[index].stage
        stage.exited(now)
        self._out.append(Log(stage.ring_id, f"a stage ended: {stage.error}", index))
        if index in self._placed:
            # Safeguard: a stage's end closes the epoch
            self.lose(f"stage {index} ended", now, cache=True)
        while stage.steps:
            step = stage.steps.popleft()
            if step.flag:
                self._out.append(VoidFlag(step.flag))
            for buffer in step.buffers:
                if step.passed_on:
                    self.abandoned(buffer, step.flag, now)
                else:
                    self.release(buffer)

    def check_invariants(self) -> None:
        assert self.member or not self._epoch_open, "an epoch is open outside a placement"
        owned = []
        for index, queue in self.queues.items():
            queue.stage.check_invariants()
            for buffer in queue.waiting:
                assert self._in_epoch(buffer.batch), "a batch waits outside its epoch"
                assert buffer.batch.stage == index, "a batch waits for another stage"
            owned += queue.waiting
            for step in queue.stage.steps:
                owned += () if step.passed_on else step.buffers
        assert len(set(owned)) == len(owned), "a buffer has two owners"
        assert all(each in self.buffers and not each.released for each in owned), "use after free"
        assert all(each.flag for each in self.buffers if each.released), "a buffer was never freed"

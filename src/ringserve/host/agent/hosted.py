"""All that this host has of one ring of one generation: stage processes, buffers and placements.

- Processes and shared memory outlive a placement, so replacing another host reloads nothing here.
- A stage's end closes the epoch of every placement that uses it. What is left of its KV cache is
  for the next epoch's survey to find.
- While an old placement drains, it shares its stages' KV caches with the new one. The old head says
  on its heartbeats which blocks it keeps, and this host tells the new head, so that no block has
  two users. Once the new placement has opened an epoch here, the old one can open no other.
- A step owns its blocks and seats until its stage answers, even if its epoch has closed or its
  placement has left. Later steps can overtake it, so no head is given anything meanwhile.
"""

from dataclasses import dataclass, field
from functools import reduce

from msgspec import UNSET
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.head import survey
from ringserve.head.handover import count_blocks
from ringserve.host.agent.buffer import Buffer, Buffers
from ringserve.host.agent.instructions import Free, Instruction, Log, SetLease, VoidFlag
from ringserve.host.agent.link import Links
from ringserve.host.agent.membership import Connection, Membership
from ringserve.host.agent.pipeline import Pipeline, Shared
from ringserve.host.agent.queue import StageQueue
from ringserve.host.agent.slot import DeviceSlot
from ringserve.host.agent.supervisor import Event, State, Step, Supervisor
from ringserve.host.health.usual import Usual
from ringserve.host.memory.device import Device, Usable
from ringserve.host.memory.tiers import Holding, HostMemory, grant
from ringserve.host.mirror.feed import Feeds, Standby
from ringserve.host.stage.messages import Failed, Held, Moved, Ready, Resized
from ringserve.protocol.control import Load, StageStatus
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.ring import CacheSize, Heartbeat, StageCost
from ringserve.protocol.tier import Labels

LEFT_BEHIND_S = 1.0
"""A draining placement is given up once the newest has had a lease for this long without it."""


@dataclass
class Host:
    """What all the rings of one agent share."""

    name: str
    incarnation: int
    links: Links
    out: list[Instruction]
    slots: dict[tuple[str, int], DeviceSlot] = field(default_factory=dict)
    connections_up: set[Connection] = field(default_factory=set)
    joins: int = 0
    pasts: dict[tuple[str, int], tuple[object, Usual]] = field(default_factory=dict)
    """For each device slot that it has had: the work of the last stage, and what that cost."""
    usable: Usable = lambda stage: None
    memory: HostMemory = field(default_factory=HostMemory)

    @property
    def tiers(self) -> list[Holding]:
        return [stage.tier for slot in self.slots.values() for stage in slot.stages]

    def divide_memory(self) -> None:
        """An earlier agent's stages hold an unknown amount, until each has said how much."""
        stages = (stage for slot in self.slots.values() for stage in slot.stages)
        grant(self.tiers, self.memory, may_grow=all(e.memory.blocks is not None for e in stages))

    def usual(self, load: Load, ring: Ring, index: int) -> Usual:
        """Other weights of the same shape and settings cost the same, so a past outlasts them."""
        work = (
            replace(load.pin.bare, digests={}, date=UNSET),
            load.plan.settings,
            ring.stages[index],
        )
        before, past = self.pasts.get((written_name(ring.name), index), (None, Usual()))
        usual = Usual(past.least, past.age_s) if before == work else Usual()
        self.pasts[written_name(ring.name), index] = work, usual
        return usual


class HostedRing:
    def __init__(self, host: Host, ring: RingId, row_bytes: int) -> None:
        self.id = ring
        """Without a placement."""
        self.stages: dict[int, Supervisor] = {}
        self.pipelines: dict[int, Pipeline] = {}
        """For each placement of which this host is a member."""
        self.buffers = Buffers(lambda buffer: host.out.append(Free(ring, buffer)))
        self._shared = Shared(self.buffers)
        self.standbys: tuple[Standby, ...] = ()
        """Where the ring's mirrors are."""
        self.mirrors = Feeds(ring, host.incarnation, host.out)
        self._host = host
        self.row_bytes = row_bytes

    # Stage processes

    def supervise(self, load: Load, ring: Ring, index: int) -> None:
        ring_id = load.ring_id(ring.name)
        if index in self.stages:
            self.stages[index].assign(ring_id, load, ring)
            return
        out = self._host.out
        usual = self._host.usual(load, ring, index)
        new = DeviceSlot(index, out, Device(self._host.usable))
        slot = self._host.slots.setdefault((written_name(ring.name), index), new)
        stage = self.stages[index] = Supervisor(ring_id, load, ring, index, out, usual, slot.device)
        slot.stages.append(stage)
        slot.device.allocations.append(stage.memory)
        out.append(Log(ring_id, "starting a stage", index))

    def retire(self, index: int) -> None:
        self.stages[index].retire()
        self._forget_if_gone(index)

    def _forget_if_gone(self, index: int) -> None:
        if self.stages[index].state is State.GONE:
            slot = self._slot(index)
            slot.device.allocations.remove(self.stages[index].memory)
            slot.stages.remove(self.stages.pop(index))
            if not slot.stages:
                del self._host.slots[written_name(self.id.ring), index]

    def _slot(self, index: int) -> DeviceSlot:
        return self._host.slots[written_name(self.id.ring), index]

    def _users(self, index: int) -> list[Pipeline]:
        return [each for each in self.pipelines.values() if index in each.queues]

    def _queues(self, index: int) -> list[StageQueue]:
        return [each.queues[index] for each in self._users(index)]

    def _leased(self, index: int, now: float) -> bool:
        return any(queue.lease.holds(now) for queue in self._queues(index))

    def tick(self, elapsed_s: float, now: float) -> None:
        for index, stage in self.stages.items():
            if hang := stage.tick(elapsed_s, self._leased(index, now)):
                self.stage_said(index, Failed(hang), now)
            stage.start_if_due(now)
            stage.memory.tick(elapsed_s)
            hung_s = stage.load.plan.limits.hung_s
            if stage.loaded and self._slot(index).device.must_forfeit(stage.memory, hung_s):
                self._lose_stage(index, "gave its cache to another generation", now)
                stage.empty_cache()
            if stage.loaded and not self._leased(index, now):
                stage.trim_tier()
        self._aim_mirror()
        self._give_up_lapsed(elapsed_s, now)

    def _give_up_lapsed(self, elapsed_s: float, now: float) -> None:
        """A draining head may be gone, and would then keep its blocks from the new one for ever.

        A pause of a host that both placements use takes both leases, and costs neither anything.
        """
        newest = self.pipelines.get(self._shared.newest_served)
        goes_on = newest is not None and newest.member.lease.holds(now)
        for placement, pipeline in self.pipelines.items():
            has_lapsed = not pipeline.member.lease.holds(now)
            is_behind = goes_on and has_lapsed and placement < self._shared.newest_served
            pipeline.behind_s = pipeline.behind_s + elapsed_s if is_behind else 0
            if pipeline.behind_s >= LEFT_BEHIND_S:
                pipeline.lose("its lease lapsed while it drained", now)

    def stage_said(
        self, index: int, message: Ready | Held | Resized | Moved | Failed, now: float
    ) -> None:
        stage = self.stages[index]
        if isinstance(message, Ready):
            stage.has_loaded(message)
            self._host.divide_memory()
            for pipeline in self._users(index):
                pipeline.mended(now)
        elif isinstance(message, Resized):
            stage.has_resized()
            self._slot(index).start_stages(now)
        elif isinstance(message, Moved):
            stage.has_moved(message)
            for pipeline in self._users(index):
                pipeline.transfers.advance(now)
        elif isinstance(message, Held):
            stage.happen(Event.HELD)
        else:
            step = stage.fatal_step(message)
            stage.fault(message.error, message.bad_model, on_rows=step is not None)
            self._lose_stage(index, "failed", now)
            for pipeline in self._users(index):
                if step and step.owner is pipeline:
                    pipeline.crashed_in(step, now)
        self._slot(index).dispatch(now)

    def weights_damaged(self, finder: Supervisor, now: float) -> None:
        """Restart any stage here that shares them. It may not have read the damaged part yet."""
        stage = self.stages.get(finder.index)
        is_beside = stage and stage is not finder and finder in self._slot(finder.index).stages
        if stage and is_beside and stage.memory.copy == finder.memory.copy:
            stage.lose_weights()
            self._lose_stage(stage.index, "shared damaged weights", now)

    def stage_exited(self, index: int, now: float) -> None:
        stage = self.stages[index]
        stage.exited(now)
        self._host.out.append(Log(stage.ring_id, f"a stage ended: {stage.error}", index))
        self._lose_stage(index, "ended", now)
        while stage.background:
            self.buffers.release(*stage.end_background().buffers)
        while stage.steps:
            step = stage.steps.popleft()
            if step.flag:
                self._host.out.append(VoidFlag(step.flag))
            for buffer in step.buffers:
                if step.passed_on:
                    self.buffers.abandoned(buffer, step.flag)
                else:
                    self.buffers.release(buffer)
        self._slot(index).dispatch(now)
        self._forget_if_gone(index)

    def _aim_mirror(self) -> None:
        loaded = tuple(index for index, stage in self.stages.items() if stage.loaded)
        self.mirrors.aim(self.standbys, loaded)

    def _lose_stage(self, index: int, how: str, now: float) -> None:
        self._aim_mirror()  # The copier must let go of memory that the stage may not get back.
        for pipeline in self._users(index):
            pipeline.lose(f"stage {index} {how}", now)

    def stamps(self, index: int) -> survey.Stamps:
        stage = self.stages[index]
        return stage.seals.stamps if stage.loaded else survey.NO_STAMPS

    def labels(self) -> Labels:
        return self.stages[0].tier.labels()

    def status(self, now: float) -> list[StageStatus]:
        statuses = []
        for index, stage in self.stages.items():
            rows = sum(each.batch.rows for queue in self._queues(index) for each in queue.waiting)
            statuses.append(stage.status(rows, self._leased(index, now)))
        return statuses

    # Placements

    def join(self, load: Load, ring: Ring) -> Pipeline:
        host = self._host
        member = Membership(host.name, host.incarnation, load, ring, self, host.out)
        host.joins += 1
        pipeline = Pipeline(member, self._shared, host.joins, host.links, host.out)
        for index, stage in enumerate(ring.stages):
            if stage.host == host.name:
                pipeline.queues[index] = StageQueue(self.stages[index], pipeline)
                pipeline.slots[index] = self._slot(index)
                self._slot(index).queues.append(pipeline.queues[index])
        self.pipelines[member.id.placement] = pipeline
        return pipeline

    def leave(self, ring: RingId) -> None:
        pipeline = self.pipelines.pop(ring.placement)
        if ring.placement == self._shared.newest_served:
            self._shared.newest_served = 0  # A recovery may put an earlier one back in force.
        pipeline.end_epoch()
        for index, queue in pipeline.queues.items():
            pipeline.slots[index].queues.remove(queue)
        pipeline.queues.clear()  # They refer back to it, and a cycle waits for a rare collection.
        # Safeguard: a retired ring's lease is cancelled
        self._host.out.append(SetLease(ring, 0))
        self.publish_lease()

    def publish_lease(self) -> None:
        """Stages see the longest lease. No step is handed to them without its placement's own."""
        members = (pipeline.member for pipeline in self.pipelines.values())
        if member := max(members, key=lambda member: member.lease.until, default=None):
            self._host.out.append(SetLease(member.id, member.lease.until))

    def connection_changed(self, connection: Connection, was_up: bool, now: float) -> None:
        for pipeline in self.pipelines.values():
            member = pipeline.member
            if connection not in member.connections:
                continue
            # A link that replaces a live one has lost whatever the old one still carried.
            if was_up:
                pipeline.lose(f"the link with {connection[1]} broke", now)
            if connection in self._host.connections_up:
                pipeline.mended(now)

    # Heartbeats

    def inspect(self, heartbeat: Heartbeat, now: float) -> Heartbeat | None:
        """Add this host's condition to a heartbeat, or withhold it."""
        pipeline = self.pipelines[heartbeat.ring.placement]
        pipeline.keeps, pipeline.claims = heartbeat.keeps, heartbeat.claims
        if heartbeat.keeps and heartbeat.keeps[0] != pipeline.epoch and pipeline.epoch_open:
            pipeline.lose("its head has given it up", now)
        queues = pipeline.queues.values()
        stages = [queue.stage for queue in queues]
        if any(stage.overdue_s for stage in stages):
            return None
        is_surveyed = heartbeat.keeps or (heartbeat.size and heartbeat.size.number)
        # A head whose heartbeats never get back to it hears of no quota, so it lends nothing.
        gets_round, pipeline.returned = heartbeat.after != pipeline.returned, heartbeat.after
        if pipeline.epoch_open and is_surveyed and gets_round:
            for stage in stages:
                stage.memory.down_s = 0
        linked = pipeline.member.connections <= self._host.connections_up
        steps = (step for stage in stages for step in stage.all_steps)
        busy = any(step.owner is pipeline for step in steps) or any(each.waiting for each in queues)
        costs = b"".join(self._cost(pipeline, stage).pack() for stage in stages)
        head = pipeline.member.ring.head
        strangers = (slot.has_strangers(head, now) for slot in pipeline.slots.values())
        return replace(
            self._between_placements(heartbeat, pipeline),
            ready=heartbeat.ready and linked and all(stage.loaded for stage in stages),
            busy=heartbeat.busy or busy,
            flight_fingerprint=self._mix(heartbeat.flight_fingerprint, pipeline.flight_losses),
            copies=heartbeat.copies and self.mirrors.take(heartbeat.copies),
            survey=self._surveyed(heartbeat.survey, pipeline),
            highest_epoch=max(heartbeat.highest_epoch, pipeline.epoch),
            blocks=min(heartbeat.blocks, *(stage.blocks for stage in stages)),
            costs=heartbeat.costs + costs,
            size=self._sized(heartbeat.size, pipeline),
            tier=reduce(lambda room, each: each.tier.add_to(room), stages, heartbeat.tier),
            taken=self._taken(heartbeat, pipeline),
            has_strangers=heartbeat.has_strangers or any(strangers),
        )

    def _sized(self, size: CacheSize | None, pipeline: Pipeline) -> CacheSize | None:
        if size is None or not (pipeline.epoch_open and pipeline.epoch == size.epoch):
            return size and replace(size, followed=False)
        for queue in pipeline.queues.values():
            size = queue.stage.follow(pipeline.member.id.placement, size)
        return size

    def _surveyed(self, marks: bytes | None, pipeline: Pipeline) -> bytes | None:
        for index in pipeline.queues:
            if marks:
                marks = survey.narrow(marks, self.stamps(index))
        return marks

    def _mix(self, fingerprint: int, losses: int) -> int:
        history = b"%d %d" % (self._host.incarnation, losses)
        return xxh3_64_intdigest(history, fingerprint)

    def _cost(self, pipeline: Pipeline, stage: Supervisor) -> StageCost:
        following = pipeline.member.ring.stages[stage.index + 1 : stage.index + 2]
        link = (0.0, 0.0)
        if following and following[0].host != self._host.name:
            link = self._host.links.cost(following[0].host, self.row_bytes)
        return stage.cost.reported(stage.index, *link)

    def _between_placements(self, heartbeat: Heartbeat, pipeline: Pipeline) -> Heartbeat:
        """Heads that share this host's stages may have no other way to hear of each other."""
        earlier = [
            each
            for placement, each in self.pipelines.items()
            if placement < heartbeat.ring.placement and each.epoch_open
        ]
        if heartbeat.leaves is not None:
            kept = {each: count_blocks(each.keeps[1]) for each in earlier if each.keeps}
            if (excess := sum(kept.values()) - heartbeat.leaves) > 0:
                for each, blocks in kept.items():
                    each.may_keep = max(0, blocks - excess)
        claims = tuple(claim for each in earlier for claim in each.claims)
        may_keep = heartbeat.may_keep if pipeline.may_keep is None else pipeline.may_keep
        pipeline.may_keep = None
        return replace(heartbeat, drainers=heartbeat.drainers or claims, may_keep=may_keep)

    def _taken(self, heartbeat: Heartbeat, pipeline: Pipeline) -> bytes | None:
        steps = (step for stage in self.stages.values() for step in stage.all_steps)
        others = (step for step in steps if step.owner is not pipeline)
        if heartbeat.taken is None or not all(map(self._is_kept, others)):
            return None
        union = int.from_bytes(heartbeat.taken, "little")
        for placement, earlier in self.pipelines.items():
            if placement < heartbeat.ring.placement and earlier.epoch_open:
                if earlier.keeps is None or earlier.keeps[0] != earlier.epoch:
                    return None
                union |= int.from_bytes(earlier.keeps[1], "little")
        return union.to_bytes((union.bit_length() + 7) // 8, "little")

    def _is_kept(self, step: Step) -> bool:
        """Whether the head that made a step still answers for its blocks and seats."""
        batch = step.buffers[0].batch
        owner = self.pipelines.get(batch.ring.placement)
        return owner is step.owner and owner.in_epoch(batch)

    def check_invariants(self) -> None:
        assert self.stages, "a ring with no stage is still hosted"
        owned: list[Buffer] = []
        for index, stage in self.stages.items():
            stage.check_invariants()
            owned += (each for queue in self._queues(index) for each in queue.waiting)
            steps = (step for step in stage.all_steps if not step.passed_on)
            owned += (each for step in steps for each in step.buffers)
        for pipeline in self.pipelines.values():
            pipeline.check_invariants()
        held = self.buffers.held
        assert len(set(owned)) == len(owned), "a buffer has two owners"
        assert all(each in held and not each.released for each in owned), "a free buffer is in use"
        assert all(each.flag for each in held if each.released), "a buffer was never freed"

"""An agent's shell, with its stages and its shared memory."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import assert_never

from msgspec.structs import replace

from ringserve.backends.interface import DAMAGED_WEIGHTS
from ringserve.backends.registry import backend_named
from ringserve.head.handover import difference
from ringserve.host.agent import instructions as do
from ringserve.host.agent.core import TICK_S, AgentCore
from ringserve.host.agent.link import Transmit
from ringserve.host.agent.supervisor import wanted
from ringserve.host.keeper.holdings import ADOPT_S, StageId, WeightsId
from ringserve.host.memory.tiers import COUNTED_BYTES
from ringserve.host.mirror.feed import CopyBlocks, MirrorTo
from ringserve.host.stage.blocks import Blocks, cache_bytes, owner_of
from ringserve.host.stage.messages import Failed, Moved, Ready, Source, StageMessage
from ringserve.host.stage.seals import PROBE_BLOCKS
from ringserve.host.stage.tier import labels_in, tier_bytes
from ringserve.proof.simulator.data_plane import SimDataPlane, SimPool
from ringserve.proof.simulator.devices import ScribbledCache, held_bytes
from ringserve.proof.simulator.flags import Flags
from ringserve.proof.simulator.idleness import Idleness
from ringserve.proof.simulator.keeper import Keeper, Memory
from ringserve.proof.simulator.limits import Machine
from ringserve.proof.simulator.mirror import SimMirrors
from ringserve.proof.simulator.network import Dialler, End
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.stage import Employer, Stage
from ringserve.proof.simulator.weights import Files, SimCourier
from ringserve.proof.simulator.world import Args, Process
from ringserve.protocol import control
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.handshake import Hello
from ringserve.protocol.marks import Mark
from ringserve.protocol.memo import ASK_FIRST_S, Memos
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.ring import Heartbeat
from ringserve.protocol.sessions import GatewayToHead
from ringserve.protocol.usage import Delivered, Unjournaled
from ringserve.protocol.weights import Shares


@dataclass
class Disk:
    known: control.Assignment | None = None
    mark: Mark | None = None
    other_weights: bool = False
    """Every model folder holds another model's bytes."""
    files: Files | None = None
    keeper: Keeper | None = None
    """What the last agent on this disk has left running."""
    stuck: list[tuple[RingId, int]] | None = None
    """While this is a list, stages outlive SIGKILL, and are noted here."""


class Agent(Process):
    def __init__(self, site: Site, name: str, machine: str, disk: Disk) -> None:
        super().__init__(site.world, machine)
        self.name = name
        self.disk = disk
        self._site = site
        self.incarnation = site.world.random.getrandbits(63)
        self.core = AgentCore(name, self.incarnation, disk.known)
        self.stages: dict[tuple[RingId, int], Stage] = {}
        self.keeper = Keeper(site.world, disk.keeper)
        self._memos = Memos(self.keeper.memo, partial(setattr, self.keeper, "memo"))
        self.core.use_kept(self.keeper.holdings.usable)
        self._memories: dict[tuple[RingId, int], tuple[StageId, Memory]] = {}
        self.listed = True
        """Whether this is the machine that the operator means by the host's name."""
        self.pools: dict[RingId, SimPool] = {}
        self._flags = Flags()
        self._data_plane = SimDataPlane(
            self, site, name, self.incarnation, self.core, self._drain, self._flags
        )
        self._mirrors = SimMirrors(site, self, name, self.core, self._blocks_of)
        disk.files = disk.files or Files(has_folders=site.world.chance(0.5))
        self._courier = SimCourier(site, self, disk.files, self._weights_changed)
        self._idleness = Idleness(site.world)
        self._leases: dict[RingId, do.SetLease] = {}
        self._gateways: dict[int, End] = {}
        self._from_stages: deque[Callable[[], None]] = deque()
        self._unstored: deque[control.Assignment] = deque()
        site.network.listeners[machine] = self, self._accept
        self._loader = Dialler(
            site.network,
            self,
            site.loaders,
            site.hello("agent", name, self.incarnation, "control"),
            on_open=self._join,
            on_message=self._from_loader,
        )
        self.every(TICK_S, self._tick)
        self.on_death[self._leave_stages] = None
        site.limits.machines.append(watched := Machine(name, machine, lambda: self.core.known))
        self.on_death[lambda silently: site.limits.machine_gone(watched)] = None

    def go_on(self, begin_usage: Callable[[float], bool]) -> None:
        self._memos.take_over(self.core.known, self.clock, begin_usage)
        self.after(ASK_FIRST_S, partial(self._go_on_alone, self.core.known))

    def _go_on_alone(self, stored: control.Assignment | None) -> None:
        if self.core.known is stored and (known := self._memos.memo.known):
            self.world.reached["agent went on from a memo"] += 1
            self._site.require_news(self.machine, known)
            self._courier.assign(self._memos.memo.shares)
            self._feed(self.core.assign, known, self.clock)

    def _leave_stages(self, silently: bool) -> None:
        """A power loss ends everything, and so may a killer. Otherwise ready stages live on."""
        survive = not silently and self.world.chance(0.8)
        self.disk.keeper = self.keeper if survive else None
        for key, stage in self.stages.items():
            self._unlist(stage)
            if survive and self._memories[key][1].process is stage:
                stage.orphan()
            else:
                stage.kill()
        self.stages.clear()
        self.keeper.agent_died()

    def leak(self) -> str:
        """What an agent with no request left still holds, if anything."""
        if any(pool.held for pool in self.pools.values()):
            return f"{self.name} still holds buffers"
        if any((each.ring, each.index) not in self.stages for each in self.keeper.holdings.kept):
            return f"{self.name} still keeps the memory of a stage that it does not run"
        for member in self.core.members:
            work = member.head.work if member.head else None
            if work and (work.sessions or work.cache.held or work.queues.streams):
                return f"the head of {member.id} still holds sessions or their cache"
        return ""

    def _tick(self) -> None:
        self._loader.look_around_if_silent(control.SILENT_S)
        self._feed(self.core.tick, self.clock)
        self._idleness.tick(self.core, self.clock)
        for stage, kept in self.keeper.holdings.kept.items():
            if (stage.ring, stage.index) in self.stages:
                kept.note.remember(self.core.rings[stage.ring].stages[stage.index].cost)
        self._read_ahead()

    def _weights_changed(self) -> None:
        self._feed(self.core.send_status, self.clock)

    def _on_disk(self, weights: WeightsId, load: control.Load) -> bool:
        layers = range(weights.layers[0], weights.layers[1] + 1)
        return self._courier.stock.folder(load.plan.model, load.pin, layers) is not None

    def _read_ahead(self) -> None:
        self.keeper.read_more(
            self, self._folder, self._on_disk, lambda: self._feed(self.core.send_status, self.clock)
        )

    def _assigned(self, known: control.Assignment) -> None:
        stages = (each for ring in self.core.rings.values() for each in ring.stages.values())
        self.keeper.holdings.assign(wanted(stages))
        self.keeper.shelf.assign(known.staging)
        self._read_ahead()

    def _join(self) -> None:
        self._loader.send(control.Join(self.machine, self.core.known, self.disk.mark))
        self._feed(self.core.send_status, self.clock)

    def _from_loader(self, message: control.LoaderToAgent) -> None:
        self._memos.heard(message, self.clock)
        if isinstance(message, control.Assignment):
            self._feed(self.core.assign, message, self.clock)
        elif isinstance(message, control.Current):
            self._feed(self.core.current, message.asked_at, self.clock)
            self.disk.mark = message.mark or self.disk.mark
        elif isinstance(message, Shares):
            self._courier.assign(message)
        elif isinstance(message, control.Hold):
            self._feed(self.core.held, message.notices, self.clock)
        else:
            error = "the weights are not the pinned ones" * self.disk.other_weights
            passes = partial(self._site.network.passes, self.machine)
            speeds = {h: control.LinkSpeed(1e9) for h in message.time if passes(message.dial[h])}
            self._loader.send(control.Verified(message.question, error, speeds=speeds))

    def _store(self) -> None:
        self.disk.known = known = self._unstored.popleft()
        self._site.confirmed[self.machine] = known
        self._feed(self.core.stored, known.sequence, "", self.clock)

    def _accept(self, end: End, greeting: tuple[Hello, str]) -> bool:
        hello, wanted = greeting[:2]
        if wanted != self.name:
            return False
        if hello.role != "gateway":
            return self._data_plane.accept(end, hello)
        number = next(self._site.numbers)
        self._gateways[number] = end
        end.on_message = partial(self._from_gateway, number, hello)
        end.on_close = partial(self._gateway_left, number)
        self._feed(self.core.gateway_joined, number, self.clock)
        return True

    def _gateway_left(self, number: int) -> None:
        self._feed(self.core.gateway_left, number)
        del self._gateways[number]

    def _from_gateway(
        self, number: int, hello: Hello, message: GatewayToHead | Delivered | Unjournaled
    ) -> None:
        if isinstance(message, Unjournaled):
            self._site.usage.serves(self, hello, message.since)
            return
        if isinstance(message, Delivered):
            self._site.usage.add(self, message.delivery)
            return
        if isinstance(message, Refused) and message.notice and message.ring.unplaced in self.pools:
            self.world.reached["agent fenced by a gateway"] += 1
        self._feed(self.core.from_gateway, number, message, self.clock)

    def _set_lease(self, order: do.SetLease) -> None:
        self._leases[order.ring.unplaced] = order
        if self.core.known and self.core.known.tombstones.covers(order.ring):
            self._site.limits.ring_closed(order.ring, self.name)

    def _folder(self, plan: Plan) -> Path:
        models = self._site.models
        return models[models.index(Path(plan.model)) - self.disk.other_weights]

    def _start_stage(self, order: do.StartStage) -> None:
        ring = order.load.ring_id(order.ring.name).unplaced
        index = order.index
        self.world.require((ring, index) not in self.stages, f"{self.name} started a stage twice")
        pool = self._data_plane.open(ring, order.load.pin.row_bytes)
        self.pools[ring] = pool

        def say(message: StageMessage) -> None:
            if isinstance(message, Ready):
                memory.process = stage
                self.keeper.holdings.ready(
                    order.stage_id, memory, layout, stage.listed.pid, order.copy
                )
            elif isinstance(message, Failed) and message.error == DAMAGED_WEIGHTS:
                self.keeper.holdings.doubt(order.stage_id, order.copy)
            elif isinstance(message, Moved):
                self._require_host_room()
            self._from_stage(lambda: self.core.stage_said(ring, index, message, self.clock))

        def hold(count: int) -> int:
            fresh = PROBE_BLOCKS + restored if self._site.sizes else order.blocks
            memory.taken.blocks = count or memory.taken.blocks or fresh
            self._require_room(order.stage_id.slot)
            return memory.taken.blocks

        def lease() -> do.SetLease:
            return self._leases.get(ring, do.SetLease(ring, 0))

        folder = self._folder(order.load.plan)
        pin = order.load.pin
        layout = backend_named(pin.backend).layout(folder, pin, order.ring.stages[index].layers)
        size, places = cache_bytes(layout, order.blocks), order.load.plan.limits.tier_blocks
        source, memory = self.keeper.take(order.stage_id, size + tier_bytes(layout, places))
        spilled = memoryview(memory.cache)[size:]
        self.core.rings[ring].stages[index].tier.labels = partial(labels_in, spilled, places)
        employer = Employer(self, order, self._flags, pool, lease, say, hold)
        restored = 0
        if memory.process:
            stage = memory.process
            self.after(ADOPT_S, lambda: self._end_if_deaf((ring, index), stage))
        else:
            blocks = Blocks(
                memoryview(memory.cache),
                layout,
                order.blocks,
                owner_of(ring, index),
                ScribbledCache,
            )
            if source is not Source.KEPT:
                most = order.blocks - order.lacks - PROBE_BLOCKS
                restored = self._mirrors.restore(ring, index, blocks, most)
            stage = Stage(self._site, employer, folder, memory.weights, blocks, spilled)
        stage.on_disk = partial(self._on_disk, order.stage_id.weights, order.load)
        stage.employ(employer, source)
        if kept := self.keeper.holdings.kept.get(order.stage_id):
            self.core.rings[ring].stages[index].recall_cost(*kept.note.cost)
        self.stages[ring, index] = stage
        self._memories[ring, index] = order.stage_id, memory
        has_twin = any(
            replace(each, pid=stage.listed.pid) == stage.listed for each in self._site.stages
        )
        if self.listed or (self._site.limits.is_joined(self.name, self.machine) and not has_twin):
            self._site.stages[stage.listed] = ring
            self._site.list_processes()
        if not self.listed:  # The loader still uses this machine, so the checker must see a move.
            self.world.after(0.001, partial(self._unlist, stage))
        self.core.stage_spawned(ring, index, stage.listed.pid, stage.blocks.seals)

    def _require_room(self, slot: tuple[str, int]) -> None:
        """A device's use rises only when a stage takes memory, so this runs each time."""
        if sizes := self._site.sizes:
            kept = ((stage, each.memory) for stage, each in self.keeper.holdings.kept.items())
            there = {
                m.taken for stage, m in (*self._memories.values(), *kept) if stage.slot == slot
            }
            held = held_bytes(there, sizes)
            self.world.reached["device shared by borrowing"] += len(there) > 1
            self.world.require(held <= sizes.device_bytes, f"{slot} of {self.name} is overfull")

    def _require_host_room(self) -> None:
        tiers = [stage.tier for stage in self.stages.values() if stage.tier]
        held = sum(each.state.held * each.size.block_bytes for each in tiers)
        self.world.reached["host memory full"] += held > 0.9 * COUNTED_BYTES
        self.world.require(held <= COUNTED_BYTES, f"the memory of {self.name} is overfull")

    def _require_owners(self, heartbeat: Heartbeat) -> None:
        """A step owns its blocks and seats until its stage answers."""
        for (ring, _), stage in self.stages.items():
            if ring == heartbeat.ring.unplaced:
                for owner, owned in stage.owned():
                    if owner.placement < heartbeat.ring.placement:
                        self.world.reached["heartbeat beside an older placement's step"] += 1
                        is_safe = heartbeat.taken is None or not difference(owned, heartbeat.taken)
                        self.world.require(is_safe, f"{stage.listed} holds a step of given blocks")

    def short_of_room(self) -> RingId | None:
        """A ring that has less than its whole cache here."""
        for member in self.core.members:
            if (
                member.head
                and (work := member.head.work)
                and work.cache.size < work.cache.whole_size
            ):
                return member.id
        memories = self._memories.values()
        return next((stage.ring for stage, m in memories if m.taken.blocks < stage.blocks), None)

    def _blocks_of(self, ring: RingId, index: int) -> Blocks | None:
        stage = self.stages.get((ring, index))
        return stage.blocks if stage else None

    def _end_if_deaf(self, key: tuple[RingId, int], stage: Stage) -> None:
        if self.stages.get(key) is stage and not stage.has_job:
            self.end_stage(key)

    def _unlist(self, stage: Stage) -> None:
        self._site.stages.pop(stage.listed, None)
        self._site.list_processes()

    def end_stage(self, key: tuple[RingId, int]) -> None:
        if stage := self.stages.pop(key, None):
            stage.kill()
            self._unlist(stage)
            self.keeper.ended(*self._memories.pop(key), stage.failed)
            self._from_stage(lambda: self.core.stage_exited(*key, self.clock))

    def _from_stage(self, event: Callable[[], None]) -> None:
        self._from_stages.append(event)
        self.after(0.0001, lambda: self._feed(self._from_stages.popleft()))

    def _feed(self, event: Callable[[*Args], None], *args: *Args) -> None:
        event(*args)
        self._drain()

    def _drain(self) -> None:
        orders = self.core.out[:]
        self.core.out.clear()
        for order in orders:
            self._carry_out(order)
        self.core.check_invariants()

    def _carry_out(self, order: do.Instruction) -> None:
        match order:
            case do.SetLease():
                self._set_lease(order)
            case do.ToPeer():
                if isinstance(order.message, Heartbeat):
                    self._require_owners(order.message)
                self._data_plane.send(order.host, order.message)
            case do.RunStep():
                if stage := self.stages.get((order.ring, order.index)):
                    stage.take(step := order.for_stage(self._flags, 0))
                    hosted = self.core.rings.get(order.ring)
                    if hosted and step.ring.placement < max(hosted.pipelines, default=0):
                        key = order.ring, order.index
                        self.after(0, partial(self._site.on_handover, self.name, key))
            case do.ResizeCache() | do.MoveBlocks():
                if stage := self.stages.get((order.ring, order.index)):
                    stage.take(order.order)
            case Transmit():
                self._data_plane.carry_out(order)
            case do.Fill(ring, buffer, table):
                buffer.index = self.pools[ring].take(buffer.batch.rows)
                self.pools[ring].write_table(buffer.index, buffer.batch.rows, table)
            case do.Free():
                self.pools[order.ring].free(order.buffer.index)
            case do.StopStep():
                order.background.stop_at(self._flags, 0)
            case do.VoidFlag():
                self.world.reached["rows that never came"] += 1
                self._flags.void(order.flag)
            case do.ToGateway():
                self._gateways[order.gateway].send(order.message)
            case do.RecordReturned():
                self._site.usage.returned(order.ring, self.name, order.tables)
            case do.WakeAt():
                self.after(order.time - self.clock + 1e-6, self._wake)
            case do.ToLoader():
                self._loader.send(
                    replace(
                        order.status,
                        staged=self.keeper.shelf.status,
                        fetching=self._courier.stock.status,
                    )
                )
            case do.Rejoin():
                self.world.reached["agent fenced by a peer"] += 1
                self._join()
            case MirrorTo() | CopyBlocks():
                self._mirrors.carry_out(order)
            case do.Store():
                self._memos.note(order.known if order.is_in_force else None)
                self._mirrors.images.follow(order.known.staging)
                self._unstored.append(order.known)
                self._assigned(order.known)
                self.after(self.world.random.choice([0.001, 0.02, 0.4]), self._store)
            case do.Connect():
                self._data_plane.connect(order.peers, order.row_peers, order.addresses)
            case do.CloseRing():
                self.pools.pop(order.ring, None)  # Its stages may never have had room to start.
                self._data_plane.close(order.ring)
            case do.StartStage():
                self._start_stage(order)
            case do.KillStage() if self.disk.stuck is not None:
                self.disk.stuck.append((order.ring, order.index))
            case do.KillStage():
                self.end_stage((order.ring, order.index))
            case do.Log():
                self.world.reached["epoch closed"] += order.text.startswith("closed")
                self.world.reached["cache forfeited"] += "gave its cache" in order.text
                self.world.note(f"{self.machine}: {order.ring}: {order.text}")
            case _:
                assert_never(order)

    def _wake(self) -> None:
        self._feed(self.core.wake, self.clock)

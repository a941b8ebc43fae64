"""The agent's decisions: which stages and rings this host has, and the fence in front of them.

- Nothing runs until a loader or a memo gives an assignment, so an old disk revives nothing. The
  disk only informs the loader.
- The assignment is the whole desired state. A stage that it lacks is stopped, and a stage that it
  still names keeps its process, whatever the ring's placement.
- Tombstones only grow, so no late or replayed assignment revives a ring or an old placement. A
  peer's tombstone must be signed.
- Every message about a ring passes the fence first. A stranger's is refused, and disturbs nothing.

Each ring is a `HostedRing`: a `Supervisor` for each of its stages here, and a `Membership` and a
`Pipeline` for its placement. Generations share `DeviceSlot`s and `Links`.
"""

from collections.abc import Callable, Iterator
from enum import Enum, auto
from typing import assert_never

from msgspec.structs import replace

from ringserve.backends.interface import DAMAGED_WEIGHTS
from ringserve.head.core import Head
from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.hosted import Host, HostedRing
from ringserve.host.agent.link import Links
from ringserve.host.agent.membership import Connection, Membership, Way, hosts_to_ask
from ringserve.host.agent.pipeline import Pipeline
from ringserve.host.agent.supervisor import KILLED
from ringserve.host.health.links import links, row_links
from ringserve.host.health.watch import ON_TIME_S, Watch
from ringserve.host.memory.device import Usable
from ringserve.host.memory.tiers import HostMemory, held_bytes
from ringserve.host.mirror.feed import Standby
from ringserve.host.stage import messages as says
from ringserve.host.stage.seals import Seals
from ringserve.protocol import signing
from ringserve.protocol.control import (
    STATUS_S,
    AgentStatus,
    Assignment,
    Load,
    RingState,
    Unreachable,
)
from ringserve.protocol.fence import Notice, Refused, RingId, admits
from ringserve.protocol.health import Intake, Pulse
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.ring import Alarm, Ask, Heartbeat, Returned, RingMessage
from ringserve.protocol.sessions import (
    Cancel,
    Confirm,
    Ended,
    GatewayToHead,
    Open,
    Recount,
    Resume,
    Wrote,
)
from ringserve.protocol.tier import Transfer

TICK_S = 0.25


class _Role(Enum):
    """Of a placement."""

    OUTGOING = auto()
    IN_FORCE = auto()
    INCOMING = auto()


class AgentCore:
    def __init__(self, host: str, incarnation: int, known: Assignment | None) -> None:
        self.out: list[do.Instruction] = []
        self.known = known
        self.rings: dict[RingId, HostedRing] = {}
        """By ring id without a placement."""
        self.links = Links(self.out, self._release)
        self._host = Host(host, incarnation, self.links, self.out)
        self._unreachable: dict[str, Unreachable] = {}
        self._watch = Watch(TICK_S)
        self._worked = False
        """Since the last tick."""
        self._gateways: list[int] = []
        self._stored_sequence = 0
        self._problem = ""
        self._admitted = False
        self._displaced = False
        self._rolled_back: set[int] = set()
        self._ticked_at: float | None = None
        self._status_at = 0.0

    @property
    def pipelines(self) -> list[Pipeline]:
        return [each for hosted in self.rings.values() for each in hosted.pipelines.values()]

    @property
    def members(self) -> list[Membership]:
        return [pipeline.member for pipeline in self.pipelines]

    @property
    def awaits_news(self) -> bool:
        """Whether any work waits for news that is otherwise not urgent (see `mail`)."""
        return self.links.has_queue or any(slot.awaits_news for slot in self._host.slots.values())

    def use_kept(self, usable: Usable) -> None:
        """Learn of the host's kept memory, before the first assignment."""
        self._host.usable = usable

    def use_memory(self, memory: HostMemory) -> None:
        self._host.memory = memory

    # The fence

    def _pipeline(self, ring: RingId) -> Pipeline | None:
        if hosted := self.rings.get(ring.unplaced):
            for pipeline in hosted.pipelines.values():
                # Safeguard: equality, for every message and batch
                if admits(pipeline.member.id, ring):
                    return pipeline
        return None

    def _refusal(self, ring: RingId) -> Refused:
        return signing.refusal(self.known, ring)

    def refused(self, refusal: Refused, now: float) -> None:
        if self.known is None or self._pipeline(refusal.ring) is None:
            return
        # Safeguard: a peer's news of retirement is obeyed
        if known := signing.convinced(self.known, refusal):
            self._adopt(known, now)
            self.out.append(do.Rejoin())

    # The loader

    def assign(self, assignment: Assignment, now: float) -> None:
        known = self.known
        # Safeguard: an assignment's term (agent core)
        if known and (assignment.term, assignment.sequence) < (known.term, known.sequence):
            return
        self._admitted = True
        self._displaced = False
        self._adopt(signing.following(known, assignment), now)

    def held(self, notices: tuple[Notice, ...], now: float) -> None:
        """Take retirements from a loader that sends no assignment."""
        if self.known and (known := signing.with_notices(self.known, notices)):
            if self._admitted:
                self._adopt(known, now)
            else:  # It runs nothing, but must carry them to the next leader.
                self.known = known
                self.out.append(do.Store(known, is_in_force=False))
            self.out.append(do.Rejoin())

    def name_taken(self, now: float) -> None:
        """Another process has this host's name, and its stages, until a loader says otherwise."""
        if self.known and self.rings and not self._displaced:
            self._displaced = True
            self._adopt(self.known, now)

    def stored(self, sequence: int, problem: str, now: float) -> None:
        self._stored_sequence = sequence
        self._problem = problem
        self.send_status(now)

    def current(self, asked_at: float, now: float) -> None:
        for pipeline in self.pipelines:
            pipeline.member.confirm(asked_at, now)
            pipeline.dispatch(now)
            self._flush(pipeline, now)

    def send_status(self, now: float) -> None:
        self._status_at = now
        stages = [stage for hosted in self.rings.values() for stage in hosted.status(now)]
        rings = tuple(m.head.report(m.lease.holds(now), now) for m in self.members if m.head)
        unreachable = tuple(self._unreachable.values())
        sequence = self._stored_sequence
        status = AgentStatus(now, sequence, tuple(stages), rings, self._problem, unreachable)
        neighbours = self._watch.report(self._byte_s())
        devices = tuple(slot.device.status(*key) for key, slot in self._host.slots.items())
        fullest = max((each.weight_bytes + each.cache_bytes for each in devices), default=0)
        status = replace(status, neighbours=neighbours, devices=devices, device_bytes=fullest)
        self.out.append(do.ToLoader(replace(status, host_bytes=held_bytes(self._host.tiers))))

    def _byte_s(self) -> dict[str, float]:
        return {host: cost for host, (_, cost) in self.links.measures.items()}

    def _adopt(self, known: Assignment, now: float) -> None:
        self.known = known
        self._rolled_back = {each.load.generation for each in known.loads if each.rejected}
        name = self._host.name
        stages: dict[tuple[RingId, int], tuple[Load, Ring]] = {}
        placements: dict[RingId, tuple[Load, Ring, _Role]] = {}
        linked: list[Ring] = []
        for load, ring, role in () if self._displaced else _placements(known):
            ring_id = load.ring_id(ring.name)
            if role is _Role.OUTGOING and self._pipeline(ring_id) is None:
                continue  # It has lost its sessions, so there is nothing to drain.
            move = known.tombstones.move_after(ring_id)
            for index, stage in enumerate(ring.stages):
                if stage.host == name and (move is None or move.hosts[index] == name):
                    stages.setdefault((ring_id.unplaced, index), (load, ring))
            if move is None and name in ring.hosts:
                linked.append(ring)
            if role is not _Role.INCOMING and move is None and name in ring.hosts:
                placements[ring_id] = (load, ring, role)
        for member in self.members:
            if member.id not in placements:
                self._leave(member)
        self._keep_stages(stages, now)
        standbys = {
            each.load.ring_id(ring).unplaced: tuple(
                Standby(host, known.addresses[host]) for host in hosts
            )
            for each in known.loads
            for ring, hosts in each.mirrored_to.items()
        }
        for ring_id, hosted in self.rings.items():
            hosted.standbys = standbys.get(ring_id, ())
        self.out.append(do.Store(known))
        for placement in placements.values():
            self._take_part(*placement, now)
        loads = {each.load.generation: each for each in known.loads}
        for member in self.members:
            if member.head:
                assigned = loads[member.id.generation]
                drains = assigned.states[member.id.ring] is RingState.DRAINING
                leaving = drains or member.id.ring in assigned.resting
                # The streams of the placement before may yet need this one.
                leaving &= member.id.ring not in assigned.outgoing
                closing = member.head.closing
                closing.assigned(known.sequence, leaving=leaving, lingers=assigned.lingers)
        slowdowns = {(ring, index): factor for ring, index, factor in known.slowdowns}
        for key, slot in self._host.slots.items():
            slot.slowdown = slowdowns.get(key, 1.0)
            slot.dispatch(now)
        self._link_up(linked, known)

    def _link_up(self, rings: list[Ring], known: Assignment) -> None:
        """A placement that is still to come has its links too, so they are proved and ready."""
        name = self._host.name
        every = {link for ring in rings for link in links(ring) if name in link}
        rows = {link for ring in rings for link in row_links(ring)}
        self._watch.expect(
            {host for link in every for host in link} - {name},
            {start for start, end in rows if end == name},
        )
        peers = frozenset(end for start, end in every if start == name)
        peers |= {host for ring in rings for host in hosts_to_ask(ring, name)}
        row_peers = frozenset(end for start, end in rows if start == name)
        self.out.append(do.Connect(peers, row_peers, known.addresses))

    def _keep_stages(self, wanted: dict[tuple[RingId, int], tuple[Load, Ring]], now: float) -> None:
        for hosted in list(self.rings.values()):
            for index in list(hosted.stages):
                if (hosted.id, index) not in wanted:
                    hosted.retire(index)
            self._close_if_empty(hosted)
        for (ring_id, index), (load, ring) in wanted.items():
            if ring_id not in self.rings:
                self.rings[ring_id] = HostedRing(self._host, ring_id, load.pin.row_bytes)
            self.rings[ring_id].supervise(load, ring, index)
        for slot in self._host.slots.values():
            slot.start_stages(now)

    def _close_if_empty(self, hosted: HostedRing) -> None:
        if not hosted.stages:
            del self.rings[hosted.id]
            self.out.append(do.CloseRing(hosted.id))

    def _take_part(self, load: Load, ring: Ring, role: _Role, now: float) -> None:
        ring_id = load.ring_id(ring.name)
        if pipeline := self._pipeline(ring_id):
            pipeline.member.amend(load, role is _Role.OUTGOING, now)
            self._flush(pipeline, now)
        else:
            self.rings[ring_id.unplaced].join(load, ring).member.tick(0, now)

    def _leave(self, member: Membership) -> None:
        self.rings[member.id.unplaced].leave(member.id)
        self.out.append(do.Log(member.id, "leaving the ring"))
        if member.head:
            self.out += (do.ToGateway(each, self._refusal(member.id)) for each in self._gateways)
            member.head.close()
            self._drain_head(member, member.head)

    # Time

    def tick(self, now: float) -> None:
        # Time in which this process did not run counts against no stage and no request.
        elapsed_s = 0 if self._ticked_at is None else min(now - self._ticked_at, 2 * TICK_S)
        # Safeguard: nothing runs on the disk's word
        self._ticked_at = now
        for hosted in self.rings.values():
            hosted.tick(elapsed_s, now)
        for pipeline in self.pipelines:
            report = not pipeline.member.skips_tick(now)
            pipeline.member.tick(elapsed_s, now)
            pipeline.dispatch(now)
            self._flush(pipeline, now, report)
            self._tell_written(pipeline.member)
        self._tick_watch(elapsed_s)
        if (due_s := self._watch.due_s + ON_TIME_S / 4) < TICK_S:
            self.out.append(do.WakeAt(now + due_s))
        # The loader's answer to a status confirms a head's rings, so it must outpace a lease.
        period_s = STATUS_S / 2 if any(member.head for member in self.members) else STATUS_S
        urgent = self._watch.has_news or self._watch.complains
        if urgent or now - self._status_at >= period_s - TICK_S / 2:
            self._host.divide_memory()
            self.send_status(now)

    def _tick_watch(self, elapsed_s: float) -> None:
        row_bytes = max((hosted.row_bytes for hosted in self.rings.values()), default=0)
        sent = self.links.rows_sent
        wire_s = {host: rows * self.links.cost(host, row_bytes)[1] for host, rows in sent.items()}
        if pulse := self._watch.tick(elapsed_s, self._worked, wire_s):
            self.out += (do.ToPeer(host, pulse) for host in self._watch.hosts)
        self._watch.measured(elapsed_s, self._byte_s())
        sent.clear()
        self._worked = False

    def wake(self, now: float) -> None:
        self._watch.look(now - (self._ticked_at or now))
        if self._watch.has_news:
            self.send_status(now)
        for slot in self._host.slots.values():
            slot.wake(now)
        for pipeline in self.pipelines:
            pipeline.transfers.wake(now)
            self._flush(pipeline, now)

    # Messages from other agents

    def pulsed(self, host: str, pulse: Pulse, intake: Intake, now: float) -> bool:
        """True means that the link for rows from that host is stuck, and is to be dropped."""
        stuck = self._watch.pulsed(host, pulse, intake, now - (self._ticked_at or now))
        if self._watch.has_news:
            self.send_status(now)
        return stuck

    def from_peer(self, host: str, message: RingMessage, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        pipeline = self._pipeline(message.ring)
        if pipeline is None or host not in pipeline.member.hosts:
            self.out.append(do.ToPeer(host, self._refusal(message.ring)))
            return
        match message:
            case Returned():
                pipeline.receive_returned(message, now)
            case Heartbeat() if self._lacks_rows(pipeline.member):
                pass  # So the lease lapses, and the ring says that it cannot answer.
            case Heartbeat():
                pipeline.member.receive_heartbeat(message, now)
                pipeline.dispatch(now)
            case Transfer():
                pipeline.receive_transfer(message, now)
            case Alarm():
                pipeline.member.receive_alarm(message, now)
            case Ask():
                pass
            case _:
                assert_never(message)
        self._flush(pipeline, now)

    def _lacks_rows(self, member: Membership) -> bool:
        senders = (host for way, host in member.connections if way is Way.ROWS_IN)
        return any(map(self._watch.rows_are_stuck, senders))

    def peer_changed(self, host: str, up: bool, now: float) -> None:
        """The link for messages that this agent dials to `host` has come up or gone down."""
        if not up:
            self._watch.closed(host)
        self._connection_changed((Way.MESSAGES_OUT, host), up, now)

    def peer_left(self, host: str, now: float) -> None:
        """The last link for messages that `host` dialled to this agent has closed."""
        self._watch.closed(host)
        for pipeline in self.pipelines:
            if pipeline.member.head and pipeline.member.returns_from == host:
                pipeline.lose("the link that brings results broke", now)
                self._flush(pipeline, now)

    def dial_failed(self, host: str, address: str, cause: str) -> None:
        """An empty cause says that the host is reachable again, or no longer wanted."""
        if cause:
            self._unreachable[host] = Unreachable(host, address, cause)
        else:
            self._unreachable.pop(host, None)

    def _connection_changed(self, connection: Connection, up: bool, now: float) -> None:
        was_up = connection in self._host.connections_up
        if up:
            self._host.connections_up.add(connection)
        else:
            self._host.connections_up.discard(connection)
        for hosted in self.rings.values():
            hosted.connection_changed(connection, was_up, now)
        self._flush_all(now)

    # Rows from other agents

    def accepts_rows(self, host: str, origin: str) -> bool:
        """Judge a link for rows that `host` has dialled, which listens at `origin`."""
        # A machine that has lost its name to another would keep evicting that one's link.
        return self.known is None or self.known.addresses.get(host, origin) == origin

    def row_link_changed(self, host: str, outgoing: bool, up: bool, now: float) -> None:
        self._connection_changed((Way.ROWS_OUT if outgoing else Way.ROWS_IN, host), up, now)

    def batch_arrived(self, host: str, buffer: Buffer, now: float) -> None:
        batch = buffer.batch
        buffers = self.rings[batch.ring.unplaced].buffers
        buffers.held.add(buffer)
        pipeline = self._pipeline(batch.ring)
        if pipeline and pipeline.expects(host, batch):
            pipeline.enqueue(buffer, now)
            self._flush(pipeline, now)
        else:
            buffers.release(buffer)
            self.batch_refused(host, batch.ring)

    def batch_refused(self, host: str, ring: RingId) -> None:
        self.out.append(do.ToPeer(host, self._refusal(ring)))

    def rows_arrived(self, buffer: Buffer, flag: int, now: float) -> None:
        if hosted := self.rings.get(buffer.batch.ring.unplaced):
            hosted.buffers.written(buffer, flag)
        if pipeline := self._pipeline(buffer.batch.ring):
            pipeline.rows_are_whole(buffer, now)

    def rows_lost(self, buffer: Buffer, flag: int, now: float) -> None:
        if hosted := self.rings.get(buffer.batch.ring.unplaced):
            hosted.buffers.abandoned(buffer, flag)
        pipeline = self._pipeline(buffer.batch.ring)
        if pipeline and not buffer.released and pipeline.in_epoch(buffer.batch):
            pipeline.lose("a batch's rows never came", now)
            self._flush(pipeline, now)

    def check_sent(self, host: str, ticket: int, is_sound: Callable[[Buffer], bool]) -> None:
        """A batch has left, and is still here. If it arrives damaged, only this tells whose fault
        that is: the next stage sees the same whichever host's memory has changed it."""
        buffer = self._watch.is_doubted_by(host) and self.links.on_the_wire(host, ticket)
        if not buffer or buffer.void:
            return
        pipeline = self._pipeline(buffer.batch.ring)
        if pipeline and pipeline.in_epoch(buffer.batch) and not is_sound(buffer):
            self.out.append(do.Log(buffer.batch.ring, f"a batch for {host} was damaged here"))
            self._watch.sent_damaged(host)

    def _release(self, buffer: Buffer) -> None:
        if hosted := self.rings.get(buffer.batch.ring.unplaced):
            hosted.buffers.release(buffer)

    # Stages, whose `ring` is without a placement

    def stage_spawned(self, ring: RingId, index: int, pid: int, seals: Seals) -> None:
        stage = self.rings[ring].stages[index]
        stage.pid = pid
        stage.seals = seals

    def stage_said(self, ring: RingId, index: int, message: says.StageMessage, now: float) -> None:
        stage = self.rings[ring].stages[index]
        if stage.state in KILLED:
            return
        if isinstance(message, says.Done | says.NearlyDone | says.NotStarted):
            step = (stage.background if message.is_background else stage.all_steps)[0]
            self._worked |= not step.buffers[0].batch.probe
            step.owner.step_answered(stage, step, message, now)
            if pipeline := self._pipeline(step.buffers[0].batch.ring):
                self._flush(pipeline, now)
        else:
            if isinstance(message, says.Failed):
                self._watch.stage_failed()
            self.rings[ring].stage_said(index, message, now)
            if isinstance(message, says.Failed) and message.error == DAMAGED_WEIGHTS:
                for hosted in self.rings.values():
                    hosted.weights_damaged(stage, now)
            self._flush_all(now)
            if not isinstance(message, says.Resized | says.Moved):
                self.send_status(now)

    def stage_exited(self, ring: RingId, index: int, now: float) -> None:
        self.rings[ring].stage_exited(index, now)
        self._close_if_empty(self.rings[ring])
        self._flush_all(now)
        self.send_status(now)

    # Gateways

    def gateway_joined(self, gateway: int, now: float) -> None:
        self._gateways.append(gateway)
        for member in self.members:
            if member.head:
                report = member.head.greet(member.lease.holds(now), now)
                self.out.append(do.ToGateway(gateway, report))
                self.out += (do.ToGateway(gateway, each) for each in member.written.recent())

    def gateway_left(self, gateway: int) -> None:
        self._gateways.remove(gateway)
        for member in self.members:
            if member.head:
                member.allowances.hear(gateway, None, member.head.work)
                member.head.gateway_left(gateway)
                self._drain_head(member, member.head)

    def from_gateway(self, gateway: int, message: GatewayToHead, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        pipeline = self._pipeline(message.ring)
        head = pipeline.member.head if pipeline else None
        if pipeline is None or head is None:
            self.out.append(do.ToGateway(gateway, self._refusal(message.ring)))
            return
        match message:
            case Open(generated=0) | Resume() if message.ring.generation in self._rolled_back:
                refusal = Ended(message.ring, message.session, "rolled_back", 1)
                self.out.append(do.ToGateway(gateway, refusal))
            case Open():
                beside = filter(pipeline.member.is_beside, self.members)
                head.open(gateway, message, now, (each.head for each in beside if each.head))
            case Resume():
                head.resume(gateway, message)
            case Cancel():
                head.cancel(message)
            case Confirm():
                pipeline.member.confirm(message.asked_at, now)
                head.confirmed(gateway, now if message.is_last else message.asked_at)
                pipeline.member.allowances.hear(gateway, message.elsewhere, head.work)
            case Recount():
                head.out.append((gateway, message))
            case Wrote():
                pipeline.member.written.add(message)
                if message.at_once:
                    self._tell_written(pipeline.member)
            case _:
                assert_never(message)
        pipeline.dispatch(now)
        self._flush(pipeline, now)

    def _tell_written(self, member: Membership) -> None:
        for news in member.written.take_news():
            self.out += (do.ToGateway(gateway, news) for gateway in self._gateways)

    def _flush_all(self, now: float) -> None:
        for pipeline in self.pipelines:
            self._flush(pipeline, now)

    def _flush(self, pipeline: Pipeline, now: float, report: bool = False) -> None:
        """Send what a head has made, and first the news if its health has changed."""
        member = pipeline.member
        head = member.head
        if head is None:
            return
        if head.wants_heartbeat:
            member.send_heartbeat(now)
            pipeline.dispatch(now)
        for transfer in head.take_transfers():
            pipeline.take_transfer(transfer, now)
        leased = member.lease.holds(now)
        health = (leased, head.serving, head.drained)
        changed = member.health != health
        if changed or report:
            member.health = health
            news = replace(head.announce(leased, now), gateways=len(self._gateways))
            self.out += member.allowances.reports(news, self._gateways, head.work)
        if changed:
            self.send_status(now)
        self._drain_head(member, head, now)

    def _drain_head(self, member: Membership, head: Head, now: float = 0) -> None:
        """Usage is recorded before the tokens that it counts can leave."""
        if tables := head.take_returned_tables():
            self.out.append(do.RecordReturned(member.id.unplaced, member.ring, tables))
        if head.notes:
            self.out += (do.Log(member.id, note) for note in head.notes)
            head.notes.clear()
        self.out += member.allowances.freed(head.work)
        linked = self._gateways  # A held session's gateway is not.
        if messages := head.take_messages(len(linked), now):
            self.out += (do.ToGateway(to, message) for to, message in messages if to in linked)

    def check_invariants(self) -> None:
        self.links.check_invariants()
        for slot in self._host.slots.values():
            slot.check_invariants()
        for hosted in self.rings.values():
            hosted.check_invariants()
        for member in self.members:
            assert self.known and not self.known.tombstones.covers(member.id), "a retired member"
            if member.head:
                member.head.check_invariants()


def _placements(known: Assignment) -> Iterator[tuple[Load, Ring, _Role]]:
    """Each placement that is to have stages, with a load whose `ring_id` names it."""
    for assigned in known.loads:
        load = assigned.load
        for ring in load.plan.rings:
            # Safeguard: a tombstone overrules an assignment (agent core)
            retired = known.tombstones.covers_ring(load.generation, ring.name)
            if retired or not assigned.states[ring.name].has_stages:
                continue
            yield load, ring, _Role.IN_FORCE
            number = load.ring_id(ring.name).placement
            if outgoing := assigned.outgoing.get(ring.name):
                yield replace(load, placements={ring.name: number - 1}), outgoing, _Role.OUTGOING
            if incoming := assigned.incoming.get(ring.name):
                yield replace(load, placements={ring.name: number + 1}), incoming, _Role.INCOMING

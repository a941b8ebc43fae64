"""The agent's decisions: which stages and rings this host has, and the fence in front of them.

- Nothing runs until a loader has answered this incarnation, so an old disk revives nothing. The
  disk only informs the loader.
- The assignment is the whole desired state. A stage that it lacks is stopped, and a stage that it
  still names keeps its process, whatever the ring's placement.
- Tombstones only grow, so no late or replayed assignment revives a ring or an old placement. A
  peer's tombstone must be signed.
- Every message about a ring passes the fence first. A stranger's is refused, and disturbs nothing.

The work itself is done by one `Pipeline` for each ring, with a `Supervisor` for each of its stages
and a `Membership` of its placement. Generations share `DeviceSlot`s and `Links`.
"""

from collections.abc import Iterator
from typing import assert_never

from msgspec.structs import replace

from ringserve.agent import instructions as do
from ringserve.agent.buffer import Buffer
from ringserve.agent.link import Links
from ringserve.agent.membership import Connection, Membership, Way
from ringserve.agent.pipeline import Pipeline
from ringserve.agent.slot import DeviceSlot, StageQueue
from ringserve.agent.supervisor import State, Supervisor
from ringserve.plan.schema import Ring
from ringserve.protocol import signing
from ringserve.protocol.control import STATUS_S, AgentStatus, Assignment, Load, Unreachable
from ringserve.protocol.fence import Refused, RingId, admits
from ringserve.protocol.ring import Alarm, Ask, Heartbeat, PeerMessage, Returned
from ringserve.protocol.sessions import Cancel, Confirm, GatewayToHead, Open
from ringserve.stage.messages import Done, NearlyDone, StageMessage

TICK_S = 0.25


class AgentCore:
    def __init__(self, host: str, incarnation: int, known: Assignment | None) -> None:
        self.out: list[do.Instruction] = []
        self.known = known
        self.pipelines: dict[RingId, Pipeline] = {}
        """By ring id without a placement."""
        self.links = Links(self.out, self._release)
        self._host = host
        self._incarnation = incarnation
        self._slots: dict[tuple[str, int], DeviceSlot] = {}
        self._connections_up: set[Connection] = set()
        self._unreachable: dict[str, Unreachable] = {}
        self._gateways: list[int] = []
        self._stored_sequence = 0
        self._problem = ""
        self._ticked_at: float | None = None
        self._status_at = 0.0

    @property
    def members(self) -> list[Membership]:
        return [pipeline.member for pipeline in self.pipelines.values() if pipeline.member]

    # The fence

    def _member(self, ring: RingId) -> Membership | None:
        pipeline = self.pipelines.get(ring.unplaced)
        member = pipeline.member if pipeline else None
        # Safeguard: equality, for every message
        return member if member and admits(member.id, ring) else None

    def _refusal(self, ring: RingId) -> Refused:
        return signing.refusal(self.known, ring)

    def refused(self, refusal: Refused, now: float) -> None:
        # Safeguard: news of another load stops nothing
        if self.known is None or self._member(refusal.ring) is None:
            return
        # Safeguard: a peer's news of retirement is obeyed
        if known := signing.convinced(self.known, refusal):
            self._adopt(known, now)
            # Safeguard: a peer's tombstone goes to the loader
            self.out.append(do.Rejoin())

    # The loader

    def assign(self, assignment: Assignment, now: float) -> None:
        known = self.known
        # Safeguard: an assignment's term (agent core)
        # Safeguard: an assignment's sequence (agent core)
        if known and (assignment.term, assignment.sequence) < (known.term, known.sequence):
            return
        # Safeguard: tombstones are merged (agent core)
        self._adopt(signing.following(known, assignment), now)

    def stored(self, sequence: int, problem: str, now: float) -> None:
        self._stored_sequence = sequence
        self._problem = problem
        self.send_status(now)

    def current(self, asked_at: float, now: float) -> None:
        for member in self.members:
            member.confirm(asked_at, now)
            self.pipelines[member.id.unplaced].dispatch(now)
            self._flush(member, now)

    def send_status(self, now: float) -> None:
        self._status_at = now
        stages = []
        for pipeline in self.pipelines.values():
            # Safeguard: a dying stage is still reported
            for queue in pipeline.queues.values():
                queued_rows = sum(buffer.batch.rows for buffer in queue.waiting)
                stages.append(queue.stage.status(queued_rows, queue.lease.holds(now)))
        rings = tuple(m.head.report(m.lease.holds(now), now) for m in self.members if m.head)
        unreachable = tuple(self._unreachable.values())
        sequence = self._stored_sequence
        status = AgentStatus(now, sequence, tuple(stages), rings, self._problem, unreachable)
        self.out.append(do.ToLoader(status))

    def _adopt(self, known: Assignment, now: float) -> None:
        self.known = known
        wanted: dict[tuple[RingId, int], tuple[Load, Ring]] = {}
        joined: dict[RingId, tuple[Load, Ring]] = {}
        for load, ring, in_force in _placements(known):
            ring_id = load.ring_id(ring.name)
            move = known.tombstones.move_after(ring_id)
            for index, stage in enumerate(ring.stages):
                # Safeguard: a replaced host stops its stages
                if stage.host == self._host and (move is None or move.hosts[index] == self._host):
                    wanted.setdefault((ring_id.unplaced, index), (load, ring))
            # Safeguard: a move ends the placements before it
            if in_force and move is None and self._host in ring.hosts:
                joined[ring_id] = (load, ring)
        for member in self.members:
            if member.id not in joined:
                self._leave(member)
        self._retire_all_but(set(wanted))
        # Safeguard: the assignment is stored
        # Safeguard: the assignment is acknowledged once stored
        self.out.append(do.Store(known))
        for (_, index), (load, ring) in wanted.items():
            self._supervise(load, ring, index, now)
        for ring_id, (load, ring) in joined.items():
            if member := self._member(ring_id):
                member.amend(load)
            else:
                self._join(load, ring, now)
        slowdowns = {(ring, index): factor for ring, index, factor in known.slowdowns}
        for key, slot in self._slots.items():
            slot.slowdown = slowdowns.get(key, 1.0)
            slot.dispatch(now)
        peers = frozenset(peer for member in self.members for peer in member.peers)
        connections = (each for member in self.members for each in member.connections)
        row_peers = frozenset(host for way, host in connections if way is Way.ROWS_OUT)
        self.out.append(do.Connect(peers, row_peers, known.addresses))

    def _supervise(self, load: Load, ring: Ring, index: int, now: float) -> None:
        ring_id = load.ring_id(ring.name)
        key = ring_id.unplaced
        if key not in self.pipelines:
            shared = (self._incarnation, self.links, self._connections_up, self.out)
            self.pipelines[key] = Pipeline(key, load.pin.row_bytes, *shared)
        pipeline = self.pipelines[key]
        if index in pipeline.queues:
            pipeline.queues[index].stage.assign(ring_id, load, ring)
            return
        slot = self._slots.setdefault((ring.name, index), DeviceSlot(index, self.out))
        stage = Supervisor(ring_id, load, ring, index, self.out)
        pipeline.queues[index] = StageQueue(stage, slot, pipeline.fill)
        slot.queues.append(pipeline.queues[index])
        self.out.append(do.Log(ring_id, "starting a stage", index))
        stage.start_if_due(now)

    def _retire_all_but(self, wanted: set[tuple[RingId, int]]) -> None:
        for key, pipeline in list(self.pipelines.items()):
            for index, queue in list(pipeline.queues.items()):
                if (key, index) not in wanted:
                    queue.stage.retire()
                    self._forget_if_gone(pipeline, index)

    def _forget_if_gone(self, pipeline: Pipeline, index: int) -> None:
        queue = pipeline.queues[index]
        if queue.stage.state is not State.GONE:
            return
        del pipeline.queues[index]
        queue.slot.queues.remove(queue)
        if not queue.slot.queues:
            del self._slots[pipeline.ring.ring, index]
        if not pipeline.queues:
            del self.pipelines[pipeline.ring]
            self.out.append(do.CloseRing(pipeline.ring))

    def _join(self, load: Load, ring: Ring, now: float) -> None:
        pipeline = self.pipelines[load.ring_id(ring.name).unplaced]
        member = Membership(self._host, self._incarnation, load, ring, pipeline.inspect, self.out)
        pipeline.join(member, [i for i, each in enumerate(ring.stages) if each.host == self._host])
        member.tick(0, now)

    def _leave(self, member: Membership) -> None:
        self.pipelines[member.id.unplaced].leave(member)
        self.out.append(do.Log(member.id, "leaving the ring"))
        if member.head:
            # Safeguard: a retired head refuses its gateways
            self.out += (do.ToGateway(each, self._refusal(member.id)) for each in self._gateways)
            member.head.close()
            self._drain_head(member)

    # Time

    def tick(self, now: float) -> None:
        # Time in which this process did not run counts against no stage and no request.
        # Safeguard: the host's own pause blames no stage
        elapsed_s = 0 if self._ticked_at is None else min(now - self._ticked_at, 2 * TICK_S)
        # Safeguard: nothing runs on the disk's word
        self._ticked_at = now
        for pipeline in self.pipelines.values():
            pipeline.tick(elapsed_s, now)
            if member := pipeline.member:
                report = not member.skips_tick(now)
                member.tick(elapsed_s, now)
                pipeline.dispatch(now)
                self._flush(member, now, report)
        # The loader's answer to a status confirms a head's rings, so it must outpace a lease.
        period_s = STATUS_S / 2 if any(member.head for member in self.members) else STATUS_S
        if now - self._status_at >= period_s - TICK_S / 2:
            self.send_status(now)

    def wake(self, now: float) -> None:
        for slot in self._slots.values():
            slot.wake(now)

    # Messages from other agents

    def from_peer(self, host: str, message: PeerMessage, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        member = self._member(message.ring)
        # Safeguard: only a ring's own hosts speak for it
        if member is None or host not in member.hosts:
            self.out.append(do.ToPeer(host, self._refusal(message.ring)))
            return
        pipeline = self.pipelines[member.id.unplaced]
        match message:
            case Returned():
                pipeline.receive_returned(member, message, now)
            case Heartbeat():
                member.receive_heartbeat(message, now)
                pipeline.dispatch(now)
            case Alarm():
                member.receive_alarm(message, now)
            case Ask():
                pass
            case _:
                assert_never(message)
        self._flush(member, now)

    def peer_changed(self, host: str, up: bool, now: float) -> None:
        """The link for messages that this agent dials to `host` has come up or gone down."""
        self._connection_changed((Way.MESSAGES_OUT, host), up, now)

    def peer_left(self, host: str, now: float) -> None:
        """The last link for messages that `host` dialled to this agent has closed."""
        for member in self.members:
            if member.head and member.returns_from == host:
                # Safeguard: a broken link from the last stage closes the epoch
                self.pipelines[member.id.unplaced].lose("the link that brings results broke", now)
                self._flush(member, now)

    def dial_failed(self, host: str, address: str, cause: str) -> None:
        """An empty cause says that the host is reachable again, or no longer wanted."""
        if cause:
            self._unreachable[host] = Unreachable(host, address, cause)
        else:
            self._unreachable.pop(host, None)

    def _connection_changed(self, connection: Connection, up: bool, now: float) -> None:
        was_up = connection in self._connections_up
        if up:
            self._connections_up.add(connection)
        else:
            self._connections_up.discard(connection)
        for pipeline in self.pipelines.values():
            pipeline.connection_changed(connection, was_up, now)
            self._flush(pipeline.member, now)

    # Rows from other agents

    def accepts_rows(self, host: str, origin: str) -> bool:
        """Judge a link for rows that `host` has dialled, which listens at `origin`."""
        # A machine that has lost its name to another would keep evicting that one's link.
        return self.known is None or self.known.addresses.get(host, origin) == origin

    def row_link_changed(self, host: str, outgoing: bool, up: bool, now: float) -> None:
        self._connection_changed((Way.ROWS_OUT if outgoing else Way.ROWS_IN, host), up, now)

    def batch_arrived(self, host: str, buffer: Buffer, now: float) -> None:
        ring = buffer.batch.ring
        pipeline = self.pipelines[ring.unplaced]
        if not pipeline.arrive(host, buffer, now):
            self.batch_refused(host, ring)
        self._flush(pipeline.member, now)

    def batch_refused(self, host: str, ring: RingId) -> None:
        self.out.append(do.ToPeer(host, self._refusal(ring)))

    def rows_arrived(self, buffer: Buffer, flag: int, now: float) -> None:
        if pipeline := self.pipelines.get(buffer.batch.ring.unplaced):
            pipeline.written(buffer, flag, now)

    def rows_lost(self, buffer: Buffer, flag: int, now: float) -> None:
        if pipeline := self.pipelines.get(buffer.batch.ring.unplaced):
            pipeline.abandoned(buffer, flag, now)
            self._flush(pipeline.member, now)

    def _release(self, buffer: Buffer) -> None:
        if pipeline := self.pipelines.get(buffer.batch.ring.unplaced):
            pipeline.release(buffer)

    # Stages, whose `ring` is without a placement

    def stage_spawned(self, ring: RingId, index: int, pid: int) -> None:
        self.pipelines[ring].queues[index].stage.pid = pid

    def stage_said(self, ring: RingId, index: int, message: StageMessage, now: float) -> None:
        pipeline = self.pipelines[ring]
        pipeline.stage_said(index, message, now)
        self._flush(pipeline.member, now)
        if not isinstance(message, Done | NearlyDone):
            self._status_at = 0

    def stage_exited(self, ring: RingId, index: int, now: float) -> None:
        pipeline = self.pipelines[ring]
        slot = pipeline.queues[index].slot
        pipeline.stage_exited(index, now)
        self._forget_if_gone(pipeline, index)
        slot.dispatch(now)
        self._flush(pipeline.member, now)
        self.send_status(now)

    # Gateways

    def gateway_joined(self, gateway: int, now: float) -> None:
        self._gateways.append(gateway)
        for member in self.members:
            if member.head:
                report = member.head.greet(member.lease.holds(now), now)
                self.out.append(do.ToGateway(gateway, report))

    def gateway_left(self, gateway: int) -> None:
        self._gateways.remove(gateway)
        for member in self.members:
            if member.head:
                # Safeguard: a lost gateway's sessions stop
                member.head.gateway_left(gateway)
                self._drain_head(member)

    def from_gateway(self, gateway: int, message: GatewayToHead, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        member = self._member(message.ring)
        if member is None or member.head is None:
            self.out.append(do.ToGateway(gateway, self._refusal(message.ring)))
            return
        match message:
            case Open():
                member.head.open(gateway, message, now)
            case Cancel():
                # Safeguard: a cancelled session stops
                member.head.cancel(message)
            case Confirm():
                member.confirm(message.asked_at, now)
            case _:
                assert_never(message)
        self._slots[member.ring.name, 0].dispatch(now)
        self._flush(member, now)

    def _flush(self, member: Membership | None, now: float, report: bool = False) -> None:
        """Send what a head has made, and first the news if its health has changed."""
        if member is None or member.head is None:
            return
        head = member.head
        if head.wants_heartbeat:
            member.send_heartbeat(now)
            self.pipelines[member.id.unplaced].dispatch(now)
        leased = member.lease.holds(now)
        changed = member.health != (leased, head.serving)
        if changed or report:
            member.health = (leased, head.serving)
            news = head.announce(leased, now)
            self.out += (do.ToGateway(gateway, news) for gateway in self._gateways)
        if changed:
            self.send_status(now)
        self._drain_head(member)

    def _drain_head(self, member: Membership) -> None:
        """Usage is recorded before the tokens that it counts can leave."""
        head = member.head
        assert head
        if tables := head.take_returned_tables():
            # Safeguard: returned rows are recorded at the head
            self.out.append(do.RecordReturned(member.id.unplaced, tables))
        if head.outcomes:
            self.out += map(do.RecordOutcome, head.outcomes)
            head.outcomes.clear()
        if head.out:
            self.out += (do.ToGateway(*message) for message in head.out)
            head.out.clear()

    def check_invariants(self) -> None:
        self.links.check_invariants()
        for slot in self._slots.values():
            slot.check_invariants()
        for pipeline in self.pipelines.values():
            pipeline.check_invariants()
        for member in self.members:
            assert self.known and not self.known.tombstones.covers(member.id), "a retired member"
            if member.head:
                member.head.check_invariants()


def _placements(known: Assignment) -> Iterator[tuple[Load, Ring, bool]]:
    """Each placement that is to have stages, and whether it is in force or only incoming."""
    for assigned in known.loads:
        load = assigned.load
        for ring in load.plan.rings:
            # Safeguard: a tombstone overrules an assignment (agent core)
            retired = known.tombstones.covers_ring(load.generation, ring.name)
            if retired or not assigned.states[ring.name].has_stages:
                continue
            yield load, ring, True
            if incoming := assigned.incoming.get(ring.name):
                placements = load.placements | {ring.name: load.ring_id(ring.name).placement + 1}
                yield replace(load, placements=placements), incoming, False

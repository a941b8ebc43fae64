"""The agent's decisions: which rings this host takes part in, and the fence in front of them.

- Nothing runs until a loader has answered this incarnation. The disk only informs the loader.
- The assignment is the whole desired state. A ring that it lacks is stopped.
- Tombstones only grow, so no late or replayed assignment revives a ring. A peer's must be signed.
- Every message about a ring passes `_member` first. A stranger's is refused, and disturbs nothing.
"""

from typing import assert_never

from ringserve.agent.instructions import (
    CloseRing,
    Connect,
    Discard,
    Instruction,
    KillStage,
    Log,
    RecordReturned,
    Rejoin,
    SetLease,
    Store,
    ToGateway,
    ToLoader,
    ToPeer,
)
from ringserve.agent.member import Member
from ringserve.agent.place import Place
from ringserve.agent.worker import Worker
from ringserve.plan.schema import Ring
from ringserve.protocol import signing
from ringserve.protocol.control import STATUS_S, AgentStatus, Assignment, Load
from ringserve.protocol.fence import Refused, RingId, admits
from ringserve.protocol.ring import Alarm, Ask, Batch, Lap, PeerMessage, Returned, Route
from ringserve.protocol.sessions import Cancel, Confirm, GatewayToHead, Open
from ringserve.stage.messages import Done, NearlyDone, StageMessage

TICK_S = 0.25


class AgentCore:
    def __init__(self, host: str, incarnation: int, known: Assignment | None) -> None:
        self.out: list[Instruction] = []
        self.known = known
        self.members: dict[tuple[int, str], Member] = {}
        self._host = host
        self._incarnation = incarnation
        self._stored_sequence = 0
        self._problem = ""
        self._places: dict[tuple[str, int], Place] = {}
        self._stopping: dict[tuple[RingId, int], Worker] = {}
        """Stages of rings that have been left, until their processes are gone."""
        self._peers_up: set[str] = set()
        self._gateways: list[int] = []
        self._health: dict[RingId, tuple[bool, bool]] = {}
        self._ticked_at: float | None = None
        self._status_at = 0.0

    # The fence

    def _member(self, ring: RingId) -> Member | None:
        member = self.members.get((ring.generation, ring.ring))
        # Safeguard: equality, for every message
        return member if member and admits(member.id, ring) else None

    def _refusal(self, ring: RingId) -> Refused:
        return signing.refusal(self.known, ring)

    def refused(self, refusal: Refused, now: float) -> None:
        # Safeguard: news of another load stops nothing
        held = self.known if self._member(refusal.ring) else None
        # Safeguard: a peer's news of retirement is obeyed
        if known := held and signing.convinced(held, refusal):
            self._adopt(known, now)
            # Safeguard: a peer's tombstone goes to the loader
            self.out.append(Rejoin())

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
        self._stored_sequence, self._problem = sequence, problem
        self.send_status(now)

    def current(self, asked_at: float, now: float) -> None:
        for member in self.members.values():
            member.confirm(asked_at, now)
            self._flush(member, now)

    def send_status(self, now: float) -> None:
        self._status_at = now
        members = self.members.values()
        # Safeguard: a dying stage is still reported
        workers = [*self._stopping.values(), *(w for m in members for w in m.workers.values())]
        status = AgentStatus(
            now,
            self._stored_sequence,
            tuple(worker.status(now) for worker in workers),
            tuple(m.head.report(m.lease.holds(now), now) for m in members if m.head),
            self._problem,
        )
        self.out.append(ToLoader(status))

    def _adopt(self, known: Assignment, now: float) -> None:
        self.known = known
        wanted = {
            assigned.load.ring_id(ring.name): (assigned.load, ring)
            for assigned in known.loads
            for ring in assigned.load.plan.rings
            if assigned.states[ring.name].has_stages
            and self._host in ring.hosts
            # Safeguard: a tombstone overrules an assignment (agent core)
            and not known.tombstones.covers(assigned.load.ring_id(ring.name))
        }
        for member in list(self.members.values()):
            if member.id not in wanted:
                self._leave(member, now)
        # Safeguard: the assignment is stored
        # Safeguard: the assignment is acknowledged once stored
        self.out.append(Store(known))
        for ring_id, (load, ring) in wanted.items():
            if held := self._member(ring_id):
                held.amend(load)
            # Safeguard: a ring waits for its old processes
            elif not any(stopping == ring_id for stopping, _ in self._stopping):
                self._join(load, ring, now)
        slowdowns = {(ring, index): factor for ring, index, factor in known.slowdowns}
        for key, place in self._places.items():
            place.slowdown = slowdowns.get(key, 1.0)
        peers = frozenset(peer for member in self.members.values() for peer in member.peers)
        self.out.append(Connect(peers, known.addresses))

    def _join(self, load: Load, ring: Ring, now: float) -> None:
        places = {
            index: self._places.setdefault((ring.name, index), Place(self.out))
            for index, stage in enumerate(ring.stages)
            if stage.host == self._host
        }
        member = Member(self._host, self._incarnation, load, ring, places, self.out)
        member.can_return |= member.returns_to in self._peers_up
        self.members[load.generation, ring.name] = member
        for index, worker in member.workers.items():
            places[index].workers.append(worker)
        self.out.append(Log(member.id, "starting this host's stages"))
        member.tick(0, now)

    def _leave(self, member: Member, now: float) -> None:
        del self.members[member.id.generation, member.id.ring]
        self._health.pop(member.id, None)
        # Safeguard: a retired ring's lease is cancelled
        self.out.append(SetLease(member.id, 0))
        for index, worker in member.workers.items():
            member.places[index].workers.remove(worker)
            if not member.places[index].workers:
                del self._places[member.id.ring, index]
            if worker.life != "down":
                worker.life = "stopping"
                self._stopping[member.id, index] = worker
                # Safeguard: a retired ring's stages are killed
                self.out.append(KillStage(member.id, index))
        self.out += CloseRing(member.id), Log(member.id, "stopping this host's stages")
        if member.head:
            # Safeguard: a retired head refuses its gateways
            self.out += (ToGateway(gateway, self._refusal(member.id)) for gateway in self._gateways)
            member.head.close_epoch()
            self.out += (ToGateway(*message) for message in member.head.out)
        member.dispatch(now)

    # Time

    def tick(self, now: float) -> None:
        # Time in which this process did not run counts against no stage and no request.
        # Safeguard: the host's own pause blames no stage
        elapsed_s = 0 if self._ticked_at is None else min(now - self._ticked_at, 2 * TICK_S)
        # Safeguard: nothing runs on the disk's word
        self._ticked_at = now
        for member in self.members.values():
            report = not member.skips_tick(now)
            member.tick(elapsed_s, now)
            member.dispatch(now)
            self._flush(member, now, report)
        # The loader's answer to a status confirms a head's rings, so it must outpace a lease.
        period_s = STATUS_S / 2 if self._health else STATUS_S
        if now - self._status_at >= period_s - TICK_S / 2:
            self.send_status(now)

    def wake(self, now: float) -> None:
        for place in self._places.values():
            place.wake(now)

    # Other agents

    def from_peer(self, host: str, message: PeerMessage, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        member = self._member(message.ring)
        # Safeguard: only a ring's own hosts speak for it
        if member is None or host not in member.ring.hosts:
            self.out.append(ToPeer(host, self._refusal(message.ring)))
            return
        match message:
            case Returned():
                member.receive_returned(message, now)
            case Lap():
                member.receive_lap(message, now)
            case Alarm():
                member.receive_alarm(message)
            case Ask():
                pass
            case _:
                assert_never(message)
        self._flush(member, now)

    def peer_changed(self, host: str, up: bool, now: float) -> None:
        """The link that this agent dials to `host` has come up or gone down."""
        (self._peers_up.add if up else self._peers_up.discard)(host)
        for member in self.members.values():
            if member.returns_to == host:
                member.can_return = up
                if not up:
                    # Safeguard: a broken link to the head closes the epoch
                    member.lose("the link for results broke")
                    self._flush(member, now)

    def peer_left(self, host: str, now: float) -> None:
        """The last link that `host` dialled to this agent has closed."""
        for member in self.members.values():
            if member.head and member.returns_from == host:
                # Safeguard: a broken link from the last stage closes the epoch
                member.lose("the link that brings results broke")
                self._flush(member, now)

    def refuse_route(self, host: str, origin: str, route: Route) -> Refused | None:
        """Judge a link for rows that `host` has dialled, which listens at `origin`."""
        member = self._member(route.ring)
        if member is None:
            return self._refusal(route.ring)
        # A machine that has lost its name to another would keep evicting that one's link.
        if self.known and self.known.addresses.get(host, origin) != origin:
            return Refused(route.ring, retired=False)
        if (
            route in member.routes
            # Safeguard: rows come from the host before
            and member.ring.stages[route.stage - 1].host == host != self._host
        ):
            return None
        return Refused(route.ring, retired=False)

    def route_changed(self, route: Route, up: bool, now: float) -> None:
        if member := self._member(route.ring):
            member.route_changed(route, up)
            self._flush(member, now)

    def batch_arrived(self, route: Route, batch: Batch, now: float) -> None:
        member = self._member(route.ring)
        if member is None:
            return  # Its buffer went with the ring.
        # Safeguard: equality, for a batch on a current link
        # Safeguard: a batch belongs to its link's lane
        if admits(member.id, batch.ring) and (batch.stage, batch.lane) == (route.stage, route.lane):
            member.enqueue(batch, now)
            self._flush(member, now)
        else:
            self.out.append(Discard(route.ring, route.stage, batch.buffer))
            sender = member.ring.stages[route.stage - 1].host
            self.out.append(ToPeer(sender, self._refusal(batch.ring)))

    def rows_arrived(self, batch: Batch, gate: int, now: float) -> None:
        """The link has opened the gate of a batch that arrived ahead of its rows."""
        if member := self._member(batch.ring):
            member.gate_opened([batch], gate, now)

    # Stages

    def stage_spawned(self, ring: RingId, index: int, pid: int) -> None:
        member = self._member(ring)
        (member.workers[index] if member else self._stopping[ring, index]).pid = pid

    def stage_said(self, ring: RingId, index: int, message: StageMessage, now: float) -> None:
        if member := self._member(ring):
            member.stage_said(index, message, now)
            self._flush(member, now)
            if not isinstance(message, Done | NearlyDone):
                self._status_at = 0

    def stage_exited(self, ring: RingId, index: int, now: float) -> None:
        if member := self._member(ring):
            member.stage_exited(index, now)
            self._flush(member, now)
        else:
            del self._stopping[ring, index]
            if any(stopping == ring for stopping, _ in self._stopping):
                return
            if self.known and not self.known.tombstones.covers(ring):
                self._adopt(self.known, now)  # It may have been assigned again meanwhile.
        self.send_status(now)

    # Gateways

    def gateway_joined(self, gateway: int, now: float) -> None:
        self._gateways.append(gateway)
        for member in self.members.values():
            if member.head:
                self.out.append(
                    ToGateway(gateway, member.head.report(member.lease.holds(now), now))
                )

    def gateway_left(self, gateway: int) -> None:
        self._gateways.remove(gateway)
        for member in self.members.values():
            if member.head:
                # Safeguard: a lost gateway's sessions stop
                member.head.gateway_left(gateway)

    def from_gateway(self, gateway: int, message: GatewayToHead, now: float) -> None:
        if isinstance(message, Refused):
            self.refused(message, now)
            return
        member = self._member(message.ring)
        if member is None or member.head is None:
            self.out.append(ToGateway(gateway, self._refusal(message.ring)))
            return
        match message:
            case Open():
                member.head.open(gateway, message, now)
                member.places[0].dispatch(now)
            case Cancel():
                # Safeguard: a cancelled session stops
                member.head.cancel(message)
            case Confirm():
                member.confirm(message.asked_at, now)
            case _:
                assert_never(message)
        self._flush(member, now)

    def _flush(self, member: Member, now: float, report: bool = False) -> None:
        """Send what a head has for its gateways, and first the news if its health has changed."""
        head = member.head
        if head is None:
            return
        health = member.lease.holds(now), head.pace is not None
        changed = self._health.get(member.id) != health
        if changed or report:
            self._health[member.id] = health
            news = head.report(health[0], now)
            self.out += (ToGateway(gateway, news) for gateway in self._gateways)
        if changed:
            self.send_status(now)
        if head.returned_tables:
            # Safeguard: returned rows are recorded at the head
            self.out.append(RecordReturned(member.id, head.returned_tables))
            head.returned_tables = []
        if head.out:
            self.out += (ToGateway(*message) for message in head.out)
            head.out.clear()

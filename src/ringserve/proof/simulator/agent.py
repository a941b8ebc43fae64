"""An agent's shell, with its stages and its shared memory."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import assert_never

import numpy as np

from ringserve.agent import instructions as do
from ringserve.agent.core import TICK_S, AgentCore
from ringserve.plan.schema import Plan
from ringserve.proof.simulator.gates import Gates
from ringserve.proof.simulator.limits import Machine
from ringserve.proof.simulator.network import Dialler, End
from ringserve.proof.simulator.row_links import Buffers, Receiver, Sender
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.stage import Stage
from ringserve.proof.simulator.world import Args, Process
from ringserve.protocol import control
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.handshake import Hello
from ringserve.protocol.ring import Lane, PeerMessage, Route
from ringserve.protocol.sessions import GatewayToHead
from ringserve.rows import ENTRY
from ringserve.stage.messages import StageMessage, Turn


@dataclass
class Disk:
    known: control.Assignment | None = None
    other_weights: bool = False
    """Every model folder holds another model's bytes."""


class Agent(Process):
    def __init__(self, site: Site, name: str, machine: str, disk: Disk) -> None:
        super().__init__(site.world, machine)
        self.name, self.disk, self._site = name, disk, site
        self._incarnation = site.world.random.getrandbits(63)
        self.core = AgentCore(name, self._incarnation, disk.known)
        self.stages: dict[tuple[RingId, int], Stage] = {}
        self.listed = True
        """Whether this is the machine that the operator means by the host's name."""
        self.buffers: dict[RingId, Buffers] = {}
        self._gates = Gates(site.world)
        self._leases: dict[RingId, float] = {}
        self._next_hosts: dict[Route, str] = {}
        self._senders: dict[Route, Sender] = {}
        self._receivers: dict[Route, tuple[End, Receiver]] = {}
        self._peers: dict[str, tuple[str, Dialler]] = {}
        self._dialled_by: dict[str, list[End]] = {}
        self._gateways: dict[int, End] = {}
        self._from_stages: deque[Callable[[], None]] = deque()
        self._unstored: deque[control.Assignment] = deque()
        site.network.listeners[machine] = self, self._accept
        self._loader = Dialler(
            site.network,
            self,
            site.loaders,
            site.hello("agent", name, self._incarnation, "control"),
            on_open=self._join,
            on_message=self._from_loader,
        )
        self.every(TICK_S, self._tick)
        self.on_death[self._take_stages_along] = None
        site.limits.machines.append(watched := Machine(name, machine, lambda: self.core.known))
        self.on_death[lambda silently: site.limits.machine_gone(watched)] = None

    def _take_stages_along(self, silently: bool) -> None:
        for key in list(self.stages):
            self.end_stage(key)

    def leak(self) -> str:
        """What an agent with no request left still holds, if anything."""
        if any(buffers.held for buffers in self.buffers.values()):
            return f"{self.name} still holds buffers"
        for member in self.core.members.values():
            work = member.head.epoch.work if member.head and member.head.epoch else None
            if work and (work.sessions or work.seated or work.cache.used or work.decoding):
                return f"the head of {member.id} still holds sessions or their cache"
        return ""

    def _tick(self) -> None:
        self._loader.give_up_if_silent(control.SILENT_S)
        self._feed(self.core.tick, self.clock)

    def _join(self) -> None:
        self._loader.send(control.Join(self.machine, self.core.known))
        self._feed(self.core.send_status, self.clock)

    def _from_loader(self, message: control.LoaderToAgent) -> None:
        if isinstance(message, control.Assignment):
            self._feed(self.core.assign, message, self.clock)
        elif isinstance(message, control.Current):
            self._feed(self.core.current, message.asked_at, self.clock)
        else:
            error = "the weights are not the pinned ones" * self.disk.other_weights
            self._loader.send(control.Verified(message.question, error))

    def _store(self) -> None:
        self.disk.known = known = self._unstored.popleft()
        self._feed(self.core.stored, known.sequence, "", self.clock)

    # Links that others dial.

    def _accept(self, end: End, greeting: tuple[Hello, str, Route | None]) -> bool:
        hello, wanted, route = greeting
        if wanted != self.name:
            return False
        if route:
            return self._accept_rows(end, hello.name, route)
        if hello.role == "gateway":
            self._gateways[number := next(self._site.numbers)] = end
            end.on_message = partial(self._from_gateway, number)
            end.on_close = partial(self._gateway_left, number)
            self._feed(self.core.gateway_joined, number, self.clock)
        else:
            self._dialled_by.setdefault(hello.name, []).append(end)
            end.on_message = partial(self._from_peer, hello.name)
            end.on_close = partial(self._peer_left, hello.name, end)
        return True

    def _gateway_left(self, number: int) -> None:
        self.core.gateway_left(number)
        del self._gateways[number]

    def _from_gateway(self, number: int, message: GatewayToHead) -> None:
        self._count_refusal(message, "a gateway")
        self._feed(self.core.from_gateway, number, message, self.clock)

    def _from_peer(self, host: str, message: PeerMessage) -> None:
        self._count_refusal(message, "a peer")
        self._feed(self.core.from_peer, host, message, self.clock)

    def _count_refusal(self, message: object, who: str) -> None:
        if isinstance(message, Refused) and message.retired and message.ring in self.buffers:
            self.world.reached[f"agent fenced by {who}"] += 1

    def _peer_left(self, host: str, end: End) -> None:
        self._dialled_by[host].remove(end)
        if not self._dialled_by[host]:
            del self._dialled_by[host]
            self._feed(self.core.peer_left, host, self.clock)

    def _accept_rows(self, end: End, host: str, route: Route) -> bool:
        if self.core.refuse_route(host, end.other.process.machine, route):
            return False
        self._stop_receiving(route)
        receiver = Receiver(
            self._gates,
            self.buffers[route.ring],
            lambda batch: self._feed(self.core.batch_arrived, route, batch, self.clock),
            lambda batch, gate: self._feed(self.core.rows_arrived, batch, gate, self.clock),
        )
        self._receivers[route] = end, receiver

        def closed() -> None:
            self._stop_receiving(route)
            self._route_changed(route, False)

        end.on_message, end.on_close = receiver.read, closed
        self._route_changed(route, True)
        return True

    def _stop_receiving(self, route: Route) -> None:
        for part in self._receivers.pop(route, ()):
            part.close()

    def _route_changed(self, route: Route, up: bool) -> None:
        self._feed(self.core.route_changed, route, up, self.clock)

    # Links that this agent dials.

    def _connect(self, order: do.Connect) -> None:
        site, addresses = self._site, order.addresses
        for host, (address, dialler) in list(self._peers.items()):
            if host not in order.peers or addresses.get(host) != address:
                del self._peers[host]
                dialler.stop()
                self.after(0, partial(self._peer_changed, host, False))
        for host in sorted(order.peers & addresses.keys() - self._peers.keys()):
            dialler = Dialler(
                site.network,
                self,
                [addresses[host]],
                (site.hello("agent", self.name, self._incarnation, "ring"), host, None),
                on_open=partial(self._peer_changed, host, True),
                on_message=partial(self._from_peer, host),
                on_close=partial(self._peer_changed, host, False),
            )
            self._peers[host] = addresses[host], dialler
        for route, host in self._next_hosts.items():
            address = addresses.get(host, "")
            if route in self._senders:
                if self._senders[route].address == address:
                    continue
                self._senders[route].dialler.stop()
                self.after(0, partial(self._route_changed, route, False))
            dialler = Dialler(
                site.network,
                self,
                [address],
                (site.hello("agent", self.name, self._incarnation, "rows"), host, route),
                on_open=partial(self._route_changed, route, True),
                on_message=lambda nothing: None,
                on_close=partial(self._route_changed, route, False),
            )
            buffers = self.buffers[route.ring]
            self._senders[route] = Sender(self, self._gates, buffers, address, dialler)

    def _peer_changed(self, host: str, up: bool) -> None:
        self._feed(self.core.peer_changed, host, up, self.clock)

    def _to_peer(self, host: str, message: PeerMessage) -> None:
        if isinstance(message, Refused) and host in self._dialled_by:
            for end in self._dialled_by[host]:
                end.send(message)
        elif host in self._peers:
            self._peers[host][1].send(message)

    # Rings and stages.

    def _open_ring(self, order: do.StartStage) -> None:
        ring, stages = order.load.ring_id(order.ring.name), order.ring.stages
        self.buffers[ring], self._leases[ring] = Buffers(self, order.load.pin.row_bytes), 0
        for index in range(1, len(stages)):
            if stages[index - 1].host == self.name != stages[index].host:
                self._next_hosts |= {Route(ring, index, lane): stages[index].host for lane in Lane}

    def _close_ring(self, ring: RingId) -> None:
        del self.buffers[ring]
        if self.core.known and self.core.known.tombstones.covers(ring):
            self._site.limits.ring_closed(ring, self.name)
        for route in [route for route in self._next_hosts if route.ring == ring]:
            del self._next_hosts[route]
            self._senders.pop(route).dialler.stop()
        for route in [route for route in self._receivers if route.ring == ring]:
            self._stop_receiving(route)

    def _folder(self, plan: Plan) -> Path:
        models = self._site.models
        return models[models.index(Path(plan.model)) - self.disk.other_weights]

    def _start_stage(self, order: do.StartStage) -> None:
        ring, index = key = order.load.ring_id(order.ring.name), order.index
        self.world.require(key not in self.stages, f"{self.name} started a stage twice")
        if ring not in self.buffers:
            self._open_ring(order)

        def say(message: StageMessage) -> None:
            self._from_stage(lambda: self.core.stage_said(ring, index, message, self.clock))

        folder = self._folder(order.load.plan)
        stage = Stage(self._site, self, order, folder, self._gates, lambda: self._leases[ring], say)
        self.stages[key] = stage
        if self.listed:
            self._site.stages[stage.listed] = None
            self._site.list_processes()
        self.core.stage_spawned(ring, index, stage.listed.pid)

    def end_stage(self, key: tuple[RingId, int]) -> None:
        if stage := self.stages.pop(key, None):
            stage.kill()
            self._site.stages.pop(stage.listed, None)
            self._site.list_processes()
            self._from_stage(lambda: self.core.stage_exited(*key, self.clock))

    def _from_stage(self, event: Callable[[], None]) -> None:
        self._from_stages.append(event)
        self.after(0.0001, lambda: self._feed(self._from_stages.popleft()))

    def _run_turn(self, order: do.RunTurn) -> None:
        if stage := self.stages.get((order.ring, order.index)):
            first, buffers = order.batches[0], self.buffers[order.ring].held
            sizes = [(batch.buffer, batch.rows) for batch in order.batches]
            gate = self._gates.new() if order.notice_s else 0
            turn = Turn(
                first.ring, first.epoch, sizes, order.slowdown, order.after, gate, order.notice_s
            )
            stage.take(turn, [buffers[buffer] for buffer, _ in sizes])

    def _feed(self, event: Callable[[*Args], None], *args: *Args) -> None:
        """Give the core an event, and carry out its instructions."""
        event(*args)
        orders = self.core.out[:]
        self.core.out.clear()
        for order in orders:
            self._carry_out(order)

    def _carry_out(self, order: do.Instruction) -> None:
        match order:
            case do.SetLease():
                self._leases[order.ring] = order.until
            case do.ToPeer():
                self._to_peer(order.host, order.message)
            case do.RunTurn():
                self._run_turn(order)
            case do.Forward(batch):
                self._senders[Route(batch.ring, batch.stage, batch.lane)].send(batch)
            case do.Fill(batch):
                batch.buffer = self.buffers[batch.ring].take(np.frombuffer(order.table, ENTRY))
            case do.Keep():
                self.buffers[order.ring].keep(order.buffer)
            case do.Discard():
                self.buffers[order.ring].free(order.buffer)
            case do.ToGateway():
                self._gateways[order.gateway].send(order.message)
            case do.RecordReturned():
                self._site.usage.returned(order.ring, self.name, order.tables)
            case do.WakeAt():
                self.after(order.time - self.clock + 1e-6, self._wake)
            case do.ToLoader():
                self._loader.send(order.status)
            case do.Rejoin():
                self._join()
            case do.Store():
                self._unstored.append(order.known)
                self.after(self.world.random.choice([0.001, 0.02, 0.4]), self._store)
            case do.Connect():
                self._connect(order)
            case do.CloseRing():
                self._close_ring(order.ring)
            case do.StartStage():
                self._start_stage(order)
            case do.KillStage():
                self.end_stage((order.ring, order.index))
            case do.Log():
                self.world.reached["epoch closed"] += order.text.startswith("closed")
                self.world.note(f"{self.machine}: {order.ring}: {order.text}")
            case _:
                assert_never(order)

    def _wake(self) -> None:
        self._feed(self.core.wake, self.clock)

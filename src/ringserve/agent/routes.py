"""Each ring's shared memory and links for rows, and the bridge from their threads to the core."""

import asyncio
import socket
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field

from ringserve import clock
from ringserve.agent.core import AgentCore
from ringserve.agent.leg import Leg
from ringserve.agent.row_links import Offer, Receiver, Sender
from ringserve.plan.schema import Ring
from ringserve.protocol.control import Load
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import CHECK_S
from ringserve.protocol.ring import Batch, Lane, Route
from ringserve.stage.gates import Gates

MAX_GREETING_RECEIVERS = 256
TRIM_S = 10.0
TRIM_STEP_S = 0.02


@dataclass
class _Ring:
    legs: dict[int, Leg] = field(default_factory=dict)
    """By the index of each stage in the leg."""
    senders: dict[tuple[int, Lane], Sender] = field(default_factory=dict)
    receivers: dict[Route, Receiver] = field(default_factory=dict)
    successors: dict[Route, Receiver] = field(default_factory=dict)
    """Connections under new credentials. Each takes over once the present one hears a goodbye."""


class Routes:
    def __init__(
        self, identity: Identity, core: AgentCore, drain: Callable[[], None], gates: Gates
    ) -> None:
        self._gates = gates
        self._identity = identity
        self._core = core
        self._drain = drain
        self._soon = asyncio.get_running_loop().call_soon_threadsafe
        self._rings: dict[RingId, _Ring] = {}
        self._greeting: set[Receiver] = set()
        self._addresses: dict[str, str] = {}

    def open(self, load: Load, ring: Ring) -> dict[int, Leg]:
        """Make the ring's legs and senders unless they exist, or raise `OSError` and keep none."""
        ring_id = load.ring_id(ring.name)
        if ring_id not in self._rings:
            self._rings[ring_id] = _Ring()
            try:
                self._furnish(load, ring)
            except OSError:
                self.close(ring_id)
                raise
            self.aim(self._addresses)
        return self._rings[ring_id].legs

    def _furnish(self, load: Load, ring: Ring) -> None:
        ring_id, host = load.ring_id(ring.name), self._identity.name
        own = self._rings[ring_id]
        for index, stage in enumerate(ring.stages):
            before = own.legs.get(index - 1)
            if stage.host == host:
                own.legs[index] = before or Leg(load.pin.row_bytes, self._gates)
            elif before:
                for lane in Lane:
                    route = Route(ring_id, index, lane)
                    own.senders[index, lane] = Sender(
                        self._identity, self, route, before, stage.host
                    )

    def close(self, ring: RingId) -> None:
        own = self._rings.pop(ring, _Ring())
        for sender in own.senders.values():
            sender.close()
        for receiver in (*own.receivers.values(), *own.successors.values()):
            receiver.interrupt()

    def aim(self, addresses: dict[str, str]) -> None:
        self._addresses = addresses
        for own in self._rings.values():
            for sender in own.senders.values():
                sender.origin = addresses.get(self._identity.name, "")
                sender.aim(addresses.get(sender.host, ""))

    def leg(self, ring: RingId, index: int) -> Leg:
        return self._rings[ring].legs[index]

    def set_lease(self, ring: RingId, until: float) -> None:
        for leg in self._rings.get(ring, _Ring()).legs.values():
            leg.arena.lease_until = until

    def forward(self, batch: Batch) -> None:
        self._rings[batch.ring].senders[batch.stage, batch.lane].send(batch)

    def take(self, sock: socket.socket) -> None:
        if len(self._greeting) < MAX_GREETING_RECEIVERS:
            self._greeting.add(Receiver(self._identity, self, sock))
        else:
            sock.close()

    async def follow_rotations(self) -> None:
        while True:
            await asyncio.sleep(CHECK_S)
            self._check_each()

    def _check_each(self) -> None:
        standing = self._identity.cluster.standing(self._identity.role)
        for own in self._rings.values():
            for end in (*own.senders.values(), *own.receivers.values()):
                end.check(standing)

    async def trim(self) -> None:
        """Give back memory after a burst, a buffer at a time so that no batch waits for it."""
        while True:
            await asyncio.sleep(TRIM_S)
            await self._trim_each()  # A variable here would keep a closed ring's memory mapped.

    async def _trim_each(self) -> None:
        for leg in {leg for own in self._rings.values() for leg in own.legs.values()}:
            while not leg.trim(at_most=1):
                await asyncio.sleep(TRIM_STEP_S)

    # These are called from the links' threads, and each hands its work to the event loop.

    def route_changed(self, route: Route, up: bool) -> None:
        self._soon(self._route_changed, route, up)

    def refused(self, refusal: Refused) -> None:
        self._soon(self._refused, refusal)

    def accept(self, receiver: Receiver, host: str, offer: Offer) -> Leg | Refused:
        answer: Future[Leg | Refused] = Future()
        self._soon(lambda: answer.set_result(self._accept(receiver, host, offer)))
        return answer.result()

    def arrived(self, receiver: Receiver, route: Route, leg: Leg, batch: Batch) -> None:
        self._soon(self._arrived, receiver, route, leg, batch)

    def filled(self, batch: Batch, gate: int) -> None:
        self._soon(self._filled, batch, gate)

    def receiver_ended(self, receiver: Receiver, goodbye: bool) -> None:
        self._soon(self._receiver_ended, receiver, goodbye)

    def _route_changed(self, route: Route, up: bool) -> None:
        self._core.route_changed(route, up, clock.now())
        self._drain()

    def _refused(self, refusal: Refused) -> None:
        self._core.refused(refusal, clock.now())
        self._drain()

    def _accept(self, receiver: Receiver, host: str, offer: Offer) -> Leg | Refused:
        route = offer.route
        if refusal := self._core.refuse_route(host, offer.origin, route):
            return refusal
        if not (own := self._rings.get(route.ring)):
            return Refused(route.ring, retired=False)
        self._greeting.discard(receiver)
        receiver.route, receiver.renews = route, offer.renews and route in own.receivers
        if unused := own.successors.pop(route, None):
            unused.interrupt()
        if receiver.renews:
            own.successors[route] = receiver
        else:
            if replaced := own.receivers.get(route):
                replaced.interrupt()
            own.receivers[route] = receiver
            self._route_changed(route, True)
        return own.legs[route.stage]

    def _is_current(self, receiver: Receiver, route: Route) -> bool:
        own = self._rings.get(route.ring)
        # Safeguard: a replaced link delivers nothing
        return own is not None and own.receivers.get(route) is receiver

    def _arrived(self, receiver: Receiver, route: Route, leg: Leg, batch: Batch) -> None:
        if self._is_current(receiver, route):
            self._core.batch_arrived(route, batch, clock.now())
            self._drain()
        else:
            leg.free(batch.buffer)

    def _filled(self, batch: Batch, gate: int) -> None:
        self._core.rows_arrived(batch, gate, clock.now())
        self._drain()

    def _receiver_ended(self, receiver: Receiver, goodbye: bool) -> None:
        self._greeting.discard(receiver)
        route = receiver.route
        if not route or not (own := self._rings.get(route.ring)):
            return
        if own.successors.get(route) is receiver:
            del own.successors[route]
        elif self._is_current(receiver, route):
            successor = own.successors.pop(route, None)
            # Safeguard: a renewed link takes over only after a goodbye
            if successor and goodbye:
                own.receivers[route] = successor
                return
            if successor:
                successor.interrupt()
            del own.receivers[route]
            self._route_changed(route, False)

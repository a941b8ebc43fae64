"""The agent's I/O with other agents: links for messages, links for rows, and rings' shared memory.

- A link that breaks is dialled again at once. The core hears of every break and every replacement,
  since either may have lost what the link carried.
- A wire is stopped before the core takes its buffers back.
- The core hears why a dial fails, so that `status` can say who cannot reach which address.
"""

import asyncio
import logging
import select
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec

from ringserve.host.agent.arrivals import Arrivals
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.core import AgentCore
from ringserve.host.agent.link import LinkOrder
from ringserve.host.agent.mail import Mail
from ringserve.host.agent.pool import Pool
from ringserve.host.health.links import goes_back
from ringserve.host.net import joining, timing
from ringserve.host.net.meter import FRESH_S, Meter
from ringserve.host.net.records import Inbox
from ringserve.host.net.wire import Receiver, Sender
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.control import LinkSpeed
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.handshake import HANDSHAKE_S, Identity, LinkError, Purpose
from ringserve.protocol.health import Intake, Pulse
from ringserve.protocol.link import REDIAL_S, Link, cause_of, dial, keep_dialling
from ringserve.protocol.ring import PeerMessage
from ringserve.system import clock
from ringserve.system.errors import RingserveError

TRIM_S = 10.0
TRIM_STEP_S = 0.02
_MESSAGE = msgspec.msgpack.Decoder(PeerMessage)
_ANYTHING = msgspec.msgpack.Decoder()
log = logging.getLogger(__name__)


class DataPlane:
    def __init__(
        self,
        identity: Identity,
        core: AgentCore,
        drain: Callable[[], None],
        flags: ReadyFlags,
        tasks: asyncio.TaskGroup,
        mail: Mail,
    ) -> None:
        self._mail = mail
        self._identity = identity
        self._core = core
        self._drain = drain
        self._flags = flags
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._pools: dict[RingId, Pool] = {}
        self._addresses: dict[str, str] = {}
        self._peers: frozenset[str] = frozenset()
        self._dialling: dict[tuple[str, str, Purpose], asyncio.Task[None]] = {}
        self._failures: dict[tuple[str, str, Purpose], str] = {}
        self._outgoing: dict[str, Link] = {}
        self._incoming: dict[str, list[Link]] = {}
        self._senders: dict[str, Sender] = {}
        self._receivers: dict[str, tuple[Link, Arrivals[Pool], Receiver]] = {}
        self._sent_at: dict[str, float] = {}
        self.door = joining.Door(tasks)
        self.take = self.door.take

    def _feed(self, event: Callable[[float], None]) -> None:
        event(clock.now())
        self._drain()

    def _feed_from_thread(self, event: Callable[[float], None], is_urgent: bool) -> None:
        self._mail.post(partial(self._feed, event), is_urgent)

    # Shared memory

    def open(self, ring: RingId, row_bytes: int) -> Pool:
        if ring not in self._pools:
            self._pools[ring] = Pool(row_bytes)
        return self._pools[ring]

    def close(self, ring: RingId) -> None:
        self._pools.pop(ring, None)

    async def run(self) -> None:
        """Give back memory after a burst, a buffer at a time so that no batch waits for it."""
        while True:
            await asyncio.sleep(TRIM_S)
            for ring in list(self._pools):
                while ring in self._pools and self._pools[ring].trim_one():
                    await asyncio.sleep(TRIM_STEP_S)

    # Dialling

    def connect(
        self, peers: frozenset[str], row_peers: frozenset[str], addresses: dict[str, str]
    ) -> None:
        self._addresses = addresses
        self._peers = peers
        wanted: set[tuple[str, str, Purpose]] = set()
        wanted.update((host, addresses[host], "ring") for host in peers & addresses.keys())
        wanted.update((host, addresses[host], "rows") for host in row_peers & addresses.keys())
        for key in self._dialling.keys() - wanted:
            self._dialling.pop(key).cancel()
        for key in wanted - self._dialling.keys():
            self._dialling[key] = self._tasks.create_task(self._stay_linked(*key))

    async def _stay_linked(self, host: str, address: str, purpose: Purpose) -> None:
        use: Callable[[Link, Callable[[], None]], Awaitable[None]]
        use = self._send_rows if purpose == "rows" else self._send_messages
        report = partial(self._report_failure, host, address, purpose)

        def failed(error: Exception) -> None:
            report(cause_of(error) or "its sockets for rows gave no answer")

        dialling = partial(dial, self._identity, address, purpose, host)
        try:
            while True:
                link = await keep_dialling(dialling, failed, clock.now())
                linked_at = clock.now()
                try:
                    await use(link, report)
                except (OSError, RingserveError) as error:
                    failed(error)
                finally:
                    link.abort()
                await asyncio.sleep(linked_at + REDIAL_S - clock.now())
        finally:
            report()

    def _report_failure(self, host: str, address: str, purpose: Purpose, cause: str = "") -> None:
        if self._failures.get((host, address, purpose), "") == cause:
            return
        if cause:
            log.info("waiting for agent %s: cannot reach %s: %s", host, address, cause)
            self._failures[host, address, purpose] = cause
        else:
            del self._failures[host, address, purpose]
        causes = (each for key, each in self._failures.items() if key[:2] == (host, address))
        self._core.dial_failed(host, address, next(causes, ""))
        self._drain()

    async def converse(self, link: Link) -> None:
        """Serve a link that another agent has dialled."""
        if link.peer.purpose == "ring":
            await self._receive_messages(link)
            return
        try:
            await self._receive_rows(link)
        except OSError as error:
            log.info("agent %s could not join its link for rows: %r", link.peer.name, error)

    # Messages

    def send(self, host: str, message: PeerMessage) -> None:
        """Send if there is a link. The protocol survives the loss of any of these messages."""
        # Every incarnation that has dialled hears a refusal, since the stale one needs it most.
        answers = isinstance(message, Refused) and host in self._incoming
        links = []
        if host in self._outgoing and not answers:
            links = [self._outgoing[host]]
        elif goes_back(message, must_dial=host in self._peers):
            links = self._incoming.get(host, [])
        for link in links:
            # Pulses for a paused host would pile up until they cost the link.
            if not (isinstance(message, Pulse) and link.unsent_bytes):
                link.send(message)

    async def _send_messages(self, link: Link, linked: Callable[[], None]) -> None:
        host = link.peer.name
        linked()
        self._outgoing[host] = link
        try:
            self._feed(partial(self._core.peer_changed, host, True))
            with suppress(LinkError):
                await self._listen(link)
        finally:
            del self._outgoing[host]
            self._feed(partial(self._core.peer_changed, host, False))

    async def _receive_messages(self, link: Link) -> None:
        host = link.peer.name
        self._incoming.setdefault(host, []).append(link)
        try:
            await self._listen(link)
        finally:
            self._incoming[host].remove(link)
            if not self._incoming[host]:
                del self._incoming[host]
                self._feed(partial(self._core.peer_left, host))

    async def _listen(self, link: Link) -> None:
        while True:
            message = await link.receive(_MESSAGE)
            if isinstance(message, Pulse):
                self._take_pulse(link.peer.name, message)
            else:
                self._core.from_peer(link.peer.name, message, clock.now())
            self._drain()

    def _take_pulse(self, host: str, pulse: Pulse) -> None:
        link, _, receiver = self._receivers.get(host, (None, None, None))
        intake = receiver.intake if receiver else Intake()
        if self._core.pulsed(host, pulse, intake, clock.now()) and link:
            self._wire_ended(link, "nothing arrives on it, though that host's probes do")

    # Rows

    def carry_out(self, order: LinkOrder) -> None:
        batch = order.batch
        pool = self._pools[batch.ring.unplaced]
        frame = pool.frame(order.index, batch.rows, batch.attachment_bytes)
        self._senders[order.host].send(order.ticket, batch, frame, order.flag)

    async def time_links(self, addresses: dict[str, str]) -> dict[str, LinkSpeed]:
        """Time each in turn. A link in use knows its speed, and one that fails is left out."""
        speeds = {}
        for host, address in addresses.items():
            delay_s, byte_s = self._core.links.measures.get(host, (0, 0))
            if not byte_s or clock.now() > self._sent_at.get(host, 0) + FRESH_S:
                delay_s, byte_s = await timing.measure(self._identity, host, address)
            if byte_s:
                speeds[host] = LinkSpeed(1 / byte_s, delay_s)
        return speeds

    async def _send_rows(self, link: Link, linked: Callable[[], None]) -> None:
        host = link.peer.name
        joined = await joining.join(link, self._addresses.get(self._identity.name, ""))
        endings = select.epoll()  # The loop would make a socket that it watched non-blocking.
        try:
            self._loop.add_reader(endings.fileno(), link.abort)
            for sock in joined.sockets:
                endings.register(sock, select.EPOLLRDHUP)
            self._senders[host] = self._start_sender(link, joined)
            linked()
            self._core.links.opened(host)
            self._feed(partial(self._core.row_link_changed, host, True, True))
            with suppress(LinkError):
                await link.receive(_ANYTHING)
        finally:
            self._loop.remove_reader(endings.fileno())
            endings.close()
            if sender := self._senders.pop(host, None):
                sender.stop()
                self._mail.remove_reader(sender.news.number)
                self._core.links.closed(host)
                self._feed(partial(self._core.row_link_changed, host, True, False))

    def _is_sound(self, buffer: Buffer) -> bool:
        batch = buffer.batch
        pool = self._pools[batch.ring.unplaced]
        return pool.is_sound(buffer.index, batch.rows, batch.attachment_bytes)

    def _start_sender(self, link: Link, joined: joining.Sockets) -> Sender:
        host = link.peer.name
        path = joined.path

        def sent(ticket: int, byte_s: float) -> None:
            self._sent_at[host] = clock.now()
            self._core.links.measured(host, path.round_trip_s / 2, byte_s)
            self._core.check_sent(host, ticket, self._is_sound)
            self._core.links.sent(host, ticket)
            self._drain()

        sender = Sender(*joined, self._flags, Meter(path), sent, partial(self._wire_ended, link))
        sender.start()
        self._mail.add_reader(sender.news.number, sender.collect)
        return sender

    async def _receive_rows(self, link: Link) -> None:
        host = link.peer.name
        offer = await link.receive(joining.OFFER, HANDSHAKE_S)
        if offer.only_timing:
            await timing.take_padding(link, await self.door.invite(link), self._flags)
            return
        if not self._core.accepts_rows(host, offer.origin):
            link.send(joining.Declined(f"it expects {host} at another address"))
            return
        sockets, secret = await self.door.invite(link)
        arrivals = Arrivals(host, self._core, self._pools, self._feed_from_thread)
        inbox = Inbox(self._flags, arrivals)
        receiver = Receiver(sockets, secret, inbox, partial(self._wire_ended, link))
        receiver.start()
        if host in self._receivers:
            replaced_link, replaced, _ = self._receivers[host]
            replaced.is_current = False
            replaced_link.abort()
        self._receivers[host] = link, arrivals, receiver
        try:
            self._feed(partial(self._core.row_link_changed, host, False, True))
            await link.receive(_ANYTHING)
        finally:
            receiver.stop()
            if arrivals.is_current:
                arrivals.is_current = False
                del self._receivers[host]
                self._feed(partial(self._core.row_link_changed, host, False, False))

    def _wire_ended(self, link: Link, why: str) -> None:
        """Any thread may call this."""
        log.info("a link for rows ended, with agent %s: %s", link.peer.name, why)
        self._loop.call_soon_threadsafe(link.abort)

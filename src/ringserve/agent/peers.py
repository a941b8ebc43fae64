"""Links for messages between agents."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec

from ringserve import clock
from ringserve.agent.core import AgentCore
from ringserve.errors import RingserveError
from ringserve.protocol.fence import Refused
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import REDIAL_S, Link, dial
from ringserve.protocol.ring import PeerMessage
from ringserve.usage.line import incarnations

_MESSAGE = msgspec.msgpack.Decoder(PeerMessage)
log = logging.getLogger(__name__)


class Peers:
    def __init__(
        self,
        identity: Identity,
        core: AgentCore,
        drain: Callable[[], None],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._identity = identity
        self._core = core
        self._drain = drain
        self._tasks = tasks
        self._dialling: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._outgoing: dict[str, Link] = {}
        self._incoming: dict[str, list[Link]] = {}

    def connect(self, peers: frozenset[str], addresses: dict[str, str]) -> None:
        wanted = {(host, addresses[host]) for host in peers if host in addresses}
        for key in self._dialling.keys() - wanted:
            self._dialling.pop(key).cancel()
        for key in wanted - self._dialling.keys():
            self._dialling[key] = self._tasks.create_task(self._stay_linked(*key))

    def incarnations(self) -> dict[str, int]:
        return incarnations((host for host, _ in self._dialling), self._outgoing)

    def send(self, host: str, message: PeerMessage) -> None:
        """Send if there is a link. The protocol survives the loss of any of these messages."""
        if isinstance(message, Refused) and host in self._incoming:
            # Every incarnation that has dialled hears it, since the stale one needs it most.
            for link in self._incoming[host]:
                link.send(message)
        elif host in self._outgoing:
            self._outgoing[host].send(message)

    async def converse(self, link: Link) -> None:
        host = link.peer.name
        self._incoming.setdefault(host, []).append(link)
        try:
            await self._listen(link)
        finally:
            self._incoming[host].remove(link)
            if not self._incoming[host]:
                del self._incoming[host]
                self._core.peer_left(host, clock.now())
                self._drain()

    async def _stay_linked(self, host: str, address: str) -> None:
        reason = ""
        while True:
            try:
                link = await dial(self._identity, address, "ring", host)
            except RingserveError as error:
                if reason != (reason := str(error)):
                    log.info("waiting for agent %s: %s", host, reason)
            else:
                await self._use(host, link)
            await asyncio.sleep(REDIAL_S)

    async def _use(self, host: str, link: Link) -> None:
        self._outgoing[host] = link
        self._core.peer_changed(host, True, clock.now())
        try:
            with suppress(LinkError):
                await self._listen(link)
        finally:
            link.abort()
            del self._outgoing[host]
            self._core.peer_changed(host, False, clock.now())
            self._drain()

    async def _listen(self, link: Link) -> None:
        while True:
            message = await link.receive(_MESSAGE)
            self._core.from_peer(link.peer.name, message, clock.now())
            self._drain()

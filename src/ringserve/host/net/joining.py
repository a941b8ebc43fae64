"""How a link for rows gets its sockets and its secret, over a message link between the two agents.

- TLS on the message link has proved both names before anything here is said. That link lasts as
  long as the rows' sockets, so its rotation of credentials is theirs too, and so is its end.
- The listener makes the secret and the tickets afresh, so nothing that was recorded can pass later.
  A ticket lets one socket join that one link, once.
- Rows go unencrypted only through a Unix socket with a secret name. No proxy or tunnel can make two
  machines pass for one, as it could with addresses.
"""

import asyncio
import secrets
import socket
from contextlib import ExitStack, suppress
from typing import Annotated, NamedTuple

import msgspec

from ringserve.host.net._pump import MAX_SOCKETS
from ringserve.host.net.cipher import SECRET_BYTES
from ringserve.protocol import tcp
from ringserve.protocol.handshake import HANDSHAKE_S, ROWS, LinkError, RejectedError
from ringserve.protocol.link import OUTLAST_PAUSES, Link
from ringserve.protocol.lobby import Lobby
from ringserve.protocol.tcp import Path
from ringserve.system import clock

SOCKETS = 4
TICKET_BYTES = 16
MAX_JOINING = 256
"""Connections that have not yet shown a ticket. The oldest makes room, if it has had its time."""
KEEPALIVE_S = 2
"""How soon the kernel asks after an idle link, whose other end may have lost power."""


class Offer(msgspec.Struct, frozen=True, tag=True):
    origin: str
    """Where the dialler listens, by its own assignment."""
    only_timing: bool = False
    """It will carry padding alone, and replaces no link."""


class Invitation(msgspec.Struct, frozen=True, tag=True):
    secret: Annotated[bytes, msgspec.Meta(min_length=SECRET_BYTES, max_length=SECRET_BYTES)]
    tickets: Annotated[tuple[bytes, ...], msgspec.Meta(min_length=1, max_length=MAX_SOCKETS)]
    local_name: str
    """Of an abstract Unix socket, which only a dialler on the same machine can reach."""


class Declined(msgspec.Struct, frozen=True, tag=True):
    reason: str


class Joined(msgspec.Struct, frozen=True, tag=True):
    """First from the dialler, and then from the listener, once it too has the sockets."""

    local: bool


class Sockets(NamedTuple):
    sockets: list[socket.socket]
    secret: bytes | None
    """None for a Unix socket."""

    @property
    def path(self) -> Path:
        return tcp.path_of(self.sockets) if self.secret else Path()


OFFER = msgspec.msgpack.Decoder(Offer)
_REPLY = msgspec.msgpack.Decoder(Invitation | Declined)
_JOINED = msgspec.msgpack.Decoder(Joined)


async def join(link: Link, origin: str, *, only_timing: bool = False) -> Sockets:
    """The dialler's part."""
    loop = asyncio.get_running_loop()
    tcp.keep_alive(link.socket, KEEPALIVE_S)
    link.send(Offer(origin, only_timing))
    reply = await link.receive(_REPLY, HANDSHAKE_S)
    if isinstance(reply, Declined):
        raise RejectedError(reply.reason)
    sockets: list[socket.socket] = []
    with ExitStack() as on_failure:
        async with asyncio.timeout(HANDSHAKE_S):
            here, there = tcp.hosts_of(link.socket)
            if here == there:
                with suppress(OSError):
                    sock = await tcp.open_socket(socket.AF_UNIX, f"\0{reply.local_name}")
                    sockets.append(on_failure.enter_context(sock))
            local = bool(sockets)
            if local:
                await loop.sock_sendall(sockets[0], reply.tickets[0])
            for ticket in () if local else reply.tickets:
                target = link.socket.getpeername()
                sock = await tcp.open_socket(link.socket.family, target, for_rows=True)
                sockets.append(on_failure.enter_context(sock))
                tcp.tune(sock, KEEPALIVE_S)
                # The message link notices a dead machine, and its end is this socket's too.
                tcp.set_patience(sock, for_pause=link.peer.purpose in OUTLAST_PAUSES)
                await loop.sock_sendall(sock, ROWS + ticket)
            link.send(Joined(local))
            await link.receive(_JOINED)
        on_failure.pop_all()
    return Sockets(sockets, None if local else reply.secret)


class Door:
    """The listener's part."""

    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._awaited: dict[bytes, asyncio.Future[socket.socket]] = {}
        self._lobby = Lobby(MAX_JOINING)

    def take(self, sock: socket.socket) -> None:
        """A connection that says it is for rows."""
        if self._lobby.is_full:
            self._lobby.make_room(clock.now())
        if self._lobby.is_full:
            sock.close()
            return
        self._lobby.enter(sock, clock.now())
        self._tasks.create_task(self._ask_for_ticket(sock))

    async def _ask_for_ticket(self, sock: socket.socket) -> None:
        ticket = b""
        with suppress(OSError, LinkError):
            async with asyncio.timeout(HANDSHAKE_S):
                ticket = await _read_ticket(sock)
        self._lobby.leave(sock)
        awaited = self._awaited.pop(ticket, None)
        if awaited and not awaited.done():
            awaited.set_result(sock)
        else:
            sock.close()

    async def invite(self, link: Link) -> Sockets:
        loop = asyncio.get_running_loop()
        awaited = {secrets.token_bytes(TICKET_BYTES): loop.create_future() for _ in range(SOCKETS)}
        secret = secrets.token_bytes(SECRET_BYTES)
        invitation = Invitation(secret, tuple(awaited), f"ringserve/{secrets.token_hex(16)}")
        self._awaited.update(awaited)
        try:
            with socket.socket(socket.AF_UNIX) as listener:
                listener.bind(f"\0{invitation.local_name}")
                listener.listen()
                listener.setblocking(False)
                link.send(invitation)
                async with asyncio.timeout(HANDSHAKE_S):
                    joined = await link.receive(_JOINED)
                    if joined.local:
                        sockets = [await _accept_local(listener, invitation.tickets[0])]
                    else:
                        sockets = [await each for each in awaited.values()]
                        awaited = {}
        finally:
            for ticket, unused in awaited.items():
                self._awaited.pop(ticket, None)
                if unused.done() and not unused.cancelled():
                    unused.result().close()
        link.send(joined)
        return Sockets(sockets, None if joined.local else secret)


async def _accept_local(listener: socket.socket, ticket: bytes) -> socket.socket:
    sock, _ = await asyncio.get_running_loop().sock_accept(listener)
    with ExitStack() as on_failure:
        on_failure.enter_context(sock)
        if not secrets.compare_digest(await _read_ticket(sock), ticket):
            raise LinkError("another process took the local socket")
        on_failure.pop_all()
    return sock


async def _read_ticket(sock: socket.socket) -> bytes:
    ticket = b""
    while len(ticket) < TICKET_BYTES:
        more = await asyncio.get_running_loop().sock_recv(sock, TICKET_BYTES - len(ticket))
        if not more:
            raise LinkError("the other end closed it")
        ticket += more
    return ticket

"""Authenticated, encrypted links that carry messages, for asyncio shells."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

import msgspec

from ringserve.errors import RingserveError
from ringserve.protocol.handshake import (
    GREETING,
    HANDSHAKE_S,
    LENGTH,
    MAX_HELLO_BYTES,
    MESSAGES,
    ROWS,
    Hello,
    Identity,
    LinkError,
    Purpose,
    Rejected,
    RejectedError,
    frame,
    split_address,
)

MAX_MESSAGE_BYTES = 16 << 20
MAX_UNSENT_BYTES = 64 << 20
"""A peer that lets this much pile up loses its link."""
MAX_HANDSHAKES = 1024
REDIAL_S = 0.2
DEAD_PEER_S = 60
"""TCP gives up on a machine that acknowledges nothing for this long. A pause can be shorter."""

T = TypeVar("T")
log = logging.getLogger(__name__)


class Link:
    peer: Hello

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def send(self, message: object) -> None:
        """Queue a message. On a link that has ended, this does nothing: `receive` reports it."""
        transport = self._writer.transport
        if transport.is_closing():
            return
        if transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            transport.abort()
        else:
            transport.write(frame(message))

    async def receive(
        self,
        decoder: msgspec.msgpack.Decoder[T],
        within_s: float | None = None,
        max_bytes: int = MAX_MESSAGE_BYTES,
    ) -> T:
        try:
            async with asyncio.timeout(within_s):
                (size,) = LENGTH.unpack(await self._reader.readexactly(LENGTH.size))
                if size > max_bytes:
                    raise LinkError(f"a message of {size} bytes is over the limit of {max_bytes}")
                return decoder.decode(await self._reader.readexactly(size))
        except TimeoutError as error:
            raise LinkError("the other end went silent") from error
        except (OSError, EOFError) as error:
            raise LinkError(f"the link closed ({type(error).__name__})") from error
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise LinkError(f"a malformed message: {error}") from error

    def close(self) -> None:
        """Close once the queued messages are sent."""
        self._writer.close()

    def abort(self) -> None:
        self._writer.transport.abort()

    async def _greet(self, identity: Identity, dialled: Purpose | None) -> None:
        certificate = self._writer.get_extra_info("peercert")
        greeting = await self.receive(GREETING, HANDSHAKE_S, MAX_HELLO_BYTES)
        self.peer = identity.check(greeting, certificate, dialled=dialled)


def tune(sock: socket.socket, keepalive_s: int = DEAD_PEER_S // 4) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, keepalive_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, keepalive_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_PEER_S * 1000)


async def dial(identity: Identity, address: str, purpose: Purpose) -> Link:
    """Make a link, or raise `LinkError`."""
    host, port = split_address(address)
    try:
        async with asyncio.timeout(HANDSHAKE_S):
            reader, writer = await asyncio.open_connection(host, port)
            link = Link(reader, writer)
            try:
                tune(writer.get_extra_info("socket"))
                writer.write(MESSAGES)
                await writer.start_tls(identity.cluster.tls(identity.role, server=False))
                link.send(identity.hello(purpose))
                await link._greet(identity, purpose)
            except BaseException:
                link.abort()
                raise
    except OSError as error:
        raise LinkError(f"cannot reach {address}: {str(error) or 'no answer'}") from error
    return link


async def dial_loader(
    identity: Identity, purpose: Purpose, waiting: Callable[[str], None] = lambda why: None
) -> Link:
    """Try every loader until the leading one answers. `waiting` hears of each failed try."""

    async def keep_trying(address: str) -> Link:
        while True:
            try:
                return await dial(identity, address, purpose)
            except RingserveError as error:
                waiting(str(error))
            await asyncio.sleep(REDIAL_S)

    while True:
        # All at once, because a paused loader accepts the connection and then says nothing.
        tries = [asyncio.create_task(keep_trying(at)) for at in identity.cluster.settings.loaders]
        try:
            done, _ = await asyncio.wait(tries, timeout=HANDSHAKE_S, return_when="FIRST_COMPLETED")
        finally:
            for task in tries:
                task.cancel()
        if done:
            link, *spare = (task.result() for task in done)
            for other in spare:
                other.abort()
            return link


async def stay_with_loader(
    identity: Identity, purpose: Purpose, converse: Callable[[Link], Awaitable[None]]
) -> NoReturn:
    """Run `converse` on a link to the leading loader, and again whenever that link ends."""
    reasons: set[str] = set()

    def waiting(why: str) -> None:
        if why not in reasons:
            reasons.add(why)
            log.info("waiting for a loader: %s", why)

    while True:
        link = await dial_loader(identity, purpose, waiting)
        reasons.clear()
        try:
            await converse(link)
        except LinkError as error:
            log.info("lost the %s link to the loader: %s", purpose, error)
        finally:
            link.abort()
        await asyncio.sleep(REDIAL_S / 4)


def bind(address: str) -> socket.socket:
    """Return a listening socket."""
    host, port = split_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=4096)
    except OSError as error:
        raise RingserveError(f"cannot listen on {address}: {error}") from error


def advertised(listener: socket.socket, advertise: str | None) -> str:
    """The address that others should dial."""
    host, port = listener.getsockname()[:2]
    if advertise:
        return advertise
    if host in ("0.0.0.0", "::"):
        host = socket.gethostname()
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def serve(
    identity: Identity,
    listener: socket.socket,
    converse: Callable[[Link], Awaitable[None]],
    *,
    objection: Callable[[Hello], str | None] = lambda hello: None,
    take_rows: Callable[[socket.socket], None] = socket.socket.close,
) -> NoReturn:
    """Run `converse` on each link that is dialled, unless `objection` gives a reason not to.

    A link ends when `converse` returns or raises `LinkError`. Any other exception is a bug, and
    ends `serve`. A connection for rows goes to `take_rows` before its TLS handshake.
    """
    loop = asyncio.get_running_loop()
    handshakes = asyncio.Semaphore(MAX_HANDSHAKES)

    async def secure(sock: socket.socket) -> Link | None:
        tune(sock)
        kind = await loop.sock_recv(sock, 1)
        if kind != MESSAGES:
            (take_rows if kind == ROWS else socket.socket.close)(sock)
            return None
        reader = asyncio.StreamReader()
        transport, protocol = await loop.connect_accepted_socket(
            lambda: asyncio.StreamReaderProtocol(reader),
            sock,
            ssl=identity.cluster.tls(identity.role, server=True),
        )
        link = Link(reader, asyncio.StreamWriter(transport, protocol, reader, loop))
        try:
            await link._greet(identity, None)
            if reason := objection(link.peer):
                raise RejectedError(reason)
        except BaseException as error:
            link.send(Rejected(str(error)))
            link.close()
            raise
        link.send(identity.hello(link.peer.purpose))
        return link

    async def attend(sock: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                link = await secure(sock)
        except (OSError, RingserveError) as error:
            log.debug("turned a connection away: %s", error)
            sock.close()
            return
        finally:
            handshakes.release()
        if link:
            try:
                with suppress(LinkError):
                    await converse(link)
            finally:
                link.close()

    listener.setblocking(False)
    async with asyncio.TaskGroup() as group:
        while True:
            await handshakes.acquire()
            try:
                sock, _ = await loop.sock_accept(listener)
            except OSError as error:
                log.warning("cannot accept a connection: %s", error)
                handshakes.release()
                await asyncio.sleep(REDIAL_S)
            else:
                group.create_task(attend(sock))
    raise AssertionError("the accept loop never ends")

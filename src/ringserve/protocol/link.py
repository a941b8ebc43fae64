"""Authenticated, encrypted links that carry messages, for asyncio shells.

- A link outlives a rotation, and loses no message in it. When the dialler's credentials change, it
  makes a new connection under them. Each end then writes `MOVED` as its last word on the old one,
  and reads the new one only after the other's. A link that has carried much moves in the same way,
  since `ssl` cannot ask TLS for a new key.
- A link that stays under an untrusted authority is cut.
- A dialler gives up a stalled link if the same name takes a fresh connection: at once if that is by
  another path, and otherwise once TCP has had time to try again. Or a new address, a path that
  drops large packets, or an old kernel's long pause after a cut would last until TCP gives up.
- A link that streams depend on outlasts a pause of the other process, but not a silent machine.
- A relay acknowledges what it fails to pass on, so TCP sees no stall. Both ends of such a link
  therefore write beats. If those stop either way, and yet the other process can finish a fresh
  handshake, it is not paused, and the dialler gives the link up.
- A gateway's dial counts only once a full-size probe has passed each way, as a prompt must.
- A later release may add fields and kinds of message. Both are ignored, unless a reply is due.
"""

import asyncio
import logging
import secrets
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from functools import partial
from typing import NoReturn, TypeGuard, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.protocol import patches, tcp, tls_thread
from ringserve.protocol.cluster import Standing
from ringserve.protocol.control import Unreachable
from ringserve.protocol.handshake import (
    GREETING,
    HANDSHAKE_S,
    LENGTH,
    MAX_HELLO_BYTES,
    MESSAGES,
    OFFERS,
    OPENINGS,
    ROWS,
    TOO_NEW,
    USAGE,
    WEIGHTS,
    Hello,
    Identity,
    LinkError,
    Purpose,
    Rejected,
    RejectedError,
    frame,
    split_address,
)
from ringserve.protocol.health import Pulse
from ringserve.protocol.lobby import Lobby
from ringserve.protocol.tcp import UnreachableError
from ringserve.protocol.trust import Trust
from ringserve.system import clock
from ringserve.system.errors import RingserveError

MAX_MESSAGE_BYTES = 16 << 20
MAX_UNSENT_BYTES = 64 << 20
"""A peer that lets this much pile up loses its link."""
MAX_HANDSHAKES = 1024
REDIAL_S = 0.2
"""The longest pause between two dials."""
FIRST_REDIAL_S = 0.02
REDIAL_SHARE = 0.02
"""Between those, the pause is this share of the time that the other end has been away."""
CONNECT_S = 3.0
"""A dial that has no connection by then fails, and its name is looked up afresh by the next."""
CHECK_S = 2.0
"""How often a node looks whether its credentials have changed."""
QUIET_S = 2.5
"""A beat is written at each of those looks, so after this long one is overdue."""
UNHEARD_CHECKS = 3
"""After the dialler's own pause, the listener's word that it hears nothing is briefly stale."""
STALL_POLL_S = 0.25
PROBE_S = 2.0
"""A dial's full-size probe has this long to come back."""
MAX_CONNECTIONS = 8
"""Of one link: the newest, and those that are not yet read to their end."""
REKEY_BYTES = 64 << 30
"""TLS 1.3 allows one AES-GCM key 362 GiB (RFC 8446, section 5.5)."""
OUTLAST_PAUSES: tuple[Purpose, ...] = "sessions", "ring", "rows"
MAY_BE_HELD: tuple[Purpose, ...] = "control", "usage"
MOVED = LENGTH.pack(0)
IS_PATCH = 1 << 31
BEAT, DEAF_BEAT = LENGTH.pack(0xFFFF_FFFF), LENGTH.pack(0xFFFF_FFFE)
"""No message is so long. The second says that the other end's beat is overdue."""
_MARKERS = MOVED, BEAT, DEAF_BEAT
_SILENT = "it took the connection, and then said nothing"
_SMALL_ONLY = "small packets pass, but a full-size probe does not"
_UNKNOWN_KIND = " - at `$.type`"
_NO_LIMIT = nullcontext()
_PULSE = msgspec.msgpack.Decoder(Pulse)

T = TypeVar("T")
log = logging.getLogger(__name__)


class Link:
    peer: Hello
    _trust: Trust
    _is_later = False

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self._unread = deque([(reader, writer)])
        self._redial: Callable[[], Awaitable[Link]] | None = None
        self._answers: Callable[[], Awaitable[bool]] | None = None
        self._renewal: asyncio.Task[None] | None = None
        self._renewing = asyncio.Lock()
        self._carried = 0
        self.received_bytes = 0
        self._last_sent = self._last_received = b""
        self.dialled = ""
        """The address, at the end that dialled it."""
        self._path_check: asyncio.Task[None] | None = None
        self._unheard_checks = 0
        """For how many the other end has been saying that nothing reaches it."""

    @property
    def socket(self) -> socket.socket:
        """The newest connection's, to be looked at and not used."""
        sock: socket.socket | None = self._writer.get_extra_info("socket")
        if sock is None:
            raise ConnectionError("the link has closed")
        return sock

    @property
    def has_ended(self) -> bool:
        return self._writer.is_closing()

    @property
    def silent_s(self) -> float:
        """By the kernel's count, so neither a long message nor this process's pause is silence."""
        with suppress(OSError):  # Its end may not have been reported yet.
            return 0 if self.has_ended else tcp.silent_s(self.socket)
        return 0

    @property
    def unsent_bytes(self) -> int:
        """Beyond those that the kernel holds."""
        return 0 if self._writer.is_closing() else self._writer.transport.get_write_buffer_size()

    def send(self, message: object) -> None:
        """Queue a message. On a link that has ended, this does nothing: `receive` reports it."""
        self._write(frame(message))

    def send_change(self, body: bytes) -> None:
        """Send an encoded message as a patch on the last that was sent in this way.

        A listener has too many links to keep that for each, so a dialler's is only packed.
        """
        patch = patches.make(self._last_sent, body)
        self._last_sent = b"" if self.dialled else body
        self._write(LENGTH.pack(IS_PATCH | len(patch)) + patch)

    def _write(self, data: bytes) -> None:
        transport = self._writer.transport
        if transport.is_closing():
            return
        if self.unsent_bytes > MAX_UNSENT_BYTES:
            transport.abort()
        else:
            transport.write(data)
            self._carried += len(data)

    async def drain(self) -> None:
        """Wait until little is unsent, or the link has ended. For a sender that can burst."""
        with suppress(OSError):
            await self._writer.drain()

    async def receive(
        self,
        decoder: msgspec.msgpack.Decoder[T],
        within_s: float | None = None,
        max_bytes: int = MAX_MESSAGE_BYTES,
        refusal: Callable[[str], object] | None = None,
    ) -> T:
        """`refusal` makes the reply to a kind of message that only a later release knows."""
        try:
            async with _NO_LIMIT if within_s is None else asyncio.timeout(within_s):
                while True:
                    try:
                        return decoder.decode(await self._next_body(max_bytes))
                    except msgspec.ValidationError as error:
                        if not (self._is_later and str(error).endswith(_UNKNOWN_KIND)):
                            raise
                        if refusal:
                            self.send(refusal(TOO_NEW))
        except TimeoutError as error:
            raise LinkError("the other end went silent") from error
        except (OSError, EOFError) as error:
            raise LinkError(f"the link closed ({type(error).__name__})") from error
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise LinkError(f"a malformed message: {error}") from error

    async def _next_body(self, max_bytes: int) -> bytes:
        while (prefix := await self._unread[0][0].readexactly(LENGTH.size)) in _MARKERS:
            if prefix == MOVED:
                await self._read_on()
            else:
                self._unheard_checks = 0 if prefix == BEAT else self._unheard_checks or 1
        is_patch, size = divmod(LENGTH.unpack(prefix)[0], IS_PATCH)
        if size > max_bytes:
            raise LinkError(f"a message of {size} bytes is over the limit of {max_bytes}")
        self._carried += size
        self.received_bytes += size
        body = await self._unread[0][0].readexactly(size)
        if is_patch:
            body = patches.apply(self._last_received, body, max_bytes)
            self._last_received = body if self.dialled else b""
        return body

    def close(self) -> None:
        """Close once the queued messages are sent."""
        self._set_patience(for_pause=False)
        for _, writer in self._unread:
            writer.close()
        if self._renewal:
            self._renewal.cancel()

    def abort(self) -> None:
        self._set_patience(for_pause=False)
        for _, writer in self._unread:
            writer.transport.abort()
        if self._renewal:
            self._renewal.cancel()

    async def _greet(self, identity: Identity, dialled: Purpose | None) -> None:
        extra = self._writer.get_extra_info
        self._trust = Trust(extra("peercert"), extra("sslcontext"))
        greeting = await self.receive(GREETING, HANDSHAKE_S, MAX_HELLO_BYTES)
        if dialled and _is_for_now(greeting):
            log.info("waiting for a loader: %s", greeting.reason)
        while dialled and _is_for_now(greeting):
            greeting = await self.receive(GREETING, HANDSHAKE_S, MAX_HELLO_BYTES)
        self.peer = identity.check(greeting, self._trust.certificate, dialled=dialled)
        self._is_later = self.peer.is_later

    def _move(self, new: "Link") -> None:
        """Take over another link's connection."""
        if self._writer.is_closing() or len(self._unread) >= MAX_CONNECTIONS:
            new.abort()
            self.abort()
            return
        self._set_patience(for_pause=False)
        self._writer.write(MOVED)
        self._writer, self._trust = new._writer, new._trust
        self._unread += new._unread

    async def _read_on(self) -> None:
        async with self._renewing:  # The listener's `MOVED` may overtake its greeting.
            if len(self._unread) == 1:
                raise LinkError("the link was lost while it moved to new credentials")
            self._unread.popleft()[1].close()

    def is_stalled(self) -> bool:
        return not self._writer.is_closing() and tcp.is_stalled(self.socket)

    def _set_patience(self, *, for_pause: bool) -> None:
        if not self._writer.is_closing():
            with suppress(OSError):  # Its end may not have been reported yet.
                tcp.set_patience(self.socket, for_pause=for_pause)

    async def _check_path(self) -> None:
        with suppress(OSError, LinkError), await tcp.connect(self.dialled, CHECK_S) as fresh:
            if self.is_stalled() and tcp.hosts_of(fresh) != tcp.hosts_of(self.socket):
                log.info("%s now answers by another path", self.dialled)
                self.abort()
            elif await _lasts(self.is_stalled, tcp.RETRANSMIT_S):
                log.info("%s answers, but the link to it stays stalled", self.dialled)
                self.abort()

    def _lacks_beats(self) -> bool:
        return self.silent_s > QUIET_S or self._unheard_checks > UNHEARD_CHECKS

    async def _check_relay(self, answers: Callable[[], Awaitable[bool]]) -> None:
        if await answers():
            # Word that this end is heard again comes only with the next beat.
            wait_s = tcp.RETRANSMIT_S + (QUIET_S if self._unheard_checks else 0)
            if await _lasts(self._lacks_beats, wait_s):
                log.info("%s answers, but the link to it carries nothing", self.dialled)
                self.abort()

    async def _probe(self, address: str) -> None:
        self.send(Pulse(0))
        try:
            await self.receive(_PULSE, PROBE_S)
        except LinkError as error:
            is_late = isinstance(error.__cause__, TimeoutError)
            raise UnreachableError(address, _SMALL_ONLY if is_late else str(error)) from error

    def _check(self, standing: Standing) -> None:
        if self.peer.purpose in OUTLAST_PAUSES:
            self._set_patience(for_pause=not self.is_stalled())
            self._unheard_checks += bool(self._unheard_checks)
            if not self.unsent_bytes:
                self._write(DEAF_BEAT if self.silent_s > QUIET_S else BEAT)
        checking = self._path_check and not self._path_check.done()
        if self.dialled and not checking and self.is_stalled():
            self._path_check = asyncio.create_task(self._check_path())
        elif self._answers and not checking and self._lacks_beats():
            self._path_check = asyncio.create_task(self._check_relay(self._answers))
        if self._renewal and not self._renewal.done():
            return
        if self._trust.is_lost(standing):
            who = f"{self.peer.role} {self.peer.name}"
            log.warning("cutting the link to %s, whose credential is no longer trusted", who)
            self.abort()
        elif self._redial and (self._trust.is_outdated(standing) or self._carried > REKEY_BYTES):
            self._renewal = asyncio.create_task(self._renew(self._redial))

    async def _renew(self, redial: Callable[[], Awaitable["Link"]]) -> None:
        with suppress(RingserveError):  # The other end may be paused, or a step behind.
            async with self._renewing:
                new = await redial()
                self._carried = 0
                self._move(new)


async def _lasts(holds: Callable[[], bool], for_s: float) -> bool:
    until = clock.now() + for_s + STALL_POLL_S
    while (held := holds()) and clock.now() < until:
        await asyncio.sleep(STALL_POLL_S)
    return held


def _is_for_now(greeting: object) -> TypeGuard[Rejected]:
    return isinstance(greeting, Rejected) and greeting.for_now


_watched: dict[Identity, tuple[set[Link], asyncio.Task[None]]] = {}


def _watch(identity: Identity, link: Link) -> None:
    """One task looks at a node's credentials for all its links, for as long as it has any."""

    async def check_each() -> None:
        while links:
            await asyncio.sleep(CHECK_S)
            standing = identity.cluster.standing(identity.role)
            links.difference_update([each for each in links if each._writer.is_closing()])
            for each in links:
                each._check(standing)

    if identity not in _watched or _watched[identity][1].done():
        links: set[Link] = set()
        _watched[identity] = links, asyncio.create_task(check_each())
    _watched[identity][0].add(link)


async def dial(identity: Identity, address: str, purpose: Purpose, name: str = "") -> Link:
    """Make a link, to the node of that name if one is given, or raise `LinkError`."""
    hello = replace(identity.hello(purpose), link=1 + secrets.randbits(62))
    link = await _connect(identity, address, hello)
    if name and link.peer.name != name:
        link.abort()
        raise UnreachableError(address, f"it is {link.peer.role} {link.peer.name}, not {name}")
    link.dialled = address
    link._redial = partial(_connect, identity, address, replace(hello, renews=True))
    if purpose in OUTLAST_PAUSES:
        link._answers = partial(_answers, identity, address, purpose)
    _watch(identity, link)
    return link


async def _answers(identity: Identity, address: str, purpose: Purpose) -> bool:
    """Whether a process runs there. It is asked to renew no link, so all it does is refuse."""
    try:
        (await _connect(identity, address, replace(identity.hello(purpose), renews=True))).abort()
    except RingserveError as error:
        return isinstance(error, RejectedError)
    return True


def cause_of(error: Exception) -> str:
    """Why a dial failed, without the address."""
    return error.cause if isinstance(error, UnreachableError) else str(error)


async def try_dials(identity: Identity, agents: dict[str, str]) -> tuple[Unreachable, ...]:
    """Dial each agent at its address, as this node would in order to serve. Return the failures."""
    purpose: Purpose = "sessions" if identity.role == "gateway" else "rows"

    async def attempt(name: str, address: str) -> Unreachable | None:
        try:
            async with asyncio.timeout(CONNECT_S + 1):
                link = await dial(identity, address, purpose, name)
        except TimeoutError:
            return Unreachable(name, address, _SILENT)
        except RingserveError as error:
            return Unreachable(name, address, cause_of(error))
        link.close()
        return None

    failures = await asyncio.gather(*(attempt(*agent) for agent in sorted(agents.items())))
    return tuple(failure for failure in failures if failure)


async def _connect(identity: Identity, address: str, hello: Hello) -> Link:
    tls = identity.cluster.tls(identity.role, server=False)
    sock = await tcp.connect(address, CONNECT_S)
    try:
        async with asyncio.timeout(HANDSHAKE_S) as limit:
            reader, writer = await asyncio.open_connection(sock=sock)
            link = Link(reader, writer)
            try:
                tcp.tune(link.socket)
                writer.write(OPENINGS.get(hello.purpose, MESSAGES))
                await writer.start_tls(tls)
                link.send(hello)
                if hello.purpose in MAY_BE_HELD:
                    limit.reschedule(None)  # Each greeting has a limit of its own.
                await link._greet(identity, hello.purpose)
                if hello.probes:
                    await link._probe(address)
            except BaseException:
                link.abort()
                raise
    except TimeoutError as error:
        raise UnreachableError(address, _SILENT) from error
    except OSError as error:
        cause = str(error) or "the other end closed it"
        raise UnreachableError(address, f"the TLS handshake failed: {cause}") from error
    return link


def _pause_s(away_s: float) -> float:
    return min(max(FIRST_REDIAL_S, REDIAL_SHARE * away_s), REDIAL_S)


async def keep_dialling(
    dialling: Callable[[], Awaitable[T]],
    failed: Callable[[RingserveError], None],
    since: float,
    pause_s: Callable[[float], float] = _pause_s,
) -> T:
    """Dial until that works: often at first, so that a node which restarts is found at once."""
    while True:
        try:
            return await dialling()
        except RingserveError as error:
            failed(error)
        await asyncio.sleep(pause_s(clock.now() - since))


async def stay_linked(
    linking: Callable[[], Awaitable[Link]], converse: Callable[[Link], Awaitable[None]]
) -> NoReturn:
    """Run `converse` on a link, and on a new one whenever that ends."""
    while True:
        link = await linking()
        linked_at = clock.now()
        try:
            await converse(link)
        except LinkError as error:
            peer = link.peer
            log.info("lost the %s link to %s %s: %s", peer.purpose, peer.role, peer.name, error)
        finally:
            link.abort()
        # A link that has lasted is dialled again at once, because streams may be waiting for it.
        await asyncio.sleep(linked_at + REDIAL_S - clock.now())


def bind(address: str) -> socket.socket:
    """Return a listening socket. `[::]` means every address, those of IPv4 too."""
    host, port = split_address(address)
    try:
        families = {found[0] for found in socket.getaddrinfo(host, port)}
        family = socket.AF_INET if socket.AF_INET in families else socket.AF_INET6
        both = host == "::" and socket.has_dualstack_ipv6()
        return socket.create_server((host, port), family=family, backlog=4096, dualstack_ipv6=both)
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


async def accept(
    identity: Identity,
    sock: socket.socket,
    objection: Callable[[Hello], str | None],
    links: dict[Hello, Link],
    hold: Callable[[Hello], Awaitable[bool]] | None = None,
) -> Link | None:
    """Return a new link, or None if the connection renews one of `links`."""
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(reader)  # uvloop would return its TLS layer instead.
    tls = identity.cluster.tls(identity.role, server=True)
    if identity.role == "loader":
        transport = await tls_thread.secure(protocol, sock, tls)
    else:  # An agent has few links, and busy ones, for which the loop's own TLS is faster.
        transport, _ = await loop.connect_accepted_socket(lambda: protocol, sock, ssl=tls)
    link = Link(reader, asyncio.StreamWriter(transport, protocol, reader, loop))
    try:
        await link._greet(identity, None)
        peer = link.peer
        renewed = links.get(replace(peer, renews=False)) if peer.renews and peer.link else None
        if peer.renews and not renewed:
            raise RejectedError("there is no such link to renew")
        while hold and not renewed and await hold(peer):
            if reader.at_eof() or link.has_ended:
                raise LinkError("the dialler has gone")
            if not identity.cluster.standing(identity.role).trusts(link._trust.certificate):
                raise RejectedError("the credential that it dialled with is no longer trusted")
            if len(identity.cluster.settings.loaders) == 1:
                break  # Any other loader is behind the same address, so only a new dial finds it.
            link.send(Rejected(objection(peer) or "", for_now=True))
        if reason := not renewed and objection(peer):
            raise RejectedError(reason)
    except BaseException as error:
        link.send(Rejected(str(error)))
        link.close()
        raise
    link.send(replace(identity.hello(peer.purpose), renews=peer.renews))
    if renewed:
        renewed._move(link)
        return None
    if peer.probes:
        try:
            link.send(await link.receive(_PULSE))
        except BaseException:
            link.abort()
            raise
    return link


async def attend_to(
    identity: Identity,
    link: Link,
    converse: Callable[[Link], Awaitable[None]],
    links: dict[Hello, Link],
) -> None:
    """Run `converse` on a link from `accept`, which is among `links` meanwhile."""
    links[link.peer] = link
    _watch(identity, link)
    try:
        with suppress(LinkError):
            await converse(link)
    finally:
        links.pop(link.peer, None)
        link.close()


async def _next_caller(listener: socket.socket) -> socket.socket:
    """uvloop would take one for each turn of the loop, however long those are."""
    try:
        sock, _ = listener.accept()
    except BlockingIOError:
        sock, _ = await asyncio.get_running_loop().sock_accept(listener)
    sock.setblocking(False)
    return sock


async def serve(
    identity: Identity,
    listener: socket.socket,
    converse: Callable[[Link], Awaitable[None]],
    *,
    objection: Callable[[Hello], str | None] = lambda hello: None,
    take_rows: Callable[[socket.socket], None] = socket.socket.close,
    take_weights: Callable[[socket.socket], None] = socket.socket.close,
    take_offers: Callable[[socket.socket], None] = socket.socket.close,
    take_usage: Callable[[socket.socket], None] | None = None,
    hold: Callable[[Hello], Awaitable[bool]] | None = None,
) -> NoReturn:
    """Run `converse` on each link that is dialled, unless `objection` gives a reason not to.

    A link ends when `converse` returns or raises `LinkError`. Any other exception is a bug, and
    ends `serve`. A connection for rows, weights or usage is handed over before its TLS handshake.
    A dialler that has proved who it is is not judged for as long as `hold` returns true.
    """
    loop = asyncio.get_running_loop()
    lobby = Lobby(MAX_HANDSHAKES)
    links: dict[Hello, Link] = {}

    async def secure(sock: socket.socket, limit: asyncio.Timeout) -> Link | None:
        tcp.tune(sock)
        kind = await loop.sock_recv(sock, 1)
        if kind == USAGE and not take_usage:
            kind = await loop.sock_recv(sock, 1)
        if kind == MESSAGES:
            lobby.spoke(sock, clock.now())
            return await accept(identity, sock, objection, links, partial(proven, sock, limit))
        takers = {ROWS: take_rows, WEIGHTS: take_weights, OFFERS: take_offers, USAGE: take_usage}
        (takers.get(kind) or socket.socket.close)(sock)
        return None

    async def proven(sock: socket.socket, limit: asyncio.Timeout, peer: Hello) -> bool:
        lobby.proved(sock, clock.now())
        if not (hold and peer.purpose in MAY_BE_HELD):
            return False
        limit.reschedule(None)
        return await hold(peer)

    async def attend(sock: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S) as limit:
                link = await secure(sock, limit)
        except (OSError, RingserveError) as error:
            log.debug("turned a connection away: %s", error)
            sock.close()
            return
        finally:
            lobby.leave(sock)
        if link:
            await attend_to(identity, link, converse, links)

    listener.setblocking(False)
    async with asyncio.TaskGroup() as group:
        while True:
            while lobby.is_full:
                lobby.make_room(clock.now())
                await asyncio.sleep(FIRST_REDIAL_S if lobby.is_full else 0)
            try:
                sock = await _next_caller(listener)
            except OSError as error:
                log.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(REDIAL_S)
            else:
                lobby.enter(sock, clock.now())
                group.create_task(attend(sock))
    raise AssertionError("the accept loop never ends")

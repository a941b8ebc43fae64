"""The links that carry rows between hosts, each end on a thread of its own.

Threads only copy and encrypt, which they do without the interpreter lock. They tell the event loop
what happened, and decide nothing. Every connection starts as mutual TLS, inside which the ends
agree on a wire (see `wires`). It is plain only if both see that it is one connection inside one
kernel. Nothing is ever sent twice: when a link breaks, the ring's epoch ends.

A rotation of credentials breaks no link. Between two batches the sender dials again, says goodbye
on the old connection, and waits for the receiver to close that before it uses the new one.
"""

import logging
import queue
import secrets
import select
import socket
import ssl
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Annotated, Protocol, TypeVar

import msgspec

from ringserve.agent import frames
from ringserve.agent.leg import Leg
from ringserve.agent.wires import KEY_BYTES, Sealed, Stream, Wire, fill
from ringserve.cluster import Standing
from ringserve.errors import RingserveError
from ringserve.net.tcp import tune
from ringserve.protocol.fence import Refused
from ringserve.protocol.handshake import (
    GREETING,
    HANDSHAKE_S,
    LENGTH,
    MAX_HELLO_BYTES,
    ROWS,
    Identity,
    LinkError,
    frame,
    split_address,
)
from ringserve.protocol.link import REDIAL_S
from ringserve.protocol.ring import Batch, Route
from ringserve.protocol.trust import Trust

KEEPALIVE_S = 2
"""How soon the kernel asks after an idle link, whose other end may have lost power."""
TAKE_BACK_S = 0.1
SOCKETS, MAX_SOCKETS = 4, 16
"""Of a sealed wire."""
Address = tuple[str, int]
T = TypeVar("T")
log = logging.getLogger(__name__)


class Offer(msgspec.Struct, frozen=True, tag=True):
    route: Route
    origin: str
    """Where the dialler listens, by its own assignment."""
    ends: tuple[Address, Address]
    """The dialler's and the listener's address, as the dialler sees them."""
    renews: bool = False
    """The route has a connection, which this one is to follow."""
    lends: bool = False
    """It may lend its pages, if the listener answers each large frame (see `frames`)."""
    seals: bool = False
    """It can use a sealed wire."""
    joins: bytes = b""
    """A ticket, if this connection is to be a further socket of a sealed wire."""


class Seal(msgspec.Struct, frozen=True):
    """The listener makes each one afresh, so nothing that was recorded earlier can pass."""

    key: Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
    tickets: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_SOCKETS - 1)]
    """One for each further socket that the dialler is to make, in their order."""


class Accepted(msgspec.Struct, frozen=True, tag=True):
    same_machine: bool
    borrows: bool = False
    renews: bool = False
    seal: Seal | None = None


_OFFER = msgspec.msgpack.Decoder(Offer)
_REPLY = msgspec.msgpack.Decoder(Accepted | Refused)
_joining: dict[bytes, Future[socket.socket]] = {}
"""By ticket, the sockets that sealed wires still wait for."""


class Events(Protocol):
    """Called from the links' threads."""

    def route_changed(self, route: Route, up: bool) -> None: ...
    def refused(self, refusal: Refused) -> None: ...
    def accept(self, receiver: "Receiver", host: str, offer: Offer) -> Leg | Refused: ...
    def arrived(self, receiver: "Receiver", route: Route, leg: Leg, batch: Batch) -> None: ...
    def filled(self, batch: Batch, gate: int) -> None: ...
    def receiver_ended(self, receiver: "Receiver", goodbye: bool) -> None: ...


class _End:
    def __init__(self, identity: Identity, events: Events, run: Callable[[], None]) -> None:
        self._identity = identity
        self._events = events
        self._sockets: list[socket.socket] = []
        self._trust: Trust | None = None
        _start(run)

    def interrupt(self) -> None:
        """Break the present connections, from any thread."""
        _shut(self._sockets)

    def check(self, standing: Standing) -> None:
        """Call every `CHECK_S`. Cuts a link that stays under an authority that no longer counts."""
        if (trust := self._trust) and trust.is_lost(standing):
            log.warning("cutting a link for rows, whose credential is no longer trusted")
            self.interrupt()

    def _secure(self, sock: socket.socket, *, server: bool) -> ssl.SSLSocket:
        """Replace the newest of `_sockets` with its TLS socket."""
        sock.settimeout(HANDSHAKE_S)
        context = self._identity.cluster.tls(self._identity.role, server=server)
        self._sockets[-1] = secured = context.wrap_socket(sock, server_side=server)
        return secured


class Sender(_End):
    """Keeps one route's link up, and sends its batches in order."""

    def __init__(
        self, identity: Identity, events: Events, route: Route, leg: Leg, host: str
    ) -> None:
        self.host = host
        self.origin = ""
        self._route = route
        self._leg = leg
        self._address = ""
        self._lends = self._outdated = False
        self._pumped: list[socket.socket] = []
        """During a renewal, `_sockets` are already the next ones."""
        self._queue: queue.SimpleQueue[Batch | None] = queue.SimpleQueue()
        """None only wakes the thread."""
        self._closed = threading.Event()
        super().__init__(identity, events, self._run)

    def aim(self, address: str) -> None:
        if address != self._address:
            self._address = address
            self.interrupt()

    def send(self, batch: Batch) -> None:
        self._queue.put(batch)

    def close(self) -> None:
        self._closed.set()
        self._queue.put(None)
        self.interrupt()

    def interrupt(self) -> None:
        _shut(self._pumped)
        super().interrupt()

    def check(self, standing: Standing) -> None:
        super().check(standing)
        if (trust := self._trust) and trust.is_outdated(standing) and not self._outdated:
            self._outdated = True
            self._queue.put(None)

    def _run(self) -> None:
        while not self._closed.wait(REDIAL_S / 4):
            with suppress(OSError, RingserveError):
                if wire := self._dial():
                    self._events.route_changed(self._route, True)
                    try:
                        while wire:
                            wire = self._pump(wire)
                    finally:
                        self._trust = None
                        self._events.route_changed(self._route, False)
            _close(self._sockets)
            self._closed.wait(REDIAL_S)
            while not self._queue.empty():
                if batch := self._queue.get():
                    self._leg.free(batch.buffer)

    def _dial(self, *, renews: bool = False) -> Wire | None:
        self._sockets, address = [], self._address
        sock, reply = self._offer(address, renews=renews)
        if isinstance(reply, Refused):
            self._events.refused(reply)
            return None
        if renews and not reply.renews:
            return None
        trust = Trust(sock.getpeercert(), sock.context)
        same_machine = reply.same_machine and _is_local(_ends(sock))
        if seal := reply.seal:
            sockets = [_leave_tls(sock)]
            sockets += (_leave_tls(self._offer(address, joins=each)[0]) for each in seal.tickets)
            wire: Wire = Sealed(sockets, seal.key)
        else:
            wire = _stream(sock, same_machine)
        self._lends = same_machine and reply.borrows
        self._trust, self._outdated = trust, False
        return wire

    def _offer(
        self, address: str, *, renews: bool = False, joins: bytes = b""
    ) -> tuple[ssl.SSLSocket, Accepted | Refused]:
        plain = socket.create_connection(split_address(address), HANDSHAKE_S)
        self._sockets.append(plain)
        tune(plain, KEEPALIVE_S)
        plain.sendall(ROWS)
        sock = self._secure(plain, server=False)
        if address != self._address:  # `interrupt` cannot reach a socket during its handshake.
            raise LinkError(f"{self.host} has moved from {address}")
        offer = Offer(
            self._route, self.origin, _ends(sock), renews, lends=True, seals=True, joins=joins
        )
        sock.sendall(frame(self._identity.hello("rows")) + frame(offer))
        peer = self._identity.check(_read(sock, GREETING), sock.getpeercert(), dialled="rows")
        # Safeguard: rows go to the host that is meant
        if peer.name != self.host:
            raise LinkError(f"{self._address} is {peer.name}, not {self.host}")
        return sock, _read(sock, _REPLY)

    def _renew(self) -> Wire | None:
        """If the other end is paused or a step behind, the next check tries again."""
        with suppress(OSError, RingserveError):
            if new := self._dial(renews=True):
                return new
        _close(self._sockets)
        self._sockets, self._outdated = self._pumped, False
        return None

    def _pump(self, wire: Wire) -> Wire | None:
        """Send until the wire ends, and return the one that follows it, if any."""
        self._pumped, ended = list(wire.sockets), threading.Event()
        watcher = _start(lambda: self._watch(wire, ended))
        writer = frames.Writer(wire, self._leg, self._lends, self._closed.is_set)
        try:
            while not self._closed.is_set() and not ended.is_set():
                if self._outdated and (new := self._renew()):
                    writer.say_goodbye()
                    ended.wait()
                    return new
                if writer.lent:
                    writer.take_back()
                try:
                    batch = self._queue.get(timeout=TAKE_BACK_S if writer.lent else None)
                except queue.Empty:
                    continue
                if batch is None:
                    continue
                try:
                    writer.write(batch)
                finally:
                    self._leg.free(batch.buffer)
        finally:
            _shut(wire.sockets)
            writer.close()
            watcher.join()
            _close(wire.sockets)
        return None

    def _watch(self, wire: Wire, ended: threading.Event) -> None:
        """Wake the sender when the link ends. If idle, it would never see its peer restart."""
        poll = select.poll()
        for sock in wire.sockets:
            poll.register(sock, select.POLLRDHUP)
        poll.poll()
        _shut(wire.sockets)  # A send into a closed window would otherwise wait for TCP to give up.
        ended.set()
        self._queue.put(None)


class Receiver(_End):
    """Reads one dialled link's batches straight into shared memory."""

    def __init__(self, identity: Identity, events: Events, sock: socket.socket) -> None:
        self.route: Route | None = None
        self.renews = False
        """Set by `accept`, if this waits for the route's present receiver to hear a goodbye."""
        super().__init__(identity, events, lambda: self._run(sock))

    def _run(self, plain: socket.socket) -> None:
        goodbye = False
        self._sockets.append(plain)
        try:
            sock = self._secure(plain, server=True)
            self._trust = trust = Trust(sock.getpeercert())
            peer = self._identity.check(_read(sock, GREETING), trust.certificate, dialled=None)
            offer = _read(sock, _OFFER)
            sock.sendall(frame(self._identity.hello("rows")))
            if offer.joins:
                self._join(sock, offer.joins)
                return
            leg = self._events.accept(self, peer.name, offer)
            if isinstance(leg, Refused):
                sock.sendall(frame(leg))
                return
            wire, borrows = self._agree(sock, offer)
            arrived = partial(self._events.arrived, self, offer.route, leg)
            reader = frames.Reader(wire, leg, borrows, arrived, self._events.filled)
            while reader.read():
                pass
            goodbye = True
        except (OSError, BufferError, RingserveError) as error:
            log.log(
                logging.INFO if self.route else logging.DEBUG, "a link for rows ended: %s", error
            )
        finally:
            # First, since the close lets the sender use the next connection.
            self._events.receiver_ended(self, goodbye)
            _close(self._sockets)

    def _agree(self, sock: ssl.SSLSocket, offer: Offer) -> tuple[Wire, bool]:
        """Choose the wire, and whether it borrows the sender's pages."""
        # A proxy or a tunnel would show each end other ports, and may lead anywhere.
        ends = _ends(sock)[::-1]
        # Safeguard: rows stay encrypted beyond one kernel
        same_machine = ends == offer.ends and _is_local(ends)
        if offer.seals and not same_machine:
            return self._gather(sock), False
        borrows = same_machine and offer.lends
        sock.sendall(frame(Accepted(same_machine, borrows, self.renews)))
        return _stream(sock, same_machine), borrows

    def _gather(self, first: ssl.SSLSocket) -> Sealed:
        awaited = {secrets.token_bytes(): Future[socket.socket]() for _ in range(SOCKETS - 1)}
        # Safeguard: each sealed wire has a fresh key
        seal = Seal(secrets.token_bytes(KEY_BYTES), tuple(awaited))
        _joining.update(awaited)
        try:
            first.sendall(frame(Accepted(same_machine=False, renews=self.renews, seal=seal)))
            self._sockets = [_leave_tls(first)]
            for joined in awaited.values():
                self._sockets.append(joined.result(HANDSHAKE_S))
        finally:
            for ticket in awaited:
                _joining.pop(ticket, None)
        return Sealed(self._sockets, seal.key)

    def _join(self, sock: ssl.SSLSocket, ticket: bytes) -> None:
        """Give the socket to the receiver that made the ticket."""
        if not (joined := _joining.pop(ticket, None)):
            raise LinkError("there is no such wire to join")
        sock.sendall(frame(Accepted(same_machine=False)))
        plain = _leave_tls(sock)
        self._sockets = []
        joined.set_result(plain)


def _shut(sockets: Iterable[socket.socket]) -> None:
    for sock in sockets:
        with suppress(OSError):
            # Not the TLS socket's own method, after which a racing send would be plain text.
            socket.socket.shutdown(sock, socket.SHUT_RDWR)


def _close(sockets: Iterable[socket.socket]) -> None:
    for sock in sockets:
        sock.close()


def _start(run: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=run, daemon=True)
    try:
        thread.start()
    except RuntimeError as error:  # At the limit on tasks, lose one link and not the host.
        raise OSError(f"cannot start a thread: {error}") from error
    return thread


def _ends(sock: socket.socket) -> tuple[Address, Address]:
    return sock.getsockname()[:2], sock.getpeername()[:2]


def _is_local(ends: tuple[Address, Address]) -> bool:
    return ends[0][0] == ends[1][0]


def _leave_tls(sock: ssl.SSLSocket) -> socket.socket:
    """End the handshake. From here on a silent peer may only be paused, so there is no timeout."""
    plain = sock.unwrap()
    plain.settimeout(None)
    return plain


def _stream(sock: ssl.SSLSocket, same_machine: bool) -> Stream:
    if not same_machine:
        sock.settimeout(None)
        return Stream(sock)
    plain = _leave_tls(sock)
    # A system default that paces, such as BBR, doubles the cost of a link that has no wire.
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    return Stream(plain, socket.MSG_WAITALL)


def _read(sock: socket.socket, decoder: msgspec.msgpack.Decoder[T]) -> T:
    prefix = memoryview(bytearray(LENGTH.size))
    fill(sock, prefix)
    (size,) = LENGTH.unpack(prefix)
    if size > MAX_HELLO_BYTES:
        raise LinkError(f"a greeting of {size} bytes is over the limit of {MAX_HELLO_BYTES}")
    body = memoryview(bytearray(size))
    fill(sock, body)
    try:
        return decoder.decode(body)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise LinkError(f"a malformed greeting: {error}") from error

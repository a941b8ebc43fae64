"""Gives peers the pieces that this node has, or is getting.

A peer names only a digest. It gets nothing but the pieces that a loader has granted to it.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial

from msgspec.msgpack import Decoder

from ringserve.protocol.handshake import Hello, LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.signing import is_granted
from ringserve.protocol.weights import (
    Again,
    Chunk,
    Grant,
    Lack,
    Share,
    Shares,
    Wait,
    Want,
    Whole,
    chunk_bytes,
)
from ringserve.system import clock
from ringserve.weights.depot import Depot, Place
from ringserve.weights.fetch import Fetch
from ringserve.weights.pipe import SILENT_S, Pipe, invitation
from ringserve.weights.window import Window, mark_as_bulk

NEWS_S = 3.0
"""How long to wait for news of a generation that a peer has asked about."""
STALLED_S = 30.0
"""Peers stop waiting for a node whose disk and suppliers have given it nothing for this long."""
TURNS = 4
TURN_S = 0.5
"""So many chunks leave at once, in the order of asking, so that all chains advance alike. One that
takes longer goes on without its turn."""
MAX_WANT_BYTES = 256 << 10
_WANT = Decoder(Want)


class Supplies:
    def __init__(self, depot: Depot, fetch_for: Callable[[Want], Fetch | None]) -> None:
        self._depot = depot
        self._fetch_for = fetch_for
        self._window = Window()
        self._turns = asyncio.Semaphore(TURNS)
        self._invited: dict[bytes, asyncio.Future[socket.socket]] = {}
        self._shares: dict[int, Share] = {}
        self._granted: dict[tuple[str, str, int, Grant], set[str]] = {}
        """The digests that each peer has shown that it may have."""
        self._assigned = asyncio.Event()

    def assign(self, shares: Shares) -> None:
        self._shares, self._granted = {share.generation: share for share in shares.shares}, {}
        self._assigned.set()
        self._assigned.clear()

    def join(self, ticket: bytes, sock: socket.socket) -> None:
        """Take the connection for chunks that a peer was invited to make."""
        joined = self._invited.pop(ticket, None)
        if joined and not joined.done():
            joined.set_result(sock)
        else:
            sock.close()

    async def _invite(self, link: Link) -> Pipe:
        link.send(invited := invitation())
        joined = self._invited[invited.ticket] = asyncio.get_running_loop().create_future()
        try:
            return Pipe(await asyncio.wait_for(joined, SILENT_S), invited.key)
        except OSError as error:
            raise LinkError("the peer made no connection for chunks") from error
        finally:
            self._invited.pop(invited.ticket, None)

    async def converse(self, link: Link) -> None:
        with closing(await self._invite(link)) as pipe:
            mark_as_bulk(pipe.socket)
            while True:
                want = await link.receive(_WANT, max_bytes=MAX_WANT_BYTES)
                reassuring = asyncio.create_task(self._reassure(link, want))
                try:
                    link.send(await self._supply(link, pipe, want))
                finally:
                    reassuring.cancel()
                    self._window.leave(pipe.socket)

    def _idle_s(self, want: Want) -> float:
        fetch = self._fetch_for(want)
        return fetch.choices.idle_s(clock.now()) if fetch else 0

    async def _reassure(self, link: Link, want: Want) -> None:
        while True:
            await asyncio.sleep(SILENT_S / 8)
            if clock.now() - self._depot.active_at < STALLED_S:
                link.send(Wait(self._idle_s(want)))

    def _granted_to(self, peer: Hello, share: Share, grant: Grant) -> set[str]:
        key = peer.role, peer.name, share.generation, grant
        is_new = key not in self._granted and is_granted(share.signers, peer.role, peer.name, grant)
        if is_new and grant.inventory == share.inventory.digest():
            pieces = share.inventory.with_deltas(share.inventory.needed(grant.layers))
            self._granted[key] = {piece.digest for piece in pieces}
        return self._granted.get(key, set())

    async def _supply(self, link: Link, pipe: Pipe, want: Want) -> Whole | Lack:
        with suppress(TimeoutError):
            async with asyncio.timeout(NEWS_S):
                while want.generation not in self._shares:
                    await self._assigned.wait()
        if not (share := self._shares.get(want.generation)):
            raise LinkError(f"this node has not heard of generation {want.generation}")
        if want.digest not in self._granted_to(link.peer, share, want.grant):
            raise LinkError(f"{link.peer.role} {link.peer.name} was not assigned these weights")
        sent, send = 0, partial(self._send, link, pipe, want)
        fetch = self._fetch_for(want) if want.waits else None
        if fetch and (arrival := fetch.coming.get(want.digest)):
            attempt, failures = arrival.attempt, arrival.failures
            while arrival.attempt != attempt or not arrival.over:
                if arrival.attempt != attempt:
                    attempt, sent = arrival.attempt, 0
                    link.send(Again())
                elif arrival.failures != failures:
                    return Lack(trying=True)
                elif sent < arrival.written:
                    sent = await send(arrival.place, sent, arrival.written)
                elif (left_s := want.patience_s - self._idle_s(want)) <= 0:
                    break
                else:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(left_s):
                            await arrival.news.wait()
        if not (place := await asyncio.to_thread(self._depot.find, want.digest)):
            return Lack()
        was_whole = not sent
        while sent < place.piece.size:
            sent = await send(place, sent, place.piece.size, was_whole)
        return Whole()

    async def _send(
        self,
        link: Link,
        pipe: Pipe,
        want: Want,
        place: Place,
        start: int,
        end: int,
        was_whole: bool = False,
    ) -> int:
        """Send one chunk, and return where the next starts."""
        size = min(end - start, chunk_bytes(place.piece.size))
        send = partial(pipe.send, place.path, place.piece.offset + start, size)
        async with self._turns:
            link.send(Chunk(size, self._idle_s(want), was_whole))
            self._window.admit(pipe.socket, size)
            sending = asyncio.get_running_loop().run_in_executor(None, send)
            await asyncio.wait([sending], timeout=TURN_S)
        await sending
        self._window.leave(pipe.socket)
        return start + size

"""Carries out one order: gets a share into this node's depot, from its own disks if it can.

The operator's folder may be deleted or overwritten at any time, so it is copied too. It is read in
place only while that copy cannot be made.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Piece
from ringserve.backends.pieces import HASHING_THREADS, has_more, read_range, stamps_in
from ringserve.backends.registry import backend_named
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import cause_of
from ringserve.protocol.plan.url import has_credentials
from ringserve.protocol.weights import Again, Chunk, Lack, Share, Supply, Want, Whole, chunk_bytes
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.weights import deltas
from ringserve.weights.arrival import Arrival
from ringserve.weights.choices import Choices, Miss, Search, Supplier, in_order
from ringserve.weights.depot import Depot, Place
from ringserve.weights.peers import Peers
from ringserve.weights.pipe import SILENT_S
from ringserve.weights.remote import MissingError, OutageError, RefusedError, Source
from ringserve.weights.stock import Report
from ringserve.weights.window import DownloadWindow

STREAMS = 4
"""The pieces that a node fetches at once."""
UNHURRIED = 6
"""A node that can serve from the operator's folder waits so many times longer between tries."""
_SUPPLY: Decoder[Supply] = Decoder(Supply)
log = logging.getLogger(__name__)


class _ChangedPlacesError(Exception):
    """The node has another place in its chain, and its supplier is at no fault."""


class Fetch:
    def __init__(self, order: int, share: Share, identity: Identity, depot: Depot) -> None:
        self.choices = Choices(share)
        self.coming: dict[str, Arrival] = {}
        """By digest, the pieces that peers may wait for."""
        self._order = order
        self._depot = depot
        self._peers = Peers(identity)
        self._inventory = share.inventory
        self._folder = depot.folder(share.inventory)
        self._pieces = in_order(share.pieces())
        self._deltas = share.inventory.deltas_for(self._pieces)
        self._arrivals: dict[Piece, Arrival] = {}
        self._found: set[Piece] = set()
        """The pieces that have been seen on this disk, in any folder."""
        self._error, self._final = "", False
        self._sources: dict[str, Source] = {}
        self._window = DownloadWindow()
        self._standbys: set[Supplier] = set()
        """The standby loaders that have sent anything."""
        self._rerouted = asyncio.Event()
        self._refused: tuple[object, str] = None, ""
        self.choices.worked(clock.now())
        self._expect()

    def reroute(self, share: Share, addresses: dict[str, str]) -> None:
        """A holder that the loader has lost touch with may still have the only copy."""
        holders = dict.fromkeys((*share.holders, *self.choices.share.holders))
        # A loader that restarts forgets that the URL has credentials.
        hosts_only = share.hosts_only or self.choices.share.hosts_only
        share = replace(share, holders=tuple(holders), hosts_only=hosts_only)
        if share != self.choices.share:
            self._rerouted.set()
        self.choices.share = share
        self._peers.addresses |= addresses

    @property
    def report(self) -> Report:
        return Report(self._order, sum(map(self._done, self._pieces)), self._error, self._final)

    def _done(self, piece: Piece) -> int:
        """A delta counts as it arrives, or a slow one would look like silence."""
        if piece in self._found:
            return piece.size
        delta = self._arrivals[self._deltas[piece][1]].written if piece in self._deltas else 0
        return min(piece.size, self._arrivals[piece].written + delta)

    def _place(self, folder: Path, piece: Piece) -> Place:
        return Place(folder / self._inventory.path(piece), piece)

    def _expect(self) -> None:
        pieces = self._inventory.with_deltas(self._pieces)
        places = (self._place(self._folder, each) for each in pieces)
        self._arrivals = {place.piece: Arrival(place, self._depot.make_room) for place in places}
        self.coming = {piece.digest: self._arrivals[piece] for piece in reversed(pieces)}

    def _release_peers(self) -> None:
        self.coming = {}
        for arrival in self._arrivals.values():
            arrival.end()

    async def run(self, tell: Callable[[Report], None]) -> None:
        """Try until the node has its own copy of the share."""
        own = self._depot.own_folder(self.choices.share)
        self._depot.forget_verdicts()
        try:
            while True:
                self._rerouted.clear()
                search = None
                try:
                    if not (search := await self._round()):
                        await asyncio.to_thread(self._depot.sync, self._inventory)
                        return tell(Report(self._order, folder=str(self._folder), fetched=True))
                    why = self.choices.why(search)
                except OSError as error:
                    why = f"cannot write to {self._folder.parents[1]}: {error.strerror}"
                    self._release_peers()
                refusal = await self._judge(own)
                self._error = f"{refusal}; {why}" if refusal and search else why
                self._sources.clear()  # Its password may have been corrected.
                is_final, pause_s = self.choices.round_failed(search, clock.now())
                self._final = is_final and bool(refusal)
                is_news = search and self.choices.concerns_chain(search, clock.now())
                for arrival in self._arrivals.values() if is_news else ():
                    arrival.failures += 1
                    arrival.tell()
                tell(self.report if refusal else replace(self.report, folder=str(own)))
                pause_s *= 1 if refusal else UNHURRIED
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._rerouted.wait(), pause_s)
        finally:
            self._release_peers()
            self._peers.close()

    async def _judge(self, own: Path) -> str:
        """Why the operator's folder will not do. Unless it is as pinned, its reader decides."""
        missing, inventory = await self._missing(own), self._inventory
        if not missing and not await asyncio.to_thread(has_more, own, inventory, self._pieces):
            return ""
        if (stamps := await asyncio.to_thread(stamps_in, own)) != self._refused[0]:
            self._refused = stamps, await asyncio.to_thread(self._refusal, own)
        return self._refused[1]

    def _note_work(self) -> None:
        self.choices.worked(clock.now())

    def _refusal(self, own: Path) -> str:
        """Why the back end refuses the operator's folder. It may well accept the same tensors in
        other files, or need fewer files than it has let on."""
        share = self.choices.share
        layers = share.layers or frozenset()
        starts = sorted(layer for layer in layers if layer - 1 not in layers)
        stops = sorted(layer + 1 for layer in layers if layer + 1 not in layers)
        try:
            if not own.is_dir():
                return "it has no folder with the model"
            backend = backend_named(share.pin.backend)
            for start, stop in zip(starts, stops, strict=True):
                backend.verify(own, share.pin, range(start, stop))
            if not layers:
                backend.tokenizer(own, share.pin)
        except BaseException as error:  # A Rust library's panic is no `Exception`.
            return str(error) or type(error).__name__
        return ""

    async def _missing(self, folder: Path) -> list[Piece]:
        unchecked, held = deque(self._pieces), set()

        def check() -> None:
            with suppress(IndexError):
                while piece := unchecked.popleft():
                    if self._depot.holds(self._place(folder, piece), self._note_work):
                        held.add(piece)
                        self._found.add(piece)

        try:
            await asyncio.gather(*(asyncio.to_thread(check) for _ in range(HASHING_THREADS)))
        finally:
            unchecked.clear()
        return [piece for piece in self._pieces if piece not in held]

    async def _round(self) -> Search | None:
        """Return the search that failed, if one did."""
        await asyncio.to_thread(self._depot.trim, self._inventory)
        if not (missing := await self._missing(self._folder)):
            return None
        await asyncio.to_thread(self._depot.prepare, self._inventory, missing)
        await asyncio.to_thread(self._depot.list_earlier_models)
        if not self.coming:
            self._expect()
        for piece in self._arrivals.keys() - self._inventory.with_deltas(missing):
            self._arrivals[piece].end()
        return await self._get_all(missing)

    async def _get_all(self, missing: Sequence[Piece]) -> Search | None:
        queue = deque(missing)
        failures: list[Search | OSError] = []

        async def stream() -> None:
            while queue and not failures:
                search = Search(queue.popleft())
                try:
                    if not await self._get(search):
                        failures.append(search)
                except OSError as error:
                    failures.insert(0, error)

        await asyncio.gather(*(stream() for _ in range(STREAMS)))
        if isinstance(failure := next(iter(failures), None), OSError):
            raise failure
        return failure

    async def _get(self, search: Search) -> bool:
        arrival = self._arrivals[search.piece]
        if search.piece in self._deltas:
            await self._patch(arrival, *self._deltas[search.piece])
        find = partial(self._depot.find, search.piece.digest)
        if not arrival.is_right and (place := await asyncio.to_thread(find)):
            await self._copy(read_range(place.path, place.piece.offset, place.piece.size), arrival)
        while not arrival.is_right:
            if not arrival.can_go_on:
                arrival.restart()
            began = clock.now()
            if not (supplier := self.choices.next_supplier(search, began)):
                return False
            try:
                miss, cause = await self._ask(supplier, arrival)
            except _ChangedPlacesError:
                arrival.can_go_on = True
                search.misses.clear()
                continue
            if arrival.is_right:
                self.choices.supplied(supplier)
                self._error, self._final = "", False
            else:
                self.choices.missed(search, supplier, miss, cause, began, clock.now())
        self._depot.wrote(arrival.place)
        self._found.add(search.piece)
        arrival.end()
        for miss, cause in search.misses.values():
            if miss is Miss.WRONG:
                log.warning("got %s elsewhere: %s", self._inventory.described(search.piece), cause)
        return True

    async def _patch(self, arrival: Arrival, base_digest: str, delta: Piece) -> None:
        """Make a piece from its delta, if this node has the base and lacks the piece itself."""
        find, target = partial(self._depot.find, is_own=True), arrival.place.piece.digest
        base = await asyncio.to_thread(lambda: None if find(target) else find(base_digest))
        if base and await self._get(Search(delta)):
            await self._copy(deltas.apply(base, self._arrivals[delta].place), arrival)
        self._arrivals[delta].end()

    async def _copy(self, chunks: Iterator[bytes], arrival: Arrival) -> None:
        def read() -> bytes:
            with suppress(OSError):  # The file has gone meanwhile, and suppliers are asked.
                return next(chunks, b"")
            return b""

        arrival.restart()
        while data := await asyncio.to_thread(read):
            await self._add(arrival, data)
            self._note_work()

    async def _add(self, arrival: Arrival, data: bytes) -> None:
        await arrival.add(lambda: data)
        self._depot.note_activity()

    async def _ask(self, supplier: Supplier, arrival: Arrival) -> tuple[Miss, str]:
        """Return what went wrong, for the case that the piece is not right after this."""
        if supplier == Supplier("standby"):
            return await self._ask_standbys(arrival)
        try:
            if supplier.kind == "url":
                await self._download(supplier, arrival)
            elif lack := await self._receive(supplier, arrival):
                trying = Miss.TRYING, f"{supplier}, which is to pass it on, cannot get it"
                return trying if lack.trying else (Miss.LACKS, "")
        except MissingError as error:
            return Miss.LACKS, str(error)
        except ModelError as error:
            return Miss.SILENT, str(error)
        except RingserveError as error:
            return Miss.SILENT, f"no link to {supplier}: {cause_of(error)}"
        if arrival.written < arrival.place.piece.size:
            return Miss.WRONG, f"the file of {supplier} is cut short"
        return Miss.WRONG, f"{supplier} has other bytes than the pinned ones"

    async def _ask_standbys(self, arrival: Arrival) -> tuple[Miss, str]:
        """One that has sent nothing holds up no verdict, since it may be down, or of 0.14.0."""
        found = Miss.LACKS, ""
        for standby in self._peers.standbys():
            before = arrival.attempt, arrival.written
            miss = await self._ask(standby, arrival)
            if has_sent := (arrival.attempt, arrival.written) != before:
                self._standbys.add(standby)
            if arrival.is_right:
                break
            if has_sent:
                arrival.restart()
            if standby in self._standbys and found[0] is not Miss.SILENT:
                found = miss
        return found

    async def _download(self, supplier: Supplier, arrival: Arrival) -> None:
        """The plan's credentials may have expired, while this machine has some of its own."""
        url = self.choices.share.private_url or supplier.name
        try:
            await self._download_from(url, supplier, arrival)
        except RefusedError as refusal:
            if not has_credentials(url):
                raise
            try:
                await self._download_from(supplier.name, supplier, arrival)
            except (RefusedError, MissingError):  # A private source may hide its files.
                raise refusal from None

    async def _download_from(self, url: str, supplier: Supplier, arrival: Arrival) -> None:
        share, piece = self.choices.share, arrival.place.piece
        if url not in self._sources:
            self._sources[url] = Source(url, has_rivals=True)
        rest = piece.offset + arrival.written, piece.size - arrival.written, chunk_bytes(piece.size)
        self._window.transfers += 1
        arrival.can_go_on = False
        try:
            async for data in self._sources[url].stream(self._inventory.path(piece), *rest):
                self._window.received(len(data))
                self.choices.fed(piece, supplier, clock.now())
                await self._add(arrival, data)
                self._check_place(arrival, share)
        except OutageError:
            arrival.can_go_on = arrival.written < piece.size
            raise
        finally:
            self._window.transfers -= 1

    def _check_place(self, arrival: Arrival, before: Share) -> None:
        piece = arrival.place.piece
        if arrival.written < piece.size and self.choices.has_changed_places(piece, before):
            raise _ChangedPlacesError

    async def _receive(self, supplier: Supplier, arrival: Arrival) -> Lack | None:
        piece = arrival.place.piece
        async with self._peers.link(supplier) as (link, pipe):
            waits = self.choices.may_wait(piece, supplier)
            patience_s = self.choices.patience_s(piece)
            share = self.choices.share
            link.send(Want(share.generation, piece.digest, waits, patience_s, share.grant))
            while not isinstance(said := await link.receive(_SUPPLY, SILENT_S), Whole | Lack):
                self._depot.note_activity()
                if not isinstance(said, Again):
                    self.choices.fed(piece, supplier, clock.now() - said.idle_s)
                if isinstance(said, Chunk):
                    if arrival.can_go_on:  # A peer sends the piece from its start.
                        arrival.restart()
                    await arrival.add(partial(pipe.receive, said.size))
                    if waits:
                        self.choices.paces.received(supplier.name, said, clock.now())
                    self._check_place(arrival, share)
                elif isinstance(said, Again):
                    arrival.restart()
                elif waits and not self.choices.may_wait(piece, supplier):
                    raise LinkError("it is no longer ahead of this node")
        return said if isinstance(said, Lack) else None

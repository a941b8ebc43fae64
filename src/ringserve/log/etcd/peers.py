"""Loaders ask each other for their copies of the log, over links whose purpose is `copy`."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec import Struct
from msgspec.msgpack import Decoder

from ringserve.log.copy import Copy
from ringserve.log.errors import StoreError
from ringserve.log.etcd import tail
from ringserve.log.reader import Reader
from ringserve.log.records import STREAMS, Indexes, Outline, Record
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import Link, dial
from ringserve.protocol.operator import Event

GREET_S = 1.0
PAGE_S = 30.0


class Summary(Struct, frozen=True):
    """What a loader says first."""

    own: list[Record]
    last: int
    is_stuck: bool
    """It could not lead now."""
    unloads: list[Event] = []
    """Those that it has taken beside the log, and that no leader has confirmed."""
    leads: bool = False
    """On PostgreSQL: most holders confirm its commits."""


class Page(Struct, frozen=True):
    """It answers an index, and this many parts of the records after that index follow."""

    floors: Indexes
    parts: int


_INDEX, _SUMMARY = Decoder(int), Decoder(Summary)
_PAGE, _PART = Decoder(Page), Decoder(bytes)


class Peer:
    def __init__(self, link: Link, summary: Summary) -> None:
        self._link = link
        self.name = link.peer.name
        self.outline = Outline(summary.own, summary.last)
        self.is_stuck, self.unloads, self.leads = summary.is_stuck, summary.unloads, summary.leads

    async def records_after(self, index: int) -> tuple[list[Record], Indexes]:
        """The next page, and the floors under which it leaves records out."""
        try:
            async with asyncio.timeout(PAGE_S):
                self._link.send(index)
                page = await self._link.receive(_PAGE)
                parts = [await self._link.receive(_PART) for _ in range(page.parts)]
        except (LinkError, TimeoutError):
            raise StoreError(f"loader {self.name} has stopped sending its copy") from None
        return tail.join(parts), page.floors

    async def journal(self) -> list[Record]:
        journal, after = list[Record](), 0
        while records := (await self.records_after(after))[0]:
            journal += (record for record in records if record.stream == "journal")
            after = records[-1].index
        return journal


def goes_first(name: str, others: Iterable[Peer]) -> bool:
    """Whether this stuck loader is the one to answer `unload`, since no other can lead."""
    return all(peer.is_stuck and name < peer.name for peer in others)


@asynccontextmanager
async def in_reach(identity: Identity, patience_s: float = 0) -> AsyncIterator[list[Peer]]:
    """The other loaders that answer."""
    links, peers = [], []

    async def greet(address: str) -> None:
        with suppress(LinkError, TimeoutError):
            async with asyncio.timeout(max(GREET_S, patience_s)):
                links.append(link := await dial(identity, address, "copy"))
                if link.peer.name != identity.name:
                    peers.append(Peer(link, await link.receive(_SUMMARY)))

    try:
        await asyncio.gather(*map(greet, identity.cluster.settings.loaders))
        yield peers
    finally:
        for link in links:
            link.abort()


async def supply(link: Link, reader: Reader, unloads: list[Event], *, is_stuck: bool) -> None:
    with suppress(StoreError):
        outline = await reader.outline()
        link.send(Summary(outline.own[1:], outline.last, is_stuck, unloads))
        while True:
            records, floors = await reader.call(
                partial(_page, reader.copy, await link.receive(_INDEX))
            )
            for message in Page(floors, len(parts := tail.split(records))), *parts:
                link.send(message)


def _page(copy: Copy, after: int) -> tuple[list[Record], Indexes]:
    with copy.transaction():
        extent = copy.extent()
        floors = dict(zip(STREAMS, extent.floors, strict=True))
        while rows := copy.page(after, extent.last):
            if kept := [row.record() for row in rows if row.index >= floors[row.stream]]:
                return kept, extent.floors
            after = rows[-1].index
    return [], extent.floors

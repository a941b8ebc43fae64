"""The links over which a node asks peers for pieces."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import Link, dial, dial_loader
from ringserve.weights.choices import Supplier

SILENT_S = 8.0
"""A supplier that says nothing for this long is given up."""


class Peers:
    """One fetch's links. Each carries one piece at a time, and is kept for the next."""

    def __init__(self, identity: Identity) -> None:
        self.addresses: dict[str, str] = {}
        self._identity = identity
        self._idle: dict[Supplier, list[Link]] = {}

    @asynccontextmanager
    async def link(self, supplier: Supplier) -> AsyncIterator[Link]:
        idle = self._idle.setdefault(supplier, [])
        link = idle.pop() if idle else await self._dial(supplier)
        try:
            yield link
        except BaseException:
            link.abort()
            raise
        idle.append(link)

    async def _dial(self, supplier: Supplier) -> Link:
        causes = ["it gave no answer"]
        try:
            async with asyncio.timeout(SILENT_S):
                if supplier.kind == "loader":
                    return await dial_loader(self._identity, "source", causes.append)
                address = self.addresses[supplier.name]
                return await dial(self._identity, address, "weights", supplier.name)
        except TimeoutError as error:
            raise LinkError(causes[-1]) from error

    def close(self) -> None:
        for links in self._idle.values():
            while links:
                links.pop().abort()

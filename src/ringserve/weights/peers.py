"""The links over which a node asks peers for pieces."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager

from msgspec.msgpack import Decoder

from ringserve.protocol.handshake import OFFERS, WEIGHTS, Identity, LinkError
from ringserve.protocol.link import Link, dial
from ringserve.protocol.redial import dial_loader
from ringserve.protocol.weights import Invitation
from ringserve.weights.choices import Supplier
from ringserve.weights.pipe import SILENT_S, Pipe
from ringserve.weights.window import mark_as_bulk

_INVITATION = Decoder(Invitation)


class Peers:
    """One fetch's links. Each carries one piece at a time, and is kept for the next."""

    def __init__(self, identity: Identity) -> None:
        self.addresses: dict[str, str] = {}
        self._identity = identity
        self._idle: dict[Supplier, list[tuple[Link, Pipe]]] = {}
        self._answered: set[Supplier] = set()

    def standbys(self) -> list[Supplier]:
        """Every loader, since a node does not know which leads. Those in contact come first."""
        found = (Supplier("standby", at) for at in self._identity.cluster.settings.loaders)
        return sorted(found, key=lambda each: each not in self._answered)

    @asynccontextmanager
    async def link(self, supplier: Supplier) -> AsyncIterator[tuple[Link, Pipe]]:
        idle = self._idle.setdefault(supplier, [])
        link, pipe = idle.pop() if idle else (await self._dial(supplier), None)
        self._answered.add(supplier)
        with ExitStack() as on_failure:
            on_failure.callback(link.abort)
            if not pipe:
                invited = await link.receive(_INVITATION, SILENT_S)
                opening = OFFERS if supplier.kind == "standby" else WEIGHTS
                pipe = await Pipe.dial(link.socket, invited, opening)
                mark_as_bulk(pipe.socket)  # Or it would pass for a download.
            on_failure.callback(pipe.close)
            yield link, pipe
            on_failure.pop_all()
        idle.append((link, pipe))

    async def _dial(self, supplier: Supplier) -> Link:
        causes = ["it gave no answer"]
        try:
            async with asyncio.timeout(SILENT_S):
                if supplier.kind == "loader":
                    return await dial_loader(self._identity, "source", causes.append)
                if supplier.kind == "standby":
                    return await dial(self._identity, supplier.name, "offers")
                if not (address := self.addresses.get(supplier.name)):
                    raise LinkError("it has left the cluster")
                return await dial(self._identity, address, "weights", supplier.name)
        except TimeoutError as error:
            raise LinkError(causes[-1]) from error

    def close(self) -> None:
        while self._idle:
            for link, pipe in self._idle.popitem()[1]:
                link.abort()
                pipe.close()

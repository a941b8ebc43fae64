"""A node's link to the ledger: one message at a time, each confirmed."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from ringserve import clock
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import Link, stay_with_loader
from ringserve.protocol.usage import (
    CONFIRM_S,
    HEARTBEAT_S,
    Collect,
    Confirmed,
    Heartbeat,
    LedgerToNode,
)

DECODER = msgspec.msgpack.Decoder(LedgerToNode)


class LedgerLine:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._sent_at = clock.now()
        self._hurry = asyncio.Event()
        self._replies: asyncio.Queue[Confirmed] = asyncio.Queue()
        self.question = 0
        """The newest `Collect` on this link."""

    async def exchange(self, message: object) -> Confirmed:
        self._link.send(message)
        self._sent_at = clock.now()
        try:
            async with asyncio.timeout(CONFIRM_S):
                return await self._replies.get()
        except TimeoutError as error:
            raise LinkError("the ledger confirmed nothing") from error

    async def rest(self, seconds: float) -> None:
        """Wait that long, or until the ledger collects."""
        if clock.now() - self._sent_at >= HEARTBEAT_S:
            await self.exchange(Heartbeat())
        timer = asyncio.get_running_loop().call_later(seconds, self._hurry.set)
        await self._hurry.wait()
        timer.cancel()
        self._hurry.clear()

    async def listen(self) -> None:
        while True:
            message = await self._link.receive(DECODER)
            if isinstance(message, Collect):
                self.question = message.question
                self._hurry.set()
            else:
                self._replies.put_nowait(message)


async def stay_with_ledger(
    identity: Identity, talk: Callable[[LedgerLine], Awaitable[None]]
) -> None:
    """Run `talk` on a line to the ledger, and afresh whenever that line breaks."""

    async def converse(link: Link) -> None:
        line = LedgerLine(link)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(line.listen())
                await talk(line)
        except* LinkError as errors:
            raise errors.exceptions[0] from None

    await stay_with_loader(identity, "usage", converse)

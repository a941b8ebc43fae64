"""An agent's I/O for mirrors: its links to standbys, and as a standby, its links from hosts.

These links are made and encrypted like those for rows, and are apart from them. One that breaks is
dialled again, and the ring never waits for it.
"""

import asyncio
from contextlib import ExitStack, suppress

import msgspec

from ringserve.host.agent.children import Child, Children
from ringserve.host.agent.core import AgentCore
from ringserve.host.agent.stages import Stages
from ringserve.host.mirror.feed import CopyBlocks, MirrorOrder, MirrorTo
from ringserve.host.mirror.image import Images
from ringserve.host.mirror.sender import offer_of
from ringserve.host.net import joining
from ringserve.host.net.wire import Receiver, shut_down
from ringserve.host.stage.messages import Ready, SendBlocks, StageMessage
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import HANDSHAKE_S, Identity
from ringserve.protocol.link import Link, dial
from ringserve.protocol.mirror import Mirrored
from ringserve.system.errors import RingserveError

REDIAL_S = 1.0
MAX_STAGES = 240
"""Of one ring on one host. One message can pass only so many descriptors to the sender."""
_MIRRORED = msgspec.msgpack.Decoder(Mirrored)
_ANYTHING = msgspec.msgpack.Decoder()


class Mirrors:
    """Carries out the orders of `mirror.feed`, and keeps this host's `images`."""

    def __init__(
        self,
        identity: Identity,
        core: AgentCore,
        stages: Stages,
        children: Children,
        door: joining.Door,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.images = Images()
        stages.saved = self.images.descriptor
        self._identity = identity
        self._core = core
        self._stages = stages
        self._children = children
        self._door = door
        self._tasks = tasks
        self._dialling: dict[tuple[RingId, str], asyncio.Task[None]] = {}
        self._senders: dict[tuple[RingId, str], Child] = {}
        """Both are by ring and standby."""

    def carry_out(self, order: MirrorOrder) -> None:
        if isinstance(order, CopyBlocks):
            if sender := self._senders.get((order.ring, order.order.standby)):
                sender.send(order.order)
            return
        key = order.ring, order.standby.host
        self._senders.pop(key, None)
        if task := self._dialling.pop(key, None):
            task.cancel()
        if order.stages:
            linking = self._stay_linked(order, *order.standby)
            self._dialling[key] = self._tasks.create_task(linking)

    async def _stay_linked(self, aim: MirrorTo, host: str, address: str) -> None:
        while True:
            # The loader's own checks name a standby that cannot be reached.
            with suppress(OSError, RingserveError), ExitStack() as stack:
                link = await dial(self._identity, address, "mirror", host)
                stack.callback(link.abort)
                await self._send(aim, link, stack)
            await asyncio.sleep(REDIAL_S)

    async def _send(self, aim: MirrorTo, link: Link, stack: ExitStack) -> None:
        ring = aim.ring
        key = ring, aim.standby.host
        feed = self._core.rings[ring].mirrors[aim.standby.host]
        found = ((index, self._stages.blocks(ring, index)) for index in aim.stages)
        # A back end with no planes keeps its cache to itself.
        stages = {index: blocks for index, blocks in found if blocks and blocks.planes}
        if not 0 < len(stages) <= MAX_STAGES:
            return
        offer = offer_of(ring, stages)
        link.send(offer)
        sockets, secret = await joining.join(link, "")
        for sock in sockets:
            stack.enter_context(sock)
        stack.callback(shut_down, sockets)
        layouts = [(index, len(each.seals.records), each.layout) for index, each in stages.items()]
        caches = [self._stages.cache_descriptor(ring, index) for index in stages]

        def said(message: StageMessage) -> None:
            if isinstance(message, Ready) and self._senders.get(key) is sender:
                feed.sent()

        shared = *caches, *(sock.fileno() for sock in sockets)
        job = SendBlocks(secret, layouts)
        sender = self._children.spawn(job, shared, lambda pid: None, said, link.abort)
        self._senders[key] = sender
        feed.linked(offer.block_bytes)
        try:
            await link.receive(_ANYTHING)
        finally:
            sender.kill()
            if self._senders.get(key) is sender:
                del self._senders[key]
                feed.linked(0)

    async def receive(self, link: Link) -> None:
        """Serve a link that a ring's host has dialled."""
        with suppress(OSError):
            filer = self.images.open(link.peer.name, await link.receive(_MIRRORED, HANDSHAKE_S))
            await link.receive(joining.OFFER, HANDSHAKE_S)
            if filer is None:
                link.send(joining.Declined("it is not that ring's standby"))
                return
            sockets, secret = await self._door.invite(link)
            loop = asyncio.get_running_loop()
            receiver = Receiver(
                sockets, secret, filer, lambda why: loop.call_soon_threadsafe(link.abort)
            )
            receiver.start()
            try:
                await link.receive(_ANYTHING)
            finally:
                receiver.stop()

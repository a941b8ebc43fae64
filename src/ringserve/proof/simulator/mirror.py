"""An agent's mirrors: the real images and records, over a wire that delays, loses and tears."""

import os
from collections.abc import Callable

from ringserve.host.agent.core import AgentCore
from ringserve.host.mirror.feed import CopyBlocks, MirrorOrder, MirrorTo
from ringserve.host.mirror.image import Filer, Images
from ringserve.host.mirror.sender import offer_of, records_of
from ringserve.host.stage.blocks import Blocks
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Process
from ringserve.protocol.fence import RingId

REDIAL_S = 0.3


class SimMirrors:
    def __init__(
        self,
        site: Site,
        agent: Process,
        name: str,
        core: AgentCore,
        blocks_of: Callable[[RingId, int], Blocks | None],
    ) -> None:
        self.images = site.images[agent.machine] = Images()
        self._site = site
        self._agent = agent
        self._name = name
        self._core = core
        self._blocks_of = blocks_of
        self._aims: dict[tuple[RingId, str], MirrorTo] = {}
        self._links: dict[tuple[RingId, str], tuple[dict[int, Blocks], Filer]] = {}

    def restore(self, ring: RingId, index: int, blocks: Blocks, most: int) -> int:
        """Return how many blocks were put back."""
        if (descriptor := self.images.descriptor(ring, index)) is None:
            return 0
        saved = os.pread(descriptor, most * blocks.record.itemsize, 0)
        self._site.world.reached["stage started from a mirror"] += bool(saved)
        blocks.restore(saved)
        return len(saved) // blocks.record.itemsize

    def carry_out(self, order: MirrorOrder) -> None:
        if isinstance(order, MirrorTo):
            self._links.pop((order.ring, order.standby.host), None)
            self._aims[order.ring, order.standby.host] = order
            self._dial(order)
        elif link := self._links.get((order.ring, order.order.standby)):
            delay_s = self._site.world.random.uniform(0, 2 * order.order.within_s)
            self._agent.after(delay_s, lambda: self._copy(order, link))

    def _dial(self, aim: MirrorTo) -> None:
        host = aim.standby.host
        if self._aims[aim.ring, host] is not aim or not aim.stages:
            return
        stages = {index: kept for index in aim.stages if (kept := self._blocks_of(aim.ring, index))}
        images = self._site.images.get(aim.standby.address)
        offer = offer_of(aim.ring, stages)
        if images and (filer := images.open(self._name, offer)):
            self._links[aim.ring, host] = stages, filer
            self._core.rings[aim.ring].mirrors[host].linked(offer.block_bytes)
        else:
            self._agent.after(REDIAL_S, lambda: self._dial(aim))

    def _copy(self, order: CopyBlocks, link: tuple[dict[int, Blocks], Filer]) -> None:
        host = order.order.standby
        if self._links.get((order.ring, host)) is not link:
            return
        world = self._site.world
        stages, filer = link
        for record in records_of(order.order, stages, padded=False):
            body = filer.destination(record.kind, record.ticket, len(record.body))
            body[:] = record.body
            if world.chance(0.02):
                body[world.random.randrange(len(body))] ^= 1 << world.random.randrange(8)
            filer.received(record)
        feed = self._core.rings[order.ring].mirrors[host]
        feed.sent()
        if world.chance(0.02):
            feed.linked(0)
            self.carry_out(self._aims[order.ring, host])

"""A stage's two tiers, and a head whose ring has them."""

import mmap

import numpy as np
from msgspec.structs import replace

from ringserve.backends.interface import Layout
from ringserve.head.core import Head
from ringserve.host.stage.blocks import Blocks, Touched, cache_bytes
from ringserve.host.stage.messages import Move, TierSize
from ringserve.host.stage.tier import Tier, labels_in, tier_bytes
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.protocol.tier import Direction, TierRoom
from ringserve.rows import BLOCK_ROWS, STAMP, cache_blocks
from tests.head.ring import RING, Pipeline

LAYOUT = Layout((16,), 0, 16)


class Tiers:
    """One stage's memory."""

    def __init__(self, blocks, places, layout=LAYOUT, owner=1, spilled=None):
        cache = memoryview(mmap.mmap(-1, cache_bytes(layout, blocks)))
        self.blocks = Blocks(cache, layout, blocks, owner)
        self.spilled = spilled or memoryview(mmap.mmap(-1, tier_bytes(layout, places)))
        self.size = TierSize(places)
        self.relink = lambda blocks, parents: None
        self.restart()

    def restart(self):
        self.tier = Tier(self.spilled, self.size, self.blocks, lambda *a: self.relink(*a))

    def move(self, direction, moves, most_held=2**32):
        return self.tier.move(Move(RING, 0, direction, bytes(moves), most_held))

    def labels(self):
        return labels_in(self.spilled, self.size.places)

    def damage(self, place):
        self.spilled[(place - self.size.places) * sum(self.blocks.layout.planes)] ^= 1


class TieredRing(Pipeline):
    """A block's bytes are its digest, so a row that follows the wrong block is caught."""

    def __init__(self, cache_rows=2000, tier_rows=20_000, **limits):
        self.quota = tier_rows // BLOCK_ROWS
        self.stage = Tiers(cache_blocks(cache_rows), self.quota)
        self.holds = lambda transfer: False
        self.held = []
        """Transfers that the stages have not seen."""
        super().__init__(depth=3, checks=True, cache_rows=cache_rows, **limits)

    def talk(self, prompt, **fields):
        """One turn, and the time for its blocks to spill."""
        request = self.ask(prompt, 1, **fields)
        self.run_dry(60)
        self.run(0.5)
        assert request.finished
        return request

    def evicted(self, rows=1600, **fields):
        """A prompt that is now only in the host tier."""
        prompt = self.talk(rows + 1, **fields).prompt
        self.talk(self.limits.cache_rows - 1)
        return prompt

    def hold_fetches(self):
        self.holds = lambda transfer: self.held or transfer.direction is Direction.FETCH

    def let_go(self):
        self.holds = lambda transfer: False
        while self.held:
            self._transfer(self.held.pop(0))

    def restart_head(self):
        ring = Ring("ring", tuple(Stage(f"h{at}", at, at) for at in range(3)))
        self.head = Head(RING, ring, self.limits, 2)
        self.run(2)

    def _heartbeat(self):
        head, state = self.head, self.stage.tier.state
        room = TierRoom(self.quota, state.held, state.used)
        self.seals = self.stage.blocks.seals
        head.heartbeat_returned = lambda heartbeat, *rest: Head.heartbeat_returned(
            head, replace(heartbeat, tier=room), *rest, self.stage.labels
        )
        super()._heartbeat()

    def _settle(self):
        super()._settle()
        for transfer in self.head.take_transfers():
            if self.holds(transfer):
                self.held.append(transfer)
            else:
                self.after(0.03, self._transfer, transfer)

    def _transfer(self, transfer):
        if self.head.epoch and self.head.epoch.number == transfer.epoch:
            moved = self.stage.move(transfer.direction, transfer.moves, self.quota)
            self.head.transferred(replace(transfer, failed=moved.failed))

    def _filled(self, batch, data):
        filled = super()._filled(batch, data)
        blocks, whole = self.stage.blocks, Touched.by(filled[1]).filled
        stamps = blocks.seals.records["stamp"][whole].view(STAMP)
        blocks.planes[0].view("V16")[whole, 0] = stamps["digest"]
        later = stamps[stamps["parent"] > 0]
        before = blocks.planes[0].view("<u8")[later["parent"], 0]
        assert np.array_equal(before, later["parent_digest"]), "a row followed the wrong block"
        blocks.note(whole)
        blocks.seal(whole)
        return filled

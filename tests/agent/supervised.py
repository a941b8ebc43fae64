"""One stage under its supervisor."""

import asyncio

import numpy as np

from ringserve.backends.interface import Layout
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.messages import Run
from ringserve.host.stage.sums import stamp_table
from ringserve.protocol.fence import RingId
from ringserve.rows import BLOCK_ROWS, ENTRY

RING = RingId(7, 1234, "east")
LAYOUT = Layout((), 0, 0)


class Stage:
    """Both the layers and the I/O."""

    def __init__(self):
        self.ran, self.recorded = [], []
        blocks = Blocks(memoryview(bytearray(cache_bytes(LAYOUT, 8))), LAYOUT, 8)
        self.core = StageCore(RING, self, lambda: None, blocks, self)
        self.record = self.recorded.append
        self.lease_until = lambda: 11
        self.cancel_announcement = lambda: None

    def run(self, batches):
        self.ran += batches
        return [[] for _ in batches]

    def say(self, message):
        raise AssertionError(f"a step ran without a lease, and the stage said {message}")

    async def wait_for_device(self, started, rows, slowdown):
        pass

    def step(self, positions, blocks=(3, 5, 1), ring=RING, epoch=2, now=10):
        def slot(position):
            return blocks[position // BLOCK_ROWS] * BLOCK_ROWS + position % BLOCK_ROWS

        table = np.zeros(len(positions), ENTRY)
        table["position"] = positions
        table["slot"] = [slot(position) for position in positions]
        table["previous"] = [slot(max(0, position - 1)) for position in positions]
        stamp_table(table, b"")
        self.now = lambda: now
        self.batch = lambda buffer, rows: (table, bytes(rows))
        return asyncio.run(self.core.run(Run(ring, epoch, [(0, len(table), 0)], 1, is_first=True)))

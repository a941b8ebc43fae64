"""The stage's own checks, alone: in a cluster the agent's hide them."""

import asyncio

import numpy as np
import pytest

from ringserve.backends.interface import Layout
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore, StepError
from ringserve.host.stage.messages import Done, NotStarted, Run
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


@pytest.mark.parametrize(
    "ring", [RingId(6, 1234, "east"), RingId(8, 1234, "east"), RingId(7, 99, "east")]
)
def test_a_batch_of_another_generation_computes_nothing(ring):
    stage = Stage()
    with pytest.raises(StepError, match="was handed a batch of generation"):
        stage.step([0], ring=ring)
    assert stage.ran == stage.recorded == []


def test_no_batch_starts_without_a_lease():
    stage = Stage()
    assert stage.step([0], now=11) == NotStarted()
    assert stage.ran == stage.recorded == []
    assert stage.step([0], now=10.9) == Done(0, [[]])
    assert len(stage.ran) == len(stage.recorded) == 1


def test_a_batch_of_an_earlier_epoch_computes_nothing():
    stage = Stage()
    stage.step([0], epoch=2)
    with pytest.raises(StepError, match="earlier epoch"):
        stage.step([1], epoch=1)
    assert len(stage.ran) == 1


@pytest.mark.parametrize("wrong", [[19], [21], [33]])
def test_a_repeated_or_skipped_row_computes_nothing(wrong):
    stage = Stage()
    stage.step(range(20))
    with pytest.raises(StepError, match="wrong position"):
        stage.step(wrong)
    assert len(stage.ran) == 1


def test_rows_continue_across_blocks_and_from_a_shared_prefix():
    stage = Stage()
    stage.step(range(16))
    stage.step(range(16, 35))
    stage.step([35])
    stage.step([16, 17], blocks=(3, 6))
    assert len(stage.ran) == 4

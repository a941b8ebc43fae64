"""The stage's own checks, alone: in a cluster the agent's hide them."""

import numpy as np
import pytest

from ringserve.protocol.fence import RingId
from ringserve.rows import BLOCK_ROWS, ENTRY
from ringserve.stage.core import StageCore, TurnError
from ringserve.stage.messages import Turn

RING = RingId(7, 1234, "east")


class Stage:
    def __init__(self):
        self.ran, self.recorded = [], []
        self.core = StageCore(RING, self, 8, self.recorded.append)

    def run(self, batches):
        self.ran += batches
        return [[] for _ in batches]

    def turn(self, positions, blocks=(3, 5, 1), ring=RING, epoch=2, now=10):
        def slot(position):
            return blocks[position // BLOCK_ROWS] * BLOCK_ROWS + position % BLOCK_ROWS

        table = np.zeros(len(positions), ENTRY)
        table["position"] = positions
        table["slot"] = [slot(position) for position in positions]
        table["previous"] = [slot(max(0, position - 1)) for position in positions]
        return self.core.run(Turn(ring, epoch, [], 1), [(table, None)], lease_until=11, now=now)


@pytest.mark.parametrize(
    "ring", [RingId(6, 1234, "east"), RingId(8, 1234, "east"), RingId(7, 99, "east")]
)
def test_a_batch_of_another_generation_computes_nothing(ring):
    stage = Stage()
    with pytest.raises(TurnError, match="was handed a batch of generation"):
        stage.turn([0], ring=ring)
    assert stage.ran == stage.recorded == []


def test_no_batch_starts_without_a_lease():
    stage = Stage()
    assert stage.turn([0], now=11) is None
    assert stage.ran == stage.recorded == []
    assert stage.turn([0], now=10.9) == [[]]
    assert len(stage.ran) == len(stage.recorded) == 1


def test_a_batch_of_an_earlier_epoch_computes_nothing():
    stage = Stage()
    stage.turn([0], epoch=2)
    with pytest.raises(TurnError, match="earlier epoch"):
        stage.turn([1], epoch=1)
    assert len(stage.ran) == 1


@pytest.mark.parametrize("wrong", [[19], [21], [33]])
def test_a_repeated_or_skipped_row_computes_nothing(wrong):
    stage = Stage()
    stage.turn(range(20))
    with pytest.raises(TurnError, match="wrong position"):
        stage.turn(wrong)
    assert len(stage.ran) == 1


def test_rows_continue_across_blocks_and_from_a_shared_prefix():
    stage = Stage()
    stage.turn(range(16))
    stage.turn(range(16, 35))
    stage.turn([35])
    stage.turn([16, 17], blocks=(3, 6))
    assert len(stage.ran) == 4

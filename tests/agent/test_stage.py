"""The stage's own checks, alone: in a cluster the agent's hide them."""

import pytest

from ringserve.host.stage.messages import Done, NotStarted
from ringserve.host.stage.work import StepError
from ringserve.protocol.fence import RingId
from tests.agent.supervised import Stage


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

"""A host has its stages make a transfer's moves, in the open epoch only, and passes it on."""

import pytest

from ringserve.host.agent import instructions as do
from ringserve.host.stage.messages import Moved, TierSize
from ringserve.protocol.tier import MOVE, Direction, Transfer
from tests.safeguards.rig import EPOCH, RING, Follower


@pytest.fixture
def host():
    return Follower()


def fetch(number, count=4, epoch=EPOCH, failed=()):
    return Transfer(RING, epoch, number, Direction.FETCH, bytes(count * MOVE.itemsize), failed)


def test_a_transfer_goes_on_when_its_last_piece_is_made_with_all_that_failed(host):
    host.hear(fetch(1, failed=(0,)))
    host.say(Moved(3, (2,)))
    assert not host.take(Transfer)
    host.say(Moved(1, (0,)))
    assert [len(e.order.moves) // MOVE.itemsize for e in host.take(do.MoveBlocks)] == [4, 1]
    assert host.take(Transfer) == [fetch(1, failed=(0, 2, 3))]


def test_a_simulated_device_is_charged_for_each_block_while_its_steps_go_on(host):
    host.stage.tier.size = TierSize(100, 1, copy_s=0.01)
    host.hear(fetch(1))
    host.hear(fetch(2))
    host.arrive(1)
    assert host.take(do.RunStep)
    for _ in range(2):
        host.now += 0.03
        host.call("wake")
        assert not host.take(do.MoveBlocks)
        host.now = host.take(do.WakeAt)[-1].time
        host.call("wake")
        assert host.take(do.MoveBlocks)
        host.say(Moved(4))
    assert len(host.take(Transfer)) == 2


def test_a_transfer_of_another_epoch_moves_nothing(host):
    host.hear(fetch(1, epoch=EPOCH - 1))
    assert not host.take(do.MoveBlocks)


def test_a_transfer_that_was_overtaken_moves_nothing(host):
    host.hear(fetch(2, count=0))
    host.hear(fetch(1))
    assert not host.take(do.MoveBlocks)


def test_waiting_moves_go_with_their_epoch(host):
    host.hear(fetch(1))
    assert host.take(do.MoveBlocks)
    host.call("row_link_changed", "h1", False, False)
    host.say(Moved(1))
    assert not host.take(do.MoveBlocks)

"""A device in host memory refuses to be overfilled, and gives released blocks to the kernel."""

import mmap
import os

import numpy as np
import pytest

from ringserve.backends.answer import Options
from ringserve.backends.interface import Layout
from ringserve.backends.reference import sequence_table
from ringserve.backends.stand_in.backend import StandIn
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.memory.tally import Claim, OutOfMemoryError, held_bytes, new_claim
from ringserve.host.stage import loading
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.messages import Launch
from ringserve.protocol.fence import RingId
from ringserve.rows import STAMP, cache_blocks
from ringserve.system.linux import Descriptor, memory_file

MIB = 2**20


def test_memory_counts_until_the_last_holder_of_its_claim_has_gone():
    stays = new_claim(None)
    goes = new_claim(stays)
    Claim(stays.number, 10 * MIB).hold(1, 4 * MIB)
    Claim(goes.number, 10 * MIB).hold(2, 6 * MIB)
    keepers_copy = Descriptor(os.dup(goes.number))
    del goes
    assert held_bytes(stays.number) == 10 * MIB
    del keepers_copy
    assert held_bytes(stays.number) == 4 * MIB
    other_device = new_claim(None)
    assert held_bytes(other_device.number) == 0


def test_shared_weights_count_once():
    first = new_claim(None)
    second = new_claim(first)
    for claim in first, second:
        Claim(claim.number, 10 * MIB).hold(7, 9 * MIB)
    del first
    assert held_bytes(second.number) == 9 * MIB


def test_a_stand_in_stage_that_would_take_more_than_device_gb_fails(tmp_path):
    write_model(tmp_path, 8, seed=1)
    settings = {"device_gb": 73}
    pin, blocks = StandIn().pin(tmp_path, settings), cache_blocks(1_500_000)
    device = new_claim(None)

    def start(generation):
        ring = RingId(generation, 1, "east")
        job = Launch("", "h1", ring, 0, str(tmp_path), pin, (0, 7), "", blocks, settings)
        files = Descriptor(memory_file("w")), Descriptor(memory_file("c")), new_claim(device)
        return loading.load(job, 0, *(each.number for each in files)).room

    old = start(1)
    old.hold(blocks)
    with pytest.raises(OutOfMemoryError, match="73 GB"):
        start(2)
    old.hold(cache_blocks(800_000))
    new = start(2)
    new.hold(cache_blocks(11_000))
    with pytest.raises(OutOfMemoryError):
        new.hold(cache_blocks(12_000))
    old.hold(cache_blocks(799_984))  # The device is still overfull, which is not this one's fault.


def test_taking_a_gigabyte_costs_a_millisecond_and_giving_it_up_no_less():
    charges = StandIn().charges({"load_s": 10})
    assert charges.resize_s(10**9, 24 * 10**9) == pytest.approx(0.023)
    assert charges.resize_s(49 * 10**9, 26 * 10**9) >= 0.023


def test_released_blocks_take_no_memory_and_the_others_keep_their_bytes():
    layout = Layout((64, 8192, 6000), 0, 0)
    file = Descriptor(memory_file("cache"))
    os.ftruncate(file.number, cache_bytes(layout, 64))
    blocks = Blocks(memoryview(mmap.mmap(file.number, 0)), layout, 64)
    for plane in blocks.planes:
        plane[:] = 1
    before = os.fstat(file.number).st_blocks * 512
    released = np.arange(64) % 16 >= 3
    assert blocks.resize(np.packbits(released, bitorder="little").tobytes()) == 12
    assert os.fstat(file.number).st_blocks * 512 < before / 4
    assert all((plane[~released] == 1).all() for plane in blocks.planes)


def test_a_released_block_is_in_no_survey_and_takes_no_row():
    layout = Layout((64,), 0, 0)
    blocks = Blocks(memoryview(bytearray(cache_bytes(layout, 8))), layout, 8)
    table = sequence_table(range(32), Options(1), [4, 5])
    table["stamp"][[15, 31]] = b"a" * STAMP.itemsize
    assert blocks.seals.advance(table)
    blocks.resize(bytes([1 << 5]))
    assert np.flatnonzero(blocks.seals.stamps["serial"]).tolist() == [4]
    assert not blocks.seals.advance(table)
    blocks.resize(b"")
    assert blocks.seals.advance(table)

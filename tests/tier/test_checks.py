"""A stage gives back only what it spilled: the same bytes, for the same tokens and owner."""

import mmap
import os

import numpy as np
import pytest

from ringserve.backends.interface import Layout
from ringserve.backends.memory import aligned_copy
from ringserve.backends.registry import backend_named
from ringserve.host.stage import tier
from ringserve.host.stage.blocks import Touched
from ringserve.protocol.tier import MOVE, Direction
from ringserve.rows import BLOCK_ROWS, ENTRY, SAMPLE, STAMP
from tests.tier.rings import Tiers

SPILL, FETCH, DROP = Direction
OLD, NEW, PLACES = [4, 5, 6], [9, 7, 8], [2, 0, 1]


def moves(blocks, places=PLACES, text=1):
    made = np.zeros(len(blocks), MOVE)
    made["block"], made["parent"], made["place"] = blocks, [0, *blocks[:-1]], places
    made["label"]["index"] = np.arange(len(blocks))
    made["label"]["digest"] = np.random.default_rng(text).integers(2**63, size=(len(blocks), 2))
    made["label"]["parent_digest"][1:] = made["label"]["digest"][:-1, 0]
    return made


def table_for(blocks, text=1):
    table = np.zeros(len(blocks) * BLOCK_ROWS, ENTRY)
    table["position"] = table["token"] = np.arange(len(table))
    table["slot"] = (np.array(blocks)[:, None] * BLOCK_ROWS + np.arange(BLOCK_ROWS)).ravel()
    table["previous"][1:] = table["slot"][:-1]
    table["session"] = table["top_p"] = 1
    stamps = np.zeros(len(blocks), STAMP)
    stamps["digest"] = moves(blocks, 0, text)["label"]["digest"].copy().view("V16").ravel()
    table["stamp"][BLOCK_ROWS - 1 :: BLOCK_ROWS] = stamps.view(ENTRY["stamp"])
    return table


def compute(stage, blocks, text=1, layers=None):
    table = table_for(blocks, text)
    assert stage.blocks.seals.advance(table)
    if layers:
        layers(table)
    else:
        shape = len(blocks), sum(stage.blocks.layout.planes)
        stage.blocks.memory.write(blocks, np.random.default_rng(text).integers(256, size=shape))
    stage.blocks.note(Touched.by(table).filled)
    stage.blocks.seal(Touched.by(table).filled)


@pytest.fixture
def stage():
    stage = Tiers(12, 4)
    compute(stage, OLD)
    assert not stage.move(SPILL, moves(OLD)).failed
    return stage


def test_blocks_come_back_sealed_under_other_numbers_even_in_another_process(stage):
    spilled = stage.blocks.memory.read(OLD)
    compute(stage, OLD, text=2)
    stage.restart()
    assert stage.tier.state.held == 3
    assert not stage.move(FETCH, moves(NEW)).failed
    stage.blocks.verify()
    assert np.array_equal(stage.blocks.memory.read(NEW), spilled)
    assert stage.blocks.seals.stamps["parent"][NEW].tolist() == [0, 9, 7]
    assert stage.blocks.seals.advance(table_for([*NEW, 10])[-BLOCK_ROWS:])


def test_a_damaged_copy_fails_and_no_row_can_follow_it(stage):
    stage.damage(PLACES[2])
    assert stage.move(FETCH, moves(NEW)).failed == (2,)
    assert not stage.blocks.seals.advance(table_for([*NEW, 10])[-BLOCK_ROWS:])


def test_a_block_that_was_damaged_on_the_device_does_not_pass_as_a_copy(stage):
    stage.blocks.planes[0][OLD[1], 0] ^= 1
    stage.move(SPILL, moves(OLD))
    assert stage.move(FETCH, moves(NEW)).failed == (1,)


def test_a_copy_serves_no_other_tokens_or_tenant(stage):
    assert stage.move(FETCH, moves(NEW, text=2)).failed == (0, 1, 2)


def test_a_copy_serves_no_other_generation(stage):
    other = Tiers(12, 4, owner=2, spilled=stage.spilled)
    assert other.move(FETCH, moves(NEW)).failed == (0, 1, 2)


def test_a_block_that_other_rows_have_taken_is_not_spilled(stage):
    compute(stage, OLD[2:], text=2)
    assert stage.move(SPILL, moves(OLD)).failed == (2,)


def test_a_move_outside_the_stages_memory_fails(stage):
    stage.blocks.resize((1 << 7).to_bytes(2, "little"))
    assert stage.move(FETCH, moves([9, 7, 12])).failed == (1, 2)
    assert stage.move(SPILL, moves(OLD, [0, 4, 1])).failed == (1,)


def test_a_tier_takes_no_more_than_it_is_granted():
    stage = Tiers(12, 4)
    compute(stage, OLD)
    for _ in range(2):
        moved = stage.move(SPILL, moves(OLD), most_held=2)
        assert (moved.failed, moved.held) == ((2,), 2)


def test_large_blocks_move_a_piece_at_a_time_and_dropped_ones_leave_the_hosts_memory(monkeypatch):
    size = 5 * mmap.PAGESIZE
    monkeypatch.setattr(tier, "PIECE_BYTES", 2 * size)
    layout = Layout((size,), 0, size)
    with open(os.memfd_create("tier"), "r+b") as file:
        file.truncate(tier.tier_bytes(layout, 4))
        stage = Tiers(12, 4, layout, spilled=memoryview(mmap.mmap(file.fileno(), 0)))
        compute(stage, OLD)
        assert stage.move(SPILL, moves(OLD)).count == 2
        before = os.fstat(file.fileno()).st_blocks * 512
        assert stage.move(DROP, moves([0], PLACES[1])).held == 1
        assert os.fstat(file.fileno()).st_blocks * 512 == before - size
        assert stage.move(FETCH, moves(NEW)).failed == (1,)


def test_a_real_model_goes_on_from_fetched_blocks_to_the_bit(tmp_path):
    pytest.importorskip("tokenizers")
    pytest.importorskip("ml_dtypes")
    from tests.backends.models import tiny_model

    tiny_model(tmp_path, 0)
    backend = backend_named("llama")
    pin = backend.pin(tmp_path, {})
    what = tmp_path, pin, range(pin.layers)
    stage = Tiers(12, 4, backend.layout(*what))
    layers = backend.open_slice(
        *what,
        weights=weights_of(backend, what),
        cache=stage.blocks.planes,
        blocks=12,
        device="",
        settings={"threads": 1},
    )
    stage.relink = layers.relink

    def run(table):
        rows = np.zeros((len(table), pin.row_bytes), np.uint8)
        table["flags"][-1] = SAMPLE
        return layers.run([(table, rows)]), rows.tobytes()

    compute(stage, OLD, layers=run)
    expected = run(table_for([*OLD, 10])[-BLOCK_ROWS:])
    assert not stage.move(SPILL, moves(OLD)).failed
    for plane in stage.blocks.planes:
        plane[:] = 0
    assert not stage.move(FETCH, moves(NEW)).failed
    assert stage.blocks.planes[0].view("<u4")[NEW, 0].tolist() == [0, 9, 7]
    assert run(table_for([*NEW, 11])[-BLOCK_ROWS:]) == expected


def weights_of(backend, what):
    return {name: aligned_copy(each, each.dtype) for name, each in backend.read_weights(*what)}


def test_a_place_that_one_order_names_twice_is_counted_once():
    stage = Tiers(12, 4)
    compute(stage, OLD)
    assert stage.move(SPILL, moves(OLD, [2, 0, 2])).held == 2
    assert stage.move(DROP, moves(OLD, [2, 0, 2])).held == 0

"""The C passes of a step, against plain Python, on tables that no head would write."""

import itertools

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from ringserve.backends.answer import Options
from ringserve.backends.interface import DamagedError, Layout
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import _kernel, write_model
from ringserve.host.stage import sums
from ringserve.host.stage.blocks import Blocks, Touched, cache_bytes
from ringserve.rows import BLOCK_ROWS, ENTRY, MAX_SESSIONS, PROBE
from ringserve.usage import record
from tests.backends.oracles import checksums

pytestmark = pytest.mark.native

BLOCKS = 8
SLOTS = BLOCKS * BLOCK_ROWS
LAYOUT = Layout((5, 300), 0, 0)
EDGES = [0, 1, 15, 16, SLOTS - 1, SLOTS, MAX_SESSIONS - 1, MAX_SESSIONS, 2**31, 2**32 - 1]


def hostile_tables(count):
    """Random bytes, but for the places of a sound sequence, in which a few fields are then hit."""
    random = np.random.default_rng(1)
    for _ in range(count):
        blocks = random.permutation(BLOCKS).tolist()
        sound = sequence_table(range(random.integers(2, 50)), Options(1), blocks)
        sound = sound[random.choice([0, 0, 1, len(sound) // 2]) :]
        table = np.frombuffer(bytearray(random.bytes(sound.nbytes)), ENTRY)
        fields = ["seat", "position", "token", "slot", "previous"]
        table[fields] = sound[fields]
        for field in random.choice(fields, random.integers(4)):
            table[field][random.integers(len(table))] = random.choice(EDGES)
        yield table


def places(table):
    return table[["position", "slot", "previous"]].tolist()


def fits(table):
    return all(max(slot, previous * (at > 0)) < SLOTS for at, slot, previous in places(table))


def empty_blocks():
    return Blocks(memoryview(bytearray(cache_bytes(LAYOUT, BLOCKS))), LAYOUT, BLOCKS)


def test_a_table_advances_the_seals_only_if_every_row_continues_the_cache():
    seals, outcomes = empty_blocks().seals, set()
    for table in hostile_tables(1000):
        expected, sound = seals.records.copy(), fits(table)
        for before, (position, _, previous) in itertools.pairwise([(0, -1), *places(table)]):
            if sound and position:
                kept = expected["next_position"][previous // BLOCK_ROWS]
                sound = position == (before[0] + 1 if before[1] == previous else kept)
        for row in table if sound else ():
            expected[row["slot"] // BLOCK_ROWS] = (
                row["stamp"],
                (int(row["position"]) + 1) % 2**32,
                0,
            )
        assert seals.advance(table) == sound
        assert seals.records.tobytes() == expected.tobytes()
        outcomes.add((sound, fits(table)))
    assert len(outcomes) == 3


def test_every_block_of_a_table_is_listed_by_its_use():
    for table in hostile_tables(500):
        offsets = {}
        for _, slot, _ in places(table):
            offsets.setdefault(slot // BLOCK_ROWS, []).append(slot % BLOCK_ROWS)
        read = {previous // BLOCK_ROWS for position, _, previous in places(table) if position}
        touched = Touched.by(table)
        assert sorted(touched.written) == sorted(offsets)
        assert sorted(touched.filled) == sorted(b for b in offsets if BLOCK_ROWS - 1 in offsets[b])
        assert sorted(touched.only_read) == sorted(read - offsets.keys())
        assert dict(zip(touched.continued, touched.earlier_rows, strict=True)) == {
            block: offsets[block][0] for block in read & offsets.keys() if 0 not in offsets[block]
        }


@pytest.mark.parametrize("with_bytes", [True, False])
@pytest.mark.parametrize("block", [-1, BLOCKS, 2**62])
def test_a_block_outside_the_cache_is_not_summed(block, with_bytes):
    with pytest.raises(IndexError, match="outside the cache"):
        empty_blocks().note(np.array([0, block]), with_bytes)


def test_a_block_is_hashed_through_all_its_planes():
    blocks, expected = empty_blocks(), 0
    for plane in blocks.planes:
        plane[:] = np.random.default_rng(1).integers(256, size=plane.shape)
        expected = xxh3_64_intdigest(plane[-1], expected)
    assert blocks.memory.sums(np.array([BLOCKS - 1], np.uint32)).tolist() == [expected]


def test_every_byte_of_a_stamp_and_its_position_is_checked():
    blocks, last = empty_blocks(), np.array([BLOCKS - 1])
    for at in range(blocks.seals.records.itemsize - 8):
        blocks.note(last)
        blocks.seals.records[-1:].view(np.uint8)[at] ^= 1
        with pytest.raises(DamagedError):
            blocks.check(last, with_bytes=False)


def test_a_record_takes_any_table_whose_seats_exist(tmp_path):
    (tmp_path / "a.record").write_bytes(record.empty(b""))
    writer, reader = record.Record(tmp_path / "a.record"), record.Mapping(tmp_path / "a.record")
    for table in hostile_tables(200):
        counted = table[table["flags"] & PROBE == 0]
        if (counted["seat"] >= MAX_SESSIONS).any():
            with pytest.raises(IndexError, match="seat"):
                writer.add(table)
            continue
        writer.add(table)
        reader.remap()
        for row in counted:
            choice = row["flags"] & 0xFF00_0000
            [entry] = reader.entries[reader.entries["session"] == row["session"] ^ choice]
            for field in "request", "tenant", "began":
                assert entry[field].tobytes() == row[field].tobytes()
            assert entry["placement"] == row["placement"] % 2**32
            assert entry["start"] == (entry["mark"] - 1) % 2**32 == choice | row["position"]


@pytest.mark.parametrize("model", ["stand-in", "llama"])
def test_a_kernel_refuses_any_row_outside_its_memory(tmp_path, model):
    if model == "llama":
        pytest.importorskip("tests.backends.models").tiny_model(tmp_path, head_dim=80)
    else:
        write_model(tmp_path, 3, 1)
    backend = backend_for(tmp_path)
    pin = backend.pin(tmp_path, {})
    layers = backend.load(tmp_path, pin, range(1, 2), blocks=BLOCKS, device="", settings={})
    for table in hostile_tables(300):
        table["flags"] = 0
        in_bounds = fits(table) and int(table["position"].max()) < (pin.context_tokens or 2**32)
        try:
            layers.run([(table, np.zeros((len(table), pin.row_bytes), np.uint8))])
        except IndexError:
            assert not in_bounds
        except DamagedError:
            assert not empty_blocks().seals.advance(table) or any(
                position % BLOCK_ROWS != slot % BLOCK_ROWS for position, slot, _ in places(table)
            ), "rows that read only what they wrote were taken for damage"
        else:
            assert in_bounds


@pytest.mark.parametrize(
    "layout", [(0, 0, 0, 0, 0, 16), (8, 5, 0, 0, 0, 16), (8, 0, 0, -4, 0, 16), (8, 0, 0, 0, 0, 0)]
)
def test_the_stand_in_refuses_fields_outside_their_entry(layout):
    row = bytearray(16384)
    with pytest.raises(ValueError, match="wrong size"):
        _kernel.run_layers(layout, bytes(8), row, None, bytes(row), bytearray(4))


@pytest.mark.parametrize("size", [1, 3, 4, 63, 64, 2305, 16384])
def test_rows_of_any_size_and_alignment_are_summed(size):
    rows = np.frombuffer(np.random.default_rng(size).bytes(3 * size + 1), np.uint8, offset=1)
    assert sums.of_rows(rows, 3) == checksums(rows.reshape(3, size))


def test_every_byte_of_a_table_and_its_attachment_is_checked():
    frame = memoryview(bytearray(next(hostile_tables(1))[:2].tobytes() + b"options"))
    table, attachment = frame[:-7], frame[-7:]
    sums.stamp_table(table, attachment)
    assert not sums.table_is_sound(table, b"options\0")
    for at in range(len(frame)):
        if at % ENTRY.itemsize < ENTRY.fields["table_sum"][1]:
            frame[at] ^= 128
            assert not sums.table_is_sound(table, attachment)
            frame[at] ^= 128
            assert sums.table_is_sound(table, attachment)


def test_buffers_of_the_wrong_size_are_refused():
    table = np.zeros(2, ENTRY)
    for call, *arguments in [
        (sums.stamp_table, bytearray(), b""),
        (sums.table_is_sound, table.tobytes()[:-1], b""),
        (sums.of_rows, bytes(7), 2),
        (sums.of_rows, bytes(7), 0),
        (sums.carry, table, bytes(4)),
    ]:
        with pytest.raises(ValueError):
            call(*arguments)


@pytest.mark.parametrize("fill", [None, 0, 2**32 - 1], ids=["random", "zeros", "ones"])
def test_the_checksum_notices_damage_that_cancels_in_a_plain_sum(fill):
    random, each = np.random.default_rng(1), np.arange(500)
    row = random.integers(2**32, size=1024, dtype=np.uint32)
    row[:] = row if fill is None else fill
    for bit in range(33):
        rows = np.tile(row, (len(each), 1))
        one = random.integers(len(row), size=len(each))
        other = (one + 16 * random.integers(1, len(row) // 16, len(each))) % len(row)
        if bit < 32:  # One line of the bus fails twice.
            rows[each, one] ^= 1 << bit
            rows[each, other] ^= 1 << bit
        elif fill is None:  # One line of the address does.
            rows[each, one], rows[each, other] = row[other], row[one]
        else:
            continue
        [sound] = np.frombuffer(sums.of_rows(row, 1), np.uint32)
        assert sound not in np.frombuffer(sums.of_rows(rows, len(rows)), np.uint32)


@pytest.mark.parametrize("bus", [np.uint8, np.uint16, np.uint32, np.uint64])
@pytest.mark.parametrize("burst", [4, 16])
def test_a_line_of_a_bus_that_is_inverted_for_a_burst_changes_the_checksum(bus, burst):
    rows = np.random.default_rng(1).integers(256, size=(200, 256), dtype=np.uint8)
    sound = np.frombuffer(sums.of_rows(rows, len(rows)), np.uint32)
    for line in range(np.iinfo(bus).bits):
        damaged = rows.copy()
        damaged.view(bus)[:, :burst] ^= bus(1 << line)
        assert (np.frombuffer(sums.of_rows(damaged, len(rows)), np.uint32) != sound).all(), line


def test_no_pair_of_bits_that_flips_in_two_words_leaves_the_checksum_as_it_was():
    rows = np.random.default_rng(1).integers(256, size=(200, 256), dtype=np.uint8)
    sound = np.frombuffer(sums.of_rows(rows, len(rows)), np.uint32)
    for flips in {1 << one | 1 << other for one in range(32) for other in range(32)}:
        damaged = rows.copy()
        damaged.view(np.uint32)[:, :2] ^= np.uint32(flips)
        assert (np.frombuffer(sums.of_rows(damaged, len(rows)), np.uint32) != sound).all(), flips

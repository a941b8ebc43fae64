"""What a standby takes into its images, and gives back."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.interface import Layout, Pin
from ringserve.host.mirror.image import Images
from ringserve.host.mirror.sender import offer_of, records_of
from ringserve.host.net._pump import MAX_RECORD_BYTES
from ringserve.host.stage.blocks import Blocks, Touched, cache_bytes
from ringserve.proof.plans import ring
from ringserve.protocol.control import Load, Staging
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.mirror import PLACED, Copy, Mirrored
from ringserve.protocol.plan.schema import Limits, Plan
from ringserve.rows import BLOCK_ROWS, ENTRY

RING = RingId(7, 1234, "east")
PLAN = Plan("m", "/model", (), limits=Limits(mirror_rows=3 * BLOCK_ROWS))
STAGING = Staging(Load(7, 1234, PLAN, Pin("", "", 2, 16, {})), (ring("east", "h1 h2", 2),), ())


def cache(real_bytes, counted_bytes, fill=None):
    layout = Layout(planes=(real_bytes,), block_bytes=counted_bytes, weight_bytes=0)
    blocks = Blocks(memoryview(bytearray(cache_bytes(layout, 8))), layout, 8)
    if fill:
        table = np.zeros(8 * BLOCK_ROWS, ENTRY)
        table["slot"] = np.arange(len(table))
        blocks.seals.advance(table)
        blocks.planes[0][:] = np.random.default_rng(fill).integers(256, size=(8, real_bytes))
        blocks.note(Touched.by(table).written)
        blocks.seal(Touched.by(table).filled)
    return blocks


@pytest.fixture
def images():
    images = Images()
    images.follow([STAGING])
    return images


def copy(filer, blocks, *placed):
    """Return the bytes that crossed."""
    records = list(records_of(Copy("h7", 1, np.array(list(placed), PLACED).tobytes()), {1: blocks}))
    for record in records:
        filer.destination(record.kind, record.ticket, len(record.body))[:] = record.body
        filer.received(record)
    return sum(len(record.body) for record in records)


@pytest.mark.parametrize("real_bytes", [32, 2 * MAX_RECORD_BYTES + 5])
def test_blocks_cross_at_their_full_cost_and_come_back_whole(images, real_bytes):
    counted_bytes = 3 * MAX_RECORD_BYTES
    source, restored = cache(real_bytes, counted_bytes, fill=1), cache(real_bytes, counted_bytes)
    filer = images.open("h2", offer_of(RING, {1: source}))
    assert copy(filer, source, (5, 0), (2, 1), (7, 0), (3, 2), (4, 3)) == 5 * counted_bytes
    assert images.counted_bytes == 3 * counted_bytes
    restored.restore(os.pread(images.descriptor(RING, 1), 1 << 30, 0))
    restored.verify()
    assert np.flatnonzero(restored.seals.records["checksum"]).tolist() == [2, 3, 7]
    assert (restored.planes[0][[2, 3, 7]] == source.planes[0][[2, 3, 7]]).all()


@pytest.mark.parametrize("other", [RingId(8, 1234, "east"), RingId(7, 99, "east")])
def test_blocks_of_another_generation_or_load_are_refused(images, other):
    assert images.open("h2", Mirrored(other, {1: (100, 100)})) is None


def test_only_a_stages_own_host_may_send_its_blocks(images):
    assert images.open("h1", Mirrored(RING, {1: (100, 100)})) is None
    assert images.open("h2", Mirrored(RING, {2: (100, 100)})) is None


def test_a_block_of_the_wrong_size_ends_the_link(images):
    filer = images.open("h2", offer_of(RING, {1: cache(32, 32)}))
    with pytest.raises(LinkError):
        copy(filer, cache(64, 64), (1, 0))


def test_images_go_when_the_ring_is_no_longer_staged(images):
    source = cache(32, 1000, fill=1)
    copy(images.open("h2", offer_of(RING, {1: source})), source, (1, 0))
    images.follow([])
    assert (images.counted_bytes, images.descriptor(RING, 1)) == (0, None)


@pytest.mark.parametrize("mapped", [False, True])
def test_a_lower_limit_frees_memory_but_cuts_no_file_that_a_stage_reads(images, mapped):
    source = cache(32, 32, fill=1)
    filer = images.open("h2", offer_of(RING, {1: source}))
    copy(filer, source, (5, 0), (2, 1), (7, 2))
    whole = images.counted_bytes
    lent = os.dup(images.descriptor(RING, 1)) if mapped else None
    plan = replace(PLAN, limits=Limits(mirror_rows=BLOCK_ROWS))
    images.follow([replace(STAGING, load=replace(STAGING.load, plan=plan))])
    copy(filer, source, (3, 0), (4, 2))
    assert images.counted_bytes == whole // 3
    if mapped:
        assert os.fstat(lent).st_size == 3 * source.record.itemsize
        os.close(lent)

"""A ring's shared memory stays small and warm."""

import os

from ringserve.host.agent.pool import Pool
from ringserve.protocol.ring import Lane

ROW_BYTES = 16384


def use(pool, batches, lane=Lane.PREFILL):
    taken = [pool.take(64, lane) for _ in range(batches)]
    for index in taken:
        pool.arena.rows(index, 64)[:] = 1
        pool.free(index)
    while pool.trim_one():
        pass
    return os.fstat(pool.descriptor).st_blocks * 512 // (64 * ROW_BYTES)


def test_a_burst_is_given_back_but_a_swing_is_not():
    pool = Pool(ROW_BYTES)
    assert [use(pool, batches) for batches in (12, 6, 12)] == [12, 12, 12]
    assert use(pool, 1) <= 4
    assert use(pool, 0) == 0


def test_decode_keeps_its_buffer_whatever_prefill_holds():
    pool = Pool(ROW_BYTES)
    pool.free(first := pool.take(1, Lane.DECODE))
    for _ in range(20):
        pool.take(1, Lane.PREFILL)
    assert pool.take(1, Lane.DECODE) == first

"""A prefix that has left the device comes back, or is computed again from its first bad block."""

import numpy as np
import pytest

from ringserve.head.tier import mover
from ringserve.protocol.sessions import Cancel
from ringserve.rows import BLOCK_ROWS
from tests.head.ring import RING
from tests.tier.rings import TieredRing


@pytest.fixture
def ring(monkeypatch):
    monkeypatch.setattr(mover, "MAX_MOVES", 30)
    return TieredRing()


def rows_to_answer(ring, prompt, **fields):
    before = ring.rows_run
    request = ring.talk(prompt, **fields)
    assert ring.rows_run - before >= len(prompt) - request.cached
    return len(prompt) - request.cached


def test_an_evicted_prefix_is_fetched_and_not_computed(ring):
    assert rows_to_answer(ring, ring.evicted()) == 1


def test_a_prompt_that_parts_from_a_spilled_one_gets_what_they_share(ring):
    prompt = ring.evicted()
    assert rows_to_answer(ring, prompt[:808] + [7] * 100) == 108
    assert rows_to_answer(ring, prompt) == 1


def test_another_tenant_gets_nothing_of_it(ring):
    assert rows_to_answer(ring, ring.evicted(), tenant="other") == 1601


def test_rows_are_computed_again_from_the_first_damaged_block_and_spill_again(ring):
    prompt = ring.evicted()
    ring.stage.damage(40)
    assert rows_to_answer(ring, prompt) == 1601 - 40 * BLOCK_ROWS
    ring.talk(1999)
    assert rows_to_answer(ring, prompt) == 1


def test_no_row_leaves_before_its_fetch_is_back_and_other_streams_go_on(ring):
    prompt = ring.evicted()
    ring.hold_fetches()
    waits, other = ring.ask(prompt, 1), ring.ask(20, 10)
    ring.run(1.5)
    assert other.good and not waits.tokens
    ring.let_go()
    ring.run_dry(5)
    assert waits.cached == 1600


def test_a_cancelled_session_keeps_its_blocks_until_its_fetch_is_back(ring):
    prompt = ring.evicted()
    ring.hold_fetches()
    request = ring.ask(prompt, 1)
    ring.run(0.5)
    ring.head.cancel(Cancel(RING, request.session))
    ring.run(0.5)
    assert ring.head.work.cache.held == 101
    ring.let_go()
    assert ring.head.work.cache.held == 0


def test_a_fetch_that_is_lost_is_computed_again(ring):
    prompt = ring.evicted()
    ring.holds = lambda transfer: transfer.moves
    assert rows_to_answer(ring, prompt) == 1601


def test_a_fetch_that_a_broken_link_interrupts_is_made_again(ring):
    prompt = ring.evicted()
    ring.hold_fetches()
    request = ring.ask(prompt, 1)
    ring.run(0.2)
    ring.break_link()
    ring.let_go()
    ring.run_dry(5)
    assert request.finished and request.cached == 1600


def test_a_new_head_finds_the_tier(ring):
    first = ring.evicted()
    second = ring.talk(first[:808] + [7] * 505).prompt
    ring.talk(1999)
    ring.restart_head()
    assert [rows_to_answer(ring, each) for each in (second, first)] == [1, 1]


@pytest.mark.parametrize("seed", range(10))
def test_a_new_head_survives_any_labels(ring, seed):
    prompt = ring.evicted()
    labels = np.frombuffer(ring.stage.spilled, np.uint8, 64 + ring.stage.labels().nbytes)
    random = np.random.default_rng(seed)
    labels[random.integers(len(labels), size=3**seed)] = random.integers(256, size=3**seed)
    ring.stage.restart()
    ring.restart_head()
    ring.talk(prompt)
    assert rows_to_answer(ring, ring.evicted()) == 1


def test_a_stage_that_has_lost_its_tier_empties_the_index(ring):
    ring.evicted()
    ring.stage.spilled[:] = bytes(len(ring.stage.spilled))
    ring.stage.restart()
    ring.break_link()
    ring.run(1)
    assert ring.head.work.tier.index.blocks == 0


def test_a_tier_gives_memory_back_when_its_quota_falls_and_takes_it_again(ring):
    ring.evicted()
    ring.quota = 130
    ring.run(1)
    assert ring.stage.tier.state.held == 130
    ring.quota = 1000
    assert rows_to_answer(ring, ring.evicted()) == 1


def test_a_preempted_answer_comes_back_from_the_tier():
    ring = TieredRing(cache_rows=9000)
    request = ring.ask(8000, 50)
    ring.run(1.5)
    work = ring.head.work
    ring.stopped = True
    ring.run(0.2)
    work.allocator.preempt(work.sessions[request.session])
    work.cache.give_up(work.cache.whole_size)
    work.cache.pool.regain(work.cache.whole_size)
    ring.stopped, before = False, ring.rows_run
    ring.run_dry(20)
    assert request.finished and ring.rows_run - before < 50 + mover.SPILL_BLOCKS * BLOCK_ROWS


def test_a_fetch_behind_a_spill_that_failed_is_no_sign_of_bad_memory(ring):
    ring.holds = lambda transfer: True
    request = ring.ask(ring.evicted(), 1)
    ring.run(0.5)
    ring.let_go()
    ring.run_dry(60)
    assert request.finished and not request.cached
    assert not ring.head.work.tier.use.failed_rows

"""Bounds that the head once kept. The tests of the same scenes elsewhere have looser ones."""

import pytest

from ringserve.head.schedule.costs import Size
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import PROBE_ROWS
from tests.head.closed_loops import slow_ring
from tests.known.marks import given, known
from tests.schedule.model_ring import ModelRing, Shape, offer


@known("each lift of an overload lets in prompts that are then late")
def test_lifting_a_true_overload_makes_under_3_percent_of_prompts_late():
    ring = slow_ring()
    requests = ring.offer(14, 200, 200, 5)
    ring.run(220)
    taken = [each for each in requests[len(requests) // 8 :] if not each.ended]
    given(0.97 * len(taken) > 600)
    assert sum(each.on_time for each in taken) > 0.97 * len(taken)


@known("long prompts that have started share an eighth of each round")
def test_a_first_token_or_a_refusal_comes_within_20_s_while_streams_fill_every_round():
    ring = ModelRing(Shape(limits=Limits(cache_rows=8_000_000), check_order=False))
    long = ring.ask(30_000, 10)
    ring.run(0.5)
    requests = offer(ring, 5, 30, 400, 100)
    long_ones = offer(ring, 0.4, 30, 8000, 10)
    for _ in range(2500):
        ring.ask(50, 300, generated=5)
    ring.run(15)
    given(ring.is_crowded)
    ring.ask(1000, 10, generated=5)
    ring.run(35)
    assert all(min(r.first, r.refused) - r.arrived < 20 for r in requests + long_ones)
    assert long.count == 10


@known("a prompt that is already late gets only what the others leave")
def test_no_prompt_waits_much_longer_than_queue_s_in_a_passing_overload():
    ring = ModelRing(Shape(check_order=False))
    short, long = offer(ring, 42, 20, 300, 40), offer(ring, 5, 20, 1500, 40)
    ring.run(38)
    given(all(each.count == 40 for each in short + long))
    assert max(each.first - each.arrived for each in short + long) < Limits().queue_s + 1


@known("a long prompt's attention is at first taken for a cost of every row")
def test_a_long_prompt_changes_no_stage_s_learnt_cost_by_5_percent():
    times = {"read_ns": 0.95, "attend_ns": 0.04, "wire_us": 13.7}
    ring = ModelRing(Shape(**times, limits=Limits(context_tokens=131_072), check_order=False))
    offer(ring, 10, 22, 400, 30)
    ring.run(3)
    ring.ask(128_000, 20)
    for _ in range(56):
        ring.run(0.5)
        costs = [each.of(Size(PROBE_ROWS)) for each in ring.pace.budget.costs.stages]
        assert costs == pytest.approx([0.008 + PROBE_ROWS * 40e-6] * 12, rel=0.05)

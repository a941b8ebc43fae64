"""The schedule when attention has a cost, or a step has a knee. All times are simulated."""

from array import array

import pytest

from ringserve.head.schedule.costs import Size
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import PROBE_ROWS
from tests.schedule.model_ring import ModelRing, Shape, offer

LONG = {
    "read_ns": 0.95,
    "attend_ns": 0.04,
    "wire_us": 13.7,
    "limits": Limits(context_tokens=131_072),
    "check_order": False,
}


def test_a_cold_prompt_of_128_000_tokens_takes_little_more_than_its_roofline():
    """One stage works for 7.74 s. The best cut into steps adds 1.75 s, to fill the ring."""
    ring = ModelRing(Shape(**LONG))
    request = ring.ask(128_000, 2)
    ring.run(12)
    assert request.first - request.arrived < 1.1 * (7.74 + 1.75)
    assert ring.pace.recompute_s(0, 128_000) == pytest.approx(7.74, rel=0.03)


def test_a_long_prompt_neither_breaks_other_streams_gaps_nor_makes_a_stage_look_slow():
    ring = ModelRing(Shape(**LONG))
    chat = offer(ring, 10, 22, 400, 30)
    ring.run(3)
    long = ring.ask(128_000, 20)
    for _ in range(56):
        ring.run(0.5)
        costs = [each.of(Size(PROBE_ROWS)) for each in ring.pace.budget.costs.stages]
        assert costs == pytest.approx([0.008 + PROBE_ROWS * 40e-6] * 12, rel=0.05)
    assert long.good
    assert all(request.good and request.longest_gap < 0.45 for request in chat)


def test_short_streams_keep_their_target_among_streams_with_long_contexts():
    ring = ModelRing(Shape(**LONG))
    context = array("I", range(100_000))
    ring.ask(context, 1)
    ring.run(10)
    long = [ring.ask(context + array("I", [number]), 120) for number in range(40)]
    ring.run(2)
    short = offer(ring, 12, 12, 300, 40)
    ring.run(25)
    assert all(request.good for request in long + short)


def test_a_ring_learns_a_knee_and_forecasts_its_trips_by_it():
    shape = Shape(batch_ms=0.675, row_us=3.75, knee_rows=180, check_order=False)
    ring = ModelRing(shape)
    requests = offer(ring, 55, 8, 400, 40)
    ring.run(7)
    assert {each.knee_rows for each in ring.pace.budget.costs.stages} == {180}
    trips_s = [ring.pace.budget.costs.trip.step(rows) for rows in (1, 180, 360)]
    assert trips_s == pytest.approx([0.066, 0.069, 0.136], rel=0.03)
    ring.run(11)
    assert all(request.good for request in requests)


def test_a_long_cached_context_waits_for_room_until_its_deadline_and_slows_no_stream():
    limits = Limits(context_tokens=131_072, cache_rows=140_000)
    ring = ModelRing(Shape(**LONG | {"limits": limits}))
    context = array("I", range(100_000))
    ring.ask(context, 1)
    ring.run(9)
    holder = ring.ask(60_000, 170)
    ring.run(7)
    turn = ring.ask(context + context[:20_000], 30)
    ring.run(26)
    assert holder.gap < 0.115
    assert turn.good
    assert turn.first > turn.arrived + limits.queue_s


def test_short_answers_make_up_their_first_wait_beside_a_long_prompt():
    ring = ModelRing(Shape(**LONG))
    ring.ask(128_000, 1)
    short = offer(ring, 3.7, 7, 100, 14)
    ring.run(12)
    assert all(request.good for request in short)

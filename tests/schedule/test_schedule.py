"""The schedule, with real cores on a model ring. All times are simulated, so they are exact."""

import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ringserve.head.pace import Pace
from ringserve.head.schedule.budget import MAX_STEP_ROWS
from ringserve.head.schedule.costs import RingCosts, Size
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Lane, StageCost
from tests.schedule.model_ring import ModelRing, Shape, offer


def test_a_lone_stream_is_never_held_back():
    ring = ModelRing(Shape(jitter_ms=0, hop_ms=0, handover_ms=0, wire_us=0))
    request = ring.ask(16, 20)
    ring.run(3)
    assert request.count == 20
    assert request.gap == pytest.approx(12 * 0.00804, abs=1e-5)
    assert request.first - request.arrived == pytest.approx(12 * 0.00864, abs=1e-5)


def test_a_light_load_gets_quick_tokens():
    ring = ModelRing(Shape())
    requests = offer(ring, 4, 8, 400, 30)
    ring.run(14)
    assert all(r.good and r.first - r.arrived < 0.35 and r.gap < 0.14 for r in requests)


def test_a_prompt_does_not_wait_for_the_round_of_a_stream_that_has_ended():
    ring = ModelRing(Shape())
    requests = []
    ring.ask(16, 5, then=lambda _: requests.append(ring.ask(16, 2)))
    ring.run(2)
    assert requests[0].first - requests[0].arrived < 0.12


@pytest.mark.parametrize("stages", [12, 24])
def test_the_targets_are_met_at_a_load_that_equal_batches_cannot(stages):
    """14,400 rows a second, where a ring full of equal batches has room for 12,000."""
    ring = ModelRing(Shape(layers=(96 // stages,) * stages, hop_ms=0.05, handover_ms=0.05))
    requests = offer(ring, 32, 16, 400, 50)
    ring.run(29)
    assert all(request.good for request in requests)


def test_the_ring_is_quick_again_when_the_load_has_passed():
    ring = ModelRing(Shape())
    stream = ring.ask(10, 1000)
    offer(ring, 30, 4, 500, 10)
    ring.run(15)
    assert ring.steps[Lane.PREFILL] > 20
    count, request = stream.count, ring.ask(100, 2)
    ring.run(2)
    assert request.first - request.arrived < 0.2
    assert stream.count - count >= 18


def test_two_generations_share_one_schedule():
    ring = ModelRing(Shape())
    offer(ring, 28, 8, 400, 60)
    ring.run(6)
    ring.load(2)
    ring.run(2)
    offer(ring, 28, 8, 400, 60, generation=2)
    ring.run(23)
    assert len(ring.requests) == 448
    assert all(request.good for request in ring.requests.values())


def test_a_huge_prompt_and_the_chat_beside_it_both_meet_their_targets():
    ring = ModelRing(Shape())
    chat = offer(ring, 15, 10, 400, 40)
    ring.run(2)
    huge = ring.ask(32_000, 40)
    ring.run(20)
    assert huge.good
    assert all(request.good for request in chat)


def test_a_prompt_that_is_late_anyway_neither_starves_nor_blocks_the_rest():
    ring = ModelRing(Shape(layers=(1,) * 4, row_us=500, limits=Limits(queue_s=30)))
    huge = ring.ask(30_000, 2)
    small = offer(ring, 2, 40, 100, 2)
    ring.run(45)
    assert huge.count == 2
    assert not any(request.late for request in small)


def test_one_tenants_flood_is_refused_at_once_and_delays_no_other():
    ring = ModelRing(Shape(limits=Limits(queue_s=1)))
    flood = offer(ring, 100, 8, 1000, 5, tenant="flood")
    quiet = offer(ring, 3, 8, 300, 40, tenant="quiet")
    ring.run(19)
    assert all(request.count == 40 and not request.late for request in quiet)
    refused = [request for request in flood if not request.count]
    assert sum(r.refused == r.arrived for r in refused) > 0.9 * len(refused) > 400


def test_replays_go_before_new_prompts_and_are_never_refused():
    ring = ModelRing(Shape(limits=Limits(queue_s=1)))
    ring.ask(10, 100)
    ring.run(1)
    ring.ask(3000, 2)
    new = ring.ask(3000, 2)
    replays = [ring.ask(1000, 2, generated=5) for _ in range(10)]
    ring.run(6)
    assert all(replay.count == 2 and replay.first < new.first for replay in replays)


def test_a_slow_stage_is_kept_busy_under_overload_and_the_targets_return_after_it():
    ring = ModelRing(Shape())
    ring.slowdown[5] = 5
    offer(ring, 30, 50, 500, 10)
    ring.run(20)
    rows = ring.rows_run
    ring.run(30)
    assert (ring.rows_run - rows) / 30 > 0.85 * 5000
    ring.slowdown[5] = 1
    ring.run(20)
    later = offer(ring, 20, 4, 400, 20)
    ring.run(10)
    assert all(request.good for request in later)


def test_the_schedule_recovers_from_a_stage_that_stalls():
    ring = ModelRing(Shape())
    requests = offer(ring, 28, 20, 400, 30)
    ring.run(5)
    ring.stalls[7, Lane.DECODE] = 0.6
    ring.run(25)
    assert max(request.longest_gap for request in requests) > 0.5
    assert all(request.count == 30 for request in requests)
    assert all(request.good for request in requests[-100:])


@pytest.mark.parametrize("prompts_go_on", [True, False])
def test_a_round_that_was_planned_in_a_slow_spell_ends_with_it(prompts_go_on):
    ring = ModelRing(Shape(stages_per_host=4))
    requests = offer(ring, 18, 30 if prompts_go_on else 11, 400, 100)
    ring.run(8)
    ring.slowdown = [18] * 12
    ring.run(6)
    ring.slowdown = [1] * 12
    running = [request for request in requests if 0 < request.count < 50]
    ring.run(1.5)
    for _ in range(8):
        counts = [request.count for request in running]
        ring.run(1.5)
        assert all(r.count > n or r.count == 100 for r, n in zip(running, counts, strict=True))


@pytest.mark.parametrize("waiting", ["for the cache", "a trickle"])
def test_a_cost_that_is_far_too_high_never_stops_the_streams(waiting):
    """A link that was stuck is timed again only by sending on it."""
    ring = ModelRing(Shape(limits=Limits(cache_rows=8000), check_order=False))
    streams = [ring.ask(100, 500) for _ in range(10)]
    ring.run(2)
    if waiting == "for the cache":
        ring.ask(7500, 2, resumed=True)
    else:
        offer(ring, 12, 40, 20, 1, resumed=True)
    for core in ring.cores.values():
        measured = core.links.measured
        core.links.measured = lambda peer, sent, _, real=measured: real(peer, sent, 1e-5)
    ring.run(30)
    assert ring.pace.budget.target_s > 60
    assert all(ring.now - each.last < 2 and each.longest_gap < 2 for each in streams)


def test_a_crowd_that_joins_one_stream_gets_microbatches_of_its_own_size():
    ring = ModelRing(Shape(layers=(3,) * 4, batch_ms=16))
    ring.ask(30, 200)
    ring.run(2)
    crowd = offer(ring, 440 / 0.3, 0.3, 10, 5)
    ring.run(12)
    assert all(request.count == 5 and request.longest_gap < 2 for request in crowd)


seconds = st.floats(1e-6, 10)
times = st.floats(0.001, 86_400)
link_times = st.just(0) | st.floats(1e-9, 1)


@given(
    st.lists(st.tuples(seconds, seconds, link_times), min_size=1, max_size=600),
    st.integers(0, 10_000),
    times,
    times,
    seconds,
    st.floats(0.01, 1),
)
def test_any_costs_and_targets_give_a_plan_that_makes_progress(
    lines, streams, first_s, gap_ms, trip_s, share
):
    stages = [StageCost(n, a, b / 100, 0, 0, link) for n, (a, b, link) in enumerate(lines)]
    limits = Limits(first_token_s=first_s, token_gap_ms=gap_ms)
    pace, costs = Pace(), RingCosts(stages, [1] * len(lines))
    pace.follow(costs, limits, 0, 1)
    pace.time_microbatch(Size(10), trip_s)
    pace.time_prefill(1, trip_s)
    pace.follow(costs, limits, 0, 1)
    pace.size_microbatches(streams, share, (), 0.95, 0.25)
    pace.size_prefill(1000, 0)
    assert pace.microbatches.number * MAX_STEP_ROWS >= streams >= pace.microbatches.number
    assert 1 <= pace.step_rows <= pace.full_step_rows <= MAX_STEP_ROWS
    assert pace.prefill_rows_per_s > 0 < pace.transit_s < math.inf
    assert pace.budget.use(100, 100).share > 0


def test_a_ring_learns_that_its_links_are_the_limit():
    """Links of 250 µs a row carry 4,000 rows a second, a sixth of what the stages could run."""
    ring = ModelRing(Shape(wire_us=250))
    offer(ring, 30, 50, 500, 10)
    ring.run(40)
    late = offer(ring, 10, 5, 500, 10)
    ring.run(40)
    assert 2000 < ring.report(1).rows_per_s < 5000
    assert all(r.refused == r.arrived or (r.count == 10 and r.gap < 1.2) for r in late)


def test_an_overloaded_ring_stays_busy_and_refuses_at_once():
    ring = ModelRing(Shape(limits=Limits(cache_rows=300_000), check_order=False))
    requests = offer(ring, 100, 70, 400, 60)
    ring.run(30)
    rows = ring.rows_run
    ring.run(40)
    assert (ring.rows_run - rows) / 40 > 0.75 * 25_000
    refused = [request for request in requests if request.refused < math.inf]
    assert len(refused) > 1000
    assert all(request.refused == request.arrived for request in refused)


def crowd(ring, answer):
    """More streams than a round has room for, as after the loss of another ring."""
    streams = [ring.ask(50, answer, generated=5) for _ in range(2500)]
    ring.run(15)
    assert ring.is_crowded
    return streams


def test_a_prompt_that_has_started_goes_on_while_streams_fill_every_round():
    """`queue_s` no longer protects such a prompt, or a replay."""
    ring = ModelRing(Shape(limits=Limits(cache_rows=8_000_000), check_order=False))
    long = ring.ask(30_000, 10)
    ring.run(0.5)
    requests = offer(ring, 5, 30, 400, 100)
    long_ones = offer(ring, 0.4, 30, 8000, 10)
    crowd(ring, 300)
    assert ring.pace.microbatches.rows > 160, "smaller ones would only lengthen the wait"
    replay = ring.ask(1000, 10, generated=5)
    ring.run(65)
    assert replay.first - replay.arrived < 5
    assert all(min(r.first, r.refused) - r.arrived < 20 for r in requests + long_ones)
    assert long.count == 10


def test_a_new_generation_is_tried_while_the_old_one_fills_every_round():
    ring = ModelRing(Shape(limits=Limits(cache_rows=8_000_000), check_order=False))
    crowd(ring, 300)
    ring.load(2)
    ring.run(10)
    trial = ring.ask(40, 4, generation=2, purpose="trial")
    ring.run(5)
    assert ring.is_crowded
    assert trial.count == 4


def test_no_stream_falls_silent_while_streams_outnumber_the_room():
    ring = ModelRing(Shape(limits=Limits(cache_rows=8_000_000), check_order=False))
    streams = crowd(ring, 600)
    ring.run(20)
    replay = ring.ask(100, 50, generated=5)
    ring.run(15)
    assert replay.count > 5
    streams.append(replay)
    silences = (ring.now - each.last for each in streams if each.count < each.answer)
    assert max(*silences, *(each.longest_gap for each in streams)) < 3


@pytest.mark.parametrize("wire_us", [3000, 8000])
def test_a_ring_recovers_from_a_slow_spell_on_its_links(wire_us):
    ring = ModelRing(Shape(wire_us=wire_us))
    offer(ring, 0.2, 60, 400, 20)
    ring.run(60)
    assert ring.pace.budget.costs.slowest_link_row_s > 0.002
    ring.shape.wire_us = 4
    later = offer(ring, 0.2, 60, 400, 20)
    ring.run(70)
    assert later[-1].first - later[-1].arrived < 0.3


def test_two_busy_generations_share_their_prefill_steps():
    """With two steps a period for each, a tenth of these requests would be late."""
    ring = ModelRing(Shape(check_order=False))
    ring.load(2)
    ring.run(2)
    for generation in (1, 2):
        offer(ring, 20, 16, 400, 60, generation=generation)
    ring.run(8)
    steps = ring.steps[Lane.PREFILL]
    ring.run(8)
    assert 2 < (ring.steps[Lane.PREFILL] - steps) / (8 / 0.2) < 3.6
    ring.run(20)
    assert sum(request.good for request in ring.requests.values()) > 0.98 * 640


def test_a_passing_overload_makes_few_prompts_late_and_starves_none():
    """Taken in their order, over half of them would be late."""
    ring = ModelRing(Shape(check_order=False))
    short, long = offer(ring, 42, 20, 300, 40), offer(ring, 5, 20, 1500, 40)
    ring.run(38)
    longest_s = 2 * Limits().queue_s
    assert all(r.count == 40 and r.first - r.arrived < longest_s for r in short + long)
    assert 0 < sum(request.late for request in short) < 0.15 * len(short)
    assert sum(request.late for request in long) < 0.15 * len(long)


SLOW_LINKS = {"wire_us": 60, "hop_ms": 1.4, "jitter_ms": 0.4, "check_order": False}


def test_links_of_uneven_speed_do_not_fill_the_ring_with_tiny_microbatches():
    uneven = {"wire_spread": 0.25, "wire_stall_ms": 50, "limits": Limits(queue_s=1)}
    ring = ModelRing(Shape(**SLOW_LINKS, **uneven))
    offer(ring, 40, 40, 128, 64)
    ring.run(20)
    rows, steps = ring.rows_run, ring.steps.total()
    ring.run(20)
    assert (ring.rows_run - rows) / (ring.steps.total() - steps) > 60
    assert (ring.rows_run - rows) / 20 > 4700


@pytest.mark.parametrize("wire_us", range(24, 44, 3))
def test_links_about_as_quick_as_the_stages_do_not_make_the_ring_waver(wire_us):
    """Their measured cost wanders, so it would keep crossing any single limit."""
    ring = ModelRing(Shape(**SLOW_LINKS | {"wire_us": wire_us, "wire_spread": 0.25}))
    requests = offer(ring, 20, 45, 300, 80)
    ring.run(70)
    judged = [request for request in requests if request.arrived > 15]
    assert sum(request.good for request in judged) > 0.97 * len(judged)


@pytest.mark.parametrize("wire_us", [35, 60, 100])
def test_two_generations_on_slow_links_keep_their_streams_on_target(wire_us):
    ring = ModelRing(Shape(**SLOW_LINKS | {"wire_us": wire_us}))
    ring.load(2)
    ring.run(2)
    per_s = 1200 / (wire_us + 100)
    old, new = (offer(ring, per_s, 30, 400, 60, generation=number) for number in (1, 2))
    ring.run(50)
    gaps = [request.gap for request in old + new if request.arrived > 15]
    assert all(request.good for request in old + new if request.arrived > 15)
    assert sum(gap > 0.2 for gap in gaps) < 0.01 * len(gaps)


@pytest.mark.parametrize(("seconds", "slow"), [(0.005, ()), (0.02, (2,))])
def test_a_quick_stage_is_not_called_slow_for_the_loss_of_a_time_slice(seconds, slow):
    times = enumerate([0.001, 0.001, seconds, 0.001])
    stages = [StageCost(stage, fixed_s, 1e-7, 0) for stage, fixed_s in times]
    assert RingCosts(stages, [1] * 4).slow_stages == slow


def test_a_ring_takes_up_its_target_again_after_a_spell_of_stalls():
    ring = ModelRing(Shape(**SLOW_LINKS, wire_stall_ms=400))
    offer(ring, 30, 10, 128, 30)
    ring.run(10)
    assert ring.pace.budget.overhead_s > 0.01
    ring.shape.wire_stall_ms = 0
    offer(ring, 10, 20, 20, 60)
    ring.run(20)
    later = offer(ring, 12, 10, 400, 60)
    assert ring.pace.microbatches.rows < 128
    ring.run(25)
    assert all(request.good for request in later)


def test_a_deep_ring_of_brief_steps_meets_the_targets():
    ring = ModelRing(Shape(layers=(2,) * 48, hop_ms=0.7, jitter_ms=0.22, check_order=False))
    requests = offer(ring, 20, 18, 400, 40)
    ring.run(27)
    assert sum(request.good for request in requests) > 0.95 * len(requests)


@pytest.mark.parametrize(("wire_us", "per_s"), [(55, 24), (137, 12)])
def test_decode_and_prefill_share_a_link_that_is_slower_than_the_stages(wire_us, per_s):
    """At 2.5 and 1 Gbit/s. The second load fills four fifths of the wire."""
    ring = ModelRing(Shape(wire_us=wire_us, check_order=False))
    requests = offer(ring, per_s, 40, 330, 155)
    ring.run(75)
    assert all(request.good for request in requests)


def test_hosts_that_keep_pausing_cost_few_requests():
    ring = ModelRing(Shape(wire_us=14, pause_ms=15, check_order=False))
    requests = offer(ring, 26, 40, 330, 155)
    ring.run(75)
    assert sum(request.good for request in requests) > 0.99 * len(requests)


@pytest.mark.parametrize(("stages", "per_s"), [(1, 1), (2, 2.5)])
def test_a_shallow_ring_makes_room_for_prefill(stages, per_s):
    ring = ModelRing(Shape(layers=(96 // stages,) * stages, stages_per_host=1))
    requests = offer(ring, per_s, 30, 200, 100)
    ring.run(55)
    assert all(request.good for request in requests)


def test_a_ring_too_deep_for_its_target_still_carries_its_load():
    ring = ModelRing(Shape(layers=(8,) * 40, check_order=False))
    requests = offer(ring, 10, 20, 400, 20)
    ring.run(40)
    assert all(request.count == 20 and request.gap < 0.7 for request in requests)


@pytest.mark.parametrize(
    ("shape", "bottleneck"),
    [(Shape(layers=(8, 8, 8, 12, 8, 8)), ("stage", 3)), (Shape(slow_wire_us=250), ("link", 5))],
)
def test_the_reported_use_follows_the_load_and_names_the_bottleneck(shape, bottleneck):
    ring = ModelRing(shape)
    reports = []
    for per_s in (2, 4):
        offer(ring, per_s, 30, 300, 60)
        ring.run(30)
        reports.append(ring.report(1))
    assert 1.5 < reports[1].capacity_used / reports[0].capacity_used < 2.2
    assert reports[1].tokens_per_s == pytest.approx(240, rel=0.1)
    assert reports[1].bottleneck == bottleneck


def test_a_pause_in_mid_round_costs_only_its_own_length():
    ring = ModelRing(Shape(limits=Limits(lease_s=30), check_order=False))
    streams = offer(ring, 100, 4, 20, 1000)
    ring.run(6)
    for _ in range(25):
        ring.run(ring.rng.uniform(0, 0.2))
        ring.pause("h0", 3)
        ring.run(3.6)
        counts = [stream.count for stream in streams]
        ring.run(1)
        assert all(each.count >= count + 3 for each, count in zip(streams, counts, strict=True))


def test_a_resend_that_lost_its_ring_goes_with_the_replays():
    ring = ModelRing(Shape())
    ring.ask(10, 100)
    ring.run(1)
    replays = [ring.ask(2000, 2, generated=5) for _ in range(20)]
    plain, urgent = (ring.ask(500, 2, resumed=True, lost_ring=lost) for lost in (False, True))
    ring.run(6)
    assert urgent.first < max(replay.first for replay in replays) < plain.first


def test_the_replays_of_many_tenants_pass_the_prompts_of_many_others():
    ring = ModelRing(Shape(check_order=False))
    replays = [ring.ask(1000, 2, generated=5, tenant=f"t{number % 4}") for number in range(60)]
    for number in range(200):
        ring.ask(1000, 2, tenant=f"other{number}", resumed=True)
    ring.run(5)
    assert all(replay.count for replay in replays)

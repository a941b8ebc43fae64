"""What a crowd or a slow ring costs clients, and what the ring says of it. Time is simulated."""

import pytest

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.gateway.answers import ANNOUNCE_S
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import StageCost
from tests.head.closed_loops import loop, refusals, slow_ring
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape, offer


def test_a_light_tenants_first_tokens_are_on_time_beside_a_flood_in_a_reload():
    ring = ModelRing(Shape(layers=(16,) * 3, stages_per_host=1, row_us=40, check_order=False))
    offer(ring, 130, 3, 5, 2000, tenant="flood")
    ring.run(8)
    ring.load(2)
    ring.run(3)
    assert ring.head(2).serving
    offer(ring, 26, 10, 5, 2000, tenant="flood", generation=2)
    chat = offer(ring, 0.5, 16, 400, 30, tenant="chat", generation=2)
    ring.run(22)
    assert not any(each.late for each in chat)


def test_a_ring_that_misses_its_token_gap_reports_no_spare_capacity():
    limits = Limits(token_gap_ms=50)
    ring = ModelRing(Shape(limits=limits))
    offer(ring, 10, 3, 20, 200)
    ring.run(10)
    report = ring.report(1)
    assert report.running and report.lap_s > 1.5 * limits.token_gap_s
    assert report.capacity_used >= 1


def test_refusals_end_soon_after_a_small_crowd():
    ring = slow_ring()
    loop(ring, [(30, 30), (45, 45), (30, 90)], retry_s=5)
    assert refusals(ring, last_s=135) == refusals(ring, last_s=165)
    assert not refusals(ring, last_s=30)


def test_a_ring_that_has_slowed_refuses_a_stream_before_its_gateway_would_send_a_200():
    def slow_fivefold():
        ring._costs = [StageCost(0, 0.05, 0.005, 0)]

    ring = slow_ring()
    ring.after(30, slow_fivefold)
    loop(ring, [(120, 150)])
    refused = [each for each in ring.requests.values() if each.ended]
    assert max((each.ended_at - each.arrived for each in refused), default=0) < ANNOUNCE_S


@pytest.mark.parametrize(("clients", "at_s"), [(55, 32), (120, 33)])
def test_a_ring_that_has_paused_serves_the_streams_that_have_had_their_200(clients, at_s):
    ring = slow_ring()
    ring.after(at_s, setattr, ring, "stopped", True)
    ring.after(at_s + 12, setattr, ring, "stopped", False)
    loop(ring, [(clients, 90)])
    requests = ring.requests.values()
    assert any(each.times[0] - each.arrived > ANNOUNCE_S for each in requests if each.finished)
    assert all(each.ended_at - each.arrived < ANNOUNCE_S for each in requests if each.ended)


def test_a_long_prompt_delays_no_refusal_of_those_that_streams_shut_out():
    ring = ModelRing(Shape(limits=Limits(cache_rows=8_000_000), check_order=False))
    long = ring.ask(30_000, 10)
    ring.run(0.5)
    for _ in range(2500):
        ring.ask(50, 300, generated=5)
    while ring.report(1).replaying or not ring.is_crowded:
        assert ring.now < 30
        ring.run(0.25)
    short = ring.ask(400, 100)
    ring.run(Limits().queue_s + 1)
    assert short.arrived < short.refused < ring.now < long.refused


def test_a_request_for_choices_is_refused_at_once_or_has_no_long_pause():
    ring = Pipeline(2, 0.05, cache_rows=2048)
    request = ring.ask(100, 900, choices=Choices((100,), (Options(900),), 6))
    ring.run(600)
    assert request.tokens or request.ended_at == request.arrived
    assert request.longest_gap < 10


def test_a_cache_that_running_answers_will_fill_is_reported_as_the_bottleneck():
    ring = Pipeline(4, cache_rows=4096)
    requests = [ring.ask(300, 300, options={"ignore_eos": True}) for _ in range(14)]
    ring.run(1)
    report = ring.head.report(True, ring.now)
    assert not all(each.tokens for each in requests) and report.cache_used < 0.6
    assert report.capacity_used > 0.85 and report.bottleneck == ("cache", 0)


def test_a_rings_reported_use_counts_the_other_generation_on_its_devices():
    def use(*generations):
        ring = ModelRing(Shape(layers=(8,) * 4, row_us=40))
        ring.load(2)
        ring.run(2)
        for generation in generations:
            offer(ring, 2, 15, 200, 20, generation=generation)
        ring.run(15)
        return ring.report(1).capacity_used

    assert use(1, 2) == pytest.approx(use(1, 1), rel=0.1) and use(1, 1) > 1.5 * use(1)


def share_late_after_two_minutes(losses):
    """A ring near its capacity is down for 10 s at each loss, and then replays every answer."""
    ring, held = Pipeline(2, step_s=0.01, row_s=0.0004), []

    def ask():
        if ring.stopped:
            held.append(ring.now)
        else:
            ring.ask(150, 100)

    def come_back():
        ring.stopped = False
        for each in ring.running:
            each.prompt[0] = ring.random.getrandbits(32)  # So that none of it is cached.
        ring.break_gateway_link()
        while held:
            ring.ask(150, 100, resumed=True, waited_s=ring.now - held.pop(0))

    for _ in range(8 * 300):
        ring.after(ring.random.uniform(0, 300), ask)
    since = ring.now + 100 + 120
    for calm_s in losses:
        ring.run(calm_s)
        ring.stopped = True
        ring.run(10)
        come_back()
    ring.run(since + 35 - ring.now)
    asked = [each for each in ring.requests.values() if 0 < each.arrived - since < 30]
    return sum(not each.times or each.times[0] > each.arrived + 2.1 for each in asked) / len(asked)


def test_first_tokens_are_on_time_two_minutes_after_losses_near_capacity():
    assert share_late_after_two_minutes(losses=[]) < 0.05
    assert share_late_after_two_minutes(losses=[60, 20]) < 0.05


def test_a_prompt_that_still_lacks_room_is_refused_before_its_gateway_would_send_a_200():
    ring = Pipeline(2, step_s=0.02, cache_rows=6000)
    ring.offer(1, 20, 5, 3000, 5)
    ring.run(30)
    ring.ask(3000, 2900)
    ring.offer(4, 70, 20, 2)
    ring.run(1)
    held = ring.ask(3500, 3000, 5)
    ring.run(70)
    assert held.ended == "overloaded" and held.ended_at - held.arrived < ANNOUNCE_S


def test_a_ring_that_is_slower_than_its_costs_say_refuses_before_a_200():
    def starve():
        ring.stopped = ring.now % 2 > 0.2
        ring.after(0.05, starve)

    ring = slow_ring()
    ring.after(10, starve)
    loop(ring, [(120, 80)])
    refused = [each for each in ring.requests.values() if each.ended]
    assert max(each.ended_at - each.arrived for each in refused) < ANNOUNCE_S


def test_a_lost_ring_does_not_restart_the_wait_of_a_prompt_that_has_not_started():
    ring = slow_ring()
    ring.ask(100_000, 5, generated=1)
    prompt = ring.ask(100, 5, resumed=True, queued_s=50)
    ring.run(70)
    assert prompt.ended == "overloaded" and prompt.ended_at - prompt.arrived < 11

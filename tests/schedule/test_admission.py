"""Admission and recovery at the full size of a ring, with real cores on the model ring."""

import math

import pytest

from ringserve.protocol.plan.schema import Limits
from tests.schedule.model_ring import ModelRing, Shape, offer


def ring_of_shaped_hosts():
    return ModelRing(Shape(wire_us=14, check_order=False))


def refused(ring):
    return [request for request in ring.requests.values() if request.refused < math.inf]


@pytest.mark.parametrize("ramp_s", [1, 20])
def test_800_clients_that_each_wait_for_their_answers_are_never_refused(ramp_s):
    def ask(_=None):
        ring.ask(
            ring.rng.randint(256, 768), ring.rng.randint(64, 192), then=ask, generation=generation
        )

    generation = 1
    ring = ring_of_shaped_hosts()
    for _ in range(800):
        ring.after(ring.rng.uniform(0, ramp_s), ask)
    ring.run(40)
    tokens = sum(request.count for request in ring.requests.values())
    ring.run(30)
    assert sum(request.count for request in ring.requests.values()) - tokens > 30 * 3300
    ring.load(2)
    ring.run(2)
    generation = 2
    ring.run(45)
    assert not refused(ring)


def test_a_whole_cache_is_replayed_at_full_speed_and_no_prompt_is_refused_for_it():
    ring = ring_of_shaped_hosts()
    lengths = [ring.rng.randint(100, 1900) for _ in range(400)]
    replays = [ring.ask(rows, 60, generated=5) for rows in lengths]
    held = [ring.ask(350, 60, resumed=True, waited_s=3) for _ in range(60)]
    new = offer(ring, 19, 40, 350, 60)
    ring.run(65)
    waits = [replay.first - replay.arrived for replay in replays]
    assert max(waits) < sum(lengths) / (0.85 * 25_000)
    # The first few leave before the others have come.
    by_length = [wait for _, wait in sorted(zip(lengths[5:], waits[5:], strict=True))]
    assert by_length == sorted(by_length)
    assert all(request.count == 60 for request in replays + held + new)
    later = [request for request in new if request.arrived > replays[0].arrived + max(waits)]
    assert sum(request.good for request in later) > 0.95 * len(later)


def test_prompts_are_on_time_as_soon_as_the_last_replay_is_back():
    ring = ring_of_shaped_hosts()
    for _ in range(50):
        ring.ask(10, 150, generated=5)
    offer(ring, 15, 2, 400, 1)
    ring.run(1.8)
    ring.stalls[1] = 0.5  # So the replays overtake some prefill, which then waits behind them all.
    ring.run(0.2)
    replays = [ring.ask(ring.rng.randint(40, 1300), 150, generated=5) for _ in range(300)]
    while not all(replay.count for replay in replays):
        ring.run(0.1)
    new = offer(ring, 15, 4, 400, 1)
    for _ in range(100):
        ring.ask(600, 60, resumed=True, waited_s=6)
    ring.run(7)
    assert not any(request.late for request in new)


def test_streams_that_lack_less_than_a_block_are_back_in_half_a_second():
    ring = ring_of_shaped_hosts()
    replays = [ring.ask(1 + number % 16, 3, generated=5) for number in range(400)]
    ring.run(2)
    assert max(replay.first - replay.arrived for replay in replays) < 0.5


def test_one_replay_holds_no_stream_up_for_long():
    ring = ring_of_shaped_hosts()
    streams = offer(ring, 100, 2, 20, 60)
    ring.run(3)
    replay = ring.ask(2000, 2, generated=5)
    ring.run(10)
    assert replay.first - replay.arrived < 0.6
    assert all(stream.good and stream.longest_gap < 0.5 for stream in streams)


def test_a_small_tenant_keeps_its_share_while_another_is_replayed():
    ring = ring_of_shaped_hosts()
    replays = [ring.ask(1000, 100, tenant="flood", generated=5) for _ in range(600)]
    ring.run(1)
    quiet = offer(ring, 1, 20, 30, 30, tenant="quiet")
    ring.run(28)
    assert replays[-1].first > quiet[-1].first
    assert sum(request.good for request in quiet) >= 19


def test_a_slight_overload_is_refused_before_most_prompts_are_late():
    ring = ring_of_shaped_hosts()
    requests = offer(ring, 48, 60, 400, 50)
    ring.run(72)
    assert all(request.refused == request.arrived for request in refused(ring))
    later = requests[len(requests) // 2 :]
    accepted = [request for request in later if request.count]
    assert 0.75 * len(later) < len(accepted) < len(later)
    assert sum(request.good for request in accepted) > 0.9 * len(accepted)


def test_new_requests_are_good_again_soon_after_a_second_loss():
    """Each loss brings 380,000 rows of replays, and the prompts that gateways held meanwhile."""
    ring = ring_of_shaped_hosts()
    new = offer(ring, 17, 70, 350, 60)
    for _ in range(2):
        lost_at = ring.now
        for _ in range(400):
            ring.ask(ring.rng.randint(100, 1800), 60, generated=5)
        for _ in range(140):
            ring.ask(350, 60, resumed=True, waited_s=4)
        ring.run(30)
    ring.run(25)
    later = [request for request in new if request.arrived > lost_at + 25]
    assert not refused(ring) and sum(request.good for request in later) > 0.95 * len(later)


def test_a_reload_gives_an_overload_no_new_allowance():
    ring = ModelRing(Shape(layers=(4, 4), row_us=200, batch_ms=2))
    offer(ring, 20, 64, 150, 2)
    ring.run(60)
    ring.load(2)
    ring.run(4)
    later = offer(ring, 20, 15, 150, 2, generation=2)
    ring.run(20)
    waits = [each.first - each.arrived for each in later if each.count]
    assert len(waits) > 80 and max(waits) < Limits().queue_s

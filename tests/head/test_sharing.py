"""What the head does with a full cache, a flood, a long prompt and a loss."""

import itertools

import pytest

from ringserve.protocol.sessions import Share
from ringserve.rows import BLOCK_ROWS
from tests.head.playing import FIXED, refused, small
from tests.head.ring import Pipeline


def at_once(requests):
    return all(each.ended_at == each.arrived for each in refused(requests))


def test_answers_of_a_known_length_are_refused_at_once_or_never_pause():
    ring = small(cache_rows=12_000)
    requests = [ring.ask(100, 300, options=FIXED) for _ in range(80)]
    ring.run_dry()
    assert 25 <= sum(request.finished for request in requests) <= 30
    assert at_once(requests)
    assert not ring.head.report(True, 0).preempted


def test_answers_that_grow_beyond_all_expectation_still_finish():
    ring = small(cache_rows=12_000)
    requests = [ring.ask(50, 8000, natural_length=1500) for _ in range(25)]
    ring.run_dry()
    assert ring.head.report(True, 0).preempted
    assert all(len(request.tokens) == 1500 for request in requests if request.tokens)
    for request in requests:
        signs = sorted(request.times + request.progress)
        assert all(b - a < 3 for a, b in itertools.pairwise(signs))


def test_a_high_max_tokens_costs_short_answers_no_room():
    ring = small(cache_rows=12_000)
    ring.offer(4, 10, 50, 10_000, 60)
    ring.run(10)
    requests = ring.offer(8, 30, 50, 10_000, 60)
    ring.run(30)
    ring.run_dry()
    assert all(request.good for request in requests)


def test_a_long_prompt_reports_progress_only_while_the_ring_moves():
    ring = small()
    request = ring.ask(30_000, 2)
    ring.run(6)
    assert len(request.progress) >= 5
    assert 4 < request.prefill_s <= 6
    ring.stopped = True
    ring.run(4)
    heard = len(request.progress)
    ring.run(10)
    assert len(request.progress) == heard
    ring.stopped = False
    ring.run_dry()
    assert request.finished


FLOODS = {
    "long prompts": ({}, 2, 6000, 5),
    "many streams": ({}, 50, 5, 400),
    "the cache": ({"cache_rows": 12_000}, 10, 200, 800),
    "sessions": ({"sessions": 60}, 20, 5, 800),
}


@pytest.mark.parametrize("resource", FLOODS)
def test_a_small_tenant_is_served_beside_a_flood(resource):
    limits, per_s, prompt, answer = FLOODS[resource]
    ring = small(**limits)
    flood = ring.offer(per_s, 50, prompt, answer, options=FIXED, tenant="flood")
    ring.run(20)
    quiet = ring.offer(1, 30, 50, 30, tenant="quiet")
    ring.run(30)
    ring.run_dry()
    assert not refused(quiet)
    assert sum(request.on_time for request in quiet) >= 29
    assert len(refused(flood)) > len(flood) / 3
    assert all(request.finished for request in flood if request.tokens)


def test_a_small_tenant_keeps_its_pace_beside_more_streams_than_the_ring_has_room_for():
    ring = small()
    flood = [ring.ask(1, 300, options=FIXED, tenant="flood") for _ in range(420)]
    ring.offer(1, 10, 50, 30, tenant="quiet")
    ring.run(10)
    quiet = ring.offer(1, 30, 50, 30, tenant="quiet")
    ring.run(30)
    ring.head.check_invariants()
    ring.run_dry()
    assert all(request.good for request in quiet)
    begun = [request for request in flood if request.tokens]
    assert not any(request.good for request in begun)
    assert all(request.finished and request.longest_gap < 2 for request in begun)


def test_tenants_that_compete_get_prefill_by_their_weights():
    ring = small()
    light = ring.offer(10, 60, 400, 1, tenant="light")
    heavy = ring.offer(10, 60, 400, 1, tenant="heavy", share=Share(weight=3))
    ring.run(60)
    served = [sum(request.finished for request in each) for each in (light, heavy)]
    assert 2 < served[1] / served[0] < 4


@pytest.mark.parametrize("share", [Share(sessions=2), Share(cache_rows=150)])
def test_a_tenants_own_limit_refuses_only_that_tenant(share):
    ring = small()
    limited = [ring.ask(100, 5, share=share) for _ in range(3)]
    other = ring.ask(100, 5, tenant="other")
    ring.run_dry()
    assert [request.ended for request in (*limited, other)] == ["", "", "overloaded", ""]
    assert not ring.ask(100, 5, share=share).ended


def test_a_burst_waits():
    ring = small()
    requests = [ring.ask(100, 2) for _ in range(100)]
    ring.run_dry()
    assert not refused(requests)
    assert not requests[-1].on_time


def test_no_more_of_a_burst_is_taken_than_can_be_read_in_four_times_queue_s():
    ring = small()
    ring.offer(8, 10, 100, 2)  # The head measures its speed.
    ring.run(30)
    requests = [ring.ask(100, 2) for _ in range(1000)]
    ring.run_dry()
    assert at_once(requests)
    waits = [request.times[0] - request.arrived for request in requests if not request.ended]
    assert 30 < max(waits) < 40


def test_lasting_overload_is_refused_at_once_and_the_rest_is_on_time():
    ring = small()
    ring.offer(40, 20, 100, 2)
    ring.run(2)
    rows = ring.rows_run
    ring.run(8)
    backlogged_rows_per_s = (ring.rows_run - rows) / 8
    ring.run(10)
    during = ring.offer(40, 20, 100, 2)
    rows = ring.rows_run
    ring.run(20)
    assert ring.rows_run - rows > 0.85 * 20 * backlogged_rows_per_s
    ring.run(2)
    after = ring.offer(8, 10, 100, 2)
    ring.run(15)
    accepted = [request for request in during if not request.ended]
    assert at_once(during)
    assert sum(request.on_time for request in accepted) > 0.95 * len(accepted)
    assert all(request.good for request in after)
    ring.run(45)
    assert not refused([ring.ask(100, 2) for _ in range(60)]), "a burst may wait again"


def test_lasting_overload_takes_nearly_as_many_rows_as_the_ring_can_read():
    ring = small()
    ring.offer(40, 40, 100, 2)
    ring.run(2)
    rows = ring.rows_run
    ring.run(8)
    backlogged_rows_per_s = (ring.rows_run - rows) / 8
    ring.run(30)
    during = ring.offer(40, 20, 100, 2)
    ring.run(25)
    assert sum(each.on_time for each in during) * 101 > 0.85 * 20 * backlogged_rows_per_s


def test_a_queue_that_keeps_growing_is_cut_short_before_it_overflows():
    ring = small()
    ring.run(30)
    rows_per_s = ring.head.report(True, ring.now).rows_per_s
    requests = ring.offer(1.3 * rows_per_s / 100, 80, 100, 1)
    ring.run(90)
    accepted = [request for request in requests if not request.ended]
    assert at_once(requests)
    assert sum(request.on_time for request in accepted) > 0.8 * len(accepted)


def test_a_fixed_set_of_clients_waits_and_is_not_refused():
    ring = small()
    ring.run(30)
    clients = [ring.ask(100, 2) for _ in range(70)]
    for _ in range(600):
        ring.run(0.1)
        clients = [ring.ask(100, 2) if each.finished else each for each in clients]
    assert not refused(ring.requests.values())
    assert ring.head.report(True, ring.now).wait_s > 2


def test_refusals_and_rests_end_with_the_crowd_that_caused_them():
    ring = small()
    steady = [ring.offer(rate, 120, 50, 30, tenant=name) for name, rate in (("a", 3), ("b", 1))]
    crowd = ring.offer(200, 5, 3, 60, tenant="a")
    ring.run(6)
    assert any(each.is_slowed for each in ring.head.work.tenants)
    while not all(request.finished or request.ended for request in crowd):
        ring.run(0.25)
    ended_at = ring.now
    ring.run(30)
    later = [each for requests in steady for each in requests if each.arrived > ended_at]
    assert len(later) > 60
    assert not refused(later)
    assert not any(each.is_slowed for each in ring.head.work.tenants)


def test_a_trial_is_never_refused():
    ring = small(sessions=2)
    for _ in range(2):
        ring.ask(100, 1)
    trial = ring.ask(10, 1, purpose="trial")
    ring.run_dry()
    assert trial.finished and not refused(ring.requests.values())


@pytest.mark.parametrize("fault", ["break_link", "break_gateway_link"])
def test_a_broken_link_costs_each_stream_a_block_and_a_short_pause(fault):
    ring = Pipeline()
    system = list(range(100))
    requests = [ring.ask([*system, *[n] * 100], 120) for n in range(500)]
    while not all(request.tokens or request.ended for request in requests):
        ring.run(1)
    assert len(ring.running) == 500
    rows = ring.rows_run + sum(120 - len(request.tokens) for request in requests)
    prompts = [ring.ask(2000, 2) for _ in range(3)]
    getattr(ring, fault)()
    new = ring.ask(100, 2)
    ring.run_dry()
    assert all(request.finished for request in (*requests, *prompts, new))
    assert ring.rows_run - rows < 500 * (BLOCK_ROWS + 1) + 3 * 2000
    assert max(request.longest_gap for request in requests) < 2


def test_a_round_that_was_lost_is_not_awaited_however_slow_the_links_seem():
    ring = small()
    stream = ring.ask(40, 1000)
    ring.run(1)
    ring._costs = [cost._replace(link_row_s=30) for cost in ring._costs]
    ring.run(1)
    ring.break_link()
    ring.run(5)
    assert ring.now - stream.times[-1] < 2


def test_replays_run_at_the_rings_full_speed_and_are_never_refused():
    ring = Pipeline(sessions=10)
    requests = [ring.replay(30_000, 10) for _ in range(20)]
    began = ring.now
    ring.run_dry()
    assert all(request.finished for request in requests)
    assert 600_000 / (max(request.times[0] for request in requests) - began) > 0.85 * 25_000


def test_replays_do_not_wait_for_the_answers_that_were_resumed_before_them():
    ring = small()
    began = ring.now
    replays = [ring.replay(150, 250, tenant="big") for _ in range(900)]
    new = ring.offer(2, 120, 50, 30, tenant="big")
    quiet = ring.offer(1, 120, 50, 30, tenant="quiet")
    ring.run(ring.limits.stall_s / 2 + 900 * 150 / 2000)
    assert all(request.times for request in replays)
    resumed_at = max(request.times[0] for request in replays)
    behind = [each for each in new if began + ring.limits.stall_s / 2 + 1 < each.arrived]
    behind = [each for each in behind if each.arrived < resumed_at - 5]
    assert behind and refused(behind) == behind and at_once(behind)
    ring.run_dry()
    assert all(request.finished for request in (*replays, *quiet))


def test_replays_get_their_share_of_a_ring_whose_rounds_are_crowded():
    ring = Pipeline(12, row_s=4e-4)
    replays = [ring.replay(100, 100, tenant="big") for _ in range(800)]
    for tenant in ("a", "b"):
        ring.offer(10, 300, 100, 70, tenant=tenant)
    # Streams may take half of each step, and two other tenants share the rest.
    ring.run(ring.limits.stall_s / 2 + 2 * 3 * 800 * 100 * 4e-4)
    assert all(request.times for request in replays)


def test_replays_at_full_speed_leave_another_tenant_its_share_of_prefill():
    ring = small()
    other = ring.offer(2, 100, 100, 60, tenant="other")
    ring.run(10)
    replays = [ring.replay(1500, 2, tenant="big", waited_s=40) for _ in range(100)]
    ring.run(90)
    ring.run_dry()
    assert all(request.finished for request in (*replays, *other))
    assert max(request.times[0] - request.arrived for request in other) < 15


@pytest.mark.parametrize(("count", "rows", "tokens"), [(40, 1500, 70), (400, 150, 250)])
def test_a_quiet_tenant_keeps_its_pace_beside_replays_at_full_speed(count, rows, tokens):
    ring = small()
    ring.ask(50, 30, tenant="quiet")
    replays = [ring.replay(rows, tokens, tenant="big", waited_s=40) for _ in range(count)]
    ring.run(5)
    quiet = ring.offer(1, 20, 50, 30, tenant="quiet")
    ring.run(25)
    ring.run_dry()
    assert all(request.finished for request in replays)
    assert sum(request.good for request in quiet) >= 0.9 * len(quiet) > 0


def test_a_replay_that_waits_for_room_in_the_cache_slows_no_stream():
    ring = small(cache_rows=20_000)
    ring.ask(8000, 2500, options=FIXED, tenant="big")
    ring.run(8)
    ring.offer(2, 30, 50, 30, tenant="other")
    replay = ring.replay(13_000, 5, tenant="big", waited_s=40)
    for _ in range(10):
        ring.run(2)
        assert not any(each.is_slowed for each in ring.head.work.tenants)
    ring.run_dry()
    assert replay.finished


def test_a_tenant_with_a_long_silent_answer_gets_no_new_prompt_in_until_it_is_resumed():
    ring = small()
    replay = ring.replay(3000, 2, waited_s=40)
    ring.run(0.5)
    own, other = ring.ask(50, 2), ring.ask(50, 2, tenant="other")
    assert own.ended == "overloaded"
    ring.run_dry()
    assert replay.finished and other.finished
    assert not ring.ask(50, 2).ended


def test_an_answer_that_an_earlier_loss_silenced_goes_before_shorter_replays():
    ring = small()
    ring.stopped = True
    shorter = [ring.replay(200, 2) for _ in range(50)]
    silent = ring.replay(2000, 2, waited_s=20)
    ring.stopped = False
    ring.run_dry()
    assert silent.times[0] <= min(request.times[0] for request in shorter)


def test_a_started_prompt_goes_on_behind_any_number_that_wait_for_its_room():
    ring = small(cache_rows=4000)
    long = ring.replay(3000, 2)
    ring.run(0.2)
    shorter = [ring.replay(1500, 2) for _ in range(40)]
    ring.run_dry(100)
    assert all(request.finished for request in (long, *shorter))


def test_gateways_hear_of_each_conversation_once_and_a_new_gateway_of_all():
    ring = small()
    ring.ask(40, 9, conversation=7)
    assert ring.head.announce(True, 0).conversations == ((7, 40),)
    assert not ring.head.announce(True, 0).conversations
    ring.run_dry()
    assert ring.head.announce(True, 0).conversations == ((7, 48),)
    assert ring.head.greet(True, 0).conversations == ((7, 48),)
    ring.head.close()
    assert not ring.head.greet(True, 0).conversations


def test_a_prompt_that_a_recovery_held_up_starts_or_is_refused_within_stall_s():
    ring = Pipeline(4, cache_rows=4000)
    held = [ring.ask(1000, 600, resumed=True, waited_s=3) for _ in range(40)]
    ring.run(ring.limits.stall_s + 2)
    assert all(request.tokens or request.ended == "overloaded" for request in held)
    ring.run_dry()
    assert sum(request.finished for request in held) == sum(bool(each.tokens) for each in held) > 0


def test_an_overload_sheds_new_conversations_before_later_turns():
    ring = small()
    new, later = ring.offer(30, 60, 100, 2), ring.offer(12, 60, 100, 2, later_turn=True)
    ring.run(65)
    new, later = new[len(new) // 2 :], later[len(later) // 2 :]
    assert sum(each.on_time for each in later) > 0.85 * len(later)
    assert len(refused(later)) < 0.05 * len(later)
    assert len(refused(new)) > len(new) / 2 and at_once(new)


def test_trips_that_a_frozen_clock_times_at_nothing_stop_no_head():
    ring = small()
    pace = ring.head.work.pace
    for _ in range(10_000):
        pace.time_prefill(1, 0)
    ring.run(1)
    pace.time_gap(0, is_probe=True)
    request = ring.ask(100, 2)
    ring.run_dry()
    assert request.good


def test_a_head_that_has_not_ticked_yet_takes_no_fresh_replay_for_a_silent_one():
    ring = small()
    ring.head.close()
    while not ring.head.serving:
        ring.run(0.001)
    replay, new = ring.replay(3000, 2), ring.ask(50, 2)
    ring.run_dry()
    assert replay.finished and new.finished

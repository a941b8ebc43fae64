"""Clients that each wait for their answers, and ask again when they are refused."""

import pytest

from ringserve.head.pace import Pace
from ringserve.protocol.ring import StageCost
from tests.head.closed_loops import loop, refusals, slow_ring

GROWTH = (30, 30), (36, 150)
CROWD = (30, 30), (100, 10), (30, 140)


def test_a_fixed_number_of_clients_is_never_refused_and_starts_within_the_longest_wait():
    ring = slow_ring()
    loop(ring, [(36, 180)])
    ring.run_dry()
    for each in ring.requests.values():
        assert each.finished and each.times[0] - each.arrived < ring.limits.longest_wait_s


@pytest.mark.parametrize("phases", [GROWTH, CROWD], ids=["growth", "crowd"])
def test_clients_whose_queue_would_fit_the_limit_come_out_of_an_overload(phases):
    ring = slow_ring()
    loop(ring, phases)
    assert not refusals(ring, last_s=30)


def test_an_overload_ends_once_the_clients_are_few_enough_to_be_on_time():
    ring = slow_ring()
    loop(ring, [(30, 30), (100, 10), (5, 70), (30, 30)])
    assert refusals(ring, last_s=110) and not refusals(ring, last_s=60)


def test_clients_that_retry_at_once_keep_the_ring_busy_and_harm_no_other_tenant():
    ring = slow_ring()
    quiet = ring.offer(1, 80, 30, 10, tenant="quiet")
    loop(ring, [(30, 30), (36, 60)], retry_s=0)
    assert all(each.good for each in quiet)
    assert ring.rows_run > 0.8 * 90 / 0.001


def test_clients_that_are_slow_to_retry_come_out_of_an_overload_too():
    ring = slow_ring()
    loop(ring, [(36, 30), (150, 10), (36, 600)], retry_s=4)
    assert refusals(ring, last_s=600) and not refusals(ring, last_s=30)


@pytest.mark.parametrize(("crowd_s", "retry_s"), [(45, 1), (10, 3), (10, 8), (45, 5)])
def test_refusals_end_soon_after_a_crowd_however_long_it_stays(crowd_s, retry_s):
    ring = slow_ring()
    loop(ring, [(36, 30), (150, crowd_s), (36, 70)], retry_s)
    assert refusals(ring, last_s=80) and not refusals(ring, last_s=60)


def test_the_bursts_of_a_lasting_overload_do_not_each_have_it_lifted():
    ring = slow_ring()
    requests = ring.offer(14, 230, 200, 5)
    for at in range(10, 230, 40):
        ring.after(at, ring.offer, 20, 10, 200, 5)
    ring.run(240)
    assert all(each.on_time or each.ended for each in requests[len(requests) // 3 :])


def test_lifting_a_true_overload_makes_few_prompts_late_and_delays_no_refusal():
    ring = slow_ring()
    requests = ring.offer(14, 200, 200, 5)
    ring.run(220)
    later = requests[len(requests) // 8 :]
    taken = [each for each in later if not each.ended]
    assert sum(each.on_time for each in taken) > 0.97 * len(taken) > 600
    assert all(each.on_time for each in taken if each.arrived > requests[0].arrived + 60)
    assert max(each.ended_at - each.arrived for each in later if each.ended) == 0


def test_clients_that_start_together_are_all_read_within_the_longest_wait():
    ring = slow_ring()
    loop(ring, [(55, 150)])
    assert not refusals(ring, last_s=150)


def test_a_brief_fall_in_the_expected_rate_refuses_no_client(monkeypatch):
    def falls(pace, *arguments, follow=Pace.size_prefill):
        follow(pace, *arguments)
        pace.prefill_rows_per_s /= 8

    ring = slow_ring()
    ring.after(20, monkeypatch.setattr, Pace, "size_prefill", falls)
    ring.after(22, monkeypatch.undo)
    loop(ring, [(30, 40)])
    assert not refusals(ring, last_s=40)


def test_new_conversations_do_not_pass_the_prompts_that_a_lift_let_in():
    ring = slow_ring()
    requests = ring.offer(14, 70, 200, 5)
    ring.run(90)
    late = [each for each in requests[len(requests) // 3 :] if not (each.ended or each.on_time)]
    assert len(late) > 10
    assert max(each.times[0] - each.arrived for each in late) < ring.limits.queue_s


@pytest.mark.parametrize("slow_s", [45, 90])
def test_refusals_end_soon_after_a_slow_stage_has_recovered(slow_s):
    ring = slow_ring()
    ring.after(30, ring._costs.__setitem__, 0, StageCost(0, 0.05, 0.005, 0))
    ring.after(30 + slow_s, ring._costs.__setitem__, 0, ring._costs[0])
    loop(ring, [(36, 30 + slow_s + 70)])
    assert refusals(ring, last_s=80) and not refusals(ring, last_s=40)


def test_late_prompts_of_a_queue_that_never_clears_start_within_twice_queue_s():
    ring = slow_ring()
    loop(ring, [(36, 120)])
    ring.run_dry()
    later = [each for each in ring.requests.values() if each.arrived > ring.now - 90]
    assert not all(each.on_time for each in later)
    assert max(each.times[0] - each.arrived for each in later) < 2 * ring.limits.queue_s

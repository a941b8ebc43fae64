"""An overload costs the same whether it comes from one tenant or from many. Time is simulated."""

import pytest

from ringserve.protocol.sessions import Share
from tests.head.playing import refused
from tests.head.ring import Pipeline


def quick_ring():
    return Pipeline(2, step_s=0.004, row_s=1e-4)


def uneven(ring, tenants, per_s, seconds, *lengths, **fields):
    """The k-th tenant sends in proportion to 1/k. The list fills as time passes."""
    requests, weights = [], [1 / (k + 1) for k in range(tenants)]

    def ask(tenant):
        requests.append(ring.ask(*lengths, tenant=f"t{tenant}", **fields))

    for tenant in ring.random.choices(range(tenants), weights, k=per_s * seconds):
        ring.after(ring.random.uniform(0, seconds), ask, tenant)
    return requests


@pytest.mark.parametrize("tenants", [8, 1000])
def test_an_overload_from_many_tenants_makes_few_prompts_late(tenants):
    ring = quick_ring()
    new = uneven(ring, tenants, 120, 90, 150, 1)
    later = uneven(ring, tenants, 10, 90, 150, 1, later_turn=True)
    ring.run(95)
    new, later = new[len(new) * 2 // 3 :], later[len(later) * 2 // 3 :]
    taken = [each for each in new + later if not each.ended]
    assert sum(each.on_time for each in taken) > 0.95 * len(taken) > 30 * 50
    assert sum(each.on_time for each in later) > 0.9 * len(later)


def test_a_modest_tenant_among_many_idle_ones_is_not_shed_with_a_flood():
    ring = quick_ring()
    flood = ring.offer(150, 60, 150, 1, tenant="flood")
    others = uneven(ring, 300, 4, 60, 150, 1)
    modest = ring.offer(15, 60, 150, 1, tenant="modest")
    ring.run(65)
    assert len(refused(flood)) > len(flood) / 2 and not refused(modest + others)
    assert sum(each.on_time for each in modest + others) > 0.98 * len(modest + others)


@pytest.mark.parametrize("weight", [1, 2])
def test_a_shut_door_shares_the_ring_by_weight_and_not_by_who_asks_most(weight):
    ring = quick_ring()
    loud = ring.offer(180, 60, 150, 1, tenant="loud")
    quiet = ring.offer(60, 60, 150, 1, tenant="quiet", share=Share(weight=weight))
    ring.run(60)
    since = ring.now - 20
    served = [sum(r.finished and r.times[0] > since for r in own) for own in (quiet, loud)]
    assert 0.8 * weight < served[0] / served[1] < 1.25 * weight


def test_the_prompts_of_many_small_tenants_slow_no_large_tenants_streams():
    ring = quick_ring()
    streams = [ring.ask(5, 200, tenant="large") for _ in range(300)]
    ring.run(2)
    uneven(ring, 1000, 20, 30, 600, 1)
    ring.run(45)
    assert all(each.good for each in streams)


def test_a_small_tenant_is_not_shed_with_a_flood_that_has_had_no_prefill_for_minutes():
    ring = Pipeline(2, step_s=0.01, row_s=0.004)
    for _ in range(60):
        ring.ask(1, 5000, tenant="flood")
    ring.run(140)
    ring.offer(5, 60, 50, 5, tenant="flood")
    ring.run(5)
    quiet = ring.offer(1, 55, 10, 2, tenant="quiet")
    ring.run(60)
    assert all(each.finished for each in quiet)


def test_a_burst_from_thousands_of_tenants_pauses_no_stream_for_half_a_second():
    ring = Pipeline(3, step_s=0.016, row_s=2e-4)
    streams = [ring.ask(20, 3000, tenant="chat") for _ in range(2)]
    ring.run(6)
    assert all(0 < each.longest_gap < 0.25 for each in streams)
    for number in range(2000):
        ring.ask(20, 2, tenant=f"t{number}"), ring.ask(20, 2, tenant=f"t{number}")
        if not number % 5:
            ring.run(0.015)
    ring.run(10)
    assert max(each.longest_gap for each in streams) <= 0.5

"""A door that one tenant has shut sheds none that is well within its share. Time is simulated."""

import pytest

from tests.head.playing import refused
from tests.head.ring import Pipeline


def test_a_tenant_well_below_its_share_is_not_shed_with_a_flood():
    ring = Pipeline(2, step_s=0.002, row_s=5e-4)
    flood = ring.offer(12, 125, 500, 2, tenant="flood")
    short = ring.offer(1, 125, 50, 2, tenant="modest")
    ring.run(30)
    for _ in range(2):
        ring.ask(14_000, 2, tenant="modest")
        ring.run(45)
    assert refused(flood)
    assert not refused(short)


def test_one_tenant_s_full_cache_does_not_shed_another_s_burst():
    ring = Pipeline(2, step_s=0.006, row_s=5e-4, cache_rows=40_000, context_tokens=8192)
    long_answers, bursts = ring.offer(6, 80, 10, 4000, tenant="a"), []
    for _ in range(2):
        ring.run(20)
        bursts += [ring.ask(500, 4, tenant="b") for _ in range(48)]
        ring.run(18)
    assert refused(long_answers)
    assert not refused(bursts)


@pytest.mark.parametrize(
    ("per_s", "prompt", "answer", "limits"),
    [
        (12, 500, 2, {}),
        (6, 10, 4000, {"cache_rows": 40_000, "context_tokens": 8192}),
        (12, 10, 1500, {}),
    ],
    ids=["prefill", "cache", "decode"],
)
def test_a_burst_may_queue_whatever_another_tenant_has_overloaded(per_s, prompt, answer, limits):
    ring = Pipeline(2, step_s=0.004, row_s=5e-4, **limits)
    flood = ring.offer(per_s, 80, prompt, answer, tenant="flood")
    ring.run(60)
    burst = [ring.ask(500, 4, tenant="modest") for _ in range(28)]
    ring.run(40)
    assert refused(flood) and all(each.finished for each in burst)


def test_a_tenant_is_shed_once_it_asks_for_more_than_its_share():
    ring = Pipeline(2, step_s=0.004, row_s=5e-4)
    ring.offer(12, 120, 500, 2, tenant="flood")
    ring.run(30)
    greedy = ring.offer(4, 90, 500, 2, tenant="greedy")
    ring.run(95)
    last = greedy[len(greedy) // 2 :]
    taken = [each for each in last if not each.ended]
    assert len(taken) < 0.7 * len(last) and sum(e.on_time for e in taken) > 0.8 * len(taken)

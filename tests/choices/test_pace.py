"""What many choices cost other tenants, and each other, on a ring that computes nothing."""

import pytest

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape


def choices(rows, tokens, n):
    return Choices((rows,), (Options(tokens),), n)


@pytest.mark.parametrize("tokens", [1, 20])
def test_a_flood_of_choices_costs_another_tenant_none_of_its_targets(tokens):
    ring, flood, quiet = ModelRing(Shape()), [], []
    for _ in range(20):
        flood += (ring.ask(16, tokens, choices=choices(16, tokens, 128)) for _ in range(3))
        quiet.append(ring.ask(300, 40, tenant="quiet"))
        ring.run(0.3)
    ring.run(11)
    assert any(each.refused == each.arrived for each in flood)
    assert all(each.count == 40 and not each.late and each.gap <= 0.2 for each in quiet)


def test_choices_that_outgrow_the_cache_together_take_turns_and_all_end():
    ring = Pipeline(2, 0.05, cache_rows=2048)
    request = ring.ask(100, 900, choices=choices(100, 900, 6))
    ring.run_dry()
    assert len(request.tokens) == 6 * 900 and ring.head.work.allocator.preemptions
    assert request.longest_standstill(ring.now) < ring.limits.silence_s

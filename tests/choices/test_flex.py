"""Flex requests of several choices."""

from random import Random

import pytest

from ringserve.head import flex
from tests.choices.joined import Joined


@pytest.mark.parametrize("seed", range(4))
def test_flex_choices_are_exact_through_a_full_cache_losses_and_a_drain(
    tiny, tmp_path, seed, monkeypatch
):
    monkeypatch.setattr(flex, "PATIENCE_S", 0.5 + 1000 * (seed % 2))
    monkeypatch.setattr(flex, "STARVED_S", 0)
    ring, random = Joined(tiny, tmp_path, row_s=0.001, cache_rows=640), Random(seed)
    body = {"prompt": ["a" * 100, "a" * 70 + "b" * 60, "c"], "n": 3, "max_tokens": 40, "seed": 1}
    calls = [ring.post(body | {"ignore_eos": True, "service_tier": "flex"})]
    ring.head.closing.assigned(1, leaving=True)
    for fault in [ring.break_link, ring.lose_sessions] * 2:
        calls.append(ring.post({"prompt": f"{len(calls)}" * 280, "max_tokens": 5, "seed": 1}))
        ring.run(random.uniform(0.3, 0.9))
        fault()
    ring.run_dry()
    for call in calls:
        assert call.answer["choices"] == ring.expected(call.body)["choices"]


def test_requests_that_each_fill_their_tenant_s_limit_all_end_in_a_drain(
    tiny, tmp_path, monkeypatch
):
    monkeypatch.setattr(flex, "PATIENCE_S", 0.1)
    monkeypatch.setattr(flex, "STARVED_S", 0)
    ring = Joined(tiny, tmp_path, row_s=0.001, cache_rows=640)
    body = {"prompt": ["a" * 100, "c"], "n": 2, "max_tokens": 20, "service_tier": "flex"}
    calls = [ring.post(body | {"seed": seed}, sessions=4) for seed in range(3)]
    ring.head.closing.assigned(1, leaving=True)
    ring.run_dry()
    for call in calls:
        assert call.answer["choices"] == ring.expected(call.body)["choices"]

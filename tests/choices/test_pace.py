"""What choices and scores cost other tenants, and each other, on a ring that computes nothing."""

from collections import Counter

import pytest

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.head.door import BURST_QUEUES
from ringserve.head.group import MAX_GROUP_BYTES, MAX_RING_BYTES
from ringserve.protocol.link import MAX_UNSENT_BYTES
from tests.choices.hoarding import HoardingRing
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape, offer


def choices(rows, tokens, n):
    return Choices((rows,), (Options(tokens),), n)


@pytest.mark.parametrize("tokens", [1, 20])
def test_a_flood_of_choices_costs_another_tenant_none_of_its_targets(tokens):
    ring, flood, quiet = ModelRing(Shape()), [], []
    for _ in range(20):
        flood += (ring.ask(16, tokens, choices=choices(16, tokens, 128)) for _ in range(4))
        quiet.append(ring.ask(300, 40, tenant="quiet"))
        ring.run(0.3)
    ring.run(11)
    assert any(each.refused == each.arrived for each in flood)
    assert all(each.count == 40 and not each.late and each.gap <= 0.2 for each in quiet)


def beside_scores(per_s, rows, tokens):
    """Another tenant's requests over 20 s, in a flood of rows that each cost as much as eight."""
    ring = ModelRing(Shape((8,) * 4, 1, row_us=25, score_us=1400))
    evaluation = Choices((500,) * 8, (Options(1),) * 8, scored=1)
    flood = offer(ring, 3, 20, 8 * 500, 1, choices=evaluation)
    requests = offer(ring, per_s, 20, rows, tokens, tenant="other")
    ring.run(20)
    assert any(each.count for each in flood) and any(each.refused < ring.now for each in flood)
    assert not ring.report(1).slow_stages
    return ring, requests


def test_a_flood_of_scores_costs_another_tenant_none_of_its_targets():
    ring, requests = beside_scores(2, 300, 40)
    ring.run(10)
    assert all(each.good for each in requests)


def test_a_flood_of_scores_leaves_another_flood_half_of_the_rings_time():
    _, requests = beside_scores(12, 500, 1)
    # The ring has time for 177 of these prompts, since a ninth goes on the steps' fixed cost.
    assert sum(each.count for each in requests) == pytest.approx(177 / 2, rel=0.15)


def test_a_short_first_prompt_takes_no_list_past_the_limit_on_its_tenants_queue():
    ring, lengths = Pipeline(2, 0.02, 0.001), (2, *[1000] * 31)
    long_list = Choices(lengths, (Options(1),) * 32)
    for _ in range(30):
        ring.ask(sum(lengths), 1, choices=long_list)
        ring.run(1)
    limit_rows = BURST_QUEUES * ring.limits.queue_s / 0.001
    assert ring.head.work.devices.waiting.rows < limit_rows + 2 * sum(
        lengths
    )  # The oldest and the newest.


def test_choices_that_outgrow_the_cache_together_take_turns_and_all_end():
    ring = Pipeline(2, 0.05, cache_rows=2048)
    request = ring.ask(100, 900, choices=choices(100, 900, 6))
    ring.run_dry()
    assert len(request.tokens) == 6 * 900 and ring.head.work.allocator.preemptions
    assert request.longest_standstill(ring.now) < ring.limits.silence_s


TOKEN_BYTES = 4000
"""Ten times a token with 20 alternatives, so that a tenth as many will do."""


class WordyRing(Pipeline):
    def _sample(self, table, attached):
        return [(0, bytes(TOKEN_BYTES), False) for _ in super()._sample(table, attached)]


@pytest.fixture
def held_back():
    """A list whose last prompt has just been read, when nearly all its answers had ended."""
    ring = WordyRing(1, 0.001, cache_rows=2048)
    request = ring.ask(128 * 16, 150, choices=Choices((16,) * 128, (Options(150),) * 128))
    while not request.tokens:
        ring.run(0.1)
    return ring, request


def test_tokens_that_were_held_back_leave_no_faster_than_a_link_takes_them(held_back):
    ring, request = held_back
    ring.run_dry()
    assert len(request.tokens) == 128 * 150 > MAX_UNSENT_BYTES / TOKEN_BYTES
    assert max(Counter(map(int, request.times)).values()) * TOKEN_BYTES < MAX_UNSENT_BYTES / 8


def test_tokens_that_were_held_back_go_with_their_gateway_after_every_choice_has_ended(held_back):
    ring, request = held_back
    while ring.head.work.sessions:
        ring.run(0.1)
    ring.head.gateway_left(0)
    sent = len(request.tokens)
    ring.run(5)
    assert len(request.tokens) == sent and not request.finished


def most_held(ring):
    """Run to the end, and return the most memory that tokens took before they left."""
    most, until = 0, ring.now + 1000
    while ring.running and ring.now < until:
        ring.run(0.05)
        most = max(most, ring.made - sum(len(each.tokens) for each in ring.requests.values()))
    return most << 20


@pytest.mark.parametrize("cache_rows", [100_000, 8100])
def test_a_list_that_would_hold_back_more_than_the_limit_waits_and_finishes(cache_rows):
    ring = HoardingRing(cache_rows=cache_rows, checks=True)
    request = ring.hoard(400)
    assert most_held(ring) < 1.5 * MAX_GROUP_BYTES
    assert request.finished and len(request.tokens) == 401


def test_a_tenant_that_holds_back_more_than_is_free_is_refused_at_once_and_no_other():
    ring = HoardingRing()
    taken = [ring.hoard(70), ring.hoard(70)]
    while ring.made < 140:
        ring.run(0.1)
    assert ring.hoard(10).ended == "overloaded"
    taken += ring.hoard(10, tenant="other"), ring.ask(10, 1)
    ring.run(100)
    assert all(each.finished for each in taken) and not ring.hoard(10).ended


@pytest.mark.parametrize("more", [0, 3])
def test_a_list_that_a_ring_has_accepted_is_not_ended_for_the_lists_beside_it(more):
    ring = HoardingRing()
    lists = [ring.hoard(100, tenant="other"), ring.hoard(90), ring.hoard(70)]
    lists += (ring.hoard(100, tenant=f"t{each}") for each in range(more))
    assert MAX_RING_BYTES < most_held(ring) < 1.5 * MAX_RING_BYTES
    assert all(each.finished for each in lists)


def test_a_resting_list_leaves_room_for_its_tenant_s_next():
    ring = HoardingRing()
    taken = [ring.hoard(400)]
    ring.run(5)
    assert ring.made << 20 > MAX_GROUP_BYTES and not taken[0].tokens
    taken.append(ring.hoard(10))
    most_held(ring)
    assert all(each.finished for each in taken)


def test_streams_do_not_slow_down_for_ever_for_a_list_that_they_thereby_hold_back():
    ring = ModelRing(Shape((8,) * 2, 1, row_us=60, check_order=False))
    for _ in range(300):
        ring.ask(5, 100_000)
    ring.run(5)
    request = ring.ask(8 * 8000, 1, choices=Choices((8000,) * 8, (Options(1),) * 8))
    ring.run(140)
    assert request.count == 8
